"""Recent encoded payloads, and chains of deltas for a receiver that is several versions behind."""

import threading
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Container
from typing import NamedTuple

from weightcast.config import MIB
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import Manifest
from weightcast.store.interface import PayloadHeader

# Bytes bound a chain: the cache's limit, and the chunk's length. This bounds only the decoder's
# work for deltas that change almost nothing.
MAX_CHAIN_LENGTH = 200
MIN_CACHE_BYTES = 96 * MIB
CACHE_DIVISOR = 8  # The cache may take this fraction of the version size, if that is more.


class HeldPayload(NamedTuple):
    manifest: Manifest
    base_update_id: str | None  # An older version than the manifest's base if this is a chain.
    header: PayloadHeader
    payload: bytes | memoryview


def _is_chainable(held: HeldPayload) -> bool:
    return held.header.encoding is Encoding.DELTA and held.manifest.base_extents is None


def join_deltas(
    newest: HeldPayload,
    base_update_id: str | None,
    content_length: int,
    find_payload: Callable[[str], HeldPayload | None],
) -> tuple[PayloadHeader, bytes] | None:
    """Return one chunk's deltas since `base_update_id` as one, if it is shorter than the content.

    `find_payload(update_id)` returns the payload with the same chunk index in that upload.
    """
    payloads: list[bytes | memoryview] = []
    held: HeldPayload | None = newest
    chain_bytes = 0
    while held and base_update_id and len(payloads) < MAX_CHAIN_LENGTH:
        payloads.append(held.payload)
        chain_bytes += len(held.payload)
        if (
            not _is_chainable(held)
            or held.manifest.chunk_size != newest.manifest.chunk_size
            or chain_bytes >= content_length
        ):
            break
        if held.base_update_id == base_update_id:
            chain = b"".join(reversed(payloads))
            return newest.header._replace(digest=hash_chunk(chain)), chain
        held = find_payload(held.base_update_id or "")
    return None


def compute_cache_limit(version_size: int) -> int:
    return max(MIN_CACHE_BYTES, version_size // CACHE_DIVISOR)


class PayloadCache:
    """Lets a relay forward encoded chunks as it received them. After a miss it sends them raw.

    Thread-safe. The oldest payload is evicted first.
    """

    def __init__(self) -> None:
        self._updates: OrderedDict[str, OrderedDict[int, HeldPayload]] = OrderedDict()
        self._size_bytes = 0
        self._lock = threading.Lock()

    def add_payload(self, index: int, held: HeldPayload, version_size: int) -> None:
        limit_bytes = compute_cache_limit(version_size)
        with self._lock:
            self._remove_payload(held.manifest.update_id, index)
            self._updates.setdefault(held.manifest.update_id, OrderedDict())[index] = held
            self._size_bytes += len(held.payload)
            # One update more than the longest chain: a staged upload may never commit.
            while self._size_bytes > limit_bytes or len(self._updates) > MAX_CHAIN_LENGTH + 1:
                update_id, payloads = next(iter(self._updates.items()))
                self._remove_payload(update_id, next(iter(payloads)))

    def get_payload(self, update_id: str, index: int) -> HeldPayload | None:
        payloads = self._updates.get(update_id)
        return None if payloads is None else payloads.get(index)

    def remove_payload(self, update_id: str, index: int) -> None:
        with self._lock:
            self._remove_payload(update_id, index)

    def remove_compressed_payloads(self) -> None:
        """Call it between transfers: only deltas are of use to a host that is behind."""
        with self._lock:
            for update_id, payloads in list(self._updates.items()):
                for index, held in list(payloads.items()):
                    if held.header.encoding is not Encoding.DELTA:
                        self._remove_payload(update_id, index)

    def remove_unreachable_payloads(self, served_update_ids: Container[str]) -> None:
        """Keep the payloads of the served uploads, and the chains of deltas that lead to them."""
        linked_indexes: defaultdict[str | None, set[int]] = defaultdict(set)  # By base update ID.
        with self._lock:
            for update_id, payloads in reversed(list(self._updates.items())):
                is_served = update_id in served_update_ids
                for index, held in list(payloads.items()):
                    if _is_chainable(held) and (is_served or index in linked_indexes[update_id]):
                        linked_indexes[held.base_update_id].add(index)
                    elif not is_served:
                        self._remove_payload(update_id, index)

    def _remove_payload(self, update_id: str, index: int) -> None:
        if (payloads := self._updates.get(update_id)) and (held := payloads.pop(index, None)):
            self._size_bytes -= len(held.payload)
            if not payloads:
                del self._updates[update_id]
