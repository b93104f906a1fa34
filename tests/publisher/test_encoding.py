"""The encoded size of each kind of update, and that origins rebuild it exactly."""

import sys

import numpy
import pytest
import safetensors.numpy

from tests.support.cluster import wait_until
from tests.support.weights import generate_bf16_words
from weightcast import Publisher, SchemaChangeError
from weightcast.config import MIB
from weightcast.publisher.link_meter import LinkMeter, LinkState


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
def publish_model(fetch_version):
    """Publish, compare the archived copy with the model, and return its encoded size."""

    def publish(model, wrap=dict, **options):
        initial_bytes = publisher.encoded_bytes
        published = publisher.publish(wrap(model.items()), **options)
        actual = safetensors.numpy.load_file(fetch_version(published.version) / "model.safetensors")
        assert {n: a.tobytes() for n, a in actual.items()} == {
            n: a.tobytes() for n, a in model.items()
        }
        return publisher.encoded_bytes - initial_bytes

    with Publisher() as publisher:
        yield publish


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


@pytest.mark.parametrize(("rate", "is_compressed"), [(100e6, True), (5e9, False)])
def test_dense_update_is_compressed_only_on_a_slow_link(
    publish_model, monkeypatch, rate, is_compressed
):
    monkeypatch.setattr(LinkMeter, "read_state", lambda _: LinkState(8 * MIB, rate, True))
    model = {"weight": generate_bf16_words(4 * MIB)}
    assert (publish_model(model) < 0.8 * get_size(model)) == is_compressed


def test_large_model_is_encoded_by_processes_that_end_with_the_publisher(fetch_version):
    words = numpy.tile(generate_bf16_words(MIB), 33)
    switch_interval = sys.getswitchinterval()
    with Publisher() as publisher:
        publisher.publish({"w": words})
        pool = publisher._session._encoders
        wait_until(pool.count_ready_processes)
        initial_bytes = publisher.encoded_bytes
        for step in range(1, 4):
            words[step::101] += 1
            publisher.publish_async({"w": words}).result()
        assert publisher.encoded_bytes - initial_bytes < 0.05 * words.nbytes
        assert publisher.uploaded_bytes >= publisher.encoded_bytes
    assert all(parent.poll() == 0 for parent in pool._parent_processes)  # After their children.
    assert sys.getswitchinterval() == switch_interval
    actual = safetensors.numpy.load_file(fetch_version(4) / "model.safetensors")
    assert numpy.array_equal(actual["w"], words)


def test_link_meter_reports_the_backlog_and_the_recent_rate():
    counter, clock = [1000], [0.0]
    meter = LinkMeter(lambda: counter[0], lambda: clock[0])
    meter.add_payload(50_000_000)
    assert meter.read_state() == LinkState(50_000_000, 0.0, False)
    states = []
    for sent_bytes in [8_000_000] * 2 + [1_000_000] * 20:
        counter[0] += sent_bytes
        clock[0] += 0.01
        states.append(meter.read_state())
    assert not states[5].is_rate_stable
    assert states[-1] == LinkState(14_000_000, pytest.approx(100e6), True)
