"""Turns verl's shard export into DTensors, so that no trainer rank gathers a whole tensor."""

from typing import Any

import torch
from torch.distributed.tensor import DTensor

from weightcast.errors import ConfigurationError


def export_shards(engine: Any) -> dict[str, torch.Tensor]:
    """`engine` is verl's training engine, which casts each floating-point shard to bfloat16."""
    if (strategy := engine.engine_config.strategy) not in ("fsdp", "fsdp2"):
        raise ConfigurationError(
            f"shard_export=true needs FSDP: {strategy=} does not shard checkpoint tensors"
        )
    if engine._rollout_weight_quantizer is not None:
        raise ConfigurationError("shard_export=true would skip verl's quantization of the weights")
    shards, _ = engine.get_per_tensor_param_shard()
    return {name: _wrap_shard(shard, spec) for name, shard, spec in shards}


def _wrap_shard(shard: torch.Tensor, spec: Any) -> torch.Tensor:
    # It imports every training engine, which a rollout worker does not need.
    from verl.workers.engine.spec import BlockPlacement, derive_dtensor_placement

    placement, _, _ = derive_dtensor_placement(spec)
    if not isinstance(placement, BlockPlacement):
        return shard.view(spec.full_shape)
    return DTensor.from_local(
        shard.view(placement.local_shape),
        spec.mesh,
        spec.placements,
        shape=torch.Size(spec.full_shape),
        stride=placement.full_strides,
    )
