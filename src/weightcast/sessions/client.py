"""Sessions as a gateway sees them: records that a majority of origins have stored."""

import asyncio
import re
import secrets
from collections.abc import Callable

import msgspec

from weightcast.errors import ConnectionFailedError, LimitExceededError, WeightcastError
from weightcast.fleet.messages import ReadRosterSummary, RosterSummary
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.sessions.messages import (
    EVALUATION_ID_PREFIX,
    ReadSession,
    SessionRecord,
    SessionRecords,
    WriteSession,
)
from weightcast.system.tasks import run_all
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections, PersistentConnection

SESSION_ID_PATTERN = re.compile(f"({EVALUATION_ID_PREFIX})?[0-9a-f]{{32}}")
WRITE_ATTEMPT_COUNT = 3


class SessionClient:
    """Every method raises a WeightcastError if no majority of origins answers."""

    def __init__(
        self, origins: OriginConnections, timeout_seconds: float = 2 * ORIGIN_REPLY_TIMEOUT_SECONDS
    ) -> None:
        self._origins = origins
        self._timeout_seconds = timeout_seconds

    async def create_session(
        self, version: int, digest: str = "", *, is_evaluation: bool = False
    ) -> SessionRecord:
        """Pin `version` for `max_pin_seconds`. `digest` is stored for the caller, unchecked."""
        session_id = (EVALUATION_ID_PREFIX if is_evaluation else "") + secrets.token_hex(16)
        record = SessionRecord(session_id, version, digest, age_seconds=0.0)
        try:
            await self._write_record(record)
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
        records, _ = await self._call_majority(ReadSession(session_id), bool)
        if not records or any(record.version == 0 for record in records):
            return None
        return max(records, key=lambda record: record.age_seconds)

    async def delete_session(self, session_id: str) -> bool:
        """Return whether the session was open."""
        record = await self.get_session(session_id)
        if record is not None:
            await self._write_record(SessionRecord(session_id, 0, "", record.age_seconds))
        return record is not None

    async def _write_record(self, record: SessionRecord) -> None:
        """Return once a majority has held `record` at one instant.

        Otherwise one origin could lose its copy and catch up before another stores it. A second
        reply on the same connection proves that an origin has not restarted since the first.
        """
        for attempt_number in range(1, WRITE_ATTEMPT_COUNT + 1):
            _, connections = await self._call_majority(WriteSession(record), lambda _: True)
            try:
                await run_all(map(self._confirm_connection, connections))
                return
            except WeightcastError:
                if attempt_number == WRITE_ATTEMPT_COUNT:
                    raise

    async def _confirm_connection(self, connection: Connection) -> None:
        await connection.call(
            ReadRosterSummary(), RosterSummary, timeout_seconds=self._timeout_seconds
        )

    async def _call_majority(
        self, message: msgspec.Struct, is_conclusive: Callable[[list[SessionRecord]], bool]
    ) -> tuple[list[SessionRecord], list[Connection]]:
        """Collect replies until a majority's are conclusive, or no connected origin is left.

        Also returns the connections on which they arrived.
        """

        timeout_seconds = self._timeout_seconds

        async def call_origin(origin: PersistentConnection) -> tuple[SessionRecords, Connection]:
            connection = await origin.wait_connected(timeout_seconds)
            reply = await connection.call(message, SessionRecords, timeout_seconds=timeout_seconds)
            return reply, connection

        majority_count = self._origins.config.majority_count
        pending = {asyncio.create_task(call_origin(origin)): origin for origin in self._origins}
        records: list[SessionRecord] = []
        failures: list[WeightcastError] = []
        connections: list[Connection] = []
        try:
            while pending:
                done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    del pending[task]
                    try:
                        reply, connection = task.result()
                        records += reply.records
                        connections.append(connection)
                    except WeightcastError as error:
                        failures.append(error)
                if len(connections) >= majority_count and (
                    is_conclusive(records) or not any(o.connection for o in pending.values())
                ):
                    return records, connections
        finally:
            for task in pending:
                task.cancel()
        for failure in failures:
            if isinstance(failure, LimitExceededError):
                raise failure
        raise ConnectionFailedError(
            f"sessions need {majority_count} origins, but {len(connections)} answered: "
            + "; ".join(map(str, failures))
        )
