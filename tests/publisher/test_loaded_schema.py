"""The `state_dict` of a loaded model may follow the checkpoint that it was loaded from."""

import pytest
import safetensors.torch
import torch
import transformers

from tests.publisher.test_model_inputs import MODEL_OPTIONS, create_model
from weightcast import Publisher, SchemaChangeError
from weightcast.publisher.schema_check import check_schema
from weightcast.tensors.model_format import ModelFormat


def rewrite_tensors(directory, rewrite):
    path = directory / "model.safetensors"
    safetensors.torch.save_file(rewrite(safetensors.torch.load_file(path)), path)


def save_legacy_bert(directory):
    """As published for BERT: legacy names, and the pooler and a head of another class."""
    config = transformers.BertConfig(**MODEL_OPTIONS)
    transformers.BertForPreTraining(config).save_pretrained(directory)
    config.architectures = ["BertForMaskedLM"]
    config.save_pretrained(directory)
    rewrite_tensors(
        directory,
        lambda tensors: {
            name.replace("Norm.weight", "Norm.gamma").replace("Norm.bias", "Norm.beta"): tensor
            for name, tensor in tensors.items()
        },
    )
    return transformers.AutoModelForMaskedLM


def save_legacy_t5(directory):
    """With an ignored tensor, another name of the tied embedding, and a class that is gone."""
    config = transformers.T5Config(vocab_size=32, d_model=16, d_ff=8, num_layers=1, num_heads=2)
    transformers.T5ForConditionalGeneration(config).save_pretrained(directory)
    config.architectures = ["T5WithLMHeadModel"]
    config.save_pretrained(directory)
    name = "decoder.block.0.layer.1.EncDecAttention.relative_attention_bias.weight"
    rewrite_tensors(
        directory,
        lambda tensors: (
            {name: torch.ones(32, 2), "lm_head.weight": tensors.pop("shared.weight")} | tensors
        ),
    )
    return transformers.AutoModelForSeq2SeqLM


def save_experts_without_prefix(directory):
    create_model("mixtral", tie_word_embeddings=True).save_pretrained(directory)
    rewrite_tensors(
        directory, lambda tensors: {n.removeprefix("model."): t for n, t in tensors.items()}
    )
    return transformers.AutoModelForCausalLM


def save_float32_norms(directory):
    create_model("llama").bfloat16().save_pretrained(directory)
    rewrite_tensors(
        directory, lambda tensors: {n: t.float() if "norm" in n else t for n, t in tensors.items()}
    )
    return transformers.AutoModelForCausalLM


@pytest.mark.parametrize(
    "save_checkpoint",
    [save_legacy_bert, save_legacy_t5, save_experts_without_prefix, save_float32_norms],
)
def test_loaded_state_dict_is_a_successor_but_real_changes_are_not(
    cluster, tmp_path, save_checkpoint
):
    tensors = save_checkpoint(tmp_path).from_pretrained(tmp_path).state_dict()
    name = next(name for name in tensors if "norm" in name.lower())
    with Publisher() as publisher:
        publisher.publish(tmp_path)
        for changed_tensors, cause in [
            ({other: tensors[other] for other in tensors if other != name}, f"missing: {name}"),
            (tensors | {name: tensors[name][1:]}, f"changed: {name}"),
            (tensors | {name: tensors[name].half()}, f"changed: {name}"),
            (tensors | {"value_head.weight": torch.ones(4)}, "unexpected: value_head"),
        ]:
            with pytest.raises(SchemaChangeError, match=cause):
                publisher.publish(changed_tensors, extra_files=tmp_path)
        assert publisher.publish(tensors, extra_files=tmp_path).version == 2


def test_tensor_that_transformers_does_not_know_may_not_be_dropped(cluster, tmp_path):
    (model := create_model("llama")).save_pretrained(tmp_path)
    rewrite_tensors(tmp_path, lambda tensors: tensors | {"value_head.weight": torch.ones(4)})
    with Publisher() as publisher:
        publisher.publish(tmp_path)
        with pytest.raises(SchemaChangeError, match="missing: value_head"):
            publisher.publish(model.state_dict(), extra_files=tmp_path)


EXPERT_NAME = "model.layers.0.block_sparse_moe.experts.{}.w1.weight"


@pytest.mark.parametrize(
    ("name", "new_name", "dtype"),
    [
        (EXPERT_NAME.format(0), EXPERT_NAME.format(77), "BF16"),  # It would load out of order.
        (EXPERT_NAME.format(1), EXPERT_NAME.format(1), "I8"),
        ("", "norm.weight", "BF16"),  # A second tensor for model.norm.weight.
        ("mtp.0.weight", "mtp.0.weight", "I8"),
        ("mtp.0.weight", "", ""),
    ],
)
def test_changes_that_loading_would_hide_are_refused(tmp_path, monkeypatch, name, new_name, dtype):
    (model := create_model("mixtral").bfloat16()).save_pretrained(tmp_path)
    monkeypatch.setattr(type(model), "_keys_to_ignore_on_load_unexpected", ["^mtp"])
    tensors = safetensors.torch.load_file(tmp_path / "model.safetensors")
    loaded_schema = {key: ("BF16", tuple(tensor.shape)) for key, tensor in tensors.items()}
    head_schema = loaded_schema | {f"mtp.{index}.weight": ("BF16", (4,)) for index in range(2)}
    model_format = ModelFormat((tmp_path / "config.json").read_text())
    check_schema(loaded_schema, head_schema, 1, model_format=model_format)
    schema = dict(head_schema)
    _, shape = schema.pop(name) if name else schema["model.norm.weight"]
    if new_name:
        schema[new_name] = dtype, shape
    with pytest.raises(SchemaChangeError):
        check_schema(schema, head_schema, 1, model_format=model_format)
