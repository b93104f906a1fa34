"""Processes that hash and diff large chunks outside the learner's interpreter.

A sparse chunk takes about 45 short calls that each release the GIL. Threads therefore stop scaling
at four, and every call waits for a learner that is running Python code. See journal/publisher.md.
The processes are only an optimization: without them, the calling thread does the same work.
"""

import contextlib
import logging
import os
import socket
import struct
import subprocess
import sys
import threading
import weakref

from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.mapped_file import MappedFile
from weightcast.format.version_data import VersionData
from weightcast.publisher import encoder_process
from weightcast.publisher.encoder_process import READY_MESSAGE, REPLY, REQUEST
from weightcast.transport.bulk import receive_exactly

logger = logging.getLogger(__name__)

REPLY_TIMEOUT_SECONDS = 5
_SOCKET_BUFFER_SIZE = 1 << 20


class _Encoder:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        self._is_ready = False
        self._socket, child_socket = socket.socketpair()
        self._socket.setblocking(True)
        with child_socket:
            # A kernel timeout, unlike `settimeout`, adds no system call to each receive.
            timeout = struct.pack("ll", REPLY_TIMEOUT_SECONDS, 0)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)
            child_socket.setblocking(True)
            child_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BUFFER_SIZE)
            environment = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
            environment |= {"PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"}
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-m", encoder_process.__name__],
                stdin=child_socket.fileno(),  # It exits when the publisher's end closes.
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=environment,
                process_group=0,  # Ctrl-C is for the learner to handle.
            )

    def check_ready(self) -> bool:
        if not self._is_ready and self._socket.fileno() >= 0:
            with contextlib.suppress(OSError):
                self._is_ready = self._socket.recv(1, socket.MSG_DONTWAIT) == READY_MESSAGE
        return self._is_ready

    def encode_chunk(self, data: VersionData, index: int, base: VersionData) -> EncodedChunk:
        file_index, offset, length = data.layout.locate_chunk(index)
        descriptors = [version.files[file_index].descriptor for version in (data, base)]
        socket.send_fds(self._socket, [REQUEST.pack(offset, length)], descriptors)
        reply = memoryview(bytearray(REPLY.size))
        receive_exactly(self._socket, reply)
        digest, payload_length = REPLY.unpack(reply)
        payload = memoryview(bytearray(payload_length))
        receive_exactly(self._socket, payload)
        data.set_chunk_digest(index, digest)
        if payload_length:
            return EncodedChunk(Encoding.DELTA, payload)
        return EncodedChunk(Encoding.RAW, data.get_chunk(index))

    def drop_mappings(self) -> None:
        if self.check_ready():
            try:
                self._socket.sendall(REQUEST.pack(0, 0), socket.MSG_DONTWAIT)
            except OSError:
                self.close()

    def close(self) -> None:
        self._is_ready = False
        self._socket.close()
        self.process.kill()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(REPLY_TIMEOUT_SECONDS)


class EncoderPool:
    def __init__(self) -> None:
        self._encoders: list[_Encoder] = []
        self._mapped_files: set[weakref.ref[MappedFile]] = set()

    def start_processes(self, process_count: int) -> None:
        """Return at once; each process is used as soon as it is ready."""
        try:
            while len(self._encoders) < process_count and not getattr(sys, "frozen", False):
                self._encoders.append(_Encoder())
        except (OSError, TypeError) as error:  # An embedded interpreter has no sys.executable.
            logger.info("cannot start an encoder process: error=%r", error)

    def count_ready_processes(self) -> int:
        return sum(encoder.check_ready() for encoder in self._encoders)

    def retain_files(self, files: list[MappedFile]) -> None:
        """Call between publishes, so that no process keeps the memory of any other file alive."""
        mapped_files = set(map(weakref.ref, files))
        if mapped_files != self._mapped_files:
            self._mapped_files = mapped_files
            for encoder in self._encoders:
                encoder.drop_mappings()

    def encode_chunk(self, data: VersionData, index: int, base: VersionData) -> EncodedChunk | None:
        """Set the chunk's digest and return its sparse delta or its raw content. Thread-safe.

        Returns None if no process is available. Both versions must have the same files.
        """
        encoders = self._encoders
        for attempt in range(len(encoders)):
            # A process that gets the same chunks every time already has their pages mapped.
            encoder = encoders[(index + attempt) % len(encoders)]
            if not encoder.lock.acquire(blocking=False):
                continue
            try:
                if encoder.check_ready():
                    return encoder.encode_chunk(data, index, base)
            except BaseException as error:
                encoder.close()  # A reply that arrives later would be taken for another chunk's.
                if not isinstance(error, OSError):
                    raise
                logger.warning("encoder failed: pid=%d error=%r", encoder.process.pid, error)
            finally:
                encoder.lock.release()
        return None

    def close(self) -> None:
        for encoder in self._encoders:
            encoder.close()
