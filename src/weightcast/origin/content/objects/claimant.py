"""Performs the reads and writes by which an origin joins a generation of the archive.

The default model's claim decides who may claim a named model. The origin lists that model, reads
its tail, confirms the default model's claim, and then appends. So a successor finds the model, and
only that successor can append a claim after its own.
"""

import asyncio
import logging
from functools import partial

from weightcast.archive.objects import claims
from weightcast.archive.objects.heartbeats import read_heartbeats, write_probe
from weightcast.archive.objects.log import LogRecord
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import InsufficientSpaceError
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings
from weightcast.log.rounds import Backoff, Operation, run_round
from weightcast.origin.content.objects.control_storage import ControlStorage
from weightcast.origin.content.objects.heartbeat_writer import HeartbeatWriter
from weightcast.origin.content.objects.log_archiver import LogArchiver
from weightcast.origin.content.objects.ownership import (
    ArchiveView,
    HeartbeatWatch,
    JoinAction,
    Ownership,
    OwnerState,
    WriteClaim,
)
from weightcast.origin.log.service import LogService
from weightcast.origin.messages import Membership, ReadMembership
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

POLL_SECONDS = 1.0
PEER_TIMEOUT_SECONDS = 10.0


class Claimant:
    def __init__(
        self,
        settings: ClusterSettings,
        log: LogService,
        peers: OriginConnections,
        storage: ControlStorage,
        ownership: Ownership,
        archiver: LogArchiver,
        heartbeats: HeartbeatWriter,
    ) -> None:
        self._cluster_id = settings.cluster_id
        self._log = log
        self._peers = peers
        self._storage = storage
        self._ownership = ownership
        self._archiver = archiver
        self._heartbeats = heartbeats
        self._watch = HeartbeatWatch(settings.archive_url)

    async def acquire_ownership(self) -> None:
        """Return once the origin is an owner. After an error, the call can be repeated."""
        tail = None
        announced_record = None  # Of the generation in which this process has a heartbeat.
        self._watch.reset_polls()
        while self._ownership.state in (OwnerState.STARTING, OwnerState.SUPERSEDED):
            view = await self._read_view(tail)
            tail = view.tail
            action = await run_operation(
                self._peers, self._plan_join(view), "claim the archive", PEER_TIMEOUT_SECONDS
            )
            await self._archiver.check_history(tail)
            if isinstance(action, WriteClaim):
                try:
                    await self._try_claiming(action, view)
                    continue
                except InsufficientSpaceError as error:
                    if action.fallback is None:
                        raise InsufficientSpaceError(
                            "the origin cannot write its claim: free 1 MiB on the storage or raise "
                            "its quota, without deleting any object of the archive. The origin "
                            f"then starts by itself. Cause: {error}"
                        ) from error
                    action = action.fallback
            if action.claim_record == announced_record:  # The tail was read after that heartbeat.
                await self._archiver.join_generation(action, tail)
            else:
                await self._heartbeats.replace_heartbeats(action.claim_record, view.heartbeats)
                announced_record = action.claim_record

    async def _read_view(self, known_record: LogRecord | None) -> ArchiveView:
        call, bucket = self._storage.call, self._storage.bucket
        tail = await self._archiver.read_tail(known_record)
        claim_record = await self._archiver.find_claim_record(tail)
        registered_number = None
        if tail.cluster_id != self._cluster_id:
            registered_number = await call(claims.read_registered_number, bucket, self._cluster_id)
            if self._log.archive.default_gate and not self._log.chosen_version:
                registered_number = tail.number + 1  # A predecessor may have appended since then.
        return ArchiveView(
            tail, claim_record, registered_number, await call(read_heartbeats, bucket)
        )

    def _plan_join(self, view: ArchiveView) -> Operation[JoinAction]:
        plan = partial(
            self._ownership.plan_join,
            view,
            has_found_active_quorum=self._log.archive.has_found_active_quorum,
        )
        action = plan({})
        while action is None:
            peers = yield from run_round(
                ReadMembership(),
                Membership,
                range(len(self._peers)),
                lambda replies: plan(replies) is not None,
                needs_more_than_majority=True,
            )
            if (action := plan(peers)) is None:
                yield Backoff("a claim must list every origin")
        return action

    async def _try_claiming(self, action: WriteClaim, view: ArchiveView) -> None:
        """Write the claim, or wait for the next poll of the heartbeats."""
        call, bucket, claim = self._storage.call, self._storage.bucket, action.record.claim
        assert claim is not None, f"{action=} has no claim"
        is_watching = action.needs_watch or (self._watch.has_seen_writer and not action.fallback)
        is_watching &= self._peers.config.model == DEFAULT_MODEL  # Its claim precedes the others.
        if is_watching and not self._watch.record_poll(view.heartbeats, claim.members):
            await call(write_probe, bucket)
            await asyncio.sleep(POLL_SECONDS)
            return
        if default_gate := self._log.archive.default_gate:
            await default_gate.confirm_ownership()
        logger.info(
            "claiming the archive: number=%d predecessor_state=%s",
            action.record.number,
            claim.predecessor_state.value,
        )
        await call(claims.append_claim, bucket, action.record)
        self._watch.reset_polls()
