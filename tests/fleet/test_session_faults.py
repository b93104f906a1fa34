"""A session's deletion or expiry is permanent, whatever one origin has missed or delayed."""

import asyncio
import itertools
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from dataclasses import replace
from unittest.mock import Mock

import msgspec
import pytest

from tests.support.cluster import wait_until_async
from tests.support.sessions import create_block, load_store
from weightcast.errors import (
    ConfigurationError,
    ConnectionFailedError,
    InsufficientSpaceError,
    InvalidRequestError,
    LimitExceededError,
)
from weightcast.fleet.messages import ChangeCursor
from weightcast.log.client import LogClient
from weightcast.log.entry import ClusterSettings
from weightcast.origin.fleet import session_service
from weightcast.origin.fleet.session_service import SessionService
from weightcast.sessions.allocator import SessionAllocator
from weightcast.sessions.batcher import Batch
from weightcast.sessions.client import SessionClient
from weightcast.sessions.file import SESSION_FILE_NAME, SessionFile
from weightcast.sessions.messages import (
    ReadSessionChanges,
    SessionBatch,
    SessionKind,
)
from weightcast.sessions.record import locate_session
from weightcast.sessions.store import SessionStore
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router

SETTINGS = ClusterSettings("cluster", lease_seconds=10, max_pin_seconds=900)


def allocate_session(version=7, age_seconds=0.0):
    start_seconds = get_boot_seconds() - age_seconds
    return SessionAllocator().allocate_session(
        SessionKind.TRAINING, version, "", start_seconds, 900
    )


class LocalOrigin:
    """A SessionService that copies from no peer, with the interface of a connection to it."""

    def __init__(self, directory):
        directory.mkdir(exist_ok=True)
        self.router, self.is_reachable, self.settings = Router(), True, SETTINGS
        self.service = SessionService(
            directory, self.router, [], lambda: self.settings, lambda: None
        )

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

    async def write_record(self, record, is_deleted=False, clock_offset_seconds=0.0):
        (batch := Batch()).add_write(record, is_deleted)
        blocks = batch.create_message("").writes
        await self.call(SessionBatch(SETTINGS.cluster_id, [], blocks, clock_offset_seconds), None)

    async def save_session(self, version):
        await self.write_record(allocate_session(version))
        await wait_until_async(lambda: self.service._saved_cursor == self.service._store.cursor)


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


def read_versions(directory):
    return set(load_store(directory).open_counts)


@pytest.mark.parametrize("method_name", ["get_session", "delete_session"])
@pytest.mark.parametrize("cause", ["deletion", "expiry"])
async def test_end_that_one_origin_reported_is_permanent(origins, method_name, cause):
    client, record = SessionClient(origins, timeout_seconds=60), allocate_session()
    await origins[0].write_record(record, *((True, 0) if cause == "deletion" else (False, -900)))
    for origin in origins[1:]:
        await origin.write_record(record)
    origins[2].is_reachable = False
    assert not await getattr(client, method_name)(record.session_id)
    origins[0].is_reachable, origins[2].is_reachable = False, True
    assert await client.get_session(record.session_id) is None


async def test_sessions_of_one_block_end_separately_and_share_batches(origins):
    client, call, messages = SessionClient(origins, timeout_seconds=60), origins[0].call, []
    origins[0].call = lambda message, *_, **__: messages.append(message) or call(message, None)
    records = await asyncio.gather(*(client.create_session(7) for _ in range(3000)))
    other_client = SessionClient(origins, timeout_seconds=60)
    await asyncio.gather(*(other_client.delete_session(item.session_id) for item in records[::3]))
    results = await asyncio.gather(*(client.get_session(item.session_id) for item in records))
    assert [result is None for result in results] == 1000 * [True, False, False]
    assert origins[0].service.get_open_counts() == {7: 2000}
    assert origins[0].service._store.block_count < 10 and len(messages) < 500


async def test_altered_id_opens_and_deletes_nothing(origins):
    client = SessionClient(origins, timeout_seconds=60)
    session_ids = [(await client.create_session(7)).session_id for _ in range(2)]
    session_id = session_ids[0]
    for position, digit in enumerate(session_id):
        altered_id = f"{session_id[:position]}{int(digit, 16) ^ 1:x}{session_id[position + 1 :]}"
        assert not await client.delete_session(altered_id)
    assert not await client.delete_session(locate_session(session_id)[0])
    assert origins[0].service.get_open_counts() == {7: 2}


async def test_new_session_of_a_lost_block_revives_no_other(origins):
    """As after a restore, which ends every session while the gateway keeps its block."""
    client = SessionClient(origins, timeout_seconds=60)
    lost = client._allocator.allocate_session(SessionKind.TRAINING, 7, "", 1e9, 900)
    new = client._allocator.allocate_session(SessionKind.TRAINING, 7, "", 1e9, 900)
    await client.write_record(new, is_deleted=False)
    assert lost.header == new.header and await client.get_session(lost.session_id) is None


async def test_lifetime_is_the_requested_one_within_the_current_limit(origins):
    client = SessionClient(origins, timeout_seconds=60)
    short = await client.create_session(7, age_seconds=30, lifetime_seconds=20)
    assert await client.get_session(short.session_id) is None
    with pytest.raises(InvalidRequestError, match="lifetime_seconds=901 exceeds max_pin_seconds"):
        await client.create_session(8, lifetime_seconds=901)
    for max_pin_seconds in (21600, 300):
        for origin in origins:
            origin.settings = msgspec.structs.replace(SETTINGS, max_pin_seconds=max_pin_seconds)
        session_id = (await client.create_session(9)).session_id
        assert (await client.get_session(session_id)).lifetime_seconds == max_pin_seconds
    assert origins[0].service.get_open_counts() == {9: 2}


@pytest.mark.parametrize("max_pin_seconds", [300, 3600])
async def test_origin_that_missed_a_change_of_the_limit_sets_no_lifetime(origins, max_pin_seconds):
    origins[2].is_reachable = False  # So the first origin is in every majority.
    origins[1].settings = msgspec.structs.replace(
        SETTINGS, max_pin_seconds=max_pin_seconds, pin_change_count=1
    )
    client = SessionClient(origins, timeout_seconds=60)
    for lifetime_seconds in (None, max_pin_seconds):
        record = await client.create_session(7, lifetime_seconds=lifetime_seconds)
        assert record.lifetime_seconds == max_pin_seconds


@pytest.mark.parametrize("answer_count", range(4))
async def test_origin_that_hangs_at_any_step_delays_no_call(origins, answer_count):
    calls, call = itertools.count(), origins[0].call

    async def call_until_hung(message, *_, **__):
        if next(calls) >= answer_count:
            await asyncio.Event().wait()
        return await call(message, None)

    origins[0].call = call_until_hung
    client = SessionClient(origins, timeout_seconds=60)
    session_id = (await client.create_session(7)).session_id
    assert await client.delete_session(session_id)
    assert await client.get_session(session_id) is None
    await client.close()


async def test_write_that_only_a_minority_can_save_fails_and_reads_continue(origins):
    client = SessionClient(origins, timeout_seconds=60)
    session_id = (await client.create_session(7)).session_id
    for origin in origins[1:]:
        origin.service._file.write_blocks = Mock(side_effect=InsufficientSpaceError("disk is full"))
    client._timeout_seconds = 0.1
    with pytest.raises(ConnectionFailedError, match="sessions need 2 origins"):
        await client.create_session(8)
    assert (await client.get_session(session_id)).version == 7
    assert origins[0].service.get_open_counts() == {7: 1}


async def test_delayed_write_does_not_lower_the_age(origins, monkeypatch):
    delayed_messages, call = [], origins[2].call

    async def delay_write(message, reply_type, timeout_seconds):
        if isinstance(message, SessionBatch) and message.writes:
            delayed_messages.append(message)
            raise ConnectionFailedError("timed out")
        return await call(message, reply_type)

    origins[2].call = delay_write
    session = await SessionClient(origins, timeout_seconds=60).create_session(7)
    monkeypatch.setattr(session_service, "get_boot_seconds", lambda: get_boot_seconds() + 500)
    await call(delayed_messages[0], None)
    reads = [locate_session(session.session_id)]
    reply = await call(SessionBatch(SETTINGS.cluster_id, reads, []), None)
    assert reply.boot_seconds - reply.sessions[0][0].start_seconds >= 500


async def test_copy_that_arrives_late_is_used_and_does_not_lower_the_age(tmp_path, monkeypatch):
    """After a pause or on a slow link. Repeating the page would then congest the log's link too."""
    delays = [0]

    def read_clock():
        return get_boot_seconds() + delays[0]

    async def call_with_delay(message, reply_type, timeout_seconds):
        reply = await call(message, reply_type, timeout_seconds)
        if isinstance(message, ReadSessionChanges):
            if timeout_seconds <= 30:
                raise ConnectionFailedError("timed out")
            delays[0] += 30
        return reply

    monkeypatch.setattr(session_service, "get_boot_seconds", read_clock)
    async with run_origins(tmp_path / "peer") as (peer,):
        await peer.write_record(record := allocate_session())
        call, peer.call = peer.call, call_with_delay
        service = SessionService(tmp_path, Router(), [peer], lambda: SETTINGS, lambda: None)
        await service._copy_page(peer, SETTINGS.cluster_id, ChangeCursor())
    header, _ = service._store.get_session(*locate_session(record.session_id))
    assert service.has_caught_up.is_set()
    assert 0 <= header.start_seconds - record.start_seconds <= session_service.COPY_TIMEOUT_SECONDS


async def test_origin_refuses_another_clusters_messages(origins):
    for message in SessionBatch("other", [], []), ReadSessionChanges("other", ChangeCursor()):
        with pytest.raises(ConfigurationError, match="cluster_id=cluster, not other"):
            await origins[0].call(message, None)


async def test_short_origin_list_is_no_majority(start_cluster):
    config = start_cluster(agent_count=0, gateway_count=0).config
    async with OriginConnections(
        replace(config, origins=config.origins[:1]), Role.FLEET
    ) as origins:
        with pytest.raises(ConnectionFailedError, match="the origin list has 1 addresses"):
            await SessionClient(origins, timeout_seconds=60).create_session(1)


async def test_expired_blocks_do_not_count_toward_the_limit_at_a_start(tmp_path, monkeypatch):
    file, start_seconds = SessionFile(tmp_path), get_boot_seconds() - 901
    file.write_blocks([create_block(name, start_seconds=start_seconds) for name in "abc"], range(3))
    file.close()
    monkeypatch.setattr(session_service, "SessionStore", lambda: SessionStore(max_block_count=2))
    async with run_origins(tmp_path) as (origin,):
        await origin.write_record(allocate_session(8))
        assert origin.service.get_open_counts() == {8: 1}


async def test_full_origins_refuse_only_new_blocks(origins):
    client = SessionClient(origins, timeout_seconds=60)
    session_id = (await client.create_session(7)).session_id
    for origin in origins:
        origin.service._store._max_block_count = 1
    with pytest.raises(LimitExceededError):
        await client.create_session(8)
    assert await client.delete_session(session_id)


async def test_page_that_is_damaged_while_running_fails_no_write(tmp_path):
    async with run_origins(tmp_path) as (origin,):
        await origin.save_session(1)
        origin.service._file.close()  # Empties the write-ahead log and the page cache.
        with (tmp_path / SESSION_FILE_NAME).open("r+b") as file:
            file.seek(4096)
            file.write(b"\xff" * 4096)
        await origin.save_session(2)
    assert read_versions(tmp_path) == {1, 2}


async def test_sessions_that_a_full_disk_refused_are_saved_later(tmp_path, monkeypatch):
    def refuse_records(*arguments):
        raise InsufficientSpaceError("disk is full")

    async with run_origins(tmp_path) as (origin,):
        with monkeypatch.context() as patch:
            patch.setattr(SessionFile, "write_blocks", refuse_records)
            await origin.write_record(allocate_session(1))
            await wait_until_async(lambda: origin.service.describe_recovery() == "disk is full")
        await wait_until_async(lambda: not origin.service.describe_recovery())
    assert read_versions(tmp_path) == {1}


async def test_origin_with_a_stalled_session_file_is_unhealthy(tmp_path, monkeypatch):
    is_write_finished = threading.Event()
    monkeypatch.setattr("weightcast.system.tasks.WRITE_STALL_SECONDS", 0.1, raising=False)
    monkeypatch.setattr(SessionFile, "write_blocks", lambda *_: is_write_finished.wait(90))
    async with run_origins(tmp_path) as (origin,):
        write = asyncio.create_task(origin.save_session(1))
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
        await peer.save_session(1)
        monkeypatch.setattr(SessionFile, "write_blocks", refuse_records)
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
    assert read_versions(tmp_path) == {1}


def test_corrupt_file_is_removed_without_foreign_files(tmp_path):
    backup_path = tmp_path / f"{SESSION_FILE_NAME}.backup"
    sqlite3.connect(backup_path).close()
    (tmp_path / SESSION_FILE_NAME).write_bytes(b"not a database" * 1000)
    assert read_versions(tmp_path) == set()
    assert list(tmp_path.iterdir()) == [backup_path]


async def test_first_session_on_a_recreated_cluster_succeeds(origins):
    client = SessionClient(origins, 60)
    client._batcher._cluster_id, client._batcher.max_pin_seconds = "previous", 60
    session_id = (await client.create_session(7)).session_id
    assert (await client.get_session(session_id)).version == 7
