"""Relay faults on a local cluster. This schedule decides which workers count as healthy."""

import asyncio
import itertools
import math
import random
import signal

from weightcast.cluster.local import LocalCluster
from weightcast.cluster.network import NamespaceNetwork
from weightcast.cluster.process import ServerProcess
from weightcast.errors import ConfigurationError

SLOW_UPLOAD_FACTOR = 0.25


def select_agents(
    cluster: LocalCluster, share: float, generator: random.Random
) -> list[ServerProcess]:
    return generator.sample(cluster.agents, math.ceil(share * len(cluster.agents)))


def slow_relays(cluster: LocalCluster, share: float, seed: int) -> list[ServerProcess]:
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
        self.victims: dict[ServerProcess, str] = {}

    def select_victims(self) -> list[str]:
        """Draw the next victims and return their workers' addresses."""
        agents = select_agents(self._cluster, self._share, self._random)
        self.victims = dict(zip(agents, self._actions, strict=False))
        return [w.address for agent in agents for w in self._cluster.get_agent_workers(agent)]

    async def inject_faults(self, delay_seconds: float) -> list[str]:
        await asyncio.sleep(delay_seconds)
        for agent, action in self.victims.items():
            agent.send_signal(signal.SIGKILL if action == "killed" else signal.SIGSTOP)
        return [f"{agent.name} {action}" for agent, action in self.victims.items()]

    def restore_victims(self) -> None:
        for agent, action in self.victims.items():
            if action == "killed":
                agent.restart()
            else:
                agent.resume()
        self.victims = {}
