"""Many adapters publish on a new base version at once, with the default timeouts.

Each needs two changes of the base's tags, and the Paxos ballots for these preempt each other.
The control publishes as many adapters at once on the base version that they already have.

    scripts/run-isolated python benchmarks/limits/adapters_change_base.py OUTPUT_DIRECTORY

The exit status is 1 if a publish fails.
"""

import argparse
import logging
import resource
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from model_load import BASE_MODEL, create_tensors, read_usage, start_cluster

import weightcast
from weightcast.system.runtime import raise_descriptor_limit


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--adapter-counts", type=int, nargs="+", default=[8, 32, 64])
    parser.add_argument("--storage", action="store_true")
    options, failure_count = parser.parse_args(), 0
    directory = options.output_directory
    raise_descriptor_limit()

    def publish_adapter(base_version: int, publisher: weightcast.Publisher) -> str:
        tensors, base = create_tensors(True, time.time_ns()), (BASE_MODEL, base_version)
        try:
            publisher.publish(tensors, base=base, extra_files=directory / "adapter")
        except weightcast.WeightcastError as error:
            logging.warning("publish failed: %r", error)
            return type(error).__name__
        return "published"

    def read_cpu_seconds() -> tuple[float, float]:
        usage = resource.getrusage(resource.RUSAGE_SELF)
        return sum(read_usage(p.pid)[0] for p in cluster.origins), usage.ru_utime + usage.ru_stime

    with (
        start_cluster(
            directory, has_tls=True, has_storage=options.storage, agent_count=0, gateway_count=0
        ) as cluster,
        weightcast.Publisher() as base_publisher,
        ThreadPoolExecutor(max(options.adapter_counts)) as pool,
    ):
        logging.basicConfig(filename=directory / "learners.log")
        version, publishers = base_publisher.publish(create_tensors(False, 0)).version, []
        for count in options.adapter_counts:
            while len(publishers) < count:
                publishers.append(weightcast.Publisher(model=f"lora{len(publishers)}"))
                assert publish_adapter(version, publishers[-1]) == "published"
            for name in ("control", "new base"):
                if name == "new base":
                    version = base_publisher.publish(create_tensors(False, version)).version
                start_seconds, before = time.monotonic(), read_cpu_seconds()
                results = Counter(pool.map(partial(publish_adapter, version), publishers))
                seconds, after = time.monotonic() - start_seconds, read_cpu_seconds()
                print(
                    f"{count} adapters, {name}: {seconds:.1f} s {dict(results)} CPU seconds: "
                    f"origins={after[0] - before[0]:.1f} learners={after[1] - before[1]:.1f}",
                    flush=True,
                )
                failure_count += count - results["published"]
        list(pool.map(weightcast.Publisher.close, publishers))
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
