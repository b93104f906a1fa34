"""Simulated replacements for the broadcast's sockets, threads and files. No payload exists."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any, cast
from unittest import mock

from weightcast.broadcast.pipes import SMALL_DELTA_RATIO, Arrival, Outcome

from benchmarks.projection.events import EventQueue
from benchmarks.projection.machine import GB, DecoderPool, Machine
from weightcast.broadcast import decoders, download, download_pacing, node, pacing, supply
from weightcast.broadcast.links import Interest
from weightcast.broadcast.messages import SourceRank
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.parallel import MAX_THREAD_COUNT

_RAW_CHUNK = EncodedChunk(Encoding.RAW, b"")


class Store:
    """Replaces ChunkStore."""

    def __init__(self, data: Any, base: Any, on_chunk: object, *, is_complete: bool) -> None:
        self.data = data
        self.base = base
        self.is_closed = False
        self.is_claimed = bytearray([is_complete]) * data.layout.chunk_count
        self._is_verified = bytearray(self.is_claimed)

    def is_verified(self, index: int) -> bool:
        return bool(self._is_verified[index])

    def write_reserved_chunk(self, index: int, chunk: EncodedChunk) -> None:
        self._is_verified[index] = True


class LinkTable:
    """Replaces LinkSet and its Router."""

    def __init__(self, *arguments: object) -> None:
        self.router = self
        self.handlers: dict[type, Callable[..., object]] = {}
        self.sources: dict[Connection, SourceLink] = {}
        self.receivers: dict[Connection, ReceiverLink] = {}

    def add(self, message_type: type, handler: Callable[..., object]) -> None:
        self.handlers[message_type] = handler


class Process(Machine):
    """A machine that runs the production BroadcastNode."""

    def start_node(self, kind: node.NodeKind, address: str) -> None:
        self.address = address
        self.node: Any = node.BroadcastNode(None, kind, address)  # type: ignore[arg-type]
        self.links = cast(LinkTable, self.node._links)
        self.on_arrival: Callable[[], object] | None = None

    @contextlib.contextmanager
    def set_running_loop(self) -> Iterator[None]:
        """Production objects keep the loop that is running when they are created."""
        previous_loop = asyncio._get_running_loop()
        asyncio._set_running_loop(self)  # type: ignore[arg-type]
        try:
            yield
        finally:
            asyncio._set_running_loop(previous_loop)

    def handle_arrival(self, link: "SourceLink", arrival: Arrival) -> None:
        self.node.handle_arrival(link, arrival)
        if self.on_arrival is not None:
            self.on_arrival()


class Connection:
    """One end of a control connection. Messages keep their order."""

    def __init__(self, process: Process) -> None:
        self.process = process
        self.remote = self
        self.is_closed = False
        self._arrival_seconds = 0.0

    def send(self, message: object) -> None:
        process, remote = self.process, self.remote
        scenario, work = process.scenario, process.costs.message_seconds
        process.charge_loop(work)
        process.message_count += 1
        delay_seconds = scenario.round_trip_seconds / 2
        if job_count := len(process.uplink.jobs):
            backlog_seconds = job_count * scenario.payload_size / process.uplink.unit_rate / 2
            delay_seconds += min(backlog_seconds, scenario.max_queue_seconds)
        queue = process.queue
        self._arrival_seconds = max(self._arrival_seconds, queue.now_seconds + delay_seconds)
        queue.call_at(
            self._arrival_seconds, remote.process.deliver_event, work, remote.dispatch, message
        )

    def dispatch(self, message: object) -> None:
        if not self.is_closed:
            self.process.links.handlers[type(message)](self, message)

    def close(self) -> None:
        """Close this end on its loop, and the remote end half a round trip later."""
        delay_seconds = self.process.scenario.round_trip_seconds / 2
        self.process.call_soon(self._remove_link)
        self.remote.process.call_later(delay_seconds, self.remote._remove_link)

    def _remove_link(self) -> None:
        self.is_closed = True
        links = self.process.links
        if (source := links.sources.pop(self, None)) is not None:
            self.process.node.handle_source_closed(source)
        if (receiver := links.receivers.pop(self, None)) is not None:
            self.process.node.handle_receiver_closed(receiver)


class SourceLink:
    def __init__(self, connection: Connection, *, is_publisher: bool) -> None:
        self.connection = connection
        self.is_publisher = is_publisher


class Pipe:
    """Sends one chunk at a time. A chunk occupies both links and both CPUs concurrently."""

    def __init__(self, sender: Process, receiving_link: SourceLink) -> None:
        self.sent_bytes = 0
        self._sender = sender
        self._link = receiving_link
        self._receiver = receiving_link.connection.process
        self._queued: dict[int, tuple[str, EncodedChunk, bool]] = {}
        self._pending_job_count = 0

    def enqueue_chunk(
        self, store: Store, index: int, chunk: EncodedChunk | None, *, is_pushed: bool
    ) -> None:
        self._queued[index] = store.data.update_id, chunk or _RAW_CHUNK, is_pushed
        if not self._pending_job_count:
            self._start_chunk()

    def cancel_chunks(self, store: Store, mask: int) -> None:
        self._queued = {key: item for key, item in self._queued.items() if not mask >> key & 1}

    def _start_chunk(self) -> None:
        sender, receiver = self._sender, self._receiver
        index = next(iter(self._queued))
        update_id, chunk, is_pushed = self._queued.pop(index)
        costs, chunk_size = sender.costs, sender.scenario.chunk_size
        is_raw = chunk.encoding is Encoding.RAW
        length = chunk_size if is_raw else len(chunk.payload)
        is_small_delta = not is_raw and length <= chunk_size // SMALL_DELTA_RATIO
        self._current = update_id, index, chunk, length, is_pushed, is_small_delta
        work = costs.chunk_seconds + costs.network_seconds_per_gb * length / GB
        decode_seconds_per_gb = 0.0 if is_raw else costs.delta_decode_seconds_per_gb
        verify_work = (decode_seconds_per_gb + costs.hash_seconds_per_gb) * chunk_size / GB
        serial_work = costs.serial_hash_seconds_per_gb * chunk_size / GB * (not is_small_delta)
        self._pending_job_count = 4 + (receiver.disk is not None) + (serial_work > 0)
        if serial_work:
            receiver.interpreter_lock.add_job(serial_work, self._complete_job)
        sender.uplink.add_job(length, self._complete_job)
        sender.add_cpu_job(work, self._complete_job)
        receiver.downlink.add_job(length, self._complete_job)
        receiver.add_cpu_job(work + (0.0 if is_small_delta else verify_work), self._complete_job)
        if receiver.disk is not None:
            receiver.disk.add_job(length, self._complete_job)

    def _complete_job(self) -> None:
        sender = self._sender
        self._pending_job_count -= 1
        if self._pending_job_count:
            return
        if not (sender.is_running and self._receiver.is_running):
            self._pending_job_count = 1  # The socket is blocked for good.
            return
        self.sent_bytes += self._current[3]
        delay_seconds = sender.scenario.round_trip_seconds / 2
        sender.queue.call_later(delay_seconds, self._store_chunk, *self._current)
        if self._queued:
            self._start_chunk()

    def _store_chunk(
        self,
        update_id: str,
        index: int,
        chunk: EncodedChunk,
        length: int,
        is_pushed: bool,
        is_small_delta: bool,
    ) -> None:
        receiver = self._receiver
        store = receiver.node.find_store(update_id)
        if store is None or self._link.connection.is_closed:
            return
        if store.is_claimed[index]:
            outcome = Outcome.DUPLICATE
        elif is_small_delta:
            outcome = Outcome.RESERVED
        else:
            outcome = Outcome.VERIFIED
            store.write_reserved_chunk(index, chunk)
        store.is_claimed[index] = True
        arrival = Arrival(store, index, is_pushed, length, outcome, chunk)
        work = receiver.costs.timer_seconds
        receiver.deliver_event(work, receiver.handle_arrival, self._link, arrival)


class ReceiverLink:
    def __init__(
        self, connection: Connection, pipe: Pipe, rank: SourceRank, seed_group: str | None
    ) -> None:
        self.connection = connection
        self.pipe = pipe
        self.rank = rank
        self.seed_group = seed_group
        self.interests: dict[str, Interest] = {}


def open_link(
    source: Process, receiver: Process, rank: SourceRank, seed_group: str | None = None
) -> Connection:
    """Return the receiver's end. `rank` and `seed_group` follow LinkSet.accept_link."""
    sending_end, receiving_end = Connection(source), Connection(receiver)
    sending_end.remote, receiving_end.remote = receiving_end, sending_end
    link = SourceLink(receiving_end, is_publisher=rank is SourceRank.PUBLISHER)
    pipe = Pipe(source, link)
    source.links.receivers[sending_end] = ReceiverLink(sending_end, pipe, rank, seed_group)
    receiver.links.sources[receiving_end] = link
    receiver.call_soon(receiver.node.handle_source_opened, link)
    return receiving_end


@contextlib.contextmanager
def replace_io(queue: EventQueue, generator: random.Random) -> Iterator[None]:
    """Give the broadcast modules the simulated clock, random source, links and files."""
    clock = SimpleNamespace(monotonic=queue.get_seconds)
    with (
        mock.patch.multiple(node, LinkSet=LinkTable, ChunkStore=Store),
        mock.patch.multiple(supply, time=clock),
        mock.patch.multiple(download_pacing, time=clock),
        mock.patch.multiple(pacing, random=generator),
        # Machine applies its own core count.
        mock.patch.multiple(decoders, get_thread_count=lambda: MAX_THREAD_COUNT),
        mock.patch.multiple(
            download,
            time=clock,
            random=SimpleNamespace(Random=lambda: generator),
            get_decoder_pool=DecoderPool,
        ),
    ):
        yield
