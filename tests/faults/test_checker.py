"""The checker accepts a correct history, and names the promise that each altered record breaks."""

from hashlib import sha256

import pytest
from msgspec.structs import replace

from tests.faults.check_availability import check_previous_version
from tests.faults.check_log import ObservedLog
from tests.faults.check_outputs import observe_workers
from tests.faults.checker import check_history
from tests.faults.history import (
    ROLLBACK_PUBLISHER,
    Completion,
    Entry,
    Fault,
    Fetch,
    History,
    LogRead,
    Publish,
    Record,
    Restore,
    Revocation,
    Session,
    SessionDeletion,
    Setup,
    TagChange,
    TagRead,
    TokenCount,
    build_history,
    read_history,
)
from tests.faults.reference import Content, WeightsBuilder, compute_tokens
from tests.faults.timeline import FaultTimeline
from weightcast.devtools.bench.probes import PROBE_PROMPT

WORKER, OTHER_WORKER, GATEWAY = "host1:2", "host2:2", "host3:2"
SETUP = Setup(
    origins=["origin1:1", "origin2:1", "origin3:1"],
    gateways=[GATEWAY],
    worker_hosts={WORKER: "host1", OTHER_WORKER: "host2"},
    model_bytes=200_000,
)
HEAD_VERSION = 6  # Version v is published from time v to v + 0.5.


def build_weights(version: int) -> memoryview:
    elements = WeightsBuilder(SETUP.model_bytes).build_elements(Content(1, version))
    return memoryview(elements).cast("B")


def create_publish(version: int, /, **fields) -> Publish:
    publish = Publish(
        publisher="first",
        request_id=f"request{version}",
        content=Content(1, version),
        start=version,
        end=version + 0.5,
        version=version,
        digest=f"digest{version}",
    )
    return replace(publish, **fields)


def create_read(version_count: int, start: float) -> LogRead:
    entries = [Entry(v, f"digest{v}", f"request{v}") for v in range(1, version_count + 1)]
    return LogRead(start=start, end=start + 0.1, entries=entries)


def create_output(version: int, start: float, address: str = GATEWAY, **fields) -> Completion:
    completion = Completion(
        address=address,
        prompt="prompt",
        seed=0,
        max_tokens=4,
        is_stream=True,
        start=start,
        first_token_time=start + 0.1,
        end=start + 0.2,
        status=200,
        labels=[(version, f"digest{version}")],
        token_ids=compute_tokens(build_weights(version), "prompt", 0, 4, SETUP.step_read_bytes),
        outcome="finished",
    )
    return replace(completion, **fields)


def create_history(*records: Record) -> History:
    correct_records = [
        *(create_publish(version) for version in range(1, HEAD_VERSION + 1)),
        create_read(HEAD_VERSION, 7),
        create_output(6, 7, WORKER),
        create_output(6, 7, OTHER_WORKER),
        Session(session_id="session", version=2, start=2.6, end=2.7),
        SessionDeletion(session_id="session", is_acknowledged=True, start=9, end=9.1),
    ]
    return build_history(SETUP, [*correct_records, *records])


TOKENS = create_output(6, 8).token_ids
OTHER_TOKENS = create_output(5, 8).token_ids
ABORT = create_output(6, 8, token_ids=TOKENS[:2], outcome="error", error_code="worker_lost")
DISCONNECT = create_output(6, 8, token_ids=TOKENS[:2], outcome="disconnected")
LAGGING_WORKER = [create_publish(7), create_output(7, 8, WORKER), create_output(7, 40, WORKER)]
FAILED_PUBLISH = create_publish(7, version=None, digest=None, error="OperationTimeoutError")
TIMED_OUT_PUBLISH = replace(FAILED_PUBLISH, end=100)
FAILED_FETCH = Fetch(version=2, start=8, end=9, weights_sha256=None)
FAILED_READ = LogRead(start=8, end=9, entries=None)
ORIGIN_OUTAGE = Fault(kind="kill", targets=["origin1", "origin2"], start=7.5)
HOST_FAULT = Fault(kind="kill", targets=["host2"], start=6.9)
SHORT_PAUSE = Fault(kind="pause", targets=["host2"], start=20, end=20.1)
RETRIES = [replace(FAILED_PUBLISH, start=start, end=start + 5) for start in range(7, 100, 6)]
NO_SPACE = replace(FAILED_PUBLISH, error="InsufficientSpaceError", start=80, end=81)
FULL_DISKS = replace(ORIGIN_OUTAGE, kind="full_disk", end=9)
REFUSED_ROLLBACK = replace(
    NO_SPACE, publisher=ROLLBACK_PUBLISHER, content=Content(1, 2), error="VersionUnavailableError"
)
RANK_FAILURE = replace(FAILED_PUBLISH, rank=1, error="RankFailedError")
RANK_FAULT = Fault(kind="kill", targets=[], start=7.1, end=7.2)
SEEDLESS = create_output(6, 8, seed=None, is_seed_omitted=True, reported_seeds=[0])
REFUSAL = replace(ABORT, address=WORKER, labels=[], token_ids=[], error_code="not_ready", start=12)
REFUSAL.end = 12.1
UNLOADABLE = [create_publish(v, content=Content(1, v, True)) for v in range(7, 11)]
# Versions 5 and 6 are lost, and version 20 has the content of version 4.
RESTORED_OUTPUT = create_output(4, 82, labels=[(20, "digest4")])
RESTORE = [
    Restore(head_version=4, next_version=20, time=20, end=81),
    Fault(kind="restore", targets=SETUP.origins, start=19, end=81),
    replace(
        create_publish(4, publisher=ROLLBACK_PUBLISHER, request_id="restore", start=20, end=81),
        version=20,
    ),
    replace(RESTORED_OUTPUT, address=WORKER),
    replace(RESTORED_OUTPUT, address=OTHER_WORKER),
]
NEW_PUBLISH = replace(create_publish(7, publisher="second", start=90, end=91), version=21)
NEW_OUTPUT = create_output(7, 92, labels=[(21, "digest7")])
RESTORED_READ = create_read(4, 82)
RESTORED_READ.entries.append(Entry(20, "digest4", "restore"))
OPEN_SESSION = Session(session_id="open", version=4, start=4.6, end=4.7)
ENDED_TURN = replace(
    REFUSAL, address=GATEWAY, error_code="session_expired", session_id="open", start=95, end=95.1
)

CORRECT_CASES = {
    "rank with an unknown outcome": [
        create_publish(7),
        replace(RANK_FAILURE, error="PublishOutcomeUnknownError"),
    ],
    "random seed": [SEEDLESS],
    "refusal behind four unloadable versions": [*UNLOADABLE, REFUSAL],
    "unloadable version is never served": [UNLOADABLE[0], create_output(6, 50, WORKER)],
    "restore": [*RESTORE, RESTORED_READ, NEW_PUBLISH, NEW_OUTPUT],
    "lost version within a lease": [*RESTORE, create_output(6, 75, last_token_time=85)],
    "restore ends a session": [*RESTORE, OPEN_SESSION, ENDED_TURN],
    "restore ends a publisher": [
        *RESTORE,
        replace(FAILED_PUBLISH, error="ConfigurationError", start=110, end=111),
    ],
    "lost version is not fetched": [*RESTORE, replace(FAILED_FETCH, version=5, start=90, end=91)],
    "commit without a reply before a restore": [
        *RESTORE,
        replace(FAILED_PUBLISH, error="PublishOutcomeUnknownError", start=18, end=22),
        create_output(7, 18.5),
        NEW_PUBLISH,
    ],
    "nothing added": [],
    "lag of three": [create_output(3, 8)],
    "admitted during a publish": [create_output(2, 6.2)],
    "session turn behind the head": [create_output(2, 8, session_id="session")],
    "resumption behind the head": [
        replace(
            output := create_output(1, 8, resumed_version=1),
            resumed_token_ids=output.token_ids[:1],
            token_ids=output.token_ids[1:],
        )
    ],
    "lost gateway": [DISCONNECT, Fault(kind="kill", targets=["host3"], start=8.1, end=9)],
    "abort without hosts": [ABORT, Fault(kind="kill", targets=["host1", "host2"], start=8)],
    "impaired worker lags": [*LAGGING_WORKER, Fault(kind="pause", targets=["host2"], start=20)],
    "unknown outcome": [
        replace(FAILED_PUBLISH, error="PublishOutcomeUnknownError"),
        create_read(7, 8),
    ],
    "fetch without a majority": [FAILED_FETCH, ORIGIN_OUTAGE],
    "fetch after the last pin": [replace(FAILED_FETCH, start=907, end=908)],
    "publish and read without a majority": [TIMED_OUT_PUBLISH, FAILED_READ, ORIGIN_OUTAGE],
    "publish waits for a lease": [replace(TIMED_OUT_PUBLISH, end=67), HOST_FAULT],
    "retries wait for a lease": [*RETRIES[:12], HOST_FAULT],
    "separate short timeouts": RETRIES[::2],
    "full disks of a majority": [NO_SPACE, replace(FULL_DISKS, end=90)],
    "rollback to a revoked version": [
        Revocation(version=2, start=7, end=8, is_confirmed=True),
        REFUSED_ROLLBACK,
    ],
    "restart repeats an update": [*LAGGING_WORKER, replace(SHORT_PAUSE, kind="kill")],
    "correct fetch": [
        Fetch(version=2, start=8, end=9, weights_sha256=sha256(build_weights(2)).hexdigest())
    ],
}
VIOLATING_CASES = {
    "P1 lost weights under the new digest": [
        *RESTORE,
        NEW_PUBLISH,
        replace(NEW_OUTPUT, token_ids=OTHER_TOKENS),
    ],
    "P1 unloadable version is served": [UNLOADABLE[0], create_output(7, 8)],
    "P1 tokens of another seed": [replace(SEEDLESS, reported_seeds=[1])],
    "P2 new work on a lost version": [
        replace(RESTORE[0], next_version=7),
        RESTORE[1],
        replace(RESTORE[2], version=7),
        create_output(5, 81.5),
    ],
    "P2 lost version keeps running": [*RESTORE, create_output(5, 8, last_token_time=155, end=155)],
    "P2 restore loses a version of the backup": [
        *RESTORE,
        replace(RESTORED_READ, entries=[*RESTORED_READ.entries[:3], RESTORED_READ.entries[4]]),
    ],
    "P2 restored log ends at the backup": [*RESTORE, create_read(4, 82)],
    "P2 restore reuses a number": [*RESTORE, replace(NEW_PUBLISH, version=5)],
    "P2 skipped version is fetched": [
        *RESTORE,
        Fetch(version=5, start=90, end=91, weights_sha256=sha256(build_weights(5)).hexdigest()),
    ],
    "P3 worker goes back in a restore": [*RESTORE, create_output(4, 30, WORKER)],
    "availability to a new publisher after a restore": [
        *RESTORE,
        replace(FAILED_PUBLISH, publisher="new", error="ConfigurationError", start=110, end=111),
    ],
    "P2 rank denies a published version": [RANK_FAILURE, RANK_FAULT, create_read(7, 8)],
    "P2 ranks disagree before a retry": [
        create_publish(7),
        RANK_FAILURE,
        RANK_FAULT,
        create_publish(7, rank=1, start=8, end=9),
    ],
    "P4 host does not follow a restore": [*RESTORE[:4], replace(RESTORE[3], start=120)],
    "P6 request on a lost version hangs": [
        *RESTORE,
        replace(ABORT, end=155, error_code="pin_timeout"),
    ],
    "P6 resumption switches to another digest": [
        create_output(6, 8, resumed_version=6, resumed_digest="other")
    ],
    "P6 session switches to another digest": [
        Session(session_id="other", version=6, digest="other", start=8, end=8.1),
        create_output(6, 9, session_id="other"),
    ],
    "availability of the previous version": [*UNLOADABLE[:3], REFUSAL],
    "availability to healthy ranks": [RANK_FAILURE],
    "seed is not reported": [replace(SEEDLESS, reported_seeds=[None])],
    "seed is constant": 3 * [SEEDLESS],
    "seed changes in a resumption": [replace(SEEDLESS, seed=1, resumed_version=6)],
    "P1 mixed tokens": [create_output(6, 8, token_ids=TOKENS[:2] + OTHER_TOKENS[2:])],
    "P1 wrong token before a disconnect": [
        create_output(6, 8, token_ids=OTHER_TOKENS[:1], outcome="cancelled")
    ],
    "P1 two labels": [create_output(6, 8, labels=[(6, "digest6"), (5, "digest5")])],
    "P1 wrong digest": [create_output(6, 8, labels=[(6, "digest5")])],
    "P2 unpublished version": [create_output(7, 8)],
    "P2 served before the commit": [create_output(6, 6.1), create_read(5, 6.3)],
    "P2 lost version": [create_read(5, 8)],
    "P2 rewritten version": [create_publish(7), create_publish(7, request_id="x", digest="x")],
    "P2 published twice": [create_publish(7, request_id="request6", digest="digest6")],
    "P2 definite failure is published": [FAILED_PUBLISH, create_read(7, 8)],
    "P2 fenced publisher": [create_publish(7, publisher="second"), create_publish(8)],
    "P2 wrong fetch": [Fetch(version=2, start=8, end=9, weights_sha256="0")],
    "P2 version is dropped while it may be pinned": [replace(FAILED_FETCH, start=880, end=881)],
    "P2 one origin fault loses a version": [
        FAILED_FETCH,
        replace(ORIGIN_OUTAGE, targets=["origin1"]),
    ],
    "P3 version decreases": [create_output(5, 8, WORKER)],
    "P4 healthy worker lags": LAGGING_WORKER,
    "P4 one origin fault is no excuse": [
        *LAGGING_WORKER,
        Fault(kind="kill", targets=["origin1"], start=7),
    ],
    "P4 short pause does not restart the time": [*LAGGING_WORKER, SHORT_PAUSE],
    "P4 short outage does not restart the time": [
        *LAGGING_WORKER,
        create_output(7, 50, WORKER),
        replace(ORIGIN_OUTAGE, start=25, end=26),
    ],
    "P5 lag of four": [create_output(2, 8)],
    "P5 stale session": [Session(session_id="stale", version=2, start=8, end=8.1)],
    "P6 truncated output": [create_output(6, 8, token_ids=TOKENS[:3])],
    "P6 unexplained disconnect": [DISCONNECT],
    "P6 undocumented code": [replace(ABORT, error_code="internal")],
    "P6 resumption switches": [create_output(6, 8, resumed_version=5)],
    "P6 altered resumption runs": [create_output(6, 8, resumed_version=6, is_resume_altered=True)],
    "P6 session switches": [create_output(6, 8, session_id="session")],
    "P6 deleted session runs": [create_output(2, 10, session_id="session")],
    "P6 restore undoes a deletion": [*RESTORE, create_output(2, 90, session_id="session")],
    "P6 session outlives a restore": [
        *RESTORE,
        OPEN_SESSION,
        create_output(4, 90, session_id="open"),
    ],
    "P8 session from after a restore expires": [
        *RESTORE,
        replace(OPEN_SESSION, version=20, start=90, end=90.1),
        ENDED_TURN,
    ],
    "P8 needless abort": [ABORT],
    "P8 open session expires": [
        replace(ABORT, error_code="session_expired", session_id="session", labels=[], token_ids=[]),
        Fault(kind="kill", targets=["host1", "host2"], start=8),
    ],
    "availability of publish": [TIMED_OUT_PUBLISH],
    "availability without a lease to wait for": [replace(TIMED_OUT_PUBLISH, end=67)],
    "availability to retries with short timeouts": [*RETRIES, HOST_FAULT],
    "availability after an immediate error": [replace(FAILED_PUBLISH, error="ProtocolError")],
    "availability of rollback": [REFUSED_ROLLBACK],
    "availability long after full disks": [NO_SPACE, FULL_DISKS],
    "availability with one full disk": [NO_SPACE, replace(FULL_DISKS, targets=["origin1"], end=90)],
    "availability to a publisher after a rollback": [
        create_publish(7, publisher=ROLLBACK_PUBLISHER),
        create_publish(8, version=None, digest=None, error="PublisherFencedError"),
    ],
    "availability of the log": [FAILED_READ],
    "availability of space": [replace(FAILED_PUBLISH, error="InsufficientSpaceError")],
    "availability to the only publisher": [replace(FAILED_PUBLISH, error="PublisherFencedError")],
    "availability to a publisher from after a takeover": [
        Fault(kind="takeover_of_running_cluster", targets=SETUP.origins, start=-100, end=-90),
        replace(FAILED_PUBLISH, error="PublisherFencedError"),
    ],
}


def test_reference_engine_matches_the_test_vector():
    weights = memoryview(bytes(range(251)) * 400 + bytes(range(7)) * 3)
    assert compute_tokens(weights, "hello", 7, 4, 65536) == [836767, 41853280, 134056156, 188751382]


def test_sparse_update_changes_one_percent_whatever_the_build_order():
    builder = WeightsBuilder(1 << 20)
    later = builder.build_elements(Content(3, 2)).copy()
    assert 0.009 < (later != builder.build_elements(Content(3, 1))).mean() <= 0.01
    assert (later == builder.build_elements(Content(3, 2))).all()


@pytest.mark.parametrize(
    ("setup_fields", "expected"),
    [
        ({}, {"P8"}),
        ({"is_in_place": True, "max_resident_versions": 2}, {"P8"}),
        ({"max_resident_versions": 2}, set()),
    ],
)
def test_more_old_versions_than_slots_explain_no_abort(setup_fields, expected: set[str]):
    """Two long requests and the aborted one are on three old versions, with two hosts."""
    abort = create_output(4, 6.9, end=8.2, outcome="error", error_code="version_unavailable")
    history = create_history(create_output(2, 2.6, end=9.0), create_output(3, 6.9, end=9.0), abort)
    history.setup = replace(SETUP, **setup_fields)
    assert check_history(history).violated_promises == expected


@pytest.mark.parametrize(
    ("start", "faults", "expected"),
    [(900, [], set()), (950, [], {"availability"}), (950, [replace(ORIGIN_OUTAGE, end=90)], set())],
)
def test_only_protected_versions_fill_an_archive(start: float, faults, expected: set[str]):
    """Six versions are protected until time 905, and four after 907."""
    history = create_history(replace(NO_SPACE, start=start, end=start + 1), *faults)
    history.setup = replace(SETUP, archive_limit_bytes=9 * SETUP.model_bytes)
    assert check_history(history).violated_promises == expected


@pytest.mark.parametrize(
    ("pause_seconds", "period_seconds", "expected"),
    [(4, 44, set()), (11, 200, {"availability"}), (4, 5, {"availability"})],
)
def test_failed_reloads_pause_a_worker_for_a_bounded_time(pause_seconds, period_seconds, expected):
    history = create_history(UNLOADABLE[0])
    history.setup = replace(SETUP, engine="reload")
    for start in range(8, 100, period_seconds):
        history.add_record(create_output(6, start, WORKER))
        history.add_record(replace(REFUSAL, start=start + pause_seconds, end=start + pause_seconds))
    violations = check_previous_version(
        history, ObservedLog(history), observe_workers(history), FaultTimeline(history)
    )
    assert {violation.promise for violation in violations} == expected


@pytest.mark.parametrize("name", CORRECT_CASES)
def test_correct_history_is_accepted(name: str):
    report = check_history(create_history(*CORRECT_CASES[name]))
    assert not report.violations, report.format_violations()


@pytest.mark.parametrize("name", VIOLATING_CASES)
def test_violation_is_reported(name: str):
    report = check_history(create_history(*VIOLATING_CASES[name]))
    assert report.violated_promises == {name.split()[0]}, report.format_violations()


@pytest.mark.parametrize(("update_count", "expected"), [(86, set()), (84, {"P7"})])
def test_throughput_during_an_update_is_compared_with_steady_state(update_count, expected):
    samples = [
        TokenCount(start=time, end=time + 1, count=update_count if time == 6 else 100)
        for time in range(30)
    ]
    samples[:0] = [TokenCount(start=time, end=time + 1, count=0) for time in range(-40, 0)]
    report = check_history(create_history(*samples), is_throughput_checked=True)
    assert report.violated_promises == expected


def test_history_file_round_trip(tmp_path):
    history = History(SETUP, tmp_path / "history.jsonl")
    history.add_record(ABORT)
    history.close()
    assert read_history(tmp_path / "history.jsonl").get_records(Completion) == [ABORT]


@pytest.mark.parametrize(("target", "expected"), [("member1", set()), ("other", {"P8"})])
def test_fault_of_a_member_removes_the_slots_of_its_replica(target: str, expected: set[str]):
    setup = replace(SETUP, member_hosts={WORKER: {"member1:2": "member1"}})
    publishes = [create_publish(version) for version in range(1, HEAD_VERSION + 1)]
    abort = create_output(4, 6.9, end=8.2, outcome="error", error_code="version_unavailable")
    fault = Fault(kind="kill", targets=[target, "host2"], start=7.0, end=9.0)
    history = build_history(setup, [*publishes, create_output(3, 6.9, end=9.0), abort, fault])
    report = check_history(history)
    assert report.violated_promises == expected, report.format_violations()


IDLE_SESSION = Session(session_id="idle", version=6, start=6.6, end=6.7)
NEXT_VERSION = [create_publish(7), create_output(7, 40)]
# The last is 30.9 s after the publication: too late to keep a version, but not yet overdue.
DIRECT_LOAD = [create_output(6, s, OTHER_WORKER, end=s + 3) for s in [*range(9, 39, 2), 38.4]]
OVERDUE_REQUEST = create_output(6, 39, OTHER_WORKER)
LONG_REQUEST = create_output(6, 6.6, end=60)
OLDER_REQUEST = create_output(5, 5.6, end=60)
LATE_PROBE = [
    *(create_publish(version) for version in (7, 8)),
    *(create_output(8, start, WORKER) for start in (9, 210)),
    create_output(
        7,
        6.9,
        OTHER_WORKER,
        prompt=PROBE_PROMPT,
        token_ids=compute_tokens(build_weights(7), PROBE_PROMPT, 0, 4, SETUP.step_read_bytes),
        min_weight_version=7,
        first_token_time=200,
        end=200,
    ),
    create_output(8, 201, OTHER_WORKER),
]


@pytest.mark.parametrize(
    ("records", "expected_promises"),
    [
        ([*LAGGING_WORKER, LONG_REQUEST], set()),
        ([*LAGGING_WORKER, IDLE_SESSION], {"P4"}),
        (LAGGING_WORKER, {"P4"}),
        ([*NEXT_VERSION, LONG_REQUEST], {"P4"}),
        ([create_publish(7), replace(ABORT, start=6.9, first_token_time=7, end=12)], {"P8"}),
        ([*LAGGING_WORKER, *DIRECT_LOAD], {"P4"}),
        ([*LAGGING_WORKER, *DIRECT_LOAD, LONG_REQUEST], set()),
        ([*LAGGING_WORKER, *DIRECT_LOAD, create_output(6, 6.9, OTHER_WORKER, end=20)], set()),
        ([*LAGGING_WORKER, *DIRECT_LOAD, OLDER_REQUEST], {"P4"}),
        ([*LAGGING_WORKER, LONG_REQUEST, OVERDUE_REQUEST], {"P4"}),
        ([*LAGGING_WORKER, LONG_REQUEST, replace(OVERDUE_REQUEST, address=GATEWAY)], {"P4"}),
        (LATE_PROBE, {"P4"}),
    ],
    ids=[
        "keeper",
        "only_an_idle_session",
        "nothing_to_keep",
        "only_keepers",
        "abort_beside_a_free_worker",
        "only_late_requests",
        "late_requests_and_gateway_request",
        "late_requests_and_earlier_request",
        "pin_on_another_version",
        "new_request_on_a_keeper",
        "new_request_through_a_gateway",
        "only_a_waiting_probe",
    ],
)
def test_engine_with_one_version_keeps_it_only_for_a_pin(records, expected_promises):
    history = create_history(*records)
    history.setup = replace(SETUP, is_in_place=True)
    assert check_history(history).violated_promises == expected_promises


@pytest.mark.parametrize(
    ("is_move_confirmed", "read_versions", "expected"),
    [
        (True, [2, 2], set()),
        (True, [1], {"tags"}),
        (False, [1, 2], set()),
        (False, [2, 1], {"tags"}),
        (False, [3], {"tags"}),
    ],
)
def test_reads_of_a_tag_follow_its_changes(is_move_confirmed, read_versions, expected):
    history = create_history(
        TagChange(name="best", version=1, start=7, is_confirmed=True),
        TagChange(name="best", version=2, start=8, is_confirmed=is_move_confirmed),
        *(TagRead(tags={"best": v}, start=9 + i) for i, v in enumerate(read_versions)),
    )
    assert check_history(history).violated_promises == expected


@pytest.mark.parametrize(("tagged_version", "expected"), [(1, {"tags"}), (2, set())])
def test_tagged_version_stays_fetchable_after_its_protection(tagged_version, expected):
    history = create_history(
        TagChange(name="best", version=tagged_version, start=7, is_confirmed=True),
        Fetch(version=1, start=2000, end=2001, weights_sha256=None),
    )
    assert check_history(history).violated_promises == expected
