"""Slow name servers, IPv6 and NAT. Every name resolves, without a name server, to loopback."""

import asyncio
import socket
import threading
import time
from dataclasses import replace

import aiohttp
import pytest
import uvloop

from weightcast.config import ClusterConfig
from weightcast.errors import ConnectionFailedError
from weightcast.transport import connection, resolver
from weightcast.transport.bulk import dial_bulk
from weightcast.transport.http_connector import create_connector
from weightcast.transport.listener import open_listener
from weightcast.transport.router import Role, Router
from weightcast.transport.server import Server

CONFIG = ClusterConfig((), "fleet-token-for-tests")


@pytest.fixture
def port():
    """It is free on every address, because a test may listen on the wildcard."""
    with socket.socket(socket.AF_INET6) as probe:
        probe.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        probe.bind(("::", 0))
        return probe.getsockname()[1]


@pytest.fixture
def set_name_server(monkeypatch):
    """`answer_query(host)` returns the IP addresses of a name that ends in `.test`."""
    get_address_info = socket.getaddrinfo

    def install_function(answer_query):
        def resolve_name(host, *arguments, **options):
            hosts = answer_query(host) if host.endswith(".test") else [host]
            return [row for item in hosts for row in get_address_info(item, *arguments, **options)]

        monkeypatch.setattr(socket, "getaddrinfo", resolve_name)

    return install_function


def test_lookups_of_different_names_run_at_once_and_those_of_one_are_shared(set_name_server):
    hosts = [f"origin{index}.test" for index in range(40)]
    barrier, queried_hosts = threading.Barrier(len(hosts) + 1, timeout=30), []

    def answer_query(host):
        queried_hosts.append(host)
        barrier.wait()
        return ["127.0.0.1"]

    async def resolve_hosts():
        tasks = [asyncio.create_task(resolver.resolve_host(host)) for host in hosts * 2]
        await asyncio.sleep(0)
        tasks.pop(0).cancel()
        await asyncio.to_thread(barrier.wait)
        return await asyncio.gather(*tasks)

    set_name_server(answer_query)
    assert uvloop.run(resolve_hosts()) == [["127.0.0.1"]] * (2 * len(hosts) - 1)
    assert sorted(queried_hosts) == sorted(hosts)


async def test_link_takes_one_lookup_outside_the_dial_timeout(set_name_server, port, monkeypatch):
    queried_hosts = []

    def answer_query(host):
        queried_hosts.append(host)
        time.sleep(2.5)
        return ["::1", "127.0.0.1"]  # The first refuses the connection.

    set_name_server(answer_query)
    monkeypatch.setattr(connection, "DIAL_TIMEOUT_SECONDS", 2.0)
    async with Server(CONFIG, f"127.0.0.1:{port}", Router()) as server:
        control = await connection.dial(f"origin.test:{port}", CONFIG, Role.FLEET)
        ticket, accepted_socket = server.issue_bulk_ticket()
        with dial_bulk(control, CONFIG, ticket), await accepted_socket:
            control.close()
    assert queried_hosts == ["origin.test"]


async def test_invalid_host_name_is_a_connection_error():
    with pytest.raises(ConnectionFailedError, match="not a valid host name"):
        await connection.dial("origin..test:7000", CONFIG, Role.FLEET)


@pytest.mark.parametrize(
    ("listen_host", "dialed_host"),
    [("ipv6.test", "ipv6.test"), ("[::]", "127.0.0.1"), ("[::]", "[::1]")],
)
async def test_ipv6_listener_is_reachable(set_name_server, port, listen_host, dialed_host):
    set_name_server(lambda host: ["::1"])
    async with (
        Server(replace(CONFIG, allows_plaintext=True), f"{listen_host}:{port}", Router()),
        aiohttp.ClientSession(connector=create_connector()) as session,
    ):
        (await connection.dial(f"{dialed_host}:{port}", CONFIG, Role.FLEET)).close()
        async with session.get(f"http://{dialed_host}:{port}/") as response:
            assert await response.text() == "not found\n"


async def test_both_ends_of_an_idle_http_connection_send_keepalives(port):
    with open_listener(f"127.0.0.1:{port}", CONFIG) as listener:
        async with aiohttp.ClientSession(connector=create_connector()) as session:
            request = asyncio.ensure_future(session.get(f"http://127.0.0.1:{port}/"))
            with (await asyncio.get_running_loop().sock_accept(listener))[0] as accepted_socket:
                await asyncio.get_running_loop().sock_recv(accepted_socket, 4096)
                accepted_socket.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n")
                response = await request
                for end in (
                    accepted_socket,
                    response.connection.transport.get_extra_info("socket"),
                ):
                    assert end.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
                    assert end.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) < 30
