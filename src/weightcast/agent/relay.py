"""An agent's part in the broadcast: its slots as sources and sinks, and its recent payloads."""

import asyncio
from collections.abc import Callable

from weightcast.agent.local_copy import LocalCopy
from weightcast.broadcast.download import wait_until_unused
from weightcast.broadcast.node import BroadcastNode, Download
from weightcast.broadcast.state.chain_source import NO_LAG, ReceiverLag
from weightcast.codec.chunk_decoder import prepare_decoders
from weightcast.format.version_data import VersionData
from weightcast.store.changes import Route
from weightcast.store.content import ContentStore
from weightcast.store.deltas import PayloadCache
from weightcast.system.tasks import call_on_loop

IDLE_SECONDS = 5.0  # After this long without traffic, the cache keeps only deltas that are of use.
# After a download has begun to refill a slot, a chunk that is being sent from it arrives corrupt.
# A link that finishes the chunk within this time is cheaper to keep than to dial again.
WITHDRAWN_SEND_TIMEOUT_SECONDS = 0.1


class Relay:
    """`on_corruption(data, cause)` runs on the event loop."""

    def __init__(
        self, node: BroadcastNode, on_corruption: Callable[[VersionData, str], object]
    ) -> None:
        self.node = node
        self._on_corruption = on_corruption
        self.cache = PayloadCache()
        self._downloads: dict[ContentStore, Download] = {}
        self._served_copies: dict[str, VersionData] = {}  # By update ID.
        self._standby_copies: list[VersionData] = []  # Of served uploads, after a rollback.
        self._local_copies: set[LocalCopy] = set()
        self._loop = asyncio.get_running_loop()

    async def run(self) -> None:
        """Free memory between transfers. Cancellation closes every link."""
        byte_count, scanned_state = 0, None
        try:
            while True:
                await asyncio.sleep(IDLE_SECONDS)
                previous_count = byte_count
                byte_count = self.node.uploaded_bytes + self.node.downloaded_bytes
                if byte_count == previous_count:
                    self.cache.remove_compressed_payloads()
                    if (state := (byte_count, set(self._served_copies))) != scanned_state:
                        self.cache.remove_unreachable_payloads(self._served_copies)
                        scanned_state = state
        finally:
            self.node.close()

    def serve_version(self, data: VersionData) -> None:
        if self.node.has_version(data.update_id):
            self._standby_copies.append(data)
        else:
            self.node.serve_version(self._create_store(data, None), data.compute_chunk_mask())

    async def fill_locally(
        self,
        data: VersionData,
        source: VersionData | None,
        get_deadline: Callable[[], float],
        route: Route,
        missing_indexes: set[int],
    ) -> None:
        """See LocalCopy. It returns early if `source` is withdrawn."""
        self._local_copies.add(
            copy := LocalCopy(data, source, self.node.pacer, route, missing_indexes)
        )
        try:
            await copy.run(get_deadline)
        finally:
            self._local_copies.remove(copy)

    def start_download(
        self, data: VersionData, base: VersionData | None, lag: ReceiverLag = NO_LAG
    ) -> Download:
        store = self._create_store(data, base)
        store.relays_compressed_chunks = not self.node.pacer.is_saturated
        download = self._downloads[store] = self.node.start_download(
            store, data.compute_chunk_mask(), lag
        )
        self._loop.call_later(WITHDRAWN_SEND_TIMEOUT_SECONDS, self.node.interrupt_withdrawn_sends)
        return download

    async def withdraw_version(self, data: VersionData) -> None:
        """Stop using the files of `data`. A download that had it as its base goes on without."""
        if data in self._standby_copies:
            self._standby_copies.remove(data)
        for copy in [item for item in self._local_copies if item.source is data]:
            await copy.stop()
        for store, download in list(self._downloads.items()):
            if store.data is data:
                del self._downloads[store]
            elif store.base is data:
                store.base = None
                if not download.ended.is_set():
                    store.base_update_id = None
                    download.restart_subscriptions()
                    await wait_until_unused(download.transfer)
        if self._served_copies.get(data.update_id) is data:  # A reload may discard a second copy.
            del self._served_copies[data.update_id]
            await self.node.withdraw_version(data.update_id)
            if copies := [
                item for item in self._standby_copies if item.update_id == data.update_id
            ]:
                self._standby_copies.remove(copies[-1])
                self.serve_version(copies[-1])

    def _create_store(self, data: VersionData, base: VersionData | None) -> ContentStore:
        def report_corruption(index: int) -> None:
            cause = f"chunk {index=} differs from its checksum"
            call_on_loop(self._loop, self._on_corruption, data, cause)

        prepare_decoders(data.size)  # On a new host, before inference competes for the cores.
        self._served_copies[data.update_id] = data
        return ContentStore(data, base, self.cache, report_corruption)
