"""The publisher's private copy of the weights.

Digests, deltas and uploads are all computed from this copy, never from the caller's memory or
files, so nothing that the caller does later can make bytes and digest disagree.
"""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from weightcast.errors import InvalidWeightsError
from weightcast.format.digest import hash_chunk
from weightcast.format.file_pool import FilePool
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest
from weightcast.format.parallel import run_in_parallel
from weightcast.format.version_data import VersionData
from weightcast.publisher.input_files import InputFiles
from weightcast.publisher.planning import SPARSE_CHUNK_SIZE, Base, plan_dense_upload
from weightcast.publisher.source import Source, SourceFile
from weightcast.publisher.spool import Spool, unmap_pages
from weightcast.publisher.tensor_files import build_shard_files, collect_tensors, split_into_shards
from weightcast.publisher.validation import check_model_layout


def open_source(weights: Any, extra_files: Any, input_files: InputFiles, spool: Spool) -> Source:
    """Validate the input. Only an iterator's tensors are read now, since it yields them once."""
    is_spooled = isinstance(weights, Iterator)
    if isinstance(weights, str | os.PathLike):
        if weights == "":
            raise InvalidWeightsError("the path of the weights is empty")
        files = input_files.open_path(Path(weights))
    else:
        spool.rewind()
        tensors, aliases = collect_tensors(weights, spool.store if is_spooled else None)
        files = build_shard_files(split_into_shards(tensors), aliases)
    return build_source(files, extra_files, input_files, is_spooled=is_spooled)


def build_source(
    files: list[SourceFile], extra_files: Any, input_files: InputFiles, *, is_spooled: bool = False
) -> Source:
    if extra_files is not None:
        files = [*files, *input_files.open_path(Path(extra_files), skips_weights=True)]
    source = Source(files, is_spooled=is_spooled)
    check_model_layout(source)
    return source


class Snapshot:
    """Files from `pool`, filled from `source` either chunk by chunk or all at once."""

    def __init__(self, source: Source, input_files: InputFiles, pool: FilePool) -> None:
        self.schema = source.schema
        self.headers = source.headers
        self.is_spooled = source.is_spooled
        self.pool = pool
        self._source: Source | None = source
        self._input_files = input_files
        self.data = pool.acquire(plan_dense_upload(source.file_specs))

    def set_manifest(self, manifest: Manifest) -> None:
        """Change the upload's ID, base or chunk size. It clears the chunk digests."""
        self.data = VersionData(manifest, self.data.files)

    def list_chunks(self) -> Sequence[int]:
        return range(self.data.layout.chunk_count)

    def read_range(self, byte_range: ChunkRange, destination: memoryview) -> None:
        if self._source is None:
            destination[:] = self._get_range(byte_range)
        else:
            self._source.copy_range(byte_range, destination)

    def copy_all(self) -> None:
        """Copy everything now, after which the caller may change its tensors and files."""
        layout = ChunkLayout(
            msgspec.structs.replace(self.data.manifest, chunk_size=SPARSE_CHUNK_SIZE)
        )

        def copy_block(index: int) -> None:
            byte_range = layout.locate_chunk(index)
            self._copy_range(byte_range)
            self.unmap_range(byte_range)

        run_in_parallel(copy_block, range(layout.chunk_count))
        self.detach_source()

    def load_chunk(self, index: int) -> None:
        """Copy one chunk unless `copy_all` has, and hash it while it is in the cache."""
        self._copy_range(self.data.layout.locate_chunk(index))
        self.data.set_chunk_digest(index, hash_chunk(self.data.get_chunk(index)))

    def detach_source(self) -> None:
        """Call it once every chunk is copied. Raises if a source file changed meanwhile."""
        self._input_files.verify_unchanged()
        self._input_files.close()
        self._source = None

    def unmap_range(self, byte_range: ChunkRange | None = None) -> None:
        if self.is_spooled:
            unmap_pages(self.data, byte_range)

    def get_base(self) -> Base:
        return Base(self.data, self.headers)

    def release(self) -> None:
        self._input_files.close()
        self._source = None
        self.pool.release(self.data)

    def _get_range(self, byte_range: ChunkRange) -> memoryview:
        file_index, offset, length = byte_range
        return self.data.files[file_index].view[offset : offset + length]

    def _copy_range(self, byte_range: ChunkRange) -> None:
        if self._source is not None:
            self._source.copy_range(byte_range, self._get_range(byte_range))
