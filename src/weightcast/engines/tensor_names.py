"""Relates the tensor names in a checkpoint to those of a server's model, which renames and fuses.

Both are reduced to keys. `model.language_model.layers.0.self_attn.q_proj.weight` in a file has the
key `layers.0.self_attn.q_proj.weight`, which is one of the three keys of the server's
`language_model.model.layers.0.self_attn.qkv_proj.weight`.
"""

import fnmatch
import functools
import re
from collections.abc import Iterable, Sequence

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import format_names, is_legacy_buffer

# Modules that only contain the model, or a layer's original weights.
WRAPPER_MODULES = frozenset(
    {"backbone", "base_layer", "language_model", "model", "routed_experts", "transformer"}
)
_MODULE_PARTS = {
    "qkv_proj": ("q_proj", "k_proj", "v_proj"),
    "fused_qkv_a_proj": ("q_a_proj", "kv_a_proj_with_mqa"),
    "gate_up_proj": ("gate_proj", "up_proj"),
    "w13": ("gate_proj", "up_proj"),
    "w1": ("gate_proj",),
    "w2": ("down_proj",),
    "w3": ("up_proj",),
}
_EXPERT_INDEX = re.compile(r"\.experts\.\d+\.")
# All experts in one tensor, such as `experts.w13_weight_scale` or `experts.gate_up_proj`.
_FUSED_EXPERTS = re.compile(r"experts\.(w13|w2|gate_up_proj|down_proj)(?:_(\w+))?$")
# A quantized weight is several tensors, and each format and kernel has other names for them.
_WEIGHT_PARAMETER = re.compile(r"weight|scale|zero|_zp|g_idx|blocks")
# Constants and draft heads, which do not change the distribution.
_INERT_TENSOR = re.compile(r"rotary_emb\.|(^|\.)mtp\.|\.[kv]_scale$")


def is_ignored(name: str, ignored_patterns: Iterable[str]) -> bool:
    return any(fnmatch.fnmatchcase(name, pattern) for pattern in ignored_patterns)


def refuse_unused_weights(names: Iterable[str], ignored_patterns: Sequence[str]) -> None:
    """Raise InvalidWeightsError for published tensors or files that the server would not use."""
    if unused_names := [name for name in names if not is_ignored(name, ignored_patterns)]:
        raise InvalidWeightsError(
            f"the server does not use the version's tensors or files {format_names(unused_names)}: "
            "publish the version without them, "
            "or name them in --ignore-weights if they do not affect generation"
        )


def _remove_expert_index(name: str) -> str:
    return _EXPERT_INDEX.sub(".experts.", name)


def remove_wrappers(name: str) -> str:
    return ".".join(part for part in name.split(".") if part not in WRAPPER_MODULES)


def is_inert(name: str) -> bool:
    return is_legacy_buffer(name) or _INERT_TENSOR.search(name) is not None


def split_name(name: str) -> tuple[list[str], str]:
    """Return the paths of the modules that the tensor `name` belongs to, and its parameter."""
    name = remove_wrappers(name)
    name = _FUSED_EXPERTS.sub(lambda match: f"experts.{match[1]}.{match[2] or 'weight'}", name)
    path, _, parameter = _remove_expert_index(name).rpartition(".")
    module = path.rpartition(".")[2]
    parts = _MODULE_PARTS.get(module, (module,))
    return [path.removesuffix(module) + part for part in parts], parameter


def derive_keys(name: str) -> frozenset[str]:
    paths, parameter = split_name(name)
    if _WEIGHT_PARAMETER.search(parameter):
        parameter = "weight"
    return frozenset(f"{path}.{parameter}" for path in paths)


def find_unmatched_names(names: Iterable[str], other_names: Iterable[str]) -> set[str]:
    """Return those of `names` that have a part which none of `other_names` has."""
    # Experts share their keys, and can be 100,000 tensors.
    other_keys = set().union(*map(derive_keys, set(map(_remove_expert_index, other_names))))

    @functools.cache
    def is_matched(name: str) -> bool:
        return derive_keys(name) <= other_keys or is_inert(name)

    return {name for name in names if not is_matched(_remove_expert_index(name))}
