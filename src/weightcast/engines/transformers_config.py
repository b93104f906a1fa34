"""Settings of config.json that a learner's forward pass ignores, but an engine would apply."""

from typing import Any

_WINDOW_SETTINGS = ("sliding_window", "attention_chunk_size")


def list_unused_attention_settings(text_config: Any) -> list[str]:
    """A converted model can keep those of its original, as Llama Mistral's `sliding_window`.

    Moshi declares that setting, but has no attention mask for it.
    """
    config_class = type(text_config)
    names = [name for name in _WINDOW_SETTINGS if getattr(text_config, name, None)]
    if not names or not config_class.__module__.startswith("transformers.models."):
        return []
    defaults = config_class()
    if text_config.model_type != "moshi":
        names = [name for name in names if not hasattr(defaults, name)]
    if not names or getattr(text_config, "layer_types", None) is None:
        return names
    return [] if hasattr(defaults, "layer_types") else [*names, "layer_types"]
