"""Restarts one origin while many TLS clients are connected, and times their reconnection.

    scripts/run-isolated python -m benchmarks.limits.origin_reconnection --client-count 10000

Each client is the `PersistentConnection` of an agent to that origin's log, and sends nothing after
its handshake, so a fleet costs the origin more. The origin has the first available core to itself.
It exits with 1 if the clients have not all reconnected within `--timeout-seconds`.

A client gives up after 10 s and dials again. It spends about as much CPU time on a handshake as the
origin, so the result shows the origin's limit only while `client_cores` leaves cores to spare.
"""

import argparse
import asyncio
import logging
import multiprocessing
import os
import sys
import tempfile
import time
from collections.abc import MutableSequence
from pathlib import Path

import uvloop

from benchmarks.control_plane_scale import read_cpu_seconds
from weightcast.config import load_config
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.transport.certificates import create_certificates
from weightcast.transport.persistent import PersistentConnection
from weightcast.transport.router import Role

IP_ADDRESS = "127.202.0.1"
PROCESS_COUNT = 12
MAX_STARTING_COUNT = 20  # In each process, so that the first connections do not overload it.
SAMPLE_SECONDS = 5.0


def run_clients(index: int, count: int, curve: str | None, counts: MutableSequence[int]) -> None:
    async def connect_clients() -> None:
        config = load_config()
        if curve and config.tls:
            config.tls.client_context.set_ecdh_curve(curve)
        clients: list[PersistentConnection] = []
        while True:
            counts[index] = sum(client.connection is not None for client in clients)
            while len(clients) < min(count, counts[index] + MAX_STARTING_COUNT):
                clients.append(PersistentConnection(config.origins[0], config, Role.FLEET))
            await asyncio.sleep(0.1)

    logging.disable(logging.CRITICAL)
    raise_descriptor_limit()
    uvloop.run(connect_clients())


def wait_for_clients(
    cluster: LocalCluster,
    process_ids: list[int],
    counts: MutableSequence[int],
    expected_count: int,
    timeout_seconds: float,
) -> bool:
    def read_cpu() -> list[float]:
        groups = [cluster.origins[0].pid], process_ids
        return [sum(read_cpu_seconds(f"/proc/{pid}/stat") for pid in group) for group in groups]

    start_seconds = time.monotonic()
    while time.monotonic() < start_seconds + timeout_seconds:
        sample_seconds, previous_cpu = time.monotonic(), read_cpu()
        is_healthy = cluster.is_healthy(cluster.origins[0])
        while sum(counts) < expected_count and time.monotonic() < sample_seconds + SAMPLE_SECONDS:
            time.sleep(0.1)
        seconds = time.monotonic() - sample_seconds
        cores = [round((b - a) / seconds, 2) for a, b in zip(previous_cpu, read_cpu(), strict=True)]
        print(
            f"  seconds={time.monotonic() - start_seconds:.1f} connected={sum(counts)} "
            f"{is_healthy=} origin_cores={cores[0]} client_cores={cores[1]}",
            flush=True,
        )
        if sum(counts) >= expected_count and is_healthy:
            return True
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--client-count", type=int, default=10_000)
    parser.add_argument("--curve", help="The clients' key exchange. Default: OpenSSL's choice.")
    parser.add_argument("--no-tls", action="store_true")
    parser.add_argument("--timeout-seconds", type=float, default=90.0)
    options = parser.parse_args()
    origin_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    count = options.client_count // PROCESS_COUNT
    with tempfile.TemporaryDirectory() as directory:
        tls = create_certificates(Path(directory), [IP_ADDRESS], "server", 1)
        spec = ClusterSpec(
            agent_count=0,
            gateway_count=0,
            tls=None if options.no_tls else tls,
            ip_address=IP_ADDRESS,
        )
        with LocalCluster(spec) as cluster:
            origin = cluster.origins[0]
            origin.cores = [origin_core]
            os.sched_setaffinity(origin.pid, origin.cores)
            os.environ.update(cluster.variables)
            context = multiprocessing.get_context("spawn")
            counts = context.RawArray("i", PROCESS_COUNT)
            processes = [
                context.Process(
                    target=run_clients, args=(index, count, options.curve, counts), daemon=True
                )
                for index in range(PROCESS_COUNT)
            ]
            for process in processes:
                process.start()
            process_ids = [process.pid for process in processes]
            print("connecting a few at a time")
            assert wait_for_clients(cluster, process_ids, counts, count * PROCESS_COUNT, 300)
            print("restarting the origin")
            origin.terminate()
            time.sleep(1)
            origin.start()
            has_recovered = wait_for_clients(
                cluster, process_ids, counts, count * PROCESS_COUNT, options.timeout_seconds
            )
            if not has_recovered:
                print("stopping three quarters of the clients")
                for index in range(PROCESS_COUNT // 4, PROCESS_COUNT):
                    processes[index].kill()
                    processes[index].join()
                    counts[index] = 0
                expected_count = count * (PROCESS_COUNT // 4)
                wait_for_clients(
                    cluster, process_ids[: PROCESS_COUNT // 4], counts, expected_count, 90
                )
    sys.exit(0 if has_recovered else 1)


if __name__ == "__main__":
    main()
