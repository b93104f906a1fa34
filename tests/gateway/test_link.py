"""A real dispatcher and worker in one process, with a scripted engine and a faulty network."""

import asyncio
import math
import socket
from contextlib import AsyncExitStack, contextmanager, suppress
from unittest.mock import Mock

import pytest
from openai.types import Completion
from openai.types.chat import ChatCompletion

from tests.support.cluster import wait_until_async
from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from weightcast.api.requests import parse_completion_request
from weightcast.api.responses import ResponseFormatter
from weightcast.api.trajectory import Trajectory
from weightcast.config import ClusterConfig, parse_address
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.engines.interface import Engine, GenerationRequest, Model
from weightcast.errors import (
    InvalidRequestError,
    ProtocolError,
    RequestAbortedError,
    RequestRefusedError,
)
from weightcast.fleet.messages import HostReport, VersionPlacement
from weightcast.gateway import host_probe, worker_link
from weightcast.gateway.dispatcher import MAX_FAILURES_WITHOUT_PROGRESS, Dispatcher
from weightcast.gateway.limits import RoutingLimits
from weightcast.gateway.placement import PlacementQueries
from weightcast.gateway.worker_table import WorkerTable
from weightcast.versions.state import HostState, ResidentVersion, WorkerState
from weightcast.worker.executor import Executor
from weightcast.worker.link_server import _LinkSession
from weightcast.worker.process import serve_worker

CONFIG = ClusterConfig((), fleet_token="f" * 16, api_key="a" * 16)


class CountingEngine(Engine, Model):
    """Token i has ID i and logprob -i. The request's `abort_code` and `stop_index` end it early."""

    def __init__(self):
        self.parameters = {"engine": "counting"}
        self.requests = []

    def open_model(self, pin):
        return self

    def start(self, request, sink):
        async def generate():
            if "abort_code" in request.parameters:
                return sink.abort(request.parameters["abort_code"], "scripted")
            for index in range(len(request.token_ids), request.max_tokens):
                await asyncio.sleep(0.002)
                sink.add_tokens([index], f"{index},", [-float(index)])
                if index == request.parameters.get("stop_index"):
                    return sink.finish("stop", 3)
            return sink.finish("length", 3)

        self.requests.append(request)
        return asyncio.create_task(generate()).cancel


class FaultyProxy:
    """Each fault applies to the next data in its direction, on that connection only."""

    def __init__(self, worker_address):
        self.worker_address = worker_address
        self.faults = {}

    async def handle_connection(self, gateway_reader, gateway_writer):
        reader, writer = await asyncio.open_connection(*parse_address(self.worker_address))
        await asyncio.gather(
            self._copy("to_worker", gateway_reader, writer),
            self._copy("to_gateway", reader, gateway_writer),
        )

    async def _copy(self, direction, reader, writer):
        fault = None
        with suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                fault = self.faults.pop(direction, fault)
                if fault == "corrupt":
                    data, fault = data[:-1] + bytes([data[-1] ^ 1]), None
                if fault != "drop":
                    writer.write(data)
        writer.close()


class Fleet:
    def __init__(self, worker_address):
        self.engine = CountingEngine()
        self.proxy = FaultyProxy(worker_address)
        limits = RoutingLimits(2, worker_timeout_seconds=2, admission_timeout_seconds=30)
        self.dispatcher = Dispatcher(CONFIG, [], limits)
        self.dispatcher.view.cluster_id = "cluster"
        self.dispatcher.view.run = asyncio.Event().wait  # It has no origins.

    async def start_request(self, **body):
        trajectory = Trajectory(parse_completion_request(body))
        await self.dispatcher.start(trajectory, None)
        return trajectory


@pytest.fixture
async def fleet(tmp_path):
    network = LoopbackNetwork()
    address, proxy_address = (network.allocate_address(network.local_host) for _ in range(2))
    fleet, stop = Fleet(address), asyncio.Event()
    async with AsyncExitStack() as stack:
        await install_version(await stack.enter_async_context(open_host(tmp_path)), 1)
        executor = Executor(tmp_path, fleet.engine, address)
        worker_task = asyncio.create_task(serve_worker(CONFIG, address, [executor], 0, stop))
        await wait_for_serving_version(executor, 1)
        proxy_server = await asyncio.start_server(
            fleet.proxy.handle_connection, *parse_address(proxy_address)
        )
        stack.callback(proxy_server.close)
        worker = WorkerState(proxy_address, capacity=10, serving_version=1)
        state = HostState(1, True, "", versions=(ResidentVersion(1),), workers=(worker,))
        fleet.dispatcher.table.update_host("host", HostReport("host", "", state))
        stack.callback(asyncio.create_task(fleet.dispatcher.run()).cancel)
        yield fleet
        await fleet.dispatcher.close()
        stop.set()
        await worker_task


@pytest.mark.parametrize("fault", ["corrupt", "drop"])
@pytest.mark.parametrize("direction", ["to_worker", "to_gateway"])
async def test_link_fault_repeats_and_loses_nothing(fleet, direction, fault):
    first = await fleet.start_request(prompt="a", max_tokens=1_000_000, stream=True)
    await first.wait_until_readable()
    fleet.proxy.faults[direction] = fault
    second = await fleet.start_request(prompt="b", max_tokens=300)
    batch = await second.read_all()
    assert (batch.token_ids, batch.logprobs) == (list(range(300)), [-i for i in range(300)])
    await wait_until_async(
        lambda: any(r.prompt == "a" and r.token_ids for r in fleet.engine.requests)
    )
    token_count = len(first.token_ids)
    await wait_until_async(lambda: len(first.token_ids) > token_count)
    assert list(first.token_ids) == list(range(len(first.token_ids)))
    resumed = [request for request in fleet.engine.requests if request.prompt == "a"][-1]
    assert (resumed.version, resumed.pin_age_seconds > 0) == (1, True)


@contextmanager
def listen_without_answering():
    """Yield the address of a port like a paused process's: the kernel accepts connections."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


async def silence_worker(fleet):
    """Start a request, and then drop the worker's messages on its link."""
    fleet.dispatcher.links.worker_timeout_seconds = 4
    trajectory = await fleet.start_request(prompt="a", max_tokens=1_000_000, stream=True)
    await trajectory.wait_until_readable()
    fleet.proxy.faults["to_gateway"] = "drop"


def get_only_worker(fleet):
    (worker,) = fleet.dispatcher.table.workers_by_position.values()
    return worker


@pytest.mark.parametrize(
    ("fault", "expected_seconds"),
    [("blocked_worker", 4), ("hidden_agent", 4), ("paused_host", 2), ("partition", 2)],
)
async def test_silent_worker_is_left_sooner_only_if_its_host_is_silent(
    fleet, monkeypatch, fault, expected_seconds
):
    async def reach_agent(*_):
        return Mock() if fault == "blocked_worker" else await asyncio.Event().wait()

    async def probe_port(address):
        is_hidden = fault == "partition" or (fault, address) == ("hidden_agent", "host")
        return await asyncio.Event().wait() if is_hidden else True

    monkeypatch.setattr(host_probe, "dial", reach_agent)
    monkeypatch.setattr(host_probe, "probe_port", probe_port)
    await silence_worker(fleet)
    error = await wait_until_async(lambda: fleet.dispatcher.links.last_connection_error)
    assert error.endswith(f"no answer for {expected_seconds} s")


@pytest.mark.parametrize("can_resume", [True, False])
async def test_request_that_cannot_move_stays_on_a_silent_host_for_the_whole_timeout(
    fleet, can_resume
):
    fleet.engine.can_resume = lambda request: can_resume
    errors, link = [], fleet.dispatcher.links.get_link(get_only_worker(fleet))
    end_attempt = link._end_attempt
    link._end_attempt = lambda i, error: errors.append(error) or end_attempt(i, error)
    with listen_without_answering() as get_only_worker(fleet).host_address:
        await silence_worker(fleet)
        await wait_until_async(lambda: errors)
    assert str(errors[0]).endswith(f"no answer for {2 if can_resume else 4} s")


async def test_silent_host_causes_a_ping_on_every_link(fleet, monkeypatch):
    """Otherwise a request could stall on one host of a lost zone after another, and be aborted."""
    monkeypatch.setattr(worker_link, "KEEPALIVE_SECONDS", math.inf)
    await (await fleet.start_request(prompt="a", max_tokens=1)).read_all()
    fleet.proxy.faults["to_gateway"] = "drop"
    fleet.dispatcher.links.suspect_host("another host")
    await wait_until_async(lambda: fleet.dispatcher.links.last_connection_error)


async def test_idle_link_beyond_the_spare_ones_is_closed_and_dialed_again(fleet, monkeypatch):
    monkeypatch.setattr(worker_link, "MAX_SPARE_LINK_COUNT", 0)
    monkeypatch.setattr(worker_link, "MAX_IDLE_SECONDS", 0.25)
    for _ in range(2):
        trajectory = await fleet.start_request(prompt="a", max_tokens=300)
        assert (await trajectory.read_all()).token_ids == list(range(300))
        await wait_until_async(lambda: not fleet.dispatcher.links.has_connection)
    assert (len(fleet.engine.requests), fleet.dispatcher.table.admitting_count) == (2, 1)


async def test_running_stream_follows_the_batch_interval(fleet, monkeypatch):
    trajectory = await fleet.start_request(prompt="a", max_tokens=1_000_000, stream=True)
    await trajectory.wait_until_readable()
    add_tokens, batch_sizes = Trajectory.add_tokens, []

    def record_batch(self, token_ids, *arguments):
        batch_sizes.append(len(token_ids))
        add_tokens(self, token_ids, *arguments)

    monkeypatch.setattr(Trajectory, "add_tokens", record_batch)
    fleet.dispatcher.links.stream_interval_seconds = 1.0
    await wait_until_async(lambda: any(size > 20 for size in batch_sizes))
    assert len(fleet.engine.requests) == 1


async def test_logprobs_stop_reason_and_extension_fields_pass_through(fleet):
    """Scenario B26."""
    fields = {"stop_index": 2, "vendor": {"a": [1.5, None]}}
    trajectory = await fleet.start_request(prompt=[9, 0, 9], **fields)
    response = ResponseFormatter(trajectory, b"k").format_response(await trajectory.read_all())
    completion = Completion.model_validate(response)
    (choice,) = completion.choices
    assert (choice.token_ids, choice.logprobs.token_logprobs) == ([0, 1, 2], [0, -1, -2])
    assert (choice.finish_reason, completion.usage.total_tokens) == ("stop", 6)
    assert (fleet.engine.requests[0].prompt, fleet.engine.requests[0].parameters) == (
        [9, 0, 9],
        fields,
    )

    trajectory = await fleet.start_request(messages=[{"role": "user", "content": "a"}], **fields)
    response = ResponseFormatter(trajectory, b"k").format_response(await trajectory.read_all())
    (choice,) = ChatCompletion.model_validate(response).choices
    assert [item.logprob for item in choice.logprobs.content] == [0, -1, -2]


@pytest.mark.parametrize(
    ("code", "error_type", "attempt_count"),
    [
        ("invalid_request", InvalidRequestError, 1),
        ("pin_timeout", RequestAbortedError, 1),
        ("worker_lost", RequestAbortedError, MAX_FAILURES_WITHOUT_PROGRESS),
    ],
)
async def test_request_that_always_fails_has_bounded_attempts(
    fleet, code, error_type, attempt_count
):
    trajectory = await fleet.start_request(prompt="a", abort_code=code)
    with pytest.raises(error_type) as raised:
        await trajectory.read_all()
    assert (raised.value.code, len(fleet.engine.requests)) == (code, attempt_count)


async def test_request_does_not_continue_on_other_engine_parameters(fleet):
    trajectory = await fleet.start_request(prompt="a", max_tokens=1_000_000, stream=True)
    await trajectory.wait_until_readable()
    fleet.engine.parameters = {"engine": "other"}
    fleet.proxy.faults["to_gateway"] = "corrupt"
    await wait_until_async(lambda: len(fleet.engine.requests) >= 2)
    token_count = len(trajectory.token_ids)
    await wait_until_async(lambda: len(fleet.engine.requests) >= 6)
    assert len(trajectory.token_ids) == token_count
    assert trajectory.engine_parameters == {"engine": "counting"}


async def test_gateway_bounds_its_requests_and_aborts_them_when_it_closes(fleet):
    trajectories = [await fleet.start_request(prompt="a", max_tokens=1_000_000) for _ in range(2)]
    with pytest.raises(RequestRefusedError) as refusal:
        await fleet.start_request(prompt="a")
    assert refusal.value.code == "overloaded"
    await fleet.dispatcher.close()
    for trajectory in trajectories:
        with pytest.raises(RequestAbortedError) as abort:
            await trajectory.read_all()
        assert abort.value.code == "gateway_lost"


async def test_refusal_for_silent_workers_has_no_code_of_an_abort(fleet):
    worker = WorkerState("127.0.0.1:1", serving_version=1, refusal_code="worker_lost")
    state = HostState(1, True, "", versions=(ResidentVersion(1),), workers=(worker,))
    fleet.dispatcher.table.update_host("host", HostReport("host", "", state))
    assert fleet.dispatcher.table.get_refusal_code() == "worker_lost"
    assert fleet.dispatcher.describe_refusal().code == "not_ready"


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_lost_links_end_a_request_only_if_the_worker_restarts(
    fleet, monkeypatch, is_restarted
):
    def start_or_lose_link(self, *arguments):
        nonlocal attempt_count
        attempt_count += 1
        if attempt_count > 2 * MAX_FAILURES_WITHOUT_PROGRESS:
            return start_attempt(self, *arguments)
        raise ProtocolError("frame 1 failed its integrity check")

    attempt_count, start_attempt = 0, _LinkSession._start_attempt
    monkeypatch.setattr(_LinkSession, "_start_attempt", start_or_lose_link)
    if is_restarted:
        monkeypatch.setattr("weightcast.worker.link_server.get_boot_seconds", lambda: 0.0)
    trajectory = await fleet.start_request(prompt="a", max_tokens=3)
    if is_restarted:
        with pytest.raises(RequestAbortedError, match="was lost"):
            await trajectory.read_all()
        assert attempt_count == MAX_FAILURES_WITHOUT_PROGRESS
    else:
        assert (await trajectory.read_all()).token_ids == [0, 1, 2]


async def test_engine_error_at_the_start_of_a_request_closes_no_link(fleet, monkeypatch):
    def start_or_raise(request, sink):
        nonlocal failure_count
        if request.prompt == "b" and failure_count < 3:
            failure_count += 1
            raise RuntimeError("cannot start")
        return start(request, sink)

    failure_count, start = 0, fleet.engine.start
    monkeypatch.setattr(fleet.engine, "start", start_or_raise)
    first = await fleet.start_request(prompt="a", max_tokens=1_000_000, stream=True)
    await first.wait_until_readable()
    second = await fleet.start_request(prompt="b", max_tokens=3)
    assert (await second.read_all()).token_ids == [0, 1, 2]
    assert [request.prompt for request in fleet.engine.requests] == ["a", "b"]


async def test_idle_workers_that_cannot_run_a_request_hide_no_other(fleet, monkeypatch):
    monkeypatch.setattr("weightcast.gateway.dispatcher.MAX_RETRY_DELAY_SECONDS", 0.005)
    workers = tuple(WorkerState(f"idle:{i}", capacity=1000, serving_version=1) for i in range(40))
    state = HostState(1, True, "", workers=workers)
    fleet.dispatcher.table.update_host("lagging", HostReport("lagging", "", state))
    assert fleet.dispatcher.table.admitting_count == 41
    for worker in fleet.dispatcher.table.workers_by_position.values():
        if worker.address.startswith("idle:"):
            worker.serving_version = 0  # Below `min_weight_version`.
    trajectory = await fleet.start_request(prompt="a", max_tokens=3, min_weight_version=1)
    assert (await trajectory.read_all()).token_ids == [0, 1, 2]


async def test_failed_loads_do_not_count_against_a_request(fleet):
    trajectory = await fleet.start_request(prompt="a", abort_code="version_unavailable")
    await wait_until_async(
        lambda: trajectory.is_done or len(fleet.engine.requests) > MAX_FAILURES_WITHOUT_PROGRESS
    )
    assert not trajectory.is_done


async def test_only_the_first_failed_load_restarts_the_resume_timeout(fleet, monkeypatch):
    start_times, wait_for_next_round = [], Dispatcher._wait_for_next_round

    async def record_start_time(self, trajectory, search):
        if search.failed_load_count:
            start_times.append(search.start_seconds)
        await wait_for_next_round(self, trajectory, search)

    monkeypatch.setattr(Dispatcher, "_wait_for_next_round", record_start_time)
    await fleet.start_request(prompt="a", abort_code="version_unavailable")
    await wait_until_async(lambda: len(fleet.engine.requests) > 3)
    assert len(set(start_times)) == 1


async def test_abort_names_a_load_error_of_an_earlier_round(fleet, monkeypatch):
    trajectory = await fleet.start_request(prompt="a", abort_code="version_unavailable")
    await wait_until_async(lambda: len(fleet.engine.requests) > 1)
    monkeypatch.setattr(WorkerTable, "choose_worker", lambda *_, **__: None)
    monkeypatch.setattr(
        PlacementQueries, "request_holder", lambda *_: VersionPlacement("no archive")
    )
    with pytest.raises(RequestAbortedError, match="no archive; last error: "):
        await trajectory.read_all()


@pytest.mark.parametrize("can_hand_off", [True, False])
async def test_gateway_learns_that_a_load_failed_before_its_request_ran(tmp_path, can_hand_off):
    has_failed = asyncio.Event()

    class FailingEngine(CountingEngine):
        has_slow_load = True

        async def load(self):
            await has_failed.wait()
            raise ProtocolError("scripted")

    async with open_host(tmp_path) as host, run_executor(tmp_path, FailingEngine()) as executor:
        await install_version(host, 1)
        await wait_until_async(lambda: executor.get_state().loading_version)
        request = GenerationRequest("a", 1, version=1, can_hand_off=can_hand_off)
        executor.start(request, sink := RecordingSink())
        has_failed.set()
        expected_code = "version_unavailable" if can_hand_off else "worker_lost"
        assert await sink.wait_for_outcome() == expected_code
