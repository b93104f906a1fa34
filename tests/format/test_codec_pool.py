import contextlib
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.cluster import wait_until
from tests.support.weights import create_version_data, generate_bf16_words, perturb_words
from weightcast.codec.chunk_encoder import encode_chunk
from weightcast.config import MIB
from weightcast.format import codec_pool
from weightcast.format.digest import hash_chunk

PROCESS_COUNT = 3


@pytest.fixture
def pool(monkeypatch):
    monkeypatch.setattr(codec_pool, "REPLY_TIMEOUT_SECONDS", 2)
    with contextlib.closing(codec_pool.EncoderPool()) as pool:
        pool.start_processes(PROCESS_COUNT)
        wait_until(lambda: pool.count_ready_processes() == PROCESS_COUNT)
        yield pool
    assert all(parent.poll() == 0 for parent in pool._parent_processes)  # After their children.


@pytest.fixture
def versions():
    """A base, its successor, and a target. The last of three chunks is dense."""
    base_words = generate_bf16_words(5 * MIB + 1)
    words = perturb_words(base_words, 0.01)
    words[4 * MIB :] = generate_bf16_words(MIB + 1, seed=9)
    contents = (base_words.tobytes(), words.tobytes(), bytes(words.nbytes))
    return [create_version_data({"w": content}, 4 * MIB) for content in contents]


def get_pid(pool, process_index):
    return pool._processes[process_index].channels[0].pid


def get_process_state(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    return None


def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: get_process_state(pid) == "T")


def test_pool_without_processes_declines(versions):
    base, source, target = versions
    assert codec_pool.EncoderPool().encode_chunk(source, 0, base) is None
    assert codec_pool.EncoderPool().rebuild_chunk(b"", target, 0, base) is None


def test_encoding_agrees_with_the_thread_when_processes_die_or_hang(pool, versions):
    base, source, _ = versions
    os.kill(get_pid(pool, 0), signal.SIGKILL)
    pause_process(get_pid(pool, 1))
    for index in range(3):
        chunk = pool.encode_chunk(source, index, base)
        assert chunk == encode_chunk(source, index, base, compress=False)
        assert source.get_chunk_digest(index) == hash_chunk(source.get_chunk(index))
    assert pool.count_ready_processes() == 1

    pool.start_processes(PROCESS_COUNT)

    wait_until(lambda: pool.count_ready_processes() == PROCESS_COUNT)
    assert all(pool.hash_chunk(source, index) for index in range(3))


def test_error_in_a_process_is_printed_and_sys_path_may_hold_paths(versions, monkeypatch, capfd):
    monkeypatch.setattr(sys, "path", [Path(), *sys.path])
    with contextlib.closing(codec_pool.EncoderPool()) as pool:
        pool.start_processes(1)
        wait_until(pool.count_ready_processes)
        os.ftruncate(versions[0].files[0].descriptor, 0)
        assert pool.hash_chunk(versions[0], 0) is None
    assert "cannot mmap an empty file" in capfd.readouterr().err


def test_malformed_delta_is_declined_and_the_process_stays_usable(pool, versions):
    base, source, target = versions
    payload = encode_chunk(source, 1, base, compress=False).payload
    assert pool.rebuild_chunk(payload[:-1], target, 1, base) is None
    assert pool.rebuild_chunk(payload, target, 1, base) == hash_chunk(source.get_chunk(1))
    assert bytes(target.get_chunk(1)) == bytes(source.get_chunk(1))


def test_hashing_agrees_with_the_thread(pool, versions):
    data = versions[0]
    for index in range(3):
        assert pool.hash_chunk(data, index) == hash_chunk(data.get_chunk(index))


def test_hung_process_cannot_write_after_its_timeout(pool, versions):
    base, source, target = versions
    pause_process(pid := get_pid(pool, 0))
    payload = encode_chunk(source, 0, base, compress=False).payload
    assert pool.rebuild_chunk(payload, target, 0, base) is None
    wait_until(lambda: get_process_state(pid) in (None, "Z"))
    assert bytes(target.get_chunk(0)) == bytes(4 * MIB)


def test_concurrent_requests_to_one_process_get_their_own_replies(pool, versions):
    requests = versions * 20
    with ThreadPoolExecutor(5) as executor:
        digests = list(executor.map(lambda data: pool.hash_chunk(data, 0), requests))
    assert digests == [hash_chunk(data.get_chunk(0)) for data in requests]


def test_hung_process_fails_every_queued_request(pool, versions):
    base, source, target = versions
    pause_process(pid := get_pid(pool, 0))
    payloads = [encode_chunk(source, 0, base, compress=False).payload] * 3
    with ThreadPoolExecutor(3) as executor:
        digests = list(
            executor.map(lambda item: pool.rebuild_chunk(item, target, 0, base), payloads)
        )
    assert digests == [None] * 3
    wait_until(lambda: get_process_state(pid) in (None, "Z"))
    assert bytes(target.get_chunk(0)) == bytes(4 * MIB)


def test_closing_a_file_unmaps_it_in_the_processes(pool, versions):
    base, source, _ = versions
    pool.encode_chunk(source, 0, base)
    maps_path = Path(f"/proc/{get_pid(pool, 0)}/maps")
    assert maps_path.read_text().count("memfd:weightcast") == 2
    source.files[0].close()
    assert maps_path.read_text().count("memfd:weightcast") == 1
