"""A pin: a shared file lock that keeps one version's slot from being refilled."""

import contextlib
import fcntl
import os
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from types import TracebackType
from typing import Any, NamedTuple, Self

import msgspec

from weightcast.errors import ErrorCode, GenerationError, PinRevokedError, RequestRefusedError
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions import layout
from weightcast.versions.fork_registry import resettable_instances
from weightcast.versions.integrity import compare_with_manifest
from weightcast.versions.layout import SlotState
from weightcast.versions.revocation_check import RevocationCheck
from weightcast.versions.tensors import TensorView, map_tensors

# A copy stays valid when its slot leaves the agent's directory, but no agent manages it any more.
_ORPHAN_WINDOW_SECONDS = 5.0


class Eviction(NamedTuple):
    """The host's request to release the pins on a version."""

    version: int
    deadline_boot_seconds: float  # Work that can move to another host should do so by then.
    is_urgent: bool  # The slot is needed now: the pin is about to be revoked, or has been.

    @property
    def remaining_seconds(self) -> float:
        return max(0.0, self.deadline_boot_seconds - get_boot_seconds())


class CheckedPin(ABC):
    """Leaving a `with` block checks the pin, then releases it."""

    @abstractmethod
    def check(self) -> None: ...

    @abstractmethod
    def release(self) -> None: ...

    @abstractmethod
    def _is_held(self) -> bool: ...

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        try:
            if self._is_held() and (error is None or isinstance(error, Exception)):
                self.check()
        finally:
            self.release()


class VersionPin(CheckedPin):
    """One complete, verified version. Its files and tensors are valid only while the pin is.

    The host revokes a pin whose slot it urgently needs, whose files have changed, or whose version
    the log has lost or revoked. A pin also ends if its slot is deleted, because `directory` may
    then name other files. So call `check()` after computing a result and before using it.
    """

    def __init__(
        self, agent_directory: Path, version: int, on_release: Callable[["VersionPin"], None]
    ) -> None:
        path = layout.get_version_directory(agent_directory, version)
        self.version = version
        self.directory = path / layout.FILES_DIRECTORY
        self.request_count = 1  # How many requests the pin stands for; guides retention.
        self.is_copied = False
        self.is_retained = False  # The host prefers to evict other pinned versions.
        self.revocations: RevocationCheck | None = None
        self._is_detached = False  # The slot was given up, and the pin stands for the copy alone.
        self._is_orphaned = False  # `directory` has ceased to name the pinned slot.
        self._agent_directory = agent_directory
        self._record_path = str(path / layout.RECORD_FILE)
        self._on_release = on_release
        self._orphan_eviction: Eviction | None = None
        self._lock = threading.Lock()  # Keeps `release` from closing a descriptor in use.
        try:
            self._descriptor = os.open(self._record_path, os.O_RDONLY)
        except FileNotFoundError:
            message = f"{version=} is not resident on this host"
            raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE) from None
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            self._record_status = os.fstat(self._descriptor)
            # The part of the version whose files are in `directory`. `digest` is of the whole.
            self.partition = layout.read_partition(path)
            if layout.read_header(self._descriptor).state != SlotState.RESIDENT:
                raise BlockingIOError
            entry = layout.read_entry(self._descriptor)
        except BaseException as error:
            os.close(self._descriptor)
            if isinstance(error, BlockingIOError | msgspec.DecodeError):
                message = f"this host is evicting {version=}"
                raise RequestRefusedError(message, ErrorCode.VERSION_EVICTED) from None
            raise
        self.digest: str = entry.digest
        self.metadata: dict[str, Any] = entry.metadata
        resettable_instances.add(self)

    def is_valid(self) -> bool:
        """Return whether everything read from this version so far was intact, and may be used."""
        if self._find_revocation():
            return False
        with self._lock:
            if self._descriptor < 0:
                return self._is_detached
            is_intact = layout.is_content_intact(self._descriptor)
            return is_intact and (self.is_copied or self._is_in_agent_directory())

    def check(self) -> None:
        if error := self._find_revocation():
            raise PinRevokedError(
                f"the pin on version={self.version} has ended: {error}", error.code
            )
        if not self.is_valid():
            cause = "released" if self._descriptor < 0 else "revoked by the host"
            raise PinRevokedError(f"the pin on version={self.version} was {cause}")

    def check_files(self) -> None:
        """Like `check`, and require exactly the published names and sizes in `directory`."""
        try:
            manifest = layout.read_manifest(self.directory.parent)
            difference = compare_with_manifest(self.directory, manifest)
        finally:
            self.check()  # A revocation explains any failure, and invalidates any result.
        if difference:
            raise PinRevokedError(f"version={self.version} has changed on this host: {difference}")

    def check_digest(self, digest: str | None) -> None:
        if digest and digest != self.digest:
            message = f"version={self.version} has digest={self.digest} here, expected {digest}"
            raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)

    def check_available(self) -> None:
        """Raise RequestRefusedError if a request on this version would wait for another host."""

    def describe_eviction(self) -> tuple[str, str]:
        """Return the error code and the message for a request that this pin's eviction ends."""
        return ErrorCode.VERSION_EVICTED, f"the host needs the slot of version={self.version}"

    def mark_copied(self) -> None:
        """Declare that the caller has its own copy of the weights, and reads the files no more.

        The pin then answers an eviction by giving up the slot, and stays valid.
        """
        self.is_copied = True

    def revoke_if_detached(self) -> None:
        """A new agent checks only its slots against the log, which may have lost this version."""
        with self._lock:
            if self._is_detached:
                self._is_detached = False
                self._orphan_eviction = Eviction(self.version, 0.0, is_urgent=True)

    def get_eviction(self) -> Eviction | None:
        """Return the host's request to release this pin, or None."""
        with self._lock:
            if self._descriptor < 0:
                return self._orphan_eviction
            state, deadline = layout.read_header(self._descriptor)
            is_requested = state in (SlotState.EVICTING, SlotState.REVOKING)
            if is_requested and self.is_copied and self._is_in_agent_directory():
                self._unlock_slot()
                self._is_detached = True
                return None
            if state != SlotState.RESIDENT:
                return Eviction(self.version, deadline, is_urgent=state != SlotState.EVICTING)
            if self._orphan_eviction is None and not self._is_in_agent_directory():
                deadline = get_boot_seconds() + _ORPHAN_WINDOW_SECONDS if self.is_copied else 0.0
                self._orphan_eviction = Eviction(self.version, deadline, not self.is_copied)
            return self._orphan_eviction

    def load_tensors(self) -> dict[str, TensorView]:
        """Map the tensors without copying them. Keep the result for the life of the pin."""
        try:
            return map_tensors(self.directory)
        finally:
            self.check_files()

    def duplicate(self) -> "VersionPin":
        """Return a pin on the same version that is released separately and is not reported."""
        pin = VersionPin(self._agent_directory, self.version, lambda _: None)
        if (pin.digest, pin.partition) != (self.digest, self.partition):
            pin.release()
            message = f"version={self.version} has been replaced on this host: digest={pin.digest}"
            raise RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)
        return pin

    def release(self) -> None:
        with self._lock:
            self._is_detached, self._orphan_eviction = False, None
            if self._descriptor >= 0:
                self._unlock_slot()
        self._on_release(self)

    def _is_held(self) -> bool:
        return self._descriptor >= 0

    def _find_revocation(self) -> GenerationError | None:
        return self.revocations.find_error(self.version) if self.revocations else None

    def _unlock_slot(self) -> None:
        descriptor, self._descriptor = self._descriptor, -1
        fcntl.flock(descriptor, fcntl.LOCK_UN)  # A child may not have closed its copy yet.
        os.close(descriptor)

    def _reset_after_fork(self) -> None:
        """The inherited descriptor shares the parent's lock. One without a lock can still check."""
        self._lock = threading.Lock()  # Another thread of the parent may have held it.
        descriptor, self._descriptor = self._descriptor, -1
        if descriptor >= 0:
            with contextlib.suppress(OSError):  # Such as EMFILE. The pin then counts as released.
                self._descriptor = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
            os.close(descriptor)

    def _is_in_agent_directory(self) -> bool:
        """False once the directory was deleted or replaced, so that no agent manages this slot."""
        try:
            is_same_file = os.path.samestat(os.stat(self._record_path), self._record_status)
        except OSError:
            is_same_file = False
        self._is_orphaned |= not is_same_file
        return not self._is_orphaned
