"""Sessions as a gateway sees them: records that a majority of origins have stored."""

import asyncio
import re
import secrets
from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from weightcast.errors import (
    ConfigurationError,
    ConnectionFailedError,
    LimitExceededError,
    WeightcastError,
)
from weightcast.fleet.messages import ReadRosterSummary, RosterSummary
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.log.client import LogClient
from weightcast.sessions.messages import (
    EVALUATION_ID_PREFIX,
    ReadSession,
    ReadSessionClock,
    SessionClock,
    SessionRecord,
    SessionRecords,
    WriteSession,
)
from weightcast.system.pause_retry import repeat_after_pause
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import run_all
from weightcast.transport.connection import Connection, ReplyT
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
        self._cluster_id = ""

    async def create_session(
        self,
        version: int,
        digest: str = "",
        *,
        is_evaluation: bool = False,
        age_seconds: float = 0.0,
    ) -> SessionRecord:
        """Pin `version` for `max_pin_seconds`. `digest` is stored for the caller, unchecked.

        `age_seconds` is the time since `version` was selected, which counts toward that limit.
        """
        creation_seconds = get_boot_seconds() - age_seconds
        cluster_id = await self._read_cluster_id()
        try:
            return await self._create_session(version, digest, is_evaluation, creation_seconds)
        except ConnectionFailedError:
            if await self._read_cluster_id() == cluster_id:
                raise
        return await self._create_session(version, digest, is_evaluation, creation_seconds)

    async def _create_session(
        self, version: int, digest: str, is_evaluation: bool, creation_seconds: float
    ) -> SessionRecord:
        session_id = (EVALUATION_ID_PREFIX if is_evaluation else "") + secrets.token_hex(16)
        cluster_id = await self._read_cluster_id()
        record = SessionRecord(session_id, version, digest, get_boot_seconds() - creation_seconds)
        try:
            await self._write_record(cluster_id, record)
        except BaseException:  # No caller will learn the ID, so nothing else would delete it.
            for origin in self._origins:
                origin.send(WriteSession(cluster_id, SessionRecord(session_id, 0, "", 0.0)))
            raise
        return replace(record, age_seconds=get_boot_seconds() - creation_seconds)

    async def get_session(self, session_id: str) -> SessionRecord | None:
        """Return None for an unknown, deleted or expired session. Every later call then does."""
        records = await self._read_records(session_id)
        tombstones = [record for record in records if record.version == 0]
        if not tombstones:
            return max(records, key=lambda record: record.age_seconds, default=None)
        if len(tombstones) < self._origins.config.majority_count:  # A later read could miss them.
            await self._write_record(await self._read_cluster_id(), tombstones[0])
        return None

    async def delete_session(self, session_id: str) -> bool:
        """Return whether the session was open. An earlier deletion that failed is completed."""
        if not (records := await self._read_records(session_id)):
            return False
        tombstone = SessionRecord(session_id, 0, "", min(item.age_seconds for item in records))
        await self._write_record(await self._read_cluster_id(), tombstone)
        return all(record.version for record in records)

    async def _read_cluster_id(self) -> str:
        """Return the majority's. The log also checks the length of the origin list."""
        if not self._cluster_id:
            log = LogClient(self._origins)
            try:
                settings = await repeat_after_pause(
                    lambda: log.read_settings(timeout_seconds=self._timeout_seconds),
                    self._timeout_seconds,
                )
            except WeightcastError as error:
                raise ConnectionFailedError(
                    f"sessions need {self._origins.config.majority_count} origins: {error}"
                ) from error
            self._cluster_id = settings.cluster_id
        return self._cluster_id

    async def _read_records(self, session_id: str) -> list[SessionRecord]:
        if not SESSION_ID_PATTERN.fullmatch(session_id):
            return []
        message = ReadSession(await self._read_cluster_id(), session_id)
        # A restarted origin may lack the record, so "unknown" needs every origin that answers.
        records, _ = await self._call_majority(
            lambda connection: self._call_origin(connection, message, SessionRecords), bool
        )
        return records

    async def _write_record(self, cluster_id: str, record: SessionRecord) -> None:
        """Return once a majority has held `record` at one instant.

        Otherwise one origin could lose its copy and catch up before another stores it. A second
        reply on the same connection proves that an origin has not restarted since the first.
        """
        creation_seconds = get_boot_seconds() - record.age_seconds

        async def write_record(connection: Connection) -> SessionRecords:
            aged_record = replace(record, age_seconds=get_boot_seconds() - creation_seconds)
            clock = None
            if record.version:
                clock = await self._call_origin(connection, ReadSessionClock(), SessionClock)
            message = WriteSession(cluster_id, aged_record, clock)
            return await self._call_origin(connection, message, SessionRecords)

        for attempt_number in range(1, WRITE_ATTEMPT_COUNT + 1):
            _, connections = await self._call_majority(write_record, lambda _: True)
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

    async def _call_origin(
        self, connection: Connection, message: msgspec.Struct, reply_type: type[ReplyT]
    ) -> ReplyT:
        """Also refuse a reply that waited while this process was paused: its times are stale."""
        start_seconds, timeout_seconds = get_boot_seconds(), self._timeout_seconds
        reply = await connection.call(message, reply_type, timeout_seconds=timeout_seconds)
        if get_boot_seconds() - start_seconds > timeout_seconds:
            raise ConnectionFailedError(f"an origin's reply was read after {timeout_seconds=}")
        return reply

    async def _call_majority(
        self,
        send_request: Callable[[Connection], Awaitable[SessionRecords]],
        is_conclusive: Callable[[list[SessionRecord]], bool],
    ) -> tuple[list[SessionRecord], list[Connection]]:
        return await repeat_after_pause(
            lambda: self._collect_replies(send_request, is_conclusive), self._timeout_seconds
        )

    async def _collect_replies(
        self,
        send_request: Callable[[Connection], Awaitable[SessionRecords]],
        is_conclusive: Callable[[list[SessionRecord]], bool],
    ) -> tuple[list[SessionRecord], list[Connection]]:
        """Collect replies until a majority's are conclusive, or no connected origin is left.

        Also returns the connections on which they arrived.
        """

        timeout_seconds = self._timeout_seconds

        async def call_origin(origin: PersistentConnection) -> tuple[SessionRecords, Connection]:
            connection = await origin.wait_connected(timeout_seconds)
            return await send_request(connection), connection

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
            if isinstance(failure, ConfigurationError):
                self._cluster_id = ""  # The cluster may have been recreated.
        raise ConnectionFailedError(
            f"sessions need {majority_count} origins, but {len(connections)} answered: "
            + "; ".join(map(str, failures))
        )
