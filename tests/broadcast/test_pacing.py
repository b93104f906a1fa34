import asyncio
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from weightcast.broadcast.chunk_store import ChunkStore
from weightcast.broadcast.payload_cache import PayloadCache
from weightcast.broadcast.seeding import GROUP_WINDOW, MAX_HOST_WINDOW
from weightcast.broadcast.supply import Supply

from tests.support.cluster import wait_until_async
from tests.support.swarm import Swarm, assert_downloaded, upload_chunks
from weightcast.broadcast import download_pacing
from weightcast.broadcast.links import ZONE_GROUP_PREFIX, Interest
from weightcast.broadcast.messages import SourceRank
from weightcast.broadcast.pacing import (
    BURST_SECONDS,
    LOSS_RATE,
    MAX_DEBT_SECONDS,
    MAX_PACED_SECONDS,
    PROBE_CHUNK_COUNT,
    Pacer,
)
from weightcast.config import KIB, MIB
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import MAX_CHUNK_COUNT

CHUNK_COUNT = 1000
REFILL_SECONDS = (MAX_DEBT_SECONDS + BURST_SECONDS) / LOSS_RATE


def record_chunks(pacer, loss_seconds):
    """Make `pacer` see 10 chunks cost `loss_seconds` in all, and return it."""
    for _ in range(10):
        pacer.record_chunk()
    pacer.record_sample(0.025, loss_seconds)
    return pacer


def test_transfer_that_costs_the_workers_nothing_is_not_limited():
    assert record_chunks(Pacer(), 0.0).get_allowance() >= CHUNK_COUNT


def test_unsampled_chunks_use_the_allowance():
    pacer = record_chunks(Pacer(), BURST_SECONDS / 2)
    allowance = pacer.get_allowance()
    assert 0 < allowance < CHUNK_COUNT
    pacer.record_chunk()
    assert pacer.get_allowance() == allowance - 1


def test_debt_stops_requests_for_a_bounded_time():
    pacer = record_chunks(Pacer(), 100.0)
    assert pacer.get_allowance() <= 0
    pacer.record_sample(REFILL_SECONDS, 0.0)
    assert pacer.get_allowance() > 0  # Although one chunk costs more than the bucket holds.


def test_pause_before_the_first_chunk_ends_with_a_probe():
    pacer = Pacer()
    pacer.record_sample(0.0, BURST_SECONDS)
    assert pacer.get_allowance() == 0
    pacer.record_sample(REFILL_SECONDS, 0.0)
    assert pacer.get_allowance() == PROBE_CHUNK_COUNT
    assert record_chunks(pacer, 0.0).get_allowance() >= CHUNK_COUNT


def test_idle_time_earns_no_more_than_the_burst():
    pacer = record_chunks(Pacer(), BURST_SECONDS)
    pacer.record_sample(2 * BURST_SECONDS / LOSS_RATE, 0.0)
    allowance = pacer.get_allowance()
    pacer.record_sample(3600.0, 0.0)
    assert pacer.get_allowance() == allowance


@pytest.mark.parametrize("chunk_cost_seconds", [0.0005, 0.003, 0.015])
def test_loss_in_any_second_stays_within_the_promise(chunk_cost_seconds):
    pacer, losses = record_chunks(Pacer(), 10 * chunk_cost_seconds), []
    pacer.record_sample(REFILL_SECONDS, 0.0)
    for _ in range(400):
        chunk_count = max(pacer.get_allowance(), 0)
        for _ in range(chunk_count):
            pacer.record_chunk()
        losses.append(chunk_count * chunk_cost_seconds)
        pacer.record_sample(0.025, losses[-1])
    assert max(sum(losses[start : start + 40]) for start in range(360)) <= 0.15
    assert sum(losses) >= 0.9 * LOSS_RATE * 10


@pytest.mark.parametrize("is_sparse", [False, True])
@pytest.mark.parametrize("ending", ["refill", "deadline"])
async def test_paused_host_is_neither_pushed_nor_decodes_until_the_pause_ends(is_sparse, ending):
    async with Swarm() as swarm:
        publisher, origins, (agent,) = await swarm.add_fleet(1)
        base = swarm.create_version(1, size=32 * MIB) if is_sparse else None
        version = swarm.create_version(2, base, size=32 * MIB)
        origin_downloads = [swarm.start_download(origin, version, base) for origin in origins]
        download = swarm.start_download(agent, version, base)
        download.pacing._deadline_seconds += 1e6
        record_chunks(agent.pacer, 100.0)
        upload_chunks(publisher.start_upload(version), version, base)
        await assert_downloaded(version, *origin_downloads)
        await wait_until_async(lambda: agent.downloaded_bytes)
        await asyncio.sleep(0.3)
        paused_seconds = time.monotonic()
        await wait_until_async(lambda: download.progress_seconds > paused_seconds)  # Not stalled.
        assert agent.downloaded_bytes <= len(origins) * MAX_HOST_WINDOW * 256 * KIB
        if is_sparse:
            assert not any(map(download.store.is_verified, range(2, version.layout.chunk_count)))
        if ending == "refill":
            agent.pacer.start_download()
            agent.pacer.record_sample(REFILL_SECONDS, 0.0)
        else:
            download.pacing.advance_deadline(time.monotonic())
        await assert_downloaded(version, download)


@pytest.mark.parametrize(("is_sparse", "bounds"), [(True, (0.0, 0.1)), (False, (0.5, 1.0))])
async def test_pacer_learns_the_payload_ratio_of_a_download(is_sparse, bounds):
    async with Swarm() as swarm:
        publisher, origins, (agent,) = await swarm.add_fleet(1)
        base = swarm.create_version(1) if is_sparse else None
        version = swarm.create_version(2, base)
        agent.pacer.payload_ratio = 0.3  # Of an earlier download.
        downloads = [swarm.start_download(node, version, base) for node in [*origins, agent]]
        upload_chunks(publisher.start_upload(version), version, base)
        await assert_downloaded(version, *downloads)
        assert bounds[0] < agent.pacer.payload_ratio <= bounds[1]


@pytest.mark.parametrize(
    ("is_small_delta", "expected_count"), [(True, GROUP_WINDOW), (False, MAX_HOST_WINDOW)]
)
async def test_only_large_payloads_limit_the_pushes_to_a_host(is_small_delta, expected_count):
    async with Swarm() as swarm:
        base = swarm.create_version(1, size=32 * MIB)
        version = swarm.create_version(2, base, size=32 * MIB)
        store = ChunkStore(version, None, None, is_complete=True)
        supply = Supply(store, PayloadCache(), base.update_id)
        swarm.callback(supply.close)
        link = Mock(seed_group=ZONE_GROUP_PREFIX, rank=SourceRank.FALLBACK)
        supply.add_receiver(link, Interest(base.update_id))
        chunk = EncodedChunk(Encoding.DELTA, bytes(KIB if is_small_delta else 128 * KIB))
        for index in range(1, 2 * GROUP_WINDOW):  # Chunk 0 is shorter than the payload.
            supply.add_chunk(index, chunk, is_fresh=True, is_verified=not is_small_delta)
        assert link.pipe.enqueue_chunk.call_count == expected_count


async def test_origin_is_never_paced_however_many_chunks_it_has_received():
    async with Swarm() as swarm:
        publisher, origins, _ = await swarm.add_fleet(0)
        base = swarm.create_version(1)
        version = swarm.create_version(2, base)
        for origin in origins:
            for _ in range(MAX_CHUNK_COUNT):
                origin.pacer.record_chunk()
        downloads = [swarm.start_download(origin, version, base) for origin in origins]
        for download in downloads:
            download.pacing._deadline_seconds += 1e6
        upload_chunks(publisher.start_upload(version), version, base)
        await assert_downloaded(version, *downloads)


@pytest.mark.parametrize(("elapsed_share", "expected"), [(0.5, 490), (1.0, 990)])
def test_allowance_keeps_a_paused_download_on_schedule(elapsed_share, expected, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(download_pacing, "time", clock)
    pacing = download_pacing.DownloadPacing(record_chunks(Pacer(), 100.0), "update", CHUNK_COUNT)
    clock.monotonic = lambda: elapsed_share * MAX_PACED_SECONDS
    assert pacing.get_allowance(missing_count=CHUNK_COUNT - 10) == expected
