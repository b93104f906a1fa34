"""The network interface of the publisher's Gloo group.

Gloo listens on the address of the host's name, which Debian and Ubuntu map to 127.0.1.1. A trainer
that uses NCCL never notices.
"""

import contextlib
import fcntl
import ipaddress
import os
import socket
import struct
from collections.abc import Iterable, Iterator

from weightcast.transport.resolver import look_up_host

INTERFACE_VARIABLE = "GLOO_SOCKET_IFNAME"
_SIOCGIFADDR = 0x8915
_INTERFACE_REQUEST = struct.Struct("16s4x4s16x")  # The name and the IPv4 address of an `ifreq`.


@contextlib.contextmanager
def select_gloo_interface(remote_hosts: Iterable[str]) -> Iterator[None]:
    """If Gloo would use loopback, make it use the route to one of `remote_hosts` in the block."""
    name = None
    if INTERFACE_VARIABLE not in os.environ and _has_loopback_host_name():
        name = next(filter(None, map(_find_interface, remote_hosts)), None)
    if name:
        os.environ[INTERFACE_VARIABLE] = name
    try:
        yield
    finally:
        if name:
            os.environ.pop(INTERFACE_VARIABLE, None)


def _has_loopback_host_name() -> bool:
    try:
        return ipaddress.ip_address(look_up_host(socket.gethostname())[0]).is_loopback
    except OSError:  # Gloo then uses loopback too.
        return True


def _find_interface(remote_host: str) -> str | None:
    """Return the interface of the IPv4 route to `remote_host`, unless that is loopback."""
    with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((remote_host, 1))  # It sends no packet.
        own_address = ipaddress.ip_address(probe.getsockname()[0])
        for _, name in () if own_address.is_loopback else socket.if_nameindex():
            with contextlib.suppress(OSError):  # It has no IPv4 address.
                reply = fcntl.ioctl(
                    probe, _SIOCGIFADDR, _INTERFACE_REQUEST.pack(name.encode(), b"")
                )
                if _INTERFACE_REQUEST.unpack(reply)[1] == own_address.packed:
                    return name
    return None
