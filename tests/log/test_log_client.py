"""LogClient against LogService, over real sockets and SQLite files."""

import asyncio
import dataclasses
import shutil
import sqlite3

import msgspec
import pytest

from tests.support.cluster import wait_until_async
from tests.support.log_origins import Appender, run_log_origins, start_origins, stop_origins
from tests.support.restore import roll_back_in_place
from weightcast.errors import (
    AuthenticationError,
    ConfigurationError,
    ConnectionFailedError,
    HeadChangedError,
    InsufficientSpaceError,
    NotReadyError,
    PublisherFencedError,
    PublishOutcomeUnknownError,
    VersionUnavailableError,
)
from weightcast.log import driver, messages
from weightcast.log.client import LogClient
from weightcast.log.entry import MAX_METADATA_BYTES
from weightcast.transport.connection import Empty
from weightcast.transport.framing import MAX_FRAME_SIZE
from weightcast.transport.router import Role


@pytest.fixture
async def origins(tmp_path):
    async with run_log_origins(tmp_path) as running:
        yield running


async def test_grant_of_a_minority_to_another_publisher_fences_none(origins, monkeypatch):
    rival = messages.AcquireEpoch("cluster", 1)
    await origins.connect()[0].call(rival, messages.Vote, timeout_seconds=60)
    await stop_origins(origins, 0)
    with monkeypatch.context() as patch:  # After a round's timeout, it would take the next epoch.
        patch.setattr("weightcast.log.driver.MIN_ROUND_TIMEOUT_SECONDS", 30.0)
        appender = await Appender(origins).take_over()
    assert appender.epoch == rival.epoch
    await start_origins(origins, 0)
    await stop_origins(origins, 1)
    await origins.stop_origin(2, erase_data=True)
    await start_origins(origins, 1, 2)
    assert (await appender.append("first")).version == 1


@pytest.mark.parametrize("origin_count", [1, 2, 3, 5])
async def test_appended_entries_are_read_with_the_fleet_token(tmp_path, origin_count):
    async with run_log_origins(tmp_path, origin_count) as origins:
        reader = LogClient(origins.connect(Role.FLEET))
        assert await reader.read_head() is None
        appender = await Appender(origins).take_over()
        entries = [await appender.append(f"r{step}", {"step": step}) for step in range(6)]
        assert [entry.version for entry in entries] == [1, 2, 3, 4, 5, 6]
        assert await reader.read_entries() == entries
        assert await reader.read_entries(5) == entries[4:]
        assert await reader.read_entry(2) == await reader.find_request("r1") == entries[1]
        assert await reader.find_request("absent") is None
        for version in (0, 7):
            with pytest.raises(VersionUnavailableError, match="the latest is 6"):
                await reader.read_entry(version)


async def test_retry_by_any_publisher_returns_the_original_entry(origins):
    first = await Appender(origins).take_over()
    original = await first.append("a")
    await first.append("b")
    assert await first.append("a") == original
    second = await Appender(origins).take_over()
    assert await second.append("a") == original
    assert (await second.append("c")).version == 3


async def test_old_publisher_is_fenced_while_an_origin_is_down(origins):
    old = await Appender(origins).take_over()
    await old.append("a")
    await origins.stop_origin(0)
    new = await Appender(origins).take_over()
    with pytest.raises(PublisherFencedError, match=f"epoch={new.epoch} has"):
        await old.append("b")
    assert (await new.append("c")).version == 2


async def test_append_after_an_outdated_head_is_a_certain_failure(origins):
    appender = await Appender(origins).take_over()
    first = await appender.append("a")
    appender.head = None
    with pytest.raises(HeadChangedError):
        await appender.append("b")
    assert await appender.client.read_entries() == [first]


async def test_concurrent_publishers_get_distinct_epochs(origins):
    appenders = await asyncio.gather(*(Appender(origins).take_over() for _ in range(6)))
    assert len({appender.epoch for appender in appenders}) == 6


async def test_origins_complete_an_entry_whose_outcome_was_unknown(origins):
    appender = await Appender(origins).take_over()
    origins.indexes_without_content = {1, 2}
    with pytest.raises(PublishOutcomeUnknownError, match=r"not stored the weights.*request_id=a"):
        await appender.append("a", timeout_seconds=2)
    assert [entry.request_id for entry in origins.services[0].get_undecided_entries()] == ["a"]
    assert await appender.client.read_head() is None
    await origins.stop_origin(2)  # Every remaining majority includes the accepted entry.
    origins.indexes_without_content = set()
    assert (await appender.client.read_head()).request_id == "a"
    assert (await appender.append("a")).version == 1


@pytest.mark.parametrize("request_type", [messages.Prepare, messages.Accept, messages.Commit])
async def test_append_during_a_restore_adds_no_lost_entry(origins, monkeypatch, request_type):
    async def copy_directories(copy, sources, destinations):
        await stop_origins(origins, 0, 1, 2)
        for source, destination in zip(sources, destinations, strict=True):
            copy(source, destination)
        await start_origins(origins, 0, 1, 2)

    async def restore_before_round(execution, action):
        if isinstance(action.request, request_type):
            monkeypatch.undo()
            origins.indexes_without_content = {0, 1, 2}
            await copy_directories(roll_back_in_place, backups, origins.directories)
            await appender.client.read_head()  # It reconnects.
        return await run_round(execution, action)

    appender = await Appender(origins).take_over()
    backups = [directory.with_suffix(".backup") for directory in origins.directories]
    await copy_directories(shutil.copytree, origins.directories, backups)
    if request_type is not messages.Commit:
        await appender.append("parent")
    if request_type is messages.Prepare:
        appender.client = LogClient(origins.connect())  # It cannot use the epoch's first round.
    run_round = driver._Execution.run_round
    monkeypatch.setattr(driver._Execution, "run_round", restore_before_round)
    if request_type is messages.Commit:
        await appender.append("a")  # It was chosen before the restore.
    else:
        with pytest.raises(HeadChangedError, match="no longer have version 1"):
            await appender.append("a", timeout_seconds=10)
    assert await appender.client.read_entries() == []


async def test_origin_that_refused_an_entry_learns_it_from_its_peers(origins):
    origins.indexes_without_content = {2}
    entry = await (await Appender(origins).take_over()).append("a")
    await wait_until_async(lambda: origins.services[2].head == entry)


async def test_append_without_a_majority_names_the_unreachable_origins(origins):
    appender = await Appender(origins).take_over()
    await origins.stop_origin(1)
    await origins.stop_origin(2)
    with pytest.raises(ConnectionFailedError) as failure:
        await appender.append("a", timeout_seconds=2)
    assert all(address in str(failure.value) for address in origins.config.origins[1:])


async def test_long_log_with_the_largest_metadata_is_recovered_and_read_in_pages(origins):
    appender = await Appender(origins).take_over()
    metadata = {"rewards": [0.0] * (MAX_METADATA_BYTES // 4 - 4)}  # The largest in MessagePack.
    entry_count = messages.MAX_PAGE_BYTES // len(msgspec.msgpack.encode(metadata)) + 3
    entries = [await appender.append(f"r{index}", metadata) for index in range(entry_count)]
    request = messages.ReadEntries("cluster", 1, entry_count)
    page = await origins.connect()[1].call(request, messages.EntryPage, timeout_seconds=60)
    assert len(msgspec.msgpack.encode(page)) < messages.MAX_PAGE_BYTES < MAX_FRAME_SIZE // 2
    assert entry_count - 4 <= len(page.entries) < entry_count
    await origins.stop_origin(0, erase_data=True)
    service = await origins.start_origin(0)
    await wait_until_async(lambda: service.is_active)
    assert service.head == entries[-1]
    assert await appender.client.read_entries() == entries


async def test_restarted_origin_does_not_answer_until_it_has_recovered(origins):
    appender = await Appender(origins).take_over()
    entry = await appender.append("a")
    await origins.stop_origin(0)
    await origins.stop_origin(1)
    await origins.start_origin(1)
    with pytest.raises(NotReadyError, match="recovering"):
        await appender.client.read_head(timeout_seconds=3)
    await origins.start_origin(0)
    assert await appender.client.read_head() == entry


async def test_full_disks_fail_the_append_and_the_log_resumes_afterward(origins):
    appender = await Appender(origins).take_over()
    await appender.append("a")
    databases: list[sqlite3.Connection] = [s._storage._database for s in origins.services.values()]
    for database in databases:
        database.execute("PRAGMA max_page_count = 1")  # It stays at the present size.
    metadata = {"text": "x" * 30_000}
    with pytest.raises((PublishOutcomeUnknownError, InsufficientSpaceError), match="no space"):
        await appender.append("b", metadata)
    for database in databases:
        database.execute("PRAGMA max_page_count = 100000")
    assert (await appender.append("b", metadata)).version == 2


async def test_fleet_token_cannot_vote_or_read_replica_state(origins):
    origin = origins.connect(Role.FLEET)[0]
    settings = origins.services[0].settings
    for request in (
        messages.AcquireEpoch("cluster", 9),
        messages.Prepare("cluster", messages.Ballot(9), None),
        messages.InitializeReplica(settings),
        messages.ReadReplicaState(None),
    ):
        with pytest.raises(AuthenticationError, match="publish token"):
            await origin.call(request, Empty, timeout_seconds=30)
    assert origins.services[0].highest_epoch == 0


async def test_partial_origin_list_is_refused(origins):
    config = dataclasses.replace(origins.config, origins=origins.config.origins[:1])
    with pytest.raises(ConfigurationError, match="1 addresses but the cluster has 3"):
        await LogClient(origins.connect(config=config)).acquire_epoch()


async def test_head_callback_follows_the_head_after_a_restart(origins):
    appender = await Appender(origins).take_over()
    await origins.stop_origin(2)
    await appender.append_until(3)
    versions = []
    service = await origins.start_origin(2)
    service.add_head_callback(lambda: versions.append(service.head.version))
    await appender.append_until(5)
    await wait_until_async(lambda: 5 in versions)
    assert versions == sorted(set(versions))
