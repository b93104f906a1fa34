"""Dates an origin's blocks by the other origins' copies when it has caught up. No I/O."""

from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable
from statistics import median_low

from weightcast.sessions.messages import SessionBlock
from weightcast.sessions.store import SessionStore

MAX_COPY_ERROR_SECONDS = 5.0  # The timeouts of the calls that copy a block permit this difference.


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
