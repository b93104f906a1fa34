"""The hosts that may still generate tokens, and the revocations that each has applied. No I/O.

A worker generates for at most `max_pin_seconds` after its host's lease has ended.
"""

import shlex
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from weightcast.errors import LimitExceededError
from weightcast.log.lease_holder import USABLE_LEASE_FRACTION
from weightcast.log.lease_table import (
    MAX_HOLDER_ID_LENGTH,
    MAX_LEASE_COUNT,
    UNKNOWN_HOLDER_ID,
)
from weightcast.log.messages import LeaseRecord

HOST_RECORD_VERSION = -1  # Marks this table's records, which are saved and copied with the leases.
REMOVAL_RECORD_VERSION = -2  # The host has disabled generation after its lease of that sequence.
# With the head of a cluster whose archive this one continues, it stands for all of its hosts.
_PREVIOUS_CLUSTER_PREFIX = "previous-cluster-"
MAX_NAMED_HOST_COUNT = 100  # A repeated command names the next ones.


def compute_host_seconds(lease_seconds: float, max_pin_seconds: float) -> float:
    """Return how long after a grant the host's workers may generate."""
    return (lease_seconds + max_pin_seconds) / USABLE_LEASE_FRACTION


def is_assumed(key: str) -> bool:
    """Whether a record of either table stands for hosts that the origins do not know."""
    return key == UNKNOWN_HOLDER_ID or key.startswith(_PREVIOUS_CLUSTER_PREFIX)


def format_revoke_command(
    version: int, stopped_hosts: Iterable[str], is_previous_cluster_stopped: bool
) -> str:
    arguments = ["weightcast", "revoke", str(version)]
    arguments += ["--previous-cluster-stopped"] * is_previous_cluster_stopped
    for host in stopped_hosts:
        arguments += ["--assume-stopped", host]
    return shlex.join(arguments)


def _get_address(key: str) -> str:
    return key.rpartition("@")[2]


def _may_hold_version(holder_id: str, version: int) -> bool:
    suffix = holder_id.removeprefix(_PREVIOUS_CLUSTER_PREFIX)
    return suffix == holder_id or not suffix.isdecimal() or version <= int(suffix)


def _get_host_key(holder_id: str) -> str:
    return (holder_id.partition(".")[2] or holder_id)[:MAX_HOLDER_ID_LENGTH]


class _Host(NamedTuple):
    deadline_seconds: float = 0.0
    sequence: int = 0  # Of its last lease.
    revocation_count: int = 0  # It has applied this prefix of the replica's `revocation_order`.


class HostTable:
    """A holder ID is RANDOM.HOST_ID@ADDRESS. The part after the dot names the host.

    So a restarted agent answers for its predecessor, whose workers read the same admission record.
    A replacement at the same address does not: the predecessor may be cut off and still generate.
    A host ID lasts for one boot, within which the sequences of its leases only grow.
    """

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._hosts: dict[str, _Host] = {}
        # Until the removed record would have expired. An origin that missed the removal has it.
        self._removals: dict[str, _Host] = {}

    def record_host(self, holder_id: str, duration_seconds: float, sequence: int = 0) -> None:
        key = _get_host_key(holder_id)
        if key and key not in self._hosts and len(self._hosts) >= MAX_LEASE_COUNT:
            raise LimitExceededError(f"the origin already knows {MAX_LEASE_COUNT} hosts")
        self._extend_deadline(key, duration_seconds, sequence)

    def record_confirmation(self, holder_id: str, revocation_count: int) -> None:
        """It has no effect on a host without a record, and no copy of the table has it."""
        key = _get_host_key(holder_id)
        host = self._hosts.get(key)
        if host and host.revocation_count < revocation_count and not is_assumed(key):
            self._hosts[key] = _Host(host.deadline_seconds, host.sequence, revocation_count)

    def assume_previous_hosts(self, head_version: int, duration_seconds: float) -> None:
        self._extend_deadline(f"{_PREVIOUS_CLUSTER_PREFIX}{head_version}", duration_seconds, 0)

    def remove_host(self, holder_id: str, sequence: int) -> None:
        """A key without an address stands for hosts that this origin does not know."""
        key = _get_host_key(holder_id)
        if "@" in key and key in self._hosts and self._hosts[key].sequence <= sequence:
            self._record_removal(key, self._hosts[key].deadline_seconds, sequence)

    def merge_records(self, records: Iterable[LeaseRecord]) -> None:
        for record in records:
            if record.version == HOST_RECORD_VERSION:
                removal = self._removals.get(record.holder_id)
                if removal is None or removal.sequence < record.sequence:
                    self._extend_deadline(
                        record.holder_id, record.remaining_seconds, record.sequence
                    )
            elif record.version == REMOVAL_RECORD_VERSION:
                deadline_seconds = self._clock() + record.remaining_seconds
                self._record_removal(record.holder_id, deadline_seconds, record.sequence)

    def get_records(self) -> tuple[LeaseRecord, ...]:
        now_seconds = self._clock()
        return tuple(
            LeaseRecord(
                key, host.sequence, HOST_RECORD_VERSION, host.deadline_seconds - now_seconds
            )
            for key, host in self._hosts.items()
            if now_seconds < host.deadline_seconds
        )

    def get_removal_records(self) -> tuple[LeaseRecord, ...]:
        """With `get_records`, they number at most MAX_LEASE_COUNT. A lost one costs only time."""
        now_seconds = self._clock()
        return tuple(
            LeaseRecord(
                key, host.sequence, REMOVAL_RECORD_VERSION, host.deadline_seconds - now_seconds
            )
            for key, host in self._removals.items()
            if now_seconds < host.deadline_seconds
        )[: max(0, MAX_LEASE_COUNT - len(self._hosts))]

    def describe_wait(
        self,
        version: int,
        revocation_index: int = 0,
        stopped_hosts: Collection[str] = (),
        is_previous_cluster_stopped: bool = False,
    ) -> str:
        """Name the hosts that may still generate on `version`; return "" if there are none.

        `revocation_index` is that of `version` in the replica's `revocation_order`. An item of
        `stopped_hosts` is a host's key, or an address that no other known host has.
        """
        now_seconds = self._clock()
        records = self.get_records() if stopped_hosts else ()
        address_counts = Counter(_get_address(record.holder_id) for record in records)

        def is_stopped(key: str) -> bool:
            if is_assumed(key):
                return is_previous_cluster_stopped
            address = _get_address(key)
            return key in stopped_hosts or (
                address in stopped_hosts and address_counts[address] == 1
            )

        remaining_seconds = {
            key: host.deadline_seconds - now_seconds
            for key, host in self._hosts.items()
            if host.revocation_count <= revocation_index
            and now_seconds < host.deadline_seconds
            and _may_hold_version(key, version)
            and not is_stopped(key)
        }
        if not remaining_seconds:
            return ""
        names = sorted(key for key in remaining_seconds if not is_assumed(key))
        has_assumed_hosts = len(names) < len(remaining_seconds)
        causes = ["hosts that were cut off before the origins started"] * has_assumed_hosts
        if host_count := len(names):
            del names[MAX_NAMED_HOST_COUNT:]
            causes.append(f"silent hosts ({host_count=}, hosts={names})")
        command = format_revoke_command(
            version, [*stopped_hosts, *names], is_previous_cluster_stopped or has_assumed_hosts
        )
        return (
            f"{' and '.join(causes)} may generate on version {version} for up to "
            f"{max(remaining_seconds.values()):.0f} s; if they have stopped, run `{command}`"
        )

    def remove_expired(self) -> None:
        now_seconds = self._clock()
        self._hosts = {k: v for k, v in self._hosts.items() if now_seconds < v.deadline_seconds}
        self._removals = {
            k: v for k, v in self._removals.items() if now_seconds < v.deadline_seconds
        }

    def _record_removal(self, key: str, deadline_seconds: float, sequence: int) -> None:
        if key in self._hosts and self._hosts[key].sequence <= sequence:
            del self._hosts[key]
        if key in self._removals or len(self._removals) < MAX_LEASE_COUNT:
            earlier = self._removals.get(key) or _Host()
            self._removals[key] = _Host(
                max(earlier.deadline_seconds, deadline_seconds), max(earlier.sequence, sequence)
            )

    def _extend_deadline(self, key: str, seconds: float, sequence: int) -> None:
        host = self._hosts.get(key) or _Host()
        deadline_seconds = max(host.deadline_seconds, self._clock() + seconds)
        self._hosts[key] = _Host(
            deadline_seconds, max(sequence, host.sequence), host.revocation_count
        )
