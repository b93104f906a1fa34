"""An upload that the ranks store themselves. The origins only announce it and check the result."""

import logging
import math
import os
from functools import partial

import numpy

from weightcast.archive.messages import (
    BeginObjectUpload,
    FinishObjectUpload,
    FullCopyNeed,
    ReportFullStorage,
    UploadStored,
)
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.packs import PackName, write_index
from weightcast.archive.pack import ChunkRecord
from weightcast.archive.rebuild import MAX_REPLACED_DELTA_SHARE
from weightcast.archive.retention import MAX_KEPT_DELTAS_SHARE
from weightcast.broadcast.node import BroadcastNode
from weightcast.codec.base_ranges import copy_bytes
from weightcast.errors import ChecksumMismatchError, InsufficientSpaceError
from weightcast.format.chunk_table import ChunkTable, UploadDigests
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import MIN_CHUNK_SIZE
from weightcast.publisher.object_storage import run_storage_request
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.ranks.rank_group import RankGroup
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.segment_writer import SegmentWriter
from weightcast.publisher.upload_buffer import UploadBuffer
from weightcast.publisher.window_encoder import ChunkResult
from weightcast.store.interface import FileRange, PayloadHeader
from weightcast.system.loop_thread import LoopThread
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections, PersistentConnection

logger = logging.getLogger(__name__)

FAILURE_CHECK_SECONDS = 0.2
FLUSH_CHECK_SECONDS = 0.05


class ObjectUpload(OriginUpload):
    """The storage paces the encoders. Hosts read the same buffer, and never delay the upload."""

    def __init__(
        self,
        origins: OriginConnections,
        node: BroadcastNode,
        buffer: UploadBuffer,
        bucket: Bucket,
        name: PackName,
        group: RankGroup,
        request: PublishRequest,
        *,
        is_sparse: bool,
    ) -> None:
        super().__init__(origins, node, buffer)
        self.full_copy_need = FullCopyNeed.NONE  # Only the leader learns it.
        self.records: dict[int, ChunkRecord] = {}  # Of all ranks. The session gathers them.
        self._group = group
        self._bucket = bucket
        self._name = name
        self._request = request
        self._segments = SegmentWriter(bucket, name, self._is_expired, is_sparse=is_sparse)
        # A few unchanged chunks must not make a dense upload depend on its base.
        share = 0.0 if is_sparse else MAX_REPLACED_DELTA_SHARE / group.size
        self._replaceable_bytes = share * self._manifest.total_size

    def begin(self, epoch: int, request: PublishRequest) -> None:
        if self._group.rank == 0:
            super().begin(epoch, request)

    def is_limited_by_link(self) -> bool:
        return self._segments.is_limited_by_link() or super().is_limited_by_link()

    def add_chunks(self, indexes: range, results: list[ChunkResult], reserved_length: int) -> None:
        super().add_chunks(indexes, results, reserved_length)
        for index in indexes:
            header, payload = self._copy_verified_payload(index)
            while not self._segments.add_payload(index, header, payload, FAILURE_CHECK_SECONDS):
                self.raise_if_failed(self._request)

    def raise_if_failed(self, request: PublishRequest) -> None:
        if not request.remaining_seconds and not self._has_digest.is_set():
            cause = f"the archive {self._bucket.url} has stored {self._segments.stored_bytes} bytes"
            raise request.create_timeout_error(self._segments.retry_cause or cause)
        super().raise_if_failed(request)
        if self._segments.error is not None:
            raise self._segments.error

    def flush_records(self) -> dict[int, ChunkRecord]:
        """Return where this rank's payloads are, once they are durable."""
        while not self._segments.flush_segments(FLUSH_CHECK_SECONDS):
            self.raise_if_failed(self._request)
        self._request.end_phase("flush")
        return self._segments.records

    def describe_requests(self) -> str:
        return self._segments.describe_requests()

    def complete_pack(self, table: ChunkTable, digests: UploadDigests, loop: LoopThread) -> None:
        """On the leader: write the index, and wait until a majority of the origins has found it."""
        records = [self.records[index] for index in range(len(self.records))]
        write = partial(write_index, self._bucket, self._name, self._manifest, records, table)
        request = self._request
        try:
            index = run_storage_request(write, self._bucket.url, request)
            request.end_phase("index")
            loop.call_soon(self.set_digests, digests)
            write_copy = partial(self._bucket.write_object, self._name.index_copy_name, [index])
            run_storage_request(write_copy, self._bucket.url, request)
            while not loop.run(self.wait_until_durable(request, request.remaining_seconds)):
                pass
        except BaseException as error:
            loop.call_soon(self.abort, error)
            raise
        request.end_phase("origins")

    def abort(self, cause: BaseException | None) -> None:
        super().abort(cause)
        if isinstance(cause, InsufficientSpaceError):
            for origin in self._origins:
                origin.send(ReportFullStorage())

    async def close(self) -> None:
        self._segments.close()
        await super().close()

    async def _send_messages(
        self, origin: PersistentConnection, epoch: int, request: PublishRequest
    ) -> None:
        _, upload_index, update_id, _ = self._name
        begin_message = BeginObjectUpload(self._manifest, epoch, upload_index)
        await origin.call(begin_message, Empty, timeout_seconds=request.remaining_seconds)
        await self._has_digest.wait()  # `close` cancels it.
        message = FinishObjectUpload(update_id, epoch, upload_index, self._digests)
        reply = await origin.call(message, UploadStored, timeout_seconds=request.remaining_seconds)
        self.full_copy_need = max(self.full_copy_need, reply.full_copy_need)

    def _is_replaced_by_content(self, index: int, encoding: Encoding, payload_size: int) -> bool:
        if encoding is not Encoding.DELTA:
            return False
        length = self._transfer.layout.locate_chunk(index).length
        # A delta of a densely changed chunk saves bytes, and many more follow it.
        is_dense = length > MIN_CHUNK_SIZE and payload_size > MAX_KEPT_DELTAS_SHARE * length
        self._replaceable_bytes -= math.inf if is_dense else length
        return self._replaceable_bytes >= 0

    def _is_expired(self) -> bool:
        return not self._request.remaining_seconds

    def _copy_verified_payload(self, index: int) -> tuple[PayloadHeader, memoryview]:
        """No origin verifies what the rank stores. A damaged payload is replaced by the content."""
        header, payload = self.buffer.read_payload(index, self.buffer.base_update_id)
        if header.encoding is not Encoding.RAW:
            if hash_chunk(copy := _copy_payload(payload)) != header.row.payload_digest:
                logger.warning(
                    "storing a chunk raw, because its payload is damaged: index=%d", index
                )
            elif not self._is_replaced_by_content(index, header.encoding, len(copy)):
                return header, copy
            header, payload = self.buffer.read_content(index)
        if hash_chunk(copy := _copy_payload(payload)) != header.row.digest:
            raise ChecksumMismatchError(
                f"nothing was published: chunk {index=} has changed in the publisher's memory"
            )
        return header, copy


def _copy_payload(payload: bytes | memoryview | FileRange) -> memoryview:
    """A request may outlast the publish, after which the snapshot's memory is reused."""
    if isinstance(payload, FileRange):
        try:
            return memoryview(os.pread(payload.descriptor, payload.length, payload.offset))
        finally:
            os.close(payload.descriptor)
    copy_bytes(copy := numpy.empty(len(payload), numpy.uint8).data, memoryview(payload))
    return copy
