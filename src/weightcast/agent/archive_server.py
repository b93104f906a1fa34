"""Pins the versions of direct evaluations in the archive. See versions/archive_link.py."""

import asyncio
import contextlib

import msgspec

from weightcast.agent.host import Host
from weightcast.agent.local_socket import serve_local_socket
from weightcast.errors import RequestRefusedError
from weightcast.sessions.archive_sessions import ArchiveSessions
from weightcast.sessions.client import SessionClient
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import run_all
from weightcast.transport.persistent import OriginConnections
from weightcast.versions.admission import read_admission_record
from weightcast.versions.archive_link import ARCHIVE_SOCKET_FILE, REPLY_TIMEOUT_SECONDS


async def serve_archive_pins(host: Host, origins: OriginConnections) -> None:
    """Its exit leaves the pins to expire, because a request outlasts a restart of its agent."""
    client = SessionClient(origins)
    pins, has_request = ArchiveSessions(client), asyncio.Event()

    async def answer_worker(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError, msgspec.DecodeError):
            async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
                version = msgspec.json.decode(await reader.readuntil(), type=int)
            has_request.set()
            max_pin_seconds = read_admission_record(host.directory).max_pin_seconds
            try:
                async with pins.hold_version(version, get_boot_seconds(), max_pin_seconds):
                    writer.write(b'""\n')
                    await reader.read(1)  # A hung worker's request may continue later.
            except RequestRefusedError as error:
                writer.write(msgspec.json.encode(str(error)) + b"\n")

    async def maintain_pins() -> None:
        await has_request.wait()
        await pins.run()

    try:
        server = serve_local_socket(host.directory / ARCHIVE_SOCKET_FILE, answer_worker)
        await run_all([server, maintain_pins()])
    finally:
        await pins.cancel_creations()
        await client.close()
