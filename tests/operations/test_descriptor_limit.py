"""Connections cannot take a server's last file descriptors."""

import contextlib
import errno
import json
import os
import resource
import socket
from http.client import HTTPConnection

import pytest

from tests.support.cluster import wait_until, wait_until_async
from tests.support.operations import send_request
from weightcast.config import ClusterConfig, parse_address
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.errors import LimitExceededError
from weightcast.gateway import supervisor
from weightcast.transport import listener
from weightcast.transport.connection import dial
from weightcast.transport.router import Role

DESCRIPTOR_LIMIT = 256


def limit_descriptors(process):
    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))


async def test_full_origin_refuses_hosts_by_name_and_still_commits(start_cluster, tmp_path):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    (origin,) = cluster.origins
    wait_until(lambda: cluster.is_healthy(origin))
    limit_descriptors(origin)
    (tmp_path / "weights.bin").write_bytes(b"weights")

    async def dial_until_refused():
        with pytest.raises(LimitExceededError, match=f"{DESCRIPTOR_LIMIT} file descriptors"):
            for _ in range(DESCRIPTOR_LIMIT):
                stack.callback((await dial(origin.address, cluster.config, Role.FLEET)).close)

    async def is_cause_reported():
        await dial_until_refused()  # The origin may have closed one of its own files.
        status, text = send_request(cluster, origin, "/health")
        return status == 503 and "file descriptors" in text

    with contextlib.ExitStack() as stack:
        await wait_until_async(is_cause_reported)
        result = cluster.run_command("publish", str(tmp_path / "weights.bin"))
        assert "published version 1" in result.stdout, result.stderr
    await wait_until_async(lambda: cluster.is_healthy(origin))
    (await dial(origin.address, cluster.config, Role.FLEET)).close()


def test_full_gateway_refuses_requests_by_name_and_still_answers_metrics(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0)
    (gateway,) = cluster.gateways
    limit_descriptors(gateway)

    def request_models():
        """The connection stays open, unless the gateway closes it."""
        connection = HTTPConnection(*parse_address(gateway.address), timeout=60)
        stack.callback(connection.close)
        headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
        connection.request("GET", "/v1/models", headers=headers)
        response = connection.getresponse()
        return response, json.loads(response.read())

    def request_until_refused():
        response, body = request_models()
        return (response, body) if "file descriptors" in str(body) else None

    with contextlib.ExitStack() as stack:
        for _ in range(2 * DESCRIPTOR_LIMIT):
            request_models()
        response, body = wait_until(request_until_refused)
        assert (response.status, body["error"]["code"]) == (503, "overloaded")
        assert response.will_close
        assert send_request(cluster, gateway, "/metrics")[0] == 200
    with contextlib.ExitStack() as stack:
        wait_until(lambda: request_until_refused() is None)


async def test_silent_connections_take_half_of_the_reserve_until_a_descriptor_is_free(monkeypatch):
    class Reserve:
        """It has four descriptors, and contains every one."""

        __len__, __contains__ = (lambda _: 4), (lambda _, descriptor: True)

    async def hold_socket(accepted_socket, peer):
        accepted_sockets.append(stack.enter_context(accepted_socket))

    def check_exhaustion():
        checks.append(len(accepted_sockets))
        return is_exhausted

    accepted_sockets, checks, is_exhausted = [], [], True
    monkeypatch.setattr(listener, "get_reserved_descriptors", Reserve)
    monkeypatch.setattr(listener, "are_descriptors_exhausted", check_exhaustion)
    network = LoopbackNetwork()
    address = network.allocate_address(network.local_host)
    listening_socket = listener.open_listener(address, ClusterConfig(()))
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(socket.create_connection(parse_address(address)))
        async with listener.accept_connections(address, hold_socket, listening_socket):
            await wait_until_async(lambda: len(checks) >= 3)
            assert len(accepted_sockets) == 2
            accepted_sockets[0].close()
            await wait_until_async(lambda: checks[-3:] == [3, 3, 3])
            is_exhausted = False
            await wait_until_async(lambda: len(accepted_sockets) == 4)


def test_gateway_without_a_free_descriptor_keeps_its_process_count(monkeypatch):
    def fail_to_open():
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr(supervisor, "read_available_memory_bytes", fail_to_open)
    assert supervisor.compute_process_count(0, 10 * supervisor.REQUESTS_PER_PROCESS, 1) == 2
