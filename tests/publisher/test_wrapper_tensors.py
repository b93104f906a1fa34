"""Tensor subclasses that keep their values in other tensors."""

import pytest
import torch
from torch.utils._pytree import tree_map_only

from tests.publisher.test_inputs import take_snapshot
from weightcast import InvalidWeightsError


class ScaledTensor(torch.Tensor):
    @staticmethod
    def __new__(cls, inner, scale=1):
        return cls._make_wrapper_subclass(cls, inner.shape, dtype=inner.dtype)

    def __init__(self, inner, scale=1):
        self.inner, self.scale = inner, scale

    @classmethod
    def __torch_dispatch__(cls, function, types, arguments=(), options=None):
        arguments = tree_map_only(cls, lambda tensor: tensor.inner * tensor.scale, arguments)
        return function(*arguments, **(options or {}))


@pytest.mark.parametrize("make_weights", [dict, iter])
def test_wrapper_is_published_as_its_plain_tensor(make_weights):
    embedding = torch.randn(4, 3)
    tensors = {"embed.weight": embedding, "lm_head.weight": embedding, "empty": torch.ones(0, 2)}
    tensors |= {"strided": torch.randn(3, 5).T, "nan": torch.tensor(torch.nan)}
    wrappers = {name: ScaledTensor(ScaledTensor(tensor)) for name, tensor in tensors.items()}
    assert take_snapshot(make_weights(wrappers.items())) == take_snapshot(tensors)


def test_wrapper_with_other_values_is_refused_by_type():
    with pytest.raises(InvalidWeightsError, match="'weight': its type ScaledTensor"):
        take_snapshot({"weight": ScaledTensor(torch.ones(4), scale=2)})
