"""Where deltas write, from the payloads alone."""

import numpy
import pytest

from tests.support.weights import create_version_data, generate_bf16_words, perturb_words
from weightcast.agent.version_store import VersionStore
from weightcast.codec.delta_encoder import encode_delta
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import MAX_CHUNK_SIZE, MIN_CHUNK_SIZE, ChunkRange
from weightcast.store.changed_offsets import list_changed_offsets
from weightcast.store.changes import ArrivedStep, UndoStep
from weightcast.store.deltas import HeldPayload
from weightcast.store.interface import PayloadHeader

WORD_COUNT = 100_003  # The last 6 bytes are a literal.
PART = ChunkRange(0, MAX_CHUNK_SIZE + MIN_CHUNK_SIZE, 2 * WORD_COUNT)


def encode_words(words, base_words, **options):
    return encode_delta(words.view("u1").data, base_words.view("u1").data, **options)


@pytest.mark.parametrize("fraction", [0.0, 0.0001, 0.01, 0.2])
@pytest.mark.parametrize("step_count", [1, 3])
@pytest.mark.parametrize("has_literal", [False, True])
def test_offsets_cover_every_difference_once(fraction, step_count, has_literal):
    versions = [generate_bf16_words(WORD_COUNT)]
    for seed in range(step_count):
        versions.append(words := perturb_words(versions[-1], fraction, seed))
        words[20_000:30_000] += has_literal
    payloads = list(map(encode_words, versions[1:], versions))
    is_changed = (numpy.diff(versions, axis=0) != 0).any(axis=0)
    expected = set((MIN_CHUNK_SIZE + 2 * numpy.flatnonzero(is_changed)).tolist())
    for deltas in ([(PART, item) for item in payloads], [(PART, b"".join(payloads))]):  # A chain.
        offsets = list_changed_offsets(deltas, MAX_CHUNK_SIZE, MAX_CHUNK_SIZE).tolist()
        assert offsets == sorted(set(offsets)) and expected <= set(offsets)
        assert len(offsets) <= len(expected) + 3 + 7000 * has_literal


def test_a_dense_delta_has_no_offsets():
    words = generate_bf16_words(WORD_COUNT)
    payload = encode_words(words + 1, words, max_dense_ratio=0.9)
    assert list_changed_offsets([(PART, payload)], MAX_CHUNK_SIZE, MAX_CHUNK_SIZE) is None


def test_steps_that_are_not_recorded_yet_connect_uploads_in_both_directions():
    first, second, third = (create_version_data({"w": bytes(2 * MIN_CHUNK_SIZE)}) for _ in range(3))
    header = PayloadHeader(*[None] * len(PayloadHeader._fields))._replace(encoding=Encoding.DELTA)
    payloads = {0: HeldPayload(third.manifest, second.update_id, header, b"delta")}
    arrived = ArrivedStep(third, second.manifest, payloads.get)
    (store := VersionStore()).add_step(recorded := UndoStep(second.manifest, first.manifest, []))
    ids = first.update_id, third.update_id
    assert store.find_connecting_steps(*ids, []) is None
    assert store.find_connecting_steps(*ids, [arrived]) == [recorded, arrived]
    assert store.find_connecting_steps(*ids[::-1], [arrived]) == [arrived, recorded]
    changes = arrived.find_changes(ChunkRange(0, 0, MAX_CHUNK_SIZE))
    assert [change.encoding for change in changes] == [Encoding.DELTA, Encoding.RAW]
