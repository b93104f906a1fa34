"""Stores an origin's sessions, and follows the other origins' changes."""

import asyncio
import logging
import math
from collections.abc import Callable, Collection, Mapping
from pathlib import Path

from weightcast.errors import NotReadyError, WeightcastError
from weightcast.fleet.messages import ChangeCursor
from weightcast.log.entry import ClusterSettings
from weightcast.log.rounds import get_recovery_peer_count
from weightcast.sessions.file import SessionFile
from weightcast.sessions.messages import (
    ReadSession,
    ReadSessionChanges,
    SessionChanges,
    SessionRecord,
    SessionRecords,
    WriteSession,
)
from weightcast.sessions.store import SessionStore
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import PersistentConnection
from weightcast.transport.router import Role, Router

logger = logging.getLogger(__name__)

COPY_TIMEOUT_SECONDS = 2.0
COPY_INTERVAL_SECONDS = 0.5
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
        for record in self._file.read_records():
            self._store.merge_record(record, get_boot_seconds())
        self._unsaved_records: list[SessionRecord] = []
        self._is_save_due = asyncio.Event()
        # With an old or empty disk, this origin may lack a write that it acknowledged.
        self.has_caught_up = asyncio.Event()
        self._copied_origins: dict[PersistentConnection, bool] = {}  # True if it had caught up.
        self._check_caught_up()
        self._save_result = asyncio.Future[WeightcastError | None]()  # Of `_unsaved_records`.
        router.add(WriteSession, self._write_session)
        router.add(ReadSession, self._read_session)
        router.add(ReadSessionChanges, self._read_changes, Role.PUBLISH)

    def get_open_counts(self) -> Mapping[int, int]:
        """Return the number of open sessions by version."""
        return self._store.open_counts

    def get_training_versions(self) -> Collection[int]:
        """Return the versions of the open sessions that are not evaluations."""
        return self._store.training_counts

    def expire_sessions(self) -> None:
        if (settings := self._get_settings()) is not None:
            version_count = len(self._store.open_counts)
            self._store.expire_sessions(settings.max_pin_seconds, get_boot_seconds())
            if len(self._store.open_counts) != version_count:
                self._on_versions_changed()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_forever())
            for origin in self._other_origins:
                tasks.create_task(self._copy_forever(origin))

    async def _write_session(self, _: Connection, message: WriteSession) -> SessionRecords:
        self._merge_records([message.record])
        if (error := await asyncio.shield(self._queue_save([message.record]))) is not None:
            raise type(error)(str(error))
        return SessionRecords([])

    async def _read_session(self, _: Connection, message: ReadSession) -> SessionRecords:
        has_caught_up = self.has_caught_up
        if not (
            has_caught_up.is_set() or await wait_for_event(has_caught_up, COPY_TIMEOUT_SECONDS)
        ):
            raise NotReadyError(CATCH_UP_REASON)
        self.expire_sessions()
        record = self._store.get_record(message.session_id, get_boot_seconds())
        return SessionRecords([] if record is None else [record])

    def _read_changes(self, _: Connection, message: ReadSessionChanges) -> SessionChanges:
        self.expire_sessions()
        return self._store.read_changes(message.cursor, get_boot_seconds())

    def _merge_records(self, records: list[SessionRecord]) -> list[SessionRecord]:
        """Return the records that changed the store."""
        version_count, now_seconds = len(self._store.open_counts), get_boot_seconds()
        new_records = [r for r in records if self._store.merge_record(r, now_seconds)]
        if len(self._store.open_counts) != version_count:
            self._on_versions_changed()
        return new_records

    def _queue_save(self, records: list[SessionRecord]) -> asyncio.Future[WeightcastError | None]:
        self._unsaved_records += records
        self._is_save_due.set()
        return self._save_result

    async def _save_forever(self) -> None:
        """Group commit: one fsync covers every record that arrived during the previous one."""
        while await self._is_save_due.wait():
            self._is_save_due.clear()
            records, self._unsaved_records = self._unsaved_records, []
            result, self._save_result = self._save_result, asyncio.Future()
            settings = self._get_settings()
            max_age_seconds = math.inf if settings is None else settings.max_pin_seconds
            try:
                await asyncio.to_thread(self._file.append_records, records, max_age_seconds)
                result.set_result(None)
            except WeightcastError as error:
                result.set_result(error)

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
            try:
                changes = await origin.call(
                    ReadSessionChanges(cursor), SessionChanges, timeout_seconds=COPY_TIMEOUT_SECONDS
                )
                if new_records := self._merge_records(changes.records):
                    self._queue_save(new_records)
                cursor = changes.cursor
                if changes.has_more:
                    continue
                if not (self.has_caught_up.is_set() or self._copied_origins.get(origin)):
                    self._copied_origins[origin] = cursor.log_id == caught_up_log_id
                    self._check_caught_up()
                    await origin.call(
                        ReadSession(""), SessionRecords, timeout_seconds=COPY_TIMEOUT_SECONDS
                    )
                    caught_up_log_id = cursor.log_id
                    continue
            except WeightcastError as error:
                logger.debug("cannot copy sessions: origin=%s error=%r", origin.address, str(error))
            await asyncio.sleep(COPY_INTERVAL_SECONDS)
