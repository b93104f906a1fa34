"""What a worker asks its agent to lease."""

from unittest.mock import MagicMock

from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.state import WorkerTarget
from weightcast.worker.version_set import VersionSet


def test_keeper_needs_its_last_admitted_version_from_a_restarted_agent():
    """If the head cannot load, only that version can return to service, and a lease never falls."""
    versions = MagicMock()
    versions.get_engine_notice.return_value = MagicMock(target=WorkerTarget(), head_version=3)
    version_set = VersionSet(
        MagicMock(max_loaded_versions=1), versions, MagicMock(), 30.0, MagicMock(), MagicMock()
    )
    version_set.admitted_version, version_set.kept_version = 2, 1
    version_set.failures.record_failure(3, "it lacks a tensor")
    version_set._observe_agent(AdmissionRecord(agent_id="new", current_version=3), 0.0)
    assert version_set.lease_version == 2


def test_keeper_needs_that_version_too_before_the_restarted_agent_has_a_current_one():
    versions = MagicMock()
    versions.get_engine_notice.return_value = MagicMock(target=WorkerTarget(), head_version=0)
    version_set = VersionSet(
        MagicMock(max_loaded_versions=1), versions, MagicMock(), 30.0, MagicMock(), MagicMock()
    )
    version_set.admitted_version, version_set.kept_version = 2, 1
    version_set.served = [MagicMock(version=1, was_current=False)]
    version_set.failures.record_failure(3, "it lacks a tensor")
    version_set._observe_agent(record := AdmissionRecord(agent_id="new"), 0.0)
    version_set._observe_versions(record, 0.0)
    assert version_set.lease_version == 2
