"""Responses that a TLS transport still buffers when the server closes it."""

import asyncio
import socket
import ssl
from contextlib import asynccontextmanager
from http.client import HTTPResponse

import trustme
import uvloop
from aiohttp import web

from tests.support.cluster import wait_until_async
from weightcast.api import connections
from weightcast.api.server import ApiServer
from weightcast.config import TlsConfig, load_config
from weightcast.system.tasks import cancel_tasks

RESPONSE_BYTES = 32 << 20


@asynccontextmanager
async def request_large_response(directory):
    """Yield the server, and the client's unread socket, once the server is closing it."""
    authority = trustme.CA()
    authority.cert_pem.write_to_path(ca_path := directory / "ca.pem")
    certificate = authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem
    certificate.write_to_path(certificate_path := directory / "server.pem")
    tls = TlsConfig(str(ca_path), str(certificate_path))
    config = load_config("127.0.0.1:1", fleet_token="t" * 16, api_key="k" * 16, tls=tls)
    server, transports = ApiServer(config, None), []

    async def send_response(request):
        transports.append(request.transport)
        server._stall_monitor.track_output(request)
        return web.Response(body=bytes(RESPONSE_BYTES))

    def send_request(tcp_socket):
        context = ssl.create_default_context(cafile=ca_path)
        tls_socket = context.wrap_socket(tcp_socket, server_hostname="127.0.0.1")
        tls_socket.sendall(b"GET /large HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n")
        return tls_socket

    server.add_route("GET", "/large", send_response, is_public=True)
    async with server.open_handler() as handle_socket:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            tcp_socket = socket.create_connection(listener.getsockname(), 60)
            accepted_socket, _ = listener.accept()
        accepted_socket.setblocking(False)
        tls_socket, _ = await asyncio.gather(
            asyncio.to_thread(send_request, tcp_socket), handle_socket(accepted_socket, "client")
        )
        with tls_socket:
            await wait_until_async(lambda: transports and transports[0].is_closing())
            yield server, tls_socket


async def test_response_outlives_the_default_shutdown_timeout_of_tls(tmp_path, monkeypatch):
    monkeypatch.setattr(asyncio.constants, "SSL_SHUTDOWN_TIMEOUT", 1e-9)
    async with request_large_response(tmp_path) as (_, tls_socket):
        with HTTPResponse(tls_socket) as response:
            await asyncio.to_thread(response.begin)
            assert len(await asyncio.to_thread(response.read)) == RESPONSE_BYTES


def test_closing_connection_that_is_not_read_is_reset(tmp_path, monkeypatch):
    monitor_arguments, run_monitor = [], connections.StallMonitor.run

    async def defer_monitor(*arguments):
        monitor_arguments.extend(arguments)

    async def wait_for_reset():
        async with request_large_response(tmp_path) as (server, _):
            assert server._stall_monitor.has_unsent_output
            task = asyncio.create_task(run_monitor(*monitor_arguments))
            await wait_until_async(lambda: not server._stall_monitor.has_unsent_output)
            await cancel_tasks([task])

    monkeypatch.setattr(connections.StallMonitor, "run", defer_monitor)
    monkeypatch.setattr(connections, "STALL_TIMEOUT_SECONDS", 0.04)
    uvloop.run(wait_for_reset())
