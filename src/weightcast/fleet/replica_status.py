"""Each replica's part of `weightcast status`."""

from collections import Counter, defaultdict
from collections.abc import Iterable

import msgspec

from weightcast.fleet.messages import HostReport
from weightcast.fleet.replicas import find_leader, find_leader_address, select_hosts


class ReplicaStatus(msgspec.Struct):
    name: str
    partition_count: int  # The leader's, or else the most frequent.
    leader_address: str
    is_admitting: bool
    missing_partitions: list[int]  # No host has them.
    duplicate_partitions: list[int]  # Several hosts or workers have them; only one is used.
    workerless_partitions: list[int]
    mismatched_hosts: list[str]  # Their partition count differs.

    def describe_errors(self) -> str:
        errors = {
            "no host has partitions": self.missing_partitions,
            "several hosts or workers have partitions": self.duplicate_partitions,
            "no worker runs on partitions": self.workerless_partitions,
            f"partition_count is not {self.partition_count} on": self.mismatched_hosts,
        }
        return "; ".join(f"{text} {items}" for text, items in errors.items() if items)


def summarize_replicas(reports: Iterable[HostReport]) -> list[ReplicaStatus]:
    replicas = defaultdict(list)
    for report in reports:
        if not report.state.partition.is_whole:
            replicas[report.state.replica].append(report)
    return [_summarize_replica(name, replicas[name]) for name in sorted(replicas)]


def _summarize_replica(name: str, reports: list[HostReport]) -> ReplicaStatus:
    hosts = select_hosts(reports)
    leader = find_leader(hosts)
    counts = Counter(report.state.partition.count for report in ([leader] if leader else reports))
    count = counts.most_common(1)[0][0]
    states = {p.index: report.state for p, report in hosts.items() if p.count == count}
    server_counts: Counter[int] = Counter()  # By partition index.
    for state in (report.state for report in reports if report.state.partition.count == count):
        server_counts[state.partition.index] += max(len(state.workers), 1)
    return ReplicaStatus(
        name=name,
        partition_count=count,
        leader_address=find_leader_address(hosts),
        is_admitting=leader is not None and not leader.state.get_service_refusal_code(),
        missing_partitions=[index for index in range(count) if index not in states],
        duplicate_partitions=[index for index in range(count) if server_counts[index] > 1],
        workerless_partitions=sorted(
            index
            for index, state in states.items()
            if not (state.workers or state.client_addresses)
        ),
        mismatched_hosts=[item.address for item in reports if item.state.partition.count != count],
    )
