"""The Unix socket between an agent and its workers. Safety never depends on its messages.

The agent sends its `agent_id` on connection and after each change to the shared files, which the
worker then reads itself. After a `WorkerState` or `version_requests`, a NUL and an `EngineNotice`
follow.
A worker sends `WorkerReport`s. Each message replaces the previous one.
A worker repeats an unchanged report every second, so that the agent notices when it hangs.
"""

import asyncio
import contextlib
import logging
import os
import select
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec.structs import replace

from weightcast.config import KIB
from weightcast.errors import ErrorCode
from weightcast.log.lease_table import exceeds_lag
from weightcast.versions.layout import SOCKET_FILE
from weightcast.versions.state import OwnEngineState, WorkerState, WorkerTarget

logger = logging.getLogger(__name__)

MAX_MESSAGE_BYTES = 16 * KIB
REPORT_INTERVAL_SECONDS = 0.25
_RECONNECT_INTERVAL_SECONDS = 0.05
_KEEPALIVE_SECONDS = 1.0
MAX_MISSED_KEEPALIVE_COUNT = 5
MAX_VERSION_REQUEST_COUNT = 8  # Of one process at a time. Their replies fit in one message.


class EngineLoad(msgspec.Struct, frozen=True, array_like=True):
    """Of a worker that runs its engine's steps itself, in seconds per second."""

    cpu_share: float  # Of all its threads.
    wait_share: float  # Its event loop was runnable, and had no core.


class WorkerReport(msgspec.Struct, frozen=True, array_like=True):
    pin_counts: dict[int, int] = {}  # By version.
    # The version that a slow engine serves, which the host should keep resident and leased; or 0.
    lease_version: int = 0
    state: WorkerState | None = None  # None for a process that gateways cannot route to.
    listen_address: str = ""  # Of such a process, if it can lead a replica.
    target_version: int = 0  # As in `HostState`.
    # The leader of the replica that the process has links in, which may be itself; or empty.
    linked_leader_address: str = ""
    # Of a process with a `listen_address`: after this long without a report, it hangs. 0 is never.
    silence_timeout_seconds: float = 0.0
    waiting_version: int = 0  # The oldest current version whose pin waits for other hosts; or 0.
    # Without a `state`: the versions that it has copied, and serves even after their eviction.
    copied_versions: tuple[int, ...] = ()
    floor_version: int = 0  # Of a member: its leader admits none above the record's floor.
    own_engine: OwnEngineState | None = None
    # Of `pin_old_version`: the versions and tags that it waits for, by a random ID, and its pins.
    version_requests: dict[int, int | str] = {}
    retained_versions: tuple[int, ...] = ()
    engine_load: EngineLoad | None = None  # None: any load on the host may be its inference.

    @property
    def needs_link_keepalive(self) -> bool:
        """A user's process has no loop that repeats its report, unless it is part of a replica."""
        return bool(self.own_engine or self.version_requests) and not self.listen_address

    def get_needed_versions(self, head_version: int) -> set[int]:
        """Return the versions on which the process admits now, or will once it has loaded."""
        versions = set()
        if (state := self.state) is not None:
            # Until a worker has opened the next version, it is not known that its engine can.
            versions |= {state.loaded_version, state.loading_version}
            if exceeds_lag(state.kept_version, head_version + 1):
                versions.discard(state.kept_version)  # The next publish would wait for its lease.
        return (versions | {self.lease_version, self.waiting_version}) - {0}


class VersionReply(msgspec.Struct, frozen=True, array_like=True):
    version: int = 0  # 0 until the log has confirmed the number, or resolved the tag.
    cause: str = ""  # Why it cannot be pinned now.
    is_final: bool = False  # Waiting would not help.


class EngineNotice(msgspec.Struct, frozen=True, array_like=True):
    head_version: int = 0  # It starts the worker's reload deadline before the host has the version.
    target: WorkerTarget = WorkerTarget()
    replies: dict[int, VersionReply] = {}  # By request ID.


@dataclass
class EngineNotices:
    head_version: int = 0
    targets: Mapping[str, WorkerTarget] = field(default_factory=dict)  # By worker address.
    replies: Mapping[int, VersionReply] = field(default_factory=dict)


@contextlib.contextmanager
def open_socket_path(directory: Path, name: str = SOCKET_FILE) -> Iterator[str]:
    """Yield a path of the socket that fits in `sun_path`, however long `directory` is."""
    descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}/{name}"
    finally:
        os.close(descriptor)


def _create_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)


class LinkServer:
    """The agent's end, on its event loop. The caller holds the directory's lock."""

    def __init__(
        self,
        directory: Path,
        agent_id: str,
        engine_notices: EngineNotices,
        on_report: Callable[[], None],
    ) -> None:
        self.reports: dict[socket.socket, WorkerReport] = {}
        # Counted per timer call, so that a pause of the agent does not count against its workers.
        self._missed_keepalive_counts: Counter[socket.socket] = Counter()
        self._notice = agent_id.encode()
        self._engine_notices = engine_notices
        self._sent_notices: dict[socket.socket, bytes] = {}
        self._on_report = on_report
        self._loop = asyncio.get_running_loop()
        self._socket_path = directory / SOCKET_FILE
        self._listener = self._open_listener()
        self._timer = self._loop.call_later(_KEEPALIVE_SECONDS, self._mark_silent_workers)

    def replace_socket_file(self) -> None:
        """Connected workers stay connected."""
        previous_listener, self._listener = self._listener, self._open_listener()
        self._loop.remove_reader(previous_listener)
        previous_listener.close()

    def get_process_ids(self) -> list[int]:
        """Return the workers' process IDs; 0 stands for one in another PID namespace."""
        return [
            connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)  # The first field.
            for connection in self.reports
        ]

    def notify_workers(self) -> None:
        for connection in self.reports:
            self._send_notice(connection)

    def notify_requesters(self) -> None:
        for connection, report in self.reports.items():
            if report.version_requests:
                self._send_notice(connection)

    def close(self) -> None:
        self._timer.cancel()
        for connection in (self._listener, *self.reports):
            self._loop.remove_reader(connection)
            connection.close()
        self.reports.clear()
        self._socket_path.unlink(missing_ok=True)

    def _open_listener(self) -> socket.socket:
        self._socket_path.unlink(missing_ok=True)
        listener = _create_socket()
        with open_socket_path(self._socket_path.parent) as path:
            listener.bind(path)
        listener.listen(socket.SOMAXCONN)
        self._loop.add_reader(listener, self._accept_worker)
        return listener

    def _accept_worker(self) -> None:
        with contextlib.suppress(OSError):
            connection, _ = self._listener.accept()
            connection.setblocking(False)
            self.reports[connection] = WorkerReport()
            self._loop.add_reader(connection, self._receive_report, connection)
            self._on_report()  # Before the notice, which permits the first pin.
            self._send_notice(connection)

    def _encode_notice(self, connection: socket.socket) -> bytes:
        report, notices = self.reports[connection], self._engine_notices
        if report.state is not None:
            target = notices.targets.get(report.state.address, WorkerTarget())
            notice = EngineNotice(notices.head_version, target)
        elif requests := report.version_requests:
            request_ids = requests.keys() & notices.replies.keys()
            notice = EngineNotice(replies={key: notices.replies[key] for key in request_ids})
        else:
            return self._notice
        return self._notice + b"\0" + msgspec.msgpack.encode(notice)

    def _send_notice(self, connection: socket.socket) -> None:
        # A full buffer already holds a notice, and a closed socket is about to be removed.
        with contextlib.suppress(OSError):
            connection.send(notice := self._encode_notice(connection), socket.MSG_NOSIGNAL)
            self._sent_notices[connection] = notice

    def _mark_silent_workers(self) -> None:
        self._timer = self._loop.call_later(_KEEPALIVE_SECONDS, self._mark_silent_workers)
        self._missed_keepalive_counts.update(self.reports.keys())
        for connection, report in self.reports.items():
            missed_count = self._missed_keepalive_counts[connection]
            is_silent = missed_count > MAX_MISSED_KEEPALIVE_COUNT
            timeout_seconds = report.silence_timeout_seconds
            if is_silent and 0 < timeout_seconds < (missed_count - 1) * _KEEPALIVE_SECONDS:
                self.reports[connection] = replace(
                    report, listen_address="", linked_leader_address="", silence_timeout_seconds=0.0
                )
                self._on_report()
            seconds = MAX_MISSED_KEEPALIVE_COUNT * _KEEPALIVE_SECONDS
            if missed_count == MAX_MISSED_KEEPALIVE_COUNT + 1 and report.state is None:
                self.reports[connection] = replace(
                    self.reports[connection],
                    own_engine=report.own_engine and report.own_engine.mark_silent(seconds),
                    version_requests={},
                )
                if self.reports[connection] != report:
                    self._on_report()
            if is_silent and report.state and report.state.refusal_code != ErrorCode.WORKER_LOST:
                cause = f"the worker has not reported for {seconds:g} s: it is paused or hangs"
                state = replace(
                    report.state, refusal_code=ErrorCode.WORKER_LOST, engine_error=cause
                )
                self.reports[connection] = replace(report, state=state, linked_leader_address="")
                self._on_report()

    def _receive_report(self, connection: socket.socket) -> None:
        del self._missed_keepalive_counts[connection]
        previous = self.reports[connection]
        try:
            message = connection.recv(MAX_MESSAGE_BYTES)
            self.reports[connection] = msgspec.msgpack.decode(message, type=WorkerReport)
        except BlockingIOError:
            return
        except (OSError, msgspec.DecodeError):  # The end of the stream decodes as truncated.
            self._loop.remove_reader(connection)
            connection.close()
            del self.reports[connection]
            self._sent_notices.pop(connection, None)
        else:
            if self._encode_notice(connection) != self._sent_notices.get(connection):
                self._send_notice(connection)
        if self.reports.get(connection) != previous:
            self._on_report()


class LinkClient:
    """The worker's end: a thread that reconnects forever and calls `on_notice(agent_id)`."""

    def __init__(
        self,
        directory: Path,
        on_notice: Callable[[str], None],
        create_report: Callable[[], WorkerReport],
    ) -> None:
        self.last_error = "not connected yet"  # Empty while connected.
        self.engine_notice = EngineNotice()
        self._directory = directory
        self._on_notice = on_notice
        self._create_report = create_report
        self._connection: socket.socket | None = None
        self._sent_report: WorkerReport | None = None
        self._keepalive_seconds = 0.0  # When the next is due.
        self._lock = threading.RLock()
        self._has_started = False
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, name="weightcast-link", daemon=True)

    def start(self) -> None:
        """Does nothing after the first call, or after `close`."""
        if not (self._has_started or self._stop.is_set()):
            self._has_started = True  # Before the thread's first callback.
            self._thread.start()

    def send_report(self) -> None:
        """Send the report if it has changed or a keepalive is due. Never blocks."""
        with self._lock:
            if (now_seconds := time.monotonic()) >= self._keepalive_seconds:
                self._keepalive_seconds, self._sent_report = now_seconds + _KEEPALIVE_SECONDS, None
            self._send_changed_report()

    def report_pin(self, version: int) -> None:
        """Send a report now if the last one shows `version` as unused, and so as free to evict."""
        if (report := self._sent_report) is not None and not report.pin_counts.get(version):
            self._send_changed_report()

    def _send_changed_report(self) -> None:
        """A failed send is retried later. It sends no keepalive."""
        with self._lock, contextlib.suppress(OSError):
            if self._connection and (report := self._create_report()) != self._sent_report:
                self._connection.send(msgspec.msgpack.encode(report), socket.MSG_NOSIGNAL)
                self._sent_report = report

    def close(self) -> None:
        self._stop.set()
        with self._lock, contextlib.suppress(OSError):
            if self._connection:
                self._connection.shutdown(socket.SHUT_RDWR)
        if self._thread.is_alive() and self._thread is not threading.current_thread():
            self._thread.join(timeout=5.0)

    def close_after_fork(self) -> None:
        """The child's copy of the socket would keep the parent's report after the parent's exit."""
        if self._connection:
            self._connection.close()

    def _run(self) -> None:
        while not self._stop.is_set():
            try:
                self._run_connection()
            except OSError as error:
                self.last_error = error.strerror or str(error)
            self._stop.wait(_RECONNECT_INTERVAL_SECONDS)

    def _run_connection(self) -> None:
        with _create_socket() as connection:
            with open_socket_path(self._directory) as path:
                connection.connect(path)
            self._connection, self._sent_report, self.last_error = connection, None, ""
            try:
                self._receive_notices(connection)
            finally:
                with self._lock:
                    self._connection = None

    def _receive_notices(self, connection: socket.socket) -> None:
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        report_seconds = 0.0
        while not self._stop.is_set():
            if poller.poll(REPORT_INTERVAL_SECONDS * 1000):
                if not (notice := connection.recv(MAX_MESSAGE_BYTES)):
                    raise ConnectionResetError("the agent closed the connection")
                notice, _, engine_notice = notice.partition(b"\0")
                try:
                    if engine_notice:
                        self.engine_notice = msgspec.msgpack.decode(
                            engine_notice, type=EngineNotice
                        )
                    self._on_notice(notice.decode())
                except Exception:
                    logger.exception("version callback failed directory=%s", self._directory)
            if time.monotonic() >= report_seconds:
                report_seconds = time.monotonic() + REPORT_INTERVAL_SECONDS / 2
                if (report := self._sent_report) is not None and report.needs_link_keepalive:
                    self.send_report()
                else:
                    self._send_changed_report()
