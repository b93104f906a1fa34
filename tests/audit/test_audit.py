"""The audit, against a real cluster and records that a real gateway answered."""

import copy
import gzip
import hashlib
import json
import signal
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import weightcast
from tests.support.cluster import wait_until
from weightcast.audit.auditor import audit_file
from weightcast.audit.report import AuditReport, Outcome
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.format.manifest import MIN_CHUNK_SIZE

FIXTURE_PATH = Path(__file__).parent / "fixtures" / "records-format-1.jsonl"
STEP_READ_BYTES = 65536
ABORT = {"error": {"code": "worker_lost", "message": ""}}
Record = dict[str, Any]


def create_weights(version: int) -> bytes:
    return hashlib.shake_256(bytes([version])).digest(8 * MIN_CHUNK_SIZE)


def compute_tokens(weights_per_step: list[bytes], request: Record) -> list[int]:
    """The stand-in engine's specification, with a choice of weights at each step."""
    context = hashlib.sha256(request["seed"].to_bytes(8, "little") + request["prompt"].encode())
    token_ids = []
    for weights in weights_per_step:
        offset = int.from_bytes(context.digest()[:8], "little") % len(weights)
        window = (weights[offset:] + weights[:STEP_READ_BYTES])[:STEP_READ_BYTES]
        token = hashlib.sha256(context.digest() + window).digest()[:4]
        token_ids.append(int.from_bytes(token, "little"))
        context = hashlib.sha256(context.digest() + token)
    return token_ids


def post(cluster: LocalCluster, body: Record, path: str = "/v1/completions") -> Any:
    headers = {"Authorization": f"Bearer {cluster.config.api_key}"}
    request = urllib.request.Request(cluster.gateway_url + path, json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request, timeout=60) as response:
        if not body.get("stream"):
            return json.load(response)
        return [json.loads(line[6:]) for line in response if line.startswith(b"data: {")]


class RecordedCluster:
    """Versions 1 and 2, with one plain and one streamed record of each."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.records: dict[int, Record] = {}
        self.streams: dict[int, Record] = {}
        config = cluster.config
        with weightcast.Publisher(config.origins, publish_token=config.publish_token) as publisher:
            for version in (1, 2):
                publisher.publish({"weight": np.frombuffer(create_weights(version), np.uint8)})
                cluster.wait_until_serving()
                self._record_version(version)

    def _record_version(self, version: int) -> None:
        request = {"prompt": "h\u00e9llo\u2028", "max_tokens": 40, "seed": 7}
        wait_until(lambda: post(self.cluster, request)["weight_version"] == version)
        self.records[version] = {"request": request, "response": post(self.cluster, request)}
        request = request | {"stream": True}
        self.streams[version] = {"request": request, "response": post(self.cluster, request)}

    def copy_record(self, version: int) -> Record:
        return copy.deepcopy(self.records[version])

    def run_audit(self, path: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-m", "weightcast", "audit", str(path), *arguments]
        environment = self.cluster.environment
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


@pytest.fixture(scope="module")
def recorded() -> Iterator[RecordedCluster]:
    with LocalCluster(ClusterSpec(agent_count=1)) as cluster:
        yield RecordedCluster(cluster)


def write_records(directory: Path, records: list[Record]) -> Path:
    path = directory / "records.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


async def audit_records(
    recorded: RecordedCluster, directory: Path, records: list[Record], **options: Any
) -> AuditReport:
    return await audit_file(write_records(directory, records), recorded.cluster.config, **options)


def replace_tokens(record: Record, token_ids: list[int]) -> Record:
    record["response"]["choices"][0] |= {"token_ids": token_ids, "text": None}
    return record


async def test_every_form_of_true_record_is_verified(recorded, tmp_path):
    chat_request = {"messages": [{"role": "user", "content": "hi"}], "max_tokens": 5}
    chat_response = post(recorded.cluster, chat_request, "/v1/chat/completions")
    first_event = recorded.streams[2]["response"][0]
    resume = {
        "resume_token": first_event["resume_token"],
        "token_ids": first_event["choices"][0]["token_ids"],
    }
    resumed_request = recorded.records[2]["request"] | {"resume": resume}
    records = [
        recorded.records[2],
        recorded.records[1],
        recorded.streams[1],
        {"request": chat_request, "response": chat_response},
        {"request": resumed_request, "response": post(recorded.cluster, resumed_request)},
        {"request": recorded.streams[2]["request"], "response": [first_event]},
        {name: json.dumps(body) for name, body in recorded.records[1].items()},
        {"request": recorded.streams[2]["request"], "response": [first_event, ABORT]},
    ]
    progress = []

    report = await audit_records(
        recorded, tmp_path, records, process_count=2, on_progress=lambda *at: progress.append(at)
    )

    assert report.findings == []
    assert (report.verified_count, report.skipped_count, report.version_count) == (8, 0, 2)
    assert report.exit_status == 0
    assert progress[-1][0] == progress[-1][1]


def test_output_that_mixes_versions_exits_with_status_1(recorded, tmp_path):
    record = recorded.copy_record(1)
    unmixed = compute_tokens([create_weights(1)] * 40, record["request"])
    assert unmixed == record["response"]["choices"][0]["token_ids"]
    mixed = compute_tokens([create_weights(1)] * 39 + [create_weights(2)], record["request"])
    path = write_records(tmp_path, [recorded.records[2], replace_tokens(record, mixed)])

    result = recorded.run_audit(path)

    assert result.returncode == 1
    assert f"{path}:2: mismatched (version 1): token_index=39 is {mixed[39]}" in result.stderr
    assert result.stdout.startswith("1 verified")


async def test_output_computed_with_one_stale_chunk_is_a_mismatch(recorded, tmp_path):
    weights = bytearray(create_weights(2))
    stale_range = slice(3 * MIN_CHUNK_SIZE, 4 * MIN_CHUNK_SIZE)
    weights[stale_range] = create_weights(1)[stale_range]
    record = recorded.copy_record(2)
    token_ids = compute_tokens([bytes(weights)] * 40, record["request"])

    report = await audit_records(recorded, tmp_path, [replace_tokens(record, token_ids)])

    assert (report.mismatched_count, report.exit_status) == (1, 1)


async def test_false_claims_are_mismatches(recorded, tmp_path, monkeypatch):
    monkeypatch.setattr("weightcast.audit.report.MAX_REPORTED_FINDING_COUNT", 100)

    def change_response(**fields: Any) -> Record:
        record = recorded.copy_record(1)
        record["response"] |= fields
        return record

    choice = recorded.records[1]["response"]["choices"][0]
    token_ids = choice["token_ids"]
    resumed = change_response(first_token_index=1, choices=[choice | {"token_ids": token_ids[1:]}])
    resumed["request"]["resume"] = {"resume_token": "", "token_ids": [token_ids[0] ^ 1]}
    mixed_events = recorded.streams[1]["response"][:1] + recorded.streams[2]["response"][-1:]
    digest = recorded.records[2]["response"]["weight_digest"]
    event = recorded.streams[1]["response"][0]
    wrong_event = event | {"choices": [choice | {"token_ids": [1, 2], "finish_reason": None}]}
    prefix = choice | {"token_ids": token_ids[:2], "finish_reason": None}
    suffix = choice | {"token_ids": token_ids[38:], "text": choice["text"][:18]}
    streamed_request = {"request": recorded.streams[1]["request"]}
    resumed_elsewhere = recorded.copy_record(1)
    resumed_elsewhere["request"]["resume"] = resumed["request"]["resume"]

    def change_events(*events: Record) -> Record:
        return recorded.streams[1] | {"response": list(events)}

    def change_choice(**fields: Any) -> Record:
        return change_response(choices=[choice | fields])

    cases = [
        (change_events(wrong_event, ABORT), "token_index=0"),
        (change_events(wrong_event | ABORT), "token_index=0"),
        (change_response(choices=[prefix]), "text"),
        (change_response(choices=[prefix | {"text": ""}]), "text"),
        (change_response(choices=[suffix], first_token_index=38) | streamed_request, "text"),
        (change_response(choices=[choice | {"token_ids": []}], first_token_index=40), "text"),
        (change_choice(text=None, delta={"content": "other"}), "text"),
        (change_choice(logprobs={"token_logprobs": [0.0]}), "1 logprobs for 40 tokens"),
        (change_choice(logprobs={"token_logprobs": [-1.0] * 40}), "logprob"),
        (change_choice(logprobs={"tokens": ["token_id:1"] * 40}), "differ from `token_ids`"),
        (change_response(seed=8), "seed=8, expected 7"),
        (resumed_elsewhere, "token_index=0"),
        (change_response(weight_version=2, weight_digest=digest), "token_index=0"),
        (change_response(weight_digest=digest), "weight_digest="),
        (change_response(weight_version=3), "never published"),
        (change_response(weight_version=0), "never published"),
        (replace_tokens(recorded.copy_record(1), token_ids[:-1]), "token_count=39, expected 40"),
        (replace_tokens(recorded.copy_record(1), [*token_ids, 1]), "token_count=41, expected 40"),
        (replace_tokens(recorded.copy_record(1), []), "token_count=0, expected 40"),
        (change_response(choices=[choice | {"text": "other"}]), "text"),
        (change_response(choices=[choice | {"finish_reason": "stop"}]), "finish_reason"),
        (resumed, "token_index=0"),
        ({"request": recorded.streams[1]["request"], "response": mixed_events}, "not one output"),
    ]

    report = await audit_records(recorded, tmp_path, [record for record, _ in cases])

    assert report.mismatched_count == len(cases)
    for finding, (_, expected_text) in zip(report.findings, cases, strict=True):
        assert expected_text in finding.message


async def test_malformed_lines_are_reported_and_the_rest_are_audited(recorded, tmp_path):
    line = json.dumps(recorded.records[1]).encode()
    lines = [
        b"{}",
        line.replace(b'"logprobs": null', b'"logprobs": {"top_logprobs": [{"a": -1}]}'),
        line.replace(b'"standin"', b'"unknown"'),
        line.replace(b"65536", b'"many"'),
        line.replace(b"weight_version", b"version"),
        line.replace(b"llo", b"\xff"),
        b'{"request": {"prompt": ""}, "response": [{}]}',
        b'{"request": {"a": ' + b"[" * 100_000,
        line,
        line[:100],
    ]
    path = tmp_path / "records.jsonl"
    path.write_bytes(b"\n".join(lines))

    report = await audit_file(path, recorded.cluster.config)

    assert (report.verified_count, report.exit_status) == (1, 2)
    assert [finding.line_number for finding in report.findings] == [*range(1, 9), 10]
    assert {finding.outcome for finding in report.findings} == {Outcome.INVALID}


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("file_name", ["records.jsonl", "records.jsonl.gz"])
async def test_encodings_blank_lines_and_crlf_are_accepted(recorded, tmp_path, encoding, file_name):
    line = json.dumps(recorded.records[1] | {"reward": float("nan")}, ensure_ascii=False)
    content = f"{line}\r\n\r\n  {line}".encode(encoding)
    path = tmp_path / file_name
    path.write_bytes(gzip.compress(content) if path.suffix == ".gz" else content)

    report = await audit_file(path, recorded.cluster.config)

    assert (report.verified_count, report.exit_status) == (2, 0)


async def test_seed_comes_from_the_response_and_is_0_in_format_1(recorded, tmp_path):
    unseeded = {"prompt": "a", "max_tokens": 4}
    seeded_response = post(recorded.cluster, unseeded | {"seed": 5}) | {"seed": 5}
    old_response = post(recorded.cluster, unseeded | {"seed": 0})
    old_response.pop("seed", None)
    old_request = unseeded | {"temperature": 0.7, "logprobs": 1, "stop": "x", "unknown_field": 1}
    records = [
        {"request": unseeded, "response": seeded_response},
        {"request": old_request, "response": old_response},
    ]

    report = await audit_records(recorded, tmp_path, records)

    assert (report.verified_count, report.findings) == (2, [])


@pytest.mark.parametrize(("verified_count", "expected_status"), [(0, 2), (1, 4)])
async def test_records_without_tokens_do_not_pass(
    recorded, tmp_path, verified_count, expected_status
):
    record = recorded.records[1]
    final_event = replace_tokens(recorded.copy_record(1), [])["response"]
    responses = [ABORT, [ABORT], final_event | {"first_token_index": 40}]
    records = [record | {"response": response} for response in responses]

    report = await audit_records(recorded, tmp_path, records + [record] * verified_count)

    assert (report.skipped_count, report.exit_status) == (3, expected_status)
    assert [finding.line_number for finding in report.findings] == [1, 2, 3]


def test_gzip_on_standard_input_is_accepted(recorded):
    command = [sys.executable, "-m", "weightcast", "audit", "-"]
    content = gzip.compress(json.dumps(recorded.records[1]).encode())
    environment = recorded.cluster.environment
    output = subprocess.check_output(command, input=content, env=environment, timeout=120)
    assert output.startswith(b"1 verified")


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_signal_leaves_no_copy_of_the_version(recorded, tmp_path, signal_number):
    record = recorded.copy_record(1)
    record["request"]["max_tokens"] = 20_000  # The audit is still recomputing at the signal.
    path = write_records(tmp_path, [record] * 100)
    (scratch_directory := tmp_path / "scratch").mkdir()
    command = ["env", "--default-signal=HUP", sys.executable, "-m", "weightcast", "audit", path]
    command += ["--process-count=1", f"--scratch-directory={scratch_directory}"]
    with subprocess.Popen(command, env=recorded.cluster.environment) as process:
        try:
            wait_until(lambda: any(scratch_directory.glob("*/*.safetensors")))
        finally:
            process.send_signal(signal_number)

    assert process.returncode in (-signal.SIGKILL, 128 + signal.SIGHUP)
    wait_until(lambda: not any(scratch_directory.iterdir()))


def test_records_of_format_1_stay_verifiable(recorded):
    result = recorded.run_audit(FIXTURE_PATH, "--json")

    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["verified_count"] == 4


@pytest.mark.parametrize(
    ("content", "expected_text"),
    [(None, "No such file or directory"), ("\n", "has no records"), ("[\n{}]", "is a JSON array")],
)
def test_unusable_file_exits_with_status_2(recorded, tmp_path, content, expected_text):
    path = tmp_path / "records.jsonl"
    if content is not None:
        path.write_text(content)

    result = recorded.run_audit(path)

    assert result.returncode == 2
    assert expected_text in result.stderr
    assert result.stderr.count("\n") == 1
