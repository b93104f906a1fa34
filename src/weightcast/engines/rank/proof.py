"""Proves at an engine's start that it computes from the memory that an update writes."""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch.utils._pytree import tree_map_only

from weightcast.engines.rank.program import list_result_tensors
from weightcast.engines.rank.tracing import suspend_tracing
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import format_names
from weightcast.patcher.bits import view_bits
from weightcast.patcher.placement import Placement, Tensors

_OUTPUT_TOLERANCE = 2**-6  # Relative to the largest value: four times the rounding of bfloat16.


def create_fixed_input(tensor: torch.Tensor) -> torch.Tensor:
    """Return the same random values in each call, with the shape, dtype and device of `tensor`."""
    if not tensor.is_floating_point():
        return tensor
    with suspend_tracing():  # To the trace, it is then an activation.
        values = torch.randn(tensor.shape, generator=torch.Generator().manual_seed(0), device="cpu")
        return values.to(tensor)


@contextlib.contextmanager
def record_layer_outputs(
    models: Mapping[str, torch.nn.Module], layer_types: tuple[type[torch.nn.Module], ...]
) -> Iterator[dict[str, torch.Tensor]]:
    """Enclose a forward pass. Each layer of `layer_types` gets fixed inputs in place of its own.

    An output, by the layer's path, then depends on that layer's weights alone.
    """
    outputs = {}

    def replace_inputs(layer: Any, arguments: Any, options: Any) -> Any:
        return tree_map_only(torch.Tensor, create_fixed_input, (arguments, options))

    def store_output(path: str, layer: Any, arguments: Any, result: Any) -> None:
        for tensor in list_result_tensors(result)[:1]:
            outputs[path] = tensor.to("cpu", torch.float32, copy=True)

    with contextlib.ExitStack() as scope:
        for prefix, model in models.items():
            for path, layer in model.named_modules(prefix=prefix):
                if isinstance(layer, layer_types):
                    store = functools.partial(store_output, path)
                    scope.enter_context(layer.register_forward_hook(store))
                    scope.enter_context(
                        layer.register_forward_pre_hook(replace_inputs, with_kwargs=True)
                    )
        yield outputs


def _is_output_close(output: torch.Tensor, expected: torch.Tensor) -> bool:
    """Kernels with atomic additions round differently each time. NaN in both is no difference."""
    if not expected.numel():
        return True
    tolerance = _OUTPUT_TOLERANCE * float(expected.nan_to_num(0, 0, 0).abs().max())
    return torch.allclose(output, expected, rtol=0, atol=tolerance, equal_nan=True)


def prove_updates(
    placements: Sequence[Placement],
    compute_outputs: Callable[[], Tensors],
    refresh_kernels: Callable[[], None],
    restore_weights: Callable[[], object],
) -> set[str]:
    """Zero every placement, and then update the engine to the version that it has just loaded.

    Return the outputs that ignored the zeros, and so come from a copy that no update reaches.
    Raise InvalidWeightsError if the updated engine computes other outputs than the fresh one.
    """
    fresh_outputs = compute_outputs()
    with torch.inference_mode():
        for placement in placements:
            view_bits(placement.destination).zero_()
    refresh_kernels()
    stale_names = {
        f"the output of {name}"
        for name, output in compute_outputs().items()
        if output.nan_to_num(0, 0, 0).any() and _is_output_close(output, fresh_outputs[name])
    }
    restore_weights()
    outputs = compute_outputs()
    if names := [
        n for n, fresh in fresh_outputs.items() if not _is_output_close(outputs[n], fresh)
    ]:
        raise InvalidWeightsError(
            f"after an update, {format_names(names)} compute other outputs than after the load of "
            "the same version: use --server-command"
        )
    return stale_names
