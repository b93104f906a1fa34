"""Sends one message to thousands of connections without blocking the event loop."""

import asyncio
from collections import OrderedDict
from collections.abc import Iterable
from typing import Protocol

import msgspec

BATCH_COUNT = 64  # A write takes 10 to 50 us, mostly in the kernel.
SECONDARY_BATCH_GAP_SECONDS = 0.003


class _Recipient(Protocol):
    is_primary: bool

    def send(self, message: msgspec.Struct) -> None: ...
    def encode_message(self, message: msgspec.Struct) -> bytes: ...
    def defer_message(self, envelope: bytes) -> None: ...
    def flush_messages(self) -> None: ...


class FanOut:
    """Writes to the connections with `is_primary` first, and keeps each connection's order.

    Every origin sends a notice to every host. With one primary origin for each host, all hosts have
    it once each origin has written its own share.
    """

    def __init__(self) -> None:
        self._queues: tuple[OrderedDict[_Recipient, None], ...] = OrderedDict(), OrderedDict()
        self._timer: asyncio.Handle | None = None

    def send(self, connections: Iterable[_Recipient], message: msgspec.Struct) -> None:
        if len(connections := list(connections)) <= BATCH_COUNT:
            for connection in connections:
                connection.send(message)
            return
        envelope = connections[0].encode_message(message)
        for connection in connections:
            connection.defer_message(envelope)
            self._queues[not connection.is_primary][connection] = None
        if self._timer is not None:
            self._timer.cancel()
        self._write_batch()

    def _write_batch(self) -> None:
        primaries, secondaries = self._queues
        for _ in range(min(BATCH_COUNT, len(primaries) + len(secondaries))):
            (primaries or secondaries).popitem(last=False)[0].flush_messages()
        loop, self._timer = asyncio.get_running_loop(), None
        if primaries:
            self._timer = loop.call_soon(self._write_batch)
        elif secondaries:
            self._timer = loop.call_later(SECONDARY_BATCH_GAP_SECONDS, self._write_batch)
