"""`dtype` and `keep_dtype`, compared with torch's own cast."""

import itertools
import json
import tracemalloc

import numpy as np
import pytest
import safetensors.torch
import torch
import transformers

import weightcast
from tests.publisher.test_distributed import load_tensors
from tests.publisher.test_inputs import EMPTY_GGUF
from tests.support.tiny_model import write_tiny_model
from weightcast.frameworks.casting import cast_tensors
from weightcast.tensors.cast import BLOCK_ELEMENT_COUNT, TensorCast
from weightcast.tensors.flat_tensor import flatten_tensor
from weightcast.tensors.source import read_segment

TARGET_DTYPES = [torch.bfloat16, torch.float16, torch.float32]


def create_values(dtype):
    """Every 16-bit pattern; for wider dtypes, with the low bits on and beside every tie."""
    high_bits = np.arange(1 << 16, dtype=np.uint32)
    if dtype.itemsize == 2:
        return torch.from_numpy(high_bits.astype(np.int16)).view(dtype)
    low_bits = [0, 1, 0xFFF, 0x1000, 0x1001, 0x3000, 0x7FFF, 0x8000, 0x8001, 0xFFFF]
    bits = (high_bits[:, None] << 16 | np.array(low_bits, np.uint32)).ravel()
    values = torch.from_numpy(bits.view(np.float32)).to(dtype)
    return values if dtype == torch.float32 else torch.cat([values * (1 + 2**-40), values * 1e30])


def cast_tensor(tensor, dtype):
    return TensorCast.from_arguments(dtype, None).cast_tensor(flatten_tensor("a", tensor)).content


@pytest.mark.usefixtures("each_implementation")
@pytest.mark.parametrize("source_dtype", [*TARGET_DTYPES, torch.float64])
@pytest.mark.parametrize("dtype", TARGET_DTYPES)
def test_every_value_is_rounded_as_torch_rounds_it(source_dtype, dtype):
    values = create_values(source_dtype)
    overflows = values.isfinite() & values.to(dtype).isinf()
    if overflows.any():
        limit = values[overflows].abs().min()
        for value in (limit, -limit):
            with pytest.raises(weightcast.InvalidWeightsError, match="would become infinite"):
                read_segment(cast_tensor(torch.stack([value * 0, value]), dtype), 1 << 30)
    values = values[~overflows]
    content = bytearray(read_segment(cast_tensor(values, dtype), 1 << 30))
    actual, expected = torch.frombuffer(content, dtype=dtype), values.to(dtype)
    is_number = ~expected.isnan()
    assert torch.equal(~actual.isnan(), is_number)
    if source_dtype != dtype == torch.bfloat16:  # Both implementations must give one digest.
        assert actual[~is_number].view(torch.int16).unique().tolist() == [0x7FC0]
    assert torch.equal(actual[is_number].view(torch.uint8), expected[is_number].view(torch.uint8))


def test_a_range_may_begin_and_end_within_an_element_or_a_block():
    values = torch.randn(2 * BLOCK_ELEMENT_COUNT + 3).bfloat16()
    segment, expected = cast_tensor(values, "float32"), values.float().numpy().tobytes()
    block_size = 4 * BLOCK_ELEMENT_COUNT
    bounds = [0, 1, 2, 7, block_size - 1, block_size, block_size + 5, len(expected)]
    for start, end in itertools.combinations_with_replacement(bounds, 2):
        segment.copy_to(start, content := memoryview(bytearray(end - start)))
        assert content == expected[start:end], (start, end)


@pytest.mark.usefixtures("each_implementation")
def test_every_kind_of_input_has_the_digest_of_tensors_that_torch_has_cast(fetch_version, tmp_path):
    torch.manual_seed(0)
    kept = {"layers.0.norm.weight": torch.randn(5), "step": torch.tensor(7)}
    kept["quantized"] = torch.randn(8).to(torch.float8_e4m3fn)
    masters = {"large": torch.randn(1200, 1001), "scalar": torch.tensor(0.1), "none": torch.ones(0)}
    options = {"dtype": torch.bfloat16, "keep_dtype": "*.norm.*"}
    with weightcast.Publisher() as publisher:
        for _ in range(2):
            masters["large"] += 1e-6
            weights = masters | kept
            expected = {name: tensor.bfloat16() for name, tensor in masters.items()} | kept
            safetensors.torch.save_file(weights, path := tmp_path / "model.safetensors")
            initial_bytes = publisher.encoded_bytes
            results = [
                publisher.publish_async(weights, **options).result(),
                publisher.publish(weights | {"large": masters["large"].numpy()}, **options),
                publisher.publish(iter(weights.items()), **options),
                publisher.publish(path, **options),
                publisher.publish(expected),
            ]
            assert len({result.digest for result in results}) == 1
        assert publisher.encoded_bytes - initial_bytes < 0.05 * expected["large"].nbytes
        with pytest.raises(weightcast.SchemaChangeError, match="F32"):  # Nothing is cast unasked.
            publisher.publish(weights)
    assert torch.equal(load_tensors(fetch_version(6))["large"], expected["large"])


def test_a_cast_allocates_no_copy_of_a_tensor():
    segment = cast_tensor(np.ones(16 << 20, np.float32), "bfloat16")
    destination = memoryview(bytearray(segment.length))
    tracemalloc.start()
    segment.copy_to(0, destination)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert destination == b"\x80\x3f" * (16 << 20)
    assert peak_bytes < 4 << 20


def test_invalid_arguments_publish_nothing(cluster, tmp_path, caplog):
    weights = dict.fromkeys(["embed_tokens.weight", "lm_head.weight"], torch.ones(3))
    (tmp_path / "model.gguf").write_bytes(EMPTY_GGUF)
    with weightcast.Publisher() as publisher:
        for options in ({"dtype": "int8"}, {"dtype": ""}, {"dtype": "float16", "keep_dtype": 1}):
            with pytest.raises(weightcast.ConfigurationError, match="dtype="):
                publisher.publish(weights, **options)
        for items in (weights, iter(weights.items())):
            with pytest.raises(weightcast.InvalidWeightsError, match="matches only one"):
                publisher.publish(items, dtype="float16", keep_dtype=["lm_head.*"])
        with pytest.raises(weightcast.InvalidWeightsError, match="only safetensors"):
            publisher.publish(tmp_path / "model.gguf", dtype="float16")
        assert publisher.publish(weights, dtype=np.float16, keep_dtype="nrom").version == 1
    assert "keep_dtype matches no tensor: pattern='nrom'" in caplog.text


def test_the_command_publishes_what_its_dry_run_lists(cluster, fetch_version, tmp_path):
    directory = write_tiny_model(tmp_path / "model", seed=0)
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    model.save_pretrained(directory, max_shard_size="30KB")
    arguments = ["publish", directory, "--dtype=bfloat16", "--keep-dtype=model.norm.weight"]
    arguments.append("--partition-count=2")
    listing = json.loads(cluster.run_command(*arguments, "--dry-run", "--json").stdout)["files"]
    assert "float32 tensors: 1, " in cluster.run_command(*arguments, "--dry-run").stdout
    assert [file["partition"] for file in listing if "dtypes" in file] == [0, 1]
    assert cluster.run_command(*arguments).returncode == 0
    directory = fetch_version(1)
    sizes = {path.name: path.stat().st_size for path in directory.iterdir()}
    assert sizes == {file["name"]: file["size"] for file in listing}
    loaded = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype="auto")
    torch.testing.assert_close(loaded.state_dict(), model.bfloat16().state_dict(), rtol=0, atol=0)


@pytest.mark.usefixtures("each_implementation")
def test_overflow_publishes_nothing_and_leaves_the_publisher_usable(fetch_version, tmp_path):
    weights = {"large": torch.ones(3 << 20), "mask": torch.tensor([torch.nan, -torch.inf])}
    with weightcast.Publisher() as publisher:
        publisher.publish(weights, dtype="float16")
        weights["large"][[0, -1]] = torch.tensor([2.0, 70_000.0])
        safetensors.torch.save_file(weights, path := tmp_path / "model.safetensors")
        for items in (weights, iter(weights.items()), path):
            with pytest.raises(weightcast.InvalidWeightsError, match="'large' to float16"):
                publisher.publish(items, dtype="float16")
        with pytest.raises(weightcast.InvalidWeightsError, match="'large' to float16"):
            publisher.publish_async(weights, dtype="float16").result()
        weights["large"][-1] = 3
        assert publisher.publish(weights, dtype="float16").version == 2
    assert torch.equal(load_tensors(fetch_version(2))["large"], weights["large"].half())


def test_cast_of_a_trainers_tensors_refuses_only_new_infinities():
    tensors = {"mask": torch.tensor([torch.nan, -torch.inf]), "empty": torch.ones(0)}
    assert dict(cast_tensors(tensors.items(), torch.float16, ())).keys() == tensors.keys()
    with pytest.raises(weightcast.InvalidWeightsError, match="'large' to float16"):
        list(cast_tensors([("large", torch.tensor([torch.nan, -7e4]))], torch.float16, ()))


@pytest.mark.parametrize(
    ("names", "expected_dtype"),
    [
        (
            "weight_scale weight_scale_inv weight_scale_2 input_global_scale k_scale scales "
            "gate_up_proj_scale_inv weight.absmax weight_zero_point e_score_correction_bias",
            "F32",
        ),
        ("weight bias layer_scale logit_scale weight_scale.weight", "BF16"),
    ],
)
def test_quantization_scales_and_router_biases_keep_their_dtype(names, expected_dtype):
    cast, tensor = TensorCast.from_arguments("bfloat16", None), torch.ones(1)
    for name in (f"model.layers.0.mlp.{name}" for name in names.split()):
        [(_, cast_by_trainer)] = cast_tensors([(name, tensor)], torch.bfloat16, ())
        assert cast.cast_tensor(flatten_tensor(name, tensor)).dtype == expected_dtype, name
        assert flatten_tensor(name, cast_by_trainer).dtype == expected_dtype, name
