"""Rounds float32 to bfloat16 in one pass, to the same bits as the numpy code in tensors/cast.py."""

from llvmlite import ir

from weightcast.kernels.builder import INT16, INT32, Builder, Value
from weightcast.kernels.interface import BFLOAT16_NAN

_INFINITY_BITS = 0x7F800000


def round_to_bfloat16(builder: Builder, source: Value, output: Value, output_length: Value) -> None:
    lane_count = builder.lane_count
    with builder.loop_range(output_length, 2 * lane_count) as offset:
        bits = builder.load_value(source + offset * 2, ir.VectorType(INT32, lane_count))
        rounded = (bits + ((bits >> 16) & 1) + 0x7FFF) >> 16
        is_nan = (bits & 0x7FFFFFFF) > _INFINITY_BITS
        result = is_nan.select_value(builder.convert_value(BFLOAT16_NAN, bits.type), rounded)
        words = builder.llvm.trunc(result.llvm, ir.VectorType(INT16, lane_count))
        builder.store_value(output + offset, Value(builder, words))
