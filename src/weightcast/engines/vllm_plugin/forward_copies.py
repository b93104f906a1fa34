"""The parameters that vLLM copies in its first forward pass. A trace of the load misses that."""

from collections.abc import Iterator
from typing import Any

import torch


def find_forward_copied_names(model: torch.nn.Module) -> set[str]:
    """Return the parameters whose later values the model would ignore."""
    copied_ids = {id(p) for module in model.modules() for p in _list_copied_parameters(module)}
    return {name for name, parameter in model.named_parameters() if id(parameter) in copied_ids}


def _list_copied_parameters(module: Any) -> Iterator[torch.Tensor]:
    sinks = getattr(getattr(module, "impl", None), "sinks", None)
    if sinks is not None and sinks.is_cpu and sinks.dtype == torch.float16:
        yield sinks  # The CPU's attention kernel needs them in float32.
    if hasattr(module, "_merged_conv_weight"):  # GLM-5 Next.
        yield from (module.q_conv1d.weight, module.k_conv1d.weight, module.v_conv1d.weight)
    if hasattr(module, "_wp_fp32"):  # Its indexer.
        yield module.wk_weights_proj.weight
    if getattr(module, "_fse_fuse_gate", False):  # A router with a fused shared expert.
        yield from (module.gate.weight, module.shared_expert_gate.weight)
    if hasattr(module, "cos_coef") and hasattr(module, "update_cache"):  # Fourier positions.
        yield from (module.cos_coef, module.sin_coef)
