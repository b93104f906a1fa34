import math

from weightcast.fleet.messages import HostReport
from weightcast.gateway.reload_progress import ReloadProgress
from weightcast.versions.state import HostState, WorkerState


def test_engine_load_progresses_until_it_ends_or_its_worker_hangs(monkeypatch):
    def report_worker(**fields):
        state = HostState(workers=(WorkerState("worker:1", **fields),))
        progress.update_host("host:1", HostReport("host:1", "", state))

    progress, now_seconds = ReloadProgress(), 0.0
    monkeypatch.setattr("weightcast.gateway.reload_progress.get_boot_seconds", lambda: now_seconds)
    for last_fields in ({}, {"loading_version": 1, "refusal_code": "worker_lost"}):
        report_worker(loading_version=1)
        now_seconds += 500
        assert (progress.get_idle_seconds(1), progress.get_idle_seconds(2)) == (0, math.inf)
        report_worker(**last_fields)
        now_seconds += 7
        assert progress.get_idle_seconds(1) == 7


def test_only_the_first_retry_of_a_failed_load_is_progress(monkeypatch):
    progress, now_seconds, idle_times = ReloadProgress(), 0, []
    monkeypatch.setattr("weightcast.gateway.reload_progress.get_boot_seconds", lambda: now_seconds)
    for loading_version, error_version in [(1, 0), *[(0, 1), (1, 1)] * 3, (0, 0), (1, 1)]:
        worker = WorkerState("w:1", loading_version=loading_version, error_version=error_version)
        progress.update_host("host:1", HostReport("host:1", "", HostState(workers=(worker,))))
        now_seconds += 1
        idle_times.append(progress.get_idle_seconds(1))
    assert idle_times == [0, 1, 0, 1, 2, 3, 4, 5, 0]
