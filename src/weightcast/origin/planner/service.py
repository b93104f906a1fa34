"""One model's planner on one origin: the roster, each host's broadcast parents, and its plan.

All of it is rebuilt from heartbeats. Every origin's planner keeps it, and pushes assignments to the
hosts that selected it (its followers).
"""

import asyncio
import logging
import math
import time
from collections import OrderedDict
from collections.abc import Awaitable, Collection, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from weightcast.broadcast.state.topology import Topology
from weightcast.config import DEFAULT_MODEL, ClusterConfig, parse_address
from weightcast.errors import LimitExceededError, NotReadyError, WeightcastError
from weightcast.fleet.demand import Activity, Demand
from weightcast.fleet.messages import (
    Heartbeat,
    HostAssignment,
    HostReport,
    ReadRosterSummary,
    ReadRoutes,
    RelayedHeartbeat,
    RequestVersion,
    RosterSummary,
    RouteUpdate,
    VersionPlacement,
)
from weightcast.fleet.origin_selection import is_other_cluster
from weightcast.fleet.replicas import ReplicaPlanner
from weightcast.fleet.report_queue import ReportQueue
from weightcast.fleet.roster import Roster
from weightcast.fleet.timing import (
    VERSION_REQUEST_LIFETIME_SECONDS,
    compute_heartbeat_interval,
    compute_route_batch_interval,
    compute_silence_timeout,
)
from weightcast.format.version_key import VersionKey
from weightcast.origin.planner.messages import ReadPeerSummary
from weightcast.origin.planner.origin_link import OriginLink
from weightcast.system.runtime import run_until_stopped, wait_for_event
from weightcast.timeline.activation_tracker import ActivationTracker
from weightcast.timeline.messages import ActivationTimes
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import (
    MAX_REDIAL_DELAY_SECONDS,
    PersistentConnection,
)
from weightcast.transport.router import Role, Router

logger = logging.getLogger(__name__)

SWEEP_INTERVAL_SECONDS = 0.25
SETTLE_INTERVAL_SECONDS = MAX_REDIAL_DELAY_SECONDS
MIN_SETTLED_SHARE = 0.98
MAX_SETTLE_SECONDS = 30.0
MIN_PLANNING_GAP_SECONDS = 0.01
# Of the pause after a round: the first, or up to the second if it would last over 1 s.
PLANNING_CPU_SHARE, MAX_PLANNING_CPU_SHARE = 0.2, 0.5
TARGET_PLANNING_GAP_SECONDS = 1.0
MIN_PUSH_GAP_SECONDS = 0.005
MAX_PUSH_CPU_SHARE = 0.25  # While many hosts join, one push then covers several changes.
PUSH_BATCH_COUNT = 256
REPORT_BATCH_COUNT = 1024
MAX_DEMAND_COUNT = 1024  # Evaluations may use half.
RELAYED_HEARTBEAT_COUNT = 2  # The intervals for which a relayed report shows that a host is alive.
MAX_WAIT_SECONDS = 1.0
IDLE_DELAY_SECONDS = 5.0  # A named model's planner stops after it, without hosts and followers.
SHARED_ADDRESS_ERROR = "several agents advertise this address: give each its own --advertise"


class _HostLink(NamedTuple):
    connection: Connection
    selection_id: int


class PlannerService:
    """`address` is its origin's entry in the origin list."""

    def __init__(self, config: ClusterConfig, address: str, router: Router) -> None:
        self.roster = Roster()
        self._config = config
        self._address = address
        self._peers: list[PersistentConnection] = []  # While it runs; without its own origin.
        self._responsive_origins: set[PersistentConnection] = set()
        self._topology = Topology()
        self._activations = ActivationTracker()
        self._origin = OriginLink(
            self.roster,
            self.get_summary,
            self._topology.list_roots,
            self._apply_origin_state,
            self._read_activation_times,
        )
        self._planner = ReplicaPlanner()
        self._reports = ReportQueue(self._planner)
        self._links: dict[str, _HostLink] = {}
        self._follower_addresses: set[str] = set()
        # Of linked hosts, since the last report on their own link. Each with its arrival time.
        self._relayed_reports: dict[str, tuple[HostReport, float]] = {}
        self._addresses: dict[Connection, str] = {}
        self._push_addresses: OrderedDict[str, None] = OrderedDict()  # A queue without repeats.
        self._shared_address_deadlines: dict[str, float] = {}
        self._demand_deadlines: dict[Demand, float] = {}  # Of the gateways' waiting requests.
        self._placements: dict[Demand, VersionPlacement] = {}  # As of the last round.
        # Counts sweeps, so that hosts do not appear silent after this process was paused.
        self._clock_seconds = 0.0
        self._has_roster_settled = False
        self._is_push_due = asyncio.Event()
        self._is_planning_due = asyncio.Event()
        self._roster_changed = asyncio.Event()
        self._batch_sealed = asyncio.Event()
        self._use_seconds = 0.0
        self._is_used = asyncio.Event()
        router.add(Heartbeat, self._handle_heartbeat)
        router.add(RelayedHeartbeat, lambda _, message: self._record_relayed_report(message.report))
        router.add(ReadPeerSummary, lambda _connection, _message: self.get_summary(), Role.PUBLISH)
        router.add(ReadRosterSummary, self._read_summary)
        router.add(ReadRoutes, self._read_routes)
        router.add(RequestVersion, self._handle_version_request)

    async def run(self, process_token: str) -> None:
        while self._config.model == DEFAULT_MODEL or await self._is_used.wait():
            is_idle = asyncio.Event()
            self._peers = [
                PersistentConnection(address, self._config, Role.PUBLISH, is_planner=True)
                for address in self._config.origins
                if address != self._address
            ]
            try:
                await run_until_stopped(
                    is_idle,
                    self._origin.run(self._config, self._address, process_token),
                    self._settle_roster(),
                    self._sweep_until_idle(is_idle),
                    self._plan_forever(),
                    self._push_forever(),
                    self._seal_batches(),
                    *map(self._monitor_origin, self._peers),
                )
            finally:
                self._links.clear()  # Their connections close next, but no host has left.
                for peer in self._peers:
                    peer.close()

    def get_summary(self) -> RosterSummary:
        is_settled = self._has_roster_settled and self._origin.state.is_active
        return RosterSummary(len(self._links), is_settled, self._cluster_id)

    @property
    def _cluster_id(self) -> str:
        settings = self._origin.state.log.settings
        return settings.cluster_id if settings else ""

    def _record_use(self) -> None:
        self._use_seconds = self._clock_seconds
        self._is_used.set()

    def _record_change(self) -> None:
        self._record_use()
        self._is_planning_due.set()
        self._roster_changed.set()

    def _apply_origin_state(self) -> None:
        self.roster.routes.set_log(self._origin.state.log)
        self._record_head(is_settled=self.get_summary().is_settled)
        for address, report in list(self.roster.reports.items()):  # Added while the ID was unknown.
            if is_other_cluster(report.cluster_id, self._cluster_id):
                self._remove_host(address, "disconnected")
        self._is_planning_due.set()
        self._roster_changed.set()

    def _record_head(self, *, is_settled: bool) -> None:
        head_version = self._origin.state.log.head_version
        self._activations.record_head(head_version, time.monotonic(), is_settled=is_settled)

    def _read_activation_times(self) -> ActivationTimes:
        if self._links and not self._follower_addresses:
            raise NotReadyError("the hosts report their changes to another planner")
        return ActivationTimes(self._activations.list_durations())

    def _read_summary(self, _: Connection, message: ReadRosterSummary) -> RosterSummary:
        self._record_use()
        return self.get_summary()

    def _handle_heartbeat(self, connection: Connection, heartbeat: Heartbeat) -> RosterSummary:
        report, link = heartbeat.report, _HostLink(connection, heartbeat.selection_id)
        if is_other_cluster(report.cluster_id, self._cluster_id):
            # It was registered while one of the two IDs was unknown.
            if (old_link := self._links.get(report.address)) and old_link.connection is connection:
                self._remove_host(report.address, "disconnected")
            return self.get_summary()
        self._relayed_reports.pop(report.address, None)
        if self._is_address_shared(report.address, connection):
            report = replace(report, link_error=SHARED_ADDRESS_ERROR)
        for origin in self._list_relay_targets(heartbeat.relay_indexes):
            origin.send(RelayedHeartbeat(report))
        previous = (
            self.roster.reports.get(report.address) if report.address in self._links else None
        )
        is_new_link = self._links.get(report.address) != link
        if is_new_link:
            self._link_host(report, link, previous)
        self._activations.record_host(
            report.address, report.state.current_version, time.monotonic()
        )
        if self.roster.record_report(report, self._clock_seconds) or is_new_link:
            self._reports.add_report(
                report, is_follower=bool(link.selection_id), adopts_plan=is_new_link
            )
            self._record_change()
        return self.get_summary()

    def _record_relayed_report(self, report: HostReport) -> None:
        """Such a host leaves the roster when it is silent. Its own link takes precedence."""
        if is_other_cluster(report.cluster_id, self._cluster_id):
            return
        if report.address in self._links:
            self._relayed_reports[report.address] = report, self._clock_seconds
        elif self.roster.record_report(report, self._clock_seconds):
            self._reports.add_report(report, is_follower=False, adopts_plan=True)
            self._record_change()

    def _list_relay_targets(self, indexes: Collection[int]) -> list[PersistentConnection]:
        return [
            origin
            for origin in (self._peers if indexes else ())
            if self._config.origins.index(origin.address) in indexes
            and origin in self._responsive_origins
        ]

    async def _monitor_origin(self, origin: PersistentConnection) -> None:
        """Nothing is relayed to an origin that hangs or belongs to another cluster."""
        try:
            while True:
                if await _read_peer_summary(origin, self._cluster_id) is None:
                    self._responsive_origins.discard(origin)
                else:
                    self._responsive_origins.add(origin)
                await asyncio.sleep(MAX_WAIT_SECONDS)
        finally:
            self._responsive_origins.discard(origin)

    def _is_address_shared(self, address: str, connection: Connection) -> bool:
        """A restarted agent replaces its link once, whereas two agents keep doing so."""
        link = self._links.get(address)
        if link is not None and link.connection is not connection and connection in self._addresses:
            timeout_seconds = compute_silence_timeout(len(self._links))
            self._shared_address_deadlines[address] = self._clock_seconds + timeout_seconds
        return self._clock_seconds < self._shared_address_deadlines.get(address, 0.0)

    def _link_host(self, report: HostReport, link: _HostLink, previous: HostReport | None) -> None:
        connection, address = link.connection, report.address
        parse_address(address)
        if connection not in self._addresses:
            self._addresses[connection] = address
            connection.add_close_callback(lambda: self._unlink_connection(connection))
        elif self._addresses[connection] != address:
            raise LimitExceededError(
                f"this connection reports host {self._addresses[connection]}, not {address}"
            )
        group = report.zone, report.state.stored_partition
        if previous is None or (previous.zone, previous.state.stored_partition) != group:
            self._topology.add_host(address, *group)
        self._links[address] = link
        self._follower_addresses.discard(address)
        if link.selection_id:
            self._follower_addresses.add(address)
        self._schedule_pushes([address])
        self._rebuild_trees()

    def _unlink_connection(self, connection: Connection) -> None:
        address = self._addresses.pop(connection)
        if (link := self._links.get(address)) is not None and link.connection is connection:
            self._remove_host(address, "disconnected")

    def _remove_host(self, address: str, reason: str) -> None:
        logger.info("host left: address=%s reason=%s", address, reason)
        self._origin.departure_counts[reason] += 1
        if self._links.pop(address, None) is not None:
            self._topology.remove_host(address)
        self._follower_addresses.discard(address)
        self._shared_address_deadlines.pop(address, None)
        self._relayed_reports.pop(address, None)
        self.roster.remove_host(address)
        self._reports.remove_host(address)
        self._activations.remove_host(address)
        self._rebuild_trees()
        self._record_change()

    def _rebuild_trees(self) -> None:
        self._schedule_pushes(self._topology.rebuild_trees(time.monotonic()))
        self._origin.is_push_due.set()

    def _schedule_pushes(self, addresses: Iterable[str]) -> None:
        for address in addresses:
            if address in self._follower_addresses:
                self._push_addresses[address] = None
                self._is_push_due.set()

    async def _read_routes(self, _: Connection, message: ReadRoutes) -> RouteUpdate:
        self._record_use()
        if self.roster.routes.is_current(message.cursor):
            await wait_for_event(self._batch_sealed, min(MAX_WAIT_SECONDS, message.wait_seconds))
        cursor, snapshot, batches = self.roster.routes.read_changes(message.cursor)
        departed_reports = self.roster.list_departed_reports() if snapshot else []
        return RouteUpdate(cursor, snapshot, batches, self.get_summary(), departed_reports)

    async def _seal_batches(self) -> None:
        while await self._roster_changed.wait():
            self._roster_changed.clear()
            if self.roster.routes.has_pending_changes():
                self.roster.routes.seal_batch()
                self._batch_sealed.set()
                self._batch_sealed = asyncio.Event()
                await asyncio.sleep(compute_route_batch_interval(len(self._links)))

    def _handle_version_request(
        self, _: Connection, message: RequestVersion
    ) -> VersionPlacement | Awaitable[VersionPlacement]:
        placement = self._request_version(message)
        origins = self._list_relay_targets(message.relay_indexes)
        message = replace(message, relay_indexes=())
        # An origin without followers does not plan, so it passes on the answer of one that may.
        planner = origins.pop(0) if origins and not self._follower_addresses else None
        for origin in origins:
            origin.send(message)
        if planner is None:
            return placement
        return planner.call(message, VersionPlacement, timeout_seconds=MAX_WAIT_SECONDS)

    def _request_version(self, message: RequestVersion) -> VersionPlacement:
        if message.version < 1:
            return VersionPlacement("versions count from 1")
        demand = Demand(
            VersionKey(DEFAULT_MODEL, message.version),
            Activity.WAITING,
            message.is_evaluation,
            message.engine_fingerprint,
            frozenset(message.unreachable_worker_addresses),
        )
        if demand not in self._demand_deadlines:
            max_count = MAX_DEMAND_COUNT // (2 if message.is_evaluation else 1)
            if len(self._demand_deadlines) >= max_count:
                raise LimitExceededError(f"{max_count} versions are already awaited")
            self._is_planning_due.set()
        self._demand_deadlines[demand] = self._clock_seconds + VERSION_REQUEST_LIFETIME_SECONDS
        return self._placements.get(demand, VersionPlacement())

    def _list_demands(self) -> list[Demand]:
        return [
            *self._demand_deadlines,
            *(
                Demand(VersionKey(DEFAULT_MODEL, version), Activity.IDLE, is_evaluation)
                for version, is_evaluation in self._origin.state.session_versions.items()
            ),
        ]

    async def _sweep_until_idle(self, is_idle: asyncio.Event) -> None:
        while (
            self._config.model == DEFAULT_MODEL
            or self.roster.reports
            or self._clock_seconds - self._use_seconds < IDLE_DELAY_SECONDS
        ):
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)
            self._clock_seconds += SWEEP_INTERVAL_SECONDS
            self._remove_silent_hosts()
            self._expire_demands()
            self._rebuild_trees()
            self._record_head(is_settled=self.get_summary().is_settled)
        self._record_head(is_settled=False)
        self._is_used.clear()
        is_idle.set()

    def _remove_silent_hosts(self) -> None:
        """A host that is still being relayed loses only its link, so no reader misses it."""
        max_age_seconds = RELAYED_HEARTBEAT_COUNT * compute_heartbeat_interval(len(self._links))
        for address in self.roster.find_silent_hosts(self._clock_seconds):
            report, arrival_seconds = self._relayed_reports.get(address, (None, 0.0))
            self._remove_host(address, "silent")
            if report is not None and self._clock_seconds - arrival_seconds <= max_age_seconds:
                self._record_relayed_report(report)

    def _expire_demands(self) -> None:
        for demand, deadline_seconds in list(self._demand_deadlines.items()):
            if deadline_seconds < self._clock_seconds:
                del self._demand_deadlines[demand]
                self._is_planning_due.set()

    async def _settle_roster(self) -> None:
        """Wait until hosts stop arriving, and this roster is as large as the other origins'."""
        await asyncio.sleep(SETTLE_INTERVAL_SECONDS)
        while self._clock_seconds < MAX_SETTLE_SECONDS:
            host_counts = [len(self._links)]
            await asyncio.sleep(SETTLE_INTERVAL_SECONDS)
            is_growing = MIN_SETTLED_SHARE * len(self._links) > host_counts[0]
            summaries = await asyncio.gather(
                *(_read_peer_summary(origin, self._cluster_id) for origin in self._peers)
            )
            host_counts += (summary.host_count for summary in summaries if summary)
            min_host_count = math.inf if is_growing else MIN_SETTLED_SHARE * max(host_counts)
            if len(self._links) >= min_host_count:
                break
        self._has_roster_settled = True
        self._origin.is_push_due.set()
        self._is_planning_due.set()

    async def _plan_forever(self) -> None:
        timer: asyncio.TimerHandle | None = None
        loop = asyncio.get_running_loop()
        while await self._is_planning_due.wait():
            self._is_planning_due.clear()
            if timer is not None:
                timer.cancel()
            self._planner.record_head(self._origin.state.log.head_version, loop.time())
            indexing_seconds = await self._apply_reports() if self._follower_addresses else 0.0
            start_seconds = time.thread_time() - indexing_seconds
            if self._follower_addresses:
                result = self._planner.update_plans(
                    self._list_demands(),
                    loop.time(),
                    is_roster_complete=self._has_roster_settled and bool(self._cluster_id),
                )
                if result.next_round_seconds < math.inf:
                    timer = loop.call_at(result.next_round_seconds, self._is_planning_due.set)
                self._placements = result.placements
                for demand in result.served_demands:
                    self._demand_deadlines.pop(demand, None)
                self._schedule_pushes(result.changed_addresses)
            else:
                self._placements = {}
            cpu_seconds = time.thread_time() - start_seconds
            gap_seconds = min(cpu_seconds / PLANNING_CPU_SHARE, TARGET_PLANNING_GAP_SECONDS)
            gap_seconds = max(gap_seconds, cpu_seconds / MAX_PLANNING_CPU_SHARE)
            await asyncio.sleep(max(MIN_PLANNING_GAP_SECONDS, gap_seconds))

    async def _apply_reports(self) -> float:
        """Return the CPU seconds that it took. It yields to the heartbeats between batches."""
        cpu_seconds = 0.0
        addresses = self._reports.list_addresses()
        for index in range(0, len(addresses), REPORT_BATCH_COUNT):
            if index:
                await asyncio.sleep(0)
            start_seconds = time.thread_time()
            for address in addresses[index : index + REPORT_BATCH_COUNT]:
                self._reports.apply_report(address)
            cpu_seconds += time.thread_time() - start_seconds
        return cpu_seconds

    async def _push_forever(self) -> None:
        while await self._is_push_due.wait():
            start_seconds = time.thread_time()
            for _ in range(min(PUSH_BATCH_COUNT, len(self._push_addresses))):
                address = self._push_addresses.popitem(last=False)[0]
                link = self._links.get(address)
                if link is not None and link.selection_id:
                    parents = self._topology.get_parents(address)
                    self._reports.apply_report(address)
                    plan = self._planner.get_plan(address)
                    leader_address = self._planner.get_leader_address(address)
                    link.connection.send(HostAssignment(parents, plan, leader_address))
            if not self._push_addresses:
                self._is_push_due.clear()
            cpu_seconds = time.thread_time() - start_seconds
            await asyncio.sleep(max(MIN_PUSH_GAP_SECONDS, cpu_seconds / MAX_PUSH_CPU_SHARE))


async def _read_peer_summary(origin: PersistentConnection, cluster_id: str) -> RosterSummary | None:
    try:
        summary = await origin.call(
            ReadPeerSummary(), RosterSummary, timeout_seconds=MAX_WAIT_SECONDS
        )
    except WeightcastError:
        return None
    return None if is_other_cluster(summary.cluster_id, cluster_id) else summary
