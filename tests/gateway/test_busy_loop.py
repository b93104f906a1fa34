"""Routing on an event loop that is busy or blocked. Clocks are injected, and gates end waits."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from weightcast.api.requests import MIN_VERSION_TIMEOUT_SECONDS, parse_completion_request
from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.config import ClusterConfig
from weightcast.errors import ConnectionFailedError, ErrorCode, RequestRefusedError
from weightcast.fleet.messages import HostReport, VersionPlacement
from weightcast.gateway import loop_clock, model_sessions, worker_link
from weightcast.gateway.dispatcher import Dispatcher
from weightcast.gateway.limits import RoutingLimits
from weightcast.gateway.model_resolver import ModelResolver
from weightcast.gateway.model_sessions import ModelSessions
from weightcast.gateway.wait_queue import MAX_POLLING_COUNT, WaitQueue
from weightcast.gateway.worker_table import WorkerRecord, WorkerTable
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.websocket import DIALER_TIMEOUT_SECONDS
from weightcast.versions.state import HostState, ResidentVersion, WorkerState


async def run_loop_iterations(iteration_count: int = 50) -> None:
    for _ in range(iteration_count):
        await asyncio.sleep(0)


class ScriptedFleet:
    """A dispatcher whose requests poll only in `run_polls`. An admitted request runs forever."""

    def __init__(self, monkeypatch):
        self.clock = Mock(return_value=0.0)
        monkeypatch.setattr(loop_clock, "get_boot_seconds", self.clock)
        monkeypatch.setattr("weightcast.gateway.dispatcher.LinkPool", Mock())
        self.dispatcher = dispatcher = Dispatcher(MagicMock(), MagicMock(), RoutingLimits())
        self.placement = VersionPlacement()
        self.admitted_requests = []
        self.poll_count = 0
        self._poll_event = asyncio.Event()
        dispatcher.links.get_link = self._create_link
        dispatcher.links.close, dispatcher.links.last_connection_error = AsyncMock(), ""
        dispatcher._placement.wait_for_holder = self._wait_for_poll
        dispatcher._placement.request_holder = lambda *_: self.placement
        dispatcher._placement.check_log = lambda _: ""

    def set_worker(self, address, version, capacity):
        worker = WorkerState(address, capacity=capacity, serving_version=version)
        state = HostState(
            version, True, "", versions=(ResidentVersion(version),), workers=(worker,)
        )
        self.dispatcher.table.update_host(address, HostReport(address, "", state))

    async def start_requests(self, request_count, pin=None, needs_admission=False, **body):
        request = parse_completion_request({"prompt": "a"} | body)
        trajectories = [Trajectory(request, pin) for _ in range(request_count)]
        for trajectory in trajectories:
            trajectory.needs_admission = needs_admission
            await self.dispatcher.start(trajectory, None)
        await run_loop_iterations()
        return trajectories

    async def run_polls(self):
        event, self._poll_event = self._poll_event, asyncio.Event()
        event.set()
        await run_loop_iterations()

    async def _wait_for_poll(self, version, timeout_seconds):
        self.poll_count += 1
        await self._poll_event.wait()

    def _create_link(self, worker):
        async def run_attempt(trajectory, is_probe, wait_seconds, on_admission=lambda: None):
            if worker.load > 1:
                return RequestRefusedError("the worker is full", ErrorCode.OVERLOADED)
            self.dispatcher.table.set_own_count(worker, worker.own_count + 1)
            self.admitted_requests.append(trajectory)
            on_admission()
            return await asyncio.Event().wait()

        return Mock(run_attempt=run_attempt)


@pytest.fixture
async def fleet(monkeypatch):
    fleet = ScriptedFleet(monkeypatch)
    yield fleet
    await fleet.dispatcher.close()


async def get_error_codes(trajectories):
    assert all(trajectory.is_done for trajectory in trajectories)
    reads = [trajectory.read_all() for trajectory in trajectories]
    return {error.code for error in await asyncio.gather(*reads, return_exceptions=True)}


async def test_only_the_first_waiting_requests_poll_and_all_are_admitted_in_order(fleet):
    trajectories = await fleet.start_requests(4 * MAX_POLLING_COUNT)
    assert fleet.poll_count == MAX_POLLING_COUNT
    assert fleet.dispatcher.waiting_count == len(trajectories)
    fleet.set_worker("worker:1", 1, capacity=len(trajectories))
    await fleet.run_polls()
    assert fleet.admitted_requests == trajectories


async def test_queued_requests_time_out_with_those_that_poll(fleet):
    trajectories = await fleet.start_requests(4 * MAX_POLLING_COUNT)
    fleet.clock.return_value = RoutingLimits.admission_timeout_seconds
    await fleet.run_polls()
    assert await get_error_codes(trajectories) == {"not_ready"}


async def test_queue_for_one_version_delays_no_request_for_another(fleet):
    await fleet.start_requests(2 * MAX_POLLING_COUNT, min_weight_version=2)
    trajectories = await fleet.start_requests(1, min_weight_version=1)
    fleet.set_worker("worker:1", 1, capacity=1)
    await fleet.run_polls()
    assert fleet.admitted_requests == trajectories


async def test_queue_of_large_requests_delays_no_small_request(fleet):
    pin = TrajectoryPin(1, "digest", 0.0)
    await fleet.start_requests(MAX_POLLING_COUNT + 1, pin, prompt="a" * 300_000)
    await fleet.start_requests(1, pin)
    assert fleet.poll_count == MAX_POLLING_COUNT + 1


async def test_queued_request_knows_that_a_holder_was_scheduled_while_it_waited(fleet):
    pin = TrajectoryPin(1, "digest", 0.0)
    trajectories = await fleet.start_requests(MAX_POLLING_COUNT + 1, pin)
    fleet.placement = VersionPlacement(is_scheduled=True)
    fleet.clock.return_value = 2 * RoutingLimits.resume_timeout_seconds
    await fleet.run_polls()
    fleet.placement = VersionPlacement()  # The answer has expired, and the next one is due.
    next(iter(fleet.dispatcher._tasks)).cancel()
    await run_loop_iterations()
    assert [item for item in trajectories if item.is_done] == trajectories[:1]


async def test_request_for_a_min_version_waits_while_other_workers_lack_it(fleet):
    fleet.set_worker("worker:1", 2, capacity=2)
    fleet.set_worker("worker:2", 1, capacity=2)
    trajectories = await fleet.start_requests(5, min_weight_version=2)
    assert not any(trajectory.is_done for trajectory in trajectories)
    fleet.set_worker("worker:2", 2, capacity=2)
    await fleet.run_polls()
    assert fleet.admitted_requests == trajectories[:4]
    assert await get_error_codes(trajectories[4:]) == {"overloaded"}


async def test_wait_for_a_worker_that_never_loads_the_min_version_ends_as_overloaded(fleet):
    fleet.set_worker("worker:1", 2, capacity=1)
    fleet.set_worker("worker:2", 1, capacity=1)
    trajectories = await fleet.start_requests(2, min_weight_version=2)
    fleet.clock.return_value = MIN_VERSION_TIMEOUT_SECONDS
    await fleet.run_polls()
    assert await get_error_codes(trajectories[1:]) == {"overloaded"}


async def test_new_request_for_an_adapter_is_refused_only_if_every_worker_is_full(fleet):
    pin = TrajectoryPin(1, "digest", 0.0)
    fleet.set_worker("worker:1", 1, capacity=1)
    fleet.set_worker("worker:2", 2, capacity=1)
    trajectories = await fleet.start_requests(3, pin, needs_admission=True)
    assert not any(trajectory.is_done for trajectory in trajectories)
    fleet.set_worker("worker:2", 1, capacity=1)
    await fleet.run_polls()
    assert fleet.admitted_requests == trajectories[:2]
    assert await get_error_codes(trajectories[2:]) == {"overloaded"}


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_new_request_for_an_adapter_waits_only_for_a_scheduled_worker(fleet, is_scheduled):
    pin, fleet.placement = TrajectoryPin(1, "digest", 0.0), VersionPlacement("", is_scheduled)
    (trajectory,) = await fleet.start_requests(1, pin, needs_admission=True)
    fleet.clock.return_value = RoutingLimits.admission_timeout_seconds
    await fleet.run_polls()
    assert trajectory.is_done != is_scheduled


async def test_blocked_loop_does_not_count_toward_the_wait_for_a_min_version(fleet):
    fleet.set_worker("worker:1", 1, capacity=1)
    clock_task = asyncio.create_task(fleet.dispatcher.loop_clock.run())
    trajectories = await fleet.start_requests(1, min_weight_version=2)
    fleet.clock.return_value = 2 * MIN_VERSION_TIMEOUT_SECONDS
    await fleet.run_polls()  # On the roster from before the pause.
    fleet.set_worker("worker:1", 2, capacity=1)
    await fleet.run_polls()
    await cancel_tasks([clock_task])
    assert fleet.admitted_requests == trajectories


def test_loop_clock_counts_all_time_but_pauses(monkeypatch):
    monkeypatch.setattr(loop_clock, "get_boot_seconds", boot_clock := Mock())
    clock = loop_clock.LoopClock()
    for boot_clock.return_value in (0.0, 0.25, 0.5, 100.0, 100.25):
        clock._record_tick(loop_clock.MAX_TICK_SECONDS)
    assert clock.get_seconds() == 0.75 + loop_clock.MAX_TICK_SECONDS


@pytest.mark.parametrize("is_woken", [False, True])
async def test_cancelled_waiter_passes_its_turn_on(is_woken):
    async def take_turn():
        async with queue.take_turn():
            pass

    queue = WaitQueue(1)
    queue.add_active_task()
    first, second = (asyncio.create_task(take_turn()) for _ in range(2))
    await run_loop_iterations()
    first.cancel()
    if not is_woken:
        await run_loop_iterations()
        assert not second.done()
    queue.release()
    await run_loop_iterations()
    assert second.done()


@asynccontextmanager
async def open_idle_link(monkeypatch):
    """Yield a link whose worker never answers, its channel, and its clock."""
    channel = Mock(send_messages=AsyncMock(), receive_messages=lambda _: asyncio.Event().wait())

    @asynccontextmanager
    async def dial_link(*arguments):
        yield channel

    clock = Mock(return_value=0.0)
    monkeypatch.setattr(worker_link, "dial_link", dial_link)
    monkeypatch.setattr(worker_link, "get_boot_seconds", clock)
    config = ClusterConfig(origins=("127.0.0.1:1",))
    pool = worker_link.LinkPool(config, WorkerTable(), 4.0, lambda: "cluster")
    table_worker = WorkerRecord("127.0.0.1:2")
    table_worker.attempt_counts = pool.table.shared_state.get_attempt_counts(1)
    link = pool.get_link(table_worker)
    await run_loop_iterations()
    try:
        if not link.is_connected:
            pytest.fail("the link has not connected")
        yield link, channel, clock
    finally:
        await pool.close()


@pytest.fixture
async def idle_link(monkeypatch):
    async with open_idle_link(monkeypatch) as parts:
        yield parts


async def test_busy_loop_pings_a_worker_before_that_closes_the_link(idle_link):
    link, channel, clock = idle_link
    for clock.return_value in range(2, int(DIALER_TIMEOUT_SECONDS), 2):
        link.check_liveness()
        await run_loop_iterations()
    assert channel.send_messages.called


async def test_busy_loop_pings_a_silent_worker_in_its_first_check_and_awaits_the_answer(idle_link):
    link, channel, clock = idle_link
    trajectory = Trajectory(parse_completion_request({"prompt": "a"}))
    attempt = asyncio.create_task(link.run_attempt(trajectory, True, 0.0))
    await run_loop_iterations()
    clock.return_value = 10.0
    link.check_liveness()
    await run_loop_iterations()
    assert (channel.send_messages.call_count, attempt.done()) == (2, False)
    await cancel_tasks([attempt])


async def test_calls_that_share_a_catalog_read_return_together():
    has_answer = asyncio.Event()
    resolver = ModelResolver(Mock(refresh=lambda timeout_seconds: has_answer.wait()))
    tasks = [asyncio.create_task(resolver.refresh_catalog("policy")) for _ in range(200)]
    await run_loop_iterations(10)
    has_answer.set()
    await run_loop_iterations(20)
    finished_count = sum(task.done() for task in tasks)
    await asyncio.gather(*tasks)
    assert finished_count == len(tasks)


async def test_catalog_read_that_has_started_serves_no_later_call():
    async def refresh(timeout_seconds):
        has_started.set()
        await has_answer.wait()

    has_started, has_answer = asyncio.Event(), asyncio.Event()
    resolver = ModelResolver(Mock(refresh=AsyncMock(side_effect=refresh)))
    first = asyncio.create_task(resolver.refresh_catalog("policy"))
    await has_started.wait()
    second = asyncio.create_task(resolver.refresh_catalog("policy"))
    await run_loop_iterations()
    has_answer.set()
    await asyncio.gather(first, second)
    assert resolver.catalog.refresh.call_count == 2


@pytest.mark.parametrize("has_majority", [True, False])
async def test_session_calls_are_bounded_and_an_outage_ends_the_queued_ones(
    monkeypatch, has_majority
):
    async def get_session(session_id):
        await has_answer.wait()
        if not has_majority:
            raise ConnectionFailedError("sessions need 2 origins")

    monkeypatch.setattr(model_sessions, "MAX_CONCURRENT_CALL_COUNT", 2)
    has_answer, sessions = asyncio.Event(), ModelSessions(MagicMock(), Mock(), Mock())
    sessions._client.get_session = read = AsyncMock(side_effect=get_session)
    calls = asyncio.gather(*map(sessions.find_session, "0123456789"), return_exceptions=True)
    await run_loop_iterations()
    assert read.call_count == 2
    has_answer.set()
    if has_majority:
        assert await calls == [None] * 10
    else:
        assert {error.code for error in await calls} == {"not_ready"}
        assert read.call_count <= 4
    has_majority = True
    assert await sessions.find_session("later") is None
