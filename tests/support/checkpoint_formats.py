"""Learners whose checkpoints an engine repacks: quantized ones, experts and drafts."""

import json
import shutil

import torch
import transformers
from safetensors.torch import load_file, save_file

from tests.support.learner import SETTINGS, Learner
from tests.support.quantization import write_quantized_model

INT4_GROUP_SIZE = 32
INT4_QUANTIZATION = {
    "quant_method": "compressed-tensors",
    "format": "pack-quantized",
    "ignore": ["lm_head", "re:.*\\.gate$"],
    "config_groups": {
        "group_0": {
            "targets": ["Linear"],
            "weights": {"num_bits": 4, "type": "int", "symmetric": True, "strategy": "group"}
            | {"group_size": INT4_GROUP_SIZE},
        }
    },
}


def edit_checkpoint(directory, edit_tensors, **settings) -> None:
    tensors = edit_tensors(load_file(directory / "model.safetensors"))
    save_file({name: t.clone() for name, t in tensors.items()}, directory / "model.safetensors")
    path = directory / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | settings))


def pack_int4_tensors(tensors):
    packed = {}
    for name, tensor in tensors.items():
        if tensor.ndim != 2 or ".layers." not in name or name.endswith(".gate.weight"):
            packed[name] = tensor
            continue
        groups = tensor.float().unflatten(1, (-1, INT4_GROUP_SIZE))
        scales = (groups.abs().amax(2, keepdim=True) / 7).bfloat16()
        values = ((groups / scales).round().clamp(-7, 7) + 8).long().view(len(tensor), -1, 8)
        packed[f"{name}_packed"] = (values << 4 * torch.arange(8)).sum(2).int()
        packed[f"{name}_scale"] = scales.squeeze(2)
        packed[f"{name}_shape"] = torch.tensor(tensor.shape)
    return packed


def dequantize_tensors(tensors):
    result = {}
    for name, tensor in tensors.items():
        if name.endswith("_packed"):
            tensor = ((tensor[..., None] >> 4 * torch.arange(8) & 15) - 8).flatten(1)
            name = name.removesuffix("_packed")
        scales = tensors.get(f"{name}_scale", tensors.get(f"{name}_scale_inv"))
        if scales is not None:
            for axis in range(2):
                scales = scales.repeat_interleave(tensor.shape[axis] // scales.shape[axis], axis)
            tensor = tensor.float() * scales
        if not name.endswith(("_scale", "_scale_inv", "_shape")):
            result[name] = tensor.bfloat16()
    return result


class QuantizingLearner(Learner):
    """`quantization` is "int4-group", or a name that `Publisher` takes.

    After each step, `model` has the quantized values.
    """

    max_mean_error = 0.06  # An engine may quantize the activations too.

    def __init__(self, directory, config, quantization: str) -> None:
        super().__init__(directory, config)
        self.quantization = quantization

    def save_step(self, density: float):
        directory = super().save_step(density)
        shutil.rmtree(output_directory := directory.with_name("quantized"), ignore_errors=True)
        if self.quantization == "int4-group":
            shutil.copytree(directory, output_directory)
            edit_checkpoint(
                output_directory, pack_int4_tensors, quantization_config=INT4_QUANTIZATION
            )
        else:
            write_quantized_model(directory, output_directory, self.quantization)
        (path,) = output_directory.glob("*.safetensors")
        edit_checkpoint(directory, lambda _: dequantize_tensors(load_file(path)))
        self.model.load_state_dict(type(self.model).from_pretrained(directory).state_dict())
        return output_directory


class DraftLearner(Learner):
    """Each version has a copy of its model in `draft/`, which predicts only that version."""

    def save_step(self, density: float):
        self.model.save_pretrained(super().save_step(density) / "draft")
        return self.directory


class MultiTokenLearner(Learner):
    """MiMo, which is Qwen2 with a multi-token prediction layer.

    Its layers add little to the embedding, so a draft that passes that through predicts most
    tokens. The first version's draft negates the embedding instead.
    """

    def __init__(self, directory) -> None:
        super().__init__(directory, transformers.Qwen2Config(**SETTINGS))
        self.model.model.embed_tokens.weight.mul_(200)
        self._sign = -1

    def save_step(self, density: float):
        def add_draft(tensors):
            prefix, size = "model.mtp_layers.0.", SETTINGS["hidden_size"]
            for name, tensor in list(tensors.items()):
                if name.startswith("model.layers.1."):
                    is_output = name.endswith(("o_proj.weight", "down_proj.weight"))
                    tensors[name.replace("model.layers.1.", prefix)] = tensor * (not is_output)
            tensors[f"{prefix}final_layernorm.weight"] = tensors["model.norm.weight"]
            for name in ("token", "hidden"):
                tensors[f"{prefix}{name}_layernorm.weight"] = torch.ones(size).bfloat16()
            projection = self._sign * torch.eye(size, 2 * size).roll(size, 1)
            return tensors | {f"{prefix}input_proj.weight": projection.bfloat16()}

        settings = {"architectures": ["MiMoForCausalLM"], "num_nextn_predict_layers": 1}
        edit_checkpoint(super().save_step(density), add_draft, **settings)
        self._sign = 1
        return self.directory
