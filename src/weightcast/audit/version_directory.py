"""A temporary directory that holds one archived version after another."""

import shutil
from contextlib import ExitStack
from pathlib import Path

from weightcast.archive.fetch import map_directory, read_entry_manifest
from weightcast.archive.interface import VersionReader
from weightcast.format.manifest import Manifest
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.system.available_memory import read_available_memory_bytes
from weightcast.system.mapped_file import close_files
from weightcast.system.reaper import Reaper, remove_directory

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
MIN_SHARED_MEMORY_RATIO = 4  # Free space over version size: an agent may need the same tmpfs.


class VersionDirectory:
    """Loading versions in ascending order reads each delta once and applies it in place."""

    def __init__(self, scratch_directory: Path | None) -> None:
        self._scratch_directory = scratch_directory
        self._reaper: Reaper | None = None  # It is a process, so all versions share it.
        self._cleanup = ExitStack()
        self._files: tuple[Path, VersionData] | None = None
        self._verified: VersionData | None = None
        self._reader: VersionReader | None = None  # Of `_verified`.

    def close(self) -> None:
        self._remove_files()
        if self._reaper is not None:
            self._reaper.close()

    def _remove_files(self) -> None:
        self._files = self._verified = None
        self._cleanup.close()

    async def load_version(self, reader: VersionReader, entry: LogEntry) -> Path:
        """Replace the previous version. Raises VersionUnavailableError if it is not archived."""
        manifest = await read_entry_manifest(reader, entry)
        if self._files is None or self._files[1].manifest.files != manifest.files:
            self._remove_files()
            self._files = self._create_files(manifest)
        directory, allocation = self._files
        data = VersionData(manifest, allocation.files)
        base = self._verified if reader is self._reader else None
        self._verified, self._reader = None, reader
        await reader.read_version(entry, data, base=base)
        self._verified = data
        return directory

    def _create_files(self, manifest: Manifest) -> tuple[Path, VersionData]:
        parent = self._scratch_directory
        if parent is None and SHARED_MEMORY_DIRECTORY.is_dir():
            free_bytes = min(
                shutil.disk_usage(SHARED_MEMORY_DIRECTORY).free, read_available_memory_bytes()
            )
            if free_bytes >= MIN_SHARED_MEMORY_RATIO * manifest.total_size:
                parent = SHARED_MEMORY_DIRECTORY
        self._reaper = self._reaper or Reaper()
        directory = self._reaper.create_directory(parent, "weightcast-audit-")
        self._cleanup.callback(remove_directory, str(directory))
        data = map_directory(manifest, directory)
        self._cleanup.callback(close_files, data.files)
        return directory, data
