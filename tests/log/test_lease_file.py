"""Saved leases count only once, and only beside the log file that they were saved with."""

import shutil
from types import SimpleNamespace

import pytest

from weightcast.log import lease_file
from weightcast.log.lease_file import LEASE_FILE_NAME, consume_leases, save_leases
from weightcast.log.messages import LeaseRecord
from weightcast.log.storage import LogStorage

RECORDS = (LeaseRecord("holder", 3, 5, 7.5),)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=100.0)
    monkeypatch.setattr(lease_file, "get_boot_seconds", lambda: clock.seconds)
    return clock


@pytest.fixture
def directory(tmp_path, monkeypatch, clock):
    monkeypatch.setattr(lease_file, "MARKER_DIRECTORY", tmp_path)
    (directory := tmp_path / "origin").mkdir()
    LogStorage(directory).close()
    save_leases(directory, RECORDS)
    return directory


def test_leases_are_returned_once(directory):
    assert [consume_leases(directory).records for _ in range(2)] == [RECORDS, None]


@pytest.mark.parametrize(
    ("elapsed_seconds", "expected"), [(5, (LeaseRecord("holder", 3, 5, 2.5),)), (8, ())]
)
def test_leases_expire_while_the_origin_is_stopped(directory, clock, elapsed_seconds, expected):
    clock.seconds += elapsed_seconds
    assert consume_leases(directory).records == expected


def test_rolled_back_disk_has_no_leases(directory):
    content = (directory / LEASE_FILE_NAME).read_bytes()
    consume_leases(directory)
    (directory / LEASE_FILE_NAME).write_bytes(content)  # The log's inode and times are as before.
    assert consume_leases(directory).records is None


def test_restored_backup_has_no_leases(directory, tmp_path):
    shutil.copytree(directory, tmp_path / "backup")
    shutil.rmtree(directory)
    assert consume_leases((tmp_path / "backup").rename(directory)).records is None


@pytest.mark.parametrize("length", [0, 32, -1])
def test_truncated_file_has_no_leases(directory, length):
    path = directory / LEASE_FILE_NAME
    path.write_bytes(path.read_bytes()[:length])
    assert consume_leases(directory).records is None
