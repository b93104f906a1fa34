"""Simulates one update of a large zone behind a slow link, and counts the copies that cross it.

    python -m benchmarks.zone_copies --host-count 3000 churn

The hosts run the real schedule over the real topology, on the modelled links of the schedule's
tests. The origins have the version, and together send at 15% of the rate of one host's link.
A zone of 3,000 hosts takes several minutes.
"""

import argparse
import json
import random
from collections import OrderedDict

from tests.broadcast import test_schedule_fleet
from tests.broadcast.test_schedule_fleet import ALL, CHUNK_COUNT, Node
from weightcast.broadcast.messages import SourceRank
from weightcast.broadcast.state.masks import create_stripe
from weightcast.broadcast.state.schedule import TICK_SECONDS, Schedule
from weightcast.broadcast.state.topology import ORIGINS, STRIPE_COUNT, Topology

SCENARIOS = {
    "none": "No host fails.",
    "churn": "Two hosts a second are replaced.",
    "mass-loss": "5% of the hosts die at once, a root among them.",
    "root-loss": "A root dies, just after another host has joined.",
}
CHUNKS_PER_TICK = 16
BUFFERED_CHUNK_COUNT = 4
LINK_SECONDS = CHUNK_COUNT / (3 * 0.05 * CHUNKS_PER_TICK) * TICK_SECONDS
FAULT_SECONDS = 2.0
PUSHES_PER_TICK = round(4000 * TICK_SECONDS)
TIMEOUT_SECONDS = 60.0


class Zone:
    def __init__(self, host_count: int, seed: int) -> None:
        self._generator = random.Random(seed)
        self._origins = [Node(SourceRank.FALLBACK, self._generator) for _ in range(3)]
        for origin in self._origins:
            origin.received, origin.fault = ALL, "slow"
        self._topology = Topology()
        self._hosts: dict[str, Node] = {}
        self._push_addresses: OrderedDict[str, None] = OrderedDict()
        self._now_seconds = 0.0
        self._first_hosts = [self._add_host() for _ in range(host_count)]
        self._topology.rebuild_trees(-TIMEOUT_SECONDS)
        while self._push_addresses:
            self._push_parents()

    def run_update(self, scenario: str) -> dict[str, float]:
        """It ends when the surviving hosts of the start have the version."""
        tick_count = 0
        while self._now_seconds < TIMEOUT_SECONDS and any(
            not host.fault and host.received != ALL for host in self._first_hosts
        ):
            self._inject_faults(scenario, tick_count)
            changed_addresses = self._topology.rebuild_trees(self._now_seconds)
            self._push_addresses |= dict.fromkeys(changed_addresses)
            self._push_parents()
            hosts = list(self._hosts.values())
            for host in hosts:
                if host.received != ALL:
                    host.send_subscriptions(self._now_seconds, self._origins)
            tick_count += 1
            self._now_seconds = tick_count * TICK_SECONDS
            self._generator.shuffle(hosts)
            for node in (*self._origins, *hosts):
                node.upload_chunks(self._now_seconds, self._generator)
        copies = sum(origin.upload_count for origin in self._origins) / CHUNK_COUNT
        return {
            "copies": round(copies, 2),
            "time_ratio": round(self._now_seconds / LINK_SECONDS, 2),
        }

    def _inject_faults(self, scenario: str, tick_count: int) -> None:
        choose, fault_tick = self._generator.choice, round(FAULT_SECONDS / TICK_SECONDS)
        if scenario == "churn" and tick_count % round(0.5 / TICK_SECONDS) == 0:
            self._kill_host(choose(list(self._hosts)))
            self._add_host()
        if scenario == "root-loss" and tick_count == fault_tick // 2:
            self._add_host()
        if scenario.endswith("loss") and tick_count == fault_tick:
            self._kill_host(choose(list(self._topology.list_roots())))
            for _ in range(len(self._hosts) // 20 if scenario == "mass-loss" else 0):
                self._kill_host(choose(list(self._hosts)))

    def _add_host(self) -> Node:
        address = f"{self._generator.getrandbits(64)}:1"
        host = self._hosts[address] = Node(SourceRank.RELAY, self._generator)
        host.schedule = Schedule(ALL, self._now_seconds, self._generator)
        host.progress_seconds = self._now_seconds
        self._topology.add_host(address, "")
        self._push_addresses[address] = None
        return host

    def _kill_host(self, address: str) -> None:
        self._hosts.pop(address).fault = "dead"
        self._topology.remove_host(address)
        self._push_addresses.pop(address, None)

    def _push_parents(self) -> None:
        for _ in range(min(PUSHES_PER_TICK, len(self._push_addresses))):
            address = self._push_addresses.popitem(last=False)[0]
            host = self._hosts[address]
            host.assignments = {o: 0 for o in self._origins if host in o.fallback_hosts}
            for stripe, parent in enumerate(self._topology.get_parents(address)):
                mask = create_stripe(CHUNK_COUNT, stripe, STRIPE_COUNT)
                for index, origin in enumerate(self._origins if parent == ORIGINS else ()):
                    host.add_source(origin, mask & create_stripe(CHUNK_COUNT, index, 3))
                if parent in self._hosts:
                    host.add_source(self._hosts[parent], mask)
            for source in [source for source in host.sources if source not in host.assignments]:
                source.receivers.remove(host.sources.pop(source))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scenario", choices=SCENARIOS, help=str(SCENARIOS).replace("%", "%%"))
    parser.add_argument("--host-count", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    test_schedule_fleet.CHUNKS_PER_TICK = CHUNKS_PER_TICK
    test_schedule_fleet.BUFFERED_CHUNK_COUNT = BUFFERED_CHUNK_COUNT
    figures = Zone(options.host_count, options.seed).run_update(options.scenario)
    print(json.dumps(vars(options) | figures))


if __name__ == "__main__":
    main()
