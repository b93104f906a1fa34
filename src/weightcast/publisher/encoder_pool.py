"""Processes that run `encode_window` outside the learner's interpreter.

A window takes hundreds of short calls that each release the GIL. Threads therefore stop scaling at
four, and every call waits for a learner that is running Python code. See journal/publisher.md.
The processes are only an optimization: without them, the calling thread does the same work.
"""

import array
import contextlib
import logging
import mmap
import os
import select
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec

from weightcast.format.manifest import MAX_CHUNK_SIZE
from weightcast.publisher import encoder_process
from weightcast.publisher.encoder_process import MAX_MESSAGE_SIZE, Reply
from weightcast.publisher.window_encoder import ChunkResult, WindowJob, encode_window
from weightcast.system.heap import allocate_buffer
from weightcast.system.mapped_file import NO_DESCRIPTOR, MappedFile
from weightcast.system.parallel import MAX_CODING_THREAD_COUNT, run_in_parallel

logger = logging.getLogger(__name__)

MAX_PROCESS_COUNT = 32
REPLY_TIMEOUT_SECONDS = 10
_CHILD_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",  # The program forks.
    # Otherwise glibc returns each chunk's arrays to the kernel, and the next chunk faults them in.
    "MALLOC_MMAP_THRESHOLD_": str(2 * MAX_CHUNK_SIZE),
    "MALLOC_TRIM_THRESHOLD_": str(4 * MAX_CHUNK_SIZE),
}

ItemT = TypeVar("ItemT")
Stager = Callable[[memoryview], object]  # Fills the staging buffer with what the job declares.


class _Process:
    """The connection to one process and its staging file, for one thread at a time."""

    def __init__(self) -> None:
        self.pid: int | None = None  # Known after the first job.
        self._socket, self.child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        for end in (self._socket, self.child_socket):
            end.setblocking(True)
        # A kernel timeout, unlike `settimeout`, adds no system call to each job.
        timeout = struct.pack("ll", REPLY_TIMEOUT_SECONDS, 0)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)
        self.staging_file = os.fdopen(os.memfd_create("weightcast-staging"), "rb")
        os.ftruncate(self.staging_file.fileno(), MAX_CHUNK_SIZE)
        self._staging = memoryview(mmap.mmap(self.staging_file.fileno(), 0))

    @property
    def is_closed(self) -> bool:
        return self._socket.fileno() < 0

    def run_job(
        self, job: WindowJob, stage: Stager, files: list[MappedFile]
    ) -> list[ChunkResult] | None:
        """Return None if the process fails. Afterward it no longer accesses the files."""
        stage(self._staging[: job.length])
        descriptors = array.array("i", [file.descriptor for file in files])
        try:
            if self.pid is None:
                self.pid = msgspec.msgpack.decode(self._socket.recv(MAX_MESSAGE_SIZE), type=int)
            rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, descriptors)
            self._socket.sendmsg([msgspec.msgpack.encode(job)], [rights], socket.MSG_NOSIGNAL)
            reply = msgspec.msgpack.decode(self._socket.recv(MAX_MESSAGE_SIZE), type=Reply)
        except BaseException as error:
            self.close()  # A reply that arrives later would be taken for another job's.
            if not isinstance(error, OSError | msgspec.DecodeError):
                raise
            logger.warning("encoder process failed: pid=%s error=%r", self.pid, error)
            return None
        results, payloads = [], self._staging
        for row, encoding, length, is_rejected in reply:
            results.append(ChunkResult(row, encoding, bytes(payloads[:length]), is_rejected))
            payloads = payloads[length:]
        return results

    def close(self) -> None:
        if self.pid is not None and not self.is_closed:
            # The socket hangs up when the process exits. Until then, `pid` is not reused.
            poller = select.poll()
            poller.register(self._socket, select.POLLHUP)
            if not poller.poll(0):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(self.pid, signal.SIGKILL)
                poller.poll(1000 * REPLY_TIMEOUT_SECONDS)
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)  # A fork of the learner may have a duplicate.
        self._socket.close()
        self.staging_file.close()
        self._staging = memoryview(b"")


class EncoderPool:
    """`run_job` is thread-safe. No other method may be called while a job is running."""

    def __init__(self) -> None:
        self._idle_processes: list[_Process] = []
        self._parent_processes: list[subprocess.Popen[bytes]] = []
        self._threads = ThreadPoolExecutor(MAX_PROCESS_COUNT, "weightcast-encoder")

    def start_processes(self, process_count: int, staging_size: int = 0) -> None:
        """Start those that are missing or have failed, without waiting for them."""
        self._parent_processes = [item for item in self._parent_processes if item.poll() is None]
        missing_count = min(process_count, MAX_PROCESS_COUNT) - len(self._idle_processes)
        if missing_count > 0 and not getattr(sys, "frozen", False):
            try:
                self._spawn_processes(missing_count, staging_size)
            except (OSError, TypeError) as error:  # An embedded interpreter has no sys.executable.
                logger.warning("cannot start the encoder processes: error=%r", error)

    def run_in_parallel(self, function: Callable[[ItemT], object], items: Iterable[ItemT]) -> None:
        """Call `function`, which may call `run_job`, on as many threads as there are processes."""
        if self._idle_processes:
            run_in_parallel(function, items, len(self._idle_processes), self._threads)
        else:
            run_in_parallel(function, items, MAX_CODING_THREAD_COUNT)

    def run_job(self, job: WindowJob, stage: Stager, files: list[MappedFile]) -> list[ChunkResult]:
        """`files` hold the inputs of `encode_window` that are not staged."""
        if all(file.descriptor != NO_DESCRIPTOR for file in files) and (
            process := self._take_process()
        ):
            try:
                if (results := process.run_job(job, stage, files)) is not None:
                    return results
            finally:
                if not process.is_closed:
                    self._idle_processes.append(process)
        # If a process died while it updated the base, that fails its check and the chunks are raw.
        stage(staging := allocate_buffer(job.length))
        views = [file.view[job.offset : job.offset + job.length] for file in files]
        return encode_window(job, staging, views, is_blockwise=False)

    def close(self) -> None:
        self._threads.shutdown(wait=False)
        while process := self._take_process():
            process.close()
        for parent_process in self._parent_processes:
            try:
                parent_process.wait(REPLY_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                os.killpg(parent_process.pid, signal.SIGKILL)
                parent_process.wait(REPLY_TIMEOUT_SECONDS)

    def _take_process(self) -> _Process | None:
        try:
            return self._idle_processes.pop()
        except IndexError:
            return None

    def _spawn_processes(self, process_count: int, staging_size: int) -> None:
        environment = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
        import_paths = [path for path in sys.path if isinstance(path, str)]  # As `import` does.
        environment |= {"PYTHONPATH": os.pathsep.join(import_paths), **_CHILD_ENVIRONMENT}
        with contextlib.ExitStack() as child_ends, contextlib.ExitStack() as cleanup:
            processes = []
            descriptors: list[int] = []
            for _ in range(process_count):
                processes.append(process := _Process())
                cleanup.callback(process.close)
                child_ends.enter_context(process.child_socket)
                descriptors += (process.child_socket.fileno(), process.staging_file.fileno())
            arguments = map(str, [staging_size, *descriptors])
            parent_process = subprocess.Popen(
                [sys.executable, "-P", "-m", encoder_process.__name__, *arguments],
                pass_fds=descriptors,  # A process exits when the other end of its socket closes.
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                env=environment,
                process_group=0,  # Ctrl-C is for the caller to handle.
            )
            cleanup.pop_all()
        self._parent_processes.append(parent_process)
        self._idle_processes += processes
