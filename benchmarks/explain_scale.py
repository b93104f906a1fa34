"""Times `weightcast explain` on light hosts, which have the real recorder and server.

python -m benchmarks.explain_scale --host-count 10000 [--tls]
"""

import argparse
import asyncio
import contextlib
import json
import math
import multiprocessing
import os
import signal
import tempfile
import time
from pathlib import Path

import numpy
import uvloop

import weightcast
from benchmarks.control_plane.light_host import HostCounts, LightHost
from weightcast.config import load_config
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.log.entry import LogEntry
from weightcast.system.runtime import raise_descriptor_limit
from weightcast.timeline.host_recorder import HostRecorder
from weightcast.timeline.messages import ReadTimeline
from weightcast.transport.certificates import create_certificates
from weightcast.transport.router import Router
from weightcast.transport.server import Server

HOSTS_PER_PROCESS = 1000
IP_ADDRESS = "127.202.0.1"
START_TIMEOUT_SECONDS = 120.0


class RecordingHost(LightHost):
    def __init__(self, index: int, address: str) -> None:
        super().__init__(config := load_config(), index, [], HostCounts())
        self._recorder = recorder = HostRecorder()
        self._reporter._address = address
        self._server = Server(config, address, router := Router())
        zone = self._reporter._zone
        router.add(ReadTimeline, lambda _, message: recorder.read_timeline(message.version, zone))

    async def run(self) -> None:
        async with self._server:
            await super().run()

    def _record_head(self, entry: LogEntry) -> None:
        self._recorder.record_notice(entry)
        super()._record_head(entry)

    def _wake_workers(self) -> None:
        self._recorder.record_activation(self.current_version)
        super()._wake_workers()


def run_hosts(addresses: dict[int, str]) -> None:
    async def run_all_hosts() -> None:
        await asyncio.gather(*(RecordingHost(*item).run() for item in addresses.items()))

    raise_descriptor_limit()
    uvloop.run(run_all_hosts())


def measure_commands(cluster: LocalCluster, label: str) -> None:
    for arguments in [("versions",), ("explain", "latest")] * 3:
        start_seconds = time.monotonic()
        output = cluster.run_command(*arguments, "--json").stdout
        seconds, result = time.monotonic() - start_seconds, json.loads(output)
        names = "host_counts", "clock_error_seconds"
        fields = (
            [result[n] for n in names] if "hosts" in result else result[-1]["activation_seconds"]
        )
        print(
            f"{label} {arguments[0]} {seconds=:.2f} output_bytes={len(output)} {fields}", flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host-count", type=int, default=1000)
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        tls = create_certificates(directory, [IP_ADDRESS], "server", 1) if options.tls else None
        spec = ClusterSpec(
            origin_count=1, agent_count=0, gateway_count=0, tls=tls, ip_address=IP_ADDRESS
        )
        cluster = stack.enter_context(LocalCluster(spec))
        os.environ.update(cluster.variables)
        network = cluster.network
        process_count = max(10, math.ceil(options.host_count / HOSTS_PER_PROCESS))
        for index in range(process_count):
            indexes = range(index, options.host_count, process_count)
            addresses = {i: network.allocate_address(network.local_host) for i in indexes}
            process = multiprocessing.get_context("spawn").Process(
                target=run_hosts, args=[addresses]
            )
            process.start()
            stack.callback(process.kill)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while cluster.run_command("status", "--json").stdout.count('"zone"') < options.host_count:
            assert time.monotonic() < deadline, f"hosts are missing after {START_TIMEOUT_SECONDS=}"
        with weightcast.Publisher() as publisher:
            for value in range(2):
                publisher.publish({"weight": numpy.full(4, value)})
                time.sleep(10)
        measure_commands(cluster, "all hosts run:")
        assert process.pid is not None
        os.kill(process.pid, signal.SIGSTOP)
        measure_commands(cluster, f"1/{process_count} are paused:")


if __name__ == "__main__":
    main()
