"""`/health` shows causes, which contain paths and addresses, only to callers that may see them."""

import asyncio
import json
import socket
from contextlib import asynccontextmanager
from unittest import mock

import aiohttp
import pytest

from weightcast.api.server import ApiServer, create_health_response
from weightcast.config import load_config
from weightcast.errors import RequestRefusedError
from weightcast.transport.listener import accept_connections
from weightcast.transport.router import Router
from weightcast.transport.server import HttpResponse, Server, _AcceptedConnection

API_KEY = "k" * 16
CONFIG = load_config("127.0.0.1:1", fleet_token="t" * 16, api_key=API_KEY)
CAUSE = "cannot read /data/origin from 10.0.0.7:7000"


@asynccontextmanager
async def serve_health(handler):
    """Yield a function that returns the status and body of `/health/model`."""

    async def request_health(headers):
        async with aiohttp.request("GET", url, headers=headers) as response:
            return response.status, await response.text()

    server = ApiServer(CONFIG, None)
    server.add_route("GET", "/health/{model}", handler, is_public=True)
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setblocking(False)
    url = f"http://127.0.0.1:{listener.getsockname()[1]}/health/model"
    async with (
        server.open_handler() as handle_socket,
        accept_connections("", handle_socket, listener),
    ):
        yield request_health


@pytest.mark.parametrize("outcome", ["healthy", "refusing", "raising"])
async def test_gateway_and_worker_show_causes_only_with_the_api_key(outcome):
    async def report_health(request):
        error = RequestRefusedError(CAUSE)
        if outcome == "raising":
            raise error
        refusal = error if outcome == "refusing" else None
        return create_health_response(refusal, weight_version=3, engine_error=CAUSE)

    async with serve_health(report_health) as request_health:
        status, text = await request_health({"Authorization": f"Bearer {API_KEY}"})
        assert status == (200 if outcome == "healthy" else 503) and CAUSE in text
        for headers in ({}, {"Authorization": "Bearer other"}):
            public_status, text = await request_health(headers)
            assert public_status == status and CAUSE not in text
            assert outcome == "raising" or json.loads(text)["weight_version"] == 3


@pytest.mark.parametrize("status", [200, 503])
@pytest.mark.parametrize(
    ("local_ip", "peer_ip", "shows_cause"),
    [
        ("127.0.0.2", "127.0.0.1", True),
        ("::ffff:127.0.0.2", "::ffff:127.0.0.1", True),
        ("10.0.0.1", "10.0.0.1", True),
        ("10.0.0.1", "10.0.0.2", False),
        ("10.0.0.1", "127.0.0.6", False),  # A sidecar proxy.
    ],
)
async def test_origin_and_agent_show_causes_only_on_their_host(
    local_ip, peer_ip, shows_cause, status
):
    server = Server(CONFIG, "127.0.0.1:1", Router())
    server.http_routes["/health"] = lambda: HttpResponse(status, "text/plain", CAUSE.encode())
    connection = _AcceptedConnection("peer", server, lacks_tls=False)
    connection.transport = transport = mock.Mock(is_closing=lambda: False)
    transport.get_extra_info = {"sockname": (local_ip, 1), "peername": (peer_ip, 2)}.get
    connection.data_received(b"GET /health HTTP/1.1\r\n\r\n")
    await asyncio.gather(*connection._handler_tasks)
    response = transport.write.call_args.args[0].decode()
    assert response.startswith(f"HTTP/1.1 {status} ") and (CAUSE in response) == shows_cause
