"""The origin process: each model's log replica, chunk archive and fleet membership on one port."""

import asyncio
import contextlib
import logging
import os
from pathlib import Path

from msgspec.structs import replace

from weightcast.archive.space import ArchiveSpace
from weightcast.config import ClusterConfig, parse_address
from weightcast.errors import ConfigurationError
from weightcast.fleet.messages import OriginHealth, ReadOriginHealth
from weightcast.origin.metrics import report_metrics
from weightcast.origin.models.health import report_health
from weightcast.origin.models.registry import ModelRegistry
from weightcast.origin.models.services import ModelServices
from weightcast.origin.planner.supervisor import PlannerSupervisor
from weightcast.origin.reachability import ReachabilityCheck
from weightcast.origin.restore import check_restore_is_complete
from weightcast.system.descriptors import are_descriptors_exhausted, describe_descriptor_limit
from weightcast.system.directories import lock_directory
from weightcast.system.runtime import run_until_stopped
from weightcast.transport.router import Router
from weightcast.transport.server import Server

logger = logging.getLogger(__name__)


def find_own_address(config: ClusterConfig, address: str) -> str:
    """Return the entry of the origin list that `address` names."""
    for origin in config.require_origins():
        if parse_address(origin) == parse_address(address):
            return origin
    raise ConfigurationError(
        f"{address} is not in the origin list {','.join(config.origins)}; "
        "give this origin's entry as --listen or --advertise"
    )


async def serve_origin(
    config: ClusterConfig,
    listen_address: str,
    advertised_address: str,
    data_directory: Path,
    archive_limit_bytes: int | None,
    stop: asyncio.Event,
) -> None:
    address = find_own_address(config, advertised_address)
    config.require_secret("publish_token")
    server = Server(config, listen_address, Router())
    planner = PlannerSupervisor(config, address)
    server.handle_planner_socket = planner.add_socket
    space = ArchiveSpace(archive_limit_bytes)
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(os.close, lock_directory(data_directory))
        check_restore_is_complete(data_directory)
        default_stack = stack.enter_context(contextlib.ExitStack())
        default = ModelServices(server, address, data_directory, space, default_stack)
        registry = ModelRegistry(server, address, data_directory, space, default)
        reachability = ReachabilityCheck(address, default.peers)

        def get_health() -> OriginHealth:
            health = registry.get_health()
            limit_cause = describe_descriptor_limit() if are_descriptors_exhausted() else ""
            cause = (
                limit_cause
                or health.recovery_cause
                or reachability.describe_failure()
                or planner.error
            )
            return replace(health, recovery_cause=cause)

        server.router.add(ReadOriginHealth, lambda _connection, _message: get_health())
        server.http_routes["/health"] = lambda: report_health(get_health(), default.log)
        server.http_routes["/metrics"] = lambda: report_metrics(registry, get_health)
        await stack.enter_async_context(server)
        logger.info("origin started: address=%s data_directory=%s", address, data_directory)
        await run_until_stopped(
            stop, default.run(), registry.run(), planner.run(), reachability.run()
        )
