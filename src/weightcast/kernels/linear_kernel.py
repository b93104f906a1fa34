"""The checksum of format/linear_checksum.py, for steps and changes at offsets in one chunk.

The table `keys` has each lane's word keys as 32-bit integers, and then both keys of each block.
"""

from llvmlite import ir

from weightcast.kernels.builder import INT32, INT64, Builder, Value, Variable
from weightcast.kernels.interface import LINEAR_BLOCK_SIZE, STEP_SIZE

SUMMED_BATCH_LENGTH = 128
_UNROLLED_COUNT = 4
_LANES = range(2)
_LOW_HALF = 0xFFFFFFFF
_BLOCK_OFFSETS = range(0, STEP_SIZE, LINEAR_BLOCK_SIZE)


class LinearSum:
    def __init__(self, keys: Value) -> None:
        self._builder = keys.builder
        self._keys = keys
        self._totals = [Variable(keys.builder, 0) for _ in _LANES]
        # For each staged change: the offsets of its word's and its block's keys, and its value.
        self._word_offsets, self._block_offsets, self._values = (
            keys.builder.allocate_stack_buffer(size * SUMMED_BATCH_LENGTH) for size in (4, 4, 8)
        )

    def stage_changes(self, index: Value, offsets: Value, differences: Value) -> None:
        """Like `add_change`, for vectors of signed 32-bit integers, from `index` of a batch on."""
        builder, values_type = self._builder, ir.VectorType(INT64, offsets.type.count)
        values = Value(builder, builder.llvm.sext(differences.llvm, values_type))
        builder.store_value(self._word_offsets + index * 4, offsets & LINEAR_BLOCK_SIZE - 4)
        builder.store_value(self._block_offsets + index * 4, offsets // LINEAR_BLOCK_SIZE * 16)
        builder.store_value(
            self._values + index * 8, values << ((offsets & 2) * 8).resize_to(INT64)
        )

    def add_staged_changes(self) -> None:
        builder, block_keys = self._builder, self._keys + len(_LANES) * LINEAR_BLOCK_SIZE
        with builder.loop_range(SUMMED_BATCH_LENGTH, _UNROLLED_COUNT) as start:
            for index in (start + item for item in range(_UNROLLED_COUNT)):
                word_offset, block_offset = (
                    builder.load_value(buffer + index * 4, INT32).resize_to(INT64)
                    for buffer in (self._word_offsets, self._block_offsets)
                )
                value = builder.load_value(self._values + index * 8)
                for lane, total in enumerate(self._totals):
                    address = self._keys + lane * LINEAR_BLOCK_SIZE + word_offset
                    product = value * builder.load_value(address, INT32).resize_to(INT64)
                    total.value += product * builder.load_value(
                        block_keys + block_offset + 8 * lane
                    )

    def add_change(self, offset: Value, difference: Value) -> None:
        """`difference` is the exact one of the 16-bit word at `offset`."""
        for lane in _LANES:
            address = self._keys + lane * LINEAR_BLOCK_SIZE + (offset & LINEAR_BLOCK_SIZE - 4)
            word_key = self._builder.load_value(address, INT32).resize_to(INT64)
            self.add_block(offset, lane, (difference << (offset & 2) * 8) * word_key)

    def add_block(self, offset: Value, lane: int, block_sum: Value) -> None:
        block_keys = self._keys + len(_LANES) * LINEAR_BLOCK_SIZE + offset // LINEAR_BLOCK_SIZE * 16
        self._totals[lane].value += block_sum * self._builder.load_value(block_keys + 8 * lane)

    def store_result(self, output: Value) -> None:
        """Add it to the two 64-bit integers at `output`."""
        for lane, total in enumerate(self._totals):
            address = output + 8 * lane
            self._builder.store_value(address, self._builder.load_value(address) + total.value)


def sum_step(
    builder: Builder,
    keys: Value,
    output: Value,
    step: Value,
    offset: Value,
    first_range: Value,
    second_range: Value,
) -> None:
    """Add the step to `output`, whose blocks share each load of keys.

    Meanwhile half a step at each of the two addresses arrives from memory.
    """
    vector_size = 4 * builder.lane_count
    pairs_type = ir.VectorType(INT64, builder.lane_count // 2)
    zeros = builder.convert_value(0, pairs_type)
    sums = {(start, lane): Variable(builder, zeros) for start in _BLOCK_OFFSETS for lane in _LANES}
    with builder.loop_range(LINEAR_BLOCK_SIZE, vector_size) as position:
        block_count = len(_BLOCK_OFFSETS)
        builder.prefetch_share(
            (first_range, second_range), position * block_count, vector_size * block_count, 2
        )
        for (start, lane), total in sums.items():
            words = builder.load_value(step + start + position, pairs_type)
            word_keys = builder.load_value(keys + lane * LINEAR_BLOCK_SIZE + position, pairs_type)
            total.value += (words & _LOW_HALF) * (word_keys & _LOW_HALF)
            total.value += (words >> 32) * (word_keys >> 32)
    step_sum = LinearSum(keys)
    for (start, lane), total in sums.items():
        step_sum.add_block(offset + start, lane, total.value.sum_lanes())
    step_sum.store_result(output)
