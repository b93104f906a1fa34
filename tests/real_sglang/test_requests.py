"""Requests on one SGLang server, which has started on a checkpoint and listens on TCP."""

import copy
import json
import shutil

import pytest
import torch
import transformers

from tests.support.cluster import wait_until_async
from tests.support.external_engine import complete_request, start_request
from tests.support.host import RecordingSink, install_version, wait_for_serving_version
from tests.support.learner import PROMPT, SETTINGS, Learner
from tests.support.sglang_fleet import serve_checkpoint
from tests.support.tiny_model import read_files
from weightcast.engines.interface import GenerationRequest
from weightcast.errors import InvalidRequestError

pytestmark = [pytest.mark.timeout(560), pytest.mark.xdist_group("requests")]

VOCABULARY_SIZE = SETTINGS["vocab_size"]
QUESTION = [{"role": "user", "content": "q"}]
REPLY = [*QUESTION, {"role": "assistant", "content": "r"}]
TEMPLATE = (
    "{{ reasoning_effort }}{% if tools %}<tool_call>{{ tools[0].function.name }}{% endif %}"
    "{% if prints_tools and tools %}{{ tools | tojson }}{% endif %}"
    "{% if prints_calls %}{{ messages[1].tool_calls | tojson }}{% endif %}"
    "{{ enable_thinking }}{{ thinking }}{% for message in messages %}<{{ message.role }}>"
    "{{ message.name or '' }}{{ message.reasoning_content or '' }}{{ message.content }}."
    "{% endfor %}{% if add_generation_prompt %}<assistant>{% endif %}"
)
SCHEMA = {"type": "object", "properties": {"a": {"const": 7}}, "required": ["a"]}
SCHEMA |= {"additionalProperties": False}


@pytest.fixture(scope="module")
def learner(tmp_path_factory):
    learner = Learner(tmp_path_factory.mktemp("model"), transformers.LlamaConfig(**SETTINGS))
    learner.model.float()  # With bfloat16, rounding errors grow with each test's step.
    learner.model.generation_config.update(do_sample=True, top_k=1, repetition_penalty=2.0)
    (learner.directory / "chat_template.jinja").write_text(TEMPLATE)
    return learner


@pytest.fixture(scope="module")
def server_url(learner, tmp_path_factory):
    directory = shutil.copytree(learner.save_step(0), tmp_path_factory.mktemp("start") / "model")
    arguments = ("--dtype=float32", "--constrained-json-disable-any-whitespace")
    with serve_checkpoint(directory, *arguments) as url:
        yield url


@pytest.fixture
async def executor(host, open_executor, learner, server_url):
    await install_version(host, 1, read_files(learner.save_step(0.02)))
    async with open_executor(server_url) as executor:
        await wait_for_serving_version(executor, 1)
        yield executor


def compute_logprobs(learner, prompt_ids, token_ids) -> torch.Tensor:
    """Return a row for each of `token_ids`."""
    logits = learner.model(torch.tensor([[*prompt_ids, *token_ids[:-1]]])).logits[0]
    return logits[len(prompt_ids) - 1 :].float().log_softmax(-1)


def check_output(learner, prompt_ids, sink) -> None:
    logprobs = compute_logprobs(learner, prompt_ids, sink.token_ids)
    expected = logprobs[range(len(logprobs)), sink.token_ids]
    assert (torch.tensor(sink.logprobs) - expected).abs().mean() < 0.003


async def render_chat(executor, learner, **fields) -> str:
    sink = await complete_request(executor, "", 0, needs_prompt_details=True, **fields)
    assert sink.outcome == "length"
    tokenizer = transformers.AutoTokenizer.from_pretrained(learner.directory)
    return tokenizer.decode(sink.prompt_details.token_ids)


async def test_omitted_sampling_fields_are_neutral_and_seeds_apply(executor):
    async def sample_tokens(seed: int, **parameters) -> tuple[int, ...]:
        parameters |= {"ignore_eos": True}
        request = GenerationRequest([1], 8, seed=seed, parameters=parameters)
        executor.start(request, sink := RecordingSink())
        assert await sink.wait_for_outcome() == "length"
        return tuple(sink.token_ids)

    for fields in ({}, {"top_k": 0, "top_p": 0.9}, {"logprobs": 0, "top_logprobs": 2}):
        assert len({await sample_tokens(seed, **fields) for seed in (1, 2, 3, 1)}) == 3, fields


async def test_logprobs_precede_temperature_and_truncation(executor, learner):
    for fields in ({"temperature": 0.3}, {"temperature": 1, "top_k": 2, "top_p": 0.5}):
        sink = await complete_request(executor, PROMPT, 16, ignore_eos=True, **fields)
        check_output(learner, PROMPT, sink)
    for fields in (
        {"logit_bias": {"97": 1}},
        {"min_tokens": 2},
        {"regex": "a+"},
        {"repetition_penalty": 2},
    ):
        with pytest.raises(InvalidRequestError, match=f"with logprobs.*{next(iter(fields))}"):
            start_request(executor, [1], 4, **fields)
        sink = await complete_request(executor, [1], 2, logprobs=False, **fields)
        assert sink.outcome in ("length", "stop")


async def test_top_p_is_a_share_of_what_top_k_and_min_p_leave(executor):
    """Token 97 has 3% of the whole probability, but 55% of that of tokens 97 and 98."""
    fields = {"temperature": 100, "top_p": 0.4, "logit_bias": {"97": 200, "98": 180}}
    for truncation in ({"top_k": 2}, {"min_p": 0.5}):
        for seed in range(8):
            request = GenerationRequest([1], 4, seed=seed, parameters=fields | truncation)
            executor.start(request, sink := RecordingSink())
            assert (await sink.wait_for_outcome(), sink.token_ids) == ("length", [97] * 4)


async def test_repetition_penalty_applies_to_the_prompt(executor):
    """This penalty raises each positive logit of the prompt's tokens above the bias."""
    fields = {"logprobs": False, "repetition_penalty": 1e-5}
    sink = await complete_request(executor, PROMPT, 1, logit_bias={"250": 100}, **fields)
    assert sink.token_ids[0] in PROMPT
    fields |= {"min_tokens": 2, "stop_token_ids": [250], "logit_bias": {"250": 1e9}}
    sink = await complete_request(executor, PROMPT, 8, **fields)
    assert (sink.outcome, sink.token_ids[2:]) == ("stop", [250])


async def test_alternatives_and_prompt_logprobs(executor, learner):
    fields = {"top_logprobs": 3, "prompt_logprobs": 3, "needs_prompt_details": True}
    plain = await complete_request(executor, PROMPT[:9], 12, ignore_eos=True)
    sink = await complete_request(executor, PROMPT[:9], 12, ignore_eos=True, **fields)
    assert (sink.token_ids, sink.text) == (plain.token_ids, plain.text)
    check_output(learner, PROMPT[:9], sink)
    rows = compute_logprobs(learner, PROMPT[:1], [*PROMPT[1:9], *sink.token_ids])
    details = sink.prompt_details
    assert details.logprobs == pytest.approx(rows[range(8), PROMPT[1:9]].tolist(), abs=0.1)
    for row, top in zip(rows, [*details.top_logprobs, *sink.top_logprobs], strict=True):
        assert list(top.values()) == pytest.approx(row[list(top)].tolist(), abs=0.1)
        assert sorted(top.values())[::-1] == pytest.approx(row.topk(3).values.tolist(), abs=0.1)


async def test_invalid_requests_leave_the_server_in_service(executor, learner):
    for fields in ({}, {"prompt_logprobs": 0, "needs_prompt_details": True}):
        for prompt in ([1, 99999], [VOCABULARY_SIZE], [1] * 3000):
            sink = await complete_request(executor, prompt, 2, **fields)
            assert sink.outcome == "invalid_request"
    for fields in ({"stop_token_ids": [99999]}, {"logit_bias": {"99999": 1}}):
        with pytest.raises(InvalidRequestError, match="token_id"):
            start_request(executor, [1], 2, logprobs=False, **fields)
    for name, value in {"allowed_token_ids": [1], "lora_path": "other"}.items():
        with pytest.raises(InvalidRequestError, match=name):
            start_request(executor, [1], 2, **{name: value})
    with pytest.raises(InvalidRequestError, match="stop_regex"):
        start_request(executor, [1], 2, stop_regex="(")
    with pytest.raises(InvalidRequestError, match="only one of"):
        start_request(executor, [1], 4, logprobs=False, regex="a+", ebnf='root ::= "b"')
    for fields in ({"regex": "("}, {"ebnf": "root ::="}, {"json_schema": "{"}):
        sink = await complete_request(executor, [1], 2, logprobs=False, **fields)
        assert sink.outcome == "invalid_request", fields
    fields = {"messages": QUESTION, "chat_template_kwargs": {"messages": 3}}
    assert (await complete_request(executor, "", 2, **fields)).outcome == "invalid_request"
    assert (await complete_request(executor, [1], 3000)).outcome == "invalid_request"
    check_output(learner, PROMPT, await complete_request(executor, PROMPT, 8, ignore_eos=True))


async def test_grammars_constrain_the_output(executor):
    described = {"name": "n", "description": "d", "strict": True, "schema": SCHEMA}
    short_format = {"type": "json_schema", "schema": SCHEMA}
    for fields in (
        {"response_format": {"type": "json_schema", "json_schema": described}},
        {"response_format": short_format},
        {"json_schema": json.dumps(SCHEMA)},
        {"regex": r'\{"a": 7\}'},
        {"ebnf": r'root ::= "{\"a\": 7}"'},
    ):
        sink = await complete_request(executor, [1], 32, logprobs=False, **fields)
        assert (sink.outcome, json.loads(sink.text)) == ("stop", {"a": 7}), fields
    for ignored in ({"json_schema": described}, {"type": "json_object"}):
        with pytest.raises(InvalidRequestError, match=r"response_format\.schema"):
            start_request(executor, [1], 2, logprobs=False, response_format=short_format | ignored)


async def test_stop_strings_and_tokens(executor):
    fields = {"logprobs": False, "regex": "abcdef"}
    whole = await complete_request(executor, [1], 16, **fields)
    for stop_fields, expected_text in (
        ({"stop": "cd"}, "ab"),
        ({"stop": "cd", "include_stop_str_in_output": True}, "abcd"),
        ({"stop": "cd", "skip_special_tokens": False}, "ab"),
    ):
        sink = await complete_request(executor, [1], 16, **fields, **stop_fields)
        assert (sink.outcome, sink.text) == ("stop", expected_text), stop_fields
        assert sink.token_ids == whole.token_ids[:4]
    sink = await complete_request(executor, [1], 16, **fields, stop_token_ids=whole.token_ids[2:3])
    assert (sink.outcome, sink.token_ids) == ("stop", whole.token_ids[:3])


async def test_characters_of_several_tokens_survive_a_resumption(executor, learner):
    tokenizer = transformers.AutoTokenizer.from_pretrained(learner.directory)
    fields = {"temperature": 1, "ignore_eos": True}
    for top_count in (0, 2):
        sink = await complete_request(executor, [1], 64, top_logprobs=top_count, **fields)
        assert sink.text == tokenizer.decode(sink.token_ids, skip_special_tokens=True)
    sink = await complete_request(executor, [1], 16, logprobs=False, regex="é語😀")
    assert sink.text == "é語😀"
    first_ids = tuple(tokenizer.encode("é語"))
    sink = await complete_request(executor, [1], 13, token_ids=first_ids, version=1, **fields)
    assert len(sink.token_ids) == 13 - len(first_ids)
    check_output(learner, [1, *first_ids], sink)


async def test_chat_template_gets_the_requested_conversation(executor, learner):
    parts = [{"role": "developer", "content": [{"type": "text", "text": "q"}]}]
    tools = [{"type": "function", "function": {"name": "search"}}]
    continued = {"messages": REPLY, "continue_final_message": True}
    reasoned_reply = [*QUESTION, REPLY[-1] | {"reasoning_content": "t"}]
    thinking_fields = {"reasoning_effort": "low", "chat_template_kwargs": {"thinking": False}}
    call = {"function": {"arguments": "{}", "name": "f"}, "id": "c"}
    calls = {"messages": [*QUESTION, REPLY[-1] | {"tool_calls": [call]}]}
    for fields, expected_prompt in [
        (
            calls | {"chat_template_kwargs": {"prints_calls": True}},
            '[{"function": {"arguments": {}, "name": "f"}, "id": "c"}]'
            "<user>q.<assistant>r.<assistant>",
        ),
        ({"messages": REPLY}, "<user>q.<assistant>r.<assistant>"),
        ({"messages": REPLY, "add_generation_prompt": False}, "<user>q.<assistant>r."),
        (continued, "<user>q.<assistant>r"),
        (continued | {"add_generation_prompt": False}, "<user>q.<assistant>r"),
        ({"messages": QUESTION, "reasoning_effort": "low"}, "low<user>q.<assistant>"),
        (continued | {"messages": reasoned_reply}, "<user>q.<assistant>tr"),
        ({"messages": [QUESTION[0] | {"name": "n"}]}, "<user>nq.<assistant>"),
        ({"messages": QUESTION} | thinking_fields, "lowFalse<user>q.<assistant>"),
        ({"messages": parts}, "<system>q.<assistant>"),
        ({"messages": QUESTION, "tools": tools}, "<tool_call>search<user>q.<assistant>"),
        (
            {"messages": QUESTION, "tools": tools, "tool_choice": "none"},
            "<tool_call>search<user>q.<assistant>",
        ),
    ]:
        assert await render_chat(executor, learner, **fields) == expected_prompt, fields


async def test_chat_template_gets_tools_unchanged(executor, learner):
    tools = [{"function": {"name": "f"}, "type": "function"}]
    fields = {"messages": QUESTION, "tools": tools, "chat_template_kwargs": {"prints_tools": True}}
    expected_prompt = f"<tool_call>f{json.dumps(tools)}<user>q.<assistant>"
    assert await render_chat(executor, learner, **fields) == expected_prompt


async def test_update_under_load_hands_off_and_leaves_no_stale_prefix(host, executor, learner):
    for version in (2, 3, 4):
        fields = {"ignore_eos": True, "can_hand_off": True}
        sinks = [start_request(executor, PROMPT, 1800, seed=i, **fields)[1] for i in range(4)]
        await wait_until_async(lambda sinks=sinks: all(sink.token_ids for sink in sinks))
        previous_learner = copy.deepcopy(learner)
        await install_version(host, version, read_files(learner.save_step(0.02)))
        await wait_for_serving_version(executor, version)
        for sink in sinks:
            assert sink.outcome in ("version_evicted", "length")
            check_output(previous_learner, PROMPT, sink)
        check_output(learner, PROMPT, await complete_request(executor, PROMPT, 8, ignore_eos=True))
        assert not executor.get_state().engine_error


async def test_request_resumes_before_the_last_token_of_the_context(executor):
    prompt = [1] * (SETTINGS["max_position_embeddings"] - 8)
    fields = {"token_ids": (2,) * 7, "version": 1, "ignore_eos": True}
    sink = await complete_request(executor, prompt, 8, **fields)
    assert (sink.outcome, len(sink.token_ids)) == ("length", 1)
    assert (await complete_request(executor, prompt, 9, **fields)).outcome == "invalid_request"
