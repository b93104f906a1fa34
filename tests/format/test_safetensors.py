import json
import random

import numpy
import pytest
import safetensors
import safetensors.numpy

from weightcast.errors import InvalidWeightsError
from weightcast.format.safetensors import build_schema, decode_header, encode_header

ARRAYS = {
    "matrix": numpy.arange(12, dtype=numpy.float32).reshape(3, 4),
    "scalar": numpy.array(383, numpy.int64),
    "empty": numpy.zeros((0, 5), numpy.float16),
    "flags ü": numpy.array([True, False, True]),
}


def build_file(header, data=b""):
    encoded = header if isinstance(header, bytes) else json.dumps(header).encode()
    return len(encoded).to_bytes(8, "little") + encoded + data


def make_entry(dtype="U8", shape=(4,), offsets=(0, 4)):
    return {"dtype": dtype, "shape": shape, "data_offsets": offsets}


def test_parses_the_reference_writers_file():
    content = safetensors.numpy.save(ARRAYS, metadata={"format": "np"})
    tensors = decode_header(memoryview(content), len(content), "model.safetensors").tensors
    assert {
        tensor.name: (tensor.shape, content[tensor.offset : tensor.offset + tensor.length])
        for tensor in tensors
    } == {name: (array.shape, array.tobytes()) for name, array in ARRAYS.items()}


def test_reference_reader_loads_our_header():
    prefix = encode_header([("matrix", "F32", (3, 4)), ("scalar", "I64", ())], {"tied": "matrix"})
    content = prefix + ARRAYS["matrix"].tobytes() + ARRAYS["scalar"].tobytes()
    loaded = safetensors.numpy.load(content)
    assert len(prefix) % 64 == 0
    assert loaded["matrix"].tolist() == ARRAYS["matrix"].tolist()
    assert loaded["scalar"] == 383
    schema = build_schema({"encoder/m": decode_header(prefix, len(content), "m")})
    assert schema["encoder/tied"] == schema["encoder/matrix"] == ("F32", (3, 4))


def test_other_writers_metadata_is_an_alias_only_in_the_form_of_a_parameter_name():
    metadata = {"monitor": "matrix", "lm_head.weight": "matrix", "format": "pt"}
    content = safetensors.numpy.save(ARRAYS, metadata=metadata)
    assert decode_header(content, len(content), "m").aliases == {"lm_head.weight": "matrix"}


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"", "too small"),
        (b"\xff" * 64, "header_size="),
        (build_file(b"{not json"), "malformed"),
        (build_file(b'{"\xff\xfe": 1}'), "header"),
        (build_file([1]), "Expected `object`"),
        (build_file(b'{"a":' + b"[" * 200_000), "recursion"),
        (build_file({"__metadata__": {"step": 1}}), "__metadata__"),
        (build_file({"a": {"dtype": "U8"}}), "missing required field"),
        (build_file({"a": make_entry("F7")}, bytes(4)), "dtype='F7'"),
        (build_file({"a": make_entry(shape=(-4,))}, bytes(4)), ">= 0"),
        (build_file({"a": make_entry(shape=(1 << 62,) * 64)}, bytes(4)), "do not span"),
        (build_file({"a": make_entry(shape=(1,) * 65)}, bytes(4)), "length <= 64"),
        (build_file({"a": make_entry("F4", (3,), (0, 1))}, bytes(1)), "whole number"),
        (build_file({"a": make_entry(offsets=(4, 0))}, bytes(4)), "do not span"),
        (build_file({"a": make_entry(offsets=(4, 8))}, bytes(8)), "expected_offset"),
        (build_file({"a": make_entry(), "b": make_entry()}, bytes(4)), "expected_offset"),
        (build_file({"a": make_entry()}, bytes(3)), "file_size="),
        (build_file({"a": make_entry()}, bytes(5)), "file_size="),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_malformed_file_is_refused_with_its_name_and_the_cause(content, expected_message):
    with pytest.raises(InvalidWeightsError, match=r"bad\.safetensors") as error:
        decode_header(content, len(content), "bad.safetensors")
    assert expected_message in str(error.value)
    assert len(str(error.value)) < 1000


def test_fuzzed_header_is_refused_or_agrees_with_the_reference_reader():
    original = safetensors.numpy.save(ARRAYS, metadata={"format": "np"})
    header_end = 8 + int.from_bytes(original[:8], "little")
    generator = random.Random(0)
    accepted_count = 0
    for _ in range(20_000):
        content = bytearray(original)
        for _ in range(generator.randint(1, 3)):
            content[generator.randrange(header_end)] = generator.choice(
                b'0123456789-.,:"\\{}[] eFIU\x00\xff'
            )
        try:
            tensors = decode_header(bytes(content), len(content), "fuzzed").tensors
        except InvalidWeightsError:
            continue
        accepted_count += 1
        assert {
            tensor.name: content[tensor.offset : tensor.offset + tensor.length]
            for tensor in tensors
        } == {name: tensor["data"] for name, tensor in safetensors.deserialize(bytes(content))}
    assert 100 < accepted_count < 10_000


def test_name_in_two_files_of_one_directory_is_refused():
    header = decode_header(content := build_file({"a": make_entry()}, bytes(4)), len(content), "m")
    assert set(build_schema({"x/m": header, "y/m": header})) == {"x/a", "y/a"}
    with pytest.raises(InvalidWeightsError, match="tensor 'a'"):
        build_schema({"first": header, "second": header})
