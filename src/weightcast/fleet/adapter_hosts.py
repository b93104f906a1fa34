"""The hosts that use an adapter: their messages, and the wait until they have a version."""

import asyncio
import time

import msgspec

from weightcast.archive.client import ArchiveClient
from weightcast.errors import VersionRevokedError
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.fleet.view import FleetView
from weightcast.format.version_key import VersionReference
from weightcast.transport.persistent import OriginConnections

POLL_INTERVAL_SECONDS = 0.02


class AdapterHost(msgspec.Struct, frozen=True):
    """Agent to origin: relay this adapter's uploads to me for as long as the connection is open."""

    address: str
    zone: str
    version: int = 0  # The newest that it has verified.
    error: str = ""  # Why it lacks the head.


class AdapterParents(msgspec.Struct, frozen=True):
    """Origin to agent: an address or ORIGINS for each stripe."""

    parents: tuple[str, ...]


class ReadAdapterHosts(msgspec.Struct, frozen=True):
    pass


class AdapterHosts(msgspec.Struct, frozen=True):
    hosts: list[AdapterHost]


def create_revoked_base_error(
    model: str, version: int, base: VersionReference
) -> VersionRevokedError:
    return VersionRevokedError(
        f"version {version} of model {model!r} needs version {base.version} of "
        f"model {base.model!r}, which has been revoked"
    )


async def wait_for_adapter_hosts(
    origins: OriginConnections, base_view: FleetView, version: int, fraction: float, deadline: float
) -> str:
    """Wait until `fraction` of the hosts that use the adapter has `version` or a newer one.

    Return an empty string, or the cause at the deadline. A host that hangs leaves `base_view`.
    """
    client = ArchiveClient(origins)
    while True:
        reply, _ = await client.call_any(
            ReadAdapterHosts(), AdapterHosts, ORIGIN_REPLY_TIMEOUT_SECONDS
        )
        hosts = [host for host in reply.hosts if host.address in base_view.hosts]
        late_hosts = [host for host in hosts if host.version < version]
        ready_count = len(hosts) - len(late_hosts)
        if not late_hosts or ready_count / len(hosts) >= fraction:
            return ""
        if time.monotonic() >= deadline:
            host = max(late_hosts, key=lambda host: bool(host.error))
            return (
                f"{ready_count} of the {len(hosts)} hosts that use the adapter have it; host "
                f"{host.address}: {host.error or f'version={host.version}'}"
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
