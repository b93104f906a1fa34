"""Ways to add a pack other than an upload, and the scan that finds corrupt ones."""

import asyncio
import contextlib
from functools import partial
from itertools import pairwise

from weightcast.archive.client import ArchiveClient
from weightcast.archive.messages import (
    ChunkDigestTable,
    PackSummary,
    ReadChunkDigests,
)
from weightcast.archive.pack import ArchivedChunk
from weightcast.archive.store import ArchiveStore
from weightcast.config import MIB
from weightcast.errors import ChecksumMismatchError, WeightcastError
from weightcast.format.digest import compute_version_digest
from weightcast.format.encoding import EncodedChunk
from weightcast.format.manifest import ChunkLayout
from weightcast.format.version_data import VersionData
from weightcast.tasks import run_in_thread

PEER_TIMEOUT_SECONDS = 5.0
SCRUB_BATCH_BYTES = 32 * MIB


async def copy_pack(store: ArchiveStore, client: ArchiveClient, pack: PackSummary) -> None:
    """Store `pack`, taking each chunk from any origin where it is intact."""
    request = ReadChunkDigests(pack.update_id)
    table, address = await client.call_any(request, ChunkDigestTable, PEER_TIMEOUT_SECONDS)
    compute_digest = partial(compute_version_digest, pack.manifest, table.chunk_digests)
    if await run_in_thread(store.executor, compute_digest) != pack.digest:
        raise ChecksumMismatchError(f"{address} sent wrong chunk digests for {pack.update_id=}")
    if store.is_writing(pack.update_id):
        return
    writer = store.create_writer(pack.manifest)

    def add_chunk(chunk: ArchivedChunk) -> None:
        writer.add_chunk(chunk.index, EncodedChunk(chunk.encoding, chunk.payload), chunk.digest)

    try:
        await client.stream_pack(pack, add_chunk)
        await writer.seal(table.chunk_digests)
    finally:
        await writer.abort()


async def write_full_copy(store: ArchiveStore, data: VersionData) -> None:
    """Store a complete version without deltas, replacing its present pack."""
    if store.is_writing(data.update_id):
        return
    writer = store.create_writer(data.manifest)

    def add_all_chunks() -> None:
        for index in range(data.layout.chunk_count):
            writer.add_content(index, data.get_chunk(index), data.get_chunk_digest(index))

    try:
        await run_in_thread(store.executor, add_all_chunks)
        await writer.seal(bytes(data.chunk_digests))
    finally:
        await writer.abort()


async def scrub_pack(store: ArchiveStore, update_id: str, bytes_per_second: float) -> None:
    """Read a whole pack, so that the store marks it if any byte is corrupt."""
    with contextlib.suppress(WeightcastError):  # Dropped meanwhile, or now marked as corrupt.
        pack = store.get_pack(update_id)
        await store.read_chunk_digests(update_id)
        chunk_count = ChunkLayout(pack.summary.manifest).chunk_count
        batch_count = 1 + pack.size // SCRUB_BATCH_BYTES
        for start, end in pairwise(chunk_count * i // batch_count for i in range(batch_count + 1)):
            await store.read_chunks(update_id, range(start, end), lambda chunk: None)
            await asyncio.sleep(pack.size / batch_count / bytes_per_second)
