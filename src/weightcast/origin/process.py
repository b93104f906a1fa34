"""The origin process: a log replica, the chunk archive and the fleet's membership on one port."""

import asyncio
import contextlib
import logging
import os
from pathlib import Path

from weightcast.config import ClusterConfig, parse_address
from weightcast.directories import lock_directory
from weightcast.errors import ConfigurationError
from weightcast.log.entry import get_version
from weightcast.origin.content_service import ContentService
from weightcast.origin.fleet_service import FleetService
from weightcast.origin.log_service import LogService
from weightcast.origin.metrics import report_metrics
from weightcast.origin.session_service import CATCH_UP_REASON, SessionService
from weightcast.runtime import run_until_stopped
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
from weightcast.transport.server import HttpResponse, Server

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


def report_health(
    log_service: LogService, content_service: ContentService, sessions: SessionService
) -> HttpResponse:
    """An origin counts as failed until its log, its archive and its sessions have caught up."""
    if not log_service.is_active:
        status, text = 503, log_service.inactive_reason
    elif missing_version_count := content_service.get_state().missing_version_count:
        status, text = 503, f"the origin is refilling its archive: {missing_version_count=}"
    elif not sessions.has_caught_up.is_set():
        status, text = 503, CATCH_UP_REASON
    else:
        status, text = 200, f"ok head_version={get_version(log_service.head)}"
    return HttpResponse(status, "text/plain", f"{text}\n".encode())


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
        content_service = ContentService(
            config, address, data_directory, server, peers, log_service, archive_limit_bytes
        )
        fleet_service = FleetService(config, address, router, peers, log_service, data_directory)
        server.http_routes["/health"] = lambda: report_health(
            log_service, content_service, fleet_service.sessions
        )
        server.http_routes["/metrics"] = lambda: report_metrics(
            log_service, content_service, fleet_service
        )
        await stack.enter_async_context(server)
        logger.info("origin started: address=%s data_directory=%s", address, data_directory)
        await run_until_stopped(stop, log_service.run(), content_service.run(), fleet_service.run())
