"""Turns each kind of input into a snapshot, reusing the previous one's layout and files."""

import contextlib
import os
from collections.abc import ItemsView, Mapping, Sequence
from typing import Any

from weightcast.format.manifest import Manifest
from weightcast.format.model_files import ADAPTER_CONFIGURATION_NAME, ADAPTER_STEM, BASE_MODEL_NAME
from weightcast.format.safetensors import Header
from weightcast.publisher.device_copy import DeviceCopy
from weightcast.publisher.file_pool import FilePool
from weightcast.publisher.snapshot import Snapshot
from weightcast.tensors.cast import NO_CAST, TensorCast
from weightcast.tensors.checkpoint_files import rewrite_checkpoint
from weightcast.tensors.file_selection import FilePatterns
from weightcast.tensors.flat_tensor import FlatTensor, iterate_shapes
from weightcast.tensors.input_files import InputFiles
from weightcast.tensors.model_format import ModelFormat
from weightcast.tensors.partitioning import NO_PARTITIONING, Partitioning
from weightcast.tensors.reused_layout import ReusedLayout
from weightcast.tensors.source import Source, SourceFile
from weightcast.tensors.spool import Spool
from weightcast.tensors.tensor_files import MAX_SHARD_SIZE, collect_tensors
from weightcast.tensors.tensor_layout import TensorLayoutCache
from weightcast.tensors.validation import check_model_layout


class SnapshotFactory:
    """A snapshot must be fully copied, or released, before the next is created."""

    def __init__(
        self,
        spool_directory: str | None,
        max_shard_size: int = MAX_SHARD_SIZE,
        partitioning: Partitioning = NO_PARTITIONING,
        device_copy: bool | None = None,
    ) -> None:
        self._device_copy = DeviceCopy(device_copy)
        self.partitioning = partitioning
        self.memory_pool = FilePool()
        self._max_shard_size = max_shard_size
        self._layout_cache = TensorLayoutCache(max_shard_size, partitioning)
        self._spool = Spool(spool_directory)
        self._spool_pool = FilePool(create_file=self._spool.create_mapped_file)
        self._spooled_layout: tuple[Manifest, Mapping[str, Header]] | None = None

    def create_snapshot(
        self,
        weights: Any,
        extra_files: Any,
        patterns: FilePatterns | None = None,
        cast: TensorCast = NO_CAST,
    ) -> Snapshot:
        """Validate the input. Only an iterator's tensors are read now, as it yields them once."""
        with contextlib.ExitStack() as cleanup:
            input_files = cleanup.enter_context(contextlib.closing(InputFiles(patterns)))
            if isinstance(weights, str | os.PathLike):
                source = self.lay_out_checkpoint(input_files.open_files(weights, extra_files), cast)
                snapshot = self.allocate_snapshot(source, input_files)
            # Another kind of collection may refill one buffer as it is iterated.
            elif isinstance(weights, Mapping | Sequence | ItemsView):
                other_files = input_files.open_files(None, extra_files)
                model_format = ModelFormat.from_files(other_files)
                if not cast.is_enabled:
                    files = self._layout_cache.build_files(weights, model_format)
                else:  # The cache's segments read the caller's bytes as they are.
                    tensors, aliases = collect_tensors(
                        model_format.convert_tensors(weights), None, model_format.may_tie, cast
                    )
                    files = self.lay_out_tensors(tensors, aliases, model_format)
                    other_files = cast.update_configuration(other_files, iterate_shapes(tensors))
                snapshot = self.allocate_snapshot(build_source(files, other_files), input_files)
            else:
                other_files = input_files.open_files(None, extra_files)
                snapshot = self._spool_tensors(weights, other_files, input_files, cast)
            cleanup.pop_all()
        return snapshot

    def lay_out_checkpoint(self, files: list[SourceFile], cast: TensorCast) -> Source:
        """Validate saved files. They stay as they are, unless tensors are partitioned or cast."""
        source = Source(files)
        check_model_layout(source)
        if not self.partitioning.is_enabled and not cast.is_enabled:
            return source
        files = rewrite_checkpoint(source, cast, self.partitioning, self._max_shard_size)
        tensor_files = [file for file in files if file.header is not None]
        return build_source(tensor_files, [file for file in files if file.header is None])

    def lay_out_tensors(
        self, tensors: Sequence[FlatTensor], aliases: Mapping[str, str], model_format: ModelFormat
    ) -> list[SourceFile]:
        _, files = model_format.lay_out_tensors(
            tensors, aliases, self._max_shard_size, self.partitioning
        )
        return files

    def allocate_snapshot(self, source: Source, input_files: InputFiles) -> Snapshot:
        """`source` has no skipped segment in a local file."""
        source = self._device_copy.capture(source)
        if source.is_captured:
            input_files.verify_unchanged()
            input_files.close()
        return Snapshot(source, input_files, self.memory_pool)

    def close(self) -> None:
        for resource in (self.memory_pool, self._spool_pool, self._spool, self._device_copy):
            resource.close()

    def _spool_tensors(
        self, weights: Any, extra_files: list[SourceFile], input_files: InputFiles, cast: TensorCast
    ) -> Snapshot:
        model_format = ModelFormat.from_files(extra_files)
        pool, reused_layout = self._spool_pool, None
        self._spool.rewind()
        with contextlib.ExitStack() as layout_cleanup, contextlib.ExitStack() as snapshot_cleanup:
            if self._spooled_layout is not None:
                manifest, headers = self._spooled_layout
                reused_layout = ReusedLayout(pool.acquire(manifest), headers, self._spool)
                layout_cleanup.callback(pool.release, reused_layout.data)
            tensors, aliases = collect_tensors(
                model_format.convert_tensors(weights),
                (reused_layout or self._spool).store,
                model_format.may_tie,
                cast,
            )
            files = self.lay_out_tensors(tensors, aliases, model_format)
            extra_files = cast.update_configuration(extra_files, iterate_shapes(tensors))
            source = build_source(files, extra_files, is_spooled=True)
            if reused_layout and (remaining_source := reused_layout.skip_stored_tensors(source)):
                snapshot = Snapshot(remaining_source, input_files, pool, reused_layout.data.files)
                layout_cleanup.pop_all()
            else:
                snapshot = Snapshot(source, input_files, pool)
            snapshot_cleanup.callback(snapshot.release)
            if (
                reused_layout
            ):  # The source reads from the reused_layout's files, or lacks what they hold.
                snapshot.copy_all()
            snapshot_cleanup.pop_all()
        self._spooled_layout = snapshot.local_manifest, snapshot.headers
        return snapshot


def build_source(
    tensor_files: list[SourceFile], extra_files: list[SourceFile], *, is_spooled: bool = False
) -> Source:
    """Combine the files of the caller's tensors with its extra files, and validate them."""
    if not any(file.name.startswith(ADAPTER_STEM) for file in tensor_files):
        # Beside merged weights, it would make loaders look for an adapter.
        adapter_names = (ADAPTER_CONFIGURATION_NAME, BASE_MODEL_NAME)
        extra_files = [file for file in extra_files if file.name not in adapter_names]
    source = Source(tensor_files + extra_files, is_spooled=is_spooled)
    if extra_files and extra_files[0].is_local:  # Another rank cannot read them.
        check_model_layout(source)
    return source
