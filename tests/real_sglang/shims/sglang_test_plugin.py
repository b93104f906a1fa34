"""An SGLang plugin for the tests: it enables the stand-in kernels, and injects faults."""

import importlib

import torch


def flip_bit(model) -> None:
    model.model.layers[1].mlp.down_proj.weight.data.view(torch.int16).view(-1)[-1] ^= 1


def copy_parameter(model) -> None:
    model.model.norm.merged_weight = model.model.norm.weight.data.float()


def declare_cache(model) -> None:
    """As DeepSeek-V4 does for the splits of its projections."""
    model._derived_weight_cache_error = "a cache keeps old weights"


FAULTS = {fault.__name__: fault for fault in (flip_bit, copy_parameter, declare_cache)}


def inject_fault(original, updater, recv_req):
    from sglang.srt.managers.io_struct import CheckWeightsReqOutput

    if recv_req.action not in FAULTS:
        return original(updater, recv_req)
    FAULTS[recv_req.action](updater.tp_worker.model_runner.model)
    return CheckWeightsReqOutput(success=True, message="")


def register_plugin() -> None:
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType
    from sglang.srt.utils import cpu_has_amx_support

    # The result is cached. If it were true, every layer would call a compiled kernel.
    assert not cpu_has_amx_support()
    importlib.import_module("sgl_operators")
    # Only the quantized linear layers and the attention of drafts use the stand-in operators.
    importlib.import_module("sglang.srt.layers.amx_utils").cpu_has_amx_support = lambda: True
    importlib.import_module("sglang.srt.layers.quantization.fp8")._is_cpu_amx_available = True
    HookRegistry.register(
        "sglang.srt.arg_groups.overrides._attention_backend_platform_fallbacks",
        lambda view: {},
        HookType.REPLACE,
    )
    HookRegistry.register(
        "sglang.srt.managers.scheduler_components.weight_updater"
        ".SchedulerWeightUpdaterManager.check_weights",
        inject_fault,
        HookType.AROUND,
    )
