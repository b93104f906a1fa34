"""Grants an origin's leases, and keeps its lease and host tables across a clean restart."""

from collections.abc import Callable, Sequence
from pathlib import Path

from weightcast.log import messages
from weightcast.log.host_table import compute_host_seconds, is_assumed
from weightcast.log.lease_file import SavedTable, save_leases
from weightcast.log.replica import Replica
from weightcast.origin.log.notifier import LogNotifier
from weightcast.transport.connection import Connection
from weightcast.transport.router import Reply, Router

_HOST_REQUEST_TYPES = (messages.ReleaseLease, messages.RemoveHost)


class LeaseService:
    def __init__(
        self,
        replica: Replica,
        data_directory: Path,
        saved_table: SavedTable,
        router: Router,
        notifier: LogNotifier,
    ) -> None:
        # With an archive URL: raises unless the origin owns the archive.
        self.check_ownership: Callable[[], None] = lambda: None
        # With an archive URL: the generation whose grants the tables account for.
        self.generation_id = saved_table.generation_id
        self._replica = replica
        self._data_directory = data_directory
        self._has_loaded_leases = saved_table.records is not None
        self._notifier = notifier
        router.add(messages.AcquireLease, self._handle_lease_request)
        for request_type in _HOST_REQUEST_TYPES:
            router.add(request_type, lambda _, request: replica.handle_request(request))

    @property
    def lease_count(self) -> int:
        return len(self._replica.leases)

    def describe_lease_wait(self) -> str:
        """Name the leases that a publish waits for; return an empty string if none does."""
        leases = self._replica.leases
        is_pending = leases.requested_version > self._replica.head_version
        return leases.describe_wait(leases.requested_version) if is_pending else ""

    def list_records(self) -> tuple[messages.LeaseRecord, ...]:
        return self._replica.leases.get_records() + self._replica.hosts.get_records()

    def list_assumed_records(self) -> tuple[messages.LeaseRecord, ...]:
        """Return those that stand for leases and hosts that the origins do not know."""
        return tuple(record for record in self.list_records() if is_assumed(record.holder_id))

    def merge_assumed_records(self, records: Sequence[messages.LeaseRecord]) -> None:
        self._replica.leases.merge(records)
        self._replica.hosts.merge_records(records)

    def assume_unknown_hosts(self) -> None:
        self._replica.assume_unknown_hosts()

    def assume_previous_hosts(
        self, head_version: int, lease_seconds: float, max_pin_seconds: float
    ) -> None:
        """Wait for the hosts of other origins, which had these settings and no later version."""
        self._replica.leases.assume_unknown_leases(lease_seconds)
        host_seconds = compute_host_seconds(lease_seconds, max_pin_seconds)
        self._replica.hosts.assume_previous_hosts(head_version, host_seconds)

    def remove_expired(self) -> None:
        self._replica.leases.remove_expired()
        self._replica.hosts.remove_expired()

    def close(self) -> None:
        """Call it with the log file closed."""
        # A copy of an inactive origin may outlive the leases that the origin has assumed.
        was_active = self._replica.is_active
        leases = self._replica.stop_voting()
        if leases is not None and (was_active or self._has_loaded_leases):
            save_leases(self._data_directory, leases, self.generation_id)

    def _handle_lease_request(
        self, connection: Connection, request: messages.AcquireLease
    ) -> Reply:
        if self._replica.is_active:  # Otherwise the replica names the cause.
            self.check_ownership()
        vote = self._replica.handle_request(request)
        self._notifier.apply_confirmation(connection)
        return vote
