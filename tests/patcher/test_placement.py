"""Placements and checksums, against torch's own indexing and Python's integers."""

import random
import struct

import numpy
import pytest
import torch

from tests.support.patching import DEVICES, assert_equal_bits, create_random_tensor, perturb_tensor
from weightcast.kernels.compiler import compile_kernels
from weightcast.kernels.interface import SUMMED_ROW_SIZE
from weightcast.patcher import checksum
from weightcast.patcher.bits import convert_to_bits, view_bits
from weightcast.patcher.checksum import compute_checksums
from weightcast.patcher.placement import RegionPlacement, get_region

LENGTHS = [1, 3, 4, 63, SUMMED_ROW_SIZE - 1, SUMMED_ROW_SIZE, 2 * SUMMED_ROW_SIZE + 5]


def select_random_view(tensor, generator):
    for dimension, size in enumerate(tensor.shape):
        start = generator.randrange(size) * (generator.random() < 0.3)
        step = generator.choice([1, 1, 1, 2])
        tensor = tensor[(slice(None),) * dimension + (slice(start, None, step),)]
    return tensor.permute(generator.sample(range(tensor.ndim), tensor.ndim))


@pytest.mark.parametrize("dtype", [torch.int8, torch.bfloat16, torch.float32, torch.int64])
def test_the_blocks_of_any_strided_copy_locate_every_change(dtype):
    generator = random.Random(0)
    for seed in range(150):
        shape = [generator.randint(1, 7) for _ in range(generator.randint(0, 4))]
        old = create_random_tensor(shape, dtype, seed)
        new = perturb_tensor(old, 0.2, seed)
        source = select_random_view(old, generator)
        order = generator.sample(range(source.ndim), source.ndim)
        destination = torch.empty_permuted(source.shape, order, dtype=dtype).copy_(source)
        is_changed = old.view(-1).view(torch.uint8) != new.view(-1).view(torch.uint8)
        pairs = numpy.unique(numpy.flatnonzero(is_changed.numpy()) & ~1)

        def find_changes(name, start, end, pairs=pairs):
            return pairs[(pairs >= start - 1) & (pairs < end)]

        placement = RegionPlacement("p", destination, "w", get_region(source))
        for block in placement.split_blocks(generator.choice([8, 64, 1 << 20])):
            values = view_bits(block.compute_values({"w": new}))
            indexes = torch.from_numpy(block.locate_changes(find_changes))
            assert len(indexes) <= 2 * len(pairs)
            view_bits(block.destination).put_(indexes, values.take(indexes))
        assert_equal_bits(destination, get_region(source).select_view(new))


def test_a_broadcast_source_has_no_single_destination():
    source = torch.arange(4.0).expand(3, 4)
    placement = RegionPlacement("p", torch.empty(3, 4), "w", get_region(source))
    assert torch.equal(placement.compute_values({"w": torch.arange(4.0)}), source)
    assert placement.locate_changes(lambda *_: numpy.array([4])) is None


def compute_reference_checksums(content):
    multipliers = checksum.get_multipliers(torch.device("cpu")).tolist()
    content += bytes(-len(content) % SUMMED_ROW_SIZE)
    rows = struct.iter_unpack(f"<{SUMMED_ROW_SIZE // 4}i", content)
    sums = (sum(map(int.__mul__, row, multipliers)) for row in rows)
    return [(value + 2**63) % 2**64 - 2**63 for value in sums]


def assert_checksums_match_reference(device):
    for length in LENGTHS:
        for offset in (0, 1, 2):
            content = random.Random(length).randbytes(offset + length)
            tensor = torch.frombuffer(bytearray(content), dtype=torch.uint8).to(device)[offset:]
            assert compute_checksums(
                convert_to_bits(tensor)
            ).tolist() == compute_reference_checksums(content[offset:])


@pytest.mark.parametrize("device", DEVICES)
def test_checksums_without_a_kernel_match_their_definition(device, monkeypatch):
    monkeypatch.setattr(checksum, "get_kernels", lambda: None)
    assert_checksums_match_reference(device)


@pytest.mark.parametrize("lane_count", [8, 16])
def test_checksums_of_the_kernel_match_their_definition(lane_count, monkeypatch):
    kernels = compile_kernels(lane_count=lane_count)
    monkeypatch.setattr(checksum, "get_kernels", lambda: kernels)
    assert_checksums_match_reference("cpu")


@pytest.mark.parametrize("dtype", ["u1", "i2", "i4", "i8"])
def test_the_kernels_gather_and_scatter_like_numpy_and_refuse_other_indexes(dtype, monkeypatch):
    kernels, generator = compile_kernels(), numpy.random.default_rng(0)
    monkeypatch.setattr(checksum, "get_kernels", lambda: kernels)
    content = generator.integers(0, 100, 40_001).astype(dtype)
    unordered = numpy.append(generator.integers(0, len(content), 999), len(content) - 1)
    for indexes in (unordered, numpy.sort(unordered), unordered[:0]):
        sums, values = checksum.gather_and_sum(content, indexes)
        assert sums.tolist() == compute_reference_checksums(content.tobytes())
        assert numpy.array_equal(values, content[indexes])
        actual, expected = numpy.zeros((2, len(content)), dtype)
        kernels.scatter_elements(actual.data, indexes.data, values.data)
        expected[indexes] = values
        assert numpy.array_equal(actual, expected)
    for index in (-1, len(content), 1 << 62):
        indexes = numpy.array([0, index])
        with pytest.raises(IndexError, match=f"index={index} "):
            checksum.gather_and_sum(content, indexes)
        with pytest.raises(IndexError, match=f"index={index} "):
            kernels.scatter_elements(content.data, indexes.data, content[:2].copy().data)
