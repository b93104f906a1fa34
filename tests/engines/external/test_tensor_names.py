"""Checkpoint names against the names that a server gives the same tensors."""

import pytest

from tests.support.mock_server import encode_tensors
from weightcast.engines.external.adapter_files import check_adapter_modules
from weightcast.engines.external.expected_weights import ExpectedWeights
from weightcast.engines.external.sglang_checksums import check_names
from weightcast.engines.external.tensor_names import find_buffer_names
from weightcast.engines.external.vllm import VllmApi
from weightcast.errors import InvalidWeightsError

QKV = "attn.q_proj.weight attn.k_proj.weight attn.v_proj.weight"
EXPERTS = " ".join(f"mlp.experts.{i}.{m}.weight" for i in (0, 1) for m in ("w1", "w2", "w3"))
FUSED_EXPERTS = "mlp.experts.routed_experts.w13_weight mlp.experts.routed_experts.w2_weight"


def check_layer(directory, file_names: str, server_names: str) -> None:
    weights = {f"model.language_model.layers.0.{name}": b"1234" for name in file_names.split()}
    (directory / "model.safetensors").write_bytes(encode_tensors(weights))
    checksums = {("0", f"language_model.model.layers.0.{n}"): "1" for n in server_names.split()}
    check_names(ExpectedWeights(directory, ()), checksums, ())


@pytest.mark.parametrize(
    ("file_names", "server_names"),
    [
        (f"{QKV} attn.rotary_emb.inv_freq", "attn.qkv_proj.weight"),
        ("attn.qkv_proj.weight", "attn.qkv_proj.weight attn.attn.k_scale"),
        ("attention.dense.weight attention.bias attention.masked_bias", "attention.dense.weight"),
        (EXPERTS, FUSED_EXPERTS),
        ("mlp.experts.gate_up_proj mlp.experts.down_proj", FUSED_EXPERTS),
        (
            "mlp.experts.down_proj_blocks mlp.experts.down_proj_bias",
            "mlp.experts.w2_weight mlp.experts.w2_bias",
        ),
        ("o.qweight o.qzeros o.scales o.g_idx", "o.qweight o.scales o.w_zp"),
    ],
)
def test_renamed_fused_and_quantized_tensors_match(tmp_path, file_names, server_names):
    check_layer(tmp_path, file_names, server_names)


@pytest.mark.parametrize(
    ("file_names", "server_names", "cause"),
    [
        (QKV.rpartition(" ")[0], "attn.qkv_proj.weight", "lacks.*qkv_proj"),
        (EXPERTS.rpartition(" ")[0], FUSED_EXPERTS, r"lacks.*experts\.\*\.w3"),
        (f"{QKV} attn.q_norm.weight", "attn.qkv_proj.weight", "not use.*q_norm"),
        ("o.weight o.lora_A.weight other.weight", "o.weight renamed.weight", "unknown.*lora_A"),
        ("attn.q_a_proj.weight attn.gate.weight", "attn.fused_a.weight", "lacks.*fused_a.*gate"),
    ],
)
def test_missing_and_unused_tensors_are_named(tmp_path, file_names, server_names, cause):
    with pytest.raises(InvalidWeightsError, match=cause):
        check_layer(tmp_path, file_names, server_names)


@pytest.mark.parametrize(
    "buffers",
    [[], ["model.normalizer"], ["model.layers.0.v_norm.weight", "model.layers.1.root_size"]],
)
def test_buffers_begin_where_the_names_return_to_a_module(buffers):
    layers = [
        f"model.layers.{i}.{name}" for i in (0, 1) for name in ("sinks", "o.weight", "o.bias")
    ]
    parameters = ["model.embed.weight", *layers, "model.norm.weight"]
    assert find_buffer_names([*parameters, *buffers]) == buffers


@pytest.mark.parametrize(
    ("prefix", "module"), [("model.", "embed_tokens"), ("transformer.", "h.0.attn.c_attn")]
)
def test_vllm_adapter_needs_the_prefix_of_a_module_outside_layers(prefix, module):
    server_names = [f"{prefix}{module}.weight"]
    check_adapter_modules([prefix + module], server_names, VllmApi, ())
    with pytest.raises(InvalidWeightsError, match=module):
        check_adapter_modules([module], server_names, VllmApi, ())


def test_vllm_adapter_may_have_the_input_projections_of_latent_attention():
    path = "model.layers.0.self_attn"
    modules = [f"{path}.q_a_proj", f"{path}.kv_a_proj_with_mqa"]
    check_adapter_modules(modules, [f"{path}.fused_qkv_a_proj.weight"], VllmApi, ())
