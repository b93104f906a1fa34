"""Rewrites an adapter in the one form that vLLM and SGLang both apply as PEFT does, or refuses it.

That form has one rank and one scale, and factors for every part of each fused layer. SGLang ignores
other scales, and its scheduler ends at the first request if a factor is missing or has another
shape. vLLM pads a factor that is too small.
"""

import json
import re
from collections.abc import Collection, Sequence
from pathlib import Path

import numpy

from weightcast.engines.external.ranks.weights import ServerTensors
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.engines.lora import (
    NAME_PREFIX,
    WEIGHTS_NAME,
    Factors,
    convert_to_float32,
    read_lora_weights,
)
from weightcast.engines.tensor_names import (
    WRAPPER_MODULES,
    derive_keys,
    find_unmatched_names,
    is_ignored,
    remove_wrappers,
)
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import ADAPTER_CONFIGURATION_NAME, format_names
from weightcast.format.safetensors import compute_tensor_length, encode_header
from weightcast.tensors.lora_settings import is_fused_experts, refuse_other_tensors
from weightcast.versions.tensors import TensorView

_FUSED_PARTS = (("q_proj", "k_proj", "v_proj"), ("gate_proj", "up_proj"))

Shapes = dict[str, tuple[int, ...]]  # By the name of a tensor, without wrappers.


def write_server_adapter(
    directory: Path,
    output_directory: Path,
    tensors: ServerTensors,
    api: ReloadableServerApi,
    ignored_patterns: Sequence[str],
) -> None:
    """Raise InvalidWeightsError if the server would apply only a part. This blocks."""
    factors, others = read_lora_weights(directory, ignored_patterns)
    refuse_other_tensors(list(others))
    factors = {n: f for n, f in factors.items() if not is_ignored(f"{n}.weight", ignored_patterns)}
    if not factors:
        raise InvalidWeightsError(f"{ignored_patterns=} leave none of the adapter's factors")
    check_adapter_modules(factors, tensors.parameter_names, api)
    _check_modules_adapted(factors, tensors.unadapted_names)
    shapes = {remove_wrappers(name): shape for name, shape in tensors.shapes.items()}
    for module, item in list(factors.items()):
        if sizes := _find_sizes(shapes, module, item):
            item.check_sizes(module, *sizes)
        factors |= _create_missing_parts(shapes, factors, module)
    _write_factors(factors, output_directory)


def _find_sizes(shapes: Shapes, module: str, factors: Factors) -> tuple[int, int] | None:
    """Return the input and output size. A quantized weight may be packed, so it tells one."""
    path, input_size = remove_wrappers(module), factors.first.shape[1]
    if path == "lm_head" and "lm_head.weight" not in shapes:
        path = "embed_tokens"  # They are tied.
    match shapes.get(f"{path}.weight") or shapes.get(f"{path}.weight_packed"):
        case (row_count, column_count) if factors.is_transposed:
            return row_count, column_count
        case (row_count, column_count):
            return input_size if f"{path}.weight_scale" in shapes else column_count, row_count
    scale_shape = shapes.get(f"{path}.scales")  # Of GPTQ and AWQ.
    return (input_size, scale_shape[-1]) if scale_shape else None


def _create_missing_parts(
    shapes: Shapes, factors: dict[str, Factors], module: str
) -> dict[str, Factors]:
    """Return zeros for the layers that a server fuses with `module` and that have no factors."""
    parent, _, leaf = module.rpartition(".")
    item, parts = factors[module], {}
    for name in (f"{parent}.{part}" for group in _FUSED_PARTS if leaf in group for part in group):
        if name not in factors and (sizes := _find_sizes(shapes, name, item)):
            first, second = (
                TensorView(dtype, shape, memoryview(bytes(compute_tensor_length(dtype, shape))))
                for dtype, shape in (
                    (item.first.dtype, item.first.shape),
                    (item.second.dtype, (sizes[1], item.rank)),
                )
            )
            parts[name] = item._replace(first=first, second=second)
    return parts


def _write_factors(factors: dict[str, Factors], directory: Path) -> None:
    rank = max(item.rank for item in factors.values())
    scale = max((item.scale for item in factors.values()), key=abs) or 1.0
    tensors = {}
    for module, item in factors.items():
        first, second = item.first, item.second
        if (item.rank, item.scale) != (rank, scale):
            if item.rank != rank and is_fused_experts(module):
                raise InvalidWeightsError(f"{module} has rank={item.rank}, below another's {rank=}")
            padding = (0, rank - item.rank)
            arrays = (
                numpy.pad(convert_to_float32(first), (padding, (0, 0))),
                numpy.pad(convert_to_float32(second) * (item.scale / scale), ((0, 0), padding)),
            )
            first, second = (TensorView("F32", array.shape, array.data) for array in arrays)
        suffix = "lora_embedding_{}" if item.is_embedding else "lora_{}.weight"
        tensors[f"{NAME_PREFIX}{module}.{suffix.format('A')}"] = first
        tensors[f"{NAME_PREFIX}{module}.{suffix.format('B')}"] = second
    # Larger elements come first, so that every tensor is aligned.
    names = sorted(tensors, key=lambda name: -compute_tensor_length(tensors[name].dtype, ()))
    directory.mkdir()
    with (directory / WEIGHTS_NAME).open("wb") as file:
        file.write(encode_header((name, *tensors[name][:2]) for name in names))
        file.writelines(tensors[name].data for name in names)
    settings = {"peft_type": "LORA", "r": rank, "lora_alpha": scale * rank}
    targets = sorted({".".join(module.split(".")[-2:]) for module in factors})
    content = json.dumps(settings | {"target_modules": targets})
    (directory / ADAPTER_CONFIGURATION_NAME).write_text(content)


def _list_wrappers(name: str) -> tuple[str, ...]:
    prefix = re.split(r"\.\d+\.", name)[0]
    return tuple(sorted(part for part in prefix.split(".") if part in WRAPPER_MODULES))


def check_adapter_modules(
    modules: Collection[str], server_names: Collection[str], api: ReloadableServerApi
) -> None:
    """Servers load an adapter for modules that the base model lacks, and apply none of it."""
    # PEFT names fused experts by their container, and a tied lm_head has no tensor of its own.
    names = [
        f"{name}.weight"
        for name in modules
        if not name.endswith(("experts", "base_layer", "lm_head"))
    ]
    unknown_names = find_unmatched_names(names, server_names)
    if api.matches_adapter_prefixes:
        wrappers = {_list_wrappers(name) for name in server_names if ".layers." in name}
        unknown_names.update(
            name for name in names if "layers." in name and _list_wrappers(name) not in wrappers
        )
        wrappers_by_key = {
            key: _list_wrappers(name)
            for name in server_names
            if ".layers." not in name
            for key in derive_keys(name)
        }
        unknown_names.update(
            name
            for name in names
            for key in derive_keys(name)
            # vLLM renames a vision tower to a path without wrappers.
            if wrappers_by_key.get(key, ()) not in ((), _list_wrappers(name))
        )
    if unknown_names:
        raise InvalidWeightsError(
            f"the adapter has factors for {format_names(unknown_names)}, which the server lacks"
        )


def _check_modules_adapted(modules: Collection[str], unadapted_names: Collection[str]) -> None:
    """A server drops the factors of a module that it has not wrapped in a LoRA layer."""
    unadapted_keys = set().union(*map(derive_keys, unadapted_names))

    def is_dropped(module: str) -> bool:
        return not unadapted_keys.isdisjoint(
            derive_keys(f"{module}.down_proj" if is_fused_experts(module) else f"{module}.weight")
        )

    if names := list(filter(is_dropped, modules)):
        raise InvalidWeightsError(
            f"the server would not apply the adapter's factors of {format_names(names)}: "
            "start it with --enable-lora, and without --lora-target-modules or with these modules. "
            "These need merged weights: a module whose rows the server's loader permutes; "
            "on vLLM, lm_head, kv_b_proj, and k_proj with attention_k_eq_v; "
            "on SGLang, lm_head with a --lora-backend such as torch_native, and a layer that it "
            "pads on the CPU, as when --tp-size does not divide num_key_value_heads"
        )
