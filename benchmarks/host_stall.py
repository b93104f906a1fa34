"""Measures how long streams stall when a host hangs or is cut off, and counts false hand-offs.

    python -m benchmarks.host_stall [--saturate] [--baseline COMMIT]

It needs root, for network namespaces. A default gateway, one with a worker timeout of 2 s and the
baseline's run side by side, so they see the same faults. A stream's stall is its longest gap.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator

import numpy as np
import uvloop

import weightcast
from tests.support.http_api import HttpApi, open_http_api
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.network import run_ip_batch
from weightcast.devtools.cluster.process import ServerProcess

HOST_COUNT = 6
WEIGHT_BYTES = 64 << 20
BUSY_PROCESSES_PER_HOST = 8
RECOVERY_SECONDS = 3.0
FAULT_SECONDS = {"hang": 7, "partition": 7, "all_but_one_cut_off": 20}
# After any of these, a hand-off was unnecessary.
FAULT_SECONDS |= {"worker_pause": 3, "firewalled_worker_pause": 3, "host_pause": 1, "updates": 8}


@contextlib.contextmanager
def inject_fault(cluster: LocalCluster, name: str, agent: ServerProcess) -> Iterator[None]:
    workers, route = cluster.get_agent_workers(agent), cluster.network.local_host.ip_address
    paused = dict.fromkeys(["hang", "host_pause"], (agent, *workers))
    paused |= dict.fromkeys(["worker_pause", "firewalled_worker_pause"], tuple(workers))
    agent_port = agent.address.rpartition(":")[2]
    rules = {
        "partition": [(agent, "")],
        "all_but_one_cut_off": [(other, "") for other in cluster.agents if other is not agent],
        "firewalled_worker_pause": [(agent, f"ipproto tcp sport {agent_port}")],
    }
    with contextlib.ExitStack() as stack:
        for process in paused.get(name, ()):
            process.pause()
            stack.callback(process.resume)
        for process, selector in rules.get(name, ()):
            namespace, rule = process.host.namespace, f"to {route} {selector} blackhole"
            run_ip_batch(namespace, [f"rule add {rule}"])
            stack.callback(run_ip_batch, namespace, [f"rule del {rule}"])
        yield


def publish_weights(seconds: float) -> None:
    deadline = time.monotonic() + seconds
    with weightcast.Publisher() as publisher:
        while True:
            publisher.publish({"weight": np.frombuffer(os.urandom(WEIGHT_BYTES), np.uint8)})
            if time.monotonic() > deadline:
                return
            time.sleep(2)


class StreamLoad:
    def __init__(self, api: HttpApi, gateway: ServerProcess, stream_count: int) -> None:
        self.stall_seconds: dict[int, float] = {}  # By stream, since it was last cleared.
        self.error_count = 0
        self._api, self._gateway, self._stream_ids = api, gateway, itertools.count()
        self.tasks = [asyncio.create_task(self._run_streams()) for _ in range(stream_count)]

    async def count_hand_offs(self) -> int:
        async with self._api.session.get(self._api.get_url("/metrics", self._gateway)) as response:
            lines = (await response.text()).splitlines()
        lines = [line for line in lines if "resumes_total" in line and "worker_lost" in line]
        return sum(int(float(line.split()[-1])) for line in lines)

    async def _run_streams(self) -> None:
        url = self._api.get_url("/v1/completions", self._gateway)
        for stream_id in self._stream_ids:
            body = {"prompt": "a", "stream": True, "max_tokens": random.randint(25, 150)}
            event_seconds = time.monotonic()
            async with self._api.session.post(url, json=body) as response:
                async for content in response.content.iter_any():
                    self.error_count += b'"error"' in content
                    gap_seconds = -event_seconds + (event_seconds := time.monotonic())
                    if gap_seconds > self.stall_seconds.get(stream_id, 0):
                        self.stall_seconds[stream_id] = gap_seconds


async def run_faults(cluster: LocalCluster, names: list[str], options: argparse.Namespace) -> None:
    async with open_http_api(cluster) as api:
        loads = [StreamLoad(api, gateway, options.stream_count) for gateway in cluster.gateways]
        await asyncio.sleep(RECOVERY_SECONDS)
        for index, fault in enumerate(f for f in options.faults for _ in range(options.run_count)):
            previous_counts = [await load.count_hand_offs() for load in loads]
            for load in loads:
                load.stall_seconds, load.error_count = {}, 0
            with inject_fault(cluster, fault, cluster.agents[index % HOST_COUNT]):
                wait = publish_weights if fault == "updates" else time.sleep
                await asyncio.to_thread(wait, FAULT_SECONDS[fault])
            await asyncio.sleep(RECOVERY_SECONDS)
            result: dict[str, object] = {"fault": fault}
            for name, load, previous_count in zip(names, loads, previous_counts, strict=True):
                stalls = np.percentile(list(load.stall_seconds.values()), [50, 99, 100]).round(2)
                hand_off_count = await load.count_hand_offs() - previous_count
                result[name] = {"p50_p99_max": list(stalls), "hand_offs": hand_off_count}
                result[name] |= {"errors": load.error_count}
            print(json.dumps(result), flush=True)
        for task in itertools.chain.from_iterable(load.tasks for load in loads):
            task.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--baseline", help="A commit with today's protocols.")
    parser.add_argument("--saturate", action="store_true", help="Add busy processes to each host.")
    parser.add_argument("--stream-count", type=int, default=600, help="For each gateway.")
    parser.add_argument("--faults", nargs="+", choices=FAULT_SECONDS, default=list(FAULT_SECONDS))
    parser.add_argument("--run-count", type=int, default=3)
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    spec = ClusterSpec(
        agent_count=HOST_COUNT,
        workers_per_agent=2,
        gateway_count=3 if options.baseline else 2,
        link_mbit=10_000,
        host_cores=cores[:HOST_COUNT],
        worker_arguments=["--step-interval-seconds", "0.1", "--step-read-bytes", "4096"],
        gateway_arguments=["--process-count", "1"],
    )
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(spec))
        os.environ.update(cluster.variables)
        if options.baseline:
            archive = subprocess.check_output(["git", "archive", options.baseline, "src"])
            subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
            gateway = cluster.gateways[2]
            gateway.environment = gateway.environment | {"PYTHONPATH": f"{directory}/src"}
        cluster.gateways[1].command += ["--worker-timeout-seconds", "2"]
        for gateway in cluster.gateways[1:]:
            gateway.restart()
        publish_weights(0)
        cluster.wait_until_serving()
        for core in options.saturate * BUSY_PROCESSES_PER_HOST * cores[:HOST_COUNT]:
            command = ["taskset", "-c", str(core), sys.executable, "-c", "while True: pass"]
            process = subprocess.Popen(command, process_group=cluster.gateways[0].process_group)
            stack.callback(process.wait)
            stack.callback(process.kill)
        names = ["default", "timeout_2s", "baseline"][: spec.gateway_count]
        uvloop.run(run_faults(cluster, names, options))


if __name__ == "__main__":
    main()
