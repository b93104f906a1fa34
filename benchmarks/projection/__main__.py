"""Simulates the broadcast. Run `python -m benchmarks.projection --help` in the repository root."""

from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import typer

from benchmarks.projection.calibration import (
    DATA_DIRECTORY,
    Calibration,
    Measurements,
    calibrate_costs,
)
from benchmarks.projection.predictions import predict_cluster, project_updates
from benchmarks.projection.scenario import Costs, Scenario
from benchmarks.projection.simulation import simulate_update

app = typer.Typer(add_completion=False, no_args_is_help=True)


def print_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value).decode()))


@app.command("simulate")
def simulate_scenario(scenario_json: str) -> None:
    """Simulate one update, such as '{"host_count": 64}'. The fields are those of Scenario."""
    try:
        scenario = msgspec.json.decode(scenario_json, type=Scenario)
    except msgspec.DecodeError as error:
        raise typer.BadParameter(str(error)) from error
    print_json(simulate_update(scenario))


@app.command("calibrate")
def calibrate_model(
    measurements_path: Path = DATA_DIRECTORY / "measurements.json",
    iteration_count: int = 3,
    process_count: int = 4,
) -> None:
    """Fit the costs to measured runs."""
    measurements = msgspec.json.decode(measurements_path.read_bytes(), type=Measurements)
    with ProcessPoolExecutor(process_count) as executor:
        print_json(calibrate_costs(measurements, executor, iteration_count))


@app.command("predict")
def predict_run(
    calibration_path: Path = DATA_DIRECTORY / "calibration.json",
    host_count: int = 1000,
    process_count: int = 4,
) -> None:
    """Predict updates of 256 MiB on one-core virtual machines."""
    calibration = msgspec.json.decode(calibration_path.read_bytes(), type=Calibration)
    with ProcessPoolExecutor(process_count) as executor:
        print_json(predict_cluster(calibration.costs, executor, host_count))


@app.command("project")
def project_models(
    costs_path: Path = DATA_DIRECTORY / "server_costs.json", process_count: int = 4
) -> None:
    """Project 140 GB on 2,000 hosts and 1 TB on 10,000."""
    costs = msgspec.json.decode(costs_path.read_bytes(), type=Costs)
    with ProcessPoolExecutor(process_count) as executor:
        print_json(project_updates(costs, executor))


if __name__ == "__main__":
    app()
