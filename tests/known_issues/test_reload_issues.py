"""Open bugs of workers whose engines hold one version. Each test asserts the correct behavior."""

from msgspec.structs import replace

from tests.fleet.test_engine_load_eviction import create_load_plan, create_shared_host
from tests.known_issues.test_hosts_issues import expect_failure
from weightcast.fleet.eviction import compute_keeper_wait_seconds
from weightcast.worker import reload_schedule


@expect_failure("the limit on the wait reserves no time for the download")
def test_wait_for_a_keeper_leaves_time_for_the_download():
    download_seconds, load_seconds = 10, 12
    state = create_shared_host([1, 9], [1, 0], loaded_version=9, reload_seconds=1.25 * load_seconds)
    state = replace(state, max_resident_versions=2)
    wait_seconds = compute_keeper_wait_seconds(state, create_load_plan(1))
    assert wait_seconds + download_seconds + load_seconds <= 30


@expect_failure("a worker's latest start reserves only a quarter of a load for its requests")
def test_reload_without_a_permit_leaves_the_drain_time(monkeypatch):
    now_seconds, drain_seconds = 0, 10
    monkeypatch.setattr(reload_schedule, "get_boot_seconds", lambda: now_seconds)
    schedule = reload_schedule.ReloadSchedule()
    schedule.record_loaded_version(1, load_seconds=10)
    while now_seconds < 30 and not schedule.is_reload_due(1):
        now_seconds += 1
    assert schedule.drain_deadline_boot_seconds - now_seconds >= drain_seconds
