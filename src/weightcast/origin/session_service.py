"""Stores an origin's sessions, and follows the other origins' changes."""

import asyncio
import logging
import math
from collections.abc import Callable, Collection, Mapping
from functools import partial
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
    ReadSession,
    ReadSessionChanges,
    ReadSessionClock,
    SessionChanges,
    SessionClock,
    SessionRecord,
    SessionRecords,
    WriteSession,
)
from weightcast.sessions.store import TOMBSTONE_GRACE_SECONDS, SessionStore
from weightcast.system.runtime import get_boot_seconds, read_boot_id, wait_for_event
from weightcast.system.tasks import detect_write_stall
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import PersistentConnection
from weightcast.transport.router import Role, Router

logger = logging.getLogger(__name__)

COPY_TIMEOUT_SECONDS = 2.0
COPY_INTERVAL_SECONDS = 0.5
SAVE_RETRY_DELAY_SECONDS = 1.0
SETTINGS_POLL_INTERVAL_SECONDS = 0.05
CATCH_UP_REASON = "the origin is copying sessions from the other origins"


class SessionService:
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
        records, read_seconds = self._file.read_records(), get_boot_seconds()
        for record in records:
            self._store.merge_record(record, read_seconds, is_limited=False)
        self._unsaved_ids: list[str] = []
        self._failed_ids: set[str] = set()  # Their last save failed, with `_save_error`.
        self._save_error = ""
        self._is_save_due = asyncio.Event()
        # With an old or empty disk, this origin may lack a write that it acknowledged.
        self.has_caught_up = asyncio.Event()
        self._copied_origins: dict[PersistentConnection, bool] = {}  # True if it had caught up.
        self._check_caught_up()
        self._save_result = asyncio.Future[WeightcastError | None]()  # Of `_unsaved_ids`.
        # The last save of records that the disk lacked at the start.
        self._refill_result = self._queue_save(records) if self._file.has_lost_records else None
        router.add(ReadSessionClock, lambda *_: SessionClock(get_boot_seconds(), read_boot_id()))
        router.add(WriteSession, self._write_session)
        router.add(ReadSession, self._read_session)
        router.add(ReadSessionChanges, self._read_changes, Role.PUBLISH)

    def get_open_counts(self) -> Mapping[int, int]:
        """Return the number of open sessions by version."""
        return self._store.open_counts

    def get_training_versions(self) -> Collection[int]:
        """Return the versions of the open sessions that are not evaluations."""
        return self._store.training_counts

    def describe_recovery(self) -> str:
        """Return why this origin's memory or disk may lack a session, or an empty string."""
        if not self.has_caught_up.is_set():
            return CATCH_UP_REASON
        if self._refill_result is not None and not self._refill_result.done():
            return "the origin is saving the sessions that its disk lacked"
        return self._save_error if self._failed_ids else ""

    def expire_sessions(self) -> None:
        if (settings := self._get_settings()) is not None:
            version_count = len(self._store.open_counts)
            self._store.expire_sessions(
                settings.max_pin_seconds, get_boot_seconds(), TOMBSTONE_GRACE_SECONDS
            )
            if len(self._store.open_counts) != version_count:
                self._on_versions_changed()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_forever())
            tasks.create_task(self._retry_failed_saves())
            for origin in self._other_origins:
                tasks.create_task(self._copy_forever(origin))

    async def _write_session(self, _: Connection, message: WriteSession) -> SessionRecords:
        self._check_cluster_id(message.cluster_id, is_required=True)
        clock = message.clock or SessionClock(get_boot_seconds())
        self._merge_records([message.record], clock.boot_seconds, is_limited=True)
        if (error := await asyncio.shield(self._queue_save([message.record]))) is not None:
            raise type(error)(str(error))
        return SessionRecords([])

    async def _read_session(self, _: Connection, message: ReadSession) -> SessionRecords:
        has_caught_up = self.has_caught_up
        if not (
            has_caught_up.is_set() or await wait_for_event(has_caught_up, COPY_TIMEOUT_SECONDS)
        ):
            raise NotReadyError(CATCH_UP_REASON)
        self._check_cluster_id(message.cluster_id, is_required=True)
        self.expire_sessions()
        record = self._store.get_record(message.session_id, get_boot_seconds())
        return SessionRecords([] if record is None else [record])

    def _read_changes(self, _: Connection, message: ReadSessionChanges) -> SessionChanges:
        self._check_cluster_id(message.cluster_id, is_required=False)
        self.expire_sessions()
        return self._store.read_changes(message.cursor, get_boot_seconds())

    def _check_cluster_id(self, cluster_id: str, *, is_required: bool) -> None:
        settings = self._get_settings()
        if settings is None and is_required:
            raise NotReadyError("the origin has not joined a cluster yet")
        if settings is not None and settings.cluster_id != cluster_id:
            raise ConfigurationError(
                f"the origin belongs to cluster_id={settings.cluster_id}, not {cluster_id:.64}"
            )

    def _merge_records(
        self, records: list[SessionRecord], boot_seconds: float, *, is_limited: bool = False
    ) -> list[SessionRecord]:
        """Return those that changed the store. The records had their ages at `boot_seconds`."""
        self.expire_sessions()
        version_count = len(self._store.open_counts)
        merge_record = partial(self._store.merge_record, is_limited=is_limited)
        new_records = [record for record in records if merge_record(record, boot_seconds)]
        if len(self._store.open_counts) != version_count:
            self._on_versions_changed()
        return new_records

    def _queue_save(self, records: list[SessionRecord]) -> asyncio.Future[WeightcastError | None]:
        self._unsaved_ids += (record.session_id for record in records)
        self._is_save_due.set()
        return self._save_result

    async def _save_forever(self) -> None:
        """Group commit: one fsync covers every record that arrived during the previous one."""
        while await self._is_save_due.wait():
            self._is_save_due.clear()
            session_ids, self._unsaved_ids = self._unsaved_ids, []
            result, self._save_result = self._save_result, asyncio.Future()
            try:
                try:
                    cause = "a write of the sessions has stalled"
                    with detect_write_stall(partial(self._record_failure, session_ids, cause)):
                        await self._save_sessions(session_ids)
                except ChecksumMismatchError:  # The corrupt file has been removed.
                    await self._save_sessions(session_ids)
                self._failed_ids.difference_update(session_ids)
                result.set_result(None)
            except WeightcastError as error:
                self._record_failure(session_ids, str(error))
                result.set_result(error)

    def _record_failure(self, session_ids: list[str], cause: str) -> None:
        self._failed_ids.update(session_ids)
        self._save_error = cause

    async def _retry_failed_saves(self) -> None:
        """The records are in memory, so no peer's copy would queue them again."""
        while True:
            await asyncio.sleep(SAVE_RETRY_DELAY_SECONDS)
            if self._failed_ids or self._file.has_lost_records:
                self._failed_ids.intersection_update(self._store.get_session_ids())
                self._unsaved_ids += self._failed_ids
                await asyncio.shield(self._queue_save([]))

    async def _save_sessions(self, session_ids: list[str]) -> None:
        if self._file.has_lost_records:
            session_ids = self._store.get_session_ids()
        now_seconds, settings = get_boot_seconds(), self._get_settings()
        records = [r for item in session_ids if (r := self._store.get_record(item, now_seconds))]
        max_pin_seconds = math.inf if settings is None else settings.max_pin_seconds
        max_age_seconds = max_pin_seconds + TOMBSTONE_GRACE_SECONDS
        await asyncio.to_thread(self._file.append_records, records, max_age_seconds, now_seconds)
        self._file.has_lost_records = False

    def _check_caught_up(self) -> None:
        """The log's recovery rule: enough peers to intersect every majority, or else all peers."""
        peer_count = len(self._other_origins)
        required_count = get_recovery_peer_count(peer_count + 1)
        copied_origins = self._copied_origins
        if len(copied_origins) == peer_count or sum(copied_origins.values()) >= required_count:
            self.has_caught_up.set()

    async def _copy_forever(self, origin: PersistentConnection) -> None:
        cursor = ChangeCursor()
        caught_up_log_id = None  # Identifies a process of `origin` that has answered a read.
        while True:
            if (settings := self._get_settings()) is None:
                await asyncio.sleep(SETTINGS_POLL_INTERVAL_SECONDS)
                continue
            call = partial(origin.call, timeout_seconds=COPY_TIMEOUT_SECONDS)
            try:
                start_seconds = get_boot_seconds()
                changes = await call(
                    ReadSessionChanges(settings.cluster_id, cursor), SessionChanges
                )
                if (reply_seconds := get_boot_seconds()) - start_seconds > COPY_TIMEOUT_SECONDS:
                    continue  # This process was paused, so the ages in the reply are too low.
                if new_records := self._merge_records(changes.records, reply_seconds):
                    save_result = self._queue_save(new_records)
                    if not self.has_caught_up.is_set():
                        self._refill_result = save_result
                cursor = changes.cursor
                if changes.has_more:
                    continue
                if not (self.has_caught_up.is_set() or self._copied_origins.get(origin)):
                    self._copied_origins[origin] = cursor.log_id == caught_up_log_id
                    self._check_caught_up()
                    await call(ReadSession(settings.cluster_id, ""), SessionRecords)
                    caught_up_log_id = cursor.log_id
                    continue
            except WeightcastError as error:
                logger.debug("cannot copy sessions: origin=%s error=%r", origin.address, str(error))
            await asyncio.sleep(COPY_INTERVAL_SECONDS)
