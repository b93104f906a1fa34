"""A version whose files change is revoked, and the change reaches no later version."""

import asyncio
import contextlib
import errno
import os
import shutil
import stat
import sys

import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.host import create_files, create_manifest, install_version, open_host
from tests.support.swarm import Swarm
from weightcast.agent.slot import Slot
from weightcast.system.tasks import cancel_tasks

FILES = create_files(1) | {"tokenizer/vocabulary.json": b"{}"}


@pytest.fixture
async def host(tmp_path):
    async with open_host(tmp_path, 2) as host:
        await install_version(host, 1, FILES)
        task = asyncio.create_task(host.run())
        yield host
        await cancel_tasks([task])


@pytest.fixture
async def versions(tmp_path, host):
    with weightcast.LocalVersions(tmp_path) as versions:
        await asyncio.to_thread(versions.wait_for_version)
        yield versions


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def make_writable(path):
    """Root needs no permission, so this gives every user root's access."""
    path.chmod(0o600)
    return path


def add_file(directory, stack):
    (directory / "converted.safetensors").write_bytes(b"")
    return "'converted.safetensors' was not published"


def remove_file(directory, stack):
    (directory / "model.safetensors").unlink()
    return "'model.safetensors' is missing"


def remove_version_directory(directory, stack):
    shutil.rmtree(directory.parent)
    return "is missing"


def replace_file(directory, stack):
    path = directory / "tokenizer/vocabulary.json"
    shutil.copy2(path, directory.parent / "copy")
    (directory.parent / "copy").replace(path)
    return "'tokenizer/vocabulary.json' was modified"


def write_and_keep_open(directory, stack):
    path = make_writable(directory / "model.safetensors")
    stack.enter_context(path.open("r+b", buffering=0)).write(b"x")
    return "'model.safetensors' was modified"


def write_through_mapping(directory, stack):
    """On tmpfs, a write after a read of the same page keeps the modification time."""
    path = make_writable(directory / "tokenizer/vocabulary.json")
    status = path.stat()
    numpy.memmap(path)[:] += 1
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    return "'tokenizer/vocabulary.json' was opened for writing"


@pytest.mark.parametrize(
    "change_files",
    [
        add_file,
        remove_file,
        remove_version_directory,
        replace_file,
        write_and_keep_open,
        write_through_mapping,
    ],
)
async def test_changed_version_is_revoked_by_name_and_replaced(host, versions, change_files):
    activations = []
    with contextlib.ExitStack() as stack:
        pin = versions.pin_current_version()
        old_file = stack.enter_context((pin.directory / "model.safetensors").open())
        cause = change_files(pin.directory, stack)
        await wait_until_async(lambda: not host.get_versions())
        assert not pin.is_valid()
        assert cause in host.get_state().update_error
        with pytest.raises(weightcast.RequestRefusedError, match=cause):
            versions.pin_current_version()
        versions.add_activation_callback(activations.append)

        await install_version(host, 1, FILES)
        with versions.pin_current_version() as pin:
            assert read_files(pin.directory) == FILES
            assert not os.path.samefile(old_file.fileno(), pin.directory / "model.safetensors")
    assert host.get_state().update_error == ""
    await wait_until_async(lambda: activations == [1])


MAPPING_SCRIPT = """
import mmap, sys, weightcast
with weightcast.LocalVersions(sys.argv[1]) as versions:
    versions.wait_for_version()
    pin = versions.pin_current_version()
    with open(pin.directory / "model.safetensors", "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
input()
"""


async def test_writable_mapping_that_outlives_its_pin_revokes_the_version(tmp_path, host):
    make_writable(tmp_path / "versions/1/files/model.safetensors")
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", MAPPING_SCRIPT, tmp_path, stdin=asyncio.subprocess.PIPE
    )
    try:
        cause = await wait_until_async(lambda: host.get_state().update_error)
        assert f"process_id={process.pid} has a writable mapping" in cause
    finally:
        await process.communicate(b"\n")


async def test_loader_detects_a_stray_file_before_the_agent_does(versions):
    pin = versions.pin_current_version()
    shutil.copy(pin.directory / "model.safetensors", pin.directory / "other.safetensors")
    with pytest.raises(weightcast.PinRevokedError, match=r"'other\.safetensors' was not published"):
        pin.load_tensors()


async def test_file_added_to_a_spare_slot_enters_no_version(tmp_path, host):
    await install_version(host, 2, FILES)
    await host.evict(1, 0)
    (directory,) = tmp_path.glob("slots/*/files")
    (directory / "tokenizer/stray").write_bytes(b"")
    await install_version(host, 3, FILES)
    assert read_files(tmp_path / "versions/3/files") == FILES


@pytest.mark.parametrize(("directory_mode", "expected_mode"), [(0o755, 0o700), (0o2775, 0o2750)])
async def test_slots_are_private_and_read_only(tmp_path, directory_mode, expected_mode):
    tmp_path.chmod(directory_mode)
    for _ in range(2):  # The second agent opens the read-only files of the first.
        async with open_host(tmp_path) as host:
            if not host.get_versions():
                await install_version(host, 1)
            names = "slots", "versions", "versions/1/files/model.safetensors"
            modes = [stat.S_IMODE((tmp_path / name).stat().st_mode) for name in names]
            assert modes == [expected_mode, expected_mode, 0o440]


async def test_corrupt_chunk_revokes_the_version_before_any_write(host, versions):
    data, pin = host.get_data(1), versions.pin_current_version()
    async with Swarm() as swarm:
        source = await swarm.add_peer()
        source.on_corruption = host.revoke_corrupt_version
        source.relay.serve_version(data)
        data.get_chunk(1)[7] ^= 1
        receiver = await swarm.add_peer(parents=[source])
        receiver.start_download(data)
        await wait_until_async(lambda: not host.get_versions())
        await source.relay.withdraw_version(data)
        assert not pin.is_valid()
        assert "chunk index=1 differs" in host.get_state().update_error
        assert not host.get_state().is_admitting
        assert source.node.downloaded_bytes == 0


async def test_failure_to_prepare_a_spare_slot_only_delays_its_allocation(host, monkeypatch):
    def fail_allocation(slot, manifest, reserved_bytes, pending_bytes):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    with monkeypatch.context() as patch:
        patch.setattr(Slot, "create_files", fail_allocation)
        await host.prepare_free_slots(create_manifest(FILES))
    await install_version(host, 2, FILES)
