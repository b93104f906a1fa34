"""Settings of config.json that a learner's forward pass and an engine would apply differently."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import (
    CONFIGURATION_NAME,
    QUANTIZATION_FILE_NAMES,
    decode_configuration,
)

# Of transformers, of older compressed-tensors releases, and of MLX.
_QUANTIZATION_SETTINGS = ("quantization_config", "compression_config", "quantization")
_WINDOW_SETTINGS = ("sliding_window", "attention_chunk_size")
_LOCAL_LAYER_TYPES = frozenset({"sliding_attention", "chunked_attention"})

# A forward pass of these gives a position other logits once later tokens follow it.
_NONCAUSAL_MODEL_TYPES = frozenset({"prophetnet", "xlm", "xlnet"})


def refuse_noncausal_model(config: Any) -> None:
    """Raise InvalidWeightsError if no decoding has the logprobs of a pass over the whole output."""
    from transformers import MODEL_FOR_MASKED_LM_MAPPING

    is_encoder_type = (
        type(config) in MODEL_FOR_MASKED_LM_MAPPING or config.model_type == "bert-generation"
    )
    if config.model_type in _NONCAUSAL_MODEL_TYPES:
        cause = "this architecture"
    elif is_encoder_type and not getattr(config, "is_decoder", True):
        cause = "is_decoder=false"
    elif not getattr(config, "is_causal", True):
        cause = "is_causal=false"
    elif getattr(config, "use_bidirectional_attention", None) in (True, "all"):
        cause = "use_bidirectional_attention"
    else:
        return
    raise InvalidWeightsError(
        f"model_type={config.model_type!r} cannot be decoded: with {cause}, the logits of a "
        "position depend on later tokens"
    )


def has_padding_dependent_positions(network: Any) -> bool:
    """RoBERTa's positions skip padding tokens, which a pass that continues a cache does not see."""
    name = "create_position_ids_from_input_ids"
    return any(hasattr(module_type, name) for module_type in {*map(type, network.modules())})


def refuse_quantized_model(directory: Path) -> None:
    """Raise InvalidWeightsError if the directory declares any quantization method."""
    for source, settings in _iterate_quantization_settings(directory):
        is_named = isinstance(settings, dict) and "quant_method" in settings
        method = f" with quant_method={settings['quant_method']!r}" if is_named else ""
        raise InvalidWeightsError(
            f"the version has {source}{method}, and weightcast's transformers engine and audit "
            "compute no quantized model: publish unquantized weights without that setting, or "
            "serve them with an external engine"
        )


def _iterate_quantization_settings(directory: Path) -> Iterator[tuple[str, Any]]:
    for name in QUANTIZATION_FILE_NAMES:
        if (path := directory / name).is_file():
            yield name, decode_configuration(path.read_bytes(), name)
    sections = [
        decode_configuration((directory / CONFIGURATION_NAME).read_bytes(), CONFIGURATION_NAME)
    ]
    while sections:  # A multimodal model may declare it for its text model only.
        for key, value in sections.pop().items():
            if key in _QUANTIZATION_SETTINGS and value:
                yield f"{key} in {CONFIGURATION_NAME}", value
            elif isinstance(value, dict):
                sections.append(value)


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


def get_uniform_window(text_config: Any) -> int | None:
    """Return the window that transformers applies to a model without `layer_types`, as Mistral."""
    if not _is_built_in(text_config) or getattr(text_config, "layer_types", None):
        return None
    is_unused = "sliding_window" in list_unused_attention_settings(text_config)
    return None if is_unused else getattr(text_config, "sliding_window", None)


def _is_built_in(text_config: Any) -> bool:
    return type(text_config).__module__.startswith("transformers.models.")
