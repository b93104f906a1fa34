"""Whole clusters whose workers each reload their own mock server in place."""

import asyncio
import contextlib
import itertools
import json

import pytest

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.http_api import EventStream, HttpApi, get_token_ids, open_http_api
from tests.support.mock_server import (
    VOCABULARY_SIZE,
    MockServer,
    compute_output,
    create_weights,
    encode_files,
    tokenize_text,
)
from weightcast.api.responses import assemble_stream

KEPT_VERSION = "weightcast_worker_kept_version"
SERVING_VERSION = "weightcast_worker_serving_version"


class MockFleet:
    def __init__(self, api: HttpApi, publisher, servers: list[MockServer], directory) -> None:
        self.api, self.servers = api, servers
        self._publisher, self._directory = publisher, directory

    async def publish_version(self, version: int, keeper_count: int = 0) -> None:
        """Wait until `keeper_count` workers keep version 1, and the others serve `version`."""
        for name, content in encode_files(create_weights(version)).items():
            (self._directory / name).write_bytes(content)
        await asyncio.to_thread(self._publisher.publish, self._directory)
        workers = self.api.cluster.workers
        expected_versions = [1] * keeper_count + [version] * (len(workers) - keeper_count)

        async def has_expected_versions() -> bool:
            versions = [
                await self.api.read_metric(KEPT_VERSION, worker)
                or await self.api.read_metric(SERVING_VERSION, worker)
                for worker in workers
            ]
            return sorted(versions) == expected_versions

        await wait_until_async(has_expected_versions)

    async def create_session(self) -> str:
        async def request_session() -> str | None:
            return (await self.api.call("POST", "/v1/sessions"))[1].get("session_id")

        return await wait_until_async(request_session)


@pytest.fixture
async def start_fleet(start_cluster, tmp_path):
    async with contextlib.AsyncExitStack() as stack:

        async def start(worker_count: int, server_type: str = "vllm") -> MockFleet:
            cluster = await asyncio.to_thread(start_cluster, origin_count=1, agent_count=0)
            servers = []
            for _ in range(worker_count):
                servers.append(server := MockServer(server_type, create_weights(0)))
                await server.start()
                stack.push_async_callback(server.close)
                cluster.add_agent()
                worker = cluster.workers[-1]
                worker.command += [
                    *("--engine", "external", "--server-type", server.server_type),
                    *("--server-url", server.url, "--reload-drain-seconds", "0.2"),
                ]
                worker.environment["WEIGHTCAST_SERVER_API_KEY"] = server.admin_api_key
                worker.restart()
            await asyncio.to_thread(cluster.wait_until_listening, cluster.workers)
            api = await stack.enter_async_context(open_http_api(cluster))
            return MockFleet(api, stack.enter_context(weightcast.Publisher()), servers, tmp_path)

        yield start


async def test_token_ids_and_extensions_pass_through_three_turns(start_fleet):
    fleet = await start_fleet(2)
    await fleet.publish_version(1)
    session_id = await fleet.create_session()
    prompt = [97, 98, 99]  # The tokenizer would merge the first two.
    extensions = {"top_k": 5, "stop_token_ids": [1, 2]}
    for next_version in (2, 3, 4):
        await fleet.publish_version(next_version, keeper_count=1)
        await asyncio.sleep(1.0)  # The three idle gaps exceed the retirement of an unused version.
        status, response = await fleet.api.complete(
            session_id=session_id, prompt=prompt, max_tokens=8, logprobs=1, **extensions
        )
        assert (status, response.get("weight_version")) == (200, 1), response
        choice = response["choices"][0]
        expected = compute_output(create_weights(1), prompt, 8)
        assert (choice["token_ids"], choice["logprobs"]["token_logprobs"]) == expected
        bodies = [server.completion_bodies[-1] for server in fleet.servers]
        (sent_body,) = [body for body in bodies if "top_k" in body and body["top_k"] == 5]
        assert sent_body | extensions | {"prompt": prompt} == sent_body
        prompt = [*prompt, *choice["token_ids"], 97, 98]


async def test_long_requests_finish_on_a_keeper_while_the_fleet_moves_on(start_fleet):
    fleet = await start_fleet(3)
    await fleet.publish_version(1)
    await fleet.api.wait_for_metric("weightcast_gateway_admitting_workers", 3)
    for server in fleet.servers:
        server.step_interval_seconds = 0.05
    streams = [await fleet.api.open_stream(prompt=[index], max_tokens=4000) for index in range(12)]
    for version in range(2, 7):
        await fleet.publish_version(version, keeper_count=1)
    result = await asyncio.to_thread(fleet.api.cluster.run_command, "status", "--json")
    oldest = json.loads(result.stdout)["versions"][0]
    assert (oldest["version"], oldest["keeping_worker_count"], oldest["pin_count"]) == (1, 1, 12)
    for server in fleet.servers:
        server.step_interval_seconds = 0.0
    assert (await fleet.api.complete(prompt="new"))[1]["weight_version"] == 6
    for index, stream in enumerate(streams):
        events = await stream.read()
        assert {event.get("weight_version") for event in events} == {1}, events[-1]
        assert get_token_ids(events) == compute_output(create_weights(1), [index], 4000)[0]
    assert await fleet.api.read_metric("weightcast_gateway_resumes_total") > 0


@pytest.mark.parametrize(
    ("server_type", "code", "crash_count"),
    [("vllm", "generation_failed", 1), ("sglang", "server_lost", 2)],  # SGLang ends as if killed.
)
async def test_request_that_crashes_servers_is_stopped_and_others_resume(
    start_fleet, server_type, code, crash_count
):
    fleet = await start_fleet(4, server_type)
    await fleet.publish_version(1)
    await fleet.api.wait_for_metric("weightcast_gateway_admitting_workers", 4)
    assert (await fleet.api.complete(prompt=[VOCABULARY_SIZE]))[0] == 400
    for server in fleet.servers:
        server.fatal_prompt, server.step_interval_seconds = [13], 0.05
    streams = [await fleet.api.open_stream(prompt=[index], max_tokens=2000) for index in range(8)]
    for stream in streams:
        await stream.read(1)
    status, response = await fleet.api.complete(prompt=[13], n=2 if crash_count == 1 else 1)
    assert (status, response["error"]["code"]) == (410, code)
    assert sum(server.is_crashed for server in fleet.servers) == crash_count
    for server in fleet.servers:
        server.step_interval_seconds = 0.0
    for index, stream in enumerate(streams):
        expected_ids = compute_output(create_weights(1), [index], 2000)[0]
        assert get_token_ids(await stream.read()) == expected_ids


async def test_request_on_the_only_worker_continues_after_a_publish(start_fleet):
    fleet = await start_fleet(1)
    await fleet.publish_version(1)
    await fleet.api.wait_for_metric("weightcast_gateway_admitting_workers", 1)
    fleet.servers[0].step_interval_seconds = 0.05
    stream = await fleet.api.open_stream(prompt=[1], max_tokens=4000)
    await fleet.publish_version(2, keeper_count=1)
    await fleet.api.wait_for_metric(SERVING_VERSION, 2, fleet.api.cluster.workers[0])
    fleet.servers[0].step_interval_seconds = 0.0
    events = await asyncio.wait_for(stream.read(), 60)
    assert {event.get("weight_version") for event in events} == {1}, events[-1]
    assert get_token_ids(events) == compute_output(create_weights(1), [1], 4000)[0]


async def test_chat_keeps_its_prompt_although_the_template_prints_the_time(start_fleet):
    fleet = await start_fleet(2)
    api, render_counter = fleet.api, itertools.count()
    await fleet.publish_version(1)
    await api.wait_for_metric("weightcast_gateway_admitting_workers", 2)
    for server in fleet.servers:
        server.step_interval_seconds = 0.01
        server._render_chat = lambda body: f"time {next(render_counter)}"
    body = {"messages": [{"role": "user", "content": "q"}], "max_tokens": 100_000, "n": 2}
    url = api.get_url("/v1/chat/completions")
    async with api.session.post(url, json=body | {"stream": True}) as response:
        stream = EventStream(response)
        await stream.read(20)
        (worker,) = await api.find_busy_workers()
        worker.kill()
        while stream.events[-1]["worker_id"] == worker.address:
            await stream.read(len(get_token_ids(stream.events)) + 20)
    output = assemble_stream(stream.events)
    assert "prompt_token_ids" not in stream.events[0]
    for choice in output["choices"]:
        token_ids = choice["token_ids"]
        expected = compute_output(create_weights(1), tokenize_text("time 0"), len(token_ids))[0]
        assert token_ids == expected

    names = ("index", "resume_token", "token_ids")
    resume = [{name: choice[name] for name in names} for choice in output["choices"]]
    body |= {"resume": resume, "max_tokens": len(get_token_ids(stream.events)) + 1}
    status, refusal = await api.call("POST", "/v1/chat/completions", json=body)
    assert (status, refusal["error"]["code"]) == (410, "not_resumable")
    for server in fleet.servers:
        server._render_chat = lambda body: "time 0"
    assert (await api.call("POST", "/v1/chat/completions", json=body))[0] == 200
