"""One slot: a directory of mapped files that the agent refills with successive versions."""

import contextlib
import errno
import fcntl
import operator
import os
import shutil
import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec

from weightcast.agent.memory_limit import check_slot_memory
from weightcast.config import KIB
from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError
from weightcast.format.manifest import FileSpec, Manifest, validate_manifest
from weightcast.format.partition import Partition
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.system.available_memory import MemoryLimitError
from weightcast.system.mapped_file import LazyMappedFile, get_empty_file
from weightcast.system.memory_files import is_in_memory
from weightcast.versions import layout
from weightcast.versions.integrity import FileStatus, compare_with_manifest, scan_files
from weightcast.versions.layout import RecordHeader, SlotState

_RESERVED_RECORD_BYTES = 128 * KIB  # So that a commit succeeds on a full file system.
_MIN_FREE_SLOT_COUNT = 4  # The free space, in slots, below which no mapped page is removed.
_METADATA_FILES = layout.RECORD_FILE, layout.MANIFEST_FILE, layout.PARTITION_FILE
_READ_ONLY_MODE = 0o440  # The agent writes through the mapping that it made before.
_TIMESTAMP_RESOLUTION_SECONDS = 1.0  # The coarsest of Linux's own file systems.


class CommittedFiles(NamedTuple):
    directory: Path
    statuses: dict[str, FileStatus]  # By name, at the commit.


class Slot:
    """`create_files` and `delete` block, so they run on threads; they exclude each other.

    A file never shrinks, because a worker whose pin was revoked may still read its mapping.
    """

    def __init__(
        self, data_directory: Path, partition: Partition, wait_for_budget: Callable[[], None]
    ) -> None:
        self._partition = partition
        self._wait_for_budget = wait_for_budget
        self._data_directory = data_directory
        self._spare_path = data_directory / layout.SLOTS_DIRECTORY / uuid.uuid4().hex
        self._path = self._spare_path
        self._files: dict[FileSpec, LazyMappedFile] = {}
        self._pending_steps: list[tuple[LazyMappedFile, int]] = []  # Each with its offset.
        self._statuses: dict[str, FileStatus] = {}  # Of `_files`, by name.
        self._metadata_statuses: dict[str, FileStatus] = {}  # By name, at the commit.
        self._record_content = b""  # At the commit.
        self._record_descriptor = -1
        self._lock = threading.Lock()
        self._may_have_readers = False
        self.size = 0
        self.copy_id = 0  # Changes with each refill, and stays when the agent restarts.
        self.committed_update_id = ""  # The last. A spare slot may still have its content.
        self.is_corrupt = False  # Then `create_files` replaces the files.

    @property
    def _files_path(self) -> Path:
        return self._path / layout.FILES_DIRECTORY

    @property
    def pending_step_count(self) -> int:
        return len(self._pending_steps)

    def count_unallocated_bytes(self) -> int:
        return sum(file.count_unallocated_bytes() for file in list(self._files.values()))

    def get_committed_files(self) -> CommittedFiles:
        return CommittedFiles(self._files_path, self._statuses.copy())

    def describe_metadata_damage(self) -> str:
        """Name a changed file that a pin needs, beside the version's own. Not during eviction."""
        statuses = self._read_metadata_statuses()
        for name in _METADATA_FILES:
            if name not in statuses:
                if name != layout.PARTITION_FILE or not self._partition.is_whole:
                    return f"file {name!r} was deleted"
            elif statuses[name] != self._metadata_statuses.get(name):
                return f"file {name!r} was changed"
        content = os.pread(self._record_descriptor, len(self._record_content), 0)
        return "" if content == self._record_content else f"file {layout.RECORD_FILE!r} was changed"

    def load(self, path: Path) -> tuple[LogEntry, VersionData]:
        """Map the version that an earlier agent left in `path`. The caller verifies its content."""
        self._path = path
        self._may_have_readers = True
        self._record_descriptor = os.open(path / layout.RECORD_FILE, os.O_RDWR)
        if not layout.is_content_intact(self._record_descriptor):
            raise ChecksumMismatchError("the record is damaged, removed or of another format")
        entry = layout.read_entry(self._record_descriptor)
        manifest = layout.read_whole_manifest(path)
        validate_manifest(manifest)
        if (str(entry.version), entry.update_id) != (path.name, manifest.update_id):
            raise ChecksumMismatchError(f"the record of version {entry.version} does not match")
        if (partition := layout.read_partition(path)) != self._partition:
            raise ChecksumMismatchError(f"it holds partition {partition}, not {self._partition}")
        if difference := compare_with_manifest(self._files_path, layout.read_manifest(path)):
            raise ChecksumMismatchError(difference)
        data = self._map_files(manifest)
        self._record_modification_times()
        self._mark_resident()
        return entry, data

    def create_files(
        self, manifest: Manifest, reserved_bytes: int, pending_bytes: int
    ) -> VersionData:
        """Map the files of `manifest`, reusing pages. New pages are allocated at their first use.

        `reserved_bytes` of the file system's free space are for other slots. Those will still
        allocate `pending_bytes`, which a memory limit must permit: exceeding it ends the process.
        """
        specs = manifest.select_files(self._partition)
        size = sum(spec.size for spec in specs)
        with self._lock:
            if self.is_corrupt or not self._has_only_own_files():
                self._delete_directory()
            try:
                self._path.mkdir(exist_ok=True)
                allocated_bytes = self._reuse_files(set(specs))
                allocated_bytes += self.size - self.count_unallocated_bytes()
                required_bytes = size - allocated_bytes + _RESERVED_RECORD_BYTES
                usage = os.statvfs(self._path)
                free_bytes = usage.f_bavail * usage.f_frsize - reserved_bytes
                if usage.f_blocks and required_bytes > free_bytes:
                    raise InsufficientSpaceError
                (self._path / layout.MANIFEST_FILE).write_bytes(msgspec.json.encode(manifest))
                (self._path / layout.PARTITION_FILE).write_text(str(self._partition))
                self._create_record()
                if size > allocated_bytes and is_in_memory(self._record_descriptor):
                    check_slot_memory(size - allocated_bytes + pending_bytes, size)
                data = self._map_files(manifest)
            except (InsufficientSpaceError, OSError) as error:
                if isinstance(error, OSError) and error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                self._delete_directory()
                cause = f"available_bytes={shutil.disk_usage(self._data_directory).free}"
                raise InsufficientSpaceError(
                    f"no space in {self._data_directory} for a version: "
                    f"required_bytes={size + _RESERVED_RECORD_BYTES}, "
                    f"{error.strerror if isinstance(error, MemoryLimitError) else cause}"
                ) from error
            files = [self._files[spec] for spec in specs]
            self._pending_steps = [
                (file, offset) for file in files for offset in file.list_unallocated_steps()
            ]
            return data

    def has_files(self, manifest: Manifest) -> bool:
        return self._files.keys() == set(manifest.select_files(self._partition))

    def allocate_next_step(self) -> None:
        """Runs on any thread. It starts at the slot's end, so a download rarely waits for it."""
        try:
            file, offset = self._pending_steps.pop()
        except IndexError:  # Another thread took the last one.
            return
        try:
            file.allocate_step(offset)
        except (InsufficientSpaceError, OSError):  # The download that needs the pages reports it.
            self._pending_steps.clear()

    def commit(self, entry: LogEntry) -> None:
        """Make the content pinnable as `entry.version`."""
        self._record_modification_times()
        self.committed_update_id = entry.update_id
        layout.write_entry(self._record_descriptor, entry)
        self._mark_resident()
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

    def has_pins(self) -> bool:
        """A concurrent attempt to pin the version fails."""
        if not self.try_lock_exclusively():
            return True
        fcntl.flock(self._record_descriptor, fcntl.LOCK_UN)
        return False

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

    def _mark_resident(self) -> None:
        self.set_header(RecordHeader(SlotState.RESIDENT))
        self._metadata_statuses = self._read_metadata_statuses()
        size = os.fstat(self._record_descriptor).st_size
        self._record_content = os.pread(self._record_descriptor, size, 0)

    def _read_metadata_statuses(self) -> dict[str, FileStatus]:
        statuses = {}
        for name in _METADATA_FILES:
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                status = (self._path / name).stat()
                # A cancelled eviction has written the record, so its content is compared instead.
                nanoseconds = 0 if name == layout.RECORD_FILE else status.st_mtime_ns
                statuses[name] = FileStatus(status.st_size, status.st_ino, nanoseconds)
        return statuses

    def _map_files(self, manifest: Manifest) -> VersionData:
        self.copy_id = (self._path / layout.MANIFEST_FILE).stat().st_mtime_ns
        for spec in manifest.select_files(self._partition):
            if spec not in self._files:
                self._map_file(spec)
        files = [self._files.get(spec) or get_empty_file() for spec in manifest.files]
        return VersionData(manifest, files, self._partition)

    def _map_file(self, spec: FileSpec) -> None:
        path = self._files_path / spec.name
        with contextlib.suppress(FileNotFoundError):
            path.chmod(0o600)
        self._files[spec] = LazyMappedFile(path, spec.size, self._wait_for_budget)
        self.size += spec.size
        path.chmod(_READ_ONLY_MODE)
        self._statuses[spec.name] = FileStatus(spec.size, path.stat().st_ino, 0)

    def _reuse_files(self, specs: set[FileSpec]) -> int:
        """Rename obsolete files to new ones of at least their size, and delete the others.

        A reader's mapping keeps the pages of a deleted file allocated, so a new file might not fit.
        Return the allocated bytes of the renamed files, which are not mapped yet.
        """
        get_sort_key = operator.attrgetter("size", "name")
        old_specs = sorted(self._files.keys() - specs, key=get_sort_key)
        new_specs = sorted(specs - self._files.keys(), key=get_sort_key)
        target_paths, allocated_bytes, can_remove_pages = {}, 0, self._can_remove_pages()
        for spec in reversed(old_specs):
            if new_specs and new_specs[-1].size >= spec.size:
                allocated_bytes += spec.size - self._files[spec].count_unallocated_bytes()
                # The new name may be in use until every obsolete file has gone.
                path = (self._files_path / spec.name).rename(self._path / uuid.uuid4().hex)
                target_paths[path] = self._files_path / new_specs.pop().name
                self._delete_file(spec, removes_pages=False)
            else:
                self._delete_file(spec, removes_pages=can_remove_pages)
        for path, target_path in target_paths.items():
            target_path.parent.mkdir(parents=True, exist_ok=True)
            path.rename(target_path)
        return allocated_bytes

    def _has_only_own_files(self) -> bool:
        def identify_files(statuses: dict[str, FileStatus]) -> set[tuple[str, int, int]]:
            return {(name, status.size, status.inode) for name, status in statuses.items()}

        return identify_files(scan_files(self._files_path)) == identify_files(self._statuses)

    def _record_modification_times(self) -> None:
        """Set a past time, so that even a write in the same clock tick changes it."""
        for file in self._files.values():  # The content is complete, and allocation is a write.
            file.end_allocation()
        self._pending_steps.clear()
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

    def _can_remove_pages(self) -> bool:
        """A paused reader's mapping keeps a deleted file's pages, unless they are removed.

        But reading a removed page allocates it again, and raises SIGBUS on a full file system.
        """
        try:
            free_bytes = shutil.disk_usage(self._data_directory).free
        except OSError:
            return False
        return self._may_have_readers and free_bytes >= _MIN_FREE_SLOT_COUNT * self.size

    def _delete_file(self, spec: FileSpec, *, removes_pages: bool) -> None:
        file = self._files.pop(spec)
        if removes_pages:
            file.remove_pages()
        file.close()
        self.size -= spec.size
        self._statuses.pop(spec.name, None)
        with contextlib.suppress(OSError):  # The directory has other files.
            (self._files_path / spec.name).unlink(missing_ok=True)
            for parent in Path(spec.name).parents[:-1]:
                (self._files_path / parent).rmdir()

    def _delete_directory(self) -> None:
        self._close_record()
        self._pending_steps.clear()
        can_remove_pages = self._can_remove_pages()
        for spec in list(self._files):
            self._delete_file(spec, removes_pages=can_remove_pages)
        shutil.rmtree(self._path, ignore_errors=True)
        self.is_corrupt = False
