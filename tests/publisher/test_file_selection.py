"""Which files of the directories that real tools write join a version."""

import json

import pytest
import safetensors.numpy

from tests.publisher.test_inputs import ONES, take_snapshot, write_files
from weightcast import ConfigurationError, InvalidWeightsError
from weightcast.tensors.base_model import _hash_files

MODEL = "config.json generation_config.json model.safetensors tokenizer.json chat_template.jinja"
RUN_FILES = (
    "config.yaml run_config.json params.json eval_answers.jsonl train.log train.py rollouts.pt "
    "README.md logs/config.json data/train.bin training_args.bin"
)
ROLLOUTS = "rollouts/step_1.safetensors rollouts/model_outputs.safetensors rollouts/config.json"


def write_layout(directory, names):
    write_files(directory, names.split())
    for path in directory.rglob("*.safetensors"):
        safetensors.numpy.save_file({path.stem: ONES}, path)


@pytest.mark.parametrize(
    ("expected_names", "omitted_names"),
    [
        (MODEL, RUN_FILES),
        (MODEL, "checkpoint-1/model.safetensors checkpoint-1/config.json runs/events.out"),
        (f"{MODEL} tekken.json", "consolidated.safetensors params.json"),
        (MODEL, "original/model.safetensors original/config.json metal/model.bin"),
        (MODEL, "pytorch_model.bin tf_model.h5 onnx/model.onnx value_head.safetensors"),
        (f"{MODEL} additional_chat_templates/tools.jinja", "additional_chat_templates/notes.txt"),
        ("consolidated.safetensors params.json tokenizer.model.v3", "train.log"),
        ("adapter_config.json adapter_model.safetensors", "ref/adapter_model.safetensors"),
        ("config.json pytorch_model.bin vocab.json merges.txt", RUN_FILES),
        ("model-q8.gguf", RUN_FILES),
        ("a.safetensors b.fp16.safetensors", f"a.fp16.safetensors {RUN_FILES}"),
        ("policy.pt", "optimizer.pt config.yaml replay_buffer.pkl rollouts.pt"),
        ("layer0.npy layer1.npy", "data/train.bin"),
        ("final/model.safetensors", "rollouts.pkl answers.npy"),
        ("final/model.safetensors final/config.json", ROLLOUTS),
        ("final/adapter_model.safetensors", ROLLOUTS),
        ("policy/a.safetensors value/head.safetensors draft_model/weights.safetensors", ROLLOUTS),
        (
            "model_index.json unet/config.json unet/diffusion_pytorch_model.fp16.safetensors "
            "text_encoder/model.safetensors vae/pytorch_model.bin scheduler/scheduler_config.json",
            f"single_file.safetensors {ROLLOUTS}",
        ),
        (
            "policy/model.safetensors value/model.safetensors tokenizer/tokenizer.json",
            "policy/config.yaml logs/config.json data/train.bin",
        ),
    ],
)
def test_only_one_copy_of_the_model_is_selected(tmp_path, expected_names, omitted_names):
    write_layout(tmp_path, f"{expected_names} {omitted_names}")
    assert take_snapshot(tmp_path).keys() == set(expected_names.split())


def test_run_files_in_extra_files_are_omitted_and_named(tmp_path, caplog):
    write_layout(tmp_path, f"{MODEL} hydra.yaml answers/test.jsonl")
    assert take_snapshot({"a": ONES}, tmp_path).keys() == set(MODEL.split())
    assert "omitted from the version: 'answers/', 'hydra.yaml'." in caplog.text


def test_index_selects_the_shards_among_those_of_an_earlier_save(tmp_path):
    write_layout(tmp_path, "config.json part.safetensors model-00001-of-00003.safetensors")
    index_path = tmp_path / "model.safetensors.index.json"
    index_path.write_text(json.dumps({"weight_map": {"part": "part.safetensors"}}))
    assert take_snapshot(tmp_path).keys() == {"config.json", "part.safetensors", index_path.name}


def test_code_is_selected_through_auto_map_and_relative_imports(tmp_path):
    write_layout(tmp_path, f"{MODEL} train.py rotary.py norm.py")
    (tmp_path / "config.json").write_text('{"auto_map": {"AutoModel": "org/name--network.Model"}}')
    (tmp_path / "network.py").write_text("import train\nfrom .layers import Block\n")
    (tmp_path / "layers.py").write_text("from . import (\n    rotary,\n    norm, network)\n")
    code_names = {"network.py", "layers.py", "rotary.py", "norm.py"}
    assert take_snapshot(tmp_path).keys() == {*MODEL.split(), *code_names}


@pytest.mark.parametrize(
    ("patterns", "added_names", "removed_names"),
    [
        ({"include": "*.txt"}, "a.txt prompts/b.txt", ""),
        ({"include": "**/*.txt"}, "a.txt prompts/b.txt", ""),
        ({"include": ["./prompts/"]}, "prompts/b.txt prompts/deep/c.md", ""),
        ({"include": "prompts/deep/c.md"}, "prompts/deep/c.md", ""),
        ({"include": "*", "exclude": ["prompts", "*.jinja"]}, "a.txt", "chat_template.jinja"),
        ({"include": ["token.txt", "optimizer.pt"]}, "token.txt optimizer.pt", ""),
    ],
)
@pytest.mark.parametrize("is_extra", [False, True])
def test_patterns_add_and_remove_files(tmp_path, is_extra, patterns, added_names, removed_names):
    write_layout(tmp_path, f"{MODEL} a.txt prompts/b.txt prompts/deep/c.md token.txt optimizer.pt")
    arguments = ({"a": ONES}, tmp_path) if is_extra else (tmp_path,)
    expected_names = set(f"{MODEL} {added_names}".split()) - set(removed_names.split())
    assert take_snapshot(*arguments, **patterns).keys() == expected_names


@pytest.mark.parametrize(
    ("include", "error_type"),
    [("absent.txt", InvalidWeightsError), ("/etc", ConfigurationError), (7, ConfigurationError)],
)
def test_invalid_pattern_is_refused_by_name(tmp_path, include, error_type):
    write_layout(tmp_path, MODEL)
    with pytest.raises(error_type, match=f"include={include!r}"):
        take_snapshot(tmp_path, include=include)


@pytest.mark.parametrize("name", ["checkpoint-500/model.safetensors", "state/0a1b"])
def test_directory_whose_weights_would_be_omitted_is_refused(tmp_path, name):
    write_layout(tmp_path, f"config.json {name}")
    with pytest.raises(InvalidWeightsError, match=f"It has '{name.split('/')[0]}/'.*--include"):
        take_snapshot(tmp_path)
    assert take_snapshot(tmp_path, include="*").keys() == {"config.json", name}


def test_data_files_of_a_run_are_not_taken_for_its_weights(tmp_path):
    write_layout(tmp_path, f"checkpoint-500/model.safetensors answers.npy {RUN_FILES}")
    with pytest.raises(InvalidWeightsError, match="pass the directory of one checkpoint"):
        take_snapshot(tmp_path)


@pytest.mark.parametrize(
    "names",
    [
        f"checkpoint-500/model.safetensors {ROLLOUTS}",
        "checkpoint-500/model.safetensors rollouts.safetensors",
        "final/model.safetensors rollouts.safetensors",
    ],
)
def test_run_without_an_unambiguous_model_is_refused(tmp_path, names):
    write_layout(tmp_path, names)
    with pytest.raises(InvalidWeightsError, match="pass the directory of one checkpoint"):
        take_snapshot(tmp_path)


def test_model_configuration_identifies_a_component_with_any_names(tmp_path):
    write_layout(tmp_path, f"encoder/part.safetensors {ROLLOUTS}")
    (tmp_path / "encoder/config.json").write_text('{"model_type": "custom"}')
    assert take_snapshot(tmp_path).keys() == {"encoder/config.json", "encoder/part.safetensors"}


def test_adapter_is_bound_to_the_values_of_its_base_model_in_any_sharding(tmp_path):
    def bind_adapter(base_name, *shards):
        (base := tmp_path / base_name).mkdir()
        for number, tensors in enumerate(shards, 1):
            name = f"model-{number:05}-of-{len(shards):05}.safetensors"
            safetensors.numpy.save_file(tensors, base / name)
        settings = {"base_model_name_or_path": str(base)}
        (tmp_path / "adapter_config.json").write_text(json.dumps(settings))
        return take_snapshot({"a.lora_A.weight": ONES}, tmp_path)["base_model.json"]

    expected = bind_adapter("single", {"a": ONES, "b": ONES})
    assert bind_adapter("sharded", {"b": ONES}, {"a": ONES}) == expected
    assert bind_adapter("other", {"a": ONES, "b": 2 * ONES}) != expected


def test_existing_base_model_file_must_match_a_base_that_this_host_has(tmp_path):
    (base := tmp_path / "base").mkdir()
    safetensors.numpy.save_file({"a": ONES}, base / "model.safetensors")
    (directory := tmp_path / "adapter").mkdir()
    settings, tensors = {"base_model_name_or_path": str(base)}, {"a.lora_A.weight": ONES}
    (directory / "adapter_config.json").write_text(json.dumps(settings))
    expected = take_snapshot(tensors, directory)
    (directory / "base_model.json").write_bytes(expected["base_model.json"])
    assert take_snapshot(tensors, directory) == expected
    safetensors.numpy.save_file({"b": ONES}, base / "model.safetensors")
    _hash_files.cache_clear()  # The file's change time may be equal.
    with pytest.raises(InvalidWeightsError, match=r"base_model\.json"):
        take_snapshot(tensors, directory)
    (base / "model.safetensors").unlink()
    assert take_snapshot(tensors, directory) == expected
