"""Rounds float32 to bfloat16 in one pass, to the same bits as the numpy code in tensors/cast.py."""

from llvmlite import ir

from weightcast.kernels.builder import INT16, INT32, INT64, Builder, Value, Variable
from weightcast.kernels.interface import BFLOAT16_NAN

_INFINITY_BITS = 0x7F800000
_MIN_OVERFLOW_BITS = 0x7F7F8000  # The least magnitude that rounds to infinity.


def round_to_bfloat16(
    builder: Builder, source: Value, output: Value, output_length: Value
) -> Value:
    """Return 0 unless a finite value has become infinite."""
    lane_count = builder.lane_count
    overflows = Variable(builder, builder.convert_value(0, ir.IntType(lane_count)))
    with builder.loop_range(output_length, 2 * lane_count) as offset:
        bits = builder.load_value(source + offset * 2, ir.VectorType(INT32, lane_count))
        rounded = (bits + ((bits >> 16) & 1) + 0x7FFF) >> 16
        is_nan = (bits & 0x7FFFFFFF) > _INFINITY_BITS
        result = is_nan.select_value(builder.convert_value(BFLOAT16_NAN, bits.type), rounded)
        words = builder.llvm.trunc(result.llvm, ir.VectorType(INT16, lane_count))
        builder.store_value(output + offset, Value(builder, words))
        overflow_offset = (bits & 0x7FFFFFFF) - _MIN_OVERFLOW_BITS
        is_overflow = overflow_offset < _INFINITY_BITS - _MIN_OVERFLOW_BITS
        overflows.value |= is_overflow.view_as(ir.IntType(lane_count))
    return overflows.value.resize_to(INT64)
