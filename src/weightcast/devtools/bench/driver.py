"""One benchmark run: a cold version, load, a baseline without publishes, updates, the audit."""

import asyncio
import contextlib
import itertools
import math
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from weightcast.audit.report import SKIPPED_EXIT_STATUS
from weightcast.devtools.bench.activation import LEARNER_TIMEOUT_SECONDS, ActivationTimer
from weightcast.devtools.bench.child_process import ChildProcess
from weightcast.devtools.bench.control import ControlSample, StopControl
from weightcast.devtools.bench.faults import RelayFaults
from weightcast.devtools.bench.http_client import check_health, create_session, format_url
from weightcast.devtools.bench.learner import MeasureMemcpy, PrepareUpdate
from weightcast.devtools.bench.load import REQUEST_TIMEOUT_SECONDS, Outcome, StartLoad, StopLoad
from weightcast.devtools.bench.results import (
    BenchResult,
    LoadSummary,
    ThroughputSummary,
    UpdateSummary,
    VersionResult,
    compute_window_conditions,
    compute_window_shares,
    summarize_load,
    summarize_updates,
)
from weightcast.devtools.bench.target import LOCAL_HOST, Target
from weightcast.devtools.bench.throughput import (
    SAMPLE_INTERVAL_SECONDS,
    WINDOW_SECONDS,
    FleetCounters,
    find_worst_window,
)
from weightcast.devtools.bench.workload import PlannedUpdate, UpdateKind, Workload
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.devtools.cluster.network import NetworkHost
from weightcast.errors import ConnectionFailedError, OperationTimeoutError, WeightcastError
from weightcast.system.reaper import Reaper

HTTP_TIMEOUT_SECONDS = 10.0
COLLECTION_INTERVAL_SECONDS = 240.0
AUDIT_TIMEOUT_SECONDS = 3600.0

Progress = str | VersionResult  # The name of the phase that begins, or a finished version.


class BenchDriver:
    def __init__(
        self,
        target: Target,
        workload: Workload,
        report_progress: Callable[[Progress], object],
        faults: RelayFaults | None = None,
        records_path: Path | None = None,
    ) -> None:
        self._target = target
        self._workload = workload
        self._report_progress = report_progress
        self._faults = faults
        self._records_path = records_path
        self._versions: list[VersionResult] = []

    async def run(self) -> BenchResult:
        async with contextlib.AsyncExitStack() as self._stack:
            self._reaper = self._stack.enter_context(contextlib.closing(Reaper()))
            self._directory = self._reaper.create_directory()
            self._session = await self._stack.enter_async_context(
                create_session(self._target.config, HTTP_TIMEOUT_SECONDS)
            )
            self._counters = FleetCounters(self._target.config, self._session, self._target.workers)
            self._learner = self._start_child("learner", self._target.learner_host)
            self._timer = ActivationTimer(
                self._target, self._workload, self._learner, self._session
            )
            return await self._run_phases()

    async def _run_phases(self) -> BenchResult:
        target, workload = self._target, self._workload
        generators = [
            self._start_child("load", LOCAL_HOST) for _ in range(workload.load.process_count)
        ]
        control = self._start_child("control", LOCAL_HOST) if target.control else None
        if control and target.control:
            await control.call(target.control, type(None), LEARNER_TIMEOUT_SECONDS)
        cold_version, memcpy_seconds = await self._publish_cold_version()
        initial_handoff_count = self._count_handoffs()
        cold_probe_count = self._timer.probe_count

        self._report_progress("Measuring throughput without publishes")
        await self._prepare_update(workload.updates[0].kind)
        for index, generator in enumerate(generators):
            path = self._directory / f"part{index}.jsonl"
            message = StartLoad(workload.load, index, list(target.gateways), str(path))
            await generator.call(message, type(None), LEARNER_TIMEOUT_SECONDS)
        await self._idle_until(time.monotonic() + workload.warmup_seconds)
        baseline_start_seconds = time.monotonic()
        await self._idle_until(baseline_start_seconds + workload.baseline_seconds)
        deadline_seconds = time.monotonic() + (workload.max_publishing_seconds or math.inf)
        try:
            for index, update in enumerate(workload.updates):
                if time.monotonic() > deadline_seconds:
                    break
                await self._publish_update(update, workload.updates[index + 1 : index + 2])
        except WeightcastError as error:
            if not self._versions:
                raise
            self._timer.failures.append(f"stopped after {len(self._versions)} updates: {error}")
        if control:
            await self._idle_until(time.monotonic() + workload.baseline_seconds)
        end_seconds = time.monotonic()
        samples: list[ControlSample] = []
        if control:
            samples = await control.call(StopControl(), list[ControlSample], HTTP_TIMEOUT_SECONDS)
        await self._counters.collect(target.workers)

        self._report_progress("Waiting for the trajectories in flight")
        timeout_seconds = REQUEST_TIMEOUT_SECONDS + HTTP_TIMEOUT_SECONDS
        replies = await asyncio.gather(
            *(child.call(StopLoad(), list[Outcome], timeout_seconds) for child in generators)
        )
        await self._counters.collect(target.workers)
        outcomes = [outcome for reply in replies for outcome in reply]
        load = self._summarize_load(outcomes, initial_handoff_count, cold_probe_count)
        throughput, summaries = self._summarize_throughput(
            baseline_start_seconds, end_seconds, samples
        )
        for version in (cold_version, *self._versions):
            version.reported_activation_seconds = self._get_reported_activation(version)

        self._report_progress(f"Auditing {load.completed_count:,} outputs")
        audit_report, is_verified = await self._audit_records()
        failures = list(self._timer.failures)
        if not load.completed_count:
            failures.append(f"no request completed: error_counts={load.error_counts}")
        elif not is_verified:
            failures.append("the audit failed")
        size_bits = workload.model.size_bytes * 8
        return BenchResult(
            workload=workload,
            worker_count=len(target.workers),
            excluded_worker_count=len(target.excluded_workers),
            link_bound_seconds=size_bits / (target.link_mbit * 1e6) if target.link_mbit else None,
            memcpy_seconds=memcpy_seconds,
            cold_version=cold_version,
            versions=self._versions,
            summaries=summaries,
            throughput=throughput,
            load=load,
            audit_report=audit_report,
            failures=failures,
        )

    def _start_child(self, name: str, host: NetworkHost) -> ChildProcess:
        child = ChildProcess(
            f"weightcast.devtools.bench.{name}",
            host,
            self._target.environment,
            self._reaper.process_group,
        )
        self._stack.callback(child.close)
        return child

    async def _prepare_update(self, kind: UpdateKind) -> None:
        message = PrepareUpdate(self._workload.model, kind)
        await self._learner.call(message, type(None), LEARNER_TIMEOUT_SECONDS)

    async def _publish_cold_version(self) -> tuple[VersionResult, float]:
        """Return the first version's result and the time of one memcpy of the model."""
        self._report_progress("Publishing the first version")
        await self._counters.collect(self._target.healthy_workers)
        if errors := self._counters.last_errors:
            worker, error = next(iter(errors.items()))
            raise ConnectionFailedError(
                f"{len(errors)} healthy workers do not answer, among them {worker}: {error}"
            )
        is_incompressible = self._workload.updates[0].kind is UpdateKind.INCOMPRESSIBLE
        kind = UpdateKind.INCOMPRESSIBLE if is_incompressible else UpdateKind.DENSE
        await self._prepare_update(kind)
        memcpy_seconds = await self._learner.call(MeasureMemcpy(), float, LEARNER_TIMEOUT_SECONDS)
        result = await self._timer.measure_version(kind)
        if self._timer.failures:
            raise OperationTimeoutError(self._timer.failures[0])
        self._report_progress(result)
        await self._wait_for_gateways()
        self._counters = FleetCounters(self._target.config, self._session, self._target.workers)
        await self._counters.collect(self._target.workers)
        return result, memcpy_seconds

    async def _wait_for_gateways(self) -> None:
        deadline = time.monotonic() + self._workload.activation_timeout_seconds
        for gateway in self._target.gateways:
            url = format_url(self._target.config, gateway, "/health")
            while (problem := await check_health(self._session, url)) is not None:
                if time.monotonic() > deadline:
                    raise OperationTimeoutError(f"gateway {gateway} is not ready: {problem}")
                await asyncio.sleep(0.1)

    async def _publish_update(
        self, update: PlannedUpdate, next_updates: Sequence[PlannedUpdate]
    ) -> None:
        suffix = " while relays fail" if update.has_fault else ""
        self._report_progress(f"Publishing an update ({update.kind}){suffix}")
        faults = self._faults if update.has_fault else None
        result = await self._timer.measure_version(update.kind, faults)
        self._versions.append(result)
        self._report_progress(result)
        activated_seconds = time.monotonic()
        for next_update in next_updates:
            await self._prepare_update(next_update.kind)
        start_seconds = self._timer.origin_seconds + result.start_seconds
        next_start_seconds = start_seconds + self._workload.publish_interval_seconds
        await self._idle_until(max(next_start_seconds, activated_seconds + WINDOW_SECONDS))

    async def _idle_until(self, end_seconds: float) -> None:
        """Sleep, and read the workers' samples before they expire. No activation is under way."""
        while True:
            if time.monotonic() > self._counters.collected_seconds + COLLECTION_INTERVAL_SECONDS:
                await self._counters.collect(self._target.healthy_workers)
            if (remaining_seconds := end_seconds - time.monotonic()) <= 0:
                return
            await asyncio.sleep(min(remaining_seconds, COLLECTION_INTERVAL_SECONDS))

    def _count_handoffs(self) -> int:
        return sum(h.latest.handoff_count for h in self._counters.histories.values() if h.latest)

    def _summarize_load(
        self, outcomes: Sequence[Outcome], initial_handoff_count: int, cold_probe_count: int
    ) -> LoadSummary:
        histories = self._counters.histories.values()
        probe_count = self._timer.probe_count - cold_probe_count
        origin_seconds = self._timer.origin_seconds
        return summarize_load(
            self._workload.load,
            outcomes,
            [origin_seconds + v.start_seconds + v.commit_seconds for v in self._versions],
            executed_step_count=sum(history.step_count for history in histories) - probe_count,
            handoff_count=max(0, self._count_handoffs() - initial_handoff_count),
            uncounted_worker_count=sum(not history.is_reachable for history in histories),
        )

    def _summarize_throughput(
        self, start_seconds: float, end_seconds: float, control_samples: list[ControlSample]
    ) -> tuple[ThroughputSummary, list[UpdateSummary]]:
        rates = self._counters.compute_rates(
            self._target.healthy_workers, start_seconds, end_seconds
        )
        offset_seconds = start_seconds - self._timer.origin_seconds
        baseline = rates[: round(self._workload.baseline_seconds / SAMPLE_INTERVAL_SECONDS)]
        baseline_rate = float(baseline.mean()) or math.nan
        control_shares = steal_shares = np.zeros(0)
        final_baseline_share, baseline_steal_share = None, 0.0
        if control_samples:
            final_baseline_share = float(rates[-len(baseline) :].mean()) / baseline_rate
            times = start_seconds + SAMPLE_INTERVAL_SECONDS * np.arange(len(rates) + 1)
            sample_times, *counters = np.array(msgspec.to_builtins(control_samples)).T
            step_counts, steal_times = (
                np.diff(np.interp(times, sample_times, c)) for c in counters
            )
            control_shares = step_counts / step_counts[: len(baseline)].mean()
            steal_shares = steal_times / SAMPLE_INTERVAL_SECONDS
            baseline_steal_share = float(steal_shares[: len(baseline)].mean())
        throughput = ThroughputSummary(
            baseline_steps_per_second=baseline_rate,
            baseline_worst_window_share=find_worst_window(baseline) / baseline_rate,
            start_seconds=offset_seconds,
            interval_seconds=SAMPLE_INTERVAL_SECONDS,
            steps_per_second=rates.round(1).tolist(),
            final_baseline_share=final_baseline_share,
            baseline_steal_share=baseline_steal_share,
            control_shares=control_shares.round(4).tolist(),
            steal_shares=steal_shares.round(4).tolist(),
        )
        start_times = [version.start_seconds for version in self._versions]
        if control_samples:
            conditions = compute_window_conditions(throughput, start_times)
            for version, item in zip(self._versions, conditions, strict=True):
                version.conditions = item
        window_shares = compute_window_shares(throughput, start_times)
        for version, share in zip(self._versions, window_shares, strict=True):
            version.worst_window_share = share
        return throughput, summarize_updates(self._versions, window_shares)

    def _get_reported_activation(self, result: VersionResult) -> float:
        histories = (self._counters.histories[worker] for worker in result.worker_seconds)
        first_step_times = [
            step.first_step_boot_seconds + history.clock_offset_seconds
            for history in histories
            for step in (history.latest.versions if history.latest else ())
            if step.version == result.version
        ]
        start_seconds = self._timer.origin_seconds + result.start_seconds
        return max(first_step_times, default=math.nan) - start_seconds

    async def _audit_records(self) -> tuple[str, bool]:
        """Return the output of `weightcast audit`, and whether it verified every output."""
        path = self._records_path or self._directory / "records.jsonl"
        with path.open("wb") as records_file:
            for part_path in self._directory.glob("part*.jsonl"):
                with part_path.open("rb") as part_file:
                    stride = self._workload.audit_stride
                    records_file.writelines(itertools.islice(part_file, 0, None, stride))
        process = subprocess.Popen(
            [*WEIGHTCAST_COMMAND, "audit", path, "--scratch-directory", self._directory],
            env=self._target.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            process_group=self._reaper.process_group,
        )
        try:
            output, _ = await asyncio.to_thread(process.communicate, timeout=AUDIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return f"the audit did not finish in {AUDIT_TIMEOUT_SECONDS} s", False
        return output.strip(), process.returncode in (0, SKIPPED_EXIT_STATUS)
