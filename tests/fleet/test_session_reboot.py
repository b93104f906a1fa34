"""One origin's wall clock neither ends nor revives a session after a reboot."""

import asyncio
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.fleet.test_session_faults import SETTINGS, LocalOrigin
from tests.support.cluster import wait_until_async
from weightcast.errors import NotReadyError
from weightcast.fleet.messages import ChangeCursor
from weightcast.origin.fleet.session_service import SessionService
from weightcast.sessions import file as session_file
from weightcast.sessions.messages import BlockHeader, SessionBatch, SessionBlock, SessionKind
from weightcast.sessions.start_times import is_clock_outvoted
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


class RebootedOrigin(LocalOrigin):
    """It starts from a disk with `blocks`, with a wall clock that is `offset_seconds` ahead."""

    address = "origin"

    def __init__(self):
        self.router, self.is_reachable = Router(), True

    def load_disk(self, directory, peers, blocks, offset_seconds):
        directory.mkdir()
        file = session_file.SessionFile(directory)
        file.write_blocks(blocks, range(len(blocks)))
        file.close()
        clock = SimpleNamespace(time=lambda: time.time() + offset_seconds)
        with mock.patch.multiple(session_file, time=clock, read_boot_id=lambda: "another boot"):
            self.service = SessionService(directory, self.router, peers, lambda: SETTINGS, int)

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
        origin.load_disk(directory / str(index), peers, blocks, 0 if index else offset_seconds)
        if index and are_peers_running:
            origin.service.has_caught_up.set()
    return origins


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


async def test_clock_that_is_behind_revives_no_session_after_a_reboot_of_every_origin(tmp_path):
    """The session has expired in the outage, so the other origins have removed it."""
    origins = create_origins(tmp_path, [[create_block("a")], [], []], -(10**6), False)
    async with copy_sessions(origins):
        assert [await origin.read_session("a") for origin in origins] == [None] * 3


async def test_clocks_that_are_corrected_after_the_start_lose_no_session(tmp_path):
    """Each of the two holders would be outvoted by the other's corrected clock."""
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
    """Two origins have removed the session at their start, so the third has its only copy."""
    origins, block = [RebootedOrigin() for _ in range(3)], create_block("a")
    for index, offset_seconds in enumerate([10**6, 10**6, 0]):
        peers = [peer for peer in origins if peer is not origins[index]]
        origins[index].load_disk(tmp_path / str(index), peers, [block], offset_seconds)
    async with copy_sessions(origins):
        expected_age = pytest.approx(AGE_SECONDS, abs=ERROR_SECONDS)
        for origin in origins:
            assert await origin.read_session("a") == (expected_age, False)


@pytest.mark.parametrize(
    ("peer_offsets", "expected_result"),
    [
        ([], None),
        ([1.0], False),
        ([100.0], None),
        ([100.0, 101.0], True),
        ([-100.0, 100.0], False),  # Otherwise two origins would discard their sessions.
        ([4.0, 8.0], False),
    ],
)
def test_only_a_majority_that_agrees_outvotes_a_clock(peer_offsets, expected_result):
    assert is_clock_outvoted(peer_offsets, origin_count=3) is expected_result
