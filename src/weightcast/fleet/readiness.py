"""Waits until a share of the fleet's workers admits a version."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from weightcast.config import ClusterConfig
from weightcast.errors import ConfigurationError, OperationTimeoutError, VersionLoadError
from weightcast.fleet.adapter_hosts import create_revoked_base_error, wait_for_adapter_hosts
from weightcast.fleet.messages import HostReport
from weightcast.fleet.replicas import find_standby_addresses
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS, compute_silence_timeout
from weightcast.fleet.view import FleetView
from weightcast.log.client import LogClient
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import cancel_tasks, create_logged_task
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

POLL_INTERVAL_SECONDS = 0.05
MIN_FAILURE_SECONDS = 5.0  # Workers retry a failed load, and the first retries often succeed.


@dataclass
class FleetReadiness:
    worker_count: int = 0
    ready_count: int = 0
    failed_count: int = 0  # Their engines have failed on it or a newer one, or it cannot fit.
    causes: Counter[str] = field(default_factory=Counter)  # Of the workers that are not ready.

    def describe(self) -> str:
        causes = [f"; {count} of them: {cause}" for cause, count in self.causes.most_common(3)]
        return f"{self.ready_count} of {self.worker_count} workers admit it" + "".join(causes)


def compute_readiness(reports: Collection[HostReport], version: int) -> FleetReadiness:
    """A replica counts as its leader. Draining workers and keepers take no new requests."""
    readiness, standby_addresses = FleetReadiness(), find_standby_addresses(reports)
    for report in reports:
        _count_own_engines(readiness, report, version)
    for host in (report.state for report in reports if report.state.partition.index == 0):
        for worker in host.workers:
            is_keeper = 0 < worker.kept_version < version
            if worker.is_draining or is_keeper or worker.address in standby_addresses:
                continue
            readiness.worker_count += 1
            refusal_code = host.get_worker_refusal_code(worker)
            if worker.serving_version >= version and not refusal_code:
                readiness.ready_count += 1
                continue
            readiness.failed_count += host.exceeds_memory_limit or (
                worker.error_version >= version and not worker.is_engine_unreachable
            )
            state = refusal_code or f"serving_version={worker.serving_version}"
            readiness.causes[worker.engine_error or host.update_error or state] += 1
    return readiness


def _count_own_engines(readiness: FleetReadiness, report: HostReport, version: int) -> None:
    """An engine that is ahead of its host has a version of an earlier cluster.

    A silent engine counts as not ready: a load that holds the GIL looks like a hang.
    """
    host = report.state
    for engine in host.own_engines:
        readiness.worker_count += 1
        has_version = version <= engine.loaded_version <= host.current_version
        if host.is_admitting and has_version and not engine.is_silent:
            readiness.ready_count += 1
            continue
        readiness.failed_count += host.exceeds_memory_limit or engine.error_version >= version
        state = f"engine {engine.name} on {report.address} has version={engine.loaded_version}"
        error = f"{state}; {engine.error}" if engine.is_silent else engine.error
        readiness.causes[error or host.update_error or host.refusal_code or state] += 1


class ReadinessTracker:
    """A host that leaves the roster may only have lost a link, and its workers still admit.

    So those that were not ready count until the host has had the time to return.
    """

    def __init__(self, version: int) -> None:
        self._version = version
        self._recent_reports: dict[str, tuple[HostReport, float]] = {}  # Each with its expiry.

    def update_readiness(
        self,
        hosts: Mapping[str, HostReport],
        now_seconds: float,
        departed_reports: Collection[HostReport] = (),
    ) -> FleetReadiness:
        """`departed_reports` are of hosts that may have left before the first call."""
        expiry_seconds = now_seconds + compute_silence_timeout(len(hosts))
        self._recent_reports |= {r.address: (r, expiry_seconds) for r in departed_reports}
        departures = {
            address: (report, expiry_seconds)
            for address, (report, expiry_seconds) in self._recent_reports.items()
            if address not in hosts and now_seconds < expiry_seconds
        }
        self._recent_reports = departures | {a: (r, expiry_seconds) for a, r in hosts.items()}
        readiness = compute_readiness(hosts.values(), self._version)
        departed = compute_readiness([report for report, _ in departures.values()], self._version)
        readiness.worker_count += departed.worker_count - departed.ready_count
        readiness.causes += departed.causes
        return readiness


async def wait_for_fleet(
    config: ClusterConfig, version: int, fraction: float, timeout_seconds: float
) -> None:
    if not 0 < fraction <= 1:
        raise ConfigurationError(f"{fraction=} is not above 0 and at most 1")
    if not timeout_seconds > 0:
        raise ConfigurationError(f"{timeout_seconds=} is not a positive number")
    deadline = time.monotonic() + timeout_seconds
    async with contextlib.AsyncExitStack() as stack:
        origins = await stack.enter_async_context(OriginConnections(config, Role.PUBLISH))
        entry = await LogClient(origins).read_entry(version, timeout_seconds=timeout_seconds)
        view, subject = FleetView(origins), f"{version=}"
        if (base := entry.base) is not None:
            base_origins = OriginConnections(config.select_model(base.model), Role.PUBLISH)
            view = FleetView(await stack.enter_async_context(base_origins))
            subject = f"version={base.version} of the base model {base.model!r}"
        stack.push_async_callback(cancel_tasks, [create_logged_task(view.run())])
        if base is not None:
            await _check_base_not_revoked(origins, base_origins, deadline)
        cause = await _wait_for_workers(
            view, base.version if base else version, subject, fraction, deadline
        )
        if base is not None and not cause:
            subject = f"{version=}"
            cause = await wait_for_adapter_hosts(origins, view, version, fraction, deadline)
        if cause:
            raise OperationTimeoutError(
                f"{subject} did not reach {fraction=} within {timeout_seconds=}: {cause}"
            )


async def _check_base_not_revoked(
    origins: OriginConnections, base_origins: OriginConnections, deadline: float
) -> None:
    """New requests get the adapter's head, and no newer base can stand in for the head's."""
    timeout_seconds = max(deadline - time.monotonic(), ORIGIN_REPLY_TIMEOUT_SECONDS)
    head = await LogClient(origins).read_head(timeout_seconds=timeout_seconds)
    versions = await LogClient(base_origins).read_revoked_versions(timeout_seconds=timeout_seconds)
    if head is not None and head.base is not None and head.base.version in versions:
        raise create_revoked_base_error(origins.config.model, head.version, head.base)


async def _wait_for_workers(
    view: FleetView, version: int, subject: str, fraction: float, deadline: float
) -> str:
    """Return an empty string, or why they are not ready at the deadline."""
    tracker, failure_deadline = ReadinessTracker(version), math.inf
    is_updated = asyncio.Event()
    view.on_update = is_updated.set
    while True:
        is_updated.clear()
        now = time.monotonic()
        readiness = tracker.update_readiness(view.hosts, now, view.take_departures())
        worker_count = max(1, readiness.worker_count)
        if view.is_settled and readiness.ready_count / worker_count >= fraction:
            return ""
        if (worker_count - readiness.failed_count) / worker_count >= fraction:
            failure_deadline = math.inf
        failure_deadline = min(failure_deadline, now + MIN_FAILURE_SECONDS)
        if now >= failure_deadline:
            raise VersionLoadError(f"cannot load {subject}: {readiness.describe()}")
        if now >= deadline:
            cause = "no origin answers" if view.is_stale else readiness.describe()
            return cause + ("" if view.is_settled else "; hosts may still be reconnecting")
        await wait_for_event(is_updated, POLL_INTERVAL_SECONDS)
