"""The error of a failed rebuild keeps no scratch file open."""

import weakref
from unittest.mock import Mock

import pytest

from weightcast.archive.rebuild import PackSource
from weightcast.archive.rebuilt_chunk import RebuiltChunk
from weightcast.errors import ChecksumMismatchError
from weightcast.format.manifest import MIN_CHUNK_SIZE, ChunkRange, FileSpec, Manifest


def test_traceback_does_not_hold_the_previous_chunk(monkeypatch):
    manifest = Manifest("0" * 32, (FileSpec("file", 2 * MIN_CHUNK_SIZE),), MIN_CHUNK_SIZE)
    source = PackSource(store := Mock(last_chunks={}), manifest, None, Mock())
    store.last_chunks[source] = 0, RebuiltChunk(memoryview(b"a"), None)
    reference = weakref.ref(store.last_chunks[source][1])
    monkeypatch.setattr(source, "_rebuild_chunk", Mock(side_effect=ChecksumMismatchError("bad")))
    with pytest.raises(ChecksumMismatchError) as error:
        source._copy_range(ChunkRange(0, MIN_CHUNK_SIZE, 1), memoryview(b"b"), verify_each=False)
    store.last_chunks.clear()
    assert error.tb is not None
    assert reference() is None
