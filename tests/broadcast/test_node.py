import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
import trustme
from blake3 import blake3

from tests.support.cluster import wait_until_async
from tests.support.swarm import Swarm, assert_downloaded, upload_chunks
from weightcast.broadcast import node as node_module
from weightcast.broadcast import pipes
from weightcast.broadcast.link_set import MAX_RESCUE_LINK_COUNT
from weightcast.broadcast.node import NodeKind
from weightcast.codec.chunk_encoder import encode_chunk
from weightcast.config import ClusterConfig, TlsConfig
from weightcast.errors import VersionUnavailableError
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.parallel import hash_all_chunks


@pytest.fixture
async def swarm():
    async with Swarm() as swarm:
        yield swarm


@pytest.mark.parametrize(("agent_count", "zone_count"), [(1, 1), (2, 1), (13, 1), (12, 2)])
async def test_every_node_receives_dense_and_sparse_versions(swarm, agent_count, zone_count):
    publisher, origins, agents = await swarm.add_fleet(agent_count, zone_count)
    nodes = origins + agents
    base, base_copies = None, [None] * len(nodes)
    for seed in range(2):
        version = swarm.create_version(seed, base)
        previous_bytes = [node.downloaded_bytes for node in nodes]
        downloads = [
            swarm.start_download(node, version, base_copy)
            for node, base_copy in zip(nodes, base_copies, strict=True)
        ]
        upload_chunks(publisher.start_upload(version), version, base)
        await assert_downloaded(version, *downloads)
        base, base_copies = version, [download.store.data for download in downloads]
    for node, previous in zip(nodes, previous_bytes, strict=True):
        assert node.downloaded_bytes - previous < version.manifest.total_size / 5


async def test_publisher_trims_the_learners_heap_once_after_an_upload(swarm, monkeypatch):
    trim_tasks = []
    monkeypatch.setattr(node_module, "trim_heap", lambda: trim_tasks.append(asyncio.current_task()))
    monkeypatch.setattr(node_module, "COMPRESSED_RETENTION_SECONDS", 0.01)
    publisher = await swarm.add_node(NodeKind.PUBLISHER)
    monkeypatch.setattr(publisher._cache, "free_unused_payloads", free_payloads := Mock())

    async def wait_for_idle_intervals():
        expected_count = free_payloads.call_count + 3
        await wait_until_async(lambda: free_payloads.call_count >= expected_count)

    await wait_for_idle_intervals()
    assert not trim_tasks
    origin = await swarm.add_node(NodeKind.ORIGIN)
    publisher.set_sinks([swarm.addresses[origin]])
    version = swarm.create_version(1)
    download = swarm.start_download(origin, version)
    upload_chunks(publisher.start_upload(version), version)
    await assert_downloaded(version, download)
    await wait_for_idle_intervals()
    trim_count = trim_tasks.count(swarm.tasks[publisher])
    await wait_for_idle_intervals()
    assert trim_tasks.count(swarm.tasks[publisher]) == trim_count > 0


async def test_chunks_are_relayed_before_the_upload_is_complete(swarm):
    publisher, origins, agents = await swarm.add_fleet(4)
    version = swarm.create_version(1)
    downloads = [swarm.start_download(node, version) for node in origins + agents]
    upload = publisher.start_upload(version)
    upload_chunks(upload, version, indexes=range(1, version.layout.chunk_count))
    await wait_until_async(lambda: all(download.missing_count == 1 for download in downloads))
    upload_chunks(upload, version, indexes=[0])
    await assert_downloaded(version, *downloads)


async def test_transfer_resumes_when_an_origin_and_relays_die_halfway(swarm):
    publisher, origins, agents = await swarm.add_fleet(10)
    version = swarm.create_version(1)
    downloads = {node: swarm.start_download(node, version) for node in origins + agents}
    upload = publisher.start_upload(version)
    upload_chunks(upload, version, indexes=range(16))
    await wait_until_async(lambda: downloads[agents[0]].missing_count < version.layout.chunk_count)
    upload_chunks(upload, version, indexes=range(16, version.layout.chunk_count))
    for node in (origins[0], *agents[:3]):
        await swarm.stop_node(node)
        del downloads[node]
    await assert_downloaded(version, *downloads.values())


async def test_source_that_hangs_inside_a_chunk_is_replaced(swarm, monkeypatch):
    version = swarm.create_version(1)
    hanging_source, healthy_source = await swarm.add_node(), await swarm.add_node()
    hanging_source.serve(version)
    is_hanging, is_released = threading.Event(), threading.Event()
    swarm.callback(is_released.set)
    send_file = pipes.os.sendfile

    def send_half_then_hang(output, descriptor, offset, length):
        if is_hanging.is_set() or length < 100:
            return send_file(output, descriptor, offset, length)
        sent_size = send_file(output, descriptor, offset, length // 2)
        is_hanging.set()
        is_released.wait(60)
        return sent_size

    monkeypatch.setattr(pipes.os, "sendfile", send_half_then_hang)
    receiver = await swarm.add_node(sources=[hanging_source, healthy_source])
    download = swarm.start_download(receiver, version)
    await wait_until_async(is_hanging.is_set)
    healthy_source.serve(version)
    await assert_downloaded(version, download)


async def test_corrupt_stored_chunk_is_rejected_and_repaired(swarm):
    version = swarm.create_version(1)
    source = await swarm.add_node()
    source.serve(version)
    relay = await swarm.add_node(sources=[source])
    relay_download = swarm.start_download(relay, version)
    await assert_downloaded(version, relay_download)
    relay_download.store.data.get_chunk(5)[77] ^= 1
    receiver = await swarm.add_node(sources=[relay])
    await assert_downloaded(version, swarm.start_download(receiver, version), relay_download)
    assert receiver.rejected_chunk_count == 1


async def relay_versions(swarm, version_count):
    """Return an origin that has received successive sparse versions, and those versions."""
    publisher, origins, _ = await swarm.add_fleet(0)
    versions, copy = [], None
    for seed in range(version_count):
        base = versions[-1] if versions else None
        versions.append(swarm.create_version(seed, base))
        download = swarm.start_download(origins[0], versions[-1], copy)
        upload_chunks(publisher.start_upload(versions[-1]), versions[-1], base)
        await assert_downloaded(versions[-1], download)
        copy = download.store.data
    return origins[0], versions


async def test_lagging_node_applies_a_chain_of_deltas(swarm):
    source, versions = await relay_versions(swarm, 4)
    lagging_node = await swarm.add_node(sources=[source])
    await assert_downloaded(
        versions[3], swarm.start_download(lagging_node, versions[3], versions[0])
    )
    assert lagging_node.downloaded_bytes < versions[3].manifest.total_size / 10


async def test_wrong_base_content_falls_back_to_raw_chunks(swarm):
    source, versions = await relay_versions(swarm, 2)
    versions[0].get_chunk(3)[0] ^= 1
    receiver = await swarm.add_node(sources=[source])
    await assert_downloaded(versions[1], swarm.start_download(receiver, versions[1], versions[0]))
    assert receiver.rejected_chunk_count == 1


async def test_corrupt_delta_falls_back_to_a_raw_chunk(swarm):
    source, versions = await relay_versions(swarm, 2)
    payload = source._cache.find_chunk(versions[1].update_id, 4, versions[0].update_id, 1 << 20)[1]
    payload[len(payload) // 2] ^= 0xFF
    receiver = await swarm.add_node(sources=[source])
    await assert_downloaded(versions[1], swarm.start_download(receiver, versions[1], versions[0]))
    assert receiver.rejected_chunk_count == 1


async def test_download_continues_when_its_base_is_withdrawn(swarm):
    source, versions = await relay_versions(swarm, 2)
    receiver = await swarm.add_node(sources=[source])
    receiver.serve(versions[0])
    download = swarm.start_download(receiver, versions[1], versions[0])
    await receiver.withdraw(versions[0].update_id)
    versions[0].files[2].view[:1000] = bytes(1000)
    await assert_downloaded(versions[1], download)


async def test_trusted_digests_replace_self_consistent_wrong_content(swarm):
    version = swarm.create_version(1)
    forgery = swarm.allocate_data(version.manifest)
    hash_all_chunks(forgery)
    forger, honest_source = await swarm.add_node(), await swarm.add_node()
    forger.serve(forgery)
    receiver = await swarm.add_node(sources=[forger, honest_source])
    download = swarm.start_download(receiver, version)
    await assert_downloaded(forgery, download)
    download.require_digests(bytes(version.chunk_digests))
    honest_source.serve(version)
    await assert_downloaded(version, download)


async def test_withdrawn_download_fails_its_waiter(swarm):
    node, version = await swarm.add_node(), swarm.create_version(1)
    waiter = asyncio.create_task(swarm.start_download(node, version).wait_complete())
    await node.withdraw(version.update_id)
    with pytest.raises(VersionUnavailableError, match=version.update_id):
        await waiter


async def test_origin_bounds_its_rescue_links(swarm):
    origin, version = await swarm.add_node(NodeKind.ORIGIN), swarm.create_version(1, size=1000)
    origin.serve(version)
    agents = [await swarm.add_node() for _ in range(MAX_RESCUE_LINK_COUNT + 1)]
    downloads = [swarm.start_download(agent, version) for agent in agents]
    for agent in agents[:-1]:
        agent.set_rescue_sources([swarm.addresses[origin]])
    await assert_downloaded(version, *downloads[:-1])
    agents[-1].set_rescue_sources([swarm.addresses[origin]])
    await asyncio.sleep(0.5)
    assert agents[-1].downloaded_bytes == 0
    agents[0].set_rescue_sources([])
    await assert_downloaded(version, downloads[-1])


async def test_transfer_over_tls(swarm, tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    certificate = authority.issue_cert(swarm.ip_address)
    certificate.private_key_and_cert_chain_pem.write_to_path(tmp_path / "server.pem")
    tls = TlsConfig(str(tmp_path / "ca.pem"), str(tmp_path / "server.pem"))
    swarm.config = ClusterConfig((), swarm.config.fleet_token, swarm.config.publish_token, tls=tls)
    publisher, origins, agents = await swarm.add_fleet(2)
    version = swarm.create_version(1)
    downloads = [swarm.start_download(node, version) for node in origins + agents]
    upload_chunks(publisher.start_upload(version), version)
    await assert_downloaded(version, *downloads)


async def test_delta_arrives_again_before_the_loop_handles_its_rejected_copy(swarm):
    base = swarm.create_version(0, size=256 * 1024)
    version = swarm.create_version(1, base, size=256 * 1024)
    source = await swarm.add_node()
    receiver = await swarm.add_node(sources=[source])
    (link,) = await wait_until_async(lambda: list(receiver._links.sources.values()))
    download = swarm.start_download(receiver, version, base)
    store, index = download.store, version.layout.chunk_count - 1
    download._decoder_pool = swarm.enter_context(ThreadPoolExecutor(1))

    def receive_delta(chunk):
        digests = version.get_chunk_digest(index), blake3(chunk.payload).digest()
        outcome = link.pipe._store_payload(store, index, chunk, *digests)
        receiver.handle_arrival(link, pipes.Arrival(store, index, False, 0, outcome, chunk))

    receive_delta(EncodedChunk(Encoding.DELTA, b"corrupt"))
    download._decoder_pool.submit(int).result()  # Blocks the loop until that copy is rejected.
    may_decode = threading.Event()
    download._decoder_pool.submit(may_decode.wait, 60)
    receive_delta(encode_chunk(version, index, base, compress=False))
    await wait_until_async(lambda: download._decoding_count < 2)
    may_decode.set()
    await wait_until_async(lambda: store.is_verified(index))
    source.serve(version)
    await assert_downloaded(version, download)
