"""A version that exceeds a control group's memory limit is refused before it is allocated."""

import asyncio
import os
import tempfile
from pathlib import Path

import numpy
import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import create_files, create_manifest, install_version, open_host
from weightcast import InsufficientSpaceError, Publisher
from weightcast.agent import memory_limit, slot_cache
from weightcast.config import GIB, MIB
from weightcast.fleet.messages import HostPlan
from weightcast.system import available_memory
from weightcast.system.mapped_file import MappedFile
from weightcast.system.tasks import cancel_tasks


@pytest.fixture
def tmpfs_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


@pytest.fixture
def limit_memory(monkeypatch, tmpfs_directory):
    """Only the files in `tmpfs_directory` count as the group's usage."""

    def set_limit(limit_bytes):
        def read_headrooms(*arguments):
            used_bytes = sum(path.stat().st_blocks * 512 for path in tmpfs_directory.rglob("*"))
            yield limit_bytes - used_bytes

        monkeypatch.setattr(available_memory, "read_memory_headrooms", read_headrooms)

    monkeypatch.setattr(memory_limit, "read_private_memory_bytes", lambda: GIB)
    return set_limit


async def test_host_keeps_updating_with_the_slots_that_fit(tmpfs_directory, limit_memory):
    limit_memory(20 * MIB)
    async with open_host(tmpfs_directory) as host:
        await host.prepare_free_slots(create_manifest(create_files(0, 8 * MIB)))
        for version in (1, 2):
            await install_version(host, version, create_files(version, 8 * MIB))
        with pytest.raises(InsufficientSpaceError, match="memory limit"):
            await install_version(host, 3, create_files(3, 8 * MIB))
        assert not host.has_free_slot
        await host.evict(1, 0.0)
        await install_version(host, 3, create_files(3, 8 * MIB))
        assert host.get_versions() == [2, 3]
        assert host.get_state().resident_bytes < 17 * MIB


async def test_host_reloads_once_it_has_space_again(tmpfs_directory, limit_memory, monkeypatch):
    monkeypatch.setattr(slot_cache, "FILL_RETRY_SECONDS", 0.05)
    async with open_host(tmpfs_directory, 6) as host:

        async def reload_version(version):
            await host.acquire_slot(create_manifest(create_files(version)))

        for version in (2, 3):
            await install_version(host, version)
        limit_memory(0)
        cache = slot_cache.SlotCache(host, reload_version)
        cache.set_plan(HostPlan((1, 2)))
        task = asyncio.create_task(cache.run())
        try:
            await wait_until_async(lambda: cache.fill_counts["failed"])
            limit_memory(GIB)
            await wait_until_async(lambda: cache.fill_counts["succeeded"])
        finally:
            await cancel_tasks([task])


async def test_version_that_exceeds_the_machines_memory_is_refused(
    tmpfs_directory, tmp_path, monkeypatch
):
    (meminfo_path := tmp_path / "meminfo").write_text("MemAvailable: 2048 kB\nSwapFree: 1024 kB\n")
    monkeypatch.setattr(available_memory, "MEMINFO_PATH", str(meminfo_path))
    async with open_host(tmpfs_directory) as host:
        with pytest.raises(InsufficientSpaceError, match=f"available_bytes={3 * MIB}"):
            await install_version(host, 1, create_files(1, 8 * MIB))


def test_limit_applies_only_to_files_in_memory(tmpfs_directory, limit_memory):
    limit_memory(MIB)
    with pytest.raises(InsufficientSpaceError, match="memory limit"):
        MappedFile.open_path(tmpfs_directory / "weights", 2 * MIB)
    with open("/proc/self/status") as file:
        available_memory.check_file_memory(file.fileno(), 2 * MIB)


def test_learner_gets_an_error_and_can_publish_later(start_cluster, tmpfs_directory, limit_memory):
    start_cluster(agent_count=0, gateway_count=0)
    weights = {"weight": numpy.frombuffer(os.urandom(24 * MIB), numpy.uint8)}
    with Publisher(spool_directory=tmpfs_directory) as publisher:
        limit_memory(16 * MIB)
        for source in (weights, iter(weights.items())):
            with pytest.raises(InsufficientSpaceError, match="memory limit"):
                publisher.publish(source)
        limit_memory(64 * MIB)
        assert publisher.publish(weights).version == 1
