"""A seeded bf16 model with uneven tensor sizes, and updates that resemble those of training."""

from functools import cache
from itertools import pairwise
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from weightcast import RawTensor
from weightcast.bench.workload import ModelSpec, UpdateKind
from weightcast.errors import ConfigurationError
from weightcast.format.parallel import run_in_parallel

ELEMENT_SIZE = 2
STANDARD_DEVIATION = 0.1
BLOCK_ELEMENT_COUNT = 1 << 20  # Bounds temporary arrays.
# Differences between successive bf16 bit patterns under AdamW on a small language model:
# (probability, lowest, highest).
DIFFERENCE_CLASSES = ((0.91, 1, 1), (0.037, 2, 2), (0.036, 3, 7), (0.017, 8, 127))
FROZEN_TENSOR_SHARE = 0.4
REPLACED_TENSOR_SHARE = 0.1

Elements = NDArray[np.uint16]


@cache
def get_normal_quantiles() -> Elements:
    """Return 65,536 equally likely bf16 values. A lookup is far faster than sampling floats."""
    distribution = NormalDist(sigma=STANDARD_DEVIATION)
    values = [distribution.inv_cdf((index + 0.5) / 65536) for index in range(65536)]
    bits = np.array(values, dtype=np.float32).view(np.uint32)
    return ((bits + 0x8000) >> 16).astype(np.uint16)


def draw_bits(generator: np.random.Generator, count: int) -> Elements:
    return generator.bit_generator.random_raw(count // 4 + 1).view(np.uint16)[:count]


def perturb_elements(generator: np.random.Generator, elements: Elements, fraction: float) -> None:
    count = generator.binomial(len(elements), min(fraction, 1.0))
    indexes = generator.choice(len(elements), count, replace=False, shuffle=False)
    probabilities, lowest, highest = map(np.array, zip(*DIFFERENCE_CLASSES, strict=True))
    classes = generator.choice(len(probabilities), count, p=probabilities)
    magnitudes = generator.integers(lowest[classes], highest[classes], endpoint=True)
    elements[indexes] += (magnitudes * generator.choice([-1, 1], count)).astype(np.uint16)


class SyntheticModel:
    """`elements` holds every tensor in ascending order of name, as the stand-in engine reads them.

    It is uninitialized until the first dense or incompressible update.
    """

    def __init__(self, spec: ModelSpec) -> None:
        element_count = spec.size_bytes // ELEMENT_SIZE
        if not 0 < spec.tensor_count <= element_count:
            raise ConfigurationError(
                f"tensor_count={spec.tensor_count} is not from 1 to {element_count=}"
            )
        self.spec = spec
        self.elements = np.empty(element_count, dtype=np.uint16)
        self._update_count = 0
        generator = np.random.default_rng([spec.seed])
        weights = generator.lognormal(sigma=1.5, size=spec.tensor_count)
        weights[3::4] = 0  # One tensor in four is a vector, such as a norm's scale.
        minimum_size = min(1024, element_count // spec.tensor_count)
        divided_count = element_count - minimum_size * spec.tensor_count
        sizes = minimum_size + (weights / weights.sum() * divided_count).astype(np.int64)
        sizes[0] += element_count - sizes.sum()
        self._tensors = [self.elements[a:b] for a, b in pairwise([0, *np.cumsum(sizes)])]
        self._tensor_ranks = generator.permutation(spec.tensor_count) / spec.tensor_count

    def get_tensors(self) -> dict[str, RawTensor]:
        return {
            f"layers.{index:06d}.weight": RawTensor("BF16", tensor.shape, tensor.data.cast("B"))
            for index, tensor in enumerate(self._tensors)
        }

    def apply_update(self, kind: UpdateKind) -> None:
        self._update_count += 1
        quantiles = get_normal_quantiles()

        def update_block(block: tuple[int, int]) -> None:
            tensor_index, offset = block
            elements = self._tensors[tensor_index][offset : offset + BLOCK_ELEMENT_COUNT]
            generator = np.random.default_rng([self.spec.seed, self._update_count, *block])
            rank = self._tensor_ranks[tensor_index]
            is_uneven = kind is UpdateKind.UNEVEN
            if kind is UpdateKind.INCOMPRESSIBLE:
                elements[:] = draw_bits(generator, len(elements))
            elif kind is UpdateKind.DENSE or (is_uneven and rank < REPLACED_TENSOR_SHARE):
                elements[:] = quantiles.take(draw_bits(generator, len(elements)))
            elif not is_uneven:
                perturb_elements(generator, elements, self.spec.changed_fraction)
            elif rank < 1 - FROZEN_TENSOR_SHARE:
                factor = 10 ** generator.uniform(-1, 0.7)
                perturb_elements(generator, elements, self.spec.changed_fraction * factor)

        blocks = [
            (index, offset)
            for index, tensor in enumerate(self._tensors)
            for offset in range(0, len(tensor), BLOCK_ELEMENT_COUNT)
        ]
        run_in_parallel(update_block, blocks)
