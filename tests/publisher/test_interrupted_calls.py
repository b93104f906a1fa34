"""A signal handler, such as that of Ctrl-C, can raise at the start or the end of any call."""

import asyncio
import contextlib
import logging
import signal
import sys
import threading

import numpy
import pytest
import safetensors.numpy

from tests.support.weights import generate_bf16_words
from weightcast import Publisher, find_versions
from weightcast.publisher.log_writer import LogWriter


def interrupt_call(function, call_index):
    """Raise at the given distinct point on this thread. Return False if it had fewer."""
    points = set()

    def trace_call(frame, event, argument):
        if event in ("call", "c_return"):
            points.add((frame.f_code, frame.f_lasti, frame.f_back.f_code, frame.f_back.f_lasti))
            if len(points) > call_index:
                raise KeyboardInterrupt

    with contextlib.suppress(KeyboardInterrupt):
        try:
            sys.setprofile(trace_call)
            function()
        finally:
            sys.setprofile(None)
    return len(points) > call_index


@pytest.mark.parametrize("method_name", ["publish", "publish_async"])
def test_publisher_is_usable_after_an_interrupt_at_each_call(cluster, fetch_version, method_name):
    def publish_words(name=method_name):
        words[::100] += 1
        return getattr(publisher, name)({"w": words}, timeout_seconds=30)

    words = generate_bf16_words(1 << 17)
    publisher = Publisher()  # After a leak of its lock, closing it would hang.
    publish_words("publish")
    call_index = 0
    while interrupt_call(publish_words, call_index):
        version = publish_words("publish").version
        call_index += 1
    publisher.close()
    assert call_index > 20
    actual = safetensors.numpy.load_file(fetch_version(version + 1) / "model.safetensors")
    assert numpy.array_equal(actual["w"], words)


def test_interrupt_ends_a_publish_that_waits_for_the_log(cluster, monkeypatch, send_interrupt):
    async def interrupt_and_wait(*arguments):
        send_interrupt()
        await asyncio.Event().wait()

    with Publisher() as publisher:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(LogWriter, "commit", interrupt_and_wait)
            publisher.publish({"w": numpy.ones(9)})
        assert publisher.publish({"w": numpy.zeros(9)}).version == 1


@pytest.mark.parametrize("interrupted_call", ["logging", "future"])
def test_close_returns_in_a_handler_whose_thread_holds_a_lock_of_the_publish(
    cluster, monkeypatch, interrupted_call
):
    class ClosingHandler(logging.Handler):
        def emit(self, record):
            if record.msg == "learner":
                close_publisher()

    def close_publisher():
        has_lock.set()
        publisher.close()

    async def log_and_commit(*arguments):
        assert has_lock.wait(60)
        logger.warning("publisher")
        return await commit(*arguments)

    logger, has_lock, commit = logging.Logger("test"), threading.Event(), LogWriter.commit
    logger.addHandler(ClosingHandler())
    monkeypatch.setattr(LogWriter, "commit", log_and_commit)
    publisher = Publisher()
    future = publisher.publish_async({"w": numpy.ones(9)})
    if interrupted_call == "logging":
        logger.warning("learner")
    else:
        with future._condition:  # As in `future.done()`.
            close_publisher()
    assert future.result(60).version == 1
    publisher.close()
    assert len(find_versions()) == 1


def test_handler_publishes_while_the_interrupted_call_holds_the_lock_of_the_log(cluster, caplog):
    def publish_weights(*_):
        versions.append(publisher.publish({"w": numpy.ones(9)}).version)

    versions, previous_handler = [], signal.signal(signal.SIGUSR1, publish_weights)
    caplog.set_level(logging.DEBUG, "weightcast.publisher.session")
    with Publisher() as publisher, caplog.handler.lock:
        signal.raise_signal(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, previous_handler)
    assert versions == [1]
    assert "published: version=1" in caplog.text
