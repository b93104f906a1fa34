"""Adds to a trace the functions that compute on tensors outside torch's dispatcher.

A tensor that any other such function writes is found, and its model's updates are refused.
"""

import importlib.util
import sys
from collections.abc import Container, Mapping, Sequence
from types import ModuleType
from typing import Any

from weightcast.engines.rank.tracing import LoadTracer

_LIBRARY_FUNCTIONS = {
    "flashinfer": ("block_scale_interleave", "nvfp4_block_scale_interleave"),
    "flashinfer.fused_moe": (
        "interleave_moe_scales_for_sm90_mixed_gemm",
        "interleave_moe_weights_for_sm90_mixed_gemm",
    ),
}


def find_references(packages: Container[str], function: Any) -> list[tuple[ModuleType, str]]:
    """Return the modules of `packages` that have defined or imported `function`, and its name."""
    return [
        (module, name)
        for module_name, module in list(sys.modules.items())
        if module_name.partition(".")[0] in packages
        for name, value in vars(module).items()
        if value is function
    ]


def record_extensions(
    tracer: LoadTracer, engine_package: str, pure_functions: Mapping[str, Sequence[str]]
) -> None:
    """`pure_functions` are by module. They return new tensors, and write no argument."""
    for module_name, names in {**_LIBRARY_FUNCTIONS, **pure_functions}.items():
        if importlib.util.find_spec(module_name.partition(".")[0]) is None:
            continue
        members = vars(importlib.import_module(module_name))
        packages = (engine_package, module_name.partition(".")[0])
        for function in (members[name] for name in names if name in members):
            for module, name in find_references(packages, function):
                tracer.record_function(module, name)
    if triton := sys.modules.get("triton.runtime.jit"):
        tracer.record_function(triton.JITFunction, "run", is_in_place=True)
