"""Known ways to get the log wrong, injected by editing the source of a production function."""

import inspect
import textwrap
from collections.abc import Callable
from typing import Any, NamedTuple

import pytest

from weightcast.log import reads
from weightcast.log.disk_loss import describe_lost_disks
from weightcast.log.lease_holder import LeaseHolder
from weightcast.log.lease_table import LeaseTable
from weightcast.log.proposer import Proposer, PublisherEpoch
from weightcast.log.recovery import Recovery
from weightcast.log.replica import Replica


class Defect(NamedTuple):
    function: Callable[..., Any]
    original: str
    replacement: str

    def inject(self, monkeypatch: pytest.MonkeyPatch) -> None:
        source = inspect.getsource(self.function)
        assert source.count(self.original) == 1, f"{self.original!r} is not once in\n{source}"
        namespace: dict[str, Any] = {}
        mutated = textwrap.dedent(source.replace(self.original, self.replacement))
        exec(mutated, self.function.__globals__, namespace)
        monkeypatch.setattr(self.function, "__code__", namespace[self.function.__name__].__code__)


_CONFIRMATION = "(yield from self._quorum.confirm_votes(request, votes))"
_MAJORITY_ONLY = (
    "self._quorum.has_majority([v for v in votes.values() if v.outcome.name[0] == 'G'])"
)
_START_OF_RECOVERY = "replica = self._replica\n"

DEFECTS = {
    # Recovery.
    "old_disk_votes_without_recovery": Defect(
        Recovery.recover_state,
        _START_OF_RECOVERY,
        _START_OF_RECOVERY + "        if replica.acceptor.settings:\n"
        "            return replica.merge_states(replica.acceptor.settings, [], False)\n",
    ),
    "recovering_replica_counts_itself": Defect(
        Recovery._has_active_quorum, ">= required_count", "+ 1 >= required_count"
    ),
    "recovery_proceeds_after_timeout": Defect(
        Recovery.wait_for_peers,
        "            yield Backoff(self._replica.inactive_reason)",
        "            self._has_every_peer = lambda *_: True\n            return {}",
    ),
    "recovery_skips_promises": Defect(
        Replica.merge_states,
        "max(acceptor.promised for acceptor in acceptors)",
        "self.acceptor.promised",
    ),
    "recovery_skips_proposals": Defect(
        Replica.merge_states, "for acceptor in acceptors if", "for acceptor in acceptors[:1] if"
    ),
    "recovery_skips_epochs": Defect(
        Replica.merge_states, "*(state.acceptor.epoch for state in states)", "0"
    ),
    "recovery_ends_before_the_last_page": Defect(
        Recovery.recover_state, "peer.page.reaches_head", "True"
    ),
    "copied_disks_are_trusted": Defect(describe_lost_disks, "state.is_disk_copied", "False"),
    # Paxos.
    "no_confirmation_after_prepare": Defect(
        Proposer._prepare_proposal, _CONFIRMATION, _MAJORITY_ONLY
    ),
    "no_confirmation_after_accept": Defect(Proposer.propose_entry, _CONFIRMATION, _MAJORITY_ONLY),
    "ballots_repeat": Defect(Proposer._prepare_proposal, "self._proposer_id", "'counter'"),
    "incarnations_repeat": Defect(
        Replica.__init__, "self.incarnation = incarnation", "self.incarnation = incarnation[0]"
    ),
    "first_round_is_reused": Defect(
        PublisherEpoch.claim_first_round, "return is_unused", "return True"
    ),
    "accepted_entry_is_served": Defect(
        Replica._handle_cluster_request,
        " self.head,",
        " self.acceptor.accepted.entry if self.acceptor.accepted else self.head,",
    ),
    "unknown_outcome_is_a_failure": Defect(
        Proposer.propose_entry, "self.has_proposed = True", "self.has_proposed = False"
    ),
    "head_is_highest_chosen": Defect(
        reads.is_head_decided, "tail.accepted_version <= head_version", "True"
    ),
    "entry_before_content": Defect(Replica._check_entry, "if not has_content:", "if False:"),
    "commit_restores_lost_entry": Defect(
        Replica._handle_cluster_request, "_learn_from_proposer", "learn_entry"
    ),
    "parent_restores_lost_entry": Defect(
        Replica._check_ballot, "_learn_from_proposer", "learn_entry"
    ),
    "lower_epochs_propose": Defect(
        Replica._check_ballot, "ballot.epoch < self.acceptor.epoch or ", ""
    ),
    "epoch_is_granted_twice": Defect(Replica._grant_epoch, "epoch <= self", "epoch < self"),
    "request_id_is_ignored": Defect(Replica._check_entry, "(entry.request_id)", "(None)"),
    "discarded_proposal_is_completed": Defect(
        Proposer._prepare_proposal, " and v.accepted.ballot >= discarded", ""
    ),
    "prepare_ignores_revocations": Defect(
        Proposer._prepare_proposal, "rollback_version in revoked_versions", "rollback_version < 0"
    ),
    # Leases.
    "accept_ignores_leases": Defect(LeaseTable.request_version, "if not blocking:", "if True:"),
    "lease_ignores_accepted_version": Defect(
        LeaseTable.grant, "max(accepted_version, self.requested_version)", "self.requested_version"
    ),
    "lease_is_renewed_after_request": Defect(
        LeaseTable.grant, "max(accepted_version, self.requested_version)", "accepted_version"
    ),
    "lease_is_not_confirmed": Defect(
        LeaseHolder.renew_lease,
        "yield from self._quorum.confirm_votes(request, votes)",
        _MAJORITY_ONLY,
    ),
    "lease_is_timed_from_reply": Defect(
        LeaseHolder.renew_lease,
        "votes():\n            self._set_deadline(deadline_seconds",
        "votes():\n            self._set_deadline(self._compute_deadline(duration_seconds)",
    ),
    "lease_is_shortened_after_reply": Defect(
        LeaseHolder.renew_lease, "if deadline_seconds < self._deadline_seconds:", "if False:"
    ),
    "lease_is_lengthened_before_reply": Defect(
        LeaseHolder.renew_lease,
        "if deadline_seconds < self._deadline_seconds:",
        "if self._deadline_seconds:",
    ),
    "late_request_replaces_newer_lease": Defect(
        LeaseTable.merge, "max(lease, self._leases.get(record.holder_id, lease))", "lease"
    ),
    "cluster_restart_assumes_short_leases": Defect(
        LeaseTable.assume_unknown_leases, "self._lease_seconds", "self._lease_seconds / 2"
    ),
    "release_leaves_admission_open": Defect(
        LeaseHolder.release_lease, "self._set_deadline(0.0, refusal_code)", "pass"
    ),
    "late_release_ends_newer_lease": Defect(
        LeaseTable.release, " and lease.sequence <= sequence", ""
    ),
    "recovery_skips_revocations": Defect(
        Replica.merge_states, "(state.acceptor.revoked_versions)", "(())"
    ),
    "recovery_skips_leases": Defect(Replica.merge_states, "merge(state.leases)", "merge([])"),
    "cluster_restart_forgets_leases": Defect(
        Replica.merge_states, "self.assume_unknown_hosts()", "pass"
    ),
    "clean_stop_saves_no_lease": Defect(
        Replica.stop_voting, "self._get_table_records()", "self.hosts.get_records()"
    ),
    "own_crash_is_ignored": Defect(
        Recovery._has_every_lease, "self._replica.has_saved_leases", "True"
    ),
    "crash_of_a_peer_is_ignored": Defect(Recovery._has_every_lease, "and all(", "and any("),
    "host_ignores_head_at_start": Defect(LeaseHolder.__init__, "max(floor_version, 1)", "1"),
}
