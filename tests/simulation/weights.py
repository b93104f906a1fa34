"""Weights whose updates vary the chunk size along a chain of deltas."""

import numpy as np

from tests.faults.reference import Content, WeightsBuilder
from weightcast.config import MIB


class MixedWeightsBuilder(WeightsBuilder):
    """Above 1 MiB, every third sparse update also changes the last 40% of the elements.

    The publisher then uses a dense update's small chunks, and some of them are deltas.
    """

    def build_elements(self, content: Content) -> np.ndarray:
        elements = super().build_elements(content)
        rewrite_count = (content.sparse_count + 1) // 3
        if elements.nbytes > MIB and rewrite_count and not content.is_uniform:
            elements = elements.copy()
            elements[-self._element_count * 2 // 5 :] *= np.uint16(2 * rewrite_count + 1)
        return elements
