import itertools
import math
import random
import tracemalloc

import numpy
import pytest
import zstandard
from xxhash import xxh3_128_digest

from tests.support.weights import (
    create_version_data,
    encode_chunk,
    generate_bf16_words,
    perturb_words,
)
from weightcast.codec.chunk_decoder import decode_and_hash_chunk, decode_chunk
from weightcast.config import MIB
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import Extent


def transfer_file(content, base_content=None, *, compress=False, chunk_size=MIB, **fields):
    """Encode and decode every chunk, check the result, and return the encoded chunks."""
    source = create_version_data({"w": bytes(content)}, chunk_size, **fields)
    target = create_version_data({"w": b"\xa5" * len(bytes(content))}, chunk_size, **fields)
    base = None if base_content is None else create_version_data({"w": bytes(base_content)})
    chunks = [
        encode_chunk(source, index, base, compress=compress)
        for index in range(source.layout.chunk_count)
    ]
    for index, chunk in enumerate(chunks):
        assert len(chunk.payload) <= len(source.get_chunk(index))
        decode_chunk(chunk, target, index, base)
        assert bytes(target.get_chunk(index)) == bytes(source.get_chunk(index))
        numpy.frombuffer(target.get_chunk(index), numpy.uint8).fill(0xA5)
        hashes = decode_and_hash_chunk(chunk, target, index, base)
        assert hashes == compute_hashes(source.get_chunk(index))
    assert target.files[0].view == source.files[0].view
    return chunks


def compute_hashes(content):
    return hash_chunk(content), xxh3_128_digest(content)


def get_payload_size(chunks):
    return sum(len(chunk.payload) for chunk in chunks)


def get_encodings(chunks):
    return {chunk.encoding for chunk in chunks}


@pytest.mark.parametrize("fraction", [0.002, 0.01, 0.03, 0.15])
def test_sparse_delta_is_near_the_entropy(fraction):
    base = generate_bf16_words(2 * MIB)
    chunks = transfer_file(perturb_words(base, fraction), base, chunk_size=4 * MIB)
    entropy_bits = -(1 - fraction) * math.log2(1 - fraction) - fraction * math.log2(fraction / 2)
    assert get_encodings(chunks) == {Encoding.DELTA}
    assert get_payload_size(chunks) < 1.2 * entropy_bits * len(base) / 8


def test_unchanged_chunk_costs_a_few_bytes():
    words = generate_bf16_words(MIB)
    assert get_payload_size(transfer_file(words, words)) < 40


def test_dense_update_is_compressed_only_on_request():
    words, base = generate_bf16_words(MIB, seed=1), generate_bf16_words(MIB, seed=2)
    assert get_encodings(transfer_file(words, base)) == {Encoding.RAW}
    chunks = transfer_file(words, base, compress=True)
    assert get_encodings(chunks) == {Encoding.COMPRESSED}
    assert get_payload_size(chunks) < 0.7 * words.nbytes


def test_incompressible_content_stays_raw():
    content, base = random.Random(1).randbytes(MIB), random.Random(2).randbytes(MIB)
    assert get_encodings(transfer_file(content, base, compress=True)) == {Encoding.RAW}


def test_small_step_on_every_fp32_weight_is_a_dense_delta():
    generator = numpy.random.default_rng(0)
    base = generator.standard_normal(MIB // 2, numpy.float32) * 0.02
    values = base + generator.standard_normal(len(base), numpy.float32) * 1e-6
    chunks = transfer_file(values, base, compress=True)
    assert get_encodings(chunks) == {Encoding.DELTA}
    assert get_payload_size(chunks) < 0.5 * base.nbytes
    assert get_payload_size(transfer_file(values, compress=True)) < 0.87 * base.nbytes


@pytest.mark.parametrize("compress", [False, True])
@pytest.mark.parametrize("length", [1, 2, 3, 4, 5, 63, 4095, 4099, 70_001, MIB + 3])
def test_any_length_and_density_round_trips(length, compress):
    generator = numpy.random.default_rng(length)
    base = generator.integers(0, 16, length, numpy.uint8)
    for fraction in (0, 0.001, 0.1, 0.6, 1):
        content = base + (generator.random(length) < fraction).astype(numpy.uint8)
        content[-1] ^= 0x80
        transfer_file(content, base, compress=compress)
        transfer_file(content, compress=compress)


def test_changes_that_the_sample_misses_round_trip():
    base = generate_bf16_words(MIB // 2)
    words = numpy.random.default_rng(1).integers(0, 1 << 16, len(base), numpy.uint16)
    stride = (len(base) // 480 - 1) | 1
    words[::stride] = base[::stride]
    transfer_file(words, base)


@pytest.mark.parametrize("ranges", [[(0, 0.5)], [(0.4, 1)], [(0.1, 0.3), (0.55, 0.8)]])
@pytest.mark.parametrize("element_count", [2 * MIB, 333_333])
def test_replaced_range_costs_about_its_own_size(ranges, element_count):
    base = generate_bf16_words(element_count)
    words = perturb_words(base, 0.005)
    for start, end in ranges:
        replaced = words[int(start * element_count) : int(end * element_count)]
        replaced[:] = generate_bf16_words(len(replaced), seed=5)
    chunks = transfer_file(words, base, chunk_size=4 * MIB)
    replaced_fraction = sum(end - start for start, end in ranges)
    assert get_payload_size(chunks) < (replaced_fraction + 0.04) * words.nbytes


def test_gaps_longer_than_16_bits_round_trip():
    base = generate_bf16_words(8 * MIB)
    words = base.copy()
    words[[0, 70_000, len(words) - 1]] ^= 0x8000
    assert get_payload_size(transfer_file(words, base, chunk_size=16 * MIB)) < 100


@pytest.mark.parametrize("fraction", [0.15, 0.9, None], ids=["sparse", "dense", "compressed"])
def test_decoding_memory_does_not_grow_with_the_chunk(fraction):
    words = generate_bf16_words(8 * MIB)
    base = create_version_data({"w": words.tobytes()}, 16 * MIB)
    content = perturb_words(words, fraction or 0).tobytes()
    source, target = (create_version_data({"w": c}, 16 * MIB) for c in (content, bytes(16 * MIB)))
    chunk = encode_chunk(source, 0, base if fraction else None, compress=True)
    assert chunk.encoding == (Encoding.DELTA if fraction else Encoding.COMPRESSED)
    tracemalloc.start()
    try:
        assert decode_and_hash_chunk(chunk, target, 0, base) == compute_hashes(source.get_chunk(0))
        assert tracemalloc.get_traced_memory()[1] < 10 * MIB
    finally:
        tracemalloc.stop()


def test_truncated_frame_of_a_large_plane_is_rejected():
    target = create_version_data({"w": bytes(2 * MIB)}, 2 * MIB)
    parameters = zstandard.ZstdCompressionParameters(window_log=17)
    plane = bytes(random.Random(0).choices(range(16), k=MIB))
    frame = zstandard.ZstdCompressor(compression_params=parameters).compress(plane)[:-1000]
    payload = b"\x02" + 2 * (len(frame).to_bytes(4, "little") + frame)
    with pytest.raises(ChecksumMismatchError):
        decode_chunk(EncodedChunk(Encoding.COMPRESSED, payload), target, 0, None)


def test_concatenated_deltas_apply_as_a_chain_and_in_place():
    steps = [generate_bf16_words(100_001)]
    for seed, fraction in enumerate([0.01, 0.0, 0.9, 0.02]):
        steps.append(perturb_words(steps[-1], fraction, seed))
    versions = [create_version_data({"w": step.tobytes()}) for step in steps]
    chunks = [encode_chunk(versions[i + 1], 0, versions[i], compress=True) for i in range(4)]
    assert get_encodings(chunks) == {Encoding.DELTA}
    chain = EncodedChunk(Encoding.DELTA, b"".join(chunk.payload for chunk in chunks))
    decode_chunk(chain, versions[0], 0, versions[0])
    assert versions[0].files[0].view == steps[-1].tobytes()


@pytest.mark.parametrize("thread_count", [1, 2, 3, 8])
@pytest.mark.parametrize("chain_length", [1, 2])
def test_rebuild_by_block_patches_both_sides_of_each_boundary(
    thread_count, chain_length, monkeypatch
):
    monkeypatch.setattr("weightcast.codec.chunk_decoder.get_thread_count", lambda: thread_count)
    steps = [generate_bf16_words(MIB + 4000)]
    for _ in range(chain_length):
        steps.append(steps[-1].copy())
        for start in (0, 64 * 1024 - 1):
            steps[-1][start :: 64 * 1024] += 1
    versions = [create_version_data({"w": step.tobytes()}, 4 * MIB) for step in steps]
    payload = b"".join(
        encode_chunk(version, 0, base, compress=False).payload
        for base, version in itertools.pairwise(versions)
    )
    target = create_version_data({"w": bytes(steps[0].nbytes)}, 4 * MIB)
    hashes = decode_and_hash_chunk(EncodedChunk(Encoding.DELTA, payload), target, 0, versions[0])
    assert bytes(target.get_chunk(0)) == steps[-1].tobytes()
    assert hashes == compute_hashes(versions[-1].get_chunk(0))


def test_extents_compare_moved_bytes_with_their_old_offset():
    base = generate_bf16_words(MIB).tobytes()
    inserted = random.Random(0).randbytes(1000)
    content = base[:300_000] + inserted + base[300_000:]
    extents = (Extent(0, 0, 300_000, 0, 0), Extent(0, 301_000, len(base) - 300_000, 0, 300_000))
    assert get_payload_size(transfer_file(content, base, base_extents=extents)) < 1500


@pytest.mark.parametrize("extents", [None, (Extent(0, 0, 100, 0, 50),), (Extent(0, 0, 9, 7, 0),)])
def test_base_without_the_range_is_rejected(extents):
    target = create_version_data({"w": bytes(100)}, base_extents=extents)
    chunk = EncodedChunk(Encoding.DELTA, b"\x01" + bytes(13))
    with pytest.raises(ChecksumMismatchError, match="has no ChunkRange"):
        decode_chunk(chunk, target, 0, create_version_data({"w": bytes(64)}))
    with pytest.raises(ChecksumMismatchError, match="there is no base"):
        decode_chunk(chunk, target, 0, None)


@pytest.mark.parametrize(
    ("decode", "word_count"), [(decode_chunk, 10_001), (decode_and_hash_chunk, 10_000)]
)
def test_corrupt_payloads_raise_only_checksum_mismatch(decode, word_count):
    words = generate_bf16_words(word_count)
    base = create_version_data({"w": words.tobytes()})
    target = create_version_data({"w": bytes(words.nbytes)})
    chunks = [encode_chunk(base, 0, None, compress=compress) for compress in (False, True)]
    for fraction in (0.02, 0.9):
        source = create_version_data({"w": perturb_words(words, fraction).tobytes()})
        chunks.append(encode_chunk(source, 0, base, compress=True))
    generator = random.Random(0)
    rejected_count = 0
    for _ in range(6000):
        encoding, payload = generator.choice(chunks)
        corrupt = bytearray(payload)
        offset = generator.randrange(generator.choice([40, len(corrupt)]))
        replaced_length = generator.choice([0, 1, 1, 1, 4, len(corrupt)])
        corrupt[offset : offset + replaced_length] = generator.randbytes(generator.choice([1, 4]))
        if generator.random() < 0.1:
            encoding = generator.choice(list(Encoding))
        try:
            decode(EncodedChunk(encoding, bytes(corrupt)), target, 0, base)
        except ChecksumMismatchError:
            rejected_count += 1
    assert rejected_count > 3000


def test_decompression_bomb_allocates_nothing():
    target = create_version_data({"w": bytes(4096)})
    frame = zstandard.compress(bytes(64 * MIB))
    payload = b"\x02" + len(frame).to_bytes(4, "little") + frame
    tracemalloc.start()
    try:
        with pytest.raises(ChecksumMismatchError):
            decode_chunk(EncodedChunk(Encoding.COMPRESSED, payload), target, 0, None)
        assert tracemalloc.get_traced_memory()[1] < MIB
    finally:
        tracemalloc.stop()
