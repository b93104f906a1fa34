import random
from collections import Counter

import pytest

from weightcast.broadcast.topology import RING_COUNT, SEED_HOST_COUNT, Topology

ORIGINS = ("origin-a:1", "origin-b:1", "origin-c:1")


@pytest.mark.parametrize("host_count", [*range(1, 20), 63, 64, 1000])
def test_graph_is_bounded_and_reaches_every_host_within_its_zone(host_count):
    topology = Topology(ORIGINS)
    zones = {f"host-{index}:1": str(index % 2) for index in range(host_count)}
    for address, zone in zones.items():
        topology.add_host(address, zone)
    sources = {address: set(topology.get_sources(address)) for address in zones}
    receiver_counts = Counter(source for items in sources.values() for source in items)
    assert all(receiver_counts[address] <= RING_COUNT for address in zones)
    assert all(receiver_counts[origin] <= 2 * SEED_HOST_COUNT for origin in ORIGINS)
    for address, zone in zones.items():
        assert {zones[peer] for peer in sources[address] - set(ORIGINS)} <= {zone}
    reached = set(ORIGINS)
    for _ in range(4):
        reached |= {address for address in zones if sources[address] & reached}
    assert reached >= set(zones)


def test_churn_reports_every_changed_host_and_is_independent_of_order():
    generator, topology = random.Random(1), Topology(ORIGINS)
    zones, sources = {}, {}
    for _ in range(2000):
        address = f"host-{generator.randrange(40)}:1"
        if generator.random() < 0.6:
            zones[address] = generator.choice("ab")
            changed_hosts = topology.add_host(address, zones[address])
        else:
            zones.pop(address, None)
            sources.pop(address, None)
            changed_hosts = topology.remove_host(address)
        sources |= {host: topology.get_sources(host) for host in changed_hosts}
        assert sources == {host: topology.get_sources(host) for host in zones}
    rebuilt = Topology(ORIGINS)
    for address in sorted(zones):
        rebuilt.add_host(address, zones[address])
    assert sources == {host: rebuilt.get_sources(host) for host in zones}
