import pytest
from weightcast.broadcast.payload_cache import MAX_CHAIN_LENGTH, MAX_UPDATE_COUNT, PayloadCache

from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest

CHUNK_COUNT = 3


def add_updates(cache: PayloadCache, versions: range, encoding: Encoding) -> None:
    """The update ID is the version as text, and every payload is the version as one byte."""
    files = (FileSpec("model.safetensors", CHUNK_COUNT * MIN_CHUNK_SIZE),)
    for version in versions:
        manifest = Manifest(str(version), files, MIN_CHUNK_SIZE, str(version - 1))
        for index in range(CHUNK_COUNT):
            chunk = EncodedChunk(encoding, bytes([version]))
            cache.add_chunk(manifest, index, chunk, manifest.base_update_id)


def find_payload(cache: PayloadCache, version: int, base_version: int) -> bytes | None:
    chunk = cache.find_chunk(str(version), CHUNK_COUNT - 1, str(base_version), MIN_CHUNK_SIZE)
    return None if chunk is None else bytes(chunk.payload)


@pytest.mark.parametrize("old_encoding", [Encoding.DELTA, Encoding.COMPRESSED])
@pytest.mark.parametrize("new_encoding", list(Encoding))
def test_payloads_of_old_updates_are_evicted_below_the_byte_limit(old_encoding, new_encoding):
    cache = PayloadCache()
    add_updates(cache, range(1, 11), old_encoding)
    add_updates(cache, range(11, 10 + MAX_UPDATE_COUNT), new_encoding)
    payloads = [find_payload(cache, version, version - 1) for version in range(1, 11)]
    assert payloads == [None] * 9 + [bytes([10])]


def test_longest_chain_to_the_head_survives_a_staged_upload():
    cache, head_version = PayloadCache(), 100
    add_updates(cache, range(1, head_version + 2), Encoding.DELTA)
    base_version = head_version - MAX_CHAIN_LENGTH
    expected = bytes(range(base_version + 1, head_version + 1))
    assert find_payload(cache, head_version, base_version) == expected


def test_freeing_unused_payloads_keeps_the_longest_chain_beside_a_staged_dense_upload():
    cache, head_version = PayloadCache(), 100
    add_updates(cache, range(1, head_version + 1), Encoding.DELTA)
    add_updates(cache, range(head_version + 1, head_version + 2), Encoding.COMPRESSED)
    cache.free_unused_payloads()
    base_version = head_version - MAX_CHAIN_LENGTH
    expected = bytes(range(base_version + 1, head_version + 1))
    assert find_payload(cache, head_version, base_version) == expected
    assert find_payload(cache, head_version + 1, head_version) is None


def test_deltas_before_a_dense_update_are_freed_once_it_has_a_successor():
    cache = PayloadCache()
    add_updates(cache, range(1, 6), Encoding.DELTA)
    add_updates(cache, range(6, 7), Encoding.RAW)
    add_updates(cache, range(7, 10), Encoding.DELTA)
    assert find_payload(cache, 5, 4) == bytes([5])
    cache.free_unused_payloads()
    assert [find_payload(cache, version, version - 1) for version in range(1, 7)] == [None] * 6
    assert find_payload(cache, 9, 6) == bytes([7, 8, 9])
