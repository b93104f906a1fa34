"""The cluster that a benchmark drives: one that it started, or one that is already running."""

import asyncio
import os
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from weightcast.config import ClusterConfig, parse_address
from weightcast.devtools.bench.control import StartControl
from weightcast.devtools.bench.learner import METADATA_KEY
from weightcast.devtools.cluster.local import LocalCluster, format_variables
from weightcast.devtools.cluster.network import NamespaceNetwork, NetworkHost
from weightcast.errors import ConfigurationError
from weightcast.fleet.view import FleetView
from weightcast.log.client import LogClient
from weightcast.log.entry import get_version
from weightcast.system.tasks import create_logged_task
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.plaintext import check_http_host
from weightcast.transport.router import Role

READ_TIMEOUT_SECONDS = 30.0
DISCOVERY_QUIET_SECONDS = 3.0
LOCAL_HOST = NetworkHost("127.0.0.1")


@dataclass(frozen=True, kw_only=True)
class Target:
    config: ClusterConfig
    environment: Mapping[str, str] = field(repr=False)
    gateways: Sequence[str]
    workers: Sequence[str]
    excluded_workers: frozenset[str] = frozenset()  # Unhealthy by an external fault schedule.
    head_version: int = 0
    link_mbit: float | None = None
    learner_host: NetworkHost = LOCAL_HOST
    zoned_network: NamespaceNetwork | None = None
    control: StartControl | None = None

    @property
    def healthy_workers(self) -> list[str]:
        return [worker for worker in self.workers if worker not in self.excluded_workers]


def describe_local_cluster(cluster: LocalCluster, control_core: int | None = None) -> Target:
    network, has_zones = cluster.network, cluster.spec.zone_count > 1
    host_cores = tuple(cluster.spec.host_cores)
    return Target(
        config=cluster.config,
        environment=cluster.environment,
        gateways=[gateway.address for gateway in cluster.gateways],
        workers=[worker.address for worker in cluster.workers],
        link_mbit=cluster.spec.link_mbit,
        learner_host=network.add_host(),
        zoned_network=network if has_zones and isinstance(network, NamespaceNetwork) else None,
        control=None if control_core is None else StartControl(control_core, host_cores),
    )


async def describe_running_cluster(
    config: ClusterConfig,
    gateways: Sequence[str],
    workers: Sequence[str],
    exclusions: Sequence[str],
    link_mbit: float | None,
) -> Target:
    """Each exclusion is a worker's address or a host. Without `workers`, read the roster once."""
    for name in ("publish_token", "api_key"):
        config.require_secret(name)
    for address in (*gateways, *workers):
        host, _ = parse_address(address)
        if config.tls is None:
            check_http_host(config, f"http://{address}", host)
    async with OriginConnections(config, Role.PUBLISH) as origins:
        head = await LogClient(origins).read_head(timeout_seconds=READ_TIMEOUT_SECONDS)
        if head is not None and METADATA_KEY not in head.metadata:
            raise ConfigurationError(
                f"version {head.version} was not published by a benchmark. The benchmark would "
                "fence its publisher and serve synthetic weights; use a new cluster"
            )
        workers = list(dict.fromkeys(workers)) or await discover_workers(origins)
    names = {worker: {worker, parse_address(worker)[0]} for worker in workers}
    if unknown := set(exclusions).difference(*names.values()):
        raise ConfigurationError(f"--exclude names no worker and no host: {sorted(unknown)}")
    excluded = frozenset(worker for worker in workers if not names[worker].isdisjoint(exclusions))
    if len(excluded) == len(workers):
        raise ConfigurationError(f"no healthy worker: {len(workers)} found, all excluded")
    return Target(
        config=config,
        environment={**os.environ, **format_variables(config)},
        gateways=gateways,
        workers=workers,
        excluded_workers=excluded,
        head_version=get_version(head),
        link_mbit=link_mbit,
    )


async def discover_workers(origins: OriginConnections) -> list[str]:
    """Return the roster's workers once no new one has appeared for a while."""
    view = FleetView(origins)
    task = create_logged_task(view.run())
    workers: set[str] = set()
    deadline = time.monotonic() + READ_TIMEOUT_SECONDS
    try:
        while time.monotonic() < deadline:
            await asyncio.sleep(DISCOVERY_QUIET_SECONDS)
            found = {w.address for host in view.hosts.values() for w in host.state.workers}
            if workers and found <= workers:
                break
            workers |= found
    finally:
        task.cancel()
    if not workers:
        raise ConfigurationError(f"no worker joined the roster in {READ_TIMEOUT_SECONDS} s")
    return sorted(workers)
