"""Files that are written during a publish, are truncated, or hold an access token."""

import json
import os
import struct

import numpy
import pytest
import safetensors.numpy
import torch

import weightcast
from weightcast.config import MIB
from weightcast.publisher.snapshot import Snapshot
from weightcast.tensors.input_files import InputFiles


@pytest.mark.parametrize("dtype", [None, "float16"])
@pytest.mark.parametrize("method_name", ["publish", "publish_async"])
def test_write_that_keeps_the_size_and_the_time_fails_the_publish(
    cluster, tmp_path, monkeypatch, method_name, dtype
):
    def write_then_detach(snapshot):
        status = path.stat()
        with path.open("r+b") as file:
            file.seek(MIB)
            file.write(b"next")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        detach_source(snapshot)

    path, detach_source = tmp_path / "model.safetensors", Snapshot.detach_source
    safetensors.numpy.save_file({"weight": numpy.zeros(MIB, numpy.float32)}, path)
    monkeypatch.setattr(Snapshot, "detach_source", write_then_detach)
    with (
        weightcast.Publisher() as publisher,
        pytest.raises(weightcast.InvalidWeightsError, match="was modified"),
    ):
        getattr(publisher, method_name)(path, dtype=dtype)
    assert weightcast.find_versions() == []


def write_gguf(path):
    """It has an alignment of 64, an array of strings, and one Q8_0 tensor of 2 by 32 elements."""

    def encode_string(text):
        return struct.pack("<Q", len(text)) + text

    header = b"GGUF" + struct.pack("<IQQ", 3, 1, 2)
    header += encode_string(b"general.alignment") + struct.pack("<II", 4, 64)
    header += encode_string(b"tokens") + struct.pack("<IIQ", 9, 8, 2) + 2 * encode_string(b"a")
    header += encode_string(b"weight") + struct.pack("<IQQIQ", 2, 32, 2, 8, 0)
    path.write_bytes(header + bytes(-len(header) % 64 + 2 * 34))


FILE_WRITERS = {
    "model.gguf": write_gguf,
    "pytorch_model.bin": lambda path: torch.save({"weight": torch.ones(10)}, path),
    "weights.npy": lambda path: numpy.save(path, numpy.ones(10)),
}


def open_directory(directory):
    input_files = InputFiles()
    try:
        input_files.open_files(directory)
    finally:
        input_files.close()


@pytest.mark.parametrize("name", list(FILE_WRITERS))
def test_truncated_weights_are_refused(tmp_path, name):
    FILE_WRITERS[name](path := tmp_path / name)
    open_directory(tmp_path)
    for size in reversed(range(path.stat().st_size)):
        os.truncate(path, size)
        with pytest.raises(weightcast.InvalidWeightsError, match=f"{name} is truncated"):
            open_directory(tmp_path)


@pytest.mark.parametrize("name", list(FILE_WRITERS))
def test_weights_whose_header_is_only_reserved_are_refused(tmp_path, name):
    FILE_WRITERS[name](path := tmp_path / name)
    path.write_bytes(bytes(16) + path.read_bytes()[16:])
    with pytest.raises(weightcast.InvalidWeightsError, match="header is not written"):
        open_directory(tmp_path)


def test_only_a_rank_of_a_distributed_checkpoint_may_write_an_empty_file(tmp_path):
    (tmp_path / "__1_0.distcp").touch()
    open_directory(tmp_path)
    (tmp_path / "model.onnx").touch()
    with pytest.raises(weightcast.InvalidWeightsError, match=r"model\.onnx is truncated"):
        open_directory(tmp_path)


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ('"shape":[0],"dtype":"U8"}', "'dtype' twice"),
        ('"shape":[0]},"__metadata__":{},"__metadata__":{}', "'__metadata__' twice"),
        (f'"shape":[{1 << 40},{1 << 40},0]}}', "overflow"),
    ],
)
def test_safetensors_header_that_the_library_rejects_is_refused(tmp_path, fields, expected_message):
    header = f'{{"a":{{"dtype":"F32","data_offsets":[0,0],{fields}}}'.encode()
    (path := tmp_path / "model.safetensors").write_bytes(struct.pack("<Q", len(header)) + header)
    with pytest.raises(safetensors.SafetensorError):
        safetensors.numpy.load_file(path)
    with pytest.raises(weightcast.InvalidWeightsError, match=expected_message):
        open_directory(tmp_path)


def test_settings_with_an_access_token_are_refused_without_quoting_it(tmp_path):
    safetensors.numpy.save_file({"weight": numpy.zeros(1)}, tmp_path / "model.safetensors")
    path, token = tmp_path / "tokenizer_config.json", "hf_" + 34 * "x"
    path.write_text(json.dumps({"token": None, "hf_device_map": "auto"}))
    open_directory(tmp_path)
    path.write_text(json.dumps({"token": token}))
    with pytest.raises(weightcast.InvalidWeightsError, match="access token") as raised:
        open_directory(tmp_path)
    assert token not in str(raised.value)


def test_empty_marker_beside_a_checkpoint_is_no_truncated_weight_file(tmp_path):
    (tmp_path / "model.ckpt").write_bytes(b"weights")
    (tmp_path / "model.ckpt.done").touch()
    open_directory(tmp_path)
    for suffix in ("index", "meta", "data-00000-of-00001", "onnx"):
        (path := tmp_path / f"model.ckpt.{suffix}").touch()
        with pytest.raises(weightcast.InvalidWeightsError, match=f"{suffix} is truncated"):
            open_directory(tmp_path)
        path.unlink()
