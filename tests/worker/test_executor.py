"""The executor with the stand-in engine, on a real host directory."""

import asyncio
import errno
import itertools
import shutil
import time

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    create_files,
    install_version,
    open_admission,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from tests.support.worker_targets import set_target
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine, compute_tokens
from weightcast.engines.standin_weights import StandinWeights
from weightcast.errors import GenerationError
from weightcast.system.runtime import get_boot_seconds

STEP_INTERVAL_SECONDS = 0.005
ENDLESS = 1 << 20


@pytest.fixture
async def host(tmp_path):
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
        yield host


@pytest.fixture
async def executor(tmp_path, host):
    async with run_executor(
        tmp_path, StandinEngine(STEP_INTERVAL_SECONDS), capacity=40
    ) as executor:
        await wait_for_serving_version(executor, 1)
        yield executor


def start_request(executor, max_tokens: int = ENDLESS, wait_seconds: float = 0.0, **fields):
    request, sink = GenerationRequest("prompt", max_tokens, 7, **fields), RecordingSink()
    return executor.start(request, sink, wait_seconds), sink


def get_error_code(executor, **fields) -> str:
    with pytest.raises(GenerationError) as raised:
        start_request(executor, **fields)
    return raised.value.code


def assert_matches_version(token_ids: list[int], version: int) -> None:
    files = {name: memoryview(content) for name, content in create_files(version).items()}
    assert token_ids
    assert token_ids == compute_tokens(StandinWeights(files), "prompt", 7, len(token_ids))


async def test_request_keeps_its_version_across_activations(host, executor):
    old_generation, old_sink = start_request(executor)
    await wait_until_async(lambda: len(old_sink.token_ids) >= 10)
    entry = await install_version(host, 2)
    new_generation, new_sink = start_request(executor, 20)  # Before the notice has arrived.
    later_turn, turn_sink = start_request(executor, 20, version=1, digest=old_generation.digest)
    assert await new_sink.wait_for_outcome() == await turn_sink.wait_for_outcome() == "length"
    assert (new_generation.version, new_generation.digest) == (2, entry.digest)
    assert (old_generation.version, later_turn.version, old_sink.outcome) == (1, 1, None)
    assert_matches_version(old_sink.token_ids, 1)
    assert_matches_version(turn_sink.token_ids, 1)
    assert_matches_version(new_sink.token_ids, 2)
    await wait_until_async(lambda: [item.pin_count for item in host.get_state().versions] == [1, 0])


async def test_steps_are_paced(executor):
    start_seconds = time.monotonic()
    sinks = [start_request(executor, 20)[1] for _ in range(30)]
    for sink in sinks:
        await sink.wait_for_outcome()
        assert len(sink.token_ids) == len(sink.token_seconds) == 20
        assert sink.token_seconds[-1] - start_seconds >= 19 * STEP_INTERVAL_SECONDS
    assert executor.get_state().counters.step_count == 600


async def test_unpaced_requests_share_the_loop(tmp_path, host):
    async with run_executor(tmp_path, StandinEngine()) as executor:
        await wait_for_serving_version(executor, 1)
        _, endless_sink = start_request(executor)
        _, short_sink = start_request(executor, 101)
        assert await short_sink.wait_for_outcome() == "length"
        assert (len(short_sink.token_ids), endless_sink.outcome) == (101, None)
        assert_matches_version(short_sink.token_ids, 1)
    assert endless_sink.outcome == "worker_lost"


@pytest.mark.parametrize("prefix_length", [5, 12])
async def test_resumption_bypasses_admission_and_continues_the_output(
    host, executor, prefix_length
):
    _, whole = start_request(executor, 12)
    await whole.wait_for_outcome()
    await install_version(host, 2)
    host.set_admission(0.0, "version_lag_exceeded")
    assert get_error_code(executor) == "version_lag_exceeded"
    _, rest = start_request(executor, 12, version=1, token_ids=whole.token_ids[:prefix_length])
    assert await rest.wait_for_outcome() == "length"
    assert rest.token_ids == whole.token_ids[prefix_length:]
    assert get_error_code(executor, version=1, digest="other") == "version_unavailable"
    assert get_error_code(executor, version=9) == "version_unavailable"


async def test_capacity_is_bounded_and_cancellation_frees_it(executor):
    started = [start_request(executor) for _ in range(40)]
    assert get_error_code(executor) == "overloaded"
    generation, cancelled_sink = started[0]
    generation.cancel()
    assert await start_request(executor, 3)[1].wait_for_outcome() == "length"
    assert (cancelled_sink.token_ids, cancelled_sink.outcome) == ([], None)


async def test_pin_age_carries_over_to_the_timeout(executor):
    _, sink = start_request(executor, version=1, pin_age_seconds=899.9)
    assert await sink.wait_for_outcome() == "pin_timeout"
    assert get_error_code(executor, version=1, pin_age_seconds=900.0) == "pin_timeout"


async def test_eviction_staggers_handoffs_and_aborts_others_only_when_urgent(host, executor):
    movable = [start_request(executor, ENDLESS - 100 * i, can_hand_off=True)[1] for i in range(10)]
    _, direct = start_request(executor)
    await install_version(host, 2)
    start_seconds = time.monotonic()
    eviction = asyncio.create_task(host.evict(1, 1.0))
    await wait_until_async(lambda: movable[0].outcome)
    assert get_error_code(executor, version=1) == "version_evicted"
    for sink in movable:
        assert await sink.wait_for_outcome() == "version_evicted"
    assert movable[0].end_seconds < movable[-1].end_seconds
    assert all(sink.end_seconds > start_seconds + i / 10 - 0.05 for i, sink in enumerate(movable))
    assert direct.outcome is None and not eviction.done()
    await host.evict(1, 0)
    assert await direct.wait_for_outcome() == "version_evicted"
    counters = executor.get_state().counters
    assert (counters.handoff_count, counters.abort_counts) == (10, {"version_evicted": 1})


async def test_request_that_fits_in_the_window_is_not_handed_off(host, executor):
    sinks = [start_request(executor, 100, can_hand_off=True)[1] for _ in range(30)]
    await wait_until_async(lambda: all(sink.token_ids for sink in sinks))
    await install_version(host, 2)
    await host.evict(1, 100.0)
    assert {sink.outcome for sink in sinks} == {"length"}


async def test_no_token_is_emitted_from_a_revoked_slot(host, executor):
    _, sink = start_request(executor)
    await wait_until_async(lambda: sink.token_ids)
    await install_version(host, 2)
    # What a worker finds when it continues after SIGSTOP: no notice yet, and other content.
    resident = host._residents[1]
    resident.slot.remove_version()
    resident.data.files[0].view[-300_000:] = bytes(300_000)
    token_count = len(sink.token_ids)
    assert await sink.wait_for_outcome() == "version_evicted"
    assert len(sink.token_ids) == token_count
    assert_matches_version(sink.token_ids, 1)


async def test_evicting_the_current_version_suspends_admission(host, executor):
    await host.evict(1, 0)
    assert (host.current_version, get_error_code(executor)) == (0, "not_ready")
    await install_version(host, 2)
    assert start_request(executor)[0].version == 2


async def test_drain_hands_off_and_lets_direct_requests_finish(host, executor):
    _, movable = start_request(executor, can_hand_off=True)
    _, direct = start_request(executor, 50)
    await executor.drain(60.0)
    assert (movable.outcome, direct.outcome) == ("worker_lost", "length")
    assert get_error_code(executor) == get_error_code(executor, version=1) == "not_ready"
    await wait_until_async(
        lambda: [worker.is_draining for worker in host.get_state().workers] == [True]
    )


async def test_previous_version_serves_while_the_current_one_is_unusable(host, executor):
    await wait_until_async(lambda: [w for w in host.get_state().workers if w.loaded_version])
    await install_version(host, 2, {"config.json": b"{}"})
    assert start_request(executor)[0].version == 1
    assert "no tensor bytes" in executor.get_state().engine_error
    await install_version(host, 3)
    assert start_request(executor)[0].version == 3
    assert executor.get_state().engine_error == ""


@pytest.mark.parametrize("is_directory_lost", [False, True])
async def test_request_survives_an_agent_restart(tmp_path, is_directory_lost):
    directory = tmp_path / "agent"
    async with run_executor(directory, StandinEngine(STEP_INTERVAL_SECONDS)) as executor:
        assert get_error_code(executor) == "not_ready"
        async with open_host(directory) as host:
            await install_version(host, 5)
            await wait_for_serving_version(executor, 5)
            _, sink = start_request(executor, 100)
        if is_directory_lost:
            shutil.rmtree(directory)
        async with open_host(directory) as host:
            assert get_error_code(executor) == "not_ready"
            if is_directory_lost:
                await install_version(host, 5)
            else:
                host.activate(5)
                open_admission(host)
            await wait_for_serving_version(executor, 5)
            await wait_until_async(lambda: host.get_state().workers)
            outcomes = {"length", "version_evicted"} if is_directory_lost else {"length"}
            assert await sink.wait_for_outcome() in outcomes
            assert_matches_version(sink.token_ids, 5)


async def test_admitted_versions_never_decrease_under_load(host, executor):
    started = []
    for version in range(2, 30):
        await host.evict(version - 3, 0)
        await install_version(host, version)
        started.append(start_request(executor, 8))
    assert all(a.version < b.version for (a, _), (b, _) in itertools.pairwise(started))
    for generation, sink in started:
        assert await sink.wait_for_outcome() in ("length", "version_evicted")
        if sink.token_ids:
            assert_matches_version(sink.token_ids, generation.version)


async def test_handoffs_stop_when_the_target_has_their_version_again(host, executor):
    generation, sink = start_request(executor, 1 << 40, can_hand_off=True)
    await install_version(host, 2)
    await set_target(host, executor, 2, handoff_seconds=1e6)
    await wait_until_async(lambda: "handoff" in generation._timers)
    await set_target(host, executor, 2, 1)
    await wait_until_async(lambda: "handoff" not in generation._timers)
    assert (sink.outcome, start_request(executor, version=1)[0].version) == (None, 1)


async def test_only_a_direct_training_request_is_reported_as_one(executor):
    for fields in ({"can_hand_off": True}, {"is_evaluation": True}, {}):
        start_request(executor, **fields)
        assert executor.get_state().loads[0].has_direct_training == (not fields)


async def test_handoffs_are_spread_by_tokens(host, executor, monkeypatch):
    start_times = []
    for index, token_count in enumerate((7000, 1000, 2000)):
        request = GenerationRequest([1] * token_count, ENDLESS - 1000 * index, can_hand_off=True)
        generation = executor.start(request, RecordingSink())
        generation.schedule_handoff = lambda start, *_: start_times.append(start)
    assert executor.get_state().loads[0].token_count == 10_000
    monkeypatch.setattr("weightcast.system.randomness.private_random.random", lambda: 0.0)
    now_seconds = get_boot_seconds()
    executor._set.served[0].schedule_handoffs("", "", now_seconds, now_seconds + 10)
    assert [round(seconds - now_seconds) for seconds in start_times] == [0, 7, 8]


async def test_version_outside_the_target_is_released_and_a_request_that_returns_stays(
    host, executor
):
    _, sink = start_request(executor, can_hand_off=True)
    await install_version(host, 2)
    await set_target(host, executor, 2)
    assert await sink.wait_for_outcome() == "version_evicted"
    await wait_until_async(lambda: [load.version for load in executor.get_state().loads] == [2])
    _, sink = start_request(executor, 150, wait_seconds=1.0, version=1, can_hand_off=True)
    assert await sink.wait_for_outcome() == "length"


async def test_first_request_on_a_version_is_reported_at_once(host, executor):
    with executor.versions._link._lock:  # No periodic report can intervene.
        start_request(executor)
        assert executor.versions._link._sent_report.pin_counts == {1: 1}


async def test_worker_outlasts_a_lack_of_descriptors(host, executor, monkeypatch):
    def fail_read(directory):
        failed_directories.append(directory)
        raise OSError(errno.EMFILE, "Too many open files")

    failed_directories = []
    with monkeypatch.context() as patch:
        patch.setattr("weightcast.versions.layout.read_partition", fail_read)
        await install_version(host, 2)
        await wait_until_async(lambda: failed_directories)
        assert get_error_code(executor, version=2) == "version_unavailable"
    await wait_for_serving_version(executor, 2)
