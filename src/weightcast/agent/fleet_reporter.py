"""Sends a host's heartbeats to every origin's planner, and takes its assignments from one."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace

from weightcast.errors import WeightcastError
from weightcast.fleet.messages import (
    Heartbeat,
    HostAssignment,
    HostPlan,
    HostReport,
    RosterSummary,
)
from weightcast.fleet.origin_selection import list_unreachable_indexes, select_origin
from weightcast.fleet.timing import (
    compute_heartbeat_interval,
    compute_min_heartbeat_interval,
    compute_planner_timeout,
)
from weightcast.system.randomness import private_random
from weightcast.system.runtime import wait_for_event
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections, PersistentConnection
from weightcast.versions.state import HostState, truncate_cause

logger = logging.getLogger(__name__)

# Beyond a heartbeat interval, so that a gateway's next query for the version sees the progress.
FILL_PROGRESS_REPORT_SECONDS = 1.5
# In a larger fleet, the planners that a host has not selected get only its periodic heartbeats.
MAX_FULLY_REPORTED_HOST_COUNT = 300


class ReportedHost(Protocol):
    def get_state(self) -> HostState: ...
    def add_change_callback(self, callback: Callable[[], object], /) -> None: ...


class FleetReporter:
    """`on_parents` and `on_plan` are called only with changes. Both stay valid without origins."""

    def __init__(
        self,
        origins: OriginConnections,
        address: str,
        zone: str,
        host: ReportedHost,
        on_parents: Callable[[tuple[str, ...]], object],
        on_plan: Callable[[HostPlan], object],
        get_failed_reload_versions: Callable[[], tuple[int, ...]] = tuple,
        on_leader_address: Callable[[str], object] = lambda address: None,
        get_link_error: Callable[[], str] = str,
        get_cluster_id: Callable[[], str] = str,
        get_oldest_history_version: Callable[[], int] = int,
        get_deferred_reload_versions: Callable[[], tuple[int, ...]] = tuple,
        get_fill_idle_seconds: Callable[[], float] = lambda: math.inf,
        get_fill_error: Callable[[], str] = str,
    ) -> None:
        self._origins = origins
        self._planners: list[PersistentConnection] = []  # While it runs.
        self._address = address
        self._zone = zone
        self._host = host
        self._on_parents = on_parents
        self._on_plan = on_plan
        self._on_leader_address = on_leader_address
        self._get_failed_reload_versions = get_failed_reload_versions
        self._get_link_error = get_link_error
        self._get_cluster_id = get_cluster_id
        self._get_oldest_history_version = get_oldest_history_version
        self._get_deferred_reload_versions = get_deferred_reload_versions
        self._get_fill_idle_seconds = get_fill_idle_seconds
        self._get_fill_error = get_fill_error
        self._parents: tuple[str, ...] | None = None
        self._plan = HostPlan()
        self._summaries: list[RosterSummary | None] = [None] * len(origins)
        self._selected_index: int | None = None
        self._selection_id = 0
        self._host_count = 0
        self._newest_pinned_version = 0
        self._reported_keys: list[object] = [None] * len(origins)  # By origin.
        self._has_changed = asyncio.Event()
        host.add_change_callback(self._has_changed.set)

    async def run(self) -> None:
        async with self._origins.dial_planners() as planners, asyncio.TaskGroup() as tasks:
            self._planners = list(planners)
            planners.router.add(HostAssignment, self._apply_assignment)
            tasks.create_task(self._report_changes())
            for index in range(len(self._origins)):
                tasks.create_task(self._report_periodically(index))

    async def _report_periodically(self, index: int) -> None:
        origin, is_due = self._planners[index], asyncio.Event()

        def watch_connection(connection: Connection) -> None:
            connection.add_close_callback(is_due.set)
            is_due.set()

        origin.add_connect_callback(watch_connection)
        while True:
            is_due.clear()
            summary = None
            if (connection := origin.connection) is not None:
                report = self._build_report()
                self._reported_keys[index] = self._compute_change_key(report)
                try:
                    summary = await connection.call(
                        self._build_heartbeat(report, index),
                        RosterSummary,
                        timeout_seconds=compute_planner_timeout(self._host_count),
                    )
                except WeightcastError as error:
                    logger.debug("heartbeat failed: origin=%s error=%r", origin.address, error)
            self._record_summary(index, summary)
            interval_seconds = compute_heartbeat_interval(self._host_count)
            await wait_for_event(is_due, interval_seconds * private_random.uniform(0.8, 1.0))

    async def _report_changes(self) -> None:
        next_report_seconds = 0.0
        while await self._has_changed.wait():
            if (delay_seconds := next_report_seconds - time.monotonic()) > 0:
                await asyncio.sleep(delay_seconds)
            self._has_changed.clear()
            report = self._build_report()
            key = self._compute_change_key(report)
            for index, planner in enumerate(self._planners):
                if key != self._reported_keys[index] and self._should_report_changes(index):
                    self._reported_keys[index] = key
                    planner.send(self._build_heartbeat(report, index))
                    gap_seconds = compute_min_heartbeat_interval(self._host_count)
                    next_report_seconds = time.monotonic() + gap_seconds

    def _should_report_changes(self, index: int) -> bool:
        if self._summaries[index] is None:  # No backlog for a hung origin.
            return False
        return index == self._selected_index or self._host_count <= MAX_FULLY_REPORTED_HOST_COUNT

    def _compute_change_key(self, report: HostReport) -> object:
        """Return the parts of `report` that cannot wait for the next periodic heartbeat."""
        state = report.state
        for resident in state.versions:
            if resident.pin_count:
                self._newest_pinned_version = max(self._newest_pinned_version, resident.version)
        return (
            state.current_version,
            state.refusal_code,
            state.client_addresses,
            state.own_engines,
            state.linked_leader_addresses,
            self._newest_pinned_version,
            [
                (v.version, v.is_evicting, v.version < state.current_version and v.pin_count > 0)
                for v in state.versions
            ],
            [
                (w.address, w.is_draining, w.serving_version, w.loaded_version, w.refusal_code)
                for w in state.workers
            ],
            [(w.loading_version, w.unloading_version, w.failed_version) for w in state.workers],
            report.plan.slot_versions,
            # The first load of each version changes `loadable_version` in every plan.
            [replace(t, loadable_version=0) for t in report.plan.worker_targets.values()],
            report.failed_reload_versions,
            report.deferred_reload_versions,
        )

    def _build_report(self) -> HostReport:
        state, failed_versions = self._host.get_state(), self._get_failed_reload_versions()
        link_error = truncate_cause(self._get_link_error())
        max_seconds = compute_heartbeat_interval(self._host_count) + FILL_PROGRESS_REPORT_SECONDS
        return HostReport(
            self._address,
            self._zone,
            state,
            self._plan,
            failed_reload_versions=failed_versions,
            deferred_reload_versions=self._get_deferred_reload_versions(),
            link_error=link_error,
            cluster_id=self._get_cluster_id(),
            oldest_history_version=self._get_oldest_history_version(),
            has_fill_progress=self._get_fill_idle_seconds() <= max_seconds,
            fill_error=truncate_cause(self._get_fill_error()),
        )

    def _build_heartbeat(self, report: HostReport, index: int) -> Heartbeat:
        if index != self._selected_index:
            return Heartbeat(report)
        return Heartbeat(report, self._selection_id, list_unreachable_indexes(self._summaries))

    def _record_summary(self, index: int, summary: RosterSummary | None) -> None:
        self._summaries[index] = summary
        host_counts = [other.host_count for other in self._summaries if other is not None]
        self._host_count = max(host_counts, default=self._host_count)
        selected_index = select_origin(self._summaries, self._get_cluster_id())
        # If no origin answers in time, the previous selection stays.
        if selected_index is not None and selected_index != self._selected_index:
            logger.debug("selected planner: origin=%s", self._origins[selected_index].address)
            previous_index, self._selected_index = self._selected_index, selected_index
            self._selection_id += 1
            # Every host loses a planner at once, and a burst would make the next one time out.
            delay_seconds = compute_min_heartbeat_interval(self._host_count)
            asyncio.get_running_loop().call_later(
                private_random.uniform(0, delay_seconds) * (previous_index is not None),
                self._announce_selection,
                previous_index,
                selected_index,
            )

    def _announce_selection(self, *indexes: int | None) -> None:
        for index in indexes:
            if index is not None and (connection := self._planners[index].connection):
                connection.send(self._build_heartbeat(self._build_report(), index))

    def _apply_assignment(self, connection: Connection, assignment: HostAssignment) -> None:
        index = self._selected_index
        if index is None or connection is not self._planners[index].connection:
            return
        self._on_leader_address(assignment.leader_address)
        if assignment.parents != self._parents:
            self._parents = assignment.parents
            self._on_parents(assignment.parents)
        if assignment.plan != self._plan:
            self._plan = assignment.plan
            self._on_plan(assignment.plan)
            self._has_changed.set()
