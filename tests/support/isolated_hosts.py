"""Hosts that share nothing but a network: each has its own namespace and its own /dev/shm."""

import contextlib
import os
import signal
from dataclasses import dataclass
from pathlib import Path

from weightcast.devtools.cluster.local import LocalCluster
from weightcast.devtools.cluster.network import NetworkHost, run_network_command


@dataclass(frozen=True, kw_only=True)
class IsolatedHost(NetworkHost):
    memory_directory: Path  # The host's /dev/shm, as the test sees it.

    def wrap_command(self, command):
        script = 'mount --bind "$0" /dev/shm && exec "$@"'
        return super().wrap_command(["sh", "-c", script, str(self.memory_directory), *command])

    def send_signal(self, signal_number: int) -> None:
        """Signal every process of the host."""
        for process_id in self._list_process_ids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def kill(self) -> None:
        while self._list_process_ids():  # A process may fork meanwhile.
            self.send_signal(signal.SIGSTOP)
            self.send_signal(signal.SIGKILL)

    def set_connected(self, is_connected: bool) -> None:
        hub, _, index = self.namespace.rpartition("-")
        state = "up" if is_connected else "down"
        run_network_command("ip", "-n", hub, "link", "set", f"host{index}", state)

    def _list_process_ids(self) -> list[int]:
        return list(map(int, run_network_command("ip", "netns", "pids", self.namespace).split()))


def isolate_new_hosts(cluster: LocalCluster) -> None:
    add_host = cluster.network.add_host

    def add_isolated_host(zone_index: int = 0) -> IsolatedHost:
        host = add_host(zone_index)
        (directory := cluster.memory_directory / f"host{len(cluster.agents)}").mkdir()
        return IsolatedHost(host.ip_address, host.namespace, memory_directory=directory)

    cluster.network.add_host = add_isolated_host
