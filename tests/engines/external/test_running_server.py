"""Reload mode and adapter mode, against mocks of vLLM and SGLang."""

import asyncio
from pathlib import Path

import pytest

from tests.support.cluster import wait_until_async
from tests.support.external_engine import complete_request, start_request
from tests.support.host import install_version, wait_for_serving_version
from tests.support.mock_server import (
    TENSOR_NAMES,
    compute_output,
    create_weights,
    encode_adapter_files,
    encode_files,
    tokenize_text,
)
from tests.support.worker_targets import set_target
from weightcast.engines.external import model
from weightcast.errors import InvalidRequestError, RequestRefusedError

PROMPT = [index % 251 for index in range(300)]
PROBE_COUNT = 3  # Requests after each load.

pytestmark = pytest.mark.parametrize("server_type", ["vllm", "sglang"])


async def install_weights(host, version: int, seed: int | None = None) -> None:
    await install_version(host, version, encode_files(create_weights(seed or version)))


async def serve_weights(host, executor, version: int, seed: int | None = None) -> None:
    await install_weights(host, version, seed)
    await wait_for_serving_version(executor, version)


async def check_output(executor, seed: int, **fields) -> None:
    sink = await complete_request(executor, PROMPT, 12, **fields)
    assert sink.outcome == "length"
    assert (sink.token_ids, sink.logprobs) == compute_output(create_weights(seed), PROMPT, 12)


async def wait_for_refusal(executor, cause: str) -> None:
    await wait_until_async(lambda: cause in str(executor.get_refusal()))
    with pytest.raises(RequestRefusedError):
        start_request(executor, PROMPT, 1)
    assert executor.get_state().loaded_version == 0


async def test_prefix_cache_is_used_within_a_version_and_never_across(host, server, open_executor):
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        await check_output(executor, 1)
        await check_output(executor, 1)
        assert server.cache_hit_count == len(PROMPT) // 16
        await check_output(executor, 1, cache_salt="tenant")
        await serve_weights(host, executor, 2)
        await check_output(executor, 2)
        assert server.cache_hit_count == len(PROMPT) // 16


async def test_failed_cache_reset_admits_nothing(host, server, open_executor):
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        await check_output(executor, 1)
        server.can_clear_cache = False
        await install_weights(host, 2)
        await wait_for_refusal(executor, "_cache")
        server.can_clear_cache = True
        await wait_for_serving_version(executor, 2)
        await check_output(executor, 2)


async def test_cache_reset_that_clears_nothing_is_harmless(host, server, open_executor):
    server._clear_cache = lambda: True
    async with open_executor() as executor:
        for version in (1, 2):
            await serve_weights(host, executor, version)
            await check_output(executor, version)


async def test_adapters_with_equal_file_names_stay_distinct(host, server, open_executor):
    server.adapters["weightcast-v7-of-an-earlier-worker"] = create_weights(7)
    server.adapters["unrelated"] = create_weights(8)
    async with open_executor(loads_adapters=True) as executor:
        await install_version(host, 1, encode_adapter_files(create_weights(1)))
        await wait_for_serving_version(executor, 1)
        server.step_interval_seconds = 0.001
        _, sink = start_request(executor, PROMPT, 1 << 20)
        await wait_until_async(lambda: sink.token_ids)
        await install_version(host, 2, encode_adapter_files(create_weights(2)))
        await wait_for_serving_version(executor, 2)
        await check_output(executor, 2)
        await check_output(executor, 1, version=1)
        bodies = server.completion_bodies[-2:]
        assert len({b["model"] for b in bodies}) == len({b["cache_salt"] for b in bodies}) == 2
        assert sink.outcome is None
        await host.evict(1, 0.0)
        assert sink.token_ids == compute_output(create_weights(1), PROMPT, len(sink.token_ids))[0]
        await wait_until_async(lambda: len(server.adapters) == 2)
        assert "unrelated" in server.adapters


async def test_a_b_a_reproduces_a_and_equal_weights_reload(host, open_executor):
    async with open_executor() as executor:
        for version, seed in enumerate([1, 2, 1, 1], start=1):
            await serve_weights(host, executor, version, seed)
            await check_output(executor, seed)


@pytest.mark.parametrize(
    ("fault", "cause"),
    [
        ("nothing", f"other values in tensors {', '.join(sorted(TENSOR_NAMES))}"),
        ("partial", "other values in tensors lm_head.weight, model.layers.0.mlp.up.weight"),
        ("uninitialized", f"other values in tensors {', '.join(sorted(TENSOR_NAMES))}"),
    ],
)
async def test_acknowledged_reload_is_verified(host, server, open_executor, fault, cause):
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        server.reload_fault = fault
        server.weights = create_weights(9)  # Otherwise version 1 is verified, and serves again.
        await install_weights(host, 2)
        await wait_for_refusal(executor, cause)
        assert len(server.completion_bodies) == PROBE_COUNT  # Those of version 1.
        server.reload_fault = None
        await wait_for_serving_version(executor, 2)
        await check_output(executor, 2)


async def test_tensor_of_zeros_counts_as_loaded(host, open_executor):
    weights = create_weights(1) | {TENSOR_NAMES[2]: bytes(64)}
    async with open_executor() as executor:
        await install_version(host, 1, encode_files(weights))
        await wait_for_serving_version(executor, 1)
        sink = await complete_request(executor, PROMPT, 4)
        assert sink.token_ids == compute_output(weights, PROMPT, 4)[0]


async def test_new_worker_never_serves_the_initial_checkpoint(host, server, open_executor):
    await install_weights(host, 5)
    server.reload_fault = "hang"
    async with open_executor() as executor:
        await wait_until_async(lambda: server.reload_count)
        await wait_for_refusal(executor, "loading version=5")
        server.reload_gate.set()
        await wait_for_serving_version(executor, 5)
        await check_output(executor, 5)


async def test_restart_between_health_checks_yields_no_token(
    host, server, open_executor, monkeypatch
):
    monkeypatch.setattr(model, "MONITOR_INTERVAL_SECONDS", 3600.0)
    server.step_interval_seconds = 0.001
    async with open_executor() as executor:
        await serve_weights(host, executor, 5)
        running = [start_request(executor, PROMPT, 1 << 20)[1] for _ in range(8)]
        await wait_until_async(lambda: all(sink.token_ids for sink in running))
        server.restart()
        later = [start_request(executor, PROMPT, 4)[1] for _ in range(8)]
        assert {await sink.wait_for_outcome() for sink in running + later} == {"worker_lost"}
        assert not any(sink.token_ids for sink in later)
        await wait_until_async(lambda: server.reload_count == 2)
        await wait_for_serving_version(executor, 5)
        await check_output(executor, 5)


async def test_idle_restart_is_noticed_by_the_first_request(
    host, server, open_executor, monkeypatch
):
    monkeypatch.setattr(model, "MONITOR_INTERVAL_SECONDS", 3600.0)
    async with open_executor() as executor:
        await serve_weights(host, executor, 5)
        server._reset_state()  # Keeps the connections, as a reverse proxy would.
        sink = await complete_request(executor, PROMPT, 4)
        assert (sink.outcome, sink.token_ids) == ("worker_lost", [])
        assert server.completion_bodies[PROBE_COUNT]["prompt"] == PROMPT


async def test_restart_after_the_weight_check_fails_the_load(host, server, open_executor):
    def restart_once() -> bool:
        del server._clear_cache
        server._reset_state()
        return True

    server._clear_cache = restart_once
    async with open_executor() as executor:
        await serve_weights(host, executor, 5)
        assert server.reload_count == 2
        await check_output(executor, 5)


async def test_drain_aborts_nothing_and_a_forced_abort_is_reported(host, server, open_executor):
    async with open_executor(drain_seconds=600.0) as executor:
        await serve_weights(host, executor, 1)
        server.step_gate.clear()
        sinks = [start_request(executor, PROMPT, 200)[1] for _ in range(16)]
        await wait_until_async(lambda: len(server.running_requests) == 16)
        await install_weights(host, 2)
        await wait_until_async(executor.get_refusal)
        server.step_gate.set()
        await wait_for_serving_version(executor, 2)
        expected = ("length", compute_output(create_weights(1), PROMPT, 200)[0])
        assert [(sink.outcome, sink.token_ids) for sink in sinks] == [expected] * 16
        assert server.abort_count == 0

        _, sink = start_request(executor, PROMPT, 1 << 20)
        await wait_until_async(lambda: sink.token_ids)
        server.abort_requests()
        assert await sink.wait_for_outcome() == "worker_lost"
        await check_output(executor, 2)


async def test_requests_are_handed_off_before_the_reload(host, server, open_executor):
    server.step_interval_seconds = 0.001
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        _, sink = start_request(executor, PROMPT, 1 << 20, can_hand_off=True)
        await wait_until_async(lambda: sink.token_ids)
        await serve_weights(host, executor, 2)
        assert (sink.outcome, executor.get_state().counters.handoff_count) == ("version_evicted", 1)
        assert sink.token_ids == compute_output(create_weights(1), PROMPT, len(sink.token_ids))[0]


async def test_failed_reload_serves_neither_version(host, server, open_executor):
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        server.reload_fault = "error"
        await install_weights(host, 2)
        eviction = asyncio.create_task(host.evict(1, 0.01))
        await wait_for_refusal(executor, "returned status=")
        await wait_until_async(lambda: server.reload_count >= 3)
        assert len(server.completion_bodies) == PROBE_COUNT
        server.reload_fault = None
        await wait_for_serving_version(executor, 2)
        await check_output(executor, 2)
        await eviction


@pytest.mark.parametrize("ending", ["answer", "restart"])
async def test_hanging_reload_is_never_overtaken(host, server, open_executor, ending):
    server.reload_fault = "hang"
    await install_weights(host, 2)
    async with open_executor(load_timeout_seconds=1.0) as executor:
        await wait_until_async(lambda: server.reload_count == 1)
        await wait_for_refusal(executor, "load_timeout_seconds")
        server.reload_fault = None
        await install_weights(host, 3)
        await wait_for_refusal(executor, "version=3: not loaded within")
        assert server.reload_count == 1
        if ending == "answer":
            server.reload_gate.set()
        else:
            server.restart()
        await wait_for_serving_version(executor, 3)
        await check_output(executor, 3)


async def test_changed_configuration_needs_a_restart_of_the_server(host, server, open_executor):
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
    await install_version(host, 2, encode_files(create_weights(2)) | {"chat_template.jinja": b"a"})
    async with open_executor() as executor:
        await wait_for_refusal(executor, "restart the server")
        Path(server.checkpoint, "chat_template.jinja").write_text("a")
        server.restart()
        await wait_for_serving_version(executor, 2)


async def test_server_that_stops_generating_is_reloaded(host, server, open_executor):
    async with open_executor(timeout_seconds=2.0) as executor:
        await serve_weights(host, executor, 1)
        server.step_gate.clear()
        assert (await complete_request(executor, PROMPT, 4)).outcome == "worker_lost"
        assert executor.get_refusal() is not None
        server.step_gate.set()
        await wait_for_serving_version(executor, 1)


@pytest.mark.parametrize("can_hand_off", [False, True])
async def test_one_internal_error_is_no_crash(host, server, open_executor, can_hand_off):
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        server.step_gate.clear()
        _, sink = start_request(executor, PROMPT, 4, can_hand_off=can_hand_off)
        await asyncio.sleep(0.2)  # The request reaches the server's queue.
        server.internal_error_count = 1
        assert await sink.wait_for_outcome() in ("server_lost", "worker_lost")


async def test_unrelated_requests_resume_after_the_engine_is_killed(host, server, open_executor):
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        server.step_gate.clear()
        sinks = [start_request(executor, [index], 4, can_hand_off=True)[1] for index in range(3)]
        await asyncio.sleep(0.2)  # The requests reach the server's queue.
        server.is_crashed = True  # vLLM answers alike after a crash and after SIGKILL.
        for sink in sinks:
            assert await sink.wait_for_outcome() in ("server_lost", "worker_lost")


async def test_keeper_serves_its_version_without_a_slot(host, server, open_executor):
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        await set_target(host, executor, 2, 1)
        for version in range(2, 6):
            await install_weights(host, version)
            await asyncio.wait_for(host.evict(1, 500.0), 60)
            await check_output(executor, 1, version=1)
        assert "in-flight requests only" in str(executor.get_refusal())
        await install_weights(host, 6)
        await set_target(host, executor, 6)
        await wait_for_serving_version(executor, 6)
        assert server.reload_count == 2


async def test_resumed_output_equals_the_uninterrupted_one(host, server, open_executor):
    messages = [{"role": "user", "content": "cab"}]
    token_ids, logprobs = compute_output(create_weights(1), tokenize_text("<user>cab"), 20)
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        for count in (0, 7, 20):
            fields = {"version": 1, "token_ids": tuple(token_ids[:count])}
            sink = await complete_request(executor, "", 20, seed=3, messages=messages, **fields)
            assert (sink.token_ids, sink.logprobs) == (token_ids[count:], logprobs[count:])
            assert sink.outcome == "length"
        first, resumed = server.completion_bodies[PROBE_COUNT:]
        assert first["seed"] == 3 != resumed["seed"]
        for count in (0, 7):
            fields = {"token_ids": tuple(token_ids[:count]), "min_tokens": 10, "logprobs": False}
            await complete_request(executor, "a", 20, **fields)
            assert server.completion_bodies[-1]["min_tokens"] == 10 - count
        sink = await complete_request(
            executor, "a", 9, token_ids=(97,), presence_penalty=1, logprobs=False
        )
        assert sink.outcome == "not_resumable"


async def test_invalid_requests_leave_the_server_in_service(host, server, open_executor):
    image = [{"role": "user", "content": [{"type": "image_url"}]}]
    async with open_executor() as executor:
        await serve_weights(host, executor, 1)
        for fields in ({"echo": True}, {"session_id": "a"}, {"stop": [1]}, {"messages": image}):
            with pytest.raises(InvalidRequestError):
                start_request(executor, PROMPT, 4, **fields)
        sink = await complete_request(executor, [1 << 20], 4)
        assert sink.outcome == "invalid_request"
        await check_output(executor, 1, echo=False, best_of=1)
        assert server.reload_count == 1
