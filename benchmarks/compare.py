"""Times weightcast, libtorrent and Gloo alternately on rate-capped namespaces. Requires root.

    python benchmarks/compare.py --host-count 32 --link-mbit 1000 --output comparison.json

The peers have no deltas, so a sparse update costs them as much as a dense one.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from weightcast.config import MIB
from weightcast.devtools.bench.report import create_console, create_table
from weightcast.devtools.cluster.local import SHARED_MEMORY_DIRECTORY, WEIGHTCAST_COMMAND
from weightcast.devtools.cluster.network import NamespaceNetwork
from weightcast.errors import WeightcastError
from weightcast.system.reaper import Reaper

RUN_TIMEOUT_SECONDS = 1800

Timings = dict[str, list[float]]


def time_peers(options: argparse.Namespace) -> Timings:
    with contextlib.closing(Reaper()) as reaper:
        directory = str(reaper.create_directory(SHARED_MEMORY_DIRECTORY))
        network = NamespaceNetwork(reaper, options.link_mbit)
        hosts = [network.add_host() for _ in range(options.host_count + 1)]  # One is the source.
        command = [sys.executable, str(Path(__file__).with_name("peers.py"))]
        command += ["--hosts", ",".join(host.ip_address for host in hosts)]
        command += [f"--model-mib={options.model_mib}", f"--round-count={options.version_count}"]
        command += [f"--directory={directory}", *(f"--method={name}" for name in options.method)]
        processes = [
            subprocess.Popen(
                host.wrap_command([*command, f"--rank={rank}"]),
                env=os.environ | {"GLOO_SOCKET_IFNAME": "eth0", "TORCH_CPP_LOG_LEVEL": "ERROR"},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL if rank else subprocess.PIPE,
                text=True,
                process_group=reaper.process_group,
            )
            for rank, host in enumerate(hosts)
        ]
        output, _ = processes[0].communicate(timeout=RUN_TIMEOUT_SECONDS)
    if processes[0].returncode:
        raise WeightcastError(f"peers.py exited with status {processes[0].returncode}")
    results = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    return {result["method"]: result["seconds"] for result in results}


def time_weightcast(options: argparse.Namespace) -> Timings:
    command = [*WEIGHTCAST_COMMAND, "bench", "--json", f"--agent-count={options.host_count}"]
    command += [f"--link-mbit={options.link_mbit}", f"--model-mib={options.model_mib}"]
    command += [f"--version-count={options.version_count}", "--max-tokens=500"]
    command += ["--update=incompressible", "--update=dense", "--update=sparse"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=RUN_TIMEOUT_SECONDS)
    if result.returncode:
        raise WeightcastError(f"weightcast bench failed:\n{result.stderr}")
    timings: Timings = defaultdict(list)
    for version in json.loads(result.stdout)["versions"]:
        timings[f"weightcast, {version['kind']}"].append(version["activation_seconds"])
    return timings


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--host-count", type=int, default=32, help="receivers")
    parser.add_argument("--link-mbit", type=float, default=1000)
    parser.add_argument("--model-mib", type=int, default=256)
    parser.add_argument("--version-count", type=int, default=3, help="per method and repeat")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--method", action="append", default=[], help="as in peers.py")
    parser.add_argument("--peers-only", action="store_true", help="for tuning their settings")
    parser.add_argument("--output", type=Path, help="write every timing to this JSON file")
    options = parser.parse_args()
    timings: Timings = defaultdict(list)
    for _ in range(options.repeat_count):
        for run in (time_peers,) if options.peers_only else (time_weightcast, time_peers):
            for name, seconds in run(options).items():
                timings[name] += seconds
                print(name, *(f"{value:.3f}" for value in seconds), file=sys.stderr)
    bound_seconds = options.model_mib * MIB * 8 / (options.link_mbit * 1e6)
    table = create_table(
        f"{options.model_mib} MiB to {options.host_count} hosts at {options.link_mbit:g} Mbit/s",
        *("Method", "Count", "Minimum", "Median", "Maximum", f"Median over {bound_seconds:.2f} s"),
    )
    for name, seconds in timings.items():
        median = statistics.median(seconds)
        cells = (f"{value:.3f} s" for value in (min(seconds), median, max(seconds)))
        table.add_row(name, str(len(seconds)), *cells, f"{median / bound_seconds:.2f}x")
    create_console().print(table)
    if options.output:
        options.output.write_text(json.dumps({"link_bound_seconds": bound_seconds} | timings))


if __name__ == "__main__":
    try:
        main()
    except WeightcastError as error:
        sys.exit(f"error: {error}")
