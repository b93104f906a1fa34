"""Confirms, before the commit, the hashes of the chunks that are not sent raw.

An origin hashes only payloads, and a chunk with a wrong digest could never be read. So the
publisher hashes those chunks again, or only until a trusted host has rebuilt them.
See journal/linear-proof.md.
"""

from collections import deque

from weightcast.archive.messages import UploadConfirmed, WatchConfirmations
from weightcast.format.chunk_table import ChunkRow, UploadDigests
from weightcast.format.linear_checksum import compute_linear_checksum
from weightcast.format.manifest import ChunkRange
from weightcast.format.partition import MAX_PARTITION_COUNT
from weightcast.publisher.pipeline import Pipeline
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.window_encoder import create_memory_error
from weightcast.transport.persistent import OriginConnections

DEFAULT_TRUST_HOSTS = False  # See `Publisher`.


class Confirmations:
    """Create it on the event loop."""

    def __init__(self, origins: OriginConnections, *, trust_hosts: bool) -> None:
        self._digests: deque[UploadDigests] = deque(maxlen=MAX_PARTITION_COUNT)  # The latest.
        if not trust_hosts:
            return
        origins.router.add(UploadConfirmed, lambda _, notice: self._digests.append(notice.digests))
        for origin in origins:
            origin.add_connect_callback(lambda connection: connection.send(WatchConfirmations()))

    def confirm_rows(self, snapshot: Snapshot, digests: UploadDigests, pipeline: Pipeline) -> bool:
        """Return whether this rank's rows are the proved ones, and have their content's hashes.

        Call it after computing `digests`. Raises if the snapshot has changed instead.
        """
        data, proved_rows, wrong_ranges = snapshot.data, pipeline.encoder.proved_rows, []
        partition_digests = data.table.compute_partition_digests()

        def confirm_row(byte_range: ChunkRange) -> None:
            partition = data.manifest.files[byte_range.file_index].partition
            confirmed = self._digests.copy()
            if digests in confirmed or (
                partition is not None and partition_digests[partition] in confirmed
            ):
                return
            row, content = ChunkRow.decode(proved_rows[byte_range]), data.get_range(byte_range)
            if not row.matches_content(content):
                checksum = snapshot.linear_checksums.get(byte_range)
                if not (
                    checksum == compute_linear_checksum(content)
                    if checksum
                    else row.matches_checksum(content)
                ):
                    raise create_memory_error(byte_range)
                wrong_ranges.append(byte_range)
            snapshot.unmap_range(byte_range)

        rows = {r: data.table.get_row(data.layout.find_chunks(r).start) for r in proved_rows}
        if any(row.encode() != proved_rows[byte_range] for byte_range, row in rows.items()):
            return False
        pipeline.run_on_threads(
            confirm_row, [r for r, row in rows.items() if row.payload_digest != row.digest]
        )
        return not wrong_ranges
