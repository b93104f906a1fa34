"""The simulated kernel: virtual time, machines, processes, and threads that run one at a time.

A simulated thread is carried by a real one, which runs only while the kernel has selected it. The
selection depends on the seed alone, so a seed determines every interleaving.
"""

import _thread
import heapq
import itertools
import math
import random
import struct
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

from blake3 import blake3

MEAN_WAKEUP_SECONDS = 50e-6
DEFAULT_CORE_COUNT = 2


class Machine:
    def __init__(self, ip_address: str, clock_rate: float = 1.0) -> None:
        self.ip_address = ip_address
        self.clock_rate = clock_rate
        self.is_powered = True
        self.is_disk_full = False
        self.is_out_of_descriptors = False  # Only for `os.dup`, which each chunk's sender calls.
        self.boot_count = 0
        self.boot_offset_seconds = 0.0
        self.preemption_probability = 0.03  # Per system call.
        self.mean_preemption_seconds = 0.001
        self.disk_latency_seconds = 0.002
        self.processes: list[Process] = []
        self.core_count = DEFAULT_CORE_COUNT
        self.cpu_time_multiplier = 0.0  # Of the costs in processor.py.
        self.saturation_start_seconds = math.inf  # From then on, inference leaves no idle time.
        self.is_load_unrelated = False  # Another process leaves none, and the workers do not wait.
        self.engine_wait_seconds = 0.0  # Of each worker, as of `update_idle_seconds`.
        self.busy_end_seconds = 0.0  # Of the work that has been passed to `Kernel.use_processor`.
        self._idle_seconds = self._update_seconds = 0.0

    def update_idle_seconds(self, now_seconds: float) -> float:
        """Return the idle time of all cores. Call it before either of the two times changes."""
        start_seconds = max(self._update_seconds, self.busy_end_seconds)
        end_seconds = min(now_seconds, self.saturation_start_seconds)
        self._idle_seconds += self.core_count * max(end_seconds - start_seconds, 0.0)
        if not self.is_load_unrelated:
            start_seconds = max(self._update_seconds, self.saturation_start_seconds)
            self.engine_wait_seconds += max(now_seconds - start_seconds, 0.0)
        self._update_seconds = now_seconds
        return self._idle_seconds


class Process:
    def __init__(self, name: str, machine: Machine, *, is_preemptible: bool = True) -> None:
        self.name = name
        self.machine = machine
        self.is_preemptible = is_preemptible
        self.is_alive = True
        self.is_paused = False
        self.deferred_threads: list[Thread] = []  # Became runnable during a pause.
        self.resources: dict[object, Callable[[], object]] = {}  # Each with what releases it.
        self.on_system_call: Callable[[], None] | None = None
        self.cpu_seconds = 0.0
        self.duplicated_descriptors: set[int] = set()
        machine.processes.append(self)


class ThreadState:
    """Of one simulated thread. It also replaces the pacer's `threading.local`."""

    cpu_seconds = charged_seconds = 0.0


class Thread:
    """One real thread. It carries successive simulated threads, because an exit would race."""

    def __init__(self) -> None:
        self.process: Process
        self.function: Callable[[], object] | None = None
        self.identity: object = None  # What `threading.current_thread` returns.
        self.wait_id = 0  # A wakeup that names an earlier wait is ignored.
        self.state = ThreadState()
        self.gate = _thread.allocate_lock()
        self.gate.acquire()


class Kernel:
    def __init__(self) -> None:
        self.now_seconds = 0.0
        self.thread: Thread | None = None  # None in a kernel callback, and outside `run`.
        self.generator = random.Random(0)
        self.event_count = 0
        self.failure: tuple[str, str] | None = None  # The violated property, and a description.
        self._events: list[tuple[float, int, Thread | None, Any]] = []
        self._event_ids = itertools.count()
        self._idle_threads: list[Thread] = []
        self._trace = blake3()
        self._finished = _thread.allocate_lock()
        self._finished.acquire()

    @property
    def process(self) -> Process:
        assert self.thread is not None, "no simulated thread is running"
        return self.thread.process

    def run(self, process: Process, function: Callable[[], object], timeout_seconds: float) -> bool:
        """Run until `function` returns or `fail` is called. Return False after a real timeout."""

        def run_and_stop() -> None:
            function()
            self._stop()

        self.start_thread(process, run_and_stop)
        self._select_thread().gate.release()
        return self._finished.acquire(timeout=timeout_seconds)

    def fail(self, violated_property: str, message: str) -> NoReturn:
        self.failure = violated_property, f"at {self.now_seconds:.6f} s: {message}"
        self._stop()

    def record_trace(self, content: bytes) -> None:
        self._trace.update(struct.pack("<dQ", self.now_seconds, self.event_count)).update(content)

    def get_trace_hash(self) -> str:
        return self._trace.hexdigest(16)

    def get_boot_seconds(self) -> float:
        if self.thread is None:
            return self.now_seconds
        machine = self.thread.process.machine
        return self.now_seconds * machine.clock_rate + machine.boot_offset_seconds

    def call_later(self, delay_seconds: float, callback: Callable[[], object]) -> None:
        """`callback` belongs to no process and must not block."""
        event = self.now_seconds + delay_seconds, next(self._event_ids), None, callback
        heapq.heappush(self._events, event)

    def start_thread(
        self, process: Process, function: Callable[[], object], identity: object = None
    ) -> None:
        if self._idle_threads:
            thread = self._idle_threads.pop()
        else:
            thread = Thread()
            _thread.start_new_thread(self._carry_threads, (thread,))
        thread.process, thread.function, thread.identity = process, function, identity
        thread.state = ThreadState()
        self.wake(thread)

    def wake(self, thread: Thread, delay_seconds: float = 0.0) -> None:
        """End the present wait of `thread`."""
        delay_seconds += 2 * MEAN_WAKEUP_SECONDS * self.generator.random()
        event = self.now_seconds + delay_seconds, next(self._event_ids), thread, thread.wait_id
        heapq.heappush(self._events, event)

    def wait(self, timeout_seconds: float | None) -> None:
        """Block until `wake`, or for `timeout_seconds` on the machine's clock."""
        thread = self.thread
        assert thread is not None, "only a simulated thread can block"
        if timeout_seconds is not None:
            self.wake(thread, timeout_seconds / thread.process.machine.clock_rate)
        self._switch_from(thread)

    def wait_until(
        self,
        predicate: Callable[[], object],
        waiters: list[Thread],
        timeout_seconds: float | None = None,
    ) -> bool:
        """Whoever makes `predicate` true must call `wake_all(waiters)`."""
        start_seconds, thread = self.get_boot_seconds(), self.thread
        while not predicate():
            remaining_seconds = timeout_seconds
            if timeout_seconds is not None:
                remaining_seconds = timeout_seconds - (self.get_boot_seconds() - start_seconds)
                if remaining_seconds <= 0:
                    return False
            waiters.append(thread)
            self.wait(remaining_seconds)
            waiters.remove(thread)
        return True

    def wake_all(self, waiters: list[Thread]) -> None:
        for thread in waiters:
            self.wake(thread)

    def sleep(self, seconds: float) -> None:
        self.wait(seconds)

    def use_processor(self, cpu_seconds: float) -> None:
        """Block while the machine's cores do this work, after that which they already have."""
        thread, machine = self.thread, self.process.machine
        machine.update_idle_seconds(self.now_seconds)
        start_seconds = max(machine.busy_end_seconds, self.now_seconds)
        # The scheduler gives saturating inference half of each core.
        run_seconds = cpu_seconds * (2 if start_seconds >= machine.saturation_start_seconds else 1)
        machine.busy_end_seconds = start_seconds + run_seconds / machine.core_count
        self.sleep(start_seconds + run_seconds - self.now_seconds)
        thread.state.cpu_seconds += cpu_seconds
        thread.process.cpu_seconds += cpu_seconds

    def enter_system_call(self) -> None:
        """A point at which another thread may run, and at which a fault may stop the process."""
        if self.thread is None or not (process := self.thread.process).is_preemptible:
            return
        if process.on_system_call is not None:
            process.on_system_call()
        machine = process.machine
        if process.is_paused or self.generator.random() < machine.preemption_probability:
            self.sleep(self.generator.expovariate(1 / machine.mean_preemption_seconds))

    def resume(self, process: Process) -> None:
        process.is_paused = False
        threads, process.deferred_threads = process.deferred_threads, []
        self.wake_all(threads)

    def kill(self, process: Process) -> None:
        """No thread of `process` runs again, so no `finally` block does either."""
        if process.is_alive:
            process.is_alive = False
            process.machine.processes.remove(process)
            while process.resources:
                process.resources.popitem()[1]()

    def _carry_threads(self, thread: Thread) -> None:
        thread.gate.acquire()
        while True:
            try:
                thread.function()
            except BaseException:
                self.fail("exception", f"in {thread.process.name}: {traceback.format_exc()}")
            thread.function = thread.identity = None
            self._idle_threads.append(thread)
            self._switch_from(thread)

    def _switch_from(self, thread: Thread) -> None:
        if (selected := self._select_thread()) is not thread:
            selected.gate.release()
            thread.gate.acquire()

    def _select_thread(self) -> Thread:
        self.thread = None
        while self._events:
            self.now_seconds, _, thread, argument = heapq.heappop(self._events)
            if thread is None:
                self.event_count += 1
                try:
                    argument()
                except Exception:  # It must not reach the simulated code on this thread's stack.
                    self.fail("exception", f"in the kernel: {traceback.format_exc()}")
            elif argument == thread.wait_id and thread.process.is_alive:
                thread.wait_id += 1
                if thread.process.is_paused:
                    thread.process.deferred_threads.append(thread)
                else:
                    self.event_count += 1
                    self.thread = thread
                    return thread
        self.fail("deadlock", "every thread waits without a timeout")

    def _stop(self) -> NoReturn:
        self.thread = None
        self._finished.release()
        Thread().gate.acquire()
        raise AssertionError("nothing releases that gate")


kernel = Kernel()  # Each run has a process of its own; see runner.py.
