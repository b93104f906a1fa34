"""Runs the model for the start-up proof, through the pass with which vLLM profiles its memory."""

import contextlib
import inspect
from typing import Any

import torch
from vllm.model_executor.layers.fused_moe.runner.moe_runner import MoERunner
from vllm.model_executor.layers.linear import LinearBase
from vllm.model_executor.layers.vocab_parallel_embedding import ParallelLMHead

from weightcast.engines.rank.proof import create_fixed_input, record_layer_outputs
from weightcast.engines.rank.tracing import replace_attribute

_TOKEN_COUNT = 16


@torch.inference_mode()
def compute_outputs(runner: Any, models: dict[str, torch.nn.Module]) -> dict[str, torch.Tensor]:
    """Return the outputs of the linear layers and experts of `models`, and of the output head."""
    has_flag = "skip_attn" in inspect.signature(runner._dummy_run).parameters  # Model Runner V2.
    options = {"skip_attn": True} if has_flag else {}
    with contextlib.ExitStack() as scope:
        outputs = scope.enter_context(record_layer_outputs(models, (LinearBase, MoERunner)))
        for layer in (layer for model in models.values() for layer in model.modules()):
            if hasattr(layer, "do_not_compile"):
                scope.enter_context(replace_attribute(layer, "do_not_compile", True))
        runner._dummy_run(min(_TOKEN_COUNT, runner.max_num_tokens), is_profile=True, **options)
    for path, layer in models[""].named_modules():
        if isinstance(layer, ParallelLMHead):
            inputs = torch.empty(1, layer.embedding_dim, dtype=runner.dtype, device=runner.device)
            outputs[path] = (
                layer.quant_method.apply(layer, create_fixed_input(inputs)).float().cpu()
            )
    return outputs
