"""One model on an agent: its slots, its part in the broadcast, its lease and its heartbeats."""

import asyncio
import functools
import logging
from collections.abc import Awaitable, Callable

from weightcast.agent.adapter_cache import AdapterCache
from weightcast.agent.adapter_server import AdapterServer
from weightcast.agent.archive_server import serve_archive_pins
from weightcast.agent.backfill import add_backfill_routes
from weightcast.agent.fleet_reporter import FleetReporter
from weightcast.agent.holder_file import exchange_holder_id, read_host_id
from weightcast.agent.host import Host, StoredVersions
from weightcast.agent.log_follower import LogDivergedError, LogFollower, ModelLostError
from weightcast.agent.log_witness import LogWitness
from weightcast.agent.metrics import list_metrics
from weightcast.agent.relay import Relay
from weightcast.agent.updater import Updater
from weightcast.agent.version_requests import VersionRequests
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.broadcast.pacer import Pacer
from weightcast.catalog.client import wait_for_model
from weightcast.config import DEFAULT_MODEL
from weightcast.fleet.adapter_hosts import AdapterHost
from weightcast.fleet.messages import HostPlan
from weightcast.format.version_data import VersionData
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.sessions.origin_clocks import OriginClocks
from weightcast.system.diagnostics import logged_model
from weightcast.system.runtime import run_until_stopped
from weightcast.system.tasks import run_all
from weightcast.timeline.host_recorder import HostRecorder
from weightcast.timeline.messages import ReadTimeline
from weightcast.transport.metrics import Metric
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)

CLOCK_READ_INTERVAL_SECONDS = 60.0  # At 10,000 hosts, one read for every nine heartbeats.


class ModelService:
    """`server` is the model's view of the port. `create_host` gets the host's `release_data`."""

    def __init__(
        self,
        server: Server,
        create_host: Callable[[Callable[[VersionData], Awaitable[None]]], Host],
        pacer: Pacer,
        advertised_address: str,
        zone: str,
        stop: asyncio.Event,
        adapter_cache: AdapterCache,
    ) -> None:
        self.config = server.config
        self.node = BroadcastNode(self.config, NodeKind.AGENT, advertised_address, pacer=pacer)
        self._relay = Relay(
            self.node, lambda data, cause: self.host.revoke_corrupt_version(data, cause)
        )
        self.host: Host = create_host(self._relay.withdraw_version)
        self.list_metrics: Callable[[], list[Metric]] = list
        self._address = advertised_address
        self._zone = zone
        self._stop = stop
        self._server = server
        self._is_adapter = asyncio.Event()
        self._witness = LogWitness(self.host.directory)
        self._adapters = AdapterServer(
            server, self.host.directory, AdapterHost(advertised_address, zone), adapter_cache
        )
        self._recorder = HostRecorder()  # The updater's, once there is one.
        server.router.add(ReadTimeline, lambda _, m: self._recorder.read_timeline(m.version, zone))
        self.node.attach_server(server)
        add_backfill_routes(server.router, self.host)

    async def run(self) -> None:
        """The caller closes `host` afterward. The model need not exist yet."""
        logged_model.set(self.config.model)
        stored_versions = await self.host.open()
        state = self.host.get_state()
        logger.info(
            "agent started: address=%s zone=%r partition=%s replica=%r",
            self._address,
            self._zone,
            state.partition,
            state.replica,
        )
        steps = self._relay.run(), self.host.run(), self._adapters.run()
        await run_until_stopped(self._is_adapter, *steps, self._follow_each_log(stored_versions))
        cause = (
            f"--model {self.config.model} is an adapter, which the hosts of its base load on demand"
        )
        logger.error("ignoring the model: cause=%r", cause)
        self.host.set_update_error(cause)
        self._server.remove_model(self.config.model)  # The adapter's relay needs the name.

    async def _follow_each_log(self, stored_versions: StoredVersions) -> None:
        """After a divergence, only the slots remain, and each is checked against the log again."""
        while True:
            if self.config.model != DEFAULT_MODEL:
                logger.info("waiting until the origins have the model")
                await wait_for_model(self.config)
            try:
                async with OriginConnections(self.config, Role.FLEET) as origins:
                    await self._follow_log(origins, stored_versions)
            except LogDivergedError as error:
                logger.error("the log has diverged: error=%r", str(error))
                stored_versions = await self.host.reopen(str(error))
                while isinstance(error, ModelLostError) and stored_versions:
                    await self.host.drop_version(stored_versions.pop()[0].version)

    async def _follow_log(
        self, origins: OriginConnections, stored_versions: StoredVersions
    ) -> None:
        host, node, advertised_address = self.host, self.node, self._address
        data_directory = host.directory
        updater = Updater(origins, self._relay, host)
        self._recorder = updater.recorder

        def handle_head(entry: LogEntry) -> None:
            if entry.base is not None:  # A worker would run it without its base.
                return self._is_adapter.set()
            assert follower.settings is not None
            host.set_settings(follower.settings)
            host.set_head_version(entry.version)
            updater.set_head(entry)

        def set_admission(deadline_boot_seconds: float, refusal_code: str) -> None:
            assert follower.settings is not None
            host.set_settings(follower.settings)
            host.set_admission(deadline_boot_seconds, refusal_code)

        def apply_plan(plan: HostPlan) -> None:
            updater.slot_cache.set_plan(plan)
            host.set_worker_targets(plan.worker_targets)
            updater.recorder.set_worker_targets(plan.worker_targets)

        def refuse_log(cause: str) -> None:
            if cause:
                logger.error("refusing the log: cause=%r", cause)
            host.set_update_error(cause)

        async def run_updater() -> None:
            # The follower notices the loss of an adopted version only after its first read.
            await follower.has_started.wait()
            await run_all([updater.run(stored_versions), updater.history.run()])

        follower = LogFollower(
            origins,
            handle_head,
            set_admission,
            host.observe_version,
            advertised_address,
            functools.partial(exchange_holder_id, data_directory, advertised_address),
            host.apply_revocations,
            read_host_id(data_directory, advertised_address),
            lambda: self._stop.is_set() and host.try_disabling_generation(),
            self._witness,
            refuse_log,
            host.record_named_models,
        )
        host.add_lease_callback(
            lambda version: follower.set_serving_version(version, host.highest_activated_version)
        )
        reporter = FleetReporter(
            origins,
            advertised_address,
            self._zone,
            host,
            node.set_parents,
            apply_plan,
            updater.slot_cache.get_failed_versions,
            host.set_leader_address,
            node.describe_link_failure,
            lambda: follower.settings.cluster_id if follower.settings else "",
            updater.history.get_window_start,
            updater.slot_cache.get_deferred_versions,
            updater.fill_progress.get_idle_seconds,
            updater.slot_cache.get_fill_error,
        )
        self.list_metrics = lambda: [
            *list_metrics(origins, node, host, follower, updater),
            *self._adapters.list_metrics(),
        ]
        clocks = OriginClocks(origins, CLOCK_READ_INTERVAL_SECONDS, host.set_clock_offsets)
        steps = (
            follower.run(),
            reporter.run(),
            run_updater(),
            updater.slot_cache.run(),
            updater.recorder.run(),
            VersionRequests(LogClient(origins), host, updater.slot_cache).run(),
            clocks.run(),
            serve_archive_pins(host, origins),
        )
        await run_all(steps)
