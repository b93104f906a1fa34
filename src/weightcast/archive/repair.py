"""Ways to add a pack other than an upload, and the scan that finds corrupt ones."""

import asyncio
import contextlib
from functools import partial

from weightcast.archive.messages import PackSummary
from weightcast.archive.reader import ArchiveReader
from weightcast.archive.rebuild import PackSink, PackSource
from weightcast.archive.retention import are_deltas_kept
from weightcast.archive.store import ArchiveStore
from weightcast.config import MIB
from weightcast.errors import WeightcastError
from weightcast.format.manifest import ChunkLayout
from weightcast.system.tasks import run_in_thread

BATCH_BYTES = 32 * MIB  # Of content, between two chances to cancel or pause.


def _split_into_batches(pack: PackSummary) -> list[range]:
    indexes = range(ChunkLayout(pack.manifest).chunk_count)
    step = BATCH_BYTES // pack.manifest.chunk_size
    return [indexes[start : start + step] for start in indexes[::step]]


async def copy_pack(store: ArchiveStore, reader: ArchiveReader, pack: PackSummary) -> None:
    """Store `pack`, whose base must be here, from the origins where its chunks are intact."""
    is_repair = pack.update_id in store.packs  # The old pack stays until the new one is durable.
    async with store.unlimited_writer_lock if is_repair else contextlib.nullcontext():
        if not store.is_writing(pack.update_id):
            async with store.open_writer(pack.manifest, may_exceed_limit=is_repair) as writer:
                sink = PackSink(store, writer, pack.base_update_id)
                await reader.read_chunks(sink, pack.digests)
                await store.seal_pack(writer)


async def write_full_copy(
    store: ArchiveStore, pack: PackSummary, *, may_exceed_limit: bool = False
) -> None:
    """Replace `pack` with one that has no deltas. It holds one chunk of the version at a time."""
    if store.is_writing(pack.update_id):
        return
    source = PackSource.open_pack(store, pack.update_id)
    async with store.open_writer(pack.manifest, may_exceed_limit=may_exceed_limit) as writer:
        writer.table = await run_in_thread(
            store.executor, partial(store.read_table, pack.update_id)
        )

        def copy_chunks(indexes: range) -> None:
            for index in indexes:
                writer.add_payload(index, *source.read_independent_payload(index))

        for indexes in _split_into_batches(pack):
            await run_in_thread(store.executor, partial(copy_chunks, indexes))
        await store.seal_pack(writer, keep_deltas=are_deltas_kept(pack))


async def scrub_pack(store: ArchiveStore, update_id: str, bytes_per_second: float) -> None:
    """Read a whole pack, so that the store marks it if any byte is corrupt."""

    def read_chunks(indexes: range) -> int:
        return sum(len(source.read_stored_payload(index).payload) for index in indexes)

    with contextlib.suppress(WeightcastError):  # Dropped meanwhile, or now marked as corrupt.
        source = PackSource.open_pack(store, update_id)
        await run_in_thread(store.executor, partial(store.read_table, update_id))
        for indexes in _split_into_batches(store.get_pack(update_id).summary):
            byte_count = await run_in_thread(store.executor, partial(read_chunks, indexes))
            await asyncio.sleep(byte_count / bytes_per_second)
