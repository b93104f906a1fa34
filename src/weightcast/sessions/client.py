"""Sessions as a gateway sees them: bits that a majority of origins have stored."""

import asyncio
import itertools
import math

from weightcast.errors import InvalidRequestError, LimitExceededError
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.sessions.allocator import SessionAllocator
from weightcast.sessions.batcher import Batch, OriginReply, SessionBatcher
from weightcast.sessions.messages import BlockHeader, SessionKind
from weightcast.sessions.record import SessionRecord, locate_session, verify_session
from weightcast.sessions.store import MAX_BLOCK_COUNT
from weightcast.system.runtime import get_boot_seconds
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections

MIN_RETRY_DELAY_SECONDS = 0.001
RETRY_DELAY_SHARE = 0.25  # Of the delays so far.


class SessionClient:
    """Every method raises a WeightcastError if no majority of origins answers."""

    def __init__(
        self, origins: OriginConnections, timeout_seconds: float = 2 * ORIGIN_REPLY_TIMEOUT_SECONDS
    ) -> None:
        self._origins = origins
        self._timeout_seconds = timeout_seconds
        self._allocator = SessionAllocator()
        self._batcher = SessionBatcher(origins, timeout_seconds)

    async def create_session(
        self,
        version: int,
        digest: str = "",
        *,
        kind: SessionKind = SessionKind.TRAINING,
        age_seconds: float = 0.0,
        lifetime_seconds: float | None = None,
    ) -> SessionRecord:
        """Pin `version`, by default for `max_pin_seconds`. `digest` is stored unchecked.

        `age_seconds` is the time since `version` was selected, which counts toward the lifetime.
        """
        start_seconds, batcher = get_boot_seconds() - age_seconds, self._batcher
        await batcher.read_cluster_id()
        for attempt_number in itertools.count(1):  # A write may report a new max_pin_seconds.
            granted_seconds = min(lifetime_seconds or math.inf, batcher.max_pin_seconds)
            record = self._allocator.allocate_session(
                kind, version, digest, start_seconds, granted_seconds
            )
            is_returned = False
            try:
                await self.write_record(record, is_deleted=False)
                max_pin_seconds = batcher.max_pin_seconds
                if lifetime_seconds and lifetime_seconds > max_pin_seconds:
                    raise InvalidRequestError(f"{lifetime_seconds=} exceeds {max_pin_seconds=}")
                is_current = granted_seconds == (lifetime_seconds or max_pin_seconds)
                if is_returned := is_current or attempt_number > 1:
                    break
            finally:
                if not is_returned:  # No caller will learn the ID, so none would delete it.
                    batcher.get_open_batch().add_write(record, is_deleted=True)
        return record

    async def get_session(self, session_id: str) -> SessionRecord | None:
        """Return None for an unknown, deleted or expired session. Every later call then does."""
        record, deletion_count = await self._read_record(session_id)
        if record is None or (not deletion_count and record.remaining_seconds > 0):
            return record
        if (
            deletion_count < self._origins.config.majority_count
        ):  # A later read could miss the session's end.
            await self.write_record(record, is_deleted=True)
        return None

    async def delete_session(self, session_id: str) -> bool:
        """Return whether the session was open. An earlier deletion that failed is completed."""
        record, deletion_count = await self._read_record(session_id)
        if record is None:
            return False
        was_open = not deletion_count and record.remaining_seconds > 0
        await self.write_record(record, is_deleted=True)
        return was_open

    async def write_record(self, record: SessionRecord, *, is_deleted: bool) -> None:
        """Return once a majority has saved the session's bit, and has held it at one instant.

        Otherwise one origin could lose its copy and catch up before another stores it. So a later
        batch confirms the write: a reply on the same connection proves that there was no restart.
        """
        block_id = record.header.block_id
        writes: list[Batch] = []
        batches: list[Batch] = []
        while True:
            batch = self._batcher.get_open_batch()
            if len(batches) != 1:  # The second batch usually confirms the first.
                batch.add_write(record, is_deleted)
                writes.append(batch)
            batches.append(batch)
            await batch.wait_for_majority()
            acknowledgements = {
                connection: reply
                for write in reversed(writes)
                for connection, reply in write.replies.items()
                if block_id not in reply.body.refused_block_ids
            }
            if len(acknowledgements) < self._origins.config.majority_count:
                raise LimitExceededError(f"the origins hold {MAX_BLOCK_COUNT} blocks of sessions")
            if any(self._is_confirmed(acknowledgements, item) for item in batches[1:]):
                return
            await self._wait_for_retry(len(batches), batch)

    async def close(self) -> None:
        await self._batcher.close()

    def _is_confirmed(self, acknowledgements: dict[Connection, OriginReply], batch: Batch) -> bool:
        confirmation_count = sum(
            earlier.next_batch_number <= batch.number
            and earlier.body.sequence <= reply.body.saved_sequence
            for connection, reply in batch.replies.items()
            if (earlier := acknowledgements.get(connection))
        )
        return confirmation_count >= self._origins.config.majority_count

    async def _read_record(self, session_id: str) -> tuple[SessionRecord | None, int]:
        """Return the session with its greatest age, and how many origins have its deletion."""
        if (location := locate_session(session_id)) is None:
            return None, 0
        reads: list[tuple[Batch, int]] = []
        while True:
            batch = self._batcher.get_open_batch()
            reads.append((batch, len(batch.reads)))
            batch.reads.append(location)
            await batch.wait_for_majority()
            for read, position in reads:
                answers = [
                    (sessions[position], reply.receive_seconds - reply.body.boot_seconds)
                    for reply in read.replies.values()
                    if (sessions := reply.body.sessions) is not None
                ]
                if len(answers) >= self._origins.config.majority_count:
                    return self._merge_answers(session_id, answers)
            await self._wait_for_retry(len(reads), batch)

    def _merge_answers(
        self, session_id: str, answers: list[tuple[tuple[BlockHeader, bool] | None, float]]
    ) -> tuple[SessionRecord | None, int]:
        """Each answer has the offset from its origin's clock to this process's."""
        copies = [(*session, offset_seconds) for session, offset_seconds in answers if session]
        if not copies:
            return None, 0
        header, _, offset_seconds = min(copies, key=lambda copy: copy[0].start_seconds + copy[2])
        record = verify_session(session_id, header.shift_clock(offset_seconds))
        return record, sum(is_deleted for _, is_deleted, _ in copies)

    async def _wait_for_retry(self, attempt_count: int, last_batch: Batch) -> None:
        """Raise once the delays add up to the timeout. A pause of this process does not count."""
        delay_seconds = MIN_RETRY_DELAY_SECONDS * (1 + RETRY_DELAY_SHARE) ** attempt_count
        if delay_seconds > RETRY_DELAY_SHARE * self._timeout_seconds:
            problems = {reply.body.problem for reply in last_batch.replies.values()} - {""}
            cause = "; ".join(sorted(problems)) or "their disks have not saved a write"
            raise self._batcher.create_error(f"after {self._timeout_seconds:g} s, {cause}")
        await asyncio.sleep(delay_seconds)
