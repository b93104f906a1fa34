"""How a transfer reads and writes chunks, whether they are in a slot, a pack or a snapshot."""

from typing import NamedTuple, Protocol, runtime_checkable

from weightcast.format.chunk_table import ChunkRow, ChunkTable
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import Manifest


class FileRange(NamedTuple):
    """Bytes for `sendfile`. Whoever receives the range closes `descriptor`."""

    descriptor: int
    offset: int
    length: int


class PayloadHeader(NamedTuple):
    encoding: Encoding
    digest: bytes  # `hash_chunk` of the payload. For a raw one it equals `row.digest`.
    row: ChunkRow


class ChunkSource(Protocol):
    """Its methods block, and run on any thread."""

    manifest: Manifest
    base_update_id: str | None  # The version that its delta payloads apply to.

    def read_payload(
        self, index: int, base_update_id: str | None
    ) -> tuple[PayloadHeader, bytes | memoryview | FileRange]:
        """Return a payload that a holder of `base_update_id` can decode, or raise."""

    def check_chunk(self, index: int) -> None:
        """A receiver has rejected this chunk. If the stored copy is corrupt, tell its owner."""


class ChunkSink(ChunkSource, Protocol):
    """One thread at a time writes a chunk. A ChecksumMismatchError makes it missing again."""

    table: ChunkTable

    def write_payload(self, index: int, header: PayloadHeader, payload: memoryview) -> bool:
        """Store a payload that matches `header.digest`, and return whether the chunk is complete.

        Otherwise it can be relayed, and `rebuild_chunk` follows.
        """

    def rebuild_chunk(self, index: int, header: PayloadHeader, payload: memoryview) -> None: ...


@runtime_checkable
class MappedSink(Protocol):
    """A ChunkSink into whose memory a stream can read a raw payload, which saves a copy."""

    def get_chunk_buffer(self, index: int) -> memoryview | None:
        """Return the chunk's memory, if any. `write_payload` accepts it as the payload."""
