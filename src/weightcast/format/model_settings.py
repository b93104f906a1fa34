"""The settings of a model's configuration, in a form that survives `save_pretrained`."""

import re
from collections.abc import Container, Iterator
from typing import Any

_IRRELEVANT_SETTING = re.compile(
    r"(^|\.)_|dtype|version|drop|use_cache|initializer|pad_token|auto_map|router_(aux|logits)"
)
ROPE_CONTAINERS = ("rope_parameters", "rope_scaling")  # Older releases have rope_theta beside it.
# Other architectures, such as Mistral, apply `sliding_window` even with use_sliding_window=false.
_WINDOW_FLAG_MODEL_PREFIXES = ("qwen", "deepseek_ocr")
# Stored settings have a null `sliding_window` for those too, so their window has its own name.
APPLIED_WINDOW_SETTING = "sliding_window (use_sliding_window is ignored)"


def _ignores_window_flag(settings: dict[str, Any]) -> bool:
    if settings.keys() >= {"auto_map", "max_window_layers"}:  # Custom code on a Qwen configuration.
        return False
    model_type = str(settings.get("model_type") or "")
    return bool(model_type) and not model_type.startswith(_WINDOW_FLAG_MODEL_PREFIXES)


def flatten_settings(settings: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    yield f"{prefix}rope_type", "default"
    if settings.get("use_sliding_window") is False:
        if "sliding_window" in settings and _ignores_window_flag(settings):
            yield prefix + APPLIED_WINDOW_SETTING, settings["sliding_window"]
        settings = settings | {"sliding_window": None}
    for name, value in settings.items():
        if name in ROPE_CONTAINERS and isinstance(value, dict):
            # Older releases save the settings of these layers without their type.
            if isinstance(full_attention := value.get("full_attention"), dict):
                value = value | full_attention
            for key, item in value.items():
                yield prefix + ("rope_type" if key == "type" else key), item
        elif isinstance(value, dict):
            yield from flatten_settings(value, f"{prefix}{name}.")
        elif name not in ROPE_CONTAINERS and not _IRRELEVANT_SETTING.search(prefix + name):
            yield prefix + name, value


def list_different_settings(
    expected: dict[str, Any], actual: dict[str, Any], required_names: Container[str] = ()
) -> list[str]:
    """Skip a setting that either omits, because releases of transformers save other defaults."""
    return [
        name
        for name, value in expected.items()
        if actual.get(name, None if name in required_names else value) != value
    ]


def list_eos_token_ids(configuration: dict[str, Any]) -> list[Any]:
    settings = dict(flatten_settings(configuration))
    values = (settings.get(name) for name in ("eos_token_id", "text_config.eos_token_id"))
    value: Any = next((item for item in values if item is not None), [])
    return value if isinstance(value, list) else [value]
