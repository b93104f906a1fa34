"""The proof of each payload, with numpy and with the kernels."""

import msgspec
import numpy
import pytest
from xxhash import xxh3_128_digest

from tests.support.forgery import create_checksum_collision
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.codec import chunk_encoder, delta_encoder
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.config import MIB
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.linear_checksum import compute_linear_checksum
from weightcast.format.manifest import ChunkRange, Extent
from weightcast.kernels.interface import Kernels
from weightcast.kernels.loader import get_kernels
from weightcast.publisher import window_encoder
from weightcast.publisher.file_pool import FilePool
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.window_encoder import WindowEncoder
from weightcast.tensors.input_files import InputFiles
from weightcast.tensors.source import MemorySegment, SegmentSlice, Source, SourceFile, WordChanges

BASE_WORDS = generate_bf16_words(3 * MIB // 2 - 3)
WORDS = perturb_words(BASE_WORDS, 0.01)
WORDS[MIB // 2 : MIB] = generate_bf16_words(MIB // 2, seed=9)
BASE, CONTENT = BASE_WORDS.tobytes(), WORDS.tobytes()
SPARSE_ENCODINGS = [Encoding.DELTA, Encoding.RAW, Encoding.DELTA]
JOB_KINDS = ["separate base", "in place", "moved base"]

pytestmark = pytest.mark.usefixtures("each_implementation")


WINDOW = ChunkRange(0, 0, len(BASE))


class StagedSegment(MemorySegment):
    get_view = None


def create_snapshot(content, pool, chunk_size, source_class=Source, **manifest_fields):
    """One part is in the caller's memory, and one is staged."""
    staged_part = SegmentSlice(StagedSegment.from_buffer(content), 1001, len(content) - 1001)
    file = SourceFile("w", [MemorySegment.from_buffer(content[:1001]), staged_part])
    snapshot = Snapshot(source_class([file]), InputFiles(), pool)
    manifest = snapshot.data.manifest
    snapshot.set_manifest(
        msgspec.structs.replace(manifest, chunk_size=chunk_size, **manifest_fields)
    )
    return snapshot


def encode_snapshot(snapshot, base, *, compress=False, hashes_leaves=True):
    encoder = WindowEncoder(snapshot, snapshot.data.manifest, base)
    chunks = encoder.compare_window(WINDOW, may_be_dense=compress, hashes_leaves=hashes_leaves)
    return encoder.encode_window(chunks, compress=compress), encoder.rejected_ranges


def run_job(
    kind, *, base_chunk_size=MIB, held_base=BASE, rejected_offsets=None, fields=(), **options
):
    """Check the results against the true base, and return them. Chunks are 1 MiB."""
    snapshot = create_snapshot(BASE, pool := FilePool(), base_chunk_size)
    snapshot.allocate_files()
    for index, result in enumerate(encode_snapshot(snapshot, None)[0]):
        snapshot.data.table.set_row(index, result.row)
    base = snapshot.convert_to_base("")
    base.data.files[0].view[:] = held_base
    extents = (Extent(0, 0, len(BASE), 0, 0),) if kind == "moved base" else None
    fields = {"base_extents": extents, "is_sparse": True, **dict(fields)}
    snapshot = create_snapshot(CONTENT, pool, MIB, **fields)
    snapshot.allocate_files(base if kind == "in place" else None)
    results, rejected_ranges = encode_snapshot(snapshot, base, **options)
    assert bytes(snapshot.data.files[0].view) == CONTENT
    assert bytes(base.data.files[0].view) == (CONTENT if kind == "in place" else held_base)
    assert rejected_offsets in (None, sorted(item.offset for item in rejected_ranges))
    for (_, offset, length), checksum in snapshot.linear_checksums.items():
        assert checksum == compute_linear_checksum(CONTENT[offset:][:length])
    for start, (row, encoding, payload) in zip(range(0, len(BASE), MIB), results, strict=True):
        expected, output = CONTENT[start : start + MIB], bytearray(BASE[start : start + MIB])
        payload = expected if encoding is Encoding.RAW else payload
        decode_payload(EncodedChunk(encoding, payload), memoryview(output))
        assert output == expected
        assert row == ChunkRow(hash_chunk(expected), xxh3_128_digest(expected), hash_chunk(payload))
    return results


def list_encodings(results):
    return [result.encoding for result in results]


@pytest.mark.parametrize("kind", JOB_KINDS)
def test_every_kind_of_job_gives_payloads_that_decode(kind):
    for base_chunk_size in (MIB // 4, MIB, 4 * MIB):
        for hashes_leaves in (False, True):
            options = {"base_chunk_size": base_chunk_size, "hashes_leaves": hashes_leaves}
            assert list_encodings(run_job(kind, rejected_offsets=[], **options)) == SPARSE_ENCODINGS
    assert run_job(kind, compress=True)[1].encoding is Encoding.COMPRESSED


@pytest.mark.parametrize("kind", ["separate base", "in place"])
@pytest.mark.parametrize("base_chunk_size", [MIB // 4, MIB, 4 * MIB])
def test_corrupt_base_gives_no_delta(kind, base_chunk_size):
    held_base = BASE
    for offset in (100, len(BASE) - 100):
        held_base = held_base[:offset] + bytes([BASE[offset] ^ 1]) + held_base[offset + 1 :]
    results = run_job(
        kind, held_base=held_base, base_chunk_size=base_chunk_size, rejected_offsets=[0, 2 * MIB]
    )
    assert list_encodings(results) == [Encoding.RAW] * 3


@pytest.mark.parametrize("kind", JOB_KINDS)
@pytest.mark.parametrize("offset", [0, 3, 20, 1000, -1])
def test_corrupt_delta_is_sent_raw(monkeypatch, kind, offset):
    def encode_corrupt_changes(*arguments):
        (corrupt_payload := bytearray(encode_changes(*arguments)))[offset] ^= 0x55
        return bytes(corrupt_payload)

    encode_changes = delta_encoder.encode_changes
    monkeypatch.setattr(delta_encoder, "encode_changes", encode_corrupt_changes)
    assert list_encodings(run_job(kind)) == [Encoding.RAW] * 3


@pytest.mark.parametrize("kind", JOB_KINDS)
def test_wrong_compressed_payload_is_sent_raw(monkeypatch, kind):
    def encode_other_values(values, plane_count):
        return encode_planes(numpy.roll(values, 1), plane_count)

    encode_planes = chunk_encoder.encode_planes
    monkeypatch.setattr(chunk_encoder, "encode_planes", encode_other_values)
    assert list_encodings(run_job(kind, compress=True)) == SPARSE_ENCODINGS


@pytest.mark.parametrize("is_sparse", [False, True])
def test_dense_chunk_is_not_scanned(monkeypatch, is_sparse):
    def record_scan(kernels, parts, *arguments, **options):
        scanned_contents.append(b"".join(parts))
        return scan_chunk(kernels, parts, *arguments, **options)

    scanned_contents, scan_chunk = [], Kernels.scan_chunk
    monkeypatch.setattr(Kernels, "scan_chunk", record_scan)
    assert list_encodings(run_job("in place", fields={"is_sparse": is_sparse})) == SPARSE_ENCODINGS
    assert scanned_contents == ([CONTENT[:MIB]] if get_kernels() else [])


@pytest.mark.parametrize("each_implementation", ["kernels"], indirect=True)
@pytest.mark.parametrize("base_chunk_size", [MIB // 4, 4 * MIB])
@pytest.mark.parametrize("is_base_damaged", [False, True])
def test_delta_from_raw_chunks_is_proved_without_hashing_them_again(
    monkeypatch, base_chunk_size, is_base_damaged
):
    def encode_words(words, chunk_size, base):
        snapshot = create_snapshot(words.tobytes(), pool, chunk_size, is_sparse=bool(base))
        snapshot.allocate_files(base)
        encoder = WindowEncoder(snapshot, snapshot.data.manifest, base)
        chunks = encoder.compare_window(window, may_be_dense=False, hashes_leaves=False)
        return snapshot, encoder.encode_window(chunks, compress=False)

    base_words, pool, window = generate_bf16_words(3 * MIB), FilePool(), ChunkRange(0, 0, 6 * MIB)
    base = encode_words(base_words, base_chunk_size, None)[0].convert_to_base("")
    assert base.linear_checksums == {
        item: compute_linear_checksum(base.data.get_range(item))
        for item in window.split_range(4 * MIB)
    }
    base.data.files[0].view[100] ^= is_base_damaged
    monkeypatch.delattr(window_encoder, "hash_and_sum_chunk")
    results = encode_words(perturb_words(base_words, 0.01), 4 * MIB, base)[1]
    first_encoding = Encoding.RAW if is_base_damaged else Encoding.DELTA
    assert list_encodings(results) == [first_encoding, Encoding.DELTA]


@pytest.mark.parametrize("fault", [None, "lost change", "stale base", "corrupt copy"])
def test_changes_from_a_device_are_used_only_if_they_give_its_checksum(fault):
    class DeviceSource(Source):
        def read_changes(self, byte_range):
            _, offset, length = byte_range
            if offset:
                return None
            old_words = perturb_words(BASE_WORDS, 0.1) if fault == "stale base" else BASE_WORDS
            differences = (WORDS - old_words)[: length // 2]
            indexes = numpy.flatnonzero(differences)[fault == "lost change" :]
            checksum = compute_linear_checksum(CONTENT[:length])
            return WordChanges(indexes, differences[indexes], checksum)

    is_corrupt = fault == "corrupt copy"
    held_base = bytes([BASE[0] ^ is_corrupt]) + BASE[1:]
    results = run_job("in place", held_base=held_base, fields={"source_class": DeviceSource})
    assert results[0].encoding is (Encoding.RAW if is_corrupt else Encoding.DELTA)


@pytest.mark.parametrize("kind", ["separate base", "in place"])
@pytest.mark.parametrize("base_chunk_size", [MIB // 4, MIB])
def test_corrupt_base_that_keeps_its_checksum_gives_no_delta(kind, base_chunk_size):
    held_base = bytes(create_checksum_collision(BASE[:base_chunk_size])) + BASE[base_chunk_size:]
    results = run_job(
        kind, held_base=held_base, base_chunk_size=base_chunk_size, rejected_offsets=[0]
    )
    assert list_encodings(results) == [Encoding.RAW, Encoding.RAW, Encoding.DELTA]
