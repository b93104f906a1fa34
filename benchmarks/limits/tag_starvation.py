"""Checks that no change of a tag times out while other processes keep changing theirs.

    scripts/run-isolated python benchmarks/limits/tag_starvation.py OUTPUT_DIRECTORY

The exit status is 1 if a call times out.
"""

import argparse
import multiprocessing
import sys
import time
from functools import partial
from pathlib import Path

from model_load import create_tensors, start_cluster

import weightcast


def change_tags(seconds: float, index: int) -> tuple[int, int, float]:
    """Return the number of calls, that of timeouts, and the longest call's seconds."""
    end_seconds, durations, timeout_count = time.monotonic() + seconds, [], 0
    while (start_seconds := time.monotonic()) < end_seconds:
        try:
            weightcast.tag_version(1 + len(durations) % 2, f"tag{index}", move=True)
        except weightcast.OperationTimeoutError as error:
            print(repr(error), flush=True)
            timeout_count += 1
        durations.append(time.monotonic() - start_seconds)
    return len(durations), timeout_count, round(max(durations), 2)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--process-count", type=int, default=6)
    parser.add_argument("--seconds", type=float, default=40.0)
    parser.add_argument("--storage", action="store_true")
    options = parser.parse_args()
    fields = {"has_storage": options.storage, "agent_count": 0, "gateway_count": 0}
    with start_cluster(options.output_directory, has_tls=True, **fields):
        with weightcast.Publisher() as publisher:
            for seed in range(2):
                publisher.publish(create_tensors(False, seed))
        with multiprocessing.get_context("spawn").Pool(options.process_count) as pool:
            operation = partial(change_tags, options.seconds)
            results = pool.map(operation, range(options.process_count), chunksize=1)
    print("by process (calls, timeouts, longest seconds):", results)
    return 1 if any(timeout_count for _, timeout_count, _ in results) else 0


if __name__ == "__main__":
    sys.exit(main())
