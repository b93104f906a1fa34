"""Tags in requests, and changes of `max_pin_seconds` under running ones, on real processes."""

import asyncio

import weightcast
from tests.fleet.test_retention_cluster import ENDLESS_TOKEN_COUNT
from tests.gateway.test_version_selection import WORKER_ARGUMENTS, assert_error, assert_version
from tests.support.cluster import wait_until_async
from tests.support.http_api import get_token_ids, open_http_api

LOW_PIN_SECONDS = 2.0
TOKENS_PER_SECOND = 50  # At most, with WORKER_ARGUMENTS.


async def test_tag_selects_a_version_through_every_interface(start_cluster):
    cluster = start_cluster(agent_count=2, worker_arguments=WORKER_ARGUMENTS)
    async with open_http_api(cluster) as api, weightcast.Client() as client:
        for version in (1, 2, 3):
            await api.publish(version)
        await asyncio.to_thread(weightcast.tag_version, 1, "best")
        await assert_version(api, 1, weight_version="best", n=2)
        await assert_version(api, 3, min_weight_version="best")
        _, session = await api.call("POST", "/v1/sessions", json={"weight_version": "best"})
        body = {"prompt": "a", "max_tokens": 100, "weight_version": "best"}
        stream = await api.open_stream(**body)
        events = await stream.read(1)
        stream.response.close()

        await asyncio.to_thread(weightcast.tag_version, 2, "best", move=True)

        assert (await client.generate("a", weight_version="best")).weight_version == 2
        async with client.open_session(weight_version="best") as client_session:
            assert client_session.weight_version == 2
        await assert_version(api, 1, session_id=session["session_id"])
        resume = {"resume_token": events[-1]["resume_token"], "token_ids": get_token_ids(events)}
        assert (await api.complete(resume=resume, **body))[1]["weight_version"] == 1
        for fields, status, text in [
            ({"session_id": session["session_id"]}, 400, "the session pins version 1"),
            ({"min_weight_version": 3}, 400, "min_weight_version=3"),
            ({"weight_version": "worst"}, 410, "there is no tag 'worst'"),
            ({"weight_version": "a b"}, 400, "is not a tag name"),
            ({"server": cluster.workers[0]}, 400, "send the request to a gateway"),
        ]:
            assert_error(await api.complete(**body | fields), status, text)


async def test_limit_rises_and_falls_on_a_running_cluster(start_cluster):
    init_arguments = [f"--max-pin-seconds={LOW_PIN_SECONDS}"]
    cluster = start_cluster(
        agent_count=1, worker_arguments=WORKER_ARGUMENTS, init_arguments=init_arguments
    )
    body = {"prompt": "a", "max_tokens": int(2 * LOW_PIN_SECONDS * TOKENS_PER_SECOND)}

    async def set_limit(seconds):
        return await asyncio.to_thread(weightcast.update_settings, max_pin_seconds=seconds)

    async def has_long_pins():
        _, session = await api.call("POST", "/v1/sessions")
        is_finished = (await api.complete(**body))[0] == 200
        return is_finished and session.get("expires_in_seconds", 0) > 3000

    async with open_http_api(cluster) as api:
        await api.publish(1)
        assert (await api.complete(**body))[1]["error"]["code"] == "pin_timeout"
        await set_limit(3600)
        await wait_until_async(has_long_pins)
        _, session = await api.call("POST", "/v1/sessions")
        stream = await api.open_stream(prompt="a", max_tokens=ENDLESS_TOKEN_COUNT)

        assert (await set_limit(LOW_PIN_SECONDS))["enforced_pin_seconds"] == 3600
        await asyncio.to_thread(cluster.agents[0].restart)

        events = await stream.read(3 * LOW_PIN_SECONDS * TOKENS_PER_SECOND)
        assert "error" not in events[-1]
        await assert_version(api, 1, session_id=session["session_id"])


async def test_lower_limit_is_enforced_once_the_earlier_pins_have_ended(start_cluster):
    cluster = start_cluster(
        agent_count=1, worker_arguments=WORKER_ARGUMENTS, init_arguments=["--max-pin-seconds=4"]
    )

    async def is_enforced():  # The request takes at least 2 s, so only the new limit can end it.
        _, response = await api.complete(prompt="a", max_tokens=2 * TOKENS_PER_SECOND)
        settings = await asyncio.to_thread(weightcast.read_settings)
        return "error" in response and settings["enforced_pin_seconds"] == 1

    async with open_http_api(cluster) as api:
        await api.publish(1)
        assert (
            "enforced in 4 s" in cluster.run_command("config", "set", "max_pin_seconds", "1").stdout
        )
        await wait_until_async(is_enforced)
