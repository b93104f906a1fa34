"""After updates in place, a server computes exactly what a fresh one does, in each format."""

import json
import re

import pytest
import torch
import transformers

from tests.support.checkpoint_formats import DraftLearner, MultiTokenLearner, QuantizingLearner
from tests.support.learner import SETTINGS, Learner, check_updates
from tests.support.vllm_fleet import open_vllm_fleet

pytestmark = pytest.mark.timeout(560)

TWO_RANKS = "--tensor-parallel-size=2"
EXPERTS = {"num_local_experts": 2, "num_experts_per_tok": 2}
WIDE_SETTINGS = SETTINGS | {"hidden_size": 256, "num_attention_heads": 2}


@pytest.fixture
async def fleet():
    async with open_vllm_fleet() as fleet:
        yield fleet


async def measure_acceptance(fleet) -> float:
    async def read_counts():
        metrics = await fleet.read_server_metrics()
        pattern = r"(?m)^vllm:spec_decode_num_{}_tokens_total\S* (\S+)"
        return [float(re.search(pattern.format(k), metrics)[1]) for k in ("accepted", "draft")]

    before = await read_counts()
    request = {"prompt": [5, 6, 7], "max_tokens": 48, "temperature": 0, "ignore_eos": True}
    assert (await fleet.api.complete(**request))[0] == 200
    accepted_count, draft_count = torch.tensor(await read_counts()) - torch.tensor(before)
    return float(accepted_count / draft_count)


async def test_repacked_experts_on_two_ranks(fleet, tmp_path):
    learner = Learner(tmp_path / "model", transformers.MixtralConfig(**WIDE_SETTINGS, **EXPERTS))
    log = await check_updates(fleet, learner, TWO_RANKS)
    assert re.findall(r"replayed_bytes=(\d+)", log) == ["0", "0"]  # The layout has been learned.


async def test_int8_with_a_draft_that_has_its_own_checkpoint(fleet, tmp_path):
    # With AMX, oneDNN gets only down_proj, whose 272 columns are no multiple of 32.
    config = transformers.LlamaConfig(**SETTINGS | {"intermediate_size": 272}, attention_bias=True)
    learner = QuantizingLearner(tmp_path / "model", config, "int8-channel")
    config = transformers.LlamaConfig(**SETTINGS | {"num_hidden_layers": 1, "hidden_size": 256})
    draft_directory = Learner(tmp_path / "draft", config).save_step(0)
    draft = {"method": "draft_model", "model": str(draft_directory), "num_speculative_tokens": 2}
    await check_updates(fleet, learner, "--speculative-config", json.dumps(draft))


# vLLM's CPU build has an fp8 kernel only for AMX.
@pytest.mark.parametrize(
    "name", ["int4-group", *["fp8-block"] * torch.cpu._is_amx_tile_supported()]
)
async def test_quantized_model_on_two_ranks(fleet, tmp_path, name):
    if name == "fp8-block":
        config = transformers.MixtralConfig(**WIDE_SETTINGS, **EXPERTS)
    else:
        config = transformers.LlamaConfig(**WIDE_SETTINGS)
    await check_updates(fleet, QuantizingLearner(tmp_path / "model", config, name), TWO_RANKS)


@pytest.mark.parametrize("method", ["mtp", "draft_model"])
async def test_draft_in_the_version(fleet, tmp_path, method):
    async def check_acceptance():
        assert await measure_acceptance(fleet) > 0.7

    draft = {"method": method, "num_speculative_tokens": 1}
    if method == "mtp":
        learner = MultiTokenLearner(tmp_path / "model")
    else:
        learner = DraftLearner(tmp_path / "model", transformers.LlamaConfig(**SETTINGS))
        fleet.publish_options["include"] = ["*"]
        draft["model"] = f"{fleet.get_socket_path()}.state/model/draft"
    arguments = ("--speculative-config", json.dumps(draft))
    await check_updates(fleet, learner, *arguments, check_version=check_acceptance)
