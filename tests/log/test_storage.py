"""The stored format of the log, and the values that an entry may hold."""

import contextlib
import random
import shutil
import sqlite3
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from weightcast.errors import ConfigurationError, InvalidMetadataError, LimitExceededError
from weightcast.log.entry import (
    MAX_METADATA_BYTES,
    ClusterSettings,
    LogEntry,
    compute_entry_digest,
    normalize_metadata,
    validate_request_id,
)
from weightcast.log.messages import AcceptorState, Ballot, Proposal
from weightcast.log.replica import Replica
from weightcast.log.storage import LOG_FILE_NAME, LOG_FORMAT_VERSION, LogStorage

# Written by release 0.1.0. Never regenerate it: later releases must open it.
FIXTURE_PATH = Path(__file__).parent / "fixtures" / "log-format-1.sqlite3"
FIRST = LogEntry(1, "d1" * 32, "a1" * 16, "", 1, "first", {"step": 10, "note": "é", "loss": 0.5})
SECOND = LogEntry(2, "d2" * 32, "a2" * 16, compute_entry_digest(FIRST), 2, "second", {})
THIRD = LogEntry(3, "d3" * 32, "a3" * 16, compute_entry_digest(SECOND), 2, "third", {"a": [None]})
ACCEPTOR = AcceptorState(
    ClusterSettings("c0" * 16, 60.0, 900.0, 3), 3, Ballot(3, 1, "id"), Proposal(Ballot(2), THIRD)
)


def load_state(directory: Path) -> tuple[AcceptorState, list[LogEntry]]:
    storage = LogStorage(directory)
    storage.close()
    return storage.acceptor, storage.entries


def test_log_of_format_1_opens_with_the_same_entry_digests(tmp_path):
    shutil.copy(FIXTURE_PATH, tmp_path / LOG_FILE_NAME)
    assert load_state(tmp_path) == (ACCEPTOR, [FIRST, SECOND])


def test_entries_of_format_2_chain_onto_a_log_of_format_1(tmp_path):
    shutil.copy(FIXTURE_PATH, tmp_path / LOG_FILE_NAME)
    storage = LogStorage(tmp_path)
    replica = Replica(3, "id", storage.acceptor, storage.entries, lambda: 0.0, lambda _: True)
    fourth = LogEntry(4, "d4", "a4", compute_entry_digest(THIRD), 3, "fourth", {}, "t4")
    fifth = LogEntry(5, "d5", "a5", compute_entry_digest(fourth), 3, "fifth", {}, "t5")
    for entry in (storage.acceptor.accepted.entry, fourth, fifth):
        replica.learn_entry(entry)
    storage.save_state(replica.acceptor, replica.entries[2:])
    storage.close()
    assert load_state(tmp_path)[1] == [FIRST, SECOND, THIRD, fourth, fifth]
    with contextlib.closing(sqlite3.connect(tmp_path / LOG_FILE_NAME)) as database:
        # Release 0.1.0 would drop `table_digest`, so it must refuse the file.
        assert database.execute("PRAGMA user_version").fetchone() == (6,)


def test_entry_digest_covers_a_later_field_only_if_it_is_set():
    assert compute_entry_digest(THIRD) == (
        "c66f260947a081996e37d409bc2eb884236c6fb537508772e5fc9f043c101c7f"
    )
    assert compute_entry_digest(replace(THIRD, table_digest="t3")) == (
        "dad87fce3aba3a24f25ef9a9f560f9997ed2ad1ae57379ace1c988e7bfd05fa7"
    )


def test_saved_state_is_loaded(tmp_path):
    storage = LogStorage(tmp_path)
    storage.save_state(AcceptorState(), [FIRST])
    storage.save_state(ACCEPTOR, [SECOND])
    storage.close()
    assert load_state(tmp_path) == (ACCEPTOR, [FIRST, SECOND])


def test_newer_format_is_refused_and_left_in_place(tmp_path):
    shutil.copy(FIXTURE_PATH, tmp_path / LOG_FILE_NAME)
    database = sqlite3.connect(tmp_path / LOG_FILE_NAME)
    number = LOG_FORMAT_VERSION + 1
    database.executescript(f"PRAGMA user_version = {number}; PRAGMA application_id = {number}")
    database.close()
    with pytest.raises(ConfigurationError, match=f"format_version={number}"):
        LogStorage(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == [LOG_FILE_NAME]


def test_corrupt_file_loads_as_an_older_state_and_never_as_a_different_one(tmp_path):
    original = FIXTURE_PATH.read_bytes()
    offsets = [offset for offset, value in enumerate(original) if value]
    generator = random.Random(1)
    empty_count = 0
    for offset in generator.sample(offsets, 150):
        corrupt = bytearray(original)
        corrupt[offset] ^= 1 << generator.randrange(8)
        (tmp_path / LOG_FILE_NAME).write_bytes(corrupt)
        try:
            acceptor, entries = load_state(tmp_path)
        except ConfigurationError:  # For example, the format version changed.
            continue
        assert acceptor in (ACCEPTOR, AcceptorState())
        assert entries == [FIRST, SECOND][: len(entries)]
        empty_count += not entries
    assert empty_count > 75


def test_log_is_writable_after_corruption_of_any_header_byte(tmp_path):
    load_state(tmp_path)
    for offset in range(100):
        content = bytearray((tmp_path / LOG_FILE_NAME).read_bytes())
        content[offset] ^= 0xFF
        (directory := tmp_path / str(offset)).mkdir()
        (directory / LOG_FILE_NAME).write_bytes(content)
        with contextlib.closing(LogStorage(directory)) as storage:
            storage.save_state(ACCEPTOR, [FIRST, SECOND])
        assert load_state(directory) == (ACCEPTOR, [FIRST, SECOND])


def test_metadata_is_converted_to_json_values():
    metadata = {"step": np.int64(3), "loss": float("nan"), "shape": (1, 2), 7: np.ones(2)}
    expected = {"step": 3, "loss": None, "shape": [1, 2], "7": [1.0, 1.0]}
    assert normalize_metadata(metadata) == expected


@pytest.mark.parametrize("metadata", [["a"], {"a": object()}, {"a": 1 << 70}, {"a": "\ud800"}])
def test_metadata_that_is_not_json_is_refused(metadata):
    with pytest.raises(InvalidMetadataError):
        normalize_metadata(metadata)


def test_metadata_size_and_depth_are_limited():
    with pytest.raises(LimitExceededError, match=str(MAX_METADATA_BYTES)):
        normalize_metadata({"text": "x" * MAX_METADATA_BYTES})
    nested: dict = {}
    for _ in range(40):
        nested = {"child": nested}
    with pytest.raises(LimitExceededError, match="nested"):
        normalize_metadata(nested)
    nested["cycle"] = nested
    with pytest.raises(InvalidMetadataError):
        normalize_metadata(nested)


@pytest.mark.parametrize("request_id", ["", "x" * 257, "line\nbreak", 7])
def test_invalid_request_id_is_refused(request_id):
    with pytest.raises(InvalidMetadataError, match="request_id"):
        validate_request_id(request_id)


def test_log_of_format_3_keeps_its_rollback_revocation_and_votes(tmp_path):
    shutil.copy(FIXTURE_PATH.with_name("log-format-3.sqlite3"), tmp_path / LOG_FILE_NAME)
    entries = [FIRST, replace(SECOND, table_digest="t2", rollback_version=1)]
    assert load_state(tmp_path) == (replace(ACCEPTOR, revoked_versions=(1,)), entries)


def test_log_of_format_4_keeps_its_votes(tmp_path):
    shutil.copy(FIXTURE_PATH.with_name("log-format-4.sqlite3"), tmp_path / LOG_FILE_NAME)
    acceptor = replace(ACCEPTOR, discarded=Ballot(1))
    assert load_state(tmp_path) == (acceptor, [FIRST, SECOND])
