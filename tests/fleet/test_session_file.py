import sqlite3
import time

import pytest

from weightcast.errors import ConfigurationError
from weightcast.sessions import file as session_file
from weightcast.sessions.file import SESSION_FILE_NAME, SessionFile
from weightcast.sessions.messages import SessionRecord
from weightcast.system.runtime import get_boot_seconds


def write_sessions(directory, *session_ids, max_age_seconds=900):
    file = SessionFile(directory)
    file.read_records()
    for session_id in session_ids:
        record = SessionRecord(session_id, 7, "digest", 10.0)
        file.append_records([record], max_age_seconds, get_boot_seconds())
    file.close()


def read_ages(directory):
    file = SessionFile(directory)
    records = file.read_records()
    file.close()
    return {record.session_id: record.age_seconds for record in records}


def test_wall_clock_counts_only_across_a_reboot(tmp_path, monkeypatch):
    write_sessions(tmp_path, "a")
    later_seconds = time.time() + 5000
    monkeypatch.setattr(time, "time", lambda: later_seconds)
    assert 10 <= read_ages(tmp_path)["a"] < 5000
    monkeypatch.setattr(session_file, "read_boot_id", lambda: "another boot")
    assert read_ages(tmp_path)["a"] >= 5010


def test_expired_batches_are_deleted(tmp_path):
    write_sessions(tmp_path, "a", "b")
    write_sessions(tmp_path, "c", "d", max_age_seconds=0)
    assert list(read_ages(tmp_path)) == ["d"]


def test_damaged_record_or_file_is_dropped(tmp_path):
    write_sessions(tmp_path, "first-session", "second-session")
    path = tmp_path / SESSION_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"first-session", b"firsT-session"))
    assert list(read_ages(tmp_path)) == ["second-session"]
    path.write_bytes(b"not a database" * 1000)
    write_sessions(tmp_path, "a")
    assert list(read_ages(tmp_path)) == ["a"]


def test_newer_format_is_refused(tmp_path):
    sqlite3.connect(tmp_path / SESSION_FILE_NAME).executescript(
        "PRAGMA user_version = 2; PRAGMA application_id = 2"
    ).connection.close()
    with pytest.raises(ConfigurationError, match="format_version=2"):
        read_ages(tmp_path)
