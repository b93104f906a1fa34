"""The public pin API."""

import asyncio
import contextlib
import os
import resource
import shutil
import signal
import sys

import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.host import (
    create_files,
    install_version,
    open_admission,
    open_host,
)
from weightcast.format.safetensors import encode_header
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.admission import REVOCATION_CACHE_SECONDS
from weightcast.versions.revocation_check import RevocationCheck


@pytest.fixture
def directory(tmp_path):
    return tmp_path / ("long-name-" * 15)  # Longer than a Unix socket's path may be.


@pytest.fixture
def versions(directory):
    with weightcast.LocalVersions(directory) as versions:
        yield versions


async def wait_for_version(versions, version: int) -> None:
    assert await asyncio.to_thread(versions.wait_for_version, version) == version


def get_refusal_code(function, *arguments) -> str:
    with pytest.raises(weightcast.RequestRefusedError) as raised:
        function(*arguments)
    return raised.value.code


async def test_pin_exposes_files_and_zero_copy_tensors(directory, versions):
    matrix = numpy.arange(6, dtype=numpy.float32).reshape(2, 3)
    specs = [("matrix", "F32", (2, 3)), ("empty", "I64", (0, 4)), ("scale", "BF16", ())]
    content = encode_header(specs, {"tied": "matrix"}) + matrix.tobytes() + b"\x80\x3f"
    async with open_host(directory) as host:
        entry = await install_version(host, 1, {"m.safetensors": content, "config.json": b"{}"})
        await wait_for_version(versions, 1)
        with versions.pin_current_version() as pin:
            assert (pin.version, pin.digest, pin.metadata) == (1, entry.digest, {"step": 1})
            assert (pin.directory / "config.json").read_text() == "{}"
            tensors = pin.load_tensors()
            array = tensors["matrix"].to_numpy()
            assert (array == matrix).all() and not array.flags.writeable
            assert numpy.shares_memory(array, tensors["tied"].to_numpy())
            assert tensors["empty"].to_numpy().shape == (0, 4)
            with pytest.raises(weightcast.InvalidWeightsError, match="BF16"):
                tensors["scale"].to_numpy()
            pytest.importorskip("torch")
            assert tensors["scale"].to_torch().item() == 1.0
            assert tensors["empty"].to_torch().shape == (0, 4)
            assert tensors["matrix"].to_torch().data_ptr() == array.ctypes.data
            tensors["matrix"].to_torch().zero_()
            assert (pin.directory / "m.safetensors").read_bytes() == content


async def test_missing_agent_is_named(directory, versions):
    with pytest.raises(weightcast.OperationTimeoutError, match="no agent runs on"):
        versions.wait_for_version(timeout_seconds=0.05)


async def test_callbacks_announce_activation_and_eviction(directory, versions):
    activations, evictions = [], []
    versions.add_activation_callback(activations.append)
    versions.add_eviction_callback(evictions.append)
    async with open_host(directory) as host:
        await install_version(host, 1)
        await wait_until_async(lambda: activations == [1])
        with versions.pin_current_version():
            await install_version(host, 2)
            eviction = asyncio.create_task(host.evict(1, 500))
            await wait_until_async(lambda: evictions and activations == [1, 2])
            assert evictions[0].version == 1 and not evictions[0].is_urgent
            assert 400 < evictions[0].remaining_seconds <= 500
            assert get_refusal_code(versions.pin_version, 1) == "version_evicted"
        await eviction
        assert get_refusal_code(versions.pin_version, 1) == "version_unavailable"
        assert get_refusal_code(versions.pin_version, 2, "other digest") == "version_unavailable"


async def test_worker_enforces_the_deadline_without_the_agent(directory, versions):
    async with open_host(directory) as host:
        await install_version(host, 1)
        await wait_for_version(versions, 1)
        host.set_admission(0.0, "version_lag_exceeded")
        assert get_refusal_code(versions.pin_current_version) == "version_lag_exceeded"
        deadline = get_boot_seconds() + 0.2
        host.set_admission(deadline, "lease_expired")
    await wait_until_async(lambda: get_boot_seconds() > deadline)
    assert get_refusal_code(versions.pin_current_version) == "lease_expired"
    with versions.pin_version(1) as pin:  # In-flight work needs no lease.
        assert pin.is_valid()


async def test_admission_is_checked_after_the_pin(directory, versions, monkeypatch):
    pin_version = versions.pin_version

    def release_lease_and_pin(version: int) -> weightcast.VersionPin:
        host.set_admission(0.0, "version_lag_exceeded")
        return pin_version(version)

    async with open_host(directory) as host:
        await install_version(host, 1)
        await wait_for_version(versions, 1)
        monkeypatch.setattr(versions, "pin_version", release_lease_and_pin)
        assert get_refusal_code(versions.pin_current_version) == "version_lag_exceeded"


async def test_lease_outlives_the_agent_only_for_a_worker_that_saw_it(directory, versions):
    async with open_host(directory) as host:
        await install_version(host, 1)
        await wait_for_version(versions, 1)
    assert versions.get_current_version() == 1
    with weightcast.LocalVersions(directory) as restarted_versions:
        assert get_refusal_code(restarted_versions.pin_current_version) == "not_ready"
        async with open_host(directory) as host:
            assert get_refusal_code(versions.pin_current_version) == "not_ready"
            host.activate(1)
            open_admission(host)
            await wait_for_version(versions, 1)
            await wait_for_version(restarted_versions, 1)


async def test_directory_restored_from_a_copy_admits_nothing(directory, versions, tmp_path):
    async with open_host(directory) as host:
        await install_version(host, 1)
        shutil.copytree(directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock"))
        await install_version(host, 2)
        await wait_for_version(versions, 2)
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "copy", directory)
    assert get_refusal_code(versions.pin_current_version) == "not_ready"


async def test_concurrent_pins_never_decrease_or_see_other_content(directory, versions):
    last_version = 60
    expected = {v: create_files(v, 5000)["model.safetensors"] for v in range(1, last_version + 1)}

    def pin_repeatedly() -> None:
        previous_version = 0
        while previous_version < last_version:
            try:
                with versions.pin_current_version() as pin:
                    assert pin.version >= previous_version
                    previous_version = pin.version
                    content = (pin.directory / "model.safetensors").read_bytes()
            except (weightcast.RequestRefusedError, weightcast.PinRevokedError):
                continue
            assert content == expected[pin.version]

    async with open_host(directory, 2) as host:
        readers = [asyncio.create_task(asyncio.to_thread(pin_repeatedly)) for _ in range(2)]
        for version in expected:
            await host.evict(version - 2, 0)
            await install_version(host, version, {"model.safetensors": expected[version]})
        await asyncio.gather(*readers)


LOADER_SCRIPT = """
import hashlib, sys, weightcast
with weightcast.LocalVersions(sys.argv[1]) as versions:
    versions.wait_for_version()
    try:
        with versions.pin_current_version() as pin:
            tensor = pin.load_tensors()["w"]
            for _ in range(2):
                digest = hashlib.sha256(tensor.data).hexdigest()
                print(digest if pin.is_valid() else "invalid", flush=True)
                input()
            hashlib.sha256(tensor.data)
    except weightcast.PinRevokedError as error:
        print(error.code, flush=True)
"""


@pytest.fixture
async def loader(directory):
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", LOADER_SCRIPT, directory, stdin=pipe, stdout=pipe
    )
    yield process
    if process.returncode is None:
        process.kill()
    await process.wait()


@pytest.mark.parametrize("new_size", [300_000, 1000])
async def test_paused_loader_keeps_its_version_until_revoked(directory, loader, new_size):
    async with open_host(directory) as host:
        await install_version(host, 1)
        first_digest = await loader.stdout.readline()
        loader.send_signal(signal.SIGSTOP)
        for version in range(2, 7):
            if version > 3:
                await host.evict(version - 2, 0)
            await install_version(host, version)
        loader.send_signal(signal.SIGCONT)
        loader.stdin.write(b"\n")
        assert await loader.stdout.readline() == first_digest

        loader.send_signal(signal.SIGSTOP)
        with (directory / "versions/1/files/model.safetensors").open("rb") as revoked_file:
            await host.evict(1, 0)
            await install_version(host, 7, create_files(7, new_size))
            if new_size != 300_000:  # The loader's mapping must not keep the memory allocated.
                assert not any(revoked_file.read())
        assert host.revocation_count == 1
        loader.send_signal(signal.SIGCONT)
        loader.stdin.write(b"\n")
        assert await loader.stdout.readline() == b"version_evicted\n"
        assert await loader.wait() == 0


async def test_pins_vanish_with_a_killed_process(directory, loader):
    async with open_host(directory) as host:
        await install_version(host, 1)
        await loader.stdout.readline()
        await install_version(host, 2)
        loader.kill()
        await host.evict(1, 500)
        assert host.revocation_count == 0


async def test_stored_version_cannot_be_pinned_until_an_agent_has_verified_it(directory):
    async with open_host(directory) as host:
        await install_version(host, 1)
    with weightcast.LocalVersions(directory) as versions:
        assert get_refusal_code(versions.pin_version, 1) == "version_unavailable"
        async with open_host(directory) as host:
            await wait_until_async(lambda: versions.read_admission_record().agent_id)
            # Without any lease, the host may have missed a revocation.
            assert get_refusal_code(versions.pin_version, 1) == "version_unavailable"
            host.set_admission(get_boot_seconds(), "lease_expired")
            with versions.pin_version(1) as pin:  # Admission is still closed.
                assert pin.is_valid()


async def test_revoked_version_ends_its_pins_and_admits_nothing(directory, versions):
    async with open_host(directory) as host:
        await install_version(host, 1)
        await wait_for_version(versions, 1)
        pin = versions.pin_current_version()

        host.apply_revocations({1}, is_complete=True)
        await asyncio.sleep(2 * REVOCATION_CACHE_SECONDS)  # As before a host confirms it.

        assert not pin.is_valid()
        with pytest.raises(weightcast.PinRevokedError) as raised:
            pin.check()
        assert raised.value.code == "version_revoked"
        assert get_refusal_code(versions.pin_current_version) == "not_ready"
        assert get_refusal_code(versions.check_admission, 1) == "not_ready"
        assert get_refusal_code(versions.pin_version, 1) == "version_unavailable"


async def test_pin_ends_on_a_host_that_may_have_missed_a_revocation(directory, versions):
    async with open_host(directory, max_pin_seconds=2.0) as host:
        await install_version(host, 1)
        await wait_for_version(versions, 1)
        pin = versions.pin_current_version()

        host.set_admission(get_boot_seconds() - 2.0, "lease_expired")
        await asyncio.sleep(2 * REVOCATION_CACHE_SECONDS)

        with pytest.raises(weightcast.PinRevokedError, match="no lease within max_pin_seconds"):
            pin.check()


async def test_pin_ends_when_its_path_names_the_slot_of_another_agent(directory, versions):
    async with open_host(directory) as host:
        await install_version(host, 1)
        await wait_for_version(versions, 1)
        pin = versions.pin_current_version()
    shutil.rmtree(directory)
    async with open_host(directory) as host:
        await install_version(host, 1, create_files(seed=2))
        await wait_for_version(versions, 1)

        with pytest.raises(weightcast.PinRevokedError):
            pin.load_tensors()
        assert not pin.is_valid()
        assert pin.get_eviction().is_urgent
        assert get_refusal_code(pin.duplicate) == "version_unavailable"


@contextlib.contextmanager
def exhaust_descriptors():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.mark.parametrize("fault", ["no_descriptor", "deleted_file"])
async def test_revocation_is_seen_when_the_admission_file_cannot_be_opened(directory, fault):
    async with open_host(directory) as host:
        await install_version(host, 2)
        revocations = RevocationCheck(directory)
        assert revocations.find_error(1) is None
        if fault == "deleted_file":
            (directory / "admission").unlink()
        host.apply_revocations({1}, is_complete=True)

        with exhaust_descriptors() if fault == "no_descriptor" else contextlib.nullcontext():
            revocations.read_record()
            assert revocations.is_revoked(1)
            assert revocations.find_error(2) is None
        revocations.close()


@pytest.mark.parametrize("fault", ["truncated_file", "deleted_file", "other_format"])
async def test_no_token_is_valid_while_revocations_are_unreadable(directory, fault):
    path, revocations = directory / "admission", RevocationCheck(directory)
    async with open_host(directory) as host:
        await install_version(host, 1)
        assert revocations.find_error(1) is None
    content = path.read_bytes()
    if fault == "deleted_file":
        path.unlink()
    elif fault == "truncated_file":
        os.truncate(path, 10)
    else:
        path.write_bytes(b"\xff" + content[1:])

    revocations.read_record()
    assert "cannot check for revocations" in str(revocations.find_error(1))
    path.write_bytes(content)
    revocations.read_record()
    assert revocations.find_error(1) is None
    revocations.close()


async def test_link_reconnects_after_the_process_had_no_free_descriptor(directory, versions):
    link = versions._link
    with exhaust_descriptors():
        for _ in range(3):  # An attempt in progress may have its socket already.
            link.last_error = ""
            await wait_until_async(lambda: link.last_error or not link._thread.is_alive())
    assert link._thread.is_alive()
    async with open_host(directory) as host:
        await install_version(host, 1)
        await wait_for_version(versions, 1)


async def test_admitted_version_never_decreases_across_a_restart_of_the_agent(directory, versions):
    async with open_host(directory) as host:
        for version in (1, 2, 3):
            await install_version(host, version)
        await wait_for_version(versions, 3)
        versions.pin_current_version()
        versions.report_state(lease_version=2)
    async with open_host(directory) as host:
        host.activate(3)
        open_admission(host)
        await wait_for_version(versions, 3)
        assert versions.read_admission_record().lease_version == 2
        assert get_refusal_code(versions.check_admission, 2) == "not_ready"


FORK_SCRIPT = """
import os, sys, weightcast
versions = weightcast.LocalVersions(sys.argv[1])
versions.wait_for_version()
if os.fork():
    os.wait()
else:
    print("forked", flush=True)
    input()
    print(versions.wait_for_version(2, timeout_seconds=30), flush=True)
"""


async def test_forked_child_follows_a_restarted_agent(directory):
    pipe = asyncio.subprocess.PIPE
    async with open_host(directory) as host:
        await install_version(host, 1)
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", FORK_SCRIPT, directory, stdin=pipe, stdout=pipe
        )
        assert await process.stdout.readline() == b"forked\n"
    async with open_host(directory) as host:
        await install_version(host, 2)
        assert (await process.communicate(b"\n"))[0] == b"2\n"
