"""Decides whether a host that skips versions takes its chain of deltas from the origins. No I/O."""

from dataclasses import dataclass, field
from typing import NamedTuple

MIN_ORIGIN_CHUNK_COUNT = 8  # A sparse update can have some dense chunks.
MIN_CHAIN_LAG = 4  # Past P5's limit. A host that is fewer versions behind stays with its parents.
MAX_CACHED_LAG = 12  # Relays cache about this many updates of 1%.


class ReceiverLag(NamedTuple):
    version_count: int = 0  # From its newest version to the head.
    is_new_host: bool = False  # It has no version, and started after the upload.


NO_LAG = ReceiverLag()


@dataclass(slots=True)
class PayloadTotals:
    chunk_count: int = 0
    payload_bytes: int = 0
    content_bytes: int = 0

    @property
    def is_mostly_full(self) -> bool:
        return 2 * self.payload_bytes > self.content_bytes


@dataclass(slots=True)
class ChainSource:
    """Relays cache fewer deltas than the origins store, and send full chunks for the others."""

    is_chain_long: bool = False  # Each parent would send full chunks before it is cancelled.
    relays: PayloadTotals = field(default_factory=PayloadTotals)
    origins: PayloadTotals = field(default_factory=PayloadTotals)

    def add_payload(self, payload_bytes: int, content_bytes: int, *, is_from_origin: bool) -> None:
        totals = self.origins if is_from_origin else self.relays
        totals.chunk_count += 1
        totals.payload_bytes += payload_bytes
        totals.content_bytes += content_bytes

    @property
    def prefers_origins(self) -> bool:
        """True once relays seem to lack the chain, until the origins prove to have no chain."""
        has_sample = self.origins.chunk_count >= MIN_ORIGIN_CHUNK_COUNT
        is_chain_uncached = self.is_chain_long or self.relays.is_mostly_full
        return is_chain_uncached and not (has_sample and self.origins.is_mostly_full)
