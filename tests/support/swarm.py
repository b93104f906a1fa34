"""Broadcast nodes in one process, joined by real sockets."""

import asyncio
import contextlib
import random
import uuid

import numpy

from tests.support.cluster import wait_until_async
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.broadcast.topology import Topology
from weightcast.cluster.network import LoopbackNetwork
from weightcast.codec.chunk_encoder import encode_chunk
from weightcast.config import KIB, ClusterConfig
from weightcast.format.manifest import FileSpec, Manifest
from weightcast.format.mapped_file import MappedFile
from weightcast.format.parallel import hash_all_chunks
from weightcast.format.version_data import VersionData
from weightcast.transport.router import Router
from weightcast.transport.server import Server

FLEET_TOKEN = "fleet-token-for-tests"
PUBLISH_TOKEN = "publish-token-for-tests"


class Swarm(contextlib.AsyncExitStack):
    def __init__(self, tls=None):
        super().__init__()
        self._network = LoopbackNetwork()
        self.config = ClusterConfig((), FLEET_TOKEN, PUBLISH_TOKEN, tls=tls)
        self.addresses = {}
        self.servers = {}
        self.tasks = {}

    @property
    def ip_address(self):
        return self._network.local_host.ip_address

    async def add_node(self, kind=NodeKind.AGENT, sources=(), zone=""):
        address = self._network.allocate_address(self._network.local_host)
        node = BroadcastNode(self.config, kind, address, zone)
        server = await self.enter_async_context(Server(self.config, address, Router()))
        node.attach(server)
        self.addresses[node], self.servers[node] = address, server
        self.tasks[node] = asyncio.create_task(node.run())
        self.push_async_callback(self.stop_node, node)
        node.set_sources(self.addresses[source] for source in sources)
        await asyncio.sleep(0)
        return node

    async def stop_node(self, node):
        self.tasks[node].cancel()
        await asyncio.wait([self.tasks[node]])
        await self.servers[node].__aexit__()

    async def add_fleet(self, agent_count, zone_count=1):
        """Return a publisher, three origins and the agents, with every link open."""
        origins = [await self.add_node(NodeKind.ORIGIN) for _ in range(3)]
        origin_addresses = [self.addresses[origin] for origin in origins]
        topology = Topology(origin_addresses)
        agents = []
        for index in range(agent_count):
            agents.append(await self.add_node(zone=str(index % zone_count)))
            topology.add_host(self.addresses[agents[-1]], str(index % zone_count))
        sources = {origin: set(origin_addresses) - {self.addresses[origin]} for origin in origins}
        sources |= {agent: topology.get_sources(self.addresses[agent]) for agent in agents}
        for node, addresses in sources.items():
            node.set_sources(addresses)
        publisher = await self.add_node(NodeKind.PUBLISHER)
        publisher.set_sinks(origin_addresses)
        await wait_until_async(
            lambda: all(
                len(node._links.sources) == len(addresses) + (node in origins)
                for node, addresses in sources.items()
            )
        )
        return publisher, origins, agents

    def allocate_data(self, manifest):
        files = [MappedFile.create_in_memory(file.size) for file in manifest.files]
        for file in files:
            self.callback(file.close)
        return VersionData(manifest, files)

    def create_version(self, seed, base=None, size=8 * 1024 * KIB + 123):
        """Random content, or `base` with 1% of its words changed."""
        files = (FileSpec("empty", 0), FileSpec("small", 10), FileSpec("weights", size))
        manifest = Manifest(uuid.uuid4().hex, files, 256 * KIB, base.update_id if base else None)
        data = self.allocate_data(manifest)
        generator = numpy.random.default_rng(seed)
        for index, file in enumerate(data.files):
            file.view[:] = (
                base.files[index].view if base else random.Random(seed).randbytes(file.size)
            )
        if base:
            words = numpy.frombuffer(data.files[2].view, numpy.uint16, size // 2)
            words[generator.integers(len(words), size=len(words) // 100)] += 1
        hash_all_chunks(data)
        return data

    def start_download(self, node, version, base=None):
        return node.start_download(self.allocate_data(version.manifest), base)


def upload_chunks(upload, version, base=None, indexes=None):
    for index in range(version.layout.chunk_count) if indexes is None else indexes:
        upload.add_chunk(index, encode_chunk(version, index, base, compress=False))


async def assert_downloaded(version, *downloads):
    for download in downloads:
        async with asyncio.timeout(60):
            await download.wait_complete()
        data = download.store.data
        assert data.compute_digest() == version.compute_digest()
        assert [bytes(file.view) for file in data.files] == [bytes(f.view) for f in version.files]
