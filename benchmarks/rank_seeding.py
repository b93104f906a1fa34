"""Time and bytes by role when ranks seed partitioned hosts, with every process on a capped link.

python benchmarks/rank_seeding.py --rank-count 8 --partition-count 8 --size-mib 2048

Requires root and iproute2. A step is `dense` or `sparse`, optionally followed by `:FAULT` for the
first host: `restart`, `erase` (a restart without its data), `pause`, or `slow` (a tenth of the
upload rate).
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.network import NamespaceNetwork, NetworkHost, run_network_command
from weightcast.devtools.cluster.process import ServerProcess

TIMEOUT_SECONDS = 600.0


def run_rank(options: argparse.Namespace) -> None:
    """Each line of input names an update, and the next starts its publish."""
    import torch
    from torch import distributed

    import weightcast

    rank, rank_count, partition_count = options.rank, options.rank_count, options.partition_count
    distributed.init_process_group("gloo", options.rendezvous, rank=rank, world_size=rank_count)
    partitions = [rank % partition_count] if options.aligned else range(partition_count)
    element_count = options.size_mib * MIB // 2 // rank_count // len(partitions)
    weights = {f"{i}.{rank}": torch.empty(element_count, dtype=torch.bfloat16) for i in partitions}
    with weightcast.DistributedPublisher(
        partition_count=partition_count, partition_of=lambda name: int(name.split(".")[0])
    ) as publisher:
        while kind := sys.stdin.readline().strip():
            for tensor in weights.values():
                if kind == "dense":
                    tensor.normal_(std=0.02)
                else:
                    indexes = torch.randint(element_count, (element_count // 100,))
                    tensor.view(torch.int16)[indexes] += 1
            print("ready", flush=True)
            sys.stdin.readline()
            publisher.publish(weights)
            print(time.time(), flush=True)


def read_sent_bytes(hosts: Sequence[NetworkHost]) -> int:
    commands = (f"ip -n {host.namespace} -j -s link show eth0".split() for host in hosts)
    links = (json.loads(run_network_command(*command))[0] for command in commands)
    return sum(link["stats64"]["tx"]["bytes"] for link in links)


def wait_for_activation(agents: Sequence[ServerProcess], version: int) -> None:
    deadline_seconds = time.monotonic() + TIMEOUT_SECONDS
    for agent in agents:
        while not re.search(rf"activated version={version}\b", agent.read_log()):
            assert time.monotonic() < deadline_seconds, f"{agent.name}: {agent.read_log(20)}"
            time.sleep(0.02)


def send_line(ranks: Sequence[subprocess.Popen[str]], line: str) -> None:
    for rank in ranks:
        print(line, file=rank.stdin, flush=True)


def read_lines(ranks: Sequence[subprocess.Popen[str]]) -> list[str]:
    return [rank.stdout.readline() for rank in ranks if rank.stdout]


def run_steps(cluster: LocalCluster, options: argparse.Namespace, directory: str) -> None:
    network, faulty_agent = cluster.network, cluster.agents[0]
    assert isinstance(network, NamespaceNetwork)
    hosts = {
        "ranks": [network.add_host() for _ in range(options.rank_count)],
        "origins": [origin.host for origin in cluster.origins],
        "hosts": [agent.host for agent in cluster.agents],
    }
    command = [sys.executable, *sys.argv, f"--rendezvous=file://{directory}/rendezvous"]
    ranks = [
        subprocess.Popen(
            host.wrap_command([*command, f"--rank={rank}"]),
            env=cluster.environment | {"GLOO_SOCKET_IFNAME": "eth0", "OMP_NUM_THREADS": "1"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            process_group=cluster.reaper.process_group,
        )
        for rank, host in enumerate(hosts["ranks"])
    ]
    for version, step in enumerate(options.steps, 1):
        kind, _, fault = step.partition(":")
        send_line(ranks, kind)
        read_lines(ranks)
        initial_bytes = {role: read_sent_bytes(items) for role, items in hosts.items()}
        start_seconds = time.time()
        send_line(ranks, "")
        time.sleep(options.fault_seconds if fault and kind == "dense" else 0)
        if fault in ("restart", "erase"):
            faulty_agent.restart(erase_data=fault == "erase")
        elif fault == "pause":
            faulty_agent.pause()
        elif fault == "slow":
            network.set_upload_rate(faulty_agent.host, options.link_mbit / 10)
        commit_seconds = float(read_lines(ranks)[0]) - start_seconds
        wait_for_activation(cluster.agents[fault == "pause" :], version)
        activation_seconds = time.time() - start_seconds
        faulty_agent.resume()
        network.set_upload_rate(faulty_agent.host, options.link_mbit)
        wait_for_activation(cluster.agents, version)
        copies = ", ".join(
            f"{role} {(read_sent_bytes(items) - initial_bytes[role]) / options.size_mib / MIB:.4f}"
            for role, items in hosts.items()
        )
        print(
            f"{step:14} commit {commit_seconds:5.2f} s, activation {activation_seconds:5.2f} s; "
            f"sent bytes / size: {copies}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rank-count", type=int, default=4)
    parser.add_argument("--partition-count", type=int, default=4)
    parser.add_argument("--replica-count", type=int, default=2)
    parser.add_argument("--aligned", action="store_true", help="A rank has only one partition.")
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--link-mbit", type=float, default=200)
    parser.add_argument("--steps", nargs="+", default=["dense", "sparse", "sparse", "dense"])
    parser.add_argument("--fault-seconds", type=float, default=3.0, help="Into a dense publish.")
    parser.add_argument("--archive-url", help="Default: a directory, which uses no link.")
    parser.add_argument("--log-directory", type=Path)
    parser.add_argument("--rank", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--rendezvous", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.rank is not None:
        run_rank(options)
        return
    with tempfile.TemporaryDirectory() as directory:
        spec = ClusterSpec(
            agent_count=0,
            workers_per_agent=0,
            gateway_count=0,
            agent_arguments=("--max-resident-versions", "2"),
            init_arguments=("--archive-url", options.archive_url or f"file://{directory}/archive"),
            link_mbit=options.link_mbit,
            log_directory=options.log_directory,
        )
        with LocalCluster(spec) as cluster:
            for replica in range(options.replica_count):
                for index in range(options.partition_count):
                    partition = f"{index}/{options.partition_count}"
                    cluster.add_agent("--partition", partition, "--replica", str(replica))
            cluster.wait_until_listening(cluster.agents)
            link_count = min(options.rank_count, options.partition_count)
            raw_seconds = options.size_mib * MIB * 8e-6 / options.link_mbit / link_count
            print(f"one raw copy takes {raw_seconds:.1f} s on the links")
            run_steps(cluster, options, directory)


if __name__ == "__main__":
    main()
