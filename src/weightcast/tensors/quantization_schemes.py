"""The quantized checkpoint formats, and their arithmetic in torch. See journal/quantization.md.

Every step is a maximum, an integer operation or one correctly rounded float32 operation, so all
devices give the same bytes. Importing this module does not import torch.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from weightcast.tensors.device_segments import get_torch_dtype

_FLOAT32_MANTISSA_BITS = 23
_MIN_SCALE = 2.0**-100  # Of a block of zeros. Engines divide by scales.


@dataclass(frozen=True)
class Scheme:
    """A matrix is stored as values of `dtype`, times one float32 scale for each block."""

    dtype: str  # A safetensors dtype.
    max_value: int
    block_row_count: int
    block_column_count: int | None  # None: the whole row.
    scale_suffix: str  # Follows the name of the matrix.
    scale_mantissa_bits: int  # A scale is rounded up to this precision.
    # Takes the names of the unquantized modules, and returns the `quantization_config`.
    build_configuration: Callable[[list[str]], dict[str, Any]]

    def has_whole_blocks(self, shape: tuple[int, ...]) -> bool:
        return not (shape[0] % self.block_row_count or shape[1] % (self.block_column_count or 1))

    def get_scale_shape(self, shape: tuple[int, ...]) -> tuple[int, int]:
        return shape[0] // self.block_row_count, shape[1] // (self.block_column_count or shape[1])

    def compute_scales(self, matrix: Any) -> Any:
        """The scale of a block with an infinity or a NaN is NaN."""
        import torch

        maxima = self._view_blocks(matrix).abs().amax(dim=(1, 3)).float()
        # CUDA would multiply by the reciprocal of a scalar divisor, and the CPU would not.
        scales = (maxima * (1 / self.max_value)).clamp_(min=_MIN_SCALE)
        dropped_bits = (1 << _FLOAT32_MANTISSA_BITS - self.scale_mantissa_bits) - 1
        scales.view(torch.int32).add_(dropped_bits).bitwise_and_(~dropped_bits)
        return scales.where(maxima < math.inf, math.nan)

    def compute_values(self, matrix: Any, scales: Any) -> Any:
        """The values of a block whose scale is NaN are zero."""
        dtype = get_torch_dtype(self.dtype)
        values = (self._view_blocks(matrix) / scales[:, None, :, None]).float().nan_to_num_(0.0)
        return (values if dtype.is_floating_point else values.round_()).to(dtype).view(matrix.shape)

    def _view_blocks(self, matrix: Any) -> Any:
        row_count, column_count = self.get_scale_shape(matrix.shape)
        return matrix.contiguous().view(row_count, self.block_row_count, column_count, -1)


def _build_fp8_configuration(unquantized_modules: list[str]) -> dict[str, Any]:
    return {
        "quant_method": "fp8",
        "fmt": "e4m3",
        "activation_scheme": "dynamic",
        "weight_block_size": [128, 128],
        "modules_to_not_convert": unquantized_modules,
    }


def _build_int8_configuration(unquantized_modules: list[str]) -> dict[str, Any]:
    int8 = {"type": "int", "num_bits": 8, "symmetric": True}
    group = {
        "targets": ["Linear"],
        "weights": {**int8, "strategy": "channel", "dynamic": False},
        "input_activations": {**int8, "strategy": "token", "dynamic": True},
    }
    return {
        "quant_method": "compressed-tensors",
        "format": "int-quantized",
        "quantization_status": "compressed",
        "config_groups": {"group_0": group},
        "ignore": unquantized_modules,
    }


SCHEMES = {
    "fp8-block": Scheme("F8_E4M3", 448, 128, 128, "_scale_inv", 0, _build_fp8_configuration),
    "int8-channel": Scheme("I8", 127, 1, None, "_scale", 7, _build_int8_configuration),
}
