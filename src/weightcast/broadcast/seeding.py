"""Pushes each fresh chunk to exactly one receiver of a group. No I/O; the caller passes the time.

A publisher seeds the origins, and each origin seeds every zone, so both upload about one copy.
"""

from collections import deque
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

ReceiverT = TypeVar("ReceiverT", bound=Hashable)

GROUP_WINDOW = 48  # Unacknowledged chunks, divided among the receivers.
MIN_RECEIVER_WINDOW = 2
# A host cannot pace the large payloads that are already on their way. It queues small deltas.
MAX_HOST_WINDOW = 6
MIN_STALL_SECONDS = 0.3
STALL_LATENCY_MULTIPLE = 6
PAUSED_STALL_SECONDS = 3.0  # A paused receiver may have hung since.


@dataclass(slots=True)
class _Receiver:
    push_times: dict[int, float] = field(default_factory=dict)  # Oldest first.
    push_count: int = 0
    is_stalled: bool = False
    is_paused: bool = False


class Seeder(Generic[ReceiverT]):
    def __init__(self, fresh_indexes: Sequence[int]) -> None:
        """The owner appends to `fresh_indexes` as chunks arrive."""
        self.pushed_count = 0
        self._fresh_indexes = fresh_indexes
        self._retry_indexes: deque[int] = deque()
        self._receivers: dict[ReceiverT, _Receiver] = {}
        self._latency_seconds: float | None = None
        self._sample_count = 0

    @property
    def is_waiting(self) -> bool:
        return any(receiver.push_times for receiver in self._receivers.values())

    def add_receiver(self, key: ReceiverT) -> None:
        self._receivers.setdefault(key, _Receiver())

    def remove_receiver(self, key: ReceiverT) -> None:
        if (receiver := self._receivers.pop(key, None)) is not None:
            self._retry_indexes.extend(receiver.push_times)

    def handle_pause(self, key: ReceiverT, is_paused: bool, now_seconds: float) -> None:
        if (receiver := self._receivers.get(key)) is not None:
            receiver.is_paused = is_paused
            receiver.push_times = dict.fromkeys(receiver.push_times, now_seconds)

    def handle_acknowledgement(self, key: ReceiverT, index: int, now_seconds: float) -> None:
        if (receiver := self._receivers.get(key)) is None:
            return
        receiver.is_stalled = False
        if (push_seconds := receiver.push_times.pop(index, None)) is not None:
            latency_seconds = now_seconds - push_seconds
            mean_seconds = self._latency_seconds or latency_seconds
            self._sample_count += 1
            # The first chunks passed an empty queue, so they understate the latency.
            weight = 1 if self._sample_count <= len(self._receivers) else 1 / 8
            self._latency_seconds = mean_seconds + (latency_seconds - mean_seconds) * weight

    def handle_tick(self, now_seconds: float) -> None:
        """Give a silent receiver's chunks to the others, if any of them is answering."""
        is_link_busy = all(receiver.push_times for receiver in self._receivers.values())
        if self._latency_seconds is None or (
            is_link_busy and self._sample_count < len(self._receivers)
        ):
            return
        limit_seconds = max(MIN_STALL_SECONDS, STALL_LATENCY_MULTIPLE * self._latency_seconds)
        for receiver in self._receivers.values():
            oldest_seconds = next(iter(receiver.push_times.values()), now_seconds)
            timeout_seconds = max(limit_seconds, receiver.is_paused * PAUSED_STALL_SECONDS)
            if now_seconds - oldest_seconds > timeout_seconds and any(
                not other.is_stalled for other in self._receivers.values() if other is not receiver
            ):
                receiver.is_stalled = True
                self._retry_indexes.extend(receiver.push_times)
                receiver.push_times.clear()

    def plan_pushes(
        self, now_seconds: float, max_window: int = GROUP_WINDOW
    ) -> Iterator[tuple[ReceiverT, int]]:
        receivers = [item for item in self._receivers.items() if not item[1].is_stalled]
        window = max(GROUP_WINDOW // max(len(receivers), 1), MIN_RECEIVER_WINDOW)
        receivers = [item for item in receivers if not item[1].is_paused]
        while receivers and (self._retry_indexes or self.pushed_count < len(self._fresh_indexes)):
            key, receiver = min(
                receivers, key=lambda item: (len(item[1].push_times), item[1].push_count)
            )
            if len(receiver.push_times) >= min(window, max_window):
                return
            if self._retry_indexes:
                index = self._retry_indexes.popleft()
            else:
                index = self._fresh_indexes[self.pushed_count]
                self.pushed_count += 1
            receiver.push_times[index] = now_seconds
            receiver.push_count += 1
            yield key, index
