"""A burst of TLS handshakes must not keep a server from its other work, or from newer dialers."""

import asyncio
import contextlib
import itertools
import socket
import ssl
from collections import Counter
from types import SimpleNamespace

import pytest

from tests.support.cluster import wait_until_async
from weightcast.config import ClusterConfig, parse_address
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.system.tasks import cancel_tasks
from weightcast.transport import handshake_queue
from weightcast.transport.certificates import create_certificates
from weightcast.transport.handshake_queue import MIN_BATCH_COUNT, HandshakeQueue
from weightcast.transport.router import Router
from weightcast.transport.server import Server

DIALER_COUNT = 10 * MIN_BATCH_COUNT


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr("weightcast.transport.server.DIAL_TIMEOUT_SECONDS", 300)
    monkeypatch.setattr(handshake_queue, "MAX_BATCH_COUNT", MIN_BATCH_COUNT)
    network = LoopbackNetwork()
    tls = create_certificates(tmp_path, ["localhost"], "server", 1)
    config = ClusterConfig((), "fleet-token-for-tests", tls=tls)
    return Server(config, network.allocate_address(network.local_host), Router())


def send_client_hello(server, server_name):
    """It blocks the loop, so the server finds the whole burst in its backlog."""
    outgoing = ssl.MemoryBIO()
    client = server.config.tls.client_context.wrap_bio(
        ssl.MemoryBIO(), outgoing, server_hostname=server_name
    )
    with pytest.raises(ssl.SSLWantReadError):
        client.do_handshake()
    client_socket = socket.create_connection(parse_address(server.address))
    client_socket.sendall(outgoing.read())
    return client_socket


async def test_server_starts_no_handshake_for_a_dialer_that_has_left(server):
    names = set()
    server.config.tls.server_context.sni_callback = lambda _socket, name, _: names.add(name)
    async with server:
        with contextlib.ExitStack() as stack:
            sockets = [send_client_hello(server, "departed") for _ in range(DIALER_COUNT)]
            for client_socket in sockets:
                stack.enter_context(client_socket).shutdown(socket.SHUT_WR)
                client_socket.setblocking(False)
            stack.enter_context(send_client_hello(server, "waiting"))
            for client_socket in sockets:
                with contextlib.suppress(ConnectionResetError):
                    await asyncio.get_running_loop().sock_recv(client_socket, 1)
            await wait_until_async(lambda: "waiting" in names)
    assert names == {"waiting"}


async def test_burst_of_handshakes_is_spread_over_iterations_of_the_loop(server):
    iteration_index, counts = 0, Counter()

    async def count_iterations():
        nonlocal iteration_index
        while True:
            iteration_index += 1
            await asyncio.sleep(0)

    server.config.tls.server_context.sni_callback = lambda *_: counts.update([iteration_index])
    task = asyncio.create_task(count_iterations())
    async with server:
        with contextlib.ExitStack() as stack:
            for _ in range(DIALER_COUNT):
                stack.enter_context(send_client_hello(server, "waiting"))
            await wait_until_async(lambda: counts.total() >= DIALER_COUNT)
    await cancel_tasks([task])
    assert max(counts.values()) <= 2 * MIN_BATCH_COUNT


@pytest.mark.parametrize(
    ("iteration_seconds", "wait_seconds", "expected_indices"),
    [
        (0.0, 0.0, range(MIN_BATCH_COUNT)),
        (0.5, 0.5, range(50)),
        (0.0, 5.0, range(DIALER_COUNT - MIN_BATCH_COUNT, DIALER_COUNT)),
    ],
)
async def test_busy_loop_releases_more_waiters_and_a_slow_queue_its_newest(
    monkeypatch, iteration_seconds, wait_seconds, expected_indices
):
    clock = SimpleNamespace(
        thread_time=itertools.count(step=iteration_seconds).__next__,
        monotonic=itertools.chain([0.0] * DIALER_COUNT, itertools.repeat(wait_seconds)).__next__,
    )
    monkeypatch.setattr(handshake_queue, "time", clock)
    queue = HandshakeQueue()
    tasks = [asyncio.create_task(queue.wait_for_turn()) for _ in range(DIALER_COUNT)]
    while not any(task.done() for task in tasks):
        await asyncio.sleep(0)
    assert [index for index, task in enumerate(tasks) if task.done()] == list(expected_indices)
    await cancel_tasks([tasks.pop(60)])
    await asyncio.gather(*tasks)
