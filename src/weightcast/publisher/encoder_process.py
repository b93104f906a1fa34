"""The program of the encoder processes. They map each window for one job, and keep no state.

Its arguments are the expected window size, then the descriptors of a socket and a staging file for
each process. It forks the processes after its imports, so that they share the memory of those.
"""

import contextlib
import mmap
import os
import select
import socket
import sys

import msgspec

from weightcast.format.chunk_table import ChunkRow
from weightcast.format.encoding import Encoding
from weightcast.publisher.window_encoder import WindowJob, encode_window
from weightcast.system.heap import trim_heap
from weightcast.system.huge_pages import allocate_huge_pages

MAX_MESSAGE_SIZE = 1 << 15
_IDLE_MILLISECONDS = 5000

# A process first sends its ID. Then it answers each WindowJob, which carries the descriptors of the
# files, with a ChunkResult per chunk. Each has its payload's length; the payloads are staged.
Reply = list[tuple[ChunkRow, Encoding, int, bool]]


def _run_job(job: WindowJob, staging: memoryview, descriptors: list[int]) -> Reply:
    flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
    views = [
        memoryview(mmap.mmap(descriptor, job.length, flags, offset=job.offset))
        for descriptor in descriptors
    ]
    results = encode_window(job, staging[: job.length], views, is_blockwise=True)
    for result in results:
        staging[: len(result.payload)] = result.payload
        staging = staging[len(result.payload) :]
    return [(item.row, item.encoding, len(item.payload), item.is_rejected) for item in results]


def _serve_jobs(staging_size: int, socket_descriptor: int, staging_descriptor: int) -> None:
    """Return when the other end of the socket closes."""
    connection = socket.socket(fileno=socket_descriptor)
    allocate_huge_pages(staging_descriptor, 0, staging_size)  # A longer window adds small pages.
    staging = memoryview(mmap.mmap(staging_descriptor, 0))
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    connection.send(msgspec.msgpack.encode(os.getpid()))
    while True:
        if not poller.poll(_IDLE_MILLISECONDS):
            trim_heap()
        request, descriptors, _, _ = socket.recv_fds(connection, MAX_MESSAGE_SIZE, 2)
        if not request:
            return
        reply = _run_job(msgspec.msgpack.decode(request, type=WindowJob), staging, descriptors)
        for descriptor in descriptors:
            os.close(descriptor)
        connection.send(msgspec.msgpack.encode(reply))


def run_processes(staging_size: int, descriptors: list[int]) -> None:
    """Serve each pair of descriptors in a child process, and wait for all to exit."""
    process_count = len(descriptors) // 2
    while descriptors:
        own_descriptors, descriptors = descriptors[:2], descriptors[2:]
        is_child = os.fork() == 0
        for descriptor in descriptors if is_child else own_descriptors:
            os.close(descriptor)
        if is_child:
            with contextlib.suppress(ConnectionError):  # The caller has exited.
                _serve_jobs(staging_size, *own_descriptors)  # Another error prints its traceback.
            os._exit(0)
    for _ in range(process_count):
        os.wait()


if __name__ == "__main__":
    run_processes(int(sys.argv[1]), [int(argument) for argument in sys.argv[2:]])
