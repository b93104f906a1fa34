"""vLLM's own reload, for models in which it transforms parameters or derives state from them."""

from pathlib import Path
from typing import Any

import torch
from vllm.model_executor.model_loader.reload import (
    finalize_layerwise_reload,
    initialize_layerwise_reload,
)
from vllm.platforms import current_platform

from weightcast.engines.vllm_plugin.mapping import WeightMapping, map_torch_tensors


def disable_packed_weights(model: Any) -> None:
    """Make the CPU build compute from its parameters, and not from copies that nothing can read."""
    for module in model.modules():
        module._cpu_skip_gemm_dispatch = True  # The output head ignores it.
        if hasattr(module, "cpu_linear"):
            module.cpu_linear = torch.nn.functional.linear


def reload_layers(
    model: Any, model_config: Any, mapping: WeightMapping, directory: str | Path
) -> None:
    tensors = mapping.match_tensors(map_torch_tensors(directory))[0]  # A loader may change them.
    if current_platform.is_cpu():
        for module in model.modules():
            if hasattr(getattr(module, "quant_method", None), "moe_kernel"):
                module.quant_method.moe_kernel = None  # Only a new kernel packs its experts.
    initialize_layerwise_reload(model)
    try:
        model.load_weights(iter(tensors.items()))
    finally:
        finalize_layerwise_reload(model, model_config)
        disable_packed_weights(model)
