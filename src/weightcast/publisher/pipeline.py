"""Takes each window of a snapshot through an encoder, while the origins pull the finished ones."""

import logging

from weightcast.config import MIB
from weightcast.format.manifest import ChunkRange
from weightcast.publisher.base import Base
from weightcast.publisher.comparison import Comparison
from weightcast.publisher.encoder_pool import MAX_ENCODER_COUNT, EncoderPool
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.payload_proof import PayloadProof
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.window_encoder import ChunkResult, WindowJob
from weightcast.system.parallel import MAX_CODING_THREAD_COUNT, MAX_THREAD_COUNT

logger = logging.getLogger(__name__)

_FAILURE_CHECK_SECONDS = 0.1
_SPOOLED_BYTES_PER_THREAD = 256 * MIB  # Each thread has up to three windows in memory.


class UploadPipeline:
    """One pass over the snapshot. It finds the deltas itself, unless there is a `comparison`."""

    def __init__(
        self,
        snapshot: Snapshot,
        base: Base | None,
        comparison: Comparison | None,
        upload: OriginUpload,
        encoders: EncoderPool,
        request: PublishRequest,
    ) -> None:
        self.was_limited_by_link = False
        self.proof = PayloadProof(snapshot.data, base)
        self._snapshot = snapshot
        self._comparison = comparison
        self._base = base
        self._upload = upload
        self._encoders = encoders
        self._request = request
        self._is_sparse = snapshot.data.manifest.is_sparse
        self._rejected_indexes: list[int] = []
        self._is_stopped = False

    def add_all_chunks(self) -> None:
        """Afterward the snapshot's files and its rows of the chunk table are complete."""
        manifest = self._snapshot.data.manifest
        windows = self._upload.order_windows(self._snapshot.list_windows(manifest, self._base))
        if self._comparison:  # Hashes, proofs and uploads would prolong the learner's wait.
            self._comparison.wait_until_complete(self._request)
        try:
            self._encoders.run_in_parallel(self._add_window, windows, self._count_threads())
        finally:
            self._is_stopped = True
        if self._rejected_indexes:
            logger.warning(
                "sending chunks raw, because their base or payload failed its checksum: "
                "update_id=%s chunk_count=%d first_index=%d",
                manifest.update_id,
                len(self._rejected_indexes),
                min(self._rejected_indexes),
            )

    def _count_threads(self) -> int:
        if self._snapshot.is_spooled:
            thread_count = self._snapshot.local_manifest.total_size // _SPOOLED_BYTES_PER_THREAD
            return min(max(2, thread_count), MAX_CODING_THREAD_COUNT)
        if not self._is_sparse:  # They outpace any link, and each keeps its arrays in the heap.
            return MAX_THREAD_COUNT
        return MAX_THREAD_COUNT if self._comparison else MAX_ENCODER_COUNT

    def _add_window(self, window: ChunkRange) -> None:
        upload, reserved_length = self._upload, 0 if self._is_sparse else window.length
        try:
            upload.raise_if_failed(self._request)
            while not upload.buffer.reserve(reserved_length, _FAILURE_CHECK_SECONDS):
                upload.raise_if_failed(self._request)
                if self._is_stopped:
                    return
            if compress := upload.is_limited_by_link():
                self.was_limited_by_link = True
            results = self._encode_window(window, compress=compress)
        except BaseException:
            self._is_stopped = True  # After Ctrl-C, no other thread may wait for a stalled link.
            raise
        indexes = self._snapshot.data.layout.find_chunks(window)
        self._rejected_indexes += [
            index for index, result in zip(indexes, results, strict=True) if result.is_rejected
        ]
        upload.add_chunks(indexes, results, reserved_length)

    def _encode_window(self, window: ChunkRange, *, compress: bool) -> list[ChunkResult]:
        snapshot, base, manifest = self._snapshot, self._base, self._snapshot.data.manifest
        indexes = snapshot.data.layout.find_chunks(window)
        if self._comparison:
            chunks = zip(indexes, self._comparison.take_results(window), strict=True)
            results = [self._complete_chunk(*chunk, compress=compress) for chunk in chunks]
        else:
            results = self._encoders.run_job(snapshot.create_job(window, manifest, base, compress))
        results = [self.proof.prove_result(*chunk) for chunk in zip(indexes, results, strict=True)]
        snapshot.unmap_range(window)
        if base is not None:
            base.unmap_range(window)
        return results

    def _complete_chunk(self, index: int, result: ChunkResult, *, compress: bool) -> ChunkResult:
        if not result.is_deferred:
            return result
        data = self._snapshot.data
        offset, chunk_size = data.layout.locate_chunk(index).offset, data.manifest.chunk_size
        job = WindowJob(offset, data.get_chunk(index), chunk_size, compress)
        [full_result] = self._encoders.run_job(job)
        return full_result._replace(is_rejected=full_result.is_rejected or result.is_rejected)
