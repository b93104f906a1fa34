"""A `file://` archive whose file system stalls, or that several users write."""

import asyncio
import os
import subprocess
import sys
import threading
from unittest.mock import Mock

import pytest

import weightcast
from tests.support.archive import create_record
from tests.support.storage import StoredArchive
from weightcast.archive.objects.bucket import ROOT_PREFIX, Bucket
from weightcast.archive.objects.read_timeout import add_read_timeout
from weightcast.archive.objects.reader import ObjectLogReader
from weightcast.errors import StorageUnavailableError

OTHER_USER_ID = 65534
SHORT_TIMEOUT_PROGRAM = (
    "from weightcast.archive.objects.bucket import Bucket\n"
    "Bucket.__init__.__defaults__ = (2.0,)\n"
    "from weightcast.cli.main import main; main()"
)


async def test_read_of_a_stalled_directory_archive_ends_by_its_timeout(tmp_path, monkeypatch):
    directory_bucket = Bucket(tmp_path.as_uri(), timeout_seconds=0.05)
    directory_bucket.create_directory()
    is_resumed = threading.Event()
    monkeypatch.setattr("os.statvfs", lambda path: is_resumed.wait(60))
    task = asyncio.create_task(ObjectLogReader(directory_bucket).read_head())
    done, _ = await asyncio.wait([task], timeout=1.0)
    is_resumed.set()
    await asyncio.gather(task, return_exceptions=True)
    assert done


@pytest.mark.parametrize(
    ("arguments", "prefix", "expected_status"),
    [
        (["versions"], "log/000000000003", 1),
        (["fetch", "2", "output"], "segments", 1),
        (["audit", "records.jsonl"], "segments", 2),
    ],
)
def test_command_exits_while_a_read_is_stalled(
    start_cluster, tmp_path, arguments, prefix, expected_status
):
    url = (tmp_path / "storage").as_uri()
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, archive_url=url)
    with weightcast.Publisher() as publisher:
        archive = StoredArchive(cluster, publisher, tmp_path)
        archive.publish_dense(3)
    name = min(archive.list_objects(prefix, 2)) if prefix == "segments" else prefix
    archive.kill_cluster()
    (path := tmp_path / "storage" / ROOT_PREFIX / name).unlink()
    os.mkfifo(path)  # `open` blocks without a writer.
    (tmp_path / "records.jsonl").write_text(create_record(2, [1], max_tokens=1))

    result = subprocess.run(
        [sys.executable, "-c", SHORT_TIMEOUT_PROGRAM, *arguments, "--archive-url", url],
        cwd=tmp_path,
        capture_output=True,
        text=True,
        timeout=60,
    )

    assert result.returncode == expected_status, result.stdout + result.stderr
    assert "has not answered within timeout_seconds=2" in result.stderr
    assert not (tmp_path / "output").exists()


def test_listing_has_a_timeout_for_each_page(tmp_path, monkeypatch):
    monkeypatch.setattr("weightcast.archive.objects.bucket.PAGE_OBJECT_COUNT", 2)
    bucket = add_read_timeout(Bucket(tmp_path.as_uri()))
    bucket.create_directory()
    for number in range(5):
        bucket.write_object(f"log/{number}", [bytes(number)])
    monkeypatch.setattr(bucket, "_run_with_timeout", run := Mock(wraps=bucket._run_with_timeout))
    assert bucket.list_objects("log") == {str(number): number for number in range(5)}
    assert run.call_count == 3 + 1


def test_reads_succeed_again_after_a_stall(tmp_path, monkeypatch):
    Bucket(tmp_path.as_uri()).create_directory()
    bucket, is_resumed = add_read_timeout(Bucket(tmp_path.as_uri(), 0.05)), threading.Event()
    monkeypatch.setattr("os.statvfs", lambda path: is_resumed.wait(60))
    with pytest.raises(StorageUnavailableError, match="has not answered"):
        bucket.read_object("log/1")
    is_resumed.set()
    bucket.timeout_seconds = 60
    assert bucket.read_object("log/1") is None


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write as two users")
def test_directories_that_root_creates_belong_to_the_owner_of_the_archive(tmp_path):
    bucket = Bucket(tmp_path.as_uri())
    bucket.create_directory()
    os.chown(tmp_path / ROOT_PREFIX, OTHER_USER_ID, OTHER_USER_ID)
    (tmp_path / ROOT_PREFIX / "segments").mkdir()  # By a writer that was killed.
    bucket.write_object("segments/pack/00000000", [b"payload"])
    bucket.create_object("indexes/pack", b"index")
    assert {path.stat().st_uid for path in tmp_path.glob("*/**/")} == {OTHER_USER_ID}

    (foreign_directory := tmp_path / "foreign").mkdir()
    (tmp_path / ROOT_PREFIX / "link").symlink_to(foreign_directory)
    bucket.write_object("link/pack/00000000", [b"payload"])
    assert {path.stat().st_uid for path in foreign_directory.glob("**/")} == {0}
