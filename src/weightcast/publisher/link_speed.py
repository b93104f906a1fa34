"""Tells a slow link from slow endpoints, with the kernel's statistics of the upload's sockets."""

import socket
import struct
from collections.abc import Callable, Iterable

# Compression saves a third of the bytes and costs every host a decoding pass, so it only pays
# on a link slower than this. See journal/publisher.md.
MAX_SLOW_LINK_RATE = 300e6
_MIN_MEASURED_SECONDS = 0.01  # The kernel counts in timer ticks.
# Of struct tcp_info: bytes acknowledged, then the microseconds with unacknowledged bytes, and those
# of them in which the receiver's window was full.
_TCP_INFO = struct.Struct("=120xQ40xQQ")


def read_network_use(bulk_socket: socket.socket) -> tuple[int, float]:
    """Return the bytes delivered, and the seconds in which only the network delayed them."""
    try:
        info = bulk_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        byte_count, busy_microseconds, blocked_microseconds = _TCP_INFO.unpack(info)
    except (OSError, struct.error):  # The socket has closed, or the kernel has fewer fields.
        return 0, 0.0
    return byte_count, (busy_microseconds - blocked_microseconds) / 1e6


class LinkSpeed:
    """Covers the time since its creation, except when a sender or a receiver was too slow."""

    def __init__(self, list_sockets: Callable[[], Iterable[socket.socket]]) -> None:
        self._list_sockets = list_sockets
        self._initial_use = {item: read_network_use(item) for item in list_sockets()}

    def is_slow(self) -> bool:
        total_bytes, weighted_seconds = 0, 0.0
        for bulk_socket in self._list_sockets():
            byte_count, seconds = read_network_use(bulk_socket)
            initial_count, initial_seconds = self._initial_use.get(bulk_socket, (0, 0.0))
            if byte_count > initial_count:
                total_bytes += byte_count - initial_count
                weighted_seconds += (byte_count - initial_count) * (seconds - initial_seconds)
        # The sockets share the link. The weights discount one whose origin is unreachable.
        seconds = weighted_seconds / max(1, total_bytes)
        return seconds >= _MIN_MEASURED_SECONDS and total_bytes < MAX_SLOW_LINK_RATE * seconds
