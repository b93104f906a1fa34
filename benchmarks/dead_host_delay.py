"""Times publishes at a fixed cadence while agents are killed, under default settings.

Usage: python benchmarks/dead_host_delay.py [--interval-seconds 3] [--failure-count 3] [--restart]

Each agent dies at a random time between two publishes. Its delay is the longest of the next
5 publishes, less the median of those before the first failure.
"""

import argparse
import os
import random
import statistics
import time

import numpy as np

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

PUBLISH_COUNT_PER_FAILURE = 5  # A lease blocks the fourth version after its own.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval-seconds", type=float, default=3.0)
    parser.add_argument("--failure-count", type=int, default=3)
    parser.add_argument("--restart", action="store_true", help="restart each agent at once")
    arguments = parser.parse_args()
    spec = ClusterSpec(agent_count=arguments.failure_count + 1, gateway_count=0)
    generator = np.random.default_rng()

    def time_publish() -> float:
        nonlocal start_seconds
        time.sleep(max(0, start_seconds + arguments.interval_seconds - time.monotonic()))
        start_seconds = time.monotonic()
        publisher.publish({"weight": generator.random(1000)})
        return time.monotonic() - start_seconds

    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            start_seconds = 0.0
            time_publish()
            cluster.wait_until_serving()
            baseline_seconds = statistics.median(time_publish() for _ in range(3))
            for agent in cluster.agents[1:]:
                time.sleep(random.uniform(0, 0.9 * arguments.interval_seconds))
                agent.kill()
                if arguments.restart:
                    agent.start()
                seconds = max(time_publish() for _ in range(PUBLISH_COUNT_PER_FAILURE))
                print(f"delay_seconds={seconds - baseline_seconds:.2f} {baseline_seconds=:.3f}")


if __name__ == "__main__":
    main()
