"""A host's half of the lag lease: until when it may admit new requests. No I/O."""

from collections.abc import Callable

from weightcast.errors import ErrorCode
from weightcast.log.lease_table import exceeds_lag
from weightcast.log.messages import AcquireLease, ReleaseLease
from weightcast.log.rounds import Operation, Quorum

# The host uses this share of a lease, which covers a difference of 2% between clock rates.
USABLE_LEASE_FRACTION = 0.98


class LeaseHolder:
    """`on_admission(deadline_seconds, refusal_code)` must take effect before it returns.

    A lease counts only if `can_trust_votes()` holds when it is granted. The deadline never exceeds
    that of the last granted request or of any later one. An origin of the granting majority holds
    one of those requests, also after its recovery, so the deadline precedes that origin's.
    """

    def __init__(
        self,
        quorum: Quorum,
        holder_id: str,
        floor_version: int,
        clock: Callable[[], float],
        on_admission: Callable[[float, str], None],
        can_trust_votes: Callable[[], bool] = lambda: True,
        initial_sequence: int = 0,
    ) -> None:
        self._quorum = quorum
        self._holder_id = holder_id
        self._floor_version = max(floor_version, 1)
        self._clock = clock
        self._on_admission = on_admission
        self._can_trust_votes = can_trust_votes
        self._sequence = initial_sequence
        self._deadline_seconds = 0.0
        self.host_count = 0  # How many leases the origins last reported.
        self.serving_version = 0
        self.granted_pin_seconds = 0.0  # The `max_pin_seconds` of the last granted request.
        # Only a process that admitted on an older version before the start may get a lower one.
        self.activated_version = 0

    @property
    def has_reached_floor(self) -> bool:
        """Whether the host serves the head that it read at start, so no restart lowers it (P3)."""
        return max(self.serving_version, self.activated_version) >= self._floor_version

    def set_serving_version(self, version: int) -> ReleaseLease | None:
        """Record the lowest version that new requests can get. A lease covers no lower one."""
        release = (
            self.release_lease(ErrorCode.NOT_READY) if version < self.serving_version else None
        )
        self.serving_version = version
        return release

    def renew_lease(self, duration_seconds: float, max_pin_seconds: float = 0.0) -> Operation[bool]:
        """Return whether a majority has granted the lease."""
        if not self.has_reached_floor:
            return False
        self._sequence += 1
        request = AcquireLease(
            self._quorum.cluster_id,
            self._holder_id,
            self._sequence,
            self.serving_version,
            duration_seconds,
            max_pin_seconds,
        )
        # Counted from before the request, so the deadline precedes that of every origin.
        deadline_seconds = self._compute_deadline(duration_seconds)
        if deadline_seconds < self._deadline_seconds:  # Origins may grant it without a reply.
            self._set_deadline(deadline_seconds, ErrorCode.LEASE_EXPIRED)
        votes = yield from self._quorum.request_votes(request)
        self.host_count = max((v.lease_count for v in votes.values()), default=self.host_count)
        is_granted = yield from self._quorum.confirm_votes(request, votes)
        if not is_granted or request.sequence != self._sequence:  # Released in the meantime.
            return False
        self.granted_pin_seconds = max_pin_seconds
        if self._can_trust_votes():
            self._set_deadline(deadline_seconds, ErrorCode.LEASE_EXPIRED)
        return True

    def observe_version(self, version: int) -> ReleaseLease | None:
        """Give the lease up if `version`, chosen or requested, is too far ahead."""
        if self.has_reached_floor and exceeds_lag(self.serving_version, version):
            return self.release_lease(ErrorCode.VERSION_LAG_EXCEEDED)
        return None

    def release_lease(self, refusal_code: str) -> ReleaseLease:
        """Stop admission, and return the message to send to every origin."""
        self._set_deadline(0.0, refusal_code)
        self._sequence += 1
        return ReleaseLease(self._quorum.cluster_id, self._holder_id, self._sequence)

    def _set_deadline(self, deadline_seconds: float, refusal_code: str) -> None:
        self._on_admission(deadline_seconds, refusal_code)
        self._deadline_seconds = deadline_seconds

    def _compute_deadline(self, duration_seconds: float) -> float:
        return self._clock() + duration_seconds * USABLE_LEASE_FRACTION
