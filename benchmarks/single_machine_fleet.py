"""Runs hundreds of real agents and workers on this machine, and reports what they cost.

    python benchmarks/single_machine_fleet.py --host-count 500 [BENCH_OPTION...]

It starts the cluster on loopback and drives it with `weightcast bench`, which receives the
remaining options. A host needs 75 to 90 MiB and 30 threads besides its slots; mind kernel.pid_max.
"""

import argparse
import itertools
import os
import re
import statistics
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from weightcast.config import KIB
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND, ClusterSpec, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess

SAMPLE_SECONDS = 5.0
STEP_INTERVAL_SECONDS = 1.0
HOST_CORE_SHARE = 0.8  # Beside 1,000 busy processes, an origin would get 3% of a core.


def read_cpu_seconds(processes: list[ServerProcess]) -> float:
    rows = (Path(f"/proc/{p.pid}/stat").read_text().rpartition(")")[2].split() for p in processes)
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def read_usage(process: ServerProcess) -> tuple[float, int, int]:
    """Return the proportional set size in MiB, the thread count and the descriptor count."""
    directory = Path(f"/proc/{process.pid}")
    pss_kib = int((directory / "smaps_rollup").read_text().partition("Pss:")[2].split()[0])
    return pss_kib / KIB, len(os.listdir(directory / "task")), len(os.listdir(directory / "fd"))


def report_costs(
    groups: dict[str, list[ServerProcess]], samples: list[tuple[float, dict[str, float]]]
) -> None:
    print("Cores are the group's total. Memory, threads and descriptors are median/maximum.")
    for name, processes in groups.items():
        core_counts = [
            (end[name] - start[name]) / (end_seconds - start_seconds)
            for (start_seconds, start), (end_seconds, end) in itertools.pairwise(samples)
        ]
        usages = zip(*map(read_usage, processes), strict=True)
        pss, threads, descriptors = (f"{statistics.median(v):.0f}/{max(v):.0f}" for v in usages)
        print(
            f"{name:9} mean_cores={statistics.mean(core_counts):.2f} "
            f"peak_cores={max(core_counts):.2f} pss_mib={pss} threads={threads} "
            f"descriptors={descriptors}"
        )


def report_warnings(cluster: LocalCluster) -> None:
    pattern = re.compile(r"(?:WARNING|ERROR) \S+ [a-z ]*|host left")
    counts = Counter(text for p in cluster.processes for text in pattern.findall(p.read_log()))
    print(f"Warnings and departures: {dict(counts)}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--host-count", type=int, default=500)
    parser.add_argument("--workers-per-host", type=int, default=1)
    parser.add_argument("--log-directory", type=Path)
    options, bench_arguments = parser.parse_known_args()
    pacing_argument = f"--step-interval-seconds={STEP_INTERVAL_SECONDS}"
    cores = sorted(os.sched_getaffinity(0))
    host_core_count = int(HOST_CORE_SHARE * len(cores))
    spec = ClusterSpec(
        host_cores=cores[:host_core_count],
        agent_count=options.host_count,
        workers_per_agent=options.workers_per_host,
        gateway_count=2,
        worker_arguments=[pacing_argument, "--step-read-bytes=4096"],
        environment={"WEIGHTCAST_LOG_FORMAT": "text"},
        log_directory=options.log_directory,
        start_timeout_seconds=600.0,
    )
    start_seconds = time.monotonic()
    with LocalCluster(spec) as cluster:
        print(
            f"{len(cluster.processes)} processes listen after "
            f"{time.monotonic() - start_seconds:.1f} s and "
            f"{read_cpu_seconds(cluster.processes):.0f} s of CPU",
            flush=True,
        )
        groups = {origin.name: [origin] for origin in cluster.origins}
        groups |= {"agents": cluster.agents, "workers": cluster.workers}
        groups |= {"gateways": cluster.gateways}
        command = [
            *(*WEIGHTCAST_COMMAND, "bench", pacing_argument, "--model-mib=2"),
            "--gateways=" + ",".join(gateway.address for gateway in cluster.gateways),
            "--workers=" + ",".join(worker.address for worker in cluster.workers),
            *bench_arguments,
        ]
        os.sched_setaffinity(0, cores[host_core_count:])  # The learner and the load inherit it.
        bench = subprocess.Popen(
            command, env=cluster.environment, process_group=cluster.reaper.process_group
        )
        samples = []
        while bench.poll() is None or len(samples) < 2:
            cpu_seconds = {name: read_cpu_seconds(group) for name, group in groups.items()}
            samples.append((time.monotonic(), cpu_seconds))
            time.sleep(SAMPLE_SECONDS)
        report_warnings(cluster)
        if exited_names := [p.name for p in cluster.processes if not p.is_running]:
            sys.exit(f"these processes exited: {exited_names}")
        report_costs(groups, samples)
        return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
