"""Open bugs of the transformers engine. Each test asserts the correct behavior."""

import asyncio
import threading

import pytest

from tests.engines.test_transformers_engine import (  # noqa: F401
    SAMPLING,
    executor,
    host,
    model_directories,
    start_request,
)
from tests.support.cluster import wait_until_async
from tests.support.host import install_version
from tests.support.tiny_model import read_files
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.transformers_loader import ModelLoader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="loads share the inference thread")
async def test_transformers_generates_during_a_load(executor, host, model_directories, monkeypatch):  # noqa: F811
    has_started, may_finish = threading.Event(), threading.Event()
    load_model = ModelLoader.load_model

    def load_slowly(*arguments):
        has_started.set()
        may_finish.wait(60)
        return load_model(*arguments)

    monkeypatch.setattr(ModelLoader, "load_model", load_slowly)
    await install_version(host, 2, read_files(model_directories[2]))
    await wait_until_async(has_started.is_set)
    try:
        sink = start_request(executor, GenerationRequest("hello", 1, parameters=SAMPLING))
        await asyncio.sleep(2)
        assert sink.token_ids
    finally:
        may_finish.set()
