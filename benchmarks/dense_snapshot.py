"""How long `publish_async` blocks for dense updates, against three origins on loopback.

    python benchmarks/dense_snapshot.py --size-mib 1024

The limit is one memcpy on all cores, into memory that is already mapped.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy

import weightcast
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

PATTERN_LENGTH = 3_000_017
TENSOR_COUNT = 300


def measure_memcpy_seconds(values: numpy.ndarray) -> float:
    thread_count, output = len(os.sched_getaffinity(0)), values.copy()
    parts = [numpy.array_split(item, thread_count) for item in (output, values)]
    durations = []
    with ThreadPoolExecutor(thread_count) as pool:
        for _ in range(4):
            start_seconds = time.monotonic()
            list(pool.map(numpy.copyto, *parts))
            durations.append(time.monotonic() - start_seconds)
    return min(durations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=1024, help="Of the published version.")
    parser.add_argument("--cast", action="store_true", help="From float32 to bfloat16.")
    parser.add_argument("--agent-count", type=int, default=0)
    parser.add_argument("--origin-count", type=int, default=3)
    parser.add_argument("--updates", default="ddddssdd", help="d is dense, and s is sparse.")
    options = parser.parse_args()
    generator, count = numpy.random.default_rng(0), options.size_mib * MIB // 2
    values = numpy.ones(count, numpy.float32 if options.cast else numpy.float16)
    tensors = {f"t{i}": part for i, part in enumerate(numpy.array_split(values, TENSOR_COUNT))}
    arguments = {"dtype": "bfloat16"} if options.cast else {}
    if not options.cast:
        print(f"memcpy={measure_memcpy_seconds(values):.3f}", end=" ")
    spec = ClusterSpec(
        origin_count=options.origin_count,
        agent_count=options.agent_count,
        workers_per_agent=0,
        gateway_count=0,
    )
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            print("blocked/commit:", end=" ")
            for kind in options.updates:
                if kind == "s":
                    values[generator.integers(100) :: 100] += 1
                else:
                    pattern = generator.normal(size=PATTERN_LENGTH).astype(values.dtype)
                    for start in range(0, count, PATTERN_LENGTH):
                        values[start : start + PATTERN_LENGTH] = pattern[: count - start]
                start_seconds = time.monotonic()
                future = publisher.publish_async(tensors, **arguments)
                blocked_seconds = time.monotonic() - start_seconds
                future.result()
                commit_seconds = time.monotonic() - start_seconds
                print(f"{kind}={blocked_seconds:.3f}/{commit_seconds:.2f}", end=" ", flush=True)
                time.sleep(0.5)
    print()


if __name__ == "__main__":
    main()
