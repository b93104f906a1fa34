"""Stand-ins in torch for the operators of SGLang's AMX backend.

As with the compiled ones, a trace sees one opaque call, and a packed weight has another element
order than the checkpoint. The layouts are similar to the real ones, but not equal.
"""

import torch
from torch.nn.functional import linear, scaled_dot_product_attention

_library = torch.library.Library("sgl_kernel", "FRAGMENT")
_BLOCK_ROW_COUNT, _LANE_COUNT = 32, 4
_NIBBLE_SHIFTS = torch.arange(0, 32, 4, dtype=torch.int32)


def define_operator(schema: str):
    return lambda function: _library.impl(_library.define(schema), function, "CPU")


def _pack_tiles(weight: torch.Tensor) -> torch.Tensor:
    tiles = weight.reshape(-1, _BLOCK_ROW_COUNT, weight.shape[1] // _LANE_COUNT, _LANE_COUNT)
    return tiles.transpose(1, 2).reshape(weight.shape)


def _unpack_tiles(packed: torch.Tensor) -> torch.Tensor:
    tiles = packed.reshape(-1, packed.shape[1] // _LANE_COUNT, _BLOCK_ROW_COUNT, _LANE_COUNT)
    return tiles.transpose(1, 2).reshape(packed.shape)


def _multiply(inputs, weight, bias):
    return linear(inputs.float(), weight, None if bias is None else bias.float()).to(inputs.dtype)


@define_operator("convert_weight_packed(Tensor weight) -> Tensor")
def pack_int8(weight):
    """Each row also gets its sum, which compensates for unsigned activations."""
    sums = weight.sum(1, keepdim=True, dtype=torch.int32)
    return torch.cat([_pack_tiles(weight), sums.view(torch.int8)], 1)


@define_operator(
    "int8_scaled_mm_with_quant(Tensor x, Tensor packed, Tensor scales, Tensor? bias, "
    "ScalarType dtype, bool is_packed) -> Tensor"
)
def multiply_int8(inputs, packed, scales, bias, dtype, is_packed):
    sums = packed[:, -4:].contiguous().view(torch.int32).view(-1)
    products = linear(inputs.float() + 1, _unpack_tiles(packed[:, :-4]).float()) - sums
    return (products * scales.view(-1) + (0 if bias is None else bias)).to(dtype)


@define_operator(
    "fp8_linear_prepack_cpu(Tensor weight, Tensor scales, int[] block, bool is_w8a16) "
    "-> (Tensor, Tensor)"
)
def pack_fp8(weight, scales, block, is_w8a16):
    return _pack_tiles(weight), scales.repeat_interleave(block[0], 0)


@define_operator(
    "fp8_scaled_mm_cpu(Tensor x, Tensor packed, Tensor scales, int[] block, Tensor? bias, "
    "ScalarType dtype, bool is_packed, Tensor? input_scale) -> Tensor"
)
def multiply_fp8(inputs, packed, scales, block, bias, *_):
    weight = _unpack_tiles(packed).float() * scales.repeat_interleave(block[1], 1)
    return _multiply(inputs, weight, bias)


@define_operator(
    "convert_weight_packed_scale_zp(Tensor weight, Tensor zeros, Tensor scales, int algorithm, "
    "bool is_symmetric) -> (Tensor, Tensor, Tensor)"
)
def pack_gptq(weight, zeros, scales, algorithm, is_symmetric):
    """A byte gets the values of two outputs. GPTQ packs eight inputs, and stores zeros less 1."""
    values = _pack_tiles(((weight.t()[..., None] >> _NIBBLE_SHIFTS) & 15).flatten(1))
    zeros = ((zeros[..., None] >> _NIBBLE_SHIFTS) & 15).flatten(1) + 1
    packed = values[::2] | values[1::2] << 4
    return (
        packed.to(torch.uint8),
        zeros.t().to(torch.int8).contiguous(),
        scales.t().float().contiguous(),
    )


@define_operator(
    "int4_scaled_mm_cpu(Tensor x, Tensor packed, Tensor zeros, Tensor scales, Tensor? bias) "
    "-> Tensor"
)
def multiply_int4(inputs, packed, zeros, scales, bias):
    values = _unpack_tiles(torch.stack([packed & 15, packed >> 4], 1).flatten(0, 1))
    groups = values.view(*scales.shape, -1).float() - zeros[..., None]
    return _multiply(inputs, (groups * scales[..., None]).flatten(1), bias)


def extend_attention(queries, _keys, _values, output, keys, values, *arguments):
    """Causal attention of each request's new tokens, whose keys and values are in the cache."""
    _, _, token_slots, rows, lengths, query_counts, starts, _, scale, *_ = arguments
    for row, length, count, start in zip(rows, lengths, query_counts, starts, strict=True):
        slots, tokens = token_slots[row, :length], slice(start, start + count)
        mask = torch.ones(count, length, dtype=torch.bool).tril(length - count)
        inputs = (
            tensor.transpose(0, 1) for tensor in (queries[tokens], keys[slots], values[slots])
        )
        result = scaled_dot_product_attention(*inputs, mask, scale=scale, enable_gqa=True)
        output[tokens] = result.transpose(0, 1)


torch.ops.sgl_kernel.extend_attention_cpu = extend_attention
torch.ops.sgl_kernel.decode_attention_cpu = None  # A draft of one step never decodes.
