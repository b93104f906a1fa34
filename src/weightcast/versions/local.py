"""The versions on this host, for a process that serves them. The worker uses the same API."""

import logging
import math
import os
import threading
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Self, TypeVar

from msgspec.structs import replace

from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    OperationTimeoutError,
    RequestRefusedError,
)
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.admission import AdmissionRecord, read_admission_record
from weightcast.versions.fork_registry import resettable_instances
from weightcast.versions.layout import VERSIONS_DIRECTORY
from weightcast.versions.link import EngineNotice, LinkClient, WorkerReport
from weightcast.versions.pin import Eviction, VersionPin
from weightcast.versions.revocation_check import RevocationCheck
from weightcast.versions.state import WorkerState

logger = logging.getLogger(__name__)

_ADMISSION_ATTEMPT_COUNT = 4  # An attempt fails if a version is activated during it.

PinT = TypeVar("PinT", bound=VersionPin)


class LocalVersions:
    """Pins versions in the data directory of this host's agent. Thread-safe.

        with weightcast.LocalVersions("/dev/shm/weightcast") as versions:
            versions.wait_for_version()
            with versions.pin_current_version() as pin:
                output = generate(pin.load_tensors(), prompt)

    The agent may start later and may restart. Callbacks run on a background thread and must return
    quickly.
    """

    _pins_check_revocations = True

    def __init__(self, agent_directory: str | os.PathLike[str]) -> None:
        self._directory = Path(agent_directory).absolute()
        self._condition = threading.Condition()
        self.revocations = RevocationCheck(self._directory)
        self._pins: dict[VersionPin, Eviction | None] = {}  # With the last eviction announced.
        # A record counts only if it is from an agent that was seen alive and is not older than one
        # already read. That rejects a directory left from before a reboot or restored from a copy.
        self._agent_id = ""
        self._sequence_number = 0
        self._format_error = ""  # Set while the directory belongs to an incompatible release.
        self._highest_admitted_version = 0
        self._announced_copy = (0, 0)  # The version and its `current_copy_id`.
        self._worker_report = WorkerReport()
        self._change_callbacks: list[Callable[[], object]] = []
        self._activation_callbacks: list[Callable[[int], object]] = []
        self._eviction_callbacks: list[Callable[[Eviction], object]] = []
        self._link = LinkClient(self._directory, self._handle_notice, self._create_report)
        self._link.start()
        resettable_instances.add(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Release every pin and disconnect."""
        resettable_instances.discard(self)
        self._link.close()
        with self._condition:
            self._agent_id = ""
            pins = list(self._pins)
        for pin in pins:
            pin.release()
        self.revocations.close()

    def add_activation_callback(self, callback: Callable[[int], object]) -> None:
        """Call `callback(version)` when the host's current version changes; some may be skipped.

        A number repeats if its pins were revoked, and can decrease after a restore of the origins.
        """
        self._activation_callbacks.append(callback)

    def add_eviction_callback(self, callback: Callable[[Eviction], object]) -> None:
        """Call `callback` when the host asks for a pinned version, or moves the deadline."""
        self._eviction_callbacks.append(callback)

    def add_change_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback` after any change of the current version, admission or evictions."""
        self._change_callbacks.append(callback)

    def wait_for_version(self, min_version: int = 1, timeout_seconds: float = 60.0) -> int:
        """Return the current version once it is at least `min_version` and admits requests."""
        cause = ""

        def get_version() -> int:
            nonlocal cause
            try:
                version = self.get_current_version()
            except RequestRefusedError as error:
                cause = str(error)
                return 0
            cause = f"current_version={version}"
            return version if version >= min_version else 0

        with self._condition:
            if version := self._condition.wait_for(get_version, timeout_seconds):
                return version
        raise OperationTimeoutError(f"no {min_version=} within {timeout_seconds=}: {cause}")

    def get_current_version(self) -> int:
        """Return the version for new requests, or raise RequestRefusedError with the cause."""
        version = self._read_admitting_record().current_version
        self._check_not_revoked(version, ErrorCode.NOT_READY)
        return version

    def pin_current_version(self) -> VersionPin:
        """Admit a new request, or raise RequestRefusedError."""
        return self._admit_request(self.pin_version)

    def pin_version(self, version: int, digest: str | None = None) -> VersionPin:
        """Pin a resident version for work that already runs on it, or raise RequestRefusedError."""
        pin = self._create_pin(version)
        pin.revocations = self.revocations if self._pins_check_revocations else None
        with self._condition:
            self._pins[pin] = None
        try:
            # Slots are not fsynced. An agent accepts workers only after it has hashed its slots.
            if not self.read_admission_record().agent_id:
                message = f"no agent has verified {version=} in agent_directory={self._directory}"
                raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)
            pin.check_digest(digest)
            self._check_not_revoked(version, ErrorCode.VERSION_UNAVAILABLE)
        except RequestRefusedError:
            pin.release()
            raise
        return pin

    def check_admission(self, version: int) -> int:
        """Admit a new request on `version`, which is already pinned, or raise RequestRefusedError.

        This serves a process that holds one pin for many requests. `version` must have been the
        current version at some time since this object was created. Returns the current version.
        """
        with self._condition:
            record = self._read_admitting_record()
            self._check_not_revoked(version, ErrorCode.NOT_READY)
            min_version = max(record.lease_version, self._highest_admitted_version)
            if not min_version <= version <= record.current_version:
                raise RequestRefusedError(
                    f"{version=} is superseded and current_version={record.current_version} is "
                    "not loaded yet",
                    ErrorCode.NOT_READY,
                )
            self._highest_admitted_version = version
            return record.current_version

    def read_admission_record(self) -> AdmissionRecord:
        with self._condition:
            self._link.start()  # A forked child connects at its first use.
            try:
                record, self._format_error = read_admission_record(self._directory), ""
            except ConfigurationError as error:  # It ends when the agent is upgraded too.
                if not self._format_error:
                    logger.warning("incompatible agent: error=%r", str(error))
                record, self._format_error = AdmissionRecord(), str(error)
            if record.agent_id != self._agent_id or record.sequence_number < self._sequence_number:
                return AdmissionRecord()
            self._sequence_number = record.sequence_number
            if 0 < record.current_version < self._highest_admitted_version:  # A restored log.
                self._highest_admitted_version = record.current_version
            return record

    def list_resident_versions(self) -> list[int]:
        paths = (self._directory / VERSIONS_DIRECTORY).glob("[0-9]*")
        return sorted(int(path.name) for path in paths if path.name.isdecimal())

    def get_engine_notice(self) -> EngineNotice:
        return self._link.engine_notice

    def report_state(self, state: WorkerState | None = None, lease_version: int = 0) -> None:
        """Send `state` to the agent, for routing.

        A process that loads slowly passes the version that it serves or loads as `lease_version`.
        `check_admission` then accepts that version until it is more than three behind.
        """
        self._worker_report = WorkerReport(lease_version=lease_version, state=state)
        self._link.send_report()

    def report_pin(self, version: int) -> None:
        """Tell the agent of a request on `version` before the next periodic report, if needed."""
        self._link.report_pin(version)

    def _reset_after_fork(self) -> None:
        """The child has no link thread, and the parent reports and releases its own pins."""
        self._condition, self._pins, self._worker_report = threading.Condition(), {}, WorkerReport()
        self.revocations.reset_after_fork()
        self._link.close_after_fork()
        self._link = LinkClient(self._directory, self._handle_notice, self._create_report)

    def _admit_request(
        self, pin_version: Callable[[int], PinT], deadline_boot_seconds: float = math.inf
    ) -> PinT:
        for attempt_number in range(1, _ADMISSION_ATTEMPT_COUNT + 1):
            version, pin = self.get_current_version(), None
            try:
                pin = pin_version(version)
                self.check_admission(version)
                self.report_pin(version)
                return pin
            except RequestRefusedError:
                if pin is not None:
                    pin.release()
                is_late = get_boot_seconds() >= deadline_boot_seconds
                if is_late or attempt_number == _ADMISSION_ATTEMPT_COUNT:
                    raise
        raise AssertionError("the last attempt returns or raises")

    def _create_pin(self, version: int) -> VersionPin:
        return VersionPin(self._directory, version, self._remove_pin)

    def _read_admitting_record(self) -> AdmissionRecord:
        record = self.read_admission_record()
        if not record.agent_id and self._format_error:
            raise RequestRefusedError(self._format_error, ErrorCode.NOT_READY)
        if not record.agent_id and (cause := self._link.last_error):
            message = f"no agent runs on agent_directory={self._directory}: {cause}"
            raise RequestRefusedError(message, ErrorCode.NOT_READY)
        record.check_admitting(get_boot_seconds())
        return record

    def _check_not_revoked(self, version: int, code: str) -> None:
        if self._pins_check_revocations and (error := self.revocations.find_error(version)):
            raise RequestRefusedError(str(error), code)

    def _remove_pin(self, pin: VersionPin) -> None:
        with self._condition:
            eviction = self._pins.pop(pin, None)
        if eviction is not None:
            self._link.send_report()  # The agent is waiting for the slot.

    def _create_report(self) -> WorkerReport:
        pin_counts: Counter[int] = Counter()
        for pin in self._pins.copy():  # Atomic; the link's lock is held, so ours must not be taken.
            if not pin.is_copied:
                pin_counts[pin.version] += pin.request_count
        return replace(self._worker_report, pin_counts=dict(pin_counts))

    def _handle_notice(self, agent_id: str) -> None:
        with self._condition:
            if agent_id != self._agent_id:
                self._agent_id, self._sequence_number = agent_id, 0
                for pin in self._pins:
                    pin.revoke_if_detached()
        self.announce_changes()

    def announce_changes(self) -> None:
        """Run the callbacks for what has changed since the last call."""
        evictions = {}
        self.revocations.read_record()  # It must see each lease: a new agent's record has none.
        with self._condition:
            record = self.read_admission_record()
            for pin, announced_eviction in self._pins.items():
                if (eviction := pin.get_eviction()) and eviction != announced_eviction:
                    self._pins[pin] = evictions[pin.version] = eviction
            copy = record.current_version, record.current_copy_id
            if has_activated := record.current_version and copy != self._announced_copy:
                self._announced_copy = copy
            self._condition.notify_all()
        for change_callback in self._change_callbacks:
            change_callback()
        if has_activated:
            for activation_callback in self._activation_callbacks:
                activation_callback(record.current_version)
        for eviction in evictions.values():
            for eviction_callback in self._eviction_callbacks:
                eviction_callback(eviction)
