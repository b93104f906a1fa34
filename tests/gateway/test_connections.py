"""Stalled and waiting HTTP connections, against a server in this process with short timeouts."""

import asyncio
import json
import socket

import openai
import pytest

from tests.support.cluster import wait_until_async
from weightcast.api import connections
from weightcast.api.server import ApiServer
from weightcast.config import load_config, parse_address
from weightcast.errors import RequestRefusedError

API_KEY = "k" * 16
MESSAGES = [{"role": "user", "content": "a"}]


class ScriptedServer:
    """The test produces each request's output."""

    def __init__(self):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        config = load_config(self.address, fleet_token="t" * 16, api_key=API_KEY)
        self.api = ApiServer(config, self._start_generation)
        self.trajectories = asyncio.Queue()

    async def _start_generation(self, trajectory, headers):
        trajectory.set_source(1, "ab" * 32, {"engine": "scripted"})
        self.trajectories.put_nowait(trajectory)
        return lambda: None

    async def send_request(self, **fields):
        """Return a socket from which nothing is read, and the request's trajectory."""
        client_socket = socket.create_connection(parse_address(self.address))
        body = json.dumps({"prompt": "a"} | fields)
        client_socket.sendall(
            f"POST /v1/completions HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {API_KEY}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        return client_socket, await self.trajectories.get()

    def create_client(self, **options):
        return openai.AsyncOpenAI(base_url=f"http://{self.address}/v1", api_key=API_KEY, **options)


@pytest.fixture
async def server(monkeypatch):
    monkeypatch.setattr(connections, "STALL_TIMEOUT_SECONDS", 0.4)
    monkeypatch.setattr(connections, "INTERIM_RESPONSE_INTERVAL_SECONDS", 0.05)
    server = ScriptedServer()
    async with server.api.listen(server.address):
        yield server


@pytest.mark.parametrize("data", [b"", b"POST /v1/comp"])
async def test_connection_without_a_request_is_closed(server, data):
    reader, writer = await asyncio.open_connection(*parse_address(server.address))
    writer.write(data)
    assert await asyncio.wait_for(reader.read(), 30) == b""
    writer.close()


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_unread_response_is_dropped(server, caplog, is_streamed):
    client_socket, trajectory = await server.send_request(stream=is_streamed)
    with client_socket:
        trajectory.add_tokens([1], "x" * (32 << 20), None)
        trajectory.finish("length", 1)
        await wait_until_async(lambda: "unread response" in caplog.text)
        await wait_until_async(lambda: server.api.active_count == 0)
        client_socket.settimeout(30)
        with client_socket.makefile("rb") as file:
            assert len(await asyncio.to_thread(file.read)) < 32 << 20


async def test_openai_client_waits_longer_than_its_timeout_without_a_restart(server):
    async with server.create_client(timeout=2) as client:
        task = asyncio.create_task(client.chat.completions.create(model="m", messages=MESSAGES))
        trajectory = await server.trajectories.get()
        await asyncio.sleep(3)
        trajectory.add_tokens([7], "x", None)
        trajectory.finish("length", 1)
        assert (await asyncio.wait_for(task, 30)).choices[0].token_ids == [7]
    assert server.trajectories.empty()


async def test_refusal_tells_the_client_when_to_retry(server):
    async with server.create_client(max_retries=0) as client:
        task = asyncio.create_task(client.chat.completions.create(model="m", messages=MESSAGES))
        (await server.trajectories.get()).fail(RequestRefusedError("reloading"))
        with pytest.raises(openai.APIStatusError) as raised:
            await task
    assert (raised.value.status_code, raised.value.response.headers["Retry-After"]) == (503, "10")
