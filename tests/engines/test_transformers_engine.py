"""The transformers engine on a tiny random model, under a real executor and in a real cluster."""

import json
import re
import subprocess
import sys
import threading
from pathlib import Path
from unittest import mock

import pytest
import torch

from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from tests.support.patching import DEVICES
from tests.support.tiny_model import CONTEXT_LENGTH, read_files, write_tiny_model
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.registry import EngineOptions, create_engine, open_recomputer
from weightcast.engines.transformers import decoder as transformers_decoder
from weightcast.engines.transformers import engine as transformers_engine
from weightcast.engines.transformers import loader as transformers_loader
from weightcast.engines.transformers.loader import ModelLoader
from weightcast.errors import ConfigurationError, InvalidRequestError
from weightcast.worker import executor as executor_module

SAMPLING = {"logprobs": 0, "ignore_eos": True}


@pytest.fixture(scope="module")
def model_directories(tmp_path_factory):
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    yield {seed: write_tiny_model(tmp_path_factory.mktemp("model"), seed) for seed in (1, 2)}
    torch.set_num_threads(thread_count)


@pytest.fixture(scope="module")
def recomputers(model_directories):
    parameters = transformers_engine.get_engine_parameters()
    return {seed: open_recomputer(parameters, path) for seed, path in model_directories.items()}


@pytest.fixture(scope="module")
def model(model_directories):
    return ModelLoader().load_model(model_directories[1])


@pytest.fixture
async def host(tmp_path, model_directories):
    async with open_host(tmp_path) as host:
        await install_version(host, 1, read_files(model_directories[1]))
        yield host


@pytest.fixture
async def executor(tmp_path, host):
    async with run_executor(tmp_path, create_engine("transformers", EngineOptions())) as executor:
        await wait_for_serving_version(executor, 1)
        yield executor


def start_request(executor, request: GenerationRequest) -> RecordingSink:
    executor.start(request, sink := RecordingSink())
    return sink


def test_greedy_output_equals_transformers_generate(model, recomputers):
    request = GenerationRequest("hello", 20, parameters={"temperature": 0, "logprobs": True})
    output = recomputers[1](request)
    prompt_ids = model.tokenizer.encode("hello")
    expected = model.network.generate(
        torch.tensor([prompt_ids]),
        max_new_tokens=20,
        do_sample=False,
        output_logits=True,
        return_dict_in_generate=True,
    )
    assert output.token_ids == expected.sequences[0, len(prompt_ids) :].tolist()
    logprobs = torch.cat(expected.logits).log_softmax(-1)[range(20), output.token_ids]
    assert output.logprobs == pytest.approx(logprobs.tolist(), abs=0.05)
    assert recomputers[1](GenerationRequest(prompt_ids, 20, 0, request.parameters)) == output


def test_parameters_share_the_version_files_memory(model, model_directories):
    mapped_ranges = [
        range(*(int(bound, 16) for bound in line.split()[0].split("-")))
        for line in Path("/proc/self/maps").read_text().splitlines()
        if str(model_directories[1]) in line
    ]
    for name, parameter in model.network.named_parameters():
        assert any(parameter.data_ptr() in mapped for mapped in mapped_ranges), name


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, [0.1, 0.5, 0.0, 0.4]),
        ({"top_k": 2}, [0, 5 / 9, 0, 4 / 9]),
        ({"top_p": 0.45}, [0, 1, 0, 0]),
        ({"temperature": 0.5}, [1 / 42, 25 / 42, 0, 16 / 42]),
    ],
)
def test_sampling_follows_the_distribution(fields, expected):
    logits = torch.tensor([0.1, 0.5, 0.0, 0.4]).log()
    options = transformers_decoder._SamplingOptions(**fields)
    token_ids = [transformers_decoder._sample_token(logits, options, i / 500) for i in range(500)]
    assert [token_ids.count(i) / 500 for i in range(4)] == pytest.approx(expected, abs=0.005)


@pytest.mark.parametrize(
    ("stop", "expected_text", "expected_reason"),
    [
        ([], "añb€ STO STOP!", "length"),
        ("STOP", "añb€ STO ", "stop"),
        (["!?", "x"], "añb€ STO STOP!", "length"),
    ],
)
def test_text_holds_back_partial_characters_and_stop_strings(
    model, stop, expected_text, expected_reason
):
    token_ids = tuple(model.tokenizer.encode("añb€ STO STOP!"))
    request = GenerationRequest([5], len(token_ids), parameters={"stop": stop}, token_ids=token_ids)
    steps = list(transformers_decoder.generate_steps(model, request, [5]))
    assert "".join(step.text for step in steps) == expected_text
    assert steps[-1].finish_reason == expected_reason


def test_end_of_sequence_token_stops_the_output(model):
    request = GenerationRequest([5], 10, token_ids=(7, 0))
    steps = list(transformers_decoder.generate_steps(model, request, [5]))
    assert [(step.token_id, step.finish_reason) for step in steps] == [(7, None), (0, "stop")]


def test_stop_token_ids_end_the_output_although_the_end_token_is_ignored(model):
    parameters = {"stop_token_ids": [9], "ignore_eos": True}
    request = GenerationRequest([5], 10, parameters=parameters, token_ids=(0, 9))
    steps = list(transformers_decoder.generate_steps(model, request, [5]))
    assert [step.finish_reason for step in steps] == [None, "stop"]


@pytest.mark.parametrize(
    ("output_text", "parameters"),
    [
        ("a\u00f1Sb", {"stop_token_ids": [51], "stop": "\u00f1!"}),  # 51 is "S".
        ("a\u00f1<eos>b", {"stop": "<eos>", "ignore_eos": True}),
    ],
)
def test_token_that_ends_the_output_has_no_text(model, output_text, parameters):
    token_ids = tuple(model.tokenizer.encode(output_text))
    request = GenerationRequest([5], len(token_ids), parameters=parameters, token_ids=token_ids)
    steps = list(transformers_decoder.generate_steps(model, request, [5]))
    assert (len(steps), steps[-1].finish_reason) == (4, "stop")
    assert "".join(step.text for step in steps) == "a\u00f1"


async def test_stop_string_with_a_special_token_and_more_text_is_refused(executor):
    sink = start_request(executor, GenerationRequest([5], 4, parameters={"stop": "a<eos>"}))
    assert await sink.wait_for_outcome() == "invalid_request"
    assert "stop='a<eos>' cannot match" in sink.message


async def test_versions_run_side_by_side_and_share_no_state(
    host, executor, model_directories, recomputers
):
    request = GenerationRequest("a shared prefix " * 20, 30, 3, SAMPLING)
    long_request = GenerationRequest(request.prompt, 3000, 3, SAMPLING)
    long_sink = start_request(executor, long_request)
    await wait_until_async(lambda: long_sink.token_ids)
    await install_version(host, 2, read_files(model_directories[2]))
    await wait_for_serving_version(executor, 2)
    sink = start_request(executor, request)
    assert await sink.wait_for_outcome() == "length"
    token_ids, token_texts, logprobs, *_ = recomputers[2](request)
    assert (sink.token_ids, sink.text, sink.logprobs) == (token_ids, "".join(token_texts), logprobs)
    assert sink.token_ids != recomputers[1](request).token_ids
    token_count = len(long_sink.token_ids)
    expected = recomputers[1](GenerationRequest(request.prompt, token_count, 3, SAMPLING))
    assert (long_sink.token_ids, long_sink.logprobs) == (expected.token_ids, expected.logprobs)


@pytest.mark.parametrize("prefix_length", [1, 17, 30])
async def test_resumption_is_bit_identical(executor, recomputers, prefix_length):
    whole_request = GenerationRequest("hello", 30, 3, SAMPLING)
    expected = recomputers[1](whole_request)
    prefix = tuple(expected.token_ids[:prefix_length])
    sink = start_request(executor, GenerationRequest("hello", 30, 3, SAMPLING, 1, None, prefix))
    assert await sink.wait_for_outcome() == "length"
    assert sink.token_ids == expected.token_ids[prefix_length:]
    assert sink.logprobs == expected.logprobs[prefix_length:]
    assert sink.text == "".join(expected.token_texts[prefix_length:])


async def test_load_precedes_the_passes_that_are_waiting(
    host, executor, model_directories, monkeypatch
):
    def describe_prompt(*arguments):
        events.append("pass")
        assert may_continue.wait(60)
        return transformers_decoder.describe_prompt(*arguments)

    def load_model(*arguments):
        events.append("load")
        return original_load(*arguments)

    events, may_continue = [], threading.Event()
    original_load = transformers_engine._test_model
    monkeypatch.setattr(transformers_engine, "describe_prompt", describe_prompt)
    monkeypatch.setattr(transformers_engine, "_test_model", load_model)
    thread = executor.engine._thread
    monkeypatch.setattr(thread, "submit", submit := mock.Mock(wraps=thread.submit))
    request = GenerationRequest(
        "hello", 1, parameters={"prompt_logprobs": 0}, needs_prompt_details=True
    )
    sinks = [start_request(executor, request) for _ in range(20)]
    await wait_until_async(lambda: events)
    await install_version(host, 2, read_files(model_directories[2]))
    await wait_until_async(lambda: load_model in (call.args[0] for call in submit.call_args_list))
    may_continue.set()
    await wait_for_serving_version(executor, 2)
    assert events[:2] == ["pass", "load"]
    for sink in sinks:
        assert await sink.wait_for_outcome() in ("length", "stop")


async def test_transformers_generates_during_a_load(executor, host, model_directories, monkeypatch):
    has_started, may_finish = threading.Event(), threading.Event()
    load_model = ModelLoader.load_model

    def load_slowly(*arguments):
        has_started.set()
        may_finish.wait(60)
        return load_model(*arguments)

    monkeypatch.setattr(ModelLoader, "load_model", load_slowly)
    monkeypatch.setattr(transformers_loader, "_load_network", from_pretrained := mock.Mock())
    await install_version(host, 2, read_files(model_directories[2]))
    await wait_until_async(has_started.is_set)
    try:
        sink = start_request(executor, GenerationRequest("hello", 1, parameters=SAMPLING))
        await wait_until_async(lambda: sink.token_ids, timeout_seconds=30)
    finally:
        may_finish.set()
    await wait_for_serving_version(executor, 2)
    assert not from_pretrained.called


@pytest.mark.parametrize("device", DEVICES)
async def test_outputs_of_a_patched_copy_are_recomputed_exactly(
    tmp_path, host, model_directories, device
):
    engine = create_engine("transformers", EngineOptions(max_loaded_versions=1, device=device))
    request = GenerationRequest("hello", 20, parameters=SAMPLING)
    parameters, copies = transformers_engine.get_engine_parameters(engine.device), set()
    async with run_executor(tmp_path, engine) as executor:
        for version, seed in enumerate([1, 2, 1], start=1):
            if version > 1:
                await install_version(host, version, read_files(model_directories[seed]))
            await wait_for_serving_version(executor, version)
            await (sink := start_request(executor, request)).wait_for_outcome()
            expected = open_recomputer(parameters, model_directories[seed])(request)
            assert (sink.token_ids, sink.logprobs) == (expected.token_ids, expected.logprobs)
            assert not expected.inexactness
            copies.add(executor._set.get_serving_version()._model._loaded.copy)
    assert len(copies) == 1


def test_a_device_is_refused_by_name():
    with pytest.raises(ConfigurationError, match="cuda:99"):
        create_engine("transformers", EngineOptions(device="cuda:99"))
    with pytest.raises(ConfigurationError, match="--device cuda:0 needs --engine transformers"):
        create_engine("standin", EngineOptions(device="cuda:0"))


async def test_replay_is_not_a_stall(executor, monkeypatch):
    def generate_steps(*arguments):
        for step in transformers_decoder.generate_steps(*arguments):
            assert may_step.acquire(timeout=60)
            yield step

    def is_stalled() -> bool:
        executor._detect_stall()
        return "no token" in executor.get_state().engine_error

    may_step = threading.Semaphore(0)
    monkeypatch.setattr(transformers_engine, "generate_steps", generate_steps)
    monkeypatch.setattr(executor_module, "STALL_TIMEOUT_SECONDS", 0.5)
    sink = start_request(executor, GenerationRequest("hello", 3, 3, SAMPLING, 1, None, (5, 6)))
    await wait_until_async(is_stalled)
    monkeypatch.setattr(executor_module, "STALL_TIMEOUT_SECONDS", 1000)
    may_step.release()
    await wait_until_async(lambda: not is_stalled())
    assert not sink.token_ids
    may_step.release(2)
    assert await sink.wait_for_outcome() == "length"


async def test_invalid_requests_are_rejected(executor):
    requests = [
        GenerationRequest("", 5),
        GenerationRequest([999], 5),
        GenerationRequest("a", CONTEXT_LENGTH),
        GenerationRequest("a", 5, parameters={"temperature": "hot"}),
    ]
    for request in requests:
        assert await start_request(executor, request).wait_for_outcome() == "invalid_request"


async def test_fields_that_are_not_applied_are_refused_by_name(executor):
    for name, value in {
        "allowed_token_ids": [1],
        "chat_template_kwargs": {"enable_thinking": False},  # A completion has no template.
        "frequency_penalty": 1,
        "tool_choice": "required",
        "top_logprobs": 2,
    }.items():
        with pytest.raises(InvalidRequestError, match=name):
            start_request(executor, GenerationRequest("a", 5, parameters={name: value}))


async def test_version_with_a_missing_tensor_is_never_served(host, executor, model_directories):
    files = read_files(model_directories[2])
    config = json.loads(files["config.json"]) | {"num_hidden_layers": 3}
    await install_version(host, 2, files | {"config.json": json.dumps(config).encode()})
    assert "9 missing" in await wait_until_async(lambda: executor.get_state().engine_error)
    assert executor.get_state().serving_version == 1


async def test_version_that_cannot_generate_is_never_served(
    host, executor, model, tmp_path_factory
):
    directory = tmp_path_factory.mktemp("diverged")
    state = {name: tensor * torch.nan for name, tensor in model.network.named_parameters()}
    model.network.save_pretrained(directory, state_dict=state)
    model.tokenizer.save_pretrained(directory)
    await install_version(host, 2, read_files(directory))
    assert "not finite" in await wait_until_async(lambda: executor.get_state().engine_error)
    assert executor.get_state().serving_version == 1


def test_example_trajectories_pass_the_audit(start_cluster, model_directories, tmp_path):
    cluster = start_cluster(
        origin_count=1,
        agent_count=2,
        gateway_count=0,
        worker_arguments=["--engine", "transformers"],
        environment={"OMP_NUM_THREADS": "1"},
    )
    output = tmp_path / "trajectories.jsonl"
    command = [sys.executable, Path(__file__).parents[2] / "examples/async_rl.py"]
    command += ["--model", model_directories[1], "--output", output, "--learning-rate", "0.01"]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert len(set(re.findall(r"sampled_version=(\d+)", result.stdout))) > 1
    audit = cluster.run_command("audit", output)
    assert audit.returncode == 0, audit.stdout + audit.stderr

    records = [json.loads(line) for line in output.read_text().splitlines()]
    first, last = records[0]["response"], records[-1]["response"]
    assert first["weight_version"] != last["weight_version"]
    first |= {name: last[name] for name in ("weight_version", "weight_digest")}
    output.write_text(json.dumps(records[0]))
    assert cluster.run_command("audit", output).returncode == 1


async def test_alternatives_and_prompt_logprobs_equal_those_of_one_forward_pass(executor, model):
    parameters = SAMPLING | {"top_logprobs": 3, "prompt_logprobs": 2}
    request = GenerationRequest("hello", 4, parameters=parameters, needs_prompt_details=True)
    sink = start_request(executor, request)
    await sink.wait_for_outcome()
    prompt = sink.prompt_details
    assert prompt.token_ids == model.tokenizer.encode("hello")
    token_ids = prompt.token_ids + sink.token_ids
    with torch.no_grad():
        rows = model.network(torch.tensor([token_ids[:-1]])).logits[0].float().log_softmax(-1)
    expected = rows[range(8), token_ids[1:]].tolist()
    assert prompt.logprobs + sink.logprobs == pytest.approx(expected, abs=0.1)
    tops = prompt.top_logprobs + sink.top_logprobs
    for row, top, count in zip(rows, tops, [2] * 4 + [3] * 4, strict=True):
        assert list(top.values()) == pytest.approx(row.topk(count).values.tolist(), abs=0.1)
        assert list(top.values()) == pytest.approx(row[list(top)].tolist(), abs=0.1)


async def test_group_shares_one_prefill_and_equals_separate_requests(
    executor, recomputers, monkeypatch
):
    requests = [GenerationRequest("hello", 12, seed, SAMPLING, group_id="a") for seed in range(20)]
    expected = [recomputers[1](request) for request in requests]
    run_prefill = mock.Mock(wraps=transformers_decoder._run_prefill)
    monkeypatch.setattr(transformers_decoder, "_run_prefill", run_prefill)
    sinks = [start_request(executor, request) for request in requests]
    for sink, output in zip(sinks, expected, strict=True):
        await sink.wait_for_outcome()
        assert (sink.token_ids, sink.logprobs) == (output.token_ids, output.logprobs)
    assert run_prefill.call_count == 1
