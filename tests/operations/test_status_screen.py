import io

import pytest
from rich.console import Console

from weightcast.cli.status_display import render_screen
from weightcast.fleet.messages import HostReport, RosterSummary, RosterUpdate
from weightcast.fleet.status import OriginStatus, summarize_fleet
from weightcast.log.entry import ClusterSettings
from weightcast.versions.state import HostState, ResidentVersion, WorkerCounters, WorkerState

HEAD_VERSION = 1020


def create_report(index, current_version=HEAD_VERSION, refusal_code=""):
    worker = WorkerState(
        "worker:1",
        200,
        4096,
        serving_version=current_version,
        counters=WorkerCounters(abort_counts={"pin_timeout": 1}),
    )
    versions = (ResidentVersion(1012 + index % 8, 150), ResidentVersion(current_version, 250))
    state = HostState(
        current_version, not refusal_code, refusal_code, 3, 420 * 10**9, versions, (worker, worker)
    )
    return HostReport(f"10.0.{index // 250}.{index % 250}:7001", "", state)


@pytest.mark.parametrize("height", [24, 50])
def test_watch_shows_the_worst_of_two_thousand_workers_at_any_terminal_height(height):
    reports = [*map(create_report, range(999)), create_report(999, 1015, "version_lag_exceeded")]
    settings, summary = ClusterSettings("id", 60, 900), RosterSummary(1000, True)
    update = RosterUpdate(reports, ["10.0.9.9:7001"], summary, HEAD_VERSION, settings, {})
    origins = [OriginStatus(f"origin{index}:7000", "ready") for index in range(4)]
    origins.append(OriginStatus("origin4:7000", "unreachable", "Connection refused"))
    console = Console(file=io.StringIO(), width=80, height=height)
    console.print(render_screen(console, summarize_fleet(update, origins), 4e6))
    text = console.file.getvalue()
    assert len(text.splitlines()) <= height
    for expected in ("4 of 5 ready", "origin4:7000 unreachable", "10.0.3.249:7001"):
        assert expected in text
    assert text.count("version_lag_exceeded") == 2  # In the summary, and unbroken in its row.
    assert ("older versions" in text) == (height == 24)
