"""Broadcast nodes in one process, joined by real sockets. Every node keeps content in memory."""

import asyncio
import contextlib
import random
import uuid

import numpy

from tests.support.cluster import wait_until_async
from tests.support.weights import encode_chunk
from weightcast.agent.relay import Relay
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.broadcast.state.chain_source import NO_LAG
from weightcast.broadcast.state.topology import ORIGINS, Topology
from weightcast.config import KIB, ClusterConfig
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.format.manifest import FileSpec, Manifest
from weightcast.format.version_data import VersionData
from weightcast.store.content import ContentStore
from weightcast.store.deltas import PayloadCache
from weightcast.store.interface import PayloadHeader
from weightcast.system.mapped_file import MappedFile
from weightcast.transport.router import Router
from weightcast.transport.server import Server

FLEET_TOKEN = "fleet-token-for-tests"
PUBLISH_TOKEN = "publish-token-for-tests"
CHUNK_SIZE = 256 * KIB


def allocate_data(manifest):
    return VersionData(manifest, [MappedFile.create_in_memory(f.size) for f in manifest.files])


def encode_upload(data, base=None, compress=False):
    """Fill the table of `data` as a publisher does, and return a source of its payloads."""
    store = ContentStore(data, base, PayloadCache())
    for index in range(data.layout.chunk_count):
        encoding, payload = encode_chunk(data, index, base, compress=compress)
        digest = hash_chunk(payload)
        row = ChunkRow.from_content(data.get_chunk(index))._replace(payload_digest=digest)
        data.table.set_row(index, row)
        if encoding is not Encoding.RAW:
            store.cache_payload(index, PayloadHeader(encoding, digest, row), payload)
    return store


class Versions(contextlib.ExitStack):
    """Creates versions, and closes their files on exit."""

    def allocate_data(self, manifest):
        data = allocate_data(manifest)
        for file in data.files:
            self.callback(file.close)
        return data

    def copy_data(self, upload):
        data = self.allocate_data(upload.manifest)
        for file, original in zip(data.files, upload.data.files, strict=True):
            file.view[:] = original.view
        data.table.rows[:] = upload.table.rows
        return data

    def create_upload(
        self, seed, base=None, size=32 * CHUNK_SIZE + 123, changed_share=0.01, compress=False
    ):
        """Random content, or that of the upload `base` with `changed_share` of its words changed.

        Chunk 0 is the file "small". With `compress`, random content has 4 bits of entropy per byte.
        """
        files = (FileSpec("empty", 0), FileSpec("small", 10), FileSpec("weights", size))
        base_update_id = base.manifest.update_id if base else None
        files = base.manifest.files if base else files
        data = self.allocate_data(Manifest(uuid.uuid4().hex, files, CHUNK_SIZE, base_update_id))
        for index, file in enumerate(data.files):
            file.view[:] = (
                base.data.files[index].view if base else random.Random(seed).randbytes(file.size)
            )
        words = numpy.frombuffer(data.files[2].view, numpy.uint16, files[2].size // 2)
        if base:
            count = int(changed_share * len(words))
            words[numpy.random.default_rng(seed).integers(len(words), size=count)] += 1
        elif compress:
            words &= 0x0F0F
        return encode_upload(data, base.data if base else None, compress)


class Peer:
    def __init__(self, config, kind, address, versions):
        self.address = address
        self.node = BroadcastNode(config, kind, address)
        self.on_corruption = lambda data, cause: None
        self.relay = Relay(self.node, lambda data, cause: self.on_corruption(data, cause))
        self.server = Server(config, address, Router())
        self.node.attach_server(self.server)
        self._versions = versions
        self._update_ids = set()

    @property
    def source_count(self):
        return len(self.node._links.sources)

    def serve_upload(self, upload, is_complete=True):
        self._update_ids.add(upload.manifest.update_id)
        return self.node.serve_version(upload, is_complete=is_complete)

    def start_download(self, upload, base_data=None, lag=NO_LAG):
        self._update_ids.add(upload.manifest.update_id)
        return self.relay.start_download(
            self._versions.allocate_data(upload.manifest), base_data, lag
        )

    async def stop(self):
        self.node.close()
        await self.server.__aexit__()
        for update_id in self._update_ids:
            await self.node.withdraw_version(update_id)


class Swarm(contextlib.AsyncExitStack):
    """The first `origin_count` origins that are added have the configured origin addresses."""

    def __init__(self, origin_count=3):
        super().__init__()
        self.versions = self.enter_context(Versions())
        self.create_upload = self.versions.create_upload
        self._network = LoopbackNetwork()
        origins = tuple(self._allocate_address() for _ in range(origin_count))
        self.config = ClusterConfig(origins, FLEET_TOKEN, PUBLISH_TOKEN)
        self._unused_origin_addresses = list(origins)

    @property
    def ip_address(self):
        return self._network.local_host.ip_address

    async def add_peer(self, kind=NodeKind.AGENT, parents=()):
        """Return once the links to the peers `parents` are open."""
        is_origin = kind is NodeKind.ORIGIN
        address = self._unused_origin_addresses.pop(0) if is_origin else self._allocate_address()
        peer = Peer(self.config, kind, address, self.versions)
        await peer.server.__aenter__()
        self.push_async_callback(peer.stop)
        peer.node.set_parents([parent.address for parent in parents])
        await wait_until_async(lambda: peer.source_count == len(set(parents)))
        return peer

    async def add_fleet(self, agent_count, zone_count=1):
        """Return a publisher, the origins and the agents, with every link open."""
        origins = [await self.add_peer(NodeKind.ORIGIN) for _ in self.config.origins]
        agents = [await self.add_peer() for _ in range(agent_count)]
        topology = Topology()
        for index, agent in enumerate(agents):
            topology.add_host(agent.address, str(index % zone_count))
        topology.rebuild_trees(0.0)
        parents = dict.fromkeys(origins, (ORIGINS,))
        parents |= {agent: topology.get_parents(agent.address) for agent in agents}
        for peer, addresses in parents.items():
            peer.node.set_parents(addresses)
        publisher = await self.add_peer(NodeKind.PUBLISHER)
        publisher.node.set_upload_addresses(self.config.origins)
        await wait_until_async(  # An origin has a link from the publisher, and none from itself.
            lambda: all(
                peer.source_count == len({*items}) + (len(origins) - 1) * (ORIGINS in items)
                for peer, items in parents.items()
            )
        )
        return publisher, origins, agents

    def _allocate_address(self):
        return self._network.allocate_address(self._network.local_host)


async def wait_for_end(download):
    async with asyncio.timeout(60):
        await download.ended.wait()
    download.raise_if_failed()


def assert_equal_content(data, expected):
    pairs = zip(data.files, expected.files, strict=True)
    assert all(bytes(file.view) == bytes(other.view) for file, other in pairs), "content differs"


async def assert_downloaded(upload, *downloads):
    for download in downloads:
        await wait_for_end(download)
        assert download.sink.table.compute_digests() == upload.table.compute_digests()
        assert_equal_content(download.sink.data, upload.data)
