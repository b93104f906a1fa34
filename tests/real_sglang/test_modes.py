"""Process mode and adapter mode on SGLang, and the servers that a worker refuses."""

import asyncio
import json
import re
import sys

import pytest
import torch
import transformers
from safetensors.torch import save_file

import weightcast
from tests.support.external_engine import wait_for_engine_error
from tests.support.host import install_version
from tests.support.learner import (
    PROMPT,
    SETTINGS,
    UP_NAME,
    Learner,
    read_last_count,
    save_edited_copy,
    wait_for_log,
)
from tests.support.lora import check_server_adapters, write_adapter
from tests.support.server_fleet import START_TIMEOUT_SECONDS
from tests.support.sglang_fleet import ADMIN_KEY, run_server, serve_checkpoint
from tests.support.tiny_model import read_files

pytestmark = pytest.mark.timeout(560)

LORA_ARGUMENTS = ("--enable-lora", "--lora-backend=torch_native", "--max-lora-rank=8")


async def test_process_with_half_of_a_fused_parameter_gets_no_request(fleet, learner, tmp_path):
    worker = await fleet.add_process_worker()
    await fleet.serve_directory(learner.save_step(0.02))
    await learner.check_logprobs(fleet)
    directory = save_edited_copy(learner.directory, tmp_path / "partial", {UP_NAME: None})
    await fleet.publish_directory(directory)
    cause = "lacks all or part.*layers.1.mlp.gate_up_proj.weight"
    await wait_for_log(worker, cause, START_TIMEOUT_SECONDS)
    await fleet.wait_for_version(1)
    await learner.check_logprobs(fleet)


async def test_adapters_run_on_a_verified_base_model(fleet, learner, tmp_path):
    def save_adapter(modules: dict[str, tuple[int, int]], **settings):
        settings |= {"r": 8, "lora_alpha": 8, "peft_type": "LORA"}
        settings["target_modules"] = [name.rpartition(".")[2] for name in modules]
        settings["base_model_name_or_path"] = str(learner.directory)
        (directory / "adapter_config.json").write_text(json.dumps(settings))
        for module, (row_count, column_count) in modules.items():
            factors[f"base_model.model.{module}.lora_A.weight"] = torch.randn(8, column_count) / 5
            factors[f"base_model.model.{module}.lora_B.weight"] = torch.randn(row_count, 8) / 5
        save_file(factors, directory / "adapter_model.safetensors")
        return directory

    (directory := tmp_path / "adapter").mkdir()
    down_module, factors = "model.layers.1.mlp.down_proj", {}
    arguments = [*LORA_ARGUMENTS, "--lora-strict-loading", "--lora-target-modules=down_proj"]
    arguments += ["--incremental-streaming-output"]
    with serve_checkpoint(learner.save_step(0.02), *arguments) as url:
        fleet.server_variables = fleet.server_variables | {"WEIGHTCAST_SERVER_API_KEY": ADMIN_KEY}
        worker = await fleet.add_worker(f"--server-url={url}", "--server-adapters")
        base_weight = (weight := learner.model.get_submodule(down_module).weight).clone()
        for _ in range(2):
            await fleet.serve_directory(save_adapter({down_module: (128, 256)}))
            first_factor, second_factor = factors.values()
            weight.copy_(base_weight + second_factor @ first_factor)
            await learner.check_logprobs(fleet)
        model_bytes = sum(parameter.nbytes for parameter in learner.model.parameters())
        assert read_last_count(worker, "verified_bytes") >= model_bytes

        request = {"prompt": PROMPT, "max_tokens": 6, "temperature": 0, "ignore_eos": True}
        replies = [await fleet.api.complete(**request, logprobs=count) for count in (0, 2)]
        plain, detailed = (response["choices"][0] for _, response in replies)
        assert (plain["token_ids"], plain["text"]) == (detailed["token_ids"], detailed["text"])
        assert len(detailed["logprobs"]["top_logprobs"]) == 6

        await fleet.publish_directory(save_adapter({down_module: (128, 256)}, use_dora=True))
        await wait_for_log(worker, "does not apply.*use_dora")
        modules = {down_module: (128, 256), "model.layers.1.self_attn.o_proj": (128, 128)}
        await fleet.publish_directory(save_adapter(modules))
        await wait_for_log(worker, "version=4.*would not apply.*o_proj")
        await learner.check_logprobs(fleet)


async def test_adapters_share_a_server_with_their_base(fleet, learner, tmp_path):
    fleet.worker_arguments = ["--max-loaded-adapters=2"]
    await fleet.add_reloading_worker(*LORA_ARGUMENTS, "--lora-target-modules=all")
    await check_server_adapters(fleet, learner, tmp_path)


async def test_adapter_for_a_layer_that_the_server_pads_is_refused(fleet, learner, tmp_path):
    """With two ranks, the model's one key-value head is padded."""
    await fleet.add_reloading_worker(*LORA_ARGUMENTS, "--lora-target-modules=all", "--tp-size=2")
    await fleet.serve_directory(learner.save_step(0))
    for module in ("q_proj", "o_proj", "down_proj"):
        write_adapter(tmp_path / module, learner.model, 0, f".*{module}")
        with weightcast.Publisher(model=module) as publisher:
            await asyncio.to_thread(publisher.publish, tmp_path / module, base=("default", 1))
        status, response = await fleet.api.complete(model=module, prompt=PROMPT, max_tokens=1)
        assert status == (200 if module == "down_proj" else 400), response
        assert status == 200 or re.search(f"{module}.*pads", response["error"]["message"])


async def test_server_without_the_plugin_or_the_key_is_refused(
    host, open_executor, learner, monkeypatch
):
    await install_version(host, 1, read_files(learner.save_step(0)))
    with serve_checkpoint(learner.directory, has_plugin=False) as url:
        async with open_executor(url) as executor:
            await wait_for_engine_error(executor, "SGLANG_REQUIRED_PLUGINS=weightcast")
        monkeypatch.setenv("WEIGHTCAST_SERVER_API_KEY", "other-key")
        async with open_executor(url) as executor:
            await wait_for_engine_error(executor, "status=401")


LONG_ROPE = {"rope_type": "longrope", "rope_theta": 1e4, "original_max_position_embeddings": 512}
LONG_ROPE |= {"short_factor": [1.0] * 16, "long_factor": [4.0] * 16}
DENSE_LLAMA_4 = {"intermediate_size_mlp": 256, "interleave_moe_layer_step": 3}


@pytest.mark.parametrize(
    ("model_type", "settings", "cause"),
    [
        ("mistral", {"sliding_window": 16}, "transformers has 16.*--context-length of at most 16"),
        ("llama", {"rope_parameters": LONG_ROPE}, "long factors to short.*--context-length"),
        ("llama4_text", DENSE_LLAMA_4, "Llama4ForCausalLM does not permute"),
    ],
)
async def test_model_that_differs_from_transformers_gets_no_request(
    fleet, tmp_path, model_type, settings, cause
):
    config = transformers.AutoConfig.for_model(model_type, **SETTINGS, **settings, head_dim=32)
    worker = await fleet.add_process_worker()
    await fleet.publish_directory(Learner(tmp_path / "model", config).save_step(0))
    await wait_for_log(worker, cause, START_TIMEOUT_SECONDS)
    assert (await fleet.api.complete(worker, prompt=[1], max_tokens=1))[0] == 503


def test_release_whose_hooks_differ_is_refused(capfd):
    program = (
        "from sglang.srt.model_loader.loader import DefaultModelLoader\n"
        "from sglang.srt.plugins import load_plugins\n"
        "DefaultModelLoader.postprocess_weights = lambda model, context, target_device: None\n"
        "load_plugins()"
    )
    command = [sys.executable, "-c", program]
    with run_server(command, SGLANG_REQUIRED_PLUGINS="weightcast") as process:
        assert process.wait(START_TIMEOUT_SECONDS) == 1
    assert "has changed srt.model_loader.loader:DefaultModelLoader.postp" in capfd.readouterr().err
