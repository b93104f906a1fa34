"""The origin process: a log replica, the chunk archive and the fleet's membership on one port."""

import asyncio
import contextlib
import logging
import os
from pathlib import Path

from weightcast.config import ClusterConfig, parse_address
from weightcast.errors import ConfigurationError
from weightcast.fleet.messages import ReadOriginHealth
from weightcast.origin.content_service import ContentService
from weightcast.origin.fleet_service import FleetService
from weightcast.origin.health import get_health, report_health
from weightcast.origin.log_service import LogService
from weightcast.origin.metrics import report_metrics
from weightcast.origin.pinned_versions import PinnedVersions
from weightcast.system.directories import lock_directory
from weightcast.system.runtime import run_until_stopped
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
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
    router = Router()
    server = Server(config, listen_address, router)
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(os.close, lock_directory(data_directory))
        peers = await stack.enter_async_context(OriginConnections(config, Role.PUBLISH))
        log_service = LogService(address, data_directory, router, peers)
        stack.callback(log_service.close)
        fleet_service = FleetService(config, address, router, peers, log_service, data_directory)
        content_service = ContentService(
            config,
            address,
            data_directory,
            server,
            peers,
            log_service,
            PinnedVersions(fleet_service),
            archive_limit_bytes,
        )
        services = log_service, content_service, fleet_service
        router.add(ReadOriginHealth, lambda _connection, _message: get_health(*services))
        server.http_routes["/health"] = lambda: report_health(*services)
        server.http_routes["/metrics"] = lambda: report_metrics(*services)
        await stack.enter_async_context(server)
        logger.info("origin started: address=%s data_directory=%s", address, data_directory)
        await run_until_stopped(stop, log_service.run(), content_service.run(), fleet_service.run())
