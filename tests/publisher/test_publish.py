"""Publisher against real origins."""

import asyncio
import itertools
import json
import os
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest
import safetensors.numpy

import weightcast
from tests.support.cluster import wait_until
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast import Publisher
from weightcast.log.client import LogClient
from weightcast.publisher.upload_buffer import UploadBuffer


def make_weights(value):
    return {"weight": numpy.full(300_000, value, numpy.int32), "scale": numpy.ones(3, "f4")}


def list_versions(cluster):
    return json.loads(cluster.run_command("versions", "--json").stdout)


def assert_equal_weights(directory, expected):
    actual = safetensors.numpy.load_file(directory / "model.safetensors")
    assert actual.keys() == expected.keys()
    for name, array in expected.items():
        assert numpy.array_equal(actual[name], array), name


def test_digest_depends_only_on_names_and_bytes(cluster, fetch_version):
    with Publisher() as publisher:
        first = publisher.publish(make_weights(1), metadata={"step": numpy.int64(120)})
        second = publisher.publish(make_weights(2))
        rollback = publisher.publish(fetch_version(1))
    assert [first.version, second.version, rollback.version] == [1, 2, 3]
    assert first.digest == rollback.digest != second.digest
    assert list_versions(cluster)[0]["metadata"] == {"step": 120}
    assert_equal_weights(fetch_version(3), make_weights(1))


def test_async_publish_snapshots_before_it_returns(fetch_version):
    words = generate_bf16_words(5_000_000)
    expected, futures = [], []
    with Publisher() as publisher:
        for step in range(3):
            expected.append(perturb_words(expected[-1] if expected else words, 0.01, step))
            words[:] = expected[-1]
            futures.append(publisher.publish_async({"w": words}))
            words[:] = 0
    assert [future.result(0).version for future in futures] == [1, 2, 3]
    for version, expected_words in enumerate(expected, 1):
        assert_equal_weights(fetch_version(version), {"w": expected_words})


def test_tensor_mutated_during_publish_never_corrupts_the_next_version(fetch_version):
    words = generate_bf16_words(4_000_000)
    stop = threading.Event()

    def mutate_words():
        while not stop.is_set():
            words[::97] += 1

    with Publisher() as publisher, ThreadPoolExecutor() as executor:
        executor.submit(mutate_words)
        try:
            for _ in range(2):
                publisher.publish({"w": words})
        finally:
            stop.set()
        executor.shutdown()
        publisher.publish({"w": words})
    fetch_version(2)  # Its bytes match its digest.
    assert_equal_weights(fetch_version(3), {"w": words})


def test_schema_change_is_rejected_and_does_not_fence(cluster):
    """Scenarios B12 and B13."""
    weights = make_weights(1)
    renamed = {"base_layer.weight": weights["weight"], "scale": weights["scale"]}
    with Publisher() as publisher, Publisher() as newer_publisher:
        publisher.publish(weights)
        with pytest.raises(weightcast.SchemaChangeError, match="missing: scale"):
            publisher.publish({"weight": weights["weight"]})
        with pytest.raises(weightcast.SchemaChangeError, match=r"unexpected: base_layer\.weight"):
            newer_publisher.publish_async(renamed).result()
        assert publisher.publish(make_weights(2)).version == 2
        assert newer_publisher.publish(renamed, allow_schema_change=True).version == 3


def test_tied_name_may_be_added_but_not_dropped(cluster):
    embedding = pytest.importorskip("torch").ones(4, 2)
    with Publisher() as publisher:
        publisher.publish({"embedding": embedding})
        assert publisher.publish({"embedding": embedding, "head": embedding}).version == 2
        with pytest.raises(weightcast.SchemaChangeError, match="missing: head"):
            publisher.publish({"embedding": embedding})


def test_restarted_learner_takes_over_from_the_old_one(cluster):
    """Scenario B7."""
    with Publisher() as old_learner, Publisher() as new_learner:
        old = [old_learner.publish(make_weights(step), {"step": step}) for step in range(1, 11)]
        assert new_learner.publish(make_weights(-8), {"step": 8}).version == 11
        for _ in range(2):
            with pytest.raises(weightcast.PublisherFencedError):
                old_learner.publish(make_weights(11))
        assert new_learner.publish(make_weights(-9), {"step": 9}).version == 12
    versions = list_versions(cluster)
    assert [entry["metadata"]["step"] for entry in versions] == [*range(1, 11), 8, 9]
    assert versions[7]["digest"] == old[7].digest


def test_retry_publishes_once_and_refuses_other_content(cluster):
    with Publisher() as publisher, Publisher() as restarted_publisher:
        first = publisher.publish(make_weights(1), request_id="step-1")
        publisher.publish(make_weights(2))
        assert publisher.publish(make_weights(1), request_id="step-1") == first
        assert restarted_publisher.publish(make_weights(1), request_id="step-1") == first
        with pytest.raises(weightcast.RequestConflictError, match="version 1"):
            restarted_publisher.publish(make_weights(3), request_id="step-1")
        assert restarted_publisher.publish(make_weights(3)).version == 3


@pytest.mark.parametrize("is_retried", [False, True])
@pytest.mark.parametrize("is_committed", [False, True])
def test_unknown_outcome_never_leaves_a_wrong_base(
    fetch_version, monkeypatch, is_committed, is_retried
):
    append_entry = LogClient.append

    async def lose_outcome(self, **arguments):
        if is_committed:
            await append_entry(self, **arguments)
        raise weightcast.PublishOutcomeUnknownError("the reply was lost")

    steps = [generate_bf16_words(1_000_000)]
    steps += [perturb_words(steps[0], 0.01, seed) for seed in (1, 2)]
    with Publisher() as publisher:
        publisher.publish({"w": steps[0]})
        with monkeypatch.context() as patch, pytest.raises(weightcast.PublishOutcomeUnknownError):
            patch.setattr(LogClient, "append", lose_outcome)
            publisher.publish({"w": steps[1]}, request_id="lost")
        if is_retried:
            assert publisher.publish({"w": steps[1]}, request_id="lost").version == 2
        initial_bytes = publisher.encoded_bytes
        last = publisher.publish({"w": steps[2]})
        assert publisher.encoded_bytes - initial_bytes < 0.05 * steps[2].nbytes
    assert last.version == 2 + (is_committed or is_retried)
    assert_equal_weights(fetch_version(last.version), {"w": steps[2]})


def test_publish_needs_a_majority_and_recovers_after_an_outage(cluster, fetch_version):
    with Publisher() as publisher:
        publisher.publish(make_weights(1))
        cluster.origins[0].kill()
        assert publisher.publish(make_weights(2)).version == 2
        cluster.origins[1].pause()
        with pytest.raises(weightcast.WeightcastError, match=cluster.origins[1].address):
            publisher.publish(make_weights(3), timeout_seconds=1)
        future = publisher.publish_async(make_weights(4))
        cluster.origins[1].resume()
        assert future.result().version == 3
    assert_equal_weights(fetch_version(3), make_weights(4))


def test_wrong_token_is_named(cluster):
    with (
        Publisher(publish_token="not the publish token") as publisher,
        pytest.raises(weightcast.AuthenticationError, match=r"(?i)publish.token"),
    ):
        publisher.publish(make_weights(1))


def test_unreachable_origin_is_named():
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused_socket.getsockname()[1]}"
        with Publisher(address, publish_token="x" * 16) as publisher:
            with pytest.raises(weightcast.WeightcastError, match=f"{address}.*refused"):
                publisher.publish(make_weights(1), timeout_seconds=1)
            with pytest.raises(weightcast.ConfigurationError, match="timeout_seconds=-1"):
                publisher.publish(make_weights(1), timeout_seconds=-1)
    with pytest.raises(weightcast.ConfigurationError, match="closed"):
        publisher.publish(make_weights(1))


def test_works_inside_a_running_event_loop_and_frees_its_descriptors(cluster):
    async def publish_versions():
        with Publisher() as publisher:
            publisher.publish(iter(make_weights(1).items()))
            return await asyncio.wrap_future(publisher.publish_async(make_weights(2)))

    asyncio.run(publish_versions())
    descriptor_count = len(os.listdir("/proc/self/fd"))
    assert [asyncio.run(publish_versions()).version for _ in range(3)] == [4, 6, 8]
    assert Publisher().publish(make_weights(3)).version == 9  # Never closed.
    wait_until(lambda: len(os.listdir("/proc/self/fd")) <= descriptor_count, timeout_seconds=10)


def test_interrupt_during_a_stalled_upload_publishes_nothing(cluster, monkeypatch, send_interrupt):
    def reserve_nothing(self, length, timeout_seconds):
        if next(call_counter) == 50:
            send_interrupt()
        time.sleep(0.001)
        return False

    call_counter = itertools.count()
    with Publisher() as publisher:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(UploadBuffer, "reserve", reserve_nothing)
            publisher.publish({"w": numpy.zeros(1 << 22)})
        assert publisher.publish(make_weights(2)).version == 1


GENERATOR_SCRIPT = """
import re, numpy, weightcast

def get_peak_mib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) // 1024

def generate_tensors(step):
    for index in range(64):
        tensor = numpy.full(2 << 20, index, numpy.int32)
        tensor[::1000] = step
        yield f"layer{index}", tensor

with weightcast.Publisher() as publisher:
    initial_mib = get_peak_mib()
    for step in range(2):
        publisher.publish(generate_tensors(step))
    print(get_peak_mib() - initial_mib)
"""


def test_generator_of_512_mib_needs_a_few_buffers(cluster):
    """Scenario B15."""
    command = [sys.executable, "-c", GENERATOR_SCRIPT]
    growth_mib = int(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert growth_mib < 128
    assert len(list_versions(cluster)) == 2


@pytest.mark.parametrize("wrap", [dict, iter])
def test_many_tensors_may_change_once_async_publish_returns(fetch_version, wrap):
    steps = [generate_bf16_words(3_000_000)]
    steps += [perturb_words(steps[0], 0.01, seed) for seed in (1, 2)]

    def split_words(words):
        return {f"w{index}": part for index, part in enumerate(numpy.array_split(words, 700))}

    words = steps[0].copy()
    tensors = split_words(words)
    with Publisher() as publisher:
        for expected_words in steps:
            words[:] = expected_words
            publisher.publish_async(wrap(tensors.items()))
            words[:] = 0
    for version, expected_words in enumerate(steps, 1):
        assert_equal_weights(fetch_version(version), split_words(expected_words))
