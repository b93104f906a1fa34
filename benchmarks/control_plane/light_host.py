"""A host without weights: the real connections, lease, notices, heartbeats and gateway links.

A download and a load are delays. Each worker holds one version and follows the allocator's target.
Besides the gateways' requests it reports background requests, which are only numbers.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable

import msgspec

from weightcast.agent.fleet_reporter import FleetReporter
from weightcast.agent.log_follower import LogFollower
from weightcast.agent.model_service import CLOCK_READ_INTERVAL_SECONDS
from weightcast.agent.staging import StagedUploads
from weightcast.config import ClusterConfig
from weightcast.errors import ErrorCode
from weightcast.fleet.messages import HostPlan
from weightcast.log.entry import LogEntry
from weightcast.sessions.origin_clocks import OriginClocks
from weightcast.system.runtime import get_boot_seconds
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.transport.websocket import LinkChannel
from weightcast.versions.state import (
    HostState,
    ResidentVersion,
    VersionLoad,
    VersionPhase,
    WorkerCounters,
    WorkerState,
    WorkerTarget,
)
from weightcast.worker import gateway_protocol as link

ZONE_COUNT = 3
BACKGROUND_REQUEST_COUNT = 20
BACKGROUND_REQUEST_SECONDS = 30.0  # The mean. An old version's requests decay at this rate.
LOAD_SECONDS = 1.0
TURN_SECONDS = 0.5


class HostCounts(msgspec.Struct):
    """Shared by the hosts of one process."""

    notice_seconds: float = 0.0  # When a host last learned of a commit.
    serving_count: int = 0
    lease_lapse_count: int = 0
    parent_change_count: int = 0
    plan_change_count: int = 0
    worker_load_count: int = 0
    link_count: int = 0


class LightWorker:
    def __init__(self, host: "LightHost", address: str) -> None:
        self.address = address
        self.target = WorkerTarget()
        self.is_due = asyncio.Event()
        self.version = self._serving_version = 0
        self._host = host
        self._phase = VersionPhase.LOADED
        self._turns: dict[tuple[LinkChannel, int], asyncio.TimerHandle] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        host = self._host
        while await self.is_due.wait():
            self.is_due.clear()
            if (version := self._select_version()) == self.version:
                continue
            if self.version:
                self._set_phase(VersionPhase.UNLOADING)
                await asyncio.sleep(self.target.handoff_seconds)
                version = self._select_version()
            for channel, attempt_id in list(self._turns):
                self._end_turn(channel, link.Failed(attempt_id, ErrorCode.VERSION_EVICTED, ""))
            self.version = version
            self._set_phase(VersionPhase.LOADING)
            await asyncio.sleep(LOAD_SECONDS)
            host.counts.worker_load_count += 1
            host.counts.serving_count += not self._serving_version
            self._serving_version = max(self._serving_version, version)
            self._set_phase(VersionPhase.LOADED)

    def get_state(self) -> WorkerState:
        request_count = len(self._turns)
        if self._phase is VersionPhase.LOADED:
            old_seconds = time.monotonic() - self._host.activation_times.get(
                self.version + 1, math.inf
            )
            share = math.exp(-max(old_seconds, 0) / BACKGROUND_REQUEST_SECONDS)
            request_count += round(random.uniform(0.7, 1.3) * share * BACKGROUND_REQUEST_COUNT)
        token_count = int(request_count * random.uniform(500, 4000))
        load = VersionLoad(self.version, request_count, token_count, phase=self._phase)
        return WorkerState(
            self.address,
            active_count=request_count,
            capacity=256,
            serving_version=self._serving_version,
            refusal_code="" if self._is_admitting() else ErrorCode.NOT_READY,
            loads=(load,) if self.version else (),
            kept_version=self.version if self.version in self.target.old_versions else 0,
            max_loaded_versions=1,
            copies_weights=True,
            load_seconds=LOAD_SECONDS,
            deadline_seconds=30.0,
            counters=WorkerCounters(int(100 * time.monotonic())),
        )

    async def serve_link(self, channel: LinkChannel) -> None:
        self._host.counts.link_count += 1
        try:
            while True:
                messages = await channel.receive_messages(link.gateway_frame_decoder)
                replies = [reply for item in messages if (reply := self._answer(channel, item))]
                active_count = BACKGROUND_REQUEST_COUNT + len(self._turns)
                load = link.Load(active_count, channel.received_frame_count, 1e6)
                await channel.send_messages([*replies, load])
        finally:
            self._host.counts.link_count -= 1

    def _select_version(self) -> int:
        target, current_version = self.target, self._host.current_version
        if target.old_versions:
            return target.old_versions[0]
        return self.version if self.version >= max(target.head_version, 1) else current_version

    def _is_admitting(self) -> bool:
        is_kept = self.version in self.target.old_versions and not self.target.surplus_versions
        is_loaded = self._phase is VersionPhase.LOADED
        return is_loaded and not is_kept and 0 < self.version == self._serving_version

    def _set_phase(self, phase: VersionPhase) -> None:
        self._phase = phase
        self._host.on_change()

    def _answer(self, channel: LinkChannel, message: link.GatewayMessage) -> msgspec.Struct | None:
        if not isinstance(message, link.Start | link.Probe):
            return None
        host, attempt_id = self._host, message.attempt_id
        version = message.request.version if isinstance(message, link.Start) else None
        if version is None and not (self._is_admitting() and host.is_admitting()):
            return link.Failed(attempt_id, ErrorCode.NOT_READY, "it admits no requests")
        if version not in (None, self.version) or self._phase is not VersionPhase.LOADED:
            return link.Failed(attempt_id, ErrorCode.VERSION_UNAVAILABLE, "it has another version")
        if isinstance(message, link.Start):
            tokens = link.Tokens(attempt_id, [1], "a", None, "length", 1)
            self._turns[channel, attempt_id] = asyncio.get_running_loop().call_later(
                TURN_SECONDS, self._end_turn, channel, tokens
            )
        digest = host.digests[self.version]
        return link.Admitted(attempt_id, self.version, digest, {}, host.get_cluster_id())

    def _end_turn(self, channel: LinkChannel, message: link.Tokens | link.Failed) -> None:
        self._turns.pop((channel, message.attempt_id)).cancel()
        self._tasks.add(task := asyncio.create_task(channel.send_messages([message])))
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(asyncio.Task.exception)  # The gateway may have closed the link.


class LightHost:
    def __init__(
        self, config: ClusterConfig, index: int, worker_addresses: list[str], counts: HostCounts
    ) -> None:
        self.counts = counts
        self.current_version = 0
        self.digests: dict[int, str] = {}  # By version, like the next.
        self.activation_times: dict[int, float] = {}
        self.workers = [LightWorker(self, address) for address in worker_addresses]
        self.on_change: Callable[[], object] = lambda: None
        self._admission_deadline = 0.0
        self._head_changed = asyncio.Event()
        origins = OriginConnections(config, Role.FLEET)
        StagedUploads(origins, lambda: None)
        self._clocks = OriginClocks(origins, CLOCK_READ_INTERVAL_SECONDS)
        self._follower = LogFollower(origins, self._record_head, self._record_admission)
        self._reporter = FleetReporter(
            origins,
            f"127.200.{index // 250}.{index % 250 + 1}:7000",  # Nothing connects to it.
            f"zone{index % ZONE_COUNT}",
            self,
            self._record_parents,
            self._apply_plan,
            get_cluster_id=self.get_cluster_id,
            get_oldest_history_version=lambda: 1,
        )

    async def run(self) -> None:
        workers = (worker.run() for worker in self.workers)
        services = self._follower.run(), self._reporter.run(), self._clocks.run()
        await asyncio.gather(*services, self._update(), *workers)

    def add_change_callback(self, callback: Callable[[], object]) -> None:
        self.on_change = callback

    def get_cluster_id(self) -> str:
        return self._follower.settings.cluster_id if self._follower.settings else ""

    def is_admitting(self) -> bool:
        return bool(self.current_version) and get_boot_seconds() < self._admission_deadline

    def get_state(self) -> HostState:
        is_admitting = self.is_admitting()
        return HostState(
            current_version=self.current_version,
            is_admitting=is_admitting,
            refusal_code="" if is_admitting else ErrorCode.NOT_READY,
            max_resident_versions=3,
            versions=(ResidentVersion(self.current_version),) if self.current_version else (),
            workers=tuple(worker.get_state() for worker in self.workers),
        )

    async def _update(self) -> None:
        while await self._head_changed.wait():
            self._head_changed.clear()
            version = self._follower.head.version
            await asyncio.sleep(random.uniform(0.5, 1.5))
            self.current_version, self.activation_times[version] = version, time.monotonic()
            self._follower.set_serving_version(version)
            self._wake_workers()

    def _wake_workers(self) -> None:
        for worker in self.workers:
            worker.is_due.set()
        self.on_change()

    def _record_head(self, entry: LogEntry) -> None:
        self.counts.notice_seconds = time.monotonic()
        self.digests[entry.version] = entry.digest
        self._head_changed.set()

    def _record_admission(self, deadline_boot_seconds: float, _refusal_code: str) -> None:
        was_admitting = self.is_admitting()
        self.counts.lease_lapse_count += 0 < self._admission_deadline < get_boot_seconds()
        self._admission_deadline = deadline_boot_seconds
        if was_admitting != self.is_admitting():
            self.on_change()

    def _record_parents(self, _parents: tuple[str, ...]) -> None:
        self.counts.parent_change_count += 1

    def _apply_plan(self, plan: HostPlan) -> None:
        self.counts.plan_change_count += 1
        for worker in self.workers:
            worker.target = plan.worker_targets.get(worker.address, WorkerTarget())
        self._wake_workers()
