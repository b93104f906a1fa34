"""An origin's half of the lag lease: its promises not to accept a version. No I/O.

A lease on version s forbids accepting s + MAX_VERSION_LAG + 1 until it expires or is released.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import LimitExceededError
from weightcast.log.messages import LeaseRecord

MAX_LEASE_COUNT = 200_000
MAX_HOLDER_ID_LENGTH = 64
MAX_LISTED_HOLDER_COUNT = 3
UNKNOWN_HOLDER_ID = ""  # Stands for every lease that a restart of the cluster may have erased.


def exceeds_lag(serving_version: int, head_version: int) -> bool:
    return head_version - serving_version > MAX_VERSION_LAG


class _Lease(NamedTuple):
    sequence: int
    version: int
    deadline_seconds: float


class LeaseTable:
    """`lease_seconds` is the longest duration that a holder may request."""

    def __init__(self, lease_seconds: float, clock: Callable[[], float]) -> None:
        self._lease_seconds = lease_seconds
        self._clock = clock
        self._leases: dict[str, _Lease] = {}
        self._requested_version = 0
        self._requested_until_seconds = 0.0

    def __len__(self) -> int:
        return len(self._leases)

    @property
    def requested_version(self) -> int:
        """The version that leases deferred during the last lease period, or 0."""
        return self._requested_version if self._clock() < self._requested_until_seconds else 0

    def grant(self, record: LeaseRecord, accepted_version: int) -> bool:
        holder_id, duration_seconds = record.holder_id, record.remaining_seconds
        if not 0 < duration_seconds <= self._lease_seconds:  # `assume_unknown_leases` needs it.
            raise LimitExceededError(
                f"{duration_seconds=} must be above 0 and at most {self._lease_seconds:g}"
            )
        if not 0 < len(holder_id) <= MAX_HOLDER_ID_LENGTH:
            raise LimitExceededError(f"holder_id must have 1 to {MAX_HOLDER_ID_LENGTH} characters")
        if len(self._leases) >= MAX_LEASE_COUNT and holder_id not in self._leases:
            raise LimitExceededError(f"the origin already holds {MAX_LEASE_COUNT} leases")
        if exceeds_lag(record.version, max(accepted_version, self.requested_version)):
            return False
        self.merge([record])
        return True

    def release(self, holder_id: str, sequence: int) -> None:
        lease = self._leases.get(holder_id)
        if holder_id != UNKNOWN_HOLDER_ID and lease and lease.sequence <= sequence:
            del self._leases[holder_id]

    def request_version(self, version: int) -> str | None:
        """Return why `version` cannot be accepted yet, and stop renewing the leases at fault."""
        blocking = self.describe_wait(version)
        if not blocking:
            return None
        self._requested_version = max(version, self.requested_version)
        self._requested_until_seconds = self._clock() + self._lease_seconds
        return blocking

    def describe_wait(self, version: int) -> str:
        """Name the leases that forbid `version`; return an empty string if there are none."""
        now_seconds = self._clock()
        holder_ids = [
            holder_id
            for holder_id, lease in self._leases.items()
            if exceeds_lag(lease.version, version) and now_seconds < lease.deadline_seconds
        ]
        if not holder_ids:
            return ""
        if UNKNOWN_HOLDER_ID in holder_ids:
            cause = "the leases granted before the origins restarted"
        else:  # An agent's holder ID ends with @ADDRESS.
            addresses = [item.rpartition("@")[2] for item in holder_ids[:MAX_LISTED_HOLDER_COUNT]]
            cause = f"the leases of silent hosts (host_count={len(holder_ids)}, {addresses=})"
        # A lease of an archive's earlier cluster can be longer than `lease_seconds`.
        deadline_seconds = max(self._leases[holder_id].deadline_seconds for holder_id in holder_ids)
        seconds = max(self._lease_seconds, round(deadline_seconds - now_seconds))
        return f"version {version} waits at most {seconds:g} s for {cause} to expire"

    def merge(self, records: Iterable[LeaseRecord]) -> None:
        """Keep the latest lease of each holder."""
        now_seconds = self._clock()
        for record in records:
            if record.version < 0:  # It belongs to the HostTable.
                continue
            lease = _Lease(record.sequence, record.version, now_seconds + record.remaining_seconds)
            self._leases[record.holder_id] = max(lease, self._leases.get(record.holder_id, lease))

    def assume_unknown_leases(self, min_seconds: float = 0.0) -> None:
        """Act for one lease period as if some host held a lease on the first version."""
        self.merge([LeaseRecord(UNKNOWN_HOLDER_ID, 0, 1, max(self._lease_seconds, min_seconds))])

    def get_records(self) -> tuple[LeaseRecord, ...]:
        now_seconds = self._clock()
        return tuple(
            LeaseRecord(holder_id, sequence, version, deadline_seconds - now_seconds)
            for holder_id, (sequence, version, deadline_seconds) in self._leases.items()
            if now_seconds < deadline_seconds
        )

    def remove_expired(self) -> None:
        now_seconds = self._clock()
        self._leases = {
            holder_id: lease
            for holder_id, lease in self._leases.items()
            if now_seconds < lease.deadline_seconds
        }
