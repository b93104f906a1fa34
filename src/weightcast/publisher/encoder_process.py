"""The program of an encoder process: it hashes and diffs chunks in read-only shared mappings."""

import contextlib
import mmap
import os
import socket
import struct
import sys

from weightcast.format.delta import encode_sparse_delta
from weightcast.format.digest import DIGEST_SIZE, hash_chunk

# Offset and length of a chunk. It carries the descriptors of the file and of its base; without
# descriptors it asks the process to drop its mappings, and has no reply.
REQUEST = struct.Struct("<QQ")
REPLY = struct.Struct(f"<{DIGEST_SIZE}sI")  # Digest, and length of the delta that follows or 0.
READY_MESSAGE = b"\x01"


def serve_requests(connection: socket.socket) -> None:
    mappings: dict[tuple[int, int], memoryview] = {}

    def get_mapping(descriptor: int) -> memoryview:
        status = os.fstat(descriptor)
        key = (status.st_dev, status.st_ino)  # Not reused while the mapping keeps the file alive.
        if key not in mappings:
            mappings[key] = memoryview(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ))
        os.close(descriptor)
        return mappings[key]

    def encode_range(descriptors: list[int], offset: int, length: int) -> bytes:
        content, base_content = (get_mapping(item)[offset:][:length] for item in descriptors)
        payload = encode_sparse_delta(content, base_content) or b""
        if len(payload) > length:
            payload = b""
        return REPLY.pack(hash_chunk(content), len(payload)) + payload

    connection.sendall(READY_MESSAGE)
    while True:
        request, descriptors, _, _ = socket.recv_fds(connection, REQUEST.size, 2)
        if not request:
            return
        if descriptors:
            connection.sendall(encode_range(descriptors, *REQUEST.unpack(request)))
        else:
            mappings.clear()


if __name__ == "__main__":
    with contextlib.suppress(OSError):  # The publisher encodes the chunk itself instead.
        serve_requests(socket.socket(fileno=sys.stdin.fileno()))
