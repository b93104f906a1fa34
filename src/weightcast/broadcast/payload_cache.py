"""Keeps recent encoded chunks, so that a relay forwards them without encoding again. No I/O."""

from collections import OrderedDict, deque
from collections.abc import Container, Iterator
from typing import NamedTuple

from weightcast.config import MIB
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import Manifest

COMPRESSED_LIMIT_BYTES = 96 * MIB
MIN_DELTA_LIMIT_BYTES = 64 * MIB
DELTA_LIMIT_DIVISOR = 8  # Deltas may take this fraction of the version size, if that is more.
MAX_CHAIN_LENGTH = 16
MAX_UPDATE_COUNT = MAX_CHAIN_LENGTH + 1  # The longest chain to the head, and a staged upload.
CHAIN_END_COUNT = 2  # The newest updates: the head, and a staged upload.
_ENTRY_OVERHEAD_BYTES = 512


class _Entry(NamedTuple):
    payload: bytes | memoryview
    base_update_id: str | None
    # The chunk size if the delta compares equal offsets, so that it can be part of a chain.
    chain_chunk_size: int | None


class _ChainLink(NamedTuple):
    base_update_id: str | None
    chain_chunk_size: int | None


class _BoundedEntries:
    def __init__(self) -> None:
        self.entries: OrderedDict[tuple[str, int], _Entry] = OrderedDict()
        self.size_bytes = 0

    def add_entry(self, key: tuple[str, int], entry: _Entry, limit_bytes: int) -> None:
        self.remove_entry(key)
        self.entries[key] = entry
        self.size_bytes += len(entry.payload) + _ENTRY_OVERHEAD_BYTES
        while self.size_bytes > limit_bytes:
            self.remove_entry(next(iter(self.entries)))

    def remove_entry(self, key: tuple[str, int]) -> None:
        if (entry := self.entries.pop(key, None)) is not None:
            self.size_bytes -= len(entry.payload) + _ENTRY_OVERHEAD_BYTES

    def remove_oldest_entries(self, kept_update_ids: Container[str]) -> None:
        while self.entries and (key := next(iter(self.entries)))[0] not in kept_update_ids:
            self.remove_entry(key)

    def remove_updates(self, update_ids: Container[str]) -> None:
        for key in [key for key in self.entries if key[0] in update_ids]:
            self.remove_entry(key)


class PayloadCache:
    """The oldest payload is evicted first. A miss only means that the chunk is sent raw."""

    def __init__(self) -> None:
        self._deltas = _BoundedEntries()
        self._compressed = _BoundedEntries()
        self._update_ids: deque[str] = deque(maxlen=MAX_UPDATE_COUNT)
        self._links: dict[str, _ChainLink] = {}  # For each of those updates that has deltas.

    def add_chunk(
        self, manifest: Manifest, index: int, chunk: EncodedChunk, base_update_id: str | None
    ) -> None:
        if manifest.update_id not in self._update_ids:
            self._update_ids.append(manifest.update_id)
            self._links = {k: link for k, link in self._links.items() if k in self._update_ids}
            self._deltas.remove_oldest_entries(self._update_ids)
            self._compressed.remove_oldest_entries(self._update_ids)
        key = manifest.update_id, index
        if chunk.encoding is Encoding.COMPRESSED:
            entry = _Entry(chunk.payload, None, None)
            self._compressed.add_entry(key, entry, COMPRESSED_LIMIT_BYTES)
        elif chunk.encoding is Encoding.DELTA:
            chain_chunk_size = manifest.chunk_size if manifest.base_extents is None else None
            limit_bytes = max(MIN_DELTA_LIMIT_BYTES, manifest.total_size // DELTA_LIMIT_DIVISOR)
            entry = _Entry(chunk.payload, base_update_id, chain_chunk_size)
            self._deltas.add_entry(key, entry, limit_bytes)
            self._links[manifest.update_id] = _ChainLink(base_update_id, chain_chunk_size)

    def remove_chunk(self, update_id: str, index: int) -> None:
        self._deltas.remove_entry((update_id, index))
        self._compressed.remove_entry((update_id, index))

    def free_unused_payloads(self) -> None:
        """Keep only the deltas of the chains to the newest updates. Call it between transfers."""
        self._compressed = _BoundedEntries()
        chains = map(self._iterate_chain, list(self._update_ids)[-CHAIN_END_COUNT:])
        if unused_update_ids := set(self._links).difference(*chains):
            self._deltas.remove_updates(unused_update_ids)
            self._links = {k: link for k, link in self._links.items() if k not in unused_update_ids}

    def find_chunk(
        self, update_id: str, index: int, base_update_id: str | None, content_length: int
    ) -> EncodedChunk | None:
        """Return the smallest payload that a holder of `base_update_id` can decode, if any."""
        if base_update_id is not None:
            payloads = self._find_chain(update_id, index, base_update_id)
            if payloads and sum(map(len, payloads)) < content_length:
                payload = payloads[0] if len(payloads) == 1 else b"".join(reversed(payloads))
                return EncodedChunk(Encoding.DELTA, payload)
        entry = self._compressed.entries.get((update_id, index))
        return None if entry is None else EncodedChunk(Encoding.COMPRESSED, entry.payload)

    def _iterate_chain(self, update_id: str) -> Iterator[str]:
        """Yield the updates whose deltas `_find_chain` may return for `update_id`."""
        yield update_id
        if (link := self._links.get(update_id)) is None or link.chain_chunk_size is None:
            return
        chunk_size = link.chain_chunk_size
        for _ in range(MAX_CHAIN_LENGTH - 1):
            update_id = link.base_update_id or ""
            if (link := self._links.get(update_id)) is None or link.chain_chunk_size != chunk_size:
                return
            yield update_id

    def _find_chain(
        self, update_id: str, index: int, base_update_id: str
    ) -> list[bytes | memoryview]:
        """Return the deltas from `update_id` back to `base_update_id`, or none."""
        chain: list[_Entry] = []
        entry = self._deltas.entries.get((update_id, index))
        while entry is not None and len(chain) < MAX_CHAIN_LENGTH:
            if chain and not (
                entry.chain_chunk_size and entry.chain_chunk_size == chain[0].chain_chunk_size
            ):
                break
            chain.append(entry)
            if entry.base_update_id == base_update_id:
                return [link.payload for link in chain]
            entry = self._deltas.entries.get((entry.base_update_id or "", index))
        return []
