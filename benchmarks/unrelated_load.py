"""Activation time and throughput on hosts whose cores also run a process that is not inference.

    python benchmarks/unrelated_load.py --host-cores 0-3 --unrelated-share 0.4

Each core runs a process that uses `--unrelated-share` of it, as a user-space network tunnel does.
The cluster uses TLS on loopback. Each update prints its kind, its seconds until the commit and
until the slowest worker's verified token, and the throughput of its worst second in percent.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import uvloop

from weightcast.cli.bench import parse_cores
from weightcast.config import MIB
from weightcast.devtools.bench.driver import BenchDriver
from weightcast.devtools.bench.target import describe_local_cluster
from weightcast.devtools.bench.workload import (
    ModelSpec,
    UpdateKind,
    Workload,
    plan_load,
    plan_updates,
)
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.transport.certificates import create_certificates

IP_ADDRESS = "127.0.0.1"
# It computes for 0.5 ms at a time, and ends with its parent.
UNRELATED_PROGRAM = """import os, sys, time
core, share, parent_id = int(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3])
os.sched_setaffinity(0, {core})
start_seconds = time.monotonic()
while os.getppid() == parent_id:
    end_cpu_seconds = time.thread_time() + 0.0005
    while time.thread_time() < end_cpu_seconds:
        pass
    start_seconds = max(start_seconds + 0.0005 / share, time.monotonic() - 0.02)
    if (delay_seconds := start_seconds - time.monotonic()) > 0 and share < 1:
        time.sleep(delay_seconds)"""


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--host-cores", type=parse_cores, required=True)
    parser.add_argument("--cores-per-host", type=int, default=1)
    parser.add_argument("--workers-per-host", type=int, default=2)
    parser.add_argument("--unrelated-share", type=float, default=0.4)
    parser.add_argument("--step-interval-seconds", type=float, default=0.1)
    parser.add_argument("--concurrency-per-worker", type=int, default=2)
    parser.add_argument("--model-mib", type=int, default=256)
    parser.add_argument("--update", type=UpdateKind, action="append")
    parser.add_argument("--version-count", type=int, default=2, help="of each kind")
    parser.add_argument("--warmup-seconds", type=float, default=2.0)
    parser.add_argument("--log-directory", type=Path)
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        for core in options.host_cores if options.unrelated_share else ():
            arguments = map(str, (core, options.unrelated_share, os.getpid()))
            command = [sys.executable, "-c", UNRELATED_PROGRAM, *arguments]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        spec = ClusterSpec(
            agent_count=len(options.host_cores) // options.cores_per_host,
            workers_per_agent=options.workers_per_host,
            worker_arguments=[f"--step-interval-seconds={options.step_interval_seconds}"],
            host_cores=options.host_cores,
            tls=create_certificates(directory, [IP_ADDRESS], "node", 1),
            ip_address=IP_ADDRESS,
            log_directory=options.log_directory,
        )
        target = describe_local_cluster(stack.enter_context(LocalCluster(spec)), None)
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(options.host_cores))
        workload = Workload(
            model=ModelSpec(size_bytes=options.model_mib * MIB),
            load=plan_load(
                len(target.workers),
                is_paced=options.step_interval_seconds > 0,
                concurrency_per_worker=options.concurrency_per_worker,
                requests_per_second=None,
                median_tokens=None,
                max_tokens=None,
                process_count=None,
                is_streamed=False,
                seed=0,
            ),
            updates=plan_updates(
                options.update or [UpdateKind.SPARSE, UpdateKind.DENSE],
                options.version_count,
                has_faults=False,
            ),
            publish_interval_seconds=2.0,
            warmup_seconds=options.warmup_seconds,
            baseline_seconds=3.0,
            audit_stride=20,
        )
        result = uvloop.run(BenchDriver(target, workload, lambda text: None, None, None).run())
    for version in result.versions:
        times = f"{version.commit_seconds:.2f} {version.activation_seconds:.2f}"
        print(version.kind, times, f"{100 * version.worst_window_share:.1f}")
    print(f"without an update {100 * result.throughput.baseline_worst_window_share:.1f}")
    print(*result.failures, sep="\n", end="")
    return int(bool(result.failures))


if __name__ == "__main__":
    sys.exit(main())
