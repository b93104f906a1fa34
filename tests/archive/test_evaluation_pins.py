"""The archive keeps an evaluation's version between its requests, and across a restart."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from msgspec.structs import replace

from tests.archive.test_retention import (
    MAX_PIN_SECONDS,
    FakeLog,
    clock,  # noqa: F401
    store_upload,
)
from tests.support.cluster import wait_until_async
from tests.support.host import install_version, open_host, run_executor, wait_for_serving_version
from tests.support.packs import open_store
from tests.worker.test_executor_slow_engine import start_request
from weightcast.agent import fleet_reporter
from weightcast.config import EVALUATION_GRACE_SECONDS, MIB
from weightcast.engines.standin import StandinEngine
from weightcast.fleet.evaluations import find_evaluation_versions
from weightcast.fleet.messages import HostReport, RequestVersion, RosterSummary
from weightcast.fleet.roster import Roster
from weightcast.origin import fleet_service, pinned_versions
from weightcast.origin.archive_retention import ArchiveRetention
from weightcast.origin.fleet_service import FleetService
from weightcast.origin.pinned_versions import PinnedVersions
from weightcast.versions.state import HostState, WorkerState
from weightcast.worker import executor as executor_module

LIMIT_BYTES = int(6.5 * MIB)  # Five versions, and the space for the next.


async def create_full_archive(directory, clock):  # noqa: F811
    """Return a log of 6 versions, of which 1 and 2 are protected until MAX_PIN_SECONDS."""
    log, store = FakeLog(), open_store(directory, LIMIT_BYTES)
    retention = ArchiveRetention(log, store, list)
    for _ in range(6):
        log.append_entry(await store_upload(store))
        await retention.run_periodic_work()
    clock.seconds = MAX_PIN_SECONDS - 10.0
    return log, retention


async def test_restart_keeps_an_evaluations_version_whose_age_protection_ends(tmp_path, clock):  # noqa: F811
    log, retention = await create_full_archive(tmp_path, clock)
    retention.get_pinned_versions, retention.get_evaluation_versions = lambda: [1, 2], lambda: [1]
    await retention.run_periodic_work()
    clock.seconds += 20

    retention = ArchiveRetention(log, store := open_store(tmp_path, MIB), list)
    await retention.run_periodic_work()

    assert store.packs.keys() == set(log.update_ids) - {log.get_update_id(2)}
    clock.seconds += EVALUATION_GRACE_SECONDS
    await retention.run_periodic_work()
    assert store.packs.keys() == set(log.update_ids[2:])


async def test_starting_origin_removes_no_version_until_hosts_have_reconnected(tmp_path, clock):  # noqa: F811
    log, _ = await create_full_archive(tmp_path, clock)
    clock.seconds += 20
    retention = ArchiveRetention(log, store := open_store(tmp_path, LIMIT_BYTES), list)
    retention.adopt_progress(Mock(first_protected_version=3, head_ages=[], pinned_versions=[]))
    await retention.drop_old_versions(MIB)  # Before it has loaded its marks.
    retention.is_roster_settled = lambda: False
    upload = asyncio.create_task(retention.free_space(MIB))
    await retention.run_periodic_work()
    assert store.packs.keys() == set(log.update_ids) and not upload.done()

    retention.get_pinned_versions, retention.is_roster_settled = lambda: [1], lambda: True
    await retention.run_periodic_work()

    await upload
    assert store.packs.keys() == set(log.update_ids) - {log.get_update_id(2)}


async def test_relayed_report_ends_the_wait_for_a_hosts_pins(tmp_path, monkeypatch):
    read_summary = AsyncMock(return_value=RosterSummary(1, True, ""))
    monkeypatch.setattr(fleet_service, "_read_summary", read_summary)
    monkeypatch.setattr(fleet_service, "SETTLE_INTERVAL_SECONDS", 0.01)
    log = Mock(settings=None, head=None, is_active=True)
    fleet = FleetService(Mock(), "origin:1", Mock(), [Mock(address="origin:2")], log, tmp_path)
    pins, settling = PinnedVersions(fleet), asyncio.create_task(fleet._settle_roster())
    await wait_until_async(lambda: read_summary.await_count > 1)
    assert not pins.is_roster_settled()

    fleet._record_relayed_report(HostReport("host:1", "", HostState(9)))

    await wait_until_async(pins.is_roster_settled)
    assert not fleet.get_summary().is_settled
    settling.cancel()


@pytest.mark.parametrize(("is_evaluation", "expected_versions"), [(True, {1}), (False, set())])
async def test_request_that_no_heartbeat_reports_starts_the_grace_period(
    tmp_path, monkeypatch, is_evaluation, expected_versions
):
    monkeypatch.setattr(pinned_versions, "get_boot_seconds", get_seconds := Mock(return_value=0.0))
    fleet = FleetService(Mock(), "origin:1", Mock(), [], Mock(), tmp_path)
    pins = PinnedVersions(fleet)
    fleet._request_version(RequestVersion(1, is_evaluation))
    assert pins.find_versions() == {1}

    fleet._request_deadlines.clear()
    get_seconds.return_value = EVALUATION_GRACE_SECONDS - 1
    assert pins.find_versions() == expected_versions
    get_seconds.return_value = EVALUATION_GRACE_SECONDS + 1
    assert pins.find_versions() == set()


@pytest.mark.parametrize("does_host_return", [False, True])
def test_evaluation_of_a_departed_host_stays_pinned(monkeypatch, does_host_return):
    def find_versions_at(seconds: float) -> set[int]:
        get_seconds.return_value = seconds
        return pins.find_evaluation_versions()

    monkeypatch.setattr(pinned_versions, "get_boot_seconds", get_seconds := Mock())
    fleet = Mock(roster=Roster(), find_evaluation_versions=set, max_pin_seconds=MAX_PIN_SECONDS)
    pins, worker = PinnedVersions(fleet), WorkerState("worker:1", evaluation_counts={1: 1, 2: 0})
    fleet.roster.record_report(HostReport("host:1", "", HostState(9, workers=(worker,))), 0.0)
    assert find_versions_at(0.0) == {1, 2}
    fleet.roster.remove_host("host:1")
    assert find_versions_at(100.0) == {1}

    if does_host_return:
        fleet.roster.record_report(HostReport("host:1", "", HostState(9)), 100.0)
    assert find_versions_at(MAX_PIN_SECONDS - 1) == (set() if does_host_return else {1})
    assert find_versions_at(MAX_PIN_SECONDS + EVALUATION_GRACE_SECONDS) == set()


@pytest.mark.parametrize(("is_draining", "expected_versions"), [(True, set()), (False, {1})])
def test_last_report_of_a_departed_host_replaces_the_scanned_one(
    monkeypatch, is_draining, expected_versions
):
    def record_report(**fields) -> None:
        worker = WorkerState("worker:1", evaluation_counts={1: 1}, **fields)
        fleet.roster.record_report(HostReport("host:1", "", HostState(9, workers=(worker,))), 0.0)

    monkeypatch.setattr(pinned_versions, "get_boot_seconds", get_seconds := Mock(return_value=0.0))
    fleet = Mock(roster=Roster(), find_evaluation_versions=set, max_pin_seconds=MAX_PIN_SECONDS)
    pins = PinnedVersions(fleet)
    record_report()
    assert pins.find_evaluation_versions() == {1}
    record_report(is_draining=is_draining)
    fleet.roster.remove_host("host:1")
    get_seconds.return_value = EVALUATION_GRACE_SECONDS + 1
    assert pins.find_evaluation_versions() == expected_versions


@pytest.mark.parametrize(("does_worker_stop", "expected_versions"), [(True, set()), (False, {1})])
async def test_stopping_agent_reports_whether_its_evaluations_continue(
    monkeypatch, does_worker_stop, expected_versions
):
    def set_worker(**fields) -> None:
        worker = WorkerState("worker:1", evaluation_counts={1: 1}, **fields)
        host.get_state.return_value = HostState(9, workers=(worker,))

    monkeypatch.setattr(fleet_reporter, "WORKER_STOP_TIMEOUT_SECONDS", 60.0 * does_worker_stop)
    host, call = Mock(), AsyncMock()
    origins = MagicMock(**{"__len__.return_value": 1})
    origins[0].connection.call = call
    reporter = fleet_reporter.FleetReporter(origins, "host:1", "", host, Mock(), Mock())
    set_worker()
    reporter._build_report()
    shutdown = asyncio.create_task(reporter.send_last_heartbeat())
    await asyncio.sleep(0)
    set_worker(is_draining=does_worker_stop)
    host.add_change_callback.call_args.args[0]()
    await shutdown
    assert call.call_args.args[0].report.state.find_running_evaluations() == expected_versions


async def test_worker_reports_a_direct_evaluation_that_has_ended(tmp_path, monkeypatch):
    async with open_host(tmp_path, 4) as host, run_executor(tmp_path, StandinEngine(0)) as executor:
        for version in (1, 2):
            await install_version(host, version)
        await wait_for_serving_version(executor, 2)
        for report_seconds, expected_versions in ((600.0, {1}), (0.0, set())):
            monkeypatch.setattr(executor_module, "EVALUATION_REPORT_SECONDS", report_seconds)
            start_request(executor, version=1, is_evaluation=True, max_tokens=1)
            await wait_until_async(lambda: not executor.active_count)
            state = HostState(2, workers=(executor.get_state(),))
            report = HostReport("host:1", "", state)
            fleet = Mock(roster=Roster(), find_evaluation_versions=set)
            fleet.roster.reports[report.address] = report

            assert PinnedVersions(fleet).find_evaluation_versions() == expected_versions
            assert find_evaluation_versions([report], [], []) == set()  # It keeps no slot.


@pytest.mark.parametrize(("timeout_seconds", "expected_versions"), [(10, set()), (900, {1})])
async def test_evaluation_that_may_outlast_the_grace_period_in_a_drain_stays_pinned(
    tmp_path, timeout_seconds, expected_versions
):
    async with open_host(tmp_path), run_executor(tmp_path, StandinEngine(0)) as executor:
        await executor.drain(timeout_seconds)
        worker = replace(executor.get_state(), evaluation_counts={1: 1})
    assert HostState(9, workers=(worker,)).find_running_evaluations() == expected_versions
