"""Copies, hashes and encodes chunks on several cores while the origins pull the finished ones."""

import threading
from enum import Enum, auto

from weightcast.codec.chunk_encoder import encode_chunk
from weightcast.config import MIB
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import MIN_CHUNK_SIZE
from weightcast.format.parallel import MAX_CODING_THREAD_COUNT, run_in_parallel
from weightcast.publisher.encoder_pool import EncoderPool
from weightcast.publisher.link_meter import LinkMeter
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.planning import SPARSE_CHUNK_SIZE
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot

# Compression saves a third of the bytes and costs every host a decoding pass, so it only pays
# on a link slower than this. See journal/publisher.md.
MAX_COMPRESSED_LINK_RATE = 300e6
_MIN_BACKLOG_SIZE = 2 * MIB
_MIN_BACKLOG_SECONDS = 0.02
_MAX_ENCODED_BACKLOG_SIZE = 32 * MIB  # Below the size of the broadcast's payload caches.
_POLL_INTERVAL_SECONDS = 0.002


class _Action(Enum):
    SEND = auto()  # The link is about to idle.
    COMPRESS = auto()
    WAIT = auto()


class UploadPipeline:
    """Two passes, both of which add chunks to `upload` as they go.

    The first never waits for the link, so every digest is known early. It defers the chunks that
    the link is not ready for, and the second adds those as the backlog drains.
    """

    def __init__(
        self,
        snapshot: Snapshot,
        base: Snapshot | None,
        upload: OriginUpload,
        request: PublishRequest,
        link_meter: LinkMeter,
        encoders: EncoderPool,
    ) -> None:
        self._snapshot = snapshot
        self._base = base
        self._upload = upload
        self._request = request
        self._link_meter = link_meter
        manifest = snapshot.data.manifest
        is_in_memory = not (snapshot.is_spooled or base is None or base.is_spooled)
        has_large_chunks = manifest.chunk_size >= SPARSE_CHUNK_SIZE
        uses_processes = is_in_memory and has_large_chunks and manifest.base_extents is None
        self._encoders = encoders if uses_processes else None
        # On small chunks, further threads spend more time on the GIL than they save.
        self._thread_count = min(MAX_CODING_THREAD_COUNT, manifest.chunk_size // MIN_CHUNK_SIZE)
        if snapshot.is_spooled:  # Each thread maps a chunk and its base.
            self._thread_count = min(self._thread_count, 2)
        self._indexes = snapshot.list_chunks()
        self._deferred_indexes: list[int] = []
        self._added_indexes: list[int] = []
        self._is_stopped = threading.Event()
        self._wait_lock = threading.Lock()

    def get_uploaded_fraction(self) -> float:
        added_fraction = len(self._added_indexes) / max(1, len(self._indexes))
        return added_fraction * self._link_meter.get_sent_fraction()

    def load_chunks(self) -> None:
        process_count = self._encoders.count_ready_processes() if self._encoders else 0
        run_in_parallel(self._load_chunk, self._indexes, max(process_count, self._thread_count))

    def add_deferred_chunks(self) -> None:
        indexes = sorted(self._deferred_indexes)
        try:
            run_in_parallel(self._add_deferred_chunk, indexes, self._thread_count)
        finally:
            self._is_stopped.set()

    def _load_chunk(self, index: int) -> None:
        self._upload.raise_if_failed(self._request)
        self._snapshot.copy_chunk(index)
        action = self._choose_action()
        if action is _Action.WAIT and (self._base is None or self._is_backlog_full()):
            self._snapshot.hash_chunk(index)
            self._snapshot.unmap_range(self._snapshot.data.layout.locate_chunk(index))
            self._deferred_indexes.append(index)
            return
        chunk = self._hash_and_encode_chunk(index)
        if chunk.encoding is not Encoding.RAW or action is _Action.SEND:
            self._add_chunk(index, chunk)
        elif action is _Action.COMPRESS:
            self._add_chunk(index, self._encode_chunk(index, compress=True))
        else:
            self._deferred_indexes.append(index)

    def _add_deferred_chunk(self, index: int) -> None:
        try:
            with self._wait_lock:  # One thread polls; the others wait here without the GIL.
                self._upload.raise_if_failed(self._request)
                while (action := self._choose_action()) is _Action.WAIT:
                    if self._is_stopped.wait(_POLL_INTERVAL_SECONDS):
                        return
                    self._upload.raise_if_failed(self._request)
            self._add_chunk(index, self._encode_chunk(index, compress=action is _Action.COMPRESS))
        except BaseException:
            self._is_stopped.set()  # After Ctrl-C, no other thread may wait for a stalled link.
            raise

    def _choose_action(self) -> _Action:
        """Decide what to do with a chunk that has no sparse delta."""
        backlog_size, rate, is_rate_stable = self._link_meter.read_state()
        chunk_size = self._snapshot.data.manifest.chunk_size
        if backlog_size < max(_MIN_BACKLOG_SIZE, chunk_size, rate * _MIN_BACKLOG_SECONDS):
            return _Action.SEND
        is_slow = is_rate_stable and rate < MAX_COMPRESSED_LINK_RATE
        return _Action.COMPRESS if is_slow and not self._is_backlog_full() else _Action.WAIT

    def _is_backlog_full(self) -> bool:
        return self._link_meter.get_backlog_size() >= _MAX_ENCODED_BACKLOG_SIZE

    def _hash_and_encode_chunk(self, index: int) -> EncodedChunk:
        if self._encoders is not None and self._base is not None:
            chunk = self._encoders.encode_chunk(self._snapshot.data, index, self._base.data)
            if chunk is not None:
                return chunk
        self._snapshot.hash_chunk(index)
        return self._encode_chunk(index, compress=False)

    def _encode_chunk(self, index: int, *, compress: bool) -> EncodedChunk:
        data, base = self._snapshot.data, self._base
        chunk = encode_chunk(data, index, base.data if base else None, compress=compress)
        byte_range = data.layout.locate_chunk(index)
        self._snapshot.unmap_range(byte_range)
        if base is not None:
            base.unmap_range(byte_range if data.manifest.base_extents is None else None)
        return chunk

    def _add_chunk(self, index: int, chunk: EncodedChunk) -> None:
        self._link_meter.add_payload(len(chunk.payload))
        self._upload.add_chunk(index, chunk)
        self._added_indexes.append(index)
