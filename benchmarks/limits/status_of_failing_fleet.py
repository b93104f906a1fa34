"""Runs `status` and `explain` on a fleet in which every worker reports an engine error.

    scripts/run-isolated python -m benchmarks.limits.status_of_failing_fleet [--error-length 0]

Each light host is a real `FleetReporter` with a constant state. Agents truncate an error to 500
characters, which the output of a failed inference server reaches. It exits with 1 if a command
fails. The roster is one control frame, of at most 32 MiB, and repeats the error for each worker.
"""

import argparse
import asyncio
import contextlib
import gc
import http.client
import logging
import multiprocessing
import os
import re
import sys
import time
from collections.abc import Callable

import numpy
import uvloop

import weightcast
from weightcast.agent.fleet_reporter import FleetReporter
from weightcast.config import load_config
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.versions.state import HostState, ResidentVersion, VersionLoad, WorkerState

PROCESS_COUNT = 2
START_TIMEOUT_SECONDS = 120.0


class ConstantHost:
    def __init__(self, ip_address: str, worker_count: int, engine_error: str) -> None:
        workers = (
            WorkerState(
                f"{ip_address}:{7100 + index}",
                capacity=256,
                serving_version=1,
                loads=(VersionLoad(1, 0, 0),),
                engine_error=engine_error,
                error_version=2 if engine_error else 0,
                deadline_seconds=30.0,
            )
            for index in range(worker_count)
        )
        self._state = HostState(
            current_version=2,
            is_admitting=True,
            max_resident_versions=3,
            versions=(ResidentVersion(1), ResidentVersion(2)),
            workers=tuple(workers),
        )

    def get_state(self) -> HostState:
        return self._state

    def add_change_callback(self, callback: Callable[[], object]) -> None:
        pass


def run_hosts(indexes: range, worker_count: int, error_length: int) -> None:
    async def report_forever() -> None:
        origins = OriginConnections(load_config(), Role.FLEET)
        async with asyncio.TaskGroup() as tasks:
            for index in indexes:
                ip_address = f"127.200.{index // 250}.{index % 250 + 1}"
                host = ConstantHost(ip_address, worker_count, "e" * error_length)
                reporter = FleetReporter(origins, f"{ip_address}:7001", "", host, len, id)
                tasks.create_task(reporter.run())
                await asyncio.sleep(0.002)

    logging.disable(logging.CRITICAL)
    gc.disable()
    raise_descriptor_limit()
    uvloop.run(report_forever())


def count_hosts(cluster: LocalCluster) -> int:
    connection = http.client.HTTPConnection(cluster.origins[0].address, timeout=30)
    with contextlib.closing(connection):
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    match = re.search(r"^weightcast_origin_fleet_hosts\S* (\d+)", text, re.MULTILINE)
    return int(match[1]) if match else 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--host-count", type=int, default=8000)
    parser.add_argument("--worker-count", type=int, default=8, help="On each host.")
    parser.add_argument("--error-length", type=int, default=500)
    options = parser.parse_args()
    with LocalCluster(ClusterSpec(origin_count=1, agent_count=0, gateway_count=0)) as cluster:
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            for value in range(2):
                publisher.publish({"weight": numpy.full(4, value)})
        for index in range(PROCESS_COUNT):
            indexes = range(index, options.host_count, PROCESS_COUNT)
            arguments = indexes, options.worker_count, options.error_length
            context = multiprocessing.get_context("spawn")
            context.Process(target=run_hosts, args=arguments, daemon=True).start()
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while (host_count := count_hosts(cluster)) < options.host_count:
            assert time.monotonic() < deadline, f"{host_count=} after {START_TIMEOUT_SECONDS=}"
            time.sleep(2)
        has_failed = False
        for command in [("status",), ("explain", "latest", "--timeout-seconds=15")]:
            start_seconds = time.monotonic()
            result = cluster.run_command(*command)
            seconds, status = time.monotonic() - start_seconds, result.returncode
            print(
                f"{command[0]}: {status=} {seconds=:.1f}\n{(result.stderr or result.stdout)[:400]}"
            )
            has_failed |= status != 0
        print(f"is_healthy={cluster.is_healthy(cluster.origins[0])}")
    sys.exit(int(has_failed))


if __name__ == "__main__":
    main()
