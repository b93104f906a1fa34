"""Writes an archived version to a directory."""

import contextlib
import tempfile
from functools import partial
from pathlib import Path

from weightcast.archive.reader import ArchiveReader
from weightcast.archive.rebuild import ProgressCallback, close_files
from weightcast.config import ClusterConfig
from weightcast.errors import ConfigurationError, VersionUnavailableError
from weightcast.format.manifest import Manifest
from weightcast.format.mapped_file import MappedFile
from weightcast.format.parallel import get_thread_pool
from weightcast.format.version_data import VersionData
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.tasks import run_in_thread
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

STAGING_PREFIX = ".weightcast-partial-"


def map_directory(manifest: Manifest, directory: Path) -> VersionData:
    """Create the files of `manifest` under `directory`. The caller closes them."""
    files: list[MappedFile] = []
    try:
        for file in manifest.files:
            files.append(MappedFile.open_path(directory / file.name, file.size))
    except BaseException:
        close_files(files)
        raise
    return VersionData(manifest, files)


async def read_entry_manifest(reader: ArchiveReader, entry: LogEntry) -> Manifest:
    try:
        return await reader.read_manifest(entry.update_id)
    except VersionUnavailableError as error:
        raise VersionUnavailableError(
            f"the weights of version {entry.version} are no longer archived"
        ) from error


def _check_output_directory(directory: Path, overwrite: bool) -> None:
    if directory.exists() and not directory.is_dir():
        raise ConfigurationError(f"output_directory={str(directory)!r} is not a directory")
    if overwrite or not directory.exists():
        return
    for path in directory.iterdir():
        if not path.name.startswith(STAGING_PREFIX) and path.name != "lost+found":
            raise ConfigurationError(
                f"output_directory={str(directory)!r} is not empty (it holds {path.name!r}): "
                "choose another, or pass --overwrite to replace files of the same names"
            )


async def fetch_version(
    config: ClusterConfig,
    version: int | None,
    output_directory: Path,
    *,
    overwrite: bool = False,
    on_progress: ProgressCallback | None = None,
) -> tuple[LogEntry, Manifest]:
    """Write `version`, or the latest if None. No file appears until all of them are verified."""
    _check_output_directory(output_directory, overwrite)
    async with OriginConnections(config, Role.FLEET) as origins:
        log, reader = LogClient(origins), ArchiveReader(origins)
        entry = await (log.read_head() if version is None else log.read_entry(version))
        if entry is None:
            raise VersionUnavailableError("no version is published yet")
        manifest = await read_entry_manifest(reader, entry)
        is_created = not output_directory.exists()
        output_directory.mkdir(parents=True, exist_ok=True)
        try:
            with tempfile.TemporaryDirectory(prefix=STAGING_PREFIX, dir=output_directory) as name:
                staging_directory = Path(name)
                create_files = partial(map_directory, manifest, staging_directory)
                data = await run_in_thread(get_thread_pool(), create_files)
                try:
                    await reader.read_version(
                        entry, data, on_progress, scratch_directory=staging_directory
                    )
                finally:
                    close_files(data.files)
                for file in manifest.files:
                    (output_directory / file.name).parent.mkdir(parents=True, exist_ok=True)
                    (staging_directory / file.name).replace(output_directory / file.name)
        except BaseException:
            if is_created:
                with contextlib.suppress(OSError):
                    output_directory.rmdir()
            raise
    return entry, manifest
