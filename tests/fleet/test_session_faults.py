"""A session's deletion or expiry is permanent, whatever one origin has missed or delayed."""

import asyncio
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from dataclasses import replace

import pytest

from tests.support.cluster import wait_until_async
from weightcast.errors import ConfigurationError, ConnectionFailedError, InsufficientSpaceError
from weightcast.fleet.messages import ChangeCursor
from weightcast.log.client import LogClient
from weightcast.log.entry import ClusterSettings
from weightcast.origin import session_service
from weightcast.origin.session_service import SessionService
from weightcast.sessions.client import SessionClient
from weightcast.sessions.file import SESSION_FILE_NAME, SessionFile
from weightcast.sessions.messages import (
    ReadSession,
    ReadSessionChanges,
    SessionChanges,
    SessionRecord,
    SessionRecords,
    WriteSession,
)
from weightcast.sessions.store import SessionStore
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router

SETTINGS = ClusterSettings("cluster", lease_seconds=10, max_pin_seconds=900)
SESSION_ID = "a" * 32


class LocalOrigin:
    """A SessionService that copies from no peer, with the interface of a connection to it."""

    def __init__(self, directory):
        directory.mkdir(exist_ok=True)
        self.router, self.is_reachable = Router(), True
        self.service = SessionService(directory, self.router, [], lambda: SETTINGS, lambda: None)

    @property
    def connection(self):
        return self if self.is_reachable else None

    async def wait_connected(self, timeout_seconds):
        if not self.is_reachable:
            raise ConnectionFailedError("unreachable")
        return self

    async def call(self, message, reply_type, timeout_seconds=None):
        if route := self.router.routes.get(type(message).__name__):
            reply = route.handler(self, message)
            return await reply if asyncio.iscoroutine(reply) else reply

    async def write_record(self, session_id, version, age_seconds=0.0):
        record = SessionRecord(session_id, version, "", age_seconds)
        await self.call(WriteSession(SETTINGS.cluster_id, record), SessionRecords)


@asynccontextmanager
async def run_origins(*directories):
    loop = asyncio.get_running_loop()
    loop.set_default_executor(writers := ThreadPoolExecutor())
    origins = [LocalOrigin(directory) for directory in directories]
    tasks = [asyncio.create_task(origin.service.run()) for origin in origins]
    try:
        yield origins
    finally:
        await cancel_tasks(tasks)
        loop.set_default_executor(ThreadPoolExecutor())
        await asyncio.to_thread(writers.shutdown)  # Closing SQLite during a write crashes.
        for origin in origins:
            origin.service._file.close()


class LocalOrigins(list):
    class config:
        majority_count = 2


@pytest.fixture
async def origins(tmp_path, monkeypatch):
    async def read_settings(self, timeout_seconds):
        return SETTINGS

    monkeypatch.setattr(LogClient, "read_settings", read_settings)
    async with run_origins(*(tmp_path / name for name in "abc")) as origins:
        yield LocalOrigins(origins)


def read_session_ids(directory):
    file = SessionFile(directory)
    records = file.read_records()
    file.close()
    return {record.session_id for record in records}


@pytest.mark.parametrize("method_name", ["get_session", "delete_session"])
@pytest.mark.parametrize("cause", ["deletion", "expiry"])
async def test_end_that_one_origin_reported_is_permanent(origins, method_name, cause):
    client = SessionClient(origins, timeout_seconds=60)
    await origins[0].write_record(SESSION_ID, *((0, 0) if cause == "deletion" else (7, 900)))
    for origin in origins[1:]:
        await origin.write_record(SESSION_ID, 7)
    origins[2].is_reachable = False
    assert not await getattr(client, method_name)(SESSION_ID)
    origins[0].is_reachable, origins[2].is_reachable = False, True
    assert await client.get_session(SESSION_ID) is None


async def test_delayed_write_does_not_lower_the_age(origins, monkeypatch):
    delayed_messages, call = [], origins[2].call

    async def delay_write(message, reply_type, timeout_seconds):
        if isinstance(message, WriteSession):
            delayed_messages.append(message)
            raise ConnectionFailedError("timed out")
        return await call(message, reply_type)

    origins[2].call = delay_write
    session = await SessionClient(origins, timeout_seconds=60).create_session(7)
    monkeypatch.setattr(session_service, "get_boot_seconds", lambda: get_boot_seconds() + 500)
    await call(*delayed_messages, SessionRecords)
    reply = await call(ReadSession(SETTINGS.cluster_id, session.session_id), SessionRecords)
    assert reply.records[0].age_seconds >= 500


async def test_copy_that_was_read_after_a_pause_is_discarded(tmp_path, monkeypatch):
    cursors = []

    class PeerOrigin:
        async def call(self, message, reply_type, timeout_seconds):
            cursors.append(getattr(message, "cursor", None))
            if len(cursors) > 1:
                await asyncio.Event().wait()
            monkeypatch.setattr(session_service, "get_boot_seconds", lambda: start_seconds + 5000)
            return SessionChanges([SessionRecord("a", 7, "", 0)], ChangeCursor("log", 1), False)

    start_seconds = get_boot_seconds()
    service = SessionService(tmp_path, Router(), [PeerOrigin()], lambda: SETTINGS, lambda: None)
    task = asyncio.create_task(service.run())
    await wait_until_async(lambda: len(cursors) == 2)
    await cancel_tasks([task])
    service._file.close()
    assert (service.get_open_counts(), cursors[1]) == ({}, ChangeCursor())


def test_stalled_disk_does_not_lower_the_age(tmp_path):
    file = SessionFile(tmp_path)
    file.append_records([SessionRecord("a", 7, "", 0)], 900, get_boot_seconds() - 500)
    assert file.read_records()[0].age_seconds >= 500
    file.close()


async def test_origin_refuses_another_clusters_messages(origins):
    for message in (
        WriteSession("other", SessionRecord(SESSION_ID, 7, "", 0)),
        ReadSession("other", SESSION_ID),
        ReadSessionChanges("other", ChangeCursor()),
    ):
        with pytest.raises(ConfigurationError, match="cluster_id=cluster, not other"):
            await origins[0].call(message, None)


async def test_short_origin_list_is_no_majority(start_cluster):
    config = start_cluster(agent_count=0, gateway_count=0).config
    async with OriginConnections(
        replace(config, origins=config.origins[:1]), Role.FLEET
    ) as origins:
        with pytest.raises(ConnectionFailedError, match="the origin list has 1 addresses"):
            await SessionClient(origins, timeout_seconds=60).create_session(1)


async def test_expired_sessions_do_not_count_toward_the_limit_at_a_start(tmp_path, monkeypatch):
    file = SessionFile(tmp_path)
    records = [SessionRecord(name, 7, "", 901) for name in "abc"]
    file.append_records(records, 900, get_boot_seconds())
    file.close()
    monkeypatch.setattr(session_service, "SessionStore", lambda: SessionStore(max_session_count=2))
    async with run_origins(tmp_path) as (origin,):
        await origin.write_record("d", 8)
        assert origin.service.get_open_counts() == {8: 1}


async def test_page_that_is_damaged_while_running_fails_no_write(tmp_path):
    async with run_origins(tmp_path) as (origin,):
        await origin.write_record("first", 7)
        origin.service._file.close()  # Empties the write-ahead log and the page cache.
        with (tmp_path / SESSION_FILE_NAME).open("r+b") as file:
            file.seek(4096)
            file.write(b"\xff" * 4096)
        await origin.write_record("second", 7)
    assert read_session_ids(tmp_path) == {"first", "second"}


async def test_sessions_that_a_full_disk_refused_are_saved_later(tmp_path, monkeypatch):
    def refuse_records(*arguments):
        raise InsufficientSpaceError("disk is full")

    async with run_origins(tmp_path) as (origin,):
        with monkeypatch.context() as patch:
            patch.setattr(SessionFile, "append_records", refuse_records)
            with pytest.raises(InsufficientSpaceError):
                await origin.write_record("first", 7)
            assert origin.service.describe_recovery() == "disk is full"
        await origin.write_record("second", 7)
        await wait_until_async(lambda: not origin.service.describe_recovery())
    assert read_session_ids(tmp_path) == {"first", "second"}


async def test_origin_with_a_stalled_session_file_is_unhealthy(tmp_path, monkeypatch):
    is_write_finished = threading.Event()
    monkeypatch.setattr("weightcast.system.tasks.WRITE_STALL_SECONDS", 0.1, raising=False)
    monkeypatch.setattr(SessionFile, "append_records", lambda *_: is_write_finished.wait(90))
    async with run_origins(tmp_path) as (origin,):
        write = asyncio.create_task(origin.write_record("first", 7))
        try:
            await wait_until_async(lambda: "stalled" in origin.service.describe_recovery())
        finally:
            is_write_finished.set()
            await write
        assert not origin.service.describe_recovery()


async def test_refilling_origin_is_unhealthy_until_it_has_saved_the_sessions(tmp_path, monkeypatch):
    def refuse_records(*arguments):
        is_write_finished.wait(60)
        raise InsufficientSpaceError("disk is full")

    is_write_finished = threading.Event()
    async with run_origins(tmp_path / "peer") as (peer,):
        await peer.write_record("first", 7)
        monkeypatch.setattr(SessionFile, "append_records", refuse_records)
        service = SessionService(tmp_path, Router(), [peer], lambda: SETTINGS, lambda: None)
        task = asyncio.create_task(service.run())
        try:
            await wait_until_async(service.has_caught_up.is_set)
            assert service.describe_recovery()
            is_write_finished.set()
            await wait_until_async(lambda: service.describe_recovery() == "disk is full")
            monkeypatch.undo()
            await wait_until_async(lambda: not service.describe_recovery())
        finally:
            is_write_finished.set()
            await cancel_tasks([task])
            service._file.close()
    assert read_session_ids(tmp_path) == {"first"}


def test_corrupt_file_is_removed_without_foreign_files(tmp_path):
    backup_path = tmp_path / f"{SESSION_FILE_NAME}.backup"
    sqlite3.connect(backup_path).close()
    (tmp_path / SESSION_FILE_NAME).write_bytes(b"not a database" * 1000)
    assert read_session_ids(tmp_path) == set()
    assert list(tmp_path.iterdir()) == [backup_path]


async def test_first_session_on_a_recreated_cluster_succeeds(origins, monkeypatch):
    monkeypatch.setattr(LocalOrigin, "send", lambda *_: None, raising=False)
    client = SessionClient(origins, 60)
    client._cluster_id = "previous"
    session_id = (await client.create_session(7)).session_id
    assert (await client.get_session(session_id)).version == 7
