"""A seeded model with uneven tensor sizes, and updates that resemble those of training."""

import math
from functools import cache
from itertools import accumulate, cycle, pairwise
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from weightcast import RawTensor
from weightcast.devtools.bench.workload import Layout, ModelSpec, UpdateKind
from weightcast.errors import ConfigurationError
from weightcast.system.parallel import run_in_parallel

ELEMENT_SIZE = 2
STANDARD_DEVIATION = 0.1
BLOCK_ELEMENT_COUNT = 1 << 20  # Bounds temporary arrays.
# Differences between successive bf16 bit patterns under AdamW on a small language model:
# (probability, lowest, highest).
DIFFERENCE_CLASSES = ((0.91, 1, 1), (0.037, 2, 2), (0.036, 3, 7), (0.017, 8, 127))
FROZEN_TENSOR_SHARE = 0.4
REPLACED_TENSOR_SHARE = 0.1
DTYPE_SIZES = {"F8_E4M3": 1, "BF16": 2, "F32": 4}
EXPERTS_PER_TENSOR = 8
EXPERT_PROJECTIONS = ("down", "gate", "up")
EXPERT_SIZE_SHARE = 0.9

Elements = NDArray[np.uint16]


class TensorRole(NamedTuple):
    suffix: str
    dtype: str
    is_vector: bool = False


class TensorSpec(NamedTuple):
    name: str
    dtype: str
    element_count: int  # In 16-bit words.
    expert_index: int | None = None


# A layout repeats its roles.
BF16_ROLES = (*[TensorRole("weight", "BF16")] * 3, TensorRole("weight", "BF16", is_vector=True))
MIXED_ROLES = (
    *[
        TensorRole("weight", "BF16"),
        TensorRole("weight", "F8_E4M3"),
        TensorRole("weight_scale", "F32", is_vector=True),
    ]
    * 2,
    TensorRole("master_weight", "F32"),
    TensorRole("norm.weight", "F32", is_vector=True),
)


@cache
def get_normal_quantiles() -> Elements:
    """Return 65,536 equally likely bf16 values. A lookup is far faster than sampling floats."""
    distribution = NormalDist(sigma=STANDARD_DEVIATION)
    values = [distribution.inv_cdf((index + 0.5) / 65536) for index in range(65536)]
    bits = np.array(values, dtype=np.float32).view(np.uint32)
    return ((bits + 0x8000) >> 16).astype(np.uint16)


@cache
def get_fp8_quantiles() -> NDArray[np.uint8]:
    """Return the same values in E4M3, scaled so that the largest is the format's maximum, 448."""
    values = (get_normal_quantiles().astype(np.uint32) << 16).view(np.float32)
    exponents, mantissas = np.divmod(np.arange(127), 8)
    magnitudes = (mantissas / 8 + (exponents > 0)) * 2.0 ** (np.maximum(exponents, 1) - 7)
    midpoints = (magnitudes[:-1] + magnitudes[1:]) / 2
    codes = np.searchsorted(midpoints, abs(values) * magnitudes[-1] / values.max())
    return np.asarray(codes + 128 * (values < 0), dtype=np.uint8)


def draw_bits(generator: np.random.Generator, count: int) -> Elements:
    return generator.bit_generator.random_raw(count // 4 + 1).view(np.uint16)[:count]


def select_indexes(
    generator: np.random.Generator, length: int, fraction: float
) -> NDArray[np.int64]:
    count = generator.binomial(length, min(fraction, 1.0))
    return generator.choice(length, count, replace=False, shuffle=False)


def perturb_elements(generator: np.random.Generator, elements: Elements, fraction: float) -> None:
    indexes = select_indexes(generator, len(elements), fraction)
    count = len(indexes)
    probabilities, lowest, highest = map(np.array, zip(*DIFFERENCE_CLASSES, strict=True))
    classes = generator.choice(len(probabilities), count, p=probabilities)
    magnitudes = generator.integers(lowest[classes], highest[classes], endpoint=True)
    elements[indexes] += (magnitudes * generator.choice([-1, 1], count)).astype(np.uint16)


def draw_normal_values(generator: np.random.Generator, elements: Elements, dtype: str) -> None:
    if dtype == "F32":
        values = elements.view(np.float32)
        generator.standard_normal(dtype=np.float32, out=values)
        values *= STANDARD_DEVIATION
    elif dtype == "F8_E4M3":
        bits = draw_bits(generator, 2 * len(elements))
        elements.view(np.uint8)[:] = get_fp8_quantiles().take(bits)
    else:
        elements[:] = get_normal_quantiles().take(draw_bits(generator, len(elements)))


def apply_optimizer_step(
    generator: np.random.Generator, elements: Elements, dtype: str, fraction: float
) -> None:
    if dtype == "F32":
        # Every element moves, by as much as changes `fraction` of them after rounding to bf16.
        words, limit = elements.view(np.int32), round(2 * fraction * 65536)
        words += generator.integers(-limit, limit, len(words), np.int32, endpoint=True)
    elif dtype == "F8_E4M3":
        codes = elements.view(np.uint8)
        indexes = select_indexes(generator, len(codes), fraction)
        codes[indexes] += generator.choice([-1, 1], len(indexes)).astype(np.uint8)
    else:
        perturb_elements(generator, elements, fraction)


def plan_tensors(spec: ModelSpec, generator: np.random.Generator) -> list[TensorSpec]:
    """Divide the model among its tensors, which are returned in ascending order of name."""
    roles = MIXED_ROLES if spec.layout is Layout.MIXED else BF16_ROLES
    expert_count = EXPERTS_PER_TENSOR if spec.layout is Layout.MOE else 0
    expert_tensor_count = spec.tensor_count * expert_count * len(EXPERT_PROJECTIONS)
    alignment = 2 if spec.layout is Layout.MIXED else 1  # In elements; an fp32 value takes two.
    element_count = spec.size_bytes // ELEMENT_SIZE
    expert_size = int(EXPERT_SIZE_SHARE * element_count / (expert_tensor_count or math.inf))
    shared_count = (element_count - expert_size * expert_tensor_count) // alignment
    if not 0 < spec.tensor_count <= shared_count or (expert_count and not expert_size):
        raise ConfigurationError(
            f"tensor_count={spec.tensor_count} does not fit {element_count=}, layout={spec.layout}"
        )
    weights = generator.lognormal(sigma=1.5, size=spec.tensor_count)
    weights *= np.resize([not role.is_vector for role in roles], spec.tensor_count)
    minimum_size = min(1024, shared_count // spec.tensor_count)
    divided_count = shared_count - minimum_size * spec.tensor_count
    sizes = alignment * (minimum_size + (weights / weights.sum() * divided_count).astype(np.int64))
    sizes[0] += element_count - expert_size * expert_tensor_count - sizes.sum()
    tensors = []
    for index, (size, role) in enumerate(zip(sizes.tolist(), cycle(roles))):
        layer = f"layers.{index:06d}"
        for expert in range(expert_count):
            expert_index = index * expert_count + expert
            for projection in EXPERT_PROJECTIONS:
                name = f"{layer}.experts.{expert}.{projection}.weight"
                tensors.append(TensorSpec(name, "BF16", expert_size, expert_index))
        tensors.append(TensorSpec(f"{layer}.{role.suffix}", role.dtype, size))
    return tensors


class SyntheticModel:
    """`elements` holds every tensor in ascending order of name, as the stand-in engine reads them.

    Its elements are 16-bit words, whatever the tensors' dtypes. It is uninitialized until the first
    dense or incompressible update.
    """

    def __init__(self, spec: ModelSpec) -> None:
        generator = np.random.default_rng([spec.seed])
        self.spec = spec
        self._tensor_specs = plan_tensors(spec, generator)
        offsets = [0, *accumulate(tensor.element_count for tensor in self._tensor_specs)]
        self.elements = np.empty(offsets[-1], dtype=np.uint16)
        self._tensors = [self.elements[start:end] for start, end in pairwise(offsets)]
        self._tensor_ranks = generator.permutation(len(self._tensors)) / len(self._tensors)
        # Routing is skewed: each expert has its own probability of receiving a gradient in a step.
        self._routing_probabilities = generator.random(spec.tensor_count * EXPERTS_PER_TENSOR)
        self._update_count = 0

    def get_tensors(self) -> dict[str, RawTensor]:
        return {
            name: RawTensor(dtype, (tensor.nbytes // DTYPE_SIZES[dtype],), tensor.data.cast("B"))
            for (name, dtype, *_), tensor in zip(self._tensor_specs, self._tensors, strict=True)
        }

    def apply_update(self, kind: UpdateKind) -> None:
        self._update_count += 1
        seed, probabilities = [self.spec.seed, self._update_count], self._routing_probabilities
        routing_generator = np.random.default_rng([*seed, len(self._tensors)])
        is_routed = routing_generator.random(len(probabilities)) < probabilities

        def update_block(block: tuple[int, int]) -> None:
            tensor_index, offset = block
            _, dtype, _, expert_index = self._tensor_specs[tensor_index]
            elements = self._tensors[tensor_index][offset : offset + BLOCK_ELEMENT_COUNT]
            generator = np.random.default_rng([*seed, *block])
            rank, fraction = self._tensor_ranks[tensor_index], self.spec.changed_fraction
            is_uneven = kind is UpdateKind.UNEVEN
            if kind is UpdateKind.INCOMPRESSIBLE:
                elements[:] = draw_bits(generator, len(elements))
            elif kind is UpdateKind.DENSE or (is_uneven and rank < REPLACED_TENSOR_SHARE):
                draw_normal_values(generator, elements, dtype)
            elif expert_index is not None and not is_routed[expert_index]:
                return
            elif not is_uneven:
                apply_optimizer_step(generator, elements, dtype, fraction)
            elif rank < 1 - FROZEN_TENSOR_SHARE:
                factor = 10 ** generator.uniform(-1, 0.7)
                apply_optimizer_step(generator, elements, dtype, fraction * factor)

        blocks = [
            (index, offset)
            for index, tensor in enumerate(self._tensors)
            for offset in range(0, len(tensor), BLOCK_ELEMENT_COUNT)
        ]
        get_normal_quantiles()  # Computed once, rather than by each thread.
        run_in_parallel(update_block, blocks)
