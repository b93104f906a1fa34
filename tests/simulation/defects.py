"""Known ways to get the design wrong, outside the log, and the check that must notice each."""

from typing import NamedTuple

import pytest

from tests.support import log_defects
from tests.support.log_defects import Defect
from weightcast.agent.admission_writer import AdmissionWriter
from weightcast.agent.host import Host
from weightcast.agent.local_copy import LocalCopy
from weightcast.agent.log_follower import LogFollower
from weightcast.agent.slot import Slot
from weightcast.agent.slot_monitor import SlotMonitor
from weightcast.agent.slot_pool import SlotPool
from weightcast.agent.updater import Updater
from weightcast.api.trajectory import Trajectory
from weightcast.archive import retention
from weightcast.broadcast.chunk_writer import ChunkWriter
from weightcast.broadcast.link_set import LinkSet
from weightcast.broadcast.state.pacing import (
    compute_deadline,
    compute_required_rate,
    compute_spare_rate,
)
from weightcast.broadcast.state.schedule import Schedule
from weightcast.broadcast.streams import ReceivingStream
from weightcast.engines.standin import _StandinModel
from weightcast.fleet.engine_planner import EnginePlanner
from weightcast.fleet.eviction import HandoffWindow
from weightcast.fleet.planner import RetentionPlanner, _PlanningRound
from weightcast.fleet.replicas import fold_reports
from weightcast.gateway.dispatcher import Dispatcher
from weightcast.gateway.worker_link import WorkerLink
from weightcast.log.client import LogClient
from weightcast.log.replica import Replica
from weightcast.origin.archive_refill import ArchiveRefill
from weightcast.origin.archive_retention import ArchiveRetention
from weightcast.origin.content_service import ContentService
from weightcast.origin.health import get_health
from weightcast.origin.log_service import LogService
from weightcast.origin.session_service import SessionService
from weightcast.origin.upload_receiver import UploadReceiver
from weightcast.publisher.log_writer import LogWriter
from weightcast.replica.leader import Leader
from weightcast.replica.link import ReplicaLink
from weightcast.replica.member import Member
from weightcast.sessions.client import SessionClient
from weightcast.store.content import ContentStore
from weightcast.store.deltas import join_deltas
from weightcast.system import directories
from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.local import LocalVersions
from weightcast.versions.pin import VersionPin
from weightcast.versions.revocation_check import RevocationCheck
from weightcast.worker.executor import Executor
from weightcast.worker.fallback_file import FallbackFile
from weightcast.worker.generation import Generation
from weightcast.worker.reload_schedule import ReloadSchedule
from weightcast.worker.served_version import ServedVersion


class SimulatedDefect(NamedTuple):
    scenario: str
    violated_property: str
    edits: list[Defect]


class UnitTestedDefect(NamedTuple):
    test: str  # Under tests/.
    edits: list[Defect]


SIMULATED_DEFECTS = {
    # Control over versions.
    "evaluation_ranks_like_training": SimulatedDefect(
        "evaluation",
        "P8",
        [Defect(Trajectory.__init__, "request.constraint.weight_version is not None", "False")],
    ),
    "rollback_trusts_a_spare_slot": SimulatedDefect(
        "rollback",
        "P1",
        [Defect(LocalCopy._fill_chunk, "if hash_chunk(", "if True or hash_chunk(")],
    ),
    "retention_ignores_a_rollback": SimulatedDefect(
        "rollback_in_full_archive",
        "P2",
        [
            Defect(
                ArchiveRetention._index_entries,
                "_versions[update_id] = version",
                "_versions.setdefault(update_id, version)",
            )
        ],
    ),
    "rollback_takes_an_epoch": SimulatedDefect(
        "rollback",
        "liveness",
        [Defect(LogClient.append_rollback, "current_epoch)", "current_epoch + 1)")],
    ),
    "revocation_awaits_no_host": SimulatedDefect(
        "revocation_with_silent_host",
        "revocation",
        [Defect(Replica._revoke_version, "if awaits_hosts", "if False")],
    ),
    "silent_host_generates_indefinitely": SimulatedDefect(
        "revocation_with_unknown_pin_age",
        "revocation",
        [Defect(RevocationCheck.find_error, "> self._generation_deadline_seconds", "< 0")],
    ),
    "worker_ignores_revocations": SimulatedDefect(
        "revocation_and_restarts",
        "P8",
        [Defect(RevocationCheck.find_error, "version in self._revoked_versions", "False")],
    ),
    "minimum_version_is_ignored": SimulatedDefect(
        "minimum_version",
        "P6",
        [
            Defect(Dispatcher._run_attempts, "worker.serving_version < min_version", "False"),
            Defect(Trajectory.set_source, "describe_conflict(version)", "describe_conflict(2)"),
        ],
    ),
    # Replicas.
    "member_pins_its_own_current_version": SimulatedDefect(
        "replica_with_lagging_member",
        "P1",
        [
            Defect(
                Member._pin_partition,
                "request.version, request.digest",
                "self._versions.read_admission_record().current_version",
            )
        ],
    ),
    "replica_admits_below_the_lease_of_its_leader": SimulatedDefect(
        "replica_with_lagging_member",
        "P5",
        [Defect(LocalVersions.check_admission, "record.lease_version", "0")],
    ),
    "member_ignores_the_digest": SimulatedDefect(
        "replica_with_restored_origin",
        "P1",
        [Defect(Member._pin_partition, "request.digest", "None")],
    ),
    "member_replies_without_checking_its_pin": SimulatedDefect(
        "replica_with_revoked_member",
        "P1",
        [Defect(Member._answer_call, "held.pin.is_valid()", "True")],
    ),
    "leader_waits_forever_for_a_silent_member": SimulatedDefect(
        "replica_host_losses",
        "P8",
        [Defect(ReplicaLink._monitor_peer, "+= KEEPALIVE_SECONDS", "+= 0")],
    ),
    "replica_holds_whatever_its_leader_does": SimulatedDefect(
        "replica_with_replaced_member",
        "P8",
        [Defect(fold_reports, "[leader, *members]", "[leader]")],
    ),
    "hosts_of_a_replica_skip_versions_independently": SimulatedDefect(
        "outpaced_replica",
        "P4",
        [Defect(Leader._select_target_version, "record.head_version", "0")],
    ),
    # Manifest log and archive.
    "entry_is_accepted_without_its_bytes": SimulatedDefect(
        "expired_upload", "P2", [Defect(ContentService._can_accept, "return False", "return True")]
    ),
    "bytes_of_an_undecided_entry_expire": SimulatedDefect(
        "undecided_entry",
        "P4",
        [Defect(ArchiveRetention.get_pending_entries, "return [", "return [] and [")],
    ),
    "unnamed_upload_never_expires": SimulatedDefect(
        "expired_upload",
        "retention",
        [Defect(ArchiveRetention.run_periodic_work, "if expired:", "if False:")],
    ),
    "origin_is_healthy_before_its_refill": SimulatedDefect(
        "replaced_origins",
        "P2",
        [Defect(get_health, "content.describe_recovery()", "''")],
    ),
    "fenced_publisher_takes_another_epoch": SimulatedDefect(
        "two_learners",
        "P2",
        [
            Defect(
                LogWriter.prepare,
                "state = await",
                "self._epoch, self._has_committed = 0, False\n        state = await",
            )
        ],
    ),
    "archive_drops_a_version_that_may_be_pinned": SimulatedDefect(
        "archive_limit", "P2", [Defect(retention.PinHorizon.advance, ">= max_pin_seconds", ">= 0")]
    ),
    "archive_drops_the_base_of_a_kept_version": SimulatedDefect(
        "archive_limit",
        "P2",
        [Defect(retention.find_required_packs, "bases.get(update_id)", "None")],
    ),
    # Broadcast and staging.
    "outpaced_host_never_finishes": SimulatedDefect(
        "outpaced_host",
        "P4",
        [
            Defect(
                Updater._wait_for_content_and_commit,
                "OUTDATED_IDLE_SECONDS if may_yield",
                "OUTDATED_IDLE_SECONDS if True",
            )
        ],
    ),
    "staging_evicts_a_version": SimulatedDefect(
        "staging",
        "P8",
        [
            Defect(
                Updater._acquire_staging_slot,
                "try:\n",
                "try:\n            await self.retention.free_slot()\n",
            )
        ],
    ),
    "staged_version_is_served": SimulatedDefect(
        "staging",
        "P2",
        [
            Defect(
                Updater._wait_for_content_and_commit,
                "self._recent_entries.get(update_id)",
                "LogEntry(self._host.current_version + 1, "
                "(digests := download.sink.table.compute_digests()).digest, update_id, '', 0, '', "
                "{}, table_digest=digests.table_digest) if download.ended.is_set() else None",
            )
        ],
    ),
    "staged_version_is_kept_after_another_wins": SimulatedDefect(
        "staging",
        "P4",
        [Defect(Updater._wait_for_content_and_commit, "> SUPERSEDED_GRACE_SECONDS", "> 1e9")],
    ),
    "late_chunks_are_never_moved": SimulatedDefect(
        "slow_relay",
        "P4",
        [Defect(Schedule._find_late_chunks, "if mask and late_count > 0:", "if False:")],
    ),
    "chain_joins_deltas_of_different_chunk_sizes": SimulatedDefect(
        "delta_chains",
        "deltas",
        [Defect(join_deltas, "!= newest.manifest.chunk_size", "< 0")],
    ),
    "subscriptions_are_never_repeated": SimulatedDefect(
        "refused_chunk", "P4", [Defect(Schedule.plan_subscriptions, "RESUBSCRIBE_SECONDS", "1e9")]
    ),
    "origin_stores_a_delta_without_its_base": SimulatedDefect(
        "corrupt_base_pack",
        "liveness",
        [
            Defect(UploadReceiver._store_upload, "if has_base else", "if True else"),
            # A repair of the base from the hosts would hide it.
            Defect(ArchiveRefill._copy_from_hosts, "reversed(packs)", "()"),
        ],
    ),
    # Verification.
    "payload_digest_is_not_compared": SimulatedDefect(
        "corrupt_payload",
        "P1",
        [Defect(ChunkWriter._verify_payload, "hash_chunk(payload) != header.digest", "False")],
    ),
    "table_digest_is_not_compared": SimulatedDefect(
        "forging_relay",
        "P1",
        [Defect(Updater._download_version, "== entry.get_digests(data.partition)", "is not None")],
    ),
    "pack_is_not_compared_with_its_entry": SimulatedDefect(
        "corrupt_row",
        "P2",
        [Defect(ArchiveRefill._compare_packs_with_log, "!= pack.summary.digests", "is None")],
    ),
    "rebuilt_checksum_is_not_compared": SimulatedDefect(
        "flipped_bit",
        "P1",
        [Defect(ContentStore.rebuild_chunk, "checksum != row.checksum or", "False and")],
    ),
    "recheck_does_not_revoke": SimulatedDefect(
        "flipped_bit", "P1", [Defect(SlotMonitor._repeat_recheck, "if cause:", "if False:")]
    ),
    "limit_stays_raised_after_a_compaction": SimulatedDefect(
        "compaction",
        "archive limit",
        [
            Defect(
                ContentService._compact_oldest_version,
                "logger.info(",
                "store.limit_bytes = (560 + 256) << 10; logger.info(",
            )
        ],
    ),
    # Pacing.
    "streams_are_not_paced": SimulatedDefect(
        "returning_inference",
        "P7",
        [Defect(ReceivingStream._receive_chunk, "self._pacer.wait_for_budget(len(part))", "pass")],
    ),
    "own_cpu_time_counts_as_idle_time": SimulatedDefect(
        "inference_during_update",
        "P7",
        [Defect(compute_spare_rate, "LOAD_MARGIN_MULTIPLE *", "1 *")],
    ),
    "pacing_ignores_idle_time": SimulatedDefect(
        "returning_inference", "P4", [Defect(compute_spare_rate, "1 - LOAD", "0 - LOAD")]
    ),
    "pacing_defers_the_work_to_its_deadline": SimulatedDefect(
        "even_rate", "P7", [Defect(compute_required_rate, "return cpu_seconds /", "return 0 /")]
    ),
    "pacing_overestimates_the_required_rate": SimulatedDefect(
        "even_rate",
        "P7",
        [Defect(compute_required_rate, "return cpu_seconds /", "return 5 * cpu_seconds /")],
    ),
    "pacing_delays_a_small_update": SimulatedDefect(
        "returning_inference", "P4", [Defect(compute_spare_rate, "MIN_SPARE_SHARE", "0.024")]
    ),
    "allocation_is_not_paced": SimulatedDefect(
        "even_rate",
        "P7",
        [Defect(SlotPool._allocate_pages, "self._pacer.wait_for_unused_budget()", "pass")],
    ),
    "pacing_ignores_the_publish_interval": SimulatedDefect(
        "paced_host_behind_publisher",
        "P7",
        [Defect(compute_deadline, "len(commit_times) < 2", "True")],
    ),
    "pacing_ignores_its_deadline": SimulatedDefect(
        "paced_deadline",
        "P4",
        [Defect(compute_deadline, "+ MAX_UPDATE_SECONDS", "+ 1e9")],
    ),
    # Slots and pins.
    "download_is_not_counted_as_a_slot": SimulatedDefect(
        "paused_worker",
        "slot bound",
        [Defect(SlotPool.__init__, "= max_slot_count", "= max_slot_count + 1")],
    ),
    "slot_is_refilled_without_the_exclusive_lock": SimulatedDefect(
        "staging", "P8", [Defect(Slot.try_lock_exclusively, "return False", "return True")]
    ),
    "paused_worker_blocks_its_host": SimulatedDefect(
        "paused_worker", "P4", [Defect(Host.evict, "REVOCATION_GRACE_SECONDS", "math.inf")]
    ),
    "revocation_is_not_checked_before_a_token": SimulatedDefect(
        "paused_worker",
        "P1",
        [Defect(Generation._get_sink_if_pinned, "not self._pin.is_valid()", "False")],
    ),
    "restarted_agent_drops_pinned_versions": SimulatedDefect(
        "agent_restart", "P8", [Defect(Updater._adopt_versions, "logged == entry", "False")]
    ),
    "restarted_agent_trusts_its_slots": SimulatedDefect(
        "agent_restart",
        "P1",
        [Defect(SlotPool.recover_versions, "!= expected_digest", "is None")],
    ),
    "host_compares_only_version_numbers": SimulatedDefect(
        "restored_origins",
        "P8",
        [
            Defect(
                LogFollower._read_confirming_head,
                "logged != known",
                "get_version(head) < known.version",
            )
        ],
    ),
    # Retention and resumption.
    "hosts_hand_a_version_to_each_other": SimulatedDefect(
        "handoff",
        "retention",
        [
            Defect(
                RetentionPlanner.update_plans,
                "standby = tuple(",
                "retained, released = reloads, tuple(host.pin_counts); standby = tuple(",
            )
        ],
    ),
    "attempts_are_not_numbered": SimulatedDefect(
        "handoff", "P8", [Defect(WorkerLink.run_attempt, "next(self._attempt_ids)", "0")]
    ),
    "resumption_repeats_a_token": SimulatedDefect(
        "lost_holder",
        "P1",
        [Defect(Trajectory.create_generation_request, "(self.token_ids)", "(self.token_ids[:-1])")],
    ),
    "resumption_switches_to_the_current_version": SimulatedDefect(
        "lost_holder",
        "P1",
        [
            Defect(Executor.start, "request.version is None", "True"),
            Defect(Trajectory.set_source, "!= (pin.version, pin.digest)", "is None"),
        ],
    ),
    "resumption_needs_admission": SimulatedDefect(
        "lost_holder",
        "P8",
        [
            Defect(
                Executor._select_pinned_version,
                "self._retire_evicted_versions()",
                "self._versions.check_admission(version)",
            )
        ],
    ),
    "lost_version_is_not_reloaded": SimulatedDefect(
        "lost_holder",
        "P8",
        [Defect(_PlanningRound.assign_retainers, "in lost_versions:", "in ():")],
    ),
    "pin_age_restarts_at_a_handoff": SimulatedDefect(
        "lost_holder",
        "P8",
        [Defect(Trajectory.create_generation_request, "pin.age_seconds if pin else 0.0", "0.0")],
    ),
    "origin_answers_for_sessions_before_it_has_caught_up": SimulatedDefect(
        "deleted_session", "P6", [Defect(SessionService._check_caught_up, "== peer_count", ">= 1")]
    ),
    "session_write_is_not_confirmed": SimulatedDefect(
        "overlapping_deletion",
        "P6",
        [Defect(SessionClient._write_record, ", connections))", ", []))")],
    ),
    "origin_needs_every_peer_to_answer_for_sessions": SimulatedDefect(
        "replaced_session_origin",
        "P8",
        [Defect(SessionService._check_caught_up, ">= required_count", "< 0")],
    ),
    # Lag.
    "worker_leaves_the_deadline_to_its_agent": SimulatedDefect(
        "paused_agent",
        "P5",
        [Defect(AdmissionRecord.get_refusal_code, "now_boot_seconds >=", "0 >=")],
    ),
    "origin_ignores_leases": SimulatedDefect(
        "paused_agent", "P5", [log_defects.DEFECTS["accept_ignores_leases"]]
    ),
    "clean_stop_saves_no_lease": SimulatedDefect(
        "clean_restart", "P5", [log_defects.DEFECTS["clean_stop_saves_no_lease"]]
    ),
    "saved_leases_are_ignored": SimulatedDefect(
        "clean_restart", "availability", [Defect(LogService.__init__, "=saved_leases", "=None")]
    ),
    "fallback_outlives_a_newer_admission": SimulatedDefect(
        "unloadable_head",
        "P3",
        [Defect(FallbackFile.remove_fallback, "self._path.exists()", "False")],
    ),
    "host_retires_the_version_of_a_restarting_worker": SimulatedDefect(
        "unloadable_head",
        "availability",
        [Defect(AdmissionWriter._update_fallback_versions, "if has_failed", "if False")],
    ),
    "worker_trusts_a_stored_admission_record": SimulatedDefect(
        "old_host_disk",
        "P3",
        [Defect(LocalVersions.read_admission_record, "record.agent_id != self._agent_id or ", "")],
    ),
    "restarted_agent_serves_its_disk": SimulatedDefect(
        "old_host_disk",
        "P3",
        [
            log_defects.DEFECTS["host_ignores_head_at_start"],
            Defect(
                Updater._adopt_versions,
                "await self._serve_stored_version(entry, data)",
                "self._host.current_version or self._activate(entry)",
            ),
        ],
    ),
    # Engines that hold one version.
    "keeper_reads_the_slot_that_it_gave_up": SimulatedDefect(
        "lost_keeper", "P1", [Defect(_StandinModel.load, "self._engine.copies_weights", "False")]
    ),
    "idle_session_gets_no_keeper": SimulatedDefect(
        "lost_keeper",
        "retention",
        [Defect(EnginePlanner.update_assignments, "if count}", "if False}")],
    ),
    "direct_requests_prolong_a_kept_version": SimulatedDefect(
        "direct_load_on_keeper",
        "P4",
        [Defect(Executor._is_late_request, "request.can_hand_off", "True")],
    ),
    "worker_reloads_only_with_a_permit": SimulatedDefect(
        "stale_planner",
        "P4",
        [Defect(ReloadSchedule.is_reload_due, " or now >= self._start_boot_seconds", "")],
    ),
}

UNIT_TESTED_DEFECTS = {
    "stalled_hosts_all_fall_back_to_an_origin": UnitTestedDefect(
        "broadcast/test_node.py::test_origin_bounds_its_fallback_links",
        [Defect(LinkSet.accept_link, ">= MAX_LINK_COUNTS[purpose]", "< 0")],
    ),
    "rebuilt_chunk_is_not_verified": UnitTestedDefect(
        "broadcast/test_node.py::test_wrong_base_content_falls_back_to_raw_chunks",
        [Defect(ContentStore.rebuild_chunk, "checksum != row.checksum or", "False and")],
    ),
    "two_agents_share_a_directory": UnitTestedDefect(
        "versions/test_slots.py::test_second_agent_is_refused",
        [Defect(directories.lock_directory, "fcntl.LOCK_EX", "fcntl.LOCK_SH")],
    ),
    "second_copies_outrank_distinct_versions": UnitTestedDefect(
        "fleet/test_planner.py::test_distinct_versions_outrank_second_copies",
        [
            Defect(
                _PlanningRound._vacate_slot, "not self._retainer_counts[claimant_version]", "False"
            ),
            Defect(_PlanningRound._compute_quotas, "1 + is_redundant", "self._slot_count"),
        ],
    ),
    "handoffs_start_together": UnitTestedDefect(
        "worker/test_executor.py::test_eviction_staggers_handoffs_and_aborts_others_only_when_urgent",
        [Defect(ServedVersion.retire, "now + fraction *", "now + 0 *")],
    ),
    "burst_keeps_the_handoff_window": UnitTestedDefect(
        "fleet/test_retention_controller.py::test_burst_of_activations_shortens_the_handoff_window",
        [
            Defect(
                HandoffWindow.get_remaining_seconds, "min(self._intervals)", "max(self._intervals)"
            )
        ],
    ),
    "evicting_host_accepts_a_resumption": UnitTestedDefect(
        "worker/test_executor.py::test_eviction_staggers_handoffs_and_aborts_others_only_when_urgent",
        [Defect(VersionPin.__init__, "!= SlotState.RESIDENT", "== SlotState.REMOVED")],
    ),
    "admission_is_checked_before_the_pin": UnitTestedDefect(
        "versions/test_local_versions.py::test_admission_is_checked_after_the_pin",
        [Defect(LocalVersions._admit_request, "self.check_admission(version)", "pass")],
    ),
    "agent_believes_any_commit_notice": UnitTestedDefect(
        "log/test_log_follower.py::test_notice_from_a_connection_that_the_agent_did_not_open_is_refused",
        [Defect(LogFollower._handle_notice, "if not any(", "if False and any(")],
    ),
}


def inject_defect(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    for edit in (SIMULATED_DEFECTS | UNIT_TESTED_DEFECTS)[name].edits:
        edit.inject(monkeypatch)
