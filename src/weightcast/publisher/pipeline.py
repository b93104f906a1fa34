"""Takes each window of a snapshot through an encoder, while the origins pull the finished ones."""

import logging
from functools import partial

from weightcast.codec.base_ranges import copy_base_range
from weightcast.config import MIB
from weightcast.format.manifest import ChunkRange
from weightcast.publisher.base import Base
from weightcast.publisher.encoder_pool import EncoderPool, Stager
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.window_encoder import ChunkResult, Staged, WindowJob

logger = logging.getLogger(__name__)

MIN_WINDOW_SIZE = 4 * MIB  # Each window costs the learner a few acquisitions of the GIL.
_FAILURE_CHECK_SECONDS = 0.1


class UploadPipeline:
    """One pass over the snapshot. A window holds whole chunks of the snapshot and of `base`."""

    def __init__(
        self,
        snapshot: Snapshot,
        base: Base | None,
        upload: OriginUpload,
        encoders: EncoderPool,
        request: PublishRequest,
        *,
        is_sparse: bool,
    ) -> None:
        self._snapshot = snapshot
        self._base = base
        self._upload = upload
        self._encoders = encoders
        self._request = request
        self._is_sparse = is_sparse
        self._rejected_indexes: list[int] = []
        self._is_stopped = False

    def add_all_chunks(self) -> None:
        """Afterward the snapshot's files and its rows of the chunk table are complete."""
        manifest = self._snapshot.data.manifest
        base_chunk_size = self._base.data.manifest.chunk_size if self._base else 0
        windows = self._snapshot.list_ranges(
            max(MIN_WINDOW_SIZE, manifest.chunk_size, base_chunk_size)
        )
        try:
            self._encoders.run_in_parallel(self._add_window, self._upload.order_windows(windows))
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

    def _add_window(self, window: ChunkRange) -> None:
        upload, reserved_length = self._upload, 0 if self._is_sparse else window.length
        try:
            upload.raise_if_failed(self._request)
            while not upload.buffer.reserve(reserved_length, _FAILURE_CHECK_SECONDS):
                upload.raise_if_failed(self._request)
                if self._is_stopped:
                    return
            results = self._encode_window(window, compress=upload.is_limited_by_link())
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
        create_job = partial(WindowJob, window.offset, window.length, manifest.chunk_size, compress)
        files = [snapshot.data.files[window.file_index]]
        stage: Stager = lambda staging: None  # noqa: E731
        if base is None:
            job = create_job(Staged.NOTHING)
        elif manifest.base_extents is not None:
            job = create_job(Staged.BASE)
            stage = partial(copy_base_range, manifest, window, base.read_range)
        else:
            is_in_place = snapshot.data.files is base.data.files
            staged = Staged.CONTENT if is_in_place else Staged.NOTHING
            job = create_job(staged, base.data.manifest.chunk_size, base.get_checksums(window))
            if is_in_place:
                stage = partial(snapshot.read_range, window)
            else:
                files.append(base.data.files[window.file_index])
        if job.staged is not Staged.CONTENT:
            snapshot.copy_range(window)
        results = self._encoders.run_job(job, stage, files)
        snapshot.unmap_range(window)
        if base is not None:
            base.unmap_range(window)
        return results
