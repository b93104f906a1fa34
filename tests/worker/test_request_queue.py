"""Pinned requests on a worker that is at its capacity."""

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine
from weightcast.errors import RequestRefusedError
from weightcast.worker import request_queue


@pytest.fixture
async def start_request(tmp_path):
    def start(is_pinned, wait_seconds=0.0, **options):
        fields = {"version": 1, "digest": entry.digest} if is_pinned else {}
        request = GenerationRequest("prompt", 1 << 20, can_hand_off=True, **fields | options)
        return executor.start(request, sink := RecordingSink(), wait_seconds), sink

    async with open_host(tmp_path) as host:
        entry = await install_version(host, 1)
        async with run_executor(tmp_path, StandinEngine(0.005), capacity=1) as executor:
            await wait_for_serving_version(executor, 1)
            yield start


async def test_longest_wait_runs_first_and_no_request_overtakes_it(start_request, monkeypatch):
    monkeypatch.setattr(request_queue, "QUEUE_TIMEOUT_SECONDS", 3600)
    running, _ = start_request(False)
    queued = {seconds: start_request(True, seconds) for seconds in (100, 300, 200)}
    for wait_seconds in (300, 200, 100):
        running.cancel()
        for arguments in ((False,), (False, 900.0), (True,)):
            with pytest.raises(RequestRefusedError, match="at its limit"):
                start_request(*arguments)
        running, sink = queued.pop(wait_seconds)
        await wait_until_async(lambda sink=sink: sink.token_ids)
        assert not any(other.token_ids for _, other in queued.values())
    running.cancel()
    start_request(False)


async def test_queue_is_bounded_and_returns_a_request_to_its_gateway(start_request, monkeypatch):
    monkeypatch.setattr(request_queue, "MAX_QUEUED_COUNT", 1)
    start_request(False)
    _, sink = start_request(True, 1.0)
    with pytest.raises(RequestRefusedError, match="at its limit"):
        start_request(True, 1.0)
    assert (await sink.wait_for_outcome(), sink.token_ids) == ("overloaded", [])
    start_request(True, 1.0)


async def test_evaluation_is_not_queued_ahead_of_new_training_requests(start_request):
    running, _ = start_request(False)
    with pytest.raises(RequestRefusedError, match="at its limit"):
        start_request(True, 100.0, is_evaluation=True)
    running.cancel()
    start_request(False)
