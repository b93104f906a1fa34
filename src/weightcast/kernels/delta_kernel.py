"""Finds and applies the changes of a sparse patch, in the same pass that hashes the chunk.

interface.py describes the arguments.
"""

from collections.abc import Callable

from llvmlite import ir

from weightcast.kernels.blake3_kernel import CHAINING_VALUES_SIZE, hash_step
from weightcast.kernels.builder import INT8, INT16, INT64, Builder, Value, Variable
from weightcast.kernels.interface import (
    CHECKSUM_SIZE,
    DIFFERENCE_BIAS,
    GAP_PLANE_COUNT,
    MIN_WORDS_PER_CHANGE,
    PLANE_COUNT,
    STEP_SIZE,
)
from weightcast.kernels.xxh3_kernel import Checksum

_MASK_WORD_COUNT = 64
_WORDS_TYPE = ir.VectorType(INT16, _MASK_WORD_COUNT)
# So many offsets are written per mask, whether it has them or not. A branch for each one would be
# mispredicted half of the time.
_OFFSET_BATCH_LENGTH = 4
_FINGERPRINT_MULTIPLIER = 0x9E3779B97F4A7C15


def scan_chunks(builder: Builder, calls: Value, call_count: Value) -> None:
    _run_calls(scan_chunk, calls, call_count)


def check_chunks(builder: Builder, calls: Value, call_count: Value) -> None:
    _run_calls(check_changes, calls, call_count)


def _run_calls(definition: Callable[..., object], calls: Value, call_count: Value) -> None:
    """Each row of `calls` has the arguments of one call, and its result replaces the first."""
    builder, row_size = calls.builder, 8 * (definition.__code__.co_argcount - 1)
    with builder.loop_range(call_count * row_size, row_size) as offset:
        arguments = [builder.load_value(calls + offset + item) for item in range(0, row_size, 8)]
        builder.store_value(calls + offset, builder.call_function(definition, *arguments))


def scan_chunk(
    builder: Builder,
    parts: Value,
    base: Value,
    length: Value,
    is_in_place: Value,
    max_excess_count: Value,
    plane_table: Value,
    digests: Value,
    results: Value,
) -> int:
    planes = _load_planes(plane_table)
    step, base_copy = (builder.allocate_stack_buffer(STEP_SIZE) for _ in range(2))
    word_offsets = builder.allocate_stack_buffer(STEP_SIZE + 2 * _OFFSET_BATCH_LENGTH)
    rows = builder.allocate_stack_buffer(CHAINING_VALUES_SIZE)
    part_reader, change_reader = _PartReader(builder, parts), _ChangeReader(planes)
    checksums = checksum, base_checksum, patched_checksum = [
        Checksum(builder, length) for _ in range(3)
    ]
    change_count, last_index, gap_bits = (Variable(builder, 0) for _ in range(3))
    with builder.loop_range(length, STEP_SIZE) as offset:
        part_reader.read_step(step)
        base_step = base + offset
        step_count = _list_changed_words(builder, step, base_step, word_offsets)
        max_count = (offset + STEP_SIZE) // (2 * MIN_WORDS_PER_CHANGE) + max_excess_count
        with builder.run_if(change_count.value + step_count > max_count):
            undo_reader = _ChangeReader(planes)
            with builder.loop_range(change_count.value * is_in_place):
                _add_to_word(base + undo_reader.read_offset(), undo_reader.read_difference() * -1)
            builder.return_value(0)
        with builder.loop_range(step_count) as position:
            word_offset = builder.load_value(word_offsets + position * 2, INT16).resize_to(INT64)
            difference = builder.load_value(step + word_offset, INT16) + DIFFERENCE_BIAS
            difference -= builder.load_value(base_step + word_offset, INT16)
            gap = (offset + word_offset) // 2 - last_index.value
            _store_in_planes(planes[:GAP_PLANE_COUNT], change_count.value, gap)
            _store_in_planes(planes[GAP_PLANE_COUNT:], change_count.value, difference)
            last_index.value += gap
            gap_bits.value |= gap
            change_count.value += 1
        checksum.add_step(step, offset)
        base_checksum.add_step(base_step, offset)
        with builder.run_if(is_copied := is_in_place.is_equal(0)):
            builder.copy_memory(base_copy, base_step, STEP_SIZE)
        patched_step = is_copied.select_value(base_copy, base_step)
        with builder.loop_range(step_count):
            address = patched_step + change_reader.read_offset() - offset
            _add_to_word(address, change_reader.read_difference())
        patched_checksum.add_step(patched_step, offset)
        next_steps = part_reader.address.value, base_step + STEP_SIZE
        builder.call_function(hash_step, step, offset, rows, digests, *next_steps)
    for index, variable in enumerate((change_count, gap_bits, change_reader.fingerprint)):
        builder.store_value(results + 8 * index, variable.value)
    for index, item in enumerate(checksums):
        item.store_result(results + 24 + CHECKSUM_SIZE * index)
    return 1


def check_changes(
    builder: Builder,
    plane_table: Value,
    expected_table: Value,
    change_count: Value,
    gap_mask: Value,
    fingerprint: Value,
) -> Value:
    """Return 0 if both tables have the same changes, and these have `fingerprint`."""
    reader = _ChangeReader(_load_planes(plane_table), gap_mask)
    expected_reader = _ChangeReader(_load_planes(expected_table), gap_mask)
    differing_bits = Variable(builder, 0)
    with builder.loop_range(change_count):
        differing_bits.value |= reader.read_offset() ^ expected_reader.read_offset()
        differing_bits.value |= reader.read_difference() ^ expected_reader.read_difference()
    return differing_bits.value | reader.fingerprint.value ^ fingerprint


def patch_chunk(
    builder: Builder,
    base: Value,
    output: Value,
    length: Value,
    plane_table: Value,
    change_count: Value,
    gap_mask: Value,
    sign: Value,
    result: Value,
) -> Value:
    """Return the number of changes that were inside the chunk."""
    reader, checksum = _ChangeReader(_load_planes(plane_table), gap_mask), Checksum(builder, length)
    word_offset = Variable(builder, length)

    def find_next_word() -> None:
        word_offset.value = length
        with builder.run_if(reader.position.value < change_count):
            word_offset.value = reader.read_offset()

    find_next_word()
    with builder.loop_range(length, STEP_SIZE) as offset:
        # In place too: reading in order is twice as fast as a cache miss for each change.
        with builder.loop_range(STEP_SIZE, 2 * _MASK_WORD_COUNT) as step_offset:
            words = builder.load_value(base + offset + step_offset, _WORDS_TYPE)
            builder.store_value(output + offset + step_offset, words)
        with builder.loop_while(lambda: word_offset.value < offset + STEP_SIZE):
            _add_to_word(output + word_offset.value, reader.read_difference() * sign)
            find_next_word()
        checksum.add_step(output + offset, offset)
    checksum.store_result(result)
    return reader.position.value


class _ChangeReader:
    """Reads the offset and then the difference of each change, and hashes them."""

    def __init__(self, planes: list[Value], gap_mask: Value | int = -1) -> None:
        self._planes = planes
        self._gap_mask = gap_mask
        self.position, self.fingerprint, self._offset = (
            Variable(planes[0].builder, 0) for _ in range(3)
        )

    def read_offset(self) -> Value:
        gap = _load_from_planes(self._planes[:GAP_PLANE_COUNT], self.position.value)
        self._offset.value += (gap & self._gap_mask) * 2
        return self._offset.value

    def read_difference(self) -> Value:
        difference = _load_from_planes(self._planes[GAP_PLANE_COUNT:], self.position.value)
        self.position.value += 1
        # Each step is a bijection, so one altered change always alters the fingerprint.
        mixed = self.fingerprint.value ^ (self._offset.value << 16 | difference)
        self.fingerprint.value = (mixed ^ mixed >> 32) * _FINGERPRINT_MULTIPLIER
        return difference - DIFFERENCE_BIAS


class _PartReader:
    """Reads the concatenation of the buffers in `parts`, a table of addresses and lengths."""

    def __init__(self, builder: Builder, parts: Value) -> None:
        self.address = Variable(builder, 0)
        self._builder = builder
        self._next_part = Variable(builder, parts)
        self._unread_length = Variable(builder, 0)  # Of the current part.

    def read_step(self, step: Value) -> None:
        builder, unread_length = self._builder, self._unread_length
        missing_length = Variable(builder, STEP_SIZE)
        with builder.loop_while(lambda: missing_length.value > 0):
            with builder.run_if(unread_length.value.is_equal(0)):
                self.address.value = builder.load_value(self._next_part.value)
                unread_length.value = builder.load_value(self._next_part.value + 8)
                self._next_part.value += 16
            is_short = unread_length.value < missing_length.value
            length = is_short.select_value(unread_length.value, missing_length.value)
            builder.copy_memory(step + STEP_SIZE - missing_length.value, self.address.value, length)
            self.address.value += length
            unread_length.value -= length
            missing_length.value -= length


def _list_changed_words(builder: Builder, step: Value, base_step: Value, output: Value) -> Value:
    """Store the 16-bit offset of each word that differs, and return their number."""
    count = Variable(builder, 0)
    with builder.loop_range(STEP_SIZE, 2 * _MASK_WORD_COUNT) as offset:
        words = builder.load_value(step + offset, _WORDS_TYPE)
        are_changed = words.is_unequal(builder.load_value(base_step + offset, _WORDS_TYPE))
        mask = Variable(builder, are_changed.view_as(INT64))
        address = Variable(builder, output + count.value * 2)
        count.value += mask.value.count_set_bits()

        def store_batch() -> None:
            for _ in range(_OFFSET_BATCH_LENGTH):
                word_offset = offset + mask.value.count_trailing_zeros() * 2
                builder.store_value(address.value, word_offset.resize_to(INT16))
                address.value += 2
                mask.value &= mask.value - 1

        store_batch()
        with builder.loop_while(lambda: mask.value > 0):
            store_batch()
    return count.value


def _add_to_word(address: Value, difference: Value) -> None:
    word = address.builder.load_value(address, INT16)
    address.builder.store_value(address, word + difference.resize_to(INT16))


def _load_planes(table: Value) -> list[Value]:
    return [table.builder.load_value(table + 8 * index) for index in range(PLANE_COUNT)]


def _store_in_planes(planes: list[Value], position: Value, value: Value) -> None:
    for index, plane in enumerate(planes):
        value.builder.store_value(plane + position, (value >> 8 * index).resize_to(INT8))


def _load_from_planes(planes: list[Value], position: Value) -> Value:
    builder = position.builder
    value = builder.convert_value(0)
    for index, plane in enumerate(planes):
        value |= builder.load_value(plane + position, INT8).resize_to(INT64) << 8 * index
    return value
