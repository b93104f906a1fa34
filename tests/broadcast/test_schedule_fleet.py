"""A fleet of Schedules over the production topology, with modelled links and faulty sources.

Time advances in ticks, and a control message takes one. A failure prints its scenario and seed.
"""

import random
from collections import deque

import pytest

from weightcast.agent.updater import FALLBACK_IDLE_SECONDS
from weightcast.broadcast.link_set import MAX_LINK_COUNTS
from weightcast.broadcast.messages import LinkPurpose, SourceRank
from weightcast.broadcast.state.masks import create_stripe, get_lowest_index
from weightcast.broadcast.state.schedule import PACED_TICK_SECONDS, TICK_SECONDS, Schedule
from weightcast.broadcast.state.topology import ORIGINS, STRIPE_COUNT, Topology

HOST_COUNT = 40
CHUNK_COUNT = 256
ALL = create_stripe(CHUNK_COUNT)
CHUNKS_PER_TICK = 8  # That one node can upload.
BUFFERED_CHUNK_COUNT = 8  # In the sockets of one link.
IDEAL_SECONDS = CHUNK_COUNT / CHUNKS_PER_TICK * TICK_SECONDS
MAX_FALLBACK_COUNT = MAX_LINK_COUNTS[LinkPurpose.ORIGIN_FALLBACK]
TIMEOUT_SECONDS = 30.0
UPDATES = {  # The chunk count, the chunks per tick, and the tick.
    "dense": (CHUNK_COUNT, CHUNKS_PER_TICK, TICK_SECONDS),
    "sparse": (64, 32, TICK_SECONDS),
    "paced_dense": (CHUNK_COUNT, CHUNKS_PER_TICK, PACED_TICK_SECONDS),
    "paced_sparse": (64, 8, PACED_TICK_SECONDS),
}


@pytest.fixture(params=UPDATES)
def each_update(request, monkeypatch):
    chunk_count, chunks_per_tick, tick_seconds = UPDATES[request.param]
    constants = {
        "CHUNK_COUNT": chunk_count,
        "ALL": create_stripe(chunk_count),
        "CHUNKS_PER_TICK": chunks_per_tick,
        "TICK_SECONDS": tick_seconds,
        "IDEAL_SECONDS": chunk_count / chunks_per_tick * tick_seconds,
    }
    for name, value in constants.items():
        monkeypatch.setitem(globals(), name, value)


class Link:
    def __init__(self, source, receiver):
        self.source, self.receiver = source, receiver
        self.pending = self.sent = 0
        self.last_offer = 0, 0
        self.is_queried = False
        self.buffer = deque()
        self.speed = 1.0  # The probability that it uses its turn.

    def fill_buffer(self):
        while len(self.buffer) < BUFFERED_CHUNK_COUNT and self.pending & self.source.received:
            self.buffer.append(bit := 1 << get_lowest_index(self.pending & self.source.received))
            self.pending ^= bit
            self.sent |= bit


class Node:
    """`fault` begins at `fault_seconds`, and the node's connections stay open unless it is dead.

    slow: uploads at a twentieth of the rate. hung: does nothing. mute: offers everything and sends
    nothing. damaging: its payloads fail their digest. forging: its payloads do not rebuild.
    """

    def __init__(self, rank, generator):
        self.rank, self.received = rank, 0
        self.fault, self.fault_seconds = "", 0.0
        self.schedule = Schedule(ALL, 0.0, generator)
        self.assignments, self.sources, self.receivers, self.active_keys = {}, {}, [], set()
        self.fallback_hosts = []
        self.credit = self.progress_seconds = 0.0
        self.upload_count = self.download_count = self.rejected_count = self.message_count = 0

    def get_fault(self, now_seconds):
        return self.fault if now_seconds >= self.fault_seconds else ""

    def add_source(self, source, mask):
        if source not in self.sources:
            self.sources[source] = Link(source, self)
            source.receivers.append(self.sources[source])
        self.assignments[source] = self.assignments.get(source, 0) | mask

    def upload_chunks(self, now_seconds, generator):
        fault = self.get_fault(now_seconds)
        if fault in ("dead", "hung"):
            return
        links = [
            link
            for link in self.receivers
            if link.receiver.received != ALL
            and link.receiver.get_fault(now_seconds) not in ("dead", "hung")
        ]
        offer = ALL if fault == "mute" else self.received
        for link in links:
            link.fill_buffer()
            if link.is_queried and (offer, link.sent) != link.last_offer:
                link.is_queried, link.last_offer = False, (offer, link.sent)
                link.receiver.schedule.handle_offer(self, offer, self.rank, False, link.sent)
        rate = {"slow": 0.05, "mute": 0.0}.get(fault, 1.0)
        self.credit = self.credit % 1 + rate * CHUNKS_PER_TICK
        generator.shuffle(links)
        while self.credit >= 1 and links:
            link = links.pop(0)
            if link.buffer and generator.random() < link.speed:
                link.receiver.receive_chunk(self, link.buffer.popleft(), fault, now_seconds)
                link.fill_buffer()
                self.credit -= 1
                self.upload_count += 1
                links.append(link)

    def receive_chunk(self, source, bit, fault, now_seconds):
        self.download_count += 1
        self.rejected_count += fault in ("damaging", "forging")
        self.active_keys.add(source)
        if fault == "damaging":
            self.schedule.handle_failure(source, bit, is_raw_required=False)
        elif fault == "forging":
            self.schedule.handle_failure(None, bit, is_raw_required=True)
        else:
            self.received |= bit
            self.progress_seconds = now_seconds

    def send_subscriptions(self, now_seconds, origins):
        supplied_seconds = min(self.progress_seconds, self.schedule.supplied_seconds)
        if now_seconds - supplied_seconds > FALLBACK_IDLE_SECONDS and self not in origins:
            for origin in origins:
                origin.fallback_hosts = [h for h in origin.fallback_hosts if h.received != ALL]
                if origin not in self.sources and len(origin.fallback_hosts) < MAX_FALLBACK_COUNT:
                    origin.fallback_hosts.append(self)
                    self.add_source(origin, 0)
        assignments = {
            source: mask
            for source, mask in self.assignments.items()
            if source.get_fault(now_seconds) != "dead"
        }
        origin_keys = [] if self in origins else [item for item in origins if item in assignments]
        self.schedule.set_sources(assignments, now_seconds, origin_keys)
        is_paced = TICK_SECONDS == PACED_TICK_SECONDS
        active_keys, self.active_keys = self.active_keys & assignments.keys(), set()
        changes = self.schedule.plan_subscriptions(
            now_seconds, self.received, active_keys, is_paced
        )
        for source, change in changes.items():
            link = self.sources[source]
            link.pending = link.pending & ~change.cancelled | change.assigned | change.requested
            link.sent &= ~(change.assigned | change.requested)
            link.is_queried |= change.is_query
            self.message_count += 1


class Fleet:
    def __init__(self, seed):
        self.generator = generator = random.Random(seed)
        self.publisher = Node(SourceRank.PUBLISHER, generator)
        self.publisher.received = ALL
        self.origins = [Node(SourceRank.FALLBACK, generator) for _ in range(3)]
        hosts = {f"{seed}-{i}:1": Node(SourceRank.RELAY, generator) for i in range(HOST_COUNT)}
        self.hosts, self.roots = list(hosts.values()), []
        parts = {node: create_stripe(CHUNK_COUNT, i, 3) for i, node in enumerate(self.origins)}
        for origin in self.origins:
            for other, part in parts.items():
                origin.add_source(self.publisher if other is origin else other, part)
        topology = Topology()
        for address in hosts:
            topology.add_host(address, "")
        topology.rebuild_trees(0.0)
        for address, host in hosts.items():
            for stripe, parent in enumerate(topology.get_parents(address)):
                mask = create_stripe(CHUNK_COUNT, stripe, STRIPE_COUNT)
                if parent != ORIGINS:
                    host.add_source(hosts[parent], mask)
                    continue
                self.roots.append(host)
                for origin, part in parts.items():
                    host.add_source(origin, mask & part)

    def add_faults(self, nodes, faults):
        for node in nodes:
            node.fault = self.generator.choice(faults)
            node.fault_seconds = self.generator.uniform(0, IDEAL_SECONDS)

    def run_update(self):
        """Return the time at which the last healthy host finishes, or the timeout."""
        now_seconds, receivers = 0.0, self.origins + self.hosts
        while now_seconds < TIMEOUT_SECONDS and any(
            not host.fault and host.received != ALL for host in self.hosts
        ):
            for node in receivers:
                if node.received != ALL and node.get_fault(now_seconds) not in ("dead", "hung"):
                    node.send_subscriptions(now_seconds, self.origins)
            now_seconds += TICK_SECONDS
            self.generator.shuffle(receivers)
            for node in [self.publisher, *receivers]:
                node.upload_chunks(now_seconds, self.generator)
        return now_seconds


@pytest.mark.parametrize("seed", range(3))
def test_every_process_transfers_about_one_copy_without_faults(each_update, seed):
    fleet = Fleet(seed)
    assert IDEAL_SECONDS <= fleet.run_update() < IDEAL_SECONDS + 16 * TICK_SECONDS
    assert {host.download_count for host in fleet.hosts} == {CHUNK_COUNT}
    assert fleet.publisher.upload_count <= 1.1 * CHUNK_COUNT
    assert max(node.upload_count for node in fleet.origins + fleet.hosts) <= 1.25 * CHUNK_COUNT
    assert sum(host.message_count for host in fleet.hosts) < HOST_COUNT * 64


@pytest.mark.parametrize("seed", range(3))
def test_uneven_links_cause_few_duplicates(seed):
    fleet = Fleet(seed)
    for host in fleet.hosts:
        for link in host.sources.values():
            link.speed = fleet.generator.uniform(0.4, 1.0)
    assert fleet.run_update() < 2.5 * IDEAL_SECONDS
    assert sum(host.download_count for host in fleet.hosts) <= 1.035 * HOST_COUNT * CHUNK_COUNT


FAULTS = ["slow", "dead", "hung", "mute", "damaging", "forging"]


@pytest.mark.parametrize("target", ["hosts", "roots", "origin"])
@pytest.mark.parametrize("faults", [*([fault] for fault in FAULTS), FAULTS], ids="-".join)
@pytest.mark.usefixtures("each_update")
def test_healthy_hosts_finish_with_bounded_traffic(faults, target):
    for seed in range(4):
        fleet = Fleet(seed)
        nodes = {
            "hosts": fleet.generator.sample(fleet.hosts, HOST_COUNT // 5),
            "roots": fleet.roots,
            "origin": fleet.generator.sample(fleet.origins, 1),
        }[target]
        fleet.add_faults(nodes, faults)
        seconds = fleet.run_update()
        hosts = [host for host in fleet.hosts if not host.fault]
        copies = [(host.download_count - host.rejected_count) / CHUNK_COUNT for host in hosts]
        origin_copies = max(origin.upload_count for origin in fleet.origins) / CHUNK_COUNT
        publisher_copies = fleet.publisher.upload_count / CHUNK_COUNT
        context = f"{seed=} {seconds=} {max(copies)=} {origin_copies=} {publisher_copies=}"
        assert seconds < TIMEOUT_SECONDS, context
        assert sum(copies) / len(copies) <= 1.1, context
        assert max(copies) <= 1.5, context
        assert publisher_copies <= 2, context
        # A sparse update's whole stripe can be in transit when its first chunk is rejected.
        rejected_count = max(host.rejected_count for host in hosts)
        assert rejected_count <= min(CHUNK_COUNT, 128), f"{seed=} {rejected_count=}"
        # Roots that download but relay nothing take a whole sparse update each, and so can the
        # hosts that then fall back, before any of them has shared a chunk.
        is_unshared = target == "roots" and CHUNK_COUNT == 64 and set(faults) & set(FAULTS[3:])
        assert origin_copies <= (5.5 if is_unshared else 4), context


def test_seed_reproduces_the_result():
    def run_update(seed):
        fleet = Fleet(seed)
        fleet.add_faults(fleet.hosts[:8], FAULTS)
        return fleet.run_update(), [host.upload_count for host in fleet.hosts]

    assert run_update(1) == run_update(1) != run_update(2)
