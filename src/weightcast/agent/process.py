"""The agent process: one per host. It relays chunks and owns its models' version slots."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path

from weightcast.agent.adapter_cache import AdapterCache
from weightcast.agent.cpu_load import monitor_cpu_load
from weightcast.agent.health import report_health
from weightcast.agent.host import Host
from weightcast.agent.metrics import report_metrics
from weightcast.agent.model_directories import open_model_directories
from weightcast.agent.model_service import ModelService
from weightcast.agent.shared_resources import SharedResources
from weightcast.config import (
    DEFAULT_ADAPTER_CACHE_BYTES,
    DEFAULT_MODEL,
    ClusterConfig,
    get_model_directory,
)
from weightcast.format.partition import WHOLE_VERSION, Partition
from weightcast.system.parallel import start_pool_threads
from weightcast.system.runtime import run_until_stopped
from weightcast.system.tasks import lower_thread_priority
from weightcast.transport.router import Router
from weightcast.transport.server import Server
from weightcast.versions.adapter_link import ADAPTERS_DIRECTORY

logger = logging.getLogger(__name__)

OPTIONAL_STEP_RETRY_SECONDS = 1.0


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
    history_bytes: int | None = None,
    holds_whole_versions: bool = False,
    models: Sequence[str] = (DEFAULT_MODEL,),
    memory_limit_bytes: int | None = None,
    adapter_cache_bytes: int = DEFAULT_ADAPTER_CACHE_BYTES,
) -> None:
    lower_thread_priority(0)  # Workers keep their time slice, and the loop gets events in batches.
    start_pool_threads()  # A stream would start them at its own, low priority.
    shared = SharedResources(memory_limit_bytes)
    server = Server(config.select_model(models[0]), listen_address, Router())

    def create_service(model: str) -> ModelService:
        create_host = partial(
            Host,
            get_model_directory(data_directory, model),
            max_resident_versions,
            shared=shared,
            partition=partition,
            replica=replica,
            history_bytes=history_bytes,
            holds_whole_versions=holds_whole_versions,
            model=model,
        )
        view = server if model == models[0] else server.add_model(model)
        adapter_cache = shared.adapter_caches[model] = AdapterCache(
            get_model_directory(data_directory, model) / ADAPTERS_DIRECTORY,
            adapter_cache_bytes,
            shared.check_adapter_memory,
        )
        service = ModelService(
            view, create_host, shared.pacer, advertised_address, zone, stop, adapter_cache
        )
        server.http_routes[f"/health/{model}"] = partial(report_health, [service])
        return service

    services = list(map(create_service, models))
    hosts = [service.host for service in services]
    server.http_routes["/health"] = partial(report_health, services)
    server.http_routes["/metrics"] = lambda: report_metrics(
        {service.config.model: service.list_metrics() for service in services}
    )
    config.require_origins()
    monitor_load = partial(
        monitor_cpu_load,
        shared.pacer,
        lambda: [load for host in hosts for load in host.list_engine_loads()],
        lambda: any(host.has_requests() for host in hosts),
    )
    async with contextlib.AsyncExitStack() as stack:
        for host in hosts:
            stack.push_async_callback(host.close)
        await stack.enter_async_context(server)
        stack.enter_context(open_model_directories(data_directory, models))
        for host in hosts:  # Before any download, so that a restart changes no model's share.
            host.reserve_stored_versions()
        runs = (service.run() for service in services)
        await run_until_stopped(stop, run_optional_step(monitor_load), *runs)
