"""Reads the counters of a large fleet's workers and agents. Times are monotonic.

The counts of a killed process since its last read are lost.
"""

import asyncio
import time
from collections import Counter

import aiohttp
import numpy as np

from weightcast.config import ClusterConfig
from weightcast.devtools.bench.http_client import create_session, format_url
from weightcast.devtools.bench.throughput import FleetCounters

READ_INTERVAL_SECONDS = 4.0
READ_TIMEOUT_SECONDS = 10.0
HOST_BYTES = "weightcast_agent_downloaded_bytes_total"
ORIGIN_BYTES = "weightcast_agent_origin_downloaded_bytes_total"


async def read_step_rates(
    config: ClusterConfig, workers: list[str], start_seconds: float, end_seconds: float
) -> np.ndarray:
    """Return the fleet's steps per second in each sample interval."""

    async def read_worker(index: int, worker: str) -> None:
        await asyncio.sleep(READ_INTERVAL_SECONDS * index / len(workers))
        while time.monotonic() < end_seconds:
            await counters.collect([worker])
            await asyncio.sleep(READ_INTERVAL_SECONDS)
        await counters.collect([worker])

    async with create_session(config, READ_TIMEOUT_SECONDS) as session:
        counters = FleetCounters(config, session, workers)
        await asyncio.gather(*(read_worker(*item) for item in enumerate(workers)))
    return counters.compute_rates(workers, start_seconds, end_seconds)


async def read_zone_copies(
    config: ClusterConfig, agent_zones: dict[str, str], read_seconds: list[float]
) -> list[tuple[int, dict[str, float]]]:
    """Between each two reads: the update's size, and the copies that origins sent to each zone.

    The size is the lower quartile of the hosts' downloads: some have duplicates, and some a part.
    """
    totals: dict[tuple[str, str], float] = {}

    async def read_increases(agent: str) -> Counter[str]:
        increases: Counter[str] = Counter()
        try:
            async with session.get(format_url(config, agent, "/metrics")) as response:
                lines = (await response.text()).splitlines()
        except (aiohttp.ClientError, TimeoutError):
            return increases
        for name, _, text in (line.partition(" ") for line in lines):
            if name in (HOST_BYTES, ORIGIN_BYTES):  # Only the default model's have no label.
                value = float(text)
                previous, totals[agent, name] = totals.get((agent, name), value), value
                increases[name] = value - previous if value >= previous else value
        return increases

    results = []
    async with create_session(config, READ_TIMEOUT_SECONDS) as session:
        for seconds in read_seconds:
            await asyncio.sleep(seconds - time.monotonic())
            hosts = await asyncio.gather(*map(read_increases, agent_zones))
            sizes = sorted(host[HOST_BYTES] for host in hosts if host[HOST_BYTES])
            update_bytes = int(sizes[len(sizes) // 4]) if sizes else 0
            copies = dict.fromkeys(sorted(agent_zones.values()), 0.0)
            for zone, host in zip(agent_zones.values(), hosts, strict=True):
                copies[zone] += host[ORIGIN_BYTES] / max(update_bytes, 1)
            results.append((update_bytes, {zone: round(n, 3) for zone, n in copies.items()}))
    return results[1:]
