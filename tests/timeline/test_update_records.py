"""The host's recorder and the merge of the records, on a simulated clock."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from weightcast.broadcast.messages import LinkPurpose
from weightcast.format.partition import Partition
from weightcast.log.entry import LogEntry
from weightcast.system.tasks import cancel_tasks
from weightcast.timeline import host_recorder, reader
from weightcast.timeline.activation_tracker import ActivationTracker
from weightcast.timeline.display import format_explanation
from weightcast.timeline.explanation import HostOutcome, Spread, explain_records
from weightcast.timeline.messages import (
    MAX_RECORD_COUNT,
    Cause,
    ClockReading,
    HostRecord,
    HostTimeline,
    OriginTimeline,
    ReadTimeline,
    Wait,
)
from weightcast.timeline.reader import FleetRecords, Reply, estimate_offset
from weightcast.versions.state import (
    HostState,
    VersionLoad,
    VersionPhase,
    WorkerState,
    WorkerTarget,
)


def create_entry(version):
    return LogEntry(version, "digest", f"update{version}", "", 1, "request", {})


class FakeLink:
    def __init__(self, address):
        self.purpose = LinkPurpose.RELAY
        self.connection = SimpleNamespace(peer=address)
        self.stream = SimpleNamespace(is_busy=False)


class SimulatedHost:
    def __init__(self, monkeypatch):
        self.now_seconds, self.state = 0.0, HostState()
        clock = SimpleNamespace(monotonic=lambda: self.now_seconds)
        monkeypatch.setattr(host_recorder, "time", clock)
        self.recorder = host_recorder.HostRecorder(lambda: self.state)

    def observe_download(self, version, chunk_counts, is_pausing=False):
        """`chunk_counts` has the missing chunks by source."""
        download = SimpleNamespace(
            update_id=f"update{version}",
            is_pausing=is_pausing,
            transfer=SimpleNamespace(received=int(not chunk_counts), required_mask=1),
            count_awaited_chunks=lambda: {FakeLink(a): n for a, n in chunk_counts.items()},
            origin_addresses=("origin",),
            verified_share=0.5,
            start_seconds=0.0,
            received_bytes=1,
        )
        self.recorder.observe_download(download)

    def report_worker(self, version, phase):
        loads = (VersionLoad(version, phase=phase),)
        keeper = WorkerState("keeper", kept_version=1, max_loaded_versions=1)
        worker = WorkerState("worker", loads=loads, max_loaded_versions=1)
        self.state = HostState(workers=(worker, keeper))
        self.recorder.observe_engines()

    def read_waits(self, version):
        waits = self.recorder.read_timeline(version, "").waits
        return {(wait.cause, wait.peer): wait.seconds for wait in waits if wait.seconds}


def test_each_second_from_the_notice_to_the_load_has_one_cause(monkeypatch):
    host = SimulatedHost(monkeypatch)
    recorder = host.recorder
    host.report_worker(1, VersionPhase.LOADED)
    steps = [
        (lambda: host.observe_download(2, {"relay": 1}), 100),  # Before the commit.
        (lambda: (recorder.record_notice(create_entry(2)), recorder.set_wait(Cause.SLOT)), 1),
        (lambda: host.observe_download(2, {"relay": 3, "origin": 1}), 8),
        (lambda: host.observe_download(2, {"relay": 1}, is_pausing=True), 3),
        (lambda: (host.observe_download(2, {}), recorder.record_notice(create_entry(3))), 4),
        (lambda: recorder.record_activation(2), 5),
        (lambda: recorder.set_worker_targets({"worker": WorkerTarget(head_version=2)}), 7),
        (lambda: host.report_worker(1, VersionPhase.UNLOADING), 9),
        (lambda: host.report_worker(2, VersionPhase.LOADING), 10),
        (lambda: host.report_worker(2, VersionPhase.LOADED), 20),
    ]
    for run_step, seconds in steps:
        run_step()
        host.now_seconds += seconds
    assert host.read_waits(2) == {
        (Cause.SLOT, ""): 1,
        (Cause.RELAY, "relay"): 6,
        (Cause.ORIGINS, ""): 2,
        (Cause.PACING, ""): 3,
        (Cause.VERIFICATION, ""): 4,
        (Cause.LOAD_PERMIT, "worker"): 5,
        (Cause.REQUESTS, "worker"): 9,
        (Cause.ENGINE, "worker"): 17,
    }
    assert recorder.read_timeline(2, "").record.engine_load_seconds == 147
    assert host.read_waits(3) == {(Cause.OTHER_VERSION, ""): 55}


def test_a_replicas_load_is_not_charged_to_one_engine(monkeypatch):
    host = SimulatedHost(monkeypatch)
    leader = WorkerState("leader", loads=(VersionLoad(2, phase=VersionPhase.LOADING),))
    host.state = HostState(workers=(leader,), partition=Partition(0, 2))
    host.recorder.record_notice(create_entry(2))
    host.recorder.record_activation(2)
    host.now_seconds += 3
    assert host.read_waits(2) == {(Cause.REPLICA, "leader"): 3}


def test_a_host_whose_worker_dies_during_the_load_is_reported_without_an_engine(monkeypatch):
    host = SimulatedHost(monkeypatch)
    host.report_worker(5, VersionPhase.LOADING)
    host.recorder.record_notice(create_entry(5))
    host.recorder.record_activation(5)
    host.now_seconds, host.state = 3, HostState()
    host.recorder.observe_engines()
    explanation = explain_hosts({"host": Reply(host.recorder.read_timeline(5, ""), 1000, 0)})
    assert "Of the ready hosts, 1 had no engine" in "\n".join(format_explanation(explanation))


def test_a_host_keeps_bounded_records_and_reports_the_version_to_which_it_skipped(monkeypatch):
    host = SimulatedHost(monkeypatch)
    last_version = 2 * MAX_RECORD_COUNT + 4
    for version in range(2, last_version + 1, 2):
        host.recorder.record_notice(create_entry(version))
    for index in range(100):
        host.observe_download(last_version, {f"relay{index}": 1})
        host.now_seconds += 1
    host.recorder.record_activation(last_version)
    timeline = host.recorder.read_timeline(7, "")
    assert (timeline.dropped_version, timeline.record.activated_version) == (4, last_version)
    assert len(timeline.waits) <= host_recorder.MAX_WAIT_COUNT + len(Cause)
    assert sum(wait.seconds for wait in timeline.waits) == 100


@pytest.mark.parametrize(
    ("unix_seconds", "expected"), [(1001, (951, 3)), (7, (952, 2)), (1004.5, (952, 2))]
)
def test_a_wall_clock_counts_only_if_it_lies_within_the_call(unix_seconds, expected):
    assert estimate_offset(ClockReading(50, unix_seconds), 1000, 1004) == expected


def create_reply(waits, boot_seconds, is_ready=True, start_seconds=-10, dropped_version=0):
    """The commit is at Unix time 1000, and the host's monotonic clock counts from its boot."""
    notice_seconds = 1000 - boot_seconds
    end_seconds = notice_seconds + sum(wait.seconds for wait in waits)
    record = HostRecord(5, notice_seconds, False, notice_seconds, *[end_seconds] * 4 * is_ready)
    fields = notice_seconds + start_seconds, dropped_version, record, waits, [], ""
    return Reply(HostTimeline("", *fields), boot_seconds, 0.001)


def explain_hosts(hosts, commit_times=(None, 130, 100)):
    origins = [Reply(OriginTimeline(seconds, {}), 900, 0.001) for seconds in commit_times]
    records = FleetRecords(create_entry(5), False, origins, hosts, dict.fromkeys(hosts, ""), 2)
    return explain_records("default", records)


def test_the_hosts_date_a_commit_that_only_a_late_origin_remembers():
    hosts = {"host": create_reply([Wait(Cause.PACING, "", 2)], 0)}
    explanation = explain_hosts(hosts, commit_times=(None, 130, None))
    assert (explanation.commit_source, explanation.fleet.stages["activation"].last) == ("hosts", 2)


def test_the_text_calls_no_host_new_if_the_commit_time_is_unknown():
    reply = create_reply([], 0)
    reply.timeline.record.is_first_notice = True
    text = "\n".join(format_explanation(explain_hosts({"host": reply}, commit_times=[None])))
    assert "No process remembers its commit" in text
    assert "started after" not in text


def test_the_spread_counts_unfinished_hosts_and_omits_those_without_a_time():
    hosts = {f"host{n}": create_reply([Wait(Cause.PACING, "", n)], 7 * n) for n in range(1, 20)}
    hosts["unfinished"] = create_reply([Wait(Cause.SLOT, "", 3)], 0, is_ready=False)
    hosts["new"] = create_reply([Wait(Cause.SLOT, "", 500)], 0, start_seconds=1)
    hosts["dropped"] = create_reply([Wait(Cause.SLOT, "", 500)], 0, dropped_version=5)
    hosts["dead"] = "Connection refused"
    explanation = explain_hosts(hosts)
    assert explanation.fleet.stages["activation"] == Spread(10, 18, None)
    assert explanation.host_counts == dict(zip(HostOutcome, (19, 1, 1, 1, 1), strict=True))
    assert [host.address for host in explanation.hosts[:2]] == ["unfinished", "host19"]
    text = "\n".join(format_explanation(explanation))
    assert "The slowest, unfinished, waited most for a slot." in text
    assert "--json lists 14 more." in text


def test_a_wait_for_several_complete_sources_is_one_for_the_own_link():
    def create_relay_waits(**seconds_by_relay):
        return [Wait(Cause.RELAY, *item) for item in seconds_by_relay.items()]

    hosts = {
        "fast0": create_reply([Wait(Cause.ORIGINS, "", 1)], 0),
        "fast1": create_reply([Wait(Cause.ORIGINS, "", 1)], 0),
        "slow_link": create_reply(create_relay_waits(fast0=5, fast1=3), 0),
        "slow_parent": create_reply(create_relay_waits(fast0=7, fast1=1), 0),
        "late_parents": create_reply(create_relay_waits(slow_link=6, slow_parent=2), 0),
        "short_wait": create_reply(
            [Wait(Cause.ORIGINS, "", 0.5), Wait(Cause.LEARNER, "", 0.25)], 0
        ),
    }
    assert {host.address: host.waits[0] for host in explain_hosts(hosts).hosts} == {
        "fast0": Wait(Cause.ORIGINS, "", 1),
        "fast1": Wait(Cause.ORIGINS, "", 1),
        "slow_link": Wait(Cause.LINK, "", 7),  # The relays lacked the chunks for 1 s.
        "slow_parent": Wait(Cause.RELAY, "fast0", 7),
        "late_parents": Wait(Cause.RELAY, "slow_link", 6),
        "short_wait": Wait(Cause.ORIGINS, "", 0.5),
    }


def test_a_version_has_an_activation_time_once_each_earlier_host_has_it():
    tracker = ActivationTracker()
    tracker.record_head(1, 0, is_settled=True)  # The head at the planner's start.
    for address in ("fast", "slow", "lost"):
        tracker.record_host(address, 0, 1)
        tracker.record_host(address, 1, 2)
    tracker.record_host("fast", 2, 10)  # Before the origin's notice.
    tracker.record_head(2, 11, is_settled=True)
    tracker.record_head(3, 20, is_settled=True)
    tracker.record_host("new", 0, 21)
    tracker.record_host("fast", 3, 22)
    tracker.record_host("slow", 3, 25)
    assert tracker.list_durations() == {}
    tracker.remove_host("lost")
    tracker.record_host("new", 3, 90)
    assert tracker.list_durations() == {2: 15, 3: 5}


async def test_silent_hosts_are_queried_a_few_at_a_time_until_the_timeout(monkeypatch):
    dialed_addresses = []

    async def dial_forever(address, config, role):
        dialed_addresses.append(address)
        await asyncio.Event().wait()

    monkeypatch.setattr(reader, "dial", dial_forever)
    monkeypatch.setattr(reader, "PEER_TIMEOUT_SECONDS", 3600)
    addresses = [f"host{index}" for index in range(10_000)]
    query_hosts = partial(reader.query_peers, None, addresses, ReadTimeline(1), HostTimeline)
    task = asyncio.create_task(query_hosts(3600))
    for _ in range(4 * reader.MAX_CONNECTION_COUNT):
        await asyncio.sleep(0)
    await cancel_tasks([task])
    assert dialed_addresses == addresses[: reader.MAX_CONNECTION_COUNT]
    replies = await query_hosts(0.1)
    assert replies == dict.fromkeys(addresses, "no reply within --timeout-seconds 0.1")
