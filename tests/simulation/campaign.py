"""A random cluster under random overlapping faults on every role, all drawn from the seed."""

import random
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import replace
from functools import partial

from tests.faults.rollbacks import draw_recent_version
from tests.faults.workload import LoadProfile
from tests.simulation.cluster import ClusterShape, Server
from tests.simulation.injector import DiskState
from tests.simulation.kernel import Machine, Process, kernel
from tests.simulation.world import World
from weightcast.config import KIB

FaultFactory = Callable[[], AbstractContextManager[None]]

PUBLISH_TIMEOUT_SECONDS = 5.0
MAX_SYSTEM_CALL_COUNT = 400  # About what one process makes for one version.
START_SYSTEM_CALL_COUNT = 100


def draw_shape(seed: int) -> ClusterShape:
    generator = random.Random(f"shape-{seed}")
    # 6 MiB is 25 chunks in a dense update, and 2 in a sparse one.
    model_bytes = generator.choice([16, 600, 2200, 6144, 6144]) * KIB
    host_count = generator.choice([1, 2, 3, 4, 4, 6, 10])
    max_pin_seconds = generator.choice([12.0, 900.0])
    return ClusterShape(
        origin_count=generator.choice([3, 3, 3, 5]),
        host_count=host_count,
        workers_per_host=generator.choice([1, 1, 2]),
        gateway_count=2,
        max_resident_versions=generator.choice([2, 3, 3, 4, 6, 10]),
        lease_seconds=generator.choice([1.0, 2.0, 5.0]),
        max_pin_seconds=max_pin_seconds,
        model_bytes=model_bytes,
        load_seconds=generator.choice([0.0, 0.0, 0.2, 1.5]),
        archive_limit_bytes=14 * (model_bytes + 8 * KIB) if max_pin_seconds < 900 else None,
        host_core_count=generator.choice([1, 1, 2]),
        cpu_time_multiplier=generator.choice([4.0, 8.0]),
        saturated_host_count=generator.choice([0, (host_count + 1) // 2, host_count]),
    )


def draw_transfer_shape(seed: int) -> ClusterShape:
    """For `TransferCampaign`."""
    model_bytes = random.Random(f"size-{seed}").choice([600, 2200, 4400]) * KIB
    shape = replace(draw_shape(seed), workers_per_host=1, gateway_count=0, load_seconds=0.0)
    return replace(shape, model_bytes=model_bytes, archive_limit_bytes=None)


class Campaign:
    """Stays within the fault model: until every origin is healthy, one minority loses disks."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._cluster = world.cluster
        self._injector = world.injector
        self._generator = world.generator
        self._unreliable_origins: list[Server] = []
        self._is_dense = world.generator.choice([None, None, False])  # False makes long chains.
        self._others = [type(self)(other) for other in world.others.values()]

    def run(self, round_count: int) -> None:
        self._start_clients(1)
        for other in self._others:
            other._start_clients(len(self._others))
            other._world.repeat_function(other._read_archive, 3.0)
        self._run_rounds(round_count)

    def _start_clients(self, model_count: int) -> None:
        world, generator = self._world, self._generator
        world.start_load(
            LoadProfile(
                gateway_client_count=3,
                worker_client_count=1,
                session_client_count=2,
                long_client_count=3,
                min_token_count=3,
                max_token_count=generator.choice([12, 30]),
                step_interval_seconds=self._cluster.shape.step_interval_seconds,
                probe_interval_seconds=2.0,
            ).divide_clients(model_count)
        )
        world.repeat_function(self._attempt_publish, generator.choice([0.5, 1.0, 2.0]))

    def _run_rounds(self, round_count: int) -> None:
        world, generator = self._world, self._generator
        world.repeat_function(self._read_archive, 3.0)
        for index in range(round_count):
            if index == 0 or generator.random() < 0.2:
                for server in [*self._cluster.origins, *self._cluster.agents]:
                    self._injector.save_disk(server)
            if all(map(world.read_health, origins := self._cluster.origins)):
                self._unreliable_origins = generator.sample(origins, len(origins) // 2)
            self._run_round()

    def _attempt_publish(self) -> bool:
        attempt = self._world.training.attempt_publish(self._is_dense, PUBLISH_TIMEOUT_SECONDS)
        return attempt.error is None

    def _read_archive(self) -> None:
        if entries := self._world.read_log().entries:
            self._world.fetch_version(self._generator.choice(entries[-8:]).version)

    def _run_round(self) -> None:
        generator, cluster = self._generator, self._cluster
        if (draw := generator.random()) < 0.03:
            faults = [partial(self._injector.kill, *cluster.servers)]
        elif draw < 0.06:
            faults = [partial(self._injector.cut_power, *(o.machine for o in cluster.origins))]
        else:
            agents = generator.sample(cluster.agents, min(len(cluster.agents), 3))
            origins = generator.sample(cluster.origins, generator.choice([1, 1, 2, 3]))
            model = generator.choice([self, *self._others]) if self._others else self
            candidates = [
                *map(self._list_host_faults, agents),
                *map(self._list_origin_faults, origins),
                self._list_server_faults(generator.choice(cluster.gateways)),
                model._list_learner_faults(),
                [model._publish_from_second_learner, model._publish_burst],
            ]
            chosen = generator.sample(candidates, generator.randint(1, 5))
            faults = [generator.choice(factories) for factories in chosen]
        stacks = [ExitStack() for _ in faults]
        for stack, fault in zip(stacks, faults, strict=True):
            stack.enter_context(fault())
            kernel.sleep(generator.choice([0.0, 0.01, 0.3]))
        kernel.sleep(generator.choice([0.01, 0.3, 1.0, 2.5, 6.0, 6.0, 18.0 * (draw > 0.8)]))
        for stack in generator.sample(stacks, len(stacks)):
            stack.close()
            kernel.sleep(generator.choice([0.0, 0.01, 0.5]))
        kernel.sleep(generator.uniform(0.0, 3.0))

    def _pause_at_random_call(self, process: Process) -> None:
        """Most of the time is idle, so a fault at a random time would rarely split an operation."""
        call_count = self._generator.randint(1, MAX_SYSTEM_CALL_COUNT)
        self._injector.pause_at_system_call(process, call_count, timeout_seconds=2.0)

    @contextmanager
    def _start_at_random_call(self, server: Server, fault: FaultFactory) -> Iterator[None]:
        self._pause_at_random_call(server.process)
        with fault():
            yield

    @contextmanager
    def _kill_during_start(self, server: Server) -> Iterator[None]:
        for _ in range(2):
            with self._injector.kill(server):
                pass
            call_count = self._generator.randint(1, START_SYSTEM_CALL_COUNT)
            self._injector.pause_at_system_call(server.process, call_count, timeout_seconds=0.5)
        with self._injector.kill(server):
            yield

    def _fill_disk(self, server: Server) -> AbstractContextManager[None]:
        return self._injector.impair_machine("full_disk", server.machine, is_disk_full=True)

    def _exhaust_descriptors(self, server: Server) -> AbstractContextManager[None]:
        return self._injector.impair_machine(
            "no_descriptors", server.machine, is_out_of_descriptors=True
        )

    @contextmanager
    def _damage_memory(self, agent: Server) -> Iterator[None]:
        """No worker runs meanwhile, because P1 does not hold before the recheck."""
        injector, workers = self._injector, self._cluster.get_servers(agent.machine)[1:]
        with injector.kill(*workers), injector.record_fault("flipped_bit", [agent]):
            is_resident = injector.flip_resident_bit(agent)
            yield
            self._world.wait_until(lambda: not is_resident(), "P1", "a damaged version is revoked")

    def _corrupt_recent_pack(self, origin: Server) -> AbstractContextManager[None]:
        entry = self._generator.choice(self._world.invariants.entries[-3:])
        return self._injector.corrupt_pack(origin, entry.update_id)

    def _overload_processor(self, machine: Machine) -> AbstractContextManager[None]:
        seconds = self._generator.choice([0.005, 0.05, 0.3])
        return self._injector.impair_machine(
            "overloaded_processor",
            machine,
            preemption_probability=min(0.5, 0.01 / seconds),
            mean_preemption_seconds=seconds,
        )

    def _list_network_faults(self, machine: Machine) -> list[FaultFactory]:
        injector, generator = self._injector, self._generator
        machines = [server.machine for server in self._cluster.servers]
        degrade_links = partial(injector.degrade_links, machine=machine)
        return [
            partial(injector.partition, machine),
            partial(injector.partition, machine, "inbound"),
            partial(injector.partition, machine, "outbound"),
            partial(injector.partition, machine, "both", generator.sample(machines, 3)),
            partial(injector.reset_connections, machine),
            partial(degrade_links, "delay", latency_seconds=generator.choice([0.02, 0.3])),
            partial(degrade_links, "slow_link", bytes_per_second=200e3),
            partial(degrade_links, "loss", loss_probability=0.2),
            partial(degrade_links, "corruption", corruption_probability=0.05),
        ]

    def _list_process_faults(self, server: Server) -> list[FaultFactory]:
        injector = self._injector
        return [
            partial(self._start_at_random_call, server, partial(injector.kill, server)),
            partial(self._start_at_random_call, server, partial(injector.pause, server)),
            partial(injector.terminate, server),
            partial(self._kill_during_start, server),
        ]

    def _list_server_faults(self, server: Server) -> list[FaultFactory]:
        return [
            *2 * self._list_process_faults(server),
            partial(self._injector.cut_power, server.machine),
            *2 * [partial(self._overload_processor, server.machine)],
            *self._list_network_faults(server.machine),
        ]

    def _list_disk_faults(self, server: Server, *disks: DiskState) -> list[FaultFactory]:
        injector = self._injector
        return [
            partial(self._start_at_random_call, server, partial(inject_fault, target, disk=disk))
            for inject_fault, target in (
                (injector.kill, server),
                (injector.cut_power, server.machine),
            )
            for disk in disks
        ]

    def _list_host_faults(self, agent: Server) -> list[FaultFactory]:
        servers = self._cluster.get_servers(agent.machine)
        return [
            *self._list_server_faults(agent),
            *self._list_disk_faults(agent, "old", "empty"),
            partial(self._fill_disk, agent),
            partial(self._exhaust_descriptors, agent),
            *2 * [partial(self._damage_memory, agent)],
            *2 * [partial(self._injector.forge_chunks, agent, item) for item in ("row", "payload")],
            *2 * self._list_process_faults(self._generator.choice(servers[1:])),
            partial(self._injector.pause, *servers),
            partial(self._injector.kill, *servers),
        ]

    def _list_origin_faults(self, origin: Server) -> list[FaultFactory]:
        slow_disk = partial(self._injector.impair_machine, "slow_disk", disk_latency_seconds=0.3)
        faults = [
            *self._list_server_faults(origin),
            partial(slow_disk, origin.machine),
            partial(self._fill_disk, origin),
            partial(self._exhaust_descriptors, origin),
        ]
        if origin in self._unreliable_origins:
            faults += 3 * self._list_disk_faults(origin, "old", "empty")
            # It drops the sessions of a copy, so only this disk has stale ones.
            faults += 2 * self._list_disk_faults(origin, "reverted")
            faults += 6 * [partial(self._corrupt_recent_pack, origin)]
        return faults

    def _list_learner_faults(self) -> list[FaultFactory]:
        return [
            *5 * [self._kill_learner, self._pause_learner],
            *self._list_network_faults(self._cluster.learner_machine),
        ]

    @contextmanager
    def _kill_learner(self) -> Iterator[None]:
        learner = self._world.training.learner
        self._pause_at_random_call(learner.process)
        with self._injector.record_fault("kill_learner"):
            learner.close()
            yield

    @contextmanager
    def _pause_learner(self) -> Iterator[None]:
        process = self._world.training.learner.process
        self._pause_at_random_call(process)
        with self._injector.record_fault("pause_learner"):
            yield
            kernel.resume(process)

    @contextmanager
    def _publish_from_second_learner(self) -> Iterator[None]:
        def publish_three_versions() -> None:
            learner = self._cluster.start_learner()
            for _ in range(3):
                update = self._world.training.draw_update()
                learner.publish_content(*update, timeout_seconds=PUBLISH_TIMEOUT_SECONDS)
                kernel.sleep(self._generator.random())
            learner.close()

        with self._injector.record_fault("second_learner"):
            self._world.run_function(publish_three_versions)
            yield

    @contextmanager
    def _publish_burst(self) -> Iterator[None]:
        with self._injector.record_fault("burst"):
            self._world.run_function(lambda: all(self._attempt_publish() for _ in range(6)))
            yield


class ControlCampaign(Campaign):
    """Rollbacks and revocations race with the publishes and the faults."""

    def _start_clients(self, model_count: int) -> None:
        self._world.repeat_function(self._control_version, self._generator.choice([0.5, 2.0]))
        super()._start_clients(model_count)

    def _control_version(self) -> None:
        world, generator = self._world, self._generator
        version = draw_recent_version(world.history, generator)
        if generator.random() < 0.7:
            world.attempt_rollback(version)
        else:
            world.attempt_revocation(version, PUBLISH_TIMEOUT_SECONDS)


class TransferCampaign(Campaign):
    """It has no requests. Its faults are short, and each starts during a transfer."""

    def run(self, round_count: int) -> None:
        self._run_rounds(round_count)

    def _run_round(self) -> None:
        generator, cluster = self._generator, self._cluster
        agents = generator.sample(cluster.agents, min(len(cluster.agents), 2))
        candidates = [
            *map(self._list_host_faults, agents),
            *map(self._list_origin_faults, generator.sample(cluster.origins, 2)),
            self._list_learner_faults(),
        ]
        chosen = generator.sample(candidates, generator.randint(1, 3))
        publishes = self._world.run_function(
            lambda: all(self._attempt_publish() for _ in range(generator.randint(1, 3)))
        )
        with ExitStack() as stack:
            for factories in chosen:
                kernel.sleep(generator.expovariate(30))
                stack.enter_context(generator.choice(factories)())
            kernel.sleep(generator.choice([0.02, 0.1, 0.5, 2.5]))
        publishes.result()
        if generator.random() < 0.5:  # A later version would end a stall before its timeout.
            self._world.wait_until_admitted(self._world.training.head_version)
