"""The compiled kernels give the same bytes as the libraries and the numpy code."""

import functools
import logging
import platform
from itertools import pairwise
from types import SimpleNamespace

import llvmlite.binding as llvm
import numpy
import pytest
import zstandard
from blake3 import blake3
from hypothesis import given, settings, strategies
from xxhash import xxh3_128_digest

from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.codec import byte_planes
from weightcast.codec.delta_decoder import (
    patch_and_hash,
    patch_by_leaf,
    patch_in_kernel,
    read_planes,
    subtract_delta,
)
from weightcast.codec.delta_encoder import encode_changes, encode_delta
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import compute_root, hash_chunk
from weightcast.format.linear_checksum import (
    KERNEL_KEYS,
    LinearChecksum,
    compute_linear_checksum,
    hash_and_sum_chunk,
)
from weightcast.format.manifest import MAX_CHUNK_SIZE, MIN_CHUNK_SIZE
from weightcast.kernels import compiler, loader
from weightcast.kernels.interface import (
    LEAF_SIZE,
    SCAN_SCRATCH_RATIO,
    STEP_SIZE,
    Changes,
    ChunkPatch,
    Kernels,
)

BASELINE_CPU_NAME = "x86-64" if platform.machine() == "x86_64" else "generic"
TARGETS = [(None, 16), (None, 8), (BASELINE_CPU_NAME, 8)]
if llvm.get_host_cpu_features().get("avx512f"):  # Otherwise the second target is that one.
    TARGETS.append((BASELINE_CPU_NAME, 8, "+avx2"))

compile_kernels_once = functools.cache(compiler.compile_kernels)


@pytest.fixture(scope="module", params=TARGETS, ids=str)
def compiled_kernels(request):
    return compile_kernels_once(*request.param)


@pytest.fixture
def kernels(compiled_kernels, monkeypatch):
    monkeypatch.setattr(loader, "_kernels", compiled_kernels)
    return compiled_kernels


def view_bytes(words):
    return words.data.cast("B")


def allocate_view(length):
    return memoryview(bytearray(length))


def scan_chunk(kernels, parts, base, **options):
    scratch = allocate_view(SCAN_SCRATCH_RATIO * len(base))
    return kernels.scan_chunk(parts, base, scratch, KERNEL_KEYS, **options)


def is_proved(kernels, changes, scan, base):
    [lanes] = kernels.sum_changes([(changes, scan.borrows, len(base))], KERNEL_KEYS)
    expected = LinearChecksum(*scan.hashes.linear_lanes)
    return bool(lanes) and compute_linear_checksum(base) + LinearChecksum(*lanes) == expected


@pytest.mark.parametrize("length", [0, 1, LEAF_SIZE, 2 * LEAF_SIZE, 5 * LEAF_SIZE + 3])
def test_chunk_digest_does_not_depend_on_the_kernels(kernels, monkeypatch, length):
    content = memoryview(numpy.random.default_rng(length).bytes(length + 1))[1:]
    actual_digest = hash_chunk(content)
    monkeypatch.setattr(loader, "_kernels", None)
    assert actual_digest == hash_chunk(content)


def test_merkle_root_does_not_depend_on_the_kernels(kernels, monkeypatch):
    nodes, counts = [blake3(b"%d" % i).digest() for i in range(512)], [*range(66), 128, 256, 512]
    node_lists = [*(nodes[:count] for count in counts), [nodes[0], b""]]
    actual_roots = list(map(compute_root, node_lists))
    monkeypatch.setattr(loader, "_kernels", None)
    assert actual_roots == list(map(compute_root, node_lists))


@pytest.mark.parametrize("offset", [0, LEAF_SIZE, MAX_CHUNK_SIZE - 3 * LEAF_SIZE])
def test_one_pass_gives_the_digest_and_the_linear_checksum(kernels, offset):
    content = memoryview(numpy.random.default_rng(offset).bytes(3 * LEAF_SIZE + 1))[1:]
    expected = hash_chunk(content), compute_linear_checksum(content, offset)
    assert hash_and_sum_chunk(kernels, content, offset) == expected
    for invalid_offset in (-LEAF_SIZE, offset + 2, MAX_CHUNK_SIZE - 2 * LEAF_SIZE):
        with pytest.raises(ValueError, match=r"offset|keys"):
            hash_and_sum_chunk(kernels, content, invalid_offset)


@pytest.mark.parametrize("gap", [1, 2, 255, 256, STEP_SIZE // 2 - 1, 65535, 65536])
@pytest.mark.parametrize("count", [2, 31, 32, 33, 64, 65, 127, 128, 129])
def test_changes_at_the_bounds_of_vectors_and_planes(kernels, gap, count):
    base_words = generate_bf16_words(MIN_CHUNK_SIZE if gap < 1000 else 2 * MIN_CHUNK_SIZE)
    (words := base_words.copy())[: count * gap : gap] += 0x7F80
    content, base = view_bytes(words), view_bytes(base_words)
    scan = scan_chunk(kernels, [content], base, hashes_leaves=False)
    assert encode_changes(scan.changes, 0, len(base)) == encode_delta(content, base)
    assert scan.hashes.checksum == xxh3_128_digest(content)
    assert is_proved(kernels, scan.changes, scan, base)


@pytest.mark.parametrize("length", [MIN_CHUNK_SIZE, 3 * LEAF_SIZE, MAX_CHUNK_SIZE])
@pytest.mark.parametrize(
    "changes", [[], [0], [-1], [STEP_SIZE // 2 - 1, STEP_SIZE // 2], 0.01, 0.2]
)
def test_scan_and_patch_match_numpy_and_the_libraries(kernels, length, changes):
    generator, base_words = numpy.random.default_rng(0), generate_bf16_words(length // 2)
    if isinstance(changes, float):
        words = perturb_words(base_words, changes)
        words[1000:2000] ^= 0xFFFF
    else:
        (words := base_words.copy())[changes] += 0x8001
    content, base, output = view_bytes(words), view_bytes(base_words), allocate_view(length)
    bounds = [0, 0, 1, *sorted(generator.integers(1, length, 50)), length]
    parts = [memoryview(bytes(content[start:end])) for start, end in pairwise(bounds)]

    scan = scan_chunk(kernels, parts, base)

    payload = encode_changes(scan.changes, 0, length)
    assert payload == encode_delta(content, base)
    leaves = (content[start:][:LEAF_SIZE] for start in range(0, length, LEAF_SIZE))
    assert scan.hashes.leaf_digests == [blake3(leaf).digest() for leaf in leaves]
    assert scan.hashes.checksum == xxh3_128_digest(content)
    assert LinearChecksum(*scan.hashes.linear_lanes) == compute_linear_checksum(content)
    assert is_proved(kernels, *read_planes([(payload, length)]), scan, base)
    assert patch_in_kernel([(payload, 1)], base, output) == scan.hashes.checksum
    assert bytes(output) == bytes(content)
    subtract_delta(payload, output, output)
    assert bytes(output) == bytes(base)
    assert scan_chunk(kernels, parts, output, is_in_place=True) == scan
    assert bytes(output) == bytes(content)


@settings(max_examples=60, derandomize=True, deadline=None)
@given(
    seed=strategies.integers(0, 1 << 32),
    leaf_count=strategies.integers(1, 5),
    misalignment=strategies.integers(0, 63),
    fill_byte=strategies.sampled_from([None, 0, 255]),
    changed_share=strategies.floats(0, 0.12),
)
def test_random_chunks_match_the_libraries(
    compiled_kernels, seed, leaf_count, misalignment, fill_byte, changed_share
):
    generator, length = numpy.random.default_rng(seed), leaf_count * LEAF_SIZE
    base = generator.integers(0, 256, length + misalignment, numpy.uint8)[misalignment:]
    if fill_byte is not None:
        base[:] = fill_byte
    content, indexes = base.copy(), generator.integers(0, length, int(changed_share * length))
    content[indexes] = generator.integers(0, 256, len(indexes))
    parts = [part.data for part in numpy.split(content, sorted(generator.integers(0, length, 9)))]
    expected_digests = [blake3(leaf).digest() for leaf in content.reshape(-1, LEAF_SIZE)]

    scan = scan_chunk(compiled_kernels, parts, base.data)

    assert (
        scan.hashes.leaf_digests == compiled_kernels.hash_leaves(content.data) == expected_digests
    )
    assert scan.hashes.checksum == xxh3_128_digest(content)
    assert LinearChecksum(*scan.hashes.linear_lanes) == compute_linear_checksum(content)
    assert encode_changes(scan.changes, 0, length) == encode_delta(content.data, base.data)
    patches, output = [(scan.changes, 1)], allocate_view(length)
    assert is_proved(compiled_kernels, scan.changes, scan, base)
    chunks = [ChunkPatch(base.data, patches, item) for item in (output, base.data)]
    assert compiled_kernels.patch_chunks(chunks, linear_keys=KERNEL_KEYS) == [scan.hashes] * 2
    assert bytes(output) == content.tobytes()
    assert numpy.array_equal(base, content)


@pytest.mark.parametrize("plane_index", range(5))
def test_planes_that_are_damaged_after_the_scan_fail_the_proof(kernels, plane_index):
    base_words = generate_bf16_words(LEAF_SIZE // 2)
    content = view_bytes(perturb_words(base_words, 0.01))
    scan = scan_chunk(kernels, [content], base := view_bytes(base_words))
    [*scan.changes.gap_planes, *scan.changes.difference_planes, scan.borrows][plane_index][7] ^= 1
    assert not is_proved(kernels, scan.changes, scan, base)


@pytest.mark.parametrize("changed_words", [slice(None), slice(None, None, 2), slice(-50_000, None)])
def test_scan_refuses_a_dense_chunk_and_restores_the_base(kernels, changed_words):
    base_words, buffer = generate_bf16_words(LEAF_SIZE // 2), allocate_view(3 * LEAF_SIZE)
    (words := base_words.copy())[changed_words] += 0x1234
    base = view_bytes(base_words.copy())
    assert not kernels.scan_chunk([view_bytes(words)], base, buffer, KERNEL_KEYS, is_in_place=True)
    assert bytes(base) == base_words.tobytes()
    assert bytes(buffer[SCAN_SCRATCH_RATIO * LEAF_SIZE :]) == bytes(LEAF_SIZE)


@pytest.mark.parametrize("returns_digest", [False, True])
@pytest.mark.parametrize(
    "gaps",
    [[LEAF_SIZE // 2], [5, (1 << 24) - 1, 0], [1 << 23] * 256, [1] * 127 + [LEAF_SIZE // 2 - 127]],
)
def test_change_outside_the_chunk_is_refused(kernels, gaps, returns_digest):
    planes = [memoryview(bytes(gap >> shift & 255 for gap in gaps)) for shift in (0, 8, 16)]
    payload = encode_changes(Changes(planes, planes[:2]), 0, LEAF_SIZE)
    base, buffer = allocate_view(LEAF_SIZE), allocate_view(2 * LEAF_SIZE)
    with pytest.raises(ChecksumMismatchError, match="beyond"):
        patch_in_kernel([(payload, 1)], base, buffer[:LEAF_SIZE], returns_digest=returns_digest)
    chunks = [(Changes(planes, planes[:2]), planes[0], LEAF_SIZE)]
    assert kernels.sum_changes(chunks, KERNEL_KEYS) == [None]
    assert bytes(buffer[LEAF_SIZE:]) == bytes(LEAF_SIZE)


def test_damaged_payload_gives_an_error_or_the_hashes_of_the_written_bytes(kernels):
    base_words = generate_bf16_words(LEAF_SIZE // 2)
    base, output, error_count = view_bytes(base_words), allocate_view(LEAF_SIZE), 0
    payload = encode_delta(view_bytes(perturb_words(base_words, 0.002)), base)
    for offset in range(len(payload)):
        (damaged_payload := bytearray(payload))[offset] ^= 1 << offset % 8
        for patch_content in (patch_by_leaf, patch_and_hash):
            try:
                hashes = patch_content(bytes(damaged_payload), base, output)
            except ChecksumMismatchError:
                error_count += 1
            else:
                assert hashes in (None, (blake3(output).digest(), xxh3_128_digest(output)))
    assert 0 < error_count < len(payload)


@pytest.mark.parametrize(
    ("fractions", "is_supported"),
    [([0.01, 0.0, 0.05, 0.01], True), ([0.2] * 4, False), ([0] * 201, False)],
)
def test_chain_of_sparse_deltas_takes_one_pass(kernels, fractions, is_supported):
    steps = [generate_bf16_words(LEAF_SIZE)]
    for seed, fraction in enumerate(fractions):
        steps.append(perturb_words(steps[-1], fraction, seed))
    versions = list(map(view_bytes, steps))
    chain = b"".join(encode_delta(new, old) for old, new in pairwise(versions))
    output = memoryview(bytearray(versions[0]))
    hashes = patch_and_hash(chain, output, output)
    expected_content = bytes(versions[-1] if is_supported else versions[0])
    expected_hashes = hash_chunk(expected_content), xxh3_128_digest(expected_content)
    assert (bytes(output), hashes) == (expected_content, expected_hashes if is_supported else None)
    partial_patch = encode_delta(versions[1][:LEAF_SIZE], versions[0][:LEAF_SIZE])
    assert patch_and_hash(chain + partial_patch, output, output) is None


def test_zstandard_without_batch_methods_gives_the_same_delta(kernels, monkeypatch):
    """conda-forge's build lacks them."""
    base_words = generate_bf16_words(2 * LEAF_SIZE)
    content, base = view_bytes(perturb_words(base_words, 0.2)), view_bytes(base_words)
    payload, contexts = encode_delta(content, base), byte_planes._contexts
    monkeypatch.setattr(zstandard, "backend_features", {"buffer_types"})
    for name in ("compress", "decompress"):
        method = getattr(getattr(contexts, f"{name}or"), name)
        monkeypatch.setattr(contexts, f"{name}or", SimpleNamespace(**{name: method}))
    assert encode_delta(content, base) == payload
    assert patch_in_kernel([(payload, 1)], base, base) == xxh3_128_digest(content)


def test_buffers_of_unequal_lengths_are_refused(kernels):
    leaf = allocate_view(LEAF_SIZE)
    with pytest.raises(ValueError, match="other_lengths"):
        scan_chunk(kernels, [leaf[1:]], leaf)
    with pytest.raises(ValueError, match="plane_lengths"):
        kernels.patch_chunks([ChunkPatch(leaf, [(Changes([leaf[:1]], [leaf[:2]] * 2), 1)], leaf)])


@pytest.mark.parametrize("fault", ["no executable memory", "wrong digest", "wrong root"])
def test_unusable_kernels_are_not_loaded(compiled_kernels, monkeypatch, caplog, fault):
    def compile_kernels():
        if fault == "no executable memory":
            raise PermissionError(fault)
        return compiled_kernels

    monkeypatch.setattr(loader, "_kernels", None)
    if fault == "wrong root":
        monkeypatch.setattr(Kernels, "compute_root", lambda *_: bytes(32))
    else:
        monkeypatch.setattr(loader, "blake3", lambda _: blake3())
    monkeypatch.setattr(compiler, "compile_kernels", compile_kernels)
    with caplog.at_level(logging.WARNING):
        loader.load_kernels()
    assert loader.get_kernels() is None
    assert "without the compiled kernels" in caplog.text
