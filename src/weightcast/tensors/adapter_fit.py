"""Compares a LoRA adapter's tensors with those of its base version."""

from collections import defaultdict
from typing import Any

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import format_names
from weightcast.format.safetensors import Schema
from weightcast.tensors.lora_settings import FACTOR_NAME, parse_lora_settings, refuse_other_tensors
from weightcast.tensors.validation import ADAPTER_PREFIX

# PEFT names fused experts by their container, and a tied output head has no tensor of its own.
_UNSTORED_MODULES = ("experts", "base_layer", "lm_head", "embed_out")
_PACKED_DTYPES = ("U8", "I32", "U32")  # Several quantized values share an element.


def _derive_module_key(module: str) -> tuple[str, str]:
    """Return its layer's index and its own name. Loaders rename the parts between and before."""
    parts = module.split(".")
    return next(filter(str.isdecimal, parts), ""), parts[-1]


def check_plain_lora(schema: Schema, configuration: dict[str, Any]) -> None:
    """Raise if every engine would refuse the adapter. Tensors that are not PEFT's are exempt."""
    settings, other_names = parse_lora_settings(configuration), []
    for name, (_, shape) in schema.items():
        if match := FACTOR_NAME.fullmatch(name.removeprefix(ADAPTER_PREFIX)):
            if "A" in match.groups() and "r" in configuration:  # The stand-in needs no `r`.
                settings.check_rank(match[1], shape[0])
        elif name.startswith(ADAPTER_PREFIX):
            other_names.append(name)
    refuse_other_tensors(other_names)


def check_adapter_fit(schema: Schema, base_schema: Schema, base_description: str) -> None:
    """Raise unless each pair of factors has a module of its shape in the base."""
    factors: defaultdict[str, dict[str, tuple[int, ...]]] = defaultdict(dict)
    for name, (_, shape) in schema.items():
        if match := FACTOR_NAME.fullmatch(name):
            factors[match[1]][match[2] or match[3]] = shape
    if not factors:
        raise InvalidWeightsError(
            "the weights are no LoRA adapter: no tensor's name ends with lora_A.weight or "
            f"lora_B.weight. They have {format_names(schema) or 'no tensor'}"
        )
    base_shapes: defaultdict[tuple[str, str], list[tuple[int, ...]]] = defaultdict(list)
    for name, (dtype, shape) in base_schema.items():
        module, _, parameter = name.rpartition(".")
        shapes = base_shapes[_derive_module_key(module)]
        if parameter == "weight" and dtype not in _PACKED_DTYPES:
            shapes.append(shape)
    problems = []
    for module, pair in factors.items():
        down, up = pair.get("A"), pair.get("B")
        key = _derive_module_key(module)
        if down is None or up is None:
            problems.append(f"{module} has only one of lora_A and lora_B")
        elif min(len(down), len(up)) < 2 or down[0] != up[1]:
            problems.append(f"{module} has factors of the shapes {list(down)} and {list(up)}")
        elif key[1] in _UNSTORED_MODULES and (key[0] or key not in base_shapes):
            continue
        elif key not in base_shapes:
            problems.append(f"{module} is not in the base")
        elif len(down) == 2 and (shapes := base_shapes[key]):
            shape = up[0], down[1]  # Embeddings and GPT-2's Conv1D are stored transposed.
            if shape not in shapes and shape[::-1] not in shapes:
                problems.append(f"{module} needs {list(shape)}, not {list(shapes[0])}")
    if problems:
        raise InvalidWeightsError(
            f"the adapter does not fit {base_description}: {format_names(problems)}"
        )
