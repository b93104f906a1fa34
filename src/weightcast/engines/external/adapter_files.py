"""Refuses a version that is no LoRA adapter, or of which a server would apply only a part."""

import re
from collections.abc import Collection, Sequence
from pathlib import Path

from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.engines.external.tensor_names import (
    WRAPPER_MODULES,
    derive_keys,
    find_unmatched_names,
    is_ignored,
    refuse_unused_weights,
    remove_wrappers,
)
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import (
    ADAPTER_CONFIGURATION_NAME,
    ADAPTER_STEM,
    decode_configuration,
    format_names,
)
from weightcast.format.safetensors import decode_header
from weightcast.versions.tensors import map_safetensors_files

_WEIGHTS_NAME = f"{ADAPTER_STEM}.safetensors"
_FACTOR_NAME = re.compile(r"(?:base_model\.model\.)?(.+)\.lora_(?:[AB]\.weight|embedding_[AB])")
# The settings of PEFT that change what an adapter computes, and are off by default.
_OPTIONAL_SETTINGS = (
    "alora_invocation_tokens",
    "alpha_pattern",
    "layer_replication",
    "lora_bias",
    "rank_pattern",
    "use_dora",
    "use_rslora",
)


def read_adapter_modules(
    directory: Path, api: ReloadableServerApi, ignored_patterns: Sequence[str]
) -> set[str]:
    """Return the base model's modules that the adapter in `directory` changes. This blocks."""
    files = map_safetensors_files(directory, is_copy_on_write=False)
    for name in (ADAPTER_CONFIGURATION_NAME, _WEIGHTS_NAME):
        if not (directory / name).is_file():
            raise InvalidWeightsError(
                f"the version is not a LoRA adapter: it has no {name} "
                f"(its safetensors files are {list(files)[:5]})"
            )
    path = directory / ADAPTER_CONFIGURATION_NAME
    settings = decode_configuration(path.read_bytes(), path.name)
    if names := [n for n in _OPTIONAL_SETTINGS if settings.get(n) and n not in api.lora_settings]:
        raise InvalidWeightsError(
            f"the server does not apply {names} of {ADAPTER_CONFIGURATION_NAME}"
        )
    view = files.pop(_WEIGHTS_NAME)
    factors: dict[str, list[str]] = {}
    unused_names = list(files)
    for tensor in decode_header(view, len(view), _WEIGHTS_NAME).tensors:
        if match := _FACTOR_NAME.fullmatch(tensor.name):
            factors.setdefault(match[1], []).append(tensor.name)
        else:
            unused_names.append(tensor.name)
    unused_names += [names[0] for names in factors.values() if len(names) == 1]
    refuse_unused_weights(unused_names, ignored_patterns)
    if not factors:
        raise InvalidWeightsError(f"{_WEIGHTS_NAME} has no lora_A or lora_B tensor")
    return set(factors)


def _list_wrappers(name: str) -> tuple[str, ...]:
    prefix = re.split(r"\.\d+\.", name)[0]
    return tuple(sorted(part for part in prefix.split(".") if part in WRAPPER_MODULES))


def check_adapter_modules(
    modules: Collection[str],
    server_names: Collection[str],
    api: ReloadableServerApi,
    ignored_patterns: Sequence[str],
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
    refuse_unused_weights(unknown_names, ignored_patterns)


def check_modules_adapted(
    modules: Collection[str], unadapted_names: Collection[str], ignored_patterns: Sequence[str]
) -> None:
    """vLLM drops the factors of a module that it has not wrapped in a LoRA layer."""
    unadapted_keys = set().union(*map(derive_keys, unadapted_names))

    def is_dropped(module: str) -> bool:
        is_fused_experts = remove_wrappers(module).endswith("experts")
        return not unadapted_keys.isdisjoint(
            derive_keys(f"{module}.down_proj" if is_fused_experts else f"{module}.weight")
        )

    if names := [
        name
        for name in modules
        if is_dropped(name) and not is_ignored(f"{name}.weight", ignored_patterns)
    ]:
        raise InvalidWeightsError(
            f"the server would not apply the adapter's factors of {format_names(names)}: "
            "start it with --enable-lora, and without --lora-target-modules or with these modules. "
            "kv_b_proj, and k_proj with attention_k_eq_v, need merged weights"
        )
