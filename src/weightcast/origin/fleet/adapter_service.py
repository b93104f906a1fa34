"""Arranges the hosts that use an adapter in relay trees. Other hosts carry none of its bytes."""

import asyncio
import time
from functools import partial

from weightcast.broadcast.state.topology import REBUILD_SECONDS_PER_HOST, Topology
from weightcast.config import parse_address
from weightcast.fleet.adapter_hosts import (
    AdapterHost,
    AdapterHosts,
    AdapterParents,
    ReadAdapterHosts,
)
from weightcast.transport.connection import Connection
from weightcast.transport.router import Router
from weightcast.versions.state import truncate_cause


class AdapterService:
    """Its only state is the open connections. Equal hosts give equal trees on every origin."""

    def __init__(self, router: Router) -> None:
        self._topology = Topology()
        self._hosts: dict[Connection, AdapterHost] = {}
        self._connections: dict[str, Connection] = {}  # The newest of each address.
        self._rebuild_timer: asyncio.TimerHandle | None = None
        router.add(AdapterHost, self._update_host)
        router.add(ReadAdapterHosts, self._list_hosts)

    def _list_hosts(self, connection: Connection, message: ReadAdapterHosts) -> AdapterHosts:
        return AdapterHosts([self._hosts[item] for item in self._connections.values()])

    def _update_host(self, connection: Connection, host: AdapterHost) -> None:
        first = self._hosts.get(connection, host)
        address, zone = truncate_cause(first.address), truncate_cause(first.zone)
        parse_address(address)
        self._hosts[connection] = AdapterHost(
            address, zone, host.version, truncate_cause(host.error)
        )
        if first is host:
            self._connections[address] = connection
            connection.add_close_callback(partial(self._remove_host, connection))
            self._topology.add_host(address, zone)
            self._send_parents(address)
            self._schedule_rebuild()

    def _remove_host(self, connection: Connection) -> None:
        address = self._hosts.pop(connection).address
        if self._connections.get(address) is connection:
            del self._connections[address]
            self._topology.remove_host(address)
            self._schedule_rebuild()

    def _schedule_rebuild(self) -> None:
        if self._rebuild_timer is None:
            delay_seconds = REBUILD_SECONDS_PER_HOST * (len(self._connections) + 2)
            loop = asyncio.get_running_loop()
            self._rebuild_timer = loop.call_later(delay_seconds, self._rebuild_trees)

    def _rebuild_trees(self) -> None:
        self._rebuild_timer = None
        for address in self._topology.rebuild_trees(time.monotonic()):
            self._send_parents(address)

    def _send_parents(self, address: str) -> None:
        self._connections[address].send(AdapterParents(self._topology.get_parents(address)))
