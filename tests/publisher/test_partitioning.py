"""How a publisher assigns tensors to partitions."""

import contextlib

import numpy
import pytest
import safetensors.numpy
import torch

import weightcast
from weightcast.format.safetensors import build_schema
from weightcast.publisher.snapshot_factory import SnapshotFactory
from weightcast.tensors.partitioning import Partitioning

TENSORS = {f"layers.{i}.weight": numpy.full(100 + 37 * i % 101, i, "f4") for i in range(40)}


def create_versions(inputs, **options):
    """Return the partition, header and content of each file, for each input of one publisher."""
    versions = []
    with contextlib.closing(SnapshotFactory(None, partitioning=Partitioning(**options))) as factory:
        for weights in inputs:
            snapshot = factory.create_snapshot(weights, None)
            snapshot.copy_all()
            files = zip(snapshot.data.manifest.files, snapshot.data.files, strict=True)
            versions.append(
                [(s.partition, snapshot.headers.get(s.name), bytes(file.view)) for s, file in files]
            )
            snapshot.release()
    return versions


def test_every_kind_of_input_gives_the_same_even_partitions(tmp_path):
    safetensors.numpy.save_file(TENSORS, tmp_path / "model.safetensors")
    pairs = list(TENSORS.items())
    inputs = [TENSORS, TENSORS, reversed(pairs), iter(pairs), tmp_path]
    first, *others = create_versions(inputs, partition_count=3)
    assert others == [first] * 4
    assert [partition for partition, _, _ in first] == [0, 1, 2, None]  # The index is shared.
    parts = [safetensors.numpy.load(content) for _, _, content in first[:3]]
    sizes = [sum(tensor.nbytes for tensor in part.values()) for part in parts]
    assert max(sizes) < 1.1 * min(sizes)
    actual = [(name, tensor.tolist()) for part in parts for name, tensor in part.items()]
    assert sorted(actual) == sorted((name, tensor.tolist()) for name, tensor in pairs)


@pytest.mark.parametrize("create_input", [dict, lambda weights: iter(weights.items())])
def test_tied_tensor_is_stored_in_each_partition_that_names_it(create_input):
    embeddings = [torch.arange(12.0), torch.arange(12.0) + 1]
    inputs = [create_input({"embed_tokens": item, "lm_head": item}) for item in embeddings]
    versions = create_versions(inputs, partition_of=["embed_tokens", "lm_head"].index)
    for embedding, files in zip(embeddings, versions, strict=True):
        for name, (_, header, content) in zip(["embed_tokens", "lm_head"], files, strict=False):
            assert list(build_schema({"file": header})) == [name]
            assert safetensors.numpy.load(content)[name].tolist() == embedding.tolist()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"partition_count": 0}, "partition_count=0 is not an integer from 1"),
        ({"partition_of": {}}, "partition_of has type dict"),
        ({"partition_count": 41}, "partition 40 has no tensor"),
        ({"partition_of": lambda name: 1}, "partition 0 has no tensor"),
        ({"partition_count": 2, "partition_of": lambda name: 2}, "returned 2, expected 0 to 1"),
        ({"partition_of": {}.get}, r"partition_of\('layers.0.weight'\) returned no index"),
    ],
)
def test_invalid_partitioning_is_refused_by_name(options, message):
    with pytest.raises(weightcast.WeightcastError, match=message):
        create_versions([TENSORS], **options)
