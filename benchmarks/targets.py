"""Measures the data path's headline figures on one idle 32-core machine. Requires root.

    python benchmarks/targets.py                      # Every case.
    python benchmarks/targets.py sparse-latency --python ../old/.venv/bin/python --python python

Each run prints one line, in which a figure is `median (minimum-maximum)` over the run's updates.
The exit status is 1 if a run fails, which includes any output that fails verification.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from weightcast.config import KIB
from weightcast.devtools.bench.results import ThroughputSummary, compute_window_shares

DIRECTORY = Path(__file__).parent
RUN_TIMEOUT_SECONDS = 840
MEMORY_SAMPLE_SECONDS = 0.02


def format_spread(values: Sequence[float]) -> str:
    return f"{statistics.median(values):.3f} ({min(values):.3f}-{max(values):.3f})"


def get_activation_times(result: dict, kind: str) -> list[float]:
    return [item["activation_seconds"] for item in result["versions"] if item["kind"] == kind]


def parse_cost(output: str, kind: str, name: str) -> list[float]:
    """Return the median, minimum and maximum of a figure that update_cost.py printed."""
    match = re.search(rf"^{kind} .*\b{name}=(\S+) \((\S+)-(\S+)\)", output, re.MULTILINE)
    return [float(value) for value in match.groups()]


def find_children(process_id: int) -> list[int]:
    paths = Path(f"/proc/{process_id}/task").glob("*/children")
    return [int(item) for path in paths for item in path.read_text().split()]


def read_memory_mib(process_id: int) -> float:
    """Return the resident memory besides the page cache, with that of child processes."""
    total_kib = 0
    for member_id in (process_id, *find_children(process_id)):
        names = "RssAnon|RssShmem" if member_id == process_id else "RssAnon"
        status = Path(f"/proc/{member_id}/status").read_text()
        total_kib += sum(map(int, re.findall(rf"(?:{names}):\s+(\d+)", status)))
    return total_kib / KIB


@contextlib.contextmanager
def sample_origin_memory() -> Iterator[list[float]]:
    """Yield a list that receives the memory of each origin that a child process has started."""
    samples, stopped = [], threading.Event()

    def collect_samples() -> None:
        while not stopped.wait(MEMORY_SAMPLE_SECONDS):
            with contextlib.suppress(OSError):  # A process or thread has ended.
                for launcher_id in find_children(os.getpid()):
                    for process_id in find_children(launcher_id):
                        if b"\0origin\0" in Path(f"/proc/{process_id}/cmdline").read_bytes():
                            samples.append(read_memory_mib(process_id))

    threading.Thread(target=collect_samples, daemon=True).start()
    try:
        yield samples
    finally:
        stopped.set()


class Cases:
    """weightcast runs under `python`, and the peers under this script's interpreter."""

    def __init__(self, python: str, options: argparse.Namespace) -> None:
        self._python = python
        self._options = options

    def measure_agent_cpu(self) -> str:
        script = [self._python, DIRECTORY / "update_cost.py", *self._format_model_options(256)]
        output = self._run_command(
            *script, "--agent-count=16", "--link-mbit=1000", "--update=dense", "--update=sparse"
        )
        relay_text = re.search(r"relay_cpu_s:(.*)", output)[1]
        relay_seconds = statistics.median(map(float, relay_text.split()))
        memcpy_seconds = float(re.search(r"memcpy_seconds=(\S+)", output)[1])
        dense, sparse = (parse_cost(output, kind, "agent_cpu_s") for kind in ("dense", "sparse"))
        return (
            f"dense {format_spread(dense)} s = {dense[0] / relay_seconds:.2f}x the relay's "
            f"{relay_seconds:.3f}; sparse {format_spread(sparse)} s = "
            f"{sparse[0] / memcpy_seconds:.1f}x a memcpy's {memcpy_seconds:.3f}"
        )

    def measure_saturated(self) -> str:
        kinds = ("dense", "incompressible", "sparse")
        hosts = ["--agent-count=8", "--link-mbit=1000", "--host-cores=0-7"]
        result = self._run_bench(256, kinds, *hosts, "--step-interval-seconds=0")
        throughput, versions = (
            msgspec.convert(result["throughput"], ThroughputSummary),
            result["versions"],
        )
        shares = compute_window_shares(throughput, [item["start_seconds"] for item in versions])
        cells = (
            f"{kind} {format_spread(get_activation_times(result, kind))} s, worst 1 s "
            + " ".join(
                f"{s:.1%}" for s, v in zip(shares, versions, strict=True) if v["kind"] == kind
            )
            for kind in kinds
        )
        return (
            f"{'; '.join(cells)}; all {format_spread(shares)}; "
            f"without updates {throughput.baseline_worst_window_share:.1%}"
        )

    def measure_sparse_latency(self) -> str:
        result = self._run_bench(2048, ["sparse"], "--agent-count=1", "--blocking-publish")
        times, memcpy_seconds = get_activation_times(result, "sparse"), result["memcpy_seconds"]
        return (
            f"{format_spread(times)} s = {statistics.median(times) / memcpy_seconds:.2f}x a "
            f"memcpy's {memcpy_seconds:.3f}; the first took {times[0]:.3f}"
        )

    def measure_peer_codec(self) -> str:
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, sorted(cores)[:16])
        try:
            result = self._run_bench(1024, ["sparse"], "--agent-count=1", "--blocking-publish")
            script = [sys.executable, DIRECTORY / "peer_codec.py"]
            output = self._run_command(*script, *self._format_model_options(1024))
        finally:
            os.sched_setaffinity(0, cores)
        peers = {row["method"]: row["seconds"] for row in map(json.loads, output.splitlines())}
        return self._compare_times(get_activation_times(result, "sparse"), peers)

    def measure_namespaces(self) -> str:
        kinds = ("incompressible", "dense", "sparse")
        result = self._run_bench(256, kinds, "--agent-count=32", "--link-mbit=1000")
        return "; ".join(
            f"{kind} {format_spread(get_activation_times(result, kind))} s" for kind in kinds
        )

    def measure_fast_links(self) -> str:
        # The origins would otherwise share one disk, which is slower than one link.
        result = self._run_bench(
            1024, ["dense"], "--agent-count=8", "--link-mbit=10000", TMPDIR="/dev/shm"
        )
        with tempfile.NamedTemporaryFile() as file:
            self._run_command(
                *(sys.executable, DIRECTORY / "compare.py", "--peers-only", "--repeat-count=1"),
                *("--host-count=8", "--link-mbit=10000", f"--output={file.name}"),
                *("--method=gloo-chain", "--method=gloo-chain:bucket_kib=4096"),
                *self._format_size_options(1024),
            )
            peers = {name: times for name, times in json.load(file).items() if "gloo" in name}
        return self._compare_times(get_activation_times(result, "dense"), peers)

    def measure_origin_memory(self) -> str:
        cells = []
        for size_mib in [self._options.model_mib] if self._options.model_mib else [1024, 2048]:
            with sample_origin_memory() as samples:
                self._run_bench(
                    size_mib, ["dense", "sparse"], "--agent-count=2", "--version-count=2"
                )
            peak_mib = max(samples)
            cells.append(f"peak {peak_mib:.0f} MiB = {peak_mib / size_mib:.2f} x {size_mib} MiB")
        return "; ".join(cells)

    def measure_dead_host(self) -> str:
        output = self._run_command(self._python, DIRECTORY / "dead_host_delay.py")
        delays = [float(text) for text in re.findall(r"delay_seconds=(\S+)", output)]
        return f"{format_spread(delays)} s"

    def _compare_times(self, times: list[float], peers: dict[str, list[float]]) -> str:
        median = statistics.median(times)
        cells = (
            f"{statistics.median(values) / median:.2f}x as fast as {name} {format_spread(values)} s"
            for name, values in peers.items()
        )
        return f"{format_spread(times)} s = {', '.join(cells)}"

    def _format_size_options(self, default_mib: int) -> list[str]:
        size_mib, version_count = (
            self._options.model_mib or default_mib,
            self._options.version_count,
        )
        return [f"--model-mib={size_mib}", f"--version-count={version_count}"]

    def _format_model_options(self, default_mib: int) -> list[str]:
        layout = [f"--layout={self._options.layout}"] if self._options.layout else []
        fraction = f"--changed-fraction={self._options.changed_fraction}"
        return [*self._format_size_options(default_mib), fraction, *layout]

    def _run_bench(self, size_mib: int, kinds: Sequence[str], *arguments: str, **variables) -> dict:
        command = [self._python, "-m", "weightcast", "bench", "--json"]
        command += [*self._format_model_options(size_mib), *(f"--update={kind}" for kind in kinds)]
        return json.loads(self._run_command(*command, *arguments, **variables))

    def _run_command(self, *command: str | Path, **variables: str) -> str:
        return subprocess.run(
            command,
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=RUN_TIMEOUT_SECONDS,
            check=True,
        ).stdout


CASES = {
    name.removeprefix("measure_").replace("_", "-"): method
    for name, method in vars(Cases).items()
    if name.startswith("measure_")
}


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument(
        "--python", action="append", help="an interpreter with weightcast; several alternate"
    )
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--version-count", type=int, default=5, help="per kind of update and run")
    parser.add_argument("--layout", help="as in `weightcast bench`")
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--model-mib", type=int, help="replaces each case's size")
    options = parser.parse_args()
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"{sorted(unknown_cases)} are not among {list(CASES)}")
    interpreters, exit_status = options.python or [sys.executable], 0
    for name in options.cases:
        for python in interpreters * options.run_count:
            try:
                text = CASES[name](Cases(python, options))
            except subprocess.CalledProcessError as error:
                text, exit_status = f"FAILED: {' '.join(error.stderr.split())[-400:]}", 1
            except subprocess.TimeoutExpired:
                text, exit_status = f"FAILED: exceeded {RUN_TIMEOUT_SECONDS=}", 1
            label = f"{name} [{python}]" if len(interpreters) > 1 else name
            print(f"{label}: {text}", flush=True)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
