"""A server stops while it accepts a connection."""

import asyncio
import socket
from unittest import mock

import pytest
import uvloop
from aiohttp import web

from weightcast.api.server import ApiServer
from weightcast.config import load_config
from weightcast.system.tasks import cancel_tasks


@pytest.mark.parametrize("iteration_count", range(1, 5))
def test_cancelled_accept_logs_no_error(iteration_count: int, caplog):
    async def answer_request(_: web.Request) -> web.Response:
        return web.Response(text="ok")

    async def cancel_accept() -> None:
        server = ApiServer(
            load_config("127.0.0.1:1", fleet_token="t" * 16, api_key="k" * 16), mock.Mock()
        )
        server.add_route("GET", "/probe", answer_request, is_public=True)
        client_socket, accepted_socket = socket.socketpair()
        with client_socket:
            client_socket.sendall(b"GET /probe HTTP/1.1\r\nHost: test\r\n\r\n")
            async with server.open_handler() as handle_socket:
                task = asyncio.create_task(handle_socket(accepted_socket, "peer"))
                for _ in range(iteration_count):
                    await asyncio.sleep(0)
                await cancel_tasks([task])
                for _ in range(10):
                    await asyncio.sleep(0)

    uvloop.run(cancel_accept())
    assert [record.getMessage() for record in caplog.records if record.exc_info] == []
