"""A worker's memory limit covers the requests of its links, and its engine's copies of prompts."""

import asyncio
import tracemalloc
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import install_version, open_host, wait_for_serving_version
from weightcast.api import memory_budget
from weightcast.api.memory_estimates import estimate_attempt_bytes
from weightcast.config import MIB, ClusterConfig
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.engines.interface import Engine, GenerationRequest, Model
from weightcast.errors import ConnectionFailedError
from weightcast.transport.websocket import LinkChannel, dial_link
from weightcast.worker import gateway_protocol as link
from weightcast.worker import link_server
from weightcast.worker.executor import Executor
from weightcast.worker.process import serve_worker

CONFIG = ClusterConfig((), fleet_token="f" * 16, api_key="a" * 16)
LIMIT_BYTES = 32 * MIB
PROMPT = [100_000] * 24_000  # An attempt needs 4.9% of the limit.


class ScriptedEngine(Engine, Model):
    """The test produces each request's output."""

    def __init__(self):
        self.parameters, self.sinks = {"engine": "scripted"}, []

    def open_model(self, pin):
        return self

    def start(self, request, sink):
        self.sinks.append(sink)
        return lambda: self.sinks.remove(sink)


@pytest.fixture
async def worker(tmp_path, monkeypatch):
    budgets, create_budget = [], memory_budget.MemoryBudget.__init__

    def record_budget(budget):
        create_budget(budget, LIMIT_BYTES)
        budgets.append(budget)

    monkeypatch.setattr(memory_budget.MemoryBudget, "__init__", record_budget)
    network, engine, stop = LoopbackNetwork(), ScriptedEngine(), asyncio.Event()
    address = network.allocate_address(network.local_host)
    async with open_host(tmp_path) as host, aiohttp.ClientSession() as session:
        await install_version(host, 1)
        executor = Executor(tmp_path, engine, address)
        task = asyncio.create_task(serve_worker(CONFIG, address, [executor], 0, stop))
        await wait_for_serving_version(executor, 1)
        (budget,) = budgets
        async with dial_link(session, CONFIG, address, link.LINK_PATH) as channel:
            url = f"http://{address}/v1/completions"
            yield SimpleNamespace(
                sinks=engine.sinks, budget=budget, channel=channel, session=session, url=url
            )
        await wait_until_async(lambda: not budget._accounts)
        assert budget.add_bytes(0) == 0
        stop.set()
        await task


async def receive_messages(channel):
    async with asyncio.timeout(50):
        messages = await channel.receive_messages(link.worker_frame_decoder)
    return [message for message in messages if not isinstance(message, link.Load)]


async def start_attempts(channel, attempt_ids, request):
    """Return the answer to each."""
    await channel.send_messages([link.Start(index, request, True, 0.0) for index in attempt_ids])
    answers = []
    while len(answers) < len(attempt_ids):
        answers += await receive_messages(channel)
    return answers


def list_codes(answers):
    return [getattr(answer, "code", "admitted") for answer in answers]


async def test_attempts_beyond_the_limit_are_refused_and_new_ones_first(worker):
    answers = await start_attempts(worker.channel, range(20), GenerationRequest(PROMPT, 9))
    assert list_codes(answers) == ["admitted"] * 15 + ["overloaded"] * 5
    pinned = GenerationRequest(PROMPT, 9, version=1, digest=answers[0].digest)
    answers = await start_attempts(worker.channel, range(20, 25), pinned)
    assert list_codes(answers) == ["admitted"] * 3 + ["overloaded"] * 2
    await worker.channel.send_messages([link.Cancel(0)])
    assert list_codes(await start_attempts(worker.channel, [25], pinned)) == ["admitted"]


async def test_attempt_that_never_fits_is_invalid(worker):
    (answer,) = await start_attempts(worker.channel, [0], GenerationRequest(PROMPT * 20, 9))
    assert (answer.code, answer.is_invalid) == ("request_too_large", True)


async def test_largest_output_behind_a_blocked_link_is_aborted_alone(worker, monkeypatch):
    await start_attempts(worker.channel, [0, 1], GenerationRequest("a", 1000))
    is_blocked, can_send, send = asyncio.Event(), asyncio.Event(), LinkChannel.send_messages

    async def send_later(channel, messages):
        is_blocked.set()
        await can_send.wait()
        await send(channel, messages)

    monkeypatch.setattr(LinkChannel, "send_messages", send_later)
    small, large = worker.sinks
    large.add_tokens([0], "x" * MIB, None)
    await is_blocked.wait()
    assert worker.budget.add_bytes(0) > MIB
    small.add_tokens([7], "x", None)
    for index in range(1, 100):
        large.add_tokens([index], "x" * MIB, None)
        assert worker.budget.add_bytes(0) <= LIMIT_BYTES
    large.finish("length", 1)
    small.finish("length", 1)
    can_send.set()
    messages = []
    while len(messages) < 3:
        messages += await receive_messages(worker.channel)
    first, failure, last = messages
    assert (first.attempt_id, first.token_ids, failure.attempt_id) == (1, [0], 1)
    assert (failure.code, failure.is_invalid) == ("memory_limit_exceeded", False)
    assert (last.attempt_id, last.token_ids, last.finish_reason) == (0, [7], "length")
    await wait_until_async(lambda: worker.budget.add_bytes(0) == 0 and not worker.sinks)


async def test_blocked_link_is_closed_only_when_memory_is_low(worker, monkeypatch):
    await start_attempts(worker.channel, [0, 1], GenerationRequest("a", 1000))
    is_checked, check = asyncio.Event(), link_server._LinkSession._check_blocked_send

    def record_check(session):
        check(session)
        is_checked.set()

    monkeypatch.setattr(link_server._LinkSession, "_check_blocked_send", record_check)
    monkeypatch.setattr(link_server, "BLOCKED_SEND_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(LinkChannel, "send_messages", lambda *_: asyncio.Event().wait())
    finished, running = worker.sinks
    running.add_tokens([0], "x" * MIB, None)
    for _ in range(2):  # The first check has not closed the link.
        await asyncio.wait_for(is_checked.wait(), 50)
        is_checked.clear()
    finished.add_tokens([0], "x" * (LIMIT_BYTES * 3 // 4), None)
    finished.finish("length", 1)
    with pytest.raises(ConnectionFailedError):
        await receive_messages(worker.channel)
    assert worker.budget.add_bytes(0) == 0
    assert running not in worker.sinks


async def test_direct_group_counts_the_engines_copy_of_each_prompt(worker):
    async with worker.session.post(
        worker.url,
        json={"prompt": PROMPT, "n": 64},
        headers={"Authorization": f"Bearer {CONFIG.api_key}"},
        timeout=aiohttp.ClientTimeout(50),
    ) as response:
        assert (await response.json())["error"]["code"] == "request_too_large"
    assert not worker.sinks


@pytest.mark.parametrize(
    "fields",
    [
        {"prompt": PROMPT},
        {"prompt": "a" * 100_000 + "\U0001f600"},
        {"token_ids": PROMPT},
        {"parameters": {"messages": [{"role": "user", "content": "ab"}] * 5000}},
    ],
    ids=["token_ids", "wide_text", "resumed", "messages"],
)
def test_estimate_covers_a_decoded_request(fields):
    request = GenerationRequest(**{"prompt": "a", "max_tokens": 1} | fields)
    frame = msgspec.msgpack.encode([link.Start(0, request, False, 0.0)])
    tracemalloc.start()
    try:
        (message,) = link.gateway_frame_decoder.decode(frame)
        assert tracemalloc.get_traced_memory()[0] <= estimate_attempt_bytes(message.request)
    finally:
        tracemalloc.stop()
