"""The settings of a model's configuration, in a form that survives `save_pretrained`."""

import re
from collections.abc import Iterator
from typing import Any

_IRRELEVANT_SETTING = re.compile(
    r"(^|\.)_|dtype|version|drop|use_cache|initializer|pad_token|auto_map|router_(aux|logits)"
)
_ROPE_CONTAINERS = ("rope_parameters", "rope_scaling")  # Older releases have rope_theta beside it.


def flatten_settings(settings: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    yield f"{prefix}rope_type", "default"
    if settings.get("use_sliding_window") is False:
        settings = settings | {"sliding_window": None}
    for name, value in settings.items():
        if name in _ROPE_CONTAINERS and isinstance(value, dict):
            # Older releases save the settings of these layers without their type.
            if isinstance(full_attention := value.get("full_attention"), dict):
                value = value | full_attention
            for key, item in value.items():
                yield prefix + ("rope_type" if key == "type" else key), item
        elif isinstance(value, dict):
            yield from flatten_settings(value, f"{prefix}{name}.")
        elif name not in _ROPE_CONTAINERS and not _IRRELEVANT_SETTING.search(prefix + name):
            yield prefix + name, value


def list_eos_token_ids(configuration: dict[str, Any]) -> list[Any]:
    settings = dict(flatten_settings(configuration))
    values = (settings.get(name) for name in ("eos_token_id", "text_config.eos_token_id"))
    value: Any = next((item for item in values if item is not None), [])
    return value if isinstance(value, list) else [value]
