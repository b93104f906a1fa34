"""Records of an external server. Their logprobs come from transformers in bfloat16."""

import json
from types import SimpleNamespace

import pytest
import torch
import transformers

import weightcast
from tests.support.tiny_model import write_tiny_model
from weightcast.audit.auditor import audit_file
from weightcast.audit.logprob_comparison import _find_difference_beyond_rounding
from weightcast.audit.records import InvalidRecordError
from weightcast.audit.scoring import STEP_TOKEN_COUNT, TokenScorer

PROMPT_IDS = [1 + index % 250 for index in range(STEP_TOKEN_COUNT - 50)]
OUTPUT_IDS = list(range(250, 50, -1))


@pytest.fixture
def create_record(start_cluster, tmp_path):
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    with weightcast.Publisher() as publisher:
        for version in (1, 2):
            publisher.publish(write_tiny_model(tmp_path / str(version), version))
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "1")
    logits = model(torch.tensor([PROMPT_IDS + OUTPUT_IDS])).logits[0, len(PROMPT_IDS) - 1 :]
    logprobs = logits.float().log_softmax(-1)[range(len(OUTPUT_IDS)), OUTPUT_IDS].tolist()

    def create_record(version=1, edit_logprobs=list, **fields) -> str:
        choice = {"token_ids": OUTPUT_IDS, "finish_reason": "length"}
        choice |= {"logprobs": {"token_logprobs": edit_logprobs(logprobs)}} | fields
        response = {"weight_version": version, "engine_parameters": {"engine": "external"}}
        request = {"prompt": PROMPT_IDS, "max_tokens": len(OUTPUT_IDS), "logprobs": 0}
        request["stream"] = True  # A record may then be one later event.
        return json.dumps({"request": request, "response": response | {"choices": [choice]}})

    return create_record


async def test_output_within_the_tolerance_is_not_verified_and_exits_with_5(
    create_record, tmp_path
):
    (path := tmp_path / "records.jsonl").write_text(create_record())
    report = await audit_file(path, process_count=1)
    assert (report.exit_status, report.within_tolerance_count) == (5, 1), report
    assert report.verified_count == 0 and "not exact" in report.format_summary()


async def test_wrong_and_incomplete_outputs_are_named(create_record, tmp_path):
    cases = [
        (create_record(version=2), "mismatched", "mean_difference"),
        (create_record(1, lambda values: [x - 0.1 for x in values]), "mismatched", "mean_diff"),
        (create_record(1, lambda values: [*values[:-1], values[-1] - 2]), "mismatched", "[199]"),
        (create_record(prompt_token_ids=[1]), "mismatched", "prompt_token_ids"),
        (create_record(logprobs=None), "invalid", "needs logprobs"),
        (create_record(first_token_index=3), "invalid", "lacks the tokens"),
        (create_record(token_ids=[*OUTPUT_IDS[1:], 999]), "invalid", "vocabulary_size"),
    ]
    (path := tmp_path / "records.jsonl").write_text("\n".join(case[0] for case in cases))
    report = await audit_file(path, process_count=1)
    assert report.exit_status == 1
    for finding, (_, outcome, cause) in zip(report.findings, cases, strict=True):
        assert finding.outcome == outcome and cause in finding.message, finding


async def test_difference_that_rounding_or_a_mask_explains_is_not_a_mismatch(
    create_record, tmp_path
):
    def create_honest_record(version, **fields) -> str:
        record = json.loads(create_record(version, lambda _: logprobs))
        record["request"] |= {"prompt": prompt_ids, **fields}
        return json.dumps(record)

    model = transformers.AutoModelForCausalLM.from_pretrained(
        tmp_path / "1", attn_implementation="eager"
    ).requires_grad_(False)
    for layer in model.model.layers:
        layer.self_attn.q_proj.weight *= 16  # Sharp attention amplifies the rounding.
    model.save_pretrained(directory := write_tiny_model(tmp_path / "3", 1), max_shard_size="30KB")
    with weightcast.Publisher() as publisher:
        publisher.publish(directory)
    prompt_ids = [5, 6, 7, 8] * 231
    logits = model(torch.tensor([prompt_ids + OUTPUT_IDS])).logits[0, len(prompt_ids) - 1 :]
    logprobs = logits.float().log_softmax(-1)[range(len(OUTPUT_IDS)), OUTPUT_IDS].tolist()
    cases = [
        (create_honest_record(3), "invalid", "cannot decide"),
        (create_honest_record(2), "mismatched", "mean_difference"),
        (create_honest_record(2, structured_outputs={"regex": "a"}), "invalid", "not the model's"),
    ]
    (path := tmp_path / "records.jsonl").write_text("\n".join(case[0] for case in cases))
    report = await audit_file(path, process_count=1)
    for finding, (_, outcome, cause) in zip(report.findings, cases, strict=True):
        assert finding.outcome == outcome and cause in finding.message, finding


def test_one_difference_far_beyond_the_largest_rounding_error_is_a_mismatch():
    def find_difference(logprobs):
        claim = SimpleNamespace(token_ids=[1] * 16, logprobs=logprobs, first_token_index=0)
        claim.resumed_token_ids = claim.prompt_logprobs = claim.top_logprobs = []
        return _find_difference_beyond_rounding(claim, [1], scorer, tolerance=0.05)

    scorer = SimpleNamespace(
        compute_logprobs=lambda *_: [{1: -1.0}] * 16,
        compute_rounded_logprobs=lambda *_: [{1: -1.05}] * 16,
    )
    assert find_difference([-1.0] * 15 + [-2.5])
    assert find_difference([-1.3] * 16)
    with pytest.raises(InvalidRecordError, match="cannot decide"):
        find_difference([-1.14] * 16)


async def test_chat_that_the_server_may_have_rendered_otherwise_is_invalid(create_record, tmp_path):
    def create_chat_record(tools, prompt_token_count=None, **fields):
        record = json.loads(create_record(**fields))
        del record["request"]["prompt"]
        messages = [{"role": "user", "content": "a"}]
        record["request"] |= {"messages": messages, "logprobs": True, "tools": tools}
        if prompt_token_count:
            usage = {"prompt_tokens": prompt_token_count, "completion_tokens": len(OUTPUT_IDS)}
            record["response"]["usage"] = usage | {"total_tokens": sum(usage.values())}
        return json.dumps(record)

    template_path = tmp_path / "1/chat_template.jinja"
    template_path.write_text("<tool_call>{{ tools | tojson }}" + template_path.read_text())
    with weightcast.Publisher() as publisher:
        publisher.publish(tmp_path / "1")
    tools = [{"type": "function", "function": {"name": "search"}}]
    cases = [
        (create_chat_record(tools, version=3), "invalid", "return_token_ids"),
        (create_chat_record([], len(PROMPT_IDS)), "invalid", "return_token_ids"),
        (create_chat_record(tools, prompt_token_ids=[1]), "mismatched", "mean_difference"),
        (create_chat_record([]), "mismatched", "mean_difference"),
    ]
    (path := tmp_path / "records.jsonl").write_text("\n".join(case[0] for case in cases))
    report = await audit_file(path, process_count=1)
    for finding, (_, outcome, cause) in zip(report.findings, cases, strict=True):
        assert finding.outcome == outcome and cause in finding.message, finding


def test_longrope_scores_equal_those_of_one_forward_pass(tmp_path):
    path = write_tiny_model(tmp_path, 1) / "config.json"
    rope = {"rope_type": "longrope", "short_factor": [1.0] * 8, "long_factor": [8.0] * 8}
    rope |= {"rope_theta": 1e4, "original_max_position_embeddings": STEP_TOKEN_COUNT}
    path.write_text(json.dumps(json.loads(path.read_text()) | {"rope_parameters": rope}))
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path, dtype=torch.float32)
    scorer = TokenScorer(tmp_path)
    for token_ids in (PROMPT_IDS + OUTPUT_IDS, PROMPT_IDS):
        expected = model(torch.tensor([token_ids])).logits[0].log_softmax(-1)[:, 1].tolist()
        positions = scorer.compute_logprobs(token_ids, [{1}] * len(token_ids))
        assert [position[1] for position in positions] == pytest.approx(expected, abs=1e-3)


def test_scores_of_a_recurrent_model_equal_those_of_one_forward_pass(tmp_path):
    write_tiny_model(tmp_path, 1)  # For its tokenizer.
    vocab_size = transformers.AutoConfig.from_pretrained(tmp_path).vocab_size
    sizes = {"hidden_size": 16, "num_heads": 2, "head_dim": 16, "n_groups": 1, "state_size": 4}
    config = transformers.Mamba2Config(vocab_size=vocab_size, num_hidden_layers=1, **sizes)
    torch.manual_seed(0)
    (model := transformers.Mamba2ForCausalLM(config).eval()).save_pretrained(tmp_path)
    token_ids = PROMPT_IDS + OUTPUT_IDS
    expected = model(torch.tensor([token_ids])).logits[0].log_softmax(-1)[:, 1].tolist()
    positions = TokenScorer(tmp_path).compute_logprobs(token_ids, [{1}] * len(token_ids))
    assert [position[1] for position in positions] == pytest.approx(expected, abs=1e-3)
