"""P8 when the only holder of a session's version dies or hangs, on real processes."""

import asyncio
import signal

import pytest

import weightcast
from tests.support.archive import Archive
from tests.support.cluster import wait_until_async
from tests.support.http_api import compute_tokens, get_token_ids, open_http_api
from weightcast.fleet.messages import ReadRosterSummary, RosterSummary


def is_roster_settled(archive):
    return archive.call_origin(archive.origins[0], ReadRosterSummary(), RosterSummary).is_settled


async def create_turn(api):
    _, session = await api.call("POST", "/v1/sessions")
    return {"session_id": session["session_id"], "prompt": "a", "max_tokens": 5}


@pytest.mark.parametrize("is_stalled", [False, True])
async def test_request_waits_for_as_long_as_the_reload_progresses(
    start_cluster, tmp_path, is_stalled
):
    cluster = start_cluster(
        origin_count=1, agent_count=1, gateway_arguments=["--resume-timeout-seconds=5"]
    )
    with weightcast.Publisher() as publisher:
        archive = Archive(cluster, publisher, tmp_path)
        archive.publish_dense()
        cluster.wait_until_serving()
        async with open_http_api(cluster) as api:
            request = await create_turn(api)
            _, expected = await api.complete(**request)
            archive.publish_dense()
            holders = [*cluster.agents, *cluster.workers]
            cluster.add_agent()
            await api.wait_for_metric("weightcast_gateway_admitting_workers", 2)
            if is_stalled:
                archive.restart_with_stall(archive.origins[0], "sendfile").touch()
            else:  # Eight chunks take 6 s.
                archive.restart_with_delay(archive.origins[0], "sendfile", 0.75)
            await wait_until_async(lambda: asyncio.to_thread(is_roster_settled, archive))
            for process in holders:
                process.kill()
            status, response = await api.complete(**request)
    if is_stalled:
        assert response["error"]["code"] == "version_unavailable"
        assert "resume_timeout_seconds=5" in response["error"]["message"]
    else:
        assert (status, response.get("weight_version")) == (200, 1), response
        assert get_token_ids([response]) == get_token_ids([expected])


async def test_version_of_a_paused_worker_is_reloaded_on_another_host(start_cluster):
    cluster = start_cluster(
        origin_count=1, agent_count=1, gateway_arguments=["--resume-timeout-seconds=30"]
    )
    async with open_http_api(cluster) as api:
        await api.publish(1)
        request = await create_turn(api)
        await api.publish(2)
        cluster.add_agent()
        await api.wait_for_metric("weightcast_gateway_admitting_workers", 2)
        cluster.workers[0].send_signal(signal.SIGSTOP)
        status, response = await api.complete(**request)
    assert status == 200, response
    assert get_token_ids([response]) == compute_tokens(1, "a", 5)


async def test_version_is_reloaded_although_another_engine_holds_it(start_cluster):
    arguments = ["--step-interval-seconds=0.01"]
    cluster = start_cluster(
        origin_count=1,
        agent_count=1,
        worker_arguments=arguments,
        gateway_arguments=["--resume-timeout-seconds=20"],
    )
    async with open_http_api(cluster) as api:
        await api.publish(1)
        stream = await api.open_stream(prompt="a", max_tokens=1_000_000)
        arguments.append("--step-read-bytes=64")
        cluster.add_agent()
        await api.wait_for_metric("weightcast_gateway_admitting_workers", 2)
        other_stream = await api.open_stream(cluster.workers[1], prompt="b", max_tokens=1_000_000)
        await api.publish(2)
        arguments.pop()
        cluster.add_agent()
        await api.wait_for_metric("weightcast_gateway_admitting_workers", 3)
        cluster.workers[0].kill()
        event = {}
        while event.get("worker_id") != cluster.workers[2].address:
            event = (await stream.read(len(get_token_ids(stream.events)) + 1))[-1]
            assert "error" not in event, event
        token_ids = get_token_ids(stream.events)
        assert token_ids == compute_tokens(1, "a", len(token_ids))
        other_stream.response.close()
