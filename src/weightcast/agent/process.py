"""The agent process: one per host. It relays chunks and owns the host's version slots."""

import asyncio
import functools
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

from weightcast.agent.cpu_load import monitor_cpu_load
from weightcast.agent.fleet_reporter import FleetReporter
from weightcast.agent.health import report_health
from weightcast.agent.holder_file import compute_host_id, exchange_holder_id
from weightcast.agent.host import Host, StoredVersions
from weightcast.agent.log_follower import LogDivergedError, LogFollower
from weightcast.agent.metrics import report_metrics, report_process_metrics
from weightcast.agent.relay import Relay
from weightcast.agent.updater import Updater
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.config import ClusterConfig
from weightcast.fleet.messages import RetentionPlan
from weightcast.format.partition import WHOLE_VERSION, Partition
from weightcast.log.entry import LogEntry
from weightcast.sessions.origin_clocks import OriginClocks
from weightcast.system.parallel import start_pool_threads
from weightcast.system.runtime import run_until_stopped
from weightcast.system.tasks import lower_thread_priority, run_all
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)

OPTIONAL_STEP_RETRY_SECONDS = 1.0
CLOCK_READ_INTERVAL_SECONDS = 60.0  # At 10,000 hosts, one read for every nine heartbeats.


async def run_optional_step(run: Callable[[], Awaitable[None]]) -> None:
    """Restart `run` after a failed system call, instead of ending the agent."""
    while True:
        try:
            return await run()
        except OSError as error:
            logger.warning("optional step failed, retrying: error=%r", str(error))
            await asyncio.sleep(OPTIONAL_STEP_RETRY_SECONDS)


async def serve_agent(
    config: ClusterConfig,
    listen_address: str,
    advertised_address: str,
    data_directory: Path,
    max_resident_versions: int,
    zone: str,
    stop: asyncio.Event,
    partition: Partition = WHOLE_VERSION,
    replica: str = "",
) -> None:
    lower_thread_priority(0)  # Workers keep their time slice, and the loop gets events in batches.
    start_pool_threads()  # A stream would start them at its own, low priority.
    node = BroadcastNode(config, NodeKind.AGENT, advertised_address)
    relay = Relay(node, lambda data, cause: host.revoke_corrupt_version(data, cause))
    host: Host = Host(
        data_directory,
        max_resident_versions,
        relay.withdraw_version,
        node.pacer,
        partition,
        replica,
    )
    server = Server(config, listen_address, Router())
    node.attach_server(server)
    server.http_routes["/health"] = lambda: report_health(host, node.describe_link_failure())
    server.http_routes["/metrics"] = report_process_metrics
    config.require_origins()

    async def follow_log(origins: OriginConnections, stored_versions: StoredVersions) -> None:
        updater = Updater(origins, relay, host)

        def handle_head(entry: LogEntry) -> None:
            assert follower.settings is not None
            host.set_settings(follower.settings)
            host.set_head_version(entry.version)
            updater.set_head(entry)

        def apply_plan(plan: RetentionPlan) -> None:
            updater.retention.set_plan(plan)
            host.set_engine_assignments(plan.engine_assignments, plan.loadable_version)

        async def run_updater() -> None:
            # The follower notices the loss of an adopted version only after its first read.
            await follower.has_started.wait()
            await updater.run(stored_versions)

        follower = LogFollower(
            origins,
            handle_head,
            host.set_admission,
            host.observe_version,
            advertised_address,
            functools.partial(exchange_holder_id, data_directory, advertised_address),
            host.apply_revocations,
            compute_host_id(data_directory, advertised_address),
            lambda: stop.is_set() and host.try_disabling_generation(),
        )
        host.add_lease_callback(
            lambda version: follower.set_serving_version(version, host.highest_activated_version)
        )
        reporter = FleetReporter(
            origins,
            advertised_address,
            zone,
            host,
            node.set_parents,
            apply_plan,
            updater.retention.get_failed_reload_versions,
            host.set_leader_address,
            node.describe_link_failure,
            lambda: follower.settings.cluster_id if follower.settings else "",
            lambda: updater.reloaded_bytes,
            updater.retention.get_deferred_reload_versions,
        )
        server.http_routes["/metrics"] = lambda: report_metrics(
            origins, node, host, follower, updater
        )
        clocks = OriginClocks(origins, CLOCK_READ_INTERVAL_SECONDS, host.set_clock_offsets)
        steps = follower.run(), reporter.run(), run_updater(), updater.retention.run(), clocks.run()
        try:
            await run_all(steps)
        finally:
            if stop.is_set():
                await reporter.send_last_heartbeat()

    async def follow_each_log(stored_versions: StoredVersions) -> None:
        """After a divergence, only the slots remain, and each is checked against the log again."""
        while True:
            try:
                async with OriginConnections(config, Role.FLEET) as origins:
                    await follow_log(origins, stored_versions)
            except LogDivergedError as error:
                logger.error("the log has diverged: error=%r", str(error))
                stored_versions = await host.reopen(str(error))

    try:
        async with server:
            stored_versions = await host.open()
            logger.info(
                "agent started: address=%s zone=%r partition=%s replica=%r",
                advertised_address,
                zone,
                partition,
                replica,
            )
            await run_until_stopped(
                stop,
                relay.run(),
                run_optional_step(
                    lambda: monitor_cpu_load(node.pacer, host.has_workers, host.has_requests)
                ),
                host.run(),
                follow_each_log(stored_versions),
            )
    finally:
        await host.close()
