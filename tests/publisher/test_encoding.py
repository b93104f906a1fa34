"""The encoded size of each kind of update, and that origins rebuild it exactly."""

import contextlib
import os
import sys
from pathlib import Path

import numpy
import pytest
import safetensors.numpy

from tests.support.weights import generate_bf16_words, perturb_words
from weightcast import OperationTimeoutError, Publisher, SchemaChangeError, VersionUnavailableError
from weightcast.archive.reader import ArchiveReader
from weightcast.config import MIB
from weightcast.log.client import LogClient
from weightcast.publisher.upload_buffer import UploadBuffer


def make_model():
    generator = numpy.random.default_rng(0)
    return {
        "embedding": generate_bf16_words(4096 * 512, seed=1).reshape(4096, 512),
        **{f"layer{index}": generate_bf16_words(1_000_003, seed=index) for index in range(8)},
        "norm": generator.standard_normal(50_001, numpy.float32),
        "quantized": generator.integers(0, 256, 1_000_001, numpy.uint8),
        "routing": numpy.arange(383),
    }


def apply_sparse_step(model, seed):
    generator = numpy.random.default_rng(seed)
    updated = {name: array.copy() for name, array in model.items()}
    for array in updated.values():
        bits = array.reshape(-1).view(f"u{array.itemsize}")
        bits[generator.integers(0, len(bits), len(bits) // 100)] += 1
    return updated


def get_size(model):
    return sum(array.nbytes for array in model.values())


@pytest.fixture
def publisher(cluster, each_implementation):
    with Publisher() as publisher:
        yield publisher


@pytest.fixture
def publish_model(fetch_version, publisher):
    """Publish, compare the archived copy with the model, and return its encoded size."""

    def publish(model, wrap=dict, publisher=publisher, **options):
        initial_bytes = publisher.encoded_bytes
        published = publisher.publish(wrap(model.items()), **options)
        actual = safetensors.numpy.load_file(fetch_version(published.version) / "model.safetensors")
        assert {n: a.tobytes() for n, a in actual.items()} == {
            n: a.tobytes() for n, a in model.items()
        }
        return publisher.encoded_bytes - initial_bytes

    return publish


def test_mixed_dtypes_and_uneven_updates_cost_only_what_changed(publish_model):
    model = make_model()
    assert publish_model(model) > 0.6 * get_size(model)
    model = apply_sparse_step(model, seed=1)
    assert publish_model(model) < 0.03 * get_size(model)
    with pytest.raises(SchemaChangeError):
        publish_model({"other": numpy.ones(3)})
    model = apply_sparse_step(model, seed=2)
    assert publish_model(model, wrap=iter) < 0.03 * get_size(model)
    model["layer3"] = generate_bf16_words(1_000_003, seed=99)
    assert publish_model(model) < 1.2 * model["layer3"].nbytes
    assert publish_model(model) < 10_000


def test_changed_shapes_cost_only_their_tensors(publish_model):
    model = make_model()
    publish_model(model)
    new_rows = generate_bf16_words(100 * 512, seed=50).reshape(100, 512)
    model["embedding"] = numpy.concatenate([model["embedding"], new_rows])
    model["a_new_layer"] = generate_bf16_words(700_001, seed=51)
    del model["layer5"]
    new_size = new_rows.nbytes + model["a_new_layer"].nbytes
    assert publish_model(model, allow_schema_change=True) < 1.2 * new_size
    assert publish_model(apply_sparse_step(model, seed=1)) < 0.03 * get_size(model)


@pytest.mark.parametrize("is_link_slow", [True, False])
def test_dense_update_is_compressed_only_on_a_slow_link(publish_model, monkeypatch, is_link_slow):
    monkeypatch.setattr(UploadBuffer, "is_limited_by_link", lambda _: is_link_slow)
    for seed in range(2):
        model = {"weight": generate_bf16_words(4 * MIB, seed)}
        assert (publish_model(model) < 0.8 * get_size(model)) == is_link_slow


def test_each_chunk_is_uploaded_once_to_a_single_origin(start_cluster):
    """With several origins, the bytes depend on how fast they relay."""
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    model = make_model()
    with Publisher() as publisher:
        for seed in range(3):
            encoded_bytes, uploaded_bytes = publisher.encoded_bytes, publisher.uploaded_bytes
            publisher.publish(model := apply_sparse_step(model, seed))
            encoded_size = publisher.encoded_bytes - encoded_bytes
            assert publisher.uploaded_bytes - uploaded_bytes < 1.02 * encoded_size


def count_copies(size):
    sizes = {}
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # Other threads close descriptors.
            status = path.stat()
            if os.readlink(path).startswith("/memfd:weightcast "):
                sizes[status.st_ino] = status.st_size
    return sum(size <= file_size < size + 1000 for file_size in sizes.values())


def test_large_model_takes_one_copy(fetch_version):
    words = numpy.tile(generate_bf16_words(MIB), 33)
    switch_interval = sys.getswitchinterval()
    with Publisher() as publisher:
        publisher.publish_async({"w": words}).result()
        initial_bytes = publisher.encoded_bytes
        for step in range(1, 5):
            words[step::101] += 1
            if step < 3:
                publisher.publish({"w": words})
                assert count_copies(words.nbytes) == 1
            else:
                future = publisher.publish_async({"w": words})
                assert sys.getswitchinterval() == switch_interval
                future.result()
                assert count_copies(words.nbytes) == 1
        assert publisher.encoded_bytes - initial_bytes < 0.05 * words.nbytes
        assert publisher.uploaded_bytes >= publisher.encoded_bytes
    actual = safetensors.numpy.load_file(fetch_version(5) / "model.safetensors")
    assert numpy.array_equal(actual["w"], words)


@pytest.mark.parametrize("has_new_layout", [False, True])
def test_corrupt_base_costs_only_bytes(publisher, publish_model, caplog, has_new_layout):
    model = make_model()
    publish_model(model)
    publisher._session._bases.base.data.files[0].view[5 * MIB] ^= 1
    model = apply_sparse_step(model, seed=1) | ({"new": numpy.ones(9)} if has_new_layout else {})
    encoded_size = publish_model(model, allow_schema_change=True)
    if not has_new_layout:
        assert 4 * MIB < encoded_size < 5 * MIB
        assert "sending chunks raw" in caplog.text
    assert publish_model(apply_sparse_step(model, seed=2)) < 0.03 * get_size(model)


@pytest.mark.parametrize("is_async", [False, True])
def test_failed_publish_keeps_the_base(publisher, publish_model, monkeypatch, is_async):
    async def time_out(*arguments, **options):
        raise OperationTimeoutError("a lease has not expired")

    model = make_model()
    publish_model(model)
    monkeypatch.delattr(ArchiveReader, "read_range")
    publish = publisher.publish_async if is_async else publisher.publish
    for seed in (1, 2):
        with monkeypatch.context() as patch, pytest.raises(OperationTimeoutError):
            patch.setattr(LogClient, "append", time_out)
            publish(apply_sparse_step(model, seed)).result()
    assert publish_model(apply_sparse_step(model, seed=3)) < 0.03 * get_size(model)


@pytest.mark.parametrize("wrap", [dict, iter])
@pytest.mark.parametrize("has_new_layout", [False, True])
def test_restarted_learner_sends_a_delta(publish_model, monkeypatch, wrap, has_new_layout):
    publish_model(model := make_model())
    publish_model(model := apply_sparse_step(model, seed=1))
    model = apply_sparse_step(model, seed=2) | ({"new": numpy.ones(9)} if has_new_layout else {})
    with monkeypatch.context() as patch:
        patch.delenv("WEIGHTCAST_FLEET_TOKEN")
        restarted_publisher = Publisher()
    with restarted_publisher:
        size = publish_model(model, wrap, restarted_publisher, allow_schema_change=True)
    assert size < 0.03 * get_size(model)


def test_restarted_learner_downloads_nothing_for_a_dense_update(publish_model, monkeypatch):
    publish_model({"w": generate_bf16_words(MIB, seed=1)})
    monkeypatch.delattr(ArchiveReader, "read_chunks")
    with Publisher() as restarted_publisher:
        publish_model({"w": generate_bf16_words(MIB, seed=2)}, publisher=restarted_publisher)


@pytest.mark.parametrize("method_name", ["read_range", "read_chunks"])
def test_restarted_learner_publishes_densely_if_the_origins_lack_the_base(
    publish_model, monkeypatch, method_name
):
    async def refuse_request(*arguments, **options):
        raise VersionUnavailableError("the pack is corrupt")

    publish_model({"w": (words := generate_bf16_words(MIB))})
    monkeypatch.setattr(ArchiveReader, method_name, refuse_request)
    with Publisher() as restarted_publisher:
        size = publish_model({"w": perturb_words(words, 0.01)}, publisher=restarted_publisher)
    assert size > 0.6 * words.nbytes


@pytest.mark.parametrize("word_count", [3001, 20_001])
def test_many_small_tensors_span_chunks(publish_model, word_count):
    words = generate_bf16_words(5 * MIB)
    for changed_fraction in (1, 0.01, 0.01, 1):
        words = perturb_words(words, changed_fraction)
        model = {f"w{i:07}": words[i:][:word_count] for i in range(0, len(words), word_count)}
        assert (publish_model(model) < 0.03 * words.nbytes) == (changed_fraction < 1)


@pytest.mark.parametrize("row_length", [4, 1024])
def test_change_of_one_column_is_sparse(publish_model, row_length):
    publish_model({"w": (words := generate_bf16_words(4 * MIB))})
    header_length = len(safetensors.numpy.save({"w": words})) - words.nbytes
    for column in range(2):
        words[(column - header_length // 2) % row_length :: row_length] += 1
        assert publish_model({"w": words}) < 0.1 * words.nbytes
