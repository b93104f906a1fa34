"""Archives of earlier formats must open in every later release. Never regenerate the fixtures."""

import asyncio
import tarfile
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

import weightcast
from weightcast.archive.fetch import fetch_version
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import (
    ArchivedLog,
    Claim,
    Generation,
    LogRecord,
    PredecessorState,
)
from weightcast.config import ClusterConfig
from weightcast.errors import ConfigurationError
from weightcast.format.digest import DIGEST_SIZE
from weightcast.log.client import LogClient
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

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
        ClusterConfig(()), version, tmp_path / "files", archive_url=directory.as_uri()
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
    assert read_format_version(bucket, record.number) == 3
    assert len(log.read_entries(range(1, 36))) == 35
    log.restore_record(replace(record, format_version=4))
    with pytest.raises(ConfigurationError, match="format_version=4; this release reads 1 to 3"):
        log.find_last_record()


def test_earlier_release_can_read_the_claim_that_fences_it(tmp_path):
    (bucket := Bucket(tmp_path.as_uri())).create_directory()
    claim = LogRecord(1, "cluster", 0, None)
    assert ArchivedLog(bucket).append_record(claim) == claim
    stored = msgspec.msgpack.decode(bucket.read_object("log/000000000001")[DIGEST_SIZE:])
    assert stored["format_version"] == 1 and stored["cluster_id"] != "cluster"


def create_claim_record(number, predecessor_id):
    claim = Claim(("origin",), PredecessorState.UNKNOWN, predecessor_id, False, 60.0, 900.0, 0)
    return LogRecord(number, "cluster", 0, None, Generation(number, "origin"), claim)


@pytest.mark.parametrize(
    ("number", "predecessor_id", "expected_format_version"),
    [(1, None, 3), (7, "1-origin", 3), (7, None, 1)],
    ids=["empty_archive", "after_generation", "after_earlier_format"],
)
def test_earlier_release_can_read_only_a_claim_that_may_have_to_fence_it(
    tmp_path, number, predecessor_id, expected_format_version
):
    """Its `init` refuses an archive whose last record has format 3, and takes over any other."""
    (bucket := Bucket(tmp_path.as_uri())).create_directory()
    record = create_claim_record(number, predecessor_id)
    assert ArchivedLog(bucket).append_record(record) == record
    assert read_format_version(bucket, number) == expected_format_version


@pytest.mark.parametrize(
    ("format_version", "head_version", "revoked_versions"), [(1, 34, []), (2, 5, [2])]
)
def test_new_cluster_continues_an_earlier_format(
    start_cluster, tmp_path, format_version, head_version, revoked_versions
):
    with tarfile.open(FIXTURE_PATH.with_name(f"archive-format-{format_version}.tar.xz")) as fixture:
        fixture.extractall(directory := tmp_path / "storage", filter="data")
    cluster = start_cluster(
        origin_count=1,
        agent_count=0,
        gateway_count=0,
        archive_url=directory.as_uri(),
        init_arguments=["--lease-seconds=1"],
    )
    with weightcast.Publisher() as publisher:
        version = publisher.publish(create_weights(head_version + 1)).version
    assert version == head_version + 1
    entries = weightcast.find_versions()
    assert [entry.metadata for entry in entries[:-1]] == [{"step": v} for v in range(1, version)]
    assert asyncio.run(read_revoked_versions(cluster.config)) == set(revoked_versions)
    for item in range(1, version + 1):
        for url in (None, directory.as_uri()):
            path = tmp_path / "files"
            asyncio.run(fetch_version(cluster.config, item, path, archive_url=url, overwrite=True))
            actual = safetensors.numpy.load_file(path / "model.safetensors")
            np.testing.assert_equal(actual, create_weights(item))


async def read_revoked_versions(config):
    async with OriginConnections(config, Role.FLEET) as origins:
        return await LogClient(origins).read_revoked_versions()
