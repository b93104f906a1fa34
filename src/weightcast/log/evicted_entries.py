"""What a replica keeps in memory of the entries that it has only on disk. No I/O."""

from array import array
from bisect import bisect_left

from weightcast.log.entry import LogEntry

RESIDENT_ENTRY_COUNT = 32  # Older entries are evicted once they are stored.
_SEPARATOR = b"\xff"  # It never occurs in UTF-8.


class EvictedEntriesError(Exception):
    """The caller must read `versions` from storage, and repeat the request with those entries."""

    def __init__(self, versions: range) -> None:
        super().__init__(f"{versions=} are not in memory")
        self.versions = versions


class _PackedStrings:
    """An append-only list that takes 9 bytes per string besides its UTF-8 encoding."""

    def __init__(self) -> None:
        self._content = bytearray(_SEPARATOR)
        self._offsets = array("Q", [0])  # Of each separator.

    def __len__(self) -> int:
        return len(self._offsets) - 1

    def __getitem__(self, index: int) -> str:
        return self._content[self._offsets[index] + 1 : self._offsets[index + 1]].decode()

    def append(self, value: str) -> None:
        self._content += value.encode() + _SEPARATOR
        self._offsets.append(len(self._content) - 1)

    def find_last_index(self, value: str) -> int | None:
        offset = self._content.rfind(_SEPARATOR + value.encode() + _SEPARATOR)
        return None if offset < 0 else bisect_left(self._offsets, offset)


class EvictedEntries:
    """The request_id and update_id of versions 1 to `len(self)`."""

    def __init__(self) -> None:
        self._request_ids = _PackedStrings()
        self._update_ids = _PackedStrings()
        self.epochs = array("Q")  # Each publisher_epoch, without consecutive duplicates.
        self.rollback_versions: dict[int, int] = {}  # By the version of each rollback.

    def __len__(self) -> int:
        return len(self._request_ids)

    def add_entry(self, entry: LogEntry) -> None:
        assert entry.version == len(self) + 1, f"{entry.version=} does not follow {len(self)}"
        self._request_ids.append(entry.request_id)
        self._update_ids.append(entry.update_id)
        if entry.rollback_version:
            self.rollback_versions[entry.version] = entry.rollback_version
        if entry.publisher_epoch not in self.epochs[-1:]:
            self.epochs.append(entry.publisher_epoch)

    def matches_entry(self, entry: LogEntry) -> bool:
        index = entry.version - 1
        stored_ids = self._request_ids[index], self._update_ids[index]
        return stored_ids == (entry.request_id, entry.update_id)

    def get_update_id(self, version: int) -> str:
        return self._update_ids[version - 1]

    def find_request_version(self, request_id: str) -> int | None:
        index = self._request_ids.find_last_index(request_id)
        return None if index is None else index + 1

    def find_update_version(self, update_id: str) -> int | None:
        index = self._update_ids.find_last_index(update_id)
        return None if index is None else index + 1
