"""Keeps the version of each evaluation in the archive, through a session that no client sees."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator
from dataclasses import dataclass

from weightcast.errors import RequestRefusedError, WeightcastError
from weightcast.sessions.client import SessionClient
from weightcast.sessions.messages import SessionKind
from weightcast.sessions.record import SessionRecord
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks, run_all

logger = logging.getLogger(__name__)

# Of max_pin_seconds: how much older than a request its session may be. It is far below the assumed
# error of the clocks, and bounds the sessions of one version at 1,000 per max_pin_seconds.
MAX_SESSION_AGE_SHARE = 0.001
RENEWAL_SHARE = 15 / 16  # After a change of max_pin_seconds, a request may outlast its session.
MAINTENANCE_INTERVAL_SECONDS = 1.0
REWRITE_INTERVAL_SECONDS = 10.0  # Origins that have lost their sessions keep a pin for 30 s.
CLOSE_TIMEOUT_SECONDS = 1.0


@dataclass
class _VersionPin:
    request_count: int = 0
    session: SessionRecord | None = None
    creation_seconds: float = -math.inf  # Of the session.
    write_seconds: float = -math.inf  # When a majority last confirmed the session.
    release_seconds: float = -math.inf  # When the last request ended.
    creation: asyncio.Task[WeightcastError | None] | None = None  # In progress.


class ArchiveSessions:
    """A request starts only once a majority stores a session that expires no sooner than its pin.

    So the archive needs no further message from this process or from a host, and either may fail.
    """

    def __init__(self, sessions: SessionClient) -> None:
        self._sessions = sessions
        self._pins: dict[int, _VersionPin] = {}  # By version.
        self._obsolete_sessions: dict[SessionRecord, None] = {}  # To delete.

    @contextlib.asynccontextmanager
    async def hold_version(
        self, version: int, start_seconds: float, max_pin_seconds: float | None
    ) -> AsyncIterator[None]:
        """For a request from `start_seconds` on. Raises RequestRefusedError without a majority."""
        start_seconds -= MAX_SESSION_AGE_SHARE * (max_pin_seconds or 0.0)
        pin = self._pins.setdefault(version, _VersionPin())
        pin.request_count += 1
        try:
            while pin.creation_seconds < start_seconds:
                pin.creation = pin.creation or asyncio.create_task(self._replace_session(version))
                if error := await asyncio.shield(pin.creation):
                    raise RequestRefusedError(f"cannot pin {version=} in the archive: {error}")
            yield
        finally:
            pin.request_count -= 1
            pin.release_seconds = get_boot_seconds()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            await self._update_sessions(get_boot_seconds() - MAINTENANCE_INTERVAL_SECONDS)

    async def close(self) -> None:
        """Call it after the last request. A session that it cannot delete expires."""
        if not (self._pins or self._obsolete_sessions):
            return
        await self.cancel_creations()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._update_sessions(math.inf), CLOSE_TIMEOUT_SECONDS)

    async def cancel_creations(self) -> None:
        await cancel_tasks([pin.creation for pin in self._pins.values() if pin.creation])

    async def _replace_session(self, version: int) -> WeightcastError | None:
        pin, start_seconds = self._pins[version], get_boot_seconds()
        try:
            record = await self._sessions.create_session(version, kind=SessionKind.ARCHIVE_PIN)
        except WeightcastError as error:
            return error
        finally:
            pin.creation = None
        self._discard_session(pin)
        pin.session, pin.creation_seconds = record, start_seconds
        pin.write_seconds = start_seconds
        return None

    def _discard_session(self, pin: _VersionPin) -> None:
        if pin.session:
            self._obsolete_sessions[pin.session] = None

    async def _update_sessions(self, release_seconds: float) -> None:
        """Delete those that have had no request since `release_seconds`, and rewrite the others."""
        writes = []
        for version, pin in list(self._pins.items()):
            if not (pin.request_count or pin.creation) and pin.release_seconds < release_seconds:
                self._discard_session(self._pins.pop(version))
            elif (item := pin.session) and item.age_seconds > RENEWAL_SHARE * item.lifetime_seconds:
                pin.creation = pin.creation or asyncio.create_task(self._replace_session(version))
            elif pin.session and get_boot_seconds() - pin.write_seconds > REWRITE_INTERVAL_SECONDS:
                writes.append(self._rewrite_session(pin, pin.session))
        await run_all([*writes, *map(self._delete_session, self._obsolete_sessions)])

    async def _rewrite_session(self, pin: _VersionPin, session: SessionRecord) -> None:
        if await self._try_writing_record(session, is_deleted=False):
            pin.write_seconds = get_boot_seconds()

    async def _delete_session(self, session: SessionRecord) -> None:
        if await self._try_writing_record(session, is_deleted=True):
            self._obsolete_sessions.pop(session, None)

    async def _try_writing_record(self, session: SessionRecord, *, is_deleted: bool) -> bool:
        try:
            await self._sessions.write_record(session, is_deleted=is_deleted)
        except WeightcastError as error:
            logger.debug("cannot write a pin: version=%d error=%r", session.version, str(error))
            return False
        return True
