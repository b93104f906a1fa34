"""Shows where the time of a sparse update goes, from `publish_async` to a token.

    taskset -c 0-16 python benchmarks/update_profile.py --model-mib 8300 --host-cores 0-7

Every option goes to `weightcast bench`, whose processes record each call of the functions in STEPS.
Each figure is the median over the updates, in seconds: when a step's first call began; when half,
90% and all of its calls had ended; and the calls' total time on a core, waiting for a core, and
asleep (for the GIL, a lock or I/O). The first line has the rates that bound them.
See journal/update-profile.md.
"""

import ctypes
import functools
import json
import os
import pkgutil
import resource
import statistics
import subprocess
import sys
import tempfile
import time
import timeit
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STEPS = {
    "learner: blocked": "publisher.publisher:Publisher.publish_async",
    "learner: compare": "publisher.window_encoder:WindowEncoder.compare_window",
    "learner: encode": "publisher.window_encoder:WindowEncoder.encode_changes",
    "learner: hash": "publisher.window_encoder:WindowEncoder._hash_deltas",
    "learner: hash again": "format.chunk_table:ChunkRow.matches_content",
    "learner: commit": "publisher.session:PublishSession._commit_snapshot",
    "host: rebuild": "store.content:ContentStore.rebuild_chunk",
    "host: commit": "agent.slot:Slot.commit",
}
TOTALS = ("running", "runnable", "asleep", "faults")
BENCH_OPTIONS = ("--json", "--agent-count=1", "--update=sparse", "--baseline-seconds=2")
C_LIBRARY = ctypes.PyDLL(None)  # Its calls keep the GIL, so that they add no wait.


def read_thread_counters() -> list[float]:
    descriptor = C_LIBRARY.open(b"/proc/thread-self/schedstat", os.O_RDONLY)
    C_LIBRARY.read(descriptor, content := ctypes.create_string_buffer(100), 99)
    C_LIBRARY.close(descriptor)
    fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    return [time.monotonic(), time.thread_time(), int(content.value.split()[1]) / 1e9, fault_count]


def trace_steps(path: str) -> None:
    def trace_function(function, step):
        @functools.wraps(function)
        def call_function(*arguments, **options):
            before = read_thread_counters()
            result = function(*arguments, **options)
            wall, running, runnable, faults = map(
                lambda new, old: new - old, read_thread_counters(), before
            )
            totals = running, runnable, wall - running - runnable, faults
            line = f"{json.dumps([step, before[0], before[0] + wall, *totals])}\n".encode()
            C_LIBRARY.write(descriptor, line, len(line))
            return result

        return call_function

    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for step, name in STEPS.items():
        class_name, _, method_name = name.rpartition(".")
        owner = pkgutil.resolve_name(f"weightcast.{class_name}")
        setattr(owner, method_name, trace_function(getattr(owner, method_name), step))


def summarize_calls(calls: list[list[float]], start: float) -> list[float]:
    begins, ends, *totals = zip(*calls, strict=True)
    quantiles = [sorted(ends)[round(share * (len(ends) - 1))] for share in (0.5, 0.9, 1)]
    return [len(calls), *(item - start for item in (min(begins), *quantiles)), *map(sum, totals)]


def measure_limits(thread_count: int = 8, size: int = 256 << 20) -> str:
    """Each thread makes one call on its own buffer, so that none waits for the GIL."""
    import numpy  # Not in every traced process.
    from blake3 import blake3

    from weightcast.kernels.compiler import compile_kernels

    kernels, cells = compile_kernels(), []
    buffers = [numpy.ones((2, size), numpy.uint8) for _ in range(thread_count)]
    functions = {
        "read": lambda pair: pair[0].view(numpy.uint64).max(),
        "copy": lambda pair: numpy.copyto(*pair),
        "BLAKE3 library": lambda pair: blake3(pair[0]).digest(),
        "BLAKE3 kernel": lambda pair: kernels.hash_leaves(pair[0].data),
    }
    with ThreadPoolExecutor(thread_count) as pool:
        for name, function in functions.items():
            seconds = timeit.repeat(lambda f=function: list(pool.map(f, buffers)), number=1)
            cells.append(f"{name} {thread_count * size / min(seconds) / 1e9:.1f}")
    return f"GB/s on {thread_count} threads: {', '.join(cells)}"


def main() -> None:
    limits = measure_limits()
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "calls.jsonl")
        source = f"import update_profile; update_profile.trace_steps({str(path)!r})"
        Path(directory, "sitecustomize.py").write_text(source)
        variables = os.environ | {"PYTHONPATH": f"{directory}:{Path(__file__).resolve().parent}"}
        command = [sys.executable, "-m", "weightcast", "bench", *BENCH_OPTIONS, *sys.argv[1:]]
        result = json.loads(subprocess.check_output(command, env=variables))
        calls = list(map(json.loads, path.read_text().splitlines()))
    versions = [item for item in result["versions"] if item["kind"] == "sparse"]
    starts = [call[1] for call in calls if call[0] == next(iter(STEPS))][-len(versions) :]
    columns = ("calls", "first", "50%", "90%", "last", *TOTALS)
    print(limits)
    print(f"{'':20}", *(f"{name:>8}" for name in columns))
    for step in STEPS:
        rows = []
        for start, version in zip(starts, versions, strict=True):
            end = start + max(version["activation_seconds"], version["commit_seconds"])
            if own := [call[1:] for call in calls if call[0] == step and start <= call[1] <= end]:
                rows.append(summarize_calls(own, start))
        medians = map(statistics.median, zip(*rows, strict=True))
        print(f"{step:20}", *(f"{round(value, 2):8g}" for value in medians))
    for name in ("blocked", "commit", "learner_cpu", "activation"):
        values = [item[f"{name}_seconds"] for item in versions]
        print(
            name, *(f"{value:.2f}" for value in values), f"median {statistics.median(values):.3f}"
        )


if __name__ == "__main__":
    main()
