"""What a scenario drives: a running cluster, its clients, and the faults."""

import asyncio
import math
import random
import shutil
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import aiohttp

from tests.faults.clients import RecordingClient
from tests.faults.history import Completion, Entry, Fetch, LogRead, Publish, get_time
from tests.faults.publishers import TrainingRun
from tests.faults.reference import hash_directory_weights
from tests.faults.revocations import record_revocation
from tests.faults.rollbacks import record_rollback
from tests.faults.workload import LoadProfile, Workload
from tests.simulation.cluster import ROOT_DIRECTORY, Cluster, ClusterShape, Server
from tests.simulation.injector import Injector
from tests.simulation.invariants import Invariants
from tests.simulation.kernel import kernel
from tests.simulation.processor import ProcessorModel
from tests.simulation.threads import ThreadPool, create_event_loop
from weightcast.archive.fetch import fetch_version
from weightcast.errors import WeightcastError
from weightcast.log.bootstrap import initialize_cluster
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

DRAIN_TIMEOUT_SECONDS = 60.0  # Below the timeouts of clients and gateways, which would end a stall.
POLL_SECONDS = 0.05

ResultT = TypeVar("ResultT")


class World:
    """Its methods run on the threads of a client process, which no fault affects."""

    def __init__(self, shape: ClusterShape, seed: int, timeout_seconds: float) -> None:
        """Without a fault, an activation, a publish or a read must take under `timeout_seconds`."""
        self.timeout_seconds = timeout_seconds
        self.generator = random.Random(f"scenario-{seed}")
        self.cluster = Cluster(shape, seed)
        self.history = self.cluster.history
        self.invariants = Invariants(self.cluster)
        self.injector = Injector(self.cluster, self.invariants, self.generator)
        ProcessorModel(self.invariants.counts)
        self._threads = ThreadPool(64)
        self._background_results: list[Future] = []
        self._is_stopping = threading.Event()
        self._workload: Workload | None = None

    def start(self) -> None:
        """Start every server, and return once each worker serves version 1."""
        cluster = self.cluster
        self._loop = create_event_loop()
        kernel.start_thread(kernel.process, self._loop.run_forever)
        for server in cluster.servers:
            server.start()
        self.run_coroutine(self._initialize()).result()
        self.training = TrainingRun(self.history.setup.seed, cluster.start_learner)
        self.advance_fleet()

    def finish(self) -> None:
        """After the last repair: the fleet advances, requests end, and the archive is readable."""
        self._is_stopping.set()
        self.advance_fleet()
        if self._workload is not None:
            self._workload.stop()
        results = self._background_results
        self.wait_until(
            lambda: all(result.done() for result in results),
            "P6",
            "every request has ended",
            DRAIN_TIMEOUT_SECONDS,
        )
        for result in results:
            result.result()
        self._wait_until_healthy()
        self.wait_until(lambda: self.read_log().entries, "liveness", "the log is read")
        version = self.training.head_version
        self.wait_until(
            lambda: self.fetch_version(version).weights_sha256, "P2", "a fetch succeeds"
        )
        self.wait_until(
            lambda: not any(item.process.duplicated_descriptors for item in self.cluster.servers),
            "descriptor leak",
            "every duplicated descriptor is closed",
        )

    def wait_until(
        self,
        predicate: Callable[[], object],
        required_property: str,
        description: str,
        timeout_seconds: float | None = None,
    ) -> None:
        timeout_seconds = timeout_seconds or self.timeout_seconds
        deadline_seconds = kernel.now_seconds + timeout_seconds
        while not predicate():
            if kernel.now_seconds > deadline_seconds:
                kernel.fail(required_property, f"{timeout_seconds=} passed before {description}")
            kernel.sleep(POLL_SECONDS)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, ResultT]) -> Future[ResultT]:
        self._background_results.append(asyncio.run_coroutine_threadsafe(coroutine, self._loop))
        return self._background_results[-1]

    def run_function(self, function: Callable[..., ResultT], *arguments: Any) -> Future[ResultT]:
        self._background_results.append(self._threads.submit(function, *arguments))
        return self._background_results[-1]

    def repeat_function(self, function: Callable[[], object], mean_gap_seconds: float) -> None:
        def repeat_until_stopped() -> None:
            while not self._is_stopping.wait(mean_gap_seconds * self.generator.uniform(0.5, 1.5)):
                function()

        self.run_function(repeat_until_stopped)

    def start_load(self, profile: LoadProfile) -> None:
        self._workload = Workload(self.history, self.client, profile)
        self.run_coroutine(self._workload.run())

    def publish_versions(self, count: int = 1, is_dense: bool | None = True) -> Publish:
        attempts: list[Publish] = []

        def attempt_publish() -> int | None:
            attempts.append(self.training.attempt_publish(is_dense, timeout_seconds=10))
            return attempts[-1].version

        for _ in range(count):
            self.wait_until(attempt_publish, "liveness", "a publish succeeds")
        return attempts[-1]

    def attempt_rollback(self, version: int) -> Publish:
        request_id, hashes = f"rollback-{kernel.event_count}", self.cluster.weight_hashes
        hashes[request_id] = hashes[self.invariants.entries[version - 1].request_id]
        operation = record_rollback(self.history, self.cluster.config, version, request_id)
        return self._call_coroutine(operation)

    def roll_back_to(self, version: int) -> int:
        if (publish := self.attempt_rollback(version)).version is None:
            kernel.fail("liveness", f"a rollback has failed: {publish}")
        return publish.version

    def attempt_revocation(self, version: int, timeout_seconds: float) -> bool:
        operation = record_revocation(self.history, self.cluster.config, version, timeout_seconds)
        return self._call_coroutine(operation)

    def revoke_version(self, version: int, timeout_seconds: float) -> None:
        if not self.attempt_revocation(version, timeout_seconds):
            kernel.fail("liveness", f"{version=} was not revoked within {timeout_seconds=}")

    def advance_fleet(self, count: int = 1, workers: list[Server] | None = None) -> None:
        """Publish `count` versions, each once `workers` (default: all) admit the previous one."""
        for _ in range(count):
            self.wait_until_admitted(self.publish_versions().version, workers)

    def wait_until_admitted(self, version: int, workers: list[Server] | None = None) -> None:
        versions = self.invariants.admitted_versions
        self.wait_until(
            lambda: all(versions[item.name] >= version for item in workers or self.cluster.leaders),
            "P4",
            f"every worker admits {version=}",
        )

    def start_request(
        self, server: Server, duration_seconds: float, session_id: str | None = None, **fields: int
    ) -> Completion:
        """Return the record of a stream once it has its first token, or has ended."""
        completion = Completion(
            address=server.address,
            prompt="prompt",
            seed=self.generator.getrandbits(40),
            max_tokens=1 + int(duration_seconds / self.cluster.shape.step_interval_seconds),
            is_stream=True,
            start=get_time(),
            session_id=session_id,
            **fields,
        )
        result = self.run_coroutine(self.client.send_completion(completion))
        self.wait_until(lambda: completion.labels or result.done(), "P8", "a request is answered")
        return completion

    def wait_for_outcome(self, completions: list[Completion], expected: str = "finished") -> None:
        """`expected` is an outcome or an error code."""
        interval_seconds = self.cluster.shape.step_interval_seconds
        longest_seconds = max(item.max_tokens for item in completions) * interval_seconds
        self.wait_until(
            lambda: all(completion.end < math.inf for completion in completions),
            "P8",
            "the requests have ended",
            longest_seconds + self.timeout_seconds,
        )
        for completion in completions:
            if (completion.error_code or completion.outcome) != expected:
                kernel.fail("P8", f"{expected=}, but the result is {completion}")

    def read_log(self) -> LogRead:
        read = LogRead(start=get_time(), end=0.0, entries=None)
        with suppress(WeightcastError):
            entries = self._call_coroutine(self._log.read_entries())
            read.entries = [Entry(item.version, item.digest, item.request_id) for item in entries]
        read.end = get_time()
        self.history.add_record(read)
        return read

    def fetch_version(self, version: int) -> Fetch:
        fetch = Fetch(version=version, start=get_time(), end=0.0, weights_sha256=None)
        directory = ROOT_DIRECTORY / f"fetch-{kernel.event_count}"
        try:
            operation = fetch_version(self.cluster.config, version, directory)
            self._call_coroutine(operation)
            fetch.weights_sha256 = hash_directory_weights(directory)
        except WeightcastError as error:
            fetch.detail = str(error)
        shutil.rmtree(directory, ignore_errors=True)
        fetch.end = get_time()
        self.history.add_record(fetch)
        return fetch

    def read_health(self, server: Server) -> bytes | None:
        """Return the body of a healthy server's answer."""

        async def request_health() -> bytes | None:
            url, timeout = f"http://{server.address}/health", aiohttp.ClientTimeout(total=1.0)
            with suppress(aiohttp.ClientError, OSError):
                async with aiohttp.request("GET", url, timeout=timeout) as response:
                    return await response.read() if response.ok else None

        return self._call_coroutine(request_health())

    def _wait_until_healthy(self) -> None:
        """Every server has caught up, and every gateway would route to every worker."""
        cluster = self.cluster
        routing_field = b'"admitting_worker_count":%d}' % len(cluster.leaders)

        def is_healthy(server: Server) -> bool:
            body = self.read_health(server)
            return body is not None and (server not in cluster.gateways or routing_field in body)

        for server in cluster.servers:
            self.wait_until(partial(is_healthy, server), "liveness", f"{server.name} is healthy")
        self.invariants.unreliable_origins.clear()
        for entry in self.invariants.list_protected_entries():
            self.invariants.check_bytes(entry)
            self.invariants.check_digests(entry)

    def _call_coroutine(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _initialize(self) -> None:
        config, shape = self.cluster.config, self.cluster.shape
        self.client = RecordingClient(self.history, config.api_key, shape.step_interval_seconds)
        origins = OriginConnections(config, Role.PUBLISH)
        self._log = LogClient(origins)
        settings = ClusterSettings(
            cluster_id="simulated",
            lease_seconds=shape.lease_seconds,
            max_pin_seconds=shape.max_pin_seconds,
            origin_count=shape.origin_count,
        )
        operation = initialize_cluster(settings)
        await run_operation(origins, operation, "initialize", self.timeout_seconds)
