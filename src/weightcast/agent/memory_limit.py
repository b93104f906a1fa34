"""Whether another slot fits in the agent's memory limit."""

from weightcast.config import MIB
from weightcast.store.deltas import compute_cache_limit
from weightcast.system.available_memory import check_memory_limit, read_private_memory_bytes

_IDLE_BYTES = 64 * MIB
_MAX_BUFFER_BYTES = 512 * MIB  # Arriving and queued payloads, decoders and compiled kernels.
_BUFFER_DIVISOR = 16
_PAGE_TABLE_DIVISOR = 512  # Without huge pages.


def check_slot_memory(unallocated_bytes: int, version_size: int) -> None:
    """Raise MemoryLimitError unless the slots' `unallocated_bytes` leave enough for a transfer."""
    cache_bytes = min(version_size, compute_cache_limit(version_size))
    peak_bytes = _IDLE_BYTES + cache_bytes + min(version_size // _BUFFER_DIVISOR, _MAX_BUFFER_BYTES)
    growth_bytes = max(0, peak_bytes - read_private_memory_bytes())
    check_memory_limit(unallocated_bytes + unallocated_bytes // _PAGE_TABLE_DIVISOR + growth_bytes)
