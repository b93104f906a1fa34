"""Undo steps between uploads of every kind, applied backward and forward."""

import numpy
import pytest

from tests.support.swarm import encode_upload
from tests.support.weights import create_version_data, generate_bf16_words, perturb_words
from weightcast.agent.local_copy import LocalCopy
from weightcast.broadcast.pacer import Pacer
from weightcast.config import GIB, KIB, MIB
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.kernels import loader
from weightcast.store.changes import Change, Route, UndoStep, create_undo_step

WORDS = generate_bf16_words(MIB)


def create_upload(words, base=None, chunk_size=256 * KIB, config=b"{}", compress=False):
    contents = {"config": config, "empty": b"", "weights": words.tobytes()}
    fields = {"base_update_id": base and base.manifest.update_id, "is_sparse": base is not None}
    data = create_version_data(contents, chunk_size, **fields)
    has_base = base is not None and base.manifest.files == data.manifest.files
    return encode_upload(data, base.data if has_base else None, compress)


def create_step(upload, base, max_bytes=GIB, is_cached=True):
    def find_payload(index):
        return upload._cache.get_payload(upload.manifest.update_id, index) if is_cached else None

    return create_undo_step(upload.data, base.data, find_payload, max_bytes, lambda: None)


def assert_rebuilt(source, route, expected):
    contents = {file.name: b"\xff" * file.size for file in expected.manifest.files}
    data = create_version_data(contents, expected.manifest.chunk_size)
    for byte_range in route.list_ranges(data):
        digest = route.rebuild_range(source.data, data, byte_range)
        assert digest in (None, hash_chunk(data.get_range(byte_range)))
    assert [bytes(f.view) for f in data.files] == [bytes(f.view) for f in expected.data.files]


def replace_words(words, start, end):
    words = perturb_words(words, 0.01)
    words[start:end] = generate_bf16_words(end - start, seed=7)
    return words


UPDATES = {
    "sparse": lambda base: create_upload(perturb_words(WORDS, 0.01), base),
    "unchanged": lambda base: create_upload(WORDS, base),
    "larger chunks": lambda base: create_upload(perturb_words(WORDS, 0.01), base, MIB),
    "literal patch": lambda base: create_upload(replace_words(WORDS, 0, 64 * KIB), base),
    "changed tail": lambda base: create_upload(WORDS, base, config=b"[]"),
    "dense delta": lambda base: create_upload(perturb_words(WORDS, 0.9), base, compress=True),
    "dense": lambda base: create_upload(generate_bf16_words(MIB, seed=9), base),
    "other files": lambda base: create_upload(WORDS[:-1001], base),
}


@pytest.fixture(params=["numpy", "kernels"])
def decoder(request, monkeypatch):
    if request.param == "kernels":
        loader.load_kernels()
    else:
        monkeypatch.setattr(loader, "_kernels", None)


@pytest.mark.parametrize("is_cached", [True, False])
@pytest.mark.parametrize("kind", UPDATES)
def test_update_is_undone_behind_a_sparse_one(decoder, kind, is_cached):
    first = create_upload(WORDS)
    second = UPDATES[kind](first)
    words = perturb_words(numpy.frombuffer(second.data.files[2].view, "u2"), 0.01, seed=3)
    third = create_upload(words, second, 512 * KIB, bytes(second.data.files[0].view))
    steps = [create_step(*pair, is_cached=is_cached) for pair in ((third, second), (second, first))]
    assert_rebuilt(third, Route([(step, False) for step in steps]), first)
    is_reversible = kind in ("sparse", "unchanged", "larger chunks")
    has_deltas = is_cached and kind in ("dense delta", "literal patch")
    assert steps[1].is_reversible == (is_reversible or has_deltas)
    if steps[1].is_reversible:
        assert_rebuilt(first, Route([(step, True) for step in reversed(steps)]), third)


@pytest.mark.parametrize("step_chunk_size", [256 * KIB, MIB])
async def test_copy_refuses_only_the_chunk_whose_source_has_changed(decoder, step_chunk_size):
    upload = create_upload(
        perturb_words(WORDS, 0.01), base := create_upload(WORDS), step_chunk_size
    )
    route = Route([(create_step(upload, base), False)])
    indexes = set(base.data.layout.list_chunks(base.data.partition))
    await LocalCopy(base.data, upload.data, Pacer(), route, indexes).run(lambda: 0.0)
    assert not indexes

    upload.data.files[2].view[-1] ^= 1
    indexes.add(last_index := base.data.layout.chunk_count - 1)
    with pytest.raises(ChecksumMismatchError, match=f"index={last_index} differs"):
        await LocalCopy(base.data, upload.data, Pacer(), route, indexes).run(lambda: 0.0)
    assert indexes == {last_index}


def test_sparse_step_shares_the_cached_payloads():
    upload = UPDATES["sparse"](base := create_upload(WORDS))
    step = create_step(upload, base)
    assert step.size_bytes < 0.01 * upload.data.size
    for index, change in enumerate(step.changes, start=1):
        assert change.encoding is Encoding.DELTA
        assert change.payload is upload._cache.get_payload(upload.manifest.update_id, index).payload


@pytest.mark.parametrize(("kind", "max_bytes"), [("dense", MIB), ("sparse", KIB)])
def test_step_beyond_the_limit_is_not_created(kind, max_bytes):
    assert create_step(UPDATES[kind](base := create_upload(WORDS)), base, max_bytes) is None


def test_step_is_not_created_from_a_reused_slot():
    upload = UPDATES["dense"](base := create_upload(WORDS))
    base.data.files[2].view[MIB] ^= 1
    with pytest.raises(ChecksumMismatchError, match="has changed"):
        create_step(upload, base)


def test_forged_change_cannot_write_to_a_chunk_that_is_already_verified():
    data = (base := create_upload(WORDS)).data
    byte_range = data.layout.locate_chunk(1)
    content = bytes(data.get_chunk(1)) + b"forged"
    change = Change(byte_range._replace(length=len(content)), Encoding.RAW, content)
    route = Route([(UndoStep(base.manifest, base.manifest, [change]), False)])
    with pytest.raises(ChecksumMismatchError, match="outside"):
        route.rebuild_range(data, data, byte_range)
    assert data.table.get_row(2).matches_digest(data.get_chunk(2))
