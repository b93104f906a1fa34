"""Writes a pack on its own thread while the chunks still arrive."""

import asyncio
import contextlib
import errno
import os
import threading
import traceback
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import NamedTuple

from weightcast.archive.direct_file import DirectAppender
from weightcast.archive.messages import PackSummary
from weightcast.archive.pack import ChunkRecord, encode_index
from weightcast.config import MIB
from weightcast.directories import sync_directory
from weightcast.errors import InsufficientSpaceError, WeightcastError
from weightcast.format.digest import compute_version_digest, hash_chunk
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import ChunkLayout, Manifest
from weightcast.tasks import wait_uninterrupted

PARTIAL_SUFFIX = ".partial"
MAX_QUEUED_BYTES = 256 * MIB
MIN_WRITE_BYTES = 1 * MIB
REMOVAL_TIMEOUT_SECONDS = 60.0


class _AbortedError(WeightcastError):
    pass


class _QueuedChunk(NamedTuple):
    chunk_index: int
    encoding: Encoding
    payload: bytes | memoryview  # A view of a mapped file, or a copy.
    digest: bytes | None


class PackWriter:
    """The pack appears at `path`, replacing any other, only once all of it is fsynced.

    The owner must await `seal` or `abort`. `reserve_bytes(count)` runs before each write and
    raises InsufficientSpaceError at the archive's limit; `on_finish` runs once, on the event loop,
    with the sealed pack's summary or None. `removal` is a pending removal of `path`.
    """

    def __init__(
        self,
        path: Path,
        manifest: Manifest,
        reserve_bytes: Callable[[int], None],
        on_finish: Callable[["PackWriter", PackSummary | None], None],
        removal: Future[None] | None,
    ) -> None:
        self.size = 0  # Reserved so far.
        self._path = path
        self._partial_path = path.with_suffix(f".{os.urandom(4).hex()}{PARTIAL_SUFFIX}")
        self._manifest = manifest
        self._reserve_bytes = reserve_bytes
        self._on_finish = on_finish
        self._removal = removal
        self._records: dict[int, ChunkRecord] = {}
        self._condition = threading.Condition()  # Guards the next four fields.
        self._queue: deque[_QueuedChunk] = deque()
        self._queued_bytes = 0
        self._chunk_digests: bytes | None = None  # Set by `seal`.
        self._is_stopped = False
        thread_result: Future[PackSummary | Exception] = Future()
        self._result = asyncio.wrap_future(thread_result)
        self._result.add_done_callback(self._report_result)
        threading.Thread(
            target=lambda: thread_result.set_result(self._run()), name="pack-writer", daemon=True
        ).start()

    def add_content(self, index: int, content: memoryview, digest: bytes) -> None:
        """Queue a chunk of a mapped file, uncopied. It must not change until the writer ends."""
        with self._condition:
            if not self._is_stopped:
                self._queue.append(_QueuedChunk(index, Encoding.RAW, content, digest))
                self._condition.notify_all()

    def add_chunk(self, index: int, chunk: EncodedChunk, digest: bytes | None = None) -> None:
        """Queue a copy of `chunk`. Blocks while MAX_QUEUED_BYTES of copies wait for the disk."""
        payload = bytes(chunk.payload)
        with self._condition:
            while self._queued_bytes >= MAX_QUEUED_BYTES and not self._is_stopped:
                self._condition.wait()
            if not self._is_stopped:
                self._queue.append(_QueuedChunk(index, chunk.encoding, payload, digest))
                self._queued_bytes += len(payload)
                self._condition.notify_all()

    async def seal(self, chunk_digests: bytes) -> PackSummary:
        """Make the pack durable. Every chunk must have been added. Raises any write error."""
        with self._condition:
            self._chunk_digests = chunk_digests
            self._condition.notify_all()
        result = await asyncio.shield(self._result)
        if isinstance(result, Exception):
            raise result
        return result

    async def abort(self) -> None:
        """Remove the pack unless it is sealed. Afterwards no queued content is referenced."""
        self._stop()
        await wait_uninterrupted([self._result])

    def _stop(self) -> None:
        with self._condition:
            self._is_stopped = True
            self._queue.clear()
            self._condition.notify_all()

    def _report_result(self, future: asyncio.Future[PackSummary | Exception]) -> None:
        result = future.result()
        self._on_finish(self, None if isinstance(result, Exception) else result)

    def _run(self) -> PackSummary | Exception:
        try:
            descriptor = os.open(self._partial_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
            try:
                summary = self._write_pack(descriptor)
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
            if self._removal is not None:
                self._removal.result(REMOVAL_TIMEOUT_SECONDS)
            os.rename(self._partial_path, self._path)
            sync_directory(self._path.parent)  # Must precede the acknowledgement of the upload.
            return summary
        except Exception as error:
            self._stop()
            traceback.clear_frames(error.__traceback__)  # Their views keep the version mapped.
            with contextlib.suppress(OSError):
                self._partial_path.unlink()
            if not isinstance(error, OSError):
                return error
            cause = error.strerror or repr(error)
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            return (InsufficientSpaceError if is_full else WeightcastError)(
                f"cannot write to the archive in {self._path.parent}: {cause} "
                f"(written_bytes={self.size}, version_bytes={self._manifest.total_size})"
            )

    def _write_pack(self, descriptor: int) -> PackSummary:
        file = DirectAppender(descriptor, self._reserve_space)
        while (item := self._take_chunk()) is not None:
            index, encoding, payload, digest = item
            view = memoryview(payload)
            offset = (
                file.append_copy(view) if isinstance(payload, bytes) else file.append_mapped(view)
            )
            self._records[index] = ChunkRecord(
                offset, len(view), encoding, digest or hash_chunk(view)
            )
            if not self._queue and file.pending_bytes >= MIN_WRITE_BYTES:
                file.flush()
        assert self._chunk_digests is not None
        records = [self._records[index] for index in range(ChunkLayout(self._manifest).chunk_count)]
        has_deltas = any(record.encoding == Encoding.DELTA for record in records)
        summary = PackSummary(
            manifest=self._manifest,
            digest=compute_version_digest(self._manifest, self._chunk_digests),
            base_update_id=self._manifest.base_update_id if has_deltas else None,
            payload_bytes=sum(record.length for record in records),
        )
        file.append_copy(encode_index(summary, records, self._chunk_digests, file.size))
        file.flush()
        return summary

    def _take_chunk(self) -> _QueuedChunk | None:
        """Return the next queued chunk, or None once the queue is empty and `seal` was called."""
        with self._condition:
            while not (self._queue or self._is_stopped or self._chunk_digests is not None):
                self._condition.wait()
            if self._is_stopped:
                raise _AbortedError(f"the upload of update_id={self._manifest.update_id} stopped")
            if not self._queue:
                return None
            item = self._queue.popleft()
            if isinstance(item.payload, bytes):
                self._queued_bytes -= len(item.payload)
                self._condition.notify_all()
            return item

    def _reserve_space(self, byte_count: int) -> None:
        self._reserve_bytes(byte_count)
        self.size += byte_count
