"""`publish_async` overwrites its only copy before it knows the head, or that it can commit."""

import contextlib
import threading
import time

import numpy
import pytest
import safetensors.numpy

from tests.support.weights import generate_bf16_words, perturb_words
from weightcast import Publisher, RequestConflictError
from weightcast.config import MIB
from weightcast.publisher import base_proof, pipeline
from weightcast.publisher.log_writer import LogWriter
from weightcast.publisher.pipeline import Pipeline
from weightcast.publisher.upload_buffer import UploadBuffer

BASE_WORDS = generate_bf16_words(7 * MIB)
MAX_DELTA_SIZE = 0.03 * BASE_WORDS.nbytes


@pytest.fixture
def publisher(cluster, each_implementation):
    with Publisher() as publisher:
        publisher.publish({"w": BASE_WORDS}, request_id="first")
        yield publisher


@pytest.fixture
def publish_words(publisher, fetch_version):
    """Change the input once the call returns. Check the archive, and return the encoded size."""

    def publish(words, after_return=lambda: None):
        initial_bytes = publisher.encoded_bytes
        future = publisher.publish_async({"w": (tensor := words.copy())})
        tensor[:] = 0
        after_return()
        path = fetch_version(future.result().version) / "model.safetensors"
        assert numpy.array_equal(safetensors.numpy.load_file(path)["w"], words)
        return publisher.encoded_bytes - initial_bytes

    return publish


def test_call_returns_before_the_log_answers(publish_words, monkeypatch):
    async def prepare_after_return(*arguments):
        assert has_returned.wait(60)
        return await prepare(*arguments)

    has_returned, prepare = threading.Event(), LogWriter.prepare
    monkeypatch.setattr(LogWriter, "prepare", prepare_after_return)
    assert publish_words(perturb_words(BASE_WORDS, 0.01), has_returned.set) < MAX_DELTA_SIZE


@pytest.mark.parametrize("changed_fraction", [0.01, 1])
@pytest.mark.parametrize("fault", ["paused origins", "full backlog"])
def test_call_does_not_wait_for_the_upload(
    cluster, publish_words, monkeypatch, fault, changed_fraction
):
    with contextlib.ExitStack() as faults:
        if fault == "full backlog":
            patch = faults.enter_context(monkeypatch.context())
            patch.setattr(UploadBuffer, "reserve", lambda *_: time.sleep(0.01))
        else:
            for origin in cluster.origins:
                origin.pause()
                faults.callback(origin.resume)
        encoded_size = publish_words(perturb_words(BASE_WORDS, changed_fraction), faults.close)
    assert (encoded_size < MAX_DELTA_SIZE) == (changed_fraction < 1)


@pytest.mark.parametrize("each_implementation", ["kernels"], indirect=True)
def test_mostly_changed_words_are_copied_without_a_comparison(publish_words, monkeypatch):
    compared_windows = []
    compare_window = Pipeline._compare_window

    def record_window(instance, window):
        compared_windows.append(window)
        compare_window(instance, window)

    monkeypatch.setattr(Pipeline, "_compare_window", record_window)
    publish_words(perturb_words(BASE_WORDS, 0.7))
    assert compared_windows == []


def test_no_window_overtakes_one_that_waits_for_the_backlog(publish_words, monkeypatch):
    def refuse_first_thread(buffer, length, timeout_seconds):
        thread_ids.append(threading.get_ident())
        if thread_ids.count(thread_ids[0]) < 10 and threading.get_ident() == thread_ids[0]:
            time.sleep(0.01)  # Gives another thread the time to overtake.
            return False
        return reserve(buffer, length, timeout_seconds)

    thread_ids, reserve = [], UploadBuffer.reserve
    monkeypatch.setattr(UploadBuffer, "reserve", refuse_first_thread)
    monkeypatch.setattr(pipeline, "get_core_count", lambda: 32)
    publish_words(generate_bf16_words(7 * MIB, seed=5))
    assert thread_ids[:10] == thread_ids[:1] * 10


def test_each_compressed_chunk_is_offered_without_waiting_for_its_window(
    publish_words, monkeypatch
):
    def record_chunks(buffer, indexes, results, reserved_length):
        calls.append((len(indexes), reserved_length))
        add_chunks(buffer, indexes, results, reserved_length)

    calls, add_chunks = [], UploadBuffer.add_chunks
    monkeypatch.setattr(UploadBuffer, "add_chunks", record_chunks)
    monkeypatch.setattr(UploadBuffer, "is_limited_by_link", lambda _: True)
    assert publish_words(generate_bf16_words(7 * MIB, seed=5)) < 0.8 * BASE_WORDS.nbytes
    chunk_counts, reserved_lengths = zip(*calls, strict=True)
    assert set(chunk_counts) == {1}
    assert BASE_WORDS.nbytes < sum(reserved_lengths) < BASE_WORDS.nbytes + 1000  # With the header.


def test_dense_update_keeps_its_deltas_and_its_compression(publisher, publish_words, monkeypatch):
    words = perturb_words(BASE_WORDS, 0.01)
    words[: 4 * MIB] = generate_bf16_words(4 * MIB, seed=5)
    assert publish_words(words) < 8.5 * MIB
    monkeypatch.setattr(UploadBuffer, "is_limited_by_link", lambda _: True)
    words = generate_bf16_words(7 * MIB, seed=6)
    assert publish_words(words) < 0.8 * words.nbytes
    words = generate_bf16_words(7 * MIB, seed=7)
    assert publish_words(words) < 0.8 * words.nbytes
    assert publisher._snapshots.memory_pool.max_free_versions == 0
    assert publish_words(words + 1) < MAX_DELTA_SIZE  # Dense deltas take a second copy.


@pytest.mark.parametrize("is_async", [False, True])
def test_one_window_holds_staged_frozen_and_replaced_chunks(
    publisher, fetch_version, monkeypatch, caplog, is_async
):
    monkeypatch.setattr(pipeline, "MIN_WINDOW_SIZE", 32 * MIB)
    word_counts = [3 * MIB, 3 * MIB + 1, 100, 5 * MIB, 3 * MIB, 77, 3 * MIB]
    model = {f"w{i}": generate_bf16_words(count, seed=i) for i, count in enumerate(word_counts)}
    publisher.publish(model, allow_schema_change=True)
    for seed in (10, 11):
        model |= {name: perturb_words(model[name], 0.01) for name in ("w0", "w2", "w4", "w6")}
        model["w1"] = generate_bf16_words(word_counts[1], seed=seed)
        initial_bytes = publisher.encoded_bytes
        published = (
            publisher.publish_async(model).result() if is_async else publisher.publish(model)
        )
        actual = safetensors.numpy.load_file(fetch_version(published.version) / "model.safetensors")
        assert all(numpy.array_equal(actual[name], words) for name, words in model.items())
        assert publisher.encoded_bytes - initial_bytes < 1.2 * model["w1"].nbytes
    assert "sending chunks raw" not in caplog.text


def test_deltas_are_dropped_if_the_base_is_not_proved(publish_words, monkeypatch):
    async def fail_proof(*arguments):
        return False

    with monkeypatch.context() as patch:
        patch.setattr(base_proof.BaseProof, "finish_proof", fail_proof)
        words = perturb_words(BASE_WORDS, 0.01)
        assert publish_words(words) > 0.6 * words.nbytes
    assert publish_words(perturb_words(words, 0.01)) < MAX_DELTA_SIZE


def test_retry_leaves_the_base_usable(publisher, publish_words):
    assert publisher.publish_async({"w": BASE_WORDS}, request_id="first").result().version == 1
    future = publisher.publish_async({"w": perturb_words(BASE_WORDS, 0.02)}, request_id="first")
    assert isinstance(future.exception(), RequestConflictError)
    assert publish_words(perturb_words(BASE_WORDS, 0.01)) < MAX_DELTA_SIZE


def test_interrupted_call_publishes_nothing_and_reports_once(publisher, publish_words, monkeypatch):
    def interrupt_last_window(comparison, window):
        if window.offset == 12 * MIB:
            raise KeyboardInterrupt
        compare_window(comparison, window)

    compare_window = Pipeline._compare_window
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Pipeline, "_compare_window", interrupt_last_window)
        publisher.publish_async({"w": perturb_words(BASE_WORDS, 0.02)})
    assert publish_words(perturb_words(BASE_WORDS, 0.01)) < MAX_DELTA_SIZE
    assert publisher.publish({"w": BASE_WORDS}).version == 3


@pytest.mark.parametrize(("core_count", "changed_fraction"), [(32, 0.01), (2, 0.05)])
def test_first_windows_are_sent_while_the_last_is_compared(
    publish_words, monkeypatch, core_count, changed_fraction
):
    """It needs a spare core, or many changes."""

    def record_sending(*arguments):
        has_sent.set()
        return read_payload(*arguments)

    def compare_last_window_after_sending(pipeline, window):
        assert window.offset < 12 * MIB or has_sent.wait(60)
        compare_window(pipeline, window)

    has_sent = threading.Event()
    read_payload, compare_window = UploadBuffer.read_payload, Pipeline._compare_window
    monkeypatch.setattr(UploadBuffer, "read_payload", record_sending)
    monkeypatch.setattr(Pipeline, "_compare_window", compare_last_window_after_sending)
    monkeypatch.setattr(pipeline, "get_core_count", lambda: core_count)
    encoded_size = publish_words(perturb_words(BASE_WORDS, changed_fraction))
    assert encoded_size < 3 * changed_fraction * BASE_WORDS.nbytes


@pytest.mark.parametrize("each_implementation", ["kernels"], indirect=True)
def test_comparison_of_few_changes_has_every_core(publisher, publish_words, monkeypatch):
    def record_comparison(comparison, window):
        compare_window(comparison, window)
        time.sleep(0.02)  # Gives a sender the time to start too early.
        steps.append("compare")

    def record_sending(*arguments, **options):
        steps.append("send")
        send_window(*arguments, **options)

    steps, compare_window, send_window = [], Pipeline._compare_window, Pipeline._send_window
    monkeypatch.setattr(Pipeline, "_compare_window", record_comparison)
    monkeypatch.setattr(Pipeline, "_send_window", record_sending)
    monkeypatch.setattr(pipeline, "get_core_count", lambda: 2)
    monkeypatch.setattr(publisher._session, "_was_limited_by_link", False)
    assert publish_words(perturb_words(BASE_WORDS, 0.01)) < MAX_DELTA_SIZE
    assert steps == ["compare"] * 4 + ["send"] * 4
