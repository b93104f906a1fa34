"""Retention on real processes. Every token is compared with the stand-in's specification."""

import asyncio
import json
from contextlib import AsyncExitStack

import pytest

from tests.support.cluster import wait_until_async
from tests.support.http_api import compute_tokens, get_token_ids, open_http_api

READ_BYTES = 256
ENDLESS_TOKEN_COUNT = 1_000_000
SLOT_COUNT = 3


@pytest.fixture
async def start_api(start_cluster):
    async with AsyncExitStack() as stack:

        async def start(host_count, origin_count=1):
            cluster = start_cluster(
                origin_count=origin_count,
                agent_count=host_count,
                worker_arguments=[
                    "--step-interval-seconds=0.05",
                    f"--step-read-bytes={READ_BYTES}",
                ],
            )
            api = await stack.enter_async_context(open_http_api(cluster))
            await api.publish(1)
            return api

        yield start


def list_resident_versions(agent):
    return sorted(int(path.name) for path in agent.data_directory.glob("versions/*"))


async def publish_within_bound(api, version):
    await api.publish(version)
    for agent in api.cluster.agents:
        assert len(list_resident_versions(agent)) <= SLOT_COUNT
        assert (
            await api.read_metric("weightcast_agent_resident_bytes", agent) < 250_000 * SLOT_COUNT
        )


async def open_streams(api, stream_count):
    """Return streams that have produced a token, so each is pinned."""
    streams = []
    for _ in range(stream_count):
        streams.append(await api.open_stream(prompt="a", max_tokens=ENDLESS_TOKEN_COUNT))
    await asyncio.gather(*(stream.read(1) for stream in streams))
    return streams


async def read_outcome(stream, version):
    """Read what is buffered and tokens produced after it; return the abort code or None."""
    stream.events += [
        json.loads(line.removeprefix(b"data: "))
        for line in (await read_buffered_lines(stream.response.content))
        if line.strip()
    ]
    await stream.read(len(get_token_ids(stream.events)) + 10)
    token_ids = get_token_ids(stream.events)
    assert token_ids == compute_tokens(version, "a", len(token_ids), read_bytes=READ_BYTES)
    assert {event["weight_version"] for event in stream.events if "error" not in event} == {version}
    return stream.events[-1].get("error", {}).get("code")


async def read_buffered_lines(reader):
    data = reader.read_nowait()
    if data and not data.endswith(b"\n"):
        data += await reader.readline()
    return data.splitlines()


async def run_endless_requests(api, last_version, stream_count):
    """Pin every version below `last_version` indefinitely; return the outcomes by version."""
    streams = {}
    for version in range(1, last_version):
        streams[version] = await open_streams(api, stream_count)
        await publish_within_bound(api, version + 1)
    outcomes = [
        asyncio.gather(*(read_outcome(stream, version) for stream in version_streams))
        for version, version_streams in streams.items()
    ]
    return dict(zip(streams, map(set, await asyncio.gather(*outcomes)), strict=True))


async def test_sixteen_hosts_finish_trajectories_that_span_ten_versions(start_api):
    api = await start_api(host_count=16)
    outcomes = await run_endless_requests(api, last_version=10, stream_count=16)
    assert outcomes == {version: {None} for version in range(1, 10)}
    status = json.loads(
        (await asyncio.to_thread(api.cluster.run_command, "status", "--json")).stdout
    )
    assert status["totals"]["handoff_count"] > 0
    assert status["totals"]["abort_counts"] == {}
    assert [row["version"] for row in status["versions"]] == list(range(1, 11))


@pytest.mark.parametrize("host_count", [1, 2, 4])
async def test_small_fleet_gives_every_old_version_a_turn(start_api, host_count):
    api = await start_api(host_count)
    outcomes = await run_endless_requests(api, last_version=host_count + 4, stream_count=4)
    assert outcomes == {version: {None} for version in range(1, host_count + 4)}


async def test_version_is_reloaded_when_its_last_holder_dies(start_api):
    api = await start_api(host_count=3, origin_count=3)
    cluster = api.cluster
    streams = await open_streams(api, 3)
    newer_streams = []
    for version in (2, 3):  # These take the other two hosts' spare slots.
        await publish_within_bound(api, version)
        newer_streams += await open_streams(api, 12)
    for version in (4, 5):
        await publish_within_bound(api, version)

    def find_only_holder():
        holders = [agent for agent in cluster.agents if 1 in list_resident_versions(agent)]
        return len(holders) == 1 and holders[0]

    holder = await wait_until_async(find_only_holder)
    for stream in newer_streams:
        stream.response.close()
    await api.wait_for_metric("weightcast_gateway_active_requests", len(streams))
    for process in (holder, *cluster.get_agent_workers(holder), cluster.origins[0]):
        process.kill()
    assert [await read_outcome(stream, 1) for stream in streams] == [None] * 3
    other_agents = [agent for agent in cluster.agents if agent is not holder]
    assert sum(1 in list_resident_versions(agent) for agent in other_agents) == 1


async def test_idle_session_keeps_its_version_resident_until_it_is_deleted(start_api):
    api = await start_api(host_count=3)
    _, session = await api.call("POST", "/v1/sessions")
    for version in range(2, 10):
        await publish_within_bound(api, version)
    status, response = await api.complete(
        session_id=session["session_id"], prompt="a", max_tokens=5
    )
    assert (status, response["weight_version"]) == (200, 1)
    assert get_token_ids([response]) == compute_tokens(1, "a", 5, read_bytes=READ_BYTES)

    async def list_retained_versions():
        result = await asyncio.to_thread(api.cluster.run_command, "status", "--json")
        return [v for host in json.loads(result.stdout)["hosts"] for v in host["retained_versions"]]

    async def is_released():
        return not await list_retained_versions()

    assert set(await list_retained_versions()) == {1}
    await api.call("DELETE", f"/v1/sessions/{session['session_id']}")
    await wait_until_async(is_released)
    for version in (10, 11):  # An unplanned version stays only until its slot is needed.
        await publish_within_bound(api, version)
    assert not any(1 in list_resident_versions(agent) for agent in api.cluster.agents)
