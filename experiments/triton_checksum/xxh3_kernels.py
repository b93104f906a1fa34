"""XXH3-128 (default secret, seed 0) of every chunk of a device buffer.

XXH3 adds a sum of each 1 KiB block to 8 accumulators and scrambles them between blocks. A block's
sum does not depend on the accumulators, so `sum_blocks` computes all sums in parallel, and
`finish_chunks` runs the sequential part over 1/16 of the bytes, with one program per chunk.
"""

from functools import cache

import torch
import triton
import triton.language as tl
from xxhash import xxh3_128_digest

MAX_SHORT_INPUT_SIZE = 240  # XXH3 has other algorithms up to this size; the host runs them.
BLOCK_SIZE = tl.constexpr(1024)
STRIPE_SIZE = tl.constexpr(64)

# The constants of the specification.
PRIME32_1 = tl.constexpr(0x9E3779B1)
PRIME64_1 = tl.constexpr(0x9E3779B185EBCA87)
PRIME64_2 = tl.constexpr(0xC2B2AE3D27D4EB4F)
AVALANCHE_PRIME = tl.constexpr(0x165667919E3779F9)
INITIAL_ACCUMULATORS = (
    0xC2B2AE3D,
    PRIME64_1.value,
    PRIME64_2.value,
    0x165667B19E3779F9,
    0x85EBCA77C2B2AE63,
    0x85EBCA77,
    0x27D4EB2F165667C5,
    PRIME32_1.value,
)
DEFAULT_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
    "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
    "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
    "eac5ac8334d3ebc3c581a0fffa1363eb170ddd51b7f0da49d316552629d4689e"
    "2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)
SCRAMBLE_SECRET_OFFSET = tl.constexpr(128)
LAST_STRIPE_SECRET_OFFSET = tl.constexpr(121)
LOW_HALF_SECRET_OFFSET = tl.constexpr(11)
HIGH_HALF_SECRET_OFFSET = tl.constexpr(117)


@triton.jit
def load_unaligned_words(byte_pointers):
    """Return the little-endian 64-bit word at each of `byte_pointers`."""
    words = tl.load(byte_pointers).to(tl.uint64)
    for byte_index in tl.static_range(1, 8):
        words |= tl.load(byte_pointers + byte_index).to(tl.uint64) << (8 * byte_index)
    return words


@triton.jit
def multiply_halves(words):
    return words.to(tl.uint32).to(tl.uint64) * (words >> 32)


@triton.jit
def swap_adjacent_lanes(words):
    even, odd = tl.split(tl.reshape(words, (words.numel // 2, 2)))
    return tl.reshape(tl.join(odd, even), words.shape)


@triton.jit
def sum_blocks(source, secret, block_sums, block_count, BLOCKS_PER_PROGRAM: tl.constexpr):
    """Store the 8 words that each block of `source` adds to the accumulators."""
    source_words = source.to(tl.pointer_type(tl.uint64))
    secret_words = secret.to(tl.pointer_type(tl.uint64))
    first_block_index = tl.program_id(0).to(tl.int64) * BLOCKS_PER_PROGRAM
    block_indexes = first_block_index + tl.arange(0, BLOCKS_PER_PROGRAM)[:, None]
    lanes = tl.arange(0, 8)[None, :]
    is_in_range = block_indexes < block_count
    pointers = source_words + block_indexes * (BLOCK_SIZE // 8) + lanes
    word_sums = tl.zeros((BLOCKS_PER_PROGRAM, 8), tl.uint64)
    product_sums = tl.zeros((BLOCKS_PER_PROGRAM, 8), tl.uint64)
    for stripe_index in tl.static_range(16):
        words = tl.load(pointers + stripe_index * 8, mask=is_in_range, other=0)
        word_sums += words
        product_sums += multiply_halves(words ^ tl.load(secret_words + stripe_index + lanes))
    sums = product_sums + swap_adjacent_lanes(word_sums)
    tl.store(block_sums + block_indexes * 8 + lanes, sums, mask=is_in_range)


@triton.jit
def sum_last_block(chunk, length, secret):
    """Sum up to 15 whole stripes and, as row 15, the last 64 bytes, which may overlap them."""
    stripe_indexes = tl.arange(0, 16)[:, None]
    lane_offsets = tl.arange(0, 8)[None, :] * 8
    block_offset = (length - 1) // BLOCK_SIZE * BLOCK_SIZE
    is_whole = stripe_indexes < (length - 1 - block_offset) // STRIPE_SIZE
    offsets = tl.where(is_whole, block_offset + stripe_indexes * STRIPE_SIZE, length - STRIPE_SIZE)
    secret_offsets = tl.where(is_whole, stripe_indexes * 8, LAST_STRIPE_SECRET_OFFSET)
    words = load_unaligned_words(chunk + offsets + lane_offsets)
    keys = load_unaligned_words(secret + secret_offsets + lane_offsets)
    terms = multiply_halves(words ^ keys) + swap_adjacent_lanes(words)
    return tl.sum(tl.where(is_whole | (stripe_indexes == 15), terms, 0), axis=0)


@triton.jit
def merge_accumulators(accumulators, secret, initial_value):
    keyed = accumulators ^ load_unaligned_words(secret + tl.arange(0, 8) * 8)
    even, odd = tl.split(tl.reshape(keyed, (4, 2)))
    result = initial_value + tl.sum((even * odd) ^ tl.umulhi(even, odd), axis=0)
    result = (result ^ (result >> 37)) * AVALANCHE_PRIME
    return result ^ (result >> 32)


@triton.jit
def finish_chunks(
    source,
    secret,
    initial_accumulators,
    block_sums,
    checksums,
    source_size,
    chunk_size,
    UNROLL_FACTOR: tl.constexpr,
):
    """Store the high and the low half of one chunk's checksum."""
    chunk_index = tl.program_id(0).to(tl.int64)
    offset = chunk_index * chunk_size
    length = tl.minimum(source_size - offset, chunk_size)
    lanes = tl.arange(0, 8)
    keys = load_unaligned_words(secret + SCRAMBLE_SECRET_OFFSET + lanes * 8)
    accumulators = tl.load(initial_accumulators + lanes)
    pointers = block_sums + offset // BLOCK_SIZE * 8 + lanes
    # The last block is not scrambled, even if it is whole. Unrolling overlaps the loads' latency.
    scrambled_block_count = ((length - 1) // BLOCK_SIZE).to(tl.int32)
    for block_index in tl.range(scrambled_block_count, loop_unroll_factor=UNROLL_FACTOR):
        accumulators += tl.load(pointers + block_index * 8)
        accumulators = (accumulators ^ (accumulators >> 47) ^ keys) * PRIME32_1
    accumulators += sum_last_block(source + offset, length, secret)
    length = length.to(tl.uint64)
    complement = (length * PRIME64_2) ^ 0xFFFFFFFFFFFFFFFF
    high = merge_accumulators(accumulators, secret + HIGH_HALF_SECRET_OFFSET, complement)
    low = merge_accumulators(accumulators, secret + LOW_HALF_SECRET_OFFSET, length * PRIME64_1)
    tl.store(checksums + chunk_index * 2, high)
    tl.store(checksums + chunk_index * 2 + 1, low)


@cache
def get_constants(device: torch.device) -> tuple[torch.Tensor, torch.Tensor]:
    return (
        torch.tensor(list(DEFAULT_SECRET), dtype=torch.uint8, device=device),
        torch.tensor(INITIAL_ACCUMULATORS, dtype=torch.uint64, device=device),
    )


def compute_checksums(
    source: torch.Tensor, chunk_size: int, *, blocks_per_program: int = 32, unroll_factor: int = 32
) -> bytes:
    """Return the concatenated `xxh3_128_digest` of each chunk of `source`, a vector of uint8.

    The last chunk may be shorter than `chunk_size`. Scratch memory is 1/16 of `source`.
    """
    if source.dtype != torch.uint8 or source.stride() != (1,) or source.data_ptr() % 8:
        raise ValueError(
            f"source must be a contiguous uint8 vector aligned to 8 bytes: {source.dtype=}, "
            f"{source.stride()=}, {source.data_ptr()=:#x}"
        )
    if chunk_size <= 0 or chunk_size % BLOCK_SIZE.value:
        raise ValueError(f"{chunk_size=} is not a positive multiple of {BLOCK_SIZE.value}")
    size = len(source)
    if 0 < (last_length := size % chunk_size) <= MAX_SHORT_INPUT_SIZE:
        size -= last_length
    chunk_count, block_count = triton.cdiv(size, chunk_size), size // BLOCK_SIZE.value
    secret, initial_accumulators = get_constants(source.device)
    block_sums = source.new_empty((block_count, 8), dtype=torch.uint64)
    checksums = source.new_empty((chunk_count, 2), dtype=torch.uint64)
    sum_blocks[(triton.cdiv(block_count, blocks_per_program),)](
        source, secret, block_sums, block_count, blocks_per_program
    )
    finish_chunks[(chunk_count,)](
        source,
        secret,
        initial_accumulators,
        block_sums,
        checksums,
        size,
        chunk_size,
        unroll_factor,
        num_warps=1,
    )
    result = checksums.cpu().numpy().astype(">u8").tobytes()
    if size < len(source):
        result += xxh3_128_digest(source[size:].cpu().numpy())
    return result
