"""`quantization` turns a learner's tensors into a standard quantized checkpoint."""

import json

import pytest
import torch
from safetensors.torch import save_file

from tests.publisher.test_distributed import RANK_COUNT, load_tensors, run_ranks
from tests.support.quantization import create_model, dequantize_tensors, write_quantized_model
from weightcast import ConfigurationError, InvalidWeightsError, Publisher
from weightcast.tensors.cast import TensorCast
from weightcast.tensors.flat_tensor import flatten_tensor
from weightcast.tensors.quantization_schemes import SCHEMES
from weightcast.tensors.source import MemorySegment, SourceFile, read_segment

NAME = "model.layers.0.mlp.down_proj.weight"
each_format = pytest.mark.parametrize("format_name", SCHEMES)


def create_matrix(dtype=torch.bfloat16):
    """Its blocks have magnitudes from 1e-6 to 1e3, and one is zero."""
    generator = torch.Generator().manual_seed(0)
    magnitudes = torch.tensor([[1e-6, 0.02, 1e3], [0.0, 1.0, 448.0]]).kron(torch.ones(128, 128))
    return (torch.randn(256, 384, generator=generator) * magnitudes).to(dtype)


def quantize_matrix(format_name, matrix):
    scales = SCHEMES[format_name].compute_scales(matrix)
    return SCHEMES[format_name].compute_values(matrix, scales), scales


def get_bytes(tensors):
    return {
        name: (item.dtype, item.shape, item.cpu().view(torch.uint8).numpy().tobytes())
        for name, item in tensors.items()
    }


def build_configuration(shapes, keep_dtype=None, text=b"{}"):
    cast = TensorCast.from_arguments(None, keep_dtype, "fp8-block")
    files = [SourceFile("config.json", [MemorySegment.from_buffer(text)])]
    [file] = cast.update_configuration(files, shapes.items())
    return json.loads(read_segment(file, file.length))["quantization_config"]


@each_format
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32, torch.float64])
def test_each_value_is_rounded_to_the_nearest_of_a_tight_scale(format_name, dtype):
    matrix = create_matrix(dtype)
    values, scales = quantize_matrix(format_name, matrix)
    errors = dequantize_tensors({NAME: values, f"{NAME}_scale": scales})[NAME] - matrix.float()
    if format_name == "fp8-block":
        maxima = values.float().view(2, 128, 3, 128).abs().amax((1, 3))
        assert ((maxima >= 224) | (maxima == 0)).all() and (scales.frexp().mantissa == 0.5).all()
        max_errors = (matrix.float().abs() / 16).maximum(scales.kron(torch.ones(128, 128)) / 1024)
    else:
        assert (values.abs().amax(1) >= 126).all() and (scales == scales.bfloat16()).all()
        max_errors = scales * 0.50001
    assert (errors.abs() <= max_errors).all()


@each_format
@pytest.mark.parametrize("value", [torch.nan, torch.inf, -torch.inf])
def test_value_that_is_not_finite_makes_its_block_nan(format_name, value):
    matrix = create_matrix()
    matrix[200, 300] = value
    values, scales = quantize_matrix(format_name, matrix)
    assert scales[~scales.isfinite()].view(torch.int32).tolist() == [0x7FC00000]
    assert not values[200, 256:].view(torch.uint8).any()


@pytest.mark.gpu
@pytest.mark.skipif(not torch.cuda.is_available(), reason="no GPU")
@each_format
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32])
def test_gpu_gives_the_bytes_of_the_cpu(format_name, dtype):
    matrix = create_matrix(dtype).repeat(8, 8) * torch.rand(2048, 3072, dtype=dtype)
    matrix[0, 0], matrix[300, 300], matrix[600:800] = torch.nan, torch.inf, matrix[600:800] * 1e-38
    expected, actual = (quantize_matrix(format_name, item) for item in (matrix, matrix.cuda()))
    assert get_bytes(dict(enumerate(actual))) == get_bytes(dict(enumerate(expected)))


@each_format
@pytest.mark.parametrize("has_autocast", [False, True])
def test_any_range_of_a_segment_can_be_read(format_name, has_autocast, monkeypatch):
    monkeypatch.setattr("weightcast.tensors.quantization._STEP_ELEMENT_COUNTS", {"cpu": 1000})
    matrix = create_matrix()
    parts = TensorCast.from_arguments(None, None, format_name).convert_tensor(
        flatten_tensor(NAME, matrix)
    )
    for part, expected in zip(parts, quantize_matrix(format_name, matrix), strict=True):
        content = expected.view(torch.uint8).numpy().tobytes()
        assert (part.shape, part.content.length) == (expected.shape, len(content))
        for start, stop in ((0, None), (1, -1), (len(content) // 2 - 1, len(content) // 2 + 2)):
            output = memoryview(bytearray(len(content[start:stop])))
            with torch.autocast("cpu", enabled=has_autocast):  # The caller's thread may read it.
                part.content.copy_to(start, output)
            assert output == content[start:stop]


@each_format
def test_every_kind_of_input_gives_one_version(cluster, fetch_version, tmp_path, format_name):
    model, directory = create_model("qwen3_moe", tie_word_embeddings=True), tmp_path / "model"
    model.save_pretrained(directory)
    weights = model.state_dict()
    with Publisher(quantization=format_name) as publisher:
        digests = {
            publisher.publish_async(items, extra_files=directory).result().digest
            for items in (weights, iter(weights.items()), iter(weights.items()))
        }
        master_weights = model.float().state_dict()
        digests.add(
            publisher.publish(master_weights, extra_files=directory, dtype="bfloat16").digest
        )
        initial_bytes = publisher.encoded_bytes
        master_weights["model.layers.0.self_attn.q_proj.weight"][0, :9] = 0
        assert publisher.publish(master_weights, extra_files=directory, dtype="bfloat16").version
        assert publisher.encoded_bytes - initial_bytes < 2000
    assert len(digests) == 1
    result = cluster.run_command("publish", directory, "--quantization", format_name)
    assert result.returncode == 0, result.stderr
    expected = write_quantized_model(directory, tmp_path / "expected", format_name)
    for output in map(fetch_version, (1, 6)):
        assert get_bytes(load_tensors(output)) == get_bytes(load_tensors(expected))
        assert (output / "config.json").read_text() == (expected / "config.json").read_text()
    dtypes = {name: tensor.dtype for name, tensor in load_tensors(expected).items()}
    unquantized = {name.split(".")[-2] for name in dtypes if dtypes[name] is torch.bfloat16}
    assert {name for name in unquantized if "norm" not in name} == {"embed_tokens", "gate"}


def test_ranks_give_the_bytes_of_one_process_although_blocks_span_shards(fetch_version, tmp_path):
    """Three ranks divide 384 rows at block boundaries, 256 within blocks, and 128 within one."""
    model = create_model("qwen3_moe", mlp_only_layers=[0])
    model.save_pretrained(tmp_path / "model")
    torch.save(model.state_dict(), tmp_path / "model.pt")
    results = run_ranks("quantization", tmp_path)
    assert len(results) == RANK_COUNT
    for *successes, failure in results:
        assert [item["outcome"] for item in successes] == list(range(1, 10))
        assert "quantization differs between the ranks" in failure["outcome"]
    for name, versions in {"fp8-block": range(2, 6), "int8-channel": range(6, 10)}.items():
        expected = write_quantized_model(tmp_path / "model", tmp_path / name, name)
        for output in map(fetch_version, versions):
            assert get_bytes(load_tensors(output)) == get_bytes(load_tensors(expected))
            assert (output / "config.json").read_text() == (expected / "config.json").read_text()


def test_configuration_lists_every_other_matrix():
    modules = [
        "model.embed_tokens",
        "model.layers.0.mlp.gate",
        "model.layers.0.mlp.shared_expert_gate",
        "model.layers.0.self_attn.kv_a_proj_with_mqa",
        "model.layers.0.self_attn.o_proj",
        "model.vision_tower.encoder.layers.0.self_attn.q_proj",
        "model.video_tower.encoder.layers.0.self_attn.q_proj",
        "model.connector.perceiver_resampler.layers.0.self_attn.q_proj",
        "vpm.encoder.layers.0.self_attn.q_proj",
    ]
    shapes = {f"{name}.weight": (128, 128) for name in modules} | {NAME: (128, 128)}
    shapes |= {"model.norm.weight": (128,), "model.layers.1.mlp.experts.down_proj": (4, 128, 128)}
    configuration = build_configuration(shapes, ["*.o_proj.weight", "*.experts.*"])
    expected = sorted(["lm_head", "model.layers.1.mlp.experts", *modules])
    assert configuration["modules_to_not_convert"] == expected


@pytest.mark.parametrize(
    ("names", "keep_dtype", "message"),
    [
        (["self_attn.q_proj.weight", "self_attn.k_proj.weight"], "*.k_proj.*", "both or neither"),
        (["mlp.gate_proj.weight", "mlp.up_proj.weight"], "*.up_proj.*", "both or neither"),
        (["mlp.experts.0.w1.weight", "mlp.experts.1.w2.weight"], "*.w2.*", "both or neither"),
        (["attn.c_attn.weight"], None, "applies to no tensor"),
    ],
)
def test_selection_that_no_engine_loads_is_refused(names, keep_dtype, message):
    with pytest.raises(InvalidWeightsError, match=message):
        build_configuration({f"model.layers.0.{name}": (128, 128) for name in names}, keep_dtype)


def test_invalid_input_is_refused_with_its_cause(cluster, tmp_path):
    with pytest.raises(ConfigurationError, match="'fp8' is not one of fp8-block, int8-channel"):
        Publisher(quantization="fp8")
    with pytest.raises(InvalidWeightsError, match="already has a quantization_config"):
        build_configuration({}, text=b'{"quantization_config": {"quant_method": "awq"}}')
    (directory := tmp_path / "model").mkdir()
    (directory / "config.json").write_text("{}")
    matrix = create_matrix()
    with Publisher(quantization="fp8-block") as publisher:
        for weights, message in (
            ({NAME: matrix[:192]}, r"shape=\(192, 384\) is not a multiple of 128"),
            ({NAME: matrix.to(torch.int8)}, "dtype=I8 is already quantized"),
            ({NAME: matrix, f"{NAME}_scale_inv": matrix[0]}, "occurs twice"),
            ({NAME: matrix, "model.layers.0.mlp.experts.w1": matrix[None]}, "stacks 1 experts"),
        ):
            with pytest.raises(InvalidWeightsError, match=message):
                publisher.publish(weights, extra_files=directory)
        with pytest.raises(InvalidWeightsError, match=r"needs the model's config\.json"):
            publisher.publish({NAME: matrix})
        save_file({NAME: matrix}, directory / "model.safetensors", {NAME.replace("0", "1"): NAME})
        with pytest.raises(InvalidWeightsError, match="cannot quantize the tied tensors"):
            publisher.publish(directory)
        assert publisher.publish({NAME: matrix}, extra_files=directory).version == 1
