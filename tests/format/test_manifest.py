import contextlib
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from weightcast.config import GIB, KIB, MIB
from weightcast.errors import WeightcastError
from weightcast.format.digest import compute_version_digest, hash_chunk
from weightcast.format.manifest import ChunkLayout, Extent, FileSpec, Manifest, validate_manifest

UPDATE_ID = "0" * 32


def compute_digest(contents, chunk_size):
    files = tuple(FileSpec(name, len(content)) for name, content in contents.items())
    manifest = Manifest(UPDATE_ID, files, chunk_size)
    layout, views = ChunkLayout(manifest), [memoryview(value) for value in contents.values()]
    ranges = map(layout.locate_chunk, range(layout.chunk_count))
    digests = [hash_chunk(views[i][offset : offset + length]) for i, offset, length in ranges]
    return compute_version_digest(manifest, digests)


@pytest.mark.parametrize(
    "size", [0, 1, 256 * KIB, 256 * KIB + 1, 768 * KIB, 5 * MIB + 256 * KIB + 7]
)
def test_digest_does_not_depend_on_the_chunk_size(size):
    contents = {"a": b"", "b": random.Random(size).randbytes(size), "c": b"x"}
    assert len({compute_digest(contents, 256 * KIB << shift) for shift in range(7)}) == 1


def test_digest_depends_on_names_bytes_and_boundaries():
    versions = [{"a": b"xy"}, {"b": b"xy"}, {"a": b"xz"}, {"a": b"x", "b": b"y"}]
    versions.append({"a": b"xy", "b": b""})
    assert len({compute_digest(contents, MIB) for contents in versions}) == len(versions)


def test_digest_definition_is_frozen():
    contents = {"weights": bytes(range(251)) * 4000}
    expected_digest = "7b30bb214c3f0d19d7c8c7834366f54c749269439d1b20fefe898f9c1f15dc19"
    assert compute_digest(contents, MIB) == expected_digest


@pytest.mark.parametrize("name", ["", "/etc/passwd", "../a", "a/../../b", "a//b", "a/", "a\0", "."])
def test_file_names_cannot_escape_the_directory(name):
    with pytest.raises(WeightcastError, match="relative path"):
        validate_manifest(Manifest(UPDATE_ID, (FileSpec(name, 1),), MIB))


def test_one_terabyte_manifest_is_within_the_limits():
    files = tuple(FileSpec(f"model-{index:05}.safetensors", 4 * GIB) for index in range(256))
    manifest = Manifest(UPDATE_ID, files, 4 * MIB)
    validate_manifest(manifest)
    layout = ChunkLayout(manifest)
    assert layout.locate_chunk(layout.chunk_count - 1) == (255, 4 * GIB - 4 * MIB, 4 * MIB)


@settings(derandomize=True, max_examples=1000, deadline=None, database=None)
@given(st.lists(st.tuples(st.integers(0, 1000), st.integers(0, 255)), min_size=1, max_size=3))
def test_mutated_manifest_is_refused_or_safe_to_index(mutations):
    files = (FileSpec("a/b", 3 * MIB), FileSpec("c", 70000))
    extents = (Extent(0, 8, MIB, 1, 0), Extent(1, 0, 500, 0, 0))
    encoded = bytearray(msgspec.msgpack.encode(Manifest(UPDATE_ID, files, MIB, "1" * 32, extents)))
    for position, value in mutations:
        encoded[position % len(encoded)] = value
    with contextlib.suppress(ValueError, WeightcastError):
        manifest = msgspec.msgpack.decode(encoded, type=Manifest)
        validate_manifest(manifest)
        layout = ChunkLayout(manifest)
        lengths = [layout.locate_chunk(index).length for index in range(layout.chunk_count)]
        assert sum(lengths) == manifest.total_size
        assert all(length > 0 for length in lengths)
