"""Open bugs of hosts. Each test asserts the correct behavior."""

import asyncio
import contextlib
import itertools
import threading
from types import SimpleNamespace

import pytest

from tests.broadcast import test_schedule_fleet as fleet_model
from tests.broadcast.test_schedule_fleet import each_update  # noqa: F401
from tests.support.cluster import wait_until_async
from tests.support.host import (
    create_files,
    create_manifest,
    install_version,
    open_admission,
    open_host,
    run_executor,
)
from tests.versions.test_slots import run_on_small_tmpfs
from tests.worker.test_executor_slow_engine import (
    create_ungated_engine,
    fail_second_version,
)
from weightcast.broadcast import download
from weightcast.broadcast.state.transfer import Transfer
from weightcast.config import MIB
from weightcast.system import available_memory


def expect_failure(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("nothing trustworthy says which version the previous worker had admitted")
async def test_restarted_host_serves_the_previous_version_while_the_head_fails(tmp_path):
    engine = create_ungated_engine(2)
    async with open_host(tmp_path) as host, run_executor(tmp_path, engine) as executor:
        await install_version(host, 1)
        await fail_second_version(host, engine, executor)
    engine = create_ungated_engine(2)
    async with open_host(tmp_path) as host, run_executor(tmp_path, engine) as executor:
        host.activate(2)
        open_admission(host)
        await wait_until_async(lambda: len(engine.loaded_versions) >= 3)
        assert executor.get_refusal() is None


@expect_failure("a stalled write could later change the slot's next version")
async def test_withdrawal_of_a_version_ends_while_its_storage_is_stalled(monkeypatch):
    monkeypatch.setattr(download, "STALLED_CALL_SECONDS", 0.01)
    source = SimpleNamespace(manifest=create_manifest(create_files(1)))
    transfer, has_recovered = Transfer(source, is_complete=True), threading.Event()
    call = asyncio.create_task(asyncio.to_thread(transfer.call_if_open, has_recovered.wait))
    try:
        await wait_until_async(transfer.get_active_calls)
        withdrawal = asyncio.create_task(download.wait_until_unused(transfer))
        finished, _ = await asyncio.wait([withdrawal], timeout=0.5)
    finally:
        has_recovered.set()
    await asyncio.gather(call, withdrawal)
    assert finished


@expect_failure("only the transformers engine reserves the memory that it has checked")
def test_agents_or_learners_do_not_both_count_on_the_same_memory(monkeypatch):
    monkeypatch.setattr(available_memory, "read_memory_headrooms", lambda _: [100 * MIB])
    accepted_bytes = 0
    with contextlib.suppress(available_memory.MemoryLimitError):
        for _ in range(2):  # Neither has allocated yet.
            available_memory.check_memory_limit(80 * MIB)
            accepted_bytes += 80 * MIB
    assert accepted_bytes <= 100 * MIB


REVOKED_READER_SCRIPT = """
    import asyncio, contextlib, mmap, os, pathlib, resource, sys
    from tests.support.host import *
    from weightcast.versions.local import LocalVersions

    async def main(directory):
        async with open_host(directory, 2) as host:
            await install_version(host, 1, {"old": bytes(1 << 20)})
            with LocalVersions(directory) as versions:
                await asyncio.to_thread(versions.wait_for_version)
                with (versions.pin_version(1).directory / "old").open("rb") as file:
                    mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
                await install_version(host, 2, {"old": bytes(1 << 20)})
                await host.evict(1, 0)
                await install_version(host, 3, {"new": bytes(1 << 19)})
                with contextlib.suppress(OSError):
                    (directory / "filler").write_bytes(bytes(8 << 20))
                if not os.fork():
                    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
                    mapping.read()
                    os._exit(0)
                print(os.waitstatus_to_exitcode(os.wait()[1]))

    asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


@expect_failure("the agent frees the pages of a revoked file, and a read allocates them again")
def test_revoked_reader_survives_a_smaller_model_and_a_tmpfs_that_fills_later(tmp_path):
    assert int(run_on_small_tmpfs(tmp_path, REVOKED_READER_SCRIPT)) == 0


@expect_failure("roots that relay nothing each take a whole sparse update")
@pytest.mark.parametrize("each_update", ["sparse"], indirect=True)
@pytest.mark.usefixtures("each_update")
def test_an_origin_uploads_at_most_four_copies_when_roots_relay_nothing():
    upload_counts = []
    for fault, seed in itertools.product(fleet_model.FAULTS[3:], range(4)):
        fleet = fleet_model.Fleet(seed)
        fleet.add_faults(fleet.roots, [fault])
        fleet.run_update()
        upload_counts += (origin.upload_count for origin in fleet.origins)
    assert max(upload_counts) / fleet_model.CHUNK_COUNT <= 4
