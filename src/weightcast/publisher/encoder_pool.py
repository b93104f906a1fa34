"""Processes that encode, rebuild and hash chunks outside the caller's interpreter.

A sparse chunk takes dozens of short calls that each release the GIL. Threads therefore stop scaling
at four, and every call waits for a learner that is running Python code. See journal/publisher.md.
The processes are only an optimization: without them, the calling thread does the same work.
"""

import contextlib
import logging
import os
import queue
import select
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Iterator

from xxhash import xxh3_128_digest

from weightcast.format.chunk_table import ChunkRow
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.mapped_file import NO_DESCRIPTOR, MappedFile
from weightcast.format.version_data import VersionData
from weightcast.publisher import encoder_process
from weightcast.publisher.encoder_process import (
    READY,
    REPLY,
    REQUEST,
    SOCKETS_PER_PROCESS,
    Operation,
)
from weightcast.transport.bulk import receive_exactly

logger = logging.getLogger(__name__)

REPLY_TIMEOUT_SECONDS = 5
BACKGROUND_NICENESS = 10
_SOCKET_BUFFER_SIZE = 1 << 20
_CHILD_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",  # The program forks.
    # Otherwise glibc returns each chunk's arrays to the kernel, and the next chunk faults them in.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(8 << 20),
}

_Reply = tuple[bytes, memoryview]  # Digest and payload.


class _Channel:
    """A connection to one process, for one thread at a time."""

    def __init__(self) -> None:
        self.pid: int | None = None  # Set while the process is usable.
        self._socket, self.child_socket = socket.socketpair()
        for end in (self._socket, self.child_socket):
            end.setblocking(True)
            end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BUFFER_SIZE)
        # A kernel timeout, unlike `settimeout`, adds no system call to each transfer.
        timeout = struct.pack("ll", REPLY_TIMEOUT_SECONDS, 0)
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            self._socket.setsockopt(socket.SOL_SOCKET, option, timeout)

    @property
    def is_closed(self) -> bool:
        return self._socket.fileno() < 0

    def check_ready(self) -> bool:
        if self.pid is None:
            with contextlib.suppress(OSError, struct.error):
                (self.pid,) = READY.unpack(self._socket.recv(READY.size, socket.MSG_DONTWAIT))
        return self.pid is not None

    def call(
        self,
        operation: Operation,
        files: list[MappedFile],
        byte_range: tuple[int, int] = (0, 0),
        payload: bytes | memoryview = b"",
    ) -> _Reply | None:
        """Return None on any failure. Afterwards the process no longer accesses the range."""
        if not self.check_ready():
            return None
        try:
            request = REQUEST.pack(operation, *byte_range, len(payload))
            descriptors = [file.descriptor for file in files]
            sent_length = socket.send_fds(self._socket, [request, payload], descriptors)
            if sent_length < len(request) + len(payload):
                self._socket.sendall(payload[sent_length - len(request) :])
            is_success, digest, payload_length = REPLY.unpack(self._receive_bytes(REPLY.size))
            return (digest, self._receive_bytes(payload_length)) if is_success else None
        except BaseException as error:
            pid = self.pid
            self.close()  # A reply that arrives later would be taken for another chunk's.
            if not isinstance(error, OSError):
                raise
            logger.warning("codec process failed: pid=%d error=%r", pid, error)
            return None

    def close(self) -> None:
        pid, self.pid = self.pid, None
        if pid is not None:
            # The socket hangs up when the process exits. Until then, `pid` is not reused.
            poller = select.poll()
            poller.register(self._socket, select.POLLHUP)
            if not poller.poll(0):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
                poller.poll(1000 * REPLY_TIMEOUT_SECONDS)
        self._socket.close()

    def _receive_bytes(self, length: int) -> memoryview:
        buffer = memoryview(bytearray(length))
        receive_exactly(self._socket, buffer)
        return buffer


class _Process:
    """Lends each of the process's channels to one caller at a time."""

    def __init__(self) -> None:
        self.channels = [_Channel() for _ in range(SOCKETS_PER_PROCESS)]
        self._free_channels: queue.SimpleQueue[_Channel] = queue.SimpleQueue()
        for channel in self.channels:
            self._free_channels.put(channel)

    @contextlib.contextmanager
    def borrow_channel(self) -> Iterator[_Channel]:
        channel = self._free_channels.get()  # Every use of a channel has a timeout.
        try:
            yield channel
        finally:
            self._free_channels.put(channel)


class EncoderPool:
    """Thread-safe. `target` and `base` must have the same files in every call.

    Chunk `index` prefers process `index % process_count`, which already has its pages mapped.
    """

    def __init__(self, *, is_background: bool = False) -> None:
        """With `is_background`, the processes do not preempt the thread that wakes them."""
        self._is_background = is_background
        self._processes: list[_Process] = []
        self._parent_processes: list[subprocess.Popen[bytes]] = []

    def start_processes(self, process_count: int) -> None:
        """Return at once; each process is used when it is ready. Later calls replace failures."""
        if self._processes:
            self.replace_failed_processes()
        elif not getattr(sys, "frozen", False):
            self._processes = self._spawn_processes(process_count)

    def replace_failed_processes(self) -> None:
        """Return at once, like `start_processes`."""
        self._parent_processes = [item for item in self._parent_processes if item.poll() is None]
        for index, process in enumerate(self._processes):
            if any(channel.is_closed for channel in process.channels):
                self._processes[index] = next(iter(self._spawn_processes(1)), process)

    def _spawn_processes(self, process_count: int) -> list[_Process]:
        environment = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
        import_paths = [path for path in sys.path if isinstance(path, str)]  # As `import` does.
        environment |= {"PYTHONPATH": os.pathsep.join(import_paths), **_CHILD_ENVIRONMENT}
        processes = []
        child_sockets = []
        try:
            processes = [_Process() for _ in range(process_count)]
            child_sockets = [c.child_socket for item in processes for c in item.channels]
            descriptors = [child_socket.fileno() for child_socket in child_sockets]
            parent_process = subprocess.Popen(
                [sys.executable, "-P", "-m", encoder_process.__name__, *map(str, descriptors)],
                pass_fds=descriptors,  # A process exits when the other end of its socket closes.
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                env=environment,
                process_group=0,  # Ctrl-C is for the caller to handle.
            )
            self._parent_processes.append(parent_process)
            if self._is_background:
                with contextlib.suppress(OSError):  # A sandbox may forbid it.
                    os.sched_setscheduler(parent_process.pid, os.SCHED_BATCH, os.sched_param(0))
                    os.setpriority(os.PRIO_PROCESS, parent_process.pid, BACKGROUND_NICENESS)
        except (OSError, TypeError) as error:  # An embedded interpreter has no sys.executable.
            logger.warning("cannot start the codec processes: error=%r", error)
        for child_socket in child_sockets:
            child_socket.close()
        return processes

    def count_ready_processes(self) -> int:
        return sum(all(c.check_ready() for c in item.channels) for item in self._processes)

    def encode_chunk(
        self, target: VersionData, index: int, base: VersionData
    ) -> EncodedChunk | None:
        """Set the chunk's digest and return its sparse delta or its raw content.

        Returns None if no process is available.
        """
        for attempt in range(len(self._processes)):
            reply = self._process_chunk(index + attempt, Operation.ENCODE, [target, base], index)
            if reply is not None:
                digest, payload = reply
                target.table.set_row(
                    index, ChunkRow(digest, xxh3_128_digest(target.get_chunk(index)), digest)
                )
                if payload:
                    return EncodedChunk(Encoding.DELTA, payload)
                return EncodedChunk(Encoding.RAW, target.get_chunk(index))
        return None

    def close(self) -> None:
        has_forked = self.count_ready_processes() > 0
        for process in self._processes:
            with contextlib.ExitStack() as stack:
                for channel in [
                    stack.enter_context(process.borrow_channel()) for _ in process.channels
                ]:
                    channel.close()
        for parent_process in self._parent_processes:
            if not has_forked:
                parent_process.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                parent_process.wait(REPLY_TIMEOUT_SECONDS)

    def _process_chunk(
        self,
        process_index: int,
        operation: Operation,
        versions: list[VersionData],
        index: int,
        payload: bytes | memoryview = b"",
    ) -> _Reply | None:
        file_index, offset, length = versions[0].layout.locate_chunk(index)
        files = [version.files[file_index] for version in versions]
        if any(file.descriptor == NO_DESCRIPTOR for file in files):
            return None
        for file in files:
            file.close_callbacks.add(self._unmap_file)
        with self._processes[process_index % len(self._processes)].borrow_channel() as channel:
            return channel.call(operation, files, (offset, length), payload)

    def _unmap_file(self, file: MappedFile) -> None:
        """A mapping in another process would keep the memory of a closed file allocated."""
        for process in self._processes:
            with process.borrow_channel() as channel:
                channel.call(Operation.UNMAP, [file])
