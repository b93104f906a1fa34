"""Bounds the memory of the payloads that a process receives outside its files."""

import contextlib
import socket
import threading
from collections.abc import Iterator

from weightcast.config import MIB
from weightcast.format.heap import allocate_buffer
from weightcast.transport.bulk import receive_exactly

MIN_LIMITED_LENGTH = 4 * MIB
MAX_LIMITED_COUNT = 3
# Hung sources may hold every permit, so a thread that has waited this long proceeds without one.
PERMIT_TIMEOUT_SECONDS = 2.0

_permits = threading.Semaphore(MAX_LIMITED_COUNT)


@contextlib.contextmanager
def receive_payload(bulk_socket: socket.socket, length: int) -> Iterator[memoryview]:
    """Yield the next `length` bytes. A large payload holds a permit until the block ends."""
    has_permit = length > MIN_LIMITED_LENGTH and _permits.acquire(timeout=PERMIT_TIMEOUT_SECONDS)
    try:
        payload = allocate_buffer(length)
        receive_exactly(bulk_socket, payload)
        yield payload
    finally:
        if has_permit:
            _permits.release()
