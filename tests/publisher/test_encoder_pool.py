"""The proof of each payload, with numpy and with the kernels."""

import contextlib

import numpy
import pytest
from xxhash import xxh3_128_digest

from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.codec import chunk_encoder, delta_encoder
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.config import MIB
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.publisher.encoder_pool import EncoderPool
from weightcast.publisher.window_encoder import WindowJob

BASE_WORDS = generate_bf16_words(3 * MIB // 2 - 3)
WORDS = perturb_words(BASE_WORDS, 0.01)
WORDS[MIB // 2 : MIB] = generate_bf16_words(MIB // 2, seed=9)
BASE, CONTENT = BASE_WORDS.tobytes(), WORDS.tobytes()
SPARSE_ENCODINGS = [Encoding.DELTA, Encoding.RAW, Encoding.DELTA]
JOB_KINDS = ["separate base", "in place", "moved base"]

pytestmark = pytest.mark.usefixtures("each_implementation")


def list_source_views(start, staging):
    """Return one part from the caller's memory, and one that is staged."""
    content = memoryview(CONTENT)[start:][: len(staging)]
    staging[1001:] = content[1001:]
    return [content[:1001], staging[1001:]]


def run_job(kind, *, compress=False, base_chunk_size=MIB, held_base=BASE):
    """Check the results against the true base, and return them. Chunks are 1 MiB."""
    checksums = tuple(
        xxh3_128_digest(BASE[start : start + base_chunk_size])
        for start in range(0, len(BASE), base_chunk_size)
    )
    base_fields = () if kind == "moved base" else (base_chunk_size, checksums)
    base = memoryview(bytearray(held_base))
    if kind == "in place":
        job = WindowJob(0, base, MIB, compress, base, *base_fields, list_source_views)
    else:
        job = WindowJob(0, memoryview(CONTENT), MIB, compress, base, *base_fields)
    with contextlib.closing(EncoderPool()) as pool:
        results = pool.run_job(job)
    assert bytes(base) == (CONTENT if kind == "in place" else held_base)
    for start, (row, encoding, payload, *_) in zip(range(0, len(BASE), MIB), results, strict=True):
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
        assert list_encodings(run_job(kind, base_chunk_size=base_chunk_size)) == SPARSE_ENCODINGS
    assert run_job(kind, compress=True)[1].encoding is Encoding.COMPRESSED


@pytest.mark.parametrize("kind", ["separate base", "in place"])
@pytest.mark.parametrize("base_chunk_size", [MIB // 4, MIB, 4 * MIB])
def test_corrupt_base_gives_no_delta(kind, base_chunk_size):
    held_base = BASE
    for offset in (100, len(BASE) - 100):
        held_base = held_base[:offset] + bytes([BASE[offset] ^ 1]) + held_base[offset + 1 :]
    results = run_job(kind, held_base=held_base, base_chunk_size=base_chunk_size)
    assert list_encodings(results) == [Encoding.RAW] * 3
    assert [result.is_rejected for result in results] == [True, False, True]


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
