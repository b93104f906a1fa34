"""The HTTP API, the `openai` client and `weightcast.Client` against one healthy cluster."""

import asyncio
import io
import json

import aiohttp
import openai
import pytest

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.http_api import compute_tokens, get_token_ids, open_http_api, publish_version
from weightcast.api.requests import MAX_BODY_BYTES
from weightcast.api.responses import assemble_stream
from weightcast.config import parse_address
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.transport import websocket
from weightcast.worker import gateway_protocol as link

# The `openai` client marks its completions method as deprecated.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

READ_BYTES = 64
MESSAGES = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "héllo"}]


@pytest.fixture(scope="module")
def cluster():
    spec = ClusterSpec(
        origin_count=1, gateway_count=2, worker_arguments=["--step-read-bytes", str(READ_BYTES)]
    )
    with LocalCluster(spec) as cluster, pytest.MonkeyPatch.context() as monkeypatch:
        for name, value in cluster.variables.items():
            monkeypatch.setenv(name, value)
        publish_version(1)
        cluster.wait_until_serving()
        yield cluster


@pytest.fixture
async def api(cluster):
    async with open_http_api(cluster) as api:
        yield api


@pytest.fixture(params=["workers", "gateways"])
def server(request, cluster):
    return getattr(cluster, request.param)[0]


@pytest.fixture
async def openai_client(cluster):
    base_url = f"{cluster.gateway_url}/v1"
    async with openai.AsyncOpenAI(base_url=base_url, api_key=cluster.config.api_key) as client:
        yield client


def compute_expected_tokens(prompt, token_count, seed=0):
    return compute_tokens(1, prompt, token_count, seed, READ_BYTES)


async def test_completion_and_stream_match_the_specification(api, server):
    body = {"prompt": "héllo", "max_tokens": 3000, "seed": 7, "model": "any"}
    expected = compute_expected_tokens("héllo", 3000, seed=7)
    status, response = await api.complete(server, **body)
    assert (status, response["weight_version"], response["model"]) == (200, 1, "default")
    assert response["choices"][0]["token_ids"] == expected
    assert response["usage"]["completion_tokens"] == 3000
    stream = await api.open_stream(server, **body)
    events = await stream.read()
    assert stream.has_done_marker
    assert {event["weight_digest"] for event in events} == {response["weight_digest"]}
    assert assemble_stream(events)["choices"] == response["choices"]


async def test_stream_declares_its_charset(api, server):
    """Without one, `requests` decodes a text type as Latin-1."""
    stream = await api.open_stream(server, prompt="a", max_tokens=1)
    await stream.read()
    assert stream.response.headers["Content-Type"] == "text/event-stream; charset=utf-8"


async def test_concurrent_requests_get_their_own_tokens_from_every_worker(api, cluster):
    name = "weightcast_worker_completed_total"
    counts = [await api.read_metric(name, worker) for worker in cluster.workers]
    results = await asyncio.gather(
        *(api.complete(prompt="p", seed=seed, max_tokens=1 + seed) for seed in range(200))
    )
    for seed, (_, response) in enumerate(results):
        assert get_token_ids([response]) == compute_expected_tokens("p", 1 + seed, seed)
    for worker, count in zip(cluster.workers, counts, strict=True):
        assert await api.read_metric(name, worker) > count


async def test_errors_have_a_status_and_a_code(api, server):
    async def get_error(method, path, **options):
        status, body = await api.call(method, path, server, **options)
        return status, body["error"]["code"]

    path = "/v1/completions"
    for authorization in ("", "Bearer", "Bearer wrong", api.cluster.config.api_key):
        headers = {"Authorization": authorization}
        assert await get_error("POST", path, headers=headers) == (401, "invalid_api_key")
    assert await get_error("POST", path, data=b"{") == (400, "invalid_request")
    assert await get_error("POST", "/v2") == (404, "not_found")
    oversized_body = io.BytesIO(bytes(MAX_BODY_BYTES + 1))
    assert await get_error("POST", path, data=oversized_body) == (413, "request_too_large")
    body = {"prompt": "a", "resume": {"resume_token": "x", "token_ids": [1]}}
    assert await get_error("POST", path, json=body) == (400, "invalid_resume_token")


@pytest.mark.parametrize(
    "headers",
    [
        b"Content-Length: x",
        b"Transfer-Encoding: chunked",
        b"Content-Encoding: gzip\r\nContent-Length: 4",
    ],
)
async def test_malformed_http_is_rejected_without_a_traceback(cluster, server, headers):
    reader, writer = await asyncio.open_connection(*parse_address(server.address))
    writer.write(
        b"POST /v1/completions HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %b\r\n%b\r\n\r\nzz\r\n"
        % (cluster.config.api_key.encode(), headers)
    )
    assert b" 400 " in await reader.readline()
    writer.close()
    assert "Traceback" not in server.read_log()


async def test_large_prompt_is_served(api):
    prompt = "x" * (MAX_BODY_BYTES - 100)
    body = io.BytesIO(json.dumps({"prompt": prompt, "max_tokens": 2, "seed": 0}).encode())
    _, response = await api.call("POST", "/v1/completions", data=body)
    assert get_token_ids([response]) == compute_expected_tokens(prompt, 2)


async def test_worker_rejects_a_session_and_a_link_without_the_fleet_token(api, cluster):
    assert (await api.complete(cluster.workers[0], "0" * 32, prompt="a"))[0] == 400
    assert (await api.call("GET", "/internal/link", cluster.workers[0]))[0] == 401


async def test_corrupt_link_handshake_is_rejected_without_a_traceback(cluster):
    headers = {
        "Authorization": websocket.LinkCredentials(cluster.config).upgrade_authorization,
        websocket.PROTOCOL_HEADER: websocket.PROTOCOL_VERSION,
        "Connection": "Upgrade",
        "Upgrade": "websocket",
        "Sec-WebSocket-Version": "13",
        "Sec-WebSocket-Key": "\N{LATIN SMALL LETTER E WITH ACUTE}",
    }
    url = f"http://{cluster.workers[0].address}{link.LINK_PATH}"
    async with aiohttp.request("GET", url, headers=headers) as response:
        assert response.status == 400
    assert "Traceback" not in cluster.workers[0].read_log()


async def test_stalled_reader_holds_no_pin_and_loses_no_token(api, server):
    stream = await api.open_stream(server, prompt="slow", max_tokens=300_000)
    for worker in api.cluster.workers:
        await api.wait_for_metric("weightcast_worker_active_requests", 0, worker)
    assert get_token_ids(await stream.read()) == compute_expected_tokens("slow", 300_000)


@pytest.mark.parametrize("event_index", [0, -1])
async def test_caller_resumes_from_any_event(api, server, event_index):
    body = {"prompt": "r", "max_tokens": 5000, "seed": None}
    events = await (await api.open_stream(api.cluster.gateways[1], **body)).read()
    prefix = get_token_ids(events[: event_index % len(events) + 1])
    resume = {"resume_token": events[event_index]["resume_token"], "token_ids": prefix}
    status, response = await api.complete(server, **body, resume=resume)
    assert (status, response["first_token_index"]) == (200, len(prefix))
    (seed,) = {event["seed"] for event in [*events, response]}
    assert prefix + get_token_ids([response]) == compute_expected_tokens("r", 5000, seed)


async def test_each_request_without_a_seed_gets_its_own(openai_client):
    completions = [await openai_client.completions.create(model="m", prompt="a") for _ in range(4)]
    assert len({completion.seed for completion in completions}) == 4
    for completion in completions:
        assert completion.choices[0].token_ids == compute_expected_tokens("a", 16, completion.seed)


IMAGE_PART = {"type": "image_url", "image_url": {"url": "data:,"}}
UNAPPLIED_INPUTS = [
    ("completions", {"weight_version": 0}, {}, "weight_version"),
    ("completions", {"stop": "0"}, {}, "stop"),
    ("completions", {"temprature": 0}, {}, "temprature"),
    ("completions", {"temperature": "hot"}, {}, "temperature"),
    ("completions", {"logprobs": 21}, {}, "logprobs=21"),
    ("completions", {"prompt_logprobs": 0}, {}, "prompt_logprobs"),
    ("completions", {"n": 32, "max_tokens": 1 << 20}, {}, "n=32"),
    ("tokenize", {"return_token_strs": True}, {}, "return_token_strs"),
    ("completions", {"stream_options": {"usage": True}}, {}, "stream_options.usage"),
    ("completions?weight_version=1", {}, {}, "?weight_version"),
    ("completions", {}, {"X-Weightcast-Version": "1"}, "x-weightcast-version"),
    ("completions", {}, [("X-Weightcast-Session", id_) for id_ in "ab"], "repeated"),
    ("chat/completions", {"tool_choice": {"function": {"name": "f"}}}, {}, "tool_choice"),
    ("chat/completions", {"messages": [MESSAGES[0] | {"prefix": True}]}, {}, "messages[0].prefix"),
    ("chat/completions", {"messages": [{"role": "user", "content": [IMAGE_PART]}]}, {}, "image"),
]


async def test_input_that_is_not_applied_is_refused_by_name(api, server):
    for route, fields, headers, name in UNAPPLIED_INPUTS:
        body = ({"messages": MESSAGES} if "chat" in route else {"prompt": "a"}) | fields
        status, response = await api.call(
            "POST", f"/v1/{route}", server, json=body, headers=headers
        )
        assert status == 400, name
        assert name in response["error"]["message"]


async def test_neutral_fields_and_sampling_options_are_accepted(api):
    fields = {"user": "u", "n": 1, "stop": [], "echo": False, "logit_bias": {}, "suffix": None}
    fields |= {"temperature": 0.7, "top_p": 0.9, "top_k": -1, "logprobs": 1}
    _, response = await api.complete(prompt="a", **fields)
    assert get_token_ids([response]) == compute_expected_tokens("a", 16)
    assert response["choices"][0]["logprobs"]["token_logprobs"] == [0.0] * 16


@pytest.mark.parametrize(
    ("options", "name"),
    [
        ({"json": {"weights_version": 3}}, "weights_version"),
        ({"params": {"weight_version": 3}}, "weight_version"),
        ({"headers": {"X-Weightcast-Min-Version": "3"}}, "min-version"),
        ({"data": b"3"}, "JSON object"),
        ({"json": {"lifetime_seconds": 0}}, "lifetime_seconds"),
        ({"json": {"lifetime_seconds": 1e300}}, "exceeds max_pin_seconds=900"),
    ],
)
async def test_session_is_not_created_on_another_version_than_requested(api, options, name):
    status, response = await api.call("POST", "/v1/sessions", **options)
    assert status == 400
    assert name in response["error"]["message"]


async def test_session_ends_after_the_lifetime_that_it_asked_for(api):
    _, session = await api.call("POST", "/v1/sessions", json={"lifetime_seconds": 0.5})
    assert session["expires_in_seconds"] <= 0.5

    async def is_expired():
        return (await api.complete(session_id=session["session_id"], prompt="a"))[0] == 410

    await wait_until_async(is_expired)


async def test_every_outcome_has_a_series_before_it_occurs(api, server):
    async with api.session.get(api.get_url("/metrics", server)) as response:
        text = await response.text()
    for outcome in ("pin_timeout", "worker_lost", "lease_expired"):
        assert f'requests_total{{outcome="{outcome}"}} 0' in text


async def test_session_works_on_any_gateway_until_deleted(api, cluster):
    _, session = await api.call("POST", "/v1/sessions")
    session_id, other_gateway = session["session_id"], cluster.gateways[1]
    status, response = await api.complete(other_gateway, session_id, prompt="a")
    assert (status, response["weight_version"], session["weight_version"]) == (200, 1, 1)
    assert (await api.call("DELETE", f"/v1/sessions/{session_id}"))[0] == 200
    for expired_id in (session_id, "0" * 32, "unknown", ""):
        status, response = await api.complete(other_gateway, expired_id, prompt="a")
        assert (status, response["error"]["code"]) == (410, "session_expired")


async def test_openai_client_completions(openai_client):
    model = (await openai_client.models.list()).data[0].id
    assert (await openai_client.models.retrieve(model)).id == model
    completion = await openai_client.completions.create(
        model=model, prompt="a", max_tokens=9, seed=3
    )
    assert completion.weight_version == 1
    assert completion.choices[0].token_ids == compute_expected_tokens("a", 9, seed=3)
    stream = await openai_client.completions.create(
        model=model, prompt="a", max_tokens=9, seed=3, stream=True
    )
    assert "".join([chunk.choices[0].text async for chunk in stream]) == completion.choices[0].text


async def test_openai_client_chat(openai_client):
    arguments = {"model": "m", "messages": MESSAGES, "max_completion_tokens": 50, "seed": 1}
    completion = await openai_client.chat.completions.create(**arguments)
    assert len(completion.choices[0].token_ids) == completion.usage.completion_tokens == 50
    stream = await openai_client.chat.completions.create(
        **arguments, stream=True, stream_options={"include_usage": True}
    )
    *chunks, usage_chunk = [chunk async for chunk in stream]
    assert (chunks[0].choices[0].delta.role, usage_chunk.usage) == ("assistant", completion.usage)
    text = "".join(chunk.choices[0].delta.content for chunk in chunks)
    assert text == completion.choices[0].message.content != ""
    async with openai_client.chat.completions.stream(**arguments) as helper:
        (choice,) = (await helper.until_done()).current_completion_snapshot.choices
    assert (choice.token_ids, choice.message.token_ids) == ([], completion.choices[0].token_ids)
    await openai_client.chat.completions.create(model="m", messages=[*MESSAGES, choice.message])


async def test_openai_client_raises_on_an_abort_without_a_retry(api, openai_client):
    session = await openai_client.post("/sessions", cast_to=object)
    headers = {"X-Weightcast-Session": session["session_id"]}
    client = openai_client.with_options(default_headers=headers)
    assert (await client.completions.create(model="m", prompt=[5, 0, 5])).weight_version == 1
    await openai_client.delete(f"/sessions/{session['session_id']}", cast_to=object)
    request_count = await api.read_metric("weightcast_gateway_requests_total")
    with pytest.raises(openai.APIStatusError) as raised:
        await client.completions.create(model="m", prompt="a")
    assert (raised.value.status_code, raised.value.code) == (410, "session_expired")
    assert await api.read_metric("weightcast_gateway_requests_total") == request_count + 1


async def test_python_client(cluster):
    async with weightcast.Client() as client:
        completion = await client.generate("a", max_tokens=20, seed=2)
        assert completion.token_ids == compute_expected_tokens("a", 20, seed=2)
        async with client.open_session() as session:
            batches = [b async for b in client.stream("a", max_tokens=20, seed=2, session=session)]
        assert [token for batch in batches for token in batch.token_ids] == completion.token_ids
        with pytest.raises(weightcast.RequestAbortedError, match="deleted or expired"):
            await client.generate("a", session=session)
        with pytest.raises(weightcast.InvalidRequestError, match="max_tokens"):
            await client.generate("a", max_tokens=0)


@pytest.mark.parametrize("secret_name", ["fleet_token", "api_key"])
async def test_python_client_names_a_wrong_secret(cluster, secret_name):
    async with weightcast.Client(**{secret_name: "w" * 16}, admission_timeout_seconds=3) as client:
        with pytest.raises(weightcast.RequestRefusedError, match=r"(?i)fleet.token"):
            await client.generate("a")


async def test_every_kind_of_response_passes_the_audit(api, cluster, tmp_path):
    body = {"prompt": "audit", "max_tokens": 2000, "temperature": 0.7, "seed": None}
    events = await (await api.open_stream(**body)).read()
    resume = {"resume_token": events[0]["resume_token"], "token_ids": get_token_ids(events[:1])}
    _, resumed = await api.complete(**body, resume=resume)
    records = [
        {"request": body, "response": assemble_stream(events)},
        {"request": body | {"resume": resume}, "response": resumed},
    ]
    async with weightcast.Client() as client:
        records += [(await client.generate(p)).audit_record for p in ("a", [1, 2], MESSAGES)]
    path = tmp_path / "records.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    result = cluster.run_command("audit", path)
    assert result.returncode == 0, result.stdout + result.stderr
    resumed["choices"][0]["token_ids"][-1] ^= 1
    path.write_text(json.dumps(records[1]))
    assert cluster.run_command("audit", path).returncode == 1


async def test_group_has_one_worker_and_consecutive_seeds(api, server):
    _, response = await api.complete(server, prompt="é", n=4, seed=7, return_token_ids=True)
    assert response["system_fingerprint"] == f"default:1:{response['weight_digest']}"
    assert response["weight_model"] == "default"
    assert response["worker_id"] in [worker.address for worker in api.cluster.workers]
    assert response["usage"] == {"prompt_tokens": 2, "completion_tokens": 64, "total_tokens": 66}
    assert [
        [choice[name] for name in ("index", "token_ids", "prompt_token_ids", "worker_id")]
        for choice in response["choices"]
    ] == [
        [index, compute_expected_tokens("é", 16, 7 + index), [195, 169], response["worker_id"]]
        for index in range(4)
    ]
    _, tokenization = await api.call("POST", "/tokenize", server, json={"prompt": "é"})
    assert [tokenization[n] for n in ("tokens", "count", "weight_version")] == [[195, 169], 2, 1]


async def test_streaming_helper_gets_every_token_of_a_group(openai_client):
    arguments = {"model": "m", "messages": MESSAGES, "n": 3, "seed": 1, "max_tokens": 600}
    arguments |= {"logprobs": True, "top_logprobs": 2, "extra_body": {"return_token_ids": True}}
    expected = await openai_client.chat.completions.create(**arguments)
    async with openai_client.chat.completions.stream(**arguments) as helper:
        actual = (await helper.until_done()).current_completion_snapshot
    assert actual.prompt_token_ids == expected.prompt_token_ids
    assert actual.system_fingerprint == expected.system_fingerprint
    assert [(choice.message.token_ids, choice.logprobs.content) for choice in actual.choices] == [
        (choice.token_ids, choice.logprobs.content) for choice in expected.choices
    ]


async def test_session_and_long_prefix_stay_on_one_worker_through_any_gateway(api):
    _, session = await api.call("POST", "/v1/sessions")
    for session_id, prefix in [(session["session_id"], ""), (None, "a" * 3000)]:
        responses = [
            (await api.complete(gateway, session_id, prompt=prefix + "b" * 20 * turn))[1]
            for turn in range(20)
            for gateway in api.cluster.gateways
        ]
        assert (
            len({response["worker_id"] for response in responses}) == 1 < len(api.cluster.workers)
        )


async def test_python_client_generates_a_group_and_tokenizes(cluster):
    async with weightcast.Client() as client:
        completions = await client.generate_group("a", 3, max_tokens=5)
        assert await client.tokenize("a") == [97]
        with pytest.raises(weightcast.InvalidRequestError, match="generate_group"):
            await client.generate("a", n=2)
    assert [(item.index, item.token_ids) for item in completions] == [
        (index, compute_expected_tokens("a", 5, completions[0].seed + index)) for index in range(3)
    ]
