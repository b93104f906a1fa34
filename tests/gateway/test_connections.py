"""Stalled and waiting HTTP connections, against a server in this process with short timeouts."""

import asyncio
import json
import socket
from contextlib import closing
from functools import partial
from http.client import HTTPResponse
from types import SimpleNamespace

import openai
import pytest

from tests.support.cluster import wait_until_async
from weightcast.api import connections
from weightcast.api.server import ApiServer, create_health_response
from weightcast.config import load_config, parse_address
from weightcast.errors import RequestRefusedError

API_KEY = "k" * 16
MESSAGES = [{"role": "user", "content": "a"}]

# The `openai` client marks its completions method as deprecated.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


class ScriptedServer:
    """The test produces each request's output."""

    def __init__(self, **options):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        config = load_config(self.address, fleet_token="t" * 16, api_key=API_KEY)
        self.api = ApiServer(config, self, **options)
        self.trajectories = asyncio.Queue()

    async def list_models(self):
        return ["default"]

    async def resolve_model(self, name, session_id):
        return "default"

    async def start_generation(self, trajectory, headers):
        trajectory.set_source(1, "ab" * 32, {"engine": "scripted"})
        self.trajectories.put_nowait(trajectory)
        return lambda: None

    async def send_request(self, receive_buffer_bytes=0, **fields):
        """Return a socket from which nothing is read, and the request's trajectory."""
        client_socket = socket.socket()
        if receive_buffer_bytes:
            client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
        client_socket.settimeout(60)
        client_socket.connect(parse_address(self.address))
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


async def test_short_timeout_of_the_openai_client_ends_the_request_without_a_repetition():
    server = ScriptedServer()
    # The header has the timeout that the server must preempt; the client's own is out of reach.
    headers = {connections.READ_TIMEOUT_HEADER: "0.1"}
    async with server.api.listen(server.address), server.create_client(timeout=10) as client:
        create = partial(client.completions.create, model="m", prompt="a", extra_headers=headers)
        pinned_task = asyncio.create_task(create(extra_body={"weight_version": 1}))
        pinned_trajectory = await server.trajectories.get()
        with pytest.raises(openai.APIStatusError) as raised:
            await create()
        assert (raised.value.status_code, raised.value.code) == (410, "client_timeout")
        assert server.trajectories.qsize() == 1
        pinned_trajectory.finish("length", 1)
        assert (await pinned_task).weight_version == 1


@pytest.mark.parametrize("max_retries", [0, 1])
async def test_behind_a_proxy_only_the_clients_setting_prevents_a_repetition(
    monkeypatch, max_retries
):
    monkeypatch.setattr(connections, "INTERIM_RESPONSE_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(connections, "_CONTINUE_RESPONSE", b"")  # As if a proxy dropped it.
    server = ScriptedServer()
    async with (
        server.api.listen(server.address),
        server.create_client(timeout=2, max_retries=max_retries) as client,
    ):
        with pytest.raises(openai.APITimeoutError):
            await client.chat.completions.create(model="m", messages=MESSAGES)
    assert server.trajectories.qsize() == 1 + max_retries


async def test_models_route_names_the_model_that_runs(server):
    async with server.create_client() as client:
        assert [model.id async for model in client.models.list()] == ["default"]
        assert (await client.models.retrieve("reward-model")).id == "default"


async def test_reader_that_frees_only_the_kernels_buffer_is_not_reset(monkeypatch):
    """The client reads between every two checks, but too little to wake the server's writer."""
    check_queue = asyncio.Queue()

    async def wait_for_check(delay_seconds):
        await check_queue.get()
        check_queue.task_done()

    patched_asyncio = SimpleNamespace(**vars(asyncio) | {"sleep": wait_for_check})
    monkeypatch.setattr(connections, "asyncio", patched_asyncio)
    server = ScriptedServer()
    async with server.api.listen(server.address):
        client_socket, trajectory = await server.send_request(receive_buffer_bytes=16384)
        trajectory.add_tokens([1], "x" * (16 << 20), None)
        trajectory.finish("length", 1)
        with client_socket, closing(HTTPResponse(client_socket)) as response:
            await asyncio.to_thread(response.begin)
            content = b""
            for _ in range(12):
                content += await asyncio.to_thread(response.read, 65536)
                check_queue.put_nowait(None)
                await check_queue.join()
            content += await asyncio.to_thread(response.read)
    assert len(json.loads(content)["choices"][0]["text"]) == 16 << 20


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("text_length", [100_000, 16 << 20])
async def test_drain_waits_until_the_client_has_a_finished_response(is_streamed, text_length):
    server = ScriptedServer()
    async with server.api.listen(server.address):
        client_socket, trajectory = await server.send_request(16384, stream=is_streamed)
        trajectory.add_tokens([1], "x" * text_length, None)
        trajectory.finish("length", 1)
        with client_socket, closing(HTTPResponse(client_socket)) as response:
            await asyncio.to_thread(response.begin)
            drain_task = asyncio.create_task(server.api.drain(60, "gateway_lost"))
            assert not (await asyncio.wait([drain_task], timeout=0.1))[0]
            assert len(await asyncio.to_thread(response.read)) > text_length
            await asyncio.wait_for(drain_task, 30)


async def test_drain_timeout_ends_an_unread_stream_with_an_error_event():
    server = ScriptedServer()
    async with server.api.listen(server.address):
        client_socket, trajectory = await server.send_request(stream=True, max_tokens=1 << 20)
        for _ in range(64):
            trajectory.add_tokens([1] * 512, "x" * (1 << 20), None)
        trajectory.finish("length", 1)
        with client_socket, closing(HTTPResponse(client_socket)) as response:
            await asyncio.to_thread(response.begin)
            await server.api.drain(0, "gateway_lost")
            content = await asyncio.to_thread(response.read)
    assert json.loads(content.rpartition(b"data: ")[2])["error"]["code"] == "gateway_lost"


@pytest.mark.parametrize("path", [b"/v1/completions", b"/unknown", b"/%0A"])
@pytest.mark.parametrize(("value", "status"), [(b"\xff", b" 417 "), (b"100-Continue", b" 100 ")])
async def test_expect_header_is_answered(server, path, value, status):
    reader, writer = await asyncio.open_connection(*parse_address(server.address))
    writer.write(b"POST %b HTTP/1.1\r\nHost: h\r\nExpect: %b\r\n\r\n" % (path, value))
    assert status in await reader.readline()
    writer.close()


async def test_error_with_a_path_that_is_not_utf_8_is_sent(server):
    error = RequestRefusedError("no agent runs on agent_directory=/\udcff")
    assert create_health_response(error).status == 503
    async with server.create_client(max_retries=0) as client:
        task = asyncio.create_task(client.chat.completions.create(model="m", messages=MESSAGES))
        (await server.trajectories.get()).fail(error)
        with pytest.raises(openai.APIStatusError, match=r"503.*udcff"):
            await task
