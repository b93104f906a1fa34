"""Each schedule runs twice: it keeps every promise, and breaks one without its mechanism."""

import time
from pathlib import Path

import pytest

from tests.faults.harness import Harness, StartScenario
from tests.faults.history import Completion, Publish
from tests.faults.injector import open_keeping_metadata
from tests.faults.recorder import wait_until
from weightcast.cli.init import DEFAULT_LEASE_SECONDS
from weightcast.config import DEFAULT_MIN_LEASE_SECONDS

CORRUPTION_STRIDE_BYTES = 32 * 1024  # Every step of the engine reads a corrupt byte.


def assert_result(harness: Harness, violated_promise: str | None) -> None:
    if violated_promise is None:
        harness.assert_promises_kept()
    else:
        report = harness.finish_run()
        assert violated_promise in report.violated_promises, report.figures


@pytest.mark.parametrize(("defect", "violated_promise"), [(None, None), ("pinning", "P1")])
def test_slot_is_needed_while_a_request_runs(
    start_scenario: StartScenario, defect: str | None, violated_promise: str | None
):
    harness = start_scenario(seed=41, agent_count=2, defect=defect)
    streams = []
    for _ in range(5):  # Five pinned versions cannot fit in three slots.
        streams.append(harness.start_request(harness.cluster.workers[0], 100_000))
        harness.recorder.wait_until_served(harness.recorder.publish_versions(1, is_dense=True))
    harness.run_request(harness.cluster.workers[0], 10)  # The others step meanwhile.
    for _, future in streams:
        future.cancel()
    if defect is None:
        error_codes = [completion.error_code for completion, _ in streams]
        assert error_codes.count("version_evicted") >= 3, error_codes  # The head has one slot.
    assert_result(harness, violated_promise)


@pytest.mark.parametrize(("defect", "violated_promise"), [(None, None), ("lease", "P5")])
def test_paused_relay_refuses_work_then_skips_to_the_head(
    start_scenario: StartScenario, defect: str | None, violated_promise: str | None
):
    harness = start_scenario(seed=42, defect=defect)
    agent, worker = harness.cluster.agents[0], harness.cluster.workers[0]
    with harness.injector.pause(agent):
        head_version = harness.advance_fleet(5, agent)
        probe = harness.run_request(worker)
    harness.recorder.wait_until_served(head_version)
    if defect is None:
        assert probe.error_code in ("lease_expired", "version_lag_exceeded"), probe
        completions = harness.history.get_records(Completion)
        versions = {c.version for c in completions if c.address == worker.address and c.labels}
        assert versions == {1, head_version}
    assert_result(harness, violated_promise)


@pytest.mark.parametrize(
    ("fault", "defect", "violated_promise"),
    [("kill", None, None), ("pause", None, None), ("pause", "lease", "P5")],
)
def test_fast_learner_passes_a_dead_host_with_default_leases(
    start_scenario: StartScenario, fault: str, defect: str | None, violated_promise: str | None
):
    harness = start_scenario(
        seed=44, agent_count=3, lease_seconds=DEFAULT_LEASE_SECONDS, defect=defect
    )
    agent, worker = harness.cluster.agents[0], harness.cluster.workers[0]
    training = harness.recorder.training
    time.sleep(1.5 * DEFAULT_MIN_LEASE_SECONDS)  # Leases grow now, and must shrink again.
    harness.recorder.start_publishing(0.1, timeout_seconds=DEFAULT_LEASE_SECONDS / 3)
    wait_until(lambda: training.head_version > 10, "the learner had a cadence")
    with getattr(harness.injector, fault)(agent):  # Its worker runs on.
        last_version = training.head_version + 10
        wait_until(lambda: training.head_version > last_version, "the learner passed the host")
        probe = harness.run_request(worker)
    assert not [publish for publish in harness.history.get_records(Publish) if publish.error]
    assert (probe.status == 503) == (defect is None), probe
    assert_result(harness, violated_promise)


def corrupt_file(path: Path) -> bytes:
    """Flip bytes after the safetensors header, and return the new content.

    As with damaged memory, the file's metadata stays the same. Pause its agent meanwhile.
    """
    with open_keeping_metadata(path) as file:
        content = bytearray(file.read())
        for offset in range(CORRUPTION_STRIDE_BYTES, len(content), CORRUPTION_STRIDE_BYTES):
            content[offset] ^= 0xFF
        file.seek(0)
        file.write(content)
    return bytes(content)


def has_other_content(path: Path, content: bytes) -> bool:
    try:
        return path.read_bytes() != content
    except FileNotFoundError:
        return False


@pytest.mark.parametrize(("defect", "violated_promise"), [(None, None), ("verification", "P1")])
def test_relay_serves_chunks_that_changed_after_verification(
    start_scenario: StartScenario, defect: str | None, violated_promise: str | None
):
    harness = start_scenario(seed=43, agent_count=1, gateway_count=0, defect=defect)
    cluster, injector = harness.cluster, harness.injector
    relays = [cluster.add_agent(worker_count=0) for _ in range(2)]
    with injector.kill(*injector.get_host_processes(cluster.agents[0]), disk="empty"):
        version = harness.recorder.publish_versions(1, is_dense=True)
        directories = [relay.data_directory / "versions" / str(version) for relay in relays]
        wait_until(lambda: all(d.exists() for d in directories), "the relays had the version")
        paths = [path for directory in directories for path in directory.rglob("*.safetensors")]
        with injector.pause(*relays):
            corrupt_contents = {path: corrupt_file(path) for path in paths}
    harness.recorder.wait_until_served(version)
    if defect is None:
        wait_until(
            lambda: any(has_other_content(path, corrupt_contents[path]) for path in paths),
            "a relay repaired its copy",
        )
    assert_result(harness, violated_promise)
