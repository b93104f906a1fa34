"""Stores an origin's sessions, and follows the other origins' changes."""

import asyncio
import logging
import math
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from itertools import starmap
from pathlib import Path

from msgspec.structs import replace

from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    NotReadyError,
    WeightcastError,
)
from weightcast.fleet.messages import ChangeCursor
from weightcast.log.entry import ClusterSettings
from weightcast.log.rounds import get_recovery_peer_count
from weightcast.sessions.boot_clocks import BootClocks
from weightcast.sessions.file import SessionFile
from weightcast.sessions.messages import (
    ClockOffset,
    ReadSessionChanges,
    ReadSessionClock,
    SessionBatch,
    SessionBatchReply,
    SessionBlock,
    SessionChanges,
    SessionClock,
    WaitForSessionChanges,
)
from weightcast.sessions.store import SessionStore
from weightcast.system.idle import wait_for_poll
from weightcast.system.runtime import get_boot_seconds, wait_for_event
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
        self._file = SessionFile(data_directory)
        self._clocks = BootClocks(self._file.read_batches())
        self._peer_clocks: dict[PersistentConnection, SessionClock] = {}  # While `_is_undated`.
        # After a reboot, the disk's blocks wait for the peers' estimates of the outage.
        self._has_rebooted = self._is_undated = self._file.has_earlier_boot and bool(other_origins)
        if not self._is_undated:
            self._load_blocks()
            self._store.expire_blocks(get_boot_seconds())
        self._file.needs_rewrite |= self._has_rebooted
        self._saved_cursor = ChangeCursor() if self._file.needs_rewrite else self._store.cursor
        self._save_error = ""
        self._needs_save = asyncio.Event()  # For a change of a block, or for the clocks.
        self._refill_sequence = self._store.next_sequence  # Ends what the disk lacked at the start.
        self._has_changed = asyncio.Event()  # Set and cleared at once, which wakes every waiter.
        self._senders: set[Connection] = set()  # Since `_window_start_seconds`.
        self._window_start_seconds = -math.inf
        self._interval_seconds = 0.0
        # With an old or empty disk, this origin may lack a write that it acknowledged.
        self.has_caught_up = asyncio.Event()
        self._copied_origins: dict[PersistentConnection, bool] = {}  # True if it had caught up.
        self._check_caught_up()
        if self._saved_cursor != self._store.cursor:
            self._needs_save.set()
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
        offsets = {}
        if message.include_offsets:
            offsets = self._clocks.offsets | {self._file.boot_id: ClockOffset(0.0, 0.0)}
        has_caught_up = self.has_caught_up.is_set()
        return SessionClock(get_boot_seconds(), self._file.boot_id, offsets, has_caught_up)

    def _read_changes(self, _: Connection, message: ReadSessionChanges) -> SessionChanges:
        self._check_cluster_id(message.cluster_id)
        if self._is_undated:  # The store lacks the disk's blocks.
            raise NotReadyError(CATCH_UP_REASON)
        blocks, cursor = self._store.read_changes(message.cursor, COPY_PAGE_SIZE)
        has_more, has_caught_up = cursor != self._store.cursor, self.has_caught_up.is_set()
        clock = get_boot_seconds(), self._file.boot_id
        return SessionChanges(blocks, cursor, has_more, has_caught_up, *clock)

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
        expiry_count = store.expiry_count
        yield
        if self.has_caught_up.is_set() or not self._has_rebooted:  # Its dates are final.
            store.expire_blocks(get_boot_seconds())
        if store.expiry_count != expiry_count:  # So that no wall clock can undo the expiry.
            self._needs_save.set()
        if store.next_sequence != sequence:
            self._needs_save.set()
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
        if self._has_rebooted:  # A save would make the dates final.
            await self.has_caught_up.wait()
        while True:
            await self._needs_save.wait()
            self._needs_save.clear()
            try:
                with detect_write_stall(self._record_stall):
                    try:
                        await self._save_changes()
                    except ChecksumMismatchError:  # The corrupt file has been removed.
                        await self._save_changes()
            except WeightcastError as error:
                self._save_error = str(error)
                self._needs_save.set()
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
        offsets = self._clocks.get_min_offsets()
        await asyncio.to_thread(self._file.write_blocks, blocks, sequences, offsets)
        self._saved_cursor = cursor

    def _load_blocks(self, is_discarded: bool = False) -> None:
        """Date the disk's blocks by this origin's and its peers' estimates, and merge them."""
        self._clocks.resolve_offsets(clock.offsets for clock in self._peer_clocks.values())
        offsets = {} if is_discarded else self._clocks.get_min_offsets()
        max_pin_seconds = settings.max_pin_seconds if (settings := self._get_settings()) else None
        self._file.merge_batches(self._store, max_pin_seconds, offsets)
        self._is_undated = False

    async def _read_peer_clocks(self, origin: PersistentConnection) -> None:
        """Load the disk's blocks once every peer has answered, unless the peers have them all."""
        call = (await origin.wait_connected(COPY_TIMEOUT_SECONDS)).call
        start_seconds, message = get_boot_seconds(), ReadSessionClock(include_offsets=True)
        clock = await call(message, SessionClock, timeout_seconds=COPY_TIMEOUT_SECONDS)
        if (reply_seconds := get_boot_seconds()) - start_seconds > COPY_TIMEOUT_SECONDS:
            raise NotReadyError("the process was paused while it read a peer's clock")
        shift_seconds, clocks = clock.boot_seconds - reply_seconds, self._peer_clocks
        offsets = {key: item.shift_clock(shift_seconds) for key, item in clock.offsets.items()}
        clocks[origin] = replace(clock, offsets=offsets)
        peer_count = len(self._other_origins)
        caught_up_count = sum(item.has_caught_up for item in clocks.values())
        is_complete = caught_up_count >= get_recovery_peer_count(peer_count + 1)
        if self._is_undated and len(clocks) == peer_count and not is_complete:
            with self._announce_changes():
                self._load_blocks()
            self._check_caught_up()

    def _check_caught_up(self) -> None:
        """The log's recovery rule: enough peers to intersect every majority, or else all peers."""
        peer_count = len(self._other_origins)
        required_count = get_recovery_peer_count(peer_count + 1)
        copied_origins = self._copied_origins
        is_complete = sum(copied_origins.values()) >= required_count
        if is_complete or (len(copied_origins) == peer_count and not self._is_undated):
            if self._is_undated:  # Those peers have every confirmed session.
                self._load_blocks(is_discarded=True)
            self._refill_sequence = self._store.next_sequence
            self.has_caught_up.set()
            if self._has_rebooted:
                self._merge_blocks([], 0.0)
                self._needs_save.set()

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
                elif self._is_undated:
                    await self._read_peer_clocks(origin)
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
        is_new_clock = changes.boot_id and self._clocks.record_offset(
            changes.boot_id, -offset_seconds
        )
        if is_new_clock and self._store.block_count:
            self._needs_save.set()
        if self.has_caught_up.is_set():
            self._merge_blocks(changes.blocks, offset_seconds)
        else:
            with self._announce_changes():  # The copies differ if the origins lacked a clock.
                self._store.merge_later_blocks((item, offset_seconds) for item in changes.blocks)
            self._refill_sequence = self._store.next_sequence
            if not (changes.has_more or self._copied_origins.get(origin)):
                self._copied_origins[origin] = changes.has_caught_up
                self._check_caught_up()
        return changes
