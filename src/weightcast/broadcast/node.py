"""One process's part in the broadcast. Publishers, origins and agents all run this code."""

import asyncio
import functools
import logging
from collections.abc import Callable, Iterable

from weightcast.broadcast import messages
from weightcast.broadcast.chunk_store import ChunkStore
from weightcast.broadcast.download import Download
from weightcast.broadcast.link_set import LinkSet, NodeKind
from weightcast.broadcast.links import Interest, ReceiverLink, SourceLink
from weightcast.broadcast.masks import unpack_mask
from weightcast.broadcast.messages import LinkPurpose
from weightcast.broadcast.pacing import Pacer
from weightcast.broadcast.payload_cache import PayloadCache
from weightcast.broadcast.pipes import Arrival
from weightcast.broadcast.supply import Supply
from weightcast.broadcast.upload import Upload
from weightcast.config import ClusterConfig
from weightcast.errors import LimitExceededError, ProtocolError
from weightcast.format.encoding import EncodedChunk
from weightcast.format.heap import trim_heap
from weightcast.format.version_data import VersionData
from weightcast.transport.connection import Connection
from weightcast.transport.router import Router
from weightcast.transport.server import Server

__all__ = ["BroadcastNode", "Download", "NodeKind", "Upload"]

logger = logging.getLogger(__name__)

MAX_INTEREST_COUNT = 64
REOFFER_DELAY_SECONDS = 0.25  # Bounds the rate at which a receiver retries a failing chunk.
COMPRESSED_RETENTION_SECONDS = 5.0


class BroadcastNode:
    """Call every method on the event loop."""

    def __init__(
        self, config: ClusterConfig, kind: NodeKind, address: str = "", zone: str = ""
    ) -> None:
        self.downloaded_bytes = 0
        self.rejected_chunk_count = 0
        self.pacer = Pacer()
        self.download_started = asyncio.Event()  # For whoever feeds the pacer, who clears it.
        # Returns whether the owner withdraws the corrupt copy, which is then not repaired in place.
        self.on_corruption: Callable[[VersionData, str], bool] = lambda data, cause: False
        self._kind = kind
        self._address = address
        self._closed_link_bytes = 0
        self._cache = PayloadCache()
        self._supplies: dict[str, Supply] = {}
        self._downloads: dict[str, Download] = {}
        self._links = LinkSet(config, kind, zone, self)
        self._add_handlers(self._links.router)

    @property
    def uploaded_bytes(self) -> int:
        links = list(self._links.receivers.values())
        return self._closed_link_bytes + sum(link.pipe.sent_bytes for link in links)

    @property
    def is_downloading(self) -> bool:
        return any(download.missing_count for download in self._downloads.values())

    def attach(self, server: Server) -> None:
        server.router.add(messages.OpenLink, functools.partial(self._links.accept_link, server))
        self._add_handlers(server.router)

    async def run(self) -> None:
        """Free unused payloads once traffic has stopped. Cancellation closes every link."""
        bytes_at_trim = 0
        try:
            while True:
                previous_bytes = self.uploaded_bytes + self.downloaded_bytes
                await asyncio.sleep(COMPRESSED_RETENTION_SECONDS)
                if self.uploaded_bytes + self.downloaded_bytes != previous_bytes:
                    continue
                self._cache.free_unused_payloads()
                # glibc would keep the freed payloads: 75 MiB after a dense update. A trim locks the
                # heap, which a publisher shares with the learner, so it trims once per upload.
                if self._kind is not NodeKind.PUBLISHER or previous_bytes != bytes_at_trim:
                    trim_heap()
                    bytes_at_trim = previous_bytes
        finally:
            self._links.close()

    def set_sources(self, addresses: Iterable[str]) -> None:
        self._links.set_dialed_addresses(LinkPurpose.PULL, set(addresses) - {self._address})

    def set_rescue_sources(self, addresses: Iterable[str]) -> None:
        self._links.set_dialed_addresses(LinkPurpose.RESCUE, addresses)

    def set_sinks(self, addresses: Iterable[str]) -> None:
        self._links.set_dialed_addresses(LinkPurpose.UPLOAD, addresses)

    def serve(self, data: VersionData, seed_stripe: tuple[int, int] | None = None) -> None:
        """Offer a complete version. With `(i, n)`, also seed every nth chunk from the ith."""
        supply = Supply(ChunkStore(data, None, None, is_complete=True), self._cache, None)
        first_index, step = seed_stripe or (data.layout.chunk_count, 1)
        supply.add_complete_version(range(first_index, data.layout.chunk_count, step))
        self._register(supply)

    def start_upload(self, data: VersionData) -> Upload:
        store = ChunkStore(data, None, None, is_complete=True)
        supply = Supply(store, self._cache, data.manifest.base_update_id)
        self._register(supply)
        return Upload(supply)

    def start_download(
        self,
        data: VersionData,
        base: VersionData | None,
        on_chunk: Callable[[int, EncodedChunk], None] | None = None,
    ) -> Download:
        """Fill `data`, and relay each chunk once it is verified.

        `on_chunk` runs on a receiving thread. Deltas are relative to `base`, which may be older
        than the manifest's base, and which is ignored if no chain can lead from it.
        """
        manifest = data.manifest
        if base is not None and base.update_id != manifest.base_update_id:
            is_same_layout = manifest.base_extents is None and base.manifest.files == manifest.files
            base = base if manifest.base_update_id and is_same_layout else None
        store = ChunkStore(data, base, on_chunk, is_complete=False)
        download = self._register(Supply(store, self._cache, base.update_id if base else None))
        download.fetch_chunks((1 << data.layout.chunk_count) - 1)
        self.pacer.start_download()
        self.download_started.set()
        return download

    async def withdraw(self, update_id: str) -> None:
        """Stop using a version's files. Downloads that had it as their base go on without one."""
        stores = []
        for download in self._downloads.values():
            if download.store.base is not None and download.store.base.update_id == update_id:
                download.drop_base()
                stores.append(download.store)
        if (supply := self._supplies.pop(update_id, None)) is not None:
            supply.store.is_closed = True
            stores.append(supply.store)
            self._downloads.pop(update_id).stop()
            supply.close()
        for store in stores:
            if store.has_users():
                await asyncio.to_thread(store.wait_for_users)

    def find_store(self, update_id: str) -> ChunkStore | None:
        supply = self._supplies.get(update_id)
        return None if supply is None else supply.store

    def handle_arrival(self, link: SourceLink, arrival: Arrival) -> None:
        self.downloaded_bytes += arrival.payload_length
        if not arrival.store.is_closed:
            self._downloads[arrival.store.data.update_id].handle_arrival(link, arrival)

    def handle_source_opened(self, link: SourceLink) -> None:
        for download in self._downloads.values():
            download.add_source(link)

    def handle_source_closed(self, link: SourceLink) -> None:
        for download in self._downloads.values():
            download.remove_source(link)

    def handle_receiver_closed(self, link: ReceiverLink) -> None:
        self._closed_link_bytes += link.pipe.sent_bytes
        for supply in self._supplies.values():
            supply.remove_receiver(link)

    def _count_rejection(self) -> None:
        self.rejected_chunk_count += 1

    def _register(self, supply: Supply) -> Download:
        update_id = supply.store.data.update_id
        assert update_id not in self._supplies, f"{update_id=} is already being served"
        self._supplies[update_id] = supply
        download = Download(supply, self._links.sources.values(), self.pacer, self._count_rejection)
        self._downloads[update_id] = download
        for link in self._links.receivers.values():
            if (interest := link.interests.get(update_id)) is not None:
                supply.add_receiver(link, interest)
        return download

    def _add_handlers(self, router: Router) -> None:
        router.add(messages.WantChunks, self._handle_want)
        router.add(messages.StopChunks, self._handle_stop)
        router.add(messages.RequestChunks, self._handle_request)
        router.add(messages.CancelChunks, self._handle_cancel)
        router.add(messages.AcknowledgeChunks, self._handle_acknowledgement)
        router.add(messages.PausePushes, self._handle_pause)
        router.add(messages.ReportBadChunk, self._handle_bad_chunk)
        router.add(messages.OfferChunks, self._handle_offer)
        router.add(messages.RevokeChunks, self._handle_revocation)

    def _get_receiver(
        self, connection: Connection, message: messages.LinkMessage
    ) -> tuple[ReceiverLink, Supply | None]:
        if (link := self._links.receivers.get(connection)) is None:
            raise ProtocolError(f"{type(message).__name__} arrived before OpenLink")
        return link, self._supplies.get(message.update_id)

    def _get_source(
        self, connection: Connection, message: messages.LinkMessage
    ) -> tuple[SourceLink, Download | None]:
        if (link := self._links.sources.get(connection)) is None:
            raise ProtocolError(f"{type(message).__name__} arrived before OpenLink")
        return link, self._downloads.get(message.update_id)

    def _handle_want(self, connection: Connection, message: messages.WantChunks) -> None:
        link, supply = self._get_receiver(connection, message)
        if len(link.interests) >= MAX_INTEREST_COUNT:
            raise LimitExceededError(f"a link may want at most {MAX_INTEREST_COUNT} updates")
        interest = link.interests[message.update_id] = Interest(message.base_update_id)
        if supply is not None:
            supply.add_receiver(link, interest)

    def _handle_stop(self, connection: Connection, message: messages.StopChunks) -> None:
        link, supply = self._get_receiver(connection, message)
        link.interests.pop(message.update_id, None)
        if supply is not None:
            supply.remove_receiver(link)

    def _handle_request(self, connection: Connection, message: messages.RequestChunks) -> None:
        link, supply = self._get_receiver(connection, message)
        if (interest := link.interests.get(message.update_id)) is None:
            return
        mask = unpack_mask(message.mask)
        if message.is_raw_required:
            interest.pending_raw |= mask
        else:
            interest.pending |= mask
        if supply is not None:
            supply.send_pending(link, interest)

    def _handle_cancel(self, connection: Connection, message: messages.CancelChunks) -> None:
        link, supply = self._get_receiver(connection, message)
        mask = unpack_mask(message.mask)
        if (interest := link.interests.get(message.update_id)) is not None:
            interest.pending &= ~mask
            interest.pending_raw &= ~mask
        if supply is not None:
            link.pipe.cancel_chunks(supply.store, mask)

    def _handle_acknowledgement(
        self, connection: Connection, message: messages.AcknowledgeChunks
    ) -> None:
        link, supply = self._get_receiver(connection, message)
        if supply is not None:
            supply.handle_acknowledgement(link, unpack_mask(message.mask))

    def _handle_pause(self, connection: Connection, message: messages.PausePushes) -> None:
        link, supply = self._get_receiver(connection, message)
        if supply is not None:
            supply.handle_pause(link, message.is_paused)

    async def _handle_bad_chunk(
        self, connection: Connection, message: messages.ReportBadChunk
    ) -> None:
        """Find out whether the wire or this node's copy is at fault, and replace the copy."""
        link, supply = self._get_receiver(connection, message)
        update_id, index = message.update_id, message.index
        if supply is None or index < 0 or not supply.available >> index & 1:
            return
        download = self._downloads[update_id]
        if await asyncio.to_thread(supply.store.recheck_chunk, index):
            await asyncio.sleep(REOFFER_DELAY_SECONDS)
            supply.reoffer_chunk(link, index)
        elif not self.on_corruption(supply.store.data, f"chunk {index=} differs from its digest"):
            logger.error(
                "repairing a corrupt stored chunk: update_id=%s index=%d", update_id, index
            )
            supply.store.unverify_chunk(index)
            download.fetch_chunks(1 << index)

    def _handle_offer(self, connection: Connection, message: messages.OfferChunks) -> None:
        link, download = self._get_source(connection, message)
        if download is not None:
            download.handle_offer(link, unpack_mask(message.mask), message.rank)

    def _handle_revocation(self, connection: Connection, message: messages.RevokeChunks) -> None:
        link, download = self._get_source(connection, message)
        if download is not None:
            download.handle_revocation(link, unpack_mask(message.mask))
