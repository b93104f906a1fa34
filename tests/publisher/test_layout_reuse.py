"""A snapshot has the same bytes whether or not its factory has seen an earlier version."""

import contextlib
import random
import weakref

import numpy
import pytest
import safetensors.torch
import torch

from tests.publisher.test_inputs import take_snapshot
from weightcast import InvalidWeightsError, RawTensor
from weightcast.publisher.snapshot_factory import SnapshotFactory
from weightcast.tensors import tensor_layout
from weightcast.tensors.spool import Spool


def iterate_items(tensors):
    return iter(tensors.items())


def list_items(tensors):
    return list(tensors.items())


@pytest.fixture
def factory():
    with contextlib.closing(SnapshotFactory(None)) as factory:
        yield factory


def make_tensors(step):
    """Return small and large tensors, a tied pair, a scalar and an empty tensor."""
    generator = torch.Generator().manual_seed(step)
    shapes = {"b": (4, 4), "a": (4, 4), "large": (100_000,), "scalar": (), "empty": (0, 3)}
    tensors = {name: torch.randn(shape, generator=generator) for name, shape in shapes.items()}
    tensors["complex"] = torch.randn(3, dtype=torch.complex64, generator=generator)
    tensors["embedding"] = torch.nn.Parameter(torch.randn(8, 2, generator=generator))
    return {**tensors, "head": tensors["embedding"].detach()}


def make_arrays(step):
    return {name: tensor.detach().numpy() for name, tensor in make_tensors(step).items()}


def rename_tensor(tensors):
    return {("c" if name == "a" else name): tensor for name, tensor in tensors.items()}


COMMON_CHANGES = {
    "nothing": lambda tensors: tensors,
    "name": rename_tensor,
    "order": lambda tensors: dict(reversed(tensors.items())),
    "added": lambda tensors: {**tensors, "added": tensors["a"] + 1},
    "removed": lambda tensors: {name: tensors[name] for name in list(tensors)[:-2]},
    "shape": lambda tensors: {**tensors, "a": tensors["a"].reshape(2, 8)},
    "length": lambda tensors: {**tensors, "large": tensors["large"][1:]},
    "transposed": lambda tensors: {**tensors, "a": tensors["a"].T},
    "conjugate": lambda tensors: {**tensors, "complex": tensors["complex"].conj()},
    "raw": lambda tensors: {**tensors, "a": RawTensor("F32", (4, 4), bytes(range(64)))},
    "same_object": lambda tensors: {**tensors, "a": tensors["b"]},
}
TORCH_CHANGES = {
    "dtype": lambda tensors: {**tensors, "a": tensors["a"].view(torch.int32)},
    "broadcast": lambda tensors: {**tensors, "a": tensors["a"][0].expand(4, 4)},
    "negated": lambda tensors: {**tensors, "a": torch._neg_view(tensors["a"])},
    "offset": lambda tensors: {**tensors, "a": tensors["large"][5:21].view(4, 4)},
    "same_address": lambda tensors: {**tensors, "a": tensors["b"].T},
    "untied": lambda tensors: {**tensors, "head": tensors["head"] + 1},
    "tied_to_other": lambda tensors: {**tensors, "head": tensors["a"]},
    "numpy": lambda tensors: {**tensors, "a": tensors["a"].numpy()},
}
NUMPY_CHANGES = {
    "dtype": lambda arrays: {**arrays, "a": arrays["a"].view(numpy.int32)},
    "big_endian": lambda arrays: {**arrays, "a": arrays["a"].astype(">f4")},
    "reversed": lambda arrays: {**arrays, "large": arrays["large"][::-1]},
    "read_only": lambda arrays: {**arrays, "large": numpy.frombuffer(bytes(400_000), "<f4")},
    "torch": lambda arrays: {name: torch.tensor(array) for name, array in arrays.items()},
}
CASES = [
    pytest.param(make, change, id=f"{make.__name__}-{name}")
    for make, changes in ((make_tensors, TORCH_CHANGES), (make_arrays, NUMPY_CHANGES))
    for name, change in (COMMON_CHANGES | changes).items()
]


@pytest.mark.parametrize("wrap", [dict, list_items, iterate_items])
@pytest.mark.parametrize(("make", "change"), CASES)
def test_change_between_versions_gives_the_bytes_of_a_first_version(factory, make, change, wrap):
    for step, is_changed in enumerate([False, False, True, True, False]):
        tensors = change(make(step)) if is_changed else make(step)
        expected = take_snapshot(wrap(tensors))
        assert take_snapshot(wrap(tensors), factory=factory) == expected, f"{step=}"


@pytest.mark.parametrize("wrap", [dict, iterate_items])
def test_tensor_object_that_changes_between_versions_is_read_again(factory, wrap):
    tensors = make_tensors(0)
    for change in [
        lambda: None,
        lambda: tensors["a"].add_(1),
        lambda: tensors["a"].t_(),
        lambda: tensors["a"].set_(torch.ones(4, 4)),
        lambda: tensors["large"].untyped_storage().resize_(1 << 22),
        lambda: tensors["a"].resize_(2, 8),
        lambda: setattr(tensors["embedding"], "data", torch.zeros(8, 2)),
    ]:
        change()
        assert take_snapshot(wrap(tensors), factory=factory) == take_snapshot(tensors)


def resize_storage(tensor, size):
    tensor.untyped_storage().resize_(size)
    return tensor


@pytest.mark.parametrize("wrap", [dict, iterate_items])
@pytest.mark.parametrize("name", ["a", "head"])
@pytest.mark.parametrize(
    ("damage", "expected_message"),
    [
        (lambda tensor: tensor.to("meta"), "device=meta"),
        (lambda tensor: tensor.to_sparse(), "layout=torch.sparse"),
        (lambda tensor: tensor.to(torch.complex128), "no dtype"),
        (lambda tensor: resize_storage(tensor.clone(), 0), "freed"),
        (lambda tensor: resize_storage(torch.stack([tensor] * 2)[1], 100), "does not keep"),
        (lambda tensor: tensor.tolist(), "has type list"),
    ],
)
def test_tensor_that_became_invalid_is_refused(factory, damage, expected_message, name, wrap):
    tensors = make_tensors(0)
    expected = take_snapshot(wrap(tensors), factory=factory)
    with pytest.raises(InvalidWeightsError, match=f"'{name}'.*{expected_message}"):
        take_snapshot(wrap({**tensors, name: damage(tensors[name])}), factory=factory)
    assert take_snapshot(wrap(tensors), factory=factory) == expected


def test_storage_that_is_freed_before_the_copy_is_not_read(factory):
    tensors = make_tensors(0)
    take_snapshot(tensors, factory=factory)
    with pytest.raises(InvalidWeightsError, match="freed while"):
        take_snapshot(tensors, None, lambda: resize_storage(tensors["a"], 0), factory)


@pytest.mark.parametrize("make", [make_tensors, make_arrays])
def test_unchanged_layout_describes_only_aliases_and_keeps_no_tensor(factory, monkeypatch, make):
    take_snapshot(make(0), factory=factory)
    described_names = []
    monkeypatch.setattr(tensor_layout, "collect_tensors", None)
    monkeypatch.setattr(tensor_layout, "flatten_tensor", lambda n, _: described_names.append(n))
    tensors = make(1)
    take_snapshot(tensors, factory=factory)
    assert described_names == (["head"] if make is make_tensors else [])
    reference = weakref.ref(tensors["large"])
    del tensors
    assert reference() is None


def test_iterator_with_an_unchanged_layout_bypasses_the_spool(factory, monkeypatch):
    def generate_tensors(step):
        buffer = torch.empty(1000)
        for index in random.Random(step).sample(range(5), 5):
            yield f"w{index}", buffer.fill_(10 * step + index)
        buffer.zero_()

    take_snapshot(generate_tensors(0), factory=factory)
    monkeypatch.setattr(Spool, "store", None)
    content = take_snapshot(generate_tensors(1), factory=factory)["model.safetensors"]
    assert {name: set(t.tolist()) for name, t in safetensors.torch.load(content).items()} == {
        f"w{index}": {10 + index} for index in range(5)
    }


def test_iterator_with_changing_extra_files(factory, tmp_path):
    for step, content in enumerate(["1", "2", "a longer one", "3"]):
        (tmp_path / "added_tokens.json").write_text(content)
        tensors = make_tensors(step)
        actual = take_snapshot(iterate_items(tensors), tmp_path, factory=factory)
        assert actual == take_snapshot(tensors, tmp_path)


@pytest.mark.parametrize("wrap", [dict, iterate_items])
@pytest.mark.parametrize("convert", [numpy.asarray, torch.from_numpy])
def test_many_uneven_tensors_in_several_shards(wrap, convert):
    generator = numpy.random.default_rng(0)
    lengths = generator.lognormal(7, 2, 1500).clip(0, 1 << 20).astype(int).tolist()
    dtypes = generator.choice(["uint8", "int16", "int32"], len(lengths))

    def create_factory():
        return contextlib.closing(SnapshotFactory(None, max_shard_size=9 << 20))

    with create_factory() as factory:
        for step in range(3):
            tensors = {
                f"w{index}": convert(generator.integers(0, 256, length).astype(dtype))
                for index, (length, dtype) in enumerate(zip(lengths, dtypes, strict=True))
            }
            tensors["w700"] = convert(generator.integers(0, 256, 20))[:: 1 + step % 2][:10]
            with create_factory() as new_factory:
                expected = take_snapshot(tensors, factory=new_factory)
            assert len(expected) > 2
            assert take_snapshot(wrap(tensors), factory=factory) == expected
