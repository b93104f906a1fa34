import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.store import deltas
from weightcast.store.deltas import (
    CACHE_DIVISOR,
    MAX_CHAIN_LENGTH,
    HeldPayload,
    PayloadCache,
    join_deltas,
)
from weightcast.store.interface import PayloadHeader

CHUNK_COUNT = 3
FILES = (FileSpec("model.safetensors", CHUNK_COUNT * MIN_CHUNK_SIZE),)


def add_updates(cache, versions, encoding=Encoding.DELTA, version_size=0, **manifest_fields):
    """The update ID is the version as text, and every payload is the version as one byte."""
    for version in versions:
        fields = {"chunk_size": MIN_CHUNK_SIZE, "base_update_id": str(version - 1)}
        manifest = Manifest(str(version), FILES, **fields | manifest_fields)
        payload = bytes([version])
        header = PayloadHeader(encoding, hash_chunk(payload), ChunkRow(payload))
        for index in range(CHUNK_COUNT):
            held = HeldPayload(manifest, manifest.base_update_id, header, payload)
            cache.add_payload(index, held, version_size)


def find_chain(cache, version, base_version, content_length=MIN_CHUNK_SIZE):
    def find_payload(update_id):
        return cache.get_payload(update_id, CHUNK_COUNT - 1)

    newest = find_payload(str(version))
    base_update_id = base_version and str(base_version)
    if (chain := join_deltas(newest, base_update_id, content_length, find_payload)) is None:
        return None
    assert chain[0] == (Encoding.DELTA, hash_chunk(chain[1]), newest.header.row)
    return list(chain[1])


def list_payloads(cache):
    keys = ((version, index) for version in range(256) for index in range(CHUNK_COUNT))
    return [key for key in keys if cache.get_payload(str(key[0]), key[1])]


def test_longest_chain_to_the_head_survives_a_staged_upload():
    cache, head_version = PayloadCache(), MAX_CHAIN_LENGTH + 50
    add_updates(cache, range(1, head_version + 1))
    add_updates(cache, [head_version + 1], Encoding.COMPRESSED)
    base_version = head_version - MAX_CHAIN_LENGTH
    expected = list(range(base_version + 1, head_version + 1))
    assert find_chain(cache, head_version, base_version) == expected
    cache.remove_compressed_payloads()
    assert find_chain(cache, head_version, base_version) == expected
    assert sorted({version for version, _ in list_payloads(cache)}) == expected


def test_chain_is_bounded_in_length_and_by_the_content():
    cache, head_version = PayloadCache(), MAX_CHAIN_LENGTH + 2
    add_updates(cache, range(2, head_version + 1))
    assert find_chain(cache, head_version, 2)
    assert find_chain(cache, head_version, 1) is None
    assert find_chain(cache, 5, 2, content_length=4) == [3, 4, 5]
    assert find_chain(cache, 5, 2, content_length=3) is None
    assert find_chain(cache, 5, None) is find_chain(cache, 5, 7) is None


@pytest.mark.parametrize(
    "options",
    [{"encoding": Encoding.COMPRESSED}, {"chunk_size": 2 * MIN_CHUNK_SIZE}, {"base_extents": ()}],
)
def test_chain_does_not_cross_a_dense_update_or_another_layout(options):
    cache = PayloadCache()
    add_updates(cache, [2, 4, 5])
    assert find_chain(cache, 5, 1) is None
    add_updates(cache, [3], **options)
    assert find_chain(cache, 5, 1) is None
    assert find_chain(cache, 5, 3) == [4, 5]


@pytest.mark.parametrize(
    "options", [{"encoding": Encoding.COMPRESSED}, {"base_extents": ()}, {"base_update_id": None}]
)
@pytest.mark.parametrize("served_versions", [[], [6], [2, 6], [3, 5], [4, 7]])
def test_removal_of_unreachable_payloads_shortens_no_chain(options, served_versions):
    def list_chains():
        return [find_chain(cache, v, base) for v in served_versions for base in range(1, v)]

    cache = PayloadCache()
    add_updates(cache, [1, 2])
    add_updates(cache, [3], **options)
    add_updates(cache, [4, 5, 6, 7])
    chains = list_chains()
    cache.remove_unreachable_payloads(set(map(str, served_versions)))
    assert list_chains() == chains
    versions = {version for version, _ in list_payloads(cache)}
    assert versions >= set(served_versions)
    assert (1 in versions, 7 in versions) == (2 in served_versions, 7 in served_versions)


def test_delta_of_one_chunk_of_a_dense_update_keeps_only_the_chain_of_that_chunk():
    cache = PayloadCache()
    add_updates(cache, [1, 2])
    for index in range(1, CHUNK_COUNT):
        cache.remove_payload("2", index)
    cache.remove_unreachable_payloads({"2"})
    assert list_payloads(cache) == [(1, 0), (2, 0)]


def test_chain_continues_through_a_payload_that_is_a_chain():
    cache = PayloadCache()
    add_updates(cache, [4], base_update_id="1")
    add_updates(cache, [5])
    assert (find_chain(cache, 5, 1), find_chain(cache, 5, 3)) == ([4, 5], None)


@pytest.mark.parametrize(("version_size", "expected_count"), [(0, 4), (7 * CACHE_DIVISOR, 7)])
def test_oldest_payloads_are_evicted_at_the_byte_limit(monkeypatch, version_size, expected_count):
    monkeypatch.setattr(deltas, "MIN_CACHE_BYTES", 4)
    cache = PayloadCache()
    add_updates(cache, [1, 2, 3, 4, 4, 4], version_size=version_size)  # A repeat takes no space.
    keys = [(version, index) for version in range(1, 5) for index in range(CHUNK_COUNT)]
    assert list_payloads(cache) == keys[-expected_count:]


def test_size_stays_exact_under_concurrent_changes(monkeypatch):
    monkeypatch.setattr(deltas, "MIN_CACHE_BYTES", 20)
    cache = PayloadCache()

    def change_cache(seed):
        generator = random.Random(seed)
        for _ in range(1000):
            add_updates(cache, [generator.randrange(1, 30)], generator.choice(list(Encoding)))
            cache.remove_payload(str(generator.randrange(1, 30)), generator.randrange(CHUNK_COUNT))
            if generator.random() < 0.1:
                cache.remove_compressed_payloads()

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(change_cache, range(4)))
    add_updates(cache, range(100, 110))
    assert len(list_payloads(cache)) == 20
