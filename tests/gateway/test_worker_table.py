"""Worker selection, without sockets."""

import random
from collections import Counter
from unittest.mock import Mock

from weightcast.fleet.messages import HostPlan, HostReport
from weightcast.gateway import worker_table
from weightcast.gateway.worker_table import WorkerTable
from weightcast.versions.state import (
    HostState,
    ResidentVersion,
    VersionLoad,
    VersionPhase,
    WorkerState,
    WorkerTarget,
)


def add_host(
    table,
    name,
    versions=(1,),
    evicting=(),
    retained=(),
    surplus=(),
    refusal_code="",
    zone="",
    **fields,
):
    fields = {"capacity": 1000, "serving_version": max(versions), "deadline_seconds": 30} | fields
    worker = WorkerState(name, **{"loads": (VersionLoad(fields["serving_version"]),)} | fields)
    state = HostState(
        current_version=max(versions),
        is_admitting=not refusal_code,
        refusal_code=refusal_code,
        versions=tuple(ResidentVersion(v, is_evicting=v in evicting) for v in versions),
        workers=(worker,),
    )
    target = WorkerTarget(max(versions), (*retained, *surplus), surplus_versions=surplus)
    table.update_host(name, HostReport(name, zone, state, HostPlan(retained, {name: target})))


def assign_requests(table, request_count, version=None):
    counts = Counter()
    for _ in range(request_count):
        worker = table.choose_worker(version)
        worker.own_count += 1
        counts[worker.address] += 1
    return counts


def test_load_is_even_over_2000_workers():
    table = WorkerTable(seed=1)
    for index in range(2000):
        add_host(table, f"w{index}")
    counts = assign_requests(table, 40_000)
    assert len(counts) == 2000
    assert max(counts.values()) <= 23


def test_first_worker_with_a_new_version_is_preferred_but_not_flooded():
    table = WorkerTable(seed=1)
    add_host(table, "new", versions=(1, 2))
    for index in range(49):
        add_host(table, f"w{index}")
    assert 110 <= assign_requests(table, 5000)["new"] <= 130


def test_load_from_other_gateways_and_capacity_count():
    table = WorkerTable(seed=1)
    add_host(table, "busy", active_count=500)
    add_host(table, "small", capacity=100)
    add_host(table, "large", capacity=900)
    assert assign_requests(table, 100) == {"small": 10, "large": 90}


def test_full_worker_on_the_newest_version_loses_to_a_free_one():
    table = WorkerTable(seed=1)
    add_host(table, "new", versions=(2,), capacity=10, active_count=10)
    add_host(table, "old", capacity=10, active_count=9)
    assert table.choose_worker(None).address == "old"


def test_resumption_prefers_retainers_and_avoids_evicting_or_draining_workers():
    table = WorkerTable(seed=1)
    add_host(table, "evicting", versions=(1, 2), evicting=(1,))
    add_host(table, "draining", versions=(1, 2), retained=(1,), is_draining=True)
    add_host(table, "holder", versions=(1, 2), surplus=(1,))
    add_host(table, "retainer", (1, 2), retained=(1,), refusal_code="lease_expired", capacity=5)
    assert assign_requests(table, 5, version=1) == {"retainer": 5}
    assert assign_requests(table, 5, version=1) == {"holder": 5}
    assert set(assign_requests(table, 50)) == {"evicting", "holder"}
    assert table.choose_worker(3) is None


def test_version_without_a_target_gets_requests_only_while_no_origin_answers():
    table = WorkerTable(seed=1)
    add_host(table, "a", versions=(1, 2))
    assert table.choose_worker(1) is None
    table.is_plan_stale = lambda: True
    assert table.choose_worker(1).address == "a"


def test_unreachable_excluded_and_removed_workers_are_not_chosen():
    table = WorkerTable(seed=1)
    add_host(table, "a")
    worker = table.choose_worker(None)
    assert table.choose_worker(None, {worker}) is None
    table.set_reachable(worker, False)
    add_host(table, "a")
    assert table.choose_worker(1) is None
    table.set_reachable(worker, True)
    assert table.choose_worker(1) is worker
    table.update_host("a", None)
    assert (table.choose_worker(None), table.choose_worker(1), table.worker_count) == (
        None,
        None,
        0,
    )


def test_refusal_code_is_the_most_common_one():
    table = WorkerTable(seed=1)
    assert table.get_refusal_code() == "not_ready"
    for name, code in [("a", "lease_expired"), ("b", "lease_expired"), ("c", "not_ready")]:
        add_host(table, name, refusal_code=code)
    assert table.get_refusal_code() == "lease_expired"


def test_single_version_worker_gets_only_requests_that_its_engine_can_run():
    table = WorkerTable(seed=1)
    add_host(table, "holder", versions=(1, 5), serving_version=1, max_loaded_versions=1)
    add_host(table, "reloaded", versions=(1, 5), retained=(1,), max_loaded_versions=1)
    assert assign_requests(table, 20, version=1) == {"holder": 20}
    assert assign_requests(table, 20, version=5) == {"reloaded": 20}
    assert assign_requests(table, 20) == {"reloaded": 20}


def test_handoffs_go_to_the_keeper_that_moves_last_until_it_has_enough():
    table = WorkerTable(seed=1)
    fields = {"versions": (2,), "serving_version": 1, "max_loaded_versions": 1}
    add_host(table, "last", retained=(1,), loads=(VersionLoad(1, token_count=900),), **fields)
    add_host(table, "keeper", retained=(1,), loads=(VersionLoad(1, token_count=100),), **fields)
    add_host(table, "next", surplus=(1,), **fields)
    assert assign_requests(table, 32, version=1) == {"last": 32}
    assert assign_requests(table, 68, version=1) == {"keeper": 50, "last": 18}


def test_keeper_gets_new_requests_only_while_the_head_has_enough():
    table = WorkerTable(seed=1)
    add_host(table, "keeper", (2,), retained=(1,), serving_version=1, max_loaded_versions=1)
    add_host(table, "head", (2,), max_loaded_versions=1)
    assert assign_requests(table, 32) == {"head": 32}
    assert assign_requests(table, 10) == {"keeper": 10}


def test_worker_that_is_unloading_gets_no_request():
    table = WorkerTable(seed=1)
    add_host(
        table, "a", max_loaded_versions=1, loads=(VersionLoad(1, phase=VersionPhase.UNLOADING),)
    )
    assert (table.choose_worker(None), table.choose_worker(1)) == (None, None)


def test_new_requests_get_only_the_head_from_25_seconds_after_its_publish(monkeypatch):
    table, clock = WorkerTable(seed=1), Mock(monotonic=lambda: 0.0)
    monkeypatch.setattr(worker_table, "time", clock)
    add_host(table, "old", versions=(2,), serving_version=1)
    add_host(table, "failed", versions=(2,), serving_version=1, error_version=2)
    add_host(table, "new", versions=(2,))
    table.record_head(2)
    clock.monotonic = lambda: 24.9
    assert set(assign_requests(table, 100)) == {"old", "failed", "new"}
    clock.monotonic = lambda: 25.0
    assert set(assign_requests(table, 100)) == {"failed", "new"}
    for name in ("failed", "new"):
        table.update_host(name, None)
    assert (assign_requests(table, 5), table.admitting_count) == ({"old": 5}, 1)


def test_gateway_reports_only_a_lasting_outage_of_a_registered_worker(monkeypatch):
    table = WorkerTable()
    add_host(table, "a")
    table.set_reachable(table.choose_worker(1), False)
    monkeypatch.setattr(worker_table, "MIN_UNREACHABLE_SECONDS", 3600.0)
    assert table.list_unreachable_addresses(1) == ()
    monkeypatch.setattr(worker_table, "MIN_UNREACHABLE_SECONDS", 0.0)
    assert table.list_unreachable_addresses(1) == ("a",)
    table.update_host("a", None)
    assert table.list_unreachable_addresses(1) == ()


def test_causes_of_a_refusal_end_with_the_next_report():
    table = WorkerTable(seed=1)
    loads = (VersionLoad(2, phase=VersionPhase.LOADING),)
    add_host(table, "a", refusal_code="not_ready", engine_error="no tensors", loads=loads)
    assert (table.get_reported_cause(), table.loading_count) == ("worker a: no tensors", 1)
    add_host(table, "a")
    assert (table.get_reported_cause(), table.loading_count) == ("", 0)


def test_workers_with_few_requests_are_rarely_idle():
    table, generator, step_count = WorkerTable(seed=1), random.Random(1), 20_000
    for index in range(8):
        add_host(table, f"w{index}")
    workers, running, idle_count = list(table.workers_by_position.values()), [], 0
    for _ in range(step_count):
        while len(running) < 4 * len(workers):
            running.append(table.choose_worker(None))
            running[-1].own_count += 1
        running.pop(generator.randrange(len(running))).own_count -= 1
        idle_count += sum(not worker.own_count for worker in workers)
    assert idle_count < 1e-4 * step_count * len(workers)


def test_requests_leave_their_zone_only_once_it_is_full():
    table = WorkerTable(seed=1, zone="near")
    for index in range(100):
        for zone in ("near", "far"):
            add_host(table, f"{zone}{index}", zone=zone, capacity=10)
    assert {name[:3] for name in assign_requests(table, 1000)} == {"nea"}
    assert {name[:3] for name in assign_requests(table, 500, version=1)} == {"far"}


def test_zone_gets_each_version_that_it_has_and_can_run():
    table = WorkerTable(seed=1, zone="near")
    add_host(table, "far", versions=(1, 2, 3), retained=(1, 2), zone="far")
    for index in range(8):
        add_host(table, f"near{index}", versions=(2,), zone="near")
    for version, is_local in (None, True), (1, False), (2, True), (3, False):
        assert table.choose_worker(version).is_local == is_local
        assert version is None or table.find_hashed_worker(7, version).is_local == is_local
    refused = set()
    while (worker := table.choose_worker(None, refused)).is_local:
        refused.add(worker)
    assert len(refused) == worker_table.MAX_LOCAL_REFUSAL_COUNT
    for index in range(8):
        add_host(table, f"near{index}", versions=(2,), zone="moved")
    assert table.local_admitting_count == 0


def test_new_requests_of_a_large_fleet_prefer_linked_workers_until_those_are_busier(monkeypatch):
    monkeypatch.setattr(worker_table, "MAX_SPARE_LINK_COUNT", 10)
    table = WorkerTable(seed=1)
    for index in range(100):
        add_host(table, f"host{index}")
    linked = set(list(table.workers_by_position.values())[:10])
    for worker in linked:
        table.set_linked(worker, True)
    assert {table.choose_worker(None) for _ in range(100)} == linked
    assert max(assign_requests(table, 400).values()) <= 6
