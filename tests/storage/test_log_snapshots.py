"""Snapshots save requests, and never change what the archived log says."""

import pytest
from msgspec.structs import replace

from tests.support.cluster import wait_until
from tests.support.log_scenarios import create_entry, create_log
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.archive.objects.snapshots import (
    SnapshotName,
    list_snapshots,
    read_snapshot,
    write_snapshot,
)
from weightcast.log.entry import create_rollback_entry

ENTRIES = create_log(100)
FIRST, SECOND = SnapshotName(41, 1, 40), SnapshotName(81, 41, 80)


@pytest.fixture
def bucket(tmp_path):
    (bucket := Bucket(tmp_path.as_uri())).create_directory()
    append_entries(bucket, 2, ENTRIES)
    ArchivedLog(bucket).append_record(LogRecord(1, "cluster", 0, None))
    write_snapshot(bucket, FIRST, ENTRIES[:40])
    write_snapshot(bucket, SECOND, ENTRIES[40:80])
    return bucket


def append_entries(bucket, first_number, entries):
    for number, entry in enumerate(entries, first_number):
        ArchivedLog(bucket).append_record(LogRecord(number, "cluster", entry.version, entry))


def test_only_the_records_from_the_last_snapshot_on_are_listed_and_read(bucket, monkeypatch):
    names, read_object, list_objects = set(), bucket.read_object, bucket.list_objects

    def record_listing(prefix, *arguments):
        sizes = list_objects(prefix, *arguments)
        names.update(f"{prefix}/{name}" for name in sizes)
        return sizes

    monkeypatch.setattr(bucket, "list_objects", record_listing)
    monkeypatch.setattr(bucket, "read_object", lambda name: names.add(name) or read_object(name))
    log = ArchivedLog(bucket)
    assert log.find_last_record().entry == log.find_last_intact_record().entry == ENTRIES[-1]
    assert log.read_entries(range(1, 101)) == list(ENTRIES)
    assert log.read_entries(range(7, 71)) == list(ENTRIES[6:70])
    numbers = {int(name.removeprefix("log/")) for name in names if name.startswith("log/")}
    assert numbers == {41, *range(81, 102)}


def test_origins_add_snapshots_to_an_archive_that_has_none(start_archive):
    archive = start_archive()
    archive.publish_dense()
    archive.publish_sparse(4)
    archive.restart_with_patch(
        "from weightcast.archive.objects import snapshots; snapshots.SNAPSHOT_ENTRY_COUNT = 2"
    )
    archive.publish_sparse(2)
    bucket, log = archive.bucket, ArchivedLog(archive.bucket)
    wait_until(lambda: len(list_snapshots(bucket)) == 3)
    entries = log.read_entries(range(1, 8))
    for index, name in enumerate(sorted(list_snapshots(bucket))):
        assert read_snapshot(bucket, name) == entries[2 * index : 2 * index + 2]
        assert log.read_record(name.number).entry == entries[name.last_version - 1]

    for origin in archive.origins:
        origin.terminate()
    successor = start_archive()
    successor.weights = dict(archive.weights)
    successor.assert_fetchable(1, 7)


@pytest.mark.parametrize("damage", ["corrupt", "empty", "other_history"])
def test_unusable_snapshot_is_ignored(bucket, damage):
    if damage == "corrupt":
        bucket.write_object(str(FIRST), [bucket.read_object(str(FIRST))[:-1], b"x"])
    else:
        entries = [replace(entry, digest="other") for entry in ENTRIES[:40]]
        write_snapshot(bucket, FIRST, entries if damage == "other_history" else [])
    assert ArchivedLog(bucket).read_entries(range(1, 101)) == list(ENTRIES)


@pytest.mark.parametrize("later_count", [0, 60])
def test_snapshot_that_outlasts_a_restore_of_the_storage_is_ignored(bucket, later_count):
    bucket.remove_objects("log", [f"{number:012d}" for number in range(52, 102)])
    entries = [*ENTRIES[:50], create_rollback_entry(ENTRIES[49], ENTRIES[49], 500, "restore", 0)]
    for index in range(later_count):
        entries.append(create_entry(entries[-1], f"later{index}"))
    append_entries(bucket, 52, entries[50:])
    log = ArchivedLog(bucket)
    assert log.find_last_record().entry == entries[-1]
    assert log.read_entries(range(1, entries[-1].version + 1)) == entries
    assert log.read_entries(range(60, 61)) == [entries[50]]
