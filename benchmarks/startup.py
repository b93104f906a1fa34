"""Times the commands, each server's start and a late join, against a cluster on loopback.

python -m benchmarks.startup --model-mib 256
"""

import argparse
import os
import resource
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy

import weightcast
from benchmarks.resource_usage import measure_process
from weightcast.config import MIB
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND, ClusterSpec, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess

POLL_INTERVAL_SECONDS = 0.005
TIMEOUT_SECONDS = 120.0
COMMANDS = {
    "python -c pass": [sys.executable, "-c", "pass"],
    "import weightcast": [sys.executable, "-c", "import weightcast"],
    "weightcast.Publisher": [sys.executable, "-c", "from weightcast import Publisher"],
    "weightcast --help": [*WEIGHTCAST_COMMAND, "--help"],
    "weightcast status": [*WEIGHTCAST_COMMAND, "status"],
}


class Timing(NamedTuple):
    wall_seconds: float
    cpu_seconds: float  # Of the processes that were started.


def time_command(cluster: LocalCluster, command: list[str]) -> Timing:
    before, start_seconds = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    subprocess.run(command, env=cluster.environment, capture_output=True, check=True)
    wall_seconds = time.monotonic() - start_seconds
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return Timing(wall_seconds, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime)


def time_until_healthy(
    cluster: LocalCluster, start_processes: Callable[[], list[ServerProcess]]
) -> Timing:
    start_seconds = time.monotonic()
    processes = start_processes()
    for process in processes:
        while not cluster.is_healthy(process):
            if time.monotonic() - start_seconds > TIMEOUT_SECONDS:
                raise TimeoutError(f"{process.name} is not healthy:\n{process.read_log(10)}")
            time.sleep(POLL_INTERVAL_SECONDS)
    wall_seconds = time.monotonic() - start_seconds
    return Timing(wall_seconds, sum(measure_process(p.pid)["cpu_seconds"] for p in processes))


def start_again(process: ServerProcess) -> list[ServerProcess]:
    process.start()
    return [process]


def add_host(cluster: LocalCluster) -> list[ServerProcess]:
    agent = cluster.add_agent()
    return [agent, *cluster.get_agent_workers(agent)]


def time_each_case(cluster: LocalCluster) -> Iterator[tuple[str, Timing]]:
    for name, command in COMMANDS.items():
        yield name, time_command(cluster, command)
    servers = {
        "origin": cluster.origins[0],
        "agent": cluster.agents[0],
        "worker": cluster.workers[0],
        "gateway": cluster.gateways[0],
    }
    for role, process in servers.items():
        process.terminate()
        yield f"{role} restart", time_until_healthy(cluster, partial(start_again, process))
        time.sleep(1)  # Its background work would slow the next case.
    yield "late join", time_until_healthy(cluster, partial(add_host, cluster))
    for process in (cluster.workers[-1], cluster.agents[-1]):
        process.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.startup", description=__doc__)
    parser.add_argument("--model-mib", type=int, default=256)
    parser.add_argument("--repeat-count", type=int, default=5)
    options = parser.parse_args()
    words = numpy.random.default_rng(0).integers(0, 1 << 16, options.model_mib * MIB // 2, "u2")
    timings = defaultdict(list)
    with LocalCluster(ClusterSpec(agent_count=4)) as cluster:
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            publisher.publish({"weight": words})
        cluster.wait_until_serving()
        for _ in range(options.repeat_count):
            for name, timing in time_each_case(cluster):
                timings[name].append(timing)
    print(f"{'seconds':22} median  worst  median CPU")
    for name, samples in timings.items():
        wall_seconds, cpu_seconds = zip(*samples, strict=True)
        print(
            f"{name:22} {statistics.median(wall_seconds):6.2f} {max(wall_seconds):6.2f} "
            f"{statistics.median(cpu_seconds):11.2f}"
        )


if __name__ == "__main__":
    main()
