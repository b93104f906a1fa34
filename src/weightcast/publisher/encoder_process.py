"""The program of the codec processes: they diff, rebuild and hash chunks in shared mappings.

Its arguments are socket descriptors. It forks the processes after its imports, so that they share
the memory of those.
"""

import contextlib
import mmap
import os
import select
import socket
import struct
import sys
from enum import IntEnum

from weightcast.codec.delta_decoder import rebuild_content
from weightcast.codec.delta_encoder import encode_sparse_delta
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import DIGEST_SIZE, LEAF_SIZE, ChunkHasher, hash_chunk
from weightcast.format.heap import trim_heap


class Operation(IntEnum):
    ENCODE = 1  # The reply's payload is the chunk's sparse delta, or empty.
    REBUILD = 2  # The request's payload is the chunk's delta.
    HASH = 3
    UNMAP = 4


# A process finds its next request waiting on another socket, instead of idling for a round trip.
SOCKETS_PER_PROCESS = 2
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

    def serve_requests(self, descriptors: list[int]) -> None:
        """Return when the other end of a socket closes."""
        connections = {descriptor: socket.socket(fileno=descriptor) for descriptor in descriptors}
        poller = select.poll()
        for connection in connections.values():
            connection.sendall(READY.pack(os.getpid()))
            poller.register(connection, select.POLLIN)
        while True:
            if not (events := poller.poll(_IDLE_MILLISECONDS)):
                trim_heap()
                events = poller.poll()
            if not all(self._serve_request(connections[descriptor]) for descriptor, _ in events):
                return

    def _serve_request(self, connection: socket.socket) -> bool:
        """Return whether `connection` is still open."""
        request, descriptors, _, _ = socket.recv_fds(connection, REQUEST.size, 2)
        if not request:
            return False
        operation, offset, length, payload_length = REQUEST.unpack(request)
        payload = connection.recv(payload_length, socket.MSG_WAITALL) if payload_length else b""
        if len(payload) < payload_length:
            return False
        try:
            digest, result = self._run(operation, descriptors, offset, length, payload)
            reply = REPLY.pack(True, digest, len(result)) + result
        except ChecksumMismatchError:
            reply = REPLY.pack(False, b"", 0)
        for descriptor in descriptors:
            os.close(descriptor)
        connection.sendall(reply)
        return True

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
    """Serve each SOCKETS_PER_PROCESS sockets in a child process, and wait for all to exit."""
    process_count = len(descriptors) // SOCKETS_PER_PROCESS
    while descriptors:
        own_descriptors = [descriptors.pop() for _ in range(SOCKETS_PER_PROCESS)]
        is_child = os.fork() == 0
        for descriptor in descriptors if is_child else own_descriptors:
            os.close(descriptor)
        if is_child:
            with contextlib.suppress(ConnectionError):  # The caller has exited.
                _Server().serve_requests(own_descriptors)  # Another error prints its traceback.
            os._exit(0)
    for _ in range(process_count):
        os.wait()


if __name__ == "__main__":
    run_processes([int(argument) for argument in sys.argv[1:]])
