"""Times the reports of users' own engines on one host, and `pin_old_version`.

python benchmarks/own_engines.py --process-count 100
python benchmarks/own_engines.py --model-count 100
python benchmarks/own_engines.py --old-version-mib 256
"""

import argparse
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

REPEAT_COUNT = 7
IDLE_SECONDS = 5.0


def run_engine(directory: Path, models: list[str]) -> None:
    for model in models:
        versions = weightcast.LocalVersions(directory, model=model)
        versions.add_activation_callback(versions.report_loaded_version)
        versions.report_loaded_version(0)
    time.sleep(3600)


def measure_seconds(function: Callable[[], object]) -> float:
    start_seconds = time.perf_counter()
    function()
    return time.perf_counter() - start_seconds


def print_times(name: str, samples: list[float]) -> None:
    print(f"{name}: median {statistics.median(samples) * 1e3:.3f} ms, max {max(samples) * 1e3:.3f}")


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def time_reports(cluster: LocalCluster, models: list[str], process_count: int) -> None:
    agent, weights = cluster.agents[0], {"weight": numpy.zeros(1024)}
    assert agent.data_directory is not None
    context = multiprocessing.get_context("fork")
    for _ in range(process_count):
        context.Process(target=run_engine, args=(agent.data_directory, models), daemon=True).start()
    for model in models:
        with weightcast.Publisher(model=model) as publisher:
            publisher.publish(weights)
    with weightcast.Publisher(model=models[-1]) as publisher:
        publisher.wait_for_fleet(1)

        def update_fleet() -> None:
            publisher.wait_for_fleet(publisher.publish(weights).version)

        for name, function in {
            "publish and wait_for_fleet": update_fleet,
            "wait_for_fleet alone": partial(publisher.wait_for_fleet, 1),
            "weightcast status": partial(cluster.run_command, "status"),
        }.items():
            print_times(name, [measure_seconds(function) for _ in range(REPEAT_COUNT)])
    cpu_seconds = read_cpu_seconds(agent.pid)
    time.sleep(IDLE_SECONDS)
    print(f"idle agent: {(read_cpu_seconds(agent.pid) - cpu_seconds) / IDLE_SECONDS:.1%} of a core")
    with weightcast.LocalVersions(agent.data_directory, model=models[-1]) as versions:
        versions.wait_for_version()
        reports = [partial(versions.report_loaded_version, 1 + index % 2) for index in range(100)]
        print_times("report_loaded_version", list(map(measure_seconds, reports)))


def time_old_versions(cluster: LocalCluster, size_mib: int) -> None:
    directory, random = cluster.agents[0].data_directory, numpy.random.default_rng(0)
    assert directory is not None
    values = random.integers(1 << 15, size=size_mib << 19, dtype=numpy.int16)
    with weightcast.Publisher() as publisher, weightcast.LocalVersions(directory) as versions:
        for name, stride in (("archive", 1), ("history", 100)):
            numbers = []
            for _ in range(REPEAT_COUNT + 3):
                changed_values = values[::stride]
                changed_values ^= random.integers(1 << 15, size=len(changed_values), dtype="int16")
                numbers.append(publisher.publish({"weight": values}).version)
                versions.wait_for_version(numbers[-1])

            def pin_version(version: int) -> None:
                versions.pin_old_version(version).release()

            samples = [measure_seconds(partial(pin_version, v)) for v in numbers[:REPEAT_COUNT]]
            print_times(f"pin_old_version from the {name}", samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--process-count", type=int, default=1)
    parser.add_argument("--model-count", type=int, default=1)
    parser.add_argument("--old-version-mib", type=int, default=0)
    arguments = parser.parse_args()
    models = ["default", *(f"model{index}" for index in range(1, arguments.model_count))]
    spec = ClusterSpec(
        origin_count=1, agent_count=1, workers_per_agent=0, gateway_count=0, models=models
    )
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        if arguments.old_version_mib:
            return time_old_versions(cluster, arguments.old_version_mib)
        try:
            time_reports(cluster, models, arguments.process_count)
        finally:
            for process in multiprocessing.active_children():
                process.kill()


if __name__ == "__main__":
    main()
