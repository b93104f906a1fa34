"""Open bugs of the HTTP API. Each test asserts the correct behavior."""

import asyncio

import openai
import pytest

import weightcast
from tests.gateway.test_connections import API_KEY, MESSAGES, ScriptedServer
from tests.support.http_api import get_token_ids, open_http_api
from weightcast.api import connections, resume_token
from weightcast.config import parse_address


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker reads no origin's clock")
async def test_pin_of_a_workers_stream_ages_on_another_machine(start_cluster, monkeypatch):
    cluster = await asyncio.to_thread(
        start_cluster,
        origin_count=1,
        agent_count=1,
        gateway_count=0,
        init_arguments=["--max-pin-seconds", "4"],
        worker_arguments=["--step-interval-seconds", "0.01"],
    )
    async with open_http_api(cluster) as api:
        await api.publish(1)
        stream = await api.open_stream(cluster.workers[0], prompt="a", max_tokens=1_000_000)
        events = await stream.read()  # Until its pin has expired.
    token_ids = get_token_ids(events[:1])
    resume = {"resume_token": events[0]["resume_token"], "token_ids": token_ids}
    monkeypatch.setattr(resume_token, "_hash_boot_id", lambda: b"12345678")
    async with weightcast.Client() as client:
        request = client.generate("a", max_tokens=len(token_ids) + 1, resume=resume)
        (result,) = await asyncio.gather(request, return_exceptions=True)
    assert getattr(result, "code", None) == "pin_timeout"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TLS is off by default")
async def test_default_server_does_not_answer_in_clear_text():
    server = ScriptedServer()
    async with server.api.listen(server.address):
        reader, writer = await asyncio.open_connection(*parse_address(server.address))
        headers = f"Host: h\r\nAuthorization: Bearer {API_KEY}\r\n"
        writer.write(f"GET /v1/models HTTP/1.1\r\n{headers}\r\n".encode())
        status_line = await reader.readline()
        writer.close()
    assert b" 200 " not in status_line


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server cannot detect the proxy")
async def test_openai_client_does_not_repeat_a_request_behind_a_proxy(monkeypatch):
    monkeypatch.setattr(connections, "INTERIM_RESPONSE_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(connections, "_CONTINUE_RESPONSE", b"")  # As if a proxy dropped it.
    server = ScriptedServer()
    async with (
        server.api.listen(server.address),
        server.create_client(timeout=2, max_retries=1) as client,
    ):
        with pytest.raises(openai.APIError):
            await client.chat.completions.create(model="m", messages=MESSAGES)
    assert server.trajectories.qsize() == 1
