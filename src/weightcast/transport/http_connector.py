"""aiohttp connections with the lookups and the keepalive of every other connection."""

import socket
from typing import Any

import aiohttp
from aiohttp.abc import AbstractResolver, ResolveResult

from weightcast.transport.connection import enable_keepalive
from weightcast.transport.resolver import get_address_family, resolve_host


class _Resolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=ip_address,
                port=port,
                family=get_address_family(ip_address),
                proto=socket.IPPROTO_TCP,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for ip_address in await resolve_host(host)
        ]

    async def close(self) -> None:
        pass


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    tcp_socket = socket.socket(*address_info[:3])
    enable_keepalive(tcp_socket)
    return tcp_socket


def create_connector(**options: Any) -> aiohttp.TCPConnector:
    return aiohttp.TCPConnector(resolver=_Resolver(), socket_factory=_create_socket, **options)
