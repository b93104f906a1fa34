"""Samples the resources of every process in a fault harness from /proc, and detects growth."""

import json
import math
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

from tests.faults.harness import MIB, Harness
from tests.faults.injector import list_files

WINDOW_COUNT = 5
DATABASE_ALLOWANCE_MIB = 16  # Beside an origin's archive: two SQLite files and their WALs.
# Metric -> (absolute, relative).
GROWTH_TOLERANCES = {
    "private_mib": (1.0, 0.05),
    "shared_mib": (1.0, 0.05),
    "descriptor_count": (4.0, 0.05),
    "thread_count": (2.0, 0.0),
    "mapping_count": (10.0, 0.0),
    "directory_mib": (1.0, 0.05),
    "file_count": (4.0, 0.0),
}


def measure_process(pid: int) -> dict[str, float]:
    directory = Path(f"/proc/{pid}")
    status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
    times = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
    return {
        "private_mib": int(status["RssAnon"].split()[0]) / 1024,
        "shared_mib": int(status["RssShmem"].split()[0]) / 1024,
        "descriptor_count": len(os.listdir(directory / "fd")),
        "thread_count": int(status["Threads"]),
        "mapping_count": (directory / "maps").read_bytes().count(b"\n"),
        "cpu_seconds": sum(map(int, times)) / os.sysconf("SC_CLK_TCK"),
    }


def measure_directory(directory: Path) -> dict[str, float]:
    sizes = {}
    for path in list_files(directory):
        with suppress(FileNotFoundError):
            status = path.stat()
            sizes[status.st_ino] = status.st_blocks * 512
    return {"directory_mib": sum(sizes.values()) / MIB, "file_count": len(sizes)}


def list_descendants(pid: int) -> list[int]:
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for path in paths for child in path.read_text().split()]
    return children + [item for child in children for item in list_descendants(child)]


def measure_cluster(harness: Harness) -> dict[str, dict[str, float]]:
    """Return the metrics by process name. The harness reports a process that has exited."""
    metrics = {}
    with suppress(OSError, KeyError):
        learner_pid = harness.recorder.training.learner.process.pid
        metrics["publisher"] = measure_process(learner_pid)
        for index, pid in enumerate(list_descendants(learner_pid)):
            metrics[f"encoder{index}"] = measure_process(pid)
    for process in harness.cluster.processes:
        with suppress(OSError, KeyError):
            metrics[process.name] = measure_process(process.pid)
            if process.data_directory is not None:
                metrics[process.name] |= measure_directory(process.data_directory)
    return metrics


@contextmanager
def sample_resources(harness: Harness, path: Path, interval_seconds: float) -> Iterator[None]:
    stop = threading.Event()

    def write_samples() -> None:
        with path.open("w", buffering=1) as file:
            while not stop.wait(interval_seconds):
                sample = {
                    "unix_seconds": time.time(),
                    "version": harness.recorder.training.head_version,
                    "processes": measure_cluster(harness),
                }
                file.write(json.dumps(sample) + "\n")

    sampler = threading.Thread(target=write_samples)
    sampler.start()
    try:
        yield
    finally:
        stop.set()
        sampler.join()


def compute_window_levels(
    series: Iterable[list[float]], compute_level: Callable[[list[float]], float]
) -> list[float]:
    """Return each window's highest level in any series."""
    rows = []
    for values in (values for values in series if len(values) >= WINDOW_COUNT):
        bounds = [len(values) * index // WINDOW_COUNT for index in range(WINDOW_COUNT + 1)]
        rows.append([round(compute_level(values[start:end]), 1) for start, end in pairwise(bounds)])
    return [max(column) for column in zip(*rows, strict=True)]


def compute_p90(values: list[float]) -> float:
    return sorted(values)[math.ceil(0.9 * len(values)) - 1]


def has_grown(metric: str, levels: list[float], baseline_levels: list[float]) -> bool:
    absolute_tolerance, relative_tolerance = GROWTH_TOLERANCES[metric]
    baseline = max(baseline_levels[1 : WINDOW_COUNT // 2 + 1])
    return levels[-1] > baseline * (1 + relative_tolerance) + absolute_tolerance


def summarize_samples(path: Path, archive_limit_mib: int) -> tuple[dict[str, Any], list[str]]:
    """Return each role's highest window levels and peak, and a message for each growth.

    The first half of a run is warm-up: slots and thread pools fill. Growth is a rise from the
    second or third window to the last. An archive grows by design, but only to its limit.
    An encoder maps the chunks that it happens to process, so its limit is the publisher's mappings.
    """
    series: dict[tuple[str, str], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for line in path.read_text().splitlines():
        for name, metrics in json.loads(line)["processes"].items():
            role = name.rpartition("-")[2].rstrip("0123456789")
            for metric in metrics.keys() & GROWTH_TOLERANCES:
                series[role, metric][name].append(metrics[metric])
    summary: dict[str, Any] = defaultdict(dict)
    messages = []
    for (role, metric), values_by_name in sorted(series.items()):
        levels = compute_window_levels(values_by_name.values(), median)
        peak = max(max(values) for values in values_by_name.values())
        summary[role][metric] = {"window_levels": levels, "peak": round(peak, 1)}
        if role == "origin" and metric in ("directory_mib", "file_count"):
            if metric == "directory_mib" and peak > archive_limit_mib + DATABASE_ALLOWANCE_MIB:
                messages.append(f"an origin's directory has {peak=:.1f} MiB, {archive_limit_mib=}")
        elif (role, metric) == ("encoder", "shared_mib"):
            limit_mib = max(series["publisher", metric]["publisher"])
            if peak > limit_mib + GROWTH_TOLERANCES[metric][0]:
                messages.append(f"an encoder maps {peak=:.1f} MiB, its publisher {limit_mib=:.1f}")
        elif (role, metric) == ("origin", "private_mib"):
            # About half of the samples include freed buffers before a trim, so the median jumps.
            minima = compute_window_levels(values_by_name.values(), min)
            p90_levels = compute_window_levels(values_by_name.values(), compute_p90)
            if has_grown(metric, minima, minima) or has_grown(metric, levels, p90_levels):
                messages.append(f"{metric} of {role=} grew: window_levels={levels} {minima=}")
        elif has_grown(metric, levels, levels):
            messages.append(f"{metric} of {role=} grew: window_levels={levels}")
    return summary, messages
