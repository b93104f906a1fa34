"""The transformers engine computes with exactly the published tensors, or names the difference."""

import json
import operator
import shutil
from unittest import mock

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from tests.support.patching import DEVICES, perturb_tensor
from tests.support.tiny_model import write_tiny_model
from weightcast.audit import scoring
from weightcast.audit.scoring import TokenScorer
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.transformers.decoder import generate_steps
from weightcast.engines.transformers.loader import ModelLoader
from weightcast.engines.transformers.template import create_template
from weightcast.errors import InsufficientSpaceError, InvalidWeightsError
from weightcast.system import available_memory, memory_reservation

PROMPT_IDS = [5, 17, 42, 99]
CPU = torch.device("cpu")
NORM = "model.norm.weight"
CONFIG = {
    "vocab_size": 257,
    "hidden_size": 32,
    "intermediate_size": 32,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "initializer_range": 0.2,
}
EXPERTS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 16}


@pytest.fixture(autouse=True)
def use_one_thread():
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(thread_count)


def save_network(directory, model_type="llama", dtype=torch.float32, **options):
    write_tiny_model(directory, seed=1)
    for path in directory.glob("model*"):
        path.unlink()
    config = transformers.AutoConfig.for_model(model_type, **CONFIG, **options)
    network = transformers.AutoModelForCausalLM.from_config(config).to(dtype).eval()
    network.save_pretrained(directory)
    return network


def change_tensors(directory, change):
    path = directory / "model.safetensors"
    save_file(change({name: tensor.clone() for name, tensor in load_file(path).items()}), path)


def check_logprobs(directory, network):
    """Compare with passes without a cache, while another request takes turns on the model."""
    model = ModelLoader().load_model(directory)
    request = GenerationRequest(PROMPT_IDS, 5, parameters={"logprobs": 0, "ignore_eos": True})
    token_ids = list(PROMPT_IDS)
    outputs = [generate_steps(model, request, prompt_ids) for prompt_ids in (PROMPT_IDS, [9, 8])]
    for step, _ in zip(*outputs, strict=True):
        with torch.no_grad():
            logits = network(torch.tensor([token_ids]), use_cache=False).logits[0, -1]
        assert step.logprob == pytest.approx(float(logits.log_softmax(-1)[step.token_id]), abs=2e-3)
        token_ids.append(step.token_id)


@pytest.mark.parametrize(
    ("model_type", "options"),
    [
        ("mamba", {"state_size": 4}),
        ("rwkv", {"attention_hidden_size": 32}),
        (
            "bamba",
            {
                "attn_layer_indices": [1],
                "mamba_n_heads": 4,
                "mamba_d_state": 4,
                "mamba_chunk_size": 4,
            },
        ),
        ("openai-gpt", {}),
        ("gpt_neox", {}),  # It has is_decoder=false, and is causal.
        ("bart", {"decoder_layers": 2, "decoder_attention_heads": 2, "decoder_ffn_dim": 32}),
        ("qwen3_moe", EXPERTS),
    ],
)
def test_architecture_matches_the_trainer(tmp_path, model_type, options):
    check_logprobs(tmp_path, save_network(tmp_path, model_type, **options))


def test_positions_that_skip_padding_tokens_match_the_trainer(tmp_path, monkeypatch):
    network = save_network(tmp_path, "roberta", is_decoder=True, pad_token_id=PROMPT_IDS[1])
    check_logprobs(tmp_path, network)
    monkeypatch.setattr(scoring, "STEP_TOKEN_COUNT", 20)
    token_ids = [9] * 16 + PROMPT_IDS + [9] * 4  # The probe's tokens have no padding token.
    with torch.no_grad():
        expected = network(torch.tensor([token_ids])).logits[0, -1].log_softmax(-1)[7]
    logprobs = TokenScorer(tmp_path).compute_logprobs(token_ids, [[7]] * len(token_ids))
    assert logprobs[-1][7] == pytest.approx(float(expected), abs=1e-3)


@pytest.mark.parametrize(
    ("model_type", "options", "cause"),
    [
        ("bert", {}, "is_decoder=false"),
        ("xlm", {"causal": True}, "this architecture"),
        ("llama", {"is_causal": False}, "is_causal=false"),
        ("gemma3_text", {"use_bidirectional_attention": True}, "use_bidirectional_attention"),
    ],
)
def test_model_whose_logits_depend_on_later_tokens_is_refused(tmp_path, model_type, options, cause):
    save_network(tmp_path, model_type, **options)
    with pytest.raises(InvalidWeightsError, match=f"'{model_type}' cannot be decoded.*{cause}"):
        ModelLoader().load_model(tmp_path)


def test_fused_experts_and_tied_copies_are_served(tmp_path):
    network = save_network(tmp_path, "qwen3_moe", tie_word_embeddings=True, **EXPERTS)
    change_tensors(tmp_path, lambda _: {k: v.clone() for k, v in network.state_dict().items()})
    check_logprobs(tmp_path, network)


def test_old_checkpoint_without_a_prefix_and_with_legacy_buffers_is_served(tmp_path):
    network = save_network(tmp_path, "gpt2")
    buffers = {"h.0.attn.bias": torch.ones(1, 1, 4, 4), "h.0.attn.masked_bias": torch.tensor(-1e4)}
    change_tensors(
        tmp_path, lambda old: {k.removeprefix("transformer."): v for k, v in old.items()} | buffers
    )
    check_logprobs(tmp_path, network)


@pytest.mark.parametrize("copy_cause", ["one version", "cast", "experts"])
def test_copy_over_the_memory_limit_is_refused(tmp_path, monkeypatch, copy_cause):
    headrooms = [1000]
    monkeypatch.setattr(available_memory, "read_memory_headrooms", lambda _: headrooms)
    save_network(tmp_path, dtype=torch.bfloat16)
    ModelLoader().load_model(tmp_path)  # Mapped weights need no memory.
    if copy_cause == "cast":
        change_tensors(tmp_path, lambda tensors: tensors | {NORM: torch.rand(32)})
    elif copy_cause == "experts":
        save_network(tmp_path, "qwen3_moe", **EXPERTS)
    loader = ModelLoader(CPU if copy_cause == "one version" else None)
    with pytest.raises(InsufficientSpaceError, match=r"memory limit.*headroom_bytes=1000"):
        loader.load_model(tmp_path)
    headrooms[0] = 1 << 20
    loader.load_model(tmp_path)


@pytest.mark.parametrize("copies_weights", [True, False], ids=["one version", "experts"])
def test_load_does_not_count_on_reserved_memory(tmp_path, monkeypatch, copies_weights):
    save_network(tmp_path, "qwen3_moe", **EXPERTS)
    (meminfo_path := tmp_path / "meminfo").write_text("MemAvailable: 1024 kB\n")
    monkeypatch.setattr(available_memory, "MEMINFO_PATH", str(meminfo_path))
    monkeypatch.setattr(memory_reservation, "RESERVATION_TIMEOUT_SECONDS", 0.0)
    if copies_weights:
        save_network(tmp_path)
    with (
        memory_reservation.reserve_memory(1 << 20),
        pytest.raises(InsufficientSpaceError, match=f"reserved_bytes={1 << 20}"),
    ):
        ModelLoader(CPU if copies_weights else None).load_model(tmp_path)
    ModelLoader(CPU if copies_weights else None).load_model(tmp_path)


def test_tensor_of_a_wider_dtype_is_not_rounded(tmp_path):
    save_network(tmp_path, dtype=torch.bfloat16)
    norm = torch.rand(32)
    change_tensors(tmp_path, lambda tensors: tensors | {NORM: norm})
    assert torch.equal(ModelLoader().load_model(tmp_path).network.get_parameter(NORM), norm)


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (lambda old: old | {"lm_head.lora_A.weight": torch.ones(2)}, "unused.*lora_A"),
        (lambda old: {f"_orig_mod.{k}": v for k, v in old.items()}, "unused.*_orig_mod.*missing"),
        (lambda old: old | {NORM: torch.ones(3)}, rf"{NORM} is \[3\], expected \[32\]"),
        (lambda old: old | {NORM: torch.rand(32, dtype=torch.float64)}, f"changed.*{NORM}"),
        (lambda old: old | {"norm.weight": torch.rand(32)}, "changed.*norm.weight"),
        (
            lambda old: {k.replace("experts.3", "experts.7"): v for k, v in old.items()},
            r"unused.*experts\.7",
        ),
    ],
)
def test_difference_from_the_model_is_named(tmp_path, change, expected):
    save_network(tmp_path, "qwen3_moe", **EXPERTS)
    change_tensors(tmp_path, change)
    with pytest.raises(InvalidWeightsError, match=expected):
        ModelLoader().load_model(tmp_path)


def test_missing_tensor_that_transformers_does_not_report_is_named(tmp_path, monkeypatch):
    save_network(tmp_path)
    monkeypatch.setattr(transformers.LlamaForCausalLM, "_keys_to_ignore_on_load_missing", [NORM])
    change_tensors(tmp_path, lambda old: {k: v for k, v in old.items() if k != NORM})
    with pytest.raises(InvalidWeightsError, match=r"missing.*norm\.weight"):
        ModelLoader().load_model(tmp_path)


@pytest.mark.parametrize("device", [None, CPU])
def test_tensor_that_the_load_overwrites_in_place_is_named(tmp_path, monkeypatch, device):
    def zero_first_element(network):
        network.model.norm.weight.data[0] = 0

    save_network(tmp_path)
    monkeypatch.setattr(transformers.LlamaForCausalLM, "initialize_weights", zero_first_element)
    with pytest.raises(InvalidWeightsError, match=f"1 changed by the load: {NORM}"):
        ModelLoader(device).load_model(tmp_path)


@pytest.mark.parametrize("file_name", ["value_head.safetensors", "critic/model.safetensors"])
def test_tensor_in_another_file_is_named(tmp_path, file_name):
    save_network(tmp_path)
    (tmp_path / file_name).parent.mkdir(exist_ok=True)
    save_file({"v_head.weight": torch.ones(2)}, tmp_path / file_name)
    with pytest.raises(InvalidWeightsError, match=r"unused.*v_head"):
        ModelLoader().load_model(tmp_path)


@pytest.mark.parametrize(
    ("file_name", "settings", "cause"),
    [
        ("config.json", {"quantization_config": {"quant_method": "fp8"}}, "quant_method='fp8'"),
        ("config.json", {"quantization_config": {"load_in_4bit": True}}, "quantization_config in"),
        ("config.json", {"text_config": {"quantization_config": {"quant_method": "x"}}}, "'x'"),
        ("config.json", {"compression_config": {"format": "int"}}, "compression_config in"),
        ("hf_quant_config.json", {"quantization": {"quant_algo": "FP8"}}, "hf_quant_config.json"),
        ("quantize_config.json", {"quant_method": "gptq"}, "quant_method='gptq'"),
    ],
)
def test_quantized_model_is_refused_by_name_in_the_engine_and_the_audit(
    tmp_path, file_name, settings, cause
):
    save_network(tmp_path)
    path = tmp_path / file_name
    path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | settings))
    for load in (ModelLoader().load_model, TokenScorer):
        with pytest.raises(InvalidWeightsError, match=f"{cause}.*no quantized model"):
            load(tmp_path)


def test_adapter_is_refused(tmp_path):
    save_network(tmp_path)
    (tmp_path / "adapter_config.json").write_text("{}")
    with pytest.raises(InvalidWeightsError, match="adapter"):
        ModelLoader().load_model(tmp_path)


@pytest.mark.parametrize("file_name", ["config.json", "tokenizer.json"])
def test_missing_model_file_is_named(tmp_path, file_name):
    save_network(tmp_path)
    (tmp_path / "tokenizer_config.json").write_text('{"tokenizer_class": "LlamaTokenizer"}')
    (tmp_path / file_name).unlink()
    with pytest.raises(InvalidWeightsError, match=file_name):
        ModelLoader().load_model(tmp_path)


def test_generation_config_supplies_only_the_end_tokens(tmp_path):
    save_network(tmp_path)
    request = GenerationRequest(PROMPT_IDS, 8)

    def generate_token_ids():
        steps = generate_steps(ModelLoader().load_model(tmp_path), request, PROMPT_IDS)
        return [step.token_id for step in steps]

    expected = generate_token_ids()
    config = {"temperature": 0.1, "top_k": 1, "eos_token_id": [expected[5]]}
    (tmp_path / "generation_config.json").write_text(json.dumps(config))
    assert generate_token_ids() == expected[: expected.index(expected[5]) + 1]


def test_top_level_end_tokens_apply_to_the_text_model(tmp_path):
    save_network(
        tmp_path, "qwen3_5_text", layer_types=["linear_attention", "full_attention"], eos_token_id=3
    )
    text_config = json.loads((path := tmp_path / "config.json").read_text())
    settings = {"model_type": "qwen3_5", "text_config": text_config, "eos_token_id": [3, 9]}
    path.write_text(json.dumps(settings))
    (tmp_path / "generation_config.json").unlink()
    request = GenerationRequest(PROMPT_IDS, 3, token_ids=(8, 9, 8))
    steps = generate_steps(ModelLoader().load_model(tmp_path), request, PROMPT_IDS)
    assert [step.finish_reason for step in steps] == [None, "stop"]


def test_longrope_output_that_crosses_the_original_length_has_the_models_logprobs(tmp_path):
    rope = {"rope_type": "longrope", "rope_theta": 1e4, "original_max_position_embeddings": 8}
    rope |= {"short_factor": [1.0] * 8, "long_factor": [4.0] * 8}
    options = {"original_max_position_embeddings": 8, "pad_token_id": 0, "eos_token_id": 0}
    save_network(tmp_path, "phi3", rope_parameters=rope, **options)
    compare_steps_with_forward_passes(tmp_path)


@pytest.mark.parametrize("model_type", ["llama", "mistral", "moshi"])
def test_sliding_window_applies_only_if_a_forward_pass_has_it(tmp_path, model_type):
    save_network(tmp_path, model_type, sliding_window=4, ffn_dim=64)
    compare_steps_with_forward_passes(tmp_path)


@pytest.mark.parametrize(
    "settings",
    [
        {"sliding_window": 4, "layer_types": ["sliding_attention", "full_attention"]},
        {"attention_chunk_size": 4},
    ],
)
def test_attention_settings_of_a_converted_models_original_are_ignored(tmp_path, settings):
    save_network(tmp_path, "llama", **settings)
    compare_steps_with_forward_passes(tmp_path)


@pytest.mark.parametrize(
    ("model_type", "window"), [("ministral3", 4), ("mixtral", 4), ("qwen3_moe", 4), ("llama", None)]
)
def test_layer_types_that_a_forward_pass_ignores_do_not_shape_the_cache(
    tmp_path, model_type, window
):
    settings = {"sliding_window": window, "layer_types": ["sliding_attention", "full_attention"]}
    save_network(tmp_path, model_type, head_dim=16, use_sliding_window=True, **settings, **EXPERTS)
    compare_steps_with_forward_passes(tmp_path)


@pytest.mark.parametrize("padding_length", range(0, 32, 8))
def test_private_copy_has_the_alignment_and_logprobs_of_the_mapped_file(tmp_path, padding_length):
    save_network(tmp_path)
    tensors = load_file(path := tmp_path / "model.safetensors")
    tensors = {name: tensor.clone() for name, tensor in tensors.items()}
    save_file(tensors, path, {"padding": "x" * padding_length})
    request = GenerationRequest(PROMPT_IDS, 20, parameters={"logprobs": 0, "ignore_eos": True})
    mapped, copied = (ModelLoader(device).load_model(tmp_path) for device in (None, CPU))
    for first, second in zip(mapped.network.parameters(), copied.network.parameters(), strict=True):
        assert first.data_ptr() % 64 == second.data_ptr() % 64
    expected_steps = list(generate_steps(mapped, request, PROMPT_IDS))
    assert list(generate_steps(copied, request, PROMPT_IDS)) == expected_steps


def compute_steps(model):
    request = GenerationRequest(PROMPT_IDS, 8, parameters={"logprobs": 0, "ignore_eos": True})
    return list(generate_steps(model, request, PROMPT_IDS))


@pytest.mark.parametrize("device", [None, *DEVICES])
@pytest.mark.parametrize(
    ("model_type", "options"),
    [("llama", {"tie_word_embeddings": True}), ("gpt2", {}), ("qwen3_moe", EXPERTS)],
)
def test_later_versions_equal_a_first_load(tmp_path, device, model_type, options):
    device = device and torch.device(device)
    run_exclusively = mock.Mock(wraps=operator.call)
    loader, models = ModelLoader(device, run_exclusively), []
    save_network(tmp_path / "0", model_type, **options)
    for index in range(4):
        directory = shutil.copytree(tmp_path / str(index), tmp_path / str(index + 1))
        change_tensors(
            directory,
            lambda old, seed=index: {
                name: perturb_tensor(item, 0.05, seed) if seed % 2 else item * 1.25
                for name, item in old.items()
            },
        )
        models.append((loader.load_model(directory), ModelLoader(device).load_model(directory)))
        for model, expected_model in models[-2:]:
            assert compute_steps(model) == compute_steps(expected_model)
        if index:
            loader.release_model(models[-2][0])
    assert run_exclusively.call_count == 1
    assert len({id(model.copy) for model, _ in models}) == (2 if device else 1)


def test_tied_tensors_that_come_to_differ_are_not_loaded_as_one(tmp_path):
    loader = ModelLoader()
    network = save_network(tmp_path / "tied", tie_word_embeddings=True)
    for index, factor in enumerate([1, 2, 1]):
        directory = shutil.copytree(tmp_path / "tied", tmp_path / str(index))
        head = network.lm_head.weight.detach() * factor
        change_tensors(directory, lambda old, head=head: old | {"lm_head.weight": head})
        expected_steps = compute_steps(ModelLoader().load_model(directory))
        assert compute_steps(model := loader.load_model(directory)) == expected_steps
        assert torch.equal(model.network.lm_head.weight, head)


def test_network_with_a_closure_over_its_weights_is_no_template(tmp_path):
    network = save_network(tmp_path)
    assert create_template(network, network.state_dict())
    network.model.norm.register_forward_hook(lambda *_: network.lm_head.weight[:1, None])
    assert create_template(network, network.state_dict()) is None


def compare_steps_with_forward_passes(directory):
    model = ModelLoader().load_model(directory)
    network = transformers.AutoModelForCausalLM.from_pretrained(directory)
    request = GenerationRequest(PROMPT_IDS, 10, parameters={"logprobs": 0, "ignore_eos": True})
    token_ids = list(PROMPT_IDS)
    for step in generate_steps(model, request, PROMPT_IDS):
        with torch.inference_mode():
            logits = network(torch.tensor([token_ids]), use_cache=False).logits[0, -1]
        assert step.logprob == pytest.approx(float(logits.log_softmax(-1)[step.token_id]), abs=1e-3)
        token_ids.append(step.token_id)
