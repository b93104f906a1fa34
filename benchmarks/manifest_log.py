"""Times the manifest log alone: three origin processes without archives, and N log followers.

Usage: python benchmarks/manifest_log.py [--follower-count 1] [--version-count 200]
"""

import argparse
import asyncio
import multiprocessing
import os
import secrets
import statistics
import tempfile
import time
from multiprocessing.sharedctypes import SynchronizedArray
from pathlib import Path

from weightcast.agent.log_follower import LogFollower
from weightcast.config import ClusterConfig
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.log.bootstrap import initialize_cluster
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.origin.log_service import LogService
from weightcast.system.runtime import run_service, run_until_stopped
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
from weightcast.transport.server import Server

FOLLOWERS_PER_PROCESS = 1250
LEASE_SECONDS = 60.0
# Each follower process reports three numbers about the latest version.
NOTICE_COUNT, LAST_NOTICE_SECONDS, LEASE_COUNT = range(3)


def run_origin(config: ClusterConfig, address: str, directory: Path) -> None:
    async def serve(stop: asyncio.Event) -> None:
        router = Router()
        async with OriginConnections(config, Role.PUBLISH) as peers:
            service = LogService(address, directory, router, peers)
            service.can_accept = lambda _: True
            async with Server(config, address, router):
                await run_until_stopped(stop, service.run())

    directory.mkdir()
    run_service(serve)


def run_followers(config: ClusterConfig, count: int, report: "SynchronizedArray[float]") -> None:
    def create_follower() -> LogFollower:
        leased_version = 0

        def handle_head(entry: LogEntry) -> None:
            report[LAST_NOTICE_SECONDS] = time.monotonic()
            report[NOTICE_COUNT] += 1
            # A host activates later than it is notified, so renewals do not delay the notices.
            asyncio.get_running_loop().call_later(
                count / 5000, follower.set_serving_version, entry.version
            )

        def handle_admission(deadline_seconds: float, _: str) -> None:
            nonlocal leased_version
            if deadline_seconds and follower.head and leased_version < follower.head.version:
                leased_version = follower.head.version
                report[LEASE_COUNT] += 1

        follower = LogFollower(OriginConnections(config, Role.FLEET), handle_head, handle_admission)
        return follower

    async def serve(stop: asyncio.Event) -> None:
        await run_until_stopped(stop, *(create_follower().run() for _ in range(count)))

    run_service(serve)


def read_cpu_seconds(pid: int | None) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def measure_log(
    config: ClusterConfig,
    arguments: argparse.Namespace,
    reports: list["SynchronizedArray[float]"],
    origin_pid: int | None,
) -> None:
    samples: dict[str, list[float]] = {}
    async with OriginConnections(config, Role.PUBLISH) as origins:
        settings = ClusterSettings("benchmark", LEASE_SECONDS, 900.0, len(origins))
        await run_operation(origins, initialize_cluster(settings), "initialize", 300)
        # Only the client that acquired the epoch skips the prepare phase.
        clients = {"first round": LogClient(origins), "with prepare": LogClient(origins)}
        epoch, head = await clients["first round"].acquire_epoch(), None
        await clients["with prepare"].read_settings()
        start_cpu_seconds = 0.0
        for index in range(arguments.version_count + 1):
            name = list(clients)[index % 2]
            start = time.monotonic()
            head = await clients[name].append(
                epoch=epoch,
                expected_head=head,
                digest="0" * 64,
                update_id="0" * 32,
                request_id=str(index),
                metadata={"step": index},
            )
            appended = time.monotonic()
            await clients[name].read_head()
            read_seconds = time.monotonic() - appended
            async with asyncio.timeout(300):
                while sum(r[LEASE_COUNT] for r in reports) < arguments.follower_count * (index + 1):
                    await asyncio.sleep(0.002)
            if index == 0:  # The followers were still connecting.
                start_cpu_seconds = read_cpu_seconds(origin_pid)
                continue
            notified = max(report[LAST_NOTICE_SECONDS] for report in reports)
            samples.setdefault(f"append to last notice, {name}", []).append(notified - start)
            samples.setdefault(f"append returns, {name}", []).append(appended - start)
            samples.setdefault("read_head", []).append(read_seconds)
    for name, seconds in sorted(samples.items()):
        median, maximum = statistics.median(seconds) * 1000, max(seconds) * 1000
        print(f"{name:38} median {median:8.2f} ms   maximum {maximum:8.2f} ms")
    cpu_seconds = (read_cpu_seconds(origin_pid) - start_cpu_seconds) / arguments.version_count
    print(f"origin CPU per version: {cpu_seconds * 1000:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--follower-count", type=int, default=1)
    parser.add_argument("--version-count", type=int, default=200)
    arguments = parser.parse_args()
    os.environ.setdefault("WEIGHTCAST_LOG_LEVEL", "ERROR")
    network = LoopbackNetwork()
    addresses = tuple(network.allocate_address(network.add_host()) for _ in range(3))
    config = ClusterConfig(addresses, secrets.token_hex(16), secrets.token_hex(16))
    with tempfile.TemporaryDirectory() as directory:
        processes, reports = [], []
        for index, address in enumerate(addresses):
            origin_arguments = (config, address, Path(directory, str(index)))
            processes.append(multiprocessing.Process(target=run_origin, args=origin_arguments))
        for first in range(0, arguments.follower_count, FOLLOWERS_PER_PROCESS):
            count = min(FOLLOWERS_PER_PROCESS, arguments.follower_count - first)
            reports.append(multiprocessing.Array("d", 3))
            follower_arguments = (config, count, reports[-1])
            processes.append(multiprocessing.Process(target=run_followers, args=follower_arguments))
        for process in processes:
            process.start()
        try:
            run_service(lambda _: measure_log(config, arguments, reports, processes[0].pid))
        finally:
            for process in processes:
                process.kill()
                process.join()


if __name__ == "__main__":
    main()
