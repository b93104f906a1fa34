"""Every origin is restored from a backup while all other processes keep running."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from tests.faults.harness import StartScenario
from tests.faults.recorder import wait_until
from tests.faults.restores import REVOCATION_SECONDS
from tests.faults.timeline import FAULT_MARGIN_SECONDS, ORIGIN_RECOVERY_SECONDS


def test_hosts_follow_the_restored_log(start_scenario: StartScenario):
    harness = start_scenario(seed=71, python_client_count=1)
    cluster, injector, recorder = harness.cluster, harness.injector, harness.recorder
    gateway = cluster.gateways[0]
    saved_session = harness.create_session(harness.advance_fleet())
    harness.back_up_origins()
    lost_version = harness.advance_fleet(3)
    lost_session = harness.create_session(lost_version)
    streams = [harness.start_request(server, 100_000) for server in (gateway, *cluster.workers)]
    overtaken, killed, matched = map(injector.get_host_processes, cluster.agents[:3])
    with injector.pause(*overtaken), injector.kill(*killed):
        with injector.pause(*matched):  # Until the restored log has two new versions.
            head_version = harness.restore_origins()
            recorder.wait_until_served(head_version, [cluster.workers[3].address])
            harness.advance_fleet(2, *overtaken, *killed, *matched)
        recorder.wait_until_served(head_version + 2, [cluster.workers[2].address])
        harness.advance_fleet(1, *overtaken, *killed)
    # The checker accepts tokens of a lost version for this long after the last fault.
    margin_seconds = FAULT_MARGIN_SECONDS + ORIGIN_RECOVERY_SECONDS + REVOCATION_SECONDS
    time.sleep(harness.history.setup.lease_seconds + margin_seconds)
    for _, future in streams:
        future.cancel()
    turns = [harness.run_request(gateway, session=item) for item in (saved_session, lost_session)]
    harness.assert_promises_kept()
    assert [(turn.status, turn.error_code) for turn in turns] == 2 * [(410, "session_expired")]


def test_restore_between_an_upload_and_its_commit(start_scenario: StartScenario):
    harness = start_scenario(seed=72, agent_count=2)
    recorder, learner = harness.recorder, harness.recorder.training.learner
    harness.back_up_origins()
    harness.advance_fleet()
    update = recorder.training.draw_update(is_dense=True)

    def resume_learner() -> bool:
        learner.process.send_signal(signal.SIGCONT)  # It stops before each attempt to commit.
        return future.done()

    with ThreadPoolExecutor(1) as executor:
        with harness.injector.record_fault("pause"):
            future = executor.submit(
                learner.publish_content, *update, timeout_seconds=15, pauses_before_commit=True
            )
            wait_until(learner.is_paused, "the upload was durable")
            harness.restore_origins()
        wait_until(resume_learner, "the publish ended")
    for entry in wait_until(lambda: recorder.read_log().entries, "the log was read"):
        assert recorder.fetch_version(entry.version).weights_sha256 is not None, entry
    harness.assert_promises_kept()


def test_undeclared_restore_is_refused_until_it_is_declared(start_scenario: StartScenario):
    harness = start_scenario(seed=73, agent_count=2)
    cluster, injector = harness.cluster, harness.injector
    harness.back_up_origins()
    harness.advance_fleet(2)
    with injector.record_fault("undeclared_restore", cluster.origins):
        with injector.kill(*cluster.origins, disk="old"):
            pass
        result = cluster.run_command("init")
        assert result.returncode == 1 and "`weightcast restore " in result.stderr, result
        publish = harness.recorder.training.attempt_publish(timeout_seconds=3)
        assert publish.version is None and "`weightcast restore " in publish.detail, publish
        harness.recorder.wait_until_served(harness.restore_origins())
    harness.advance_fleet()
    harness.assert_promises_kept()
