"""One origin's blocks of sessions. No I/O: the caller passes the time."""

import heapq
import secrets
from collections import Counter
from collections.abc import Iterable
from itertools import islice

from weightcast.fleet.messages import ChangeCursor
from weightcast.sessions.messages import (
    BlockHeader,
    SessionBlock,
    SessionKind,
)

MAX_BLOCK_COUNT = 1_000_000  # A block counts until its lifetime and the grace period have passed.
# How long a block outlives its sessions. It must exceed the difference between the ages that two
# origins have for one block, which the timeouts of their calls limit to a few seconds.
TOMBSTONE_GRACE_SECONDS = 60.0
MAX_COPY_ERROR_SECONDS = 5.0  # The timeouts of the calls that copy a block permit this difference.
MAX_CHANGES_PER_BLOCK = 4  # Bounds the change log, and the file that stores it.


class SessionStore:
    """Merging is commutative and idempotent, so origins converge whatever the message order.

    Each change has a sequence number. The changes from `first_sequence` on include every block.
    """

    def __init__(self, max_block_count: int = MAX_BLOCK_COUNT) -> None:
        self.open_counts: Counter[int] = Counter()  # By version, without archive pins.
        self.training_counts: Counter[int] = Counter()  # The same without evaluations.
        self.evaluation_counts: Counter[int] = Counter()  # Only evaluations and archive pins.
        self.first_sequence = 0
        self.next_sequence = 0
        self.expiry_count = 0  # Of blocks, since the start.
        self._counters = {
            SessionKind.TRAINING: (self.open_counts, self.training_counts),
            SessionKind.EVALUATION: (self.open_counts, self.evaluation_counts),
            SessionKind.ARCHIVE_PIN: (self.evaluation_counts,),
        }
        self._max_block_count = max_block_count
        self._format_1_count = 0  # Blocks of one session each, which the limit omits.
        self._log_id = secrets.token_hex(8)
        self._blocks: dict[int, SessionBlock] = {}  # By the sequence of the last change.
        self._sequences: dict[str, int] = {}  # By block ID.
        self._session_counts: dict[str, int] = {}  # Open sessions, by ID of an unexpired block.
        self._expiry_heap: list[tuple[float, str]] = []
        self._removal_heap: list[tuple[float, str]] = []

    @property
    def block_count(self) -> int:
        return len(self._blocks)

    @property
    def cursor(self) -> ChangeCursor:
        return ChangeCursor(self._log_id, self.next_sequence)

    def list_refused_ids(self, blocks: list[SessionBlock]) -> list[str]:
        """Return the IDs of those that a full store lacks. It accepts deletions."""
        if len(self._blocks) - self._format_1_count < self._max_block_count:
            return []
        block_ids = (block.header.block_id for block in blocks if block.created)
        return [block_id for block_id in block_ids if block_id not in self._sequences]

    def merge_block(self, block: SessionBlock, clock_offset_seconds: float) -> None:
        """`clock_offset_seconds` is this store's clock minus that of `block`."""
        block_id = block.header.block_id
        if (sequence := self._sequences.get(block_id)) is None:
            stored = SessionBlock(block.header.shift_clock(clock_offset_seconds), b"", b"")
            self._session_counts[block_id] = 0
            self._format_1_count += not block.header.key
            end_seconds = stored.header.start_seconds + stored.header.lifetime_seconds
            heapq.heappush(self._expiry_heap, (end_seconds, block_id))
        else:
            stored = self._blocks[sequence]
            if stored.deleted == block.deleted and stored.created == block.created:
                return
        created = decode_bitmap(stored.created) | decode_bitmap(block.created)
        deleted = decode_bitmap(stored.deleted) | decode_bitmap(block.deleted)
        merged = SessionBlock(stored.header, encode_bitmap(created), encode_bitmap(deleted))
        if sequence is not None and merged == stored:
            return
        if (previous_count := self._session_counts.get(block_id)) is not None:
            count = self._session_counts[block_id] = (created & ~deleted).bit_count()
            self._add_open_count(stored.header, count - previous_count)
        self._append_change(merged)
        self._compact_changes()

    def get_session(self, block_id: str, index: int) -> tuple[BlockHeader, bool] | None:
        """Return the header and whether the session is deleted. The caller checks its age."""
        if (sequence := self._sequences.get(block_id)) is None:
            return None
        block, bit = self._blocks[sequence], 1 << (index & 7)
        byte_index = index >> 3
        if byte_index < len(block.deleted) and block.deleted[byte_index] & bit:
            return block.header, True
        if byte_index < len(block.created) and block.created[byte_index] & bit:
            return block.header, False
        return None

    def merge_later_blocks(self, items: Iterable[tuple[SessionBlock, float]]) -> None:
        """Like `merge_block` for each item, but copies with different starts take the later."""
        start_times: dict[str, float] = {}
        for block, offset_seconds in items:
            self.merge_block(block, offset_seconds)
            block_id, start_seconds = block.header.block_id, block.header.start_seconds
            stored_seconds = self._blocks[self._sequences[block_id]].header.start_seconds
            if start_seconds + offset_seconds - stored_seconds > MAX_COPY_ERROR_SECONDS:
                start_times[block_id] = start_seconds + offset_seconds
        if not start_times:
            return
        for heap in (self._expiry_heap, self._removal_heap):
            heap[:] = [item for item in heap if item[1] not in start_times]
            heapq.heapify(heap)
        for block_id, start_seconds in start_times.items():
            block = self._blocks.pop(self._sequences.pop(block_id))
            self._format_1_count -= not block.header.key
            self._add_open_count(block.header, -self._session_counts.pop(block_id, 0))
            self.merge_block(block, start_seconds - block.header.start_seconds)

    def read_changes(
        self, cursor: ChangeCursor, max_count: int
    ) -> tuple[list[SessionBlock], ChangeCursor]:
        """Return the blocks that changed after `cursor`, or all for another store's cursor."""
        start = max(cursor.sequence if cursor.log_id == self._log_id else 0, self.first_sequence)
        live_sequences = filter(self._blocks.__contains__, range(start, self.next_sequence))
        blocks = list(map(self._blocks.__getitem__, islice(live_sequences, max_count)))
        return blocks, ChangeCursor(self._log_id, next(live_sequences, self.next_sequence))

    def expire_blocks(self, now_seconds: float) -> None:
        """An expired block no longer counts, and is removed after TOMBSTONE_GRACE_SECONDS."""
        while self._expiry_heap and self._expiry_heap[0][0] <= now_seconds:
            end_seconds, block_id = heapq.heappop(self._expiry_heap)
            header = self._blocks[self._sequences[block_id]].header
            self._add_open_count(header, -self._session_counts.pop(block_id))
            self.expiry_count += 1
            heapq.heappush(self._removal_heap, (end_seconds + TOMBSTONE_GRACE_SECONDS, block_id))
        while self._removal_heap and self._removal_heap[0][0] <= now_seconds:
            block = self._blocks.pop(self._sequences.pop(heapq.heappop(self._removal_heap)[1]))
            self._format_1_count -= not block.header.key

    def _append_change(self, block: SessionBlock) -> None:
        self._blocks.pop(self._sequences.get(block.header.block_id, -1), None)
        self._blocks[self.next_sequence] = block
        self._sequences[block.header.block_id] = self.next_sequence
        self.next_sequence += 1

    def _compact_changes(self) -> None:
        """Repeat the oldest block as a new change, if the log is too long without that."""
        while self.first_sequence not in self._blocks:
            self.first_sequence += 1
        if self.next_sequence - self.first_sequence > MAX_CHANGES_PER_BLOCK * len(self._blocks):
            self._append_change(self._blocks[self.first_sequence])

    def _add_open_count(self, header: BlockHeader, increment: int) -> None:
        for counts in self._counters[header.kind]:
            if count := counts.get(header.version, 0) + increment:
                counts[header.version] = count
            else:
                counts.pop(header.version, None)


def decode_bitmap(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")


def encode_bitmap(bits: int) -> bytes:
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")
