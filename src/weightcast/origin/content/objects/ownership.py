"""Decides whether an origin process may write to the archive on storage. No I/O.

The archived log is a sequence of generations. Each begins with a claim, which lists the
incarnations of one set of origin processes, and all its records carry its ID. A process joins the
last generation if the claim lists it, or by inheriting it from a running cluster. Otherwise it
appends a claim. That write is conditional, so it takes the number of the previous generation's next
record, which therefore commits nothing more. Addresses and clocks play no part.
"""

from collections.abc import Collection, Iterable, Mapping
from enum import Enum, auto
from typing import NamedTuple

from weightcast.archive.objects.heartbeats import Heartbeat, ProcessState
from weightcast.archive.objects.log import Claim, Generation, LogRecord, PredecessorState
from weightcast.errors import ArchiveTakenOverError, ConfigurationError, PublisherFencedError
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import LeaseRecord
from weightcast.log.rounds import get_majority_count, get_recovery_peer_count
from weightcast.origin.messages import Membership

QUIET_POLL_COUNT = 7  # One poll a second. It spans two heartbeats.


class OwnerState(Enum):
    STARTING = auto()
    OWNER = auto()
    SUPERSEDED = auto()  # It can join a later generation, but begins none.
    STOPPED = auto()


class ArchiveView(NamedTuple):
    """What an origin has read from the storage, in this order."""

    tail: LogRecord
    claim_record: LogRecord | None  # Of the tail's generation, unless it is lost.
    registered_number: int | None  # Of this cluster's first claim, if the tail is another's.
    heartbeats: frozenset[Heartbeat]


class Adopt(NamedTuple):
    claim_record: LogRecord


class Inherit(NamedTuple):
    claim_record: LogRecord
    assumed_records: tuple[LeaseRecord, ...]  # The peers' records for earlier generations' hosts.


class WriteClaim(NamedTuple):
    record: LogRecord
    needs_watch: bool  # Whether the previous generation may be a running cluster.
    fallback: Inherit | None  # For a storage that has no space for `record`.


JoinAction = Adopt | Inherit | WriteClaim


def find_stopped_state(
    heartbeats: Iterable[Heartbeat], generation_id: str | None
) -> PredecessorState:
    """Return UNKNOWN unless every origin of the generation has recorded its stop."""
    own = [heartbeat for heartbeat in heartbeats if heartbeat.generation_id == generation_id]
    indexes = {heartbeat.origin_index for heartbeat in own}
    is_running = any(heartbeat.state is ProcessState.RUNNING for heartbeat in own)
    if not own or is_running or len(indexes) < own[0].origin_count:
        return PredecessorState.UNKNOWN
    # A majority has granted each lease, so every other majority knows of it.
    idle_indexes = indexes - {h.origin_index for h in own if h.state is ProcessState.STOPPED}
    is_idle = len(idle_indexes) >= get_majority_count(len(indexes))
    return PredecessorState.STOPPED_IDLE if is_idle else PredecessorState.STOPPED


class HeartbeatWatch:
    """Keeps a mistaken start from fencing a running cluster. Safety does not depend on it."""

    def __init__(self, archive_url: str) -> None:
        self.has_seen_writer = False
        self._archive_url = archive_url
        self._heartbeats: frozenset[Heartbeat] | None = None
        self._quiet_poll_count = 0

    def reset_polls(self) -> None:
        self._heartbeats, self._quiet_poll_count = None, 0

    def record_poll(self, heartbeats: frozenset[Heartbeat], members: Collection[str] = ()) -> bool:
        """Return whether the watch is over. Raise if a process outside `members` has written."""
        previous, self._heartbeats = self._heartbeats, heartbeats
        if previous is None:
            return False
        if any(
            heartbeat.state is ProcessState.RUNNING and heartbeat.incarnation not in members
            for heartbeat in heartbeats - previous
        ):
            self.has_seen_writer, self._quiet_poll_count = True, 0
            raise ConfigurationError(
                f"a running cluster uses the archive {self._archive_url}: stop one of the two, "
                "or choose another archive"
            )
        self._quiet_poll_count += 1
        # After a restart or an outage, a cluster needs some seconds to write again.
        return self._quiet_poll_count >= QUIET_POLL_COUNT * (1 + self.has_seen_writer)


class Ownership:
    def __init__(
        self, settings: ClusterSettings, incarnation: str, *, is_named_model: bool = False
    ) -> None:
        self.state = OwnerState.STARTING
        self.claim_record: LogRecord | None = None  # Of the generation that it has last joined.
        self.incarnation = incarnation
        self._settings = settings
        self._is_named_model = is_named_model
        self._successor_id: str | None = None  # The cluster of the record that has superseded it.

    def join_generation(self, claim_record: LogRecord) -> None:
        self.claim_record, self._successor_id = claim_record, None
        if self.state is not OwnerState.STOPPED:
            self.state = OwnerState.OWNER

    def stop_granting(self) -> None:
        self.state = OwnerState.STOPPED

    def observe_record(self, record: LogRecord) -> Adopt | None:
        """`record` follows the last one that the owner has read. The caller joins on `Adopt`."""
        assert self.claim_record is not None, "the origin has joined no generation"
        if record.generation == self.claim_record.generation:
            return None
        if self._is_listed(record):
            return Adopt(record)
        self._successor_id = record.cluster_id
        if self.state is OwnerState.OWNER:
            self.state = OwnerState.SUPERSEDED
        return None

    def raise_if_superseded(self) -> None:
        if self._successor_id is not None:
            raise self._create_takeover_error(self._successor_id)

    def plan_join(
        self, view: ArchiveView, peers: Mapping[int, Membership], *, has_found_active_quorum: bool
    ) -> JoinAction | None:
        """Return None if more origins must answer. `peers` may include this origin."""
        tail, claim_record, origin_count = view.tail, view.claim_record, self._settings.origin_count
        if tail.cluster_id != self._settings.cluster_id and (
            self.state is not OwnerState.STARTING or view.registered_number != tail.number + 1
        ):
            raise self._create_takeover_error(self._successor_id or tail.cluster_id)
        if claim_record and self._is_listed(claim_record) and _is_confirmed(view):
            return Adopt(claim_record)
        members = {
            peer.incarnation: peer
            for _, peer in sorted(peers.items())
            if peer.cluster_id in (None, self._settings.cluster_id)
        }
        holders = [
            peer
            for peer in members.values()
            if tail.generation and peer.generation_id == tail.generation_id
        ]
        assumed_records = tuple(record for peer in holders for record in peer.assumed_records)
        active_records = [peer.active_claim_record for peer in holders if peer.active_claim_record]
        required_count = 1 if has_found_active_quorum else get_recovery_peer_count(origin_count)
        if len(active_records) >= required_count:
            return Inherit(active_records[0], assumed_records)
        # A majority can create a named model. No process precedes that model's first claim, so one
        # that it omits can inherit it. The default model's follows `init`, which needs them all.
        may_omit_origins = self._is_named_model and not tail.number
        if len(members) < (get_majority_count(origin_count) if may_omit_origins else origin_count):
            return None
        if tail.generation is not None:  # Otherwise the claim is lost, and any origin replaces it.
            self.raise_if_superseded()
        # The generation's other processes are then too few to grant a lease.
        is_continued = len(holders) >= get_majority_count(origin_count)
        state = find_stopped_state(view.heartbeats, tail.generation_id)
        if is_continued:
            state = PredecessorState.CONTINUED
        return WriteClaim(
            self._create_claim_record(view, tuple(members), state),
            # `init` has watched another cluster's heartbeats.
            needs_watch=state is PredecessorState.UNKNOWN and view.registered_number is None,
            fallback=Inherit(claim_record, assumed_records)
            if is_continued and claim_record
            else None,
        )

    def _create_claim_record(
        self, view: ArchiveView, members: tuple[str, ...], state: PredecessorState
    ) -> LogRecord:
        tail, settings = view.tail, self._settings
        previous = view.claim_record.claim if view.claim_record else None
        remaining = previous if state is not PredecessorState.STOPPED_IDLE else None
        is_known = previous is not None and state is not PredecessorState.UNKNOWN
        claim = Claim(
            members,
            predecessor_state=state,
            predecessor_id=tail.generation_id,
            is_new_cluster=tail.cluster_id != settings.cluster_id,
            lease_seconds=max(settings.lease_seconds, (remaining or settings).lease_seconds),
            max_pin_seconds=max(settings.max_pin_seconds, (remaining or settings).max_pin_seconds),
            unfenced_version=previous.unfenced_version
            if previous and is_known
            else tail.head_version,
            initial_pin_seconds=settings.max_pin_seconds,
            initial_keep_every=settings.keep_every,
        )
        generation = Generation(tail.number + 1, self.incarnation)
        return LogRecord(
            generation.number, settings.cluster_id, tail.head_version, None, generation, claim
        )

    def _is_listed(self, record: LogRecord) -> bool:
        return (
            record.claim is not None
            and record.cluster_id == self._settings.cluster_id
            and self.incarnation in record.claim.members
        )

    def _create_takeover_error(self, successor_id: str) -> Exception:
        url, cluster_id = self._settings.archive_url, self._settings.cluster_id
        if successor_id == cluster_id:  # It may commit an entry that these origins have accepted.
            return ArchiveTakenOverError(
                f"a copy of this cluster has taken over the archive {url}, so these origins can "
                "change nothing more: stop one of the two, and restart the other's origins"
            )
        return PublisherFencedError(
            f"cluster_id={successor_id} has taken over the archive {url}, "
            f"so this cluster ({cluster_id=!s}) can change nothing more"
        )


def _is_confirmed(view: ArchiveView) -> bool:
    """Whether a stop that the claim reports still holds, now that the claim is written.

    A process replaces the heartbeats of its index and then reads the tail, before it grants a
    lease. So either it finds the claim, or the claim's members find the change.
    """
    assert view.claim_record and view.claim_record.claim, "the view has no claim"
    claim = view.claim_record.claim
    return claim.stopped_predecessor_id is None or (
        find_stopped_state(view.heartbeats, claim.predecessor_id) is claim.predecessor_state
    )
