"""Stores an origin's sessions, and copies the other origins' after any reconnection."""

import asyncio
import logging
import math
from collections.abc import Callable, Mapping
from pathlib import Path

from weightcast.errors import WeightcastError
from weightcast.fleet.messages import (
    ReadSession,
    ReadSessionShard,
    SessionRecord,
    SessionRecords,
    WriteSession,
)
from weightcast.fleet.session_file import SessionFile
from weightcast.fleet.session_store import SHARD_COUNT, SessionStore
from weightcast.log.entry import ClusterSettings
from weightcast.runtime import get_boot_seconds
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import PersistentConnection
from weightcast.transport.router import Role, Router

logger = logging.getLogger(__name__)

COPY_TIMEOUT_SECONDS = 10.0
COPY_RETRY_DELAY_SECONDS = 1.0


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
        self._save_result = asyncio.Future[WeightcastError | None]()  # Of `_unsaved_records`.
        router.add(WriteSession, self._write_session)
        router.add(ReadSession, self._read_session)
        router.add(ReadSessionShard, self._read_shard, Role.PUBLISH)

    def get_open_counts(self) -> Mapping[int, int]:
        """Return the number of open sessions by version."""
        return self._store.open_counts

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
                tasks.create_task(self._copy_after_each_connect(origin))

    async def _write_session(self, _: Connection, message: WriteSession) -> SessionRecords:
        self._merge_records([message.record])
        if (error := await asyncio.shield(self._queue_save([message.record]))) is not None:
            raise type(error)(str(error))
        return SessionRecords([])

    def _read_session(self, _: Connection, message: ReadSession) -> SessionRecords:
        self.expire_sessions()
        record = self._store.get_record(message.session_id, get_boot_seconds())
        return SessionRecords([] if record is None else [record])

    def _read_shard(self, _: Connection, message: ReadSessionShard) -> SessionRecords:
        return SessionRecords(self._store.list_shard(message.shard_index, get_boot_seconds()))

    def _merge_records(self, records: list[SessionRecord]) -> list[SessionRecord]:
        """Return the records that were news."""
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

    async def _copy_after_each_connect(self, origin: PersistentConnection) -> None:
        is_copy_due = asyncio.Event()
        origin.add_connect_callback(lambda _: is_copy_due.set())
        while await is_copy_due.wait():
            is_copy_due.clear()
            try:
                for shard_index in range(SHARD_COUNT):
                    reply = await origin.call(
                        ReadSessionShard(shard_index),
                        SessionRecords,
                        timeout_seconds=COPY_TIMEOUT_SECONDS,
                    )
                    if new_records := self._merge_records(reply.records):
                        self._queue_save(new_records)
            except WeightcastError as error:
                logger.info("cannot copy sessions: origin=%s error=%r", origin.address, str(error))
                await asyncio.sleep(COPY_RETRY_DELAY_SECONDS)
                if origin.connection is not None:
                    is_copy_due.set()
