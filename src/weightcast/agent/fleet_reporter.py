"""Sends a host's heartbeats to every origin, and takes its assignments from one of them."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from typing import Protocol

from weightcast.errors import WeightcastError
from weightcast.fleet.messages import (
    Heartbeat,
    HostAssignment,
    HostReport,
    RetentionPlan,
    RosterSummary,
)
from weightcast.fleet.origin_selection import list_unreachable_indexes, select_origin
from weightcast.fleet.timing import (
    ORIGIN_REPLY_TIMEOUT_SECONDS,
    compute_heartbeat_interval,
    compute_min_heartbeat_interval,
)
from weightcast.system.randomness import private_random
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import run_all
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections
from weightcast.versions.state import HostState, truncate_cause

logger = logging.getLogger(__name__)

WORKER_STOP_TIMEOUT_SECONDS = 1.0  # For workers that get their signal together with the agent.
LAST_HEARTBEAT_TIMEOUT_SECONDS = 1.0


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
        on_plan: Callable[[RetentionPlan], object],
        get_failed_reload_versions: Callable[[], tuple[int, ...]] = tuple,
        on_leader_address: Callable[[str], object] = lambda address: None,
        get_link_error: Callable[[], str] = str,
        get_cluster_id: Callable[[], str] = str,
        get_reloaded_bytes: Callable[[], int] = int,
        get_deferred_reload_versions: Callable[[], tuple[int, ...]] = tuple,
    ) -> None:
        self._origins = origins
        self._address = address
        self._zone = zone
        self._host = host
        self._on_parents = on_parents
        self._on_plan = on_plan
        self._on_leader_address = on_leader_address
        self._get_failed_reload_versions = get_failed_reload_versions
        self._get_link_error = get_link_error
        self._get_cluster_id = get_cluster_id
        self._get_reloaded_bytes = get_reloaded_bytes
        self._get_deferred_reload_versions = get_deferred_reload_versions
        self._parents: tuple[str, ...] | None = None
        self._plan = RetentionPlan()
        self._summaries: list[RosterSummary | None] = [None] * len(origins)
        self._selected_index: int | None = None
        self._selection_id = 0
        self._host_count = 0
        self._newest_pinned_version = 0
        self._has_reported_evaluation = False
        self._has_changed = asyncio.Event()
        origins.router.add(HostAssignment, self._apply_assignment)
        host.add_change_callback(self._has_changed.set)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._report_changes())
            for index in range(len(self._origins)):
                tasks.create_task(self._report_periodically(index))

    async def send_last_heartbeat(self) -> None:
        """Call it after `run`. Origins keep a departed host's running evaluations pinned."""
        if not self._has_reported_evaluation:
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(WORKER_STOP_TIMEOUT_SECONDS):
                while self._host.get_state().find_running_evaluations():
                    self._has_changed.clear()
                    await self._has_changed.wait()
        report = self._build_report()

        async def send_heartbeat(index: int) -> None:
            if (connection := self._origins[index].connection) is not None:
                with contextlib.suppress(WeightcastError):
                    await connection.call(
                        self._build_heartbeat(report, index),
                        RosterSummary,
                        timeout_seconds=LAST_HEARTBEAT_TIMEOUT_SECONDS,
                    )

        await run_all(map(send_heartbeat, range(len(self._origins))))

    async def _report_periodically(self, index: int) -> None:
        origin, is_due = self._origins[index], asyncio.Event()

        def watch_connection(connection: Connection) -> None:
            connection.add_close_callback(is_due.set)
            is_due.set()

        origin.add_connect_callback(watch_connection)
        while True:
            is_due.clear()
            summary = None
            if (connection := origin.connection) is not None:
                try:
                    summary = await connection.call(
                        self._build_heartbeat(self._build_report(), index),
                        RosterSummary,
                        timeout_seconds=ORIGIN_REPLY_TIMEOUT_SECONDS,
                    )
                except WeightcastError as error:
                    logger.debug("heartbeat failed: origin=%s error=%r", origin.address, error)
            self._record_summary(index, summary)
            interval_seconds = compute_heartbeat_interval(self._host_count)
            await wait_for_event(is_due, interval_seconds * private_random.uniform(0.8, 1.0))

    async def _report_changes(self) -> None:
        reported_key: object = None
        next_report_seconds = 0.0
        while await self._has_changed.wait():
            if (delay_seconds := next_report_seconds - time.monotonic()) > 0:
                await asyncio.sleep(delay_seconds)
            self._has_changed.clear()
            report = self._build_report()
            if (key := self._compute_change_key(report)) != reported_key:
                reported_key = key
                for index, origin in enumerate(self._origins):
                    if self._summaries[index] is not None:  # No backlog for a hung origin.
                        origin.send(self._build_heartbeat(report, index))
                next_report_seconds = time.monotonic() + compute_min_heartbeat_interval(
                    self._host_count
                )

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
            [(bool(w.remaining_reload_count), w.failed_version) for w in state.workers],
            report.plan.sequence,
            report.plan.engine_assignments,
        )

    def _build_report(self) -> HostReport:
        state, failed_versions = self._host.get_state(), self._get_failed_reload_versions()
        self._has_reported_evaluation |= bool(state.find_running_evaluations())
        link_error = truncate_cause(self._get_link_error())
        return HostReport(
            self._address,
            self._zone,
            state,
            self._plan,
            failed_versions,
            link_error,
            self._get_cluster_id(),
            self._get_reloaded_bytes(),
            self._get_deferred_reload_versions(),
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
            report = self._build_report()
            for changed_index in (previous_index, selected_index):
                if changed_index is not None:
                    self._origins[changed_index].send(self._build_heartbeat(report, changed_index))

    def _apply_assignment(self, connection: Connection, assignment: HostAssignment) -> None:
        index = self._selected_index
        if index is None or connection is not self._origins[index].connection:
            return
        self._on_leader_address(assignment.leader_address)
        if assignment.parents != self._parents:
            self._parents = assignment.parents
            self._on_parents(assignment.parents)
        if assignment.plan != self._plan:
            self._plan = assignment.plan
            self._on_plan(assignment.plan)
            self._has_changed.set()
