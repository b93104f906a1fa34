"""Rebuilds a version's content from a chain of packs."""

import os
import threading
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import PackSummary
from weightcast.archive.pack import ArchivedChunk
from weightcast.format.codec import decode_chunk
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import Manifest
from weightcast.format.mapped_file import MappedFile
from weightcast.format.parallel import get_thread_pool
from weightcast.format.version_data import VersionData
from weightcast.tasks import run_in_thread

ProgressCallback = Callable[[int, int], None]  # Completed and total bytes; called on any thread.


def create_scratch_files(manifest: Manifest, directory: Path | None) -> list[MappedFile]:
    """Map unnamed files in `directory`, or in memory. They vanish when closed or at exit."""
    files: list[MappedFile] = []
    try:
        for file in manifest.files:
            if directory is None:
                files.append(MappedFile.create_in_memory(file.size))
                continue
            path = directory / f".weightcast-{os.urandom(8).hex()}"
            try:
                files.append(MappedFile.open_path(path, file.size))
            finally:
                path.unlink(missing_ok=True)
    except BaseException:
        close_files(files)
        raise
    return files


def close_files(files: Sequence[MappedFile]) -> None:
    for file in files:
        file.close()


def _moves_bytes(pack: PackSummary) -> bool:
    """Return whether the deltas of `pack` refer to other offsets, and so cannot apply in place."""
    return pack.base_update_id is not None and pack.manifest.base_extents is not None


def _skip_to_base(
    packs: Sequence[PackSummary], data: VersionData, base: VersionData | None
) -> tuple[Sequence[PackSummary], VersionData | None]:
    """Drop the packs whose result `base` already holds."""
    for index, pack in enumerate(packs):
        if base is not None and pack.base_update_id == base.update_id:
            if base.files is data.files and any(map(_moves_bytes, packs[index:])):
                break
            return packs[index:], base
    return packs, None


async def rebuild_chain(
    client: ArchiveClient,
    packs: Sequence[PackSummary],
    data: VersionData,
    base: VersionData | None,
    scratch_directory: Path | None,
    on_progress: ProgressCallback | None,
) -> None:
    """Fill `data` and its chunk digest table. Only the final content is hashed."""
    packs, previous = _skip_to_base(packs, data, base)
    total_size = data.manifest.total_size
    payload_total = max(1, sum(pack.payload_bytes for pack in packs))
    payload_done = 0
    progress_lock = threading.Lock()

    def apply_chunk(target: VersionData, base: VersionData | None, chunk: ArchivedChunk) -> None:
        nonlocal payload_done
        decode_chunk(EncodedChunk(chunk.encoding, chunk.payload), target, chunk.index, base)
        if target is data:
            is_raw = chunk.encoding is Encoding.RAW  # Then the stream has hashed the content.
            digest = chunk.digest if is_raw else hash_chunk(data.get_chunk(chunk.index))
            data.set_chunk_digest(chunk.index, digest)
        if on_progress is not None:
            with progress_lock:
                payload_done = min(payload_total, payload_done + len(chunk.payload))
                on_progress(total_size * payload_done // payload_total, total_size)

    scratch: list[Sequence[MappedFile]] = []

    def add_scratch(manifest: Manifest) -> None:
        scratch.append(create_scratch_files(manifest, scratch_directory))

    try:
        for index, pack in enumerate(packs):
            if index == len(packs) - 1:
                target = data
            elif not any(map(_moves_bytes, packs[index + 1 :])):
                target = VersionData(pack.manifest, data.files)
            elif scratch and not _moves_bytes(pack):
                target = VersionData(pack.manifest, scratch[-1])
            else:
                await run_in_thread(get_thread_pool(), partial(add_scratch, pack.manifest))
                target = VersionData(pack.manifest, scratch[-1])
            is_in_place = previous is not None and previous.files is target.files
            await client.stream_pack(
                pack, partial(apply_chunk, target, target if is_in_place else previous)
            )
            previous = target
            while scratch and scratch[0] is not target.files:
                close_files(scratch.pop(0))
    finally:
        for files in scratch:
            close_files(files)
