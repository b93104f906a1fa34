"""What a scenario drives: a running cluster, its clients, and the faults."""

import asyncio
import copy
import logging
import math
import os
import random
import shutil
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar
from unittest.mock import patch

import aiohttp

from tests.faults.clients import RecordingClient
from tests.faults.history import Completion, Entry, Fetch, LogRead, Publish, Restore, get_time
from tests.faults.publishers import TrainingRun
from tests.faults.reference import hash_directory_weights
from tests.faults.restores import record_restore
from tests.faults.revocations import record_revocation
from tests.faults.rollbacks import record_rollback
from tests.faults.workload import LoadProfile, Workload
from tests.simulation.cluster import ROOT_DIRECTORY, Cluster, ClusterShape, Server
from tests.simulation.injector import Injector, get_snapshot_directory, number_birth_times
from tests.simulation.invariants import Invariants
from tests.simulation.kernel import kernel
from tests.simulation.object_store import ARCHIVE_URL
from tests.simulation.processor import ProcessorModel
from tests.simulation.storage_invariants import StorageInvariants
from tests.simulation.threads import ThreadPool, create_event_loop
from weightcast.archive.fetch import fetch_version
from weightcast.cli import init
from weightcast.errors import WeightcastError
from weightcast.log.bootstrap import initialize_cluster
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings
from weightcast.log.initialization import run_initialization
from weightcast.origin.restore import restore_backup
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

logger = logging.getLogger(__name__)

INIT_TIMEOUT_SECONDS = 90.0  # Above the longest delay of a write to the store.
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
        self.invariants = (StorageInvariants if shape.has_archive_url else Invariants)(self.cluster)
        self.injector = Injector(self.cluster, self.invariants, self.generator)
        number_birth_times()
        ProcessorModel(self.invariants.counts)
        self._threads = ThreadPool(64)
        self._background_results: list[Future] = []
        self._is_stopping = threading.Event()
        self._workload: Workload | None = None
        self.others: dict[str, World] = {}  # By model.
        for model in list(self.history.models)[1:]:
            self.others[model] = self._select_model(model)

    def _select_model(self, model: str) -> "World":
        """Return a view whose clients, learners and invariants are those of `model`."""
        view = copy.copy(self)
        view.cluster = self.cluster.select_model(model)
        view.history, view.others = view.cluster.history, {}
        view.invariants = type(self.invariants)(view.cluster)
        view.invariants.counts = self.invariants.counts
        view.invariants.unreliable_origins = self.invariants.unreliable_origins
        if view.history.base:
            self.invariants.adapters.append(view.invariants)
        view.injector = self.injector.select_model(view.cluster)
        return view

    @property
    def models(self) -> list["World"]:
        return [self, *self.others.values()]

    def start(self) -> None:
        """Start every server, and return once each worker serves version 1."""
        cluster = self.cluster
        self._loop = create_event_loop()
        kernel.start_thread(kernel.process, self._loop.run_forever)
        for server in cluster.servers:
            server.start()
        self.run_coroutine(self._initialize()).result()
        if cluster.shape.has_archive_url:
            self.initialize_storage_cluster()
        self.training = TrainingRun(self.history.setup.seed, cluster.start_learner)
        self.advance_fleet()
        for other in self.others.values():
            other._start_model(self._loop, other.history.base and self.training)

    def _start_model(self, loop: asyncio.AbstractEventLoop, base: TrainingRun | None) -> None:
        self._loop = loop
        self._call_coroutine(self._connect_clients())
        self.training = TrainingRun(self.history.setup.seed, self.cluster.start_learner, base)
        self.advance_fleet()

    def finish(self) -> None:
        """After the last repair: the fleet advances, requests end, and the archive is readable."""
        self._is_stopping.set()
        for world in self.models:
            world.advance_fleet()
        for world in self.models:
            if world._workload is not None:
                world._workload.stop()
        results = self._background_results
        self.wait_until(
            lambda: all(result.done() for result in results),
            "P6",
            "every request has ended",
            DRAIN_TIMEOUT_SECONDS,
        )
        for result in results:
            result.result()
        for world in self.models:
            world._check_final_state()
        self.wait_until(
            lambda: not any(item.process.duplicated_descriptors for item in self.cluster.servers),
            "descriptor leak",
            "every duplicated descriptor is closed",
        )

    def _check_final_state(self) -> None:
        self._wait_until_healthy()
        if self.cluster.shape.has_archive_url:
            self.invariants.check_confirmed_state()
            self.invariants.counts["late_storage_write"] = self.cluster.store.late_write_count
        self.wait_until(lambda: self.read_log().entries, "liveness", "the log is read")
        version = self.training.head_version
        self.wait_until(
            lambda: self.fetch_version(version).weights_sha256, "P2", "a fetch succeeds"
        )

    def initialize_storage_cluster(self) -> None:
        """Run `weightcast init --archive-url` until it succeeds, as an operator would."""
        config, shape = self.cluster.config, self.cluster.shape
        os.environ["WEIGHTCAST_PUBLISH_TOKEN"] = config.publish_token
        init.print = init.print_result = lambda text, **options: logger.info("init: %s", text)

        def attempt_init() -> bool:
            try:
                init.run_init(
                    origins=",".join(config.origins),
                    lease_seconds=shape.lease_seconds,
                    max_pin_seconds=shape.max_pin_seconds,
                    archive_url=ARCHIVE_URL,
                    previous_cluster_stopped=True,
                    timeout_seconds=INIT_TIMEOUT_SECONDS,
                )
            except WeightcastError as error:  # A late heartbeat looks like a running cluster.
                logger.info("init failed: %s", error)
                return False
            return True

        self.wait_until(attempt_init, "liveness", "init succeeds", INIT_TIMEOUT_SECONDS)
        for world in self.models:
            self._call_coroutine(world._connect_log())

    def restore_origins(self, head_version: int) -> int:
        """Declare a restore from the first origin's saved disk. Return the new head's version."""
        origins, invariants = self.cluster.origins, self.invariants
        next_version = len(invariants.entries) + 1
        with self.injector.record_fault("restore", origins):
            with self.injector.kill(*origins):
                kernel.sleep(0.1)
                restore_time = get_time()
                for origin in origins:
                    shutil.rmtree(origin.data_directory)
                directories = get_snapshot_directory(origins[0]), origins[0].data_directory
                head_versions = {"default": head_version} if head_version else {}
                with patch.object(shutil, "_USE_CP_SENDFILE", False):  # It is simulated.
                    settings, entries = self._call_coroutine(
                        restore_backup(*directories, next_version, head_versions)
                    )
                invariants.expect_restore(entries["default"])
            self._call_coroutine(self._complete_restore(settings))
        restore = Restore(
            head_version=entries["default"].parent_version,
            next_version=next_version,
            time=restore_time,
            end=get_time(),
        )
        record_restore(self.history, restore, settings.cluster_id)
        self.training.head_version = next_version
        return next_version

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
        self.invariants.revoked_versions.add(version)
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
        for gateway in self.cluster.gateways if self.history.base else ():
            self.wait_until(
                lambda server=gateway: (self.start_request(server, 0.0).version or 0) >= version,
                "P4",
                f"{gateway.name} serves {version=}",
            )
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
            if self.history.has_named_models and server not in self.cluster.origins:
                url += f"/{self.history.setup.model}"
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

        for server in cluster.origins if self.history.base else cluster.servers:
            self.wait_until(partial(is_healthy, server), "liveness", f"{server.name} is healthy")
        self.invariants.unreliable_origins.clear()
        for entry in self.invariants.list_protected_entries():
            self.invariants.check_bytes(entry)
            self.invariants.check_digests(entry)

    def _call_coroutine(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _connect_log(self) -> OriginConnections:
        origins = OriginConnections(self.cluster.config, Role.PUBLISH)
        self._log = LogClient(origins)
        return origins

    async def _complete_restore(self, settings: ClusterSettings) -> None:
        await run_initialization(await self._connect_log(), settings, False, self.timeout_seconds)

    async def _connect_clients(self) -> OriginConnections:
        config, shape = self.cluster.config, self.cluster.shape
        self.client = RecordingClient(self.history, config.api_key, shape.step_interval_seconds)
        return await self._connect_log()

    async def _initialize(self) -> None:
        shape, origins = self.cluster.shape, await self._connect_clients()
        if shape.has_archive_url:
            return
        settings = ClusterSettings(
            cluster_id="simulated",
            lease_seconds=shape.lease_seconds,
            max_pin_seconds=shape.max_pin_seconds,
            origin_count=shape.origin_count,
        )
        operation = initialize_cluster(settings)
        await run_operation(origins, operation, "initialize", self.timeout_seconds)
