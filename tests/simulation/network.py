"""Simulated TCP and Unix sockets.

As in TCP, a lost or blocked segment is retransmitted and delays those behind it, until the
connection times out.
"""

import errno
import itertools
import os
import socket
import struct
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto
from typing import Any, Self

from tests.simulation.kernel import Machine, Process, Thread, kernel

BUFFER_BYTES = 128 << 10  # Less than a chunk, so that a sender blocks inside one.
MIN_RETRANSMISSION_SECONDS = 0.2
MAX_RETRANSMISSION_SECONDS = 1.0
DEFAULT_USER_TIMEOUT_SECONDS = 900.0
KEEPALIVE_INTERVAL_SECONDS = 10.0
MAX_PACKET_BYTES = 1500
FIRST_DESCRIPTOR = 1 << 20  # Above every real one.
# tcpi_bytes_acked, tcpi_bytes_received, tcpi_busy_time, tcpi_rwnd_limited.
_TCP_INFO = struct.Struct("=120xQQ32xQQ")


class Control(Enum):
    SYN = auto()
    SYN_ACK = auto()
    FIN = auto()
    RST = auto()
    KEEPALIVE = auto()


@dataclass
class LinkConditions:
    latency_seconds: float = 0.0005
    bytes_per_second: float = 30e6  # Per connection.
    loss_probability: float = 0.0
    corruption_probability: float = 0.0


class Network:
    def __init__(self) -> None:
        self.machines: dict[str, Machine] = {}
        self.sockets: dict[int, Socket] = {}  # The open ones, by descriptor.
        self.listeners: dict[tuple[str, object], Socket] = {}
        self.blocked_counts: Counter[tuple[Machine, Machine]] = Counter()  # By source, destination.
        self.conditions: dict[Machine, LinkConditions] = {}
        self.download_rates: dict[Machine, float] = {}  # Bytes per second, of all connections.
        self._download_end_seconds: Counter[Machine] = Counter()
        self.client_machine: Machine | None = None  # HTTP relies on TCP's checksum.
        self.descriptors = itertools.count(FIRST_DESCRIPTOR)
        self._default_conditions = LinkConditions()

    def get_conditions(self, source: Machine, destination: Machine) -> LinkConditions:
        if self.client_machine in (source, destination):
            return self._default_conditions
        conditions = self.conditions.get(source) or self.conditions.get(destination)
        return conditions or self._default_conditions

    def schedule_download(self, machine: Machine, byte_count: int) -> float:
        """Return when the link has carried the bytes. With fair queuing, one packet never waits."""
        if machine not in self.download_rates or byte_count <= MAX_PACKET_BYTES:
            return 0.0
        end_seconds = max(self._download_end_seconds[machine], kernel.now_seconds)
        end_seconds += byte_count / self.download_rates[machine]
        self._download_end_seconds[machine] = end_seconds
        return end_seconds

    def is_reachable(self, source: Machine, destination: Machine) -> bool:
        return destination.is_powered and not self.blocked_counts.get((source, destination))


network = Network()


def _create_error(error_number: int) -> OSError:
    return OSError(error_number, os.strerror(error_number))


class Socket:
    """Replaces `socket.socket`."""

    def __init__(
        self,
        family: int = socket.AF_INET,
        type: int = socket.SOCK_STREAM,
        proto: int = 0,
        process: Process | None = None,
    ) -> None:
        self.family, self.type, self.proto = family, type & ~socket.SOCK_NONBLOCK, proto
        self.on_change: Callable[[Socket], None] | None = None
        self.waiters: list[Thread] = []
        self._timeout_seconds: float | None = 0.0 if type & socket.SOCK_NONBLOCK else None
        self._user_timeout_seconds = DEFAULT_USER_TIMEOUT_SECONDS
        self._descriptor = next(network.descriptors)
        self._peer: Socket | None = None
        self._peer_address: Any = None
        self._peer_machine: Machine | None = None
        self._backlog: deque[Socket] | None = None
        self._inbox: deque[memoryview] = deque()
        self._outbox: deque[tuple[float, bytes | Control]] = deque()  # With its arrival time.
        self._unread_bytes = 0  # Sent by this end, and not yet read by the peer.
        self._sent_bytes, self._busy_seconds = 0, 0.0
        self._low_watermark_bytes = 1
        self._error_number = 0
        self._is_connected = self._is_closed = self._has_sent_fin = self._is_at_end = False
        process = process or kernel.process
        self._process, self._machine = process, process.machine
        self._address: Any = (process.machine.ip_address, 20000 + self._descriptor % 40000)
        process.resources[self] = self.close
        network.sockets[self._descriptor] = self

    def __hash__(self) -> int:
        return self._descriptor

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def fileno(self) -> int:
        return -1 if self._is_closed else self._descriptor

    def getsockname(self) -> Any:
        return self._address

    def getpeername(self) -> Any:
        return self._peer_address

    def setblocking(self, is_blocking: bool) -> None:
        self._timeout_seconds = None if is_blocking else 0.0

    def settimeout(self, timeout_seconds: float | None) -> None:
        self._timeout_seconds = timeout_seconds

    def gettimeout(self) -> float | None:
        return self._timeout_seconds

    def setsockopt(self, level: int, option: int, value: Any) -> None:
        if (level, option) == (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT):
            self._user_timeout_seconds = value / 1000
        elif (level, option) == (socket.SOL_SOCKET, socket.SO_RCVLOWAT):
            self._low_watermark_bytes = min(value, BUFFER_BYTES)

    def getsockopt(self, level: int, option: int, length: int = 0) -> int | bytes:
        if (level, option) == (socket.IPPROTO_TCP, socket.TCP_INFO):
            return _TCP_INFO.pack(
                self._sent_bytes, self._count_arrived_bytes(), int(1e6 * self._busy_seconds), 0
            )
        value = self._error_number if (level, option) == (socket.SOL_SOCKET, socket.SO_ERROR) else 0
        return struct.pack("i", value).ljust(length, b"\0") if length else value

    def bind(self, address: Any) -> None:
        self._listener_key = self._get_listener_key(address)
        if self._listener_key in network.listeners:
            raise _create_error(errno.EADDRINUSE)
        if self.family == socket.AF_UNIX:
            os.mknod(address)  # The agent recreates a socket whose file is missing.
        self._address = address

    def listen(self, backlog: int = 0) -> None:
        self._backlog = deque()
        network.listeners[self._listener_key] = self

    def accept(self) -> tuple["Socket", Any]:
        self._wait_until(self.is_readable)
        accepted = self._backlog.popleft()
        return accepted, accepted._peer_address

    def connect(self, address: Any) -> None:
        self._peer_address = address
        is_local = self.family == socket.AF_UNIX
        self._peer_machine = self._machine if is_local else network.machines[address[0]]
        if is_local:
            self._open_connection()
        else:
            self._send_segment(Control.SYN)
            if self._timeout_seconds == 0:
                raise _create_error(errno.EINPROGRESS)
            self._wait_until(self.is_writable)
        self._raise_if_failed()

    def send(self, data: Any, flags: int = 0) -> int:
        kernel.enter_system_call()
        self._wait_until(self.is_writable, flags)
        self._raise_if_failed()
        if self._has_sent_fin:
            raise _create_error(errno.EPIPE)
        view = memoryview(data).cast("B")
        if self.type == socket.SOCK_STREAM:
            view = view[: BUFFER_BYTES - self._unread_bytes]
        if view:
            self._unread_bytes += len(view)
            self._send_segment(bytes(view))
        return len(view)

    def sendall(self, data: Any, flags: int = 0) -> None:
        view = memoryview(data).cast("B")
        while view:
            view = view[self.send(view, flags) :]

    def sendmsg(self, buffers: Any, ancillary_data: Any = (), flags: int = 0) -> int:
        return self.send(b"".join(buffers), flags)

    def recv(self, max_length: int, flags: int = 0) -> bytes:
        self._wait_until(self.is_readable, flags)
        if not self._inbox:
            self._raise_if_failed()
            return b""
        if flags and flags & socket.MSG_PEEK:
            return bytes(self._inbox[0][:max_length])
        parts = []
        while self._inbox and max_length and (self.type == socket.SOCK_STREAM or not parts):
            segment = self._inbox.popleft()
            if len(segment) > max_length:
                self._inbox.appendleft(segment[max_length:])
            parts.append(segment[:max_length])
            max_length -= len(parts[-1])
        data = b"".join(parts)
        was_writable = self._peer.is_writable()
        self._peer._unread_bytes -= len(data)
        if not was_writable:
            self._peer._notify()
        return data

    def recv_into(self, buffer: Any, max_length: int = 0, flags: int = 0) -> int:
        view = memoryview(buffer).cast("B")[: max_length or None]
        data = self.recv(len(view), flags)
        view[: len(data)] = data
        return len(data)

    def shutdown(self, how: int) -> None:
        self._raise_if_closed()
        self._is_at_end |= how != socket.SHUT_WR
        if how != socket.SHUT_RD:
            self._send_final_segment(Control.FIN)
        self._notify()

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        self._process.resources.pop(self, None)
        del network.sockets[self._descriptor]
        if self._backlog is not None:
            del network.listeners[self._listener_key]
            for accepted in self._backlog:
                accepted.close()
        if self._machine.is_powered:
            self._send_final_segment(Control.RST if self._inbox else Control.FIN)
        else:
            self._outbox.clear()
        self._inbox.clear()
        self._notify()

    def reset_connection(self, machine: Machine) -> None:
        """Act as if a middlebox dropped this connection, if it joins `machine` to a server."""
        excluded_peers = None, machine, network.client_machine
        if self._machine is machine and self._peer_machine not in excluded_peers:
            self._fail(errno.ECONNRESET)
            if self._peer is not None:
                self._send_segment(Control.RST)

    def is_readable(self) -> bool:
        has_data = self._inbox and (
            self._low_watermark_bytes == 1
            or sum(map(len, self._inbox)) >= self._low_watermark_bytes
        )
        return bool(has_data or self._backlog or self._is_at_end or self._has_failed())

    def is_writable(self) -> bool:
        has_space = self._is_connected and self._unread_bytes < BUFFER_BYTES
        return has_space or self._has_sent_fin or self._has_failed()

    def _count_arrived_bytes(self) -> int:
        """A segment stands for many packets, of which ever fewer remain as its arrival nears."""
        if (peer := self._peer) is None:
            return 0
        pending_bytes = 0.0
        for arrival_seconds, segment in peer._outbox:
            if isinstance(segment, bytes):
                remaining_seconds = max(arrival_seconds - kernel.now_seconds, 0.0)
                is_congested = self._machine in network.download_rates and remaining_seconds
                share = remaining_seconds / (1 + remaining_seconds) if is_congested else 1.0
                pending_bytes += share * len(segment)
        return int(peer._sent_bytes - pending_bytes)

    def _has_failed(self) -> bool:
        return bool(self._error_number) or self._is_closed

    def _raise_if_closed(self) -> None:
        if self._is_closed:
            raise _create_error(errno.EBADF)

    def _raise_if_failed(self) -> None:
        self._raise_if_closed()
        if self._error_number:
            raise _create_error(self._error_number)

    def _wait_until(self, predicate: Callable[[], bool], flags: int = 0) -> None:
        if predicate():
            return
        if self._timeout_seconds == 0 or flags & socket.MSG_DONTWAIT:
            raise _create_error(errno.EAGAIN)
        if not kernel.wait_until(predicate, self.waiters, self._timeout_seconds):
            raise TimeoutError("timed out")

    def _notify(self) -> None:
        kernel.wake_all(self.waiters)
        if self.on_change is not None:
            self.on_change(self)

    def _get_listener_key(self, address: Any) -> tuple[str, object]:
        if self.family == socket.AF_UNIX:  # The address names its directory by a descriptor.
            return self._machine.ip_address, os.path.realpath(address)
        return address[0], address[1]

    def _open_connection(self) -> None:
        listener = network.listeners.get(self._get_listener_key(self._peer_address))
        if listener is None:
            self._fail(errno.ECONNREFUSED)
            return
        accepted = Socket(self.family, self.type, socket.IPPROTO_TCP, listener._process)
        accepted._address = listener._address
        self._join(accepted)
        listener._backlog.append(accepted)
        listener._notify()
        if self.family != socket.AF_UNIX:
            self._is_connected = False
            accepted._send_segment(Control.SYN_ACK)
            for end in (self, accepted):
                kernel.call_later(KEEPALIVE_INTERVAL_SECONDS, end._send_keepalive)

    def _join(self, peer: "Socket") -> None:
        for end, other in ((self, peer), (peer, self)):
            end._peer, end._peer_machine, end._is_connected = other, other._machine, True
            end._peer_address = other._address

    def _send_keepalive(self) -> None:
        is_enabled = (
            self._user_timeout_seconds < DEFAULT_USER_TIMEOUT_SECONDS
            or self._machine is network.client_machine
        )
        if is_enabled and not self._has_failed():
            self._send_segment(Control.KEEPALIVE)
            kernel.call_later(KEEPALIVE_INTERVAL_SECONDS, self._send_keepalive)

    def _send_final_segment(self, control: Control) -> None:
        if self._peer is not None and not (self._has_sent_fin or self._error_number):
            self._has_sent_fin = True
            self._send_segment(control)

    def _send_segment(self, segment: bytes | Control) -> None:
        if self.family == socket.AF_UNIX:
            self._deliver_segment(segment)
            return
        conditions = network.get_conditions(self._machine, self._peer_machine)
        latency_seconds = conditions.latency_seconds * (0.5 + kernel.generator.expovariate(2))
        arrival_seconds = kernel.now_seconds + latency_seconds
        if self._outbox:
            arrival_seconds = max(arrival_seconds, self._outbox[-1][0])
        if isinstance(segment, bytes):
            arrival_seconds += (busy_seconds := len(segment) / conditions.bytes_per_second)
            download_seconds = network.schedule_download(self._peer_machine, len(segment))
            arrival_seconds = max(arrival_seconds, download_seconds)
            self._sent_bytes += len(segment)
            self._busy_seconds += busy_seconds
            if kernel.generator.random() < conditions.corruption_probability:
                corrupted = bytearray(segment)
                corrupted[kernel.generator.randrange(len(segment))] ^= 0xFF
                segment = bytes(corrupted)
        self._outbox.append((arrival_seconds, segment))
        if len(self._outbox) == 1:
            kernel.call_later(arrival_seconds - kernel.now_seconds, self._transmit_segment)

    def _transmit_segment(self) -> None:
        if not self._outbox:
            return
        arrival_seconds, segment = self._outbox[0]
        source, destination = self._machine, self._peer_machine
        needs_reply = segment in (Control.SYN, Control.KEEPALIVE)
        if (
            network.is_reachable(source, destination)
            and (not needs_reply or network.is_reachable(destination, source))
            and kernel.generator.random()
            >= network.get_conditions(source, destination).loss_probability
        ):
            self._outbox.popleft()
            if self._outbox:
                delay_seconds = max(self._outbox[0][0] - kernel.now_seconds, 0.0)
                kernel.call_later(delay_seconds, self._transmit_segment)
            self._deliver_segment(segment)
        elif (late_seconds := kernel.now_seconds - arrival_seconds) > self._user_timeout_seconds:
            self._fail(errno.ETIMEDOUT)
        else:
            delay_seconds = max(late_seconds, MIN_RETRANSMISSION_SECONDS)
            kernel.call_later(
                min(delay_seconds, MAX_RETRANSMISSION_SECONDS), self._transmit_segment
            )

    def _deliver_segment(self, segment: bytes | Control) -> None:
        peer = self._peer
        if segment is Control.SYN:
            if not self._is_closed:
                self._open_connection()
        elif peer._has_failed():
            if segment is not Control.RST and not self._has_failed():
                peer._send_segment(Control.RST)
        elif segment is Control.RST:
            peer._fail(errno.ECONNRESET)
        elif segment is not Control.KEEPALIVE:
            if isinstance(segment, bytes):
                kernel.record_trace(segment)
                peer._inbox.append(memoryview(segment))
            peer._is_connected = True
            peer._is_at_end |= segment is Control.FIN
            peer._notify()

    def _fail(self, error_number: int) -> None:
        self._error_number = error_number
        self._outbox.clear()
        self._notify()


def create_socket_pair() -> tuple[Socket, Socket]:
    first, second = Socket(socket.AF_UNIX), Socket(socket.AF_UNIX)
    first._join(second)
    return first, second


def send_file(socket_descriptor: int, descriptor: int, offset: int, length: int) -> int:
    content = os.pread(descriptor, min(length, BUFFER_BYTES), offset)
    if (target := network.sockets.get(socket_descriptor)) is None:
        raise _create_error(errno.EBADF)
    return target.send(content)
