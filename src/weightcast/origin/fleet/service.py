"""The fleet as the log's process knows it: the sessions, and what its planner reports.

Nothing here takes time in proportion to the fleet's size. origin/planner/ has the roster.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import cast

import msgspec

from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.errors import ConfigurationError, NotReadyError, WeightcastError
from weightcast.fleet.messages import (
    LogState,
    ReadRoster,
    ReadRosterSummary,
    RosterSummary,
    RosterUpdate,
)
from weightcast.log.entry import get_version
from weightcast.origin.fleet.root_announcer import RootAnnouncer
from weightcast.origin.fleet.session_service import SessionService
from weightcast.origin.log.service import LogService
from weightcast.origin.planner import messages
from weightcast.origin.planner.roster_queries import compute_totals
from weightcast.system.runtime import wait_for_event
from weightcast.timeline.messages import ActivationTimes, ReadActivationTimes
from weightcast.transport.connection import Connection, ReplyT
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router

PLANNER_TIMEOUT_SECONDS = 5.0
STATE_WAIT_SECONDS = 0.25  # A change of the settings or of a session's kind waits for it.


class FleetService:
    def __init__(
        self,
        config: ClusterConfig,
        address: str,
        router: Router,
        peers: OriginConnections,
        log_service: LogService,
        data_directory: Path,
    ) -> None:
        # They outlast a planner, until the next one has a complete roster.
        self.pinned_versions: frozenset[int] = frozenset()
        self.evaluation_versions: frozenset[int] = frozenset()
        self.roster_totals = compute_totals((), 0, {})  # As of the last `update_totals`.
        self.activation_seconds = 0.0  # Likewise, of the newest version that every host has.
        self._log = log_service
        self._planner: Connection | None = None
        # A named model has no planner while no host or gateway uses it.
        self._empty_summary = RosterSummary(0, is_settled=config.model != DEFAULT_MODEL)
        self._summary: RosterSummary | None = None  # Until `_planner` has applied the log's state.
        self._root_announcer = RootAnnouncer(router)
        self._state_changed = asyncio.Event()
        self.sessions = SessionService(
            data_directory,
            router,
            [peer for peer in peers if peer.address != address],
            # A copy lacks its sessions, and the original directory may return with them.
            lambda: None if log_service.is_disk_copied else log_service.live_settings,
            self._state_changed.set,
        )
        log_service.add_change_callback(self._state_changed.set)
        router.add(ReadRosterSummary, lambda _connection, _message: self.get_summary())
        router.add(ReadRoster, self._read_roster)
        router.add(ReadActivationTimes, lambda _connection, _: self._read_activation_times())
        router.add(messages.ReadOriginState, self._read_state, Role.PUBLISH)
        router.add(messages.PlannerState, self._record_planner_state, Role.PUBLISH)

    async def run(self) -> None:
        await self.sessions.run()

    def get_summary(self) -> RosterSummary:
        summary = self._get_planner_summary() or self._empty_summary
        cluster_id = self._log.settings.cluster_id if self._log.settings else ""
        is_settled = summary.is_settled and self._log.is_active
        return RosterSummary(summary.host_count, is_settled, cluster_id)

    async def update_totals(self) -> None:
        head_version = get_version(self._log.head)
        try:
            message = messages.ReadRosterTotals(head_version)
            self.roster_totals = await self._call_planner(message, messages.RosterTotals)
        except WeightcastError:
            self.roster_totals = compute_totals((), 0, self.roster_totals.departure_counts)
            self.activation_seconds = 0.0
            return
        durations = {}
        with contextlib.suppress(WeightcastError):
            durations = (await self._read_activation_times()).seconds_by_version
        self.activation_seconds = durations[max(durations)] if durations else 0.0

    async def find_holder_addresses(self, version: int) -> list[str]:
        """Return a random agent for each partition of `version` that any holds."""
        with contextlib.suppress(WeightcastError):
            holders = await self._call_planner(messages.FindHolders(version), messages.Holders)
            return holders.addresses
        return []

    async def _read_activation_times(self) -> ActivationTimes:
        if self._get_planner_summary() is None:
            return ActivationTimes({})
        return await self._call_planner(ReadActivationTimes(), ActivationTimes)

    def _get_planner_summary(self) -> RosterSummary | None:
        return None if self._planner is None or self._planner.is_closed else self._summary

    async def _call_planner(self, message: msgspec.Struct, reply_type: type[ReplyT]) -> ReplyT:
        if self._planner is None:
            raise NotReadyError("the origin's planner has not started")
        return await self._planner.call(
            message, reply_type, timeout_seconds=PLANNER_TIMEOUT_SECONDS
        )

    def _get_log_state(self) -> LogState:
        return LogState(
            get_version(self._log.head), self._log.live_settings, self._log.revoked_versions
        )

    def _get_session_counts(self) -> dict[int, int]:
        counts, revoked_versions = self.sessions.get_open_counts(), self._log.revoked_versions
        return {v: count for v, count in counts.items() if v not in revoked_versions}

    async def _read_roster(self, _: Connection, message: ReadRoster) -> RosterUpdate:
        log, counts = self._get_log_state(), self._get_session_counts()
        if self._get_planner_summary() is None:
            return RosterUpdate([], [], self.get_summary(), log.head_version, log.settings, counts)
        undecoded_type = cast(type[RosterUpdate], msgspec.Raw)
        return await self._call_planner(messages.ReadRosterDetails(log, counts), undecoded_type)

    async def _read_state(
        self, connection: Connection, message: messages.ReadOriginState
    ) -> messages.OriginState:
        if message.process_token != messages.PROCESS_TOKEN:
            raise ConfigurationError("this origin is not the process that started the planner")
        if connection is self._planner:
            await wait_for_event(self._state_changed, STATE_WAIT_SECONDS)
        else:
            self._planner, self._summary = connection, None
        self._state_changed.clear()
        training_versions = self.sessions.get_training_versions()
        versions = {v: v not in training_versions for v in self._get_session_counts()}
        return messages.OriginState(self._get_log_state(), self._log.is_active, versions)

    def _record_planner_state(self, connection: Connection, state: messages.PlannerState) -> None:
        if connection is not self._planner:
            return
        self._summary = state.summary
        self._root_announcer.set_roots(state.roots)
        if state.summary.is_settled:
            self.pinned_versions = self.evaluation_versions = frozenset()
        self.pinned_versions |= state.pinned_versions
        self.evaluation_versions |= state.evaluation_versions
