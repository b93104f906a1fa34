"""One model's sessions, with the errors that a client of the gateway gets."""

from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from hashlib import blake2b

from msgspec.structs import replace

from weightcast.api.requests import SessionRequest
from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.errors import (
    ConnectionFailedError,
    ErrorCode,
    InvalidRequestError,
    LimitExceededError,
    RequestAbortedError,
    RequestRefusedError,
    WeightcastError,
)
from weightcast.fleet.view import FleetView
from weightcast.gateway.archive_pins import ArchivePins
from weightcast.gateway.wait_queue import WaitQueue
from weightcast.sessions.client import SessionClient
from weightcast.sessions.messages import SessionKind
from weightcast.sessions.record import BLOCK_ID_BYTES, SessionRecord
from weightcast.transport.persistent import OriginConnections

# A reply resumes all of its calls in one loop iteration, which must not outlast the next timeout.
MAX_CONCURRENT_CALL_COUNT = 4096


class ModelSessions:
    """The owner runs `archive_pins.run`."""

    def __init__(
        self, origins: OriginConnections, view: FleetView, check_not_revoked: Callable[[int], None]
    ) -> None:
        self._client = SessionClient(origins)
        self._check_not_revoked = check_not_revoked
        self._queue = WaitQueue(MAX_CONCURRENT_CALL_COUNT)
        self._call_count = 0
        self._outage_call_count = 0  # When the last call that found no majority was sent.
        self._outage_cause = ""
        self.archive_pins = ArchivePins(self._client, view)

    async def close(self) -> None:
        await self.archive_pins.close()
        await self._client.close()

    async def create_session(self, pin: TrajectoryPin, request: SessionRequest) -> SessionRecord:
        self._check_not_revoked(pin.model_version)
        async with self._call_origins():
            return await self._client.create_session(
                pin.model_version,
                pin.model_digest,
                kind=SessionKind.EVALUATION if request.weight_version else SessionKind.TRAINING,
                age_seconds=pin.age_seconds,
                lifetime_seconds=request.lifetime_seconds,
            )

    async def write_base_pin(
        self, adapter_session: SessionRecord, base_version: int, *, is_deleted: bool
    ) -> None:
        """Keep `base_version` of this model in the archive for as long as `adapter_session`.

        The pin's block and index follow from the session's, so any gateway can delete it.
        """
        header = adapter_session.header
        block_id = blake2b(header.block_id.encode(), digest_size=BLOCK_ID_BYTES).hexdigest()
        header = replace(
            header, block_id=block_id, kind=SessionKind.ARCHIVE_PIN, version=base_version, digest=""
        )
        record = replace(adapter_session, header=header)
        async with self._call_origins():
            await self._client.write_record(record, is_deleted=is_deleted)

    async def find_session(self, session_id: str) -> SessionRecord | None:
        """Return None for an unknown, deleted or expired session."""
        async with self._call_origins():
            return await self._client.get_session(session_id)

    async def get_session(self, session_id: str) -> SessionRecord:
        if (session := await self.find_session(session_id)) is None:
            raise _create_session_expired_error(session_id)
        self._check_not_revoked(session.version)
        return session

    async def delete_session(self, session_id: str) -> None:
        async with self._call_origins():
            was_open = await self._client.delete_session(session_id)
        if not was_open:
            raise _create_session_expired_error(session_id)

    async def join_session(self, trajectory: Trajectory, session_id: str) -> None:
        session = await self.get_session(session_id)
        trajectory.request.constraint.check_pinned_version(session.version, "the session")
        trajectory.is_evaluation = session.is_evaluation
        if trajectory.pin is None:
            trajectory.pin = TrajectoryPin(session.version, session.digest, session.start_seconds)
        elif (trajectory.pin.version, trajectory.pin.digest) != (session.version, session.digest):
            raise InvalidRequestError(
                f"resume.resume_token is for version {trajectory.pin.version} with "
                f"digest={trajectory.pin.digest}, but the session is pinned to version "
                f"{session.version} with digest={session.digest}",
                code="invalid_resume_token",
            )

    @asynccontextmanager
    async def _call_origins(self) -> AsyncIterator[None]:
        """A call that finds no majority also ends those that were queued when it was sent."""
        call_number = self._call_count = self._call_count + 1
        async with self._queue.take_turn():
            if call_number <= self._outage_call_count:
                raise RequestRefusedError(self._outage_cause, code=ErrorCode.NOT_READY)
            call_count = self._call_count
            try:
                yield
            except InvalidRequestError:
                raise
            except WeightcastError as error:
                if (
                    isinstance(error, ConnectionFailedError)
                    and call_count > self._outage_call_count
                ):
                    self._outage_call_count, self._outage_cause = call_count, str(error)
                is_limit = isinstance(error, LimitExceededError)
                code = ErrorCode.OVERLOADED if is_limit else ErrorCode.NOT_READY
                raise RequestRefusedError(str(error), code=code) from error


def _create_session_expired_error(session_id: str) -> RequestAbortedError:
    return RequestAbortedError(
        f"session {session_id[:64]!r} is unknown, deleted or expired",
        code=ErrorCode.SESSION_EXPIRED,
    )
