"""No failure of a publish passes unseen, and none leaves the Publisher waiting."""

import asyncio
import itertools
import subprocess
import sys
import threading

import numpy
import pytest
import torch

import weightcast
from weightcast import InvalidMetadataError, Publisher
from weightcast.publisher.upload_buffer import UploadBuffer

WEIGHTS = {"w": numpy.ones(1000)}
RENAMED_WEIGHTS = {"renamed": numpy.ones(1000)}


def test_error_that_nobody_retrieves_is_logged_and_raised_once(cluster, caplog):
    expected_error = pytest.raises(weightcast.SchemaChangeError, match=r"earlier.*'step': 4")
    with expected_error, Publisher() as publisher:
        publisher.publish(WEIGHTS)
        publisher.publish_async(RENAMED_WEIGHTS, {"step": 2})
        with pytest.raises(weightcast.SchemaChangeError, match=r"earlier.*'step': 2"):
            publisher.publish_async(WEIGHTS)
        assert "'step': 2" in caplog.text
        assert publisher.publish(WEIGHTS).version == 2
        publisher.publish_async(RENAMED_WEIGHTS, {"step": 4})


def test_retrieved_error_is_not_raised_again(cluster):
    async def await_publish():
        with pytest.raises(weightcast.SchemaChangeError):
            await asyncio.wrap_future(publisher.publish_async(RENAMED_WEIGHTS))

    def publish_after_error(future):
        future.exception()
        publisher.publish(WEIGHTS)

    with Publisher() as publisher:
        publisher.publish(WEIGHTS)
        asyncio.run(await_publish())
        publisher.publish_async(RENAMED_WEIGHTS).add_done_callback(publish_after_error)
        assert publisher.publish(WEIGHTS).version == 3


UNCLOSED_SCRIPT = """
import logging, numpy, weightcast
logging.disable()
publisher = weightcast.Publisher()
publisher.publish({"w": numpy.ones(4)})
publisher.publish_async({"renamed": numpy.ones(4)})
"""


def test_error_is_printed_at_interpreter_exit(cluster):
    command = [sys.executable, "-c", UNCLOSED_SCRIPT]
    assert "SchemaChangeError" in subprocess.run(command, capture_output=True, text=True).stderr


def test_async_publish_succeeds_if_its_threads_cannot_start(cluster, monkeypatch):
    start_thread = threading.Thread.start

    def fail_on_calling_thread(thread):
        if thread.name == "weightcast-publish" or "preallocate" in thread.name:
            raise RuntimeError("can't start new thread")
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", fail_on_calling_thread)
    with Publisher() as publisher:
        assert [publisher.publish_async(WEIGHTS).result().version for _ in range(2)] == [1, 2]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_failed_sending_thread_is_replaced(cluster, monkeypatch):
    def fail_three_times(*arguments):
        if next(call_counter) < 3:
            raise MemoryError
        return read_payload(*arguments)

    call_counter, read_payload = itertools.count(), UploadBuffer.read_payload
    monkeypatch.setattr(UploadBuffer, "read_payload", fail_three_times)
    with Publisher() as publisher:
        assert publisher.publish(WEIGHTS).version == 1


def test_unreadable_tensor_in_metadata_is_invalid_metadata(cluster):
    with Publisher() as publisher, pytest.raises(InvalidMetadataError, match="tensor in metadata"):
        publisher.publish(WEIGHTS, {"loss": torch.ones(1, device="meta")})
