"""The CPU time that one update costs an agent and an origin, beside the least that it could.

python benchmarks/update_cost.py --agent-count 16 --link-mbit 1000     # As root.

Hosts have no workers. Each update is charged all CPU time, of child processes too, from its publish
until SETTLE_SECONDS after the last host has it. The minimal relay receives, hashes with BLAKE3 and
forwards with sendfile, in a chain of as many hosts on equal links.

With `--pause-hosts`, the agents are stopped until the commit, and `last_host_s` starts there. That
is the hosts' own rate, behind a learner of any speed.
"""

import argparse
import mmap
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
from blake3 import blake3

import weightcast
from weightcast.config import KIB, MIB, parse_address
from weightcast.devtools.bench.learner import measure_memcpy_seconds
from weightcast.devtools.bench.synthetic_model import SyntheticModel
from weightcast.devtools.bench.workload import ModelSpec, UpdateKind
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.transport.certificates import create_certificates

SETTLE_SECONDS = 1.0
TIMEOUT_SECONDS = 120.0
RELAY_CHUNK_BYTES = 512 * KIB


def read_cpu_seconds(process_id: int) -> float:
    tasks = Path(f"/proc/{process_id}/task")
    children = [int(item) for path in tasks.glob("*/children") for item in path.read_text().split()]
    return time.clock_gettime(~process_id << 3 | 2) + sum(map(read_cpu_seconds, children))


def read_anonymous_mib(process_id: int) -> float:
    """Return the resident memory, besides the page cache."""
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return sum(int(x.split()[1]) for x in lines if x.startswith(("RssAnon", "RssShmem"))) / KIB


def run_minimal_relay(size: int, address: str, next_address: str) -> None:
    descriptor = os.memfd_create("slot")
    os.ftruncate(descriptor, size)
    view = memoryview(mmap.mmap(descriptor, size, mmap.MAP_SHARED | mmap.MAP_POPULATE))
    view[:] = bytes(size)
    listener = socket.create_server(parse_address(address))
    output = socket.create_connection(parse_address(next_address)) if next_address else None
    if output:
        output.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    print("ready", flush=True)
    source, start_seconds = listener.accept()[0], time.process_time()
    for offset in range(0, size, RELAY_CHUNK_BYTES):
        chunk = view[offset : offset + RELAY_CHUNK_BYTES]
        source.recv_into(chunk, len(chunk), socket.MSG_WAITALL)
        blake3(chunk).digest()
        while output and chunk:
            sent_size = os.sendfile(output.fileno(), descriptor, offset, len(chunk))
            offset, chunk = offset + sent_size, chunk[sent_size:]
    print(time.process_time() - start_seconds, flush=True)


def measure_minimal_relay(cluster: LocalCluster, hosts: list, size: int) -> float:
    processes, next_address = [], ""
    for host in hosts:
        address = cluster.network.allocate_address(host)
        command = [sys.executable, __file__, "relay", str(size), address, next_address]
        processes.append(subprocess.Popen(host.wrap_command(command), stdout=subprocess.PIPE))
        processes[-1].stdout.readline()
        next_address = address
    with socket.create_connection(parse_address(next_address)) as connection:
        connection.sendall(os.urandom(MIB) * (size // MIB))
    cpu_times = [float(process.communicate(timeout=TIMEOUT_SECONDS)[0]) for process in processes]
    return statistics.median(cpu_times[1:])  # The first in the list forwards nothing.


def read_newest_packs(cluster: LocalCluster) -> None:
    """Bring them into the page cache, because the disk would be the limit."""
    for origin in cluster.origins:
        deadline_seconds = time.monotonic() + TIMEOUT_SECONDS
        while any(origin.data_directory.rglob("*.partial")):  # A commit needs only a majority.
            assert time.monotonic() < deadline_seconds, origin.read_log()
            time.sleep(0.01)
        path = max(origin.data_directory.rglob("*.pack"), key=os.path.getmtime)
        with path.open("rb") as file, open(os.devnull, "wb") as output:
            while os.sendfile(output.fileno(), file.fileno(), None, 1 << 30):
                pass


def measure_update(
    cluster: LocalCluster, publisher, model: SyntheticModel, pauses_hosts: bool
) -> dict[str, float]:
    groups = {"agent": cluster.agents, "origin": cluster.origins}
    start_times = {name: [read_cpu_seconds(p.pid) for p in group] for name, group in groups.items()}
    paused_agents = cluster.agents if pauses_hosts else []
    for agent in paused_agents:
        agent.pause()
    tensors, start_seconds = model.get_tensors(), time.monotonic()
    version = publisher.publish(tensors).version
    figures = {"commit_s": time.monotonic() - start_seconds}
    if paused_agents:
        read_newest_packs(cluster)
        start_seconds = time.monotonic()
    for agent in paused_agents:
        agent.resume()
    for agent in cluster.agents:
        while not (agent.data_directory / "versions" / str(version)).exists():
            assert time.monotonic() - start_seconds < TIMEOUT_SECONDS, agent.read_log()
            time.sleep(0.002)
    figures["last_host_s"] = time.monotonic() - start_seconds
    time.sleep(SETTLE_SECONDS)
    for name, group in groups.items():
        figures[f"{name}_cpu_s"] = statistics.median(
            read_cpu_seconds(process.pid) - seconds
            for process, seconds in zip(group, start_times[name], strict=True)
        )
    figures["origin_mib"] = max(read_anonymous_mib(origin.pid) for origin in cluster.origins)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agent-count", type=int, default=16)
    parser.add_argument("--origin-count", type=int, default=3)
    parser.add_argument("--pause-hosts", action="store_true")
    parser.add_argument("--tls", action="store_true", help="On loopback only.")
    parser.add_argument("--link-mbit", type=float)
    parser.add_argument("--model-mib", type=int, default=256)
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--layout", help="As in `weightcast bench`.")
    parser.add_argument("--version-count", type=int, default=5)
    parser.add_argument("--update", type=UpdateKind, action="append")
    parser.add_argument("--host-core-count", type=int, default=0, help="Divided among the agents.")
    parser.add_argument("--log-directory", type=Path)
    options = parser.parse_args()
    size = options.model_mib * MIB
    fields = {"size_bytes": size, "changed_fraction": options.changed_fraction}
    layout = {"layout": options.layout} if options.layout else {}
    model = SyntheticModel(msgspec.convert(fields | layout, ModelSpec))
    tls_directory = tempfile.TemporaryDirectory()
    spec = ClusterSpec(
        origin_count=options.origin_count,
        ip_address="127.0.0.1" if options.tls else None,
        tls=create_certificates(Path(tls_directory.name), ["127.0.0.1"], "server", 1)
        if options.tls
        else None,
        agent_count=options.agent_count,
        workers_per_agent=0,
        gateway_count=0,
        link_mbit=options.link_mbit,
        host_cores=sorted(os.sched_getaffinity(0))[: options.host_core_count],
        log_directory=options.log_directory,
    )
    with tls_directory, LocalCluster(spec) as cluster:
        os.environ.update(cluster.variables)
        with weightcast.Publisher() as publisher:
            first_times = []
            for kind in (UpdateKind.DENSE, UpdateKind.SPARSE, UpdateKind.SPARSE):
                model.apply_update(kind)
                figures = measure_update(cluster, publisher, model, options.pause_hosts)
                first_times.append(figures["last_host_s"])
            print("new slots: last_host_s", *(f"{seconds:.3f}" for seconds in first_times))
            for kind in options.update or ["sparse", "dense", "incompressible"]:
                rows = []
                for _ in range(options.version_count):
                    model.apply_update(UpdateKind(kind))
                    rows.append(measure_update(cluster, publisher, model, options.pause_hosts))
                columns = {name: sorted(row[name] for row in rows) for name in rows[0]}
                cells = (
                    f"{name}={statistics.median(values):.3f} ({values[0]:.3f}-{values[-1]:.3f})"
                    for name, values in columns.items()
                )
                print(kind, *cells, flush=True)
        memcpy_seconds = statistics.median(measure_memcpy_seconds(model) for _ in range(5))
        print(f"{memcpy_seconds=:.4f}")
        if options.link_mbit and options.agent_count > 1:
            hosts = [cluster.network.add_host() for _ in cluster.agents]
            relay_cpu_s = sorted(measure_minimal_relay(cluster, hosts, size) for _ in range(3))
            print("minimal relay_cpu_s:", *(f"{seconds:.3f}" for seconds in relay_cpu_s))


if __name__ == "__main__":
    if sys.argv[1:2] == ["relay"]:
        run_minimal_relay(int(sys.argv[2]), *sys.argv[3:])
    else:
        main()
