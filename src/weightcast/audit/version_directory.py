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
from weightcast.system.reaper import create_temporary_directory

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
MIN_SHARED_MEMORY_RATIO = 4  # Free space over version size: an agent may need the same tmpfs.


class VersionDirectory:
    """Loading versions in ascending order reads each delta once and applies it in place."""

    def __init__(self, reader: VersionReader, scratch_directory: Path | None) -> None:
        self._reader = reader
        self._scratch_directory = scratch_directory
        self._cleanup = ExitStack()
        self._links = ExitStack()
        self._links.enter_context(reader.keep_links_open())
        self._files: tuple[Path, VersionData] | None = None
        self._verified: VersionData | None = None

    def close(self) -> None:
        self._links.close()
        self._remove_files()

    def _remove_files(self) -> None:
        self._files = self._verified = None
        self._cleanup.close()

    async def load_version(self, entry: LogEntry) -> Path:
        """Replace the previous version. Raises VersionUnavailableError if it is not archived."""
        manifest = await read_entry_manifest(self._reader, entry)
        if self._files is None or self._files[1].manifest.files != manifest.files:
            self._remove_files()
            self._files = self._create_files(manifest)
        directory, allocation = self._files
        data, base = VersionData(manifest, allocation.files), self._verified
        self._verified = None
        await self._reader.read_version(entry, data, base=base)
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
        temporary = create_temporary_directory(parent, "weightcast-audit-")
        directory = self._cleanup.enter_context(temporary)
        data = map_directory(manifest, directory)
        self._cleanup.callback(close_files, data.files)
        return directory, data
