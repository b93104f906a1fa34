"""A new version on its way into the publisher's private memory.

Digests and uploads are computed from that memory, and each delta is proved to lead to its
bytes. Nothing that the caller does can make them disagree.
"""

import re
from collections.abc import Sequence
from functools import cached_property
from typing import Any

import msgspec
import numpy

from weightcast.codec.base_ranges import copy_bytes
from weightcast.format.chunk_table import ROW_SIZE, ChunkRow
from weightcast.format.linear_checksum import LinearChecksum
from weightcast.format.manifest import MAX_VERSION_SIZE, ChunkRange, Manifest
from weightcast.format.model_files import ADAPTER_CONFIGURATION_NAME, GENERATION_CONFIGURATION_NAME
from weightcast.format.safetensors import MAX_HEADER_SIZE, Schema, build_schema, get_name_prefix
from weightcast.format.version_data import VersionData
from weightcast.kernels.loader import get_kernels
from weightcast.publisher.base import Base
from weightcast.publisher.file_pool import FilePool
from weightcast.publisher.planning import SPARSE_CHUNK_SIZE, plan_dense_upload
from weightcast.system.mapped_file import MappedFile
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.tensors.input_files import MANY_FILES_COUNT, InputFiles
from weightcast.tensors.model_format import ModelFormat
from weightcast.tensors.source import (
    Source,
    SourceFile,
    WordChanges,
    list_views,
    read_segment,
)
from weightcast.tensors.spool import unmap_pages
from weightcast.tensors.validation import read_configuration

_MIN_BLOCKS_PER_THREAD = 4  # A model of a few blocks is copied sooner without waking threads.
_SAMPLES_PER_CHUNK = 64
_SETTING_FILE_NAMES = ("tokenizer_config.json", GENERATION_CONFIGURATION_NAME)
_TEMPLATE_FIELD = re.compile(rb'"chat_template"\s*:\s*["\[{]')
_EOS_FIELD = re.compile(rb'"eos_token_id"\s*:\s*\[?\s*\d')


def _may_embed_chat_template(files: Sequence[SourceFile]) -> bool:
    """Older releases of transformers save the template inside the tokenizer's configuration.

    The schema check cannot read that file itself: `publish_async` may be closing it meanwhile.
    """
    files_by_name = {file.name: file for file in files}
    file = files_by_name.get("tokenizer_config.json")
    if file is None or "chat_template.jinja" in files_by_name:  # Loaders then read only files.
        return False
    return not file.is_local or has_chat_template(read_segment(file, MAX_HEADER_SIZE))


def has_chat_template(tokenizer_configuration: bytes) -> bool:
    return _TEMPLATE_FIELD.search(tokenizer_configuration) is not None


def _may_have_generation_eos(files: Sequence[SourceFile]) -> bool:
    return any(
        not file.is_local or _EOS_FIELD.search(read_segment(file, MAX_HEADER_SIZE))
        for file in files
        if file.name == GENERATION_CONFIGURATION_NAME
    )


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
        self.may_have_generation_eos = _may_have_generation_eos(source.files)
        self.setting_files = {  # The schema check compares them with a damaged head's hashes.
            file.name: read_segment(file, MAX_HEADER_SIZE)
            for file in source.files
            if file.is_local and file.name in _SETTING_FILE_NAMES
        }
        self.adapter_configuration: dict[str, Any] = {}
        for file in source.files if source.headers else ():
            if file.name == ADAPTER_CONFIGURATION_NAME and file.is_local:
                self.adapter_configuration = read_configuration(file)
        self.is_spooled = source.is_spooled
        self.is_captured = source.is_captured
        self.linear_checksums: dict[ChunkRange, LinearChecksum] = {}  # Of some chunks.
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
        files = enumerate(self.local_manifest.files)
        return [x for i, file in files for x in ChunkRange(i, 0, file.size).split_range(max_length)]

    def list_views(self, byte_range: ChunkRange, staging: memoryview) -> list[memoryview]:
        """Return the source's bytes where they are, or else at their position in `staging`."""
        assert self._source is not None, "the source is detached"
        return list_views(self._source.files[byte_range.file_index], byte_range.offset, staging)

    def read_changes(self, byte_range: ChunkRange) -> WordChanges | None:
        return self._source.read_changes(byte_range) if self._source else None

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

    def overwrite_if_dense(self, byte_range: ChunkRange, staging: memoryview) -> bool:
        """Copy the range with one release of the GIL, unless a delta from its old bytes is likely.

        Return False if the files are unchanged. `staging` has the range's length.
        """
        if (kernels := get_kernels()) is None:
            return False
        # An odd number of words, so that the samples are not all in one column.
        stride = self.data.manifest.chunk_size // _SAMPLES_PER_CHUNK | 2
        parts = self.list_views(byte_range, staging)
        return kernels.overwrite_if_dense(parts, self.data.get_range(byte_range), stride)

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
        base = Base(digest, self.data, self.headers, self.pool, is_spooled=self.is_spooled)
        base.linear_checksums = self.linear_checksums
        return base

    def release(self) -> None:
        self._input_files.close()
        self._source = None
        if self._owns_files:
            self._owns_files = False
            self.pool.release(self.data)
