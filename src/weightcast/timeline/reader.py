"""Collects the records of one version from the origins and from every host."""

import asyncio
import contextlib
import time
from collections.abc import Collection
from typing import Generic, NamedTuple, TypeVar

from weightcast.archive.access import resolve_version
from weightcast.archive.client import ArchiveClient
from weightcast.config import ClusterConfig
from weightcast.errors import WeightcastError
from weightcast.fleet.adapter_hosts import AdapterHosts, ReadAdapterHosts
from weightcast.fleet.status import read_roster
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.timeline.messages import (
    ActivationTimes,
    ClockReading,
    HostTimeline,
    OriginTimeline,
    ReadActivationTimes,
    ReadTimeline,
)
from weightcast.transport.connection import dial
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

MAX_CONNECTION_COUNT = 256
PEER_TIMEOUT_SECONDS = 5.0  # For one peer's handshake and reply.

TimelineT = TypeVar("TimelineT", HostTimeline, OriginTimeline)


class Reply(NamedTuple, Generic[TimelineT]):
    timeline: TimelineT
    offset_seconds: float  # Added to a time of the peer, it gives this process's Unix time.
    error_seconds: float  # The most by which that can be wrong, apart from the clocks' drift.


class FleetRecords(NamedTuple):
    entry: LogEntry
    is_revoked: bool
    origins: list[Reply[OriginTimeline]]  # Of those that answered.
    hosts: dict[str, Reply[HostTimeline] | str]  # By address: the reply, or why there is none.
    zones: dict[str, str]  # By address, for the hosts that are in the fleet now.
    majority_count: int  # Of all origins.


def estimate_offset(
    clock: ClockReading, send_seconds: float, reply_seconds: float
) -> tuple[float, float]:
    """Return `offset_seconds` and `error_seconds`, given the Unix times of a call and its reply.

    The peer read its clocks between them. Its wall clock counts only if it confirms that.
    """
    read_seconds = clock.unix_seconds
    if not send_seconds <= read_seconds <= reply_seconds:
        read_seconds = (send_seconds + reply_seconds) / 2
    error_seconds = max(read_seconds - send_seconds, reply_seconds - read_seconds)
    return read_seconds - clock.monotonic_seconds, error_seconds


async def read_records(
    config: ClusterConfig, version: int | str, timeout_seconds: float
) -> FleetRecords:
    """`timeout_seconds` limits each read of the log, and the queries of all hosts together."""
    async with OriginConnections(config, Role.FLEET) as origins:
        log = LogClient(origins)
        entry = await resolve_version(log, version, timeout_seconds)
        revoked_versions = await log.read_revoked_versions(timeout_seconds=timeout_seconds)
        zones, departed_addresses = await _list_hosts(origins, entry, timeout_seconds)
    message, addresses = ReadTimeline(entry.version), [*zones, *reversed(departed_addresses)]
    origin_replies, host_replies = await asyncio.gather(
        query_peers(config, config.origins, message, OriginTimeline, timeout_seconds),
        query_peers(config, addresses, message, HostTimeline, timeout_seconds),
    )
    replies = [reply for reply in origin_replies.values() if not isinstance(reply, str)]
    is_revoked = entry.version in revoked_versions
    return FleetRecords(entry, is_revoked, replies, host_replies, zones, config.majority_count)


async def read_activation_times(config: ClusterConfig) -> dict[int, float]:
    """Return the seconds of each recent version; nothing if the planner does not answer."""
    with contextlib.suppress(WeightcastError):
        async with OriginConnections(config, Role.FLEET) as origins:
            reply, _ = await ArchiveClient(origins).call_any(
                ReadActivationTimes(), ActivationTimes, ORIGIN_REPLY_TIMEOUT_SECONDS
            )
            return reply.seconds_by_version
    return {}


async def _list_hosts(
    origins: OriginConnections, entry: LogEntry, timeout_seconds: float
) -> tuple[dict[str, str], list[str]]:
    """Return the zone of each present host, and the addresses of those that have left."""
    if entry.base is not None:
        client = ArchiveClient(origins)
        reply, _ = await client.call_any(ReadAdapterHosts(), AdapterHosts, timeout_seconds)
        return {host.address: host.zone for host in reply.hosts}, []
    roster, _ = await read_roster(origins)
    return {report.address: report.zone for report in roster.reports}, roster.removed_addresses


async def query_peers(
    config: ClusterConfig,
    addresses: Collection[str],
    message: ReadTimeline,
    reply_type: type[TimelineT],
    timeout_seconds: float,
) -> dict[str, Reply[TimelineT] | str]:
    """Return each peer's reply or error. It asks them in order, MAX_CONNECTION_COUNT at a time."""
    replies: dict[str, Reply[TimelineT] | str] = dict.fromkeys(
        addresses, f"no reply within --timeout-seconds {timeout_seconds:g}"
    )
    permits = asyncio.Semaphore(MAX_CONNECTION_COUNT)

    async def query_peer(address: str) -> Reply[TimelineT] | str:
        try:
            async with asyncio.timeout(PEER_TIMEOUT_SECONDS):
                with contextlib.closing(await dial(address, config, Role.FLEET)) as connection:
                    send_seconds = time.time()
                    timeline = await connection.call(
                        message, reply_type, timeout_seconds=PEER_TIMEOUT_SECONDS
                    )
                    offset = estimate_offset(timeline.clock, send_seconds, time.time())
                    return Reply(timeline, *offset)
        except TimeoutError:
            return f"no reply within {PEER_TIMEOUT_SECONDS:g} s: it is paused, hangs or is cut off"
        except WeightcastError as error:
            return str(error)

    async def record_reply(address: str) -> None:
        replies[address] = await query_peer(address)
        permits.release()

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds), asyncio.TaskGroup() as tasks:
            for address in addresses:
                await permits.acquire()
                tasks.create_task(record_reply(address))
                await asyncio.sleep(0)  # A reply that waits behind many handshakes blurs its clock.
    return replies
