"""A publisher's handle on a version whose chunks are still being encoded."""

import asyncio
import functools

from weightcast.broadcast.supply import Supply
from weightcast.format.encoding import EncodedChunk


class Upload:
    def __init__(self, supply: Supply) -> None:
        self._supply = supply
        self._loop = asyncio.get_running_loop()

    def add_chunk(self, index: int, chunk: EncodedChunk) -> None:
        """Call from any thread, once the chunk's content and digest are in place."""
        self._loop.call_soon_threadsafe(functools.partial(self._add_chunk, index, chunk))

    def _add_chunk(self, index: int, chunk: EncodedChunk) -> None:
        if not self._supply.store.is_closed:
            self._supply.add_chunk(index, chunk, is_fresh=True)
