"""A response counts toward the memory limit for as long as the server holds it."""

import asyncio
import gc
import json
import socket
import ssl
import weakref
from contextlib import ExitStack, asynccontextmanager
from dataclasses import replace
from http.client import HTTPResponse

import pytest
import trustme
import uvloop

from tests.gateway.test_connections import API_KEY, ScriptedServer
from tests.support.cluster import wait_until_async
from weightcast.api.memory_budget import MemoryBudget
from weightcast.api.server import ApiServer
from weightcast.config import MIB, TlsConfig
from weightcast.engines.interface import PromptDetails
from weightcast.errors import RequestAbortedError

RESPONSE_BYTES = 32 * MIB  # More than the kernel's buffers hold.


@asynccontextmanager
async def send_request(budget, body, tls_directory=None, head="HTTP/1.1\r\nHost: h"):
    """Yield the server, and a response from which nothing has been read."""
    server, context = ScriptedServer(), None
    config = server.api._config
    if tls_directory:
        authority = trustme.CA()
        authority.cert_pem.write_to_path(ca_path := tls_directory / "ca.pem")
        certificate = authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem
        certificate.write_to_path(certificate_path := tls_directory / "server.pem")
        config = replace(config, tls=TlsConfig(str(ca_path), str(certificate_path)))
        context = ssl.create_default_context(cafile=ca_path)
    server.api = ApiServer(config, server, budget)

    def write_request(client_socket):
        if context:
            client_socket = context.wrap_socket(client_socket, server_hostname="127.0.0.1")
        data = json.dumps({"prompt": "a"} | body)
        client_socket.sendall(
            f"POST /v1/completions {head}\r\nAuthorization: Bearer {API_KEY}\r\n"
            f"Content-Length: {len(data)}\r\n\r\n{data}".encode()
        )
        return client_socket

    async with server.api.open_handler() as handle_socket:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            tcp_socket = socket.create_connection(listener.getsockname(), 50)
            accepted_socket, _ = listener.accept()
        accepted_socket.setblocking(False)
        client_socket, _ = await asyncio.gather(
            asyncio.to_thread(write_request, tcp_socket), handle_socket(accepted_socket, "client")
        )
        with ExitStack() as stack:
            yield server, stack.enter_context(HTTPResponse(stack.enter_context(client_socket)))


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("has_tls", [False, True])
def test_response_counts_until_it_is_read(tmp_path, has_tls, is_streamed, run_loop):
    async def check_budget():
        budget, body = MemoryBudget(1024 * MIB), {"stream": is_streamed}
        async with send_request(budget, body, has_tls and tmp_path) as (server, response):
            trajectory = await server.trajectories.get()
            trajectory.add_tokens([1], "x" * RESPONSE_BYTES, None)
            trajectory.finish("length", 1)
            await asyncio.to_thread(response.begin)
            assert budget.add_bytes(0) > RESPONSE_BYTES and server.api.active_count == 1
            content = await asyncio.to_thread(response.read)
            event = json.loads(content.removeprefix(b"data: ").removesuffix(b"data: [DONE]\n\n"))
            assert len(event["choices"][0]["text"]) == RESPONSE_BYTES
            await wait_until_async(lambda: budget.add_bytes(0) == 0)

    run_loop(check_budget())


async def test_unsent_opening_events_count_after_an_abort():
    budget, body = MemoryBudget(1024 * MIB), {"stream": True, "n": 64, "return_token_ids": True}
    async with send_request(budget, body) as (server, response):
        first, *_ = [await server.trajectories.get() for _ in range(64)]
        first.set_prompt_details(PromptDetails([1_000_000] * (RESPONSE_BYTES // 64 // 8)))
        first.add_tokens([1], "x", None)
        await asyncio.to_thread(response.begin)
        assert budget.add_bytes(0) < 3 * RESPONSE_BYTES, "the prompts count twice"
        (account,) = budget._accounts
        account.discard_output(RequestAbortedError("scripted", "memory_limit_exceeded"))
        assert budget.add_bytes(0) > RESPONSE_BYTES and first.prompt_details is None
        *events, error = (await asyncio.to_thread(response.read)).split(b"data: ")[1:]
        assert len(events) == 64 and json.loads(error)["error"]["code"] == "memory_limit_exceeded"


async def test_stream_over_http_1_0_closes_its_connection():
    head = "HTTP/1.0\r\nConnection: keep-alive"
    async with send_request(MemoryBudget(), {"stream": True}, head=head) as (server, response):
        trajectory = await server.trajectories.get()
        trajectory.add_tokens([1], "x", None)
        trajectory.finish("length", 1)
        await asyncio.to_thread(response.begin)
        assert (await asyncio.to_thread(response.read)).endswith(b"data: [DONE]\n\n")


@pytest.fixture
def disable_garbage_collector():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("disable_garbage_collector")
@pytest.mark.parametrize("ending", ["finish", "failure", "discard", "disconnect"])
@pytest.mark.parametrize("is_streamed", [False, True])
async def test_ended_request_is_freed_without_a_collection(is_streamed, ending):
    def fail_trajectory(trajectory):
        try:
            raise RequestAbortedError("scripted", "worker_lost")
        except RequestAbortedError as error:
            trajectory.fail(error)

    budget = MemoryBudget(32 * MIB)
    async with send_request(budget, {"stream": is_streamed}) as (server, response):
        trajectory = await server.trajectories.get()
        trajectory.add_tokens([1], "x", None)
        if is_streamed:
            await asyncio.to_thread(response.begin)
        if ending == "finish":
            trajectory.finish("length", 1)
        elif ending == "failure":
            fail_trajectory(trajectory)
        elif ending == "discard":
            trajectory.add_tokens([1], "x" * 32 * MIB, None)
        else:
            response.fp.raw._sock.shutdown(socket.SHUT_RDWR)
        reference, trajectory = weakref.ref(trajectory), None
        await wait_until_async(lambda: reference() is None)
