"""The patcher's passes over memory: keyed checksums, gathering and scattering."""

import contextlib
from collections.abc import Iterator

from llvmlite import ir

from weightcast.kernels.builder import CACHE_LINE_SIZE, INT32, INT64, Builder, Value, Variable
from weightcast.kernels.interface import SUMMED_ROW_SIZE

_PREFETCH_DISTANCE = 4096
_PREFETCH_COUNT = 48  # Of elements.
_ELEMENT_TYPES = {size: ir.IntType(8 * size) for size in (1, 2, 4, 8)}


def sum_rows(
    builder: Builder,
    content: Value,
    length: Value,
    multipliers: Value,
    sums: Value,
    indexes: Value,
    index_count: Value,
    values: Value,
    element_size: Value,
) -> Value:
    """Gathers the elements at `indexes` while their row is in the cache. Returns their number."""
    position, row = Variable(builder, 0), Variable(builder, content)
    padded_row = builder.allocate_stack_buffer(SUMMED_ROW_SIZE)
    with builder.loop_range(length, SUMMED_ROW_SIZE) as offset:
        row.value, end = content + offset, Variable(builder, offset + SUMMED_ROW_SIZE)
        with builder.run_if(end.value > length):
            with builder.loop_range(SUMMED_ROW_SIZE, 8) as row_offset:
                builder.store_value(padded_row + row_offset, builder.convert_value(0))
            builder.copy_memory(padded_row, row.value, length - offset)
            row.value, end.value = padded_row, length
        row_sum = builder.call_function(sum_row, row.value, multipliers)
        builder.store_value(sums + offset // SUMMED_ROW_SIZE * 8, row_sum)
        for size, element_type in _ELEMENT_TYPES.items():
            with (
                builder.run_if(element_size.is_equal(size)),
                _loop_over_indexes(indexes, index_count, position, end.value // size) as index,
            ):
                element = builder.load_value(content + index * size, element_type)
                builder.store_value(values + position.value * size, element)
    return position.value


def scatter_elements(
    builder: Builder,
    content: Value,
    length: Value,
    indexes: Value,
    index_count: Value,
    values: Value,
    element_size: Value,
) -> Value:
    """Returns the number of elements written."""
    position = Variable(builder, 0)
    for size, element_type in _ELEMENT_TYPES.items():
        with (
            builder.run_if(element_size.is_equal(size)),
            _loop_over_indexes(indexes, index_count, position, length // size) as index,
        ):
            with builder.run_if((later := position.value + _PREFETCH_COUNT) < index_count):
                builder.prefetch_range(content + builder.load_value(indexes + later * 8) * size, 1)
            element = builder.load_value(values + position.value * size, element_type)
            builder.store_value(content + index * size, element)
    return position.value


@contextlib.contextmanager
def _loop_over_indexes(
    indexes: Value, index_count: Value, position: Variable, end: Value
) -> Iterator[Value]:
    """Advance `position` to the first index that is not below `end`."""
    builder = indexes.builder
    index = Variable(builder, end)

    def has_next_index() -> Value:
        index.value = end
        with builder.run_if(position.value < index_count):
            index.value = builder.load_value(indexes + position.value * 8)
        return index.value < end

    with builder.loop_while(has_next_index):
        yield index.value
        position.value += 1


def sum_row(builder: Builder, row: Value, multipliers: Value) -> Value:
    word_count = builder.lane_count // 2
    words_type, sums_type = ir.VectorType(INT32, word_count), ir.VectorType(INT64, word_count)

    def load_signed_words(address: Value) -> Value:
        words = builder.load_value(address, words_type)
        return Value(builder, builder.llvm.sext(words.llvm, sums_type))

    sums = Variable(builder, builder.convert_value([0] * word_count, sums_type))
    with builder.loop_range(SUMMED_ROW_SIZE, CACHE_LINE_SIZE) as offset:
        builder.prefetch_range(row + offset + _PREFETCH_DISTANCE, CACHE_LINE_SIZE)
        for part in range(0, CACHE_LINE_SIZE, 4 * word_count):
            words = load_signed_words(row + offset + part)
            sums.value += words * load_signed_words(multipliers + offset + part)
    total = builder.convert_value(0)
    for index in range(word_count):
        total += Value(builder, builder.llvm.extract_element(sums.value.llvm, INT32(index)))
    return total
