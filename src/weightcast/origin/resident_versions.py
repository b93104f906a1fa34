"""The versions that an origin holds in memory and serves to the fleet."""

import asyncio
import contextlib
from collections.abc import Iterator
from concurrent.futures import Executor
from functools import partial

from weightcast.broadcast.node import BroadcastNode
from weightcast.errors import InsufficientSpaceError
from weightcast.format.available_memory import read_available_memory_bytes
from weightcast.format.file_pool import FilePool
from weightcast.format.manifest import Manifest
from weightcast.format.version_data import VersionData
from weightcast.tasks import create_logged_task, run_in_thread

SERVED_VERSION_COUNT = 2  # The head, and its predecessor for agents that are still receiving it.
SPARE_MEMORY_RATIO = 2


class ResidentVersion:
    def __init__(self, data: VersionData) -> None:
        self.data = data
        self.digest: str | None = None  # Set once every chunk is present and verified.
        self.settled = asyncio.Event()  # Set on completion or removal.
        self.unused = asyncio.Event()
        self.unused.set()
        self._hold_count = 0

    def mark_complete(self, digest: str) -> None:
        self.digest = digest
        self.settled.set()

    @contextlib.contextmanager
    def hold(self) -> Iterator[VersionData]:
        """Keep the files from being reused. Enter it before any suspension after the look-up."""
        self._hold_count += 1
        self.unused.clear()
        try:
            yield self.data
        finally:
            self._hold_count -= 1
            if self._hold_count == 0:
                self.unused.set()


class ResidentVersions:
    def __init__(self, node: BroadcastNode, executor: Executor) -> None:
        self.versions: dict[str, ResidentVersion] = {}
        self._node = node
        self._executor = executor
        self._pool = FilePool(max_free_versions=1)
        self._releases: dict[str, asyncio.Task[None]] = {}

    def get_complete(self, update_id: str | None) -> ResidentVersion | None:
        resident = self.versions.get(update_id or "")
        return resident if resident is not None and resident.digest is not None else None

    async def allocate(self, manifest: Manifest) -> ResidentVersion | None:
        """Add an empty version. Returns None if another caller has added the same upload."""
        update_id = manifest.update_id
        if (release := self._releases.get(update_id)) is not None:
            await asyncio.wait([release])
        data = await run_in_thread(self._executor, partial(self._acquire_files, manifest))
        if update_id in self.versions or update_id in self._releases:
            await run_in_thread(self._executor, partial(self._pool.release, data))
            return None
        self.versions[update_id] = ResidentVersion(data)
        return self.versions[update_id]

    def remove(self, resident: ResidentVersion) -> None:
        """Stop serving the version. Its files return to the pool once every hold has ended."""
        update_id = resident.data.update_id
        if self.versions.get(update_id) is resident:
            del self.versions[update_id]
            resident.settled.set()
            self._releases[update_id] = create_logged_task(self._release(resident))

    async def prepare_spare(self, manifest: Manifest) -> None:
        """Fault in the memory of the next upload, which then fills about ten times faster."""
        if not (self._releases or self._pool.has_free_files):
            await run_in_thread(self._executor, partial(self._prepare_files, manifest))

    def _acquire_files(self, manifest: Manifest) -> VersionData:
        # The kernel would not refuse the allocation; it would kill the process.
        required_bytes = manifest.total_size
        if required_bytes > (reusable_bytes := self._pool.reusable_bytes):
            available_bytes = reusable_bytes + read_available_memory_bytes()
            if required_bytes > available_bytes:
                raise InsufficientSpaceError(
                    f"the origin has too little memory for this version: {required_bytes=}, "
                    f"{available_bytes=}"
                )
        return self._pool.acquire(manifest)

    def _prepare_files(self, manifest: Manifest) -> None:
        if read_available_memory_bytes() >= SPARE_MEMORY_RATIO * manifest.total_size:
            self._pool.prepare(manifest)

    async def _release(self, resident: ResidentVersion) -> None:
        try:
            await self._node.withdraw(resident.data.update_id)
            await resident.unused.wait()
            await run_in_thread(self._executor, partial(self._pool.release, resident.data))
        finally:
            del self._releases[resident.data.update_id]
