"""The tensors of a Hugging Face model become the files that `save_pretrained` writes."""

import json

import pytest
import safetensors.torch
import torch
import transformers
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from tests.publisher.test_inputs import take_snapshot, write_files
from weightcast import InvalidWeightsError, Publisher, RequestConflictError, SchemaChangeError
from weightcast.archive import client as archive_client
from weightcast.archive.messages import ReadRange
from weightcast.errors import ChecksumMismatchError, VersionUnavailableError

MODEL_OPTIONS = {
    "vocab_size": 32,
    "hidden_size": 16,
    "intermediate_size": 24,
    "moe_intermediate_size": 8,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "num_experts": 5,
    "num_experts_per_tok": 2,
    "bos_token_id": 0,
    "eos_token_id": 0,
}
ADAPTER = {
    f"base_model.model.model.layers.0.self_attn.q_proj.lora_{name}.weight": torch.randn(4, 4)
    for name in "AB"
}


def create_model(model_type, **options):
    config = transformers.AutoConfig.for_model(model_type, **MODEL_OPTIONS | options)
    return transformers.AutoModelForCausalLM.from_config(config)


def list_values(tensors):
    return {name: tensor.tolist() for name, tensor in tensors.items()}


def assert_files_match_directory(files, directory):
    expected = safetensors.torch.load_file(directory / "model.safetensors")
    assert list_values(safetensors.torch.load(files["model.safetensors"])) == list_values(expected)


@pytest.mark.parametrize("model_type", ["qwen3_moe", "mixtral", "nemotron_h", "gpt2"])
def test_state_dict_has_the_tensors_of_the_saved_directory(tmp_path, model_type):
    model = create_model(model_type)
    model.save_pretrained(tmp_path)
    saved_tensors = safetensors.torch.load_file(tmp_path / "model.safetensors")
    sorted_tensors = dict(sorted(model.state_dict().items()))
    random_state = torch.get_rng_state()
    with torch.inference_mode():
        for weights in (sorted_tensors, iter(sorted_tensors.items()), saved_tensors):
            assert_files_match_directory(take_snapshot(weights, tmp_path), tmp_path)
    assert torch.equal(torch.get_rng_state(), random_state)


def test_wrapper_names_are_removed_from_tensors_and_refused_in_files(tmp_path):
    model = create_model("llama")
    model.save_pretrained(tmp_path)
    model.model.layers[0] = checkpoint_wrapper(model.model.layers[0])
    wrapper = torch.nn.ModuleDict({"_fsdp_wrapped_module": torch.nn.DataParallel(model)})
    tensors = {f"_orig_mod.{name}": tensor for name, tensor in wrapper.named_parameters()}
    assert_files_match_directory(take_snapshot(tensors, tmp_path), tmp_path)

    content = take_snapshot(tensors)["model.safetensors"]
    assert safetensors.torch.load(content).keys() == tensors.keys()  # Without a config.json.
    (tmp_path / "model.safetensors").write_bytes(content)
    with pytest.raises(InvalidWeightsError, match=r"no loader reads: _orig_mod\."):
        take_snapshot(tmp_path)


@pytest.mark.parametrize("make_weights", [dict, iter])
def test_shared_output_head_is_stored_if_the_configuration_does_not_tie_it(tmp_path, make_weights):
    model = create_model("llama", tie_word_embeddings=False)
    model.config.save_pretrained(tmp_path)
    model.lm_head.weight = model.model.embed_tokens.weight
    files = take_snapshot(make_weights(model.state_dict().items()), tmp_path)
    assert safetensors.torch.load(files["model.safetensors"]).keys() == model.state_dict().keys()


@pytest.mark.parametrize("make_weights", [dict, iter])
@pytest.mark.parametrize("other_names", [[], ["config.json"]])
def test_adapter_becomes_the_file_that_peft_writes(tmp_path, make_weights, other_names):
    write_files(tmp_path, ["adapter_config.json", "adapter_model.safetensors", *other_names])
    embedding = torch.ones(4, 4)
    tensors = ADAPTER | {
        f"base_model.model.{name}.weight": embedding for name in ("lm_head", "model.embed_tokens")
    }
    files = take_snapshot(make_weights(tensors.items()), tmp_path)
    assert files.keys() == {"adapter_config.json", "adapter_model.safetensors", *other_names}
    stored = safetensors.torch.load(files["adapter_model.safetensors"])
    assert list_values(stored) == list_values(tensors)


def test_adapter_of_fused_experts_is_accepted_without_their_base_weights(tmp_path):
    write_files(tmp_path, ["adapter_config.json"])
    prefix = "base_model.model.model.layers.0.mlp.experts.base_layer"
    take_snapshot({f"{prefix}.lora_A.weight": torch.ones(2, 2)}, tmp_path)
    with pytest.raises(InvalidWeightsError, match="gate_up_proj"):
        take_snapshot({f"{prefix}.base_layer.gate_up_proj": torch.ones(2, 2)}, tmp_path)


def test_merged_weights_omit_the_adapters_configuration(tmp_path):
    write_files(tmp_path, ["adapter_config.json", "config.json"])
    files = take_snapshot({"lm_head.weight": torch.ones(4)}, tmp_path)
    assert files.keys() == {"config.json", "model.safetensors"}


@pytest.mark.parametrize(
    ("file_name", "expected_message"),
    [("config.json", "merged model"), ("adapter_config.json", "get_peft_model_state_dict")],
)
def test_state_dict_of_a_peft_model_is_refused(tmp_path, file_name, expected_message):
    write_files(tmp_path, [file_name])
    tensors = {name.replace(".weight", ".default.weight"): item for name, item in ADAPTER.items()}
    with pytest.raises(InvalidWeightsError, match=rf"lora_A\.default.*{expected_message}"):
        take_snapshot(tensors, tmp_path)


def test_state_dict_follows_an_older_checkpoint_but_real_changes_are_refused(cluster, tmp_path):
    """The checkpoint is laid out like GPT-2's: with causal masks, no prefix and an implicit tie."""
    model = create_model("gpt2")
    fields = model.config.to_dict()
    del fields["tie_word_embeddings"]
    (tmp_path / "config.json").write_text(json.dumps(fields))
    write_files(tmp_path, ["tokenizer.json"])
    masks = {f"h.{index}.attn.bias": torch.ones(1, 1, 4, 4) for index in range(2)}
    safetensors.torch.save_file(
        model.transformer.state_dict() | masks, tmp_path / "model.safetensors"
    )
    tensors = model.state_dict()
    bias_name = "transformer.h.0.attn.c_attn.bias"
    with Publisher() as publisher:
        for changed_tensors, expected_message in [
            ({n: t for n, t in tensors.items() if n != bias_name}, f"missing: {bias_name}"),
            (tensors | {bias_name: tensors[bias_name].half()}, f"changed: {bias_name}"),
            (tensors | {"value_head.weight": torch.ones(4)}, "unexpected: value_head"),
            ({f"model.{n}": t for n, t in tensors.items()}, r"unexpected: model\."),
        ]:
            publisher.publish(tmp_path)
            with pytest.raises(SchemaChangeError, match=expected_message):
                publisher.publish(changed_tensors, extra_files=tmp_path)
            publisher.publish(tensors, extra_files=tmp_path)


def test_version_without_the_heads_configuration_or_tokenizer_is_refused(cluster, tmp_path):
    tensors = {"weight": torch.ones(4)}
    write_files(tmp_path, ["config.json", "vocab.json", "README.md"])
    with Publisher() as publisher, Publisher() as new_publisher:
        publisher.publish(tensors, extra_files=tmp_path)
        for item in (publisher, new_publisher):
            with pytest.raises(SchemaChangeError, match=r"has config.json, vocab.json.*extra_fi"):
                item.publish(tensors)
        for name in ("vocab.json", "README.md"):
            (tmp_path / name).unlink()
        with pytest.raises(SchemaChangeError, match=r"has vocab\.json,"):
            publisher.publish(tensors, extra_files=tmp_path)
        (tmp_path / "tokenizer.json").write_text(json.dumps({"model": {}}))
        assert publisher.publish(tensors, extra_files=tmp_path).version == 2
        assert publisher.publish(tensors, allow_schema_change=True).version == 3


@pytest.mark.parametrize(
    ("name", "other_name", "settings"),
    [
        ("chat_template.jinja", "tokenizer_config.json", {"chat_template": "{{ messages }}"}),
        ("generation_config.json", "config.json", {"eos_token_id": [2, 3]}),
    ],
)
def test_file_may_be_dropped_only_if_another_has_its_settings(
    cluster, tmp_path, name, other_name, settings
):
    tensors = {"weight": torch.ones(4)}
    (tmp_path / name).write_text(json.dumps(settings))
    (tmp_path / other_name).write_text('{"eos_token_id": 2}')
    with Publisher() as publisher, Publisher() as new_publisher:
        publisher.publish(tensors, extra_files=tmp_path)
        (tmp_path / name).unlink()
        for item in (publisher, new_publisher):
            with pytest.raises(SchemaChangeError, match=f"has {name},"):
                item.publish(tensors, extra_files=tmp_path)
        (tmp_path / other_name).write_text(json.dumps(settings))
        assert publisher.publish(tensors, extra_files=tmp_path).version == 2


@pytest.mark.parametrize(
    ("name", "setting", "value"),
    [
        ("tokenizer_config.json", "chat_template", "{{ messages }}"),
        ("generation_config.json", "eos_token_id", [2, 3]),
    ],
)
def test_setting_may_not_vanish_from_a_remaining_file(cluster, tmp_path, name, setting, value):
    tensors = {"weight": torch.ones(4)}
    (tmp_path / "config.json").write_text('{"eos_token_id": 2}')
    (tmp_path / name).write_text(json.dumps({setting: value}))
    with Publisher() as publisher, Publisher() as new_publisher, Publisher() as last_publisher:
        publisher.publish(tensors, extra_files=tmp_path)
        (tmp_path / name).write_text(json.dumps({setting: None}))
        for item in (publisher, new_publisher):
            with pytest.raises(SchemaChangeError, match=f"has {setting} in {name},"):
                item.publish(tensors, extra_files=tmp_path)
        new_publisher.publish(tensors, extra_files=tmp_path, allow_schema_change=True)
        assert last_publisher.publish(tensors, extra_files=tmp_path).version == 3


def test_corrupt_file_of_the_head_blocks_no_publish_that_replaces_it(
    cluster, tmp_path, monkeypatch
):
    async def refuse_range(origin, message, *arguments):
        if isinstance(message, ReadRange):
            raise ChecksumMismatchError("the pack is corrupt")
        return await call_origin(origin, message, *arguments)

    tensors, call_origin = {"weight": torch.ones(4)}, archive_client._call_origin
    (tmp_path / "tokenizer_config.json").write_text("{}")
    with Publisher() as publisher, Publisher() as new_publisher:
        publisher.publish(tensors, extra_files=tmp_path)
        monkeypatch.setattr(archive_client, "_call_origin", refuse_range)
        assert new_publisher.publish(tensors, extra_files=tmp_path, timeout_seconds=60).version == 2


def test_corrupt_file_of_the_head_hides_no_lost_template(cluster, tmp_path, monkeypatch):
    async def refuse_range(origin, message, *arguments):
        if isinstance(message, ReadRange):
            raise ChecksumMismatchError("the pack is corrupt")
        return await call_origin(origin, message, *arguments)

    tensors, call_origin = {"weight": torch.ones(4)}, archive_client._call_origin
    (path := tmp_path / "tokenizer_config.json").write_text('{"chat_template": "a"}')
    with Publisher() as publisher, Publisher() as new_publisher:
        publisher.publish(tensors, extra_files=tmp_path)
        path.write_text('{"name_or_paths": "a"}')
        monkeypatch.setattr(archive_client, "_call_origin", refuse_range)
        for item in (publisher, new_publisher):
            with pytest.raises(VersionUnavailableError, match=f"{path.name}.*allow_schema_change"):
                item.publish(tensors, extra_files=tmp_path, timeout_seconds=60)


@pytest.mark.parametrize(
    ("name", "embedded_template"),
    [
        ("additional_chat_templates/tool_use.jinja", "ignored beside chat_template.jinja"),
        ("chat_template.jinja", None),
    ],
)
def test_unused_embedded_template_replaces_no_file(cluster, tmp_path, name, embedded_template):
    tensors = {"weight": torch.ones(4)}
    write_files(tmp_path, {"config.json", "chat_template.jinja", name})
    (tmp_path / "tokenizer_config.json").write_text(
        json.dumps({"chat_template": embedded_template})
    )
    with Publisher() as publisher:
        publisher.publish(tensors, extra_files=tmp_path)
        (tmp_path / name).unlink()
        with pytest.raises(SchemaChangeError, match=f"has {name},"):
            publisher.publish(tensors, extra_files=tmp_path)


@pytest.mark.parametrize("has_settings", [False, True])
def test_adapter_repeats_a_request_of_an_earlier_release(cluster, tmp_path, has_settings):
    create_model("mistral", use_sliding_window=False).save_pretrained(base := tmp_path / "base")
    (directory := tmp_path / "adapter").mkdir()
    settings = {"base_model_name_or_path": str(base)}
    (directory / "adapter_config.json").write_text(json.dumps(settings))
    binding = json.loads(take_snapshot(ADAPTER, directory)["base_model.json"])
    content = json.dumps({"tensor_digest": binding["tensor_digest"]}, separators=(",", ":"))
    if has_settings:
        del binding["settings"]["sliding_window (use_sliding_window is ignored)"]
        content = json.dumps(binding, sort_keys=True)
    (directory / "base_model.json").write_text(content)
    options = {"extra_files": directory, "request_id": "step-1"}
    changed_adapter = {name: tensor + 1 for name, tensor in ADAPTER.items()}
    with Publisher() as publisher:
        published = publisher.publish(ADAPTER, **options)
    (directory / "base_model.json").unlink()
    with Publisher() as publisher:
        with pytest.raises(RequestConflictError):
            publisher.publish(changed_adapter, **options)
        assert publisher.publish(ADAPTER, **options) == published
        digest = publisher.publish(changed_adapter, extra_files=directory).digest
        assert publisher.publish_async(ADAPTER, **options).result() == published
        assert publisher.publish(changed_adapter, extra_files=directory).digest == digest


def test_named_chat_template_may_not_be_dropped(cluster, tmp_path):
    tensors, name = {"weight": torch.ones(4)}, "additional_chat_templates/tool_use.jinja"
    write_files(tmp_path, ["config.json", "chat_template.jinja", name])
    with Publisher() as publisher:
        publisher.publish(tensors, extra_files=tmp_path)
        (tmp_path / name).unlink()
        with pytest.raises(SchemaChangeError, match=f"has {name},"):
            publisher.publish(tensors, extra_files=tmp_path)


def test_cast_state_dict_follows_a_tied_checkpoint_unless_its_head_differs(cluster, tmp_path):
    create_model("llama", tie_word_embeddings=True).bfloat16().save_pretrained(tmp_path)
    learner = create_model("llama", tie_word_embeddings=True)
    tensors = {name: tensor.bfloat16() for name, tensor in learner.state_dict().items()}
    with Publisher() as publisher:
        for version, weights in enumerate([tmp_path, tensors, tmp_path, iter(tensors.items())], 1):
            assert publisher.publish(weights, extra_files=tmp_path).version == version
        tensors["lm_head.weight"][-1, -1] += 1
        with pytest.raises(InvalidWeightsError, match=r"lm_head\.weight differs from model\.embed"):
            publisher.publish(tensors, extra_files=tmp_path)
