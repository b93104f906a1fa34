"""The direct evaluations of one version share a connection to their agent."""

import asyncio

from tests.support.cluster import wait_until_async
from weightcast.versions.archive_link import ARCHIVE_SOCKET_FILE, MAX_PENDING_COUNT, ArchiveLinks
from weightcast.versions.link import open_socket_path

REQUEST_COUNT = 10 * MAX_PENDING_COUNT


async def test_requests_keep_one_connection_until_the_last_has_ended(tmp_path):
    async def answer_worker(reader, writer):
        lines.append(await reader.readuntil())
        open_writers.add(writer)
        await may_reply.wait()
        writer.write(b'""\n')
        await reader.read()
        open_writers.remove(writer)
        writer.close()

    lines, open_writers, may_reply = [], set(), asyncio.Event()
    with open_socket_path(tmp_path, ARCHIVE_SOCKET_FILE) as path:
        server = await asyncio.start_unix_server(answer_worker, path)
    async with server:
        links = ArchiveLinks(tmp_path)
        requests = asyncio.gather(*(links.pin_version(7) for _ in range(REQUEST_COUNT)))
        await wait_until_async(lambda: len(lines) >= MAX_PENDING_COUNT)
        assert len(lines) == MAX_PENDING_COUNT
        may_reply.set()
        last_release, *releases = await requests
        assert lines == [b"7\n"] * REQUEST_COUNT  # Each has renewed the pin.

        for release in releases:
            release()
        await wait_until_async(lambda: len(open_writers) <= 1)
        assert open_writers and not links._writers[7].is_closing()
        last_release()
        await wait_until_async(lambda: not open_writers)
