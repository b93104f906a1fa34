"""Times the manifest log alone: three origin processes without archives, and N log followers.

Usage: python benchmarks/manifest_log.py [--follower-count 1] [--version-count 200]
           [--interval-seconds 0] [--revocation-count 0] [--metadata-bytes 0]

With --history-length it times the starts of whole origins instead, until `/health` is 200:
    python benchmarks/manifest_log.py --history-length 30000 --revocation-count 1000
        --follower-count 10000 [--archive-url s3://BUCKET/UNUSED_PREFIX [--latency-seconds 0.02]]

With --version-tib it times the metadata of one version of that size, without its content.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import resource
import secrets
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.sharedctypes import SynchronizedArray
from pathlib import Path

import msgspec
import numpy
from msgspec.structs import replace

import weightcast
from weightcast.agent.log_follower import LogFollower
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import ArchivedLog
from weightcast.archive.objects.revocations import write_revocation
from weightcast.archive.pack import ChunkRecord, PackIndex, encode_index, summarize_pack
from weightcast.broadcast.state.masks import create_stripe, get_lowest_index
from weightcast.config import GIB, MIB, ClusterConfig, parse_address
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.format.chunk_table import ROW_SIZE, ChunkTable
from weightcast.format.manifest import ChunkLayout, FileSpec, validate_manifest
from weightcast.format.partition import Partition
from weightcast.log.bootstrap import initialize_cluster
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings, LogEntry, create_rollback_entry
from weightcast.log.messages import AcquireLease, Outcome, Vote
from weightcast.log.rounds import ResultT
from weightcast.log.storage import LogStorage
from weightcast.origin.log.service import LogService
from weightcast.publisher.planning import plan_dense_upload
from weightcast.system.runtime import run_service, run_until_stopped
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
from weightcast.transport.server import Server

FOLLOWERS_PER_PROCESS = 1250
LEASE_SECONDS = 60.0
WARMUP_COUNT = 6  # Intervals in which the hosts connect, and learn the size of the fleet.
# Each follower process reports three numbers about the latest version.
NOTICE_COUNT, LAST_NOTICE_SECONDS, LEASE_COUNT = range(3)


def run_origin(config: ClusterConfig, address: str, directory: Path, revocation_count: int) -> None:
    async def serve(stop: asyncio.Event) -> None:
        router = Router()
        async with OriginConnections(config, Role.PUBLISH) as peers:
            service = LogService(address, directory, router, peers, lambda _: True)
            service.learn_revocations(range(1 << 20, (1 << 20) + revocation_count))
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
        start_cpu_seconds = start_seconds = peak_share = 0.0
        # With many keys, hashing the entry would saturate the followers' processes.
        metadata = {"text": "x" * arguments.metadata_bytes}
        for index in range(arguments.version_count + 1):
            name = list(clients)[index % 2]
            start = time.monotonic()
            head = await clients[name].append(
                epoch=epoch,
                expected_head=head,
                digest="0" * 64,
                update_id="0" * 32,
                request_id=str(index),
                metadata={"step": index} | metadata,
            )
            appended = time.monotonic()
            await clients[name].read_head()
            read_seconds = time.monotonic() - appended
            window = time.monotonic(), read_cpu_seconds(origin_pid)
            async with asyncio.timeout(300):
                # With an interval, only the first version waits for the leases.
                column = NOTICE_COUNT if index and arguments.interval_seconds else LEASE_COUNT
                end_seconds = start + arguments.interval_seconds * (1 if index else WARMUP_COUNT)
                count = arguments.follower_count * (index + 1)
                while sum(r[column] for r in reports) < count or time.monotonic() < end_seconds:
                    await asyncio.sleep(0.002)
                    if (seconds := time.monotonic() - window[0]) > 0.5 and index:
                        share = (read_cpu_seconds(origin_pid) - window[1]) / seconds
                        peak_share = max(peak_share, share)
                        window = time.monotonic(), read_cpu_seconds(origin_pid)
            if index == 0:  # The followers were still connecting.
                start_cpu_seconds, start_seconds = read_cpu_seconds(origin_pid), time.monotonic()
                continue
            notified = max(report[LAST_NOTICE_SECONDS] for report in reports)
            samples.setdefault(f"append to last notice, {name}", []).append(notified - start)
            samples.setdefault(f"append returns, {name}", []).append(appended - start)
            samples.setdefault("read_head", []).append(read_seconds)
        cpu_seconds = read_cpu_seconds(origin_pid) - start_cpu_seconds
        elapsed_seconds = time.monotonic() - start_seconds
        start = time.monotonic()
        await clients[name].store_revocation(1, 300, awaits_hosts=True)
        samples["confirmed revocation"] = [time.monotonic() - start]
    for name, seconds in sorted(samples.items()):
        median, maximum = statistics.median(seconds) * 1000, max(seconds) * 1000
        print(f"{name:38} median {median:8.2f} ms   maximum {maximum:8.2f} ms")
    print(
        f"origin CPU: {cpu_seconds / arguments.version_count * 1000:.1f} ms per version, "
        f"{cpu_seconds / elapsed_seconds:.2f} cores, {peak_share:.2f} in the busiest 0.5 s"
    )
    status_lines = Path(f"/proc/{origin_pid}/status").read_text().splitlines()
    print("origin memory:", *(line for line in status_lines if line.startswith("VmHWM")))


def run_proxy(address: str, target: str, latency_seconds: float) -> None:
    """Delay what clients send to the storage."""

    async def forward(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 22):
                await asyncio.sleep(delay_seconds)
                writer.write(data)

    async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target_reader, target_writer = await asyncio.open_connection(*parse_address(target))
        await asyncio.gather(
            forward(reader, target_writer, latency_seconds), forward(target_reader, writer, 0)
        )

    async def serve(stop: asyncio.Event) -> None:
        async with await asyncio.start_server(connect, *parse_address(address), backlog=1024):
            await stop.wait()

    run_service(serve)


def extend_history(directories: list[Path], arguments: argparse.Namespace) -> None:
    """Append rollbacks and revocations to the logs of stopped origins, and to their archive."""
    revoked_versions = tuple(range(2, arguments.revocation_count + 2))
    for directory in directories:
        with contextlib.closing(LogStorage(directory)) as storage:
            entries = [target := storage.entries[-1]]
            for version in range(target.version + 1, arguments.history_length + 1):
                entry = create_rollback_entry(entries[-1], target, version, f"{version:032}", 0.0)
                entries.append(entry)
            acceptor = replace(storage.acceptor, revoked_versions=revoked_versions)
            storage.save_state(acceptor, entries)
    if arguments.archive_url:
        log = ArchivedLog(bucket := Bucket(arguments.archive_url))
        last = log.find_last_record()
        assert last is not None
        records = (
            replace(last, number=last.number + index, head_version=entry.version, entry=entry)
            for index, entry in enumerate(entries)
        )
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(log.restore_record, records))
            list(pool.map(partial(write_revocation, bucket), revoked_versions))


async def acquire_leases(config: ClusterConfig, host_count: int, version: int) -> None:
    async with OriginConnections(config, Role.FLEET) as origins:
        cluster_id = (await LogClient(origins).read_settings()).cluster_id
        for index in range(host_count):
            holder_id = f"{index:010}.{index:010}@10.0.{index // 250}.{index % 250}:7401"
            request = AcquireLease(cluster_id, holder_id, time.time_ns(), version, LEASE_SECONDS)
            votes = await asyncio.gather(
                *(origin.call(request, Vote, timeout_seconds=60) for origin in origins)
            )
            assert all(vote.outcome is Outcome.GRANTED for vote in votes), votes


def measure_starts(arguments: argparse.Namespace, environment: dict[str, str]) -> None:
    spec = ClusterSpec(
        agent_count=0,
        gateway_count=0,
        archive_url=arguments.archive_url,
        environment=environment,
        start_timeout_seconds=600,
    )
    with LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        origins = cluster.origins
        directories = [Path(origin.data_directory or "") for origin in origins]
        weights = numpy.zeros(1 << 18, numpy.uint16)
        with weightcast.Publisher() as publisher:
            for index in range(arguments.version_count):  # The versions that the archive holds.
                weights[index::1000] += 1
                publisher.publish({"weights": weights})
        time.sleep(1)
        for origin in origins:
            origin.terminate()
        extend_history(directories, arguments)

        def measure(name: str, count: int, *, is_erased: bool = False) -> None:
            for origin, directory in zip(origins[:count], directories, strict=False):
                origin.terminate() if count > 1 else origin.kill()
                if is_erased:
                    shutil.rmtree(directory)
            start_seconds = time.monotonic()
            for origin in origins[:count]:
                origin.start()
            if is_erased and count > 1:
                options = f"--archive-url={arguments.archive_url}", "--previous-cluster-stopped"
                cluster.run_command("init", *options, timeout_seconds=600).check_returncode()
            cluster.wait_until_serving(origins[:count])
            seconds, cpu_seconds = (
                time.monotonic() - start_seconds,
                read_cpu_seconds(origins[0].pid),
            )
            print(f"{name:28} {seconds:6.2f} s, CPU of one origin {cpu_seconds:5.2f} s", flush=True)
            host_count, version = arguments.follower_count, arguments.history_length
            run_service(lambda _: acquire_leases(cluster.config, host_count, version))

        measure("first start, no snapshots", len(origins))
        time.sleep(5)
        for _ in range(arguments.repeat_count):
            measure("restart one origin", 1)
            measure("replace one origin", 1, is_erased=True)
            measure("restart every origin", len(origins))
            if arguments.archive_url:
                measure("new cluster", len(origins), is_erased=True)


def measure_metadata(size_tib: float) -> None:
    def measure(name: str, function: Callable[[], ResultT]) -> ResultT:
        start_seconds = time.process_time()
        result = function()
        print(f"{name:32} {time.process_time() - start_seconds:7.3f} s")
        return result

    def send_chunks(mask: int) -> None:
        """The mask operations of one link, for the first 1,000 chunks."""
        sent_mask = 0
        for _ in range(1000):
            index = get_lowest_index(mask & ~sent_mask)
            sent_mask, mask = sent_mask | 1 << index, mask ^ 1 << index

    indexes = range(round(size_tib * 256))
    files = tuple(FileSpec(f"model-{i:05}.safetensors", 4 * GIB, i % 256) for i in indexes)
    validate_manifest(manifest := plan_dense_upload(files))
    count = ChunkLayout(manifest).chunk_count
    table = ChunkTable(manifest, os.urandom(count * ROW_SIZE))
    records = [ChunkRecord(index * 16 * MIB, 16 * MIB, 0, bytes(32)) for index in range(count)]
    measure("version digest", table.compute_digests)
    measure("digests of every partition", table.compute_partition_digests)
    measure("digests of one partition", partial(table.compute_digests, Partition(0, 256)))
    summary = summarize_pack(manifest, records, table)
    content = measure("encode the index", partial(encode_index, summary, records, table, 0))
    index = PackIndex("index", len(content), lambda length, start: content[start : start + length])
    measure("read and verify the table", index.read_table)
    measure("read the records", lambda: [index.read_record(i) for i in range(count)])
    measure("masks of 1,000 chunks", partial(send_chunks, create_stripe(count)))
    print(
        f"chunk_count={count} manifest_bytes={len(msgspec.msgpack.encode(manifest))} "
        f"table_bytes={len(table.rows)} index_bytes={len(content)} "
        f"peak_mib={resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--follower-count", type=int, default=1)
    parser.add_argument("--version-count", type=int, default=200)
    parser.add_argument("--interval-seconds", type=float, default=0.0)
    parser.add_argument("--revocation-count", type=int, default=0)
    parser.add_argument("--metadata-bytes", type=int, default=0)
    parser.add_argument("--history-length", type=int, default=0)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--archive-url")
    parser.add_argument("--latency-seconds", type=float, default=0.0, help="needs AWS_ENDPOINT")
    parser.add_argument("--version-tib", type=float, default=0.0)
    arguments = parser.parse_args()
    if arguments.version_tib:
        return measure_metadata(arguments.version_tib)
    os.environ.setdefault("WEIGHTCAST_LOG_LEVEL", "ERROR")
    network = LoopbackNetwork()
    addresses = tuple(network.allocate_address(network.add_host()) for _ in range(3))
    if arguments.history_length:
        environment = {}
        if arguments.latency_seconds:
            target = os.environ["AWS_ENDPOINT"].removeprefix("http://")
            proxy_arguments = (addresses[0], target, arguments.latency_seconds)
            multiprocessing.Process(target=run_proxy, args=proxy_arguments, daemon=True).start()
            environment["AWS_ENDPOINT"] = f"http://{addresses[0]}"
        return measure_starts(arguments, environment)
    config = ClusterConfig(addresses, secrets.token_hex(16), secrets.token_hex(16))
    with tempfile.TemporaryDirectory() as directory:
        processes, reports = [], []
        for index, address in enumerate(addresses):
            origin_arguments = (
                config,
                address,
                Path(directory, str(index)),
                arguments.revocation_count,
            )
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
