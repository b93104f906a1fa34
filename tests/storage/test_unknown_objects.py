"""A failed request and another archive at the same URL are no evidence of a missing object."""

import asyncio
import errno
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.support.log_scenarios import create_log
from weightcast.archive.objects.bucket import ROOT_PREFIX, Bucket
from weightcast.archive.objects.claims import register_cluster
from weightcast.archive.objects.log import ArchivedLog, Generation, LogRecord
from weightcast.archive.objects.revocations import write_revocation
from weightcast.errors import ConfigurationError, StorageUnavailableError
from weightcast.origin.content.objects.control_storage import ControlStorage
from weightcast.origin.content.objects.log_archiver import LogArchiver

ENTRIES = create_log(3)
GENERATION = Generation(1, "incarnation")


@pytest.mark.parametrize("error_code", ["NoSuchKey", "NoSuchBucket", None])
async def test_404_means_a_missing_object_only_with_that_error_code(monkeypatch, error_code):
    async def answer_request(request):
        text = f"<Error><Code>{error_code}</Code></Error>" if error_code else "no route"
        return web.Response(status=404, text=text)

    async with RawTestServer(answer_request) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "test")
        bucket = Bucket("s3://bucket/prefix")
        for read in (lambda: bucket.read_object("name"), lambda: bucket.read_range("name", 0, 1)):
            if error_code == "NoSuchKey":
                assert not await asyncio.to_thread(read)
            else:
                with pytest.raises(ConfigurationError, match="status code: 404"):
                    await asyncio.to_thread(read)


def test_directory_listing_fails_if_stat_fails(tmp_path):
    (bucket := Bucket(tmp_path.as_uri())).create_directory()
    bucket.write_object("log/1", [b"record"])
    (tmp_path / ROOT_PREFIX / "log/2").symlink_to("2")  # Its `stat` fails with ELOOP.
    for list_names in (bucket.list_objects, bucket.list_prefixes):
        with pytest.raises(StorageUnavailableError, match=f"Errno {errno.ELOOP}"):
            list_names("log")


def test_directory_listing_omits_temporary_and_removed_files(tmp_path):
    (bucket := Bucket(tmp_path.as_uri())).create_directory()
    for name in ("1", "2", "2#7", "3/nested"):
        bucket.write_object(f"log/{name}", [b"record"])
    (tmp_path / ROOT_PREFIX / "log/4").symlink_to("removed")
    assert bucket.list_objects("log") == {"1": 6, "2": 6, "3/nested": 6}
    assert bucket.list_objects("log", after_name="1") == {"2": 6, "3/nested": 6}
    assert (bucket.list_prefixes("log"), bucket.list_objects("absent")) == (["3"], {})


def create_archive(bucket: Bucket, cluster_id: str, version_count: int) -> list[LogRecord]:
    bucket.create_directory()
    register_cluster(bucket, cluster_id)
    return [
        ArchivedLog(bucket).append_record(
            LogRecord(entry.version + 1 if entry else 1, cluster_id, version, entry, GENERATION)
        )
        for version, entry in enumerate([None, *ENTRIES[:version_count]])
    ]


def create_owner(bucket: Bucket, records: list[LogRecord]) -> tuple[LogArchiver, Mock]:
    """Its origin has chosen one entry more than `records` have."""
    log = Mock(chosen_version=len(records), revoked_versions=[])
    log.list_versions = lambda versions, *_: list(versions)
    log.read_entry = AsyncMock(side_effect=lambda version: ENTRIES[version - 1])
    ownership = Mock(claim_record=records[0], observe_record=Mock(return_value=None))
    archiver = LogArchiver(log, ControlStorage(bucket, 1), ownership, records[0].cluster_id)
    archiver._last = records[-1]
    return archiver, log


@pytest.mark.parametrize(
    "method", ["import_log", "synchronize_log", "verify_records", "import_revocations"]
)
async def test_owner_neither_changes_nor_trusts_another_archive_at_its_url(tmp_path, method):
    bucket = Bucket((directory := tmp_path / "archive").as_uri())
    archiver, log = create_owner(bucket, create_archive(bucket, "old", 2))
    directory.rename(tmp_path / "moved")
    create_archive(bucket, "new", 0)
    write_revocation(bucket, 1)

    with pytest.raises(ConfigurationError, match="no registration of cluster_id=old"):
        await getattr(archiver, method)()

    assert ArchivedLog(bucket).list_numbers() == [1]
    log.learn_revocations.assert_not_called()
    directory.rename(tmp_path / "other")
    (tmp_path / "moved").rename(directory)
    await archiver.synchronize_log()
    assert archiver.archived_version == 3


async def test_owner_continues_after_the_loss_of_its_registration(tmp_path):
    bucket = Bucket(tmp_path.as_uri())
    archiver, _ = create_owner(bucket, create_archive(bucket, "old", 2))
    bucket.remove_objects("clusters", ["old"])
    await archiver.synchronize_log()
    assert archiver.archived_version == 3
