"""A program that is the TLS client of one bulk socket. It imports only the standard library.

Python's `ssl` takes the GIL for each record of 16 KiB, and beside a thread that runs Python code
each acquisition takes 5 ms. So a learner exchanges clear text with this process instead.

Arguments: the descriptors of the TCP socket and of a Unix socket, the server's host name, and
optionally a CA file. It exits when either socket closes.
"""

import contextlib
import select
import socket
import ssl
import sys
from collections.abc import Iterator

HANDSHAKE_TIMEOUT_SECONDS = 10.0
BUFFER_SIZE = 1 << 20
MAX_RECORD_LENGTH = 16 << 10


@contextlib.contextmanager
def coalesce_records(tls_socket: ssl.SSLSocket, length: int) -> Iterator[None]:
    """Write `length` bytes inside it. With TCP_NODELAY, each record would be its own packet.

    After an error, the caller must close the socket.
    """
    if needs_cork := length > MAX_RECORD_LENGTH:
        tls_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    yield
    if needs_cork:
        tls_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


def forward_bytes(tls_socket: ssl.SSLSocket, local_socket: socket.socket) -> None:
    """The bytes flow in one direction at a time, so a blocking write delays no read."""
    buffer = memoryview(bytearray(BUFFER_SIZE))
    poller = select.poll()
    for item in (tls_socket, local_socket):
        poller.register(item, select.POLLIN)
    while True:
        for descriptor, _ in poller.poll():
            is_incoming = descriptor == tls_socket.fileno()
            source, target = (
                (tls_socket, local_socket) if is_incoming else (local_socket, tls_socket)
            )
            if not (length := source.recv_into(buffer)):
                return
            with coalesce_records(tls_socket, 0 if is_incoming else length):
                target.sendall(buffer[:length])


def run_proxy(
    tcp_descriptor: str, local_descriptor: str, host: str, ca_file: str | None = None
) -> None:
    tcp_socket = socket.socket(fileno=int(tcp_descriptor))
    tcp_socket.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
    context = ssl.create_default_context(cafile=ca_file)
    tls_socket = context.wrap_socket(tcp_socket, server_hostname=host)
    tls_socket.settimeout(None)
    forward_bytes(tls_socket, socket.socket(fileno=int(local_descriptor)))


if __name__ == "__main__":
    with contextlib.suppress(OSError):  # The link's control connection reports the cause.
        run_proxy(*sys.argv[1:])
