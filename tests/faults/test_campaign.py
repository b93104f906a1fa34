"""A short run of the random campaign. `python -m tests.faults campaign` runs the long one."""

from tests.faults.campaign import Campaign
from tests.faults.cluster import has_privileges
from tests.faults.harness import MIB, StartScenario


def test_random_overlapping_faults(start_scenario: StartScenario):
    isolation = {"link_mbit": 1000, "disk_bytes": 1024 * MIB} if has_privileges() else {}
    harness = start_scenario(seed=61, agent_count=6, **isolation)
    Campaign(harness, has_privileges=has_privileges()).run(fault_count=10)
    harness.assert_promises_kept()


def test_random_overlapping_faults_with_an_archive_url(start_scenario: StartScenario, tmp_path):
    isolation = {"link_mbit": 1000, "disk_bytes": 1024 * MIB} if has_privileges() else {}
    harness = start_scenario(seed=62, archive_url=(tmp_path / "storage").as_uri(), **isolation)
    Campaign(harness, has_privileges=has_privileges()).run(fault_count=10)
    harness.assert_promises_kept()
