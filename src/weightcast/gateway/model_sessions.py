"""One model's sessions, with the errors that a client of the gateway gets."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from hashlib import blake2b

from msgspec.structs import replace

from weightcast.api.requests import SessionRequest
from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.errors import (
    ErrorCode,
    InvalidRequestError,
    LimitExceededError,
    RequestAbortedError,
    RequestRefusedError,
    WeightcastError,
)
from weightcast.fleet.view import FleetView
from weightcast.gateway.archive_pins import ArchivePins
from weightcast.sessions.client import SessionClient
from weightcast.sessions.messages import SessionKind
from weightcast.sessions.record import BLOCK_ID_BYTES, SessionRecord
from weightcast.transport.persistent import OriginConnections


class ModelSessions:
    """The owner runs `archive_pins.run`."""

    def __init__(
        self, origins: OriginConnections, view: FleetView, check_not_revoked: Callable[[int], None]
    ) -> None:
        self._client = SessionClient(origins)
        self._check_not_revoked = check_not_revoked
        self.archive_pins = ArchivePins(self._client, view)

    async def close(self) -> None:
        await self.archive_pins.close()
        await self._client.close()

    async def create_session(self, pin: TrajectoryPin, request: SessionRequest) -> SessionRecord:
        self._check_not_revoked(pin.model_version)
        with _convert_session_errors():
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
        with _convert_session_errors():
            await self._client.write_record(record, is_deleted=is_deleted)

    async def find_session(self, session_id: str) -> SessionRecord | None:
        """Return None for an unknown, deleted or expired session."""
        with _convert_session_errors():
            return await self._client.get_session(session_id)

    async def get_session(self, session_id: str) -> SessionRecord:
        if (session := await self.find_session(session_id)) is None:
            raise _create_session_expired_error(session_id)
        self._check_not_revoked(session.version)
        return session

    async def delete_session(self, session_id: str) -> None:
        with _convert_session_errors():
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


@contextmanager
def _convert_session_errors() -> Iterator[None]:
    try:
        yield
    except InvalidRequestError:
        raise
    except WeightcastError as error:
        code = (
            ErrorCode.OVERLOADED if isinstance(error, LimitExceededError) else ErrorCode.NOT_READY
        )
        raise RequestRefusedError(str(error), code=code) from error


def _create_session_expired_error(session_id: str) -> RequestAbortedError:
    return RequestAbortedError(
        f"session {session_id[:64]!r} is unknown, deleted or expired",
        code=ErrorCode.SESSION_EXPIRED,
    )
