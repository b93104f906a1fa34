"""Reads an FSDP engine's weights as DTensors, so that no trainer rank gathers a whole tensor."""

from typing import Any

import torch

from weightcast.errors import ConfigurationError


def export_shards(engine: Any) -> dict[str, torch.Tensor]:
    """Return what verl's `get_per_tensor_param_shard` does, before that casts it to bfloat16."""
    # These import transformers and more, which a rollout worker does not need.
    from verl.utils import fsdp_utils
    from verl.utils.model import convert_weight_keys

    if (strategy := engine.engine_config.strategy) not in ("fsdp", "fsdp2"):
        raise ConfigurationError(
            f"shard_export=true needs FSDP: {strategy=} does not shard checkpoint tensors"
        )
    if engine._rollout_weight_quantizer is not None:
        raise ConfigurationError("shard_export=true would skip verl's quantization of the weights")
    if engine._is_lora:
        raise ConfigurationError("shard_export=true would not merge the LoRA factors")
    module = engine.module
    is_fsdp1 = fsdp_utils.fsdp_version(module) == 1  # Its `state_dict` needs them on the device.
    if is_fsdp1 and not engine._uses_fsdp2_cpu_offload_policy:
        fsdp_utils.load_fsdp_model_to_gpu(module)
    tensors: dict[str, torch.Tensor] = convert_weight_keys(
        module.state_dict(), getattr(module, "_fsdp_wrapped_module", module)
    )
    if is_fsdp1 and engine._is_offload_param:
        fsdp_utils.offload_fsdp_model_to_cpu(module)
    return tensors
