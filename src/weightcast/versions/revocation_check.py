"""Stops tokens on revoked versions, and on a host that may have missed a revocation."""

import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    GenerationError,
    RequestRefusedError,
    VersionRevokedError,
)
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.admission import (
    REVOCATION_CACHE_SECONDS,
    AdmissionRecord,
    has_admission_writer,
    read_admission_file,
)
from weightcast.versions.layout import ADMISSION_FILE

# A failed read ends requests, so it first waits for an agent that was preempted within a write.
_RETRY_DELAYS_SECONDS = (0.001, 0.004, 0.015, 0.0)


class RevocationCheck:
    """It needs only the admission file and the clock, so it holds after any pause of a process.

    An agent confirms a revocation once it has written that file, so no token is valid while the
    file is unreadable. It stays open, so that reading it needs no free descriptor.

    A file's lease counts once the file has named an agent for which `has_seen_agent` is true. One
    that is left from an earlier boot, or restored from a copy, has a deadline that proves nothing.
    """

    def __init__(
        self, agent_directory: Path, has_seen_agent: Callable[[str], bool] = lambda agent_id: True
    ) -> None:
        self._path = agent_directory / ADMISSION_FILE
        self._has_seen_agent = has_seen_agent
        self._is_file_trusted = False
        self._descriptor = -1
        self._is_closed = False
        self._read_error = ""
        self._lock = threading.Lock()  # An older record must not replace a newer one.
        self._revoked_versions: set[int] = set()
        self._cache_deadline_seconds = self._generation_deadline_seconds = 0.0

    def find_error(self, version: int) -> GenerationError | None:
        """Return why a token that has been computed on `version` must be discarded."""
        now_seconds = get_boot_seconds()
        if now_seconds >= self._cache_deadline_seconds:
            self.read_record()
        if version in self._revoked_versions:
            return VersionRevokedError(f"version {version} has been revoked")
        if cause := self._read_error:
            message = f"cannot check for revocations in {self._path}: {cause}"
            return RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)
        if now_seconds > self._generation_deadline_seconds:
            message = "the host has had no lease within max_pin_seconds"
            return RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)
        return None

    def is_revoked(self, version: int) -> bool:
        return isinstance(self.find_error(version), VersionRevokedError)

    def read_record(self) -> None:
        with self._lock:
            if self._is_closed:
                return
            now_seconds = get_boot_seconds()
            try:
                record = self._read_file()
            except (OSError, ConfigurationError) as error:
                self._read_error = str(error)
            else:
                versions = set(record.revoked_versions)
                self._is_file_trusted |= self._has_seen_agent(record.agent_id)
                deadline_seconds = record.deadline_boot_seconds if self._is_file_trusted else 0.0
                # With a lease the record is complete, and a restored log may have lost some.
                has_lease = now_seconds < deadline_seconds
                self._revoked_versions = (
                    versions if has_lease else versions | self._revoked_versions
                )
                if deadline_seconds:
                    pin_seconds = record.max_pin_seconds or 0.0
                    self._generation_deadline_seconds = deadline_seconds + pin_seconds
                elif record.is_generation_disabled:
                    self._generation_deadline_seconds = 0.0
                self._read_error = ""
            self._cache_deadline_seconds = min(
                now_seconds + REVOCATION_CACHE_SECONDS, self._generation_deadline_seconds
            )

    def reset_after_fork(self) -> None:
        self._lock = threading.Lock()  # Another thread of the parent may have held it.

    def close(self) -> None:
        with self._lock:
            self._is_closed, self._read_error = True, "this process has closed the file"
            self._close_file()

    def _read_file(self) -> AdmissionRecord:
        if self._descriptor < 0 or self._is_outdated():
            self._close_file()
            self._generation_deadline_seconds = 0.0  # A deleted file may have disabled generation.
            self._is_file_trusted = False
            self._descriptor = os.open(self._path, os.O_RDONLY)
        for delay_seconds in _RETRY_DELAYS_SECONDS:
            if (record := read_admission_file(self._descriptor)) is not None:
                return record
            if self._read_error:
                break
            time.sleep(delay_seconds)
        raise OSError("the record is damaged")

    def _is_outdated(self) -> bool:
        """The agent writes a deleted file until it has created another."""
        try:
            return not os.path.samestat(os.stat(self._path), os.fstat(self._descriptor))
        except OSError:
            return not has_admission_writer(self._descriptor)

    def _close_file(self) -> None:
        descriptor, self._descriptor = self._descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)
