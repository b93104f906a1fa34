"""An origin's fleet state: the roster, each host's broadcast parents, and the retention plan.

All of it is rebuilt from heartbeats. Every origin keeps it, and pushes assignments to the hosts
that selected it (its followers).
"""

import asyncio
import logging
import math
import time
from collections import Counter, OrderedDict
from collections.abc import Awaitable, Collection, Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from weightcast.broadcast.state.topology import Topology
from weightcast.config import ClusterConfig, parse_address
from weightcast.errors import LimitExceededError, WeightcastError
from weightcast.fleet.engine_groups import EngineVersion
from weightcast.fleet.messages import (
    Heartbeat,
    HostAssignment,
    HostReport,
    ReadRoster,
    ReadRosterSummary,
    RelayedHeartbeat,
    RequestVersion,
    RosterSummary,
    RosterUpdate,
    VersionPlacement,
)
from weightcast.fleet.origin_selection import is_other_cluster
from weightcast.fleet.replicas import ReplicaPlanner
from weightcast.fleet.roster import Roster
from weightcast.fleet.substitutes import LinkOutage
from weightcast.fleet.timing import compute_heartbeat_interval, compute_silence_timeout
from weightcast.log.entry import get_version
from weightcast.origin.log_service import LogService
from weightcast.origin.root_announcer import RootAnnouncer
from weightcast.origin.session_service import SessionService
from weightcast.system.runtime import wait_for_event
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import (
    MAX_REDIAL_DELAY_SECONDS,
    OriginConnections,
    PersistentConnection,
)
from weightcast.transport.router import Router

logger = logging.getLogger(__name__)

SWEEP_INTERVAL_SECONDS = 0.25
SETTLE_INTERVAL_SECONDS = MAX_REDIAL_DELAY_SECONDS
MIN_SETTLED_SHARE = 0.98
MAX_SETTLE_SECONDS = 30.0
MIN_PLANNING_GAP_SECONDS = 0.01
MAX_PLANNING_CPU_SHARE = 0.1
MIN_PUSH_GAP_SECONDS = 0.005
MAX_PUSH_CPU_SHARE = 0.25  # While many hosts join, one push then covers several changes.
PUSH_BATCH_COUNT = 256
VERSION_REQUEST_LIFETIME_SECONDS = 2.0  # A waiting gateway repeats its request every second.
EXPIRING_REQUEST_SECONDS = 0.75  # With less time left, a repeat is overdue: nothing waits any more.
MAX_REQUESTED_VERSION_COUNT = 1024
MAX_OUTAGE_COUNT = 128
UNPLACEABLE_HEARTBEAT_COUNT = 2
RELAYED_HEARTBEAT_COUNT = 2  # The intervals for which a relayed report shows that a host is alive.
MAX_WAIT_SECONDS = 1.0
SHARED_ADDRESS_ERROR = "several agents advertise this address: give each its own --advertise"


KeyT = TypeVar("KeyT")


class _HostLink(NamedTuple):
    connection: Connection
    selection_id: int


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
        self.roster = Roster()
        self.departure_counts: Counter[str] = Counter(disconnected=0, silent=0)  # By reason.
        self._log = log_service
        self._peers = peers
        self._other_origins = [peer for peer in peers if peer.address != address]
        self._responsive_origins: set[PersistentConnection] = set()
        self._topology = Topology()
        self._root_announcer = RootAnnouncer(router, self._topology.list_roots)
        self._planner = ReplicaPlanner()
        self._links: dict[str, _HostLink] = {}
        # Of linked hosts, since the last report on their own link. Each with its arrival time.
        self._relayed_reports: dict[str, tuple[HostReport, float]] = {}
        self._addresses: dict[Connection, str] = {}
        self._push_addresses: OrderedDict[str, None] = OrderedDict()  # A queue without repeats.
        self._shared_address_deadlines: dict[str, float] = {}
        self._request_deadlines: dict[int, float] = {}
        self._training_deadlines: dict[int, float] = {}  # The same without evaluations.
        self._engine_deadlines: dict[EngineVersion, float] = {}  # Those that need one engine.
        self._outage_deadlines: dict[LinkOutage, float] = {}
        self._unplaceable_start_times: dict[int, float] = {}
        self._unplaceable_causes: dict[int, str] = {}
        # Counts sweeps, so that hosts do not appear silent after this process was paused.
        self._clock_seconds = 0.0
        self._has_roster_settled = False
        self._has_all_reports = False  # The same, but a relayed host counts as arrived.
        self._is_push_due = asyncio.Event()
        self._is_planning_due = asyncio.Event()
        self._roster_changed = asyncio.Event()
        self.sessions = SessionService(
            data_directory,
            router,
            self._other_origins,
            lambda: log_service.settings,
            self._is_planning_due.set,
        )
        router.add(Heartbeat, self._handle_heartbeat)
        router.add(RelayedHeartbeat, lambda _, message: self._record_relayed_report(message.report))
        router.add(ReadRosterSummary, lambda _connection, _message: self.get_summary())
        router.add(ReadRoster, self._read_roster)
        router.add(RequestVersion, self._handle_version_request)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.sessions.run())
            tasks.create_task(self._settle_roster())
            tasks.create_task(self._sweep_forever())
            tasks.create_task(self._plan_forever())
            tasks.create_task(self._push_forever())
            for origin in self._other_origins:
                tasks.create_task(self._monitor_origin(origin))

    def get_summary(self) -> RosterSummary:
        is_settled = self._has_roster_settled and self._log.is_active
        return RosterSummary(len(self._links), is_settled, self._cluster_id)

    @property
    def has_all_reports(self) -> bool:
        """Whether the hosts have reported since the start, directly or through another origin."""
        return self._has_all_reports and self._log.is_active

    @property
    def requested_versions(self) -> Collection[int]:
        """The versions for which gateways are waiting."""
        return self._request_deadlines.keys()

    @property
    def max_pin_seconds(self) -> float:
        return self._log.settings.max_pin_seconds if self._log.settings else math.inf

    @property
    def _cluster_id(self) -> str:
        return self._log.settings.cluster_id if self._log.settings else ""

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
        if self.roster.record_report(report, self._clock_seconds) or is_new_link:
            self._planner.update_host(
                report,
                is_follower=bool(link.selection_id),
                adopts_plan=is_new_link,
                head_version=get_version(self._log.head),
            )
            self._is_planning_due.set()
            self._roster_changed.set()
        return self.get_summary()

    def _record_relayed_report(self, report: HostReport) -> None:
        """Such a host leaves the roster when it is silent. Its own link takes precedence."""
        if is_other_cluster(report.cluster_id, self._cluster_id):
            return
        if report.address in self._links:
            self._relayed_reports[report.address] = report, self._clock_seconds
        elif self.roster.record_report(report, self._clock_seconds):
            self._planner.update_host(
                report,
                is_follower=False,
                adopts_plan=True,
                head_version=get_version(self._log.head),
            )
            self._is_planning_due.set()
            self._roster_changed.set()

    def _list_relay_targets(self, indexes: Collection[int]) -> list[PersistentConnection]:
        return [
            origin
            for index, origin in enumerate(self._peers)
            if index in indexes and origin in self._responsive_origins
        ]

    async def _monitor_origin(self, origin: PersistentConnection) -> None:
        """Nothing is relayed to an origin that hangs or belongs to another cluster."""
        while True:
            if await _read_summary(origin, self._cluster_id) is None:
                self._responsive_origins.discard(origin)
            else:
                self._responsive_origins.add(origin)
            await asyncio.sleep(MAX_WAIT_SECONDS)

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
        group = report.zone, report.state.partition
        if previous is None or (previous.zone, previous.state.partition) != group:
            self._topology.add_host(address, *group)
        self._links[address] = link
        self._schedule_pushes([address])
        self._rebuild_trees()

    def _unlink_connection(self, connection: Connection) -> None:
        address = self._addresses.pop(connection)
        if (link := self._links.get(address)) is not None and link.connection is connection:
            self._remove_host(address, "disconnected")

    def _remove_host(self, address: str, reason: str) -> None:
        logger.info("host left: address=%s reason=%s", address, reason)
        self.departure_counts[reason] += 1
        if self._links.pop(address, None) is not None:
            self._topology.remove_host(address)
        self._shared_address_deadlines.pop(address, None)
        self._relayed_reports.pop(address, None)
        self.roster.remove_host(address)
        self._planner.remove_host(address, head_version=get_version(self._log.head))
        self._rebuild_trees()
        self._is_planning_due.set()
        self._roster_changed.set()

    def _rebuild_trees(self) -> None:
        self._schedule_pushes(self._topology.rebuild_trees(time.monotonic()))
        self._root_announcer.announce_changes()

    def _schedule_pushes(self, addresses: Iterable[str]) -> None:
        for address in addresses:
            if (link := self._links.get(address)) is not None and link.selection_id:
                self._push_addresses[address] = None
                self._is_push_due.set()

    async def _read_roster(self, _: Connection, message: ReadRoster) -> RosterUpdate:
        if message.cursor == self.roster.cursor:
            self._roster_changed.clear()
            await wait_for_event(self._roster_changed, min(MAX_WAIT_SECONDS, message.wait_seconds))
        is_snapshot, reports, removed_addresses = self.roster.read_changes(message.cursor)
        return RosterUpdate(
            self.roster.cursor,
            is_snapshot,
            reports,
            removed_addresses,
            self.get_summary(),
            get_version(self._log.head),
            self._log.settings,
            self._get_session_counts(),
            self._log.revoked_versions,
            self.roster.list_departed_reports() if is_snapshot else [],
        )

    def _handle_version_request(
        self, _: Connection, message: RequestVersion
    ) -> VersionPlacement | Awaitable[VersionPlacement]:
        placement = self._request_version(message)
        origins = self._list_relay_targets(message.relay_indexes)
        message = replace(message, relay_indexes=())
        # An origin without followers does not plan, so it passes on the answer of one that may.
        planner = origins.pop(0) if origins and not self._has_followers() else None
        for origin in origins:
            origin.send(message)
        if planner is None:
            return placement
        return planner.call(message, VersionPlacement, timeout_seconds=MAX_WAIT_SECONDS)

    def _has_followers(self) -> bool:
        return any(link.selection_id for link in self._links.values())

    def _request_version(self, message: RequestVersion) -> VersionPlacement:
        version = message.version
        is_new = version not in self._request_deadlines
        max_count = MAX_REQUESTED_VERSION_COUNT // (2 if message.is_evaluation else 1)
        if is_new and len(self._request_deadlines) >= max_count:
            raise LimitExceededError(f"{max_count} versions are already awaited")
        if version < 1:
            return VersionPlacement("versions count from 1")
        if self._should_refuse_version(version):
            return VersionPlacement(self._unplaceable_causes[version])  # Not renewed: it aborts.
        self._request_deadlines[version] = self._clock_seconds + VERSION_REQUEST_LIFETIME_SECONDS
        if not message.is_evaluation:
            is_new = version not in self._training_deadlines
            self._training_deadlines[version] = self._request_deadlines[version]
        if message.engine_fingerprint and len(self._engine_deadlines) < MAX_REQUESTED_VERSION_COUNT:
            key = version, message.engine_fingerprint
            is_new |= key not in self._engine_deadlines
            self._engine_deadlines[key] = self._request_deadlines[version]
        if message.unreachable_worker_addresses:
            outage = LinkOutage(version, frozenset(message.unreachable_worker_addresses))
            if outage in self._outage_deadlines or len(self._outage_deadlines) < MAX_OUTAGE_COUNT:
                is_new |= outage not in self._outage_deadlines
                self._outage_deadlines[outage] = self._request_deadlines[version]
        if is_new:
            self._is_planning_due.set()
        return VersionPlacement()

    def _get_session_counts(self) -> dict[int, int]:
        counts, revoked_versions = self.sessions.get_open_counts(), self._log.revoked_versions
        return {v: count for v, count in counts.items() if v not in revoked_versions}

    def find_evaluation_versions(self) -> set[int]:
        versions = {*self._request_deadlines, *self.sessions.get_open_counts()}
        return versions.difference(self._training_deadlines, self.sessions.get_training_versions())

    def _should_refuse_version(self, version: int) -> bool:
        """A refusal aborts requests, so it must not rest on demand that has already ended."""
        start_seconds = self._unplaceable_start_times.get(version, self._clock_seconds)
        grace_seconds = UNPLACEABLE_HEARTBEAT_COUNT * compute_heartbeat_interval(len(self._links))
        if self._clock_seconds - start_seconds < VERSION_REQUEST_LIFETIME_SECONDS + grace_seconds:
            return False
        return not any(
            deadline_seconds - self._clock_seconds < EXPIRING_REQUEST_SECONDS
            for other, deadline_seconds in self._request_deadlines.items()
            if other not in self._unplaceable_start_times
        )

    async def _sweep_forever(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)
            self._clock_seconds += SWEEP_INTERVAL_SECONDS
            self._remove_silent_hosts()
            self._expire_requests(self._request_deadlines)
            self._expire_requests(self._training_deadlines)
            self._expire_requests(self._engine_deadlines)
            self._expire_requests(self._outage_deadlines)
            self.sessions.expire_sessions()
            self._rebuild_trees()

    def _remove_silent_hosts(self) -> None:
        """A host that is still being relayed loses only its link, so no reader misses it."""
        max_age_seconds = RELAYED_HEARTBEAT_COUNT * compute_heartbeat_interval(len(self._links))
        for address in self.roster.find_silent_hosts(self._clock_seconds):
            report, arrival_seconds = self._relayed_reports.get(address, (None, 0.0))
            self._remove_host(address, "silent")
            if report is not None and self._clock_seconds - arrival_seconds <= max_age_seconds:
                self._record_relayed_report(report)

    def _expire_requests(self, deadlines: dict[KeyT, float]) -> None:
        for key, deadline_seconds in list(deadlines.items()):
            if deadline_seconds < self._clock_seconds:
                del deadlines[key]
                self._is_planning_due.set()

    async def _settle_roster(self) -> None:
        """Wait until hosts stop arriving, and this roster is as large as the other origins'."""
        await asyncio.sleep(SETTLE_INTERVAL_SECONDS)
        while self._clock_seconds < MAX_SETTLE_SECONDS:
            host_counts = [len(self._links)]
            await asyncio.sleep(SETTLE_INTERVAL_SECONDS)
            is_growing = MIN_SETTLED_SHARE * len(self._links) > host_counts[0]
            summaries = await asyncio.gather(
                *(_read_summary(origin, self._cluster_id) for origin in self._other_origins)
            )
            host_counts += (summary.host_count for summary in summaries if summary)
            min_host_count = math.inf if is_growing else MIN_SETTLED_SHARE * max(host_counts)
            self._has_all_reports |= len(self.roster.reports) >= min_host_count
            if len(self._links) >= min_host_count:
                break
        self._has_roster_settled = self._has_all_reports = True
        self._is_planning_due.set()

    async def _plan_forever(self) -> None:
        timer: asyncio.TimerHandle | None = None
        loop = asyncio.get_running_loop()
        while await self._is_planning_due.wait():
            self._is_planning_due.clear()
            if timer is not None:
                timer.cancel()
            start_seconds = time.thread_time()
            if self._has_followers():
                result = self._planner.update_plans(
                    self._request_deadlines,
                    awaited_engines=self._engine_deadlines,
                    outages=self._outage_deadlines,
                    session_counts=self._get_session_counts(),
                    evaluation_versions=self.find_evaluation_versions(),
                    is_roster_complete=self._has_roster_settled,
                    now_seconds=loop.time(),
                )
                if result.next_planning_seconds < math.inf:
                    timer = loop.call_at(result.next_planning_seconds, self._is_planning_due.set)
                self._unplaceable_start_times = {
                    version: self._unplaceable_start_times.get(version, self._clock_seconds)
                    for version in result.unplaceable_versions
                }
                self._unplaceable_causes = result.unplaceable_versions
                self._schedule_pushes(result.changed_addresses)
            else:
                self._unplaceable_start_times.clear()
            cpu_seconds = time.thread_time() - start_seconds
            await asyncio.sleep(max(MIN_PLANNING_GAP_SECONDS, cpu_seconds / MAX_PLANNING_CPU_SHARE))

    async def _push_forever(self) -> None:
        while await self._is_push_due.wait():
            start_seconds = time.thread_time()
            for _ in range(min(PUSH_BATCH_COUNT, len(self._push_addresses))):
                address = self._push_addresses.popitem(last=False)[0]
                link = self._links.get(address)
                if link is not None and link.selection_id:
                    parents = self._topology.get_parents(address)
                    plan = self._planner.get_plan(address)
                    leader_address = self._planner.get_leader_address(address)
                    link.connection.send(HostAssignment(parents, plan, leader_address))
            if not self._push_addresses:
                self._is_push_due.clear()
            cpu_seconds = time.thread_time() - start_seconds
            await asyncio.sleep(max(MIN_PUSH_GAP_SECONDS, cpu_seconds / MAX_PUSH_CPU_SHARE))


async def _read_summary(origin: PersistentConnection, cluster_id: str) -> RosterSummary | None:
    try:
        summary = await origin.call(
            ReadRosterSummary(), RosterSummary, timeout_seconds=MAX_WAIT_SECONDS
        )
    except WeightcastError:
        return None
    return None if is_other_cluster(summary.cluster_id, cluster_id) else summary
