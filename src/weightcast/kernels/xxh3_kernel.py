"""XXH3-128 of whole steps, so that a kernel can hash each while it is in the L1 cache."""

import struct

from llvmlite import ir

from weightcast.kernels.builder import INT64, Builder, Value, Variable
from weightcast.kernels.interface import STEP_SIZE

_STRIPE_TYPE = ir.VectorType(INT64, 8)
_STRIPE_SIZE, _BLOCK_SIZE = 64, 1024
_LOW_HALF = 0xFFFFFFFF

# The constants of the specification.
_PRIME32_1, _PRIME64_1, _PRIME64_2 = 0x9E3779B1, 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F
_AVALANCHE_PRIME = 0x165667919E3779F9
_INITIAL_ACCUMULATORS = [
    *(0xC2B2AE3D, _PRIME64_1, _PRIME64_2, 0x165667B19E3779F9),
    *(0x85EBCA77C2B2AE63, 0x85EBCA77, 0x27D4EB2F165667C5, _PRIME32_1),
]
_DEFAULT_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
    "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
    "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
    "eac5ac8334d3ebc3c581a0fffa1363eb170ddd51b7f0da49d316552629d4689e"
    "2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)
_LAST_STRIPE_KEY_OFFSET, _SCRAMBLE_KEY_OFFSET = 121, 128
_LOW_KEY_OFFSET, _HIGH_KEY_OFFSET = 11, 117


class Checksum:
    """Of `length` bytes, a positive multiple of STEP_SIZE."""

    def __init__(self, builder: Builder, length: Value) -> None:
        self._builder = builder
        self._length = length
        self._state = builder.allocate_stack_buffer(_STRIPE_SIZE)
        builder.store_value(self._state, builder.convert_value(_INITIAL_ACCUMULATORS, _STRIPE_TYPE))

    def add_step(self, step: Value, offset: Value, next_ranges: list[Value]) -> None:
        """Meanwhile a quarter of a step at each of two `next_ranges` arrives from memory."""
        remaining_length = self._length - offset
        self._builder.call_function(
            _accumulate_step, self._state, step, remaining_length, *next_ranges
        )

    def store_result(self, address: Value) -> None:
        """Store the 128-bit integer in little-endian order."""
        low_half = self._merge_accumulators(_LOW_KEY_OFFSET, self._length * _PRIME64_1)
        high_half = self._merge_accumulators(_HIGH_KEY_OFFSET, self._length * _PRIME64_2 ^ -1)
        self._builder.store_value(address, low_half)
        self._builder.store_value(address + 8, high_half)

    def _merge_accumulators(self, key_offset: int, result: Value) -> Value:
        words = [
            (self._builder.load_value(self._state + 8 * index) ^ key).resize_to(ir.IntType(128))
            for index, key in enumerate(_read_key(key_offset))
        ]
        for first, second in zip(words[::2], words[1::2], strict=True):
            product = first * second
            result += (product ^ product >> 64).resize_to(INT64)
        result = (result ^ result >> 37) * _AVALANCHE_PRIME
        return result ^ result >> 32


def _accumulate_step(
    builder: Builder,
    state: Value,
    step: Value,
    remaining_length: Value,
    first_range: Value,
    second_range: Value,
) -> None:
    def create_key(offset: int) -> Value:
        return builder.convert_value(_read_key(offset), _STRIPE_TYPE)

    accumulators = Variable(builder, builder.load_value(state, _STRIPE_TYPE))
    with builder.loop_range(STEP_SIZE, _BLOCK_SIZE) as offset:
        builder.prefetch_share((first_range, second_range), offset, _BLOCK_SIZE, 4)
        is_last = (offset + _BLOCK_SIZE).is_equal(remaining_length)
        keys = [create_key(8 * index) for index in range(_BLOCK_SIZE // _STRIPE_SIZE)]
        keys[-1] = is_last.select_value(create_key(_LAST_STRIPE_KEY_OFFSET), keys[-1])
        sums, word_sums = accumulators.value, builder.convert_value(0, _STRIPE_TYPE)
        for index, key in enumerate(keys):
            words = builder.load_value(step + offset + index * _STRIPE_SIZE, _STRIPE_TYPE)
            keyed_words = words ^ key
            sums += (keyed_words & _LOW_HALF) * (keyed_words >> 32)
            word_sums += words
        sums += word_sums.shuffle_lanes(word_sums, [lane ^ 1 for lane in range(8)])
        scrambled = (sums ^ sums >> 47 ^ create_key(_SCRAMBLE_KEY_OFFSET)) * _PRIME32_1
        accumulators.value = is_last.select_value(sums, scrambled)
    builder.store_value(state, accumulators.value)


def _read_key(offset: int) -> list[int]:
    return list(struct.unpack_from("<8Q", _DEFAULT_SECRET, offset))
