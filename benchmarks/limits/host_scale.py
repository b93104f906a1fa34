"""Runs steps on real origins, a gateway and two real hosts, beside many light hosts, with TLS.

    scripts/run-isolated python -m benchmarks.limits.host_scale "add-hosts 2000" "wait 60" tools

A step names a `run_*` method of `Scenario`, and its arguments. `-` reads steps from standard input.
Each sample prints the hosts' state, request outcomes, and cores/MiB/descriptors by process.
"""

import argparse
import asyncio
import contextlib
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp
import uvloop

import weightcast
from benchmarks.control_plane_scale import list_child_ids, read_cpu_seconds
from benchmarks.limits import host_driver
from weightcast.devtools.bench.child_process import ChildProcess
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.transport.certificates import create_certificates

IP_ADDRESS = "127.202.0.1"
DRIVER_ADDRESSES = [f"127.201.0.{index}" for index in range(1, 101)]
HOSTS_PER_DRIVER = 500
MAX_STARTING_DRIVER_COUNT = 2
SAMPLE_SECONDS = 10.0
REQUEST_INTERVAL_SECONDS = 0.2


def read_resident_mib(process_id: int) -> int:
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) // 256
    return 0


def count_descriptors(process_id: int) -> int:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process_id}/fd").stat().st_size
    return 0


class Scenario:
    def __init__(self, cluster: LocalCluster, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.drivers: list[ChildProcess] = []
        self._options = options
        self._addresses = iter(DRIVER_ADDRESSES)
        self._start_seconds = self._sample_seconds = time.monotonic()
        self._cpu_seconds: dict[int, float] = {}
        self._outcomes: Counter[str] = Counter()
        self._outputs: list[str] = []
        self._publish_seconds = time.monotonic()
        self._publisher: weightcast.Publisher | None = None
        self._seen_version = 0

    def log(self, text: str) -> None:
        print(f"{time.monotonic() - self._start_seconds:6.1f} {text}", flush=True)

    async def run(self, steps: list[str]) -> None:
        tls = self.cluster.config.tls
        connector = aiohttp.TCPConnector(ssl=tls.client_context if tls else False)
        async with aiohttp.ClientSession(connector=connector) as self._session:
            await self.run_publish()
            await asyncio.to_thread(self.cluster.wait_until_serving)
            servers = [*self.cluster.workers, *self.cluster.gateways]
            tasks = [asyncio.create_task(self._send_requests(server)) for server in servers]
            tasks.append(asyncio.create_task(self._sample_forever()))
            try:
                for step in steps:
                    if step != "-":
                        await self._run_step(step)
                        continue
                    while (line := await asyncio.to_thread(sys.stdin.readline)).strip():
                        try:
                            await self._run_step(line.strip())
                        except Exception as error:
                            self.log(f"step failed: {error!r}")
            finally:
                for task in tasks:
                    task.cancel()
                for child in self.drivers:
                    child.close()

    async def run_add_hosts(self, count: str, worker_count: str = "2") -> None:
        """Hosts start one by one, because those of one process cannot all dial at once."""
        cluster, permits = self.cluster, asyncio.Semaphore(MAX_STARTING_DRIVER_COUNT)

        async def start_driver(host_count: int) -> None:
            await permits.acquire()
            child = ChildProcess(
                host_driver.__name__,
                cluster.network.local_host,
                cluster.environment,
                cluster.reaper.process_group,
            )
            if self._options.driver_cores:
                os.sched_setaffinity(child._process.pid, self._options.driver_cores)
            message = host_driver.StartHosts(
                next(self._addresses), host_count, int(worker_count), self._options.curve
            )
            await child.call(message, host_driver.Report, 300)
            self.drivers.append(child)
            permits.release()

        remaining_counts = range(int(count), 0, -HOSTS_PER_DRIVER)
        await asyncio.gather(*(start_driver(min(n, HOSTS_PER_DRIVER)) for n in remaining_counts))

    async def run_kill_drivers(self, count: str) -> None:
        for _ in range(int(count)):
            await asyncio.to_thread(self.drivers.pop().close)

    async def run_fail_loads(self, error_length: str) -> None:
        """Every light worker reports an engine error of that length; 0 ends it."""
        message = host_driver.SetEngineError(int(error_length))
        await asyncio.gather(*(c.call(message, host_driver.Report, 300) for c in self.drivers))

    async def run_signal_drivers(self, name: str, count: str) -> None:
        for child in self.drivers[-int(count) :]:
            child._process.send_signal(signal.Signals[f"SIG{name}"])

    async def run_sleep(self, seconds: str) -> None:
        await asyncio.sleep(float(seconds))

    async def run_wait(self, timeout_seconds: str) -> bool:
        """Wait until every origin is healthy, and every light host is connected and admits."""
        start_seconds = time.monotonic()
        await asyncio.sleep(2)  # Until the hosts have noticed the last step's fault.
        while time.monotonic() < start_seconds + float(timeout_seconds):
            reports = await self._read_reports()
            counts = [
                (report.host_count, min(report.admitting_count, *report.connection_counts))
                for report in reports
            ]
            if all(total == ready for total, ready in counts):
                statuses = await asyncio.gather(*map(self._read_health, self.cluster.origins))
                if all(status.startswith("200") for status in statuses):
                    self.log(f"ready after {time.monotonic() - start_seconds:.1f} s")
                    return True
            await asyncio.sleep(1)
        self.log(f"NOT READY after {timeout_seconds} s")
        return False

    async def run_publish(self, count: str = "1", timeout_seconds: str = "30") -> bool:
        config = self.cluster.config
        self._publisher = self._publisher or weightcast.Publisher(
            config.origins,
            fleet_token=config.fleet_token,
            publish_token=config.publish_token,
            tls=config.tls,
        )
        for _ in range(int(count)):
            weights = {"weight": weightcast.RawTensor("U8", (1 << 20,), os.urandom(1 << 20))}
            self._publish_seconds = start_seconds = time.monotonic()
            try:
                result = await asyncio.to_thread(
                    self._publisher.publish, weights, timeout_seconds=float(timeout_seconds)
                )
            except weightcast.WeightcastError as error:
                self.log(f"PUBLISH FAILED in {time.monotonic() - start_seconds:.1f} s: {error!r}")
                return False
            self.log(f"published {result.version} in {time.monotonic() - start_seconds:.2f} s")
        return True

    async def run_close_publisher(self) -> None:
        if self._publisher is not None:
            await asyncio.to_thread(self._publisher.close)
        self._publisher = None

    async def run_wait_for_fleet(self, version: str) -> None:
        assert self._publisher is not None
        await asyncio.to_thread(self._publisher.wait_for_fleet, int(version), timeout_seconds=60)
        self.log(f"fleet ready {time.monotonic() - self._publish_seconds:.1f} s after the publish")

    async def run_cli(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        start_seconds = time.monotonic()
        result = await asyncio.to_thread(self.cluster.run_command, *arguments, timeout_seconds=300)
        output = result.stdout + result.stderr
        (self.cluster.log_directory / f"command-{arguments[0]}.txt").write_text(output)
        self.log(
            f"{shlex.join(arguments)[:80]}: status={result.returncode} bytes={len(output)} "
            f"seconds={time.monotonic() - start_seconds:.1f}\n{output[: self._options.max_output]}"
        )
        return result

    async def run_revoke_declared(self, version: str) -> None:
        """Repeat `revoke` with the command that its error suggests."""
        arguments = ["revoke", version]
        while (result := await self.run_cli(*arguments, "--timeout-seconds=5")).returncode:
            command = result.stderr.partition("run `")[2].partition("`")[0]
            if shlex.split(command)[1:] in ([], arguments):
                return
            arguments = shlex.split(command)[1:]

    async def run_health(self) -> None:
        for server in [*self.cluster.origins, *self.cluster.gateways]:
            self.log(f"{server.name} {await self._read_health(server)}")

    async def run_tools(self) -> None:
        await self.run_health()
        for arguments in [("status",), ("versions",), ("explain", "latest")]:
            await self.run_cli(*arguments)

    async def run_signal(self, signal_name: str, *names: str) -> None:
        for name in names:
            server = self._find_server(name.replace("planner", "origin"))
            process_id = list_child_ids(server.pid)[0] if "planner" in name else server.pid
            os.kill(process_id, signal.Signals[f"SIG{signal_name}"])

    async def run_start(self, *names: str) -> None:
        for server in map(self._find_server, names):
            start_seconds = time.monotonic()
            status = await asyncio.to_thread(server.wait_for_exit, 120)
            self.log(f"{server.name} exit {status=} after {time.monotonic() - start_seconds:.1f} s")
            server.start()

    async def run_limit_descriptors(self, count: str, *names: str) -> None:
        """Restart these origins, one at a time, with that hard limit."""
        for server in map(self._find_server, names):
            server.command[:0] = ["prlimit", f"--nofile={count}"]
        await self.run_roll(*names)

    async def run_roll(self, *names: str) -> None:
        for server in map(self._find_server, names):
            server.send_signal(signal.SIGTERM)
            await self.run_start(server.name)
            await self._wait_until_healthy(server)

    async def run_backup(self) -> None:
        origin = self.cluster.origins[2]
        assert origin.data_directory is not None
        await self.run_cli("sync", origin.address)
        await asyncio.to_thread(origin.terminate)
        shutil.copytree(origin.data_directory, self.cluster.disk_directory / "backup")
        await self.run_start(origin.name)
        await self._wait_until_healthy(origin)

    async def run_restore(self, next_version: str) -> None:
        await self.run_close_publisher()
        origins = self.cluster.origins
        await asyncio.gather(*(asyncio.to_thread(origin.terminate) for origin in origins))
        for origin in origins:
            shutil.rmtree(str(origin.data_directory))
        await self.run_cli(
            "restore",
            str(self.cluster.disk_directory / "backup"),
            f"--data-directory={origins[0].data_directory}",
            f"--next-version={next_version}",
            "--only-default-model",
        )
        await self.run_start(*(origin.name for origin in origins))
        await self.run_cli("init")

    async def run_audit(self) -> None:
        path = self.cluster.disk_directory / "outputs.jsonl"
        path.write_text("\n".join(self._outputs))
        await self.run_cli("audit", str(path))

    async def run_pin(self, name: str, *cores: str) -> None:
        """Move a server and its children to `cores`, also for its next start."""
        server = self._find_server(name)
        server.cores = set(map(int, cores))
        for process_id in [server.pid, *list_child_ids(server.pid)]:
            for task in Path(f"/proc/{process_id}/task").iterdir():
                os.sched_setaffinity(int(task.name), server.cores)

    def _find_server(self, name: str) -> ServerProcess:
        return next(server for server in self.cluster.processes if server.name == name)

    async def _run_step(self, step: str) -> None:
        self.log(f"== {step}")
        name, *arguments = shlex.split(step)
        await getattr(self, f"run_{name.replace('-', '_')}")(*arguments)

    async def _wait_until_healthy(self, server: ServerProcess) -> None:
        start_seconds = time.monotonic()
        while not (status := await self._read_health(server)).startswith("200"):
            if time.monotonic() > start_seconds + 120:
                break
            await asyncio.sleep(0.25)
        self.log(f"{server.name} after {time.monotonic() - start_seconds:.1f} s: {status}")

    def _format_url(self, server: ServerProcess, path: str) -> str:
        return f"{'https' if self.cluster.config.tls else 'http'}://{server.address}{path}"

    async def _read_health(self, server: ServerProcess) -> str:
        start_seconds = time.monotonic()
        try:
            url = self._format_url(server, "/health")
            async with asyncio.timeout(10), self._session.get(url) as response:
                text = (await response.text()).strip()[:300]
                return f"{response.status} in {time.monotonic() - start_seconds:.2f} s {text}"
        except (aiohttp.ClientError, TimeoutError) as error:
            return type(error).__name__

    async def _send_requests(self, server: ServerProcess) -> None:
        kind = "gateway" if server in self.cluster.gateways else "direct"
        headers = {"Authorization": f"Bearer {self.cluster.config.api_key}"}
        while True:
            await asyncio.sleep(REQUEST_INTERVAL_SECONDS)
            body = {"prompt": os.urandom(4).hex(), "max_tokens": 4, "seed": 1}
            url, seen_version = self._format_url(server, "/v1/completions"), self._seen_version
            try:
                async with (
                    asyncio.timeout(20),
                    self._session.post(url, json=body, headers=headers) as response,
                ):
                    output = await response.json()
            except (aiohttp.ClientError, TimeoutError) as error:
                self._outcomes[f"{kind}:{type(error).__name__}"] += 1
                continue
            if "error" in output:
                self._outcomes[f"{kind}:{output['error']['code']}"] += 1
                continue
            is_stale = output["weight_version"] + 3 < seen_version
            self._seen_version = max(self._seen_version, output["weight_version"])
            self._outcomes[f"{kind}:{'STALE' if is_stale else 'ok'}"] += 1
            if kind == "direct":
                self._outputs.append(json.dumps({"request": body, "response": output}))

    async def _read_reports(self) -> list[host_driver.Report]:
        running = [
            child
            for child in self.drivers
            if ") T " not in Path(f"/proc/{child._process.pid}/stat").read_text()
        ]
        results = await asyncio.gather(
            *(child.call(host_driver.ReadReport(), host_driver.Report, 300) for child in running),
            return_exceptions=True,
        )
        return [result for result in results if isinstance(result, host_driver.Report)]

    def _describe_processes(self) -> str:
        groups = {}
        for index, origin in enumerate(self.cluster.origins):
            if origin.is_running:
                groups[f"o{index}"] = [origin.pid]
                groups[f"p{index}"] = list_child_ids(origin.pid)
        groups["gateway"] = [gateway.pid for gateway in self.cluster.gateways]
        groups["drivers"] = [child._process.pid for child in self.drivers]
        seconds, self._sample_seconds = time.monotonic() - self._sample_seconds, time.monotonic()
        previous, self._cpu_seconds = self._cpu_seconds, {}
        items = []
        for name, process_ids in groups.items():
            self._cpu_seconds |= {i: read_cpu_seconds(f"/proc/{i}/stat") for i in process_ids}
            cores = sum(self._cpu_seconds[i] - previous.get(i, 0) for i in process_ids) / seconds
            resident_mib = sum(map(read_resident_mib, process_ids))
            descriptor_count = sum(map(count_descriptors, process_ids))
            items.append(f"{name}={cores:.2f}/{resident_mib}/{descriptor_count}")
        return " ".join(items)

    async def _sample_forever(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_SECONDS)
            reports = await self._read_reports()
            columns = zip(*(report.connection_counts for report in reports), strict=False)
            notice_seconds = max((r.counts.notice_seconds for r in reports), default=0)
            outcomes, self._outcomes = self._outcomes, Counter()
            self.log(
                f"admitting={sum(r.admitting_count for r in reports)}"
                f"/{sum(r.host_count for r in reports)} links={[sum(c) for c in columns]} "
                f"version={min((r.min_version for r in reports), default=0)} "
                f"notice={notice_seconds - self._publish_seconds:.1f} "
                f"lapses={sum(r.counts.lease_lapse_count for r in reports)} "
                f"driver_delay={max((r.max_loop_delay_seconds for r in reports), default=0):.1f} "
                f"{dict(outcomes)}\n         {self._describe_processes()}"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("steps", nargs="+")
    parser.add_argument("--no-tls", action="store_true")
    parser.add_argument("--curve", help="The light hosts' key exchange. Default: OpenSSL's choice.")
    parser.add_argument("--driver-cores", type=lambda text: set(map(int, text.split(","))))
    parser.add_argument("--max-output", type=int, default=900)
    parser.add_argument("--log-directory", type=Path)
    options = parser.parse_args()
    if Path("/proc/self/ns/net").readlink() == Path(f"/proc/{os.getppid()}/ns/net").readlink():
        sys.exit("run it under scripts/run-isolated: it changes the namespace's port range")
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("7000 65000")
    Path("/proc/sys/net/ipv4/ip_local_reserved_ports").write_text("17400-17499")
    with tempfile.TemporaryDirectory() as directory:
        names = [IP_ADDRESS, *DRIVER_ADDRESSES]
        spec = ClusterSpec(
            tls=None if options.no_tls else create_certificates(Path(directory), names, "a", 1),
            ip_address=IP_ADDRESS,
            gateway_arguments=["--process-count", "1"],
            log_directory=options.log_directory,
        )
        with LocalCluster(spec) as cluster:
            uvloop.run(Scenario(cluster, options).run(options.steps))


if __name__ == "__main__":
    main()
