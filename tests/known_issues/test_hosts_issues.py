"""Open bugs of hosts. Each test asserts the correct behavior."""

import asyncio
import contextlib
import itertools
import threading
from types import SimpleNamespace

import pytest

from tests.agent import test_deferred_update as deferral
from tests.broadcast import test_schedule_fleet as fleet_model
from tests.broadcast.test_schedule_fleet import each_update  # noqa: F401
from tests.fleet import test_engine_planner
from tests.fleet.test_unreachable_holders import create_outages
from tests.support.cluster import wait_until_async
from tests.support.host import (
    create_files,
    create_manifest,
    install_version,
    open_admission,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from tests.versions.test_slots import run_on_small_tmpfs
from tests.worker.test_executor_slow_engine import (
    GatedEngine,
    create_ungated_engine,
    fail_second_version,
    start_request,
)
from weightcast.broadcast import download
from weightcast.broadcast.state.transfer import Transfer
from weightcast.config import MIB
from weightcast.engines.standin import StandinEngine
from weightcast.fleet import timing
from weightcast.system import available_memory
from weightcast.versions.local import LocalVersions


def expect_failure(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("the agent polls for changes of a slot")
async def test_no_token_comes_from_changed_slot_bytes(tmp_path):
    async with open_host(tmp_path) as host, run_executor(tmp_path, StandinEngine(0.0)) as executor:
        await install_version(host, 1)
        await wait_for_serving_version(executor, 1)
        _, expected = start_request(executor, 5)
        await expected.wait_for_outcome()
        # The host's monitor does not run, as between two of its checks.
        path = tmp_path / "versions/1/files/model.safetensors"
        path.chmod(0o600)
        with path.open("r+b") as file:
            file.write(create_files(2)["model.safetensors"])
        _, sink = start_request(executor, 5)
        await sink.wait_for_outcome()
    assert sink.token_ids in ([], expected.token_ids)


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


@expect_failure("a first load has no earlier duration to be compared with")
async def test_hung_first_load_is_abandoned_for_a_newer_version(tmp_path, monkeypatch):
    monkeypatch.setattr(timing, "MIN_LATE_LOAD_SECONDS", 0.0)
    engine = GatedEngine()
    async with open_host(tmp_path) as host, run_executor(tmp_path, engine):
        await install_version(host, 1)
        await wait_until_async(lambda: 1 in engine.models)
        await install_version(host, 2)
        await asyncio.sleep(1.0)
        assert 2 in engine.models


@expect_failure("the host defers no download that another process may be waiting for")
async def test_slow_load_evicts_no_retained_version_beside_a_process_with_pins(tmp_path):
    with LocalVersions(tmp_path):
        await deferral.test_download_waits_for_the_load_instead_of_evicting_a_retained_version(
            tmp_path, local_client_count=1
        )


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


@expect_failure("the unreachable keeper counts, and one worker must serve new requests")
def test_request_continues_if_one_of_two_workers_is_an_unreachable_keeper():
    fleet = test_engine_planner.Fleet((1, 0), (test_engine_planner.HEAD_VERSION, 0))
    fleet.run(20.0, [1], outages=create_outages(list(fleet.workers)[:1], 1))
    assert fleet.start_times
