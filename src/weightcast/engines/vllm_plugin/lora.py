"""Keeps an adapter out of other requests' results. See journal/adapter-engines.md."""

import functools
import logging
from collections.abc import Callable
from typing import Any

import torch
from vllm.lora.layers import LogitsProcessorWithLoRA
from vllm.lora.ops.torch_ops import lora_ops
from vllm.lora.punica_wrapper import punica_cpu
from vllm.v1.worker.gpu_worker import Worker

from weightcast.engines.vllm_plugin.hooks import check_lora_hooks

logger = logging.getLogger(__name__)


def _skip_base_rows(expand: Callable[..., None]) -> Callable[..., None]:
    """The CPU's kernels take the index -1, which means no adapter, for the last adapter's."""

    def expand_rows(
        inputs: torch.Tensor,
        factors: Any,
        output: Any,
        indexes: torch.Tensor,
        *rest: Any,
        **options: Any,
    ) -> None:
        expand(
            inputs.masked_fill(indexes[:, None] < 0, 0), factors, output, indexes, *rest, **options
        )

    return expand_rows


def _compute_base_logits(
    processor: Any, hidden_states: Any, head: Any, *rest: Any, **options: Any
) -> Any:
    """vLLM would give row i of a prompt's logits the `lm_head` factors of the batch's request i."""
    return processor.base_layer._get_logits(
        hidden_states, getattr(head, "base_layer", head), *rest, **options
    )


def _add_lora(worker: Any, request: Any) -> bool:
    """vLLM reads no reply after a rank's error, and takes the rest for those of its next call.

    Every rank parses the whole adapter, so the last one has the same error, and it alone raises.
    """
    try:
        return bool(worker.model_runner.add_lora(request))
    except Exception:
        if (worker.rank + 1) % worker.parallel_config.world_size == 0:
            raise
        logger.exception("cannot load adapter=%s", request.lora_name)
        return False


@functools.cache
def isolate_adapters() -> None:
    check_lora_hooks()
    for module in (lora_ops, punica_cpu):
        for name in ("bgmv_expand", "bgmv_expand_slice"):
            setattr(module, name, _skip_base_rows(getattr(module, name)))
    LogitsProcessorWithLoRA._get_logits = _compute_base_logits
    Worker.add_lora = _add_lora
