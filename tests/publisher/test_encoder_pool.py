"""The proof of each payload, in a thread and in encoder processes that may fail."""

import contextlib
import mmap
import os
import signal
import sys
from pathlib import Path

import numpy
import pytest
from xxhash import xxh3_128_digest

from tests.support.cluster import wait_until
from tests.support.weights import create_version_data, generate_bf16_words, perturb_words
from weightcast.codec import chunk_encoder, delta_encoder
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.config import MIB
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.publisher import encoder_pool
from weightcast.publisher.window_encoder import Staged, WindowJob

BASE_WORDS = generate_bf16_words(3 * MIB // 2 - 3)
WORDS = perturb_words(BASE_WORDS, 0.01)
WORDS[MIB // 2 : MIB] = generate_bf16_words(MIB // 2, seed=9)
BASE, CONTENT = BASE_WORDS.tobytes(), WORDS.tobytes()
SPARSE_ENCODINGS = [Encoding.DELTA, Encoding.RAW, Encoding.DELTA]


@pytest.fixture
def pool():
    with contextlib.closing(encoder_pool.EncoderPool()) as pool:
        yield pool
    assert all(parent.poll() == 0 for parent in pool._parent_processes)  # After their children.


def run_job(pool, staged, *, compress=False, base_chunk_size=MIB, held_base=BASE):
    """Check the results against the true base, and return them. Chunks are 1 MiB."""
    checksums = tuple(
        xxh3_128_digest(BASE[start : start + base_chunk_size])
        for start in range(0, len(BASE), base_chunk_size)
    )
    base_fields = () if staged is Staged.BASE else (base_chunk_size, checksums)
    content_file, base_file = create_version_data({"a": CONTENT, "b": held_base}).files
    staged_bytes, files = {
        Staged.NOTHING: (b"", [content_file, base_file]),
        Staged.CONTENT: (CONTENT, [base_file]),
        Staged.BASE: (held_base, [content_file]),
    }[staged]

    def stage(staging):
        staging[: len(staged_bytes)] = staged_bytes

    job = WindowJob(0, len(CONTENT), MIB, compress, staged, *base_fields)
    results = pool.run_job(job, stage, files)
    assert bytes(base_file.view) == (CONTENT if staged is Staged.CONTENT else held_base)
    for start, (row, encoding, payload, _) in zip(range(0, len(BASE), MIB), results, strict=True):
        expected, output = CONTENT[start : start + MIB], bytearray(BASE[start : start + MIB])
        payload = expected if encoding is Encoding.RAW else payload
        decode_payload(EncodedChunk(encoding, payload), memoryview(output))
        assert output == expected
        assert row == ChunkRow(hash_chunk(expected), xxh3_128_digest(expected), hash_chunk(payload))
    return results


def list_encodings(results):
    return [result.encoding for result in results]


def get_process_state(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    return None


@pytest.mark.parametrize("process_count", [0, 1])
def test_every_kind_of_job_gives_payloads_that_decode(pool, process_count):
    pool.start_processes(process_count)
    for staged in Staged:
        for base_chunk_size in (MIB // 4, MIB, 4 * MIB):
            results = run_job(pool, staged, base_chunk_size=base_chunk_size)
            assert list_encodings(results) == SPARSE_ENCODINGS
        assert run_job(pool, staged, compress=True)[1].encoding is Encoding.COMPRESSED
    assert all(process.pid for process in pool._idle_processes)
    assert len(pool._idle_processes) == process_count


@pytest.mark.parametrize("process_count", [0, 1])
@pytest.mark.parametrize("staged", [Staged.NOTHING, Staged.CONTENT])
def test_corrupt_base_gives_no_delta(pool, process_count, staged):
    pool.start_processes(process_count)
    held_base = BASE[:-100] + bytes([BASE[-100] ^ 1]) + BASE[-99:]
    results = run_job(pool, staged, held_base=held_base)
    assert list_encodings(results) == [Encoding.RAW] * 3
    assert [result.is_rejected for result in results] == [True, False, True]


@pytest.mark.parametrize("staged", Staged)
@pytest.mark.parametrize("offset", [0, 3, 20, 1000, -1])
def test_corrupt_delta_is_sent_raw(pool, monkeypatch, staged, offset):
    def encode_corrupt_delta(*arguments, **options):
        if (payload := encode_delta(*arguments, **options)) is None:
            return None
        (corrupt_payload := bytearray(payload))[offset] ^= 0x55
        return bytes(corrupt_payload)

    encode_delta = delta_encoder.encode_delta
    monkeypatch.setattr(delta_encoder, "encode_delta", encode_corrupt_delta)
    assert list_encodings(run_job(pool, staged)) == [Encoding.RAW] * 3


@pytest.mark.parametrize("staged", Staged)
def test_wrong_compressed_payload_is_sent_raw(pool, monkeypatch, staged):
    def encode_other_values(values, plane_count):
        return encode_planes(numpy.roll(values, 1), plane_count)

    encode_planes = chunk_encoder.encode_planes
    monkeypatch.setattr(chunk_encoder, "encode_planes", encode_other_values)
    assert list_encodings(run_job(pool, staged, compress=True)) == SPARSE_ENCODINGS


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_process_that_dies_or_hangs_is_ended_and_replaced(pool, signal_number):
    pool.start_processes(1)
    expected = run_job(pool, Staged.CONTENT)
    [process] = pool._idle_processes
    process._socket.settimeout(0.2)
    os.kill(process.pid, signal_number)
    wait_until(lambda: get_process_state(process.pid) in (None, "T"))
    assert run_job(pool, Staged.CONTENT) == expected
    assert not pool._idle_processes
    wait_until(lambda: get_process_state(process.pid) is None)  # It can no longer write the base.

    pool.start_processes(1)

    assert run_job(pool, Staged.CONTENT) == expected
    assert pool._idle_processes[0].pid not in (None, process.pid)


def test_thread_stages_a_window_outside_the_heap(pool):
    """Each of the learner's arenas would keep a window."""
    buffers, job = [], WindowJob(0, len(CONTENT), MIB, False, Staged.NOTHING)
    pool.run_job(job, buffers.append, create_version_data({"a": CONTENT}).files)
    assert isinstance(buffers[0].obj, mmap.mmap)


def test_process_keeps_no_mapping_of_a_version(pool):
    pool.start_processes(1)
    run_job(pool, Staged.NOTHING)
    mappings = Path(f"/proc/{pool._idle_processes[0].pid}/maps").read_text()
    assert "memfd:weightcast-staging" in mappings
    assert "memfd:weightcast " not in mappings


def test_error_in_a_process_is_printed_and_sys_path_may_hold_paths(pool, monkeypatch, capfd):
    monkeypatch.setattr(sys, "path", [Path(), *sys.path])
    pool.start_processes(1)
    job = WindowJob(0, MIB, MIB, False, Staged.NOTHING)
    files = create_version_data({"w": b"short"}).files
    assert pool._idle_processes[0].run_job(job, lambda staging: None, files) is None
    assert "greater than file size" in capfd.readouterr().err


def test_processes_that_were_never_used_end_with_the_pool(pool):
    pool.start_processes(3)
