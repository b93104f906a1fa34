"""An agent's part in the broadcast: its slots as sources and sinks, and its recent payloads."""

import asyncio
from collections.abc import Callable

from weightcast.broadcast.download import wait_until_unused
from weightcast.broadcast.node import BroadcastNode, Download
from weightcast.broadcast.state.chain_source import NO_LAG, ReceiverLag
from weightcast.codec.chunk_decoder import prepare_decoders
from weightcast.format.version_data import VersionData
from weightcast.store.content import ContentStore
from weightcast.store.deltas import PayloadCache
from weightcast.system.tasks import call_on_loop

IDLE_SECONDS = 5.0  # Without traffic for this long, compressed payloads are freed.


class Relay:
    """`on_corruption(data, cause)` runs on the event loop."""

    def __init__(
        self, node: BroadcastNode, on_corruption: Callable[[VersionData, str], object]
    ) -> None:
        self.node = node
        self._on_corruption = on_corruption
        self._cache = PayloadCache()
        self._downloads: dict[ContentStore, Download] = {}
        self._served_copies: dict[str, VersionData] = {}  # By update ID.
        self._loop = asyncio.get_running_loop()

    async def run(self) -> None:
        """Free memory between transfers. Cancellation closes every link."""
        byte_count = 0
        try:
            while True:
                await asyncio.sleep(IDLE_SECONDS)
                previous_count = byte_count
                byte_count = self.node.uploaded_bytes + self.node.downloaded_bytes
                if byte_count == previous_count:
                    self._cache.remove_compressed_payloads()
        finally:
            self.node.close()

    def serve_version(self, data: VersionData) -> None:
        self.node.serve_version(self._create_store(data, None), data.compute_chunk_mask())

    def start_download(
        self, data: VersionData, base: VersionData | None, lag: ReceiverLag = NO_LAG
    ) -> Download:
        store = self._create_store(data, base)
        store.relays_compressed_chunks = not self.node.pacer.is_saturated
        download = self._downloads[store] = self.node.start_download(
            store, data.compute_chunk_mask(), lag
        )
        return download

    async def withdraw_version(self, data: VersionData) -> None:
        """Stop using the files of `data`. A download that had it as its base goes on without."""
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

    def _create_store(self, data: VersionData, base: VersionData | None) -> ContentStore:
        def report_corruption(index: int) -> None:
            cause = f"chunk {index=} differs from its checksum"
            call_on_loop(self._loop, self._on_corruption, data, cause)

        prepare_decoders(data.size)
        self._served_copies[data.update_id] = data
        return ContentStore(data, base, self._cache, report_corruption)
