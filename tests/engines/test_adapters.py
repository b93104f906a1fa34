"""Adapters in the transformers engine and on mock servers, and the cache that bounds them."""

import asyncio
import contextlib
import json
import random
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file, save_file

from tests.support import mock_server
from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from tests.support.lora import VARIANTS, compute_logprobs, write_adapter
from tests.support.tiny_model import read_files, write_tiny_model
from weightcast.engines.adapter_cache import AdapterCache
from weightcast.engines.external.adapters.files import write_server_adapter
from weightcast.engines.external.ranks.weights import ServerTensors
from weightcast.engines.external.servers.vllm.api import VllmApi
from weightcast.engines.interface import Adapter, GenerationRequest
from weightcast.engines.registry import EngineOptions, ServerOptions, create_engine
from weightcast.engines.transformers.adapter import apply_adapter, load_adapter
from weightcast.engines.transformers.loader import ModelLoader
from weightcast.errors import InvalidWeightsError

PROMPT = list(range(1, 40))
UP_NAME = "base_model.model.model.layers.1.mlp.up_proj.lora_{}.weight"


@pytest.fixture(scope="module")
def base_directory(tmp_path_factory):
    return write_tiny_model(tmp_path_factory.mktemp("base"), 1)


@pytest.fixture(scope="module")
def model(base_directory):
    model = ModelLoader().load_model(base_directory)
    model.network.float()
    return model


def write_for_server(model, directory: Path) -> Path:
    shapes = {name: tuple(tensor.shape) for name, tensor in model.network.named_parameters()}
    tensors = ServerTensors(set(shapes), set(), shapes)
    write_server_adapter(
        directory, output := directory.with_suffix(".server"), tensors, VllmApi, ()
    )
    return output


@contextlib.asynccontextmanager
async def open_engine(directory, files, name, **options):
    """Yield a function that runs a request on version 1."""
    engine, models = create_engine(name, EngineOptions(max_loaded_adapters=2, **options)), []
    open_model = engine.open_model
    engine.open_model = lambda pin: models.append(open_model(pin)) or models[-1]

    async def run_request(adapter_directory: Path | None) -> RecordingSink:
        await wait_for_serving_version(executor, 1)
        parameters = {"logprobs": 0, "temperature": 0, "ignore_eos": True}
        request = GenerationRequest(PROMPT, 8, parameters=parameters, group_id="one prompt")
        if adapter_directory is None:
            models[-1].start(request, sink := RecordingSink())
        else:  # The name and the version are equal: only the digest tells adapters apart.
            adapter = Adapter("math", 1, adapter_directory.name, adapter_directory)
            models[-1].start_with_adapter(request, sink := RecordingSink(), adapter)
        await sink.wait_for_outcome()
        return sink

    async with open_host(directory) as host, run_executor(directory, engine) as executor:
        await install_version(host, 1, files)
        yield run_request


@pytest.mark.parametrize(("pattern", "settings"), [*VARIANTS, (".*embed_tokens|lm_head", {})])
def test_adapter_and_its_form_for_servers_equal_the_merged_model(
    model, tmp_path, pattern, settings
):
    expected = compute_logprobs(
        write_adapter(tmp_path, model.network, 1, pattern, **settings), PROMPT
    )
    for directory in (tmp_path, write_for_server(model, tmp_path)):
        with apply_adapter(load_adapter(model, directory)):
            assert torch.allclose(compute_logprobs(model.network, PROMPT), expected, atol=1e-3)
    assert (compute_logprobs(model.network, PROMPT) - expected).abs().mean() > 0.05


@pytest.mark.parametrize(
    ("settings", "tensors", "cause"),
    [
        ({"use_dora": True}, {}, "use_dora"),
        ({"arrow_config": {"top_k": 1}}, {}, "arrow_config"),
        ({"init_lora_weights": "pissa"}, {}, "init_lora_weights='pissa'"),
        ({"peft_type": "IA3"}, {}, "peft_type='IA3'"),
        ({"r": 4}, {}, "has rank=4"),
        ({"r": "8"}, {}, r"\$\.r"),
        ({"rank_pattern": {"(": 4}}, {}, "adapter_config.json is invalid"),
        ({}, {"base_model.model.model.norm.weight": torch.ones(32)}, "not .*norm.weight"),
        ({}, {"base_model.model.lm_head.base_layer.weight": torch.ones(257, 32)}, "base_layer"),
        ({}, {UP_NAME.format("B"): torch.ones(32, 8)}, "up_proj .* base model needs"),
        ({}, {UP_NAME.format("B"): torch.full((64, 8), torch.nan).bfloat16()}, "NaN"),
        ({}, {UP_NAME.replace("1", "2").format(f): torch.ones(8, 8) for f in "AB"}, "layers.2"),
    ],
)
def test_adapter_that_would_be_applied_in_part_is_refused(
    model, tmp_path, settings, tensors, cause
):
    write_adapter(tmp_path, model.network, 1)
    path = tmp_path / "adapter_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | settings))
    path = tmp_path / "adapter_model.safetensors"
    save_file(load_file(path) | tensors, path)
    for load in (load_adapter, write_for_server):
        with pytest.raises(InvalidWeightsError, match=cause):
            load(model, tmp_path)


async def test_transformers_serves_more_adapters_than_it_holds(model, base_directory, tmp_path):
    networks = {None: model.network}
    for index, (pattern, settings) in enumerate(VARIANTS):
        directory = tmp_path / str(index)
        networks[directory] = write_adapter(directory, model.network, index, pattern, **settings)
    model.tokenizer.save_pretrained(tmp_path / "0")  # As a trainer does.
    write_adapter(tmp_path / "bad", model.network, 0)
    (tmp_path / "bad" / "chat_template.jinja").write_text("{{ messages }}")
    directories = [tmp_path / "bad", *networks, *networks]
    async with open_engine(tmp_path / "agent", read_files(base_directory), "transformers") as run:
        refused, *sinks = await asyncio.gather(*map(run, directories))
    assert refused.outcome == "invalid_request"
    assert "model='math' version=1" in refused.message and "chat template" in refused.message
    for directory, sink in zip(directories[1:], sinks, strict=True):
        errors = {
            key: (
                compute_logprobs(network, PROMPT + sink.token_ids)[-8:]
                - torch.tensor(sink.logprobs)
            )
            .abs()
            .mean()
            for key, network in networks.items()
        }
        assert min(errors, key=errors.get) == directory and errors[directory] < 0.1


@pytest.mark.parametrize("server_type", ["vllm", "sglang"])
async def test_server_holds_few_adapters_and_gets_them_again_after_a_restart(
    tmp_path, monkeypatch, server_type
):
    monkeypatch.setenv("WEIGHTCAST_SERVER_API_KEY", "admin-key")
    weights = {None: mock_server.create_weights(0)}
    for seed in range(1, 6):
        (directory := tmp_path / str(seed)).mkdir()
        weights[directory] = mock_server.create_weights(seed)
        for name, content in mock_server.encode_adapter_files(weights[directory]).items():
            (directory / name).write_bytes(content)
    server = mock_server.MockServer(server_type, weights[None])
    await server.start()

    async def check_outputs() -> None:
        sinks = await asyncio.gather(*map(run, weights))
        for sink, expected in zip(sinks, weights.values(), strict=True):
            assert sink.token_ids == mock_server.compute_output(expected, PROMPT, 8)[0], (
                sink.message
            )

    options = ServerOptions(server_type, url=server.url)
    files = mock_server.encode_files(weights[None])
    try:
        async with open_engine(tmp_path / "agent", files, "external", server=options) as run:
            await check_outputs()
            assert len(server.adapters) == 2
            salts = {body["cache_salt"] for body in server.completion_bodies[-len(weights) :]}
            assert len(salts) == len(weights)
            server.restart()
            await wait_until_async(lambda: server.reload_count == 2)
            await check_outputs()
    finally:
        await server.close()
    assert not server.adapters


async def test_cache_bounds_its_adapters_and_serves_every_user():
    cache, loaded_keys, generator = AdapterCache(3), [], random.Random(1)

    async def yield_control() -> None:
        for _ in range(generator.randrange(8)):
            await asyncio.sleep(0)

    @contextlib.asynccontextmanager
    async def load(key: int):
        loaded_keys.append(item := [key, object()])
        try:
            assert len(loaded_keys) <= 3
            await yield_control()
            if key == 0:
                raise InvalidWeightsError
            yield item
        finally:
            loaded_keys.remove(item)

    async def use(key: int) -> int:
        await yield_control()
        async with cache.use_adapter(key, lambda: load(key)) as item:
            await yield_control()
            assert item in loaded_keys
            return item[0]

    tasks, cancelled_tasks = {}, set()
    for _ in range(2000):
        key = generator.randrange(8)
        tasks[task := asyncio.create_task(use(key))] = key
        await yield_control()
        if generator.random() < 0.2:
            cancelled_tasks.add(task)
            task.cancel()
    await wait_until_async(lambda: all(task.done() for task in tasks))
    for task, key in tasks.items():
        if not (task.cancelled() and task in cancelled_tasks):
            assert (
                task.result() == key if key else isinstance(task.exception(), InvalidWeightsError)
            )
    await cache.close()
    assert not loaded_keys
