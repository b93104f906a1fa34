"""Locking and fsync of data directories, and the choice of a temporary one."""

import contextlib
import fcntl
import math
import os
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path

from weightcast.errors import ConfigurationError

LOCK_FILE = "process.lock"
FALLBACK_TEMPORARY_DIRECTORIES = ("/tmp", "/dev/shm")

_thread_state = threading.local()


def select_temporary_directory(max_length: float = math.inf) -> str:
    """Return the default one, unless it is read-only or has more than `max_length` bytes."""
    candidates = list(FALLBACK_TEMPORARY_DIRECTORIES)
    with contextlib.suppress(FileNotFoundError):
        candidates.insert(0, tempfile.gettempdir())
    for path in candidates:
        if len(os.fsencode(path)) <= max_length and os.access(path, os.W_OK):
            return path
    raise ConfigurationError(
        f"no temporary directory of {candidates} is writable and within {max_length=}: set TMPDIR"
    )


def lock_directory(directory: Path) -> int:
    """Create and lock `directory` until the returned descriptor is closed or the process ends."""
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(directory / LOCK_FILE, os.O_RDWR | os.O_CREAT, 0o600)
    except OSError as error:
        raise ConfigurationError(
            f"cannot use data directory {directory}: {error.strerror}"
        ) from error
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        os.close(descriptor)
        cause = (
            "is in use by another process"
            if isinstance(error, BlockingIOError)
            else f"cannot be locked with flock ({error.strerror}): choose a local file system"
        )
        raise ConfigurationError(f"data directory {directory} {cause}") from error
    return descriptor


@contextlib.contextmanager
def defer_directory_syncs() -> Iterator[set[Path]]:
    """Collect this thread's calls of `sync_directory`, which the caller must then make."""
    _thread_state.deferred_paths = paths = set[Path]()
    try:
        yield paths
    finally:
        del _thread_state.deferred_paths


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and removal of the entries of `directory` durable."""
    if (paths := getattr(_thread_state, "deferred_paths", None)) is not None:
        paths.add(directory)
        return
    sync_file(directory, os.O_DIRECTORY)


def sync_file(path: Path, flags: int = 0) -> None:
    descriptor = os.open(path, os.O_RDONLY | flags)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
