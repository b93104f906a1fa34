"""Sends the session reads and writes of one process to every origin, in paced batches."""

import asyncio
import math
from functools import partial
from typing import NamedTuple, TypeVar
from weakref import WeakKeyDictionary

import msgspec

from weightcast.errors import ConfigurationError, ConnectionFailedError, WeightcastError
from weightcast.log.client import LogClient
from weightcast.sessions.messages import (
    MAX_BATCH_ITEM_COUNT,
    BlockHeader,
    ReadSessionClock,
    SessionBatch,
    SessionBatchReply,
    SessionBlock,
    SessionClock,
)
from weightcast.sessions.record import SessionRecord
from weightcast.sessions.store import encode_bitmap
from weightcast.system.pause_retry import repeat_after_pause
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks, start_task
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections, PersistentConnection

MAX_CLOCK_READING_AGE_SECONDS = 10.0

ReplyT = TypeVar("ReplyT", SessionClock, SessionBatchReply)


class OriginReply(NamedTuple):
    body: SessionBatchReply
    receive_seconds: float
    next_batch_number: int  # Batches from this one on are sent after the reply has arrived.


class Batch:
    def __init__(self) -> None:
        self.reads: list[tuple[str, int]] = []
        self.writes: dict[str, tuple[BlockHeader, int, int]] = {}  # With both bitmaps, by block ID.
        self.number = -1  # Set when it is sent.
        self.replies: dict[Connection, OriginReply] = {}  # A minority's may arrive later.
        self.error: WeightcastError | None = ConnectionFailedError("the client has been closed")
        self.is_finished = asyncio.Event()  # With the replies of a majority, or with `error`.

    def add_write(self, record: SessionRecord, is_deleted: bool) -> None:
        header, bit = record.header, 1 << record.session_index
        _, created, deleted = self.writes.get(header.block_id, (header, 0, 0))
        bitmaps = (created, deleted | bit) if is_deleted else (created | bit, deleted)
        self.writes[header.block_id] = header, *bitmaps

    async def wait_for_majority(self) -> None:
        await self.is_finished.wait()
        if self.error is not None:
            raise type(self.error)(str(self.error))

    def create_message(self, cluster_id: str) -> SessionBatch:
        blocks = [
            SessionBlock(header, encode_bitmap(created), encode_bitmap(deleted))
            for header, created, deleted in self.writes.values()
        ]
        return SessionBatch(cluster_id, self.reads, blocks)


class SessionBatcher:
    """A batch waits neither for the previous one nor for a minority of the origins."""

    def __init__(self, origins: OriginConnections, timeout_seconds: float) -> None:
        self.max_pin_seconds = math.inf  # As the origins have last reported it.
        self._origins = origins
        self._timeout_seconds = timeout_seconds
        self._cluster_id = ""
        self._open_batch: Batch | None = None
        self._next_batch_number = 0
        self._interval_seconds = 0.0
        self._send_seconds = -math.inf  # Of the last batch that was opened.
        # The origin's clock minus this one, and the time of that reading.
        self._clock_readings = WeakKeyDictionary[Connection, tuple[float, float]]()
        self._tasks: set[asyncio.Task[None]] = set()

    def get_open_batch(self) -> Batch:
        """Return the next batch. The caller may add one item before its next `await`."""
        batch = self._open_batch
        if batch is None or len(batch.reads) + len(batch.writes) >= MAX_BATCH_ITEM_COUNT:
            batch = self._open_batch = Batch()
            now_seconds = get_boot_seconds()
            self._send_seconds = max(now_seconds, self._send_seconds + self._interval_seconds)
            task = start_task(self._tasks, self._run_batch(batch, self._send_seconds - now_seconds))
            task.add_done_callback(lambda _: batch.is_finished.set())
        return batch

    async def read_cluster_id(self) -> str:
        """Return the majority's. The log also checks the length of the origin list."""
        if not self._cluster_id:
            read_settings = LogClient(self._origins).read_settings
            try:
                settings = await repeat_after_pause(
                    partial(read_settings, timeout_seconds=self._timeout_seconds),
                    self._timeout_seconds,
                )
            except WeightcastError as error:
                raise self.create_error(str(error)) from error
            self._cluster_id, self.max_pin_seconds = settings.cluster_id, settings.max_pin_seconds
        return self._cluster_id

    def create_error(self, cause: str) -> ConnectionFailedError:
        majority_count = self._origins.config.majority_count
        return ConnectionFailedError(f"sessions need {majority_count} origins: {cause}")

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def _run_batch(self, batch: Batch, delay_seconds: float) -> None:
        try:
            await asyncio.sleep(delay_seconds)
            if self._open_batch is batch:
                self._open_batch = None
            batch.number = self._next_batch_number
            self._next_batch_number += 1
            await self._send_to_current_cluster(batch)
            bodies = [reply.body for reply in batch.replies.values()]
            self._interval_seconds = max(body.interval_seconds for body in bodies)
            latest = min(bodies, key=lambda body: (-body.pin_change_count, body.max_pin_seconds))
            self.max_pin_seconds = latest.max_pin_seconds  # A minority may have missed its change.
            batch.error = None
        except WeightcastError as error:
            batch.error = error

    async def _send_to_current_cluster(self, batch: Batch) -> None:
        """Repeat the batch if it has failed because the cluster was restored or recreated."""
        cluster_id, send = await self.read_cluster_id(), partial(self._send_to_majority, batch)
        try:
            await repeat_after_pause(send, self._timeout_seconds)
        except ConnectionFailedError:
            if await self.read_cluster_id() == cluster_id:
                raise
            await repeat_after_pause(send, self._timeout_seconds)

    async def _send_to_majority(self, batch: Batch) -> None:
        message = batch.create_message(await self.read_cluster_id())
        majority_count = self._origins.config.majority_count
        replies = batch.replies = {}
        failures: list[WeightcastError] = []
        is_decided = asyncio.Event()

        async def send_to_origin(origin: PersistentConnection) -> None:
            try:
                connection = await origin.wait_connected(self._timeout_seconds)
                replies[connection] = await self._send_batch(connection, message)
            except WeightcastError as error:
                failures.append(error)
            if len(replies) >= majority_count or len(replies) + len(failures) == len(self._origins):
                is_decided.set()

        tasks = {item: start_task(self._tasks, send_to_origin(item)) for item in self._origins}
        await is_decided.wait()
        for origin, task in tasks.items():
            if origin.connection is None:
                task.cancel()
        if len(replies) < majority_count:
            if any(isinstance(failure, ConfigurationError) for failure in failures):
                self._cluster_id = ""  # The cluster may have been restored or recreated.
            raise self.create_error(f"{len(replies)} answered; " + "; ".join(map(str, failures)))

    async def _send_batch(self, connection: Connection, message: SessionBatch) -> OriginReply:
        if message.writes:
            _, read_seconds = self._clock_readings.get(connection, (0.0, -math.inf))
            if get_boot_seconds() - read_seconds > MAX_CLOCK_READING_AGE_SECONDS:
                await self._call_origin(connection, ReadSessionClock(), SessionClock)
            offset_seconds, _ = self._clock_readings[connection]
            message = msgspec.structs.replace(message, clock_offset_seconds=offset_seconds)
        body = await self._call_origin(connection, message, SessionBatchReply)
        return OriginReply(body, get_boot_seconds(), self._next_batch_number)

    async def _call_origin(
        self, connection: Connection, message: msgspec.Struct, reply_type: type[ReplyT]
    ) -> ReplyT:
        """Also refuse a reply that waited while this process was paused: its times are stale."""
        start_seconds, timeout_seconds = get_boot_seconds(), self._timeout_seconds
        reply = await connection.call(message, reply_type, timeout_seconds=timeout_seconds)
        if get_boot_seconds() - start_seconds > timeout_seconds:
            raise ConnectionFailedError(f"an origin's reply was read after {timeout_seconds=}")
        self._clock_readings[connection] = reply.boot_seconds - start_seconds, start_seconds
        return reply
