"""The agent's side: the bound on slots, recovery after a restart, and a full file system."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
import textwrap
import threading
from pathlib import Path

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import (
    create_files,
    create_manifest,
    ignore_release,
    install_version,
    open_host,
)
from weightcast.agent.holder_file import exchange_holder_id
from weightcast.agent.host import Host
from weightcast.agent.slot import Slot
from weightcast.broadcast.pacer import Pacer
from weightcast.errors import ConfigurationError, PinRevokedError
from weightcast.versions.admission import (
    AdmissionRecord,
    open_admission_file,
    write_admission_record,
)
from weightcast.versions.local import LocalVersions


def list_weight_inodes(directory: Path) -> set[int]:
    return {path.stat().st_ino for path in directory.rglob("*.safetensors")}


@pytest.mark.parametrize("slot_count", [2, 3])
async def test_slots_are_bounded_and_refilled(tmp_path, slot_count):
    async with open_host(tmp_path, slot_count) as host:
        for version in range(1, slot_count + 1):
            await install_version(host, version)
        inodes = list_weight_inodes(tmp_path)
        for version in range(slot_count + 1, 10):
            assert not host.has_free_slot
            assert await host.acquire_slot(create_manifest(create_files(0))) is None
            await host.evict(version - slot_count, 0)
            await install_version(host, version)
            await host.prepare_free_slots(create_manifest(create_files(0)))
        assert list_weight_inodes(tmp_path) == inodes
        assert host.get_versions() == list(range(10 - slot_count, 10))


async def test_refilled_slot_has_only_the_new_files(tmp_path):
    async with open_host(tmp_path, 2) as host:
        await install_version(host, 1, {"a/b/c": b"1", "d": b"22", "same": b"3"})
        await install_version(host, 2)
        await host.evict(1, 0)
        expected = {"a": b"", "d/e": b"4", "same": b"5"}
        await install_version(host, 3, expected)
        directory = tmp_path / "versions/3/files"
        paths = (path for path in directory.rglob("*") if path.is_file())
        assert {str(path.relative_to(directory)): path.read_bytes() for path in paths} == expected


async def test_slot_is_not_reused_before_release_data_returns(tmp_path):
    may_release = asyncio.Event()

    async def release_data(data) -> None:
        await may_release.wait()

    host = Host(tmp_path, 2, release_data)
    await host.open()
    await install_version(host, 1)
    manifest = create_manifest(create_files(2))
    discard = asyncio.create_task(host.discard_download(await host.acquire_slot(manifest)))
    await asyncio.sleep(0)
    discard.cancel()
    acquisition = asyncio.create_task(host.acquire_slot(manifest))
    assert not (await asyncio.wait([acquisition], timeout=0.1))[0]
    may_release.set()
    assert await acquisition is not None
    await host.close()


@pytest.mark.parametrize(("max_slot_count", "expected_count"), [(2, 2), (3, 3), (6, 3)])
async def test_prepared_slots_are_the_ones_acquired(tmp_path, max_slot_count, expected_count):
    async with open_host(tmp_path, max_slot_count) as host:
        await install_version(host, 1)
        await host.prepare_free_slots(create_manifest(create_files(0)))
        inodes = list_weight_inodes(tmp_path)
        for version in range(2, expected_count + 1):
            await install_version(host, version)
        assert len(inodes) == expected_count
        assert list_weight_inodes(tmp_path) == inodes


async def test_restart_keeps_committed_versions_and_deletes_partial_ones(tmp_path):
    async with open_host(tmp_path) as host:
        entries = [await install_version(host, version) for version in (1, 2)]
        await host.acquire_slot(create_manifest(create_files(3)))
    host = Host(tmp_path, 3, ignore_release)
    assert [entry for entry, _ in await host.open()] == entries
    assert len(list_weight_inodes(tmp_path)) == 2
    assert not host.get_state().is_admitting
    assert host.get_versions() == []
    await host.close()


async def test_restart_with_fewer_slots_keeps_the_newest_versions(tmp_path):
    async with open_host(tmp_path, 3) as host:
        for version in (1, 2, 3):
            await install_version(host, version)
    async with open_host(tmp_path, 2) as host:
        assert host.get_versions() == [2, 3]
        assert len(list_weight_inodes(tmp_path)) == 2


def flip_last_byte(path: Path) -> None:
    content = path.read_bytes()
    with path.open("r+b") as file:
        file.write(content[:-1] + bytes([content[-1] ^ 1]))


@pytest.mark.parametrize(
    "damage",
    [
        lambda path: flip_last_byte(path / "files/model.safetensors"),
        lambda path: (path / "files/model.safetensors").write_bytes(b"short"),
        lambda path: (path / "files/model.safetensors").unlink(),
        lambda path: (path / "files/extra.safetensors").write_bytes(b""),
        lambda path: (path / "manifest.json").write_bytes(b"\xff{"),
        lambda path: (path / "record").write_bytes(b""),
        lambda path: (path / "record").write_bytes(b"\x09" * 64),
    ],
)
async def test_restart_deletes_a_damaged_version_and_revokes_its_pins(tmp_path, damage):
    with LocalVersions(tmp_path) as versions:
        async with open_host(tmp_path) as host:
            await install_version(host, 1)
            await install_version(host, 2)
            await asyncio.to_thread(versions.wait_for_version)
            pin = versions.pin_version(1)
        (tmp_path / "versions/1/files/model.safetensors").chmod(0o600)
        damage(tmp_path / "versions/1")
        async with open_host(tmp_path) as host:
            assert host.get_versions() == [2]
            assert len(list_weight_inodes(tmp_path)) == 1
            with pytest.raises(PinRevokedError):
                pin.check()


async def test_restart_waits_for_the_worker_that_needs_the_previous_lease(tmp_path, monkeypatch):
    """A keeper has no pin once its engine has a copy of the weights."""
    monkeypatch.setattr("weightcast.agent.host._REPORT_TIMEOUT_SECONDS", 120.0)
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
    descriptor = open_admission_file(tmp_path)
    write_admission_record(descriptor, AdmissionRecord(current_version=3, lease_version=2))
    os.close(descriptor)
    async with contextlib.AsyncExitStack() as stack:
        opening = asyncio.create_task(stack.enter_async_context(open_host(tmp_path)))
        assert not (await asyncio.wait([opening], timeout=0.5))[0]
        with LocalVersions(tmp_path) as versions:
            versions.report_state(lease_version=2)
            await asyncio.wait_for(opening, 60)


async def test_pin_survives_an_agent_restart(tmp_path):
    with LocalVersions(tmp_path) as versions:
        async with open_host(tmp_path) as host:
            await install_version(host, 1)
            await asyncio.to_thread(versions.wait_for_version)
            pin = versions.pin_version(1)
        async with open_host(tmp_path) as host:
            await install_version(host, 2)
            eviction = asyncio.create_task(host.evict(1, 0.01))
            await wait_until_async(lambda: host.get_state().versions[0].pin_count == 1)
            assert not (await asyncio.wait([eviction], timeout=0.4))[0]
            pin.check()
            pin.release()
            await eviction
            assert host.revocation_count == 0


async def test_second_agent_is_refused(tmp_path):
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
        with pytest.raises(ConfigurationError, match="in use"):
            async with open_host(tmp_path):
                pass
        with LocalVersions(tmp_path) as versions:
            assert await asyncio.to_thread(versions.wait_for_version) == 1


async def test_agent_stops_when_its_directory_is_deleted(tmp_path):
    async with open_host(tmp_path / "agent") as host:
        shutil.rmtree(tmp_path / "agent")
        with pytest.raises(ConfigurationError, match="was deleted"):
            await host.run()


async def test_foreign_files_are_never_deleted(tmp_path):
    foreign_file = tmp_path / "versions/1/notes.txt"
    foreign_file.parent.mkdir(parents=True)
    foreign_file.write_text("keep")
    with pytest.raises(ConfigurationError, match="not created by an agent"):
        async with open_host(tmp_path):
            pass
    assert foreign_file.read_text() == "keep"


FULL_FILE_SYSTEM_SCRIPT = """
    import asyncio, contextlib, os, pathlib, sys
    import pytest
    from tests.support.host import *
    from weightcast.errors import InsufficientSpaceError
    from weightcast.versions.local import LocalVersions

    async def main(directory):
        async with open_host(directory) as host:
            await install_version(host, 1, create_files(1, 3 << 20))
            with pytest.raises(InsufficientSpaceError) as raised:
                await install_version(host, 2, create_files(2, 20 << 20))
            print(raised.value)
            assert host.has_free_slot  # The current version is not a candidate for eviction.

            # The file system fills up during a download.
            files = create_files(2, 3 << 20)
            data = await host.acquire_slot(create_manifest(files))
            view = data.files[0].get_range(0, data.size)
            with contextlib.suppress(OSError):
                (directory / "filler").write_bytes(bytes(8 << 20))
            view[:] = files["model.safetensors"]
            hash_all_chunks(data)
            host.commit(data, LogEntry(2, data.compute_digest(), data.update_id, "", 1, "", {}))
            host.activate(2)

            # Only two of the three slots fit.
            with pytest.raises(InsufficientSpaceError):
                await install_version(host, 3, files)
            assert not host.has_free_slot
            (directory / "filler").unlink()
            await host.evict(1, 0)
            await install_version(host, 3, files)
            with LocalVersions(directory) as versions:
                assert await asyncio.to_thread(versions.wait_for_version) == 3

    asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


def run_on_small_tmpfs(tmp_path, script):
    mount = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    mount += ['mount -t tmpfs -o size=8m tmpfs "$0" && exec "$@"', str(tmp_path)]
    if subprocess.run([*mount, "true"], capture_output=True).returncode:
        pytest.skip("cannot mount a tmpfs in a private namespace")
    result = subprocess.run(
        [*mount, sys.executable, "-c", textwrap.dedent(script), str(tmp_path)],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_full_tmpfs_gives_an_error_and_no_sigbus(tmp_path):
    output = run_on_small_tmpfs(tmp_path, FULL_FILE_SYSTEM_SCRIPT)
    for expected in (str(tmp_path), "required_bytes=21", "available_bytes="):
        assert expected in output


UNALLOCATED_SLOT_SCRIPT = """
    import asyncio, contextlib, pathlib, sys
    import pytest
    from tests.support.host import *
    from weightcast.agent.slot_pool import SlotPool
    from weightcast.errors import InsufficientSpaceError

    async def main(directory):
        SlotPool._allocate_pages = lambda self: None
        async with open_host(directory) as host:
            files = create_files(1, 3 << 20)
            data = await host.acquire_slot(create_manifest(files))
            with contextlib.suppress(OSError):
                (directory / "filler").write_bytes(bytes(8 << 20))
            with pytest.raises(InsufficientSpaceError, match="model.safetensors"):
                data.get_chunk(0)
            await host.discard_download(data)
            (directory / "filler").unlink()
            await install_version(host, 1, files)

    asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


def test_tmpfs_that_fills_before_a_slot_is_allocated_gives_an_error(tmp_path):
    run_on_small_tmpfs(tmp_path, UNALLOCATED_SLOT_SCRIPT)


REVOKED_READER_SCRIPT = """
    import asyncio, contextlib, mmap, pathlib, sys
    from tests.support.host import *
    from weightcast.versions.local import LocalVersions

    async def main(directory):
        async with open_host(directory, 2) as host:
            await install_version(host, 1, {{"old": bytes(5 << 19)}})
            with LocalVersions(directory) as versions:
                await asyncio.to_thread(versions.wait_for_version)
                pin = versions.pin_version(1)
                with (pin.directory / "old").open("rb") as file:
                    mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
                await install_version(host, 2, {{"old": bytes(5 << 19)}})
                await host.evict(1, 0)
                await install_version(host, 3, {{"new": bytes({size})}})
                with contextlib.suppress(OSError):
                    (directory / "filler").write_bytes(bytes(8 << 20))
                assert not pin.is_valid()
                print(len(mapping.read()))

    asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


@pytest.mark.parametrize("size", [1 << 20, 4 << 20], ids=["smaller", "larger"])
def test_revoked_reader_survives_a_change_of_size_on_a_full_tmpfs(tmp_path, size):
    assert int(run_on_small_tmpfs(tmp_path, REVOKED_READER_SCRIPT.format(size=size))) == 5 << 19


def count_allocated_bytes(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*.safetensors"))


async def test_download_does_not_wait_for_the_allocation_of_spare_slots(tmp_path, monkeypatch):
    has_unused_budget, files = threading.Event(), create_files(1, 9 << 20)
    monkeypatch.setattr(Pacer, "wait_for_unused_budget", lambda _: has_unused_budget.wait(60))
    async with open_host(tmp_path) as host:
        await install_version(host, 1, files)
        first_inodes = list_weight_inodes(tmp_path)
        await host.prepare_free_slots(create_manifest(files))
        await install_version(host, 2, files)
        await host.evict(1, 0)
        await install_version(host, 3, files)
        assert list_weight_inodes(tmp_path / "versions/3") == first_inodes
        assert count_allocated_bytes(tmp_path) < 19 << 20
        has_unused_budget.set()
        await wait_until_async(lambda: count_allocated_bytes(tmp_path) >= 27 << 20)


async def test_pages_are_allocated_at_the_priority_of_the_process(tmp_path, monkeypatch):
    nicenesses, allocate_next_step = [], Slot.allocate_next_step

    def record_niceness(slot):
        nicenesses.append(os.nice(0))
        allocate_next_step(slot)

    monkeypatch.setattr(Slot, "allocate_next_step", record_niceness)
    async with open_host(tmp_path) as host:
        await host.prepare_free_slots(create_manifest(create_files(1, 9 << 20)))
        await wait_until_async(lambda: nicenesses)
    assert set(nicenesses) == {os.nice(0)}


async def test_agent_restarts_after_its_admission_file_was_deleted(tmp_path):
    async with open_host(tmp_path) as host:
        exchange_holder_id(tmp_path, "agent:1", "holder")
        await install_version(host, 1)
    (tmp_path / "admission").unlink()
    async with open_host(tmp_path) as host:
        assert [resident.version for resident in host.get_state().versions] == [1]
