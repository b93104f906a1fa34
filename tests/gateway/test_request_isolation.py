"""What a request shares with its caller and with the log."""

import asyncio
import logging

import pytest

import weightcast
from tests.gateway.test_connections import API_KEY, ScriptedServer
from weightcast.config import parse_address
from weightcast.errors import InvalidRequestError
from weightcast.gateway.dispatcher import Dispatcher


@pytest.mark.parametrize(
    "header",
    [
        f"Authorization: Bearer {API_KEY}\r",
        f"Authorization Bearer {API_KEY}",
        f"Authorization : Bearer {API_KEY}",
        f"Authorization: Bearer {API_KEY}{' x' * 5000}",
    ],
    ids=["carriage_return", "no_colon", "space", "too_long"],
)
async def test_malformed_header_is_logged_without_the_api_key(caplog, header):
    caplog.set_level(logging.DEBUG)
    server = ScriptedServer()
    async with server.api.listen(server.address):
        reader, writer = await asyncio.open_connection(*parse_address(server.address))
        writer.write(f"GET /v1/models HTTP/1.1\r\nHost: h\r\n{header}\r\n\r\n".encode())
        assert b" 400 " in await reader.readline()
        writer.close()
    assert "bad request" in caplog.text
    assert API_KEY not in caplog.text


@pytest.fixture
async def client():
    async with weightcast.Client(
        ScriptedServer().address, fleet_token="t" * 16, api_key=API_KEY
    ) as client:
        yield client


async def test_caller_cannot_modify_a_running_request_or_its_record(client, monkeypatch):
    trajectories = []

    async def start_generation(self, trajectory, session_id):
        trajectory.set_source(1, "ab" * 32, {"engine": "scripted"})
        trajectory.add_tokens([5], "text", [-1.0])
        trajectories.append(trajectory)
        return lambda: None

    monkeypatch.setattr(Dispatcher, "start", start_generation)
    messages, stop = [{"role": "user", "content": "a"}], ["end"]
    stream = client.stream(messages, stop=stop)
    batch = await anext(stream)
    messages[0]["content"] += batch.text
    stop.clear()
    batch.token_ids.append(6)
    expected = {"messages": [{"role": "user", "content": "a"}], "stop": ["end"]}
    assert {name: batch.request[name] for name in expected} == expected
    assert batch.response["choices"][0]["token_ids"] == [5]
    batch.request["messages"].append({"role": "assistant", "content": batch.text})
    assert trajectories[0].create_generation_request(can_hand_off=True).parameters == expected
    await stream.aclose()


async def test_cyclic_field_is_an_invalid_request(client):
    metadata = {}
    metadata["self"] = metadata
    with pytest.raises(InvalidRequestError, match="nested over 64 levels"):
        await client.generate("a", metadata=metadata)
