"""After updates in place, SGLang computes exactly what a fresh server does, in each format."""

import contextlib
import tempfile
from pathlib import Path

import msgspec
import pytest
import torch
import transformers

from tests.support.checkpoint_formats import MultiTokenLearner, QuantizingLearner, edit_checkpoint
from tests.support.cluster import wait_until_async
from tests.support.external_engine import wait_for_engine_error
from tests.support.host import install_version, wait_for_serving_version
from tests.support.learner import SETTINGS, Learner, check_updates, wait_for_log
from tests.support.server_fleet import START_TIMEOUT_SECONDS
from tests.support.sglang_fleet import create_launch_command, run_server
from tests.support.tiny_model import read_files
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient
from weightcast.engines.external.servers.sglang.api import SglangApi

pytestmark = pytest.mark.timeout(560)

TWO_RANKS = "--tp-size=2"
FP8_SETTINGS = SETTINGS | {"num_attention_heads": 2, "head_dim": 128}


def pack_words(values: torch.Tensor) -> torch.Tensor:
    return (values.unflatten(1, (-1, 8)) << torch.arange(0, 32, 4)).sum(2).int()


class GptqLearner(Learner):
    """SGLang's CPU backend has int4 only in GPTQ's and AWQ's formats."""

    def save_step(self, density: float):
        settings = {"quant_method": "gptq", "bits": 4, "group_size": 32, "desc_act": False}
        directory = super().save_step(density)
        edit_checkpoint(directory, self._pack_tensors, quantization_config=settings | {"sym": True})
        return directory

    def _pack_tensors(self, tensors):
        for name in [name for name in tensors if name.endswith("_proj.weight")]:
            groups = tensors.pop(name).float().unflatten(1, (-1, 32))
            scales = 2 ** (groups.abs().amax(2, keepdim=True) / 7).log2().ceil()
            values, prefix = (groups / scales).round(), name.removesuffix("weight")
            self.model.get_parameter(name).copy_((values * scales).flatten(1))
            tensors[f"{prefix}qweight"] = pack_words(values.long().flatten(1) + 8).t().contiguous()
            tensors[f"{prefix}scales"] = scales = scales[..., 0].t().bfloat16().contiguous()
            tensors[f"{prefix}qzeros"] = pack_words(torch.full(scales.shape, 7))
            tensors[f"{prefix}g_idx"] = torch.arange(32 * len(scales)).int() // 32
        return tensors


async def test_experts_on_two_ranks(fleet, tmp_path):
    experts = {"num_experts": 2, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    config = transformers.Qwen3MoeConfig(**SETTINGS, **experts, head_dim=32)
    await check_updates(fleet, Learner(tmp_path / "model", config), TWO_RANKS)


async def test_int8_on_two_pipeline_stages(fleet, tmp_path):
    config = transformers.LlamaConfig(**SETTINGS, attention_bias=True)
    learner = QuantizingLearner(tmp_path / "model", config, "int8-channel")
    await check_updates(fleet, learner, "--pp-size=2")


async def test_packed_int4_on_two_ranks(fleet, tmp_path):
    learner = GptqLearner(tmp_path / "model", transformers.LlamaConfig(**SETTINGS))
    await check_updates(fleet, learner, TWO_RANKS)


async def test_fp8_on_two_ranks(fleet, tmp_path):
    config = transformers.Qwen3Config(**FP8_SETTINGS)
    learner = QuantizingLearner(tmp_path / "model", config, "fp8-block")
    learner.max_mean_error = 0.15  # Against the unquantized model.
    await check_updates(fleet, learner, TWO_RANKS)


async def test_llama_whose_fp8_scales_sglang_skips_gets_no_request(fleet, tmp_path):
    config = transformers.LlamaConfig(**FP8_SETTINGS)
    worker = await fleet.add_process_worker("--skip-server-warmup")
    learner = QuantizingLearner(tmp_path / "model", config, "fp8-block")
    await fleet.publish_directory(learner.save_step(0))
    await wait_for_log(worker, "lacks all or part.*weight_scale_inv", START_TIMEOUT_SECONDS)
    assert (await fleet.api.complete(worker, prompt=[1], max_tokens=1))[0] == 503


class Generation(msgspec.Struct):
    meta_info: dict


async def test_multi_token_prediction_layer_is_updated(host, open_executor, tmp_path, monkeypatch):
    """SGLang's draft ignores seeds on the CPU, so this worker must skip its check of settings."""

    async def measure_acceptance() -> float:
        parameters = {"temperature": 0, "max_new_tokens": 48, "ignore_eos": True}
        body = {"input_ids": [5, 6, 7], "sampling_params": parameters}
        client = ServerClient(UNIX_SOCKET_URL, 120, socket_path=str(socket_path))
        reply = await client.post("/generate", body, Generation)
        await client.close()
        return reply.meta_info["spec_accept_rate"]

    async def accept_settings(api) -> None:
        pass

    learner, agent_directory = MultiTokenLearner(tmp_path / "model"), tmp_path / "agent"
    arguments = ["--attention-backend=intel_amx", "--speculative-algorithm=EAGLE"]
    arguments += ["--speculative-num-steps=1", "--speculative-eagle-topk=1"]
    arguments += ["--speculative-num-draft-tokens=2"]
    await install_version(host, 1, read_files(learner.save_step(0.02)))
    with contextlib.ExitStack() as scope:
        socket_path = Path(scope.enter_context(tempfile.TemporaryDirectory()), "server.sock")
        command = create_launch_command(agent_directory, str(socket_path), *arguments)
        server = scope.enter_context(run_server(command))
        await wait_until_async(lambda: server.poll() or socket_path.exists(), START_TIMEOUT_SECONDS)
        async with open_executor(f"unix:{socket_path}") as executor:
            await wait_for_engine_error(executor, "ignores seeds")
            monkeypatch.setattr(SglangApi, "check_settings", accept_settings)
            await wait_for_serving_version(executor, 1)
            assert await measure_acceptance() < 0.3
            for version in (2, 3):
                await install_version(host, version, read_files(learner.save_step(0.02)))
                await wait_for_serving_version(executor, version)
                assert await measure_acceptance() > 0.7
