"""One machine: its cores, link and disk, and the event loop of its broadcast process."""

from collections.abc import Callable
from typing import Any, NamedTuple

from benchmarks.projection.events import Callback, EventQueue, SharedResource
from benchmarks.projection.scenario import MachineSpec, Scenario

GB = 1e9


class Timer:
    __slots__ = ("callback",)

    def __init__(self, callback: Callback) -> None:
        self.callback: Callback | None = callback

    def cancel(self) -> None:
        self.callback = None

    def run_callback(self, *arguments: object) -> None:
        if self.callback is not None:
            self.callback(*arguments)


class DecodeFuture:
    """The part of asyncio.Future that a download uses. A simulated decoder never fails."""

    def add_done_callback(self, callback: Callback) -> None:
        self.callback = callback

    def exception(self) -> None:
        return None


class DecoderPool(NamedTuple):
    thread_count: int
    uses_processes: bool


class Machine:
    """Has the methods of an asyncio loop that the broadcast code calls."""

    def __init__(
        self, queue: EventQueue, scenario: Scenario, spec: MachineSpec, speed: float = 1.0
    ) -> None:
        self.queue = queue
        self.scenario = scenario
        self.costs = scenario.costs
        self.core_count = spec.core_count
        self.speed = speed
        self.cpu = SharedResource(queue, speed, spec.core_count)
        self.uplink = SharedResource(queue, spec.link_gbit * GB / 8)
        self.downlink = SharedResource(queue, spec.link_gbit * GB / 8)
        self.interpreter_lock = SharedResource(queue, speed)
        self.disk: SharedResource | None = None
        self.is_running = True
        self.cpu_work = 0.0
        self.message_count = 0
        self._ready: list[tuple[Callback, tuple[Any, ...]]] = []
        self._is_iteration_scheduled = False
        self._loop_work = 0.0
        self._loop_idle_seconds = 0.0
        self._decoder_backlog: list[Callable[[], None]] = []
        self._busy_decoder_count = 0

    def add_cpu_job(self, work: float, on_complete: Callback) -> None:
        self.cpu_work += work
        self.cpu.add_job(work, on_complete)

    def process_chunk(
        self, seconds_per_gb: float, serial_seconds_per_gb: float, on_complete: Callback
    ) -> None:
        """Make one pass over a chunk's content, on a core and under the interpreter lock."""
        chunk_gb, pending_count = self.scenario.chunk_size / GB, 2

        def complete_job() -> None:
            nonlocal pending_count
            pending_count -= 1
            if not pending_count:
                on_complete()

        self.add_cpu_job(seconds_per_gb * chunk_gb, complete_job)
        self.interpreter_lock.add_job(serial_seconds_per_gb * chunk_gb, complete_job)

    def charge_loop(self, work: float) -> None:
        self._loop_work += work

    def deliver_event(self, work: float, callback: Callback, *arguments: object) -> None:
        """Run `callback` on the loop, with every other event that arrives while it is busy."""
        if not self.is_running:
            return
        self._loop_work += work
        self._ready.append((callback, arguments))
        if self._is_iteration_scheduled:
            return
        self._is_iteration_scheduled = True
        if self._loop_idle_seconds <= self.queue.now_seconds:
            self._run_iteration()
        else:
            self.queue.call_at(self._loop_idle_seconds, self._run_iteration)

    def call_soon(self, callback: Callback, *arguments: object) -> None:
        self.deliver_event(0.0, callback, *arguments)

    call_soon_threadsafe = call_soon

    def call_later(self, delay_seconds: float, callback: Callback, *arguments: object) -> Timer:
        timer = Timer(callback)
        due_seconds = self.queue.now_seconds + max(delay_seconds, 0.0)
        self.queue.call_at(
            due_seconds,
            self.deliver_event,
            self.costs.timer_seconds,
            timer.run_callback,
            *arguments,
        )
        return timer

    def run_in_executor(
        self, pool: DecoderPool, decode: Callback, *arguments: object
    ) -> DecodeFuture:
        """Decode and hash one chunk. Only the decoders use an executor."""
        future, costs = DecodeFuture(), self.costs
        seconds_per_gb = costs.delta_decode_seconds_per_gb + costs.hash_seconds_per_gb

        def start_decoding() -> None:
            self._busy_decoder_count += 1
            self.process_chunk(seconds_per_gb, costs.serial_decode_seconds_per_gb, finish_decoding)

        def finish_decoding() -> None:
            self._busy_decoder_count -= 1
            if self._decoder_backlog:
                self._decoder_backlog.pop(0)()
            decode(*arguments)
            self.deliver_event(costs.timer_seconds, future.callback, future)

        if self._busy_decoder_count < min(pool.thread_count, self.core_count):
            start_decoding()
        else:
            self._decoder_backlog.append(start_decoding)
        return future

    def _run_iteration(self) -> None:
        for callback, arguments in self._ready:  # Callbacks may append to the list.
            if self.is_running:
                callback(*arguments)
        self._ready.clear()
        self._is_iteration_scheduled = False
        work, self._loop_work = self._loop_work, 0.0
        self.cpu_work += work
        self.cpu.preempt_jobs(work)
        self._loop_idle_seconds = self.queue.now_seconds + work / self.speed
