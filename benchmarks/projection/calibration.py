"""Fits CPU costs and latencies to measured runs: least squares on logarithms, with priors."""

import math
from concurrent.futures import Executor
from pathlib import Path

import msgspec
import numpy

from benchmarks.projection.scenario import Costs, Result, Scenario
from benchmarks.projection.simulation import simulate_update

DATA_DIRECTORY = Path(__file__).parent / "data"
# A cost may move by a factor of e from its prior for the penalty of a 10% error in one figure.
PRIOR_WEIGHT = 0.1
DIFFERENCE_STEP = 0.2  # Large enough to exceed the noise of the simulated schedule.
MAX_STEP = 0.7


class MeasuredRun(msgspec.Struct, frozen=True):
    name: str
    scenario: Scenario
    measured: dict[str, float]  # By the name of a field of Result.


class Measurements(msgspec.Struct, frozen=True):
    prior_costs: Costs
    fitted_names: list[str]
    runs: list[MeasuredRun]


class Comparison(msgspec.Struct, frozen=True):
    run_name: str
    figure_name: str
    measured: float
    simulated: float


class Calibration(msgspec.Struct, frozen=True):
    costs: Costs
    comparisons: list[Comparison]


def calibrate_costs(
    measurements: Measurements, executor: Executor, iteration_count: int
) -> Calibration:
    """Return the best costs that `iteration_count` Gauss-Newton steps visit."""
    identity = numpy.eye(len(measurements.fitted_names))
    log_factors = numpy.zeros(len(identity))
    visited: list[tuple[float, Calibration]] = []
    for iteration in range(iteration_count + 1):
        is_last = iteration == iteration_count
        points = [log_factors, *(() if is_last else log_factors + DIFFERENCE_STEP * identity)]
        calibrations = _evaluate_points(measurements, points, executor)
        errors = numpy.log(
            [[item.simulated / item.measured for item in c.comparisons] for c in calibrations]
        )
        residuals = numpy.concatenate([errors[0], PRIOR_WEIGHT * log_factors])
        visited.append((float(residuals @ residuals), calibrations[0]))
        if not is_last:
            jacobian = (errors[1:] - errors[0]).T / DIFFERENCE_STEP
            matrix = numpy.vstack([jacobian, PRIOR_WEIGHT * identity])
            step = numpy.linalg.lstsq(matrix, -residuals)[0]
            log_factors = log_factors + step * MAX_STEP / max(abs(step).max(), MAX_STEP)
    return min(visited, key=lambda item: item[0])[1]


def _evaluate_points(
    measurements: Measurements, points: list[numpy.ndarray], executor: Executor
) -> list[Calibration]:
    prior = measurements.prior_costs
    candidates = [
        msgspec.structs.replace(
            prior,
            **{
                name: float(f"{getattr(prior, name) * math.exp(log_factor):.3g}")
                for name, log_factor in zip(measurements.fitted_names, point, strict=True)
            },
        )
        for point in points
    ]
    scenarios = [
        msgspec.structs.replace(run.scenario, costs=costs)
        for costs in candidates
        for run in measurements.runs
    ]
    results = executor.map(simulate_update, scenarios)
    return [
        Calibration(
            costs, [item for run in measurements.runs for item in _compare_run(run, next(results))]
        )
        for costs in candidates
    ]


def _compare_run(run: MeasuredRun, result: Result) -> list[Comparison]:
    return [
        Comparison(run.name, name, value, round(getattr(result, name), 3))
        for name, value in run.measured.items()
    ]
