"""The lock and the admission file of a model's directory, which other programs may delete."""

import os
from pathlib import Path

from weightcast.agent.admission_writer import AdmissionWriter
from weightcast.agent.holder_file import HOLDER_FILE
from weightcast.errors import ConfigurationError
from weightcast.system.directories import LOCK_FILE, lock_directory
from weightcast.versions.admission import open_admission_file, write_admission_record
from weightcast.versions.layout import (
    ADMISSION_FILE,
    SLOTS_DIRECTORY,
    SOCKET_FILE,
    VERSIONS_DIRECTORY,
)

_REQUIRED_NAMES = LOCK_FILE, ADMISSION_FILE, SOCKET_FILE, SLOTS_DIRECTORY, VERSIONS_DIRECTORY


class DirectoryFiles:
    def __init__(self, directory: Path, admission: AdmissionWriter) -> None:
        self._directory = directory
        self._admission = admission
        self._lock_descriptor = -1

    def acquire_lock(self) -> None:
        """Raise ConfigurationError if the directory has another program's content."""
        self._lock_descriptor = lock_directory(self._directory)
        has_agent_file = any((self._directory / n).exists() for n in (ADMISSION_FILE, HOLDER_FILE))
        for path in (self._directory / SLOTS_DIRECTORY, self._directory / VERSIONS_DIRECTORY):
            if not has_agent_file and path.is_dir() and any(path.iterdir()):
                raise ConfigurationError(
                    f"{path} was not created by an agent, which would delete its content"
                )

    def list_missing_names(self) -> list[str]:
        """Raise ConfigurationError if the whole directory was deleted or replaced."""
        is_unlinked = not os.fstat(self._admission.descriptor).st_nlink
        missing_names = [name for name in _REQUIRED_NAMES if not (self._directory / name).exists()]
        if not self._directory.exists() or (is_unlinked and ADMISSION_FILE not in missing_names):
            raise ConfigurationError(
                f"data directory {self._directory} was deleted; restart the agent to refill it"
            )
        return missing_names

    def recreate_files(self, missing_names: list[str]) -> None:
        if not os.fstat(self._lock_descriptor).st_nlink:  # Raises if another agent has started.
            lock_descriptor = lock_directory(self._directory)
            os.close(self._lock_descriptor)
            self._lock_descriptor = lock_descriptor
        if ADMISSION_FILE in missing_names:
            descriptor = open_admission_file(self._directory)
            write_admission_record(descriptor, self._admission.record)
            os.close(self._admission.descriptor)
            self._admission.descriptor = descriptor

    def close(self) -> None:
        for descriptor in (self._admission.descriptor, self._lock_descriptor):
            if descriptor >= 0:
                os.close(descriptor)
        self._lock_descriptor = self._admission.descriptor = -1
