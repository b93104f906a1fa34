"""The disk, the descriptors and the memory of real origin processes."""

import asyncio
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import weightcast
from tests.support.archive import Archive, read_process_field
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.packs import (
    ManualUpload,
    count_descriptors,
)
from tests.support.weights import create_version_data, generate_bf16_words
from weightcast.archive.fetch import fetch_version
from weightcast.archive.retention import FULL_COPY_INTERVAL
from weightcast.config import MIB
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.errors import (
    InsufficientSpaceError,
)


def test_full_disk_fails_the_publish_until_space_is_freed(tmp_path, start_cluster):
    disk = tmp_path / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "test", disk]).returncode:
        pytest.skip("needs the right to mount a tmpfs")
    try:
        cluster = start_cluster(
            agent_count=0, gateway_count=0, disk_directory=disk, log_directory=tmp_path / "logs"
        )
        with weightcast.Publisher() as publisher:
            archive = Archive(cluster, publisher, tmp_path)
            archive.publish_dense()
            archive.wait_for_packs()
            usage = os.statvfs(disk)
            (disk / "filler").write_bytes(bytes(usage.f_bavail * usage.f_frsize - MIB))

            with pytest.raises(InsufficientSpaceError, match=str(disk)):
                archive.publish_dense()

            archive.assert_fetchable(1)
            (disk / "filler").unlink()
            archive.publish_dense()
            archive.assert_fetchable(1, 2)
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


def test_origin_without_space_does_not_hold_up_the_others_and_refills_later(start_archive):
    archive = start_archive()
    origin = archive.origins[0]
    origin.command += ["--archive-limit-bytes", str(3 * MIB)]
    origin.restart()
    archive.add_host()

    archive.publish_dense(3)
    archive.publish_sparse()

    archive.wait_for_hosts(4)
    archive.assert_fetchable()
    wait_until(lambda: "no space" in send_request(archive.cluster, origin, "/health")[1])
    wait_until(lambda: not any(origin.data_directory.glob("archive/*.partial")))
    del origin.command[-2:]
    origin.restart()
    archive.wait_for_packs()


@pytest.mark.parametrize("function", ["pwritev", "fsync"])
def test_origin_with_a_stalled_disk_does_not_hold_up_the_others(start_archive, function):
    archive = start_archive()
    origin = archive.origins[0]
    stall_path = archive.restart_with_stall(origin, function)
    archive.add_host()
    archive.publish_dense()
    archive.wait_for_packs()
    stall_path.touch()

    archive.publish_dense()
    archive.publish_sparse(2)

    archive.wait_for_hosts(4)
    archive.assert_fetchable()
    assert archive.read_state(origin).pack_count == 1
    stall_path.unlink()
    archive.wait_for_packs()
    wait_until(lambda: not any(origin.data_directory.glob("archive/*.partial")))


def list_archive_descriptors(origin: ServerProcess) -> list[Path]:
    targets = []
    for link in Path(f"/proc/{origin.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            targets.append(link.readlink())
    return [path for path in targets if path.is_relative_to(origin.data_directory / "archive")]


def test_finished_and_interrupted_transfers_leave_no_descriptor_or_partial_file(start_archive):
    async def interrupt_transfers() -> None:
        upload = ManualUpload(config, create_version_data({"weights.bin": os.urandom(MIB)}))
        await upload.begin(chunk_count=2)
        await upload.disconnect()
        for delay_seconds in (0.02, 0.04, 0.08, 0.16):
            with suppress(TimeoutError):
                fetch = fetch_version(config, 3, archive.directory / "output", overwrite=True)
                await asyncio.wait_for(fetch, delay_seconds)

    archive = start_archive()
    config = archive.cluster.config
    archive.publish({"w": generate_bf16_words(16 * MIB)})
    archive.wait_for_packs()
    archive.wait_for_origins()
    limits = {origin: count_descriptors(origin.pid) for origin in archive.origins}

    archive.publish_sparse(4)
    archive.assert_fetchable()
    asyncio.run(interrupt_transfers())

    for origin, limit in limits.items():
        wait_until(lambda origin=origin: not list_archive_descriptors(origin))
        wait_until(lambda origin=origin, limit=limit: count_descriptors(origin.pid) <= limit)
        assert not any(origin.data_directory.glob("archive/*.partial"))


def test_memory_does_not_grow_with_the_model_its_chain_or_its_readers(start_archive):
    def sample_memory() -> None:
        while not is_done.wait(0.005):
            for origin in archive.origins:
                peaks[origin] = max(peaks[origin], read_anonymous_bytes(origin))

    def read_anonymous_bytes(origin: ServerProcess) -> int:
        fields = ("RssAnon", "RssShmem")
        return 1024 * sum(read_process_field(origin, "status", field) for field in fields)

    archive = start_archive()
    generator = np.random.default_rng(0)
    words = generator.integers(0, 1 << 64, 64 * MIB, np.uint64).view(np.uint16)
    idle_bytes = {origin: read_anonymous_bytes(origin) for origin in archive.origins}
    peaks, is_done = dict(idle_bytes), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        sampling = pool.submit(sample_memory)
        try:
            for _ in range(FULL_COPY_INTERVAL + 1):
                words[generator.integers(0, words.size, words.size // 2000)] += 1
                head = archive.publish({"w": words}).version
            archive.wait_for_packs()  # `publish` waits only for a majority, for each base too.
            assert archive.read_chain_length(archive.origins[0], head) > 16
            for index in range(8):  # In zones of their own, so that each reads from the origins.
                agent = archive.add_host("--zone", f"zone{index}")
                # Their threads allocate gigabytes of slots at once, and would starve the origins.
                os.setpriority(os.PRIO_PROCESS, agent.pid, 10)
            archive.assert_fetchable(head)
            archive.wait_for_hosts(head)
            head = archive.publish({"w": words}).version  # Its base gets a full copy.
            archive.wait_for_packs(head)
            wait_until(lambda: archive.read_chain_length(archive.origins[0], head) == 2)
        finally:
            is_done.set()
        sampling.result()

    growth_mib = [(peaks[origin] - idle_bytes[origin]) // MIB for origin in archive.origins]
    print(f"{growth_mib=} {idle_bytes.values()}")
    assert max(growth_mib) < words.nbytes // MIB // 6
