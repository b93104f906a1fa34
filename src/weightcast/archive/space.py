"""The one byte limit that the archives of all models on an origin's disk share."""

import threading
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, Protocol

from weightcast.archive.pack_writer import PackWriter
from weightcast.config import MIB

MAX_FREE_SPACE_RESERVE_BYTES = 256 * MIB  # Left for the manifest logs, which share the disk.


class _Store(Protocol):
    directory: Path
    used_bytes: int
    drop_history: Callable[[int], Coroutine[Any, Any, None]] | None
    count_history_bytes: Callable[[], int]

    @property
    def nominal_available_bytes(self) -> int: ...


class ArchiveSpace:
    """The default limit is half of the space available to the archives."""

    def __init__(self, configured_limit_bytes: int | None) -> None:
        self.configured_limit_bytes = configured_limit_bytes
        self.limit_bytes = configured_limit_bytes or 0
        self.used_bytes = 0  # Includes partial packs.
        self.peak_bytes = 0  # The most that they have held or been entitled to within the limit.
        self.capacity_bytes = 0
        self.removed_pack_count = 0
        self.sharing_origin_count = 1  # The cluster's origins on this file system.
        self.unlimited_writers: tuple[PackWriter, ...] = ()  # Their bytes count once they close.
        self.lock = threading.Lock()  # For changes of `used_bytes`, here and in a store.
        self._stores: dict[Path, _Store] = {}
        self._log_sizes: dict[Path, int] = {}  # The largest so far, by the store's directory.
        self._free_bytes = 0  # Of the file system, as last measured.
        self._max_peak_bytes = 0  # The most that this file system allows.

    @property
    def counted_bytes(self) -> int:
        return self.used_bytes - sum(writer.reserved_bytes for writer in self.unlimited_writers)

    @property
    def first_store(self) -> _Store:
        return next(iter(self._stores.values()))

    def add_store(self, store: _Store) -> None:
        """It replaces an earlier store of its directory."""
        with self.lock:
            previous = self._stores.get(store.directory)
            self._stores[store.directory] = store
            self.used_bytes += store.used_bytes - (previous.used_bytes if previous else 0)
        self.peak_bytes = max(self.peak_bytes, self.used_bytes)

    def restore_peak(self, peak_bytes: int) -> None:
        """Raise `peak_bytes` as far as this disk allows: an earlier process's may be larger."""
        self.peak_bytes = max(self.peak_bytes, min(peak_bytes, self._max_peak_bytes))

    def record_reservation(self, byte_count: int) -> None:
        """Count the free space for the next upload in `peak_bytes`, as far as it exists.

        Origins on one file system all see that space, so each may count only its share.
        """
        if self.sharing_origin_count > 1 and self.configured_limit_bytes is None:
            free_bytes = self.capacity_bytes - self.used_bytes
            byte_count = min(byte_count, free_bytes // self.sharing_origin_count)
        reserved_bytes = min(self.counted_bytes + byte_count, self.limit_bytes, self.capacity_bytes)
        self.peak_bytes = max(self.peak_bytes, reserved_bytes)

    def record_log_size(self, store: _Store, byte_count: int) -> None:
        """The growth of an origin's databases lowers what the archives are entitled to."""
        previous_bytes = self._log_sizes.setdefault(store.directory, byte_count)
        if byte_count > previous_bytes and self.configured_limit_bytes is not None:
            self._log_sizes[store.directory] = byte_count
            self.peak_bytes = max(0, self.peak_bytes - (byte_count - previous_bytes))

    def update_capacity(self, total_bytes: int, _used_bytes: int, free_bytes: int) -> None:
        reserve_bytes = min(MAX_FREE_SPACE_RESERVE_BYTES, total_bytes // 16)
        self._free_bytes, self._max_peak_bytes = free_bytes, total_bytes - reserve_bytes
        if self.configured_limit_bytes is None:
            self.peak_bytes = max(self.peak_bytes, min(self.used_bytes, self.limit_bytes))
        # Other files' growth takes most of the reserve before it takes from `peak_bytes`.
        usable_bytes = self.used_bytes + free_bytes
        retained_bytes = min(self.peak_bytes, usable_bytes - reserve_bytes // 4)
        self.capacity_bytes = max(usable_bytes - reserve_bytes, retained_bytes)
        if self.configured_limit_bytes is None:
            self._max_peak_bytes = total_bytes // 2
            # The archive grows only while it is smaller than the free space, so origins that share
            # a file system cannot fill it. What other programs write later does not shrink it.
            self.limit_bytes = max(self.peak_bytes, usable_bytes // 2)
        else:
            self.restore_peak(min(self.limit_bytes, self.capacity_bytes))

    def is_disk_exhausted(self, required_bytes: int) -> bool:
        """Return whether `required_bytes` exceed the default limit only because of other programs.

        An archive within that limit leaves as much of its disk free as it could ever drop.
        """
        has_default_limit = self.configured_limit_bytes is None
        is_alone = self.sharing_origin_count == 1
        is_within_limit = self.used_bytes <= self._max_peak_bytes  # Not after a move to less space.
        is_full = self._free_bytes < required_bytes
        return has_default_limit and is_alone and is_within_limit and is_full

    def count_history_bytes(self, excluded_store: _Store) -> int:
        """Return the most that `free_other_stores` could free for `excluded_store`."""
        stores = [store for store in self._stores.values() if store is not excluded_store]
        return sum(store.count_history_bytes() for store in stores if store.drop_history)

    async def free_other_stores(
        self, store: _Store, required_bytes: int, min_store_bytes: int = 0
    ) -> None:
        """Drop old versions of the stores above `min_store_bytes`, the largest first."""
        if store.nominal_available_bytes < required_bytes:
            for other in sorted(self._stores.values(), key=lambda item: -item.used_bytes):
                is_needed = store.nominal_available_bytes < required_bytes and other is not store
                if is_needed and other.drop_history and other.used_bytes > min_store_bytes:
                    await other.drop_history(required_bytes)
