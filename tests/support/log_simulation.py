"""A seeded simulation of the whole log protocol on its production state machines.

Origins, publishers, readers and hosts run on a simulated network (delay, loss, duplication,
one-way partitions), disk (late fsync, rollback, erasure) and clocks (offset and drift). Faults
stop after FAULT_SECONDS, and the cluster must then publish and admit again.
"""

from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from tests.support.log_model_checker import InvariantViolationError
from tests.support.log_scenarios import create_entry
from tests.support.log_scheduler import Actor, Scheduler, Script
from weightcast.config import MAX_VERSION_LAG
from weightcast.errors import (
    HeadChangedError,
    NotReadyError,
    ProtocolError,
    PublisherFencedError,
    PublishOutcomeUnknownError,
)
from weightcast.log import proposer, reads
from weightcast.log.bootstrap import initialize_cluster
from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.lease_holder import LeaseHolder
from weightcast.log.messages import AcceptorState
from weightcast.log.recovery import ABANDONED_REASON, Recovery, catch_up, resolve_next_version
from weightcast.log.replica import DURABLE_REQUEST_TYPES, Replica
from weightcast.log.rounds import Quorum

LEASE_SECONDS = 2.0
FAULT_SECONDS = 20.0
MAX_HEALING_SECONDS = 30.0
HOST_COUNT = 3

Disk = tuple[AcceptorState, tuple[LogEntry, ...]]
EMPTY_DISK: Disk = (AcceptorState(), ())


@dataclass
class Origin:
    replica: Replica | None = None
    actor: Actor | None = None
    disks: list[Disk] = field(default_factory=lambda: [EMPTY_DISK])  # Every fsynced state.
    is_lost: bool = False  # It has an old or empty disk, and has not recovered.
    birth_time_ns: int = 1
    update_ids: set[str] = field(default_factory=set)  # The uploads that it has stored.


@dataclass
class Host:
    clock: Callable[[], float]
    actors: list[Actor] = field(default_factory=list)
    holder: LeaseHolder | None = None
    serving_version: int = 0
    deadline_seconds: float = 0.0
    highest_admitted_version: int = 0
    is_stuck: bool = False  # It stays connected but never activates another version.


class Simulation(Scheduler):
    def __init__(
        self,
        seed: int,
        origin_count: int,
        has_stuck_host: bool = False,
    ) -> None:
        super().__init__(seed)
        self.seed = seed
        self.settings = ClusterSettings("cluster", LEASE_SECONDS, 900.0, origin_count)
        self.quorum = Quorum(self.settings)
        self.counts: Counter[str] = Counter()
        self.origins = [Origin() for _ in range(origin_count)]
        self.hosts = [Host(self._create_clock()) for _ in range(HOST_COUNT)]
        self.hosts[0].is_stuck = has_stuck_host
        self.chosen: dict[int, LogEntry] = {}
        self._failed_update_ids: set[str] = set()
        self._epochs: set[int] = set()
        self._request_ids: list[str] = []
        self._publishers: list[Actor] = []
        self._loss_probability = self.random.choice([0.0, 0.02, 0.1])
        self._history: deque[str] = deque(maxlen=60)

    def run(self) -> Counter[str]:
        """Raise InvariantViolationError with the seed and the last events, or return counts."""
        for index in range(len(self.origins)):
            self._start_origin(index)
        self._spawn("operator", self._run_operator())
        while not self.counts["finished"]:
            try:
                self._run_next_event()
            except ProtocolError as error:
                self._require(False, str(error))
            self._require(
                self.now_seconds < FAULT_SECONDS + MAX_HEALING_SECONDS,
                "no progress after the faults stopped",
            )
        return self.counts

    def _run_operator(self) -> Script:
        yield from initialize_cluster(self.settings)
        self._start_publisher()
        self._spawn("reader", self._run_reader())
        for index in range(HOST_COUNT):
            self._start_host(index)
        while self.now_seconds < FAULT_SECONDS:
            yield self.random.expovariate(4.0)
            self._inject_fault()
        self._cut_links.clear()
        self._loss_probability = 0.0
        for publisher in self._publishers:
            publisher.is_stopped = True
        yield 3.0  # Delayed messages and scheduled restarts finish.
        self._start_publisher()
        target_version = len(self.chosen) + 2 * MAX_VERSION_LAG
        healthy_hosts = [host for host in self.hosts if not host.is_stuck]
        while min(host.highest_admitted_version for host in healthy_hosts) < target_version:
            yield 0.1
        self.counts["finished"] = 1

    def _inject_fault(self) -> None:
        kind = self.random.choices(
            ["crash", "cluster_restart", "partition", "takeover", "host_restart", "lost_replies"],
            [8, 0.5, 4, 2, 2, 1],
        )[0]
        self.counts[kind] += 1
        self._record(kind)
        indexes = range(len(self.origins))
        if kind in ("crash", "cluster_restart"):
            for index in [self.random.choice(indexes)] if kind == "crash" else indexes:
                self._crash_origin(index)
        elif kind == "partition":
            names = [f"origin{index}" for index in indexes]
            isolated_name = self.random.choice([*names, "publisher", "host0", "host1"])
            others = [*names, "publisher", "reader", "host0", "host1", "host2"]
            links = [
                link
                for other in others
                for link in [(isolated_name, other), (other, isolated_name)]
            ]
            self._cut_temporarily(
                {link for link in links if link[0] != link[1] and self.random.random() < 0.7}
            )
        elif kind == "lost_replies":  # The origins grant renewals that the host never learns of.
            self._cut_temporarily({(f"origin{index}", "host2") for index in indexes})
        elif kind == "takeover":
            self._publishers[-1].is_stopped |= self.random.random() < 0.5
            self._start_publisher()
        else:
            self._start_host(self.random.randrange(HOST_COUNT))

    def _cut_temporarily(self, links: set[tuple[str, str]]) -> None:
        self._cut_links |= links
        self._schedule(self.random.uniform(0, 3), lambda: self._cut_links.difference_update(links))

    # Origins.

    def _crash_origin(self, index: int) -> None:
        origin = self.origins[index]
        if origin.replica is None:
            return
        reason = origin.replica.inactive_reason
        is_contradicted = reason == ABANDONED_REASON or "different entries" in reason
        self._require(not is_contradicted, f"origin{index} refuses a disk: {reason}")
        origin.replica, origin.actor.is_stopped = None, True
        other_lost_count = sum(other.is_lost for other in self.origins if other is not origin)
        if other_lost_count < len(self.origins) // 2 and self.random.random() < 0.7:
            origin.is_lost = True
            self.counts["disk_loss"] += 1
            origin.birth_time_ns += self.counts["disk_loss"] % 2  # A copy, or a rollback in place.
            age = self.random.choice([1, 2, 3, 10, len(origin.disks)])
            origin.disks.append(origin.disks[max(0, len(origin.disks) - 1 - age)])
        self._record(f"origin{index} crashes is_lost={origin.is_lost}")
        self._schedule(self.random.choice([0.0, 0.0, 0.05, 1.0]), lambda: self._start_origin(index))

    def _start_origin(self, index: int) -> None:
        origin = self.origins[index]
        origin.replica = Replica(
            len(self.origins),
            f"{index}.{next(self._identifiers)}",
            *origin.disks[-1],
            self._create_clock(),
            lambda entry: self._has_content(origin, entry),
            birth_time_ns=origin.birth_time_ns,
        )
        origin.actor = self._spawn(f"origin{index}", self._run_origin(index, origin.replica))

    def _run_origin(self, index: int, replica: Replica) -> Script:
        origin = self.origins[index]
        yield from Recovery(replica, index).recover_state()
        yield self._draw_delay()
        self._save_replica(origin)
        replica.is_active, origin.is_lost = True, False
        while True:
            is_undecided = yield from self._limit_time(catch_up(replica, self.quorum), 2.0)
            head_version = replica.head_version
            yield self.random.uniform(0.1, 0.3)
            if is_undecided and replica.head_version == head_version:
                self.counts["resolution"] += 1
                proposer_id = str(next(self._identifiers))
                resolution = resolve_next_version(replica, self.quorum, proposer_id)
                yield from self._limit_time(resolution, 2.0)
            self._observe_chosen(replica.head)

    def _send_request(self, sender: str, index: int, request: Any, on_reply: Callable) -> None:
        origin, receiver = self.origins[index], f"origin{index}"

        def handle_request() -> None:
            replica = origin.replica
            if replica is None:
                return
            try:
                reply = replica.handle_request(request)
            except NotReadyError:
                return

            def reply_after_fsync() -> None:
                if origin.replica is replica:
                    self._save_replica(origin)
                    self._transmit(receiver, sender, lambda: on_reply(reply))

            if isinstance(request, DURABLE_REQUEST_TYPES):
                self._observe_chosen(replica.head)
                self._schedule(self._draw_delay(), reply_after_fsync)
            else:
                self._transmit(receiver, sender, lambda: on_reply(reply))

        self._transmit(sender, receiver, handle_request)

    def _save_replica(self, origin: Origin) -> None:
        disk = (origin.replica.acceptor, tuple(origin.replica.entries))
        if disk != origin.disks[-1]:
            origin.disks.append(disk)

    def _has_content(self, origin: Origin, entry: LogEntry) -> bool:
        update_id = entry.update_id
        if update_id not in origin.update_ids and self._count_copies(entry):
            self._schedule(0.2, lambda: origin.update_ids.add(update_id))
        return update_id in origin.update_ids

    def _count_copies(self, entry: LogEntry) -> int:
        return sum(entry.update_id in origin.update_ids for origin in self.origins)

    # Clients.

    def _start_publisher(self) -> None:
        self._publishers.append(self._spawn("publisher", self._run_publisher()))

    def _run_publisher(self) -> Script:
        epoch = yield from proposer.acquire_epoch(self.quorum)
        self._require(epoch.number not in self._epochs, f"epoch {epoch.number} is held twice")
        self._epochs.add(epoch.number)
        while True:
            if not self._request_ids or self.random.random() < 0.8:  # Otherwise it is a retry.
                self._request_ids.append(f"request{len(self._request_ids)}")
            head = yield from self._read_head()
            entry = create_entry(head, self._request_ids[-1], epoch.number)
            entry = replace(entry, update_id=f"update{next(self._identifiers)}")
            # Sometimes the upload reaches a minority only, which the origins must not rely on.
            copy_count = self.random.choice([1, *[len(self.origins)] * 5])
            for origin in self.random.sample(self.origins, copy_count):
                origin.update_ids.add(entry.update_id)
            if max(self._epochs) > epoch.number:
                self._failed_update_ids.add(entry.update_id)
            attempt = proposer.Proposer(self.quorum, epoch.number, head, entry.update_id)
            append = attempt.append_entry(entry, epoch.claim_first_round(entry.version))
            try:
                timeout_seconds = self.random.choice([0.01, 0.1, 5.0, 5.0])
                yield from self._limit_time(append, timeout_seconds)
                if attempt.chosen is None:
                    self.counts["unknown" if attempt.has_proposed else "failed"] += 1
                    if not attempt.has_proposed:
                        self._observe_failure(entry)
                self._observe_chosen(attempt.chosen)
            except HeadChangedError:
                self.counts["head_changed"] += 1
                self._observe_failure(entry)
            except PublisherFencedError:
                self.counts["fenced"] += 1
                self._observe_failure(entry)
                return
            except PublishOutcomeUnknownError:
                return
            yield self.random.expovariate(20.0)

    def _run_reader(self) -> Script:
        while True:
            first_version = max(1, len(self.chosen) - 3)
            for entry in (yield from reads.read_entries(self.quorum, first_version)):
                self._observe_chosen(entry)
            yield from self._read_head()
            yield self.random.expovariate(10.0)

    def _read_head(self) -> Script:
        known_version = max(self.chosen, default=0)
        head = yield from reads.read_head(self.quorum)
        self._require(get_version(head) >= known_version, f"a read missed {known_version=}")
        self._observe_chosen(head)
        self.counts["read"] += 1
        return head

    def _start_host(self, index: int) -> None:
        host = self.hosts[index]
        for actor in host.actors:
            actor.is_stopped = True
        host.deadline_seconds = 0.0
        host.serving_version = max(0, host.serving_version - self.random.randrange(3))  # Old disk.
        host.actors = [self._spawn(f"host{index}", self._run_host(index))]

    def _run_host(self, index: int) -> Script:
        host, name = self.hosts[index], f"host{index}"

        def record_admission(deadline_seconds: float, _: str) -> None:
            host.deadline_seconds = deadline_seconds
            self._check_admission(host)

        floor_version = get_version((yield from self._read_head()))
        holder_id = str(next(self._identifiers))
        host.holder = LeaseHolder(
            self.quorum, holder_id, floor_version, host.clock, record_admission
        )
        host.holder.set_serving_version(host.serving_version)
        host.actors.append(self._spawn(name, self._follow_log(host, name)))
        while True:
            # P5 must hold for any sequence of durations, whatever policy selects them.
            # The stuck host leaves no gap between its leases, which a publish could use.
            fraction = 1.0 if host.is_stuck else self.random.choice([0.05, 0.3, 1.0, 1.0])
            yield from host.holder.renew_lease(fraction * LEASE_SECONDS)
            yield self.random.uniform(0, LEASE_SECONDS / 4)

    def _follow_log(self, host: Host, name: str) -> Script:
        while True:
            yield self.random.expovariate(10.0)
            index = self.random.randrange(len(self.origins))
            replica = self.origins[index].replica
            if not replica or not replica.is_active or (f"origin{index}", name) in self._cut_links:
                continue
            self._observe_chosen(replica.head)
            # The stuck host misses every notice, so only refused renewals end its lease.
            if host.is_stuck and host.holder.has_reached_floor:
                continue
            version = max(replica.head_version, replica.leases.requested_version)
            if release := host.holder.observe_version(version):
                self.counts["release"] += 1
                for target in self.quorum.indexes:
                    self._send_request(name, target, release, lambda reply: None)
            if replica.head_version > host.serving_version and self.random.random() < 0.4:
                host.serving_version = replica.head_version
                host.holder.set_serving_version(host.serving_version)
                self._check_admission(host)

    # Invariants.

    def _observe_chosen(self, entry: LogEntry | None) -> None:
        if entry is None:
            return
        if entry.version in self.chosen:
            self._require(self.chosen[entry.version] == entry, f"version {entry.version} changed")
            return
        self._record(f"chosen {entry}")
        self.counts["version"] += 1
        is_repeated = any(other.request_id == entry.request_id for other in self.chosen.values())
        self._require(not is_repeated, f"{entry.request_id} is published twice")
        self._require(entry.update_id not in self._failed_update_ids, "a failed append is chosen")
        has_copies = self._count_copies(entry) >= self.quorum.majority_count
        self._require(has_copies, "an entry is chosen before a majority stores its weights")
        self.chosen[entry.version] = entry
        for host in self.hosts:
            self._check_admission(host)

    def _observe_failure(self, entry: LogEntry) -> None:
        self._failed_update_ids.add(entry.update_id)
        self._require(self.chosen.get(entry.version) != entry, "a chosen append is reported failed")

    def _check_admission(self, host: Host) -> None:
        if host.clock() < host.deadline_seconds:
            self.counts["admission"] += 1
            lag = max(self.chosen, default=0) - host.serving_version
            self._require(lag <= MAX_VERSION_LAG, f"a host admits with {lag=}")
            is_monotonic = host.serving_version >= host.highest_admitted_version
            self._require(is_monotonic, "a host admits on a lower version than before")
            host.highest_admitted_version = host.serving_version

    def _require(self, condition: bool, violation: str) -> None:
        if not condition:
            header = f"{violation}: seed={self.seed} origin_count={len(self.origins)}"
            raise InvariantViolationError("\n".join([header, *self._history]))

    def _record(self, event: str) -> None:
        self._history.append(f"{self.now_seconds:8.4f} {event}")
