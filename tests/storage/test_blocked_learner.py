"""`publish_async` returns while the storage accepts nothing, and `publish` keeps its timeout."""

import subprocess
import sys
import threading

import numpy
import pytest

from tests.support.weights import generate_bf16_words, perturb_words
from weightcast import OperationTimeoutError
from weightcast.publisher import object_storage, segment_writer


@pytest.mark.parametrize(
    ("changed_fraction", "has_full_copy_in_progress"), [(0.01, False), (1, False), (0.01, True)]
)
def test_call_does_not_wait_for_the_storage(
    start_archive, proxy, monkeypatch, changed_fraction, has_full_copy_in_progress
):
    def stall_request(request, forward):
        timely_returns.append(has_returned.wait(30))
        return forward()

    archive, has_returned, timely_returns = start_archive(), threading.Event(), []
    archive.publish_dense()
    archive.publish_sparse()
    monkeypatch.setattr(segment_writer, "DENSE_SEGMENT_SIZE", 1)
    proxy.fault, session = stall_request, archive.publisher._session
    if has_full_copy_in_progress:
        session._storage.start_full_copy(session._bases.base)
    words = perturb_words(archive.weights[2]["w"], changed_fraction)
    archive.weights[3] = {"w": words.copy()}

    future = archive.publisher.publish_async({"w": words})
    words[:] = 0
    has_returned.set()

    assert future.result().version == 3
    assert set(timely_returns) == {True}
    archive.assert_fetchable()


def test_publish_ends_by_its_timeout_while_a_full_copy_is_stalled(start_archive, monkeypatch):
    def stall_full_copy(*arguments):
        timely_returns.append(has_returned.wait(60))

    archive, has_returned, timely_returns = start_archive(), threading.Event(), []
    archive.weights[1] = {"w": generate_bf16_words(1 << 20)}
    archive.publisher.publish(iter(archive.weights[1].items()))
    monkeypatch.setattr(object_storage, "write_own_files", stall_full_copy)
    publisher, words = archive.publisher, perturb_words(archive.weights[1]["w"], 0.01)
    publisher._session._storage.start_full_copy(publisher._session._bases.base)
    archive.weights[2] = {"w": words}

    assert publisher.publish(iter([("w", words)]), timeout_seconds=10).version == 2
    with pytest.raises(OperationTimeoutError):
        publisher.publish(iter([("w", words)]), timeout_seconds=3)
    has_returned.set()

    archive.publish_sparse()
    assert timely_returns == [True]
    archive.assert_fetchable()


EXITING_PROGRAM = """
import asyncio, threading, numpy, weightcast
from weightcast.publisher.log_writer import LogWriter

async def prepare_at_exit(*arguments):
    while not threading._SHUTTING_DOWN:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.2)
    return await prepare(*arguments)

prepare, LogWriter.prepare = LogWriter.prepare, prepare_at_exit
weightcast.Publisher().publish_async({"w": numpy.ones(9)})
"""


def test_publish_in_progress_completes_at_interpreter_exit(start_archive):
    archive = start_archive()
    archive.publish({"w": numpy.zeros(9)})  # Reading it takes a thread pool.
    subprocess.run([sys.executable, "-c", EXITING_PROGRAM], check=True, timeout=120)
    assert archive.fetch(2).exists()
