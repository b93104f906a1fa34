"""Turns a model's matrices into the values and scales of a quantized checkpoint, as they are read.

Only the name, dtype and shape of a tensor decide whether it is quantized, and only its own values
decide the result. So ranks and generators need no view of the whole model.
"""

import fnmatch
import importlib.util
import json
import re
import threading
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Self

import msgspec

from weightcast.errors import ConfigurationError, InvalidWeightsError
from weightcast.format.model_files import CONFIGURATION_NAME
from weightcast.format.safetensors import DTYPE_BITS
from weightcast.tensors.device_segments import (
    TorchSegment,
    get_device,
    get_torch_dtype,
    read_tensor,
)
from weightcast.tensors.flat_tensor import FlatTensor
from weightcast.tensors.quantization_schemes import SCHEMES, Scheme
from weightcast.tensors.source import MemorySegment, Segment, SourceFile
from weightcast.tensors.torch_tensors import view_as_bytes
from weightcast.tensors.validation import read_configuration

Shape = tuple[int, ...]

# The linear layers that every loader can quantize. Any other matrix is declared unquantized, which
# is always correct. Engines dequantize latent attention's `kv_b_proj`, and fuse its `q_a_proj` with
# a matrix of 576 rows.
_MATRIX_NAME = re.compile(
    r"(?!.*(?:visual|vision|audio|image|video|speech|tower|projector|merger|resampler))"
    r"(?!(?:.*\.)?(?:vit|vpm|apm)\.)"
    r"(?:.*\.)?layers\.\d+\..*\.(?:(?:[qkvo]|qkv|q_b|gate|up|gate_up|down)_proj|w[123])\.weight"
)
_STACKED_EXPERTS_NAME = re.compile(r"(.*\.experts)\.(?!\d)(?!.*bias).*")
# Engines join the modules for which this gives one name, and need one format for all of them.
_FUSED_PART = re.compile(r"(?<=\.experts\.)\d+\..*|(?<=\.)[qkv](?=_proj$)|(gate|up)(?=_proj$)")
_SOURCE_DTYPES = frozenset({"BF16", "F16", "F32", "F64"})
_OUTPUT_HEAD_MODULE = "lm_head"  # A checkpoint with tied embeddings has no tensor of it.
_STEP_ELEMENT_COUNTS = {"cpu": 1 << 21}  # The intermediate values of a step stay in the caches.
_DEVICE_STEP_ELEMENT_COUNT = 1 << 26
# Each operation uses all of torch's threads, so concurrent readers would oversubscribe the cores.
_TORCH_LOCK = threading.Lock()


@dataclass(frozen=True)
class Quantization:
    name: str  # A key of SCHEMES.
    keep_patterns: tuple[str, ...] = ()  # Of tensors that stay unquantized.

    @classmethod
    def from_name(cls, name: object, keep_patterns: tuple[str, ...] = ()) -> Self:
        if not isinstance(name, str) or name not in SCHEMES:
            raise ConfigurationError(f"quantization={name!r} is not one of {', '.join(SCHEMES)}")
        if importlib.util.find_spec("torch") is None:
            raise ConfigurationError(f"quantization={name!r} needs weightcast[torch]")
        return cls(name, keep_patterns)

    @property
    def scheme(self) -> Scheme:
        return SCHEMES[self.name]

    def is_selected(self, name: str, shape: Shape) -> bool:
        is_matrix = len(shape) == 2 and shape[1] > 0 and _MATRIX_NAME.fullmatch(name)
        return bool(is_matrix) and not self._is_kept(name)

    def quantize_tensor(self, tensor: FlatTensor) -> list[FlatTensor]:
        """Return the values and the scales, or `tensor` itself. No content is read."""
        if not self.is_selected(tensor.name, tensor.shape):
            return [tensor]
        self._check_matrix(tensor)
        scheme, matrix = self.scheme, _Matrix(tensor, self.scheme)
        scale_shape = scheme.get_scale_shape(tensor.shape)
        values = _ValueSegment(matrix, tensor.shape[0] * tensor.shape[1])
        scales = _ScaleSegment(matrix, 4 * scale_shape[0] * scale_shape[1])
        return [
            msgspec.structs.replace(tensor, dtype=scheme.dtype, content=values),
            FlatTensor(tensor.name + scheme.scale_suffix, "F32", scale_shape, scales),
        ]

    def update_configuration(
        self, files: list[SourceFile], shapes: Iterable[tuple[str, Shape]]
    ) -> list[SourceFile]:
        """Add the `quantization_config` to config.json. `shapes` covers the whole model."""
        file = next((file for file in files if file.name == CONFIGURATION_NAME), None)
        if file is None:
            raise InvalidWeightsError(
                f"quantization={self.name!r} needs the model's {CONFIGURATION_NAME}, which tells "
                "loaders the format: pass the model's directory as extra_files"
            )
        fields = read_configuration(file)
        if fields.get("quantization_config"):
            raise InvalidWeightsError(
                f"cannot apply quantization={self.name!r}: {CONFIGURATION_NAME} already has a "
                "quantization_config. Publish the unquantized model's files"
            )
        modules = self._list_unquantized_modules(shapes)
        fields["quantization_config"] = self.scheme.build_configuration(modules)
        content = MemorySegment.from_buffer(f"{json.dumps(fields, indent=2)}\n".encode())
        return [item.replace_segments([content]) if item is file else item for item in files]

    def _is_kept(self, name: str) -> bool:
        return any(fnmatch.fnmatchcase(name, pattern) for pattern in self.keep_patterns)

    def _check_matrix(self, tensor: FlatTensor) -> None:
        prefix = f"cannot apply quantization={self.name!r} to tensor {tensor.name!r}"
        if tensor.dtype not in _SOURCE_DTYPES:
            raise InvalidWeightsError(f"{prefix}: dtype={tensor.dtype} is already quantized")
        if not self.scheme.has_whole_blocks(tensor.shape):
            raise InvalidWeightsError(
                f"{prefix}: shape={tensor.shape} is not a multiple of "
                f"{self.scheme.block_row_count}, so loaders would refuse or misread its scales. "
                "Use 'int8-channel', or exclude the layer with keep_dtype"
            )

    def _list_unquantized_modules(self, shapes: Iterable[tuple[str, Shape]]) -> list[str]:
        modules, quantized_modules = {_OUTPUT_HEAD_MODULE}, {}
        for name, shape in shapes:
            module = name.removesuffix(".weight")
            if self.is_selected(name, shape):
                quantized_modules[_FUSED_PART.sub("", module)] = module
            elif len(shape) == 2 and module != name:
                modules.add(module)
            elif len(shape) == 3 and (match := _STACKED_EXPERTS_NAME.fullmatch(name)):
                if not self._is_kept(name):
                    raise InvalidWeightsError(
                        f"cannot apply quantization={self.name!r} to tensor {name!r}: it stacks "
                        f"{shape[0]} experts, and loaders agree only on a format with one tensor "
                        "per expert. Split it, or exclude it with keep_dtype"
                    )
                modules.add(match[1])
        if not quantized_modules:
            raise InvalidWeightsError(
                f"quantization={self.name!r} applies to no tensor: expected the matrices of a "
                "whole model, with names like 'model.layers.0.self_attn.q_proj.weight'"
            )
        for module in (names := sorted(modules)):
            if other := quantized_modules.get(_FUSED_PART.sub("", module)):
                raise InvalidWeightsError(
                    f"{other!r} is quantized and {module!r} is not, but engines fuse them: "
                    "keep_dtype must match both or neither"
                )
        return names


class _Matrix:
    """The source of one pair of segments. It computes its scales once."""

    def __init__(self, tensor: FlatTensor, scheme: Scheme) -> None:
        self.device = get_device(tensor.content)
        self._content: Segment = tensor.content
        self._dtype = tensor.dtype
        self._scheme = scheme
        self._column_count = tensor.shape[1]
        # A band is one row of blocks.
        self._band_count = tensor.shape[0] // scheme.block_row_count
        self._band_size = scheme.block_row_count * self._column_count
        step_size = _STEP_ELEMENT_COUNTS.get(self.device.type, _DEVICE_STEP_ELEMENT_COUNT)
        self._bands_per_step = max(1, step_size // self._band_size)
        self._scales: Any = None

    def get_scales(self) -> Any:
        with _TORCH_LOCK:
            if self._scales is None:
                steps = self._split_bands(0, self._band_count)
                self._scales = _join([self._scheme.compute_scales(self._read(s)) for s in steps])
        return self._scales

    def compute_values(self, start: int, length: int) -> Any:
        """Return `length` values from index `start` on, as uint8: autocast cannot join float8."""
        scales, first_band = self.get_scales(), start // self._band_size
        steps = self._split_bands(first_band, -(-(start + length) // self._band_size))
        with _TORCH_LOCK:
            parts = [self._scheme.compute_values(self._read(step), scales[step]) for step in steps]
            content = _join(list(map(view_as_bytes, parts)))
            return content[start - first_band * self._band_size :][:length]

    def _split_bands(self, start: int, stop: int) -> list[slice]:
        step = self._bands_per_step
        return [slice(band, min(band + step, stop)) for band in range(start, stop, step)]

    def _read(self, bands: slice) -> Any:
        band_length = self._band_size * DTYPE_BITS[self._dtype] // 8
        start, length = bands.start * band_length, (bands.stop - bands.start) * band_length
        content = read_tensor(self._content, start, length)
        return content.view(get_torch_dtype(self._dtype)).view(-1, self._column_count)


def _join(tensors: list[Any]) -> Any:
    import torch

    return tensors[0] if len(tensors) == 1 else torch.cat(tensors)


class _MatrixSegment(TorchSegment):
    def __init__(self, matrix: _Matrix, length: int) -> None:
        super().__init__(matrix.device, length)
        self._matrix = matrix


class _ValueSegment(_MatrixSegment):
    def read_tensor(self, start: int, length: int) -> Any:
        return self._matrix.compute_values(start, length)


class _ScaleSegment(_MatrixSegment):
    def read_tensor(self, start: int, length: int) -> Any:
        return view_as_bytes(self._matrix.get_scales())[start : start + length]
