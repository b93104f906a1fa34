"""BLAKE3 of whole leaves. The library needs one call for each, which hands the GIL over.

Each vector lane hashes another 1 KiB (a "chunk" in the specification, a node here). A leaf's
chaining values are stored as 8 rows, each with one word of every node.
"""

from collections.abc import Sequence
from itertools import pairwise

from llvmlite import ir

from weightcast.kernels.builder import CACHE_LINE_SIZE, INT32, Builder, Value, Variable
from weightcast.kernels.interface import DIGEST_SIZE, LEAF_SIZE, STEP_SIZE

_BLOCK_SIZE, _NODE_SIZE = 64, 1024
_NODE_COUNT = LEAF_SIZE // _NODE_SIZE
_ROW_SIZE = 4 * _NODE_COUNT
CHAINING_VALUES_SIZE = 8 * _ROW_SIZE

# The constants of the specification.
_INITIAL_WORDS = (
    *(0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A),
    *(0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19),
)
_MESSAGE_PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
_COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
_DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
_ROTATIONS = ((16, 12), (8, 7))
_ROUND_COUNT = 7
_STAGE_COUNT = 4 * _ROUND_COUNT  # Each mixes one word into each column, or into each diagonal.
_CHUNK_START, _CHUNK_END, _PARENT, _ROOT, _KEYED_HASH = 1, 2, 4, 8, 16


def hash_leaves(builder: Builder, content: Value, length: Value, digests: Value) -> None:
    rows = builder.allocate_stack_buffer(CHAINING_VALUES_SIZE)
    with builder.loop_range(length, STEP_SIZE) as offset:
        step, next_step = content + offset, content + offset + STEP_SIZE
        builder.call_function(hash_step, step, offset, rows, digests, next_step, next_step)


def compute_root(builder: Builder, nodes: Value, count: Value, key: Value, root: Value) -> None:
    """Of the Merkle tree in format/digest.py. `count` is a power of two up to _NODE_COUNT."""
    rows = builder.allocate_stack_buffer(CHAINING_VALUES_SIZE)
    with builder.loop_range(count) as index:
        for row_index in range(8):
            word = builder.load_value(nodes + index * DIGEST_SIZE + 4 * row_index, INT32)
            builder.store_value(rows + row_index * _ROW_SIZE + index * 4, word)
    flags = _CHUNK_START | _CHUNK_END | _ROOT | _KEYED_HASH
    builder.call_function(_merge_nodes, rows, count, key, flags, root)


def hash_step(
    builder: Builder,
    step: Value,
    offset: Value,
    rows: Value,
    digests: Value,
    next_content: Value,
    next_base: Value,
) -> None:
    """Hash the step at `offset` of a chunk, and store its leaf's digest if that is complete.

    Meanwhile the steps at `next_content` and `next_base` arrive from memory.
    """
    lane_count, vector_type = builder.lane_count, ir.VectorType(INT32, builder.lane_count)
    with builder.loop_range(STEP_SIZE, lane_count * _NODE_SIZE) as group_offset:
        first_node_index = (offset + group_offset) % LEAF_SIZE // _NODE_SIZE
        lane_indexes = builder.convert_value(list(range(lane_count)), vector_type)
        counters = first_node_index.broadcast_to(vector_type) + lane_indexes
        state = [Variable(builder, word) for word in _create_vectors(builder, _INITIAL_WORDS)]
        with builder.loop_range(_NODE_SIZE, _BLOCK_SIZE) as block_offset:
            prefetch_offset = group_offset + block_offset * lane_count
            next_lines = [
                address + prefetch_offset + line_offset
                for line_offset in range(0, lane_count * _BLOCK_SIZE, CACHE_LINE_SIZE)
                for address in (next_content, next_base)
            ]
            flags = _select_flag(block_offset.is_equal(0), _CHUNK_START)
            flags |= _select_flag(block_offset.is_equal(_NODE_SIZE - _BLOCK_SIZE), _CHUNK_END)
            message = _load_message(builder, step + group_offset + block_offset)
            chaining_value = [item.value for item in state]
            words = _compress_block(chaining_value, message, counters, flags, next_lines)
            for variable, word in zip(state, words, strict=True):
                variable.value = word
        for row_index, variable in enumerate(state):
            builder.store_value(rows + row_index * _ROW_SIZE + first_node_index * 4, variable.value)
    with builder.run_if(((offset + STEP_SIZE) % LEAF_SIZE).is_equal(0)):
        key = builder.allocate_stack_buffer(DIGEST_SIZE)
        builder.store_value(key, builder.convert_value([*_INITIAL_WORDS], ir.VectorType(INT32, 8)))
        digest = digests + offset // LEAF_SIZE * DIGEST_SIZE
        builder.call_function(_merge_nodes, rows, _NODE_COUNT, key, _PARENT, digest)


def _merge_nodes(
    builder: Builder, rows: Value, count: Value, key: Value, parent_flags: Value, root: Value
) -> None:
    """Replace pairs of nodes by their parents, until the first node is the root, and store that."""
    lane_count, vector_type = builder.lane_count, ir.VectorType(INT32, builder.lane_count)
    row_addresses = [rows + row_index * _ROW_SIZE for row_index in range(8)]
    key_words = [builder.load_value(key + 4 * i, INT32).broadcast_to(vector_type) for i in range(8)]
    counters, parent_count = builder.convert_value(0, vector_type), Variable(builder, count // 2)
    with builder.loop_while(lambda: parent_count.value > 0):
        flags = _select_flag(parent_count.value.is_equal(1), _ROOT) | parent_flags.resize_to(INT32)
        with builder.loop_range(parent_count.value, lane_count) as parent_index:
            left_words, right_words = [], []
            for row in row_addresses:
                first = builder.load_value(row + parent_index * 8, vector_type)
                second = builder.load_value(row + parent_index * 8 + 4 * lane_count, vector_type)
                left_words.append(first.shuffle_lanes(second, range(0, 2 * lane_count, 2)))
                right_words.append(first.shuffle_lanes(second, range(1, 2 * lane_count, 2)))
            words = _compress_block(key_words, left_words + right_words, counters, flags)
            for row, word in zip(row_addresses, words, strict=True):
                builder.store_value(row + parent_index * 4, word)
        parent_count.value //= 2
    for row_index, row in enumerate(row_addresses):
        builder.store_value(root + 4 * row_index, builder.load_value(row, INT32))


def _load_message(builder: Builder, first_block: Value) -> list[Value]:
    """Return 16 vectors, each with one word of the same block of consecutive nodes."""
    lane_count, part_type = builder.lane_count, ir.VectorType(INT32, builder.lane_count // 2)
    message = []
    for offset in range(0, _BLOCK_SIZE, 2 * lane_count):
        # Each vector gets its halves from two nodes, which saves a level of shuffles.
        parts = [
            builder.load_value(first_block + (lane * _NODE_SIZE + offset), part_type)
            for lane in range(lane_count)
        ]
        vectors = [
            low.shuffle_lanes(high, range(lane_count)).hide_definition()
            for low, high in zip(parts[: lane_count // 2], parts[lane_count // 2 :], strict=True)
        ]
        message += _transpose_halves(vectors)
    return message


def _transpose_halves(vectors: list[Value]) -> list[Value]:
    """Transpose the square of the vectors' first halves, and that of their second halves."""
    lane_count = 2 * len(vectors)
    for distance in (1 << level for level in range(len(vectors).bit_length() - 1)):
        pairs = [(i, i + distance) for i in range(len(vectors)) if not i & distance]
        for first, second in pairs:
            vectors[first], vectors[second] = (
                vectors[first]
                .shuffle_lanes(vectors[second], _list_lanes(lane_count, distance, side))
                .hide_definition()
                for side in (0, 1)
            )
    vectors[1::4], vectors[2::4] = vectors[2::4], vectors[1::4]
    return vectors


def _list_lanes(lane_count: int, distance: int, side: int) -> list[int]:
    """The first two levels are x86's unpacking of 32 and of 64 bits, within each 128 bits."""
    if distance > 2:
        return [
            (lane & ~distance | side * distance) + lane_count * bool(lane & distance)
            for lane in range(lane_count)
        ]
    lanes = (
        [0, lane_count, 1, lane_count + 1] if distance == 1 else [0, 1, lane_count, lane_count + 1]
    )
    return [start + 2 * side + lane for start in range(0, lane_count, 4) for lane in lanes]


def _compress_block(
    chaining_value: list[Value],
    message: list[Value],
    counters: Value,
    flags: Value,
    next_lines: Sequence[Value] = (),
) -> list[Value]:
    """`next_lines` are prefetched at even intervals: a burst stalls on the fill buffers."""
    line_indexes = range(0, len(next_lines) * (_STAGE_COUNT + 1), len(next_lines) or 1)
    line_ranges = pairwise(index // _STAGE_COUNT for index in line_indexes)
    *constants, zero, size = _create_vectors(flags.builder, [*_INITIAL_WORDS[:4], 0, _BLOCK_SIZE])
    state = [*chaining_value, *constants, counters, zero, size, flags.broadcast_to(counters.type)]
    for _ in range(_ROUND_COUNT):
        for groups, words in ((_COLUMNS, message[:8]), (_DIAGONALS, message[8:])):
            for half_index, (first_rotation, second_rotation) in enumerate(_ROTATIONS):
                for (a, b, c, d), word in zip(groups, words[half_index::2], strict=True):
                    state[a] = state[a] + word + state[b]
                    state[d] = _rotate_right(state[d] ^ state[a], first_rotation)
                    state[c] += state[d]
                    state[b] = _rotate_right(state[b] ^ state[c], second_rotation)
                if next_lines:
                    _prefetch_after(state[4], next_lines[slice(*next(line_ranges))])
        message = [message[index] for index in _MESSAGE_PERMUTATION]
    return [state[index] ^ state[index + 8] for index in range(8)]


def _prefetch_after(value: Value, addresses: Sequence[Value]) -> None:
    """Without the empty assembly that reads `value`, LLVM moves prefetches to the loop's end."""
    builder, operand, constraint = value.builder, value, "v"  # A vector register of x86.
    if not builder.target.has_vector_registers:
        operand, constraint = builder.allocate_stack_buffer(CACHE_LINE_SIZE), "r"
        builder.store_value(operand, value)
    signature = ir.FunctionType(ir.VoidType(), [operand.type])
    builder.llvm.asm(signature, "", f"{constraint},~{{memory}}", [operand.llvm], side_effect=True)
    for address in addresses:
        builder.prefetch_range(address, CACHE_LINE_SIZE)


def _rotate_right(words: Value, bit_count: int) -> Value:
    """LLVM would move a rotation by whole bytes, which is a shuffle, to both operands of a XOR."""
    result = words >> bit_count | words << 32 - bit_count
    return result if bit_count % 8 else result.hide_definition()


def _select_flag(condition: Value, flag: int) -> Value:
    return condition.resize_to(INT32) * flag


def _create_vectors(builder: Builder, words: Sequence[int]) -> list[Value]:
    vector_type = ir.VectorType(INT32, builder.lane_count)
    return [builder.convert_value(word, vector_type) for word in words]
