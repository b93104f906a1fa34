"""Refuses a server that would compute another function of the weights than transformers does."""

from collections.abc import Callable
from typing import Any

from sglang.srt.layers.radix_attention import AttentionType, RadixAttention
from sglang.srt.runtime_context import get_model
from sglang.srt.utils import cpu_has_amx_support, is_cpu

from weightcast.engines.rank.model_settings import (
    check_long_rope,
    check_query_scaling,
    check_window,
    refuse_overrides,
)
from weightcast.engines.rank.rotary import check_rotary_cache, load_rotary_reference
from weightcast.engines.transformers.config import get_uniform_window, list_layer_windows
from weightcast.errors import ConfigurationError

_LENGTH_OPTION = "--context-length"


def convert_rope_parameters(
    original: Callable[..., None], config: Any, *arguments: Any, **settings: Any
) -> None:
    """Initialize a configuration class that reads only `rope_theta` and `rope_scaling`.

    SGLang's OLMo 3 applies `rope_scaling` only to layers with full attention.
    """
    parameters = settings.get("rope_parameters") or {}
    parameters = parameters.get("full_attention") or parameters
    if "rope_theta" in parameters and not settings.get("rope_scaling"):
        del settings["rope_parameters"]
        settings |= {"rope_theta": parameters["rope_theta"], "rope_scaling": dict(parameters)}
    original(config, *arguments, **settings)


def check_model_settings(model: Any, model_config: Any) -> None:
    refuse_overrides(
        {
            "--json-model-override-args": model_config.model_override_args,
            "--decrypted-config-file": get_model().decrypted_config_file,
        }
    )
    if type(model).__module__ == "sglang.srt.models.llama4":
        raise ConfigurationError(
            "SGLang's Llama4ForCausalLM does not permute q_proj and k_proj for its rotary "
            "embedding, so it computes another model: use vLLM or the transformers engine"
        )
    config, max_length = model_config.hf_text_config, model_config.context_len
    layers = {
        name: module
        for name, module in model.named_modules()
        if isinstance(module, RadixAttention) and module.attn_type == AttentionType.DECODER
    }
    windows = list_layer_windows(config)
    if not windows and all(layer.sliding_window_size < 0 for layer in layers.values()):
        windows = [get_uniform_window(config)] * getattr(config, "num_hidden_layers", 0)
    for name, layer in layers.items():
        if layer.layer_id < len(windows):
            # SGLang's size excludes the current token.
            window = layer.sliding_window_size + 1 if layer.sliding_window_size > 0 else None
            check_window(name, window, windows[layer.layer_id], max_length, _LENGTH_OPTION)
    for module in model.modules():
        if hasattr(module, "long_short_cos_sin_cache"):  # One long sequence switches its batch.
            uses_long_factors = max_length > module.original_max_position_embeddings
            check_long_rope(module, config, uses_long_factors, _LENGTH_OPTION)
        if type(module).__name__ == "Ministral3Attention":
            beta, interval = module.llama_4_scaling_beta, module.max_position_embeddings
            check_query_scaling(config, beta, interval, max_length, _LENGTH_OPTION)
    reference = load_rotary_reference(model_config.model_path, model_config.revision)
    for name, layer in layers.items():
        attention_name = name.rpartition(".")[0]
        attention = model.get_submodule(attention_name)
        if type(attention).__name__ == "Gemma3Attention" and not (
            is_cpu() and cpu_has_amx_support()
        ):
            continue  # It ignores its own embedding, and applies the model's, from transformers.
        for module in attention.children():
            if (cache := getattr(module, "cos_sin_cache", None)) is not None:
                check_rotary_cache(attention_name, cache, layer.layer_id, reference, max_length)
