"""The rate of agents' broadcast nodes, fed over loopback by sources that have every chunk ready."""

import asyncio
import contextlib
import multiprocessing
import os
import secrets
import time
from collections.abc import Callable, Iterator
from enum import StrEnum
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

import numpy
import uvloop

from benchmarks.large_models.memory import MemoryMonitor, read_cpu_seconds
from benchmarks.large_models.weights import PATTERN_SIZE, apply_sparse_step, generate_pattern
from weightcast.broadcast import node as node_module
from weightcast.broadcast import payload_cache
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.cluster.network import LoopbackNetwork
from weightcast.codec.chunk_encoder import encode_chunk
from weightcast.config import MIB, ClusterConfig
from weightcast.format.encoding import EncodedChunk
from weightcast.format.manifest import MAX_VERSION_SIZE, FileSpec, Manifest
from weightcast.format.mapped_file import MappedFile
from weightcast.format.parallel import hash_all_chunks
from weightcast.format.version_data import VersionData
from weightcast.publisher.file_pool import FilePool
from weightcast.transport.router import Router
from weightcast.transport.server import Server

SOURCE_PROCESS_COUNT = 4
NODES_PER_SOURCE_PROCESS = 3  # An agent in a large zone has 12 sources.
TIMEOUT_SECONDS = 300


class UpdateKind(StrEnum):
    DENSE = "dense"
    COMPRESSED = "compressed"
    SPARSE = "sparse"


class _Sample(NamedTuple):
    digest: str
    seconds: float
    cpu_seconds: float
    received_bytes: int


class _Peer:
    """Runs in a process of its own. Versions alternate between two patterns that differ in 1%."""

    def __init__(self, manifests: list[Manifest], kind: UpdateKind) -> None:
        self._manifests = manifests
        self._kind = kind
        self._nodes: list[BroadcastNode] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._slots: list[VersionData] = []

    async def start_nodes(self, config: ClusterConfig, addresses: list[str]) -> None:
        node_module.COMPRESSED_RETENTION_SECONDS = TIMEOUT_SECONDS  # Sources idle at the start.
        for address in addresses:
            node = BroadcastNode(config, NodeKind.AGENT, address)
            node.attach(await Server(config, address, Router()).__aenter__())
            self._nodes.append(node)
            self._tasks.append(asyncio.create_task(node.run()))

    async def serve_versions(self) -> list[str]:
        """Offer every version, and return their digests."""
        payload_cache.COMPRESSED_LIMIT_BYTES = MAX_VERSION_SIZE  # The files share their payloads.
        payload_cache.MIN_DELTA_LIMIT_BYTES = MAX_VERSION_SIZE
        patterns, chunk_lists = self._encode_patterns()
        digests = []
        for version, manifest in enumerate(self._manifests):
            pattern, file_count = patterns[version % 2], len(manifest.files)
            data = VersionData(manifest, [*pattern.files] * file_count)
            data.chunk_digests[:] = pattern.chunk_digests * file_count
            digests.append(data.compute_digest())
            for node in self._nodes:
                upload = node.start_upload(data)
                for index, chunk in enumerate(chunk_lists[version % 2] * file_count):
                    upload.add_chunk(index, chunk)
        return digests

    async def prepare_slots(self, sources: list[str]) -> None:
        self._nodes[0].set_sources(sources)
        for _ in range(2 if self._kind is UpdateKind.SPARSE else 1):
            (pool := FilePool()).prepare(self._manifests[0])
            self._slots.append(pool.acquire(self._manifests[0]))

    async def download_version(self, version: int) -> _Sample:
        node, manifest = self._nodes[0], self._manifests[version]
        oldest = self._slots.pop(0)
        await node.withdraw(oldest.update_id)
        data = VersionData(manifest, oldest.files)
        base = self._slots[0] if manifest.base_update_id else None
        start_seconds, start_bytes = time.perf_counter(), node.downloaded_bytes
        start_cpu_seconds = read_cpu_seconds(os.getpid())
        await node.start_download(data, base).wait_complete()
        digest, seconds = data.compute_digest(), time.perf_counter() - start_seconds
        self._slots.append(data)
        cpu_seconds = read_cpu_seconds(os.getpid()) - start_cpu_seconds
        return _Sample(digest, seconds, cpu_seconds, node.downloaded_bytes - start_bytes)

    def _encode_patterns(self) -> tuple[list[VersionData], list[list[EncodedChunk]]]:
        manifest = Manifest("", (FileSpec("w", PATTERN_SIZE),), self._manifests[0].chunk_size)
        patterns = [
            VersionData(manifest, [MappedFile.create_in_memory(PATTERN_SIZE)]) for _ in "ab"
        ]
        words = generate_pattern(0)
        for pattern in patterns:
            numpy.frombuffer(pattern.files[0].view, numpy.uint16)[:] = words
            hash_all_chunks(pattern)
            apply_sparse_step(words, 1)
        bases = patterns[::-1] if self._kind is UpdateKind.SPARSE else [None, None]
        compress = self._kind is UpdateKind.COMPRESSED
        indexes = range(patterns[0].layout.chunk_count)
        return patterns, [
            [encode_chunk(pattern, index, base, compress=compress) for index in indexes]
            for pattern, base in zip(patterns, bases, strict=True)
        ]


def _run_peer(peer: _Peer, connection: Connection, cores: set[int]) -> None:
    async def serve_calls() -> None:
        while True:
            method, arguments = await asyncio.to_thread(connection.recv)
            connection.send(await method(peer, *arguments))

    os.sched_setaffinity(0, cores)
    with contextlib.suppress(EOFError):
        uvloop.run(serve_calls())


def _call_peers(
    connections: list[Connection], method: Callable[..., object], *arguments: object
) -> list[Any]:
    for connection in connections:
        connection.send((method, arguments))
    if not all(connection.poll(TIMEOUT_SECONDS) for connection in connections):
        raise TimeoutError(f"{method.__name__} exceeded {TIMEOUT_SECONDS=}")
    return [connection.recv() for connection in connections]


def _plan_versions(size: int, chunk_size: int, kind: UpdateKind, count: int) -> list[Manifest]:
    files = tuple(FileSpec(f"{index:05}", PATTERN_SIZE) for index in range(size // PATTERN_SIZE))
    manifests: list[Manifest] = []
    for _ in range(count):
        base_id = manifests[-1].update_id if manifests and kind is UpdateKind.SPARSE else None
        manifests.append(Manifest(secrets.token_hex(16), files, chunk_size, base_id))
    return manifests


def measure_downloads(
    size: int, chunk_size: int, kind: UpdateKind, version_count: int, host_cores: list[set[int]]
) -> Iterator[dict[str, object]]:
    """Yield one result per host. The first version of a sparse run is raw and is left out."""
    first_version = int(kind is UpdateKind.SPARSE)
    manifests = _plan_versions(size, chunk_size, kind, version_count + first_version)
    network, config = LoopbackNetwork(), ClusterConfig((), secrets.token_hex(16), None)
    other_cores = os.sched_getaffinity(0).difference(*host_cores) or os.sched_getaffinity(0)
    addresses: list[str] = []
    with contextlib.ExitStack() as stack:

        def start_peer(cores: set[int], node_count: int) -> tuple[int, Connection]:
            connection, child_connection = multiprocessing.Pipe()
            arguments = (_Peer(manifests, kind), child_connection, cores)
            process = multiprocessing.get_context("spawn").Process(target=_run_peer, args=arguments)
            process.start()
            child_connection.close()
            stack.callback(process.join)
            stack.callback(process.kill)
            addresses.extend(
                network.allocate_address(network.local_host) for _ in range(node_count)
            )
            _call_peers([connection], _Peer.start_nodes, config, addresses[-node_count:])
            assert process.pid is not None
            return process.pid, connection

        sources = [
            start_peer(other_cores, NODES_PER_SOURCE_PROCESS)[1]
            for _ in range(SOURCE_PROCESS_COUNT)
        ]
        pids, connections = zip(*(start_peer(cores, 1) for cores in host_cores), strict=True)
        hosts = list(connections)
        expected_digests = _call_peers(sources, _Peer.serve_versions)[0]
        _call_peers(hosts, _Peer.prepare_slots, addresses)
        monitors = [MemoryMonitor(pid) for pid in pids]
        results = []
        with contextlib.ExitStack() as monitor_stack:
            for monitor in monitors:
                monitor_stack.enter_context(monitor)
            for version, expected_digest in enumerate(expected_digests):
                time.sleep(0.5)  # Lets links open and decoder processes start.
                results.append(_call_peers(hosts, _Peer.download_version, version))
                assert {sample.digest for sample in results[-1]} == {expected_digest}
    for monitor, *samples in zip(monitors, *results[first_version:], strict=True):
        yield {
            "gb_per_second": [round(size / sample.seconds / 1e9, 1) for sample in samples],
            "busy_cores": [round(sample.cpu_seconds / sample.seconds, 1) for sample in samples],
            "received_mib": sum(sample.received_bytes for sample in samples) // MIB,
            **monitor.get_summary(),
        }
