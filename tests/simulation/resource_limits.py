"""A machine's shared link, disk and processor, for runs in which a full copy must be slow."""

import os
from collections import Counter
from collections.abc import Callable
from typing import Any

from tests.simulation.invariants import wrap_function
from tests.simulation.kernel import Kernel, Machine, Process, Thread, kernel
from tests.simulation.threads import ThreadPool

DISK_REQUEST_BYTES = 8 << 10  # Concurrent writers alternate after this many.
WEIGHT_RATIO_PER_NICENESS = 1.25  # Of Linux's scheduler.


class ResourceLimits:
    """`Network.download_rates` has the limits of links."""

    def __init__(self) -> None:
        self.disk_rates: dict[Machine, float] = {}  # Bytes written per second.
        self.contended_machines: list[Machine] = []  # One busy thread at niceness 0 per core.
        self._disk_end_seconds: Counter[Machine] = Counter()
        self._thread_niceness: Counter[Thread] = Counter()
        self._pool_niceness: dict[tuple[ThreadPool, Process], int] = {}
        os.nice = self._add_niceness
        wrap_function(os, "pwritev", self._write_file)
        wrap_function(Kernel, "start_thread", self._start_thread)
        wrap_function(Kernel, "use_processor", self._use_processor)
        wrap_function(ThreadPool, "_run_tasks", self._run_pool_tasks)

    def _write_file(self, write: Callable, descriptor: int, *arguments: Any) -> int:
        byte_count, machine = write(descriptor, *arguments), kernel.process.machine
        if machine in self.disk_rates and os.fstat(descriptor).st_nlink:  # Not a temporary file.
            rate = self.disk_rates[machine]
            for offset in range(0, byte_count, DISK_REQUEST_BYTES):
                end_seconds = max(self._disk_end_seconds[machine], kernel.now_seconds)
                end_seconds += min(DISK_REQUEST_BYTES, byte_count - offset) / rate
                self._disk_end_seconds[machine] = end_seconds
                kernel.sleep(end_seconds - kernel.now_seconds)
        return byte_count

    def _add_niceness(self, increment: int) -> int:
        self._thread_niceness[kernel.thread] += increment
        return self._thread_niceness[kernel.thread]

    def _start_thread(
        self, start: Callable, _: Kernel, process: Process, function: Callable, **options: Any
    ) -> None:
        niceness = self._thread_niceness[kernel.thread]

        def run_with_inherited_niceness() -> None:
            self._thread_niceness[kernel.thread] = niceness
            function()

        start(kernel, process, run_with_inherited_niceness, **options)

    def _run_pool_tasks(self, run_tasks: Callable, pool: ThreadPool, process: Process) -> None:
        """A real pool keeps its threads, and so the niceness of its first caller."""
        niceness = self._thread_niceness[kernel.thread]
        niceness = self._pool_niceness.setdefault((pool, process), niceness)
        self._thread_niceness[kernel.thread] = niceness
        run_tasks(pool, process)

    def _use_processor(self, use_processor: Callable, _: Kernel, cpu_seconds: float) -> None:
        if kernel.process.machine in self.contended_machines:
            weight_ratio = WEIGHT_RATIO_PER_NICENESS ** self._thread_niceness[kernel.thread]
            kernel.sleep(cpu_seconds * (weight_ratio - 1))
        use_processor(kernel, cpu_seconds)
