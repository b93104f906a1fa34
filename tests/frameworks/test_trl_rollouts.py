"""Custom rollouts in the adapter's loop, against a scripted gateway."""

import asyncio
import contextlib
import dataclasses
import itertools
import queue
from contextvars import Context
from types import SimpleNamespace
from unittest import mock

import aiohttp
import numpy
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from datasets import Dataset
from trl import AsyncGRPOConfig
from trl.trainer.async_grpo_trainer import AsyncRolloutLoop, Rollout, TurnRecord

from weightcast import ConfigurationError, RequestAbortedError
from weightcast.frameworks import trl_rollouts

GROUP_SIZE = 2
ABORTED_PROMPT, INVALID_PROMPT, REFUSED_PROMPT, ONCE_REFUSED_PROMPT = [410], [400], [503], [502]
SAMPLES = ["sample"]


class ScriptedGateway:
    """A prompt of one token above 399 is the response's status. Each session has other logprobs."""

    def __init__(self):
        self.session_status = 200
        self._session_numbers, self._refused_prompts = itertools.count(1), []

    async def handle_request(self, request):
        body, status = {}, 200
        if request.path == "/v1/sessions":
            session_id, status = str(next(self._session_numbers)), self.session_status
            body = {"session_id": session_id, "weight_version": 1, "weight_digest": ""}
        elif request.method == "POST":
            prompt = (await request.json())["prompt"]
            if prompt[0] >= 400 and prompt not in self._refused_prompts:
                status = prompt[0]
                self._refused_prompts += [prompt] * (prompt == ONCE_REFUSED_PROMPT)
            logprobs = [-0.1 * int(request.headers["X-Weightcast-Session"]), 0.0]
            body = {"choices": [{"token_ids": [5, 6], "logprobs": {"token_logprobs": logprobs}}]}
        error = {"error": {"code": "version_revoked", "message": "revoked"}}
        return web.json_response(body if status == 200 else error, status=status)


class ScriptedLoop(trl_rollouts.WeightcastRolloutLoop):
    async def generate_one(self, prompt, tools, group_id=0):
        """`prompt` is the coroutine function that returns the turns."""
        return Rollout([], [], await prompt(), reward=0.0)

    async def _read_metadata(self, version, digest):
        return {"run_id": "run", "model_version": 0}

    async def run_group(self, group_id, create_turns):
        for _ in range(GROUP_SIZE):
            await asyncio.create_task(
                self._generate_and_score_environment(create_turns, [], group_id, None)
            )
        return await self._score_group(SimpleNamespace(group_id=group_id))


async def retry_once(self, coro_factory, label, max_attempts=1):
    """Only TRL's outer level repeats a request, and only once."""
    if label.startswith("vllm"):
        with contextlib.suppress(aiohttp.ClientError):
            return await coro_factory()
    return await coro_factory()


@pytest.fixture
def gateway():
    return ScriptedGateway()


@pytest.fixture
async def loop(gateway, tmp_path, monkeypatch):
    monkeypatch.setattr(trl_rollouts, "load_config", lambda: SimpleNamespace(api_key="", tls=None))
    monkeypatch.setattr(AsyncRolloutLoop, "_score_group", mock.AsyncMock(return_value=SAMPLES))
    monkeypatch.setattr(AsyncRolloutLoop, "_retry", retry_once)
    async with RawTestServer(gateway.handle_request) as server, aiohttp.ClientSession() as session:
        config = AsyncGRPOConfig(
            str(tmp_path),
            num_generations=GROUP_SIZE,
            max_concurrent_rollouts=8,
            bf16=False,
            score_centering=False,
            report_to="none",
            vllm_server_base_url=f"http://127.0.0.1:{server.port}",
        )
        unused_names = "rollout_buffer", "token_allowance", "heartbeat_value", "failed_event"
        loop = ScriptedLoop(
            run_id="run",
            audit_path=None,
            config=config,
            model_name="model",
            dataset=Dataset.from_dict({"prompt": []}),
            reward_funcs=[],
            processing_class=SimpleNamespace(response_template={}),
            eos_token_ids=[0],
            model_version_value=SimpleNamespace(value=0),
            exception_info_queue=None,
            metrics_queue=queue.Queue(),
            **dict.fromkeys(unused_names),
        )
        loop.session = session
        with contextlib.closing(loop._loop):
            yield loop


@pytest.mark.parametrize(
    ("prompt", "expected_samples"),
    [
        (ABORTED_PROMPT, []),
        (REFUSED_PROMPT, []),
        (ONCE_REFUSED_PROMPT, SAMPLES),
        (INVALID_PROMPT, SAMPLES),
    ],
)
async def test_fleet_error_that_a_rollout_catches_drops_its_group(loop, prompt, expected_samples):
    async def catch_error():
        turns = [await loop.generate_one_turn([1])]
        with contextlib.suppress(Exception):
            turns.append(await loop.generate_one_turn(prompt))
        return turns

    assert await loop.run_group(0, catch_error) == expected_samples
    aborted_count = loop._metrics_queue.get_nowait()["weightcast/aborted_group_count"]
    assert aborted_count == (not expected_samples)


async def test_wrapped_abort_drops_its_group_and_another_error_fails_the_run(loop):
    async def run_in_task_group(prompt):
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(loop.generate_one_turn(prompt))
        return [task.result()]

    assert await loop.run_group(0, lambda: run_in_task_group(ABORTED_PROMPT)) == []
    assert await loop.run_group(1, lambda: run_in_task_group([1])) == SAMPLES
    with pytest.raises(ExceptionGroup):
        await loop.run_group(2, lambda: run_in_task_group(INVALID_PROMPT))


async def test_aborted_creation_of_a_session_drops_its_group(loop, gateway):
    gateway.session_status = 410
    assert await loop.run_group(0, mock.AsyncMock()) == []


@pytest.mark.parametrize("has_first_group_ended", [False, True])
async def test_task_that_groups_share_fails_the_run(loop, has_first_group_ended):
    futures, tasks = asyncio.Queue(), []

    async def serve_turns():
        while future := await futures.get():
            try:
                future.set_result([await loop.generate_one_turn([1])])
            except Exception:
                future.set_result([])

    async def request_turn():
        if not tasks:
            tasks.append(asyncio.create_task(serve_turns()))
        futures.put_nowait(future := asyncio.Future())
        return await future

    if has_first_group_ended:
        assert await loop.run_group(0, request_turn) == SAMPLES
    else:
        await asyncio.create_task(loop._generate_and_score_environment(request_turn, [], 0, None))
    with pytest.raises(ConfigurationError, match="could mix versions"):
        await loop.run_group(1, request_turn)
    futures.put_nowait(None)
    await tasks[0]


async def test_completion_without_a_session_fails_the_run_although_it_is_caught(loop):
    with contextlib.suppress(ConfigurationError):
        await loop.generate_one_turn([1])
    with pytest.raises(ConfigurationError, match="has no session"):
        await loop.run_group(0, mock.AsyncMock(return_value=[]))


async def test_rollout_may_truncate_convert_and_extend_its_turns(loop):
    async def edit_turn():
        turn = await loop.generate_one_turn([1])
        logprobs = numpy.array([turn.output_log_probs[0], -3.0], numpy.float32)
        edited = dataclasses.replace(
            turn, output_ids=[5, 9], output_log_probs=logprobs, output_mask=[1, 0]
        )
        return [edited, TurnRecord([1], [7], output_mask=[0])]

    assert await loop.run_group(0, edit_turn) == SAMPLES


@pytest.mark.parametrize("prompt", [ABORTED_PROMPT, REFUSED_PROMPT])
async def test_abort_that_a_shared_task_catches_drops_the_group_that_it_serves(loop, prompt):
    futures, tasks = asyncio.Queue(), []

    async def serve_turn():
        future = await futures.get()
        with contextlib.suppress(Exception):
            await loop.generate_one_turn(prompt)
        future.set_result([])

    async def start_shared_task():
        tasks.append(asyncio.create_task(serve_turn()))
        return []

    async def request_turn():
        if tasks[0].done():
            return []
        futures.put_nowait(future := asyncio.Future())
        return await future

    await asyncio.create_task(loop._generate_and_score_environment(start_shared_task, [], 0, None))
    assert await loop.run_group(1, request_turn) == []


@pytest.mark.parametrize(
    ("prompt", "has_task"), [(ABORTED_PROMPT, False), (ONCE_REFUSED_PROMPT, True)]
)
async def test_abort_in_a_rollouts_own_task_or_a_retry_drops_no_other_group(loop, prompt, has_task):
    async def sample_turn():
        turn = loop.generate_one_turn(prompt)
        return [await (asyncio.create_task(turn) if has_task else turn)]

    async def run_other_group():
        if not tasks:
            tasks.append(asyncio.create_task(loop.run_group(1, sample_turn), context=Context()))
        await tasks[0]
        return []

    tasks = []
    assert await loop.run_group(0, run_other_group) == SAMPLES
    assert tasks[0].result() == (SAMPLES if has_task else [])


@pytest.mark.parametrize("prompt", [ABORTED_PROMPT, REFUSED_PROMPT])
async def test_one_error_in_a_task_does_not_fail_the_run_however_many_groups_run(loop, prompt):
    async def catch_error_of_task():
        with contextlib.suppress(Exception):
            await asyncio.create_task(loop.generate_one_turn(prompt))
        return []

    async def run_one_rollout(group_id):
        create_turns = mock.AsyncMock(return_value=[])
        await asyncio.create_task(
            loop._generate_and_score_environment(create_turns, [], group_id, None)
        )

    group_ids = range(1, 30)  # Each waits for its last rollout.
    for group_id in group_ids:
        await run_one_rollout(group_id)
    assert await loop.run_group(0, catch_error_of_task) == []
    for group_id in group_ids:
        await run_one_rollout(group_id)
        assert await loop._score_group(SimpleNamespace(group_id=group_id)) == []
    with pytest.raises((RequestAbortedError, aiohttp.ClientError)):  # Groups keep failing.
        for group_id in range(30, 60):
            await loop.run_group(group_id, catch_error_of_task)


@pytest.mark.parametrize("prompt", [ABORTED_PROMPT, REFUSED_PROMPT])
async def test_abort_that_another_groups_rollout_catches_drops_the_group_that_it_serves(
    loop, prompt
):
    async def serve_turn():
        await is_requested.wait()
        with contextlib.suppress(Exception):
            await loop.generate_one_turn(prompt)
        is_served.set()
        return []

    async def request_turn():
        is_requested.set()
        await is_served.wait()
        return []

    is_requested, is_served = asyncio.Event(), asyncio.Event()
    results = await asyncio.gather(loop.run_group(0, serve_turn), loop.run_group(1, request_turn))
    assert results == [[], []]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an abort that is raised counts for its own group"
)
async def test_abort_that_another_groups_rollout_raises_drops_the_group_that_it_serves(loop):
    async def serve_turn():
        await is_requested.wait()
        try:
            await loop.generate_one_turn(ABORTED_PROMPT)
        finally:
            is_served.set()

    async def request_turn():
        is_requested.set()
        await is_served.wait()
        return []

    is_requested, is_served = asyncio.Event(), asyncio.Event()
    results = await asyncio.gather(loop.run_group(0, serve_turn), loop.run_group(1, request_turn))
    assert results == [[], []]
