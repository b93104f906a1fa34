"""Reads chunks that the archive has lost from the hosts that still hold their version."""

import contextlib
import time

import numpy

from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.codec.chunk_decoder import decode_payload
from weightcast.errors import ChecksumMismatchError, VersionUnavailableError, WeightcastError
from weightcast.fleet.messages import HostReport, ReadRoster, RosterUpdate
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import EncodedChunk
from weightcast.format.manifest import ChunkLayout, ChunkRange, Manifest
from weightcast.origin.log.service import LogService
from weightcast.store.interface import PayloadHeader
from weightcast.system.randomness import private_random
from weightcast.system.runtime import wait_for_event
from weightcast.transport.persistent import OriginConnections

ROSTER_TIMEOUT_SECONDS = 10.0
IDLE_TIMEOUT_SECONDS = 2.0  # A host that has evicted the version does not say so.
POLL_SECONDS = 0.1
DOWNLOAD_TIMEOUT_SECONDS = 60.0
MAX_HOST_COUNT = 3  # That are asked for one range.


class _RangeSink:
    """A ChunkSink for a range of whole chunks. A host is trusted with nothing."""

    base_update_id: str | None = None

    def __init__(self, manifest: Manifest, byte_range: ChunkRange) -> None:
        self.manifest = manifest
        self.table = ChunkTable(manifest)
        self.content = numpy.empty(byte_range.length, numpy.uint8).data
        self._layout = ChunkLayout(manifest)
        self._offset = byte_range.offset

    def write_payload(self, index: int, header: PayloadHeader, payload: memoryview) -> bool:
        self.rebuild_chunk(index, header, payload)
        return True

    def rebuild_chunk(self, index: int, header: PayloadHeader, payload: memoryview) -> None:
        _, offset, length = self._layout.locate_chunk(index)
        chunk = self.content[offset - self._offset :][:length]
        decode_payload(EncodedChunk(header.encoding, payload), chunk)
        if hash_chunk(chunk) != header.row.digest:
            raise ChecksumMismatchError(f"chunk {index=} differs from its row's digest")

    def read_payload(self, index: int, base_update_id: str | None) -> tuple[PayloadHeader, bytes]:
        raise VersionUnavailableError(f"chunk {index=} is not relayed")

    def check_chunk(self, index: int) -> None:
        """No receiver has had it."""


class HostReader:
    def __init__(self, peers: OriginConnections, origin_index: int, log: LogService) -> None:
        self._peers = peers
        self._origin_index = origin_index
        self._log = log
        self._holders: dict[str, list[HostReport]] = {}  # By update ID.
        self._failures: set[tuple[str, str]] = set()  # Pairs of an address and an update ID.

    async def update_holders(self) -> None:
        """Until the next call, no host is asked again for a version that it has not sent."""
        self._failures = set()
        await self._read_roster()

    async def _read_roster(self) -> None:
        self._holders = {}
        with contextlib.suppress(WeightcastError):
            roster = await self._peers[self._origin_index].call(
                ReadRoster(), RosterUpdate, timeout_seconds=ROSTER_TIMEOUT_SECONDS
            )
            for report in private_random.sample(roster.reports, len(roster.reports)):
                for resident in report.state.versions:
                    if 1 <= resident.version <= self._log.chosen_version:
                        update_id = self._log.get_update_id(resident.version)
                        self._holders.setdefault(update_id, []).append(report)

    def list_holders(self, manifest: Manifest, file_index: int) -> list[str]:
        return [
            report.address
            for report in self._holders.get(manifest.update_id, ())
            if (report.address, manifest.update_id) not in self._failures
            and manifest.files[file_index].is_in_partition(report.state.stored_partition)
        ][:MAX_HOST_COUNT]

    async def read_range(
        self, address: str, manifest: Manifest, table: ChunkTable, byte_range: ChunkRange
    ) -> memoryview | None:
        """Return the verified content of whole chunks, or None if the host does not send it."""
        sink = _RangeSink(manifest, byte_range)
        mask = sum(1 << index for index in ChunkLayout(manifest).find_chunks(byte_range))
        with contextlib.closing(BroadcastNode(self._peers.config, NodeKind.AGENT)) as node:
            node.set_parents([address])
            try:
                download = node.start_download(sink, mask)
                download.require_table(table)
                while not await wait_for_event(download.ended, POLL_SECONDS):
                    if time.monotonic() > min(
                        download.progress_seconds + IDLE_TIMEOUT_SECONDS,
                        download.start_seconds + DOWNLOAD_TIMEOUT_SECONDS,
                    ):
                        break
                if download.transfer.verified == mask:
                    return sink.content
            finally:
                await node.withdraw_version(manifest.update_id)
        self._failures.add((address, manifest.update_id))
        await self._read_roster()
        return None
