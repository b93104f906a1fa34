"""Time and CPU time by role for dense updates through the origins' disks, and for an empty host.

python benchmarks/dense_path.py --size-mib 1024 --host-count 1
python benchmarks/dense_path.py --size-mib 256 --link-mbit 600 --slow-origin-mbit 100

`--link-mbit` requires root and iproute2. The content is random, so no chunk is compressed.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import numpy

import weightcast
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess

TIMEOUT_SECONDS = 300.0


def run_learner(size_mib: int) -> None:
    values = numpy.random.default_rng(0).integers(0, 2**64, size_mib * MIB // 8, numpy.uint64)
    with weightcast.Publisher() as publisher:
        while sys.stdin.readline():
            values *= numpy.uint64(0x9E3779B97F4A7C15)
            values.byteswap(inplace=True)
            print("ready", flush=True)
            sys.stdin.readline()
            publisher.publish({"weights": values.view(numpy.int64)})
            print(publisher.uploaded_bytes, flush=True)


def wait_for_activation(agents: Sequence[ServerProcess], version: int) -> None:
    deadline_seconds = time.monotonic() + TIMEOUT_SECONDS
    for agent in agents:
        while not re.search(rf"activated version={version}\b", agent.read_log()):
            assert time.monotonic() < deadline_seconds, f"{agent.name}: {agent.read_log(20)}"
            time.sleep(0.005)


def read_cpu_seconds(servers: Sequence[ServerProcess]) -> float:
    """Return the mean of the servers."""
    rows = [Path(f"/proc/{server.pid}/stat").read_text().split() for server in servers]
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK") / len(rows)


def run_updates(cluster: LocalCluster, options: argparse.Namespace) -> None:
    learner = subprocess.Popen(
        cluster.network.add_host().wrap_command([sys.executable, *sys.argv, "--learner"]),
        env=cluster.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        process_group=cluster.reaper.process_group,
    )

    def run_learner_step() -> str:
        print(file=learner.stdin, flush=True)
        return learner.stdout.readline()

    if options.slow_origin_mbit:
        cluster.network.set_upload_rate(cluster.origins[-1].host, options.slow_origin_mbit)
    uploaded_bytes = 0
    for version in range(1, options.update_count + 1):
        run_learner_step()
        time.sleep(options.pause_seconds)
        origin_seconds, agent_seconds = map(read_cpu_seconds, (cluster.origins, cluster.agents))
        start_seconds = time.monotonic()
        previous_bytes, uploaded_bytes = uploaded_bytes, int(run_learner_step())
        commit_seconds = time.monotonic() - start_seconds
        wait_for_activation(cluster.agents, version)
        print(
            f"commit {commit_seconds:.2f} s, activation {time.monotonic() - start_seconds:.2f} s, "
            f"{(uploaded_bytes - previous_bytes) / options.size_mib / MIB:.2f} copies; CPU: "
            f"origin {read_cpu_seconds(cluster.origins) - origin_seconds:.2f} s, "
            f"agent {read_cpu_seconds(cluster.agents) - agent_seconds:.2f} s",
            flush=True,
        )
    time.sleep(options.pause_seconds)
    start_seconds = time.monotonic()
    wait_for_activation([agent := cluster.add_agent()], options.update_count)
    download = re.findall(r"seconds=\S+ received_bytes=\d+", agent.read_log())[-1]
    print(f"empty host: activation {time.monotonic() - start_seconds:.2f} s, download {download}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--host-count", type=int, default=2)
    parser.add_argument("--origin-count", type=int, default=3)
    parser.add_argument("--update-count", type=int, default=4)
    parser.add_argument("--pause-seconds", type=float, default=1.0)
    parser.add_argument("--link-mbit", type=float)
    parser.add_argument("--slow-origin-mbit", type=float, help="The upload rate of one origin.")
    parser.add_argument("--disk-directory", type=Path)
    parser.add_argument("--log-directory", type=Path)
    parser.add_argument("--learner", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.learner:
        run_learner(options.size_mib)
        return
    spec = ClusterSpec(
        origin_count=options.origin_count,
        agent_count=options.host_count,
        workers_per_agent=0,
        gateway_count=0,
        link_mbit=options.link_mbit,
        disk_directory=options.disk_directory,
        log_directory=options.log_directory,
    )
    with LocalCluster(spec) as cluster:
        run_updates(cluster, options)


if __name__ == "__main__":
    main()
