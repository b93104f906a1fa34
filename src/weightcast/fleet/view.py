"""A gateway's copy of the routing table: one snapshot, then increments."""

import asyncio
import logging
import math
import time
from collections.abc import Callable

from msgspec.structs import replace

from weightcast.errors import WeightcastError
from weightcast.fleet.messages import (
    ChangeCursor,
    HostReport,
    LogState,
    ReadRosterSummary,
    ReadRoutes,
    RequestVersion,
    RosterSummary,
    RouteUpdate,
    VersionPlacement,
    WorkerLoads,
)
from weightcast.fleet.origin_selection import (
    find_cluster_id,
    list_unreachable_indexes,
    select_origin,
)
from weightcast.fleet.routing_table import merge_changes
from weightcast.fleet.timing import compute_planner_timeout, compute_silence_timeout
from weightcast.log.entry import ClusterSettings, get_version
from weightcast.log.messages import LogNotice, PinLimit, WatchLog
from weightcast.system.runtime import wait_for_event
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections, PersistentConnection

logger = logging.getLogger(__name__)

POLL_WAIT_SECONDS = 0.5
RETRY_DELAY_SECONDS = 0.1


class FleetView:
    """Eventually consistent, and kept as it is while no origin answers.

    A host leaves the view when its agent stops, but its workers may still be finishing requests.
    The view has only the cluster that a majority of the origins last reported: another cluster
    with the same secrets may have taken over an address.
    """

    def __init__(self, origins: OriginConnections) -> None:
        self.hosts: dict[str, HostReport] = {}  # By agent address. They have no counters.
        self.cluster_id = ""
        self.head_version = 0
        self.is_settled = False  # As in the last RosterSummary.
        self.revoked_versions: tuple[int, ...] = ()
        self.settings: ClusterSettings | None = None
        self.on_loads: Callable[[str, WorkerLoads], object] = lambda address, loads: None
        self.on_update: Callable[[], object] = lambda: None
        self._origins = origins
        self._notices: dict[str, LogNotice] = {}  # By origin: its last, with all its revocations.
        self._pin_limit: PinLimit | None = None
        self._planners: list[PersistentConnection] = []  # While it runs.
        self._update_seconds = time.monotonic()
        self._summaries: list[RosterSummary | None] = [None] * len(origins)
        self._selected_index: int | None = None
        self._selection_events = [asyncio.Event() for _ in origins]
        self._cursor = ChangeCursor()
        self._log = LogState()  # As of `_cursor`.
        # Hosts that were missing from the last snapshot may still be connecting to its origin.
        self._unconfirmed_addresses: set[str] = set()
        self._confirmation_deadline = 0.0
        self._departed_reports: list[HostReport] = []
        self._host_callbacks: list[Callable[[str, HostReport | None], object]] = []

    @property
    def age_seconds(self) -> float:
        """The time since an origin last confirmed the view."""
        return time.monotonic() - self._update_seconds

    @property
    def is_stale(self) -> bool:
        return self.age_seconds > POLL_WAIT_SECONDS + self._timeout_seconds

    @property
    def enforced_pin_seconds(self) -> float:
        """The age at which a pin ends. It is infinite until an origin has reported it."""
        if self._pin_limit is not None:
            return self._pin_limit.seconds
        return self.settings.enforced_pin_seconds if self.settings else math.inf

    @property
    def _timeout_seconds(self) -> float:
        host_counts = (summary.host_count for summary in self._summaries if summary)
        return compute_planner_timeout(max(host_counts, default=0))

    def add_host_callback(self, callback: Callable[[str, HostReport | None], object]) -> None:
        """Call `callback(address, report)` for each change; `report` is None if the host left."""
        self._host_callbacks.append(callback)

    def watch_log(self) -> None:
        """Also take the head, the revocations and the limit on pins from every origin's notices.

        The selected origin may be cut off from the others, and still have the complete roster.
        """
        self._origins.router.add(LogNotice, self._handle_notice)
        message = WatchLog(is_primary=False)
        for origin in self._origins:
            origin.add_connect_callback(lambda connection: connection.send(message))

    def take_departures(self) -> list[HostReport]:
        """Return, once, the reports of the hosts that left just before the last snapshot."""
        reports, self._departed_reports = self._departed_reports, []
        return reports

    async def run(self) -> None:
        async with self._origins.dial_planners() as planners, asyncio.TaskGroup() as tasks:
            self._planners = list(planners)
            for index in range(len(self._origins)):
                tasks.create_task(self._poll_origin(index))

    async def request_version(
        self,
        version: int,
        is_evaluation: bool = False,
        engine_fingerprint: bytes = b"",
        unreachable_worker_addresses: tuple[str, ...] = (),
    ) -> VersionPlacement:
        """Ask for a holder of `version`; repeat about once a second while waiting for it."""
        message = RequestVersion(
            version, is_evaluation, engine_fingerprint, unreachable_worker_addresses
        )
        selected_index = self._selected_index
        for index, summary in enumerate(self._summaries):
            if index != selected_index and summary and summary.cluster_id == self.cluster_id:
                self._planners[index].send(message)
        if selected_index is None:
            return VersionPlacement()
        message = replace(message, relay_indexes=list_unreachable_indexes(self._summaries))
        try:
            return await self._planners[selected_index].call(
                message, VersionPlacement, timeout_seconds=self._timeout_seconds
            )
        except WeightcastError as error:
            logger.info("cannot reach the planner: version=%d error=%r", version, str(error))
            return VersionPlacement()

    async def _poll_origin(self, index: int) -> None:
        origin, selected = self._planners[index], self._selection_events[index]
        while True:
            timeout_seconds = POLL_WAIT_SECONDS + self._timeout_seconds
            summary: RosterSummary | None
            try:
                if selected.is_set():
                    message = ReadRoutes(self._cursor, POLL_WAIT_SECONDS)
                    update = await origin.call(
                        message, RouteUpdate, timeout_seconds=timeout_seconds
                    )
                    summary = update.summary
                    is_current = selected.is_set() and message.cursor == self._cursor
                    if is_current and summary.cluster_id == self.cluster_id:
                        self._apply_update(update)
                else:
                    summary = await origin.call(
                        ReadRosterSummary(), RosterSummary, timeout_seconds=timeout_seconds
                    )
            except WeightcastError:
                summary = None
            self._record_summary(index, summary)
            if summary is None or summary.cluster_id != self.cluster_id:
                if selected.is_set():
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
                else:  # The first origin to answer may be selected once a majority agrees.
                    await wait_for_event(selected, RETRY_DELAY_SECONDS)
            elif not selected.is_set():  # The planner paces its batches.
                await wait_for_event(selected, POLL_WAIT_SECONDS)

    def _record_summary(self, index: int, summary: RosterSummary | None) -> None:
        self._summaries[index] = summary
        if (cluster_id := find_cluster_id(self._summaries)) not in ("", self.cluster_id):
            self._reset_cluster(cluster_id)
        selected_index = select_origin(self._summaries, self.cluster_id)
        if selected_index != self._selected_index:
            if self._selected_index is not None:
                self._selection_events[self._selected_index].clear()
            if selected_index is not None:
                self._selection_events[selected_index].set()
            self._selected_index = selected_index

    def _reset_cluster(self, cluster_id: str) -> None:
        self.cluster_id, self._cursor = cluster_id, ChangeCursor()
        self.head_version, self.revoked_versions, self.settings = 0, (), None
        self._pin_limit = None
        for address in list(self.hosts):
            self._set_host(address, None)

    def _handle_notice(self, connection: Connection, notice: LogNotice) -> None:
        previous = self._notices.get(connection.peer)
        if previous is not None and previous.cluster_id == notice.cluster_id:
            versions = {*previous.revoked_versions, *notice.revoked_versions}
            notice = replace(notice, revoked_versions=tuple(sorted(versions)))
        self._notices[connection.peer] = notice
        if self.settings is not None:  # Otherwise the first update applies it.
            self._apply_notices()
            self.on_update()

    def _apply_notices(self) -> None:
        notices = [item for item in self._notices.values() if item.cluster_id == self.cluster_id]
        self._pin_limit = max((notice.pin_limit for notice in notices), default=None)
        for notice in notices:
            self.head_version = max(self.head_version, get_version(notice.head))
            if notice.revoked_versions != self.revoked_versions:
                versions = {*self.revoked_versions, *notice.revoked_versions}
                self.revoked_versions = tuple(sorted(versions))

    def _apply_update(self, update: RouteUpdate) -> None:
        changes = merge_changes(update.snapshot, update.batches)
        self._cursor = update.cursor
        self._log = log = changes.log or self._log
        self._update_seconds = time.monotonic()
        # A recovering origin may be behind. A restore of the log can lower the head.
        self.is_settled = update.summary.is_settled
        if update.summary.is_settled or log.head_version > self.head_version:
            self.head_version = log.head_version
        self.revoked_versions = log.revoked_versions
        candidates = filter(None, (log.settings, self.settings))  # That origin may be behind.
        self.settings = max(candidates, key=lambda item: item.pin_change_count, default=None)
        self._apply_notices()
        if update.snapshot:
            self._departed_reports = update.departed_reports
            self._unconfirmed_addresses = set(self.hosts)
            self._confirmation_deadline = time.monotonic() + compute_silence_timeout(
                len(self.hosts)
            )
        for address, report in changes.routes.items():
            self._unconfirmed_addresses.discard(address)
            is_member = report is not None and report.cluster_id in ("", self.cluster_id)
            self._set_host(address, report if is_member else None)
        for address, loads in changes.loads.items():
            self.on_loads(address, loads)
        is_complete = update.summary.is_settled and time.monotonic() > self._confirmation_deadline
        if is_complete:
            for address in sorted(self._unconfirmed_addresses):
                self._set_host(address, None)
            self._unconfirmed_addresses.clear()
        self.on_update()

    def _set_host(self, address: str, report: HostReport | None) -> None:
        if report == self.hosts.get(address):
            return
        if report is None:
            del self.hosts[address]
        else:
            self.hosts[address] = report
        for callback in self._host_callbacks:
            callback(address, report)
