"""Publishes one version to a simulated fleet, in the roles of publisher, origins and agents."""

import functools
import gc
import math
import random
import statistics
from types import SimpleNamespace
from typing import Any

from weightcast.agent.worker_delay import TRANSFER_SAMPLE_SECONDS

from benchmarks.projection.events import EventQueue, SharedResource
from benchmarks.projection.links import Connection, Process, open_link, replace_io
from benchmarks.projection.machine import GB
from benchmarks.projection.scenario import MachineSpec, Result, Scenario
from weightcast.agent.updater import RESCUE_IDLE_SECONDS
from weightcast.broadcast.link_set import MAX_RESCUE_LINK_COUNT, NodeKind
from weightcast.broadcast.messages import SourceRank
from weightcast.broadcast.topology import Topology
from weightcast.fleet.timing import compute_silence_timeout
from weightcast.format.encoding import EncodedChunk, Encoding
from weightcast.format.manifest import ChunkLayout, FileSpec, Manifest

DIAL_ROUND_TRIP_COUNT = 5  # TCP, the handshake, OpenLink and the bulk socket.
ROSTER_DELAY_SECONDS = 0.1  # From the loss of a host to its successors' new sources.
RESCUE_POLL_SECONDS = 0.5


def simulate_update(scenario: Scenario) -> Result:
    """The result depends only on `scenario` and on the broadcast code."""
    queue, generator = EventQueue(), random.Random(scenario.seed)
    gc.disable()  # Collections of the fleet's objects would take a third of the run time.
    try:
        with replace_io(queue, random.Random(f"schedule {scenario.seed}")):
            return _Simulation(scenario, queue, generator).run_update()
    finally:
        gc.enable()


def _create_version(scenario: Scenario, update_id: str, base_update_id: str | None) -> Any:
    files = (FileSpec("model", scenario.chunk_count * scenario.chunk_size),)
    manifest = Manifest(update_id, files, scenario.chunk_size, base_update_id)
    return SimpleNamespace(manifest=manifest, layout=ChunkLayout(manifest), update_id=update_id)


class _Simulation:
    def __init__(self, scenario: Scenario, queue: EventQueue, generator: random.Random) -> None:
        self._scenario = scenario
        self._costs = scenario.costs
        self._queue = queue
        self._generator = generator
        self._base = _create_version(scenario, "base", None) if scenario.delta_ratio else None
        self._data = _create_version(scenario, "update", self._base and self._base.update_id)
        self._processes: dict[str, Process] = {}
        self._learner = self._add_process(NodeKind.PUBLISHER, "learner", scenario.learner)
        self._origins = [
            self._add_process(NodeKind.ORIGIN, f"origin-{index}", scenario.origin)
            for index in range(scenario.origin_count)
        ]
        self._hosts = [
            self._add_process(NodeKind.AGENT, f"host-{scenario.seed}-{index}", scenario.host)
            for index in range(scenario.host_count)
        ]
        self._topology = Topology([origin.address for origin in self._origins])
        self._source_connections: dict[Process, dict[str, Connection]] = {}
        self._rescue_connections: dict[Process, Connection] = {}
        self._rescue_count = 0
        self._downloads: dict[Process, Any] = {}
        self._healthy_hosts = set(self._hosts)
        self._durable_count = 0
        self._commit_seconds = math.inf
        self._notice_seconds: dict[Process, float] = {}
        self._complete_seconds: dict[Process, float] = {}

    def run_update(self) -> Result:
        self._connect_processes()
        self._plan_faults()
        self._queue.call_at(self._costs.start_seconds, self._start_upload)
        self._queue.run_events(self._scenario.timeout_seconds)
        return self._summarize_update()

    def _add_process(self, kind: NodeKind, address: str, spec: MachineSpec) -> Process:
        sigma = self._scenario.speed_sigma if kind is NodeKind.AGENT else 0.0
        speed = self._generator.lognormvariate(0.0, sigma)
        process = self._processes[address] = Process(self._queue, self._scenario, spec, speed)
        process.start_node(kind, address)
        return process

    def _connect_processes(self) -> None:
        disk_rate = self._scenario.origin_disk_gb_per_second * GB
        for origin in self._origins:
            origin.disk = SharedResource(self._queue, disk_rate)
            open_link(self._learner, origin, SourceRank.PUBLISHER, "origins")
            for peer in self._origins:
                if peer is not origin:
                    open_link(peer, origin, SourceRank.FALLBACK, origin.address)
        for host in self._hosts:
            self._topology.add_host(host.address, "")
        for host in self._hosts:
            self._update_sources(host)

    def _update_sources(self, host: Process) -> None:
        if not host.is_running:
            return
        addresses = self._topology.get_sources(host.address)
        connections = self._source_connections.setdefault(host, {})
        for address in [address for address in connections if address not in addresses]:
            connections.pop(address).close()
        for address in addresses:
            source = self._processes[address]
            if address not in connections and source.is_running:
                if source in self._origins:
                    connections[address] = open_link(source, host, SourceRank.FALLBACK, "zone")
                else:
                    connections[address] = open_link(source, host, SourceRank.RELAY)

    def _plan_faults(self) -> None:
        faults, host_count = self._scenario.faults, len(self._hosts)
        hosts = self._generator.sample(self._hosts, host_count)
        if faults.are_seed_hosts_first:
            origin_address = self._origins[0].address
            hosts.sort(key=lambda host: origin_address in self._source_connections[host])
        for is_killed, share in ((True, faults.killed_share), (False, faults.paused_share)):
            for _ in range(math.ceil(share * host_count)):
                self._arm_fault(hosts.pop(), is_killed=is_killed)
        for _ in range(math.ceil(faults.slow_share * host_count)):
            hosts.pop().uplink.unit_rate *= faults.slow_upload_factor
        for index in range(faults.killed_origin_count + faults.paused_origin_count):
            self._arm_fault(self._origins[index], is_killed=index < faults.killed_origin_count)

    def _arm_fault(self, victim: Process, *, is_killed: bool) -> None:
        half_copy_bytes = self._scenario.chunk_count * self._scenario.payload_size / 2

        def inject_fault() -> None:
            if victim.node.downloaded_bytes < half_copy_bytes:
                return
            victim.is_running = False
            if is_killed:
                for connection in [*victim.links.sources, *victim.links.receivers]:
                    connection.close()
            if victim not in self._origins:
                silence_seconds = 0.0 if is_killed else compute_silence_timeout(len(self._hosts))
                delay_seconds = silence_seconds + ROSTER_DELAY_SECONDS
                self._queue.call_later(delay_seconds, self._remove_host, victim)

        victim.on_arrival = inject_fault
        self._healthy_hosts.discard(victim)

    def _remove_host(self, host: Process) -> None:
        delay_seconds = DIAL_ROUND_TRIP_COUNT * self._scenario.round_trip_seconds
        for address in sorted(self._topology.remove_host(host.address)):
            self._queue.call_later(delay_seconds, self._update_sources, self._processes[address])

    def _start_upload(self) -> None:
        scenario, costs, learner = self._scenario, self._costs, self._learner
        for process, delay_seconds in self._plan_notices().items():
            process.call_later(delay_seconds, self._start_download, process)
        for origin in self._origins:
            origin.call_later(scenario.round_trip_seconds / 2, self._start_download, origin)
        with learner.set_running_loop():
            upload = learner.node.start_upload(self._data)
        seconds_per_gb = costs.copy_seconds_per_gb + costs.hash_seconds_per_gb
        chunk = EncodedChunk(Encoding.RAW, b"")
        if scenario.delta_ratio:
            seconds_per_gb += costs.delta_encode_seconds_per_gb
            # The broadcast reads only the length of a payload.
            chunk = EncodedChunk(Encoding.DELTA, range(scenario.payload_size))  # type: ignore[arg-type]
        indexes = iter(range(scenario.chunk_count))

        def encode_next_chunk(finished_index: int | None = None) -> None:
            if finished_index is not None:
                upload.add_chunk(finished_index, chunk)
            if (index := next(indexes, None)) is not None:
                on_complete = functools.partial(encode_next_chunk, index)
                learner.process_chunk(
                    seconds_per_gb, costs.serial_publish_seconds_per_gb, on_complete
                )

        for _ in range(learner.core_count):
            encode_next_chunk()

    def _plan_notices(self) -> dict[Process, float]:
        """Return when each host gets a notice that every origin sends to one host at a time."""
        return {
            host: self._scenario.round_trip_seconds + index * self._costs.message_seconds
            for index, host in enumerate(self._hosts)
        }

    def _start_download(self, process: Process) -> None:
        with process.set_running_loop():
            download = process.node.start_download(self._data, self._base)
        self._downloads[process] = download
        if process in self._origins:
            download.on_complete = self._handle_durable_origin
            return
        download.on_complete = lambda: self._handle_complete_host(process)
        if self._costs.worker_loss_ratio and self._scenario.wait_weight:
            self._sample_worker_loss(process, process.cpu_work)

    def _sample_worker_loss(self, host: Process, previous_work: float) -> None:
        cpu_seconds = (host.cpu_work - previous_work) / host.speed / host.core_count
        loss_seconds = self._costs.worker_loss_ratio * min(cpu_seconds, TRANSFER_SAMPLE_SECONDS)
        host.node.pacer.record_sample(
            TRANSFER_SAMPLE_SECONDS, loss_seconds * self._scenario.wait_weight
        )
        if host not in self._complete_seconds:
            # Work is counted when it is queued, so any excess belongs to later samples.
            sampled_work = min(cpu_seconds, TRANSFER_SAMPLE_SECONDS) * host.speed * host.core_count
            host.call_later(
                TRANSFER_SAMPLE_SECONDS,
                self._sample_worker_loss,
                host,
                previous_work + sampled_work,
            )

    def _handle_durable_origin(self) -> None:
        self._durable_count += 1
        if self._durable_count == len(self._origins) // 2 + 1:
            self._commit_seconds = self._queue.now_seconds + self._costs.commit_seconds
            self._notice_seconds = self._plan_notices()
            self._queue.call_at(self._commit_seconds, self._rescue_stalled_hosts)
            self._stop_if_finished()

    def _rescue_stalled_hosts(self) -> None:
        """Connect a host without progress to an origin, as Updater does after the commit."""
        now_seconds = self._queue.now_seconds
        for host, download in self._downloads.items():
            if host in self._origins or not host.is_running or not download.missing_count:
                continue
            idle_seconds = now_seconds - max(download.progress_seconds, self._commit_seconds)
            if idle_seconds < self._generator.uniform(*RESCUE_IDLE_SECONDS):
                continue
            origin = self._generator.choice(self._origins)
            link_count = sum(link.seed_group is None for link in origin.links.receivers.values())
            is_accepted = origin.is_running and link_count < MAX_RESCUE_LINK_COUNT
            if is_accepted and host not in self._rescue_connections:
                self._rescue_count += 1
                self._rescue_connections[host] = open_link(origin, host, SourceRank.FALLBACK)
        self._queue.call_later(RESCUE_POLL_SECONDS, self._rescue_stalled_hosts)

    def _handle_complete_host(self, host: Process) -> None:
        if (connection := self._rescue_connections.pop(host, None)) is not None:
            connection.close()
        if host in self._healthy_hosts:
            self._complete_seconds[host] = self._queue.now_seconds
            self._stop_if_finished()

    def _stop_if_finished(self) -> None:
        is_complete = len(self._complete_seconds) == len(self._healthy_hosts)
        self._queue.is_stopped = is_complete and self._commit_seconds < math.inf

    def _compute_activation_times(self, hosts: list[Process]) -> list[float]:
        """Return the ascending times at which the observer sees each host's first token."""
        ready_times = sorted(
            max(
                self._complete_seconds.get(host, math.inf),
                self._commit_seconds + self._notice_seconds.get(host, 0.0),
            )
            + self._costs.first_token_seconds
            for host in hosts
        )
        times = [0.0]
        for ready_seconds in ready_times:
            times.append(max(times[-1], ready_seconds) + self._costs.probe_seconds)
        return times[1:]

    def _summarize_update(self) -> Result:
        hosts = [host for host in self._hosts if host in self._healthy_hosts]
        times = self._compute_activation_times(hosts)
        copy_bytes = self._scenario.chunk_count * self._scenario.payload_size
        download_copies = [host.node.downloaded_bytes / copy_bytes for host in hosts]

        def get_max_upload(processes: list[Process]) -> float:
            return float(max(process.node.uploaded_bytes for process in processes) / copy_bytes)

        return Result(
            healthy_count=len(hosts),
            unfinished_count=times.count(math.inf),
            commit_seconds=self._commit_seconds,
            median_seconds=statistics.median(times),
            slowest_seconds=times[-1],
            mean_download_copies=statistics.fmean(download_copies),
            max_download_copies=max(download_copies),
            max_host_upload_copies=get_max_upload(hosts),
            max_origin_upload_copies=get_max_upload(self._origins),
            learner_upload_copies=get_max_upload([self._learner]),
            mean_host_cpu_seconds=statistics.fmean(host.cpu_work / host.speed for host in hosts),
            mean_host_message_count=statistics.fmean(host.message_count for host in hosts),
            rescue_count=self._rescue_count,
        )
