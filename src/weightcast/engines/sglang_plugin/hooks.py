"""The parts of SGLang that the plugin calls or wraps, as in release 1.0.2."""

import os

import sglang
from sglang.srt.plugins.hook_registry import HookRegistry, HookType

from weightcast.engines.rank.signatures import check_signatures
from weightcast.engines.releases import check_release
from weightcast.engines.sglang_plugin.chat import restore_chat, select_prompt_tools
from weightcast.engines.sglang_plugin.listener import add_unix_listener
from weightcast.engines.sglang_plugin.loader import RankLoader
from weightcast.engines.sglang_plugin.model_settings import convert_rope_parameters
from weightcast.engines.sglang_plugin.prompts import align_prompt_tail, extend_input_limit
from weightcast.engines.sglang_plugin.protocol import SOCKET_VARIABLE
from weightcast.engines.sglang_plugin.requests import SglangHandler
from weightcast.engines.sglang_plugin.sampling import (
    penalize_prompt_tokens,
    renormalize_before_top_p,
)

_HISTORY = "srt.sampling.penalties:PenaltyStatePool.reset_history"
_FILTER = "srt.layers.sampler:top_k_top_p_min_p_filter_sorted_probs_torch"
_LOADER = "srt.model_loader.loader:DefaultModelLoader"
_RUNNER = "srt.model_executor.runner.base_runner:BaseRunner"
_UPDATER = "srt.managers.scheduler_components.weight_updater:SchedulerWeightUpdaterManager"
_SOCKETS = "srt.entrypoints.http_server:_reserved_sockets"
_TOOLS = "srt.entrypoints.openai.serving_chat:OpenAIServingChat._prompt_tools"
_TEMPLATE = "srt.entrypoints.openai.serving_chat:OpenAIServingChat._apply_jinja_template"
_HEADER = "srt.managers.incremental_detokenize:build_detokenize_header"
_LIMITS = "srt.managers.utils:get_request_length_limits"
_LEGACY_ROPE_CONFIGS = ("olmo3.Olmo3Config", "qwen3_next.Qwen3NextConfig")
_SIGNATURES = {
    _HISTORY: "self reqs",
    _FILTER: "probs_sort top_ks top_ps min_ps need_min_p_sampling",
    f"{_LOADER}.load_weights": "self model model_config device_config",
    f"{_LOADER}.load_weights_only": "model weights target_device",
    f"{_LOADER}.postprocess_weights": "model target_device",
    f"{_LOADER}._filter_mtp_weights": "weights_iterator prefix draft_model_idx",
    f"{_RUNNER}.warmup": "self",
    f"{_RUNNER}._alloc_dummy_decode_buffers": "self max_bs num_tokens_per_req",
    f"{_RUNNER}._dummy_run": "self batch_size run_ctx forward_mode_override buffers",
    f"{_UPDATER}.check_weights": "self recv_req",
    f"{_UPDATER}._select_runners": "self selector",
    _SOCKETS: "config reserved_socket",
    _TOOLS: "self request",
    _TEMPLATE: "self request",
    _HEADER: "req",
    _LIMITS: "context_len kv_capacity",
}


def register_hooks() -> None:
    """Each hook gets the original function, and then its arguments."""
    check_release("SGLang", sglang.__version__)
    check_signatures(sglang, _SIGNATURES, "1.0.2")
    loader = RankLoader()
    hooks = {
        _HISTORY: penalize_prompt_tokens,
        _FILTER: renormalize_before_top_p,
        f"{_LOADER}.load_weights": loader.load_weights,
        f"{_RUNNER}.warmup": loader.warm_up_runner,
        f"{_UPDATER}.check_weights": SglangHandler(loader).check_weights,
        _TOOLS: select_prompt_tools,
        _TEMPLATE: restore_chat,
        _HEADER: align_prompt_tail,
        _LIMITS: extend_input_limit,
    }
    if SOCKET_VARIABLE in os.environ:
        hooks[_SOCKETS] = add_unix_listener
    for name, hook in hooks.items():
        HookRegistry.register(f"sglang.{name.replace(':', '.')}", hook, HookType.AROUND)
    for name in _LEGACY_ROPE_CONFIGS:  # Optional, because each load checks the embeddings.
        target = f"sglang.srt.configs.{name}.__init__"
        HookRegistry.register(target, convert_rope_parameters, HookType.AROUND, required=False)
