"""What a replica keeps in memory of the entries that it has only on disk. No I/O."""

from array import array
from bisect import bisect_left

from weightcast.log.entry import LogEntry, measure_entry_bytes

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
    """The request_id and update_id of the entries up to `last_version`."""

    def __init__(self) -> None:
        self.versions = array("Q")  # Ascending.
        self.sizes = array("I")  # Of each encoded entry, in bytes.
        self.rollback_versions: dict[int, int] = {}  # By the version of each rollback.
        self._request_ids = _PackedStrings()
        self._update_ids = _PackedStrings()

    def __len__(self) -> int:
        return len(self.versions)

    @property
    def last_version(self) -> int:
        return self.versions[-1] if self.versions else 0

    def add_entry(self, entry: LogEntry) -> None:
        assert entry.parent_version == self.last_version, (
            f"{entry.version=} does not follow {self.last_version}"
        )
        self.versions.append(entry.version)
        self.sizes.append(measure_entry_bytes(entry))
        self._request_ids.append(entry.request_id)
        self._update_ids.append(entry.update_id)
        if entry.rollback_version:
            self.rollback_versions[entry.version] = entry.rollback_version

    def matches_entry(self, entry: LogEntry) -> bool:
        index = bisect_left(self.versions, entry.version)
        stored = self.versions[index], self._request_ids[index], self._update_ids[index]
        return stored == (entry.version, entry.request_id, entry.update_id)

    def get_update_id(self, version: int) -> str:
        """Return an empty string if a restore has skipped `version`."""
        index = bisect_left(self.versions, version)
        return self._update_ids[index] if self.versions[index] == version else ""

    def find_request_version(self, request_id: str) -> int | None:
        index = self._request_ids.find_last_index(request_id)
        return None if index is None else self.versions[index]

    def find_update_version(self, update_id: str) -> int | None:
        index = self._update_ids.find_last_index(update_id)
        return None if index is None else self.versions[index]
