"""Tells a host that hangs or is cut off from a worker that is only blocked. See journal/gateway.md.

A kernel accepts connections for a blocked or paused process, and a firewall may hide the agent.
"""

from contextlib import suppress

from weightcast.config import ClusterConfig
from weightcast.errors import WeightcastError
from weightcast.system.tasks import create_logged_task
from weightcast.transport.connection import dial, probe_port
from weightcast.transport.router import Role


class HostProbe:
    """Starts on creation. The caller reads `is_host_silent` after a few round trips."""

    def __init__(self, config: ClusterConfig, worker_address: str, agent_address: str) -> None:
        self._worker_port = create_logged_task(probe_port(worker_address))
        self._agent_port = create_logged_task(probe_port(agent_address))
        self._agent_dial = create_logged_task(_dial_agent(config, agent_address))

    @property
    def is_host_silent(self) -> bool:
        if self._agent_dial.done() and self._agent_dial.result():
            return False
        if self._agent_port.done() and self._agent_port.result():
            return not self._agent_dial.done()
        return not (self._worker_port.done() and self._worker_port.result())

    def cancel(self) -> None:
        for task in self._worker_port, self._agent_port, self._agent_dial:
            task.cancel()


async def _dial_agent(config: ClusterConfig, address: str) -> bool:
    with suppress(WeightcastError):
        (await dial(address, config, Role.FLEET)).close()
        return True
    return False
