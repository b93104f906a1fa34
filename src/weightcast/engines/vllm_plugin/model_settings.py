"""Refuses a server that would compute another function of the weights than transformers does."""

import re
from typing import Any

from weightcast.engines.rank.model_settings import (
    check_long_rope,
    check_query_scaling,
    check_window,
    refuse_overrides,
)
from weightcast.engines.transformers.config import (
    list_layer_windows,
    list_unused_attention_settings,
)
from weightcast.errors import ConfigurationError

_LENGTH_OPTION = "--max-model-len"


def check_model_settings(model: Any, model_config: Any) -> None:
    refuse_overrides(
        {
            "--hf-overrides": model_config.hf_overrides,
            "--hf-config-path": model_config.hf_config_path not in (None, model_config.model),
        }
    )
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
            check_long_rope(module, config, module.use_long_rope, _LENGTH_OPTION)
        if hasattr(module, "do_llama_4_scaling") and config.model_type == "ministral3":
            beta = getattr(module, "llama_4_scaling_beta", None)
            interval = getattr(module, "llama_4_scaling_original_max_position_embeddings", None)
            check_query_scaling(config, beta, interval, model_config.max_model_len, _LENGTH_OPTION)


def _check_window(attention: Any, windows: list[int | None], max_length: int) -> None:
    name = getattr(attention, "layer_name", "")
    indexes = [int(digits) for digits in re.findall(r"\b\d+\b", name)]
    if len(indexes) != 1 or indexes[0] >= len(windows) or not hasattr(attention, "sliding_window"):
        return
    window, expected_window = attention.sliding_window, windows[indexes[0]]
    check_window(name, window, expected_window, max_length, _LENGTH_OPTION)
