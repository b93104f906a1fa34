"""Verifies the payloads of one download and writes them to its sink, off the event loop."""

import contextlib
import logging
import threading
from collections.abc import Callable, Iterator

from weightcast.broadcast.pacing import Pacer
from weightcast.broadcast.transfer import Transfer
from weightcast.config import MIB
from weightcast.errors import ChecksumMismatchError
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.parallel import get_thread_pool
from weightcast.store.interface import ChunkSink, PayloadHeader

logger = logging.getLogger(__name__)

MAX_QUEUED_BYTES = 64 * MIB  # Of payloads that wait for a thread. Then the streams stop reading.


class ChunkWriter:
    """The callbacks run on any thread.

    `on_discard(mask)` reports chunks that did not rebuild, and `on_end(error)` that every chunk is
    verified or that the sink has failed.
    """

    def __init__(
        self,
        transfer: Transfer,
        sink: ChunkSink,
        pacer: Pacer,
        on_discard: Callable[[int], object],
        on_end: Callable[[Exception | None], object],
    ) -> None:
        self.duplicate_count = 0
        self._transfer = transfer
        self._sink = sink
        self._pacer = pacer
        self._on_discard = on_discard
        self._on_end = on_end
        self._trusted_table: ChunkTable | None = None
        self._claimed = 0  # Being written, or written. No other payload is accepted for these.
        self._queued_bytes = 0
        self._condition = threading.Condition(threading.Lock())

    def require_table(self, table: ChunkTable) -> int:
        """Trust only `table` from now on, and discard and return the chunks whose row differs.

        No chunk may be in progress: call it before the first, or after the last.
        """
        self._trusted_table = table
        indexes = range(self._claimed.bit_length())
        mask = sum(1 << i for i in indexes if table.get_row(i) != self._sink.table.get_row(i))
        self._release_chunks(mask)
        return mask

    def write_payload(self, index: int, header: PayloadHeader, payload: memoryview) -> None:
        """Raises ChecksumMismatchError if the sender or the network is at fault."""
        transfer, bit = self._transfer, 1 << index
        if self._trusted_table is not None:
            header = header._replace(row=self._trusted_table.get_row(index))
        self._verify_payload(index, header, payload)
        with self._condition:
            if self._claimed & bit:
                self.duplicate_count += 1
                return
            self._claimed |= bit
        with self._use_sink(bit) as is_open:
            if not is_open:
                return
            self._sink.table.set_row(index, header.row)
            is_complete = self._sink.write_payload(index, header, payload)
            self._add_chunk(bit, is_verified=is_complete)
            if is_complete:
                return
        if transfer.received & bit:
            with self._condition:
                self._condition.wait_for(lambda: self._queued_bytes < MAX_QUEUED_BYTES)
                self._queued_bytes += len(payload)
            with contextlib.suppress(RuntimeError):  # The pool refuses work at interpreter exit.
                get_thread_pool().submit(self._rebuild_chunk, index, header, payload)

    def _verify_payload(self, index: int, header: PayloadHeader, payload: memoryview) -> None:
        if hash_chunk(payload) != header.digest:
            raise ChecksumMismatchError(f"chunk {index=} differs from digest={header.digest.hex()}")
        content_length = self._transfer.layout.locate_chunk(index).length
        if header.encoding is Encoding.RAW:
            if (header.digest, len(payload)) != (header.row.digest, content_length):
                raise ChecksumMismatchError(f"chunk {index=} is not the content of its row")
        elif header.encoding is Encoding.DELTA and self._sink.base_update_id is None:
            raise ChecksumMismatchError(f"chunk {index=} is a delta, but there is no base")

    def _rebuild_chunk(self, index: int, header: PayloadHeader, payload: memoryview) -> None:
        if not self._transfer.is_closed:
            self._pacer.wait_for_budget()
        with self._use_sink(1 << index) as is_open:
            if is_open:
                self._sink.rebuild_chunk(index, header, payload)
                self._add_chunk(1 << index, is_verified=True)
        with self._condition:
            self._queued_bytes -= len(payload)
            self._condition.notify_all()

    def _add_chunk(self, bit: int, *, is_verified: bool) -> None:
        self._transfer.add_chunks(bit, is_verified=is_verified)
        if self._transfer.verified == self._transfer.all_chunks:
            self._on_end(None)

    @contextlib.contextmanager
    def _use_sink(self, bit: int) -> Iterator[bool]:
        """Yield whether the sink is open, and pass any error of the block to the callbacks."""
        with self._transfer.use_source() as is_open:
            try:
                yield is_open
            except ChecksumMismatchError as error:
                update_id = self._sink.manifest.update_id
                logger.warning("rejected delta: update_id=%s error=%r", update_id, str(error))
                self._release_chunks(bit)
                self._on_discard(bit)
            except Exception as error:
                self._on_end(error)

    def _release_chunks(self, mask: int) -> None:
        self._transfer.remove_chunks(mask)
        with self._condition:
            self._claimed &= ~mask
