"""A segment's parity corrects a changed byte for which no other source exists."""

import numpy as np
import pytest

from tests.storage.test_object_archive import archive_url, on_each_storage  # noqa: F401
from tests.support.archive import Archive
from tests.support.cluster import wait_until
from tests.support.storage import call_origin
from tests.support.weights import generate_bf16_words
from weightcast.archive.messages import ArchiveState, ReadArchiveState
from weightcast.archive.objects import packs
from weightcast.archive.objects.catalog import _StoredIndex
from weightcast.archive.objects.parity import (
    append_parity,
    compute_parity,
    correct_payload,
    correct_segment,
)
from weightcast.archive.pack import ChunkRecord
from weightcast.config import MIB
from weightcast.errors import VersionUnavailableError
from weightcast.format.digest import hash_chunk


@on_each_storage
def test_a_dense_version_that_no_host_holds_outlasts_a_changed_byte(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense(2)
    archive.damage_object(min(archive.list_objects("segments", 1)), "corrupt")
    result = archive.cluster.run_command("fetch", "1", str(archive.directory / "output"))
    assert result.returncode == 0, result.stderr
    archive.assert_fetchable()


@on_each_storage
def test_a_segment_without_parity_is_read_until_it_is_damaged(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.kill_cluster()
    (index_name,) = archive.list_objects("indexes")
    index = _StoredIndex(index_name, archive.bucket.read_object(index_name))
    content = archive.bucket.read_object(name := min(archive.list_objects("segments")))
    archive.bucket.write_object(name, [content[: index.read_summary().payload_bytes]])
    archive.is_fetch_direct = True
    Archive.assert_fetchable(archive)
    archive.damage_object(name, "corrupt")
    with pytest.raises(VersionUnavailableError, match="differs from its digest"):
        archive.fetch(1)


@on_each_storage
def test_the_scrub_rewrites_a_segment_after_each_changed_byte(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.publish_sparse()
    archive.restart_with_scrub_interval(0.1)
    for version in (1, 2, 1):
        expected = archive.bucket.read_object(
            name := min(archive.list_objects("segments", version))
        )
        archive.damage_object(name, "corrupt")
        wait_until(
            lambda name=name, expected=expected: archive.bucket.read_object(name) == expected
        )
    archive.assert_fetchable()


def test_used_bytes_exclude_parity_that_a_segment_lacks(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish_dense()
    archive.origins[0].terminate()
    (index_name,) = archive.list_objects("indexes")
    index = _StoredIndex(index_name, archive.bucket.read_object(index_name))
    content = archive.bucket.read_object(name := min(archive.list_objects("segments")))
    archive.bucket.write_object(name, [content[: index.read_summary().payload_bytes]])
    archive.origins[0].start()
    archive.wait_for_origins()
    state = call_origin(archive, 0, ReadArchiveState(), ArchiveState)
    assert state.used_bytes == index.read_summary().payload_bytes + index.size


def test_a_segment_is_corrected_only_if_every_used_payload_is():
    payloads = [np.random.default_rng(seed).bytes(1024) for seed in range(2)]
    records = [ChunkRecord(1024 * i, 1024, 0, hash_chunk(item)) for i, item in enumerate(payloads)]
    damaged = bytearray(expected := b"".join(append_parity(payloads)))
    for offset in (0, len(damaged) - 1):  # The first payload, and the second one's parity.
        damaged[offset] ^= 1
    assert correct_segment(bytes(damaged), records, records) == expected
    assert correct_segment(bytes(damaged[:-1]), records, records) is None
    damaged[1024:2048] = bytes(1024)
    assert correct_segment(bytes(damaged), records, records) is None
    assert correct_segment(bytes(damaged), records[:1], records) == payloads[0] + damaged[1024:]


def test_deltas_and_full_copies_are_corrected_without_a_cluster(start_archive):
    archive = start_archive(origin_count=1)
    archive.publish({"w": generate_bf16_words(20 * MIB)})  # Several segments.
    archive.publish_sparse()
    session = archive.publisher._session
    session._storage.start_full_copy(session._bases.base)
    archive.publish_sparse(2)
    archive.kill_cluster()
    first_name, *_ = packs.parse_pack_names(archive.bucket.list_objects("indexes"))
    packs.remove_pack(archive.bucket, first_name)
    for name in archive.list_objects("segments"):
        if not name.endswith(".index"):
            archive.damage_object(name, "corrupt")
    archive.is_fetch_direct = True
    Archive.assert_fetchable(archive, 2, 4)


@pytest.mark.parametrize("length", [1, 127, 128, 129, 1000])
def test_each_changed_byte_is_corrected(length):
    payload = np.random.default_rng(length).bytes(length)
    parity, digest = compute_parity(payload).data, hash_chunk(payload)
    for offset in range(length):
        damaged = bytearray(payload)
        damaged[offset] ^= 0x5A
        assert correct_payload(memoryview(damaged), parity, digest) == payload


def test_other_damage_gives_no_payload():
    payload = np.random.default_rng(0).bytes(1024)
    parity, digest = compute_parity(payload).data, hash_chunk(payload)
    assert correct_payload(memoryview(bytes(9) + payload[9:]), parity, digest) is None
    for wrong_parity in (b"", bytes(parity[1:]), bytes(len(parity))):
        damaged = memoryview(bytes(1) + payload[1:])
        assert correct_payload(damaged, memoryview(wrong_parity), digest) is None
