"""Hosts with one worker each that follow the allocator's plans, on a simulated clock."""

import math
from collections import Counter

from weightcast.config import DEFAULT_MODEL
from weightcast.fleet.allocator import Allocator
from weightcast.fleet.demand import Activity, Demand
from weightcast.fleet.messages import HostPlan, HostReport
from weightcast.format.version_key import VersionKey
from weightcast.log.lease_table import exceeds_lag
from weightcast.versions.state import (
    HostState,
    ResidentVersion,
    VersionLoad,
    VersionPhase,
    WorkerState,
    WorkerTarget,
)

HEAD_VERSION = 9
TICK_SECONDS = 0.1


def create_demand(version, activity=Activity.WAITING, *, unreachable_hosts=(), **fields):
    addresses = frozenset(host.address for host in unreachable_hosts)
    return Demand(VersionKey(DEFAULT_MODEL, version), activity, **fields)._replace(
        unreachable_addresses=addresses
    )


class SlotHost:
    """Its engine has every resident version. `request_counts` is by version."""

    max_loaded_versions = 0

    def __init__(self, request_counts, slot_count=3, load_seconds=1.0, **worker_fields):
        self.address = ""
        self.request_counts = dict(request_counts)
        self.slot_count = slot_count
        self.load_seconds = load_seconds
        self.head_version = HEAD_VERSION
        self.serving_version = max(request_counts)
        self.worker_fields = {"capacity": 4096, "deadline_seconds": 30.0} | worker_fields
        self.report_fields = {}
        self.evaluation_versions = set()
        self.direct_versions = set()
        self.token_count = 1000  # Of each request.
        self.is_follower = True
        self.plan = HostPlan()
        self.loads = []  # The version of each that it has started.
        self.loading_version = 0
        self._load_end_seconds = 0.0
        self._handoff_times = {}  # By version: the end.

    @property
    def target(self):
        return self.plan.worker_targets.get(self.address, WorkerTarget())

    def get_phase(self, version):
        return VersionPhase.UNLOADING if version in self._handoff_times else VersionPhase.LOADED

    def list_resident_versions(self):
        return sorted({*self.request_counts, self.head_version})

    def list_loads(self):
        return [
            VersionLoad(
                version,
                count,
                count * self.token_count,
                count * (version in self.evaluation_versions),
                self.get_phase(version),
                has_direct_training=version in self.direct_versions,
            )
            for version, count in sorted(self.request_counts.items())
        ]

    def build_report(self, fleet_head_version=HEAD_VERSION):
        fields = {
            "active_count": sum(self.request_counts.values()),
            "serving_version": self.serving_version,
            "loads": tuple(self.list_loads()),
            "max_loaded_versions": self.max_loaded_versions,
            "copies_weights": self.max_loaded_versions == 1,
            "load_seconds": self.load_seconds,
        }
        is_behind = exceeds_lag(self.head_version, fleet_head_version)
        state = HostState(
            self.head_version,
            not is_behind,
            "version_lag_exceeded" if is_behind else "",
            self.slot_count,
            versions=tuple(map(ResidentVersion, self.list_resident_versions())),
            workers=(WorkerState(self.address, **fields | self.worker_fields),),
        )
        report_fields = {"has_fill_progress": bool(self.loading_version)} | self.report_fields
        return HostReport(self.address, "", state, self.plan, **report_fields)

    def list_allowed_versions(self):
        versions = [v for v in self.request_counts if v >= self.target.head_version]
        return [*self.target.old_versions, *versions, self.head_version]

    def can_load(self):
        return len(self.list_resident_versions()) < self.slot_count

    def follow_plan(self, now_seconds, waiting_counts):
        allowed_versions = self.list_allowed_versions()
        for version, count in list(self.request_counts.items()):
            if version in allowed_versions:
                self._handoff_times.pop(version, None)
                continue
            seconds = self.target.handoff_seconds if count else 0.0
            if now_seconds >= self._handoff_times.setdefault(version, now_seconds + seconds):
                waiting_counts[version] += self.request_counts.pop(version)
                del self._handoff_times[version]
        if self.loading_version and now_seconds >= self._load_end_seconds:
            self.request_counts[self.loading_version] = 0
            self.serving_version = max(self.serving_version, self.loading_version)
            self.loading_version = 0
        elif self.loading_version not in allowed_versions:
            missing_versions = [v for v in allowed_versions if v not in self.request_counts]
            self.loading_version = (
                missing_versions[0] if missing_versions and self.can_load() else 0
            )
            self.loads += filter(None, [self.loading_version])
            self._load_end_seconds = now_seconds + self.load_seconds


class EngineHost(SlotHost):
    """Its engine holds one version."""

    max_loaded_versions = 1

    def __init__(self, version, request_count=0, **fields):
        super().__init__({version: request_count}, **fields)

    def list_resident_versions(self):
        return [self.head_version]

    def list_loads(self):
        loading = VersionLoad(self.loading_version, phase=VersionPhase.LOADING)
        return [loading] if self.loading_version else super().list_loads()

    def list_allowed_versions(self):
        return (self.target.old_versions or super().list_allowed_versions())[:1]

    def can_load(self):
        return not self.request_counts


class Fleet:
    def __init__(self, *hosts):
        self.hosts = list(hosts)
        for index, host in enumerate(hosts):
            host.address = f"h{index:03}:1"
            if host.max_loaded_versions != 1:
                host.serving_version = HEAD_VERSION
                host.request_counts.setdefault(HEAD_VERSION, 0)
        self.allocator = Allocator()
        self.now_seconds = 0.0
        self.waiting_counts = Counter()  # By version: the requests that no worker has accepted.
        self.run_seconds = Counter()  # By version: the time for which its requests have run.
        self.max_loading_count = 0
        self.placements = {}
        self.listed_demands = set()  # As on an origin, each is listed until it is served.

    def publish_version(self):
        for host in self.hosts:
            host.head_version += 1

    def remove_host(self, host):
        self.hosts.remove(host)
        self.allocator.remove_host(host.address)
        self.waiting_counts.update(host.request_counts)

    def list_kept_versions(self):
        return [host.target.old_versions for host in self.hosts]

    def count_holders(self):
        return Counter(version for host in self.hosts for version in host.request_counts)

    def allocate(self, demands=(), **options):
        head_version = max(host.head_version for host in self.hosts)
        for host in self.hosts:
            report = host.build_report(head_version)
            self.allocator.update_host(report, is_follower=host.is_follower, adopts_plan=False)
        demands = [*demands, *self.listed_demands, *map(create_demand, +self.waiting_counts)]
        allocation = self.allocator.update_plans(demands, self.now_seconds, **options)
        for host in self.hosts:
            if host.address in allocation.changed_addresses:
                host.plan = self.allocator.get_plan(host.address)
        self.placements = allocation.placements
        self.listed_demands.difference_update(allocation.served_demands)
        return allocation

    def run(self, seconds, demands=(), **options):
        for _ in range(math.ceil(seconds / TICK_SECONDS)):
            self.allocate(demands, **options)
            self.now_seconds += TICK_SECONDS
            for host in self.hosts:
                host.follow_plan(self.now_seconds, self.waiting_counts)
                host.token_count += 1
            self._resume_requests()
            versions = {v for host in self.hosts for v, n in host.request_counts.items() if n}
            self.run_seconds.update(dict.fromkeys(versions, TICK_SECONDS))
            count = sum(bool(host.loading_version) for host in self.hosts)
            self.max_loading_count = max(self.max_loading_count, count)

    def _resume_requests(self):
        for version in +self.waiting_counts:
            hosts = [
                host
                for host in self.hosts
                if version in host.request_counts
                and version in host.list_allowed_versions()
                and version not in host.target.surplus_versions
            ]
            for _ in range(self.waiting_counts.pop(version) if hosts else 0):
                min(hosts, key=lambda host: host.request_counts[version]).request_counts[
                    version
                ] += 1
