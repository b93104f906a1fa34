"""Reserves memory between its check and its allocation, among the processes that share a limit.

A reservation is a read lock of its length, at a random offset of the limit's file. So it needs no
write access, ends with its process, and delays only an allocation that does not fit beside it.
"""

import errno
import fcntl
import os
import random
import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from weightcast.system.available_memory import (
    MemoryLimitError,
    check_memory_limit,
    read_headrooms_by_limit,
)

RESERVATION_TIMEOUT_SECONDS = 10.0
_MAX_RETRY_SECONDS = 0.1
_OFFSET_COUNT = 1 << 62
_LOCK = struct.Struct("hhqqi0q")  # struct flock: type, whence, start, length and process ID.
_generator = random.SystemRandom()  # Programs may give the default generator equal seeds.


@contextmanager
def reserve_memory(required_bytes: int) -> Iterator[None]:
    """Allocate `required_bytes` within the context. Blocks, and may raise MemoryLimitError."""
    deadline_seconds = time.monotonic() + RESERVATION_TIMEOUT_SECONDS
    paths = list(read_headrooms_by_limit()) if required_bytes else []
    while True:
        with ExitStack() as stack:
            reservations = {p: stack.enter_context(_lock_range(p, required_bytes)) for p in paths}
            # In this order, the headrooms reflect each reservation that had already ended.
            check_memory_limit(required_bytes)
            conflicts = [
                f"{path} leaves {headroom_bytes=}, and other processes have {reserved_bytes=}"
                for path, headroom_bytes in read_headrooms_by_limit().items()
                if (reserved_bytes := reservations.get(path))
                and reserved_bytes + required_bytes > headroom_bytes
            ]
            if not conflicts:
                yield
                return
        if time.monotonic() >= deadline_seconds:
            raise MemoryLimitError(errno.ENOSPC, f"{required_bytes=}, but {conflicts[0]}")
        time.sleep(_generator.uniform(0, _MAX_RETRY_SECONDS))  # Both processes may have yielded.


@contextmanager
def _lock_range(path: Path, length: int) -> Iterator[int]:
    """Hold a lock of `length` bytes, and yield the total length of the other locks on `path`."""
    with path.open("rb") as file:
        start = _generator.randrange(_OFFSET_COUNT - length)
        lock = _LOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, start, length, 0)
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, lock)
        yield _count_locked_bytes(file.fileno(), 0, _OFFSET_COUNT)


def _count_locked_bytes(descriptor: int, start: int, end: int) -> int:
    """The kernel reports any one lock that another open file description has in the range."""
    if start >= end:
        return 0
    query = _LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, start, end - start, 0)
    result = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, query)
    lock_type, _, lock_start, length, _ = map(int, _LOCK.unpack(result))
    if lock_type == fcntl.F_UNLCK or not length:  # A lock of the whole file is no reservation.
        return 0
    lower_bytes = _count_locked_bytes(descriptor, start, lock_start)
    return lower_bytes + length + _count_locked_bytes(descriptor, lock_start + length, end)
