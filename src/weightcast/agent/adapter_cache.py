"""The adapters' files on a host: a cache with a limit in bytes, and least recently used first."""

import asyncio
import contextlib
import fcntl
import os
import re
import secrets
import shutil
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from weightcast.archive.fetch import map_directory
from weightcast.errors import InsufficientSpaceError, LimitExceededError
from weightcast.format.manifest import Manifest
from weightcast.format.version_data import VersionData
from weightcast.system.mapped_file import close_files
from weightcast.system.parallel import get_thread_pool
from weightcast.system.tasks import run_in_thread, wait_uninterrupted

MAX_COPY_COUNT = 1024  # Each keeps its files open.
SPACE_TIMEOUT_SECONDS = 2.0
SPACE_POLL_SECONDS = 0.02
_COPY_NAME = re.compile(r"[0-9a-f]{64}|partial-[0-9a-f]{16}")


@dataclass(eq=False)
class AdapterCopy:
    directory: Path
    size: int
    data: VersionData | None = None  # None if an earlier agent has left it.
    file_states: list[tuple[int, ...]] | None = None  # Set once the content is verified.
    use_seconds: float = field(default_factory=time.monotonic)
    withdraw: Callable[[], Awaitable[None]] | None = None  # Ends the transfers that use `data`.


def _read_file_states(copy: AdapterCopy) -> list[tuple[int, ...]]:
    assert copy.data is not None, f"{copy.directory} has no manifest"
    statuses = [(copy.directory / file.name).stat() for file in copy.data.manifest.files]
    return [(status.st_ino, status.st_size, status.st_ctime_ns) for status in statuses]


def _is_pinned(directory: Path) -> bool:
    """See versions/adapter_link.py."""
    try:
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    except (FileNotFoundError, NotADirectoryError):
        return False
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    finally:
        os.close(descriptor)
    return False


class AdapterCache:
    """A verified copy's directory is named by its digest. No file is ever rewritten.

    `check_memory(size_bytes)` raises if a further copy would exceed the agent's memory limit.
    """

    def __init__(
        self, directory: Path, limit_bytes: int, check_memory: Callable[[int], None]
    ) -> None:
        self._check_memory = check_memory
        self._directory = directory
        self._limit_bytes = limit_bytes
        self._held_names: Counter[str] = Counter()
        self._copies: dict[str, AdapterCopy] = {}  # By the name of the directory.

    def add_stored_copies(self) -> None:
        """Count what an earlier agent has left. It is removed once no worker pins it."""
        for path in self._directory.glob("*/"):
            if _COPY_NAME.fullmatch(path.name):
                size = sum(item.stat().st_size for item in path.rglob("*"))
                self._copies[path.name] = AdapterCopy(path, size)

    @property
    def size_bytes(self) -> int:
        return sum(copy.size for copy in self._copies.values())

    def find_copy(self, digest: str) -> AdapterCopy | None:
        """Return the verified copy, unless one of its files has since been changed or deleted."""
        if (copy := self._copies.get(digest)) is not None and copy.file_states is not None:
            with contextlib.suppress(OSError):
                if _read_file_states(copy) == copy.file_states:
                    copy.use_seconds = time.monotonic()
                    return copy
        return None

    @contextlib.contextmanager
    def hold_directory(self, name: str) -> Iterator[None]:
        """Evict no copy that has this name, or gets it within the block."""
        self._held_names[name] += 1
        try:
            yield
        finally:
            self._held_names -= Counter([name])

    @contextlib.asynccontextmanager
    async def create_copy(self, manifest: Manifest) -> AsyncIterator[AdapterCopy]:
        """Yield files with arbitrary content. They are removed unless the block commits them."""
        if (size_bytes := manifest.total_size) > self._limit_bytes:
            raise LimitExceededError(
                f"its {size_bytes=} exceeds the agent's --adapter-cache-bytes={self._limit_bytes}"
            )
        deadline_seconds = time.monotonic() + SPACE_TIMEOUT_SECONDS
        while error := self._find_space_error(size_bytes):
            if not await self.evict_copy():
                if time.monotonic() > deadline_seconds:
                    raise error
                await asyncio.sleep(SPACE_POLL_SECONDS)
        name = f"partial-{secrets.token_hex(8)}"
        copy = self._copies[name] = AdapterCopy(self._directory / name, size_bytes)
        with self.hold_directory(name):
            try:
                await self._allocate_files(copy, manifest)
                yield copy
            finally:
                if self._copies.get(name) is copy:
                    await self._remove_copy(copy)

    async def commit_copy(self, copy: AdapterCopy, digest: str) -> None:
        """Call it once the content of `copy` is verified. An intact earlier copy stays instead."""
        if self.find_copy(digest):
            return
        assert copy.data is not None, f"{copy.directory} has no manifest"
        directory = self._directory / digest
        for file in copy.data.manifest.files:  # A worker may have pinned `directory` already.
            (directory / file.name).parent.mkdir(parents=True, exist_ok=True)
            (copy.directory / file.name).chmod(0o444)
            (copy.directory / file.name).replace(directory / file.name)
        shutil.rmtree(copy.directory)
        del self._copies[copy.directory.name]
        replaced, self._copies[digest] = self._copies.get(digest), copy
        copy.directory, copy.use_seconds = directory, time.monotonic()
        copy.file_states = _read_file_states(copy)
        if replaced is not None:
            await _close_copy(replaced)

    async def evict_idle_copies(self, idle_seconds: float) -> None:
        while await self.evict_copy(idle_seconds):
            pass

    def _find_space_error(self, size_bytes: int) -> InsufficientSpaceError | None:
        total_bytes = self.size_bytes + size_bytes
        if total_bytes > self._limit_bytes or len(self._copies) >= MAX_COPY_COUNT:
            return InsufficientSpaceError(
                f"{len(self._copies)} adapter versions in use take {self.size_bytes} of the "
                f"agent's --adapter-cache-bytes={self._limit_bytes}, and it needs {size_bytes=}"
            )
        try:
            self._check_memory(size_bytes)
        except InsufficientSpaceError as error:
            return error
        return None

    async def _allocate_files(self, copy: AdapterCopy, manifest: Manifest) -> None:
        def map_files() -> None:
            copy.data = map_directory(manifest, copy.directory)

        while copy.data is None:
            try:
                await run_in_thread(get_thread_pool(), map_files)
            except InsufficientSpaceError:  # The file system is full.
                if not await self.evict_copy():
                    raise

    async def evict_copy(self, idle_seconds: float = 0.0) -> bool:
        """Remove the least recently used copy that nothing pins. Return whether there was one."""
        for copy in sorted(self._copies.values(), key=lambda copy: copy.use_seconds):
            if copy.data is not None and time.monotonic() - copy.use_seconds < idle_seconds:
                continue
            if copy.directory.name not in self._held_names and not _is_pinned(copy.directory):
                await self._remove_copy(copy)
                return True
        return False

    async def _remove_copy(self, copy: AdapterCopy) -> None:
        del self._copies[copy.directory.name]
        shutil.rmtree(copy.directory, ignore_errors=True)  # The mappings still have the pages.
        await _close_copy(copy)


async def _close_copy(copy: AdapterCopy) -> None:
    async def close_after_transfers() -> None:
        if copy.withdraw is not None:
            await copy.withdraw()
        if copy.data is not None:
            await run_in_thread(get_thread_pool(), partial(close_files, copy.data.files))

    await wait_uninterrupted([asyncio.create_task(close_after_transfers())])
