"""The publisher's private copy of the weights.

Digests, deltas and uploads are all computed from this copy, never from the caller's memory or
files, so nothing that the caller does later can make bytes and digest disagree.
"""

from collections.abc import Sequence
from functools import cached_property

import msgspec

from weightcast.format.chunk_table import ROW_SIZE, ChunkRow
from weightcast.format.manifest import ChunkLayout, ChunkRange, FileSpec, Manifest
from weightcast.format.mapped_file import MappedFile
from weightcast.format.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.format.safetensors import Schema, build_schema, get_name_prefix
from weightcast.format.version_data import VersionData
from weightcast.publisher.file_pool import FilePool
from weightcast.publisher.input_files import MANY_FILES_COUNT, InputFiles
from weightcast.publisher.model_format import ModelFormat
from weightcast.publisher.planning import SPARSE_CHUNK_SIZE, Base, plan_dense_upload
from weightcast.publisher.source import Source
from weightcast.publisher.spool import unmap_pages
from weightcast.runtime import raise_descriptor_limit

_MIN_BLOCKS_PER_THREAD = 4  # A model of a few blocks is copied sooner without waking threads.


class Snapshot:
    """Files from `pool`, filled from `source` either chunk by chunk or all at once."""

    def __init__(
        self,
        source: Source,
        input_files: InputFiles,
        pool: FilePool,
        files: Sequence[MappedFile] = (),
    ) -> None:
        """`files`, if given, were acquired from `pool` and already hold the skipped segments."""
        self.headers = source.headers
        self.model_format = ModelFormat.from_files(source.files if source.headers else ())
        self.is_spooled = source.is_spooled
        self._pool = pool
        self._source: Source | None = source
        self._input_files = input_files
        self.local_file_indexes = [
            index for index, file in enumerate(source.files) if file.is_local
        ]
        if len(source.files) > MANY_FILES_COUNT:  # Tensors of 1 TiB make 257 files.
            raise_descriptor_limit()
        manifest = plan_dense_upload(source.file_specs)
        # The files that other ranks upload take no memory here.
        local_specs = (FileSpec(file.name, file.length * file.is_local) for file in source.files)
        self.local_manifest = msgspec.structs.replace(manifest, files=tuple(local_specs))
        self.data = VersionData(manifest, files or pool.acquire(self.local_manifest).files)

    @cached_property
    def schema(self) -> Schema:
        return build_schema(self.headers)

    def list_alias_names(self) -> set[str]:
        headers = self.headers.items()
        return {get_name_prefix(name) + alias for name, item in headers for alias in item.aliases}

    def set_manifest(self, manifest: Manifest) -> None:
        """Change the upload's ID, base or chunk size. It clears the chunk table."""
        self.data = VersionData(manifest, self.data.files)

    def list_chunks(self) -> list[int]:
        """Return the indexes of the chunks that this rank uploads."""
        layout = self.data.layout
        return [index for i in self.local_file_indexes for index in layout.get_file_chunks(i)]

    def get_table_rows(self) -> list[tuple[int, bytes]]:
        """Return this rank's parts of the chunk table, each with its offset."""
        file_chunks = map(self.data.layout.get_file_chunks, self.local_file_indexes)
        bounds = [(item.start * ROW_SIZE, item.stop * ROW_SIZE) for item in file_chunks]
        return [(start, bytes(self.data.table.rows[start:end])) for start, end in bounds]

    def read_range(self, byte_range: ChunkRange, destination: memoryview) -> None:
        if self._source is None:
            destination[:] = self.data.get_range(byte_range)
        else:
            self._source.copy_range(byte_range, destination)

    def copy_all(self) -> None:
        """Copy everything now, after which the caller may change its tensors and files."""
        layout = ChunkLayout(
            msgspec.structs.replace(self.local_manifest, chunk_size=SPARSE_CHUNK_SIZE)
        )

        def copy_block(index: int) -> None:
            byte_range = layout.locate_chunk(index)
            self._copy_range(byte_range)
            self.unmap_range(byte_range)

        if self._source is not None:
            thread_count = min(MAX_THREAD_COUNT, layout.chunk_count // _MIN_BLOCKS_PER_THREAD)
            run_in_parallel(copy_block, range(layout.chunk_count), max(1, thread_count))
        self.detach_source()

    def copy_chunk(self, index: int) -> None:
        """Does nothing after `copy_all`."""
        self._copy_range(self.data.layout.locate_chunk(index))

    def hash_chunk(self, index: int) -> None:
        self.data.table.set_row(index, ChunkRow.from_content(self.data.get_chunk(index)))

    def load_all_chunks(self) -> None:
        def load_and_unmap_chunk(index: int) -> None:
            self.copy_chunk(index)
            self.hash_chunk(index)
            self.unmap_range(self.data.layout.locate_chunk(index))

        run_in_parallel(load_and_unmap_chunk, self.list_chunks())

    def has_same_layout(self, other: "Snapshot") -> bool:
        is_same_part = self.local_manifest.files == other.local_manifest.files
        is_same_size = self.data.manifest.files == other.data.manifest.files
        return is_same_part and is_same_size and self.headers == other.headers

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
        self._pool.release(self.data)

    def _copy_range(self, byte_range: ChunkRange) -> None:
        if self._source is not None:
            self._source.copy_range(byte_range, self.data.get_range(byte_range))
