"""Refuses layers that would compute another function of the weights than transformers does.

`length_option` is the server's option that limits a sequence's length.
"""

import json
import math
from typing import Any

from transformers.modeling_rope_utils import ROPE_INIT_FUNCTIONS

from weightcast.errors import ConfigurationError


def refuse_overrides(values_by_option: dict[str, object]) -> None:
    """The worker compares only config.json with the version."""
    if options := [option for option, value in values_by_option.items() if value]:
        raise ConfigurationError(
            f"with {' and '.join(options)}, the server runs another model than the version's: "
            "start it without, and put these settings into config.json of the learner's model"
        )


def check_window(
    name: str, window: int | None, expected_window: int | None, max_length: int, length_option: str
) -> None:
    """A window includes the current token."""
    size = min(window or max_length, expected_window or max_length)
    if (window or None) != (expected_window or None) and size < max_length:
        raise ConfigurationError(
            f"with the sliding_window and layer_types of config.json, the server has {window=} in "
            f"{name}, but transformers has {expected_window}: start it with a {length_option} of "
            f"at most {size}"
        )


def check_query_scaling(
    config: Any, beta: float | None, interval: int | None, max_length: int, length_option: str
) -> None:
    """Ministral 3 scales a query by `1 + beta * log(1 + position // interval)`."""
    settings = getattr(config, "rope_parameters", None) or {}
    expected_beta = settings.get("llama_4_scaling_beta")
    expected_interval = settings.get("original_max_position_embeddings")
    if not (expected_beta and expected_interval):
        return
    length = min(interval or expected_interval, expected_interval)
    if (beta, interval) != (expected_beta, expected_interval) and length < max_length:
        scaling = {"beta": expected_beta, "original_max_position_embeddings": expected_interval}
        additions = {
            "llama_4_scaling": scaling,
            "original_max_position_embeddings": expected_interval,
        }
        raise ConfigurationError(
            "the server applies llama_4_scaling_beta differently from transformers: start it with "
            f"a {length_option} of at most {length}, or add {json.dumps(additions)[1:-1]} beside "
            "rope_parameters in config.json"
        )


def check_long_rope(rope: Any, config: Any, uses_long_factors: bool, length_option: str) -> None:
    has_one_scaling = (rope.short_factor, rope.short_mscale) == (rope.long_factor, rope.long_mscale)
    if uses_long_factors and not has_one_scaling:
        raise ConfigurationError(
            "the server would apply LongRoPE's long factors to short sequences too: start it with "
            f"a {length_option} of at most the model's original_max_position_embeddings"
        )
    settings = getattr(config, "rope_parameters", None) or {}
    if "short_mscale" not in settings and settings.keys() & {"attention_factor", "factor"}:
        _, scale = ROPE_INIT_FUNCTIONS["longrope"](config)
        if not math.isclose(scale, rope.short_mscale, rel_tol=1e-3):
            raise ConfigurationError(
                "the server ignores LongRoPE's attention_factor and factor: add short_mscale and "
                f"long_mscale with the value {scale} beside them in config.json"
            )
