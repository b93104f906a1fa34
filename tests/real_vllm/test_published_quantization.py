"""vLLM without the plugin, and transformers, load the checkpoints that `quantization` publishes."""

import json
import os
import subprocess
import sys

import pytest
import torch
import transformers

from tests.support.quantization import create_model, load_dequantized_model, publish_quantized_model
from tests.support.vllm_fleet import VLLM_VARIABLES

TOKEN_IDS = list(range(5, 45))
PROGRAM = f"""
import json, sys, vllm
engine = vllm.LLM(sys.argv[1], skip_tokenizer_init=True, enforce_eager=True, max_model_len=128)
parameters = vllm.SamplingParams(max_tokens=1, prompt_logprobs=0, detokenize=False)
[output] = engine.generate({{"prompt_token_ids": {TOKEN_IDS}}}, parameters)
logprobs = [item.logprob for items in output.prompt_logprobs[1:] for item in items.values()]
open(sys.argv[2], "w").write(json.dumps(logprobs))
"""
# Activations are quantized too.
MAX_MEAN_ERROR = 0.05
# The CPU build has kernels for fp8, and for int8 experts, only with AMX.
HAS_AMX = torch.cpu._is_amx_tile_supported()
FORMAT_NAMES = ["int8-channel", *["fp8-block"] * HAS_AMX]


def create_uneven_model(model_type):
    """Neighboring blocks get different scales."""
    model = create_model(model_type)
    for parameter in model.model.layers.parameters():
        if parameter.ndim > 1:
            parameter.data[..., :128, :128] *= 0.25
    return model


def compute_logprobs(model):
    token_ids = torch.tensor([TOKEN_IDS])
    with torch.no_grad():
        logprobs = model(token_ids).logits[0, :-1].float().log_softmax(-1)
    return logprobs.gather(1, token_ids[0, 1:, None])[:, 0]


@pytest.mark.parametrize("format_name", FORMAT_NAMES)
def test_vllm_computes_what_the_checkpoint_stands_for(start_cluster, tmp_path, format_name):
    model = create_uneven_model("qwen3_moe" if HAS_AMX else "llama")
    directory = publish_quantized_model(start_cluster, model, format_name, tmp_path)
    subprocess.run(
        [sys.executable, "-c", PROGRAM, directory, tmp_path / "logprobs.json"],
        env=os.environ | VLLM_VARIABLES | {"VLLM_ENABLE_V1_MULTIPROCESSING": "0"},
        timeout=280,
        check=True,
    )
    actual = torch.tensor(json.loads((tmp_path / "logprobs.json").read_text()))
    expected = compute_logprobs(load_dequantized_model(directory, tmp_path / "expected"))
    assert (actual - expected).abs().mean() < MAX_MEAN_ERROR


def test_transformers_loads_int8(start_cluster, tmp_path):
    """It needs compressed-tensors, which only this stage has."""
    model = create_uneven_model("llama")
    directory = publish_quantized_model(start_cluster, model, "int8-channel", tmp_path)
    actual = compute_logprobs(transformers.AutoModelForCausalLM.from_pretrained(directory))
    expected = compute_logprobs(load_dequantized_model(directory, tmp_path / "expected"))
    assert (actual - expected).abs().mean() < MAX_MEAN_ERROR
