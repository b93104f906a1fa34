"""Settings of config.json that a learner's forward pass ignores, but an engine would apply."""

from typing import Any

_WINDOW_SETTINGS = ("sliding_window", "attention_chunk_size")
_LOCAL_LAYER_TYPES = frozenset({"sliding_attention", "chunked_attention"})


def list_unused_attention_settings(text_config: Any) -> list[str]:
    """A converted model can keep those of its original, as Llama Mistral's `sliding_window`.

    Moshi declares that setting, but has no attention mask for it.
    """
    if not _is_built_in(text_config):
        return []
    names = [name for name in _WINDOW_SETTINGS if getattr(text_config, name, None)]
    layer_types = getattr(text_config, "layer_types", None) or ()
    has_local_layers = not _LOCAL_LAYER_TYPES.isdisjoint(layer_types)
    if not (names or has_local_layers):
        return []
    defaults = type(text_config)()
    if text_config.model_type != "moshi":
        names = [name for name in names if not hasattr(defaults, name)]
    if not layer_types or not (names or has_local_layers):
        return names
    return [] if hasattr(defaults, "layer_types") else [*names, "layer_types"]


def list_layer_windows(text_config: Any) -> list[int | None]:
    """Return each layer's window in a forward pass if `layer_types` has only attention layers."""
    if not _is_built_in(text_config):
        return []
    layer_types = getattr(text_config, "layer_types", None) or ()
    is_attention = bool(layer_types) and {*layer_types} <= {"full_attention", "sliding_attention"}
    window = getattr(text_config, "sliding_window", None)
    if not (is_attention and window):
        return []
    defaults = type(text_config)()
    # AutoConfig turns a Mistral with that setting into a Ministral.
    if hasattr(defaults, "layer_types") or text_config.model_type == "mistral":
        return [window if name == "sliding_attention" else None for name in layer_types]
    return [window if hasattr(defaults, "sliding_window") else None] * len(layer_types)


def _is_built_in(text_config: Any) -> bool:
    return type(text_config).__module__.startswith("transformers.models.")
