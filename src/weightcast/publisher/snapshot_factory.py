"""Turns each kind of input into a snapshot, reusing the previous one's layout and files."""

import contextlib
import os
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from weightcast.errors import InvalidWeightsError
from weightcast.format.file_pool import FilePool
from weightcast.format.manifest import Manifest
from weightcast.format.safetensors import Header
from weightcast.publisher.draft import Draft
from weightcast.publisher.input_files import InputFiles
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.source import Source, SourceFile
from weightcast.publisher.spool import Spool
from weightcast.publisher.tensor_files import (
    MAX_SHARD_SIZE,
    build_shard_files,
    collect_tensors,
    split_into_shards,
)
from weightcast.publisher.tensor_layout import TensorLayoutCache
from weightcast.publisher.validation import check_model_layout


class SnapshotFactory:
    """A snapshot must be fully copied, or released, before the next is created."""

    def __init__(self, spool_directory: str | None, max_shard_size: int = MAX_SHARD_SIZE) -> None:
        self.memory_pool = FilePool()
        self._max_shard_size = max_shard_size
        self._layout_cache = TensorLayoutCache(max_shard_size)
        self._spool = Spool(spool_directory)
        self._spool_pool = FilePool(create_file=self._spool.create_mapped_file)
        self._spooled_layout: tuple[Manifest, Mapping[str, Header]] | None = None

    def create_snapshot(self, weights: Any, extra_files: Any) -> Snapshot:
        """Validate the input. Only an iterator's tensors are read now, as it yields them once."""
        with contextlib.ExitStack() as cleanup:
            input_files = cleanup.enter_context(contextlib.closing(InputFiles()))
            if isinstance(weights, str | os.PathLike):
                if weights == "":
                    raise InvalidWeightsError("the path of the weights is empty")
                files = input_files.open_path(Path(weights))
                source = _build_source(files, extra_files, input_files, is_path=True)
                snapshot = self.allocate_snapshot(source, input_files)
            elif isinstance(weights, Collection):
                files = self._layout_cache.build_files(weights)
                source = _build_source(files, extra_files, input_files)
                snapshot = self.allocate_snapshot(source, input_files)
            else:
                snapshot = self._spool_tensors(weights, extra_files, input_files)
            cleanup.pop_all()
        return snapshot

    def allocate_snapshot(self, source: Source, input_files: InputFiles) -> Snapshot:
        return Snapshot(source, input_files, self.memory_pool)

    def close(self) -> None:
        for resource in (self.memory_pool, self._spool_pool, self._spool):
            resource.close()

    def _spool_tensors(self, weights: Any, extra_files: Any, input_files: InputFiles) -> Snapshot:
        pool, draft = self._spool_pool, None
        self._spool.rewind()
        with contextlib.ExitStack() as draft_cleanup, contextlib.ExitStack() as snapshot_cleanup:
            if self._spooled_layout is not None:
                manifest, headers = self._spooled_layout
                draft = Draft(pool.acquire(manifest), headers, self._spool)
                draft_cleanup.callback(pool.release, draft.data)
            tensors, aliases = collect_tensors(weights, (draft or self._spool).store)
            files = build_shard_files(split_into_shards(tensors, self._max_shard_size), aliases)
            source = _build_source(files, extra_files, input_files, is_spooled=True)
            if draft and (remaining_source := draft.skip_stored_tensors(source)):
                snapshot = Snapshot(remaining_source, input_files, pool, draft.data.files)
                draft_cleanup.pop_all()
            else:
                snapshot = Snapshot(source, input_files, pool)
            snapshot_cleanup.callback(snapshot.release)
            if draft:  # The source reads from the draft's files, or lacks what they hold.
                snapshot.copy_all()
            snapshot_cleanup.pop_all()
        self._spooled_layout = snapshot.local_manifest, snapshot.headers
        return snapshot


def _build_source(
    files: list[SourceFile],
    extra_files: Any,
    input_files: InputFiles,
    *,
    is_path: bool = False,
    is_spooled: bool = False,
) -> Source:
    if extra_files is not None:
        files = files + input_files.open_path(Path(extra_files), skips_weights=True)
    source = Source(files, is_spooled=is_spooled)
    if is_path or extra_files is not None:
        check_model_layout(source)
    return source
