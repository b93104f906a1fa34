"""Reads a PEFT LoRA adapter. Every engine and the audit apply it as these factors."""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy

from weightcast.engines.tensor_names import is_ignored
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import (
    ADAPTER_CONFIGURATION_NAME,
    ADAPTER_STEM,
    decode_configuration,
    format_names,
)
from weightcast.tensors.lora_settings import FACTOR_NAME, LoraSettings, parse_lora_settings
from weightcast.versions.tensors import TensorView, decode_tensors, map_safetensors_files

WEIGHTS_NAME = f"{ADAPTER_STEM}.safetensors"
NAME_PREFIX = "base_model.model."


class Factors(NamedTuple):
    """The module's output gains `scale * second @ first @ input`. An embedding's is one-hot."""

    first: TensorView  # `lora_A`
    second: TensorView  # `lora_B`
    rank: int  # Of each expert, if the module is fused experts.
    scale: float
    is_embedding: bool
    is_transposed: bool  # The base model's weight has a row for each input, as in GPT-2.

    def check_sizes(self, module: str, input_size: int, output_size: int) -> None:
        shapes = (self.first.shape, self.second.shape)
        if shapes != (expected := ((self.rank, input_size), (output_size, self.rank))):
            raise InvalidWeightsError(
                f"the factors of {module} have {shapes=}, but the base model needs {expected}"
            )


class LoraWeights(NamedTuple):
    factors: dict[str, Factors]  # By the path of the base model's module.
    # Whole tensors, such as `modules_to_save`, and other safetensors files (without a view).
    others: dict[str, TensorView | None]


def convert_to_float32(tensor: TensorView) -> numpy.ndarray:
    """Return a writable copy."""
    if tensor.dtype == "BF16":
        bits = numpy.left_shift(numpy.frombuffer(tensor.data, numpy.uint16), 16, dtype=numpy.uint32)
        return bits.view(numpy.float32).reshape(tensor.shape)
    return tensor.to_numpy().astype(numpy.float32)


def _create_factors(module: str, pair: dict[str, TensorView], settings: LoraSettings) -> Factors:
    rank, scale = settings.find_rank_and_scale(module)
    first, second = (pair[name] for name in sorted(pair))
    shapes = (first.shape, second.shape)
    if not (len(first.shape) == len(second.shape) == 2 and first.shape[0] == second.shape[1]):
        raise InvalidWeightsError(f"the factors of {module} have {shapes=}")
    settings.check_rank(module, first.shape[0])
    for name, tensor in pair.items():
        if tensor.dtype not in ("BF16", "F16", "F32", "F64"):
            raise InvalidWeightsError(f"{name} has dtype={tensor.dtype}, not BF16, F16, F32 or F64")
        if not (math.isfinite(scale) and numpy.isfinite(convert_to_float32(tensor)).all()):
            raise InvalidWeightsError(f"{name} or its {scale=} has NaN or infinity")
    is_embedding = "lora_embedding_" in min(pair)
    is_transposed = is_embedding or (settings.fan_in_fan_out and module != "lm_head")
    return Factors(first, second, rank, scale, is_embedding, is_transposed)


def read_lora_weights(directory: Path, ignored_patterns: Sequence[str] = ()) -> LoraWeights:
    """Raise InvalidWeightsError for a setting or a factor that cannot be applied. This blocks."""
    files = map_safetensors_files(directory, is_copy_on_write=True)
    for name in (ADAPTER_CONFIGURATION_NAME, WEIGHTS_NAME):
        if not (directory / name).is_file():
            raise InvalidWeightsError(
                f"the version is not a LoRA adapter: it has no {name} "
                f"(its safetensors files are {list(files)[:5]})"
            )
    tensors = decode_tensors({WEIGHTS_NAME: files.pop(WEIGHTS_NAME)})
    pairs: dict[tuple[str, bool], dict[str, TensorView]] = {}
    for name, tensor in tensors.items():
        if match := FACTOR_NAME.fullmatch(name.removeprefix(NAME_PREFIX)):
            pairs.setdefault((match[1], bool(match[3])), {})[name] = tensor
    factors, others = {}, dict[str, TensorView | None](tensors) | dict.fromkeys(files)
    path = directory / ADAPTER_CONFIGURATION_NAME
    settings = parse_lora_settings(decode_configuration(path.read_bytes(), path.name))
    for (module, _), pair in pairs.items():
        if len(pair) == 2 and module not in factors:
            factors[module] = _create_factors(module, pair, settings)
            for name in pair:
                del others[name]
    others = {name: item for name, item in others.items() if not is_ignored(name, ignored_patterns)}
    if not factors:
        raise InvalidWeightsError(
            f"{WEIGHTS_NAME} has no pair of lora_A and lora_B among {format_names(others)}"
        )
    return LoraWeights(factors, others)
