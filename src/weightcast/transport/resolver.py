"""Host name lookups that do not wait for each other.

uvloop runs two at a time, cannot cancel one, and aborts the process if its threads cannot start.
No result is cached: an origin is identified by its name, whose address may move.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
from concurrent.futures import Future
from typing import Any

from weightcast.system.threads import ThreadLimitError, start_daemon_thread

LOOKUP_TIMEOUT_SECONDS = 60.0  # A silent name server costs 5 s for each search domain.
MAX_LOOKUP_THREAD_COUNT = 256

_running_lookups: dict[str, Future[list[str]]] = {}  # By host name.
os.register_at_fork(after_in_child=_running_lookups.clear)


def get_address_family(ip_address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in ip_address else socket.AF_INET


def _format_ip_address(socket_address: tuple[Any, ...]) -> str:
    """A link-local IPv6 address includes its scope."""
    scope_id = socket_address[3] if len(socket_address) > 3 else 0
    return f"{socket_address[0]}%{scope_id}" if scope_id else str(socket_address[0])


def look_up_host(host: str) -> list[str]:
    """Return its IP addresses in the system's order of preference. Blocks; raises OSError."""
    try:
        results = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    except UnicodeError as error:
        raise socket.gaierror(f"{host=} is not a valid host name") from error
    return list(dict.fromkeys(_format_ip_address(result[4]) for result in results))


async def resolve_host(host: str) -> list[str]:
    """Like `look_up_host`. Callers share a lookup, which continues if they are cancelled."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return [host]
    lookup = _running_lookups.get(host) or _start_lookup(host)
    async with asyncio.timeout(LOOKUP_TIMEOUT_SECONDS):
        if lookup is None:
            return await asyncio.to_thread(look_up_host, host)
        return await asyncio.wrap_future(lookup)


def _start_lookup(host: str) -> Future[list[str]] | None:
    """Return None if it can have no thread of its own."""

    def run_lookup() -> None:
        try:
            try:
                ip_addresses = look_up_host(host)
            finally:
                _running_lookups.pop(host, None)
        except Exception as error:
            lookup.set_exception(error)
        else:
            lookup.set_result(ip_addresses)

    lookup: Future[list[str]] = Future()
    lookup.set_running_or_notify_cancel()  # No caller can cancel it now.
    if len(_running_lookups) < MAX_LOOKUP_THREAD_COUNT:
        _running_lookups[host] = lookup
        with contextlib.suppress(ThreadLimitError):
            start_daemon_thread(run_lookup, "weightcast-lookup")
            return lookup
        _running_lookups.pop(host, None)
    return None
