"""More readers than the origins serve at a time."""

import asyncio
import contextlib

from tests.support.cluster import wait_until_async
from tests.support.packs import create_random_version, get_contents, publish_manually
from weightcast.archive.reader import ArchiveReader
from weightcast.broadcast.link_set import MAX_LINK_COUNTS
from weightcast.broadcast.messages import LinkPurpose
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


async def test_reader_beyond_the_limit_waits_and_a_publisher_does_not(start_cluster):
    async def read_version(role: Role, timeout_seconds: float) -> None:
        async with OriginConnections(cluster.config, role) as origins:
            await ArchiveReader(origins, timeout_seconds=timeout_seconds).read_version(entry, data)

    cluster, data = start_cluster(agent_count=0, gateway_count=0), create_random_version(1000)
    entry, expected = await publish_manually(cluster.config, data), get_contents(data)
    async with contextlib.AsyncExitStack() as stack:
        origins = await stack.enter_async_context(OriginConnections(cluster.config, Role.FLEET))
        readers = [ArchiveReader(origins) for _ in range(MAX_LINK_COUNTS[LinkPurpose.ARCHIVE_READ])]
        for reader in readers:
            stack.enter_context(reader.keep_links_open())
        await wait_until_async(lambda: all(len(r._node._links.sources) == 3 for r in readers))

        await asyncio.wait_for(read_version(Role.PUBLISH, 60), 60)
        data.get_chunk(0)[:] = bytes(1000)
        task = asyncio.create_task(read_version(Role.FLEET, timeout_seconds=4))
        await asyncio.wait([task], timeout=5)
        assert not task.done()

    await task
    assert get_contents(data) == expected
