"""Charges an agent CPU time for the bytes that it handles, and checks the bound that P7 needs."""

import os
import socket
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Any, NamedTuple

from tests.simulation.invariants import wrap_function
from tests.simulation.kernel import Machine, Process, Thread, kernel
from tests.simulation.network import Socket
from weightcast.broadcast import pacer
from weightcast.broadcast.pacer import Pacer
from weightcast.broadcast.state.pacing import TokenBucket
from weightcast.config import MIB
from weightcast.format.chunk_table import ChunkRow
from weightcast.store.content import ContentStore
from weightcast.system.mapped_file import ALLOCATION_STEP_BYTES, LazyMappedFile

# CPU seconds per byte, rounded from measurements on an AMD EPYC; see journal/simulation.md.
RECEIVE_COST = 1.2e-3 / MIB  # With the hash and the copy to the slot.
SEND_COST = 0.3e-3 / MIB
REBUILD_COST = 0.2e-3 / MIB
ALLOCATION_COST = 0.5e-3 / MIB
CHECKSUM_COST = 0.04e-3 / MIB
DIGEST_COST = 0.2e-3 / MIB
WINDOW_SECONDS = 1.0
MAX_CPU_SHARE = 0.15  # What P7 leaves to the agent.
MAX_REQUIRED_SHARE = 0.075  # If a deadline requires more, P4 and P5 outrank P7.
DETECTION_SECONDS = 1.1  # Four samples of the load.

# Their updates are small enough for both P4 and P7, so no deadline excuses a window.
strict_machines: list[Machine] = []
# One step, which no pause can divide, may exceed P7's budget. So each thread's last is not counted.
slow_machines: list[Machine] = []


class _Charge(NamedTuple):
    end_seconds: float
    cpu_seconds: float
    thread: Thread
    step_index: int  # How often the thread has called the pacer.


@dataclass
class _Usage:
    charges: deque[_Charge] = field(default_factory=deque)
    paced_start_seconds: float = inf  # Since the first sample, and since P7 last yielded.


class ProcessorModel:
    def __init__(self, counts: Counter[str]) -> None:
        self._counts = counts
        self._usages: defaultdict[Process, _Usage] = defaultdict(_Usage)
        self._step_counts: Counter[Thread] = Counter()
        wrap_function(Pacer, "_measure_step", self._count_step)
        wrap_function(Socket, "recv_into", self._receive_bytes)
        wrap_function(os, "sendfile", self._send_file)
        wrap_function(ContentStore, "rebuild_chunk", self._rebuild_chunk)
        wrap_function(ChunkRow, "matches_checksum", self._compare_checksum)
        wrap_function(ChunkRow, "matches_digest", self._compare_digest)
        wrap_function(LazyMappedFile, "_reserve_step", self._reserve_step)
        wrap_function(Pacer, "set_spare_rate", self._record_sample)
        wrap_function(TokenBucket, "compute_delay", self._count_pause)
        wrap_function(pacer, "compute_required_rate", self._record_required_rate)

    def _receive_bytes(
        self, receive: Callable, target: Socket, buffer: Any, max_length: int = 0, flags: int = 0
    ) -> int:
        byte_count = receive(target, buffer, max_length, flags)
        if (
            flags & (socket.MSG_WAITALL | socket.MSG_DONTWAIT) and byte_count > 1024
        ):  # A stream's payload.
            self._charge_process(byte_count * RECEIVE_COST)
        return byte_count

    def _send_file(self, send_file: Callable, *arguments: int) -> int:
        self._charge_process((byte_count := send_file(*arguments)) * SEND_COST)
        return byte_count

    def _rebuild_chunk(
        self, rebuild: Callable, store: ContentStore, index: int, *arguments: Any
    ) -> None:
        length = store.data.layout.locate_chunk(index).length
        self._charge_process(length * REBUILD_COST)
        rebuild(store, index, *arguments)
        self._charge_process(length * DIGEST_COST)

    def _compare_checksum(self, compare: Callable, row: ChunkRow, content: memoryview) -> bool:
        self._charge_process(len(content) * CHECKSUM_COST)
        return compare(row, content)

    def _compare_digest(self, compare: Callable, row: ChunkRow, content: memoryview) -> bool:
        self._charge_process(len(content) * DIGEST_COST)
        return compare(row, content)

    def _reserve_step(self, reserve_step: Callable, file: LazyMappedFile, offset: int) -> None:
        self._charge_process(min(ALLOCATION_STEP_BYTES, file.size - offset) * ALLOCATION_COST)
        reserve_step(file, offset)

    def _record_sample(
        self, set_spare_rate: Callable, target: Pacer, rate: float, **options: bool
    ) -> None:
        usage = self._usages[kernel.process]
        has_workers = rate < inf
        usage.paced_start_seconds = (
            min(usage.paced_start_seconds, kernel.now_seconds) if has_workers else inf
        )
        set_spare_rate(target, rate, **options)

    def _count_step(self, measure_step: Callable, *arguments: Any) -> float:
        self._step_counts[kernel.thread] += 1
        return measure_step(*arguments)

    def _count_pause(self, compute_delay: Callable, *arguments: Any) -> float:
        self._counts["pacer_pause"] += (delay_seconds := compute_delay(*arguments)) > 0
        return delay_seconds

    def _record_required_rate(self, compute_required_rate: Callable, *arguments: float) -> float:
        rate, machine = compute_required_rate(*arguments), kernel.process.machine
        if rate > MAX_REQUIRED_SHARE * machine.core_count and machine not in strict_machines:
            self._counts["deadline_outranks_throughput"] += 1
            self._usages[kernel.process].paced_start_seconds = (
                kernel.now_seconds + DETECTION_SECONDS
            )
        return rate

    def _charge_process(self, cpu_seconds: float) -> None:
        process = kernel.process
        machine, usage = process.machine, self._usages[process]
        if not (cpu_seconds := cpu_seconds * machine.cpu_time_multiplier):
            return
        kernel.use_processor(cpu_seconds)
        start_seconds = kernel.now_seconds - WINDOW_SECONDS
        step_index = self._step_counts[kernel.thread]
        usage.charges.append(_Charge(kernel.now_seconds, cpu_seconds, kernel.thread, step_index))
        while usage.charges[0].end_seconds < start_seconds:
            usage.charges.popleft()
        detection_seconds = machine.saturation_start_seconds + DETECTION_SECONDS
        is_paced = start_seconds > max(usage.paced_start_seconds, detection_seconds)
        if is_paced and not machine.is_load_unrelated:
            last_steps = {item.thread: item.step_index for item in usage.charges}
            total_seconds = sum(
                item.cpu_seconds
                for item in usage.charges
                if machine not in slow_machines or item.step_index < last_steps[item.thread]
            )
            share = total_seconds / WINDOW_SECONDS / machine.core_count
            self._counts["paced_window"] += 1
            if share > MAX_CPU_SHARE:
                kernel.fail("P7", f"{process.name} used {share=:.3f} of a saturated host")
