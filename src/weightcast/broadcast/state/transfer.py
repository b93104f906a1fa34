"""The state of one version's transfer that threads share: which chunks are here, and who waits.

A chunk goes from the thread that receives it to the threads that send it without the event loop.
"""

import threading
from collections.abc import Callable, Collection
from typing import Protocol, TypeVar

from weightcast.broadcast.state.masks import ALL_CHUNKS, create_stripe, get_lowest_index
from weightcast.format.manifest import ChunkLayout
from weightcast.store.interface import ChunkSource

ResultT = TypeVar("ResultT")


class Transfer:
    """Chunks outside `required_mask` are neither received nor offered."""

    def __init__(
        self, source: ChunkSource, required_mask: int = ALL_CHUNKS, *, is_complete: bool
    ) -> None:
        self.source = source
        self.layout = ChunkLayout(source.manifest)
        self.required_mask = required_mask & create_stripe(self.layout.chunk_count)
        # Held as a payload that matches its digest; and those whose content is verified too.
        self.received = self.verified = self.required_mask if is_complete else 0
        self.is_closed = False
        # Versions from which relays and origins have a chain of deltas that the source lacks.
        self.older_base_ids: Collection[str] = ()
        self.subscriptions: tuple[Subscription, ...] = ()  # Replaced on the event loop.
        self._users: set[object] = set()
        self._lock = threading.Lock()

    def add_chunks(self, mask: int, *, is_verified: bool) -> None:
        with self._lock:
            self.received |= mask
            if is_verified:
                self.verified |= mask
        for subscription in self.subscriptions:
            if subscription.pending & mask or subscription.is_queried:
                subscription.handle_chunks()

    def remove_chunks(self, mask: int) -> None:
        with self._lock:
            self.received &= ~mask
            self.verified &= ~mask

    def call_if_open(self, function: Callable[..., ResultT], *arguments: object) -> ResultT | None:
        """Call a function that uses the source and waits for no peer; None if it is closed."""
        self._users.add(token := object())
        try:
            return None if self.is_closed else function(*arguments)
        finally:
            self._users.remove(token)

    def get_active_calls(self) -> set[object]:
        """Return a token for each `call_if_open` in progress."""
        return self._users.copy()


class SubscriptionQueue(Protocol):
    def put(self, item: "Subscription", /) -> None: ...


class Subscription:
    """The chunks of one update that a receiver awaits. It may precede the transfer.

    While it has a chunk to send, it is in `queue` once. `on_news` runs on any thread.
    """

    def __init__(
        self, update_id: str, queue: SubscriptionQueue, on_news: Callable[["Subscription"], object]
    ) -> None:
        self.update_id = update_id
        self.base_update_id: str | None = None
        self.transfer: Transfer | None = None
        self.is_queried = False
        self.last_offer: object = None
        self._queue = queue
        self._on_news = on_news
        self.pending = self.sent = 0
        self._assigned = self._raw = 0  # Parts of `pending`. Of other chunks they say nothing.
        self._is_queued = False
        self._lock = threading.Lock()

    @property
    def lacks_deltas(self) -> bool:
        """Whether this node would send raw chunks, although deltas exist for the receiver."""
        if self.transfer is None or self.base_update_id is None:
            return False
        if self.base_update_id in self.transfer.older_base_ids:
            return True
        source = self.transfer.source
        return source.base_update_id != self.base_update_id == source.manifest.base_update_id

    def get_available_chunks(self) -> int:
        if (transfer := self.transfer) is None:
            return 0
        has_same_base = transfer.source.base_update_id == self.base_update_id
        return transfer.received if has_same_base else transfer.verified

    def attach_transfer(self, transfer: Transfer | None) -> None:
        with self._lock:
            if (previous := self.transfer) is not None:
                previous.subscriptions = tuple(s for s in previous.subscriptions if s is not self)
            if transfer is not None:
                transfer.subscriptions += (self,)
            self.transfer = transfer
            self._enqueue_if_sendable()

    def change_chunks(self, assigned: int, requested: int, raw: int, cancelled: int) -> None:
        with self._lock:
            kept = ~(assigned | requested)
            self.pending = self.pending & ~cancelled | assigned | requested
            self._assigned = self._assigned & kept | assigned
            self._raw = self._raw & kept | raw
            self.sent &= kept
            self._enqueue_if_sendable()

    def handle_chunks(self) -> None:
        with self._lock:
            self._enqueue_if_sendable()
            has_news, self.is_queried = self.is_queried, False
        if has_news:
            self._on_news(self)

    def take_chunk(self) -> tuple[Transfer, int, bool] | None:
        """Return the lowest chunk that can be sent, and whether it must not be a delta."""
        with self._lock:
            self._is_queued = False
            if self.transfer is None or not (sendable := self._get_sendable_chunks()):
                return None
            index = get_lowest_index(sendable)
            self.pending ^= 1 << index
            self.sent |= 1 << index
            if sendable != 1 << index:
                self._enqueue_if_sendable()
            chunk = self.transfer, index, bool(self._raw >> index & 1)
        if self.is_queried:
            self.handle_chunks()
        return chunk

    def _get_sendable_chunks(self) -> int:
        if self.transfer is None:
            return 0
        pending = self.pending & ~self._assigned if self.lacks_deltas else self.pending
        return pending & (self.get_available_chunks() & ~self._raw | self.transfer.verified)

    def _enqueue_if_sendable(self) -> None:
        if not self._is_queued and self._get_sendable_chunks():
            self._is_queued = True
            self._queue.put(self)
