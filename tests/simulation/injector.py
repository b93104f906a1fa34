"""Faults on a simulated cluster. Each is a context manager that repairs it and records its span."""

import copy
import logging
import mmap
import random
import shutil
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any, Literal

from tests.faults.history import CorruptionStage, Fault, get_time
from tests.faults.learner import corrupt_deltas
from tests.simulation.cluster import Cluster, Learner, Server
from tests.simulation.invariants import Invariants, wrap_function
from tests.simulation.kernel import Machine, Process, kernel
from tests.simulation.network import MAX_RETRANSMISSION_SECONDS, LinkConditions, network
from tests.support.weights import read_payload_bytes
from weightcast.agent.host import Host
from weightcast.format.chunk_table import ChunkRow
from weightcast.log import storage as log_storage
from weightcast.store.content import ContentStore

logger = logging.getLogger(__name__)

Direction = Literal["both", "inbound", "outbound"]
# "old" is a copy of the snapshot. "reverted" has its content in the original files, so an origin
# cannot detect it by their birth times.
DiskState = Literal["intact", "old", "reverted", "empty"]
Forgery = Literal["row", "payload"]  # The outermost part that matches the changed bytes.

TERMINATION_TIMEOUT_SECONDS = 30.0


class Injector:
    def __init__(self, cluster: Cluster, invariants: Invariants, generator: random.Random) -> None:
        self._cluster = cluster
        self._invariants = invariants
        self._generator = generator
        self._hosts: dict[Process, Host] = {}
        self._forgeries: dict[Machine, Forgery] = {}
        wrap_function(Host, "open", self._register_host)
        wrap_function(ContentStore, "read_payload", self._read_forged_payload)

    def select_model(self, cluster: Cluster) -> "Injector":
        """Return a view that records its learners' faults for the model of `cluster`."""
        view = copy.copy(self)
        view._cluster = cluster
        return view

    @contextmanager
    def record_fault(
        self, kind: str, servers: Iterable[Server] = (), lasting_seconds: float = 0.0
    ) -> Iterator[None]:
        """The effect may outlast the repair by `lasting_seconds`."""
        targets = [server.fault_target for server in servers]
        fault = Fault(kind=kind, targets=targets, start=get_time())
        self._cluster.history.add_record(fault)
        logger.info("fault started: kind=%s targets=%s", kind, fault.targets)
        yield
        fault.end = get_time() + lasting_seconds
        logger.info("fault ended: kind=%s targets=%s", kind, fault.targets)

    def pause_at_system_call(
        self, process: Process, call_count: int, timeout_seconds: float
    ) -> None:
        """Pause `process` just before its nth system call from now, or else at the timeout."""
        is_paused = threading.Event()

        def count_call() -> None:
            nonlocal call_count
            call_count -= 1
            if call_count <= 0:
                process.on_system_call, process.is_paused = None, True
                kernel.call_later(0.0, is_paused.set)

        process.on_system_call = count_call
        is_paused.wait(timeout_seconds)
        process.on_system_call, process.is_paused = None, True

    def set_breakpoint(self, process: Process, owner: type, name: str) -> None:
        """Pause `process` when it next calls the method `name` of `owner`."""
        is_armed = True

        def pause_and_call(method: Callable, *arguments: Any, **options: Any) -> Any:
            nonlocal is_armed
            if is_armed and kernel.process is process:
                is_armed, process.is_paused = False, True
                kernel.enter_system_call()
            return method(*arguments, **options)

        wrap_function(owner, name, pause_and_call)

    @contextmanager
    def pause(self, *servers: Server) -> Iterator[None]:
        with self.record_fault("pause", servers):
            for server in servers:
                server.process.is_paused = True
            yield
            for server in servers:
                kernel.resume(server.process)

    @contextmanager
    def kill(self, *servers: Server, disk: DiskState = "intact") -> Iterator[None]:
        """SIGKILL, then restart. For an old or reverted disk, call `save_disk` some time before."""
        with self.record_fault("kill" if disk == "intact" else f"{disk}_disk", servers):
            for server in servers:
                kernel.kill(server.process)
            yield
            self._restart(servers, disk)

    @contextmanager
    def terminate(self, server: Server) -> Iterator[None]:
        with self.record_fault("terminate", [server]):
            server.terminate()
            deadline_seconds = kernel.now_seconds + TERMINATION_TIMEOUT_SECONDS
            while server.process.is_alive:
                if kernel.now_seconds > deadline_seconds:
                    kernel.fail("liveness", f"{server.name} does not exit after SIGTERM")
                kernel.sleep(0.05)
            yield
            server.start()

    @contextmanager
    def cut_power(self, *machines: Machine, disk: DiskState = "intact") -> Iterator[None]:
        """No peer is told. The boot clock restarts."""
        servers = [server for machine in machines for server in self._cluster.get_servers(machine)]
        kind = "power_loss" if disk == "intact" else f"power_loss_{disk}_disk"
        with self.record_fault(kind, servers, MAX_RETRANSMISSION_SECONDS):
            for machine in machines:
                machine.is_powered = False
                for process in list(machine.processes):
                    kernel.kill(process)
            yield
            for machine in machines:
                machine.is_powered = True
                machine.boot_count += 1
                machine.boot_offset_seconds = 5.0 - kernel.now_seconds * machine.clock_rate
            self._restart(servers, disk)

    @contextmanager
    def partition(
        self, machine: Machine, direction: Direction = "both", peers: Sequence[Machine] = ()
    ) -> Iterator[None]:
        """Drop packets between `machine` and `peers` (default: all but the HTTP clients)."""
        kind = "partition" if direction == "both" else f"{direction}_partition"
        with self._record_network_fault(kind, machine), self.block_links(machine, direction, peers):
            yield

    @contextmanager
    def block_links(
        self, machine: Machine, direction: Direction, peers: Sequence[Machine]
    ) -> Iterator[None]:
        """Like `partition`, but the caller records the fault."""
        excluded = (machine, network.client_machine)
        peers = [peer for peer in peers or network.machines.values() if peer not in excluded]
        links = [(machine, peer) for peer in peers if direction != "inbound"]
        links += [(peer, machine) for peer in peers if direction != "outbound"]
        network.blocked_counts.update(links)
        yield
        network.blocked_counts.subtract(links)

    @contextmanager
    def degrade_links(self, kind: str, machine: Machine, **conditions: float) -> Iterator[None]:
        """`conditions` are fields of `LinkConditions`."""
        with self._record_network_fault(kind, machine):
            network.conditions[machine] = LinkConditions(**conditions)
            yield
            del network.conditions[machine]

    @contextmanager
    def reset_connections(self, machine: Machine, share: float = 0.5) -> Iterator[None]:
        """What was in transit on that share of the machine's connections is lost."""
        with self._record_network_fault("connection_reset", machine):
            for connection in list(network.sockets.values()):
                if self._generator.random() < share:
                    connection.reset_connection(machine)
            yield

    @contextmanager
    def impair_machine(self, kind: str, machine: Machine, **attributes: float) -> Iterator[None]:
        """`attributes` are those of `Machine`."""
        with self.record_fault(kind, self._cluster.get_servers(machine)):
            usual_attributes = {name: getattr(machine, name) for name in attributes}
            vars(machine).update(attributes)
            yield
            vars(machine).update(usual_attributes)

    @contextmanager
    def forge_chunks(self, agent: Server, forgery: Forgery) -> Iterator[None]:
        """The agent changes a byte of each payload that it sends, and updates the header."""
        with self.record_fault(f"forged_{forgery}", [agent]):
            self._forgeries[agent.machine] = forgery
            yield
            del self._forgeries[agent.machine]

    @contextmanager
    def corrupt_deltas(self, learner: Learner, stage: CorruptionStage) -> Iterator[None]:
        """No other learner may publish meanwhile."""
        with self.record_fault("corrupt_deltas"), corrupt_deltas(stage):
            yield

    def flip_resident_bit(self, agent: Server) -> Callable[[], bool]:
        """Damage the current version in memory. Return a test of whether the host still has it."""
        process = agent.process
        host = self._hosts.get(process)
        if host is None or (data := host.get_data(version := host.current_version)) is None:
            return lambda: False
        view = max(data.files, key=lambda file: file.size).view
        view[self._generator.randrange(len(view) // 2, len(view))] ^= 1
        return lambda: process.is_alive and host.get_data(version) is data

    def damage_history(self, agent: Server) -> None:
        """Reverse the sign of one change in each undo step. It still decodes."""
        for step in self._hosts[agent.process].version_store.steps.values():
            change = step.changes[index := self._generator.randrange(len(step.changes))]
            step.changes[index] = change._replace(is_subtracted=not change.is_subtracted)

    @contextmanager
    def corrupt_pack(self, origin: Server, update_id: str, pattern: bytes = b"") -> Iterator[None]:
        """Flip a bit where `pattern` last occurs, or a random one. The repair flips it back."""
        path = origin.data_directory / "archive" / f"{update_id}.pack"
        if not path.exists():
            yield
            return
        self._invariants.unreliable_origins.append(origin)
        with (
            self.record_fault("corrupt_pack", [origin]),
            path.open("r+b") as file,
            mmap.mmap(file.fileno(), 0) as content,
        ):
            index = content.rfind(pattern) if pattern else self._generator.randrange(len(content))
            content[index] ^= 1
            yield
            content[index] ^= 1

    def save_disk(self, server: Server) -> None:
        """Take a snapshot: no other thread runs during the copy."""
        server.data_directory.mkdir(0o700, exist_ok=True)  # The server may be starting without one.
        shutil.rmtree(get_snapshot_directory(server), ignore_errors=True)
        shutil.copytree(
            server.data_directory, get_snapshot_directory(server), copy_function=_copy_file
        )

    def _register_host(self, open_host: Callable, host: Host) -> Any:
        self._hosts[kernel.process] = host
        return open_host(host)

    def _read_forged_payload(self, read: Callable, store: ContentStore, *arguments: Any) -> Any:
        if (forgery := self._forgeries.get(kernel.process.machine)) is None:
            return read(store, *arguments)
        index, base_update_id = arguments
        header, payload = read(store, index, None if forgery == "row" else base_update_id)
        forged = bytearray(read_payload_bytes(payload))
        forged[self._generator.randrange(len(forged))] ^= 1
        row = ChunkRow.from_content(memoryview(forged))
        header = header._replace(digest=row.digest, row=row if forgery == "row" else header.row)
        return header, bytes(forged)

    def _record_network_fault(self, kind: str, machine: Machine) -> AbstractContextManager[None]:
        servers = self._cluster.get_servers(machine)
        return self.record_fault(kind, servers, MAX_RETRANSMISSION_SECONDS)

    def _restart(self, servers: Sequence[Server], disk: DiskState) -> None:
        for server in servers:
            if disk != "intact" and server in (*self._cluster.origins, *self._cluster.agents):
                if server in self._cluster.origins:
                    self._invariants.unreliable_origins.append(server)
                directory = server.data_directory
                snapshot_directory = get_snapshot_directory(server)
                if disk == "reverted":
                    _remove_new_files(directory, snapshot_directory)
                else:
                    shutil.rmtree(directory, ignore_errors=True)
                if disk != "empty":
                    shutil.copytree(
                        snapshot_directory, directory, copy_function=_copy_file, dirs_exist_ok=True
                    )
        for server in servers:
            server.start()


def number_birth_times() -> None:
    """Real birth times differ between runs, so each log file gets the next number instead."""
    numbers: dict[tuple[int, int], int] = {}

    def read_number(read_birth_time_ns: Callable[[Path], int], path: Path) -> int:
        identity = path.stat().st_ino, read_birth_time_ns(path)
        return numbers.setdefault(identity, len(numbers) + 1)

    wrap_function(log_storage, "read_birth_time_ns", read_number)


def get_snapshot_directory(server: Server) -> Path:
    return server.data_directory.with_name(f"{server.name}-snapshot")


def _remove_new_files(directory: Path, snapshot_directory: Path) -> None:
    for path in list(directory.rglob("*")):
        if path.is_file() and not (snapshot_directory / path.relative_to(directory)).exists():
            path.unlink()


def _copy_file(source: str, destination: str) -> None:
    """Unlike `shutil.copy`, it avoids `os.sendfile`, which is simulated."""
    Path(destination).write_bytes(Path(source).read_bytes())
