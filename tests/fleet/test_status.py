import asyncio
import io
import json
import signal
import subprocess

from rich.console import Console

from tests.support.cluster import wait_until_async
from tests.support.http_api import open_http_api
from weightcast.cli.status_display import render_status
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.fleet.messages import HostReport, RosterSummary, RosterUpdate
from weightcast.fleet.status import summarize_fleet
from weightcast.log.entry import ClusterSettings
from weightcast.versions.state import (
    HostState,
    ResidentVersion,
    VersionLoad,
    VersionPhase,
    WorkerCounters,
    WorkerState,
)


def create_report(index, version, refusal_code="", zone=""):
    worker = WorkerState(
        "worker:1",
        3,
        64,
        serving_version=version,
        counters=WorkerCounters(abort_counts={"pin_timeout": 1}),
    )
    versions = (ResidentVersion(version, pin_count=6),)
    state = HostState(version, not refusal_code, refusal_code, 3, 10**9, versions, (worker, worker))
    return HostReport(f"host{index}:7000", zone, state)


def test_two_thousand_workers_fit_on_one_screen_with_the_lagging_host_first():
    reports = [create_report(index, 20) for index in range(999)]
    reports.append(create_report(999, 15, "version_lag_exceeded", zone="[/red]\x1b[2J"))
    settings, summary = ClusterSettings("id", 60, 900), RosterSummary(1000, True)
    update = RosterUpdate(reports, [], summary, 20, settings, {20: 4})
    output = io.StringIO()
    Console(file=output, width=100).print(render_status(summarize_fleet(update, [])))
    text = output.getvalue()
    assert len(text.splitlines()) < 30
    assert "maximum lag 5" in text
    assert "2,000 pin_timeout" in text
    assert text.index("host999:7000 ([/red]\\x1b[2J)") < text.index("host0:7000")


def test_errors_are_grouped_and_printed_as_text():
    error = "[link=a]no[/link] \x9b2J\u202e\nconfig.json"
    loads = (VersionLoad(20, phase=VersionPhase.LOADING),)
    worker = WorkerState("worker:1", serving_version=18, engine_error=error, loads=loads)
    state = HostState(20, True, "", workers=(worker,))
    reports = [HostReport(f"host{index}:7000", "", state) for index in range(1000)]
    settings, summary = ClusterSettings("id", 60, 900), RosterSummary(1000, True)
    update = RosterUpdate(reports, [], summary, 20, settings, {})
    output = io.StringIO()
    Console(file=output, width=200).print(render_status(summarize_fleet(update, [])))
    text = output.getvalue()
    assert r"worker:1 and 999 more: [link=a]no[/link] \x9b2J\u202e\nconfig.json" in text
    assert "maximum lag 2" in text and "1,000 admitting, 1,000 loading" in text


async def test_status_and_metrics_describe_a_running_cluster(start_cluster):
    cluster = start_cluster(worker_arguments=["--step-interval-seconds=0.05"])
    async with open_http_api(cluster) as api:
        await api.publish(1)
        stream = await api.open_stream(prompt="a", max_tokens=1_000_000)
        await api.publish(2)
        cluster.origins[2].kill()

        async def read_status_with_pin():
            result = await asyncio.to_thread(cluster.run_command, "status", "--json")
            status = json.loads(result.stdout)
            return status["totals"]["active_count"] == 1 and status

        status = await wait_until_async(read_status_with_pin)
        rows = [
            (r["version"], r["serving_worker_count"], r["pin_count"]) for r in status["versions"]
        ]
        assert rows == [(1, 0, 1), (2, 2, 0)]
        assert [host["lag"] for host in status["hosts"]] == [0, 0]
        assert status["origins"][2]["state"] == "unreachable"
        assert "version 2, maximum lag 0" in cluster.run_command("status").stdout
        await api.wait_for_metric("weightcast_origin_fleet_active_requests", 1, cluster.origins[0])
        for agent in cluster.agents:
            assert await api.read_metric("weightcast_agent_current_version", agent) == 2
            assert (
                await api.read_metric("weightcast_agent_downloaded_bytes_total", agent) >= 400_000
            )
        name = "weightcast_agent_origin_downloaded_bytes_total"
        assert sum([await api.read_metric(name, agent) for agent in cluster.agents]) >= 400_000
        stream.response.close()


def test_watch_ends_cleanly_and_errors_name_their_cause(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, should_initialize=False)
    assert "weightcast init" in cluster.run_command("status").stdout
    command = [*WEIGHTCAST_COMMAND, "status", "--watch", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watcher:
        lines = [watcher.stdout.readline() for _ in range(2)]
        watcher.send_signal(signal.SIGINT)
        watcher.communicate(timeout=30)  # A closed pipe would fail a line that is being printed.
    assert ([json.loads(line)["head_version"] for line in lines], watcher.returncode) == ([0, 0], 0)
    rejected = cluster.run_command("status", environment={"WEIGHTCAST_FLEET_TOKEN": "x" * 16})
    cluster.origins[0].kill()
    unreachable = cluster.run_command("status")
    for result, cause in ((rejected, "WEIGHTCAST_FLEET_TOKEN"), (unreachable, "refused")):
        assert (result.returncode, cause in result.stderr) == (1, True), result.stderr
        assert "Traceback" not in result.stderr
