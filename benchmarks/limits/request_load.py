"""Loads one gateway or `Client` of a real cluster, and checks every output against its version.

It needs three cores: one for the gateway or `Client`, one for the workers, agents and origins, and
one for the HTTP load. After the load, a few sequential trajectories show whether the system has
recovered. The exit status is 1 if an output is wrong, or if a trajectory has failed with a code
outside `--allowed-codes`.

    python benchmarks/limits/request_load.py --concurrency 2000 --duration-seconds 10 --tls
    python benchmarks/limits/request_load.py --client --concurrency 20000 --turn-count 2
"""

import argparse
import asyncio
import functools
import gc
import hashlib
import itertools
import json
import multiprocessing
import os
import random
import re
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from pathlib import Path

import msgspec
import numpy as np
import uvloop

import weightcast
from weightcast.config import TlsConfig, parse_address
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.system.runtime import raise_descriptor_limit

STEP_READ_BYTES = 64
CASE_COUNT = 500
RECOVERY_TRAJECTORY_COUNT = 5


class RequestError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


@functools.cache
def create_weights(version: int) -> bytes:
    return random.Random(version).randbytes(200_000)


@functools.cache
def hash_expected_tokens(version: int, prompt: str, seed: int, token_count: int) -> int:
    """Follows the stand-in engine's specification, and uses none of its code."""
    weights = create_weights(version)
    padded_weights = weights + weights[:STEP_READ_BYTES]
    context = hashlib.sha256(seed.to_bytes(8, "little") + prompt.encode()).digest()
    token_ids = []
    for _ in range(token_count):
        offset = int.from_bytes(context[:8], "little") % len(weights)
        window = padded_weights[offset : offset + STEP_READ_BYTES]
        token = hashlib.sha256(context + window).digest()[:4]
        token_ids.append(int.from_bytes(token, "little"))
        context = hashlib.sha256(context + token).digest()
    return hash(tuple(token_ids))


def create_cases(arguments: argparse.Namespace) -> list[dict]:
    generator, cases = random.Random(0), []
    for index in range(CASE_COUNT):
        length = arguments.median_tokens * generator.lognormvariate(0, arguments.sigma)
        case = {
            "prompt": f"{index} ".ljust(arguments.prompt_bytes, "x"),
            "seed": index,
            "max_tokens": max(1, round(length)),
        }
        cases.append(case | json.loads(arguments.fields))
    return cases


class HttpFrontend:
    """A minimal HTTP/1.1 client, so that the load costs less CPU time than the gateway."""

    def __init__(self, address: str, arguments: argparse.Namespace) -> None:
        self._address, self._arguments = address, arguments
        self._idle_connections: list[tuple] = []
        self._authorization = f"Authorization: Bearer {os.environ['WEIGHTCAST_API_KEY']}"
        ca_file = os.environ.get("WEIGHTCAST_TLS_CA_FILE")
        self._context = ssl.create_default_context(cafile=ca_file) if ca_file else None

    @asynccontextmanager
    async def open_session(self):
        body = json.loads(self._arguments.session_fields)
        (session,) = await self._send_request("POST /v1/sessions", body)
        try:
            yield session["session_id"], session["weight_version"]
        finally:
            if not self._arguments.keep_sessions:
                await self._send_request(f"DELETE /v1/sessions/{session['session_id']}", {})

    async def generate_events(self, case: dict, session_id: str | None) -> list[dict]:
        body = case | {"n": self._arguments.n, "stream": self._arguments.stream}
        header = f"X-Weightcast-Session: {session_id}\r\n" if session_id else ""
        return await self._send_request("POST /v1/completions", body, header)

    async def _send_request(self, route: str, body: dict, header: str = "") -> list[dict]:
        content, connections = msgspec.json.encode(body), self._idle_connections
        head = (
            f"{route} HTTP/1.1\r\nHost: gateway\r\n{self._authorization}\r\n{header}"
            f"Content-Length: {len(content)}\r\n\r\n"
        )
        try:
            while connections and connections[-1][1].is_closing():
                connections.pop()
            reader, writer = connections.pop() if connections else await self._open_connection()
            writer.write(head.encode() + content)
            events = await self._read_events(reader)
        except (OSError, ValueError, asyncio.IncompleteReadError) as error:
            raise RequestError(type(error).__name__, str(error)) from None
        connections.append((reader, writer))
        if error := events[-1].get("error"):
            raise RequestError(error["code"], error["message"])
        return events

    async def _open_connection(self) -> tuple:
        host, port = parse_address(self._address)
        return await asyncio.open_connection(host, port, ssl=self._context, limit=1 << 26)

    async def _read_events(self, reader: asyncio.StreamReader) -> list[dict]:
        head = await reader.readuntil(b"\r\n\r\n")
        if match := re.search(rb"Content-Length: (\d+)", head):
            return [msgspec.json.decode(await reader.readexactly(int(match[1])))]
        parts = []
        while length := int(await reader.readline(), 16):
            parts.append((await reader.readexactly(length + 2))[:-2])
        await reader.readline()
        lines = b"".join(parts).split(b"\n")
        return [msgspec.json.decode(line[6:]) for line in lines if line.startswith(b"data: {")]


class ClientFrontend:
    def __init__(self, client: weightcast.Client, arguments: argparse.Namespace) -> None:
        self._client, self._arguments = client, arguments

    @asynccontextmanager
    async def open_session(self):
        async with self._client.open_session(**json.loads(self._arguments.session_fields)) as item:
            yield item.session_id, item.weight_version

    async def generate_events(self, case: dict, session_id: str | None) -> list[dict]:
        fields = case | {"n": self._arguments.n, "session": session_id}
        if self._arguments.stream:
            return [item.response async for item in self._client.stream(**fields)]
        return [item.response for item in await self._client.generate_group(**fields)]


class Load:
    def __init__(self, frontend, arguments: argparse.Namespace) -> None:
        self._frontend, self._arguments = frontend, arguments
        self._cases = create_cases(arguments)
        self._weights = list(itertools.accumulate(1 / (1 + i) for i in range(CASE_COUNT)))
        self._random = random.Random(1)
        self.start_seconds = time.monotonic()
        self.outcomes: Counter[str] = Counter()
        self.messages: dict[str, str] = {}
        self.latencies_seconds: list[float] = []
        self.timeline: Counter[tuple[int, bool]] = Counter()  # By interval, and by success.
        self.outputs: Counter[tuple] = Counter()
        self.token_count = self.wrong_count = self.silent_link_count = 0
        self.max_lag_seconds = 0.0

    async def run_trajectory(self) -> bool:
        arguments, start_seconds, stage = self._arguments, time.monotonic(), "open"
        (case,) = self._random.choices(self._cases, cum_weights=self._weights)
        has_session = arguments.turn_count is not None
        context = self._frontend.open_session() if has_session else nullcontext((None, None))
        try:
            async with context as (session_id, version):
                stage = "generate"
                for _ in range(arguments.turn_count if has_session else 1):
                    events = await self._frontend.generate_events(case, session_id)
                    self._record_outputs(case, events, version)
                stage = "delete"
            outcome = "ok"
            self.latencies_seconds.append(time.monotonic() - start_seconds)
        except (RequestError, weightcast.GenerationError) as error:
            outcome = f"{stage}:{error.code}"
            self.messages.setdefault(outcome, str(error)[:400])
        self.outcomes[outcome] += 1
        interval = int((time.monotonic() - self.start_seconds) / arguments.interval_seconds)
        self.timeline[interval, outcome == "ok"] += 1
        return outcome == "ok"

    async def run(self) -> None:
        arguments = self._arguments
        end_seconds = self.start_seconds + arguments.duration_seconds
        monitor = asyncio.create_task(self._measure_lag())

        async def repeat_trajectories(delay_seconds: float) -> None:
            if delay_seconds:
                await asyncio.sleep(delay_seconds)
            while True:
                is_finished = await self.run_trajectory()
                if time.monotonic() > end_seconds:
                    return
                if not is_finished:
                    await asyncio.sleep(self._random.uniform(0.5, 1.5))  # As Retry-After.

        tasks = [
            asyncio.create_task(
                repeat_trajectories(arguments.ramp_seconds * i / arguments.concurrency)
            )
            for i in range(arguments.concurrency)
        ]
        while arguments.rate and time.monotonic() < end_seconds:
            due_count = int((time.monotonic() - self.start_seconds) * arguments.rate)
            due_count -= len(tasks) - arguments.concurrency
            tasks += [asyncio.create_task(self.run_trajectory()) for _ in range(due_count)]
            await asyncio.sleep(0.005)
        finished, pending = await asyncio.wait(tasks, timeout=arguments.timeout_seconds)
        monitor.cancel()
        for task in finished:
            task.result()
        for task in pending:
            self.outcomes["unfinished"] += 1
            task.cancel()

    def count_wrong_outputs(self, digests: dict[int, str]) -> int:
        wrong_count = 0
        for (labels, case_index, index, token_hash), count in self.outputs.items():
            case, (version, digest) = self._cases[case_index], min(labels)
            expected = hash_expected_tokens(
                version, case["prompt"], case["seed"] + index, case["max_tokens"]
            )
            is_right = (len(labels), digest, token_hash) == (1, digests.get(version), expected)
            wrong_count += 0 if is_right else count
        return wrong_count

    def _record_outputs(self, case: dict, events: list[dict], version: int | None) -> None:
        labels = {(event["weight_version"], event["weight_digest"]) for event in events}
        labels.add((version or min(labels)[0], min(labels)[1]))
        outputs = [[] for _ in range(self._arguments.n)]
        for event in events:
            for choice in event["choices"]:
                outputs[choice["index"]] += choice["token_ids"]
        for index, token_ids in enumerate(outputs):
            self.token_count += len(token_ids)
            self.outputs[frozenset(labels), case["seed"], index, hash(tuple(token_ids))] += 1

    async def _measure_lag(self) -> None:
        while True:
            start_seconds = time.monotonic()
            time.sleep(self._arguments.block_seconds)
            await asyncio.sleep(0 if self._arguments.block_seconds else 0.05)
            self.max_lag_seconds = max(self.max_lag_seconds, time.monotonic() - start_seconds)


async def generate_load(arguments: argparse.Namespace, address: str, has_started) -> tuple:
    client = weightcast.Client(model=arguments.model) if arguments.client else None
    async with client or nullcontext():
        frontend = ClientFrontend(client, arguments) if client else HttpFrontend(address, arguments)
        brief_arguments = argparse.Namespace(**vars(arguments) | {"median_tokens": 1, "sigma": 0})
        if not arguments.cold:
            await Load(frontend, brief_arguments).run_trajectory()
        has_started.set()
        load, cpu_seconds = Load(frontend, arguments), time.process_time()
        await load.run()
        seconds = time.monotonic() - load.start_seconds
        load_cores = (time.process_time() - cpu_seconds) / seconds
        has_started.clear()
        recovery = Load(frontend, brief_arguments)
        with suppress(TimeoutError):
            async with asyncio.timeout(15):
                for _ in range(RECOVERY_TRAJECTORY_COUNT):
                    await recovery.run_trajectory()
    load._frontend = None
    recovery_seconds = time.monotonic() - recovery.start_seconds
    return load, seconds, load_cores, f"{dict(recovery.outcomes)} in {recovery_seconds:.1f} s"


def run_load(arguments, address: str, variables: dict, core: int, has_started) -> tuple:
    os.sched_setaffinity(0, [core])
    os.environ.update(variables)
    raise_descriptor_limit()
    print(f"load process_id={os.getpid()}", flush=True)
    if arguments.client:  # As an application would: the default event loop and garbage collector.
        return asyncio.run(generate_load(arguments, address, has_started))
    gc.disable()
    return uvloop.run(generate_load(arguments, address, has_started))


def hold_idle_clients(arguments: argparse.Namespace, variables: dict, is_finished) -> None:
    async def hold_clients() -> None:
        async with AsyncExitStack() as stack:
            for _ in range(arguments.idle_client_count):
                await stack.enter_async_context(weightcast.Client())
                await asyncio.sleep(0.02)
            await asyncio.to_thread(is_finished.wait, 600)

    os.environ.update(variables)
    raise_descriptor_limit()
    uvloop.run(hold_clients())


def read_usage(process_id: int) -> tuple[float, int]:
    """Return the CPU seconds and the peak resident MiB of a process and its children."""
    try:
        directory = Path(f"/proc/{process_id}")
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        peak = re.search(r"VmHWM:\s+(\d+)", (directory / "status").read_text())
        children = (directory / f"task/{process_id}/children").read_text().split()
    except OSError:
        return 0.0, 0
    usages = [read_usage(int(child)) for child in children]
    usages.append(((int(fields[11]) + int(fields[12])) / 100, int(peak[1]) // 1024 if peak else 0))
    return sum(usage[0] for usage in usages), sum(usage[1] for usage in usages)


def read_loopback_bytes() -> int:
    return int(re.search(r"lo: *(\d+)", Path("/proc/net/dev").read_text())[1])


def inject_fault(cluster: LocalCluster, fault: str) -> None:
    """`fault` is SIGNAL:PREFIX of process names, or SIGNAL:children-of-NAME."""
    signal_name, prefix = fault.split(":")
    print(f"  {time.strftime('%T')} {fault}", flush=True)
    for process in cluster.processes:
        if prefix == f"children-of-{process.name}":
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
            print(f"  {children=}")
            for child in children:
                os.kill(int(child), signal.Signals[f"SIG{signal_name}"])
        elif process.name.startswith(prefix) and signal_name == "START":
            process.restart()
        elif process.name.startswith(prefix):
            process.send_signal(signal.Signals[f"SIG{signal_name}"])


def create_spec(arguments: argparse.Namespace, directory: str) -> ClusterSpec:
    tls = None
    if arguments.tls:
        command = [sys.executable, "-m", "weightcast", "certificates", directory, "127.0.0.1"]
        output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        files = dict(re.findall(r"WEIGHTCAST_TLS_(\w+)=(\S+)", output))
        tls = TlsConfig(files["CA_FILE"], files["CERTIFICATE_FILE"], files["KEY_FILE"])
    return ClusterSpec(
        agent_count=arguments.host_count,
        gateway_count=0 if arguments.client else 1,
        models=[arguments.model],
        worker_arguments=[f"--step-read-bytes={STEP_READ_BYTES}", *arguments.worker.split()],
        gateway_arguments=arguments.gateway.split(),
        tls=tls,
        ip_address="127.0.0.1",
    )


def print_logs(cluster: LocalCluster) -> None:
    counts, examples = Counter(), {}
    for process in cluster.processes:
        for line in process.log_path.read_text(errors="replace").splitlines():
            if match := re.search(r"(WARNING|ERROR|Traceback|link closed: .*Timeout)[^=]*", line):
                key = re.sub(r"\d", "", f"{process.name} {match[0]}")
                counts[key] += 1
                examples[key] = line[-230:]
    for key, count in counts.most_common(6):
        print(f"  log of {key.split()[0]}, {count} x: {examples[key]}")


def measure_load(arguments: argparse.Namespace) -> Load:
    front_core, fleet_core, load_core = sorted(os.sched_getaffinity(0))[:3]
    spawn, digests = multiprocessing.get_context("spawn"), {}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(create_spec(arguments, directory)) as cluster,
        spawn.Manager() as manager,
        ProcessPoolExecutor(2, spawn) as pool,
    ):
        os.environ.update(cluster.variables)
        is_finished = manager.Event()
        with weightcast.Publisher(model=arguments.model) as publisher:

            def publish_version() -> None:
                weights = np.frombuffer(create_weights(len(digests) + 1), np.uint8)
                published = publisher.publish({"weight": weights})
                digests[published.version] = published.digest

            publish_version()
            cluster.wait_until_serving(model=arguments.model)
            time.sleep(1.5)  # The planner learns of a worker from a later heartbeat.
            if arguments.idle_client_count:
                pool.submit(hold_idle_clients, arguments, cluster.variables, is_finished)
                time.sleep(10)
            for process in cluster.processes:
                fleet_cores = [fleet_core, load_core] if arguments.client else [fleet_core]
                cores = [front_core] if process in cluster.gateways else fleet_cores
                os.sched_setaffinity(process.pid, cores)
            address = cluster.gateways[0].address if cluster.gateways else ""
            core, has_started = front_core if arguments.client else load_core, manager.Event()
            future = pool.submit(run_load, arguments, address, cluster.variables, core, has_started)
            while not (has_started.wait(0.1) or future.done()):
                pass
            start_usages = {item.name: read_usage(item.pid) for item in cluster.processes}
            start_seconds, faults = time.monotonic(), [item.split("@") for item in arguments.fault]
            max_publish_seconds, start_bytes = 0.0, read_loopback_bytes()
            while has_started.is_set() and not future.done():
                time.sleep(0.1)
                elapsed_seconds = time.monotonic() - start_seconds
                if faults and elapsed_seconds > float(faults[0][1]):
                    inject_fault(cluster, faults.pop(0)[0])
                elif elapsed_seconds > len(digests) * arguments.publish_interval_seconds:
                    publish_version()
                    publish_seconds = time.monotonic() - start_seconds - elapsed_seconds
                    max_publish_seconds = max(max_publish_seconds, publish_seconds)
            usages = {item.name: read_usage(item.pid) for item in cluster.processes}
        is_finished.set()
        load, seconds, load_cores, recovery = future.result()
        wrong_count = load.wrong_count = load.count_wrong_outputs(digests)
        logs = "".join(worker.log_path.read_text() for worker in cluster.workers)
        load.silent_link_count = len(re.findall(r"link closed: .*TimeoutError", logs))
        p50, p99 = np.percentile(load.latencies_seconds or [0], [50, 99])
        print(
            f"{dict(load.outcomes)} in {seconds:.1f} s: {load.outcomes['ok'] / seconds:.0f}/s, "
            f"{load.token_count / seconds:.0f} tokens/s, p50={p50:.3f} s, p99={p99:.3f} s, "
            f"{wrong_count=}, version_count={len(digests)}, {max_publish_seconds=:.1f}, "
            f"loopback {(read_loopback_bytes() - start_bytes) / 1e6:.0f} MB"
        )
        print(
            f"  cores (peak MiB): load {load_cores:.2f}, lag {load.max_lag_seconds:.1f} s;",
            *(
                f"{name} {max(cpu_seconds - start_usages[name][0], 0) / seconds:.2f} ({mib})"
                for name, (cpu_seconds, mib) in usages.items()
                if not re.fullmatch(r"agent\d+|origin[2-9]", name)
            ),
        )
        intervals = range(1 + int(seconds / arguments.interval_seconds))
        print(
            "  ok/failed:",
            *(f"{load.timeline[i, True]}/{load.timeline[i, False]}" for i in intervals),
        )
        print(f"  afterward: {recovery}")
        for outcome, message in load.messages.items():
            print(f"  {outcome}: {message}")
        print_logs(cluster)
    return load


def parse_arguments(words: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--client", action="store_true", help="use weightcast.Client instead of a gateway")
    add("--cold", action="store_true", help="no trajectory precedes the load")
    add("--tls", action="store_true")
    add("--stream", action="store_true")
    add("--concurrency", type=int, default=0, help="callers that repeat trajectories")
    add("--rate", type=float, default=0, help="trajectories per second, in an open loop")
    add("--ramp-seconds", type=float, default=0, help="over which the callers start")
    add("--duration-seconds", type=float, default=0, help="0: one trajectory per caller")
    add("--timeout-seconds", type=float, default=90)
    add("--interval-seconds", type=float, default=2, help="of the timeline")
    add("--block-seconds", type=float, default=0, help="the caller's own work per loop iteration")
    add("--turn-count", type=int, help="requests per session; default: no session")
    add("--keep-sessions", action="store_true", help="over HTTP, delete no session")
    add("--n", type=int, default=1)
    add("--prompt-bytes", type=int, default=100)
    add("--median-tokens", type=int, default=4)
    add("--sigma", type=float, default=0, help="of the lognormal output lengths")
    add("--fields", default="{}", help="further request fields, as JSON")
    add("--session-fields", default="{}")
    add("--model", default="default")
    add("--host-count", type=int, default=3)
    add("--worker", default="", help="options of each worker")
    add("--gateway", default="--process-count=1", help="options of the gateway")
    add("--idle-client-count", type=int, default=0, help="over 200 start a planner process")
    add("--publish-interval-seconds", type=float, default=5)
    add("--fault", action="append", default=[], help="such as KILL:agent0@5 or START:origin0@9")
    add("--allowed-codes", nargs="*", default=["overloaded"])
    return parser.parse_args(words)


def main(words: list[str] | None = None) -> int:
    arguments = parse_arguments(words)
    load = measure_load(arguments)
    codes = {outcome.rpartition(":")[2] for outcome in load.outcomes}
    return 1 if load.wrong_count or codes - {"ok", *arguments.allowed_codes} else 0


if __name__ == "__main__":
    raise SystemExit(main())
