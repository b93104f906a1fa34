"""A cluster of unmodified weightcast processes on the simulated kernel, and its clients."""

import asyncio
import copy
import logging
import random
from collections.abc import Callable, Container, Coroutine
from dataclasses import dataclass, replace
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Any

from tests.faults.history import (
    DEFAULT_MODEL,
    LEARNER_DIED,
    LEARNER_HUNG,
    History,
    ModelSetup,
    Publish,
    Setup,
    get_time,
    group_replicas,
    list_adapters,
)
from tests.faults.models import create_model
from tests.faults.publishers import HANG_MARGIN_SECONDS, PUBLISH_TIMEOUT_SECONDS
from tests.faults.reference import Content, create_partition_options, select_partition
from tests.simulation.kernel import Machine, Process, Thread, kernel
from tests.simulation.network import network
from tests.simulation.object_store import ObjectStore
from tests.simulation.threads import run_coroutine
from weightcast.agent.process import serve_agent
from weightcast.cli.origin import THREAD_JOIN_TIMEOUT_SECONDS
from weightcast.config import KIB, ClusterConfig
from weightcast.engines.interface import Model
from weightcast.engines.standin import StandinEngine
from weightcast.errors import WeightcastError
from weightcast.format.partition import Partition
from weightcast.gateway.limits import RoutingLimits
from weightcast.gateway.process import serve_gateway
from weightcast.origin.process import serve_origin
from weightcast.publisher.publisher import Publisher
from weightcast.versions.pin import VersionPin
from weightcast.worker.executor import Executor
from weightcast.worker.process import serve_worker

logger = logging.getLogger(__name__)

# The real path differs between runs, and error messages would carry it into the trace.
ROOT_DIRECTORY = Path("/proc/self/cwd")
STEP_READ_BYTES = 2 * KIB  # Enough for a step to notice an update of 1% of the elements.
DRAIN_TIMEOUT_SECONDS = 1.0
MAX_CLOCK_RATE_ERROR = 0.009  # So two rates differ by less than the assumed 2%.


@dataclass(frozen=True)
class ClusterShape:
    origin_count: int = 3
    host_count: int = 3
    workers_per_host: int = 1
    partition_count: int = 1  # Consecutive hosts form a replica.
    gateway_count: int = 1
    max_resident_versions: int = 3
    lease_seconds: float = 2.0
    max_pin_seconds: float = 900.0
    model_bytes: int = 64 * KIB
    archive_limit_bytes: int | None = None
    has_archive_url: bool = False  # The archive is in `Cluster.store`, not on the origins' disks.
    step_interval_seconds: float = 0.25
    load_seconds: float = 0.0  # At most; above 0, new requests trail the host's current version.
    is_in_place: bool = False  # Engines hold one version, and each load takes `load_seconds`.
    host_core_count: int = 2
    # Of an agent's cost per byte. At 4, a chunk of 256 KiB costs what a stream's largest read does.
    cpu_time_multiplier: float = 4.0
    saturated_host_count: int = 0  # Inference leaves them no idle time.
    other_models: tuple[str, ...] = ()  # Every agent and worker also holds these.
    adapter_count: int = 0  # Of the default model.
    adapter_bytes: int = 16 * KIB


class SimulatedEngine(StandinEngine):
    def __init__(self, shape: ClusterShape, unloadable_versions: Container[int] = ()) -> None:
        super().__init__(shape.step_interval_seconds, STEP_READ_BYTES)
        self.has_slow_load = shape.load_seconds > 0
        self._load_seconds = shape.load_seconds
        self._unloadable_versions = unloadable_versions

    def open_model(self, pin: VersionPin) -> Model:
        if pin.version in self._unloadable_versions:
            raise WeightcastError(f"version={pin.version} is unloadable")
        return self._add_load_delay(super().open_model(pin))

    def open_partition(self, pin: VersionPin) -> Model:
        return self._add_load_delay(super().open_partition(pin))

    def _add_load_delay(self, model: Model) -> Model:
        model.load = partial(asyncio.sleep, random.uniform(0, self._load_seconds))
        return model


def create_engine(shape: ClusterShape, unloadable_versions: set[int]) -> StandinEngine:
    if not shape.is_in_place:
        return SimulatedEngine(shape, unloadable_versions)
    engine = StandinEngine(
        shape.step_interval_seconds, STEP_READ_BYTES, shape.load_seconds, max_loaded_versions=1
    )
    engine.handoff_window_seconds = DRAIN_TIMEOUT_SECONDS
    return engine


def add_machine(ip_address: str, *, has_clock_error: bool = True) -> Machine:
    machine = network.machines[ip_address] = Machine(ip_address)
    if has_clock_error:
        machine.clock_rate += kernel.generator.uniform(-1, 1) * MAX_CLOCK_RATE_ERROR
        machine.boot_offset_seconds = kernel.generator.uniform(100, 10_000)
    return machine


class Server:
    """One role at one address, across restarts."""

    def __init__(
        self,
        name: str,
        machine: Machine,
        port: int,
        serve: Callable[["Server", asyncio.Event], Coroutine[Any, Any, None]],
    ) -> None:
        self.name = name
        self.machine = machine
        self.address = f"{machine.ip_address}:{port}"
        self.fault_target = self.address  # The history knows only the first origins' addresses.
        self.generation = 0  # Of an origin: how many clusters have had the archive before its own.
        self.data_directory = ROOT_DIRECTORY / machine.ip_address
        self.process: Process
        self.unloadable_versions: set[int] = set()  # For a worker's engine of the default model.
        self._serve = serve
        self._request_stop: Callable[[], object] | None = None

    def start(self) -> None:
        self._request_stop = None
        self.process = Process(self.name, self.machine)
        kernel.start_thread(self.process, self._run)

    def terminate(self) -> None:
        """Send SIGTERM."""
        if self._request_stop is None:
            kernel.kill(self.process)
        else:
            kernel.start_thread(self.process, self._request_stop)

    def _run(self) -> None:
        async def serve_until_stopped() -> None:
            stop, loop = asyncio.Event(), asyncio.get_running_loop()
            self._request_stop = partial(loop.call_soon_threadsafe, stop.set)
            await self._serve(self, stop)
            assert stop.is_set(), f"{self.name} exited without a signal"

        run_coroutine(serve_until_stopped())
        kernel.kill(self.process)


class Cluster:
    def __init__(self, shape: ClusterShape, seed: int) -> None:
        self.shape = shape
        self.origins = [
            Server(f"origin-{index}", add_machine(f"10.0.1.{index}"), 7400, self._serve_origin)
            for index in range(shape.origin_count)
        ]
        self.agents = [
            Server(f"agent-{index}", add_machine(f"10.0.2.{index}"), 7500, self._serve_agent)
            for index in range(shape.host_count)
        ]
        for index, agent in enumerate(self.agents):
            agent.machine.core_count = shape.host_core_count
            agent.machine.cpu_time_multiplier = shape.cpu_time_multiplier
            if index < shape.saturated_host_count:
                agent.machine.saturation_start_seconds = 0.0
        self.workers = [
            Server(f"worker-{host}-{index}", agent.machine, 8001 + index, self._serve_worker)
            for host, agent in enumerate(self.agents)
            for index in range(shape.workers_per_host)
        ]
        self.leaders = self.workers[:: shape.partition_count]  # The workers that take requests.
        self.gateways = [
            Server(f"gateway-{index}", add_machine(f"10.0.3.{index}"), 8000, self._serve_gateway)
            for index in range(shape.gateway_count)
        ]
        self.servers = [*self.origins, *self.agents, *self.workers, *self.gateways]
        self.learner_machine = add_machine("10.0.4.0")
        if shape.has_archive_url:
            self.store = ObjectStore(add_machine("10.0.5.0", has_clock_error=False))
        self.generations: dict[Process, int] = {}  # Of every origin's process.
        self.learners: list[Learner] = []
        self._views = [self]
        self.weight_hashes: dict[str, list[str]] = {}  # By request ID, then by partition index.
        self.extra_files: Path | None = None
        self.config = ClusterConfig(
            origins=tuple(origin.address for origin in self.origins),
            fleet_token="simulated-fleet-token",
            publish_token="simulated-publish-token",
            api_key="simulated-api-key",
        )
        self.history = History(
            Setup(
                origins=list(self.config.origins),
                archive_limit_bytes=shape.archive_limit_bytes,
                gateways=[gateway.address for gateway in self.gateways],
                **group_replicas(
                    {
                        worker.address: self.get_servers(worker.machine)[0].address
                        for worker in self.workers
                    },
                    shape.partition_count,
                ),
                model_bytes=shape.model_bytes,
                step_read_bytes=STEP_READ_BYTES,
                max_resident_versions=shape.max_resident_versions,
                lease_seconds=shape.lease_seconds,
                max_pin_seconds=shape.max_pin_seconds,
                seed=seed,
                is_in_place=shape.is_in_place,
                other_models=[
                    *(
                        ModelSetup(model=n, model_bytes=shape.model_bytes)
                        for n in shape.other_models
                    ),
                    *list_adapters(shape.adapter_count, DEFAULT_MODEL, shape.adapter_bytes),
                ],
            )
        )

    def select_model(self, model: str) -> "Cluster":
        """Return a view with the same servers, and the model's own history and learners."""
        view = copy.copy(self)
        view.config, view.history = self.config.select_model(model), self.history.models[model]
        self._views.append(view)
        view.learner_machine = add_machine(f"10.0.4.{list(self.history.models).index(model)}")
        if view.history.base:
            view.leaders = []
            view.extra_files = ROOT_DIRECTORY / f"{model}-files"
            view.extra_files.mkdir()
            create_model(view.history.setup).write_extra_files(view.extra_files)
        return view

    def get_servers(self, machine: Machine) -> list[Server]:
        """On a host, the agent is first."""
        return [server for server in self.servers if server.machine is machine]

    def add_next_origins(self) -> list[Server]:
        """Replace `origins` by stopped ones at new addresses, which later processes then use."""
        previous_origins, self.origins = self.origins, []
        for index, previous in enumerate(previous_origins):
            generation = previous.generation + 1
            machine = add_machine(f"10.{generation}.1.{index}")
            origin = Server(f"origin-{generation}.{index}", machine, 7400, self._serve_origin)
            origin.fault_target, origin.generation = previous.fault_target, generation
            self.origins.append(origin)
        self.servers[: len(self.origins)] = self.origins
        for view in self._views:
            view.origins = self.origins
            view.config = replace(view.config, origins=tuple(item.address for item in self.origins))
        return self.origins

    def start_learner(self) -> "Learner":
        self.learners.append(Learner(f"learner-{len(self.learners)}", self))
        return self.learners[-1]

    async def _serve_origin(self, server: Server, stop: asyncio.Event) -> None:
        self.generations[server.process] = server.generation
        address, limit_bytes = server.address, self.shape.archive_limit_bytes
        await serve_origin(self.config, address, address, server.data_directory, limit_bytes, stop)
        kernel.call_later(THREAD_JOIN_TIMEOUT_SECONDS, partial(kernel.kill, server.process))

    async def _serve_agent(self, server: Server, stop: asyncio.Event) -> None:
        address, slot_count = server.address, self.shape.max_resident_versions
        count = self.shape.partition_count
        replica_index, index = divmod(self.agents.index(server), count)
        membership = Partition(index, count), f"replica-{replica_index}" if count > 1 else ""
        await serve_agent(
            *(self.config, address, address, server.data_directory, slot_count, "", stop),
            *membership,
            models=(DEFAULT_MODEL, *self.shape.other_models),
        )

    async def _serve_worker(self, server: Server, stop: asyncio.Event) -> None:
        engines = {DEFAULT_MODEL: create_engine(self.shape, server.unloadable_versions)}
        engines |= {model: create_engine(self.shape, set()) for model in self.shape.other_models}
        executors = [
            Executor(server.data_directory, engine, server.address, model=model)
            for model, engine in engines.items()
        ]
        await serve_worker(self.config, server.address, executors, DRAIN_TIMEOUT_SECONDS, stop)

    async def _serve_gateway(self, server: Server, stop: asyncio.Event) -> None:
        await serve_gateway(
            self.config, server.address, RoutingLimits(), DRAIN_TIMEOUT_SECONDS, stop
        )


class Learner:
    """A process with one `Publisher`. It has the interface of the fault harness's learner."""

    def __init__(self, name: str, cluster: Cluster) -> None:
        self.name = name
        self.process = Process(name, cluster.learner_machine)
        self._cluster = cluster
        # No lock is shared with the clients: the process can be killed while it holds one.
        self._requests: list[tuple[Publish, float]] = []
        self._waiters: list[Thread] = []
        self.process.resources[self] = lambda: kernel.wake_all(self._waiters)
        kernel.start_thread(self.process, self._run)

    def publish_content(
        self,
        request_id: str,
        content: Content,
        *,
        timeout_seconds: float = PUBLISH_TIMEOUT_SECONDS,
        earliest_start_time: float = 0.0,
    ) -> Publish:
        if (delay_seconds := earliest_start_time - get_time()) > 0:
            kernel.sleep(delay_seconds)
        publish = Publish(
            publisher=self.name,
            request_id=request_id,
            content=content,
            start=get_time(),
        )
        self._cluster.history.add_record(publish)
        if self.process.is_alive:
            self._requests.append((publish, timeout_seconds))
            kernel.wake_all(self._waiters)
            kernel.wait_until(
                lambda: publish.version or publish.error or not self.process.is_alive,
                self._waiters,
                timeout_seconds + HANG_MARGIN_SECONDS,
            )
        if publish.version is None and publish.error is None:
            publish.error = LEARNER_HUNG if self.process.is_alive else LEARNER_DIED
        publish.end = get_time()
        logger.info("publish ended: %s", publish)
        return publish

    def close(self) -> None:
        kernel.kill(self.process)

    def _run(self) -> None:
        config, setup = self._cluster.config, self._cluster.history.setup
        model, partition_count = create_model(setup), setup.partition_count
        publisher = Publisher(
            config.origins,
            model=setup.model,
            publish_token=config.publish_token,
            fleet_token=config.fleet_token,
            **create_partition_options(partition_count),
        )
        while True:
            kernel.wait_until(lambda: self._requests, self._waiters)
            publish, timeout_seconds = self._requests.pop(0)
            hashers = [sha256() for _ in range(partition_count)]
            model.select_content(publish.content)
            for name, tensor in () if setup.base_model else sorted(model.tensors.items()):
                hashers[select_partition(partition_count, name)].update(tensor)
            self._cluster.weight_hashes[publish.request_id] = [h.hexdigest() for h in hashers]
            try:
                published = publisher.publish(
                    model.tensors,
                    base=setup.base_model and (setup.base_model, publish.content.base_version),
                    extra_files=self._cluster.extra_files,
                    metadata={"request_id": publish.request_id},
                    allow_schema_change=True,
                    request_id=publish.request_id,
                    timeout_seconds=timeout_seconds,
                )
                publish.version, publish.digest = published.version, published.digest
            except WeightcastError as error:
                publish.error, publish.detail = type(error).__name__, str(error)
            kernel.wake_all(self._waiters)
