"""Finds and applies the changes of a sparse patch, in the same pass that hashes the chunk.

interface.py describes the arguments.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir

from weightcast.kernels.blake3_kernel import CHAINING_VALUES_SIZE, hash_step
from weightcast.kernels.builder import (
    CACHE_LINE_SIZE,
    INT8,
    INT16,
    INT32,
    INT64,
    Builder,
    Value,
    Variable,
)
from weightcast.kernels.interface import (
    CHECKSUM_SIZE,
    DIFFERENCE_BIAS,
    GAP_PLANE_COUNT,
    MIN_WORDS_PER_CHANGE,
    PLANE_COUNT,
    STEP_SIZE,
)
from weightcast.kernels.linear_kernel import SUMMED_BATCH_LENGTH, LinearSum, sum_step
from weightcast.kernels.xxh3_kernel import Checksum

_MASK_WORD_COUNT = 64
_WORDS_TYPE = ir.VectorType(INT16, _MASK_WORD_COUNT)
# So many offsets are written per mask, whether it has them or not. A branch for each one would be
# mispredicted half of the time.
_OFFSET_BATCH_LENGTH = 4
_CHANGE_BATCH_LENGTH = 32  # So many changes are split into planes at a time.
_HASHES_SIZE = CHECKSUM_SIZE + 16


def scan_chunk(
    builder: Builder,
    parts: Value,
    base: Value,
    length: Value,
    is_in_place: Value,
    max_excess_count: Value,
    plane_table: Value,
    results: Value,
    digests: Value,
    linear_keys: Value,
) -> int:
    """Return 0, with the base as it was, as soon as the changes are not sparse.

    `plane_table` also has the plane of borrows. `digests` may be 0.
    """
    planes, borrows = _load_planes(plane_table), builder.load_value(plane_table + 8 * PLANE_COUNT)
    # Each has a 16-bit integer for each change of a step, and room for a vector on either side.
    word_offsets, words, old_words = (
        builder.allocate_stack_buffer(STEP_SIZE + 4 * _MASK_WORD_COUNT) + 2 * _MASK_WORD_COUNT
        for _ in range(3)
    )
    part_reader, hashes = (
        _PartReader(builder, parts),
        _Hashes(length, results, digests, linear_keys),
    )
    change_count, last_index, gap_bits = (Variable(builder, 0) for _ in range(3))
    with builder.loop_range(length, STEP_SIZE) as offset:
        step, base_step = part_reader.read_step(), base + offset
        # Dense prefetches stall, so BLAKE3 issues them if it runs, or else each other loop a part.
        next_steps = [part_reader.address.value, base_step + STEP_SIZE]
        early_steps = [(digests > 0).select_value(step, item) for item in next_steps]
        step_count = _list_changed_words(builder, step, base_step, word_offsets, early_steps)
        max_count = (offset + STEP_SIZE) // (2 * MIN_WORDS_PER_CHANGE) + max_excess_count
        with builder.run_if(change_count.value + step_count > max_count):
            reader = _ChangeReader(planes)
            with builder.loop_range(change_count.value * is_in_place):
                _add_to_word(base + reader.read_offset(), reader.read_difference() * -1)
            builder.return_value(0)
        # Unless it is in place, the words go to a buffer in which they change nothing.
        written_step = (is_in_place > 0).select_value(base_step, part_reader.joined_step)
        with builder.loop_range(step_count) as position:
            word_offset = builder.load_value(word_offsets + position * 2, INT16).resize_to(INT64)
            word, old_word = (builder.load_value(x + word_offset, INT16) for x in (step, base_step))
            builder.store_value(written_step + word_offset, word)
            builder.store_value(words + position * 2, word)
            builder.store_value(old_words + position * 2, old_word)
        with builder.run_if(step_count > 0):
            outputs = [plane + change_count.value for plane in (*planes, borrows)]
            first_offset, last_offset = (
                builder.load_value(address, INT16).resize_to(INT64)
                for address in (word_offsets, word_offsets + step_count * 2 - 2)
            )
            gap_bits.value |= _split_changes(word_offsets, words, old_words, step_count, outputs)
            first_gap = (offset + first_offset) // 2 - last_index.value
            _store_in_planes(outputs[:GAP_PLANE_COUNT], first_gap)
            last_index.value = (offset + last_offset) // 2
            gap_bits.value |= first_gap
            change_count.value += step_count
        hashes.add_step(step, offset, early_steps, next_steps)
    hashes.store_checksum()
    builder.store_value(results + _HASHES_SIZE, change_count.value)
    builder.store_value(results + _HASHES_SIZE + 8, gap_bits.value)
    return 1


def sum_changes(builder: Builder, calls: Value, call_count: Value) -> None:
    _run_calls(_sum_chunk_changes, calls, call_count)


def hash_and_sum_chunks(builder: Builder, calls: Value, call_count: Value) -> None:
    _run_calls(_hash_and_sum_chunk, calls, call_count)


def patch_chunks(builder: Builder, calls: Value, call_count: Value) -> None:
    _run_calls(_patch_chunk, calls, call_count)


def _run_calls(definition: Callable[..., object], calls: Value, call_count: Value) -> None:
    """Each row of `calls` has the arguments of one call, and its result replaces the first."""
    builder, row_size = calls.builder, 8 * (definition.__code__.co_argcount - 1)
    with builder.loop_range(call_count * row_size, row_size) as offset:
        arguments = [builder.load_value(calls + offset + item) for item in range(0, row_size, 8)]
        builder.store_value(calls + offset, builder.call_function(definition, *arguments))


def _sum_chunk_changes(
    builder: Builder,
    plane_table: Value,
    change_count: Value,
    gap_mask: Value,
    borrows: Value,
    length: Value,
    result: Value,
    linear_keys: Value,
) -> int:
    """Return 0 if a change is outside the chunk."""
    planes, total = _load_planes(plane_table), LinearSum(linear_keys)
    vector_type, last_offset = ir.VectorType(INT32, builder.lane_count), Variable(builder, 0)
    batched_count = change_count - change_count % SUMMED_BATCH_LENGTH
    with builder.loop_range(batched_count, SUMMED_BATCH_LENGTH) as start:
        with builder.loop_range(SUMMED_BATCH_LENGTH, builder.lane_count) as index:
            gaps, differences, borrow = (
                _load_from_planes(items, start + index, vector_type)
                for items in (planes[:GAP_PLANE_COUNT], planes[GAP_PLANE_COUNT:], [borrows])
            )
            distances = (gaps & gap_mask.broadcast_to(vector_type)).accumulate_lanes() * 2
            offsets = distances + last_offset.value.broadcast_to(vector_type)
            last_offset.value += distances.get_lane(builder.lane_count - 1).resize_to(INT64)
            with builder.run_if(last_offset.value > length - 1):
                builder.return_value(0)
            exact_differences = (differences - DIFFERENCE_BIAS & 0xFFFF) - (borrow << 16)
            total.stage_changes(index, offsets, exact_differences)
        total.add_staged_changes()
    reader = _ChangeReader(planes, gap_mask, batched_count, last_offset.value)
    with builder.loop_while(lambda: reader.position.value < change_count):
        position = reader.position.value
        with builder.run_if((offset := reader.read_offset()) > length - 1):
            builder.return_value(0)
        borrow = builder.load_value(borrows + position, INT8).resize_to(INT64)
        total.add_change(offset, (reader.read_difference() & 0xFFFF) - (borrow << 16))
    total.store_result(result)
    return 1


def _hash_and_sum_chunk(
    builder: Builder,
    content: Value,
    length: Value,
    digests: Value,
    linear_sum: Value,
    linear_keys: Value,
    linear_offset: Value,
) -> None:
    """`linear_offset` is the position of `content` for the linear checksum."""
    rows = builder.allocate_stack_buffer(CHAINING_VALUES_SIZE)
    with builder.loop_range(length, STEP_SIZE) as offset:
        step, next_step = content + offset, content + offset + STEP_SIZE
        builder.call_function(hash_step, step, offset, rows, digests, next_step, next_step)
        builder.call_function(
            sum_step, linear_keys, linear_sum, step, linear_offset + offset, step, step
        )


def _patch_chunk(
    builder: Builder,
    base: Value,
    output: Value,
    length: Value,
    patch_table: Value,
    patch_count: Value,
    results: Value,
    digests: Value,
    linear_keys: Value,
) -> Value:
    """Apply every patch to each step. Return the number of changes that were inside the chunk.

    `digests` and `linear_keys` may be 0. A row of `patch_table` has the planes, the change count,
    the gap mask, the sign, and two zeros in which the kernel keeps the position and the offset of
    the last applied change. Offsets never decrease, so no step changes after it was hashed.
    """
    hashes, applied_count = _Hashes(length, results, digests, linear_keys), Variable(builder, 0)
    with builder.loop_range(length, STEP_SIZE) as offset:
        step, base_step = output + offset, base + offset
        # In place too, unless BLAKE3 prefetches: it is twice as fast as a miss for each change.
        with (
            builder.run_if(output.is_unequal(base) | digests.is_equal(0)),
            builder.loop_range(STEP_SIZE, 2 * _MASK_WORD_COUNT) as position,
        ):
            words = builder.load_value(base_step + position, _WORDS_TYPE)
            builder.store_value(step + position, words)
        with builder.loop_range(patch_count) as index:
            row = patch_table + index * (8 * PLANE_COUNT + 40)
            applied_count.value += _patch_step(builder, row, output, offset + STEP_SIZE)
        hashes.add_step(step, offset, [step, step], [step + STEP_SIZE, base_step + STEP_SIZE])
    hashes.store_checksum()
    return applied_count.value


def _patch_step(builder: Builder, row: Value, output: Value, end: Value) -> Value:
    """Apply the row's remaining changes before the offset `end`, and return their number."""
    fields = [row + 8 * (PLANE_COUNT + index) for index in range(5)]
    change_count, gap_mask, sign, position, offset = map(builder.load_value, fields)
    reader = _ChangeReader(_load_planes(row), gap_mask, position, offset)
    word_offset, applied_offset = Variable(builder, end), Variable(builder, offset)

    def find_next_word() -> None:
        word_offset.value = end
        with builder.run_if(reader.position.value < change_count):
            word_offset.value = reader.read_offset()

    find_next_word()
    with builder.loop_while(lambda: word_offset.value < end):
        _add_to_word(output + word_offset.value, reader.read_difference() * sign)
        applied_offset.value = word_offset.value
        find_next_word()
    builder.store_value(fields[3], reader.position.value)
    builder.store_value(fields[4], applied_offset.value)
    return reader.position.value - position


class _Hashes:
    """Of one chunk. `results` gets the XXH3-128, and then the linear sum."""

    def __init__(self, length: Value, results: Value, digests: Value, linear_keys: Value) -> None:
        self._builder = length.builder
        self._results = results
        self._digests = digests
        self._linear_keys = linear_keys
        self._checksum = Checksum(self._builder, length)
        self._rows = self._builder.allocate_stack_buffer(CHAINING_VALUES_SIZE)

    def add_step(
        self, step: Value, offset: Value, early_steps: list[Value], next_steps: list[Value]
    ) -> None:
        """The checksums prefetch `early_steps` after their first quarter, and BLAKE3 the others."""
        builder, keys, digests = self._builder, self._linear_keys, self._digests
        with builder.run_if(keys > 0):
            output = self._results + CHECKSUM_SIZE
            halves = (item + STEP_SIZE // 4 for item in early_steps)
            builder.call_function(sum_step, keys, output, step, offset, *halves)
        self._checksum.add_step(step, offset, [item + 3 * STEP_SIZE // 4 for item in early_steps])
        with builder.run_if(digests > 0):
            builder.call_function(hash_step, step, offset, self._rows, digests, *next_steps)

    def store_checksum(self) -> None:
        self._checksum.store_result(self._results)


class _ChangeReader:
    """Reads the offset and then the difference of each change."""

    def __init__(
        self,
        planes: list[Value],
        gap_mask: Value | int = -1,
        position: Value | int = 0,
        offset: Value | int = 0,
    ) -> None:
        self._planes = planes
        self._gap_mask = gap_mask
        self.position, self._offset = (Variable(planes[0].builder, x) for x in (position, offset))

    def read_offset(self) -> Value:
        gap = _load_from_planes(self._planes[:GAP_PLANE_COUNT], self.position.value)
        self._offset.value += (gap & self._gap_mask) * 2
        return self._offset.value

    def read_difference(self) -> Value:
        difference = _load_from_planes(self._planes[GAP_PLANE_COUNT:], self.position.value)
        self.position.value += 1
        return difference - DIFFERENCE_BIAS


class _PartReader:
    """Reads the concatenation of the buffers in `parts`, a table of addresses and lengths."""

    def __init__(self, builder: Builder, parts: Value) -> None:
        self.address = Variable(builder, 0)
        self._builder = builder
        self.joined_step = builder.allocate_stack_buffer(STEP_SIZE)
        self._next_part = Variable(builder, parts)
        self._unread_length = Variable(builder, 0)  # Of the current part.

    def read_step(self) -> Value:
        """Return its address. Only a step that spans several parts is copied."""
        builder, unread_length = self._builder, self._unread_length
        step, missing_length = Variable(builder, self.joined_step), Variable(builder, STEP_SIZE)
        with builder.loop_while(lambda: missing_length.value > 0):
            with builder.run_if(unread_length.value.is_equal(0)):
                self.address.value = builder.load_value(self._next_part.value)
                unread_length.value = builder.load_value(self._next_part.value + 8)
                self._next_part.value += 16
            is_short = unread_length.value < missing_length.value
            length = is_short.select_value(unread_length.value, missing_length.value)
            step.value = length.is_equal(STEP_SIZE).select_value(self.address.value, step.value)
            with builder.run_if(length < STEP_SIZE):
                destination = self.joined_step + STEP_SIZE - missing_length.value
                builder.copy_memory(destination, self.address.value, length)
            self.address.value += length
            unread_length.value -= length
            missing_length.value -= length
        return step.value


def _list_changed_words(
    builder: Builder, step: Value, base_step: Value, output: Value, next_steps: list[Value]
) -> Value:
    """Store the 16-bit offset of each word that differs, and return their number."""
    count = Variable(builder, 0)
    with builder.loop_range(STEP_SIZE, 2 * _MASK_WORD_COUNT) as offset:
        next_step = (offset & 2 * _MASK_WORD_COUNT > 0).select_value(*next_steps)
        builder.prefetch_range(next_step + offset // 4, CACHE_LINE_SIZE)
        words = builder.load_value(step + offset, _WORDS_TYPE)
        are_changed = words.is_unequal(builder.load_value(base_step + offset, _WORDS_TYPE))
        mask, address = are_changed.view_as(INT64), output + count.value * 2
        count.value += mask.count_set_bits()
        if builder.target.can_compress_bytes:
            _store_compressed_offsets(are_changed, offset, address)
        else:
            _store_offsets(Variable(builder, mask), offset, Variable(builder, address))
    return count.value


def _store_offsets(mask: Variable, offset: Value, address: Variable) -> None:
    builder = offset.builder

    def store_batch() -> None:
        for _ in range(_OFFSET_BATCH_LENGTH):
            word_offset = offset + mask.value.count_trailing_zeros() * 2
            builder.store_value(address.value, word_offset.resize_to(INT16))
            address.value += 2
            mask.value &= mask.value - 1

    store_batch()
    with builder.loop_while(lambda: mask.value > 0):
        store_batch()


def _store_compressed_offsets(are_changed: Value, offset: Value, address: Value) -> None:
    builder, half_count = offset.builder, _MASK_WORD_COUNT // 2
    all_offsets = list(range(0, 2 * _MASK_WORD_COUNT, 2))
    offsets = builder.convert_value(all_offsets, ir.VectorType(INT8, _MASK_WORD_COUNT))
    offsets = offsets.compress_bytes(are_changed)

    def store_half(start: int) -> None:
        half = offsets.shuffle_lanes(offsets, range(start, start + half_count)).resize_to(INT16)
        builder.store_value(address + 2 * start, half + offset.broadcast_to(half.type))

    store_half(0)
    with builder.run_if(are_changed.view_as(INT64).count_set_bits() > half_count):
        store_half(half_count)


def _split_changes(
    word_offsets: Value, words: Value, old_words: Value, count: Value, outputs: list[Value]
) -> Value:
    """Write the planes and the borrows of a step's changes. Return 256 if a gap needs two bytes.

    The first gap is 0. Up to _CHANGE_BATCH_LENGTH further bytes of each output are overwritten.
    """
    builder, batch_type = count.builder, ir.VectorType(INT16, _CHANGE_BATCH_LENGTH)
    end = word_offsets + count * 2
    builder.store_value(word_offsets - 2, builder.load_value(word_offsets, INT16))
    builder.store_value(end, builder.load_value(end - 2, INT16).broadcast_to(batch_type))
    gap_bits = Variable(builder, zeros := builder.convert_value(0, batch_type))
    with builder.loop_range(count, _CHANGE_BATCH_LENGTH) as position:
        offsets, previous_offsets, new, old = (
            builder.load_value(address + position * 2, batch_type)
            for address in (word_offsets, word_offsets - 2, words, old_words)
        )
        gaps, differences = offsets - previous_offsets >> 1, new - old + DIFFERENCE_BIAS
        gap_bits.value |= gaps
        values = gaps, gaps >> 8, zeros, differences, differences >> 8, new < old
        for output, value in zip(outputs, values, strict=True):
            builder.store_value(output + position, value.resize_to(INT8))
    has_long_gap = (gap_bits.value > 255).view_as(ir.IntType(_CHANGE_BATCH_LENGTH)) > 0
    return has_long_gap.resize_to(INT64) << 8


def _add_to_word(address: Value, difference: Value) -> None:
    word = address.builder.load_value(address, INT16)
    address.builder.store_value(address, word + difference.resize_to(INT16))


def _load_planes(table: Value) -> list[Value]:
    return [table.builder.load_value(table + 8 * index) for index in range(PLANE_COUNT)]


def _store_in_planes(planes: list[Value], value: Value) -> None:
    for index, plane in enumerate(planes):
        value.builder.store_value(plane, (value >> 8 * index).resize_to(INT8))


def _load_from_planes(planes: list[Value], position: Value, value_type: Any = INT64) -> Value:
    """Return one integer, or a vector of consecutive ones."""
    builder, bytes_type, integer_type = position.builder, INT8, value_type
    if isinstance(value_type, ir.VectorType):
        bytes_type, integer_type = ir.VectorType(INT8, value_type.count), value_type.element
    value = builder.convert_value(0, value_type)
    for index, plane in enumerate(planes):
        value |= (
            builder.load_value(plane + position, bytes_type).resize_to(integer_type) << 8 * index
        )
    return value
