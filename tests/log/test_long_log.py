"""Logs whose old entries are evicted from memory."""

import contextlib
import gc
import random
import sqlite3
import tracemalloc

import msgspec
import pytest

from tests.support.cluster import wait_until_async
from tests.support.log_origins import Appender, run_log_origins
from tests.support.log_scenarios import create_entry, create_log
from weightcast.config import KIB, MIB
from weightcast.errors import ChecksumMismatchError, HeadChangedError, ProtocolError
from weightcast.log import messages
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.log.evicted_entries import RESIDENT_ENTRY_COUNT, EvictedEntriesError
from weightcast.log.messages import AcceptorState, Ballot, EntryPage, Proposal
from weightcast.log.replica import Replica
from weightcast.log.storage import LOG_FILE_NAME, LogStorage

SETTINGS = ClusterSettings("cluster", lease_seconds=0.2, max_pin_seconds=900.0)
LONG_LOG_LENGTH = 3000


def create_replica() -> Replica:
    replica = Replica(3, "incarnation", AcceptorState(), [], lambda: 0.0, lambda _: True)
    replica.merge_states(SETTINGS, [], has_every_lease=True)
    replica.is_active = True
    return replica


def draw_request(generator: random.Random, log: tuple[LogEntry, ...], head_version: int):
    first, second = (generator.randint(1, head_version + 2) for _ in range(2))
    parent = log[generator.choice([first, max(head_version, 1)]) - 1]
    ballot = Ballot(1, generator.randrange(4))
    request_id = log[second - 1].request_id
    return generator.choice(
        [
            messages.Commit("cluster", log[head_version]),
            messages.Commit("cluster", log[first - 1]),
            messages.Prepare("cluster", ballot, parent),
            messages.Accept("cluster", Proposal(ballot, create_entry(parent, request_id)), parent),
            messages.FindRequest("cluster", request_id),
            messages.FindRequest("cluster", request_id[1:]),
            messages.ReadEntries("cluster", first - 2, second - 2),
            messages.ReadReplicaState(first),
            messages.ReadTail("cluster"),
        ]
    )


@pytest.mark.parametrize("seed", range(5))
def test_eviction_changes_no_reply(seed):
    generator, log = random.Random(seed), create_log(500)
    reference, replica = create_replica(), create_replica()
    load_count = 0
    for _ in range(1500):
        request = draw_request(generator, log, reference.head_version)
        loaded_entries: dict[int, LogEntry] = {}
        while True:
            replica.evict_entries(generator.randint(0, replica.head_version + 1))
            try:
                reply = replica.repeat_request(request, loaded_entries)
                break
            except EvictedEntriesError as error:
                loaded_entries |= {version: log[version - 1] for version in error.versions}
                load_count += 1
        assert reply == reference.handle_request(request), f"{request=}"
        assert replica.acceptor == reference.acceptor
        if reference.is_behind:  # As catch-up would.
            for learner in (reference, replica):
                learner.learn_entry(log[learner.head_version])
    assert load_count > 500
    for entry in log[: replica.head_version]:
        assert replica.get_update_id(entry.version) == entry.update_id
        assert replica.find_update_version(entry.update_id) == entry.version
    assert replica.find_update_version("request") is None


def test_different_entry_for_an_evicted_version_is_refused():
    replica, log = create_replica(), create_log(3)
    for entry in log:
        replica.learn_entry(entry)
    replica.evict_entries(2)
    with pytest.raises(ProtocolError, match="two different entries"):
        replica.learn_entry(create_entry(log[0], "other"))


def test_entries_of_an_interrupted_first_recovery_are_discarded(tmp_path):
    with contextlib.closing(LogStorage(tmp_path)) as storage:
        storage.save_state(AcceptorState(), create_log(3))
    with contextlib.closing(LogStorage(tmp_path)) as storage:
        assert storage.entries == []


@pytest.fixture
async def origins(tmp_path):
    async with run_log_origins(tmp_path) as running:
        yield running


async def store_long_log(origins, metadata_length: int = 0) -> list[LogEntry]:
    """Restart the origins with LONG_LOG_LENGTH entries on each disk."""
    entries: list[LogEntry] = []
    for version in range(1, LONG_LOG_LENGTH + 1):
        entry = create_entry(entries[-1] if entries else None, f"request{version}")
        entries.append(msgspec.structs.replace(entry, metadata={"text": "x" * metadata_length}))
    for index, directory in enumerate(origins.directories):
        await origins.stop_origin(index)
        with contextlib.closing(LogStorage(directory)) as storage:
            storage.save_state(AcceptorState(SETTINGS, epoch=1), entries)
    for index in range(3):
        await origins.start_origin(index)
    await wait_until_async(lambda: all(item.is_active for item in origins.services.values()))
    return entries


async def test_requests_that_name_evicted_entries_are_answered(origins):
    entries = await store_long_log(origins)
    appender = await Appender(origins).take_over()
    await appender.append_until(LONG_LOG_LENGTH + 2 * RESIDENT_ENTRY_COUNT)
    head = appender.head

    assert await appender.append("request7") == entries[6]
    assert (await appender.append(f"request{LONG_LOG_LENGTH + 1}")).version == LONG_LOG_LENGTH + 1
    assert await appender.client.find_request("request8") == entries[7]
    assert (await appender.client.read_entries())[:LONG_LOG_LENGTH] == entries
    assert await origins.services[0].read_entry(9) == entries[8]
    appender.head = entries[9]
    with pytest.raises(HeadChangedError, match="version 11"):
        await appender.append("stale")
    assert await appender.client.read_head() == head


async def test_empty_origin_recovers_a_long_log_in_bounded_memory(origins):
    entries = await store_long_log(origins, metadata_length=16 * KIB)  # 47 MiB in total.
    tracemalloc.start()
    try:
        await origins.stop_origin(0, erase_data=True)
        service = await origins.start_origin(0)
        await wait_until_async(lambda: service.is_active)
        await origins.stop_origin(1)
        await origins.start_origin(1)
        gc.collect()
        current_bytes, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert current_bytes < 12 * MIB
    assert peak_bytes < 40 * MIB  # Pages of 2 MiB, in the three origins and their connections.
    await origins.stop_origin(0)
    with contextlib.closing(LogStorage(origins.directories[0])) as storage:
        assert storage.read_entries(range(1, LONG_LOG_LENGTH + 1)) == entries


async def test_entry_that_becomes_corrupt_on_disk_is_replaced_by_a_peers_copy(origins):
    entries = await store_long_log(origins)
    database: sqlite3.Connection = origins.services[0]._storage._database  # It holds the lock.
    with database:
        database.execute("UPDATE entries SET body = x'00' WHERE version = 5")
    request = messages.ReadEntries("cluster", 1, 10)
    connection = origins.connect()[0]

    with pytest.raises(ChecksumMismatchError, match=LOG_FILE_NAME):
        await connection.call(request, EntryPage, timeout_seconds=30)

    query = "SELECT length(body) FROM entries WHERE version = 5"
    await wait_until_async(lambda: database.execute(query).fetchone()[0] > 1)
    page = await connection.call(request, EntryPage, timeout_seconds=30)
    assert list(page.entries) == entries[:10]
