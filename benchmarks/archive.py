"""Times the archive on three local origins: publish, fetch along a delta chain, audit, refill.

python benchmarks/archive.py --size-mib 256 --delta-count 29
"""

import argparse
import json
import os
import re
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy
import safetensors.numpy

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.engines.standin import compute_tokens
from weightcast.engines.standin_weights import StandinWeights

REPEAT_COUNT = 3
TOKENS_PER_RECORD = 16


def measure_seconds(function: Callable[[], object]) -> float:
    start_seconds = time.perf_counter()
    function()
    return time.perf_counter() - start_seconds


def print_samples(label: str, samples: list[float]) -> None:
    median = statistics.median(samples)
    print(f"{label:34} {median:7.3f} s  ({min(samples):.3f} to {max(samples):.3f})", flush=True)


def run_command(cluster: LocalCluster, *arguments: str | Path) -> None:
    result = cluster.run_command(*arguments, timeout_seconds=900)
    assert result.returncode == 0, result.stderr


def create_record(version: int, words: numpy.ndarray) -> str:
    file = safetensors.numpy.save({"weight": words})
    weights = StandinWeights({"model.safetensors": memoryview(file)})
    token_ids = compute_tokens(weights, "", 0, TOKENS_PER_RECORD)
    record = {
        "request": {"prompt": "", "max_tokens": TOKENS_PER_RECORD},
        "response": {
            "weight_version": version,
            "engine_parameters": {"engine": "standin", "step_read_bytes": 65536},
            "choices": [{"token_ids": token_ids, "finish_reason": "length"}],
        },
    }
    return f"{json.dumps(record)}\n"


def publish_versions(size_mib: int, delta_count: int) -> list[str]:
    """Return one audit record for each version from the last dense one."""
    records = []
    generator = numpy.random.default_rng(0)
    words = generator.integers(0, 1 << 64, size_mib << 17, numpy.uint64).view(numpy.uint16)
    dense_samples: list[float] = []
    sparse_samples: list[float] = []
    with weightcast.Publisher() as publisher:
        for index in range(REPEAT_COUNT + delta_count):
            if index < REPEAT_COUNT:
                numpy.multiply(words, 40503, out=words)
            else:
                gaps = generator.geometric(0.01, words.size // 100)
                words[gaps.cumsum() % words.size] += 1
            time.sleep(max(1, size_mib / 500) if index < 2 * REPEAT_COUNT else 0)
            seconds = measure_seconds(partial(publisher.publish, {"weight": words}))
            (dense_samples if index < REPEAT_COUNT else sparse_samples).append(seconds)
            if index >= REPEAT_COUNT - 1:
                records.append(create_record(index + 1, words))
    print_samples("publish, dense", dense_samples)
    print_samples("publish, 1% changed", sparse_samples)
    return records


def print_seal_times(cluster: LocalCluster) -> None:
    """Print what FinishUpload waits for: the time from the last chunk until the pack is durable."""
    pattern = r"payload_bytes=(\d+) version_bytes=(\d+) seal_seconds=([\d.]+)"
    rows = re.findall(pattern, "\n".join(origin.read_log() for origin in cluster.origins))
    for label, is_dense in (("dense", True), ("1% changed", False)):
        samples = [float(row[2]) for row in rows if (2 * int(row[0]) > int(row[1])) == is_dense]
        print_samples(f"last chunk to durable, {label}", samples)


def time_fetch(cluster: LocalCluster, label: str, version: int, directory: Path) -> None:
    samples = []
    for _ in range(REPEAT_COUNT):
        shutil.rmtree(directory, ignore_errors=True)
        samples.append(
            measure_seconds(lambda: run_command(cluster, "fetch", str(version), directory))
        )
    print_samples(label, samples)


def time_audit(cluster: LocalCluster, records: list[str], path: Path) -> None:
    path.write_text("".join(records))
    samples = [
        measure_seconds(lambda: run_command(cluster, "audit", path)) for _ in range(REPEAT_COUNT)
    ]
    print_samples(f"audit, {len(records)} versions", samples)


def time_empty_host(cluster: LocalCluster) -> None:
    """Each agent is the only one of its zone, so it receives everything from the origins."""
    samples = []
    for index in range(REPEAT_COUNT):
        agent = cluster.add_agent("--zone", f"zone{index}", worker_count=0)
        cluster.wait_until_listening([agent])
        samples.append(measure_seconds(partial(cluster.wait_until_serving, [agent])))
        agent.terminate()
    print_samples("empty host, listening to serving", samples)


def time_refill(cluster: LocalCluster) -> None:
    def count_packs(index: int) -> int:
        data_directory = cluster.origins[index].data_directory
        assert data_directory is not None
        return len(list(data_directory.glob("archive/*.pack")))

    cluster.origins[0].restart(erase_data=True)
    start_seconds = time.perf_counter()
    while count_packs(0) < count_packs(1):
        assert time.perf_counter() - start_seconds < 900, "the refill did not finish"
        time.sleep(0.02)
    print_samples("replace an origin", [time.perf_counter() - start_seconds])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=256)
    parser.add_argument("--delta-count", type=int, default=29)
    parser.add_argument("--output-directory", type=Path, help="Parent of the fetched files.")
    arguments = parser.parse_args()
    with (
        LocalCluster(ClusterSpec(agent_count=0, gateway_count=0)) as cluster,
        tempfile.TemporaryDirectory(dir=arguments.output_directory) as name,
    ):
        os.environ.update(cluster.variables)
        records = publish_versions(arguments.size_mib, arguments.delta_count)
        print_seal_times(cluster)
        directory = Path(name) / "version"
        samples = [measure_seconds(lambda: run_command(cluster, "versions")) for _ in range(3)]
        print_samples("start-up (weightcast versions)", samples)
        head = REPEAT_COUNT + arguments.delta_count
        time_fetch(cluster, f"fetch, {arguments.delta_count} deltas", head, directory)
        time_fetch(cluster, "fetch, 4 deltas", REPEAT_COUNT + 4, directory)
        time_fetch(cluster, "fetch, full copy", REPEAT_COUNT, directory)
        copy_seconds = measure_seconds(lambda: shutil.copytree(directory, Path(name) / "copy"))
        print_samples("  local copy of the same files", [copy_seconds])
        time_audit(cluster, records, Path(name) / "records.jsonl")
        time_empty_host(cluster)
        time_refill(cluster)


if __name__ == "__main__":
    main()
