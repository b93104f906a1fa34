"""An origin's blocks of sessions, in memory and on disk."""

import itertools
import random
import sqlite3
import time
from unittest.mock import Mock

import msgspec
import pytest

from tests.support.sessions import create_block, load_store
from weightcast.errors import ConfigurationError
from weightcast.fleet.messages import ChangeCursor
from weightcast.sessions import file as session_file
from weightcast.sessions.allocator import SessionAllocator
from weightcast.sessions.file import SESSION_FILE_NAME, SessionFile
from weightcast.sessions.messages import SessionBlock, SessionKind
from weightcast.sessions.store import MAX_CHANGES_PER_BLOCK, TOMBSTONE_GRACE_SECONDS, SessionStore
from weightcast.system.runtime import get_boot_seconds


def write_blocks(directory, *block_ids):
    store, file = SessionStore(), SessionFile(directory)
    file.load_blocks(store, 900)
    for block_id in block_ids:
        block = create_block(block_id, start_seconds=get_boot_seconds() - 10)
        file.write_blocks([block], range(store.next_sequence + 1))
    file.close()


def read_ages(directory):
    blocks, _ = load_store(directory).read_changes(ChangeCursor(), 100)
    return {item.header.block_id: get_boot_seconds() - item.header.start_seconds for item in blocks}


@pytest.mark.parametrize("writes", list(itertools.permutations([(1, 0), (3, 0), (0, 1)])))
def test_deletion_wins_in_any_order(writes):
    store = SessionStore()
    for created, deleted in writes:
        store.merge_block(create_block("a", created, deleted), 0)
    assert [store.get_session("a", index)[1] for index in range(2)] == [True, False]
    assert (store.get_session("a", 2), store.open_counts) == (None, {7: 1})


def test_block_expires_by_its_age_and_frees_its_entry_after_the_grace_period():
    store, other = SessionStore(max_block_count=1), create_block("b")
    store.merge_block(create_block("a", start_seconds=50), clock_offset_seconds=1000)
    store.expire_blocks(1069)
    assert store.open_counts == {7: 1}
    store.expire_blocks(1070)
    store.merge_block(create_block("a", created=2), 0)
    assert (store.open_counts, store.list_refused_ids([other])) == ({}, ["b"])
    store.expire_blocks(1070 + TOMBSTONE_GRACE_SECONDS)
    assert (store.get_session("a", 0), store.list_refused_ids([other])) == (None, [])


def test_sessions_of_format_1_do_not_count_toward_the_limit():
    """Each is a block, and that format's limit was higher."""
    store, other = SessionStore(max_block_count=1), create_block("b", start_seconds=1000)
    batch = session_file._Batch("", 0, 0, records=[("a" * 32, 7, "", 0), ("b" * 32, 0, "", 0)])
    for block in batch.convert_records(900):
        store.merge_block(block, 0)
    assert store.list_refused_ids([other]) == []
    store.merge_block(other, 0)
    store.expire_blocks(1000)
    assert (store.block_count, store.list_refused_ids([create_block("c")])) == (1, ["c"])


def test_follower_and_file_get_every_change_while_the_change_log_is_compacted(tmp_path):
    store, follower, file = SessionStore(), SessionStore(), SessionFile(tmp_path)
    file._open_database().execute("PRAGMA synchronous = OFF")
    cursor, generator = ChangeCursor(), random.Random(1)
    for now_seconds in range(300):
        store.merge_block(create_block(str(now_seconds), 2**64 - 1, start_seconds=now_seconds), 0)
        for _ in range(50):
            start_seconds = max(0, now_seconds - generator.randrange(10))
            deleted = 1 << generator.randrange(64)
            store.merge_block(create_block(str(start_seconds), 0, deleted), 0)
        blocks = []
        while cursor != store.cursor:
            page, cursor = store.read_changes(cursor, 7)
            blocks += page
        file.write_blocks(blocks, range(store.first_sequence, store.next_sequence))
        for block in blocks:
            follower.merge_block(block, 0)
        for item in (store, follower):
            item.expire_blocks(now_seconds)
        assert follower.open_counts == store.open_counts
    (row_count,) = file._open_database().execute("SELECT COUNT(*) FROM batches").fetchone()
    file.close()
    assert store.next_sequence - store.first_sequence < 2 * MAX_CHANGES_PER_BLOCK * 80
    assert (store.block_count, row_count < 30) == (80, True)
    loaded = load_store(tmp_path)
    for location in itertools.product(map(str, range(220, 300)), range(64)):
        assert loaded.get_session(*location) == store.get_session(*location)


def test_block_outlasts_each_of_its_sessions_by_little():
    allocator, generator, block_ids = SessionAllocator(), random.Random(1), set()
    for index in range(20_000):
        start_seconds, lifetime_seconds = index / 400, generator.uniform(2, 21600)
        header = allocator.allocate_session(
            SessionKind.TRAINING, 7, "", start_seconds, lifetime_seconds
        ).header
        end_seconds = header.start_seconds + header.lifetime_seconds
        assert -1e-6 < end_seconds - start_seconds - lifetime_seconds < lifetime_seconds / 16
        block_ids.add(header.block_id)
    assert len(block_ids) < 500


@pytest.mark.parametrize(
    "fields",
    [
        {"block_id": "a" * 500},
        {"version": -1},
        {"start_seconds": float("nan")},
        {"created": 2**1024},
    ],
)
def test_invalid_block_is_refused(fields):
    content = msgspec.msgpack.encode(create_block(**{"block_id": "a"} | fields))
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(content, type=SessionBlock)


def test_wall_clock_counts_only_across_a_reboot(tmp_path, monkeypatch):
    write_blocks(tmp_path, "a")
    later_seconds = time.time() + 5000
    monkeypatch.setattr(time, "time", lambda: later_seconds)
    assert 10 <= read_ages(tmp_path)["a"] < 5000
    monkeypatch.setattr(session_file, "read_boot_id", lambda: "another boot")
    assert read_ages(tmp_path)["a"] >= 5010


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_stalled_disk_does_not_lower_the_age(tmp_path, monkeypatch, is_rebooted):
    file = SessionFile(tmp_path)
    file.write_blocks([create_block("a", start_seconds=get_boot_seconds() - 500)], range(1))
    file.close()
    if is_rebooted:
        monkeypatch.setattr(session_file, "read_boot_id", lambda: "another boot")
    assert read_ages(tmp_path)["a"] >= 500


def test_rows_of_an_earlier_process_are_deleted_once_they_are_obsolete(tmp_path):
    write_blocks(tmp_path, "a", "b")
    store, file = SessionStore(), SessionFile(tmp_path)
    file.load_blocks(store, 900)
    file.write_blocks([create_block("c")], range(store.next_sequence, store.next_sequence + 1))
    file.close()
    assert list(read_ages(tmp_path)) == ["c"]


def test_damaged_row_or_file_is_dropped(tmp_path):
    write_blocks(tmp_path, "first-block", "second-block")
    path = tmp_path / SESSION_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"first-block", b"firsT-block"))
    assert list(read_ages(tmp_path)) == ["second-block"]
    path.write_bytes(b"not a database" * 1000)
    write_blocks(tmp_path, "a")
    assert list(read_ages(tmp_path)) == ["a"]


@pytest.mark.parametrize(
    "error_code", [sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_BUSY]
)
def test_transient_error_fails_the_load_and_keeps_the_database(tmp_path, monkeypatch, error_code):
    write_blocks(tmp_path, "a")
    error = sqlite3.OperationalError("injected")
    error.sqlite_errorcode = error_code
    with monkeypatch.context() as patch:
        patch.setattr(sqlite3, "connect", Mock(side_effect=error))
        with pytest.raises(ConfigurationError, match=f"{SESSION_FILE_NAME}: injected"):
            read_ages(tmp_path)
    assert list(read_ages(tmp_path)) == ["a"]


def test_newer_format_is_refused(tmp_path):
    sqlite3.connect(tmp_path / SESSION_FILE_NAME).executescript(
        "PRAGMA user_version = 3; PRAGMA application_id = 3"
    ).connection.close()
    with pytest.raises(ConfigurationError, match="format_version=3"):
        read_ages(tmp_path)
