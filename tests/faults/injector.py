"""Faults on a local cluster. Each is a context manager that repairs it and records its span."""

import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, Literal

from tests.faults.cluster import FaultCluster
from tests.faults.history import CorruptionStage, Fault, History, format_server_target, get_time
from tests.faults.publishers import Learner, is_stopped
from tests.faults.recorder import wait_until
from weightcast.devtools.cluster.network import NetworkHost
from weightcast.devtools.cluster.process import ServerProcess

Direction = Literal["both", "inbound", "outbound"]
DiskState = Literal["intact", "empty", "old", "corrupt"]

PUBLISH_WAIT_SECONDS = 2.0
MAX_PUBLISH_DELAY_SECONDS = 0.04  # About the duration of a distributed publish of a few MiB.


def list_files(directory: Path) -> list[Path]:
    """Unlike `Path.rglob`, tolerates directories that are renamed or deleted meanwhile."""
    return sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names)


@contextmanager
def open_keeping_metadata(path: Path) -> Iterator[BinaryIO]:
    """Open `path` for changes that neither its metadata nor a watch on its version reveals."""
    status = path.stat()
    files_directory = next((parent for parent in path.parents if parent.name == "files"), None)
    with ExitStack() as stack:
        if files_directory:  # inotify reports a write only to the directory of the opened name.
            link = files_directory.parent / "test-link"
            link.hardlink_to(path)
            stack.callback(link.unlink)
            path = link
        path.chmod(status.st_mode | 0o200)
        file = stack.enter_context(path.open("r+b", buffering=0))
        os.chmod(file.fileno(), status.st_mode)
        yield file
        os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))


def flip_bytes(path: Path, generator: random.Random, byte_count: int) -> None:
    """Change the content alone, as a failing disk or memory does, also of a read-only file."""
    with suppress(FileNotFoundError), open_keeping_metadata(path) as file:
        size = os.fstat(file.fileno()).st_size
        for offset in generator.sample(range(size), min(size, byte_count)):
            if byte := os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([byte[0] ^ 0xFF]), offset)


class Injector:
    def __init__(self, cluster: FaultCluster, history: History, learner_host: NetworkHost) -> None:
        self.learner_host = learner_host
        self.corrupted_packet_count = 0
        self._cluster = cluster
        self._history = history
        self._generator = random.Random(f"injector-{history.setup.seed}")
        self._table_indexes = itertools.count()

    def get_host_processes(self, agent: ServerProcess) -> list[ServerProcess]:
        return [agent, *self._cluster.get_agent_workers(agent)]

    def record_fault(
        self, kind: str, processes: Sequence[ServerProcess] = ()
    ) -> AbstractContextManager[None]:
        """A fault without `processes` is one of the learner."""
        roles = sorted({process.name.split("-")[-1].rstrip("0123456789") for process in processes})
        targets = [process.address for process in processes]
        return self._record_targets(f"{kind} {'+'.join(roles) or 'learner'}", targets)

    @contextmanager
    def _record_targets(self, kind: str, targets: list[str]) -> Iterator[None]:
        fault = Fault(kind=kind, targets=targets, start=get_time())
        try:
            yield
        finally:
            fault.end = get_time()
            self._history.add_record(fault)

    @contextmanager
    def kill(self, *processes: ServerProcess, disk: DiskState = "intact") -> Iterator[None]:
        """SIGKILL, then restart. For `disk="old"`, call `save_disk` some time before."""
        with self.record_fault("kill" if disk == "intact" else f"{disk}_disk", processes):
            for process in processes:
                process.pause()  # No process of a failing host observes another's exit.
            for process in processes:
                process.kill()
            yield
            for process in processes:
                if disk != "intact" and process.data_directory is not None:
                    self._replace_disk(process, disk)
            self._restart_exited(processes)

    @contextmanager
    def kill_silently(self, host: NetworkHost) -> Iterator[None]:
        """As in a power loss, no FIN or RST reaches the peers: they keep half-open connections."""
        processes = self._find_processes(host)
        rule = f"ip daddr {self._format_peer_set(host)} tcp flags & (fin | rst) != 0 drop"
        with self.record_fault("silent_kill", processes):
            with self._filter_packets(host, {"output": rule}):
                for process in processes:
                    process.kill()
                yield
                subprocess.run(host.wrap_command(["ss", "--kill", "--tcp"]), capture_output=True)
            self._restart_exited(processes)

    @contextmanager
    def terminate(self, process: ServerProcess) -> Iterator[None]:
        with self.record_fault("terminate", [process]):
            exit_status = process.terminate(timeout_seconds=90)
            assert exit_status == 0, f"{process.name} has {exit_status=} after SIGTERM"
            yield
            self._restart_exited([process])

    @contextmanager
    def pause(self, *processes: ServerProcess) -> Iterator[None]:
        with self.record_fault("pause", processes):
            for process in processes:
                process.pause()
            yield
            for process in processes:
                process.resume()

    @contextmanager
    def pause_learner(self, learner: Learner, rank: int | None = None) -> Iterator[None]:
        process = self._select_rank(learner, rank)
        with self.record_fault("pause"):
            process.send_signal(signal.SIGSTOP)
            yield
            process.send_signal(signal.SIGCONT)

    @contextmanager
    def kill_learner(self, learner: Learner, rank: int | None = None) -> Iterator[None]:
        process = self._select_rank(learner, rank)
        with self.record_fault("kill"):
            process.kill()
            yield

    def _select_rank(self, learner: Learner, rank: int | None) -> subprocess.Popen:
        """By default, of several ranks return a random one at a random moment of a publish."""
        if rank is None and len(learner.processes) > 1:
            learner.is_publishing.wait(PUBLISH_WAIT_SECONDS)
            time.sleep(self._generator.uniform(0, MAX_PUBLISH_DELAY_SECONDS))
            return self._generator.choice(learner.processes)
        return learner.processes[rank or 0]

    @contextmanager
    def kill_servers(self, worker: ServerProcess) -> Iterator[None]:
        """SIGKILL the external servers of `worker`. One that reloads restarts on other weights."""
        with self._signal_servers("kill", worker, signal.SIGKILL):
            yield
            if server := self._cluster.reload_servers.get(worker):
                server.restart()

    @contextmanager
    def pause_servers(self, worker: ServerProcess) -> Iterator[None]:
        with self._signal_servers("pause", worker, signal.SIGSTOP) as process_ids:
            try:
                yield
            finally:
                _send_signal(process_ids, signal.SIGCONT)

    @contextmanager
    def _signal_servers(
        self, kind: str, worker: ServerProcess, signal_number: int
    ) -> Iterator[list[int]]:
        target = format_server_target(worker.address)
        with self._record_targets(f"{kind} server", [target]):
            process_ids = self._cluster.find_server_process_ids(worker)
            _send_signal(process_ids, signal_number)
            yield process_ids

    @contextmanager
    def partition(
        self,
        host: NetworkHost,
        direction: Direction = "both",
        peers: Sequence[ServerProcess] | None = None,
    ) -> Iterator[None]:
        """Drop packets between `host` and `peers` (default: all). HTTP clients still reach it."""
        addresses = self._format_peer_set(host, peers)
        rules = {"input": f"ip saddr {addresses} drop", "output": f"ip daddr {addresses} drop"}
        if direction != "both":
            del rules["output" if direction == "inbound" else "input"]
        kind = "partition" if direction == "both" else f"{direction}_partition"
        with self.record_fault(kind, self._find_processes(host)), self._filter_packets(host, rules):
            yield

    @contextmanager
    def partition_zone(self, zone_index: int) -> Iterator[None]:
        """Cut a zone's hosts off from all others. They still reach each other."""
        hosts = [agent.host for agent in self._cluster.get_zone_agents(zone_index)]
        outside = [process for process in self._cluster.processes if process.host not in hosts]
        inside = [process for process in self._cluster.processes if process.host in hosts]
        addresses = self._format_peer_set(hosts[0], outside)
        rules = {"input": f"ip saddr {addresses} drop", "output": f"ip daddr {addresses} drop"}
        with self.record_fault("zone_partition", inside), ExitStack() as stack:
            for host in hosts:
                stack.enter_context(self._filter_packets(host, rules))
            yield

    @contextmanager
    def corrupt_deltas(
        self, learner: Learner, stage: CorruptionStage = "before_proof"
    ) -> Iterator[None]:
        """Make `learner` send deltas that are damaged, or that belong to another base."""
        with self.record_fault("corrupt_deltas"):
            learner.corruption_stage = stage
            yield
            learner.corruption_stage = None

    @contextmanager
    def corrupt_packets(self, host: NetworkHost, percent: int = 10) -> Iterator[None]:
        """Overwrite a payload byte in packets that `host` sends to the cluster.

        A veth device does not verify TCP checksums, so the byte reaches the receiving process.
        """
        rules = [
            f"ip daddr {self._format_peer_set(host)} ip protocol tcp meta length > {offset + 20}"
            f" numgen random mod 100 < {percent} counter @th,{offset * 8},8 set 0x5a"
            for offset in (48, 250)
        ]
        with (
            self.record_fault("corrupt_packets", self._find_processes(host)),
            self._filter_packets(host, {"output": "\n".join(rules)}) as table,
        ):
            yield
            for item in json.loads(_run_nft(host, f"list table ip {table}", "--json"))["nftables"]:
                for expression in item.get("rule", {}).get("expr", ()):
                    self.corrupted_packet_count += expression.get("counter", {}).get("packets", 0)

    @contextmanager
    def slow_link(self, host: NetworkHost, rate_mbit: float) -> Iterator[None]:
        network = self._cluster.network
        with self.record_fault("slow_link", self._find_processes(host)):
            network.set_upload_rate(host, rate_mbit)
            yield
            network.set_upload_rate(host, self._cluster.spec.link_mbit)

    @contextmanager
    def fill_disk(self, *processes: ServerProcess) -> Iterator[None]:
        """Shrink each process's tmpfs to what it uses. A process may exit; it is restarted."""
        sizes = {}
        with self.record_fault("full_disk", processes):
            for process in processes:
                assert process.data_directory.is_mount(), f"{process.name} has no disk of its own"
                sizes[process] = shutil.disk_usage(process.data_directory).total
                for _ in range(100):  # The usage can grow between the two calls.
                    if _resize_disk(
                        process, max(1, shutil.disk_usage(process.data_directory).used)
                    ):
                        break
            yield
            for process, size in sizes.items():
                assert _resize_disk(process, size)
            self._restart_exited(processes)

    @contextmanager
    def corrupt_archive(self, origin: ServerProcess, bytes_per_file: int = 3) -> Iterator[None]:
        with self.record_fault("corrupt_archive", [origin]):
            for path in list_files(origin.data_directory / "archive"):
                flip_bytes(path, self._generator, bytes_per_file)
            yield

    def save_disk(self, process: ServerProcess) -> None:
        """Take a crash-consistent copy of the data directory, for `kill(disk="old")`."""
        copy_directory = self._get_copy_directory(process)
        shutil.rmtree(copy_directory, ignore_errors=True)
        process.pause()
        try:
            stat_paths = list(Path(f"/proc/{process.pid}/task").glob("*/stat"))
            wait_until(lambda: all(map(is_stopped, stat_paths)), f"{process.name} stopped")
            subprocess.run(["cp", "-a", process.data_directory, copy_directory], check=True)
        finally:
            process.resume()

    def restore_disk(self, head_version: int, next_version: int) -> str:
        """Empty every stopped origin, and restore the first from a disk that `save_disk` copied.

        A majority of the copies has the acknowledged `head_version`. Return the new cluster_id.
        """
        for origin in (origins := self._cluster.origins):
            self._replace_disk(origin, "empty")
        options = [f"--head-version={head_version}", f"--next-version={next_version}"]
        for backup_directory in map(self._get_copy_directory, origins):
            result = self._cluster.run_command(
                "restore", backup_directory, "--data-directory", origins[0].data_directory, *options
            )
            if result.returncode == 0:
                return re.search(r"cluster_id=(\w+)", result.stdout)[1]
        raise AssertionError(f"no backup has {head_version=}: {result.stderr}")

    def _get_copy_directory(self, process: ServerProcess) -> Path:
        return self._cluster.disk_directory / f"{process.name}-copy"

    def _replace_disk(self, process: ServerProcess, disk: DiskState) -> None:
        directory = process.data_directory
        if disk == "corrupt":
            for path in filter(Path.is_file, list_files(directory)):
                flip_bytes(path, self._generator, self._generator.choice([0, 1, 30]))
            return
        subprocess.run(["find", directory, "-mindepth", "1", "-delete"], check=True)
        if disk == "old":
            copy_directory = self._get_copy_directory(process)
            subprocess.run(["cp", "-aT", copy_directory, directory], check=True)

    def _restart_exited(self, processes: Sequence[ServerProcess]) -> None:
        for process in self._generator.sample(processes, len(processes)):
            if not process.is_running:
                process.start()
        self._cluster.wait_until_listening(processes)

    def _find_processes(self, host: NetworkHost) -> list[ServerProcess]:
        return [process for process in self._cluster.processes if process.host == host]

    def _format_peer_set(
        self, host: NetworkHost, peers: Sequence[ServerProcess] | None = None
    ) -> str:
        hosts = [process.host for process in peers or self._cluster.processes]
        hosts += [] if peers else [self.learner_host]
        return "{" + ",".join({peer.ip_address for peer in hosts} - {host.ip_address}) + "}"

    @contextmanager
    def _filter_packets(self, host: NetworkHost, rules: dict[str, str]) -> Iterator[str]:
        table = f"fault{next(self._table_indexes)}"
        chains = "".join(
            f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rule}\n}}\n"
            for hook, rule in rules.items()
        )
        _run_nft(host, f"table ip {table} {{\n{chains}}}")
        yield table
        _run_nft(host, f"delete table ip {table}")


def _send_signal(process_ids: list[int], signal_number: int) -> None:
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def _run_nft(host: NetworkHost, script: str, *options: str) -> str:
    assert host.namespace is not None, "packet filters belong in the cluster's own namespaces"
    command = host.wrap_command(["nft", *options, script])
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def _resize_disk(process: ServerProcess, size: int) -> bool:
    command = ["mount", "-o", f"remount,size={size}", process.data_directory]
    return subprocess.run(command, capture_output=True).returncode == 0
