"""A gateway's copy of the roster: one snapshot, then increments."""

import asyncio
import logging
import time
from collections.abc import Callable

from msgspec.structs import replace

from weightcast.errors import WeightcastError
from weightcast.fleet.messages import (
    ChangeCursor,
    HostReport,
    ReadRoster,
    ReadRosterSummary,
    RequestVersion,
    RosterSummary,
    RosterUpdate,
    VersionPlacement,
)
from weightcast.fleet.origin_selection import (
    find_cluster_id,
    list_unreachable_indexes,
    select_origin,
)
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS, compute_silence_timeout
from weightcast.log.entry import ClusterSettings
from weightcast.system.runtime import wait_for_event
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

POLL_WAIT_SECONDS = 0.5
RETRY_DELAY_SECONDS = 0.1
POLL_GAP_SECONDS_PER_HOST = 2e-5  # Batches increments: 0.2 s apart at 10,000 hosts.
MIN_POLL_GAP_SECONDS = 0.002


class FleetView:
    """Eventually consistent, and kept as it is while no origin answers.

    A host leaves the view when its agent stops, but its workers may still be finishing requests.
    The view has only the cluster that a majority of the origins last reported: another cluster
    with the same secrets may have taken over an address.
    """

    def __init__(self, origins: OriginConnections) -> None:
        self.hosts: dict[str, HostReport] = {}  # By agent address.
        self.cluster_id = ""
        self.head_version = 0
        self.is_settled = False  # As in the last RosterSummary.
        self.revoked_versions: tuple[int, ...] = ()
        self.settings: ClusterSettings | None = None
        self._origins = origins
        self._update_seconds = time.monotonic()
        self._summaries: list[RosterSummary | None] = [None] * len(origins)
        self._selected_index: int | None = None
        self._selection_events = [asyncio.Event() for _ in origins]
        self._cursor = ChangeCursor()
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
        return self.age_seconds > POLL_WAIT_SECONDS + ORIGIN_REPLY_TIMEOUT_SECONDS

    def add_host_callback(self, callback: Callable[[str, HostReport | None], object]) -> None:
        """Call `callback(address, report)` for each change; `report` is None if the host left."""
        self._host_callbacks.append(callback)

    def take_departures(self) -> list[HostReport]:
        """Return, once, the reports of the hosts that left just before the last snapshot."""
        reports, self._departed_reports = self._departed_reports, []
        return reports

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index in range(len(self._origins)):
                tasks.create_task(self._poll_origin(index))

    async def request_version(
        self,
        version: int,
        is_evaluation: bool = False,
        engine_fingerprint: bytes = b"",
        unreachable_worker_addresses: tuple[str, ...] = (),
    ) -> str:
        """Ask for a holder of `version`; repeat about once a second while waiting for it.

        Returns the cause if the planner answers that no host can hold it, or an empty string.
        """
        message = RequestVersion(
            version, is_evaluation, engine_fingerprint, unreachable_worker_addresses
        )
        selected_index = self._selected_index
        for index, summary in enumerate(self._summaries):
            if index != selected_index and summary and summary.cluster_id == self.cluster_id:
                self._origins[index].send(message)
        if selected_index is None:
            return ""
        message = replace(message, relay_indexes=list_unreachable_indexes(self._summaries))
        try:
            placement = await self._origins[selected_index].call(
                message, VersionPlacement, timeout_seconds=ORIGIN_REPLY_TIMEOUT_SECONDS
            )
        except WeightcastError as error:
            logger.info("cannot reach the planner: version=%d error=%r", version, str(error))
            return ""
        return placement.refusal

    async def _poll_origin(self, index: int) -> None:
        origin, selected = self._origins[index], self._selection_events[index]
        timeout_seconds = POLL_WAIT_SECONDS + ORIGIN_REPLY_TIMEOUT_SECONDS
        while True:
            summary: RosterSummary | None
            try:
                if selected.is_set():
                    message = ReadRoster(self._cursor, POLL_WAIT_SECONDS)
                    update = await origin.call(
                        message, RosterUpdate, timeout_seconds=timeout_seconds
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
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            elif selected.is_set():
                gap_seconds = POLL_GAP_SECONDS_PER_HOST * summary.host_count
                await asyncio.sleep(max(MIN_POLL_GAP_SECONDS, gap_seconds))
            else:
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
        for address in list(self.hosts):
            self._set_host(address, None)

    def _apply_update(self, update: RosterUpdate) -> None:
        self._cursor = update.cursor
        self._update_seconds = time.monotonic()
        # A recovering origin may be behind. A restore of the log can lower the head.
        self.is_settled = update.summary.is_settled
        if update.summary.is_settled or update.head_version > self.head_version:
            self.head_version = update.head_version
        self.revoked_versions = update.revoked_versions
        self.settings = update.settings or self.settings
        if update.is_snapshot:
            self._departed_reports = update.departed_reports
            self._unconfirmed_addresses = set(self.hosts)
            self._confirmation_deadline = time.monotonic() + compute_silence_timeout(
                len(self.hosts)
            )
        for report in update.reports:
            self._unconfirmed_addresses.discard(report.address)
            is_member = report.cluster_id in ("", self.cluster_id)
            self._set_host(report.address, report if is_member else None)
        for address in update.removed_addresses:
            self._set_host(address, None)
        is_complete = update.summary.is_settled and time.monotonic() > self._confirmation_deadline
        if is_complete:
            for address in sorted(self._unconfirmed_addresses):
                self._set_host(address, None)
            self._unconfirmed_addresses.clear()

    def _set_host(self, address: str, report: HostReport | None) -> None:
        if report == self.hosts.get(address):
            return
        if report is None:
            del self.hosts[address]
        else:
            self.hosts[address] = report
        for callback in self._host_callbacks:
            callback(address, report)
