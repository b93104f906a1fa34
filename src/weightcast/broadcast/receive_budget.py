"""Bounds the payload bytes that a process's receiving streams hold, whatever their number."""

import contextlib
import math
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

STALL_SECONDS = 1.0  # A source that is silent for this long in a payload delays no other.


@dataclass(eq=False)
class Reservation:
    length: int
    progress_seconds: float  # Of the last read; infinite once the whole payload is here.


class ReceiveBudget:
    """Thread-safe. Streams get their reservations in the order of their requests."""

    def __init__(self, limit_bytes: float = math.inf) -> None:
        self.window_bytes = 0  # If set, it bounds each stream's bytes in the network.
        self._limit_bytes = limit_bytes
        self._reservations: list[Reservation] = []
        self._first_waiter_lock = threading.Lock()
        self._released = threading.Condition(threading.Lock())

    @contextlib.contextmanager
    def reserve_bytes(self, length: int) -> Iterator[Reservation]:
        """Block until `length`, which must not exceed the limit, fits."""
        with self._first_waiter_lock, self._released:
            while self._count_active_bytes() + length > self._limit_bytes:
                self._released.wait(STALL_SECONDS)
            self._reservations.append(reservation := Reservation(length, time.monotonic()))
        try:
            yield reservation
        finally:
            with self._released:
                self._reservations.remove(reservation)
                self._released.notify()

    def _count_active_bytes(self) -> int:
        start_seconds = time.monotonic() - STALL_SECONDS
        return sum(
            item.length for item in self._reservations if item.progress_seconds > start_seconds
        )
