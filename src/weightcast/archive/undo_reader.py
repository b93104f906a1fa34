"""Reads from the archive the changes that undo a sparse update."""

from weightcast.archive.reader import ArchiveReader
from weightcast.broadcast.state.masks import create_mask
from weightcast.errors import VersionUnavailableError
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import ChunkLayout, Manifest
from weightcast.format.partition import Partition
from weightcast.log.entry import LogEntry
from weightcast.store.changes import Change
from weightcast.store.interface import PayloadHeader


class _PayloadSink:
    """Keeps the payloads as they arrive, up to `max_bytes`."""

    def __init__(self, manifest: Manifest, base_update_id: str | None, max_bytes: int) -> None:
        self.manifest, self.base_update_id = manifest, base_update_id
        self.table, self.layout = ChunkTable(manifest), ChunkLayout(manifest)
        self.changes: dict[int, Change] = {}  # By chunk index.
        self._remaining_bytes = max_bytes

    def write_payload(self, index: int, header: PayloadHeader, payload: memoryview) -> bool:
        self._remaining_bytes -= len(payload)
        if self._remaining_bytes < 0:
            raise VersionUnavailableError(f"update_id={self.manifest.update_id} is too large")
        is_delta, byte_range = header.encoding is Encoding.DELTA, self.layout.locate_chunk(index)
        self.changes[index] = Change(byte_range, header.encoding, bytes(payload), is_delta)
        return True

    def rebuild_chunk(self, index: int, header: PayloadHeader, payload: memoryview) -> None:
        raise AssertionError("`write_payload` completes each chunk")

    def read_payload(self, index: int, base_update_id: str | None) -> tuple[PayloadHeader, bytes]:
        raise AssertionError("a reader has no receivers")

    def check_chunk(self, index: int) -> None:
        raise AssertionError("a reader has no receivers")


async def read_undo_changes(
    archive: ArchiveReader,
    upload: tuple[LogEntry, Manifest],
    base: tuple[LogEntry, Manifest],
    partition: Partition,
    max_bytes: int,
) -> list[Change]:
    """Return each reversible delta of `upload`, and the chunks of `base` for its other chunks.

    Both have equal files. Raises VersionUnavailableError if either part exceeds `max_bytes`.
    """
    (entry, manifest), (base_entry, base_manifest) = upload, base
    sink = _PayloadSink(manifest, base_entry.update_id, max_bytes)
    base_sink = _PayloadSink(base_manifest, None, max_bytes)
    with archive.keep_links_open():
        mask = create_mask(sink.layout.list_chunks(partition))
        await archive.read_chunks(sink, entry.digests, required_mask=mask)
        base_indexes = {
            index
            for change in sink.changes.values()
            if not change.is_reversible
            for index in base_sink.layout.find_chunks(change.byte_range)
        }
        if base_mask := create_mask(base_indexes):
            await archive.read_chunks(base_sink, base_entry.digests, required_mask=base_mask)
    deltas = [
        change
        for change in sink.changes.values()
        if base_indexes.isdisjoint(base_sink.layout.find_chunks(change.byte_range))
    ]
    return [*deltas, *base_sink.changes.values()]
