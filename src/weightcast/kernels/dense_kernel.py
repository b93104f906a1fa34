"""Copies and decodes chunks in which most words have changed. See journal/dense-speed.md."""

from llvmlite import ir

from weightcast.kernels.builder import INT8, INT16, INT32, INT64, Builder, Value, Variable
from weightcast.kernels.interface import JOIN_STEP_LENGTH

_SAMPLE_WORD_COUNT = 32
# Of 64 samples, one has this many unchanged words in 97% of the chunks with 1/3 of their words
# changed, which is the limit of a sparse patch, and in 2% of those with 1/2 changed.
_MIN_UNCHANGED_WORD_COUNT = 26


def overwrite_if_dense(
    builder: Builder, parts: Value, part_count: Value, base: Value, sample_stride: Value
) -> int:
    """`parts` is a table of addresses and lengths. Return 0 if a sample is mostly unchanged."""
    sample_type, sample_size = ir.VectorType(INT16, _SAMPLE_WORD_COUNT), 2 * _SAMPLE_WORD_COUNT
    start, position = Variable(builder, 0), Variable(builder, sample_stride // 4 * 2)
    with builder.loop_range(part_count * 16, 16) as row:
        part, length = (builder.load_value(parts + row + offset) for offset in (0, 8))
        end = start.value + length
        with builder.loop_while(lambda: position.value < end):
            with builder.run_if(position.value + (sample_size - 1) < end):
                words = builder.load_value(part + position.value - start.value, sample_type)
                mask = words.is_equal(builder.load_value(base + position.value, sample_type))
                unchanged_count = mask.view_as(INT32).count_set_bits().resize_to(INT64)
                with builder.run_if(unchanged_count > _MIN_UNCHANGED_WORD_COUNT - 1):
                    builder.return_value(0)
            position.value += sample_stride
        start.value = end
    destination = Variable(builder, base)
    with builder.loop_range(part_count * 16, 16) as row:
        part, length = (builder.load_value(parts + row + offset) for offset in (0, 8))
        builder.copy_memory(destination.value, part, length)
        destination.value += length
    return 1


def join_two_planes(
    builder: Builder, low_plane: Value, high_plane: Value, output: Value, word_count: Value
) -> None:
    bytes_type, words_type = (ir.VectorType(item, JOIN_STEP_LENGTH) for item in (INT8, INT16))
    with builder.loop_range(word_count, JOIN_STEP_LENGTH) as index:
        low_bytes, high_bytes = (
            Value(builder, builder.llvm.zext(builder.load_value(item, bytes_type).llvm, words_type))
            for item in (low_plane + index, high_plane + index)
        )
        builder.store_value(output + index * 2, high_bytes << 8 | low_bytes)
