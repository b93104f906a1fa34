"""Dates an origin's blocks by the other origins' copies when it has caught up. No I/O."""

from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable
from statistics import median_low

from weightcast.sessions.messages import SessionBlock
from weightcast.sessions.store import SessionStore

MAX_COPY_ERROR_SECONDS = 5.0  # The timeouts of the calls that copy a block permit this difference.


def is_clock_outvoted(peer_offsets: Collection[float], origin_count: int) -> bool | None:
    """Return whether a majority's wall clocks agree without this origin's, or None if unknown.

    `peer_offsets` are the peers' clocks minus this one. At most a minority is ever outvoted.
    """
    offsets = sorted([0.0, *peer_offsets])
    ranges = zip(offsets, offsets[origin_count // 2 :], strict=False)  # Each spans a majority.
    distances = [max(low, -high) for low, high in ranges if high - low <= MAX_COPY_ERROR_SECONDS]
    if distances:
        return min(distances) > MAX_COPY_ERROR_SECONDS
    return False if len(offsets) == origin_count else None


class ReportedStartTimes:
    """The start of each block in `store`, on this origin's clock, according to each source.

    After a reboot, a disk's blocks are dated by one wall clock, which may be wrong.
    """

    def __init__(self, store: SessionStore) -> None:
        self._store = store
        self._start_times: defaultdict[Hashable, dict[str, float]] = defaultdict(dict)

    def record_blocks(
        self, source: Hashable, blocks: Iterable[SessionBlock], clock_offset_seconds: float
    ) -> None:
        """Call it after the store has merged `blocks`."""
        start_times = self._start_times[source]
        for block in blocks:
            start_times[block.header.block_id] = block.header.start_seconds + clock_offset_seconds
        if len(start_times) > 2 * self._store.block_count:
            for block_id in start_times.keys() - self._store.block_ids:
                del start_times[block_id]

    def discard_source(self, source: Hashable) -> None:
        """Date its blocks by the other sources, and remove those that only it has."""
        corrections: dict[str, float | None] = {}
        for block_id in self._start_times.pop(source, {}):
            if block_id in self._store.block_ids:
                values = [item[block_id] for item in self._start_times.values() if block_id in item]
                corrections[block_id] = median_low(values) if values else None
        self._store.replace_start_times(corrections)

    def correct_store(self, running_sources: Collection[Hashable], is_complete: bool) -> None:
        """Apply the median of `running_sources`, which use no wall clock, or else of all sources.

        With `is_complete`, they have every confirmed session, so any other block is removed.
        """
        running_tables = [self._start_times[source] for source in running_sources]
        all_tables = [] if is_complete else list(self._start_times.values())
        corrections: dict[str, float | None] = {}
        for block_id in self._store.block_ids:
            values = [table[block_id] for table in running_tables if block_id in table]
            values = values or [table[block_id] for table in all_tables if block_id in table]
            stored_seconds = self._store.get_start_seconds(block_id)
            if not values:
                corrections[block_id] = None
            elif abs(median_low(values) - stored_seconds) > MAX_COPY_ERROR_SECONDS:
                corrections[block_id] = median_low(values)
        self._start_times.clear()
        if corrections:
            self._store.replace_start_times(corrections)
