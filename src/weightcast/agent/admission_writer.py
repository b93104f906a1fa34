"""The agent's side of the admission record: the current version, and the one that is leased."""

import contextlib
import uuid
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from weightcast.errors import ConfigurationError, ErrorCode
from weightcast.format.partition import Partition
from weightcast.log.lease_table import exceeds_lag
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.admission import (
    AdmissionRecord,
    read_admission_file,
    write_admission_record,
)
from weightcast.versions.link import WorkerReport


class AdmissionWriter:
    """Versions never decrease under one `agent_id`. Writes nothing while `descriptor` is -1.

    `on_write` follows each write, and `on_change` each new current version or refusal code.
    """

    def __init__(
        self,
        get_reports: Callable[[], list[WorkerReport]],
        on_write: Callable[[], None],
        on_change: Callable[[], None],
        partition: Partition,
        replica: str,
    ) -> None:
        self.descriptor = -1
        self.record = self._initial_record = AdmissionRecord(partition=partition, replica=replica)
        self._get_reports = get_reports
        self._on_write = on_write
        self._on_change = on_change
        self.reset()

    def reset(self, refusal_cause: str = "") -> None:
        """Close admission and take a new `agent_id`. Removes the lease callbacks."""
        self.record = replace(
            self._initial_record,
            agent_id=uuid.uuid4().hex,
            refusal_cause=refusal_cause,
            revoked_versions=self.record.revoked_versions,
            is_generation_disabled=self.record.is_generation_disabled,
        )
        self.lease_callbacks: list[Callable[[int], None]] = []
        self._refusal_code: str = ErrorCode.NOT_READY  # As last announced.
        self.highest_activated_version = 0
        self._newest_known_version = 0
        self._has_declared_floor = False
        # By address: the version that a worker serves because a newer one fails. It outlives the
        # worker, so that the version is still resident and leased for its successor.
        self.fallback_versions: dict[str, int] = {}
        if self.descriptor >= 0:
            write_admission_record(self.descriptor, self.record)

    def activate(self, version: int, copy_id: int) -> None:
        assert version >= self.highest_activated_version, (
            f"{version=} is below {self.highest_activated_version=}"
        )
        self.highest_activated_version = version
        self.update(current_version=version, current_copy_id=copy_id, refusal_cause="")

    def observe_version(self, version: int) -> None:
        self._newest_known_version = max(self._newest_known_version, version)
        self.update()

    def update(self, **changes: Any) -> None:
        """Apply `changes`, the workers' reports and the clock."""
        if self.descriptor < 0:
            return  # Closed: another agent may own the directory.
        previous = self.record
        self._update_fallback_versions()
        record = replace(previous, **changes, lease_version=self._select_lease_version())
        if record.partition.index:
            record = replace(record, floor_version=self._select_floor_version())
        if record.deadline_boot_seconds:
            record = replace(record, is_generation_disabled=False)
        if record != previous:
            record = replace(record, sequence_number=previous.sequence_number + 1)
            write_admission_record(self.descriptor, record)
            self.record = record
            self._on_write()
        refusal_code = record.get_refusal_code(get_boot_seconds())
        has_changed = refusal_code != self._refusal_code
        self._refusal_code = refusal_code
        if record.lease_version != previous.lease_version:
            # After the write: the lease on the previous version may now be given up.
            for callback in self.lease_callbacks:
                callback(record.lease_version)
        if has_changed or record.current_version != previous.current_version:
            self._on_change()

    def repair_file(self) -> None:
        """Write the record again if another process has changed the file."""
        with contextlib.suppress(ConfigurationError):  # The format version has been changed.
            if read_admission_file(self.descriptor) == self.record:
                return
        with contextlib.suppress(OSError):  # The file system is full; the next call retries.
            write_admission_record(self.descriptor, self.record)
            self._on_write()

    def _update_fallback_versions(self) -> None:
        versions = self.fallback_versions
        for state in (report.state for report in self._get_reports() if report.state):
            has_failed = state.engine_error and state.refusal_code != ErrorCode.WORKER_LOST
            if has_failed and 0 < state.serving_version < self.record.current_version:
                versions[state.address] = state.serving_version
            elif state.loaded_version:
                versions.pop(state.address, None)
        self.fallback_versions = {
            address: version
            for address, version in versions.items()
            if version >= self.record.lease_version
        }

    def _select_floor_version(self) -> int:
        """Follow the current version, which bounds any history, until a group declares its own."""
        version = max((report.floor_version for report in self._get_reports()), default=0)
        if not self._has_declared_floor:
            self._has_declared_floor = bool(version and self.highest_activated_version)
            return self.highest_activated_version
        return max(min(version, self.highest_activated_version), self.record.floor_version)

    def _select_lease_version(self) -> int:
        """Trail the current version for slow engines, as far as P5 allows."""
        head_version = max(self._newest_known_version, self.highest_activated_version)
        needed_versions = set(self.fallback_versions.values()).union(
            *(report.get_needed_versions(head_version) for report in self._get_reports())
        )
        versions = [item for item in needed_versions if not exceeds_lag(item, head_version)]
        return max(min([self.highest_activated_version, *versions]), self.record.lease_version)
