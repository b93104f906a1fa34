"""Times libtorrent and torch.distributed (Gloo) broadcasting random bytes from rank 0.

Start one process per machine, each with the same options and its own rank:

    python benchmarks/peers.py --hosts host-a,host-b,host-c --rank 1 --method libtorrent

Rank 0 prints one JSON line per method. The timing favors the peers: it leaves out hashing at the
source, connecting, memory allocation, durability and inference load.
Every host's copy is checked afterwards.
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import resource
import socket
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any, NamedTuple

KIB, MIB = 1 << 10, 1 << 20
TIMEOUT_SECONDS = 600
CONNECT_SECONDS = 2
DEFAULT_METHODS = (
    "libtorrent",
    "libtorrent:peer_count=1,seed_peer_count=1",  # A chain: the fastest on equal links.
    "gloo-broadcast",
    "gloo-scatter-gather",
    "gloo-chain",
)

LIBTORRENT_SETTINGS = {
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "dht_bootstrap_nodes": "",
    "enable_outgoing_utp": False,
    "enable_incoming_utp": False,
    "out_enc_policy": 2,  # No encryption.
    "in_enc_policy": 2,
    "allow_multiple_connections_per_ip": True,
    "close_redundant_connections": False,
    "unchoke_slots_limit": -1,
    "tick_interval": 100,
    "min_reconnect_time": 1,
    "initial_picker_threshold": 0,
    "alert_mask": 0,
}


class Coordinator:
    """A star of connections to rank 0, which starts each round and takes the timestamps."""

    def __init__(self, rank: int, hosts: list[str], port: int) -> None:
        self.rank = rank
        if rank == 0:
            with socket.create_server((hosts[0], port), backlog=4096) as server:
                server.settimeout(TIMEOUT_SECONDS)
                connections = [server.accept()[0] for _ in hosts[1:]]
        else:
            connections = [connect_with_retry(hosts[0], port)]
        for connection in connections:
            connection.settimeout(TIMEOUT_SECONDS)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._streams = [connection.makefile("rwb") for connection in connections]

    def broadcast_value(self, value: Any) -> Any:
        if self.rank:
            return json.loads(self._streams[0].readline())
        self._send_value(value)
        return value

    def gather_values(self, value: Any) -> list[Any]:
        """Return the other ranks' values on rank 0, and nothing elsewhere."""
        if self.rank == 0:
            return [json.loads(stream.readline()) for stream in self._streams]
        self._send_value(value)
        return []

    def time_transfer(self, transfer: Callable[[], object]) -> float:
        """On rank 0, return the time until every rank has returned from `transfer`."""
        self.gather_values("ready")
        start_seconds = time.monotonic()
        self.broadcast_value("start")
        transfer()
        self.gather_values("finished")
        seconds = time.monotonic() - start_seconds
        self.broadcast_value("stop")  # Until now, a finished rank keeps relaying undisturbed.
        return seconds

    def _send_value(self, value: Any) -> None:
        line = json.dumps(value).encode() + b"\n"
        for stream in self._streams:
            stream.write(line)
            stream.flush()


def connect_with_retry(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection((host, port), timeout=10)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Round(NamedTuple):
    transfer: Callable[[], object]
    read_content: Callable[[], Any]


class Method(NamedTuple):
    """`NAME[:KEY=INTEGER,...]`."""

    text: str
    name: str
    settings: dict[str, int]


def parse_method(text: str) -> Method:
    name, _, settings = text.partition(":")
    if name not in ("libtorrent", *GLOO_ALGORITHMS):
        raise argparse.ArgumentTypeError(f"{name!r} is not libtorrent or in {[*GLOO_ALGORITHMS]}")
    pairs = (setting.split("=") for setting in settings.split(",") if setting)
    return Method(text, name, {key: int(value) for key, value in pairs})


@contextlib.contextmanager
def prepare_libtorrent(
    options: argparse.Namespace, method: Method, coordinator: Coordinator, content: bytes | None
) -> Iterator[Round]:
    """Settings: `piece_kib`, `peer_count`, `seed_peer_count`, and any of libtorrent's own."""
    import libtorrent

    settings = dict(method.settings)
    piece_size = settings.pop("piece_kib", 256) * KIB
    peer_count = settings.pop("peer_count", 4)
    seed_peer_count = settings.pop("seed_peer_count", 4)
    rank, hosts, size = options.rank, options.hosts, options.model_mib * MIB
    view = memoryview(content or b"")
    hashes = (hashlib.sha1(view[i : i + piece_size]) for i in range(0, len(view), piece_size))
    pieces = bytes.fromhex(coordinator.broadcast_value("".join(h.hexdigest() for h in hashes)))
    info = {b"name": b"weights", b"length": size, b"piece length": piece_size, b"pieces": pieces}
    # A fresh port for each round: the previous session may still be closing.
    options.next_port += 1
    port = options.next_port
    session = libtorrent.session(
        libtorrent.high_performance_seed()
        | LIBTORRENT_SETTINGS
        | {"listen_interfaces": f"{hosts[rank]}:{port}"}
        | settings
    )
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        path = Path(directory, "weights")
        path.write_bytes(content or bytes(size))  # Receivers overwrite pages that exist.
        parameters = libtorrent.load_torrent_buffer(libtorrent.bencode({b"info": info}))
        parameters.save_path = directory
        flags = libtorrent.torrent_flags
        parameters.flags &= ~(flags.auto_managed | flags.paused)
        handle = session.add_torrent(parameters)
        wait_until(lambda: handle.status(0).state.name == ("downloading" if rank else "seeding"))
        # A random graph with a path through all ranks, so that it is connected.
        receivers = range(1, len(hosts))
        peers = {*random.Random(rank).sample(receivers, min(peer_count - 1, len(receivers)))}
        peers |= {rank - 1, *([0] if rank <= seed_peer_count else [])}
        if rank:
            handle.set_flags(flags.upload_mode)  # Connects without requesting any piece.
        coordinator.gather_values("listening")
        coordinator.broadcast_value("connect")
        for peer in peers - {rank} if rank else ():
            handle.connect_peer((hosts[peer], port))
        time.sleep(CONNECT_SECONDS)
        assert not rank or handle.status(0).total_done == 0, "the transfer began too early"

        def transfer() -> None:
            handle.unset_flags(flags.upload_mode)
            wait_until(lambda: handle.status(0).is_seeding)

        yield Round(transfer, path.read_bytes)
        session.remove_torrent(handle)


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"libtorrent made no progress in {TIMEOUT_SECONDS} s")
        time.sleep(0.01)


def broadcast_buckets(distributed: Any, buckets: list[Any]) -> None:
    """What weight synchronization in RL frameworks calls. Gloo uses a binomial tree."""
    for work in [distributed.broadcast(bucket, 0, async_op=True) for bucket in buckets]:
        work.wait()


def scatter_and_gather_buckets(distributed: Any, buckets: list[Any]) -> None:
    """The bandwidth-efficient broadcast of MPI libraries, from Gloo's collectives."""
    rank, count = distributed.get_rank(), distributed.get_world_size()
    works = []
    for bucket in buckets:
        length = len(bucket) // count * count
        shards = list(bucket[:length].chunk(count))
        distributed.scatter(shards[rank], shards if rank == 0 else None, src=0)
        works.append(distributed.all_gather(shards, shards[rank].clone(), async_op=True))
        if length < len(bucket):
            works.append(distributed.broadcast(bucket[length:], 0, async_op=True))
    for work in works:
        work.wait()


def chain_buckets(distributed: Any, buckets: list[Any]) -> None:
    """A hand-written pipeline of sends through every rank. Its slowest link sets the pace."""
    rank, count = distributed.get_rank(), distributed.get_world_size()
    receives = [distributed.irecv(b, rank - 1, tag=i) for i, b in enumerate(buckets) if rank]
    sends = []
    for index, bucket in enumerate(buckets):
        if rank:
            receives[index].wait()
        if rank + 1 < count:
            sends.append(distributed.isend(bucket, rank + 1, tag=index))
    for work in sends:
        work.wait()


# Name -> the algorithm and its default `bucket_kib`.
GLOO_ALGORITHMS = {
    "gloo-broadcast": (broadcast_buckets, 1024),
    "gloo-scatter-gather": (scatter_and_gather_buckets, 32768),
    "gloo-chain": (chain_buckets, 256),
}


@contextlib.contextmanager
def prepare_gloo(
    options: argparse.Namespace, method: Method, coordinator: Coordinator, content: bytes | None
) -> Iterator[Round]:
    """Settings: `bucket_kib`. Set GLOO_SOCKET_IFNAME if the host name resolves to loopback."""
    import torch
    import torch.distributed as distributed

    if not distributed.is_initialized():
        torch.set_num_threads(1)
        distributed.init_process_group(
            "gloo",
            init_method=f"tcp://{options.hosts[0]}:{options.port + 1}",
            rank=options.rank,
            world_size=len(options.hosts),
            timeout=timedelta(seconds=TIMEOUT_SECONDS),
        )
    tensor = torch.ones(options.model_mib * MIB, dtype=torch.uint8)
    if content is not None:
        tensor.numpy().data[:] = content
    algorithm, default_bucket_kib = GLOO_ALGORITHMS[method.name]
    buckets = list(tensor.split(method.settings.get("bucket_kib", default_bucket_kib) * KIB))
    yield Round(lambda: algorithm(distributed, buckets), tensor.numpy)


def time_round(options: argparse.Namespace, method: Method, coordinator: Coordinator) -> float:
    content = os.urandom(options.model_mib * MIB) if options.rank == 0 else None
    prepare = prepare_libtorrent if method.name == "libtorrent" else prepare_gloo
    with prepare(options, method, coordinator, content) as prepared:
        seconds = coordinator.time_transfer(prepared.transfer)
        digest = hashlib.sha256(prepared.read_content()).hexdigest()
    if wrong_count := sum(other != digest for other in coordinator.gather_values(digest)):
        raise SystemExit(f"{method.text}: {wrong_count} hosts hold other bytes than the source")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--hosts", required=True, help="HOST,HOST,... or @FILE; rank 0 is first")
    parser.add_argument("--rank", type=int, required=True)
    parser.add_argument("--port", type=int, default=7500, help="the first of a range of ports")
    parser.add_argument("--model-mib", type=int, default=256)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--directory", default="/dev/shm", help="for libtorrent's files")
    parser.add_argument(
        "--method", type=parse_method, action="append", help="NAME[:KEY=INTEGER,...]; repeatable"
    )
    options = parser.parse_args()
    text = Path(options.hosts[1:]).read_text() if options.hosts[0] == "@" else options.hosts
    options.hosts = [socket.gethostbyname(host) for host in text.replace(",", " ").split()]
    if len(options.hosts) < 2 or not 0 <= options.rank < len(options.hosts):
        parser.error(f"--rank {options.rank} is not an index into two or more --hosts")
    options.next_port = options.port + 1
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    coordinator = Coordinator(options.rank, options.hosts, options.port)
    for method in options.method or map(parse_method, DEFAULT_METHODS):
        seconds = [time_round(options, method, coordinator) for _ in range(options.round_count)]
        if options.rank == 0:
            result = {"method": method.text, "median_seconds": statistics.median(seconds)}
            print(json.dumps(result | {"seconds": seconds}), flush=True)
    coordinator.broadcast_value("exit")


if __name__ == "__main__":
    main()
