"""The receiving half of one version's transfer: drives a ChunkSchedule over the source links."""

import asyncio
import functools
import logging
import random
import time
from collections import deque
from collections.abc import Callable, Collection

from weightcast.broadcast.decoders import count_decoders, get_decoder_pool, uses_processes
from weightcast.broadcast.download_pacing import DownloadPacing
from weightcast.broadcast.links import SourceLink
from weightcast.broadcast.masks import pack_mask
from weightcast.broadcast.messages import (
    CancelChunks,
    ReportBadChunk,
    RequestChunks,
    SourceRank,
    StopChunks,
    WantChunks,
)
from weightcast.broadcast.pacing import Pacer
from weightcast.broadcast.pipes import Arrival, Outcome
from weightcast.broadcast.schedule import ChunkSchedule
from weightcast.broadcast.supply import Supply
from weightcast.errors import VersionUnavailableError
from weightcast.format.encoding import EncodedChunk

logger = logging.getLogger(__name__)

TICK_SECONDS = 0.02
PAUSED_TICK_SECONDS = 0.1


class Download:
    """Fetches a version's missing chunks: all of them at first, and later any that need repair."""

    def __init__(
        self,
        supply: Supply,
        sources: Collection[SourceLink],
        pacer: Pacer,
        on_rejection: Callable[[], object],
    ) -> None:
        """`sources` is a live view of the node's source links."""
        self.store = supply.store
        self.progress_seconds = time.monotonic()  # When the last new chunk arrived.
        self.on_complete: Callable[[], object] | None = None
        self._start_seconds = self.progress_seconds
        self._received_bytes = self._duplicate_count = 0
        self._supply = supply
        self._sources = sources
        self._pacer = pacer
        self._on_rejection = on_rejection
        self._update_id = self.store.data.update_id
        self.pacing = DownloadPacing(pacer, self._update_id, self.store.data.layout.chunk_count)
        self._loop = asyncio.get_running_loop()
        self._schedule: ChunkSchedule[SourceLink] | None = None
        self._raw_required = 0  # Chunks that failed once, possibly because of the base.
        manifest = self.store.data.manifest
        self._decoder_pool = get_decoder_pool(count_decoders(manifest), uses_processes(manifest))
        self._decoding_count = 0
        # It grows with each result, so that the pacer learns the cost before much is queued.
        self._max_decoding_count = 2 * count_decoders(manifest)
        self._undecoded: deque[tuple[int, EncodedChunk]] = deque()
        self._is_planning_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._finished = asyncio.Event()
        self._finished.set()

    @property
    def missing_count(self) -> int:
        if self._schedule is None:
            return 0
        return self._schedule.missing_count + len(self._undecoded) + self._decoding_count

    async def wait_complete(self) -> None:
        """Return when every chunk is verified. The caller sets the timeout."""
        while self._schedule is not None:
            await self._finished.wait()
        if self.store.is_closed:
            raise VersionUnavailableError(f"the download of update_id={self._update_id} was ended")

    def require_digests(self, table: bytes) -> None:
        """Refetch every chunk whose digest differs from `table`, and accept no other."""
        self.fetch_chunks(sum(1 << index for index in self.store.require_digests(table)))

    def fetch_chunks(self, mask: int) -> None:
        if not mask or self.store.is_closed:
            return
        self._supply.discard_chunks(mask)
        if self._schedule is None:
            self._schedule = ChunkSchedule(mask, time.monotonic(), random.Random())
            self._finished.clear()
            self._timer = self._loop.call_later(TICK_SECONDS, self._handle_tick)
            for link in self._sources:
                self.add_source(link)
        else:
            self._schedule.missing |= mask

    def drop_base(self) -> None:
        self.store.base = None
        for link in self._sources:
            self.remove_source(link)
            self.add_source(link)

    def add_source(self, link: SourceLink) -> None:
        if self._schedule is not None:
            base = self.store.base
            link.connection.send(WantChunks(self._update_id, base.update_id if base else None))

    def remove_source(self, link: SourceLink) -> None:
        if self._schedule is not None:
            self._schedule.remove_source(link)
            self.pacing.remove_source(link)
            self._schedule_planning()

    def handle_offer(self, link: SourceLink, mask: int, rank: SourceRank) -> None:
        if self._schedule is not None:
            self._schedule.handle_offer(link, mask, rank, time.monotonic())
            if rank is SourceRank.RELAY:
                self.pacing.record_relay_offer(link, mask)
            if mask & self._schedule.missing:
                self._schedule_planning()

    def handle_revocation(self, link: SourceLink, mask: int) -> None:
        if self._schedule is not None:
            self._schedule.handle_revocation(link, mask)
            self._schedule_planning()

    def handle_arrival(self, link: SourceLink, arrival: Arrival) -> None:
        schedule, index = self._schedule, arrival.chunk_index
        if schedule is None:
            return
        bit = 1 << index
        self._received_bytes += arrival.payload_length
        is_verified = arrival.outcome is Outcome.VERIFIED and self.store.is_verified(index)
        is_new = is_verified or arrival.outcome is Outcome.RESERVED
        if arrival.is_pushed:
            self.pacing.announce_pause(link)
            if is_new:
                self._supply.acknowledge_when_relayed(link, index)
            else:
                self._supply.acknowledge_push(link, index)
        if is_new:
            content_length = self.store.data.layout.locate_chunk(index).length
            self.pacing.record_payload(arrival.payload_length, content_length)
            for other_link in schedule.handle_chunk(link, index, time.monotonic()):
                other_link.connection.send(CancelChunks(self._update_id, pack_mask(bit)))
            self._supply.add_chunk(
                index, arrival.chunk, is_fresh=link.is_publisher, is_verified=is_verified
            )
            if is_verified:
                self._record_progress()
            else:
                self._undecoded.append((index, arrival.chunk))
                self._start_decoders()
        elif arrival.outcome is Outcome.FAILED:
            self._reject_chunk(index)
            link.connection.send(ReportBadChunk(self._update_id, index))
            schedule.handle_revocation(link, bit)
        else:
            self._duplicate_count += 1
            schedule.handle_duplicate(link, index)
        self._schedule_planning()

    def stop(self) -> None:
        if self._schedule is not None:
            self._schedule = self.store.base = None
            self._undecoded.clear()
            self._supply.is_paced = False
            self._finished.set()
            if self._timer is not None:
                self._timer.cancel()
            for link in self._sources:
                self.pacing.remove_source(link)
                link.connection.send(StopChunks(self._update_id))

    def _start_decoders(self) -> None:
        max_count = min(self.pacing.get_allowance(self.missing_count), self._max_decoding_count)
        while self._undecoded and self._decoding_count < max_count:
            index, chunk = self._undecoded.popleft()
            self._decoding_count += 1
            self._loop.run_in_executor(
                self._decoder_pool, self.store.write_reserved_chunk, index, chunk
            ).add_done_callback(functools.partial(self._finish_decoding, index))

    def _finish_decoding(self, index: int, result: asyncio.Future[None]) -> None:
        self._decoding_count -= 1
        self._max_decoding_count += 1
        error = result.exception()
        if self._schedule is None:
            return
        if self.store.is_verified(index):
            self._supply.update_verified(1 << index)
            self._record_progress()
        else:  # The delta arrived intact, so the fault is in a base, here or at the source.
            logger.warning("rejected delta: update_id=%s error=%r", self._update_id, str(error))
            self._reject_chunk(index)
            self.fetch_chunks(1 << index)
        self._schedule_planning()

    def _reject_chunk(self, index: int) -> None:
        self._raw_required |= 1 << index
        self._on_rejection()

    def _record_progress(self) -> None:
        self.progress_seconds = time.monotonic()
        self._pacer.record_chunk()
        if self.missing_count:
            return
        logger.info(
            "downloaded update_id=%s seconds=%.3f received_bytes=%d duplicate_count=%d paced=%s",
            self._update_id,
            self.progress_seconds - self._start_seconds,
            self._received_bytes,
            self._duplicate_count,
            self._pacer.has_paused,
        )
        self.stop()
        if self.on_complete is not None:
            self.on_complete()

    def _schedule_planning(self) -> None:
        """Plan once for all the events of one loop iteration."""
        if not self._is_planning_scheduled:
            self._is_planning_scheduled = True
            self._loop.call_soon(self._send_requests)

    def _handle_tick(self) -> None:
        assert self._schedule is not None
        self.pacing.handle_tick()
        if self.pacing.get_allowance(self.missing_count) <= 0:
            self.progress_seconds = time.monotonic()  # A paced download is not a stalled one.
        self._supply.is_paced = self._pacer.has_paused
        self._schedule.handle_tick(time.monotonic())
        self._send_requests()
        tick_seconds = PAUSED_TICK_SECONDS if self._pacer.is_paused else TICK_SECONDS
        self._timer = self._loop.call_later(tick_seconds, self._handle_tick)

    def _send_requests(self) -> None:
        self._is_planning_scheduled = False
        if self._schedule is None:
            return
        self._start_decoders()
        busy_count = self._schedule.outstanding_count + self._decoding_count + len(self._undecoded)
        max_count = self.pacing.get_allowance(self.missing_count) - busy_count
        for link, mask in self._schedule.plan_requests(time.monotonic(), max_count).items():
            if raw_mask := mask & self._raw_required:
                link.connection.send(RequestChunks(self._update_id, pack_mask(raw_mask), True))
            if mask != raw_mask:
                link.connection.send(RequestChunks(self._update_id, pack_mask(mask ^ raw_mask)))
