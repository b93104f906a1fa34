"""A new version on its way into the publisher's private memory.

Digests and uploads are computed from that memory, and each delta is proved to lead to its
bytes. Nothing that the caller does can make them disagree.
"""

import re
from collections.abc import Sequence
from functools import cached_property, partial

import msgspec
import numpy

from weightcast.codec.base_ranges import copy_base_range, copy_bytes
from weightcast.config import MIB
from weightcast.format.chunk_table import ROW_SIZE, ChunkRow
from weightcast.format.manifest import MAX_VERSION_SIZE, ChunkRange, Manifest
from weightcast.format.safetensors import MAX_HEADER_SIZE, Schema, build_schema, get_name_prefix
from weightcast.format.version_data import VersionData
from weightcast.publisher.base import Base
from weightcast.publisher.file_pool import FilePool
from weightcast.publisher.planning import SPARSE_CHUNK_SIZE, plan_dense_upload
from weightcast.publisher.window_encoder import MAX_WINDOW_SIZE, ViewLister, WindowJob
from weightcast.system.heap import allocate_buffer
from weightcast.system.mapped_file import MappedFile
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.tensors.input_files import MANY_FILES_COUNT, InputFiles
from weightcast.tensors.model_format import ModelFormat
from weightcast.tensors.source import SegmentSlice, Source, SourceFile, list_views, read_segment
from weightcast.tensors.spool import unmap_pages

MIN_WINDOW_SIZE = 4 * MIB  # Each window costs the learner a few acquisitions of the GIL.
_MIN_WINDOW_COUNT = 48  # So that the threads finish at about the same time.
_MIN_BLOCKS_PER_THREAD = 4  # A model of a few blocks is copied sooner without waking threads.
_TEMPLATE_FIELD = re.compile(rb'"chat_template"\s*:\s*["\[{]')


def _may_embed_chat_template(files: Sequence[SourceFile]) -> bool:
    """Older releases of transformers save the template inside the tokenizer's configuration.

    The schema check cannot read that file itself: `publish_async` may be closing it meanwhile.
    """
    files_by_name = {file.name: file for file in files}
    file = files_by_name.get("tokenizer_config.json")
    if file is None or "chat_template.jinja" in files_by_name:  # Loaders then read only files.
        return False
    return not file.is_local or bool(_TEMPLATE_FIELD.search(read_segment(file, MAX_HEADER_SIZE)))


class Snapshot:
    """Filled from `source` either range by range or all at once. At first it may have no files."""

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
        self.may_embed_chat_template = _may_embed_chat_template(source.files)
        self.is_spooled = source.is_spooled
        self.pool = pool
        self._source: Source | None = source
        self._input_files = input_files
        self.has_all_files = all(file.is_local for file in source.files)
        self._owns_files = bool(files)
        if len(source.files) > MANY_FILES_COUNT:  # Tensors of 1 TiB make 257 files.
            raise_descriptor_limit()
        manifest = plan_dense_upload(source.file_specs)
        # The files that other ranks upload take no memory here.
        local_specs = (
            msgspec.structs.replace(file.spec, size=file.length * file.is_local)
            for file in source.files
        )
        self.local_manifest = msgspec.structs.replace(manifest, files=tuple(local_specs))
        self.data = VersionData(manifest, files)

    @cached_property
    def schema(self) -> Schema:
        return build_schema(self.headers)

    def list_alias_names(self) -> set[str]:
        headers = self.headers.items()
        return {get_name_prefix(name) + alias for name, item in headers for alias in item.aliases}

    def set_manifest(self, manifest: Manifest) -> None:
        """Change the upload's ID, base or chunk size. It clears the chunk table."""
        self.data = VersionData(manifest, self.data.files)

    def allocate_files(self, base: Base | None = None) -> None:
        """Unless it has files, take new ones, or borrow those of `base`, which has its layout."""
        if self.data.files:
            return
        if base is not None and base.pool is self.pool:
            self.data.files = base.data.files
        else:
            self.data.files = self.pool.acquire(self.local_manifest).files
            self._owns_files = True

    def keep_borrowed_files(self) -> None:
        """Their base is dropped without its release."""
        self._owns_files = True

    def list_ranges(self, max_length: int) -> list[ChunkRange]:
        """Divide the files that this rank uploads."""
        return [
            ChunkRange(file_index, offset, min(max_length, file.size - offset))
            for file_index, file in enumerate(self.local_manifest.files)
            for offset in range(0, file.size, max_length)
        ]

    def list_windows(self, manifest: Manifest, base: Base | None) -> list[ChunkRange]:
        """A window holds whole chunks of the upload `manifest` and of `base`."""
        base_chunk_size = base.data.manifest.chunk_size if base else 0
        window_size = max(MIN_WINDOW_SIZE, manifest.chunk_size, base_chunk_size)
        if manifest.is_sparse and manifest.base_extents is None and not self.is_spooled:
            max_size = min(MAX_WINDOW_SIZE, self.local_manifest.total_size // _MIN_WINDOW_COUNT)
            while 2 * window_size <= max_size:
                window_size *= 2
        return self.list_ranges(window_size)

    def create_job(
        self, window: ChunkRange, manifest: Manifest, base: Base | None, compress: bool
    ) -> WindowJob:
        """Copy the window, unless the job must compare it with the borrowed `base` first."""
        content, source = self.data.get_range(window), self._source
        create_job = partial(WindowJob, window.offset, content, manifest.chunk_size, compress)
        list_source_views: ViewLister | None = None
        if source and base and base.data.files is self.data.files:
            file = source.files[window.file_index]
            list_source_views = partial(list_views, SegmentSlice(file, *window[1:]))
        else:
            self.copy_range(window)
        if base is None:
            return create_job()
        if manifest.base_extents is not None:
            moved_base = allocate_buffer(window.length)
            copy_base_range(manifest, window, base.read_range, moved_base)
            return create_job(moved_base)
        base_fields = base.data.manifest.chunk_size, base.get_checksums(window)
        return create_job(base.data.get_range(window), *base_fields, list_source_views)

    def get_table_rows(self) -> list[tuple[int, bytes]]:
        """Return this rank's parts of the chunk table, each with its offset."""
        file_chunks = map(self.data.layout.find_chunks, self.list_ranges(MAX_VERSION_SIZE))
        bounds = [(item.start * ROW_SIZE, item.stop * ROW_SIZE) for item in file_chunks]
        return [(start, bytes(self.data.table.rows[start:end])) for start, end in bounds]

    def read_range(self, byte_range: ChunkRange, destination: memoryview) -> None:
        if self._source is None:
            copy_bytes(destination, self.data.get_range(byte_range))
            self.unmap_range()  # Reading one byte of a file may map megabytes of it.
        else:
            self._source.copy_range(byte_range, destination)

    def copy_range(self, byte_range: ChunkRange) -> None:
        """Does nothing after `copy_all`."""
        if self._source is not None:
            self._source.copy_range(byte_range, self.data.get_range(byte_range))

    def copy_all(self) -> None:
        """Copy everything now, after which the caller may change its tensors and files."""

        def copy_block(byte_range: ChunkRange) -> None:
            self.copy_range(byte_range)
            self.unmap_range(byte_range)

        if self._source is not None:
            self.allocate_files()
            blocks = self.list_ranges(SPARSE_CHUNK_SIZE)
            thread_count = min(MAX_THREAD_COUNT, len(blocks) // _MIN_BLOCKS_PER_THREAD)
            run_in_parallel(copy_block, blocks, max(1, thread_count))
        self.detach_source()

    def hash_all_chunks(self) -> None:
        """Fill this rank's rows of the chunk table. It needs no files."""

        def hash_chunk(byte_range: ChunkRange) -> None:
            self.read_range(byte_range, content := numpy.empty(byte_range.length, "u1").data)
            index = self.data.layout.find_chunks(byte_range).start
            self.data.table.set_row(index, ChunkRow.from_content(content))

        run_in_parallel(hash_chunk, self.list_ranges(self.data.manifest.chunk_size))

    def has_layout_of(self, base: Base) -> bool:
        local_sizes = [file.size for file in self.local_manifest.files]
        is_same_part = local_sizes == [file.size for file in base.data.files]
        is_same_size = self.data.manifest.files == base.data.manifest.files
        return is_same_part and is_same_size and self.headers == base.headers

    def detach_source(self) -> None:
        """Call it once every chunk is read. Raises if a source file changed meanwhile."""
        self._input_files.verify_unchanged()
        self._input_files.close()
        self._source = None

    def unmap_range(self, byte_range: ChunkRange | None = None) -> None:
        if self.is_spooled:
            unmap_pages(self.data, byte_range)

    def convert_to_base(self, digest: str) -> Base:
        """The result owns the files, even if they were borrowed."""
        self._owns_files = False
        return Base(digest, self.data, self.headers, self.pool, is_spooled=self.is_spooled)

    def release(self) -> None:
        self._input_files.close()
        self._source = None
        if self._owns_files:
            self._owns_files = False
            self.pool.release(self.data)
