"""Refuses a server that would compute another function of the weights than transformers does."""

import math
import re
from typing import Any

from transformers.modeling_rope_utils import ROPE_INIT_FUNCTIONS

from weightcast.engines.transformers_config import (
    list_layer_windows,
    list_unused_attention_settings,
)
from weightcast.errors import ConfigurationError


def check_model_settings(model: Any, model_config: Any) -> None:
    config = model_config.hf_text_config
    has_unused_window = "sliding_window" in list_unused_attention_settings(config)
    if has_unused_window and config.sliding_window < model_config.max_model_len:
        raise ConfigurationError(
            f"vLLM would apply sliding_window={config.sliding_window}, which transformers ignores "
            f"for model_type={config.model_type!r}: remove it from config.json"
        )
    windows = list_layer_windows(config)
    for module in model.modules():
        if windows and getattr(module, "attn_type", None) == "decoder":
            _check_window(module, windows, model_config.max_model_len)
        if hasattr(module, "use_long_rope"):
            _check_long_rope(module, config)


def _check_window(attention: Any, windows: list[int | None], max_length: int) -> None:
    """Compare only whether the layer has one: some models count a window's size differently."""
    name = getattr(attention, "layer_name", "")
    indexes = [int(digits) for digits in re.findall(r"\b\d+\b", name)]
    if len(indexes) != 1 or indexes[0] >= len(windows) or not hasattr(attention, "sliding_window"):
        return
    window, expected_window = attention.sliding_window, windows[indexes[0]]
    size = window or expected_window or max_length
    if bool(window) != bool(expected_window) and size < max_length:
        raise ConfigurationError(
            f"with the layer_types of config.json, vLLM has {window=} in {name}, but transformers "
            f"has {expected_window}: start it with a --max-model-len of at most {size}"
        )


def _check_long_rope(rope: Any, config: Any) -> None:
    has_one_scaling = (rope.short_factor, rope.short_mscale) == (rope.long_factor, rope.long_mscale)
    if rope.use_long_rope and not has_one_scaling:
        raise ConfigurationError(
            "vLLM would apply LongRoPE's long factors to short sequences too: start it with a "
            "--max-model-len of at most the model's original_max_position_embeddings"
        )
    settings = getattr(config, "rope_parameters", None) or {}
    if "short_mscale" not in settings and settings.keys() & {"attention_factor", "factor"}:
        _, scale = ROPE_INIT_FUNCTIONS["longrope"](config)
        if not math.isclose(scale, rope.short_mscale, rel_tol=1e-3):
            raise ConfigurationError(
                "vLLM ignores LongRoPE's attention_factor and factor: add short_mscale and "
                f"long_mscale with the value {scale} beside them in config.json"
            )
