"""`weight_version` and `min_weight_version` on real processes."""

import asyncio

import pytest

import weightcast
from tests.fleet.test_retention_cluster import (
    ENDLESS_TOKEN_COUNT,
    READ_BYTES,
    list_resident_versions,
    open_streams,
    read_outcome,
)
from tests.support.cluster import wait_until_async
from tests.support.http_api import compute_tokens, get_token_ids, open_http_api, publish_version
from weightcast.api.trajectory import Trajectory

WORKER_ARGUMENTS = ["--step-interval-seconds=0.02", f"--step-read-bytes={READ_BYTES}"]


async def assert_version(api, expected_version, server=None, **fields):
    status, response = await api.complete(server, prompt="a", max_tokens=3, **fields)
    assert (status, response.get("weight_version")) == (200, expected_version), response
    expected_tokens = compute_tokens(expected_version, "a", 3, read_bytes=READ_BYTES)
    assert get_token_ids([response])[:3] == expected_tokens


def assert_error(result, expected_status, expected_text):
    assert result[0] == expected_status, result
    assert expected_text in result[1]["error"]["message"]


async def wait_for_eviction(api, version):
    agents = api.cluster.agents
    await wait_until_async(lambda: all(version not in list_resident_versions(a) for a in agents))


@pytest.mark.parametrize("engine_arguments", [[], ["--max-loaded-versions=1"]])
async def test_archived_version_is_served_through_every_interface(start_cluster, engine_arguments):
    cluster = start_cluster(agent_count=2, worker_arguments=WORKER_ARGUMENTS + engine_arguments)
    async with open_http_api(cluster) as api, weightcast.Client() as client:
        for version in range(1, 7):
            await api.publish(version)
        await wait_for_eviction(api, 1)
        worker = cluster.workers[0]
        await assert_version(api, 6, worker, weight_version=6)
        assert_error(await api.complete(worker, prompt="a", weight_version=1), 410, "version=1")
        assert_error(await api.complete(prompt="a", weight_version=7), 410, "the latest is 6")
        await assert_version(api, 1, weight_version=1, n=2)
        await assert_version(api, 6)
        _, session = await api.call("POST", "/v1/sessions", json={"weight_version": 2})
        session_id = session["session_id"]
        await assert_version(api, 2, session_id=session_id)
        for name in ("weight_version", "min_weight_version"):
            result = await api.complete(session_id=session_id, prompt="a", **{name: 3})
            assert_error(result, 400, f"{name}=3")
        async with client.open_session(weight_version=2) as client_session:
            assert (await client.generate("a", session=client_session)).weight_version == 2
        stream = await api.open_stream(prompt="a", max_tokens=100, weight_version=2)
        events = await stream.read(1)
        stream.response.close()
        resume = {"resume_token": events[-1]["resume_token"], "token_ids": get_token_ids(events)}
        body = {"prompt": "a", "max_tokens": 100, "resume": resume}
        assert_error(await api.complete(weight_version=6, **body), 400, "pins version 2")
        assert (await api.complete(weight_version=2, **body))[1]["weight_version"] == 2


async def test_minimum_version_waits_for_its_publish(start_cluster):
    cluster = start_cluster(agent_count=2, worker_arguments=WORKER_ARGUMENTS)
    async with open_http_api(cluster) as api:
        await api.publish(1)
        calls = asyncio.gather(
            api.call("POST", "/v1/sessions", json={"min_weight_version": 2}),
            assert_version(api, 2, min_weight_version=2),
            assert_version(api, 2, cluster.workers[0], min_weight_version=2),
        )
        await api.wait_for_metric("weightcast_gateway_waiting_requests", 2)
        await api.publish(2)
        assert (await calls)[0][1]["weight_version"] == 2
        await assert_version(api, 2, min_weight_version=1)
        for value in (0, -1, True, "1", 1.5, 1 << 63):
            result = await api.complete(prompt="a", weight_version=value)
            assert_error(result, 400, "weight_version")
        result = await api.complete(prompt="a", weight_version=1, min_weight_version=2)
        assert_error(result, 400, "min_weight_version=2")


async def test_evaluation_yields_the_only_slot_to_training_and_resumes(start_cluster):
    cluster = start_cluster(agent_count=1, worker_arguments=WORKER_ARGUMENTS)
    async with open_http_api(cluster) as api:
        for version in (1, 2, 3):
            await api.publish(version)
        body = {"prompt": "a", "max_tokens": ENDLESS_TOKEN_COUNT, "weight_version": 1}
        evaluation = await api.open_stream(**body)
        (training,) = await open_streams(api, 1)
        for version in (4, 5, 6):
            await api.publish(version)
            await wait_for_eviction(api, 1)
        assert await read_outcome(training, 3) is None
        training.response.close()
        assert await read_outcome(evaluation, 1) is None


async def test_version_that_the_archive_dropped_is_named_in_the_error(start_cluster):
    cluster = start_cluster(
        agent_count=1,
        origin_count=1,
        init_arguments=["--max-pin-seconds=1"],
        origin_arguments=["--archive-limit-bytes=1700000"],
    )
    async with open_http_api(cluster) as api:
        for version in range(1, 9):
            await asyncio.to_thread(publish_version, version)
        await wait_for_eviction(api, 1)

        later_versions = [9, 10, 11]

        async def has_dropped_version():
            """While a host reports a pin on version 1, the archive drops a later one instead."""
            await asyncio.sleep(2)  # Exceeds max_pin_seconds.
            name = "weightcast_origin_archive_first_version"
            if await api.read_metric(name, cluster.origins[0]) > 1:
                return True
            assert later_versions, "three more publishes did not drop version 1"
            await asyncio.to_thread(publish_version, later_versions.pop(0))
            return False

        await wait_until_async(has_dropped_version)
        for result in (
            await api.complete(prompt="a", weight_version=1),
            await api.call("POST", "/v1/sessions", json={"weight_version": 1}),
        ):
            assert_error(result, 410, "archive")


async def test_only_an_evaluation_without_a_session_needs_admission(start_cluster, monkeypatch):
    create_request, admission_by_prompt = Trajectory.create_generation_request, {}

    def record_request(trajectory, **options):
        request = create_request(trajectory, **options)
        admission_by_prompt.setdefault(request.prompt, request.needs_admission)
        return request

    monkeypatch.setattr(Trajectory, "create_generation_request", record_request)
    async with open_http_api(start_cluster(agent_count=1)) as api, weightcast.Client() as client:
        await api.publish(1)
        await client.generate("new", weight_version=1)
        async with client.open_session(weight_version=1) as session:
            await client.generate("turn", session=session)
    assert admission_by_prompt == {"new": True, "turn": False}
