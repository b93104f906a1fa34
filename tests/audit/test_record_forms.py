"""Each form in which a client can record an output, whole and with one change."""

import copy
import json

import numpy as np
import openai
import pytest

import weightcast
from tests.audit.test_audit import post, write_records
from tests.support.cluster import wait_until
from weightcast.api.responses import assemble_stream
from weightcast.audit.auditor import audit_file
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

TOKEN_COUNT = 1600
COMPLETION = {"prompt": "a", "max_tokens": TOKEN_COUNT, "seed": 1, "return_token_ids": True}
CHAT = {"messages": [{"role": "user", "content": "a"}], "max_tokens": TOKEN_COUNT, "seed": 1}
STREAM = {"stream": True, "stream_options": {"include_usage": True}}


@pytest.fixture(scope="module")
def cluster():
    spec = ClusterSpec(origin_count=1, agent_count=1, worker_arguments=("--step-read-bytes=64",))
    with LocalCluster(spec) as cluster:
        config = cluster.config
        with weightcast.Publisher(config.origins, publish_token=config.publish_token) as publisher:
            publisher.publish({"weight": np.arange(4096)})
        cluster.wait_until_serving()
        yield cluster


def create_record(cluster, request):
    path = "/v1/chat/completions" if "messages" in request else "/v1/completions"
    return {"request": request, "response": post(cluster, request, path)}


def create_divided_record(cluster, request):
    """A busy worker can send all tokens at once, but the tests remove and change single events."""

    def try_request():
        events = (record := create_record(cluster, request))["response"]
        counts = [len(choice["token_ids"]) for event in events for choice in event["choices"]]
        return len(counts) >= 3 and counts[0] < TOKEN_COUNT // 4 and record

    return wait_until(try_request)


def create_resume(event):
    (choice,) = event["choices"]
    return {"resume_token": event["resume_token"], "token_ids": choice["token_ids"]}


def change_field(record, value, *path):
    record = copy.deepcopy(record)
    parent = record["response"]
    for key in path[:-1]:
        parent = parent[key]
    parent[path[-1]] = value
    return record


async def test_changed_records_do_not_pass(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("weightcast.audit.report.MAX_REPORTED_FINDING_COUNT", 100)
    stream = create_divided_record(cluster, COMPLETION | STREAM)
    events = stream["response"]
    resumed = create_divided_record(
        cluster, COMPLETION | STREAM | {"resume": create_resume(events[0])}
    )
    chat = create_record(cluster, CHAT | STREAM)
    plain = create_record(cluster, COMPLETION | {"max_tokens": 4})
    group = create_record(cluster, COMPLETION | {"max_tokens": 4, "n": 3})
    choices, usage = group["response"]["choices"], plain["response"]["usage"]
    group_stream = create_record(cluster, group["request"] | {"stream": True})
    other_events = [event for event in group_stream["response"] if event["choices"][0]["index"]]
    changed_delta = chat["response"][1]["choices"][0]["delta"] | {"token_ids": [1]}
    longer_prompt = usage | {"prompt_tokens": 2, "total_tokens": 6}
    cases = [
        (stream | {"response": events[1:]}, "lacks the tokens"),
        (stream | {"response": assemble_stream(events[1:])}, "lacks the tokens"),
        (resumed | {"response": resumed["response"][1:]}, "lacks the tokens"),
        (plain | {"request": COMPLETION, "response": events[1]}, "lacks the tokens"),
        (change_field(stream, "default:2:00", 1, "system_fingerprint"), "system_fingerprint"),
        (change_field(stream, {"engine": "other"}, 1, "engine_parameters"), "engine_parameters"),
        (change_field(stream, "stop", 0, "choices", 0, "finish_reason"), "follows finish_reason"),
        (change_field(stream, [9], 1, "choices", 0, "prompt_token_ids"), "prompt_token_ids"),
        (change_field(stream, 1, -1, "usage", "completion_tokens"), "completion_tokens"),
        (change_field(chat, changed_delta, 1, "choices", 0, "delta"), "token_ids"),
        (change_field(plain, longer_prompt, "usage"), "prompt_tokens=2"),
        (change_field(plain, 9, "usage", "total_tokens"), "total_tokens=9"),
        (change_field(group, choices[:1], "choices"), "completion_tokens=12"),
        (change_field(group, choices[:2], "choices"), "missing_indexes=[2]"),
        (group_stream | {"response": other_events}, "missing_indexes=[0]"),
        (plain | {"request": plain["request"] | {"weight_version": 2}}, "has weight_version=2"),
        (plain | {"request": plain["request"] | {"min_weight_version": 2}}, "min_weight_version"),
    ]
    path = write_records(tmp_path, [record for record, _ in cases])

    report = await audit_file(path, cluster.config)

    assert (report.verified_count, report.invalid_count, report.exit_status) == (0, 2, 1)
    for finding, (_, expected_text) in zip(report.findings, cases, strict=True):
        assert expected_text in finding.message, finding


async def test_correct_records_of_every_client_are_verified(cluster, tmp_path):
    config = cluster.config
    request = CHAT | {"model": "weightcast", "max_tokens": 8, "n": 2}
    with openai.OpenAI(base_url=f"{cluster.gateway_url}/v1", api_key=config.api_key) as client:
        with (
            client.chat.completions.stream(**request, stream_options={"include_usage": True}) as s,
            pytest.raises(openai.LengthFinishReasonError) as error,
        ):
            s.get_final_completion()
        chunks = list(client.chat.completions.create(**request, **STREAM))
    responses = [
        error.value.completion.model_dump(),
        [chunk.model_dump() for chunk in chunks],
        [chunk.model_dump(exclude_none=True) for chunk in chunks],
    ]
    records = [{"request": request | STREAM, "response": response} for response in responses]

    group_request = COMPLETION | STREAM | {"n": 2}
    events = post(cluster, group_request)[:2]
    resume = [create_resume(events[1]) | {"index": 1}]
    events += post(cluster, group_request | {"resume": resume})
    records += [
        {"request": group_request, "response": events[1:2] + events[:1] + events[2:]},
        {"request": group_request, "response": assemble_stream(events)},
    ]
    async with weightcast.Client(
        config.origins, fleet_token=config.fleet_token, api_key=config.api_key
    ) as client:
        batches = [batch async for batch in client.stream("a", max_tokens=TOKEN_COUNT)]
        samples = await client.generate_group("a", 2)
    records += [json.loads(json.dumps(item.audit_record)) for item in batches + samples]

    report = await audit_file(write_records(tmp_path, records), config)

    assert [finding for finding in report.findings if finding.outcome != "skipped"] == []
    assert report.verified_count == 8 + sum(bool(batch.token_ids) for batch in batches) + 2
