"""ContentStore as a source and as a sink, without a network."""

import random

import numpy
import pytest
from msgspec.structs import replace

from tests.support.forgery import create_checksum_collision
from tests.support.swarm import CHUNK_SIZE, Versions, assert_equal_content
from tests.support.weights import read_payload_bytes
from weightcast.codec import chunk_decoder
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.version_data import VersionData
from weightcast.store.content import ContentStore
from weightcast.store.deltas import PayloadCache

SIZE = 3 * CHUNK_SIZE + 123
INDEX = 2


@pytest.fixture
def versions():
    with Versions() as versions:
        yield versions


@pytest.fixture
def base(versions):
    return versions.create_upload(0, size=SIZE)


def read_chunk(store, index, base_update_id):
    header, payload = store.read_payload(index, base_update_id)
    payload = read_payload_bytes(payload)
    return header, memoryview(payload)


def write_chunk(sink, index, header, payload):
    sink.table.set_row(index, header.row)
    if not sink.write_payload(index, header, payload):
        sink.rebuild_chunk(index, header, payload)


def copy_chunks(source, sink):
    """Return the encoding of chunk INDEX."""
    for index in range(sink.data.layout.chunk_count):
        header, payload = read_chunk(source, index, sink.base_update_id)
        assert (header.digest, header.row) == (hash_chunk(payload), source.table.get_row(index))
        write_chunk(sink, index, header, payload)
    assert_equal_content(sink.data, source.data)
    return read_chunk(source, INDEX, sink.base_update_id)[0].encoding


def create_sink(versions, upload, base=None, cache=None):
    data = versions.allocate_data(upload.manifest)
    return ContentStore(data, base and base.data, cache or PayloadCache())


@pytest.mark.parametrize("changed_share", [0.0, 0.01, 0.2])
def test_delta_goes_only_to_a_holder_of_its_base(versions, base, changed_share):
    upload = versions.create_upload(1, base, changed_share=changed_share, compress=True)
    relay = create_sink(versions, upload, base)
    assert copy_chunks(upload, relay) is Encoding.DELTA
    assert copy_chunks(relay, create_sink(versions, upload, base)) is Encoding.DELTA
    assert copy_chunks(relay, create_sink(versions, upload)) is Encoding.RAW
    other_base = versions.create_upload(2, size=SIZE)
    assert copy_chunks(relay, create_sink(versions, upload, other_base)) is Encoding.RAW


def test_compressed_payload_is_relayed_until_it_is_freed(versions):
    upload, cache = versions.create_upload(1, size=SIZE, compress=True), PayloadCache()
    relay = create_sink(versions, upload, cache=cache)
    assert copy_chunks(upload, relay) is Encoding.COMPRESSED
    assert copy_chunks(relay, create_sink(versions, upload)) is Encoding.COMPRESSED
    cache.remove_compressed_payloads()
    assert copy_chunks(relay, create_sink(versions, upload)) is Encoding.RAW


def test_compressed_payload_that_is_not_relayed_is_verified_when_it_is_written(versions):
    upload = versions.create_upload(1, size=SIZE, compress=True)
    relay = create_sink(versions, upload)
    relay.relays_compressed_chunks = False
    header, other_payload = read_chunk(upload, INDEX, None)[0], read_chunk(upload, 1, None)[1]
    with pytest.raises(ChecksumMismatchError):
        relay.write_payload(INDEX, header._replace(digest=hash_chunk(other_payload)), other_payload)
    assert copy_chunks(upload, relay) is Encoding.COMPRESSED
    assert copy_chunks(relay, create_sink(versions, upload)) is Encoding.RAW


def test_deltas_of_successive_versions_form_a_chain(versions, base):
    cache, upload, relay = PayloadCache(), base, base
    for seed in range(1, 4):
        upload = versions.create_upload(seed, upload)
        copy_chunks(upload, relay := create_sink(versions, upload, relay, cache))
    assert copy_chunks(relay, create_sink(versions, upload, base)) is Encoding.DELTA


def test_base_can_be_patched_in_place(versions, base):
    upload = versions.create_upload(1, base)
    sink = ContentStore(VersionData(upload.manifest, base.data.files), base.data)
    assert copy_chunks(upload, sink) is Encoding.DELTA


def test_base_from_which_no_delta_leads_is_ignored(versions, base):
    def get_base_update_id(manifest, base_data, files=None):
        data = VersionData(manifest, files or upload.data.files)
        return ContentStore(data, base_data).base_update_id

    upload, other = versions.create_upload(1, base), versions.create_upload(2, size=SIZE)
    assert get_base_update_id(upload.manifest, other.data) == other.data.update_id
    assert get_base_update_id(other.manifest, base.data) is None
    assert get_base_update_id(upload.manifest, versions.create_upload(3, size=100).data) is None
    manifest = replace(upload.manifest, base_extents=())
    assert get_base_update_id(manifest, base.data) == base.data.update_id
    assert get_base_update_id(manifest, other.data) is None
    assert get_base_update_id(manifest, base.data, base.data.files) is None


def test_file_without_a_descriptor_is_sent_from_its_mapping(versions, base):
    base.data.files[2]._close_descriptor()
    assert copy_chunks(base, create_sink(versions, base)) is Encoding.RAW


def test_file_range_outlives_its_version(base):
    expected, (_, file_range) = bytes(base.data.get_chunk(INDEX)), base.read_payload(INDEX, None)
    base.data.files[2].close()
    assert read_payload_bytes(file_range) == expected


@pytest.mark.parametrize("changed_share", [0.0, 0.01])
@pytest.mark.parametrize("is_format_1", [False, True])
def test_delta_on_a_changed_base_fails_and_raw_content_replaces_it(
    versions, base, changed_share, is_format_1
):
    upload = versions.create_upload(1, base, changed_share=changed_share)
    if is_format_1:
        upload.table.set_row(INDEX, ChunkRow(upload.table.get_row(INDEX).digest))
    sink = create_sink(versions, upload, base)
    base.data.get_chunk(INDEX)[-1] ^= 1
    with pytest.raises(ChecksumMismatchError, match=f"index={INDEX} .*{base.data.update_id}"):
        write_chunk(sink, INDEX, *read_chunk(upload, INDEX, sink.base_update_id))
    write_chunk(sink, INDEX, *(raw_chunk := read_chunk(upload, INDEX, None)))
    assert read_chunk(sink, INDEX, sink.base_update_id) == raw_chunk


@pytest.mark.parametrize("changed_share", [0.0, 0.01])
def test_delta_on_a_changed_base_fails_although_the_checksum_matches(versions, base, changed_share):
    upload = versions.create_upload(1, base, changed_share=changed_share)
    sink, content = create_sink(versions, upload, base), upload.data.get_chunk(INDEX)
    base_words, words, colliding_words = (
        numpy.frombuffer(buffer, numpy.uint16)
        for buffer in (base.data.get_chunk(INDEX), content, create_checksum_collision(content))
    )
    base_words += colliding_words - words
    with pytest.raises(ChecksumMismatchError, match=f"index={INDEX} "):
        write_chunk(sink, INDEX, *read_chunk(upload, INDEX, sink.base_update_id))
    assert upload.table.get_row(INDEX).matches_checksum(sink.data.get_chunk(INDEX))


def test_fault_of_the_decompressor_fails_although_the_checksum_matches(versions, monkeypatch):
    upload = versions.create_upload(1, size=SIZE, compress=True)

    def write_collision(_, content):
        content[:] = create_checksum_collision(upload.data.get_chunk(INDEX))

    monkeypatch.setattr(chunk_decoder, "decode_payload", write_collision)
    with pytest.raises(ChecksumMismatchError, match=f"index={INDEX} "):
        write_chunk(create_sink(versions, upload), INDEX, *read_chunk(upload, INDEX, None))


@pytest.mark.parametrize("is_original", [False, True])
@pytest.mark.parametrize("changed_share", [0.0, 0.01, 3.0, None])
def test_mutated_payload_rebuilds_the_content_or_is_a_checksum_mismatch(
    versions, base, changed_share, is_original
):
    """Any other exception would let a peer end the agent. None selects a compressed payload."""
    delta_base = None if changed_share is None else base
    upload = versions.create_upload(1, delta_base, SIZE, changed_share, compress=True)
    sink, generator = create_sink(versions, upload, base), random.Random(1)
    header, original = read_chunk(upload, INDEX, sink.base_update_id)
    assert header.encoding is not Encoding.RAW
    for _ in range(400):
        payload = bytearray(original)
        offset = generator.randrange(min(len(payload), generator.choice([16, 64, CHUNK_SIZE])))
        end = generator.choice([offset, offset + 1, offset + 1, offset + 4, len(payload)])
        payload[offset:end] = generator.choice([b"\0", b"\xff" * 4, generator.randbytes(1)])
        digest = hash_chunk(payload)  # A peer can also claim that it is the publisher's payload.
        row = header.row._replace(payload_digest=digest) if is_original else header.row
        encoding = generator.choice([header.encoding, Encoding.DELTA, Encoding.COMPRESSED])
        try:
            forged_header = header._replace(encoding=encoding, digest=digest, row=row)
            write_chunk(sink, INDEX, forged_header, memoryview(payload))
        except ChecksumMismatchError:
            continue
        assert bytes(sink.data.get_chunk(INDEX)) == bytes(upload.data.get_chunk(INDEX))


def test_check_reports_only_changed_content_and_drops_a_corrupt_payload(versions, base):
    upload, indexes = versions.create_upload(1, base), []
    data = versions.allocate_data(upload.manifest)
    store = ContentStore(data, base.data, PayloadCache(), indexes.append)
    copy_chunks(upload, store)
    header, payload = read_chunk(upload, INDEX, store.base_update_id)
    store.check_chunk(INDEX)
    assert read_chunk(store, INDEX, store.base_update_id) == (header, payload)
    store.cache_payload(INDEX, header, payload[1:])
    store.check_chunk(INDEX)
    assert read_chunk(store, INDEX, store.base_update_id)[0].encoding is Encoding.RAW
    assert indexes == []
    data.get_chunk(INDEX)[5] ^= 1
    store.check_chunk(INDEX)
    assert indexes == [INDEX]
