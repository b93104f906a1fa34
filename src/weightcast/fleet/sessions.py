"""Sessions as a gateway sees them: records that a majority of origins have stored."""

import asyncio
import re
import secrets
from collections.abc import Callable

import msgspec

from weightcast.errors import ConnectionFailedError, LimitExceededError, WeightcastError
from weightcast.fleet.messages import ReadSession, SessionRecord, SessionRecords, WriteSession
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.transport.persistent import OriginConnections

SESSION_ID_PATTERN = re.compile("[0-9a-f]{32}")


class SessionClient:
    """Every method raises a WeightcastError if no majority of origins answers."""

    def __init__(
        self, origins: OriginConnections, timeout_seconds: float = 2 * ORIGIN_REPLY_TIMEOUT_SECONDS
    ) -> None:
        self._origins = origins
        self._timeout_seconds = timeout_seconds

    async def create_session(self, version: int, digest: str = "") -> SessionRecord:
        """Pin `version` for `max_pin_seconds`. `digest` is stored for the caller, unchecked."""
        record = SessionRecord(secrets.token_hex(16), version, digest, age_seconds=0.0)
        try:
            await self._call_majority(WriteSession(record), lambda _: True)
        except BaseException:  # No caller will learn the ID, so nothing else would delete it.
            for origin in self._origins:
                origin.send(WriteSession(SessionRecord(record.session_id, 0, "", 0.0)))
            raise
        return record

    async def get_session(self, session_id: str) -> SessionRecord | None:
        """Return None for an unknown, deleted or expired session."""
        if not SESSION_ID_PATTERN.fullmatch(session_id):
            return None
        # A restarted origin may lack the record, so "unknown" needs every origin that answers.
        records = await self._call_majority(ReadSession(session_id), bool)
        if not records or any(record.version == 0 for record in records):
            return None
        return max(records, key=lambda record: record.age_seconds)

    async def delete_session(self, session_id: str) -> bool:
        """Return whether the session was open."""
        record = await self.get_session(session_id)
        if record is not None:
            tombstone = SessionRecord(session_id, 0, "", record.age_seconds)
            await self._call_majority(WriteSession(tombstone), lambda _: True)
        return record is not None

    async def _call_majority(
        self, message: msgspec.Struct, is_conclusive: Callable[[list[SessionRecord]], bool]
    ) -> list[SessionRecord]:
        """Collect replies until a majority's are conclusive, or no connected origin is left."""
        majority_count = self._origins.config.majority_count
        pending = {
            asyncio.create_task(
                origin.call(message, SessionRecords, timeout_seconds=self._timeout_seconds)
            ): origin
            for origin in self._origins
        }
        records: list[SessionRecord] = []
        failures: list[WeightcastError] = []
        reply_count = 0
        try:
            while pending:
                done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    del pending[task]
                    try:
                        records += task.result().records
                        reply_count += 1
                    except WeightcastError as error:
                        failures.append(error)
                if reply_count >= majority_count and (
                    is_conclusive(records) or not any(o.connection for o in pending.values())
                ):
                    return records
        finally:
            for task in pending:
                task.cancel()
        for failure in failures:
            if isinstance(failure, LimitExceededError):
                raise failure
        raise ConnectionFailedError(
            f"sessions need {majority_count} origins, but {reply_count} answered: "
            + "; ".join(map(str, failures))
        )
