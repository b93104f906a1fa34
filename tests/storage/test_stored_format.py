"""An archive of format 1 must open in every later release. Never regenerate the fixture."""

import tarfile
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from weightcast.archive.fetch import fetch_version
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.errors import ConfigurationError
from weightcast.format.digest import DIGEST_SIZE

FIXTURE_PATH = Path(__file__).parent / "fixtures/archive-format-1.tar.xz"


def create_weights(version):
    words = np.arange(4096, dtype=np.uint16)
    words[:version] += 1
    return {"w": words}


@pytest.mark.parametrize("version", [1, 32, 33, 34])
async def test_uploads_deltas_and_a_full_copy_are_read(tmp_path, version):
    with tarfile.open(FIXTURE_PATH) as fixture:
        fixture.extractall(directory := tmp_path / "storage", filter="data")
    if version >= 33:  # These need only the full copy.
        min(directory.glob("*/indexes/*")).unlink()
    entry, _ = await fetch_version(
        None, version, tmp_path / "files", archive_url=directory.as_uri()
    )
    assert entry.metadata == {"step": version}
    actual = safetensors.numpy.load_file(tmp_path / "files/model.safetensors")
    np.testing.assert_equal(actual, create_weights(version))


def read_format_version(bucket, number):
    content = bucket.read_object(f"log/{number:012d}")
    return msgspec.msgpack.decode(content[DIGEST_SIZE:])["format_version"]


def test_log_continues_from_format_1_and_refuses_a_later_format(tmp_path):
    with tarfile.open(FIXTURE_PATH) as fixture:
        fixture.extractall(tmp_path, filter="data")
    log = ArchivedLog(bucket := Bucket(tmp_path.as_uri()))
    last = log.find_last_record()
    record = LogRecord(last.number + 1, last.cluster_id, 35, replace(last.entry, version=35))
    assert log.append_record(record) == record
    assert read_format_version(bucket, record.number) == 2
    assert len(log.read_entries(range(1, 36))) == 35
    log.restore_record(replace(record, format_version=3))
    with pytest.raises(ConfigurationError, match="format_version=3; this release reads 1 to 2"):
        log.find_last_record()


def test_earlier_release_can_read_the_claim_that_fences_it(tmp_path):
    (bucket := Bucket(tmp_path.as_uri())).create_directory()
    claim = LogRecord(1, "cluster", 0, None)
    assert ArchivedLog(bucket).append_record(claim) == claim
    assert read_format_version(bucket, 1) == 1
