import math
import random
from collections import Counter

import pytest

from weightcast.broadcast.state.topology import (
    ORIGINS,
    REBUILD_SECONDS_PER_HOST,
    STRIPE_COUNT,
    Topology,
)
from weightcast.format.partition import Partition


def create_topology(zones):
    topology = Topology()
    for address, zone in zones.items():
        topology.add_host(address, zone)
    topology.rebuild_trees(0.0)
    return topology


def create_zone(host_count, name="a", first_index=0):
    return {f"{name}-{first_index + index}:1": name for index in range(host_count)}


def get_all_parents(topology, addresses):
    return {address: topology.get_parents(address) for address in addresses}


def compute_depth(parents):
    """Return the most links between the origins and a host. A cycle fails the assertion."""
    depth = 0
    for stripe in range(STRIPE_COUNT):
        reached, remaining, level = {ORIGINS}, set(parents), 0
        while remaining:
            reached = {address for address in remaining if parents[address][stripe] in reached}
            assert reached, f"{stripe=} does not reach {len(remaining)} of {len(parents)} hosts"
            remaining -= reached
            level += 1
        depth = max(depth, level)
    return depth


def count_children(parents):
    return Counter(parent for items in parents.values() for parent in items)


@pytest.mark.parametrize("host_counts", [range(1, 301), [10_000]], ids=["1-300", "10000"])
def test_trees_are_shallow_and_nobody_uploads_more_than_one_copy(host_counts):
    for host_count in host_counts:
        zones = create_zone(host_count)
        parents = get_all_parents(create_topology(zones), zones)
        # A root may have a single child, because it shares its upload with the previous stripe.
        assert compute_depth(parents) <= 2 + math.ceil(math.log(host_count, STRIPE_COUNT))
        child_counts = count_children(parents)
        assert child_counts[ORIGINS] == max(child_counts.values()) == STRIPE_COUNT, f"{host_count=}"


def test_parents_are_in_the_same_zone():
    zones = create_zone(20, "a") | create_zone(3, "b") | create_zone(1, "c")
    parents = get_all_parents(create_topology(zones), zones)
    for address, zone in zones.items():
        assert {zones[parent] for parent in parents[address] if parent != ORIGINS} <= {zone}
    assert count_children(parents)[ORIGINS] == 3 * STRIPE_COUNT


@pytest.mark.parametrize("host_count", [1, 2, 7, 8, 9, 100])
def test_hosts_that_join_before_a_rebuild_are_leaves(host_count):
    zones, new_zones = create_zone(host_count), create_zone(30, first_index=host_count)
    topology = create_topology(zones)
    previous = get_all_parents(topology, zones)
    for address, zone in new_zones.items():
        topology.add_host(address, zone)
    rebuild_seconds = REBUILD_SECONDS_PER_HOST * host_count
    assert topology.rebuild_trees(0.9 * rebuild_seconds) == []
    parents = get_all_parents(topology, zones | new_zones)
    assert parents == parents | previous
    assert compute_depth(parents) <= compute_depth(previous) + 1
    assert not count_children(parents).keys() & new_zones
    assert count_children(parents)[ORIGINS] == STRIPE_COUNT

    assert topology.rebuild_trees(rebuild_seconds)
    expected = get_all_parents(create_topology(zones | new_zones), parents)
    assert get_all_parents(topology, parents) == expected


def test_host_that_returns_before_a_rebuild_has_its_previous_parents():
    zones = create_zone(20)
    topology = create_topology(zones)
    expected = get_all_parents(topology, zones)
    for address, zone in zones.items():
        topology.remove_host(address)
        topology.add_host(address, zone)
    assert get_all_parents(topology, zones) == expected
    assert topology.rebuild_trees(60.0) == []


def test_churn_reports_every_changed_host_and_is_independent_of_order():
    generator, topology = random.Random(1), Topology()
    zones, parents = {}, {}
    for step in range(2000):
        address = f"host-{generator.randrange(40)}:1"
        if generator.random() < 0.6:
            zones[address] = generator.choice("ab")
            topology.add_host(address, zones[address])
            parents[address] = topology.get_parents(address)
        else:
            zones.pop(address, None)
            parents.pop(address, None)
            topology.remove_host(address)
        changed_hosts = topology.rebuild_trees(step * 5 * REBUILD_SECONDS_PER_HOST)
        parents |= get_all_parents(topology, changed_hosts)
        assert parents == get_all_parents(topology, zones)
        assert not any(host in items for host, items in parents.items())
    parents |= get_all_parents(topology, topology.rebuild_trees(math.inf))
    assert parents == get_all_parents(create_topology(dict(sorted(zones.items()))), zones)


def test_each_partition_has_its_own_trees_and_roots():
    partitions = {f"host{index}:1": Partition(index % 3, 3) for index in range(60)}
    topology = Topology()
    for address, partition in partitions.items():
        topology.add_host(address, "", partition)
    topology.rebuild_trees(0.0)
    del partitions[lost_root := next(iter(topology.list_roots()))]
    topology.remove_host(lost_root)
    topology.rebuild_trees(1.0)
    for address, partition in partitions.items():
        parents = set(topology.get_parents(address)) - {ORIGINS}
        assert {partitions[parent] for parent in parents} == {partition}
    roots = {key: item for key, item in partitions.items() if ORIGINS in topology.get_parents(key)}
    assert topology.list_roots() == roots and len(roots) == 3 * STRIPE_COUNT
