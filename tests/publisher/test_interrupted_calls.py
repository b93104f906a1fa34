"""A signal handler, such as that of Ctrl-C, can raise at the start of any function."""

import contextlib
import itertools
import sys

import numpy
import pytest
import safetensors.numpy

from tests.support.weights import generate_bf16_words
from weightcast import Publisher
from weightcast.publisher import publisher as publisher_module


def interrupt_call(function, call_index):
    """Raise in the given one of the Publisher's own calls. Return False if it made fewer."""
    call_indexes = itertools.count()

    def trace_call(frame, event, argument):
        is_own_call = frame.f_back.f_code.co_filename == publisher_module.__file__
        if is_own_call and next(call_indexes) == call_index:
            raise KeyboardInterrupt

    previous_trace = sys.gettrace()
    with contextlib.suppress(KeyboardInterrupt):
        try:
            sys.settrace(trace_call)
            function()
        finally:
            sys.settrace(previous_trace)
    return next(call_indexes) > call_index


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
