"""After a reboot, wall clocks revive no session, and end none early while one is right."""

import asyncio
import time
from contextlib import asynccontextmanager, contextmanager
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.fleet.test_session_faults import SETTINGS, LocalOrigin
from tests.support.cluster import wait_until_async
from weightcast.errors import NotReadyError
from weightcast.fleet.messages import ChangeCursor
from weightcast.origin.fleet import session_service
from weightcast.origin.fleet.session_service import SessionService
from weightcast.sessions import file as session_file
from weightcast.sessions.messages import BlockHeader, SessionBatch, SessionBlock, SessionKind
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.router import Router

LIFETIME_SECONDS = 90_000.0
AGE_SECONDS = 30_000.0
ERROR_SECONDS = 1000.0  # Far above the duration of a test, and far below each clock's offset.


def create_block(block_id, deleted=b""):
    times = get_boot_seconds() - AGE_SECONDS, LIFETIME_SECONDS
    header = BlockHeader(block_id, b"key", SessionKind.TRAINING, 7, "digest", *times)
    return SessionBlock(header, b"\3", deleted)


@contextmanager
def simulate_boot(boot_id, offset_seconds=0):
    """The wall clock is `offset_seconds` ahead, as it also is after an outage of that length."""
    clock = SimpleNamespace(time=lambda: time.time() + offset_seconds)
    with mock.patch.multiple(session_file, time=clock, read_boot_id=lambda: boot_id):
        yield


def write_disk(directory, blocks):
    directory.mkdir()
    file = session_file.SessionFile(directory)
    file.write_blocks(blocks, range(len(blocks)))
    file.close()


class RebootedOrigin(LocalOrigin):
    address = "origin"

    def __init__(self):
        self.is_reachable = True

    def start_service(self, directory, peers):
        self.router = Router()
        self.service = SessionService(directory, self.router, peers, lambda: SETTINGS, int)

    def load_disk(self, directory, peers, blocks, offset_seconds):
        """Start from a disk with `blocks`, with a wall clock that is `offset_seconds` ahead."""
        write_disk(directory, blocks)
        with simulate_boot("another boot", offset_seconds):
            self.start_service(directory, peers)

    async def read_session(self, block_id, index=0):
        """Return the session's age and whether it is deleted, or None."""
        reply = await self.call(SessionBatch(SETTINGS.cluster_id, [(block_id, index)], []), None)
        (session,) = reply.sessions
        return session and (reply.boot_seconds - session[0].start_seconds, session[1])


def create_origins(directory, disks, offset_seconds, are_peers_running):
    """The first origin has the wrong clock."""
    origins = [RebootedOrigin() for _ in disks]
    for index, (origin, blocks) in enumerate(zip(origins, disks, strict=True)):
        peers = [peer for peer in origins if peer is not origin]
        if index and are_peers_running:
            write_disk(directory / str(index), blocks)
            origin.start_service(directory / str(index), peers)
            origin.service.has_caught_up.set()
        else:
            origin.load_disk(directory / str(index), peers, blocks, 0 if index else offset_seconds)
    return origins


def boot_machines(directory, boot_name, clock_offsets):
    """Start an origin with a boot ID of its own for each wall clock in `clock_offsets`."""
    origins = [RebootedOrigin() for _ in clock_offsets]
    for index, (origin, offset_seconds) in enumerate(zip(origins, clock_offsets, strict=True)):
        (directory / str(index)).mkdir(exist_ok=True)
        with simulate_boot(f"{boot_name} {index}", offset_seconds):
            peers = [peer for peer in origins if peer is not origin]
            origin.start_service(directory / str(index), peers)
    return origins


async def store_sessions(directory, disks, clock_offsets):
    """Run a first boot, in which each origin saves its blocks of `disks` by its wall clock."""
    origins = boot_machines(directory, "first boot", clock_offsets)
    async with copy_sessions(origins):
        pass
    for origin, blocks, offset_seconds in zip(origins, disks, clock_offsets, strict=True):
        await origin.call(SessionBatch(SETTINGS.cluster_id, [], blocks), None)
        with simulate_boot("", offset_seconds):
            await origin.service._save_changes()
        origin.service._file.close()
    return origins


async def read_after_reboot(directory, clock_offsets, boot_name="second boot"):
    """Return each origin's copy of the session "a", after each has saved its dates."""
    origins = boot_machines(directory, boot_name, clock_offsets)
    async with copy_sessions(origins):
        for origin in origins:
            await origin.service._save_changes()
        return [await origin.read_session("a") for origin in origins]


def create_expected_session(outage_seconds=0):
    return pytest.approx(AGE_SECONDS + outage_seconds, abs=ERROR_SECONDS), False


@asynccontextmanager
async def copy_sessions(origins):
    tasks = [
        asyncio.create_task(origin.service._copy_forever(peer))
        for origin in origins
        for peer in origin.service._other_origins
    ]
    try:
        await wait_until_async(lambda: all(o.service.has_caught_up.is_set() for o in origins))
        yield
    finally:
        await cancel_tasks(tasks)
        for origin in origins:
            origin.service._file.close()


@pytest.mark.parametrize("are_peers_running", [True, False])
# The session then seems older, expired but stored, or removed.
@pytest.mark.parametrize("offset_seconds", [20_000, LIFETIME_SECONDS - AGE_SECONDS + 1, 10**6])
async def test_clock_that_is_ahead_shortens_no_session(tmp_path, offset_seconds, are_peers_running):
    block = create_block("a", deleted=b"\2")
    origins = create_origins(tmp_path, [[block]] * 3, offset_seconds, are_peers_running)
    async with copy_sessions(origins):
        for origin in origins:
            expected_age = pytest.approx(AGE_SECONDS, abs=ERROR_SECONDS)
            assert await origin.read_session("a", 0) == (expected_age, False)
            assert await origin.read_session("a", 1) == (expected_age, True)
            assert origin.service.get_open_counts() == {7: 1}


async def test_clock_that_is_behind_revives_no_session(tmp_path):
    origins = create_origins(tmp_path, [[create_block("removed")], [], []], -(10**6), True)
    with pytest.raises(NotReadyError):
        await origins[1].service._copy_page(origins[0], SETTINGS.cluster_id, ChangeCursor())
    await origins[0].call(SessionBatch(SETTINGS.cluster_id, [], [create_block("new")]), None)
    async with copy_sessions(origins):
        assert [await origin.read_session("removed") for origin in origins] == [None] * 3
        assert await origins[0].read_session("new")
        assert origins[0].service.get_open_counts() == {7: 2}


async def test_only_copy_of_a_session_survives_a_reboot_of_every_origin(tmp_path):
    origins = create_origins(tmp_path, [[create_block("a")], [], []], 0, False)
    async with copy_sessions(origins):
        assert all([await origin.read_session("a") for origin in origins])


@pytest.mark.parametrize("offset_seconds", [20_000, 10**6])
@pytest.mark.parametrize("origin_count", [3, 5])
async def test_one_wrong_clock_does_not_date_a_session_with_two_copies(
    tmp_path, origin_count, offset_seconds
):
    disks = [[create_block("a")]] * 2 + [[]] * (origin_count - 2)
    origins = create_origins(tmp_path, disks, offset_seconds, are_peers_running=False)
    async with copy_sessions(origins):
        expected_age = pytest.approx(AGE_SECONDS, abs=ERROR_SECONDS)
        for origin in origins:
            assert await origin.read_session("a") == (expected_age, False)


async def test_clock_that_went_backward_revives_no_session_after_a_reboot_of_every_origin(tmp_path):
    """The session has expired in the outage."""
    await store_sessions(tmp_path, [[create_block("a")], [], []], [0] * 3)
    assert await read_after_reboot(tmp_path, [-(10**6), 10**6, 10**6]) == [None] * 3


async def test_clocks_that_are_corrected_after_the_start_lose_no_session(tmp_path):
    origins, block = [RebootedOrigin() for _ in range(3)], create_block("a")
    for index, offset_seconds in enumerate([-100, 100, 0]):
        peers = [peer for peer in origins if peer is not origins[index]]
        blocks = [block] if offset_seconds else []
        origins[index].load_disk(tmp_path / str(index), peers, blocks, offset_seconds)
    async with copy_sessions(origins):
        expected_age = pytest.approx(AGE_SECONDS, abs=ERROR_SECONDS)
        for origin in origins:
            assert await origin.read_session("a") == (expected_age, False)


async def test_clocks_that_have_been_corrected_outvote_no_clock(tmp_path):
    origins, block = [RebootedOrigin() for _ in range(3)], create_block("a")
    for index, offset_seconds in enumerate([10**6, 10**6, 0]):
        peers = [peer for peer in origins if peer is not origins[index]]
        origins[index].load_disk(tmp_path / str(index), peers, [block], offset_seconds)
    async with copy_sessions(origins):
        expected_age = pytest.approx(AGE_SECONDS, abs=ERROR_SECONDS)
        for origin in origins:
            assert await origin.read_session("a") == (expected_age, False)


@pytest.mark.parametrize("error_seconds", [20_000, 10**6])
@pytest.mark.parametrize(("origin_count", "copy_count"), [(3, 2), (3, 3), (5, 3)])
async def test_one_right_clock_dates_sessions_although_a_majority_stays_ahead(
    tmp_path, origin_count, copy_count, error_seconds
):
    disks = [[create_block("a")]] * copy_count + [[]] * (origin_count - copy_count)
    await store_sessions(tmp_path, disks, [0] * origin_count)
    clock_offsets = [5000 + error_seconds] * (origin_count - 1) + [5000]
    sessions = await read_after_reboot(tmp_path, clock_offsets)
    assert sessions == [create_expected_session(5000)] * origin_count


@pytest.mark.parametrize("error_seconds", [-20_000, 20_000])
async def test_clock_that_was_wrong_before_a_reboot_dates_no_session_with_two_copies(
    tmp_path, error_seconds
):
    await store_sessions(tmp_path, [[create_block("a")]] * 2 + [[]], [error_seconds, 0, 0])
    assert await read_after_reboot(tmp_path, [5000] * 3) == [create_expected_session(5000)] * 3


@pytest.mark.parametrize("index", [0, 1])
async def test_copies_of_an_earlier_release_take_the_later_start(tmp_path, index):
    """Such disks do not name each other's clocks."""
    block = create_block("a")
    disks = [[block], [block], []]
    disks[index] = [replace(block, header=block.header.shift_clock(-20_000))]
    for disk_index, blocks in enumerate(disks):
        with simulate_boot(f"first boot {disk_index}"):
            write_disk(tmp_path / str(disk_index), blocks)
    assert await read_after_reboot(tmp_path, [0] * 3) == [create_expected_session()] * 3


async def test_outage_counts_once_across_two_reboots(tmp_path):
    await store_sessions(tmp_path, [[create_block("a")]] * 3, [0] * 3)
    assert await read_after_reboot(tmp_path, [5000] * 3) == [create_expected_session(5000)] * 3
    sessions = await read_after_reboot(tmp_path, [3000] * 3, "third boot")
    assert sessions == [create_expected_session(8000)] * 3


async def test_stopped_clocks_revive_no_session_that_expired_while_its_origin_was_down(
    tmp_path, monkeypatch
):
    origins = await store_sessions(tmp_path, [[create_block("a")]] * 3, [0] * 3)
    for module in (session_service, session_file):
        monkeypatch.setattr(module, "get_boot_seconds", lambda: get_boot_seconds() + 10**6)
    for service in (origin.service for origin in origins[1:]):
        service._needs_save.clear()
        service._merge_blocks([], 0.0)
        assert not service._store.block_count
        assert service._needs_save.is_set()
        await service._save_changes()
        service._file.close()
    assert await read_after_reboot(tmp_path, [0] * 3) == [None] * 3
