"""The versions on this host, for a process that serves them. The worker uses the same API."""

import logging
import math
import os
import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Self, TypeVar

from msgspec.structs import replace

from weightcast.config import DEFAULT_MODEL, get_model_directory
from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    OperationTimeoutError,
    RequestRefusedError,
    VersionRevokedError,
    VersionUnavailableError,
)
from weightcast.log.registry import check_tag_name
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.admission import AdmissionRecord, read_admission_record
from weightcast.versions.fork_registry import resettable_instances
from weightcast.versions.layout import VERSIONS_DIRECTORY
from weightcast.versions.link import (
    MAX_VERSION_REQUEST_COUNT,
    REPORT_INTERVAL_SECONDS,
    EngineNotice,
    LinkClient,
    VersionReply,
    WorkerReport,
)
from weightcast.versions.pin import Eviction, VersionPin
from weightcast.versions.revocation_check import RevocationCheck
from weightcast.versions.state import OwnEngineState, WorkerState, truncate_cause

logger = logging.getLogger(__name__)

_ADMISSION_ATTEMPT_COUNT = 4  # An attempt fails if a version is activated during it.
_MAX_VERSION = 2**63 - 1
MAX_NAME_LENGTH = 64

PinT = TypeVar("PinT", bound=VersionPin)


def wait_for_admission(
    condition: threading.Condition,
    get_version: Callable[[], int],
    min_version: int,
    timeout_seconds: float,
) -> int:
    """Return `get_version()` once that raises no RequestRefusedError, and reaches `min_version`."""
    cause = ""

    def find_version() -> int:
        nonlocal cause
        try:
            version = get_version()
        except RequestRefusedError as error:
            cause = str(error)
            return 0
        cause = f"current_version={version}"
        return version if version >= min_version else 0

    with condition:
        if version := condition.wait_for(find_version, timeout_seconds):
            return version
    raise OperationTimeoutError(f"no {min_version=} within {timeout_seconds=}: {cause}")


def _check_version_number(version: object, min_version: int) -> None:
    if type(version) is not int or not min_version <= version <= _MAX_VERSION:
        raise ConfigurationError(
            f"{version=!r:.200} is not an int from {min_version} to {_MAX_VERSION}"
        )


class LocalVersions:
    """Pins versions of `model` in the data directory of this host's agent. Thread-safe.

        with weightcast.LocalVersions("/dev/shm/weightcast") as versions:
            versions.wait_for_version()
            with versions.pin_current_version() as pin:
                output = generate(pin.load_tensors(), prompt)

    The agent may start later and may restart. Callbacks run on a background thread and must return
    quickly. `name` identifies a process that reports its loads in `weightcast status`.
    """

    _pins_check_revocations = True

    def __init__(
        self, agent_directory: str | os.PathLike[str], *, model: str = DEFAULT_MODEL, name: str = ""
    ) -> None:
        if not (isinstance(name, str) and name.isprintable() and len(name) <= MAX_NAME_LENGTH):
            raise ConfigurationError(
                f"{name=!r:.200} is not a string of at most {MAX_NAME_LENGTH} printable characters"
            )
        self._name = name
        self._directory = get_model_directory(Path(agent_directory).absolute(), model)
        self._condition = threading.Condition()
        self.revocations = RevocationCheck(self._directory, self._has_seen_agent)
        self._pins: dict[VersionPin, Eviction | None] = {}  # With the last eviction announced.
        # A record counts only if it is from an agent that was seen alive and is not older than one
        # already read. That rejects a directory left from before a reboot or restored from a copy.
        self._agent_id = ""
        self._sequence_number = 0
        self._format_error = ""  # Set while the directory belongs to an incompatible release.
        self._highest_admitted_version = 0
        self.has_named_models = False  # As in the last admission record with a lease.
        self._announced_copy = (0, 0)  # The version and its `current_copy_id`.
        self._worker_report = WorkerReport()
        self._own_engine: OwnEngineState | None = None
        self._report_validity = (0.0, math.inf)  # The time of the last report, and `valid_seconds`.
        self._version_requests: dict[int, int | str] = {}
        self._is_closed = False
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
            self._agent_id, self._is_closed = "", True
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
        return wait_for_admission(
            self._condition, self.get_current_version, min_version, timeout_seconds
        )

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

    def pin_old_version(
        self, version: int | str, digest: str | None = None, timeout_seconds: float = 60.0
    ) -> VersionPin:
        """Pin a number or a tag. If necessary, the host rebuilds it or reads it from the archive.

        Raises VersionUnavailableError, VersionRevokedError, or OperationTimeoutError with a cause.
        """
        if isinstance(version, str):
            check_tag_name(version)
        else:
            _check_version_number(version, 1)
        if not timeout_seconds >= 0:
            raise ConfigurationError(f"{timeout_seconds=} is not a number of at least 0")
        deadline_seconds, request_id = time.monotonic() + timeout_seconds, secrets.randbits(63)
        try:
            while True:
                notice = self._link.engine_notice
                reply = notice.replies.get(request_id, VersionReply())
                number = version if isinstance(version, int) else reply.version
                try:
                    return self._pin_retained_version(number, digest)
                except RequestRefusedError as error:
                    if self._is_closed or error.code == ErrorCode.NOT_REPLICA_LEADER:
                        raise
                    # The agent has no cause if only another host of the replica lacks the version.
                    if reply.version and not reply.cause:
                        reply = replace(reply, cause=str(error))
                if reply.is_final:
                    raise VersionUnavailableError(f"cannot pin {version=}: {reply.cause}")
                if (remaining_seconds := deadline_seconds - time.monotonic()) <= 0:
                    cause = self._describe_pin_wait(reply)
                    raise OperationTimeoutError(
                        f"cannot pin {version=} within {timeout_seconds=}: {cause}"
                    )
                with self._condition:
                    self._link.start()  # A forked child connects at its first use.
                    if len(self._version_requests) < MAX_VERSION_REQUEST_COUNT:
                        # A tag is resolved once, even if the agent restarts.
                        self._version_requests[request_id] = number or version
                        self._link.send_report()
                    if notice is self._link.engine_notice:
                        self._condition.wait(min(remaining_seconds, REPORT_INTERVAL_SECONDS))
        finally:
            self._version_requests.pop(request_id, None)
            self._link.send_report()

    def report_loaded_version(self, version: int | None, valid_seconds: float = math.inf) -> None:
        """Count in `wait_for_fleet` and `status` with `version`; 0 is none yet, and None ends it.

        The process counts as hung if it does not report again within `valid_seconds`.
        """
        if not valid_seconds > 0:
            raise ConfigurationError(f"{valid_seconds=} is not a positive number")
        with self._condition:
            if version is None:
                self._own_engine = None
            else:
                engine = self._prepare_load_report(version)
                if version >= engine.error_version:
                    engine = OwnEngineState(engine.name)
                self._own_engine = replace(engine, loaded_version=version)
            self._report_validity = time.monotonic(), valid_seconds
        self._link.send_report()

    def report_load_failure(self, version: int, cause: str | BaseException) -> None:
        """`wait_for_fleet` and `status` show `cause` until that or a newer version is reported."""
        if isinstance(cause, BaseException):
            cause = f"{type(cause).__name__}: {cause}"
        error = truncate_cause(f"cannot load {version=}: {cause}")
        with self._condition:
            _check_version_number(version, 1)
            engine = self._prepare_load_report(version)
            self._own_engine = replace(engine, error=error, error_version=version)
            self._report_validity = time.monotonic(), self._report_validity[1]
        self._link.send_report()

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
            if record.deadline_boot_seconds:
                self.has_named_models = record.has_named_models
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

    def report_copies(self, lease_version: int, copied_versions: tuple[int, ...]) -> None:
        """Like `report_state`. The host checks those versions' slots before it evicts them."""
        self._worker_report = WorkerReport(
            lease_version=lease_version, copied_versions=copied_versions
        )
        self._link.send_report()

    def report_pin(self, version: int) -> None:
        """Tell the agent of a request on `version` before the next periodic report, if needed."""
        self._link.report_pin(version)

    def _reset_after_fork(self) -> None:
        """The child has no link thread, and the parent reports and releases its own pins."""
        self._condition, self._pins, self._worker_report = threading.Condition(), {}, WorkerReport()
        self._own_engine, self._version_requests = None, {}
        self.revocations.reset_after_fork()
        self._link.close_after_fork()
        self._link = LinkClient(self._directory, self._handle_notice, self._create_report)

    def _prepare_load_report(self, version: int) -> OwnEngineState:
        """Return the last report. A training step in place of `version` would always be ready."""
        _check_version_number(version, 0)
        if 0 < (current_version := self.read_admission_record().current_version) < version:
            raise ConfigurationError(
                f"{version=} is above this host's {current_version=}; pass a pin's `version`"
            )
        return self._own_engine or OwnEngineState(self._name or f"pid {os.getpid()}")

    def _pin_retained_version(self, version: int, digest: str | None) -> VersionPin:
        if self._is_closed:
            raise RequestRefusedError("this LocalVersions is closed", ErrorCode.NOT_READY)
        if self.revocations.is_revoked(version):
            raise VersionRevokedError(f"version {version} has been revoked")
        pin = self.pin_version(version)
        try:
            pin.check_digest(digest)
        except RequestRefusedError as error:
            pin.release()
            raise VersionUnavailableError(str(error)) from None
        pin.is_retained = True
        return pin

    def _describe_pin_wait(self, reply: VersionReply) -> str:
        if reply.cause and not self._link.last_error:
            return reply.cause
        try:
            self._read_admitting_record()
        except RequestRefusedError as error:
            return str(error)
        return self._link.last_error or "the agent has not answered"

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

    def _has_seen_agent(self, agent_id: str) -> bool:
        return bool(agent_id) and agent_id == self._agent_id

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
        version_requests = self._version_requests.copy()  # First: a pin replaces its request.
        # The copy is atomic. The link's lock is held, so ours must not be taken.
        pins = [pin for pin in self._pins.copy() if not pin.is_copied]
        for pin in pins:
            pin_counts[pin.version] += pin.request_count
        engine, (report_seconds, valid_seconds) = self._own_engine, self._report_validity
        if engine and time.monotonic() - report_seconds > valid_seconds:
            engine = engine.mark_silent(valid_seconds)
        return replace(
            self._worker_report,
            pin_counts=dict(pin_counts),
            own_engine=engine,
            version_requests=version_requests,
            retained_versions=tuple({pin.version for pin in pins if pin.is_retained}),
        )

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
