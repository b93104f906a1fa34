"""Measures what named models cost an origin, and times each operation with 1 and with many.

python benchmarks/models.py idle         Memory, threads, descriptors and CPU time per idle model.
python benchmarks/models.py load         CPU time while every model publishes, and the delays.
python benchmarks/models.py operations   The commands and the Python calls.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy

import weightcast
from weightcast.config import DEFAULT_MODEL, KIB, MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

SETTLE_SECONDS = 15.0  # An origin returns freed memory within this time.
REPETITION_COUNT = 5


def create_weights(seed: int, size: int) -> dict[str, numpy.ndarray]:
    """Normally distributed bfloat16 values, all of which change with `seed`."""
    values = numpy.random.default_rng(seed).standard_normal(size // 2, dtype=numpy.float32)
    return {"w": (values.view(numpy.uint32) >> 16).astype(numpy.uint16)}


def read_usage(cluster: LocalCluster) -> dict[str, float]:
    """Return the mean over the origins."""
    rows = []
    for origin in cluster.origins:
        directory = Path(f"/proc/{origin.pid}")
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        rows.append(
            {
                "cpu_seconds": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                "resident_kib": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / KIB,
                "thread_count": int(fields[17]),
                "descriptor_count": len(os.listdir(directory / "fd")),
            }
        )
    return {key: statistics.mean(row[key] for row in rows) for key in rows[0]}


def measure_cores(cluster: LocalCluster, operation: Callable[[], object]) -> float:
    start_cpu_seconds = read_usage(cluster)["cpu_seconds"]
    seconds = time_call(operation)
    return (read_usage(cluster)["cpu_seconds"] - start_cpu_seconds) / seconds


def time_call(operation: Callable[[], object]) -> float:
    start_seconds = time.perf_counter()
    operation()
    return time.perf_counter() - start_seconds


def publish_once(model: str, seed: int = 0, size: int = 64 * KIB) -> None:
    with weightcast.Publisher(model=model) as publisher:
        publisher.publish(create_weights(seed, size))


def create_models(indexes: range) -> None:
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(publish_once, (f"model{index}" for index in indexes)))


def wait_until_healthy(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + 300
    while not all(map(cluster.is_healthy, cluster.origins)):
        assert time.monotonic() < deadline, "the origins are not healthy"
        time.sleep(0.1)


def measure_idle(cluster: LocalCluster, options: argparse.Namespace) -> dict[str, object]:
    def read_idle_usage() -> dict[str, float]:
        time.sleep(SETTLE_SECONDS)
        return read_usage(cluster) | {"cores": measure_cores(cluster, partial(time.sleep, 15))}

    def restart_origin() -> None:
        cluster.origins[0].restart()
        wait_until_healthy(cluster)

    publish_once(DEFAULT_MODEL)
    before = read_idle_usage()
    create_models(range(options.model_count))
    after = read_idle_usage()
    return {
        "without_models": before,
        "with_models": after,
        "per_model": {key: (after[key] - before[key]) / options.model_count for key in before},
        "restart_seconds": time_call(restart_origin),
    }


def time_default_model(publish_count: int) -> list[float]:
    """Run it in its own process, so that it shares no interpreter lock with other publishers."""
    durations = []
    with weightcast.Publisher() as publisher:
        for seed in range(publish_count):
            durations.append(time_call(partial(publisher.publish, create_weights(seed, MIB))))
            time.sleep(max(0.5 - durations[-1], 0))
    return durations[1:]


def measure_load(cluster: LocalCluster, options: argparse.Namespace) -> dict[str, object]:
    """The models' publishes are spread evenly. The default model publishes 1 MiB every 0.5 s."""
    size, count = options.size_mib * MIB, options.model_count
    weights = [create_weights(seed, size) for seed in range(options.round_count)]
    model_seconds: list[float] = []

    def publish_model(index: int) -> None:
        with weightcast.Publisher(model=f"model{index}") as publisher:
            for round_index, item in enumerate(weights):
                due_seconds = (round_index + index / count) * options.interval_seconds
                time.sleep(max(start_seconds + due_seconds - time.monotonic(), 0))
                model_seconds.append(time_call(partial(publisher.publish, item)))

    def summarize(durations: list[float]) -> dict[str, float]:
        return {"median": statistics.median(durations), "maximum": max(durations)}

    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context) as process, ThreadPoolExecutor(count) as pool:
        alone_seconds = process.submit(time_default_model, 20).result()
        start_seconds = time.monotonic()
        loaded = process.submit(
            time_default_model, int(2 * len(weights) * options.interval_seconds)
        )
        results = pool.map(publish_model, range(count))
        wait_one_round = partial(time.sleep, options.interval_seconds)
        cores = [measure_cores(cluster, wait_one_round) for _ in weights]
        list(results)
        return {
            "origin_cores_by_round": cores,  # The first round creates the models.
            "publish_seconds": summarize(model_seconds),
            "default_alone_seconds": summarize(alone_seconds),
            "default_under_load_seconds": summarize(loaded.result()),
        }


def measure_operations(cluster: LocalCluster, options: argparse.Namespace) -> dict[str, object]:
    """Return medians in milliseconds, by the number of models. `model0` is idle before each."""
    (path := cluster.disk_directory / "weights.bin").write_bytes(os.urandom(64 * KIB))
    new_names = (f"new{index}" for index in range(1000))

    def run_command(*arguments: str | Path) -> None:
        result = cluster.run_command(*arguments)
        assert result.returncode == 0, result.stderr

    model, output = "--model=model0", cluster.disk_directory / "output"
    operations: dict[str, Callable[[], object]] = {
        "command publish": partial(run_command, "publish", path, model, "--allow-schema-change"),
        "command models": partial(run_command, "models"),
        "command versions": partial(run_command, "versions", model),
        "command fetch": partial(run_command, "fetch", "latest", output, "--overwrite", model),
        "command rollback": partial(run_command, "rollback", "1", model),
        "python publish": partial(publish_once, "model0"),
        "python publish, default model": partial(publish_once, DEFAULT_MODEL),
        "python list_models": weightcast.list_models,
        "python find_versions": partial(weightcast.find_versions, model="model0"),
        "python revoke_version": partial(weightcast.revoke_version, 2, model="model0"),
        "python roll_back_to": partial(weightcast.roll_back_to, 1, model="model0"),
        "http health": partial(cluster.is_healthy, cluster.origins[0]),
        "python publish, new model": lambda: publish_once(next(new_names)),
    }
    results: dict[str, dict[int, float]] = {name: {} for name in operations}
    for indexes in (range(1), range(1, options.model_count)):
        create_models(indexes)
        for name, operation in operations.items():
            time.sleep(2)
            durations = [time_call(operation) for _ in range(REPETITION_COUNT)]
            results[name][indexes.stop] = round(1000 * statistics.median(durations), 1)
    return dict(results)


def main() -> None:
    measurements = {"idle": measure_idle, "load": measure_load, "operations": measure_operations}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--model-count", type=int, default=100)
    parser.add_argument("--size-mib", type=int, default=20)
    parser.add_argument("--interval-seconds", type=float, default=30.0)
    parser.add_argument("--round-count", type=int, default=2)
    parser.add_argument("--archive-url")
    options = parser.parse_args()
    spec = ClusterSpec(agent_count=0, gateway_count=0, archive_url=options.archive_url)
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        print(json.dumps(measurements[options.measurement](cluster, options), indent=2))


if __name__ == "__main__":
    main()
