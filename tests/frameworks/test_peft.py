"""Adapters that PEFT saves give PEFT's own logits, or are refused by name."""

import json
import subprocess
import sys
from itertools import product
from pathlib import Path

import peft
import pytest
import torch
import transformers

from tests.support.lora import rename_version
from tests.support.tiny_model import write_tiny_model
from weightcast.engines.transformers.adapter import apply_adapter, load_adapter
from weightcast.engines.transformers.loader import ModelLoader
from weightcast.errors import InvalidWeightsError

INPUT_IDS = torch.arange(1, 40)[None]
SIZES = {"vocab_size": 257, "hidden_size": 32, "num_hidden_layers": 2, "num_attention_heads": 2}


def save_adapter(tmp_path, model_type: str, settings: dict):
    """Return PEFT's model, as it loads the saved adapter."""
    directory = write_tiny_model(tmp_path / "base", 1)
    if model_type != "llama":
        for path in directory.glob("model*"):
            path.unlink()
        config = transformers.AutoConfig.for_model(model_type, **SIZES, num_key_value_heads=1)
        transformers.AutoModelForCausalLM.from_config(config).save_pretrained(directory)
    load_base = transformers.AutoModelForCausalLM.from_pretrained
    config = peft.LoraConfig(**{"target_modules": "all-linear"} | settings)
    trained = peft.get_peft_model(load_base(directory), config)
    for parameter in trained.parameters():
        if parameter.requires_grad:
            torch.nn.init.normal_(parameter, std=0.1)
    trained.save_pretrained(tmp_path / "adapter", save_embedding_layers=False)
    return peft.PeftModel.from_pretrained(load_base(directory), tmp_path / "adapter").eval()


@pytest.mark.parametrize(
    ("model_type", "settings"),
    [
        ("llama", {"lora_alpha": 16, "lora_dropout": 0.1}),
        (
            "llama",
            {"use_rslora": True, "rank_pattern": {"q_proj": 2}, "alpha_pattern": {"1.mlp.*": 3}},
        ),
        ("llama", {"target_modules": ["v_proj"], "layers_to_transform": [1]}),
        ("llama", {"target_modules": ["embed_tokens", "lm_head"]}),
        ("gemma3_text", {"target_modules": ["embed_tokens", "q_proj"]}),  # It scales embeddings.
        ("gpt2", {"fan_in_fan_out": True}),
    ],
)
@torch.no_grad()
def test_logits_equal_those_of_peft(tmp_path, model_type, settings):
    expected = save_adapter(tmp_path, model_type, settings)(INPUT_IDS).logits
    model = ModelLoader().load_model(tmp_path / "base")
    with apply_adapter(load_adapter(model, tmp_path / "adapter")):
        assert torch.equal(model.network(INPUT_IDS).logits, expected)
    assert not torch.equal(model.network(INPUT_IDS).logits, expected)


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"use_dora": True}, "use_dora"),
        ({"lora_bias": True}, "lora_bias"),
        ({"modules_to_save": ["norm"]}, "model.norm.weight"),
        ({"trainable_token_indices": [1]}, "trainable_tokens_delta"),
        ({"init_lora_weights": "olora"}, "init_lora_weights='olora'"),
    ],
)
def test_other_variant_is_refused_by_name(tmp_path, settings, cause):
    save_adapter(tmp_path, "llama", settings)
    with pytest.raises(InvalidWeightsError, match=cause):
        load_adapter(ModelLoader().load_model(tmp_path / "base"), tmp_path / "adapter")


def test_example_trains_and_audits_two_adapters(start_cluster, model_directory, tmp_path):
    cluster = start_cluster(
        origin_count=1, agent_count=0, gateway_count=0, worker_arguments=["--engine=transformers"]
    )
    for name in ("base", "reference"):
        cluster.add_agent(models=[name])
    output = tmp_path / "trajectories.jsonl"
    command = [sys.executable, Path(__file__).parents[2] / "examples/two_adapters.py"]
    command += ["--model", model_directory, "--output", output, "--step-count=3"]
    result = subprocess.run([*command, "--learning-rate=0.05"], capture_output=True, text=True)
    assert result.returncode == 0 and "48 verified" in result.stdout, result.stdout + result.stderr

    records = [json.loads(line) for line in output.read_text().splitlines()]
    by_version = {
        (r["response"]["weight_model"], r["response"]["weight_version"]): r for r in records
    }
    assert by_version.keys() == {("reference", 1), *product(("short", "long"), (1, 2, 3))}
    swapped = [
        rename_version(by_version["short", 3], by_version[key])
        for key in (("long", 3), ("short", 2))
    ]
    output.write_text("\n".join(map(json.dumps, swapped)))
    audit = cluster.run_command("audit", output, "--json")
    assert json.loads(audit.stdout)["mismatched_count"] == 2, audit.stderr
    assert "token_index" in audit.stderr or "logprobs" in audit.stderr
