"""Keeps the version of each evaluation in the archive, through a session that no client sees."""

import contextlib

from weightcast.api.trajectory import Trajectory
from weightcast.fleet.view import FleetView
from weightcast.sessions.archive_sessions import ArchiveSessions
from weightcast.sessions.client import SessionClient


class ArchivePins(ArchiveSessions):
    def __init__(self, sessions: SessionClient, view: FleetView) -> None:
        super().__init__(sessions)
        self._view = view

    def pin_version(
        self, trajectory: Trajectory, *, is_base: bool = False
    ) -> contextlib.AbstractAsyncContextManager[None]:
        """Raises RequestRefusedError without a majority. Other versions' ages protect them.

        With `is_base`, pin the base of an adapter's request instead of the adapter's version.
        """
        if not trajectory.is_evaluation:
            return contextlib.nullcontext()
        pin, settings = trajectory.get_pin(), self._view.settings
        version = pin.version if is_base else pin.model_version
        max_pin_seconds = None if settings is None else settings.max_pin_seconds
        return self.hold_version(version, pin.created_boot_seconds, max_pin_seconds)
