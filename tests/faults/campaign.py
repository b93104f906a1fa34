"""A seeded random schedule of overlapping faults on every role."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from functools import partial

from tests.faults.harness import Harness
from tests.faults.history import Completion, Fault
from tests.faults.revocations import record_revocation
from tests.faults.rollbacks import draw_recent_version, record_rollback
from tests.faults.storage_faults import impair_storage
from tests.faults.tags import record_tag_operations
from weightcast.devtools.cluster.network import NetworkHost
from weightcast.devtools.cluster.process import ServerProcess

FaultFactory = Callable[[], AbstractContextManager[None]]

PUBLISH_INTERVAL_SECONDS = 0.7
ROUNDS_PER_CONVERGENCE = 6
BURST_VERSION_COUNT = 8
HOST_FAILURE_SECONDS = 6.0  # Longer than a gateway takes to give up on a silent worker.
STEADY_SECONDS = 4.0
REVOCATION_TIMEOUT_SECONDS = 5.0
LONG_PAUSE_SECONDS = 27.0  # A publish has a timeout of 20 s, and a rank waits 5 s longer.


@contextmanager
def _repeat_in_background(action: Callable[[], None], generator: random.Random) -> Iterator[None]:
    """`action` then races with faults and publishes."""
    stop = threading.Event()

    def call_repeatedly() -> None:
        while not stop.wait(generator.uniform(0, 3.0)):
            action()

    with ThreadPoolExecutor(1) as executor:
        task = executor.submit(call_repeatedly)
        try:
            yield
        finally:
            stop.set()
    task.result()


class Campaign:
    """Stays within the fault model: one origin at a time has an old, empty or corrupt disk."""

    def __init__(
        self,
        harness: Harness,
        *,
        has_privileges: bool,
        restores_origins: bool = False,
        publishes_unloadable_versions: bool = False,
        controls_versions: bool = False,
        controls_tags: bool = False,
        publish_interval_seconds: float = PUBLISH_INTERVAL_SECONDS,
    ) -> None:
        self._restores_origins = restores_origins
        self._publishes_unloadable_versions = publishes_unloadable_versions
        self._controls_versions = controls_versions
        self._controls_tags = controls_tags
        self._publish_interval_seconds = publish_interval_seconds
        self._harness = harness
        self._cluster = harness.cluster
        self._injector = harness.injector
        self._has_privileges = has_privileges
        self._generator = random.Random(f"campaign-{harness.history.setup.seed}")
        self._overlay_generator = random.Random(f"overlay-{harness.history.setup.seed}")
        self._control_generator = random.Random(f"control-{harness.history.setup.seed}")
        self._tag_generator = random.Random(f"tags-{harness.history.setup.seed}")
        self._storage_generator = random.Random(f"storage-{harness.history.setup.seed}")
        self._unreliable_origin = self._cluster.origins[0]

    def run(self, fault_count: int, output_count: int = 0, min_seconds: float = 0.0) -> None:
        """Inject faults until both counts are reached, and `min_seconds` have passed."""
        harness, end = self._harness, time.monotonic() + min_seconds
        while time.monotonic() < end or not self._has_reached(fault_count, output_count):
            harness.wait_for_archives()
            harness.back_up_origins()
            for agent in self._cluster.agents:
                self._injector.save_disk(agent)
            self._unreliable_origin = self._generator.choice(self._cluster.origins)
            harness.recorder.start_publishing(self._publish_interval_seconds)
            with ExitStack() as stack:
                if self._controls_versions:
                    stack.enter_context(
                        _repeat_in_background(self._control_version, self._control_generator)
                    )
                if self._controls_tags:
                    stack.enter_context(
                        _repeat_in_background(self._control_tag, self._tag_generator)
                    )
                for _ in range(ROUNDS_PER_CONVERGENCE):
                    with self._draw_overlay(), self._draw_storage_fault():
                        self._run_round()
            if self._cluster.spec.zone_count > 1:
                self._run_zone_outage()
            if harness.history.setup.rank_count > 1:
                self._run_rank_faults()
            if self._restores_origins:
                self._run_restore()
            harness.recorder.stop_publishing()
            harness.recorder.wait_for_convergence()
            if self._publishes_unloadable_versions:
                self._run_unloadable_versions()
            print(f"injected {len(harness.history.get_records(Fault))} faults", flush=True)

    def run_host_failures(self, fault_count: int) -> None:
        """Fail one whole host at a time and nothing else, to measure what that costs requests."""
        injector = self._injector
        self._harness.recorder.start_publishing(HOST_FAILURE_SECONDS)
        for index in range(fault_count):
            time.sleep(HOST_FAILURE_SECONDS)
            agent = self._generator.choice(self._cluster.agents)
            processes = injector.get_host_processes(agent)
            faults = [partial(injector.kill, *processes), partial(injector.pause, *processes)]
            faults += self._list_network_faults(agent.host)[:1]
            with faults[index % len(faults)]():
                time.sleep(HOST_FAILURE_SECONDS)

    def run_updates(self, version_count: int) -> None:
        """Alternate steady state with dense and sparse updates, without faults, and enforce P7."""
        recorder = self._harness.recorder
        time.sleep(STEADY_SECONDS)
        for index in range(version_count):
            recorder.wait_until_served(recorder.publish_versions(1, is_dense=index % 2 == 0))
            time.sleep(STEADY_SECONDS)

    def _draw_overlay(self) -> AbstractContextManager[None]:
        """Return a fault that lasts for a whole round, and conflicts with none of the round's."""
        generator, zone_count = self._overlay_generator, self._cluster.spec.zone_count
        draw = generator.random()
        if draw < 0.15:
            stage = "before_proof" if draw < 0.075 else "after_digest"
            return self._injector.corrupt_deltas(self._harness.recorder.training.learner, stage)
        if draw < 0.3 and zone_count > 1 and self._has_privileges:
            return self._injector.partition_zone(generator.randrange(zone_count))
        return nullcontext()

    def _draw_storage_fault(self) -> AbstractContextManager[None]:
        proxy, generator = self._cluster.storage_proxy, self._storage_generator
        if proxy is None or generator.random() < 0.5:
            return nullcontext()
        return impair_storage(proxy, self._harness.history, generator)

    def _control_version(self) -> None:
        generator, histories = self._control_generator, list(self._harness.history.models.values())
        history = generator.choice(histories) if len(histories) > 1 else histories[0]
        config = self._cluster.config.select_model(history.setup.model)
        version = draw_recent_version(history, generator)
        if generator.random() < 0.6:
            request_id = f"rollback-{generator.getrandbits(64):x}"
            operation = record_rollback(history, config, version, request_id)
        else:
            operation = record_revocation(history, config, version, REVOCATION_TIMEOUT_SECONDS)
        self._harness.recorder.run_coroutine(operation)

    def _control_tag(self) -> None:
        first = self._harness.recorder
        recorder = self._tag_generator.choice([first, *first.others.values()])
        config = self._cluster.config.select_model(recorder.history.setup.model)
        record_tag_operations(recorder, config, self._tag_generator)

    def _run_zone_outage(self) -> None:
        generator, injector = self._overlay_generator, self._injector
        agents = self._cluster.get_zone_agents(generator.randrange(self._cluster.spec.zone_count))
        processes = [process for agent in agents for process in injector.get_host_processes(agent)]
        with injector.kill(*processes, disk=generator.choice(["intact", "empty", "old"])):
            time.sleep(generator.uniform(0.1, 3.0))

    def _run_rank_faults(self) -> None:
        """Fail one rank at a time in mid-publish. Some pauses outlast the other ranks' timeout."""
        injector, training = self._injector, self._harness.recorder.training
        for inject_fault in (injector.pause_learner, injector.kill_learner) * 2:
            self._harness.recorder.publish_versions()  # The job has then been restarted.
            with inject_fault(training.learner):
                time.sleep(self._overlay_generator.choice([0.1, 1.0, 3.0, LONG_PAUSE_SECONDS]))

    def _run_restore(self) -> None:
        """One host is paused, and one is down, until the restored log has a new version."""
        injector, recorder = self._injector, self._harness.recorder
        agents = self._overlay_generator.sample(self._cluster.agents, 2)
        paused, killed = map(injector.get_host_processes, agents)
        with injector.pause(*paused), injector.kill(*killed):
            self._harness.restore_origins()
            time.sleep(self._overlay_generator.uniform(0, 10))
            recorder.publish_versions()
        time.sleep(self._overlay_generator.uniform(0, 10))

    def _run_unloadable_versions(self) -> None:
        time.sleep(STEADY_SECONDS)  # Until then, the last faults would explain a refusal.
        self._harness.advance_fleet()
        for _ in range(self._overlay_generator.randint(1, 5)):
            self._harness.publish_unloadable_version()
            time.sleep(self._overlay_generator.uniform(0, STEADY_SECONDS))
        self._harness.advance_fleet()

    def _has_reached(self, fault_count: int, output_count: int) -> bool:
        history = self._harness.history
        finished_count = sum(c.outcome == "finished" for c in history.get_records(Completion))
        return len(history.get_records(Fault)) >= fault_count and finished_count >= output_count

    def _run_round(self) -> None:
        generator, cluster = self._generator, self._cluster
        if generator.random() < 0.04:
            faults = [partial(self._injector.kill, *cluster.processes)]
        else:
            agents = generator.sample(cluster.agents, 2)
            origins = generator.sample(cluster.origins, 2 if generator.random() < 0.15 else 1)
            candidates = [
                *(self._list_host_faults(agent) for agent in agents),
                *(self._list_origin_faults(origin) for origin in origins),
                self._list_server_faults(generator.choice(cluster.gateways)),
                self._list_learner_faults(),
            ]
            chosen = generator.sample(candidates, generator.randint(1, 4))
            faults = [generator.choice(factories) for factories in chosen]
        with ExitStack() as stack:
            for fault in faults:
                stack.enter_context(fault())
                time.sleep(generator.uniform(0, 0.4))
            time.sleep(generator.choice([0.1, 0.5, 1.0, 2.5, 5.0]))
        time.sleep(generator.uniform(0.2, 2.5))

    def _list_network_faults(self, host: NetworkHost) -> list[FaultFactory]:
        injector = self._injector
        if not self._has_privileges:
            return []
        return [
            partial(injector.partition, host),
            partial(injector.partition, host, "inbound"),
            partial(injector.partition, host, "outbound"),
            partial(injector.slow_link, host, 4),
            partial(injector.corrupt_packets, host),
        ]

    def _list_server_faults(self, process: ServerProcess) -> list[FaultFactory]:
        injector = self._injector
        faults = [partial(f, process) for f in (injector.kill, injector.pause, injector.terminate)]
        if self._has_privileges:
            faults.append(partial(injector.kill_silently, process.host))
        if self._has_privileges and process.data_directory is not None:
            faults.append(partial(injector.fill_disk, process))
        return faults + self._list_network_faults(process.host)

    def _list_host_faults(self, agent: ServerProcess) -> list[FaultFactory]:
        injector = self._injector
        processes = injector.get_host_processes(agent)
        worker = self._generator.choice(processes[1:])
        has_servers = self._harness.history.setup.engine in ("process", "reload")
        server_faults = [injector.kill_servers] * 6 + [injector.pause_servers] * 2
        return [
            *(partial(f, worker) for f in server_faults if has_servers),
            *self._list_server_faults(agent),
            *(partial(f, worker) for f in (injector.kill, injector.pause, injector.terminate)),
            partial(injector.pause, *processes),
            partial(injector.kill, *processes),
            partial(injector.kill, *processes, disk="empty"),
            partial(injector.kill, *processes, disk="old"),
            partial(injector.kill, *processes, disk="corrupt"),
            partial(injector.kill, agent, disk="empty"),
            partial(injector.kill, agent, disk="old"),
        ]

    def _list_origin_faults(self, origin: ServerProcess) -> list[FaultFactory]:
        faults = self._list_server_faults(origin)
        if origin is self._unreliable_origin:
            faults += 3 * [
                partial(self._injector.kill, origin, disk="empty"),
                partial(self._injector.kill, origin, disk="old"),
            ]
            if origin is self._cluster.origins[0]:  # Corruption can stay undetected for long.
                faults += 4 * [
                    partial(self._injector.corrupt_archive, origin),
                    partial(self._injector.kill, origin, disk="corrupt"),
                ]
        return faults

    def _list_learner_faults(self) -> list[FaultFactory]:
        injector, learner = self._injector, self._harness.recorder.training.learner
        return [
            partial(injector.kill_learner, learner),
            partial(injector.pause_learner, learner),
            self._publish_from_second_learner,
            self._publish_burst,
            *self._list_network_faults(injector.learner_host),
        ]

    @contextmanager
    def _publish_from_second_learner(self) -> Iterator[None]:
        recorder = self._harness.recorder
        with self._injector.record_fault("second"):
            learner = recorder.start_learner()
            learner.publish_content(*recorder.training.draw_update(), timeout_seconds=5)
            yield
            learner.publish_content(*recorder.training.draw_update(), timeout_seconds=5)
            learner.close()

    @contextmanager
    def _publish_burst(self) -> Iterator[None]:
        with self._injector.record_fault("burst"):
            for _ in range(BURST_VERSION_COUNT):
                if self._harness.recorder.training.attempt_publish(timeout_seconds=5).error:
                    break
            yield
