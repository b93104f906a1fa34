"""Tells a slow link from slow endpoints, with the kernel's statistics of the upload's sockets."""

import socket
import struct
from collections.abc import Callable, Iterable
from typing import NamedTuple

from weightcast.config import MIB

# Compression saves a third of the bytes and costs every host a decoding pass, so it only pays
# on a link slower than this. See journal/publisher.md.
MAX_SLOW_LINK_RATE = 300e6
# Each sample adds 1 to a score or subtracts 1. A rate limiter's burst makes an upload's first few
# samples fast: the maximum outlasts those, and the minimum is 0 until they have passed.
_MIN_SLOW_SCORE, _MAX_SCORE = 3, 16
_BYTES_PER_NEGATIVE_SCORE = 8 * MIB
_TCP_INFO = struct.Struct("=120xQ32xQQQ")


class SocketStatistics(NamedTuple):
    """Fields of `struct tcp_info`."""

    acknowledged_bytes: int = 0
    delivery_rate: int = 0  # Bytes per second, over a recent round trip.
    busy_microseconds: int = 0  # With unacknowledged bytes.
    blocked_microseconds: int = 0  # The part of those in which the receiver's window was full.


def read_statistics(bulk_socket: socket.socket) -> SocketStatistics:
    try:
        info = bulk_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return SocketStatistics(*_TCP_INFO.unpack(info))
    except (OSError, struct.error):  # The socket has closed, or the kernel has fewer fields.
        return SocketStatistics()


class LinkSpeed:
    """Measures each upload, except for the time in which a sender or a receiver was too slow."""

    def __init__(self, list_sockets: Callable[[], Iterable[socket.socket]]) -> None:
        self._list_sockets = list_sockets
        self._initial_statistics: dict[socket.socket, SocketStatistics] = {}
        self._score = 0

    @property
    def is_slow(self) -> bool:
        return self._score >= _MIN_SLOW_SCORE

    def start_upload(self) -> None:
        self._initial_statistics = {item: read_statistics(item) for item in self._list_sockets()}

    def take_sample(self) -> None:
        """Call it before each chunk is sent, on any thread."""
        total_bytes = weighted_microseconds = max_rate = 0
        for bulk_socket in self._list_sockets():
            current = read_statistics(bulk_socket)
            initial = self._initial_statistics.get(bulk_socket, SocketStatistics())
            byte_count, _, busy, blocked = map(int.__sub__, current, initial)
            if byte_count > 0:
                total_bytes += byte_count
                weighted_microseconds += byte_count * (busy - blocked)
                max_rate = max(max_rate, current.delivery_rate)
        # The sockets share the link. The weights discount one whose origin is unreachable.
        seconds = weighted_microseconds / max(1, total_bytes) / 1e6
        # An endpoint that lacks CPU time also delays acknowledgements, but sends in fast bursts.
        is_slow = total_bytes < MAX_SLOW_LINK_RATE * seconds and max_rate < MAX_SLOW_LINK_RATE
        min_score = -(total_bytes // _BYTES_PER_NEGATIVE_SCORE)
        self._score = min(max(min_score, self._score + (1 if is_slow else -1)), _MAX_SCORE)
