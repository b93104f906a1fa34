"""Worker selection, without sockets."""

import random
from collections import Counter

from weightcast.fleet.messages import HostReport, RetentionPlan
from weightcast.gateway.worker_table import WorkerTable
from weightcast.versions.state import (
    EngineAction,
    EngineAssignment,
    HostState,
    ResidentVersion,
    WorkerState,
)


def add_host(
    table, name, versions=(1,), evicting=(), retained=(), refusal_code="", action="wait", **fields
):
    fields = {"capacity": 1000, "serving_version": max(versions)} | fields
    worker = WorkerState(name, loaded_version=fields["serving_version"], **fields)
    state = HostState(
        current_version=max(versions),
        is_admitting=not refusal_code,
        refusal_code=refusal_code,
        versions=tuple(ResidentVersion(v, is_evicting=v in evicting) for v in versions),
        workers=(worker,),
    )
    version = 0 if action == "wait" else worker.loaded_version
    assignments = {name: EngineAssignment(EngineAction(action), version)}
    plan = RetentionPlan(retained_versions=retained, engine_assignments=assignments)
    table.update_host(name, HostReport(name, "", state, plan))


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
    add_host(table, "holder", versions=(1, 2))
    add_host(table, "retainer", (1, 2), retained=(1,), refusal_code="lease_expired", capacity=5)
    assert assign_requests(table, 5, version=1) == {"retainer": 5}
    assert assign_requests(table, 5, version=1) == {"holder": 5}
    assert set(assign_requests(table, 50)) == {"evicting", "holder"}
    assert table.choose_worker(3) is None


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
    add_host(table, "holder", versions=(1, 5), serving_version=1, is_single_version=True)
    add_host(table, "reloaded", versions=(1, 5), retained=(1,), is_single_version=True)
    assert assign_requests(table, 20, version=1) == {"holder": 20}
    assert assign_requests(table, 20, version=5) == {"reloaded": 20}
    assert assign_requests(table, 20) == {"reloaded": 20}


def test_keeper_gets_the_handoffs_and_new_requests_only_as_a_fallback():
    table = WorkerTable(seed=1)
    fields = {"versions": (2,), "serving_version": 1, "is_single_version": True}
    add_host(table, "keeper", action="keep", **fields)
    add_host(table, "waiting", **fields)
    assert assign_requests(table, 20, version=1) == {"keeper": 20}
    assert assign_requests(table, 100) == {"waiting": 100}
    table.update_host("waiting", None)
    assert (assign_requests(table, 5), table.admitting_count) == ({"keeper": 5}, 1)


def test_causes_of_a_refusal_end_with_the_next_report():
    table = WorkerTable(seed=1)
    add_host(table, "a", refusal_code="not_ready", engine_error="no tensors", loading_version=2)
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
