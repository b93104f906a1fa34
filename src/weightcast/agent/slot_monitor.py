"""Finds the committed versions whose files another process changes.

File modes stop neither root nor the creation of files. A file lease would report every writable
open, but the kernel grants none while the agent keeps a writable mapping for the slot's reuse.
A write through a mapping need not change the modification time, so mappings have their own checks:
in /proc while they exist, and through inotify when they end. Any other change, such as a bit flip
in memory, is found by comparing the content with its checksums.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import time
from collections import deque
from collections.abc import Callable, Iterable

from weightcast.agent.slot import CommittedFiles
from weightcast.agent.write_watcher import WriteWatcher
from weightcast.format.version_data import VersionData
from weightcast.system.parallel import MAX_THREAD_COUNT, run_in_parallel
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import run_all
from weightcast.versions.integrity import describe_difference, read_writable_mappings, scan_files
from weightcast.versions.layout import FILES_DIRECTORY

logger = logging.getLogger(__name__)

FILE_CHECK_INTERVAL_SECONDS = 0.25
MAPPING_CHECK_INTERVAL_SECONDS = 1.0
MAX_CHECK_CPU_SHARE = 0.005  # Of one core. It lengthens the interval above about 50 files.
MIN_RECHECK_INTERVAL_SECONDS = 5.0
RECHECK_CPU_SHARE = 0.003  # Of one core: a pass over 1 GiB about every 25 s.
DIGEST_PASS_COUNT = 8  # A chunk is hashed with BLAKE3 instead of XXH3 once in this many passes.

_Causes = dict[VersionData, str]


class SlotMonitor:
    """`on_corruption(data, cause)` may also get a version that has just been removed.

    The models of one agent divide the CPU shares.
    """

    def __init__(
        self,
        on_corruption: Callable[[VersionData, str], object],
        wait_for_budget: Callable[[], None],
        get_model_count: Callable[[], int] = lambda: 1,
    ) -> None:
        self.is_recheck_due = asyncio.Event()
        self._wait_for_budget = wait_for_budget
        self._on_corruption = on_corruption
        self._get_model_count = get_model_count
        self._versions: dict[VersionData, CommittedFiles] = {}
        self._process_ids: set[int] = set()
        self._watcher = WriteWatcher[VersionData]()

    def add_version(self, data: VersionData, files: CommittedFiles) -> None:
        self._versions[data] = files
        self._watcher.add_files(data, files.directory, files.statuses)

    def remove_version(self, data: VersionData) -> None:
        self._versions.pop(data, None)
        self._watcher.remove_files(data)

    def add_processes(self, process_ids: Iterable[int]) -> None:
        """Check their mappings until they exit: a mapping can outlive its pin."""
        self._process_ids |= set(process_ids) - {0, os.getpid()}

    async def run(self) -> None:
        await run_all(
            [
                self._repeat_check(self._find_changed_files, FILE_CHECK_INTERVAL_SECONDS),
                self._repeat_check(self._find_mapped_files, MAPPING_CHECK_INTERVAL_SECONDS),
                self._repeat_recheck(),
            ]
        )

    def close(self) -> None:
        self._versions.clear()
        self._watcher.close()

    async def _repeat_check(self, check: Callable[[], _Causes], interval_seconds: float) -> None:
        def run_check() -> tuple[_Causes, float]:
            start_seconds = time.thread_time()
            return check(), time.thread_time() - start_seconds

        costs = deque([0.0], maxlen=2)  # The lower counts: a garbage collection can inflate one.
        while True:
            share = MAX_CHECK_CPU_SHARE / self._get_model_count()
            await asyncio.sleep(max(interval_seconds, min(costs) / share))
            try:
                causes, cpu_seconds = await asyncio.to_thread(run_check)
                costs.append(cpu_seconds)
            except (OSError, RuntimeError) as error:  # No descriptor, memory or thread is free.
                logger.warning("cannot check the slots, retrying: error=%r", str(error))
                causes = {}
            for data, name in self._watcher.read_written_files().items():
                causes.setdefault(data, f"file {name!r} was opened for writing")
            for data, cause in causes.items():
                self._on_corruption(data, cause)

    async def _repeat_recheck(self) -> None:
        cpu_seconds = 0.0
        for pass_index in itertools.cycle(range(DIGEST_PASS_COUNT)):
            digest_chunks = slice(pass_index, None, DIGEST_PASS_COUNT)
            share = RECHECK_CPU_SHARE / self._get_model_count()
            interval_seconds = max(MIN_RECHECK_INTERVAL_SECONDS, cpu_seconds / share)
            await wait_for_event(self.is_recheck_due, interval_seconds)
            self.is_recheck_due.clear()
            cpu_seconds = 0.0
            for data in list(self._versions):
                with contextlib.suppress(RuntimeError):  # No thread is free; the next pass retries.
                    cause, seconds = await asyncio.to_thread(
                        self._recheck_content, data, digest_chunks
                    )
                    cpu_seconds += seconds
                    if cause:
                        self._on_corruption(data, cause)

    async def recheck_version(self, data: VersionData) -> None:
        """Compare `data` with its digests now, on several threads."""
        with contextlib.suppress(RuntimeError):  # No thread is free.
            cause, _ = await asyncio.to_thread(
                self._recheck_content, data, slice(None), MAX_THREAD_COUNT
            )
            if cause:
                self._on_corruption(data, cause)

    def _recheck_content(
        self, data: VersionData, digest_chunks: slice, thread_count: int = 1
    ) -> tuple[str, float]:
        """Return how `data` has changed, if it has, and the CPU time of the calling thread."""
        start_seconds = time.thread_time()
        causes: list[str] = []
        digest_indexes = range(data.layout.chunk_count)[digest_chunks]

        def check_chunk(index: int) -> None:
            if not causes and data in self._versions:
                self._wait_for_budget()
                row = data.table.get_row(index)
                is_digest_due = index in digest_indexes
                matches_row = row.matches_digest if is_digest_due else row.matches_checksum
                if not matches_row(data.get_chunk(index)):
                    causes.append(f"chunk {index=} differs from its checksum")

        with contextlib.suppress(ValueError):  # The version was removed, and its files closed.
            run_in_parallel(check_chunk, data.layout.list_chunks(data.partition), thread_count)
        return causes[0] if causes else "", time.thread_time() - start_seconds

    def _find_changed_files(self) -> _Causes:
        return {
            data: difference
            for data, files in self._versions.copy().items()
            if (difference := describe_difference(scan_files(files.directory), files.statuses))
        }

    def _find_mapped_files(self) -> _Causes:
        causes = {}
        for process_id in self._process_ids.copy():
            if (paths := read_writable_mappings(process_id)) is None:
                self._process_ids.discard(process_id)
                continue
            for data, files in self._versions.copy().items():
                for name, status in files.statuses.items():
                    # The process may mount the directory elsewhere, so only the suffix is known.
                    if paths.get(status.inode, "").endswith(f"/{FILES_DIRECTORY}/{name}"):
                        causes[data] = f"{process_id=} has a writable mapping of file {name!r}"
        return causes
