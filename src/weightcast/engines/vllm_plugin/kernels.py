"""Makes the kernels that bypass torch's dispatcher, or keep private weights, visible to a trace."""

import contextlib
import importlib
from collections.abc import Iterator
from typing import Any

import torch
from vllm.model_executor.layers import utils as layer_utils

from weightcast.engines.rank.extensions import find_references, record_extensions
from weightcast.engines.rank.mapping import WeightMapping
from weightcast.engines.rank.tracing import replace_attribute, suspend_tracing
from weightcast.engines.vllm_plugin.hooks import CPU_OPERATORS

# They use numpy, or an extension that registers no operator.
_PURE_FUNCTIONS = {
    "vllm.model_executor.layers.quantization.utils.marlin_utils": ("pack_cols", "unpack_cols"),
    "vllm.utils.deep_gemm": ("transform_sf_into_required_layout",),
}


@contextlib.contextmanager
def expose_kernel_weights(mapping: WeightMapping) -> Iterator[None]:
    """Enclose a load. On the CPU, oneDNN packs weights into memory that nothing can read."""
    dispatch_gemm = layer_utils.dispatch_cpu_unquantized_gemm
    create_kernel = importlib.import_module(f"vllm.{CPU_OPERATORS}").create_onednn_scaled_mm

    def dispatch_plain_gemm(layer: Any, remove_weight: bool) -> None:
        if layer.weight.ndim == 2:
            layer.cpu_linear = torch.nn.functional.linear
        else:
            dispatch_gemm(layer, remove_weight)

    def create_refreshed_kernel(*arguments: Any) -> Any:
        """`arguments` keep the weight and its scales alive, so they become placements."""

        def refresh_kernel() -> None:
            # Compiled code holds `handler_tensor`. The replacement's destructor frees the old one.
            replacement = create_kernel(*arguments)
            pointer = int(kernel.handler_tensor)
            kernel.handler_tensor.data.copy_(replacement.handler_tensor)
            replacement.handler_tensor.fill_(pointer)

        with suspend_tracing():
            kernel = create_kernel(*arguments)
        mapping.refresh_functions.append(refresh_kernel)
        return kernel

    record_extensions(mapping.tracer, "vllm", _PURE_FUNCTIONS)
    replacements = {dispatch_gemm: dispatch_plain_gemm, create_kernel: create_refreshed_kernel}
    with contextlib.ExitStack() as scope:
        for function, replacement in replacements.items():
            for module, name in find_references({"vllm"}, function):
                scope.enter_context(replace_attribute(module, name, replacement))
        yield
