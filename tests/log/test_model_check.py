"""Exhaustive bounded checks. WEIGHTCAST_LONG_TESTS=1 adds scenarios that take minutes each."""

import os

import pytest

from tests.support.log_defects import DEFECTS
from tests.support.log_model_checker import InvariantViolationError, ModelChecker, State
from tests.support.log_scenarios import LONG_SCENARIOS, SCENARIOS
from weightcast.log.messages import ReadReplicaState

DETECTING_SCENARIOS = {
    "old_disk_votes_without_recovery": "durability",
    "recovering_replica_counts_itself": "durability",
    "recovery_proceeds_after_timeout": "durability",
    "recovery_skips_promises": "first_round_against_ballot",
    "recovery_skips_proposals": "cluster_restart",
    "recovery_skips_epochs": "fencing",
    "recovery_ends_before_the_last_page": "lease_and_paged_recovery",
    "no_confirmation_after_prepare": "first_round_against_ballot",
    "no_confirmation_after_accept": "durability",
    "ballots_repeat": "two_ballots",
    "incarnations_repeat": "durability",
    "first_round_is_reused": "takeover",
    "accepted_entry_is_served": "read_during_append",
    "unknown_outcome_is_a_failure": "failure_is_final",
    "head_is_highest_chosen": "read_after_append",
    "entry_before_content": "content_before_entry",
    "commit_restores_lost_entry": "restore_during_append",
    "parent_restores_lost_entry": "restore_during_append",
    "copied_disks_are_trusted": "undeclared_restore",
    "lower_epochs_propose": "fencing",
    "epoch_is_granted_twice": "epoch_uniqueness",
    "discarded_proposal_is_completed": "discard",
    "prepare_ignores_revocations": "rollback_after_revocation",
    "accept_ignores_leases": "lease_expiry",
    "lease_ignores_accepted_version": "lease_expiry",
    "lease_is_not_confirmed": "lease_and_restart",
    "lease_is_timed_from_reply": "lease_expiry",
    "lease_is_shortened_after_reply": "lease_shortens",
    "lease_is_lengthened_before_reply": "lease_lengthens",
    "late_request_replaces_newer_lease": "lease_lengthens",
    "cluster_restart_assumes_short_leases": "lease_and_cluster_restart",
    "release_leaves_admission_open": "lease_release",
    "late_release_ends_newer_lease": "lease_release",
    "recovery_skips_revocations": "revocation",
    "recovery_skips_leases": "lease_and_restart",
    "cluster_restart_forgets_leases": "lease_and_cluster_restart",
    "clean_stop_saves_no_lease": "lease_and_clean_restart",
    "own_crash_is_ignored": "lease_and_one_crash",
    "crash_of_a_peer_is_ignored": "lease_and_one_crash",
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_every_interleaving_is_safe(name):
    state_count = ModelChecker(SCENARIOS[name]).explore_states()
    print(f"{name}: {state_count=}")
    assert state_count > 1000


@pytest.mark.skipif(not os.environ.get("WEIGHTCAST_LONG_TESTS"), reason="takes minutes")
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("name", LONG_SCENARIOS)
def test_every_interleaving_of_a_long_scenario_is_safe(name):
    state_count = ModelChecker(LONG_SCENARIOS[name]).explore_states()
    print(f"{name}: {state_count=}")
    assert state_count > 100_000


@pytest.mark.parametrize(("defect_name", "scenario_name"), DETECTING_SCENARIOS.items())
def test_injected_defect_is_detected(defect_name, scenario_name, monkeypatch):
    DEFECTS[defect_name].inject(monkeypatch)
    with pytest.raises(InvariantViolationError):
        ModelChecker(SCENARIOS[scenario_name]).explore_states()


def test_recovery_replies_that_are_not_matched_to_their_request_are_detected():
    class StaleReplyChecker(ModelChecker):
        """A peer's reply to an earlier recovery can arrive as the reply to this one."""

        def get_replies(self, state: State, index: int, request_id: int):
            replies = super().get_replies(state, index, request_id)
            if isinstance(self.messages.values[request_id], ReadReplicaState):
                _, stale_id = self.handle_request(self.initial_replica_ids[index], request_id, 0)
                replies.append((state.replica_ids[index], stale_id))
            return replies

    with pytest.raises(InvariantViolationError, match="two entries are chosen"):
        StaleReplyChecker(SCENARIOS["durability"]).explore_states()
