"""Lets a stream read a raw payload straight into its chunk. See journal/dense-path.md."""

import threading
from collections.abc import Callable
from typing import TypeVar

from weightcast.broadcast.state.transfer import Transfer
from weightcast.store.interface import MappedSink

ResultT = TypeVar("ResultT")


class ChunkReservation:
    """The only access to a missing chunk's memory, until it is revoked or the transfer is closed.

    Its stream may stall at any byte, so another payload of the chunk revokes it instead of waiting.
    """

    def __init__(self, transfer: Transfer, sink: MappedSink, index: int, length: int) -> None:
        self._transfer = transfer
        self._sink = sink
        self._index = index
        self._length = length
        self._is_revoked = False
        self._lock = threading.Lock()

    def __len__(self) -> int:
        return self._length

    def call_with_buffer(self, function: Callable[[memoryview], ResultT]) -> ResultT | None:
        """Return None without calling it if the access has ended.

        `function` must wait for no peer, and use the buffer only until it returns.
        """

        def call_unless_revoked() -> ResultT | None:
            with self._lock:
                buffer = None if self._is_revoked else self._sink.get_chunk_buffer(self._index)
                return None if buffer is None else function(buffer)

        return self._transfer.call_if_open(call_unless_revoked)

    def revoke(self) -> None:
        """Return once the call in progress, if any, has ended."""
        with self._lock:
            self._is_revoked = True


Payload = memoryview | ChunkReservation
