"""Open bugs of the HTTP API. Each test asserts the correct behavior."""

import asyncio

import openai
import pytest

from tests.gateway.test_connections import API_KEY, MESSAGES, ScriptedServer
from tests.gateway.test_origin_clocks import apply_readings
from weightcast.api import connections
from weightcast.config import parse_address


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reboot starts another clock")
async def test_tokens_clock_is_known_to_a_process_that_starts_after_the_reboot(monkeypatch):
    clocks = await apply_readings(monkeypatch, [(b"second", -9.0)])
    assert b"first" in await clocks.wait_for_offsets()
