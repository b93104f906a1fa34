"""The hosts that may still generate tokens, and the revocations that each has applied. No I/O.

A worker generates for at most `max_pin_seconds` after its host's lease has ended.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from weightcast.errors import LimitExceededError
from weightcast.log.lease_table import (
    MAX_HOLDER_ID_LENGTH,
    MAX_LEASE_COUNT,
    MAX_LISTED_HOLDER_COUNT,
    UNKNOWN_HOLDER_ID,
)
from weightcast.log.messages import LeaseRecord

HOST_RECORD_VERSION = -1  # Marks this table's records, which are saved and copied with the leases.
# With the head of a cluster whose archive this one continues, it stands for all of its hosts.
PREVIOUS_CLUSTER_PREFIX = "previous-cluster-"


def _may_hold_version(holder_id: str, version: int) -> bool:
    suffix = holder_id.removeprefix(PREVIOUS_CLUSTER_PREFIX)
    return suffix == holder_id or not suffix.isdecimal() or version <= int(suffix)


def _get_host_key(holder_id: str) -> str:
    return (holder_id.partition(".")[2] or holder_id)[:MAX_HOLDER_ID_LENGTH]


class _Host(NamedTuple):
    deadline_seconds: float = 0.0
    applied_versions: tuple[int, ...] = ()
    sequence: int = 0  # Of its last lease.


class HostTable:
    """A holder ID is RANDOM.HOST_ID@ADDRESS. The part after the dot names the host.

    So a restarted agent answers for its predecessor, whose workers read the same admission record.
    A replacement at the same address does not: the predecessor may be cut off and still generate.
    """

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._hosts: dict[str, _Host] = {}

    def record_host(
        self,
        holder_id: str,
        duration_seconds: float,
        applied_versions: tuple[int, ...] = (),
        sequence: int = 0,
    ) -> None:
        key = _get_host_key(holder_id)
        if key and key not in self._hosts and len(self._hosts) >= MAX_LEASE_COUNT:
            raise LimitExceededError(f"the origin already knows {MAX_LEASE_COUNT} hosts")
        self._extend_deadline(key, duration_seconds, applied_versions, sequence)

    def remove_host(self, holder_id: str, sequence: int) -> None:
        """A key without an address stands for hosts that this origin does not know."""
        key = _get_host_key(holder_id)
        if "@" in key and key in self._hosts and self._hosts[key].sequence <= sequence:
            del self._hosts[key]

    def merge_records(self, records: Iterable[LeaseRecord]) -> None:
        for record in records:
            if record.version == HOST_RECORD_VERSION:
                self._extend_deadline(
                    record.holder_id, record.remaining_seconds, (), record.sequence
                )

    def get_records(self) -> tuple[LeaseRecord, ...]:
        now_seconds = self._clock()
        return tuple(
            LeaseRecord(
                key, host.sequence, HOST_RECORD_VERSION, host.deadline_seconds - now_seconds
            )
            for key, host in self._hosts.items()
            if now_seconds < host.deadline_seconds
        )

    def describe_wait(self, version: int) -> str:
        """Name the hosts that may still generate on `version`; return "" if there are none."""
        records = [
            record
            for record in self.get_records()
            if version not in self._hosts[record.holder_id].applied_versions
            and _may_hold_version(record.holder_id, version)
        ]
        if not records:
            return ""
        addresses = [
            record.holder_id.rpartition("@")[2] for record in records[:MAX_LISTED_HOLDER_COUNT]
        ]
        cause = f"silent hosts (host_count={len(records)}, {addresses=})"
        if any(record.holder_id == UNKNOWN_HOLDER_ID for record in records):
            cause = "hosts that were cut off before the origins restarted"
        seconds = max(record.remaining_seconds for record in records)
        return f"{cause} may generate on version {version} for up to {seconds:.0f} s"

    def remove_expired(self) -> None:
        now_seconds = self._clock()
        self._hosts = {k: v for k, v in self._hosts.items() if now_seconds < v.deadline_seconds}

    def _extend_deadline(
        self, key: str, seconds: float, versions: tuple[int, ...], sequence: int
    ) -> None:
        host = self._hosts.get(key, _Host())
        deadline_seconds = max(host.deadline_seconds, self._clock() + seconds)
        self._hosts[key] = _Host(
            deadline_seconds, versions or host.applied_versions, max(sequence, host.sequence)
        )
