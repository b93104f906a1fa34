"""Relay faults on a local cluster. This schedule decides which workers count as healthy."""

import asyncio
import itertools
import math
import random
import signal
import time

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from weightcast.devtools.bench.http_client import format_url
from weightcast.devtools.cluster.local import LocalCluster
from weightcast.devtools.cluster.network import NamespaceNetwork
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.errors import ConfigurationError, ConnectionFailedError

# A killed agent's lease delays the fourth later publish until it expires. Benchmarks publish every
# few seconds, so they shorten the lease as they shorten the interval.
FAULT_LEASE_SECONDS = 8.0
SLOW_UPLOAD_FACTOR = 0.25
DOWNLOAD_METRIC_NAME = "weightcast_agent_downloaded_bytes"
POLL_INTERVAL_SECONDS = 0.005  # Only faulty agents are polled.


def select_agents(
    cluster: LocalCluster, share: float, generator: random.Random
) -> list[ServerProcess]:
    return generator.sample(cluster.agents, math.ceil(share * len(cluster.agents)))


def throttle_relays(cluster: LocalCluster, share: float, seed: int) -> list[ServerProcess]:
    """Cap the upload of a share of hosts for the whole run. Their workers count as healthy."""
    agents = select_agents(cluster, share, random.Random(f"slow relays {seed}"))
    for agent in agents:
        if not isinstance(cluster.network, NamespaceNetwork) or cluster.spec.link_mbit is None:
            raise ConfigurationError("slow relays require --link-mbit")
        cluster.network.set_upload_rate(agent.host, cluster.spec.link_mbit * SLOW_UPLOAD_FACTOR)
    return agents


class RelayFaults:
    """For each faulty update, draws new agents and alternately kills and pauses them."""

    def __init__(self, cluster: LocalCluster, share: float, seed: int) -> None:
        if math.ceil(share * len(cluster.agents)) >= len(cluster.agents):
            raise ConfigurationError(
                f"failed_relay_share={share} of {len(cluster.agents)} hosts leaves none healthy"
            )
        self._cluster = cluster
        self._share = share
        self._random = random.Random(f"failed relays {seed}")
        self._actions = itertools.cycle(["killed", "paused"])
        self._faulty_agents: dict[ServerProcess, str] = {}
        self._initial_bytes: dict[ServerProcess, float] = {}

    async def select_faulty_agents(self, session: aiohttp.ClientSession) -> list[str]:
        """Draw the next faulty agents and return their workers' addresses."""
        agents = select_agents(self._cluster, self._share, self._random)
        self._faulty_agents = dict(zip(agents, self._actions, strict=False))
        self._initial_bytes = {a: await self._read_downloaded_bytes(session, a) for a in agents}
        return [w.address for agent in agents for w in self._cluster.get_agent_workers(agent)]

    async def inject_faults(
        self, session: aiohttp.ClientSession, expected_bytes: float, timeout_seconds: float
    ) -> list[str]:
        """Signal each faulty agent once it has half of `expected_bytes`, or else at the timeout."""
        deadline = time.monotonic() + timeout_seconds

        async def inject_fault(agent: ServerProcess, action: str) -> str:
            share = 0.0
            while share < 0.5 and time.monotonic() < deadline:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                downloaded_bytes = await self._read_downloaded_bytes(session, agent)
                share = (downloaded_bytes - self._initial_bytes[agent]) / expected_bytes
            agent.send_signal(signal.SIGKILL if action == "killed" else signal.SIGSTOP)
            return f"{agent.name} {action} at {share:.0%} of the transfer"

        return await asyncio.gather(*itertools.starmap(inject_fault, self._faulty_agents.items()))

    def restore_faulty_agents(self) -> None:
        for agent, action in self._faulty_agents.items():
            if action == "killed":
                agent.restart()
            else:
                agent.resume()
        self._faulty_agents = {}

    async def _read_downloaded_bytes(
        self, session: aiohttp.ClientSession, agent: ServerProcess
    ) -> float:
        url = format_url(self._cluster.config, agent.address, "/metrics")
        try:
            async with session.get(url, raise_for_status=True) as response:
                families = text_string_to_metric_families(await response.text())
        except (aiohttp.ClientError, TimeoutError) as error:
            raise ConnectionFailedError(f"cannot read {url} of {agent.name}: {error!r}") from error
        return next(f.samples[0].value for f in families if f.name == DOWNLOAD_METRIC_NAME)
