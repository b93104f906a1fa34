"""Requests across publishes, faults and shutdowns of real processes."""

import asyncio
import json
import signal
import time
from contextlib import AsyncExitStack

import aiohttp
import openai
import pytest
import trustme

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.http_api import compute_tokens, get_token_ids, open_http_api, publish_version
from weightcast.api import resume_token
from weightcast.api.requests import parse_completion_request
from weightcast.api.responses import assemble_stream
from weightcast.api.server import SHUTDOWN_TIMEOUT_SECONDS
from weightcast.api.token_format import decode_token
from weightcast.api.trajectory import TokenBatch, Trajectory
from weightcast.config import load_config
from weightcast.gateway.worker_link import WorkerLink

# The `openai` client marks its completions method as deprecated.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

PACED = ["--step-interval-seconds", "0.01"]
ENDLESS_TOKEN_COUNT = 1_000_000


@pytest.fixture
async def start_api(start_cluster):
    async with AsyncExitStack() as stack:

        async def start(version=1, worker_arguments=(), **fields):
            cluster = start_cluster(
                origin_count=1, worker_arguments=[*PACED, *worker_arguments], **fields
            )
            api = await stack.enter_async_context(open_http_api(cluster))
            if version:
                await api.publish(version)
            return api

        yield start


async def check_stream_continues(stream, version, prompt, added_count=50):
    """Read more tokens than the stream can have buffered, and verify all of them."""
    await stream.read(len(get_token_ids(stream.events)) + added_count)
    assert "error" not in stream.events[-1], stream.events[-1]
    token_ids = get_token_ids(stream.events)
    assert {event["weight_version"] for event in stream.events} == {version}
    assert token_ids == compute_tokens(version, prompt, len(token_ids))


async def test_servers_refuse_until_the_first_publish(start_api):
    api = await start_api(version=None, agent_count=1)
    worker = api.cluster.workers[0]
    for server in (worker, api.cluster.gateways[0]):
        status, response = await api.complete(server, prompt="a", stream=True)
        assert (status, response["error"]["code"]) == (503, "not_ready")
        assert (await api.call("GET", "/health", server))[0] == 503
    assert (await api.call("POST", "/v1/sessions"))[0] == 503
    headers, body = {"X-Weightcast-Min-Version": "1"}, {"prompt": "a", "seed": 0}
    (status, response), _ = await asyncio.gather(
        api.call("POST", "/v1/completions", worker, json=body, headers=headers),
        api.publish(1),
    )
    assert (status, get_token_ids([response])) == (200, compute_tokens(1, "a", 16))
    _, statistics = await api.call("GET", "/v1/statistics", worker)
    assert ([item["version"] for item in statistics["versions"]], statistics["step_count"]) == (
        [1],
        16,
    )


async def test_streams_and_session_turns_keep_their_version_across_a_publish(start_api):
    """Scenarios B3 and B26."""
    api = await start_api()
    servers = (api.cluster.workers[0], api.cluster.gateways[0])
    streams = [
        await api.open_stream(s, prompt="a", max_tokens=ENDLESS_TOKEN_COUNT) for s in servers
    ]
    for stream in streams:
        await stream.read(10)
    turn_prompts, turn_outputs = [[7, 0, 0, 4_000_000_000]], []
    for _ in range(3):
        _, response = await api.complete(
            servers[0], prompt=turn_prompts[-1], max_tokens=3, logprobs=1
        )
        turn_outputs.append(response["choices"])
        turn_prompts.append(turn_prompts[-1] + get_token_ids([response]))
    _, session = await api.call("POST", "/v1/sessions")
    await api.publish(2)
    for prompt, expected in zip(turn_prompts, turn_outputs, strict=False):
        _, response = await api.complete(
            session_id=session["session_id"], prompt=prompt, max_tokens=3, logprobs=1
        )
        assert (response["weight_version"], response["choices"]) == (1, expected)
    _, response = await api.complete(prompt="a", max_tokens=100)
    assert (response["weight_version"], get_token_ids([response])) == (
        2,
        compute_tokens(2, "a", 100),
    )
    for stream in streams:
        await check_stream_continues(stream, 1, "a", added_count=300)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
async def test_requests_resume_when_their_worker_is_lost(start_api, signal_number):
    api = await start_api()
    tasks = [asyncio.create_task(api.complete(prompt=f"p{i}", max_tokens=300)) for i in range(6)]
    streams = [await api.open_stream(prompt=f"s{i}", max_tokens=300) for i in range(6)]
    (worker, *_) = await api.find_busy_workers()
    worker.send_signal(signal_number)
    for index, stream in enumerate(streams):
        assert get_token_ids(await stream.read()) == compute_tokens(1, f"s{index}", 300)
        assert stream.has_done_marker
    for index, (status, response) in enumerate(await asyncio.gather(*tasks)):
        assert (status, get_token_ids([response])) == (200, compute_tokens(1, f"p{index}", 300))
    if signal_number == signal.SIGTERM:
        assert await asyncio.to_thread(worker.wait_for_exit) == 0
    else:
        assert await api.read_metric("weightcast_gateway_resumes_total") > 0


async def test_request_waits_for_its_only_worker_to_restart(start_api):
    api = await start_api(agent_count=1)
    stream = await api.open_stream(prompt="a", max_tokens=ENDLESS_TOKEN_COUNT)
    await asyncio.to_thread(api.cluster.workers[0].restart)
    await check_stream_continues(stream, 1, "a")


async def test_requests_outlive_more_versions_than_a_host_has_slots(start_api):
    api = await start_api(agent_count=6)
    streams = {}
    for version in range(1, 6):
        streams[version] = [
            await api.open_stream(prompt="a", max_tokens=ENDLESS_TOKEN_COUNT) for _ in range(4)
        ]
        await api.publish(version + 1)
    await api.wait_for_metric("weightcast_gateway_waiting_requests", 0)
    assert await api.read_metric("weightcast_gateway_resumes_total") > 0
    assert await api.read_metric("weightcast_gateway_active_requests") == 20
    for version, version_streams in streams.items():
        for stream in version_streams:
            await check_stream_continues(stream, version, "a", added_count=200)


async def test_version_is_reloaded_from_the_archive_for_a_caller(start_api):
    api = await start_api(gateway_count=2)
    body = {"prompt": "a", "max_tokens": 1000}
    stream = await api.open_stream(**body)
    events = await stream.read(5)
    api.cluster.gateways.pop(0).kill()
    with pytest.raises(aiohttp.ClientError):
        await stream.read()
    for version in range(2, 7):
        await api.publish(version)
    token_ids = get_token_ids(events)
    resume = {"resume_token": events[-1]["resume_token"], "token_ids": token_ids}
    status, response = await api.complete(prompt="a", max_tokens=len(token_ids) + 20, resume=resume)
    assert (status, response.get("weight_version")) == (200, 1), response
    assert token_ids + get_token_ids([response]) == compute_tokens(1, "a", len(token_ids) + 20)


async def test_host_with_two_slots_continues_a_gateways_request_until_its_pin_expires(start_api):
    api = await start_api(
        agent_count=1,
        agent_arguments=["--max-resident-versions", "2"],
        init_arguments=["--max-pin-seconds", "12"],
    )
    worker, config = api.cluster.workers[0], api.cluster.config
    direct_task = asyncio.create_task(
        api.complete(worker, prompt="a", max_tokens=ENDLESS_TOKEN_COUNT)
    )
    base_url = f"{api.cluster.gateway_url}/v1"
    async with openai.AsyncOpenAI(base_url=base_url, api_key=config.api_key) as client:
        stream = await client.completions.create(
            model="m", prompt="a", max_tokens=ENDLESS_TOKEN_COUNT, stream=True
        )
        await api.wait_for_metric("weightcast_worker_active_requests", 2, worker)
        for version in (2, 3):
            await api.publish(version)
        status, response = await direct_task
        await api.wait_for_metric("weightcast_worker_active_requests", 1, worker)
        with pytest.raises(openai.APIError) as raised:
            async for chunk in stream:
                assert (chunk.weight_version, chunk.choices[0].finish_reason) == (1, None)
    assert raised.value.code == "pin_timeout"
    assert (status, response["error"]["code"]) == (410, "version_evicted")


async def test_pins_and_sessions_expire(start_api):
    api = await start_api(agent_count=1, init_arguments=["--max-pin-seconds", "2"])
    _, session = await api.call("POST", "/v1/sessions")
    stream = await api.open_stream(prompt="a", max_tokens=ENDLESS_TOKEN_COUNT)
    assert (await stream.read())[-1]["error"]["code"] == "pin_timeout"
    assert not stream.has_done_marker
    first_event = stream.events[0]
    resume = {
        "resume_token": first_event["resume_token"],
        "token_ids": get_token_ids([first_event]),
    }
    status, response = await api.complete(prompt="a", resume=resume)
    assert (status, response["error"]["code"]) == (410, "pin_timeout")
    status, response = await api.complete(session_id=session["session_id"], prompt="a")
    assert (status, response["error"]["code"]) == (410, "session_expired")


async def test_session_ages_while_its_creator_is_paused_after_the_admission(start_api, monkeypatch):
    def pause_before_admission(*arguments, function=WorkerLink._handle_admission):
        time.sleep(1)
        function(*arguments)

    api = await start_api(agent_count=1, init_arguments=["--max-pin-seconds", "900"])
    monkeypatch.setattr(WorkerLink, "_handle_admission", pause_before_admission)
    async with weightcast.Client() as client, client.open_session() as session:
        status, state = await api.call("GET", f"/v1/sessions/{session.session_id}")
    assert status == 200 and state["expires_in_seconds"] <= 899


async def open_dated_stream(api, server):
    stream = await api.open_stream(server, prompt="a", max_tokens=ENDLESS_TOKEN_COUNT)
    token = (await stream.read(1))[0]["resume_token"]
    return stream if decode_token(token)[0].origin_clocks else stream.response.close()


async def test_pin_ages_between_gateways_on_different_machines(start_api, monkeypatch):
    api = await start_api(agent_count=1, init_arguments=["--max-pin-seconds", "4"])
    stream = await wait_until_async(lambda: open_dated_stream(api, api.cluster.gateways[0]))
    token_ids = get_token_ids(stream.events[:1])
    resume = {"resume_token": stream.events[0]["resume_token"], "token_ids": token_ids}
    expiry_time = time.monotonic() + 4  # The gateway dates the pin later than the worker does.
    assert (await stream.read())[-1]["error"]["code"] == "pin_timeout"
    await asyncio.sleep(max(0, expiry_time - time.monotonic()))
    monkeypatch.setattr(resume_token, "_hash_boot_id", lambda: b"12345678")
    async with weightcast.Client() as client:
        with pytest.raises(weightcast.RequestAbortedError) as raised:
            await client.generate("a", max_tokens=len(token_ids) + 1, resume=resume)
    assert raised.value.code == "pin_timeout"


async def test_pin_of_a_workers_stream_ages_on_another_machine(start_api, monkeypatch):
    api = await start_api(agent_count=1, gateway_count=0, init_arguments=["--max-pin-seconds", "2"])
    (worker,) = api.cluster.workers
    stream = await wait_until_async(lambda: open_dated_stream(api, worker))
    expiry_time = time.monotonic() + 3  # A clock's reading can be wrong by 1 s.
    token_ids = get_token_ids(stream.events[:1])
    resume = {"resume_token": stream.events[0]["resume_token"], "token_ids": token_ids}
    body = {"prompt": "a", "max_tokens": len(token_ids) + 1, "resume": resume}
    key, request = resume_token.derive_signing_key(load_config()), parse_completion_request(body)
    trajectory = Trajectory(request, resume_token.verify_resume_token(key, request))
    trajectory.clock_offsets = {resume_token._hash_boot_id(): 0.0}
    monkeypatch.setattr(resume_token, "_hash_boot_id", lambda: b"12345678")
    signer = resume_token.ResumeTokenSigner(key, trajectory)
    remote_token = signer.sign_batch(TokenBatch(len(token_ids), [], "", None, None))
    await stream.read()
    await asyncio.sleep(max(0, expiry_time - time.monotonic()))
    async with weightcast.Client() as client:
        with pytest.raises(weightcast.RequestAbortedError) as raised:
            await client.generate(**body)
    assert raised.value.code == "pin_timeout"
    resume["resume_token"] = remote_token
    status, response = await api.complete(worker, **body)
    assert (status, response["error"]["code"]) == (410, "pin_timeout")


async def test_worker_waits_for_a_finished_response_after_sigterm(start_api):
    arguments = ["--step-interval-seconds=0", "--step-read-bytes=64", "--drain-timeout-seconds=60"]
    api = await start_api(agent_count=1, gateway_count=0, worker_arguments=arguments)
    (worker,) = api.cluster.workers
    stream = await api.open_stream(worker, prompt="a", max_tokens=150_000, logprobs=1)
    await api.wait_for_metric("weightcast_worker_active_requests", 0, worker)
    worker.send_signal(signal.SIGTERM)
    await asyncio.sleep(2 * SHUTDOWN_TIMEOUT_SECONDS + 1)  # How long closing the port can take.
    assert len(get_token_ids(await stream.read())) == 150_000 and stream.has_done_marker
    assert await asyncio.to_thread(worker.wait_for_exit) == 0


async def test_overload_is_refused_and_a_disconnect_frees_capacity(start_api):
    api = await start_api(agent_count=1, worker_arguments=["--max-concurrent-requests", "2"])
    worker = api.cluster.workers[0]
    for server in (worker, api.cluster.gateways[0]):
        body = {"prompt": "a", "max_tokens": ENDLESS_TOKEN_COUNT}
        stream = await api.open_stream(server, **body)
        task = asyncio.create_task(api.complete(server, **body))
        await api.wait_for_metric("weightcast_worker_active_requests", 2, worker)
        status, response = await api.complete(server, **body)
        assert (status, response["error"]["code"]) == (503, "overloaded")
        stream.response.close()
        task.cancel()
        await api.wait_for_metric("weightcast_worker_active_requests", 0, worker)


@pytest.mark.parametrize(
    ("role", "expected_code"), [("gateways", "gateway_lost"), ("workers", "worker_lost")]
)
async def test_sigterm_finishes_short_requests_and_aborts_long_ones(start_api, role, expected_code):
    arguments = ["--drain-timeout-seconds", "4"]
    api = await start_api(agent_count=1, worker_arguments=arguments, gateway_arguments=arguments)
    server = getattr(api.cluster, role)[0]
    long_stream = await api.open_stream(server, prompt="a", max_tokens=ENDLESS_TOKEN_COUNT)
    short_stream = await api.open_stream(server, prompt="b", max_tokens=30)
    server.send_signal(signal.SIGTERM)

    async def is_refusing():
        return (await api.complete(server, prompt="c", max_tokens=1))[0] == 503

    await wait_until_async(is_refusing)
    assert get_token_ids(await short_stream.read()) == compute_tokens(1, "b", 30)
    assert (await long_stream.read())[-1]["error"]["code"] == expected_code
    assert await asyncio.to_thread(server.wait_for_exit) == 0
    assert "Traceback" not in server.read_log(1000)


async def test_python_client_resumes_when_its_worker_dies(start_api):
    api = await start_api(gateway_count=0)
    async with weightcast.Client() as client:
        task = asyncio.create_task(client.generate("a", max_tokens=300, seed=0))
        (worker,) = await wait_until_async(api.find_busy_workers)
        await asyncio.to_thread(publish_version, 2)
        worker.kill()
        completion = await task
    assert (completion.weight_version, completion.token_ids) == (1, compute_tokens(1, "a", 300))


async def test_tls_covers_the_listeners_and_the_link(start_api, tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    ip_address = "127.0.77.1"
    certificate = authority.issue_cert(ip_address)
    certificate.private_key_and_cert_chain_pem.write_to_path(tmp_path / "server.pem")
    tls = weightcast.TlsConfig(str(tmp_path / "ca.pem"), str(tmp_path / "server.pem"))
    api = await start_api(agent_count=1, tls=tls, ip_address=ip_address)
    for server in (api.cluster.workers[0], api.cluster.gateways[0]):
        stream = await api.open_stream(server, prompt="a", max_tokens=5)
        assert get_token_ids(await stream.read()) == compute_tokens(1, "a", 5)
        async with aiohttp.ClientSession() as untrusting_session:
            for scheme in ("http", "https"):
                with pytest.raises(aiohttp.ClientError):
                    await untrusting_session.get(f"{scheme}://{server.address}/health")
    await api.session.close()
    for server in (api.cluster.gateways[0], api.cluster.workers[0]):
        server.send_signal(signal.SIGTERM)
        assert await asyncio.to_thread(server.wait_for_exit) == 0


async def test_group_keeps_its_version_across_a_lost_worker_and_gateway(start_api, tmp_path):
    api = await start_api(agent_count=2, gateway_count=2)
    body = {"prompt": "a", "n": 3, "max_tokens": ENDLESS_TOKEN_COUNT, "seed": None}
    stream = await api.open_stream(**body)
    await stream.read(30)
    await api.publish(2)
    (worker,) = await api.find_busy_workers()
    assert {event["worker_id"] for event in stream.events} == {worker.address}
    worker.kill()
    while stream.events[-1]["worker_id"] == worker.address:
        await stream.read(len(get_token_ids(stream.events)) + 30)
    api.cluster.gateways[0].kill()
    resume = [
        {name: choice[name] for name in ("index", "resume_token", "token_ids")}
        for choice in assemble_stream(stream.events)["choices"][1:]
    ]
    resumed = await api.open_stream(api.cluster.gateways[1], resume=resume, **body)
    events = stream.events + await resumed.read(60)
    assert {event["choices"][0]["index"] for event in resumed.events} == {1, 2}
    response = assemble_stream(events)
    for choice in response["choices"]:
        seed = response["seed"] + choice["index"]
        assert choice["token_ids"] == compute_tokens(1, "a", len(choice["token_ids"]), seed)
    (path := tmp_path / "records.jsonl").write_text(
        json.dumps({"request": body, "response": events})
    )
    assert "3 verified" in api.cluster.run_command("audit", path).stdout

    resume[0]["index"], resume[1]["index"] = 2, 1
    _, refusal = await api.complete(api.cluster.gateways[1], resume=resume, **body)
    assert refusal["error"]["code"] == "invalid_resume_token"


async def test_group_beyond_a_workers_capacity_waits_and_is_cancelled_whole(start_api):
    api = await start_api(agent_count=1, worker_arguments=["--max-concurrent-requests", "2"])
    _, response = await api.complete(prompt="a", n=5, max_tokens=3)
    assert get_token_ids([response]) == [i for s in range(5) for i in compute_tokens(1, "a", 3, s)]
    (worker,) = api.cluster.workers
    body = {"prompt": "a", "n": 3, "max_tokens": ENDLESS_TOKEN_COUNT}
    stream = await api.open_stream(worker, **body)
    await api.wait_for_metric("weightcast_worker_active_requests", 3, worker)
    async with api.session.post(api.get_url("/v1/completions", worker), json=body) as refusal:
        assert (refusal.status, refusal.headers["Retry-After"]) == (503, "1")
    stream.response.close()
    await api.wait_for_metric("weightcast_worker_active_requests", 0, worker)


async def test_gateway_and_client_leave_their_zone_only_when_its_host_hangs(start_api):
    api = await start_api(
        agent_count=2, workers_per_agent=2, zone_count=2, gateway_arguments=["--zone", "zone1"]
    )
    agent = api.cluster.agents[1]
    workers = api.cluster.get_agent_workers(agent)
    async with weightcast.Client(zone="zone1") as client:
        worker_ids = {(await client.generate("a", max_tokens=1)).worker_id for _ in range(10)}
    for _ in range(10):
        worker_ids.add((await api.complete(prompt="a", max_tokens=1))[1]["worker_id"])
    assert worker_ids <= {worker.address for worker in workers}
    stream = await api.open_stream(prompt="a", max_tokens=ENDLESS_TOKEN_COUNT)
    await stream.read(1)
    for process in (agent, *workers):
        process.pause()
    await check_stream_continues(stream, 1, "a", added_count=200)
    await api.wait_for_metric("weightcast_gateway_zone_workers", 0)
    for process in (agent, *workers):
        process.resume()
    await api.wait_for_metric("weightcast_gateway_zone_workers", 2)
