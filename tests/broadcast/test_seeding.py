"""Ranks that seed the hosts of two partitions. The origins could send every chunk at any time."""

import asyncio
import random
import threading
import uuid
from unittest.mock import MagicMock

import pytest

from tests.support.cluster import wait_until_async
from tests.support.forgery import ForgedSource
from tests.support.swarm import CHUNK_SIZE, Swarm, assert_downloaded, encode_upload, wait_for_end
from weightcast.broadcast.messages import LinkPurpose
from weightcast.broadcast.node import NodeKind
from weightcast.broadcast.state import schedule
from weightcast.broadcast.state.topology import ORIGINS, Topology
from weightcast.fleet.messages import TreeRoots
from weightcast.format.manifest import ChunkRange, FileSpec, Manifest
from weightcast.format.partition import Partition
from weightcast.format.version_data import VersionData
from weightcast.publisher.seeder import Seeder, interleave_partitions
from weightcast.system.mapped_file import get_empty_file

RANK_COUNT = 3
FILES = (
    FileSpec("config", 10),
    *(
        FileSpec(f"weights-{partition}-{rank}", 8 * CHUNK_SIZE, partition, rank)
        for partition in range(2)
        for rank in range(RANK_COUNT)
    ),
)
RANK_SIZE = 16 * CHUNK_SIZE


class SeededFleet:
    async def start(self, swarm):
        self.swarm = swarm
        data = swarm.versions.allocate_data(
            Manifest(uuid.uuid4().hex, FILES, CHUNK_SIZE, partition_count=2)
        )
        for index, file in enumerate(data.files):
            file.view[:] = random.Random(index).randbytes(file.size)
        self.upload = encode_upload(data)
        self.origins = [await swarm.add_peer(NodeKind.ORIGIN) for _ in swarm.config.origins]
        for origin in self.origins:
            origin.serve_upload(self.upload)
        self.hosts = {await swarm.add_peer(): Partition(index % 2, 2) for index in range(4)}
        self.build_trees()
        self.ranks = [await swarm.add_peer(NodeKind.PUBLISHER) for _ in range(RANK_COUNT)]
        for rank, peer in enumerate(self.ranks):
            peer.node.set_seeded_addresses([host.address for host in self.hosts], rank)
        source_count = 1 + len(self.origins) + RANK_COUNT
        await wait_until_async(lambda: {h.source_count for h in self.hosts} == {source_count})

    @property
    def origin_bytes(self):
        return sum(origin.node.uploaded_bytes for origin in self.origins)

    def build_trees(self):
        topology = Topology()
        for host, partition in self.hosts.items():
            topology.add_host(host.address, "", partition)
        topology.rebuild_trees(0.0)
        for host in self.hosts:
            host.node.set_parents(topology.get_parents(host.address))

    def encode_files(self, *ranks, source=None):
        layout = self.upload.data.layout
        for rank in ranks:
            transfer = self.ranks[rank].serve_upload(source or self.upload, is_complete=False)
            mask = sum(layout.get_file_mask(i) for i, file in enumerate(FILES) if file.rank == rank)
            transfer.add_chunks(mask, is_verified=True)

    def start_downloads(self):
        self.downloads, manifest = {}, self.upload.manifest
        for host, partition in self.hosts.items():
            pairs = zip(FILES, self.swarm.versions.allocate_data(manifest).files, strict=True)
            files = [
                f if spec.is_in_partition(partition) else get_empty_file() for spec, f in pairs
            ]
            data = VersionData(manifest, files, partition)
            self.downloads[host] = host.relay.start_download(data, None)

    async def assert_downloaded(self):
        for host, partition in self.hosts.items():
            await wait_for_end(self.downloads[host])
            data = self.downloads[host].sink.data
            assert data.table.compute_digests(partition) == self.upload.table.compute_digests(
                partition
            )
            for index in data.layout.list_chunks(partition):
                assert bytes(data.get_chunk(index)) == bytes(self.upload.data.get_chunk(index))


@pytest.fixture
async def fleet(monkeypatch):
    monkeypatch.setattr(schedule, "SEEDER_TIMEOUT_SECONDS", 600.0)
    async with Swarm() as swarm:
        await (fleet := SeededFleet()).start(swarm)
        yield fleet


def create_blocking_source(upload, is_released):
    source = ForgedSource(upload, {})

    def read_payload(*arguments):
        is_released.wait(60)
        return upload.read_payload(*arguments)

    source.read_payload = read_payload
    return source


async def test_ranks_send_each_partition_and_the_origins_nothing(fleet):
    fleet.encode_files(0, 1, 2)
    fleet.start_downloads()
    await fleet.assert_downloaded()
    assert fleet.origin_bytes == 0


async def test_origins_do_not_replace_a_rank_that_is_only_late(fleet):
    fleet.encode_files(0, 1)
    fleet.encode_files(
        2, source=create_blocking_source(fleet.upload, released := threading.Event())
    )
    fleet.start_downloads()
    await asyncio.sleep(1.0)
    released.set()
    await fleet.assert_downloaded()
    assert fleet.origin_bytes == 0


@pytest.mark.parametrize("fault", ["dead", "hung", "unreachable", "next_upload", "damaging"])
async def test_origins_send_the_files_of_a_failed_rank(fleet, fault, monkeypatch):
    fleet.encode_files(0, 1)
    rank, is_released = fleet.ranks[2], threading.Event()
    if fault in ("dead", "hung"):
        fleet.encode_files(2, source=create_blocking_source(fleet.upload, is_released))
    elif fault == "damaging":
        indexes = range(fleet.upload.data.layout.chunk_count)
        header = fleet.upload.read_payload(0, None)[0]
        forgeries = dict.fromkeys(indexes, (header, memoryview(bytes(CHUNK_SIZE))))
        fleet.encode_files(2, source=ForgedSource(fleet.upload, forgeries))
    elif fault == "unreachable":
        rank.node.close()
    fleet.start_downloads()
    await wait_until_async(lambda: fleet.ranks[0].node.uploaded_bytes)
    if fault == "dead":
        rank.node.close()
    elif fault == "hung":
        monkeypatch.setattr(schedule, "SEEDER_TIMEOUT_SECONDS", 0.5)
    try:
        await fleet.assert_downloaded()
    finally:
        is_released.set()
    await wait_until_async(lambda: fleet.origin_bytes >= RANK_SIZE)


@pytest.mark.parametrize("fault", ["dead", "hung"])
async def test_ranks_send_the_stripes_of_a_failed_root(fleet, fault):
    del fleet.hosts[root := next(iter(fleet.hosts))]  # It starts no download.
    if fault == "dead":
        root.node.close()
        await root.server.__aexit__()
    fleet.encode_files(0, 1, 2)
    fleet.start_downloads()
    await fleet.assert_downloaded()
    assert fleet.origin_bytes == 0


async def test_link_of_a_fenced_publisher_does_not_hide_the_new_rank(fleet):
    old_rank = await fleet.swarm.add_peer(NodeKind.PUBLISHER)
    old_rank.node.set_seeded_addresses([host.address for host in fleet.hosts], 0)

    def count_seeders(host):
        return sum(link.purpose is LinkPurpose.SEED for link in host.node._links.sources.values())

    await wait_until_async(lambda: {*map(count_seeders, fleet.hosts)} == {RANK_COUNT + 1})
    fleet.encode_files(0, 1, 2)
    fleet.start_downloads()
    await fleet.assert_downloaded()
    assert fleet.origin_bytes == 0


async def test_host_with_an_older_base_gets_a_chain_of_deltas_instead_of_the_ranks_content():
    async with Swarm(origin_count=1) as swarm:
        first = swarm.create_upload(1)
        second = swarm.create_upload(2, first)
        third = swarm.create_upload(3, second)
        source, rank = await swarm.add_peer(), await swarm.add_peer(NodeKind.PUBLISHER)
        origin, host = await swarm.add_peer(NodeKind.ORIGIN, [source]), await swarm.add_peer()
        for upload, base in ((second, first), (third, second)):
            source.serve_upload(upload)
            await wait_for_end(origin.start_download(upload, base.data))
        seeder = Seeder(MagicMock(config=swarm.config), rank.node, 0)
        for upload in (second, third):
            rank.serve_upload(upload)
            seeder.seed_upload(upload.manifest, is_sparse=True)
        seeder._handle_roots(MagicMock(), TreeRoots({host.address: Partition(0, 1)}))
        host.node.set_parents([ORIGINS])
        await wait_until_async(lambda: host.source_count == 2)
        await assert_downloaded(third, host.start_download(third, first.data))
        assert rank.node.uploaded_bytes == 0
        assert host.node.downloaded_bytes < third.data.size / 4


def test_rank_encodes_its_partitions_in_proportion_to_their_sizes():
    manifest = Manifest("0" * 32, (FileSpec("a", 4, 0), FileSpec("b", 2, 1)), CHUNK_SIZE)
    windows = [
        ChunkRange(i, j, 1) for i, file in enumerate(manifest.files) for j in range(file.size)
    ]
    file_indexes = [window.file_index for window in interleave_partitions(manifest, windows)]
    assert file_indexes == [0, 1, 0, 0, 1, 0]


@pytest.mark.parametrize("is_stalled", [False, True])
async def test_closing_rank_waits_for_its_hosts_unless_they_stall(fleet, monkeypatch, is_stalled):
    timeout_seconds = 0.2 if is_stalled else 600.0
    monkeypatch.setattr("weightcast.publisher.seeder.SEEDER_TIMEOUT_SECONDS", timeout_seconds)
    node, manifest, released = fleet.ranks[2].node, fleet.upload.manifest, threading.Event()
    fleet.encode_files(0, 1)
    fleet.encode_files(2, source=create_blocking_source(fleet.upload, released))
    monkeypatch.setattr(node, "set_seeded_addresses", MagicMock())  # Keeps the links open.
    (seeder := Seeder(MagicMock(), node, 2)).seed_upload(manifest, is_sparse=False)
    fleet.start_downloads()
    await wait_until_async(lambda: node.is_seeding(manifest.update_id))
    wait = asyncio.create_task(seeder.wait_for_hosts())
    await asyncio.wait([wait], timeout=20.0 if is_stalled else 1.0)
    assert wait.done() == is_stalled
    released.set()
    await asyncio.wait_for(wait, 20.0)
    node.close()
    await fleet.assert_downloaded()
    assert is_stalled or fleet.origin_bytes == 0
