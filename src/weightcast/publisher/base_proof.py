"""Proves that the archive can rebuild another publisher's upload, before a delta refers to it.

An earlier release may have committed a payload that does not rebuild. See journal/base-proof.md.
"""

import asyncio
import logging

from weightcast.archive.interface import VersionReader
from weightcast.errors import WeightcastError
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.manifest import ChunkLayout
from weightcast.log.entry import LogEntry
from weightcast.publisher.base import Base
from weightcast.system.parallel import MAX_CODING_THREAD_COUNT
from weightcast.system.tasks import run_all

logger = logging.getLogger(__name__)


class BaseProof:
    """Covers this rank's chunks of one upload at a time."""

    def __init__(self, archive: VersionReader) -> None:
        self.proved_update_id = ""  # The owner sets it after its own upload, or after a download.
        self._archive = archive
        self._unproved_indexes: dict[str, set[int]] = {}  # Of the last upload, by its ID.

    async def finish_proof(self, base: Base, head: LogEntry, timeout_seconds: float) -> bool:
        """Return whether deltas may refer to `head`, whose content is that of `base`."""
        try:
            if self.proved_update_id != head.update_id:
                async with asyncio.timeout(timeout_seconds):
                    await self._rebuild_chunks(base, head)
        except (WeightcastError, TimeoutError) as error:
            logger.warning("version %d is not proved to rebuild: error=%r", head.version, error)
            return False
        self.proved_update_id = head.update_id
        return True

    async def _rebuild_chunks(self, base: Base, entry: LogEntry) -> None:
        async def rebuild_in_archive() -> None:
            for index in iterator:  # The archive verifies all of a byte's chunk.
                byte_range = layout.locate_chunk(index)._replace(length=1)
                await self._archive.read_range(entry.update_id, byte_range)
                indexes.discard(index)

        layout = ChunkLayout(manifest := await self._archive.read_manifest(entry.update_id))
        if entry.update_id not in self._unproved_indexes:
            table = await self._archive.read_table(manifest, entry.digests)
            self._unproved_indexes = {entry.update_id: _find_encoded_chunks(base, layout, table)}
        iterator = iter(sorted(indexes := self._unproved_indexes[entry.update_id]))
        await run_all(rebuild_in_archive() for _ in range(MAX_CODING_THREAD_COUNT))


def _find_encoded_chunks(base: Base, layout: ChunkLayout, table: ChunkTable) -> set[int]:
    """A raw chunk needs no proof: the archive has compared it with the content's digest."""
    return {
        index
        for file_index, file in enumerate(base.data.files)
        if file.size
        for index in layout.get_file_chunks(file_index)
        if (row := table.get_row(index)).payload_digest != row.digest
    }
