"""A change of a version's memory that no file status shows is found by its checksums."""

import asyncio

import pytest

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.forgery import create_checksum_collision
from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from tests.support.http_api import compute_tokens, create_weights, get_token_ids, open_http_api
from tests.support.worker_targets import set_target
from weightcast.agent import slot_monitor
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine
from weightcast.format.chunk_table import ChunkRow
from weightcast.store.content import ContentStore
from weightcast.system.tasks import cancel_tasks


@pytest.mark.parametrize("is_format_1", [False, True])
@pytest.mark.parametrize("changed_version", [1, 2])
async def test_recheck_revokes_only_the_changed_version(
    tmp_path, monkeypatch, changed_version, is_format_1
):
    monkeypatch.setattr(slot_monitor, "MIN_RECHECK_INTERVAL_SECONDS", 3600.0)
    async with open_host(tmp_path) as host:
        for version in (1, 2):
            await install_version(host, version)
            data = host.get_data(version)
            for index in range(data.layout.chunk_count if is_format_1 else 0):
                data.table.set_row(index, ChunkRow(data.table.get_row(index).digest))
        task = asyncio.create_task(host.run())
        host.get_data(changed_version).files[0].view[-1] ^= 1
        host.recheck_versions()
        await wait_until_async(lambda: host.get_versions() == [3 - changed_version])
        assert host.get_state().is_admitting == (changed_version == 1)
        await cancel_tasks([task])


def flip_last_bit(data):
    data.files[0].view[-1] ^= 1


def write_checksum_collision(data, index=-1):
    chunk = data.get_chunk(index % data.layout.chunk_count)
    chunk[:] = create_checksum_collision(chunk)


@pytest.mark.parametrize("index", [0, 1])
async def test_recheck_finds_a_change_that_keeps_the_checksum(tmp_path, monkeypatch, index):
    monkeypatch.setattr(slot_monitor, "MIN_RECHECK_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(slot_monitor, "RECHECK_CPU_SHARE", 1.0)
    async with open_host(tmp_path) as host:
        for version in (1, 2):
            await install_version(host, version)
        write_checksum_collision(host.get_data(1), index)
        task = asyncio.create_task(host.run())
        await wait_until_async(lambda: host.get_versions() == [2])
        await cancel_tasks([task])


async def test_relay_reports_a_rejected_chunk_that_keeps_its_checksum(tmp_path):
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
        corrupt_indexes = []
        store = ContentStore(host.get_data(1), on_corruption=corrupt_indexes.append)
        write_checksum_collision(store.data, 1)
        for index in (0, 1):
            store.check_chunk(index)
        assert corrupt_indexes == [1]


@pytest.mark.parametrize("change_content", [flip_last_bit, write_checksum_collision])
@pytest.mark.parametrize("window_seconds", [0.0, 500.0])
async def test_copy_of_changed_bytes_does_not_outlive_its_slot(
    tmp_path, window_seconds, change_content
):
    engine = StandinEngine(0.005, max_loaded_versions=1)
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
        change_content(host.get_data(1))
        async with run_executor(tmp_path, engine, reload_deadline_seconds=1e6) as executor:
            await wait_for_serving_version(executor, 1)
            executor.start(GenerationRequest("prompt", 1 << 20), sink := RecordingSink())
            await set_target(host, executor, 2, 1)
            await install_version(host, 2)

            await host.evict(1, window_seconds)

            token_count = len(sink.token_ids)
            await wait_until_async(lambda: sink.outcome or len(sink.token_ids) > token_count)
            assert sink.outcome == "version_evicted"


def flip_weight_byte(process_id, path):
    """Write through the mapping of the test's agent, as a fault of the memory would."""
    with open(f"/proc/{process_id}/maps") as maps:
        rows = [row for row in map(str.split, maps) if row[1] == "rw-s"]
    (addresses,) = (row[0] for row in rows if int(row[4]) == path.stat().st_ino)
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        memory.seek(int(addresses.split("-")[0], 16) + path.stat().st_size - 1)
        memory.write(bytes([path.read_bytes()[-1] ^ 1]))


async def test_agent_revokes_and_replaces_a_version_whose_memory_changed(start_cluster):
    cluster = start_cluster(
        origin_count=1, agent_count=1, worker_arguments=["--step-interval-seconds", "0.01"]
    )
    (agent,), (worker,) = cluster.agents, cluster.workers
    async with open_http_api(cluster) as api:
        await api.publish(1)
        stream = await api.open_stream(worker, prompt="s", max_tokens=1_000_000)
        await stream.read(1)
        with weightcast.LocalVersions(cluster.memory_directory / "agent0") as versions:
            await asyncio.to_thread(versions.wait_for_version, 1)
            pin = versions.pin_current_version()
            flip_weight_byte(agent.pid, next(pin.directory.glob("*.safetensors")))
            await wait_until_async(lambda: not pin.is_valid())
            assert "error" in (await stream.read())[-1]
            assert "differs from its checksum" in agent.read_log(100)

            async def try_completion():
                status, body = await api.complete(worker, prompt="a", max_tokens=50)
                return status == 200 and body

            body = await wait_until_async(try_completion)
            assert get_token_ids([body]) == compute_tokens(1, "a", 50)
            with versions.pin_current_version() as pin:
                assert pin.load_tensors()["weight"].data == create_weights(1)
