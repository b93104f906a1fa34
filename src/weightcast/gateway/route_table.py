"""Where each session, group and prefix was last sent: a set-associative cache in mapped memory.

Processes write it without a lock. A route is only a preference, which the router checks against
the worker table, so a race costs one cache miss on a worker.
"""

import mmap
import struct
import time
from typing import NamedTuple

BUCKET_COUNT = 1 << 15
BUCKET_ENTRY_COUNT = 8
_ENTRY = struct.Struct("<QQQd")  # The key, the fields of `Route`, and the time of the last use.
_USE_TIMES = struct.Struct("<" + "24xd" * BUCKET_ENTRY_COUNT)
_BUCKET_BYTES = BUCKET_ENTRY_COUNT * _ENTRY.size
ROUTE_TABLE_BYTES = BUCKET_COUNT * _BUCKET_BYTES


class Route(NamedTuple):
    ring_position: int  # Identifies the worker in every process.
    branch_count: int


class RouteTable:
    """Occupies the first ROUTE_TABLE_BYTES of `memory`. Keys are nonzero 64-bit hashes."""

    def __init__(self, memory: mmap.mmap) -> None:
        self._memory = memory

    def __contains__(self, key: int) -> bool:
        return self._find_entry(key) >= 0

    def get_route(self, key: int) -> Route | None:
        if (offset := self._find_entry(key)) < 0:
            return None
        return Route(*_ENTRY.unpack_from(self._memory, offset)[1:3])

    def set_route(self, key: int, ring_position: int, added_branch_count: int = 0) -> None:
        """A new `key` replaces the least recently used entry of its bucket."""
        branch_count = added_branch_count
        if (offset := self._find_entry(key)) >= 0:
            branch_count += _ENTRY.unpack_from(self._memory, offset)[2]
        else:
            offset = key % BUCKET_COUNT * _BUCKET_BYTES
            use_times = _USE_TIMES.unpack_from(self._memory, offset)
            offset += use_times.index(min(use_times)) * _ENTRY.size
        # `pack_into` would first clear the entry, which a concurrent reader would see as a miss.
        entry = _ENTRY.pack(key, ring_position, branch_count, time.monotonic())
        self._memory[offset : offset + _ENTRY.size] = entry

    def _find_entry(self, key: int) -> int:
        """Return the entry's offset, or -1."""
        start = key % BUCKET_COUNT * _BUCKET_BYTES
        offset = self._memory.find(key.to_bytes(8, "little"), start, start + _BUCKET_BYTES)
        return -1 if offset % _ENTRY.size else offset
