"""Publishes one version and measures when each healthy worker has a verified step on it."""

import asyncio
import math
import time
from collections.abc import Mapping, Sequence

import aiohttp

from weightcast.devtools.bench.child_process import ChildProcess
from weightcast.devtools.bench.faults import RelayFaults
from weightcast.devtools.bench.learner import (
    ComputeFirstTokens,
    PublishTiming,
    PublishUpdate,
    ReadUploadedBytes,
)
from weightcast.devtools.bench.probes import PROBE_PROMPT, ActivationProbes, ProbeResult
from weightcast.devtools.bench.results import VersionResult, compute_distribution
from weightcast.devtools.bench.target import Target
from weightcast.devtools.bench.workload import UpdateKind, Workload
from weightcast.errors import ConfigurationError

PROBE_SETTLE_SECONDS = 0.25  # The workers parse the probes before the timing starts.
LEARNER_TIMEOUT_SECONDS = 900.0
MAX_LISTED_FAILURE_COUNT = 5


class ActivationTimer:
    def __init__(
        self,
        target: Target,
        workload: Workload,
        learner: ChildProcess,
        session: aiohttp.ClientSession,
    ) -> None:
        self.origin_seconds = time.monotonic()  # The zero of every `start_seconds`.
        self.failures: list[str] = []
        self.probe_count = 0
        self._target = target
        self._workload = workload
        self._learner = learner
        self._session = session
        self._references: dict[UpdateKind, VersionResult] = {}  # The latest without faults.
        self._head_version = target.head_version
        self._uploaded_bytes = 0

    async def measure_version(
        self, kind: UpdateKind, faults: RelayFaults | None = None
    ) -> VersionResult:
        """Publish the learner's prepared update. `faults` are injected halfway."""
        faulty_workers = await faults.select_faulty_agents(self._session) if faults else []
        workers = [
            worker for worker in self._target.healthy_workers if worker not in faulty_workers
        ]
        timeout_seconds = self._workload.activation_timeout_seconds
        message = PublishUpdate(self._workload.is_publish_blocking, timeout_seconds)
        cross_zone_bytes = self._read_cross_zone_bytes()
        async with ActivationProbes(self._target.config, workers, self._head_version + 1) as probes:
            await asyncio.sleep(PROBE_SETTLE_SECONDS)
            timing, injected_faults = await asyncio.gather(
                self._learner.call(message, PublishTiming, LEARNER_TIMEOUT_SECONDS),
                self._inject_faults(kind, faults),
            )
            replies = await probes.collect_results(timeout_seconds - timing.commit_seconds)
        if timing.version != self._head_version + 1:
            raise ConfigurationError(
                f"published version={timing.version}, expected {self._head_version + 1}: "
                "another publisher is using the cluster"
            )
        self._head_version = timing.version
        worker_seconds = await self._verify_replies(timing, workers, replies, probes.last_errors)
        uploaded_bytes = await self._learner.call(ReadUploadedBytes(), int, LEARNER_TIMEOUT_SECONDS)
        size_bytes = self._workload.model.size_bytes
        result = VersionResult(
            version=timing.version,
            kind=kind,
            start_seconds=timing.start_seconds - self.origin_seconds,
            blocked_seconds=timing.blocked_seconds,
            learner_cpu_seconds=timing.cpu_seconds,
            commit_seconds=timing.commit_seconds,
            activation_seconds=max(worker_seconds.values()),
            distribution=compute_distribution(list(worker_seconds.values())),
            worker_seconds=worker_seconds,
            upload_copies=(uploaded_bytes - self._uploaded_bytes) / size_bytes,
            faults=injected_faults,
        )
        self._uploaded_bytes = uploaded_bytes
        if self._target.zoned_network is not None:
            result.cross_zone_copies = (
                self._read_cross_zone_bytes() - cross_zone_bytes
            ) / size_bytes
        if faults:
            result.recovery_seconds = await self._measure_recovery(faults, faulty_workers, timing)
        else:
            self._references[kind] = result
        return result

    async def _inject_faults(self, kind: UpdateKind, faults: RelayFaults | None) -> list[str]:
        if faults is None:
            return []
        reference = self._references[kind]
        expected_bytes = reference.upload_copies * self._workload.model.size_bytes
        timeout_seconds = 1 + 3 * reference.commit_seconds
        return await faults.inject_faults(self._session, expected_bytes, timeout_seconds)

    async def _measure_recovery(
        self, faults: RelayFaults, faulty_workers: Sequence[str], timing: PublishTiming
    ) -> float:
        restoration = PublishTiming(timing.version, timing.digest, time.monotonic(), 0.0, 0.0)
        faults.restore_faulty_agents()
        async with ActivationProbes(self._target.config, faulty_workers, timing.version) as probes:
            replies = await probes.collect_results(self._workload.activation_timeout_seconds)
        seconds = await self._verify_replies(
            restoration, faulty_workers, replies, probes.last_errors
        )
        return max(seconds.values())

    async def _verify_replies(
        self,
        timing: PublishTiming,
        workers: Sequence[str],
        replies: Mapping[str, ProbeResult],
        last_errors: Mapping[str, str],
    ) -> dict[str, float]:
        """Check each token against the learner's own weights, and return the workers' delays."""
        self.probe_count += len(replies)
        requests = []
        for reply in replies.values():
            parameters = reply.response["engine_parameters"]
            if "step_read_bytes" not in parameters:
                raise ConfigurationError(f"the benchmark needs --engine standin, not {parameters}")
            requests.append((PROBE_PROMPT, reply.seed, parameters["step_read_bytes"]))
        token_ids = await self._learner.call(
            ComputeFirstTokens(requests), list[int], LEARNER_TIMEOUT_SECONDS
        )
        worker_seconds = dict.fromkeys(workers, math.inf)
        errors = {w: last_errors.get(w, "no reply") for w in workers if w not in replies}
        for (worker, reply), token_id in zip(replies.items(), token_ids, strict=True):
            body = reply.response
            actual = (
                body["weight_version"],
                body["weight_digest"],
                body["choices"][0]["token_ids"],
            )
            expected = (timing.version, timing.digest, [token_id])
            if actual == expected:
                worker_seconds[worker] = reply.arrival_seconds - timing.start_seconds
            else:
                errors[worker] = f"wrong output {actual}, expected {expected}"
        if errors:
            listed = [f"{w}: {error}" for w, error in errors.items()][:MAX_LISTED_FAILURE_COUNT]
            self.failures.append(
                f"version {timing.version}: no verified step from {len(errors)} healthy workers: "
                + "; ".join(listed)
            )
        return worker_seconds

    def _read_cross_zone_bytes(self) -> int:
        network = self._target.zoned_network
        return 0 if network is None else network.read_cross_zone_bytes()
