"""Quantized copies of Hugging Face models, and the values that they stand for."""

import json
import shutil
from pathlib import Path

import weightcast
from weightcast.tensors.flat_tensor import flatten_tensor
from weightcast.tensors.quantization import Quantization
from weightcast.tensors.source import MemorySegment, SourceFile, read_segment
from weightcast.tensors.tensor_files import build_shard_files, split_into_shards

MODEL_OPTIONS = {
    "vocab_size": 300,
    "hidden_size": 256,
    "intermediate_size": 384,
    "moe_intermediate_size": 128,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 64,
    "num_experts": 4,
    "num_experts_per_tok": 4,  # With fewer, a rounding error could select another expert.
    "initializer_range": 0.05,
}


def write_quantized_model(directory: Path, output_directory: Path, name: str) -> Path:
    """`name` is "int8-channel", or "fp8-block" if each matrix's sizes are multiples of 128."""
    from safetensors.torch import load_file

    quantization = Quantization.from_name(name)
    tensors = [
        part
        for path in directory.glob("*.safetensors")
        for pair in load_file(path).items()
        for part in quantization.quantize_tensor(flatten_tensor(*pair))
    ]
    shutil.copytree(directory, output_directory, ignore=shutil.ignore_patterns("*.safetensors*"))
    content = MemorySegment.from_buffer((directory / "config.json").read_bytes())
    shapes = [(tensor.name, tensor.shape) for tensor in tensors]
    files = quantization.update_configuration([SourceFile("config.json", [content])], shapes)
    for file in [*files, *build_shard_files(split_into_shards(tensors), {})]:
        (output_directory / file.name).write_bytes(read_segment(file, file.length))
    return output_directory


def create_model(model_type: str = "llama", **options):
    """Return a random bf16 model that both formats can quantize."""
    import torch
    import transformers

    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(model_type, **MODEL_OPTIONS | options)
    return transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)


def dequantize_tensors(tensors):
    """Return a checkpoint's tensors with each matrix multiplied by its scales, in float32."""
    results = {name: item for name, item in tensors.items() if ".weight_scale" not in name}
    for scale_name in tensors.keys() - results.keys():
        scales, name = tensors[scale_name], scale_name.partition("_scale")[0]
        for dimension, size in enumerate(results[name].shape):
            scales = scales.repeat_interleave(size // scales.shape[dimension], dimension)
        results[name] = results[name].float() * scales
    return results


def load_dequantized_model(directory: Path, output_directory: Path):
    """Return the bf16 model that a quantized checkpoint stands for, without a loader's help."""
    import transformers
    from safetensors.torch import load_file, save_file

    output_directory.mkdir()
    tensors = dequantize_tensors(load_file(directory / "model.safetensors"))
    save_file(tensors, output_directory / "model.safetensors")
    fields = json.loads((directory / "config.json").read_text())
    del fields["quantization_config"]
    (output_directory / "config.json").write_text(json.dumps(fields))
    return transformers.AutoModelForCausalLM.from_pretrained(output_directory)


def publish_quantized_model(start_cluster, model, name: str, directory: Path) -> Path:
    """Return the directory of the version that a learner publishes from `model`."""
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    model.save_pretrained(directory / "learner")
    with weightcast.Publisher(quantization=name) as publisher:
        publisher.publish(model.state_dict(), extra_files=directory / "learner")
    assert cluster.run_command("fetch", "1", directory / "version").returncode == 0
    return directory / "version"
