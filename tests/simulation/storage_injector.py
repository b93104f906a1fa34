"""Faults of the object store, and takeovers of its archive by a new cluster."""

import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager

from tests.simulation.cluster import Learner
from tests.simulation.kernel import Machine
from tests.simulation.object_store import Impairment
from tests.simulation.world import World

# The library repeats a refused request for this long, and an origin then waits a few seconds.
RETRY_SECONDS = 5.0


class StorageInjector:
    def __init__(self, world: World) -> None:
        self._world, self._cluster, self._injector = world, world.cluster, world.injector
        self._store = world.cluster.store

    @property
    def all_machines(self) -> list[Machine]:
        """Those that use the store."""
        learner_machines = [world.cluster.learner_machine for world in self._world.models]
        return [*(item.machine for item in self._cluster.origins), *learner_machines]

    @contextmanager
    def impair_requests(
        self, kind: str, machines: Sequence[Machine] = (), **fields: object
    ) -> Iterator[Impairment]:
        """`fields` are those of `Impairment`. The default of `machines` is `all_machines`."""
        impairment = Impairment(list(machines or self.all_machines), **fields)
        lasting_seconds = RETRY_SECONDS + impairment.max_write_delay_seconds
        with (
            self._record_fault(kind, impairment.machines, lasting_seconds),
            self._store.add_impairment(impairment),
        ):
            yield impairment

    def refuse_requests(self, *machines: Machine):
        return self.impair_requests("storage_outage", machines, refusal_probability=1.0)

    def hold_writes(self, *machines: Machine, path_part: str = ""):
        """The writes take effect when the fault ends, whatever has happened to their callers."""
        return self.impair_requests(
            "storage_held_writes",
            machines,
            path_part=path_part,
            delayed_write_probability=1.0,
            holds_writes=True,
        )

    @contextmanager
    def drop_packets(self, *machines: Machine) -> Iterator[None]:
        machines = machines or tuple(self.all_machines)
        with (
            self._record_fault("storage_partition", machines, RETRY_SECONDS),
            self._injector.block_links(self._store.machine, "both", machines),
        ):
            yield

    @contextmanager
    def fill_store(self, free_bytes: int = 0) -> Iterator[None]:
        with self._record_fault("full_disk_of_storage", self.all_machines, RETRY_SECONDS):
            self._store.capacity_bytes = self._store.used_bytes + free_bytes
            yield
            self._store.capacity_bytes = None

    @contextmanager
    def restart_origins(self, *, is_clean: bool) -> Iterator[None]:
        """Every origin stops, with SIGTERM if `is_clean`, and starts again with its disk."""
        with ExitStack() as stack:
            for origin in self._cluster.origins:
                stop = self._injector.terminate if is_clean else self._injector.kill
                stack.enter_context(stop(origin))
            yield

    def replace_origins(self, *, is_clean: bool, on_stopped: Callable = lambda: None) -> None:
        """A new cluster at the same addresses takes over. The hosts keep running."""
        origins = self._cluster.origins
        with self._injector.record_fault("takeover", origins):
            with self.restart_origins(is_clean=is_clean):
                on_stopped()
                for origin in origins:
                    shutil.rmtree(origin.data_directory, ignore_errors=True)
                    origin.generation += 1
            self.initialize_successor()
            for world in self._world.models:
                world.training.replace_learner()  # A publisher stays with its cluster.

    def move_cluster(self) -> Learner:
        """A new cluster at other addresses takes over, while the old one has lost the store.

        The hosts and the training move to it. The old origins run on. Return their learner.
        """
        cluster, training = self._cluster, self._world.training
        origins, learner = cluster.origins, training.learner
        with (
            self._injector.record_fault("takeover_of_running_cluster", origins),
            self.drop_packets(*(origin.machine for origin in origins)),
            self._injector.kill(*cluster.servers[len(origins) :]),
        ):
            for origin in cluster.add_next_origins():
                origin.start()
            self.initialize_successor()
            training.learner = cluster.start_learner()
            for other in self._world.others.values():
                other.training.replace_learner()
        return learner

    def initialize_successor(self) -> None:
        """Afterward only the present origins may archive an entry."""
        for world in self._world.models:
            world.invariants.check_confirmed_state()
        self._world.initialize_storage_cluster()
        for world in self._world.models:
            world.invariants.owner_generation = self._cluster.origins[0].generation
        for origin in self._cluster.origins:  # An older snapshot would be of another cluster.
            self._injector.save_disk(origin)

    @contextmanager
    def _record_fault(
        self, kind: str, machines: Sequence[Machine], lasting_seconds: float
    ) -> Iterator[None]:
        """A fault without servers is one of the learners."""
        origins = [origin for origin in self._cluster.origins if origin.machine in machines]
        with ExitStack() as stack:
            if origins:
                stack.enter_context(self._injector.record_fault(kind, origins, lasting_seconds))
            for world in self._world.models:
                if world.cluster.learner_machine in machines:
                    stack.enter_context(world.injector.record_fault(kind, (), lasting_seconds))
            yield
