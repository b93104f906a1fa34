"""Stops tokens on revoked versions, and on a host that may have missed a revocation."""

import threading
from contextlib import suppress
from pathlib import Path

from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    GenerationError,
    RequestRefusedError,
    VersionRevokedError,
)
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.admission import REVOCATION_CACHE_SECONDS, read_admission_record


class RevocationCheck:
    """It needs only the admission file and the clock, so it holds after any pause of a process."""

    def __init__(self, agent_directory: Path) -> None:
        self._agent_directory = agent_directory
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
        if now_seconds > self._generation_deadline_seconds:
            message = "the host has had no lease within max_pin_seconds"
            return RequestRefusedError(message, ErrorCode.VERSION_UNAVAILABLE)
        return None

    def is_revoked(self, version: int) -> bool:
        return isinstance(self.find_error(version), VersionRevokedError)

    def read_record(self) -> None:
        with self._lock:
            now_seconds = get_boot_seconds()
            with suppress(ConfigurationError):  # An incompatible agent extends no deadline.
                record = read_admission_record(self._agent_directory)
                versions = set(record.revoked_versions)
                # With a lease the record is complete, and a restored log may have lost some.
                has_lease = now_seconds < record.deadline_boot_seconds
                self._revoked_versions = (
                    versions if has_lease else versions | self._revoked_versions
                )
                if record.deadline_boot_seconds:
                    pin_seconds = record.max_pin_seconds or 0.0
                    self._generation_deadline_seconds = record.deadline_boot_seconds + pin_seconds
            self._cache_deadline_seconds = min(
                now_seconds + REVOCATION_CACHE_SECONDS, self._generation_deadline_seconds
            )
