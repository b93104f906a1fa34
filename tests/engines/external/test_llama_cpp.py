"""Process mode against a real llama-server, which must be on PATH or named by $LLAMA_SERVER."""

import asyncio
import os
import re
import signal
from pathlib import Path
from unittest import mock

import aiohttp
import pytest

import weightcast
from tests.support.cluster import find_marked_processes, wait_until_async
from tests.support.external_engine import (
    complete_request,
    run_external_executor,
    start_request,
    wait_for_engine_error,
)
from tests.support.host import RecordingSink, install_version, open_host, wait_for_serving_version
from tests.support.http_api import get_token_ids, open_http_api
from tests.support.tiny_gguf import find_llama_server, write_tiny_gguf
from weightcast.engines.external.client import ServerClient
from weightcast.engines.external.servers.llama_cpp import api as llama_cpp
from weightcast.engines.external.servers.llama_cpp import probes as llama_cpp_probes
from weightcast.engines.external.servers.llama_cpp.probes import ServerProbes
from weightcast.engines.interface import GenerationRequest
from weightcast.errors import InvalidRequestError

LLAMA_SERVER = find_llama_server()
ARGUMENTS = "--threads 1 --parallel 2 --ctx-size 8192 --log-disable"
COMMAND = f"{LLAMA_SERVER} -m {{directory}}/model.gguf --alias {{name}} {ARGUMENTS}"
SOCKET_COMMAND = f"{COMMAND} --host {{socket}}"
PROMPT = [1, *(260 + index % 80 for index in range(299))]
VOCABULARY_SIZE = 342

pytestmark = pytest.mark.skipif(LLAMA_SERVER is None, reason="llama-server is not installed")


async def compute_reference(directory: Path, prompt: list[int], token_count: int, **fields):
    """Return the reply of a freshly started server, without weightcast."""
    socket_path = f"/tmp/reference-{os.getpid()}.sock"
    process = await asyncio.create_subprocess_exec(
        LLAMA_SERVER, "-m", directory / "model.gguf", "--host", socket_path, *ARGUMENTS.split()
    )
    body = {"prompt": prompt, "n_predict": token_count, "temperature": 0, "n_probs": 1} | fields
    try:
        async with aiohttp.ClientSession(connector=aiohttp.UnixConnector(socket_path)) as session:

            async def request_completion():
                try:
                    url = "http://localhost/completion"
                    async with session.post(url, json=body | {"return_tokens": True}) as response:
                        return response.status != 503 and await response.json()
                except aiohttp.ClientConnectionError:
                    return None

            return await wait_until_async(request_completion)
    finally:
        process.terminate()
        await process.wait()
        Path(socket_path).unlink(missing_ok=True)


def get_logprobs(reply) -> list[float]:
    return [position["logprob"] for position in reply["completion_probabilities"]]


def force_token_order(token_ids: list[int]) -> dict:
    """Return the fields with which a greedy output is `token_ids`, which must be distinct."""
    biases = {str(token_id): 1000 - 100 * index for index, token_id in enumerate(token_ids)}
    return {"logit_bias": biases, "repetition_penalty": 1000}


async def install_model(host, executor, version: int, directory: Path) -> None:
    await install_version(host, version, {"model.gguf": (directory / "model.gguf").read_bytes()})
    await wait_for_serving_version(executor, version)


@pytest.fixture
def list_servers(tmp_path, monkeypatch):
    monkeypatch.setenv("TEST_MARKER", str(tmp_path))

    seen_pids = set()

    def list_servers() -> list[int]:
        processes = find_marked_processes(f"TEST_MARKER={tmp_path}")
        pids = [pid for pid, command in processes.items() if command[0] == LLAMA_SERVER]
        seen_pids.update(pids)
        return pids

    yield list_servers
    for pid in seen_pids:  # The OpenMP runtime of a killed server leaves this file.
        Path(f"/dev/shm/__KMP_REGISTERED_LIB_{pid}_{os.getuid()}").unlink(missing_ok=True)


@pytest.fixture
async def host(tmp_path):
    async with open_host(tmp_path / "agent") as host:
        yield host


@pytest.fixture
async def executor(tmp_path, host, list_servers):
    options = {"server_type": "llama.cpp", "command": SOCKET_COMMAND}
    async with run_external_executor(tmp_path / "agent", **options) as executor:
        yield executor
    assert not list_servers()


async def test_chat_continues_on_the_token_ids_of_its_first_attempt(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "model", 1))
    messages = [{"role": "user", "content": "q"}]
    whole = await complete_request(executor, "", 12, messages=messages)
    fields = {"messages": messages, "chat_template_kwargs": {"prints_date": True}}
    dated = await complete_request(executor, "", 12, **fields)
    assert dated.prompt_details.token_ids != whole.prompt_details.token_ids
    assert dated.token_ids[4:] != whole.token_ids[4:]
    fields |= {"version": 1, "token_ids": tuple(whole.token_ids[:4])}
    resumed = await complete_request(executor, whole.prompt_details.token_ids, 12, **fields)
    assert resumed.token_ids == whole.token_ids[4:]


async def test_b4_each_version_matches_a_fresh_server(tmp_path, host, executor, list_servers):
    directories = {seed: write_tiny_gguf(tmp_path / str(seed), seed) for seed in (1, 2)}
    expected = {seed: await compute_reference(d, PROMPT, 24) for seed, d in directories.items()}
    assert expected[1]["tokens"] != expected[2]["tokens"]
    for version, seed in enumerate([1, 2, 1], start=1):
        await install_model(host, executor, version, directories[seed])
        sink = await complete_request(executor, PROMPT, 24)
        assert (sink.token_ids, sink.text) == (expected[seed]["tokens"], expected[seed]["content"])
        assert (sink.logprobs, sink.outcome) == (get_logprobs(expected[seed]), "length")
    assert (await complete_request(executor, PROMPT, 24, version=2)).text == expected[2]["content"]
    assert len(list_servers()) == 3
    await host.evict(1, 1.0)
    assert len(list_servers()) == 2  # The slot is refilled only after its server has ended.


async def test_text_chat_stop_strings_and_resumption(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    messages = [{"role": "user", "content": "hello"}]
    whole = await complete_request(executor, "<user>hello<assistant>", 30, add_special_tokens=False)
    chat = await complete_request(executor, "", 30, messages=messages)
    assert chat.token_ids == whole.token_ids and len(whole.token_ids) == 30
    fields = {"version": 1, "token_ids": tuple(whole.token_ids[:11]), "messages": messages}
    assert (await complete_request(executor, "", 30, **fields)).token_ids == whole.token_ids[11:]
    stop = whole.text[14:19]
    stopped = await complete_request(executor, "", 30, messages=messages, stop=stop)
    assert (stopped.outcome, stopped.text) == ("stop", whole.text[: whole.text.index(stop)])
    assert (await complete_request(executor, [99999], 1)).outcome == "invalid_request"


async def test_fields_are_applied_as_on_other_servers_or_refused(tmp_path, host, executor):
    directory = write_tiny_gguf(tmp_path / "1", 1)
    await install_model(host, executor, 1, directory)
    reply = [{"role": "user", "content": "a"}, {"role": "assistant", "content": "b"}]
    for name, value in {
        "response_format": {"type": "json_object"},
        "stop_token_ids": [300],
        "min_tokens": 3,
        "temperature": "0.5",
        "messages": reply,
    }.items():
        with pytest.raises(InvalidRequestError, match=name):
            start_request(executor, PROMPT, 4, **{name: value})
    continued = await complete_request(executor, "", 8, messages=reply, continue_final_message=True)
    plain = await complete_request(executor, "<user>a<assistant>b", 8, add_special_tokens=False)
    assert continued.text == plain.text

    penalized = await complete_request(executor, PROMPT, 24, repetition_penalty=5)
    reference = await compute_reference(directory, PROMPT, 24, repeat_penalty=5, repeat_last_n=-1)
    assert penalized.token_ids == reference["tokens"]
    assert penalized.token_ids != (await complete_request(executor, PROMPT, 24)).token_ids

    sink = await complete_request(executor, PROMPT, 3, ignore_eos=True, logit_bias={"2": 100})
    assert (sink.token_ids, len(sink.logprobs), sink.outcome) == ([2, 2, 2], 3, "length")

    # Before the temperature, this min_p would leave only the most probable token or two.
    fields = {"temperature": 100, "min_p": 0.9, "logit_bias": {str(i): -1e4 for i in range(259)}}
    sink = await complete_request(executor, PROMPT, 16, **fields)
    greedy = await complete_request(executor, PROMPT, 16)
    assert min(sink.logprobs) < min(greedy.logprobs) - 3


async def test_weight_file_that_the_server_does_not_load_is_refused(tmp_path, host, executor):
    content = (write_tiny_gguf(tmp_path / "1", 1) / "model.gguf").read_bytes()
    await install_version(host, 1, {"model.gguf": content, "adapter.gguf": content})
    await wait_for_engine_error(executor, "files adapter.gguf:")


async def test_tokens_that_the_stream_omits_are_recovered(tmp_path, host, executor):
    text = "x\u00e9y\u4e16\u754cz"
    directory = write_tiny_gguf(tmp_path / "1", 1, repeated_text=text)
    await install_model(host, executor, 1, directory)
    expected_token_ids = [3 + value for value in (2 * text).encode()]
    reference = await compute_reference(directory, PROMPT, 22)
    reported = {item["id"]: item["logprob"] for item in reference["completion_probabilities"]}
    assert (reference["tokens"], len(reported)) == (expected_token_ids, 6)
    for fields in ({}, {"grammar": f'root ::= "{text}"+'}):
        sink = await complete_request(executor, PROMPT, 22, top_logprobs=3, **fields)
        assert [(len(top), max(top, key=top.get)) for top in sink.top_logprobs] == [
            (3, token_id) for token_id in expected_token_ids
        ]
        assert (sink.token_ids, sink.text, sink.outcome) == (expected_token_ids, 2 * text, "length")
        for token_id, logprob in zip(sink.token_ids, sink.logprobs, strict=True):
            assert -1 < logprob < 0
            assert logprob == pytest.approx(reported.get(token_id, logprob), abs=0.02)
    with pytest.raises(InvalidRequestError, match="does not support 'prompt_logprobs'"):
        start_request(executor, PROMPT, 1, prompt_logprobs=0)
    for token_count in range(1, 8):  # Some of these end inside a character.
        sink = await complete_request(executor, PROMPT, token_count)
        assert (sink.token_ids, sink.outcome) == (expected_token_ids[:token_count], "length")


async def test_omitted_tokens_do_not_depend_on_a_repeatable_server(
    tmp_path, host, executor, monkeypatch
):
    text = "\u00e9ab.c"
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1, repeated_text=text))
    penalized = await complete_request(executor, PROMPT, 120, stop=".", presence_penalty=0.01)
    assert (penalized.token_ids, penalized.text) == (
        [3 + b for b in "\u00e9ab.".encode()],
        text[:3],
    )
    create_body, positions = llama_cpp._create_body, set()

    def create_unrepeatable_body(*arguments):
        body = create_body(*arguments)
        is_repeated = len(body["prompt"]) in positions
        positions.add(len(body["prompt"]))
        return body | {"logit_bias": {"270": 100} if is_repeated else {}}

    monkeypatch.setattr(llama_cpp, "_create_body", create_unrepeatable_body)
    sink = await complete_request(executor, PROMPT, 12)
    assert (sink.token_ids, sink.outcome) == ([3 + b for b in 2 * text.encode()], "length")
    positions.clear()
    sink = await complete_request(executor, PROMPT, 7)  # The last character is cut.
    assert (sink.token_ids, sink.outcome) == ([3 + b for b in (2 * text).encode()[:7]], "length")


async def test_output_that_is_not_valid_utf_8_finishes(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    continuation_id, lead_id, unknown_id, eos_id = 3 + 0x80, 3 + 0xE4, 0, 2
    for token_id in (continuation_id, lead_id):
        sink = await complete_request(executor, PROMPT, 3, logit_bias={str(token_id): 100})
        assert (sink.token_ids, sink.text, sink.outcome) == ([token_id] * 3, "\ufffd" * 3, "length")
    for token_ids, text, outcome in [
        ([lead_id, 270, 271, 272], "\ufffdklm", "length"),  # The stream also omits 270.
        ([lead_id, unknown_id, 270, 271], "\ufffdkl", "length"),
        ([270, lead_id, eos_id], "k\ufffd", "stop"),
    ]:
        for logprobs in (0, None):
            fields = force_token_order(token_ids) | {"logprobs": logprobs}
            sink = await complete_request(executor, [1], 4, **fields)
            assert (sink.token_ids, sink.text, sink.outcome) == (token_ids, text, outcome)


@pytest.mark.parametrize("batch_token_count", [1, 2, 16])
async def test_eos_inside_a_character_finishes(
    tmp_path, host, executor, monkeypatch, batch_token_count
):
    monkeypatch.setattr(llama_cpp, "BATCH_TOKEN_COUNT", batch_token_count)
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    for token_ids in ([3 + 0xE4, 2], [3 + 0xF0, 3 + 0x9F, 3 + 0x98, 2]):
        sink = await complete_request(executor, PROMPT, 9, **force_token_order(token_ids))
        assert (sink.token_ids, sink.text, sink.outcome) == (token_ids, "\ufffd", "stop")
        assert len(sink.logprobs) == len(token_ids)


async def test_request_with_a_penalty_resumes(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    unpenalized = await complete_request(executor, [1], 40)
    for fields in ({"presence_penalty": 2}, {"frequency_penalty": 2}):
        token_ids = (await complete_request(executor, [1], 40, **fields)).token_ids
        assert token_ids != unpenalized.token_ids
        fields |= {"version": 1, "token_ids": tuple(token_ids[:30])}
        assert (await complete_request(executor, [1], 40, **fields)).token_ids == token_ids[30:]


async def test_presence_and_frequency_penalties_count_only_the_output(tmp_path, host, executor):
    text = "abc"
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1, repeated_text=text))
    text_ids = [3 + value for value in text.encode()]
    for name in ("presence_penalty", "frequency_penalty"):
        fields = {name: 1000}
        token_ids = (await complete_request(executor, text_ids * 2, 20, **fields)).token_ids
        assert token_ids[:3] == text_ids and len(set(token_ids)) == len(token_ids) > 3
        fields |= {"version": 1, "token_ids": tuple(token_ids[:2])}
        resumed = await complete_request(executor, text_ids * 2, 4, **fields)
        assert resumed.token_ids[0] == text_ids[2] and resumed.token_ids[1] not in text_ids
        for other_name, value in {"repetition_penalty": 2, "grammar": "root ::= ."}.items():
            with pytest.raises(InvalidRequestError, match=f"{name}.*{other_name}"):
                start_request(executor, [1], 4, **{name: 1, other_name: value})


async def test_grammar_is_verified_or_refused_without_a_nul_token(tmp_path, host, executor):
    directory = write_tiny_gguf(tmp_path / "1", 1, has_nul_token=False)
    await install_model(host, executor, 1, directory)
    for grammar, outcome in [
        ("root ::= answer", "invalid_request"),
        ('root ::= "yes"', "stop"),
        ('root ::= "yes"?', "invalid_request"),
    ]:
        sink = await complete_request(executor, [1], 8, grammar=grammar)
        assert sink.outcome == outcome, (grammar, sink.message)
        assert outcome == "stop" or "cannot parse" in sink.message


async def test_chat_that_the_server_cannot_render_is_refused(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    call = {"type": "function", "function": {"name": "f", "arguments": '{"city": "Oslo"'}}
    messages = [{"role": "assistant", "tool_calls": [call]}, {"role": "user", "content": "a"}]
    sink = await complete_request(executor, "", 4, messages=messages, tools=[{}])
    assert sink.outcome == "invalid_request"


async def test_grammar_that_the_server_cannot_parse_is_refused(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    for fields, outcome in [
        ({"json_schema": {"type": "string", "pattern": r"^\d{4}$"}}, "invalid_request"),
        ({"json_schema": {"type": "string", "pattern": "^[0-9]{4}$"}}, "stop"),
        ({"grammar": 'answer ::= "yes"'}, "invalid_request"),
        ({"grammar": "root ::= answer"}, "invalid_request"),
        ({"grammar": "root ::= ."}, "stop"),
        ({"grammar": 'root ::= ""'}, "stop"),
    ] * 2:
        assert (await complete_request(executor, [1], 64, **fields)).outcome == outcome, fields


async def test_grammar_that_crashes_the_server_is_not_retried(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    request = GenerationRequest([1], 2000, parameters={"ignore_eos": True})
    executor.start(request, other_sink := RecordingSink())
    await wait_until_async(lambda: other_sink.token_ids)
    schema = {"type": "integer", "minimum": 5, "maximum": 2}
    with mock.patch.object(llama_cpp_probes, "check_grammar_syntax"):  # As for an unknown cause.
        sink = await complete_request(executor, [1], 8, json_schema=schema)
    assert sink.outcome == "generation_failed"
    assert await other_sink.wait_for_outcome() in ("worker_lost", "length")


@pytest.mark.parametrize(
    ("signal_number", "outcome"),
    [(signal.SIGKILL, "worker_lost"), (signal.SIGABRT, "generation_failed")],
)
async def test_request_without_a_token_is_retried_unless_the_server_has_crashed(
    tmp_path, list_servers, host, executor, signal_number, outcome
):
    async def kill_and_sample(*arguments):
        os.kill(list_servers()[0], signal_number)
        return await sample_token(*arguments)

    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    sample_token, fields = ServerProbes._sample_token, {"grammar": 'root ::= "a"'}
    with mock.patch.object(ServerProbes, "_sample_token", kill_and_sample):
        assert (await complete_request(executor, [1], 8, **fields)).outcome == outcome


async def test_token_ids_are_the_sampled_ones_although_others_have_the_same_bytes(
    tmp_path, host, executor
):
    directory = write_tiny_gguf(tmp_path / "1", 1, extra_tokens=[b"\xe2\x82"])
    await install_model(host, executor, 1, directory)
    token_ids = [VOCABULARY_SIZE, 0, 3 + 0xAC, 270]  # 0 is special, and has no bytes.
    sink = await complete_request(executor, [1], 4, **force_token_order(token_ids))
    assert (sink.token_ids, sink.text, sink.outcome) == (token_ids, "\u20ack", "length")
    for index, token_id in enumerate(token_ids):
        fields = {"n_probs": 1000, "grammar": 'root ::= "a"'}
        reference = await compute_reference(directory, [1, *token_ids[:index]], 1, **fields)
        candidates = reference["completion_probabilities"][0]["top_logprobs"]
        (expected,) = (item["logprob"] for item in candidates if item["id"] == token_id)
        assert sink.logprobs[index] == pytest.approx(expected, abs=0.02)


async def test_output_ends_at_the_context_length_despite_context_shift(
    tmp_path, host, list_servers
):
    command = SOCKET_COMMAND.replace("--ctx-size 8192", "--ctx-size 512 --context-shift")
    options = {"server_type": "llama.cpp", "command": command}
    async with run_external_executor(tmp_path / "agent", **options) as executor:
        await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
        for fields in ({}, {"grammar": "root ::= [a-z] root"}):
            sink = await complete_request(executor, PROMPT[:236], 40, **fields)
            assert (len(sink.token_ids), sink.outcome) == (20, "length")
            last = await complete_request(executor, PROMPT[:236] + sink.token_ids[:-1], 1, **fields)
            assert last.logprobs == pytest.approx(sink.logprobs[-1:], abs=0.05)
        for prompt in (PROMPT[:256], []):
            assert (await complete_request(executor, prompt, 1)).outcome == "invalid_request"


async def test_stop_string_may_be_a_special_token_or_end_a_grammar(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    sink = await complete_request(executor, [5], 9, stop="<s>", **force_token_order([270, 1, 271]))
    assert (sink.token_ids, sink.text, sink.outcome) == ([270, 1], "k", "stop")
    with pytest.raises(InvalidRequestError, match="special token '</s>'"):
        start_request(executor, [1], 9, stop="a</s>")
    sink = await complete_request(executor, [1], 99, stop="23", grammar='root ::= "1234" root')
    assert (sink.token_ids, sink.text) == ([3 + value for value in b"123"], "1")
    assert (len(sink.logprobs), sink.outcome) == (3, "stop")


async def test_request_with_a_grammar_counts_as_progress(tmp_path, host, executor, monkeypatch):
    async def post_after_gate(client, path, body, *arguments, **options):
        if "response_fields" in body:  # The completion, not a probe.
            await gate.wait()
        return await post(client, path, body, *arguments, **options)

    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    post, gate = ServerClient.post, asyncio.Event()
    monkeypatch.setattr(ServerClient, "post", post_after_gate)
    monkeypatch.setattr(llama_cpp, "PROGRESS_INTERVAL_SECONDS", 0.01)
    _, sink = start_request(executor, [1], 8, grammar='root ::= "7"')
    (served,) = executor._set.served
    await wait_until_async(lambda: served.withheld_token_count > 1)
    gate.set()
    assert (await sink.wait_for_outcome(), sink.text) == ("stop", "7")


LEARNER_TEMPLATE = """{{ bos_token }}{% if tools %}{{ tools | tojson }}{% endif %}
{% for message in messages %}
    {% generation %}{{ message.role }}:{{ message.content | trim }}{% endgeneration %}
    {% for call in message.tool_calls or [] %}{{ call.function.arguments | tojson }}{% endfor %}
{% endfor %}
{% if add_generation_prompt and enable_thinking is defined %}<think>{% endif %}
end

"""


async def test_chat_prompt_is_that_of_the_learner(tmp_path, host, executor):
    from transformers.utils.chat_template_utils import render_jinja_template

    directory = write_tiny_gguf(tmp_path / "1", 1, chat_template=LEARNER_TEMPLATE)
    await install_model(host, executor, 1, directory)
    function = {"name": "pay", "arguments": {"amount": 1234567.125, "note": "<\u00e9>"}}
    call = {"type": "function", "function": function}
    reply = {"role": "assistant", "content": "b ", "tool_calls": [call]}
    messages = [{"role": "user", "content": "a"}, reply, {"role": "tool", "content": "c"}]
    tools = [{"type": "function", "function": {"name": "pay", "strict": True}}]
    for fields, variables in [
        ({"messages": messages}, {}),
        ({"messages": messages, "tools": tools}, {"enable_thinking": True}),
        ({"messages": messages[:2], "continue_final_message": True}, {}),
    ]:
        (prompt,), _ = render_jinja_template(
            [fields["messages"]],
            chat_template=LEARNER_TEMPLATE,
            add_generation_prompt="continue_final_message" not in fields,
            bos_token="<s>",
            **{name: fields[name] for name in fields.keys() - {"messages"}} | variables,
        )
        options = {"needs_prompt_details": True, "tool_choice": "none"}
        expected = await complete_request(executor, prompt, 0, add_special_tokens=False, **options)
        chat = await complete_request(
            executor, "", 0, chat_template_kwargs=variables, **fields | options
        )
        assert chat.prompt_details == expected.prompt_details is not None, chat.message


async def test_model_without_a_chat_template_refuses_chats(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1, chat_template=""))
    chat = await complete_request(executor, "", 1, messages=[{"role": "user", "content": "a"}])
    assert "has no chat template" in chat.message and not chat.token_ids
    assert (await complete_request(executor, "a", 1)).token_ids


async def test_masks_and_biases_change_no_logprob(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    token_id = 3 + ord("7")
    sinks = [
        await complete_request(executor, [1], 1, **fields)
        for fields in (
            {"logit_bias": {str(token_id): 100}},
            {"logit_bias": {str(token_id): 200}, "repetition_penalty": 2},
            {"logit_bias": {str(token_id): 200}, "presence_penalty": 2},
            {"grammar": 'root ::= "7"'},
            {"json_schema": {"const": 7}},
        )
    ]
    for sink in sinks:
        assert sink.token_ids == [token_id]
        assert sink.logprobs == pytest.approx(sinks[0].logprobs, abs=1e-3) and sink.logprobs[0] < -1


async def test_rare_fields_and_values_are_applied_or_refused(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    prompt = "<assistant>planb<user>c<assistant>"
    greedy = await complete_request(executor, prompt, 8, add_special_tokens=False)
    reply = {"role": "assistant", "content": "b", "reasoning": "plan"}
    messages = [reply, {"role": "user", "content": "c"}]
    for temperature in (0, 1e-40):
        sink = await complete_request(executor, "", 8, messages=messages, temperature=temperature)
        assert sink.token_ids == greedy.token_ids
    with pytest.raises(InvalidRequestError, match="ignore_eos"):
        start_request(executor, [1], 8, grammar='root ::= "a"', ignore_eos=True)
    with pytest.raises(InvalidRequestError, match="logit_bias"):
        start_request(executor, [1], 8, logit_bias={"280": 1e39})


async def test_output_that_is_cut_near_a_character_ends_with_length(tmp_path, host, list_servers):
    command = SOCKET_COMMAND.replace("--parallel 2 --ctx-size 8192", "--parallel 1 --ctx-size 256")
    options = {"server_type": "llama.cpp", "command": command}
    async with run_external_executor(tmp_path / "agent", **options) as executor:
        directory = write_tiny_gguf(tmp_path / "1", 1, repeated_text="a\u20acb")
        await install_model(host, executor, 1, directory)
        sink = await complete_request(executor, [270], 5, grammar='root ::= "\u4e2d\u6587"')
        assert (sink.token_ids, sink.outcome) == (
            [3 + b for b in b"\xe4\xb8\xad\xe6\x96"],
            "length",
        )
        for prompt_length in range(240, 245):  # The context ends at each byte of the text.
            assert (
                await complete_request(executor, [270] * prompt_length, 100)
            ).outcome == "length"


async def test_requests_that_together_exceed_a_shared_context_finish(tmp_path, host, list_servers):
    command = SOCKET_COMMAND.replace("--ctx-size 8192", "--ctx-size 512 --kv-unified")
    options = {"server_type": "llama.cpp", "command": command}
    async with run_external_executor(tmp_path / "agent", **options) as executor:
        await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
        server_ids = list_servers()
        sinks = await asyncio.gather(
            *(complete_request(executor, [1, 260 + index], 450) for index in range(4))
        )
        assert [(sink.outcome, len(sink.token_ids)) for sink in sinks] == [("length", 450)] * 4
        assert list_servers() == server_ids


async def test_killed_server_is_replaced(tmp_path, host, executor, list_servers):
    await install_model(host, executor, 5, write_tiny_gguf(tmp_path / "1", 1))
    expected = await complete_request(executor, PROMPT, 8)
    (pid,) = list_servers()
    os.kill(pid, signal.SIGSTOP)
    _, sink = start_request(executor, PROMPT, 8)
    os.kill(pid, signal.SIGKILL)
    assert await sink.wait_for_outcome() == "worker_lost"
    await wait_until_async(lambda: list_servers() not in ([], [pid]))
    await wait_for_serving_version(executor, 5)
    assert (await complete_request(executor, PROMPT, 8)).logprobs == expected.logprobs


async def test_version_that_the_server_cannot_load_gets_no_request(tmp_path, host, executor):
    await install_version(host, 1, {"model.gguf": b"GGUF" + bytes(100)})
    await wait_until_async(lambda: "exit_status=1" in str(executor.get_refusal()))
    await install_model(host, executor, 2, write_tiny_gguf(tmp_path / "2", 2))


async def test_stream_survives_a_publish_and_a_killed_worker(tmp_path, start_cluster, list_servers):
    command = f"{COMMAND} --host 127.0.0.1 --port {{port}}"
    arguments = ["--engine", "external", "--server-type", "llama.cpp", "--server-command", command]
    cluster = await asyncio.to_thread(start_cluster, origin_count=1, worker_arguments=arguments)
    directories = [write_tiny_gguf(tmp_path / str(seed), seed) for seed in (1, 2)]
    with weightcast.Publisher() as publisher:
        async with open_http_api(cluster) as api:

            async def publish_version(version: int) -> None:
                await asyncio.to_thread(publisher.publish, directories[version - 1])
                for worker in cluster.workers:
                    await api.wait_for_metric("weightcast_worker_serving_version", version, worker)
                await api.wait_for_metric("weightcast_gateway_admitting_workers", 2)

            await publish_version(1)
            old_servers = list_servers()
            stream = await api.open_stream(prompt=PROMPT, max_tokens=3500, temperature=0)
            await stream.read(1)
            for pid in old_servers:
                os.kill(pid, signal.SIGSTOP)
            await publish_version(2)
            (worker,) = await api.find_busy_workers()
            worker.kill()
            await wait_until_async(lambda: len(list_servers()) == 2)  # Its servers end with it.
            for pid in set(old_servers) & set(list_servers()):
                os.kill(pid, signal.SIGCONT)
            events = await stream.read()
    assert stream.has_done_marker and {event["weight_version"] for event in events} == {1}
    token_ids = get_token_ids(events)
    assert len(token_ids) == 3500
    # A resumption recomputes the cache in one batch, so only teacher forcing compares the rest.
    first = await compute_reference(directories[0], PROMPT, 1)
    assert first["tokens"] == token_ids[:1]
    last = await compute_reference(directories[0], PROMPT + token_ids[:-1], 1, n_probs=3)
    assert token_ids[-1] in [c["id"] for c in last["completion_probabilities"][0]["top_logprobs"]]


async def test_token_id_beyond_the_vocabulary_is_refused(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    sink = await complete_request(executor, [1], 1, logit_bias={str(VOCABULARY_SIZE - 1): 100})
    assert sink.token_ids == [VOCABULARY_SIZE - 1]
    for token_id in (VOCABULARY_SIZE, (1 << 32) + 280):
        with pytest.raises(InvalidRequestError, match="vocabulary_size"):
            start_request(executor, [1], 1, logit_bias={"280": 1, str(token_id): 100})
        assert (await complete_request(executor, [token_id], 1)).outcome == "invalid_request"
    for key in ("\u0663", "280\n", "9" * 5000):
        with pytest.raises(InvalidRequestError, match="logit_bias"):
            start_request(executor, [1], 1, logit_bias={key: 1})


def create_pattern_fields(pattern: str) -> dict:
    return {"json_schema": {"type": "string", "pattern": pattern}}


@pytest.mark.parametrize(
    "fields",
    [
        {"grammar": 'root ::= "a"{5,2}'},
        {"grammar": 'root ::= "#" ("a"{ 10 , # }\n 9 })'},
        *map(create_pattern_fields, ["^[]]$", "^a}$", "^a{5,2}$"]),
        {"json_schema": {"properties": {"a": {"type": "string", "minLength": 5, "maxLength": 2}}}},
        {"json_schema": {"type": "integer", "minimum": 5, "maximum": 2}},
        {"json_schema": {"type": "integer", "minimum": 1, "maximum": 9, "multipleOf": 7}},
        {"json_schema": {"$defs": {"a": {"allOf": [{"$ref": "#/$defs/a"}]}}, "$ref": "#/$defs/a"}},
        {"json_schema": {"anyOf": [{"items": {"type": "null"}, "minItems": 5, "maxItems": 2}]}},
    ],
)
async def test_grammar_that_the_server_would_not_apply_is_not_sent(
    tmp_path, host, executor, fields
):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    # The real probe would exhaust the machine's memory after a regression.
    with mock.patch.object(ServerProbes, "_sample_token", side_effect=AssertionError):
        assert (await complete_request(executor, [1], 8, **fields)).outcome == "invalid_request"


async def test_grammar_with_literal_braces_or_ordered_bounds_is_applied(tmp_path, host, executor):
    await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "1", 1))
    for fields, expected_pattern in [
        ({"grammar": r'root ::= "\"{5,2}" [{5,2}]{2,2} # {5,2}'}, r'"\{5,2\}[{5,2}]{2}'),
        ({"grammar": 'root ::= "a"{9,10}'}, "a{9,10}"),
        (create_pattern_fields(r"^\]\}[}][\]]a{0,2}$"), r'"\]\}\}\]a{0,2}"\s*'),
        ({"json_schema": {"const": {"pattern": "]"}}}, r'\{"pattern":"\]"\}\s*'),
    ]:
        sink = await complete_request(executor, [1], 64, **fields)
        assert sink.outcome == "stop" and re.fullmatch(expected_pattern, sink.text), fields


def test_reasoning_has_each_name_that_a_template_may_read():
    api, message = llama_cpp.LlamaCppApi(ServerClient("", 1)), {"reasoning": "a"}
    (adapted,) = api.adapt_chat({"messages": [message]}, ends_with_reply=False)["messages"]
    assert adapted == dict.fromkeys(["reasoning", "reasoning_content", "thinking"], "a")
