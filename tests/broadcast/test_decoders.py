import contextlib
import os
import signal

import pytest

from tests.support.cluster import wait_until_async
from tests.support.swarm import Swarm, assert_downloaded, upload_chunks
from weightcast.broadcast import chunk_store, decoders
from weightcast.broadcast.node import NodeKind
from weightcast.config import MIB
from weightcast.format.manifest import FileSpec, Manifest
from weightcast.publisher.encoder_pool import EncoderPool

PROCESS_COUNT = 4


@pytest.mark.parametrize("killed_count", [0, 1])
async def test_large_version_is_rebuilt_by_processes_or_else_by_threads(killed_count, monkeypatch):
    thread_indexes = []
    decode = chunk_store.decode_and_hash_chunk

    def decode_on_thread(chunk, target, index, base):
        thread_indexes.append(index)
        return decode(chunk, target, index, base)

    monkeypatch.setattr(chunk_store, "decode_and_hash_chunk", decode_on_thread)
    monkeypatch.setattr(decoders, "decoder_processes", pool := EncoderPool(is_background=True))
    monkeypatch.setattr(decoders, "get_thread_count", lambda: PROCESS_COUNT)
    monkeypatch.setattr(decoders, "MIN_SIZE_FOR_PROCESSES", 4 * MIB)
    async with Swarm() as swarm:
        swarm.enter_context(contextlib.closing(pool))
        source = await swarm.add_node(NodeKind.ORIGIN)
        agent = await swarm.add_node(sources=[source])
        swarm.start_download(agent, swarm.create_version(0, size=MIB))
        assert not pool._parent_processes
        base = swarm.create_version(1, size=8 * MIB)
        version = swarm.create_version(2, base, size=8 * MIB)
        download = swarm.start_download(agent, version, base)
        await wait_until_async(lambda: pool.count_ready_processes() == PROCESS_COUNT)
        if killed_count:
            os.kill(pool._processes[1].channels[0].pid, signal.SIGKILL)
        upload_chunks(source.start_upload(version), version, base)
        await assert_downloaded(version, download)
        source.serve(dense_version := swarm.create_version(3, size=8 * MIB))
        await assert_downloaded(dense_version, swarm.start_download(agent, dense_version))
    weight_indexes = version.layout.get_file_chunks(2)
    expected_indexes = {i for i in weight_indexes if killed_count and i % PROCESS_COUNT == 1}
    assert set(thread_indexes) & set(weight_indexes) == expected_indexes
    assert agent.rejected_chunk_count == 0


@pytest.mark.parametrize(
    ("size_mib", "chunk_mib", "core_count", "expected_for_agent", "expected_for_origin"),
    [
        (64, 4, 8, False, False),
        (256, 1, 8, False, False),
        (256, 4, 8, False, True),
        (1024, 2, 8, True, True),
        (1024, 16, 2, False, False),
    ],
)
def test_origin_also_uses_processes_for_smaller_sparse_versions(
    size_mib, chunk_mib, core_count, expected_for_agent, expected_for_origin, monkeypatch
):
    monkeypatch.setattr(decoders, "get_thread_count", lambda: core_count)
    monkeypatch.setattr(decoders, "_is_origin", False)
    manifest = Manifest("0" * 32, (FileSpec("w", size_mib * MIB),), chunk_mib * MIB)
    assert decoders.uses_processes(manifest) == expected_for_agent
    decoders.configure_origin_decoders()
    assert decoders.uses_processes(manifest) == expected_for_origin
