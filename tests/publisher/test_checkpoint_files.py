"""A cast or a partitioning of a directory combines only the shards of one model."""

import json

import numpy
import pytest
import safetensors.numpy

import weightcast

MODEL = {"first": numpy.full(8, 1, numpy.float32), "second": numpy.full(8, 2, numpy.float32)}
OTHER = {"base_model.model.q.lora_A.weight": numpy.full(4, 3, numpy.float32)}


def assert_tensors(path, expected, dtype):
    actual = safetensors.numpy.load_file(path)
    assert actual.keys() == expected.keys()
    assert all(actual[name].dtype == dtype for name in expected)
    assert all(numpy.array_equal(actual[name], value) for name, value in expected.items())


@pytest.mark.parametrize(("dtype", "partition_count"), [("float16", 1), ("float16", 2), (None, 2)])
def test_value_head_and_adapter_keep_their_files(fetch_version, tmp_path, dtype, partition_count):
    (directory := tmp_path / "model").mkdir()
    value_head = {"value.weight": numpy.full(4, 4, numpy.float32)}
    for stem, tensors in {"model": MODEL, "adapter_model": OTHER, "value_head": value_head}.items():
        safetensors.numpy.save_file(tensors, directory / f"{stem}.safetensors")
    for name in ("config.json", "adapter_config.json"):
        (directory / name).write_text("{}")
    with weightcast.Publisher(partition_count=partition_count) as publisher:
        publisher.publish(directory, dtype=dtype, include="value_head.safetensors")
    fetched, dtype = fetch_version(1), dtype or "float32"
    assert_tensors(fetched / "value_head.safetensors", value_head, dtype)
    assert_tensors(fetched / "adapter_model.safetensors", OTHER, dtype)
    assert (fetched / "adapter_config.json").exists()
    if partition_count == 1:
        assert_tensors(fetched / "model.safetensors", MODEL, dtype)
    else:
        index = json.loads((fetched / "model.safetensors.index.json").read_text())
        assert index["weight_map"].keys() == MODEL.keys()
        for name, file_name in index["weight_map"].items():
            assert_tensors(fetched / file_name, {name: MODEL[name]}, dtype)


def test_cast_keeps_the_names_and_the_index_of_another_layout(fetch_version, tmp_path):
    (directory := tmp_path / "model").mkdir()
    weight_map = {name: f"diffusion_pytorch_model-{name}.safetensors" for name in MODEL}
    for name, file_name in weight_map.items():
        safetensors.numpy.save_file({name: MODEL[name]}, directory / file_name)
    index_name = "diffusion_pytorch_model.safetensors.index.json"
    index = {"metadata": {"total_size": 64}, "weight_map": weight_map}
    (directory / index_name).write_text(json.dumps(index))
    with weightcast.Publisher() as publisher:
        publisher.publish(directory, dtype="float16")
    fetched = fetch_version(1)
    assert {path.name for path in fetched.iterdir()} == {index_name, *weight_map.values()}
    assert json.loads((fetched / index_name).read_text()) == index | {
        "metadata": {"total_size": 32}
    }
    for name, file_name in weight_map.items():
        assert_tensors(fetched / file_name, {name: MODEL[name]}, "float16")
