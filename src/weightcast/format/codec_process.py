"""The program of the codec processes: they diff, rebuild and hash chunks in shared mappings.

Its arguments are socket descriptors. It forks one process per socket after its imports, so that
they share the memory of those.
"""

import contextlib
import mmap
import os
import select
import socket
import struct
import sys
from enum import IntEnum

from weightcast.errors import ChecksumMismatchError
from weightcast.format.delta import encode_sparse_delta, rebuild_content
from weightcast.format.digest import DIGEST_SIZE, LEAF_SIZE, ChunkHasher, hash_chunk
from weightcast.format.heap import trim_heap


class Operation(IntEnum):
    ENCODE = 1  # The reply's payload is the chunk's sparse delta, or empty.
    REBUILD = 2  # The request's payload is the chunk's delta.
    HASH = 3
    UNMAP = 4


READY = struct.Struct("<I")  # The process ID.
# Operation, offset and length of a chunk, and length of the payload that follows. It carries the
# descriptors of the chunk's file and, to encode or rebuild, of its base.
REQUEST = struct.Struct("<BQII")
REPLY = struct.Struct(f"<?{DIGEST_SIZE}sI")  # Success, digest, length of the payload that follows.
_MADV_POPULATE_READ = 22
_IDLE_MILLISECONDS = 1000


class _Mapping:
    def __init__(self, descriptor: int) -> None:
        self._mapping = mmap.mmap(descriptor, 0)
        self._populated_ranges: set[tuple[int, int]] = set()

    def get_range(self, offset: int, length: int) -> memoryview:
        if (offset, length) not in self._populated_ranges:
            self._populated_ranges.add((offset, length))
            with contextlib.suppress(OSError):  # Before Linux 5.14, each page faults instead.
                self._mapping.madvise(_MADV_POPULATE_READ, offset, length)
        return memoryview(self._mapping)[offset : offset + length]


class _Server:
    def __init__(self) -> None:
        # An inode number is not reused while a mapping keeps its file alive.
        self._mappings: dict[tuple[int, int], _Mapping] = {}

    def serve_requests(self, connection: socket.socket) -> None:
        connection.sendall(READY.pack(os.getpid()))
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        while True:
            if not poller.poll(_IDLE_MILLISECONDS):
                trim_heap()
            request, descriptors, _, _ = socket.recv_fds(connection, REQUEST.size, 2)
            if not request:
                return
            operation, offset, length, payload_length = REQUEST.unpack(request)
            payload = connection.recv(payload_length, socket.MSG_WAITALL) if payload_length else b""
            if len(payload) < payload_length:
                return
            try:
                digest, result = self._run(operation, descriptors, offset, length, payload)
                reply = REPLY.pack(True, digest, len(result)) + result
            except ChecksumMismatchError:
                reply = REPLY.pack(False, b"", 0)
            for descriptor in descriptors:
                os.close(descriptor)
            connection.sendall(reply)

    def _run(
        self, operation: int, descriptors: list[int], offset: int, length: int, payload: bytes
    ) -> tuple[bytes, bytes]:
        if operation == Operation.UNMAP:
            self._mappings.pop(_identify_file(descriptors[0]), None)
            return b"", b""
        content = self._get_mapping(descriptors[0]).get_range(offset, length)
        if operation == Operation.HASH:
            return hash_chunk(content), b""
        base = self._get_mapping(descriptors[1]).get_range(offset, length)
        if operation == Operation.REBUILD:
            return rebuild_content(payload, base, content, LEAF_SIZE), b""
        hasher = ChunkHasher(content)
        delta = encode_sparse_delta(content, base, hasher) or b""
        return hasher.compute_digest(), delta if len(delta) <= length else b""

    def _get_mapping(self, descriptor: int) -> _Mapping:
        if (key := _identify_file(descriptor)) not in self._mappings:
            self._mappings[key] = _Mapping(descriptor)
        return self._mappings[key]


def _identify_file(descriptor: int) -> tuple[int, int]:
    status = os.fstat(descriptor)
    return status.st_dev, status.st_ino


def run_processes(descriptors: list[int]) -> None:
    """Serve each socket in a child process, until the other end of every socket has closed."""
    process_count = len(descriptors)
    while descriptors:
        with socket.socket(fileno=descriptors.pop()) as connection:
            if os.fork() == 0:
                for descriptor in descriptors:
                    os.close(descriptor)
                try:
                    _Server().serve_requests(connection)
                finally:
                    os._exit(0)  # After an error, the caller's own thread does the work.
    for _ in range(process_count):
        os.wait()


if __name__ == "__main__":
    run_processes([int(argument) for argument in sys.argv[1:]])
