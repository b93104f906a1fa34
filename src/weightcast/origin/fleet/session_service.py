"""Stores an origin's sessions, and follows the other origins' changes."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from itertools import starmap
from pathlib import Path

from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    NotReadyError,
    WeightcastError,
)
from weightcast.fleet.messages import ChangeCursor
from weightcast.log.entry import ClusterSettings
from weightcast.log.rounds import get_recovery_peer_count
from weightcast.sessions.file import SessionFile
from weightcast.sessions.messages import (
    ReadSessionChanges,
    ReadSessionClock,
    SessionBatch,
    SessionBatchReply,
    SessionBlock,
    SessionChanges,
    SessionClock,
    WaitForSessionChanges,
)
from weightcast.sessions.start_times import (
    MAX_COPY_ERROR_SECONDS,
    ReportedStartTimes,
    is_clock_outvoted,
)
from weightcast.sessions.store import SessionStore
from weightcast.system.idle import wait_for_poll
from weightcast.system.runtime import get_boot_seconds, read_boot_id, wait_for_event
from weightcast.system.tasks import detect_write_stall
from weightcast.transport.connection import Connection, Empty
from weightcast.transport.persistent import PersistentConnection
from weightcast.transport.router import Role, Router

logger = logging.getLogger(__name__)

MAX_BATCHES_PER_SECOND = 1000  # From all senders. Their interval grows with their number.
SENDER_WINDOW_SECONDS = 1.0
SAVES_PER_BATCH_INTERVAL = 3  # So a sender's next batch finds its write saved.
COPY_TIMEOUT_SECONDS = 2.0  # Of a small call, which bounds the error of a copied block's age.
PAGE_TIMEOUT_SECONDS = 60.0  # A repeated page would queue behind the first, and delay the log.
COPY_INTERVAL_SECONDS = 0.5
COPY_PAGE_SIZE = 4096  # Blocks. It must exceed those that change within a round trip.
MAX_COPIED_BLOCKS_PER_SECOND = 1000  # From one peer. One copy then covers many changes of a block.
MAX_IDLE_WAIT_SECONDS = 60.0
EXPIRY_INTERVAL_SECONDS = 0.5
SAVE_RETRY_DELAY_SECONDS = 1.0
SETTINGS_POLL_INTERVAL_SECONDS = 0.05
CATCH_UP_REASON = "the origin is copying sessions from the other origins"
_DISK_SOURCE, _GATEWAY_SOURCE = "disk", "gateway"  # Of a block. Any other source is an origin.


class SessionService:
    """Without sessions, it only repeats one call per peer every MAX_IDLE_WAIT_SECONDS."""

    def __init__(
        self,
        data_directory: Path,
        router: Router,
        other_origins: list[PersistentConnection],
        get_settings: Callable[[], ClusterSettings | None],
        on_versions_changed: Callable[[], object],
    ) -> None:
        self._store = SessionStore()
        self._other_origins = other_origins
        self._get_settings = get_settings
        self._on_versions_changed = on_versions_changed
        self._file, settings = SessionFile(data_directory), get_settings()
        self._file.load_blocks(self._store, settings.max_pin_seconds if settings else None)
        self._store.expire_blocks(get_boot_seconds())
        self._start_times = ReportedStartTimes(self._store)
        stored_blocks, _ = self._store.read_changes(ChangeCursor(), self._store.block_count)
        self._start_times.record_blocks(_DISK_SOURCE, stored_blocks if other_origins else (), 0.0)
        # Until the peers have judged the wall clock that has dated the disk's blocks.
        self._unchecked_offset_seconds = self._file.wall_offset_seconds if stored_blocks else None
        self._start_offset_seconds = self._file.wall_offset_seconds or (
            time.time() - get_boot_seconds()
        )
        self._peer_clock_offsets: dict[PersistentConnection, float] = {}  # From that clock.
        self._saved_cursor = ChangeCursor() if self._file.needs_rewrite else self._store.cursor
        self._save_error = ""
        self._refill_sequence = self._store.next_sequence  # Ends what the disk lacked at the start.
        self._has_changed = asyncio.Event()  # Set and cleared at once, which wakes every waiter.
        self._senders: set[Connection] = set()  # Since `_window_start_seconds`.
        self._window_start_seconds = -math.inf
        self._interval_seconds = 0.0
        # With an old or empty disk, this origin may lack a write that it acknowledged.
        self.has_caught_up = asyncio.Event()
        self._copied_origins: dict[PersistentConnection, bool] = {}  # True if it had caught up.
        self._check_caught_up()
        router.add(ReadSessionClock, self._read_clock)
        router.add(SessionBatch, self._handle_batch)
        router.add(ReadSessionChanges, self._read_changes, Role.PUBLISH)
        router.add(WaitForSessionChanges, self._wait_for_changes, Role.PUBLISH)

    def get_open_counts(self) -> Mapping[int, int]:
        """Return the number of open sessions by version. An expired one counts with its block."""
        return self._store.open_counts

    def get_training_versions(self) -> Collection[int]:
        """Return the versions of the open sessions that are not evaluations."""
        return self._store.training_counts

    def get_evaluation_versions(self) -> Collection[int]:
        """Return the versions of the open evaluations, and of the gateways' archive pins."""
        return self._store.evaluation_counts

    def describe_recovery(self) -> str:
        """Return why this origin's memory or disk may lack a session, or an empty string."""
        if not self.has_caught_up.is_set():
            return CATCH_UP_REASON
        if not self._save_error and self._saved_cursor.sequence < self._refill_sequence:
            return "the origin is saving the sessions that its disk lacked"
        return self._save_error

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_forever())
            tasks.create_task(self._expire_forever())
            for origin in self._other_origins:
                tasks.create_task(self._copy_forever(origin))

    def _handle_batch(self, connection: Connection, batch: SessionBatch) -> SessionBatchReply:
        if (settings := self._get_settings()) is None:
            raise NotReadyError("the origin has not joined a cluster yet")
        self._check_cluster_id(batch.cluster_id)
        store, refused_ids = self._store, []
        if batch.writes:
            refused_ids = store.list_refused_ids(batch.writes)
            blocks = [block for block in batch.writes if block.header.block_id not in refused_ids]
            self._merge_blocks(blocks, batch.clock_offset_seconds)
            if not self.has_caught_up.is_set():
                self._start_times.record_blocks(_GATEWAY_SOURCE, blocks, batch.clock_offset_seconds)
        has_caught_up, now_seconds = self.has_caught_up.is_set(), get_boot_seconds()
        self._record_sender(connection, now_seconds)
        return SessionBatchReply(
            list(starmap(store.get_session, batch.reads)) if has_caught_up else None,
            refused_ids,
            store.next_sequence,
            self._saved_cursor.sequence,
            self.describe_recovery(),
            now_seconds,
            settings.max_pin_seconds,
            settings.pin_change_count,
            self._interval_seconds,
        )

    def _record_sender(self, connection: Connection, now_seconds: float) -> None:
        """The interval follows the senders of this window, or of the last if it had more."""
        if now_seconds - self._window_start_seconds >= SENDER_WINDOW_SECONDS:
            self._interval_seconds = len(self._senders) / MAX_BATCHES_PER_SECOND
            self._senders, self._window_start_seconds = set(), now_seconds
        self._senders.add(connection)
        interval_seconds = len(self._senders) / MAX_BATCHES_PER_SECOND
        self._interval_seconds = max(self._interval_seconds, interval_seconds)

    def _read_clock(self, _: Connection, message: ReadSessionClock) -> SessionClock:
        """Ignore steps of the wall clock until this origin has every session.

        All origins then judge the same clocks, so at most a minority discards its sessions.
        After a large step, the clock as of the start is no evidence, and none is reported.
        """
        boot_seconds, unix_seconds = get_boot_seconds(), time.time()
        if self.has_caught_up.is_set():
            return SessionClock(boot_seconds, read_boot_id(), unix_seconds)
        unstepped_seconds = boot_seconds + self._start_offset_seconds
        has_stepped = abs(unix_seconds - unstepped_seconds) > MAX_COPY_ERROR_SECONDS
        reported_seconds = None if has_stepped else unstepped_seconds
        return SessionClock(boot_seconds, read_boot_id(), reported_seconds)

    def _read_changes(self, _: Connection, message: ReadSessionChanges) -> SessionChanges:
        self._check_cluster_id(message.cluster_id)
        if self._is_clock_unchecked:  # A peer would repeat its dates, which then count twice.
            raise NotReadyError(CATCH_UP_REASON)
        blocks, cursor = self._store.read_changes(message.cursor, COPY_PAGE_SIZE)
        has_more, has_caught_up = cursor != self._store.cursor, self.has_caught_up.is_set()
        return SessionChanges(blocks, cursor, has_more, has_caught_up, get_boot_seconds())

    async def _wait_for_changes(self, _: Connection, message: WaitForSessionChanges) -> None:
        if not self.has_caught_up.is_set():  # The caller accepts no block before that.
            await wait_for_event(self.has_caught_up, MAX_IDLE_WAIT_SECONDS)
        elif message.cursor == self._store.cursor:
            await wait_for_event(self._has_changed, MAX_IDLE_WAIT_SECONDS)

    def _check_cluster_id(self, cluster_id: str) -> None:
        if (settings := self._get_settings()) is not None and settings.cluster_id != cluster_id:
            raise ConfigurationError(
                f"the origin belongs to cluster_id={settings.cluster_id}, not {cluster_id:.64}"
            )

    def _merge_blocks(self, blocks: list[SessionBlock], clock_offset_seconds: float) -> None:
        """Also expires blocks."""
        with self._announce_changes():
            for block in blocks:
                self._store.merge_block(block, clock_offset_seconds)

    @contextmanager
    def _announce_changes(self) -> Iterator[None]:
        store = self._store
        sequence, versions = store.next_sequence, set(store.open_counts)
        yield
        store.expire_blocks(get_boot_seconds())
        if store.next_sequence != sequence:
            self._has_changed.set()
            self._has_changed.clear()
        if store.open_counts.keys() != versions:
            self._on_versions_changed()

    async def _expire_forever(self) -> None:
        while True:
            self._merge_blocks([], 0.0)
            if not self._store.block_count:
                await self._has_changed.wait()
            await wait_for_poll(EXPIRY_INTERVAL_SECONDS)

    async def _save_forever(self) -> None:
        """Group commit: one fsync covers every change since the previous one."""
        while True:
            if self._saved_cursor == self._store.cursor:
                await self._has_changed.wait()
            try:
                with detect_write_stall(self._record_stall):
                    try:
                        await self._save_changes()
                    except ChecksumMismatchError:  # The corrupt file has been removed.
                        await self._save_changes()
            except WeightcastError as error:
                self._save_error = str(error)
                await asyncio.sleep(SAVE_RETRY_DELAY_SECONDS)
            else:
                self._save_error = ""
                await asyncio.sleep(self._interval_seconds / SAVES_PER_BATCH_INTERVAL)

    def _record_stall(self) -> None:
        self._save_error = "a write of the sessions has stalled"

    async def _save_changes(self) -> None:
        store = self._store
        if self._file.needs_rewrite:
            self._saved_cursor = ChangeCursor()
        blocks, cursor = store.read_changes(self._saved_cursor, store.next_sequence)
        sequences = range(store.first_sequence, store.next_sequence)
        await asyncio.to_thread(self._file.write_blocks, blocks, sequences)
        self._saved_cursor = cursor

    @property
    def _is_clock_unchecked(self) -> bool:
        return self._unchecked_offset_seconds is not None and not self.has_caught_up.is_set()

    async def _compare_wall_clock(self, origin: PersistentConnection) -> None:
        """If the clock is outvoted, the disk counts as empty, as a minority's may be."""
        call = (await origin.wait_connected(COPY_TIMEOUT_SECONDS)).call
        start_seconds = get_boot_seconds()
        clock = await call(ReadSessionClock(), SessionClock, timeout_seconds=COPY_TIMEOUT_SECONDS)
        if (reply_seconds := get_boot_seconds()) - start_seconds > COPY_TIMEOUT_SECONDS:
            raise NotReadyError("the process was paused while it read a peer's clock")
        if self._unchecked_offset_seconds is None or self.has_caught_up.is_set():
            return
        unix_seconds, offsets = (
            reply_seconds + self._unchecked_offset_seconds,
            self._peer_clock_offsets,
        )
        offsets[origin] = 0.0 if clock.unix_seconds is None else clock.unix_seconds - unix_seconds
        is_outvoted = is_clock_outvoted(offsets.values(), len(self._other_origins) + 1)
        if is_outvoted:
            logger.warning("discarding stored sessions: the wall clock differs from a majority's")
            with self._announce_changes():
                self._start_times.discard_source(_DISK_SOURCE)
        if is_outvoted is not None:
            self._unchecked_offset_seconds = None

    def _check_caught_up(self) -> None:
        """The log's recovery rule: enough peers to intersect every majority, or else all peers."""
        peer_count = len(self._other_origins)
        required_count = get_recovery_peer_count(peer_count + 1)
        copied_origins = self._copied_origins
        is_complete = sum(copied_origins.values()) >= required_count
        if len(copied_origins) == peer_count or is_complete:
            if peer_count:
                sources = [_GATEWAY_SOURCE, *filter(copied_origins.get, copied_origins)]
                with self._announce_changes():
                    self._start_times.correct_store(sources, is_complete)
            self._refill_sequence = self._store.next_sequence
            self.has_caught_up.set()

    async def _copy_forever(self, origin: PersistentConnection) -> None:
        cursor = ChangeCursor()
        while True:
            if (settings := self._get_settings()) is None:
                await wait_for_poll(SETTINGS_POLL_INTERVAL_SECONDS)
                continue
            block_count, has_caught_up = 0, self.has_caught_up.is_set()
            try:
                if has_caught_up:
                    timeout_seconds = MAX_IDLE_WAIT_SECONDS + COPY_TIMEOUT_SECONDS
                    message = WaitForSessionChanges(cursor)
                    await origin.call(message, Empty, timeout_seconds=timeout_seconds)
                elif self._is_clock_unchecked:
                    await self._compare_wall_clock(origin)
                has_more = True
                while has_more:
                    changes = await self._copy_page(origin, settings.cluster_id, cursor)
                    cursor, has_more = changes.cursor, changes.has_more
                    block_count += len(changes.blocks)
            except WeightcastError as error:
                logger.debug("cannot copy sessions: origin=%s error=%r", origin.address, str(error))
            if has_caught_up:
                await wait_for_poll(
                    max(COPY_INTERVAL_SECONDS, block_count / MAX_COPIED_BLOCKS_PER_SECOND)
                )
            else:
                await asyncio.sleep(COPY_INTERVAL_SECONDS)

    async def _copy_page(
        self, origin: PersistentConnection, cluster_id: str, cursor: ChangeCursor
    ) -> SessionChanges:
        call = (await origin.wait_connected(COPY_TIMEOUT_SECONDS)).call
        start_seconds, message = get_boot_seconds(), ReadSessionChanges(cluster_id, cursor)
        changes = await call(message, SessionChanges, timeout_seconds=PAGE_TIMEOUT_SECONDS)
        clock = SessionClock(changes.boot_seconds)
        # After a slow transfer or a pause of this process, that reading is stale.
        while (reply_seconds := get_boot_seconds()) - start_seconds > COPY_TIMEOUT_SECONDS:
            start_seconds, read = reply_seconds, ReadSessionClock()
            clock = await call(read, SessionClock, timeout_seconds=COPY_TIMEOUT_SECONDS)
        if self.has_caught_up.is_set() and not changes.has_caught_up:
            raise NotReadyError(CATCH_UP_REASON)  # Only its wall clock may have dated its blocks.
        offset_seconds = reply_seconds - clock.boot_seconds
        self._merge_blocks(changes.blocks, offset_seconds)
        if not self.has_caught_up.is_set():
            self._start_times.record_blocks(origin, changes.blocks, offset_seconds)
            self._refill_sequence = self._store.next_sequence
            if not (changes.has_more or self._copied_origins.get(origin)):
                self._copied_origins[origin] = changes.has_caught_up
                self._check_caught_up()
        return changes
