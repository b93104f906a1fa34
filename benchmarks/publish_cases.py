"""The learner's cost for each kind of update, against three origins on loopback and no host.

    python benchmarks/publish_cases.py --size-mib 1024 --cores 0 1 2 3 4 5 6 7

Without a host to confirm its hashes, the publisher computes them twice. Each figure is the median.
"""

import argparse
import os
import statistics
import time

import numpy

import weightcast
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

# The width of a value in bytes, the share of the values that change, and the number of tensors.
CASES = {
    "0.05%": (2, 0.0005, 300),
    "1%": (2, 0.01, 300),
    "5%": (2, 0.05, 300),
    "20%": (2, 0.2, 300),
    "fp8": (1, 0.01, 300),
    "fp32": (4, 1.0, 300),
    "experts": (2, 0.01, 100_000),
}
PATTERN_LENGTH = 3_000_017


def measure_case(name: str, options: argparse.Namespace) -> None:
    width, changed_fraction, tensor_count = CASES[name]
    generator, size = numpy.random.default_rng(0), options.size_mib * MIB
    pattern = generator.integers(0, 256**width, PATTERN_LENGTH, f"u{width}")
    values = numpy.resize(pattern, size // width)
    tensors = {f"t{i}": part for i, part in enumerate(numpy.array_split(values, tensor_count))}

    def change_values() -> None:
        steps = generator.choice([-1, 1], PATTERN_LENGTH).astype(values.dtype)
        steps *= generator.random(PATTERN_LENGTH) < changed_fraction
        for start in range(0, len(values), PATTERN_LENGTH):
            values[start:][:PATTERN_LENGTH] += steps[: len(values) - start]

    with LocalCluster(ClusterSpec(agent_count=0, gateway_count=0)) as cluster:
        os.environ.update(cluster.variables)
        all_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, options.cores or all_cores)
        with weightcast.Publisher() as publisher:
            publisher.publish(tensors)
            time.sleep(2)  # Lets the kernels compile.
            for method in (publisher.publish_async, publisher.publish):
                rows = []
                for _ in range(options.repeat_count):
                    change_values()
                    start_seconds, start_cpu_seconds = time.monotonic(), time.process_time()
                    result = method(tensors)
                    blocked_seconds = time.monotonic() - start_seconds
                    if method == publisher.publish_async:
                        result.result()
                    cpu_per_gb = (time.process_time() - start_cpu_seconds) / size * 1e9
                    rows.append((blocked_seconds, time.monotonic() - start_seconds, cpu_per_gb))
                cells = (f"{statistics.median(column):9.3f}" for column in zip(*rows, strict=True))
                print(f"{name:8}{method.__name__:14}", *cells, flush=True)
        os.sched_setaffinity(0, all_cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--cores", type=int, nargs="+", help="The publisher's cores.")
    options = parser.parse_args()
    print(f"{'':22} blocked_s  commit_s  cpu_s/GB")
    for name in options.cases:
        measure_case(name, options)


if __name__ == "__main__":
    main()
