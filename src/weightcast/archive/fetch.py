"""Writes an archived version to a directory."""

import asyncio
import contextlib
import errno
import fcntl
import glob
import os
import stat
import time
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

from weightcast.archive.access import open_archive, resolve_version
from weightcast.archive.interface import VersionReader
from weightcast.archive.reader import ProgressCallback
from weightcast.config import ClusterConfig
from weightcast.errors import ConfigurationError, OperationTimeoutError, VersionUnavailableError
from weightcast.format.manifest import Manifest
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.log.registry import LATEST_VERSION_NAME
from weightcast.system.directories import sync_directory, sync_file
from weightcast.system.mapped_file import MappedFile, close_files
from weightcast.system.parallel import get_thread_pool
from weightcast.system.reaper import Reaper, create_temporary_directory
from weightcast.system.tasks import run_in_thread

LOCK_TIMEOUT_SECONDS = 600.0  # The holder writes a whole version to the disk.
LOCK_RETRY_SECONDS = 0.05
STAGING_PREFIX = ".weightcast-partial-"
LOCK_FILE_NAME = f"{STAGING_PREFIX}lock"
WEIGHT_FILE_PATTERNS = ("*.safetensors", "*.safetensors.index.json")
EXCLUSIVE_FILE_NAME = f"{STAGING_PREFIX}exclusive"  # It exists only while a fetch holds it.
_ACL_ATTRIBUTE = "system.posix_acl_access"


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


async def read_entry_manifest(reader: VersionReader, entry: LogEntry) -> Manifest:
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


def _check_destinations(directory: Path, manifest: Manifest) -> None:
    """Refuse to write outside `directory`, or beside weights that a loader could take instead."""
    names = {Path(file.name) for file in manifest.files}
    parents = {parent for name in names for parent in name.parents}
    conflicts = {name: "is a directory" for name in names if (directory / name).is_dir()}
    for parent in parents:
        path = directory / parent
        if parent.name and (path.is_symlink() or path.is_file()):
            conflicts[parent] = "is a symbolic link or a file, not a directory"
        for pattern in WEIGHT_FILE_PATTERNS:
            for name in {parent / match.name for match in path.glob(pattern)} - names:
                conflicts[name] = "is not part of the version, and could be loaded with it"
    if conflicts:
        name, cause = min(conflicts.items())
        raise ConfigurationError(
            f"{str(directory / name)!r} {cause}: remove it, or choose another output_directory"
        )


def _is_current_file(descriptor: int, path: Path) -> bool:
    """The lock's previous holder may have removed the file since it was opened."""
    with contextlib.suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(descriptor), path.stat())
    return False


def _try_creating_exclusively(path: Path, stack: contextlib.ExitStack) -> bool:
    """The file is removed when `stack` closes, or when a signal ends this process."""
    if path.exists():  # Saves a process at each retry.
        return False
    reaper = stack.enter_context(contextlib.closing(Reaper()))
    try:
        path.touch(exist_ok=False)
    except FileExistsError:
        return False
    reaper.register_resource("glob", glob.escape(str(path.absolute())))
    return True


def _try_locking(directory: Path, stack: contextlib.ExitStack) -> bool:
    """Lock a temporary file, because the caller may hold a lock on `directory` itself.

    Without flock, the lock is a file's exclusive creation, which outlasts a crash of the machine.
    """
    path = directory / LOCK_FILE_NAME
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT | os.O_NOFOLLOW, 0o666)
    stack.callback(os.close, descriptor)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    except OSError:
        stack.callback(path.unlink, missing_ok=True)
        return _try_creating_exclusively(directory / EXCLUSIVE_FILE_NAME, stack)
    if not _is_current_file(descriptor, path):
        return False
    stack.callback(path.unlink, missing_ok=True)
    return True


@contextlib.asynccontextmanager
async def _lock_output_directory(directory: Path) -> AsyncIterator[None]:
    deadline_seconds = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        with contextlib.ExitStack() as stack:
            if _try_locking(directory, stack):
                yield
                return
        if time.monotonic() >= deadline_seconds:
            path = directory / EXCLUSIVE_FILE_NAME
            raise OperationTimeoutError(
                f"another process has locked output_directory={str(directory)!r} for "
                f"{LOCK_TIMEOUT_SECONDS:g} s"
                + f". If no fetch is running, remove {str(path)!r}"
                * path.exists()
            )
        await asyncio.sleep(LOCK_RETRY_SECONDS)


def _read_acl(path: Path) -> bytes | None:
    try:
        return os.getxattr(path, _ACL_ATTRIBUTE)
    except OSError as error:
        if error.errno in (errno.ENODATA, errno.ENOTSUP):
            return None
        raise


def _restrict_permissions(source: Path, destination: Path) -> None:
    """Let `source` permit no access that `destination` does not permit."""
    with contextlib.suppress(FileNotFoundError):
        old, new = destination.stat(), source.stat()
        mode = stat.S_IMODE(old.st_mode & new.st_mode)
        if old.st_gid != new.st_gid:  # Users move between "group" and "others".
            shared_bits = mode & mode >> 3 & stat.S_IRWXO
            mode = mode & stat.S_IRWXU | shared_bits << 3 | shared_bits
        if (acl := _read_acl(destination)) is not None:
            os.setxattr(source, _ACL_ATTRIBUTE, acl)
            # Its entries could then apply to other users, or with an empty mask to none.
            if old.st_gid != new.st_gid or not mode & stat.S_IRWXG:
                mode &= stat.S_IRWXU
        elif _read_acl(source) is not None:  # Inherited from the directory.
            os.removexattr(source, _ACL_ATTRIBUTE)
        if mode != stat.S_IMODE(source.stat().st_mode):  # Some file systems refuse every chmod.
            source.chmod(mode)


def _install_files(manifest: Manifest, staging_directory: Path, directory: Path) -> None:
    """Leave files of only one version wherever this is interrupted, even by a power loss.

    The largest file is removed first and added last, so that no loader accepts a subset.
    """
    names = [Path(file.name) for file in sorted(manifest.files, key=lambda file: file.size)]
    for name in names:
        sync_file(staging_directory / name)
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        _restrict_permissions(staging_directory / name, directory / name)
    for name in reversed(names[1:]):  # A version's only file is replaced atomically.
        (directory / name).unlink(missing_ok=True)
    for next_names in (names[:1], names[1:-1], names[1:][-1:], []):
        for parent in {parent for name in names for parent in name.parents}:
            sync_directory(directory / parent)
        for name in next_names:
            (staging_directory / name).replace(directory / name)


async def fetch_version(
    config: ClusterConfig,
    version: int | str | None,
    output_directory: Path,
    *,
    archive_url: str | None = None,
    overwrite: bool = False,
    on_progress: ProgressCallback | None = None,
) -> tuple[LogEntry, Manifest]:
    """Write `version`, or the latest if None. No file appears until all of them are verified."""
    _check_output_directory(output_directory, overwrite)
    async with open_archive(config, archive_url) as (log, reader):
        entry = await resolve_version(log, LATEST_VERSION_NAME if version is None else version)
        manifest = await read_entry_manifest(reader, entry)
        _check_destinations(output_directory, manifest)
        is_created = not output_directory.exists()
        output_directory.mkdir(parents=True, exist_ok=True)
        try:
            with create_temporary_directory(output_directory, STAGING_PREFIX) as staging_directory:
                create_files = partial(map_directory, manifest, staging_directory)
                data = await run_in_thread(get_thread_pool(), create_files)
                try:
                    await reader.read_version(entry, data, on_progress)
                finally:
                    close_files(data.files)
                async with _lock_output_directory(output_directory):
                    # Another program may have written to the directory during the download.
                    _check_output_directory(output_directory, overwrite)
                    _check_destinations(output_directory, manifest)
                    install_files = partial(
                        _install_files, manifest, staging_directory, output_directory
                    )
                    await run_in_thread(get_thread_pool(), install_files)
        except BaseException:
            if is_created:
                with contextlib.suppress(OSError):
                    output_directory.rmdir()
            raise
    return entry, manifest
