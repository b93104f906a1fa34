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
