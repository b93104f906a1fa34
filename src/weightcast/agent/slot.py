"""One slot: a directory of mapped files that the agent refills with successive versions."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec

from weightcast.config import KIB
from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError
from weightcast.format.manifest import FileSpec, Manifest, validate_manifest
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.system.mapped_file import ALLOCATION_STEP_BYTES, MappedFile
from weightcast.versions import layout
from weightcast.versions.integrity import FileStatus, compare_with_manifest, scan_files
from weightcast.versions.layout import RecordHeader, SlotState

_RESERVED_RECORD_BYTES = 128 * KIB  # So that a commit succeeds on a full file system.
_MADV_POPULATE_WRITE = 23
_READ_ONLY_MODE = 0o440  # The agent writes through the mapping that it made before.
_TIMESTAMP_RESOLUTION_SECONDS = 1.0  # The coarsest of Linux's own file systems.

# Unlike mmap.madvise, a ctypes call releases the GIL.
_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


def _advise_range(view: memoryview, advice: int) -> None:
    """Errors are ignored: each use only saves time or memory."""
    if view:
        _madvise(ctypes.addressof(ctypes.c_char.from_buffer(view)), len(view), advice)


class CommittedFiles(NamedTuple):
    directory: Path
    statuses: dict[str, FileStatus]  # By name, at the commit.


class Slot:
    """`allocate`, `prefault` and `delete` block, so they run on threads; they exclude each other.

    A file is never resized, because a worker whose pin was revoked may still read its mapping.
    """

    def __init__(self, data_directory: Path, wait_for_budget: Callable[[], None]) -> None:
        self._wait_for_budget = wait_for_budget
        self._data_directory = data_directory
        self._spare_path = data_directory / layout.SLOTS_DIRECTORY / uuid.uuid4().hex
        self._path = self._spare_path
        self._files: dict[FileSpec, MappedFile] = {}
        self._statuses: dict[str, FileStatus] = {}  # Of `_files`, by name.
        self._record_descriptor = -1
        self._lock = threading.Lock()
        self._may_have_readers = False
        self.size = 0
        self.copy_id = 0  # Changes with each refill, and stays when the agent restarts.
        self.is_corrupt = False  # Then `allocate` replaces the files.

    @property
    def _files_path(self) -> Path:
        return self._path / layout.FILES_DIRECTORY

    def get_committed_files(self) -> CommittedFiles:
        return CommittedFiles(self._files_path, self._statuses.copy())

    def load(self, path: Path) -> tuple[LogEntry, VersionData]:
        """Map the version that an earlier agent left in `path`. The caller verifies its content."""
        self._path = path
        self._may_have_readers = True
        self._record_descriptor = os.open(path / layout.RECORD_FILE, os.O_RDWR)
        if not layout.is_content_intact(self._record_descriptor):
            raise ChecksumMismatchError("the record is damaged, removed or of another format")
        entry = layout.read_entry(self._record_descriptor)
        manifest = layout.read_manifest(path)
        validate_manifest(manifest)
        if (str(entry.version), entry.update_id) != (path.name, manifest.update_id):
            raise ChecksumMismatchError(f"the record of version {entry.version} does not match")
        if difference := compare_with_manifest(self._files_path, manifest):
            raise ChecksumMismatchError(difference)
        data = self._map_files(manifest)
        self._record_modification_times()
        self.set_header(RecordHeader(SlotState.RESIDENT))
        return entry, data

    def allocate(self, manifest: Manifest) -> VersionData:
        """Reserve all the space for `manifest`, keeping the mappings of files of equal size."""
        with self._lock:
            if self.is_corrupt or not self._has_only_own_files():
                self._delete_directory()
            self._delete_files(set(self._files) - set(manifest.files))
            required_bytes = manifest.total_size - self.size + _RESERVED_RECORD_BYTES
            try:
                self._path.mkdir(parents=True, exist_ok=True)
                usage = os.statvfs(self._path)
                # Checked first, because a failing fallocate fills the file system for a moment.
                if usage.f_blocks and required_bytes > usage.f_bavail * usage.f_frsize:
                    raise InsufficientSpaceError
                (self._path / layout.MANIFEST_FILE).write_bytes(msgspec.json.encode(manifest))
                self._create_record()
                return self._map_files(manifest)
            except (InsufficientSpaceError, OSError) as error:
                if isinstance(error, OSError) and error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                self._delete_directory()
                raise InsufficientSpaceError(
                    f"no space in {self._data_directory} for a version: "
                    f"required_bytes={manifest.total_size + _RESERVED_RECORD_BYTES}, "
                    f"available_bytes={shutil.disk_usage(self._data_directory).free}"
                ) from error

    def has_files(self, manifest: Manifest) -> bool:
        return self.size == manifest.total_size and all(f in self._files for f in manifest.files)

    def prefault(self, stop: threading.Event) -> None:
        """Populate the page tables, so that a download writes at memory speed."""
        with self._lock:
            for file in self._files.values():
                for offset in range(0, file.size, ALLOCATION_STEP_BYTES):
                    if stop.is_set():
                        return
                    self._wait_for_budget()
                    _advise_range(file.view[offset:][:ALLOCATION_STEP_BYTES], _MADV_POPULATE_WRITE)

    def commit(self, entry: LogEntry) -> None:
        """Make the content pinnable as `entry.version`."""
        self._record_modification_times()
        layout.write_entry(self._record_descriptor, entry)
        self.set_header(RecordHeader(SlotState.RESIDENT))
        self._move_to(layout.get_version_directory(self._data_directory, entry.version))

    def set_header(self, header: RecordHeader) -> None:
        layout.write_header(self._record_descriptor, header)

    def try_lock_exclusively(self) -> bool:
        """Return whether no process pins the version. If so, none can until `remove_version`."""
        try:
            fcntl.flock(self._record_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def remove_version(self) -> None:
        """Revoke every remaining pin. It must precede any write to the files."""
        if self._record_descriptor >= 0:
            self.set_header(RecordHeader(SlotState.REMOVED))
            self._may_have_readers |= not self.try_lock_exclusively()
            self._close_record()
        try:
            self._move_to(self._spare_path)
        except OSError:  # Another process has deleted a directory, or the file system is full.
            shutil.rmtree(self._path, ignore_errors=True)
            self._path = self._spare_path

    def delete(self) -> None:
        with self._lock:
            self._delete_directory()

    def close(self) -> None:
        """Unmap the files and leave them for the workers and the next agent."""
        with self._lock:
            self._close_record()
            while self._files:
                self._files.popitem()[1].close()

    def _map_files(self, manifest: Manifest) -> VersionData:
        self.copy_id = (self._path / layout.MANIFEST_FILE).stat().st_mtime_ns
        for spec in manifest.files:
            if spec not in self._files:
                path = self._files_path / spec.name
                with contextlib.suppress(FileNotFoundError):
                    path.chmod(0o600)
                self._files[spec] = MappedFile.open_path(path, spec.size, self._wait_for_budget)
                self.size += spec.size
                path.chmod(_READ_ONLY_MODE)
                self._statuses[spec.name] = FileStatus(spec.size, path.stat().st_ino, 0)
        return VersionData(manifest, [self._files[spec] for spec in manifest.files])

    def _has_only_own_files(self) -> bool:
        def identify_files(statuses: dict[str, FileStatus]) -> set[tuple[str, int, int]]:
            return {(name, status.size, status.inode) for name, status in statuses.items()}

        return identify_files(scan_files(self._files_path)) == identify_files(self._statuses)

    def _record_modification_times(self) -> None:
        """Set a past time, so that even a write in the same clock tick changes it."""
        nanoseconds = int(time.time() - _TIMESTAMP_RESOLUTION_SECONDS) * 10**9
        directory = str(self._files_path)
        for name, status in self._statuses.items():
            os.utime(f"{directory}/{name}", ns=(nanoseconds, nanoseconds))
            self._statuses[name] = FileStatus(status.size, status.inode, nanoseconds)

    def _create_record(self) -> None:
        self._close_record()
        path = self._path / layout.RECORD_FILE
        path.unlink(missing_ok=True)
        self._record_descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o644)
        os.posix_fallocate(self._record_descriptor, 0, _RESERVED_RECORD_BYTES)

    def _close_record(self) -> None:
        if self._record_descriptor >= 0:
            os.close(self._record_descriptor)
            self._record_descriptor = -1

    def _move_to(self, path: Path) -> None:
        self._path.rename(path)
        self._path = path

    def _delete_files(self, specs: set[FileSpec]) -> None:
        for spec in specs:
            file = self._files.pop(spec)
            if self._may_have_readers:
                # A paused reader's mapping would keep the pages of an unlinked file allocated.
                _advise_range(file.view, mmap.MADV_REMOVE)
            file.close()
            self.size -= spec.size
            self._statuses.pop(spec.name, None)
            with contextlib.suppress(OSError):  # The directory has other files.
                (self._files_path / spec.name).unlink()
                for parent in Path(spec.name).parents[:-1]:
                    (self._files_path / parent).rmdir()

    def _delete_directory(self) -> None:
        self._close_record()
        self._delete_files(set(self._files))
        shutil.rmtree(self._path, ignore_errors=True)
        self.is_corrupt = False
