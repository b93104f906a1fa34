"""Known ways to get the design wrong, outside the log, and the check that must notice each."""

from typing import NamedTuple

import pytest

from tests.support import log_defects
from tests.support.log_defects import Defect
from weightcast.agent.admission_writer import AdmissionWriter
from weightcast.agent.backfill import Backfill
from weightcast.agent.cpu_load import _compute_engine_share
from weightcast.agent.history import History
from weightcast.agent.host import Host
from weightcast.agent.local_copy import LocalCopy
from weightcast.agent.log_follower import LogFollower
from weightcast.agent.log_witness import describe_contradiction
from weightcast.agent.slot import Slot
from weightcast.agent.slot_monitor import SlotMonitor
from weightcast.agent.slot_pool import SlotPool
from weightcast.agent.updater import Updater
from weightcast.api.resume_token import verify_resume_token
from weightcast.api.trajectory import Trajectory
from weightcast.archive import retention
from weightcast.archive.objects.ballast import write_with_ballast
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.epochs import write_epoch
from weightcast.archive.objects.holds import _list_removers
from weightcast.archive.objects.revocations import write_revocation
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
from weightcast.fleet.allocator import Allocator
from weightcast.fleet.claims import ClaimRound
from weightcast.fleet.pacing import MovePacer
from weightcast.fleet.replicas import ReplicaPlanner
from weightcast.gateway.archive_pins import ArchivePins
from weightcast.gateway.dispatcher import Dispatcher
from weightcast.gateway.dispatcher_pool import DispatcherPool
from weightcast.gateway.model_resolver import ModelResolver
from weightcast.gateway.worker_link import WorkerLink
from weightcast.log.client import LogClient
from weightcast.log.initialization import run_initialization
from weightcast.log.registry import Registry
from weightcast.log.replica import Replica
from weightcast.origin.content.disk.archive import DiskArchive
from weightcast.origin.content.disk.refill import ArchiveRefill
from weightcast.origin.content.disk.retention import ArchiveRetention
from weightcast.origin.content.disk.upload_receiver import UploadReceiver
from weightcast.origin.content.objects.archive import ObjectArchive
from weightcast.origin.content.objects.claimant import Claimant
from weightcast.origin.content.objects.log_archiver import LogArchiver
from weightcast.origin.content.objects.ownership import Ownership
from weightcast.origin.content.objects.retention import ObjectRetention
from weightcast.origin.content.pins.kept_versions import KeptVersions
from weightcast.origin.fleet.session_service import SessionService
from weightcast.origin.log.archive_gate import ArchiveGate
from weightcast.origin.log.service import LogService
from weightcast.origin.models.health import get_health
from weightcast.publisher.log_writer import LogWriter
from weightcast.publisher.revocation import commit_revocation
from weightcast.publisher.tag_commit import hold_upload
from weightcast.replica.group_pin import GroupPin
from weightcast.replica.leader import Leader
from weightcast.replica.link import ReplicaLink
from weightcast.replica.member import Member
from weightcast.sessions.client import SessionClient
from weightcast.sessions.store import SessionStore
from weightcast.store.content import ContentStore
from weightcast.store.deltas import join_deltas
from weightcast.system import directories
from weightcast.versions.admission import AdmissionRecord
from weightcast.versions.local import LocalVersions
from weightcast.versions.pin import VersionPin
from weightcast.versions.revocation_check import RevocationCheck
from weightcast.worker import reconciler
from weightcast.worker.executor import Executor
from weightcast.worker.fallback_file import FallbackFile
from weightcast.worker.generation import Generation
from weightcast.worker.process import _WorkerRoutes
from weightcast.worker.served_version import ServedVersion
from weightcast.worker.version_set import VersionSet


class SimulatedDefect(NamedTuple):
    scenario: str
    violated_property: str
    edits: list[Defect]


class UnitTestedDefect(NamedTuple):
    test: str  # Under tests/.
    edits: list[Defect]


SIMULATED_DEFECTS = {
    # An archive on storage.
    "record_is_written_unconditionally": SimulatedDefect(
        "storage_late_record",
        "P2",
        [
            Defect(
                Bucket.create_object,
                'mode="create"',
                'mode="overwrite" if name.startswith("log/") else "create"',
            )
        ],
    ),
    "copy_adopts_the_claim_of_its_original": SimulatedDefect(
        "storage_running_original",
        "one owner",
        [Defect(Ownership._is_listed, "and self.incarnation in record.claim.members", "")],
    ),
    "copy_at_the_same_addresses_writes_no_claim": SimulatedDefect(
        "storage_copy_at_same_addresses",
        "one owner",
        [Defect(Ownership._is_listed, "and self.incarnation in record.claim.members", "")],
    ),
    "owner_ignores_a_later_claim": SimulatedDefect(
        "storage_running_original",
        "one owner",
        [Defect(Ownership.observe_record, "if self._is_listed(record):", "if record.claim:")],
    ),
    "superseded_origin_never_rejoins": SimulatedDefect(
        "storage_claim_omits_owner",
        "liveness",
        [Defect(ObjectArchive._regain_ownership, "self._archiver.is_superseded", "False")],
    ),
    "epoch_is_not_archived": SimulatedDefect(
        "storage_fence_and_old_disks",
        "fence",
        [Defect(write_epoch, "create_with_ballast(", "(")],
    ),
    "epoch_is_granted_during_an_outage": SimulatedDefect(
        "storage_fence_in_outage",
        "fence",
        [
            Defect(
                ArchiveGate.confirm_request,
                "await self.archive_epoch(request.epoch)",
                "await asyncio.gather(self.archive_epoch(request.epoch), return_exceptions=True)",
            )
        ],
    ),
    "takeover_assumes_no_leases": SimulatedDefect(
        "storage_host_of_killed",
        "P5",
        [Defect(LogArchiver._apply_join, "elif record.head_version and", "elif False and")],
    ),
    "stopping_origin_reports_no_hosts": SimulatedDefect(
        "storage_host_of_stopped",
        "P5",
        [Defect(ObjectArchive._record_stop, "bool(self._log.leases.list_records())", "False")],
    ),
    "revocation_ignores_an_unknown_predecessor": SimulatedDefect(
        "storage_revocation_after_takeover",
        "revocation",
        [Defect(commit_revocation, "version <= unfenced_version", "False")],
    ),
    "ballast_is_never_removed": SimulatedDefect(
        "storage_restarts_on_full_store",
        "liveness",
        [Defect(write_with_ballast, "(names[:1], names[1:])", "()")],
    ),
    "clean_restart_needs_space_for_its_claim": SimulatedDefect(
        "storage_restarts_on_full_store",
        "liveness",
        [Defect(Claimant.acquire_ownership, "action.fallback is None", "True")],
    ),
    "revocation_is_not_archived": SimulatedDefect(
        "storage_running_predecessor",
        "revocation",
        [Defect(write_revocation, "create_with_ballast(", "(")],
    ),
    "marker_of_an_unconfirmed_removal_is_withdrawn": SimulatedDefect(
        "storage_orphaned_removal",
        "P2",
        [Defect(ObjectRetention._withdraw_markers, "in kept_names", "in ()")],
    ),
    "marker_name_is_reused": SimulatedDefect(
        "storage_late_marker_deletion",
        "P2",
        [Defect(ObjectRetention._withdraw_markers, "self._marker_nonce =", "_ =")],
    ),
    "late_idle_object_counts": SimulatedDefect(
        "storage_late_idle_object",
        "P2",
        [Defect(_list_removers, 'match["time"] in (None, str(write_time))', "True")],
    ),
    "replayed_idle_object_counts": SimulatedDefect(
        "storage_replayed_idle_object",
        "P2",
        [Defect(_list_removers, 'match["time"] in (None, str(write_time))', "True")],
    ),
    "unmarked_removal_is_forgotten_at_a_restart": SimulatedDefect(
        "storage_unmarked_removal",
        "P2",
        [Defect(ObjectRetention._end_removals, "self._has_unknown_removal or ", "")],
    ),
    "storage_retention_ignores_ages": SimulatedDefect(
        "storage_limit",
        "P2",
        [
            Defect(
                ObjectRetention._select_old_versions,
                "= self._horizon.first_protected_version",
                "= get_version(self._log.head)",
            )
        ],
    ),
    # Control over versions.
    "archive_ignores_a_gateways_pin": SimulatedDefect(
        "unreported_evaluation",
        "P2",
        [Defect(SessionStore.__init__, "(self.evaluation_counts,)", "()")],
    ),
    "lost_archive_pin_is_not_rewritten": SimulatedDefect(
        "storage_evaluation_and_old_disk",
        "P2",
        [
            Defect(
                ArchivePins._update_sessions,
                "writes.append(self._rewrite_session(pin, pin.session))",
                "pass",
            )
        ],
    ),
    "evaluation_ranks_like_training": SimulatedDefect(
        "evaluation",
        "retention",
        [Defect(Trajectory.__init__, "request.constraint.is_evaluation", "False")],
    ),
    "rollback_trusts_a_spare_slot": SimulatedDefect(
        "rollback",
        "P1",
        [Defect(LocalCopy._fill_range, "if not self._data", "if False and self._data")],
    ),
    "rebuild_trusts_a_damaged_history": SimulatedDefect(
        "damaged_history",
        "P1",
        [Defect(LocalCopy._fill_range, "if not self._data", "if False and self._data")],
    ),
    "restarted_host_fetches_no_history": SimulatedDefect(
        "damaged_history", "retention", [Defect(Backfill.run, "version > 1", "version < 0")]
    ),
    "fill_awaits_no_pending_step": SimulatedDefect(
        "pending_undo_step",
        "retention",
        [Defect(History._is_route_expected, "return is_growing", "return False")],
    ),
    "retention_ignores_tags": SimulatedDefect(
        "tag_race", "P2", [Defect(KeptVersions.find_versions, "in registry.tags", "in ()")]
    ),
    "next_cluster_ignores_tags": SimulatedDefect(
        "storage_tag_race",
        "P2",
        [Defect(LogArchiver.join_generation, "accepted=proposal", "accepted=None")],
    ),
    "tag_ignores_a_removal": SimulatedDefect(
        "storage_tag_and_late_removal",
        "P2",
        [Defect(hold_upload, "< origins.config.majority_count", "< 0")],
    ),
    "lower_pin_limit_applies_at_once": SimulatedDefect(
        "storage_lowered_pin_limit",
        "P2",
        [Defect(Registry.set_max_pin_seconds, "enforced_seconds > seconds", "False")],
    ),
    "revocation_awaits_the_initial_pin_limit": SimulatedDefect(
        "raised_pin_limit",
        "revocation",
        [
            Defect(
                Replica._record_host,
                "pin_seconds or self.pin_limit.seconds",
                "settings.max_pin_seconds",
            )
        ],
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
            Defect(
                Trajectory.set_source,
                "describe_conflict(pin.model_version)",
                "describe_conflict(2)",
            ),
        ],
    ),
    # Named models and adapters.
    "gateway_routes_to_the_default_model": SimulatedDefect(
        "crossed_models",
        "P1",
        [
            Defect(
                DispatcherPool._select_dispatcher,
                "get_dispatcher(model)",
                "get_dispatcher(DEFAULT_MODEL)",
            )
        ],
    ),
    "worker_runs_the_default_model": SimulatedDefect(
        "crossed_models",
        "P1",
        [Defect(_WorkerRoutes.start_generation, "trajectory.request.model", "DEFAULT_MODEL")],
    ),
    "session_serves_another_models_request": SimulatedDefect(
        "crossed_models", "P6", [Defect(DispatcherPool.resolve_model, "if name and", "if 0 and")]
    ),
    "empty_catalog_means_one_model": SimulatedDefect(
        "gateway_without_catalog",
        "P8",
        [
            Defect(ModelResolver.find_model, "not self.catalog.has_synced.is_set()", "False"),
            Defect(verify_resume_token, "request.has_substitute_model", "False"),
        ],
    ),
    "adapters_share_their_weights": SimulatedDefect(
        "crossed_models",
        "P1",
        [
            Defect(
                _StandinModel.start_with_adapter,
                "self._adapters.get(adapter.digest)",
                "next(self._adapters.values(), None)",
            )
        ],
    ),
    "adapter_and_base_share_their_revocations": SimulatedDefect(
        "revocation_of_one_model",
        "revocation",
        [Defect(commit_revocation, "key = derive_revocation_key(", "derive_revocation_key(")],
    ),
    "models_share_the_publishers_epoch": SimulatedDefect(
        "learners_of_each_model",
        "availability",
        [
            Defect(
                LogClient.acquire_epoch,
                "self._epoch = await",
                """if (config := self._origins.config).model != "default":
            from weightcast.transport.router import Role
            origins = OriginConnections(config.select_model("default"), Role.PUBLISH)
            await LogClient(origins).acquire_epoch()
        self._epoch = await""",
            )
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
            ),
            # The wait for the lagging host's floor would also prevent the admission.
            Defect(GroupPin.apply_member_states, "recorded_version >= self.version", "replica"),
        ],
    ),
    "replica_admits_below_the_lease_of_its_leader": SimulatedDefect(
        "replica_with_lagging_member",
        "P5",
        [Defect(LocalVersions.check_admission, "record.lease_version", "0")],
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
    "only_a_replicas_leader_gets_its_plan": SimulatedDefect(
        "replica_with_replaced_member",
        "P8",
        [
            Defect(
                ReplicaPlanner.get_plan,
                "replica.plan and",
                "not replica.reports[address].state.partition.index and replica.plan and",
            )
        ],
    ),
    "hosts_of_a_replica_skip_versions_independently": SimulatedDefect(
        "outpaced_replica",
        "P4",
        [Defect(Leader._select_target_version, "record.head_version", "0")],
    ),
    # Manifest log and archive.
    "entry_is_accepted_without_its_bytes": SimulatedDefect(
        "expired_upload", "P2", [Defect(DiskArchive.can_accept, "return False", "return True")]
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
        "outpaced_host_on_slower_link",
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
                "try:\n            await self.slot_cache.free_slot()\n",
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
        [Defect(ContentStore.rebuild_chunk, "if digest != row.digest or (", "if False and (")],
    ),
    "recheck_does_not_revoke": SimulatedDefect(
        "flipped_bit", "P1", [Defect(SlotMonitor._repeat_recheck, "if cause:", "if False:")]
    ),
    "limit_stays_raised_after_a_compaction": SimulatedDefect(
        "compaction",
        "archive limit",
        [
            Defect(
                DiskArchive._compact_oldest_version,
                "logger.info(",
                "store.space.limit_bytes = (560 + 256) << 10; logger.info(",
            )
        ],
    ),
    # Pacing.
    "streams_are_not_paced": SimulatedDefect(
        "returning_inference",
        "P7",
        [
            Defect(
                ReceivingStream._receive_chunk, "self._pacer.wait_for_budget(end - start)", "pass"
            )
        ],
    ),
    "own_cpu_time_counts_as_idle_time": SimulatedDefect(
        "inference_during_update",
        "P7",
        [Defect(compute_spare_rate, "LOAD_MARGIN_MULTIPLE *", "1 *")],
    ),
    "pacing_ignores_idle_time": SimulatedDefect(
        "returning_inference", "P4", [Defect(compute_spare_rate, "1 - LOAD", "0 - LOAD")]
    ),
    "unrelated_load_counts_as_inference": SimulatedDefect(
        "unrelated_load", "P4", [Defect(_compute_engine_share, "len(loads) <", "len(loads) <=")]
    ),
    "run_queue_wait_is_ignored": SimulatedDefect(
        "returning_inference", "P7", [Defect(_compute_engine_share, " + load.wait_share", "")]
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
    "paused_worker_blocks_its_host": SimulatedDefect(
        "paused_worker", "P4", [Defect(Host.evict, "REVOCATION_GRACE_SECONDS", "1e9")]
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
    "restore_waits_for_no_lease": SimulatedDefect(
        "restored_origins", "P2", [Defect(run_initialization, "restored.lease_seconds", "0")]
    ),
    "host_ignores_a_restore": SimulatedDefect(
        "restored_origins",
        "P4",
        [Defect(describe_contradiction, "known.version < settings.min_next_version", "False")],
    ),
    # Retention and resumption.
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
                VersionSet.select_pinned_version,
                "self._apply_evictions()",
                "self._versions.check_admission(version)",
            )
        ],
    ),
    "lost_version_is_not_reloaded": SimulatedDefect(
        "lost_holder",
        "P8",
        [Defect(ClaimRound._take_holder, "self._add_claim(holder, demand)", "pass")],
    ),
    "versions_take_no_turns": SimulatedDefect(
        "turns", "P8", [Defect(ClaimRound._take_holder, "if seconds is not None:", "if False:")]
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
        [Defect(SessionClient.write_record, "if any(", "if True or any(")],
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
        "clean_restart",
        "availability",
        [Defect(LogService.__init__, "=saved_table.records", "=None")],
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
        [Defect(Allocator.update_plans, "[*demands, *running]", "running")],
    ),
    "direct_requests_prolong_a_kept_version": SimulatedDefect(
        "direct_load_on_keeper",
        "P4",
        [Defect(Executor._is_late_request, "request.can_hand_off", "True")],
    ),
    "worker_reloads_only_with_a_target": SimulatedDefect(
        "stale_planner",
        "P4",
        [Defect(reconciler._Step._leave_version, "now_seconds >= start_seconds or ", "")],
    ),
    "keeper_admits_new_requests_indefinitely": SimulatedDefect(
        "long_request_on_keeper",
        "P4",
        [Defect(reconciler.compute_admission_end, "or not serving or", "or True or")],
    ),
    "unused_target_never_expires": SimulatedDefect(
        "stale_keeper",
        "P4",
        [Defect(reconciler._Step._leave_version, "item.demand_count or not is_loaded", "True")],
    ),
}

UNIT_TESTED_DEFECTS = {
    "hosts_hand_a_version_to_each_other": UnitTestedDefect(
        "fleet/test_allocator.py::test_two_hosts_never_hand_the_same_version_to_each_other",
        [Defect(Allocator._update_states, "if version < head_version:", "if False:")],
    ),
    "second_copies_outrank_distinct_versions": UnitTestedDefect(
        "fleet/test_allocator.py::test_distinct_versions_outrank_second_copies",
        [Defect(ClaimRound.claim_more_holders, "and holder.has_capacity(demand)", "")],
    ),
    "burst_keeps_the_handoff_window": UnitTestedDefect(
        "fleet/test_allocator.py::test_hosts_release_their_surplus_version_before_the_next_publish",
        [Defect(MovePacer._get_pacing_seconds, "self._interval_seconds / 2", "math.inf")],
    ),
    "members_trust_a_stop_that_was_read_before_the_claim": UnitTestedDefect(
        "storage/test_ownership.py::test_claim_is_replaced_if_its_stopped_predecessor_has_resumed_meanwhile",
        [Defect(Ownership.plan_join, " and _is_confirmed(view)", "")],
    ),
    "stalled_hosts_all_fall_back_to_an_origin": UnitTestedDefect(
        "broadcast/test_node.py::test_origin_bounds_its_fallback_links",
        [Defect(LinkSet.accept_link, ">= MAX_LINK_COUNTS[purpose]", "< 0")],
    ),
    "rebuilt_chunk_is_not_verified": UnitTestedDefect(
        "broadcast/test_node.py::test_wrong_base_content_falls_back_to_raw_chunks",
        [Defect(ContentStore.rebuild_chunk, "if digest != row.digest or (", "if False and (")],
    ),
    "slot_is_refilled_without_the_exclusive_lock": UnitTestedDefect(
        "agent/test_slot_cache.py::test_local_pin_gets_an_early_notice_until_another_version_drains",
        [Defect(Slot.try_lock_exclusively, "return False", "return True")],
    ),
    "two_agents_share_a_directory": UnitTestedDefect(
        "versions/test_slots.py::test_second_agent_is_refused",
        [Defect(directories.lock_directory, "fcntl.LOCK_EX", "fcntl.LOCK_SH")],
    ),
    "handoffs_start_together": UnitTestedDefect(
        "worker/test_executor.py::test_eviction_staggers_handoffs_and_aborts_others_only_when_urgent",
        [Defect(ServedVersion.schedule_handoffs, "+= share_seconds", "+= 0")],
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
