"""Which worker a session, a group or a long prompt gets."""

from collections import Counter, defaultdict

import pytest

from weightcast.api.requests import CompletionRequest
from weightcast.fleet.messages import HostReport
from weightcast.gateway import route_table
from weightcast.gateway.affinity import AffinityRouter, compute_affinity_keys
from weightcast.gateway.shared_state import SharedState, create_state_file
from weightcast.gateway.worker_table import WorkerTable
from weightcast.versions.state import HostState, ResidentVersion, WorkerState

ADDRESSES = [f"worker{index}" for index in range(16)]
LONG_PROMPT = "a" * 2000


class Gateway:
    def __init__(self, addresses=ADDRESSES, shared_state=None, zone=""):
        self.table = WorkerTable(seed=0, shared_state=shared_state, zone=zone)
        self.router = AffinityRouter(self.table)
        for address in addresses:
            self.report_worker(address)

    def report_worker(self, address, version=1, zone=""):
        workers = (WorkerState(address, capacity=100, serving_version=version),)
        state = HostState(version, True, "", versions=(ResidentVersion(version),), workers=workers)
        self.table.update_host(address, HostReport(address, zone, state))

    def route_request(self, prompt="a", session_id=None, group_id="", is_running=False):
        request = CompletionRequest(prompt=prompt, max_tokens=1, group_id=group_id)
        keys = compute_affinity_keys(request, session_id)
        worker = self.router.choose_worker(keys, 1 if session_id else None)
        self.table.set_own_count(worker, worker.own_count + is_running)
        return worker.address


def test_gateways_agree_on_sessions_and_a_lost_worker_moves_only_its_own():
    first, second = Gateway(), Gateway(ADDRESSES[:0:-1])
    routes = {str(index): first.route_request(session_id=str(index)) for index in range(3200)}
    assert max(Counter(routes.values()).values()) < 1.5 * 200
    for session_id, address in routes.items():
        assert (second.route_request(session_id=session_id) == address) == (address != "worker0")


@pytest.mark.parametrize("fields", [{"prompt": LONG_PROMPT}, {"session_id": "a"}])
def test_busy_key_spreads_over_the_fleet(fields):
    gateway = Gateway()
    loads = Counter(gateway.route_request(is_running=True, **fields) for _ in range(640))
    assert max(loads.values()) <= 1.5 * 40


def test_group_leaves_its_worker_only_at_its_capacity():
    gateway = Gateway()
    loads = Counter(gateway.route_request(group_id="a", is_running=True) for _ in range(120))
    assert sorted(loads.values()) == [20, 100]


def test_conversations_with_one_system_prompt_spread_and_each_returns():
    gateway = Gateway()
    prompts = [[0] * 300 + [index] * 1000 for index in range(1, 201)]
    addresses = list(map(gateway.route_request, prompts))
    assert len(set(addresses)) > 12
    assert [gateway.route_request(prompt + [7] * 5000) for prompt in prompts] == addresses


def test_new_request_does_not_follow_its_prefix_to_an_older_version():
    gateway = Gateway()
    old_address = gateway.route_request(LONG_PROMPT)
    for address in sorted(set(ADDRESSES) - {old_address}):
        gateway.report_worker(address, version=2)
    assert gateway.route_request(LONG_PROMPT) != old_address


def test_routes_are_bounded_and_the_least_recently_used_is_replaced(monkeypatch):
    monkeypatch.setattr(route_table, "BUCKET_COUNT", 5)
    routes, keys = SharedState().routes, range(1000, 1100)
    for key in keys:
        routes.set_route(key, 1)
        routes.set_route(1000, 1)
    assert [key for key in keys if key in routes] == [1000, *range(1061, 1100)]


@pytest.fixture
def processes():
    with create_state_file() as descriptor:
        return [Gateway(shared_state=SharedState(descriptor, index)) for index in range(4)]


def test_conversations_return_through_any_process_of_a_gateway(processes):
    prompts = [[0] * 300 + [index] * 1000 for index in range(1, 201)]
    addresses = list(map(processes[0].route_request, prompts))
    assert [
        processes[1].route_request(prompt + [7] * 5000) for prompt in prompts[::-1]
    ] == addresses[::-1]


def test_processes_of_a_gateway_see_each_others_load_at_once(processes):
    (address,) = {processes[0].route_request(group_id="a", is_running=True) for _ in range(50)}
    assert address not in {processes[1].route_request(is_running=True) for _ in range(300)}


def test_session_and_prefix_return_to_their_zone_once_it_has_a_worker():
    gateway, requests = Gateway(zone="near"), [{"session_id": "s"}, {"prompt": LONG_PROMPT}]
    assert {gateway.route_request(**fields) for fields in requests} <= set(ADDRESSES)
    gateway.report_worker("local", zone="near")
    assert {gateway.route_request(**fields) for fields in requests} == {"local"}


def test_a_cold_adapter_keeps_to_few_workers_and_a_hot_one_spreads():
    gateway, counts, workers = Gateway(), Counter(), defaultdict(set)
    for index in range(400):
        model = "hot" if index % 2 else f"cold{index % 100}"
        counts[model] += 1
        request = CompletionRequest(prompt="a", max_tokens=1, model=model)
        worker = gateway.router.choose_worker(
            compute_affinity_keys(request, None, counts[model]), 1
        )
        gateway.table.set_own_count(worker, worker.own_count + 1)
        workers[model].add(worker)
    assert len(workers.pop("hot")) >= 12
    assert sum(map(len, workers.values())) <= 1.2 * len(workers)
    assert max(item.own_count for item in gateway.table.workers_by_position.values()) <= 1.5 * 25
