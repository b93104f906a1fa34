"""The random campaign and the forced schedules of a cluster whose archive has a URL."""

import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from typing import Any

from tests.faults.check_log import ObservedLog
from tests.faults.history import Revocation, Session, SessionDeletion, get_time
from tests.simulation.campaign import ControlCampaign, FaultFactory, draw_shape
from tests.simulation.cluster import ClusterShape, Server
from tests.simulation.kernel import Machine, kernel
from tests.simulation.object_store import Impairment
from tests.simulation.scenarios import ACTIVATION_TIMEOUT_SECONDS, Scenario, require_events
from tests.simulation.storage_injector import StorageInjector
from tests.simulation.world import World
from weightcast.archive.objects.bucket import DEFAULT_REQUEST_TIMEOUT_SECONDS
from weightcast.config import KIB
from weightcast.log.client import LogClient

PACK_BYTES = 72 * KIB  # Of a dense version of the default model.
REPLY_SECONDS = 0.1  # A session's reply takes less, and a new cluster's start more.
SCAN_WAIT_SECONDS = 11.0  # Until every origin has scanned the store.


def draw_storage_shape(seed: int) -> ClusterShape:
    """Small fleets and models, so that the origins and the store get most of the run's time."""
    shape, generator = draw_shape(seed), random.Random(f"storage-{seed}")
    model_bytes = generator.choice([16, 64, 600]) * KIB
    return replace(
        shape,
        has_archive_url=True,
        host_count=min(shape.host_count, 2),
        workers_per_host=1,
        saturated_host_count=0,
        model_bytes=model_bytes,
        max_pin_seconds=generator.choice([12.0, 12.0, 900.0]),
        archive_limit_bytes=generator.choice([None, 6 * model_bytes, 6 * model_bytes]),
    )


class StorageCampaign(ControlCampaign):
    """It adds faults of the store, restarts of every origin, and takeovers."""

    def __init__(self, world: World) -> None:
        super().__init__(world)
        self._storage = StorageInjector(world)
        # No other thread draws from it, so a change of timing does not change the storage's faults.
        self._storage_generator = random.Random(f"storage-faults-{world.history.setup.seed}")

    def run(self, round_count: int) -> None:
        self._world.repeat_function(self._roll_back_to_oldest_version, 4.0)
        super().run(round_count)
        request_revoked_versions(self._world)

    def _roll_back_to_oldest_version(self) -> None:
        """It races with the removal of that version."""
        stored_paths = " ".join(self._cluster.store.objects)
        for version in sorted(ObservedLog(self._world.history).entries):
            if self._world.invariants.entries[version - 1].update_id + ".upload/" in stored_paths:
                self._world.attempt_rollback(version)
                return

    def _run_round(self) -> None:
        generator, storage = self._storage_generator, self._storage
        if (draw := generator.random()) < 0.3:
            super()._run_round()
            return
        machines = generator.sample(storage.all_machines, generator.choice([1, 2, 4, 4]))
        with generator.choice(self._list_storage_faults(machines))():
            kernel.sleep(generator.choice([0.0, 0.3, 2.0]))
            if draw < 0.6:
                super()._run_round()
                return
            if draw < 0.75:
                with storage.restart_origins(is_clean=generator.random() < 0.5):
                    kernel.sleep(generator.choice([0.0, 1.0]))
            else:
                kernel.sleep(generator.choice([1.0, 1.0, 8.0, 25.0]))
        if draw > 0.9:
            self._move_cluster()
        elif draw > 0.8:
            stop_times = []
            storage.replace_origins(
                is_clean=generator.random() < 0.5, on_stopped=lambda: stop_times.append(get_time())
            )
            self._record_ended_sessions(*stop_times)
        kernel.sleep(generator.uniform(0.0, 6.0))

    def _move_cluster(self) -> None:
        stop_time, learner = get_time(), self._storage.move_cluster()
        self._record_ended_sessions(stop_time)
        self._unreliable_origins = []
        with self._injector.record_fault("learner_of_old_cluster"):
            learner.publish_content(*self._world.training.draw_update(), timeout_seconds=3.0)
            learner.close()

    def _record_ended_sessions(self, stop_time: float) -> None:
        """A new cluster has none of its predecessor's sessions, so they must never run again."""
        history = self._world.history
        for session in (s for item in history.models.values() for s in item.get_records(Session)):
            if session.end < stop_time + REPLY_SECONDS:
                deletion = SessionDeletion(
                    model=session.model,
                    session_id=session.session_id,
                    is_acknowledged=True,
                    start=stop_time,
                    end=get_time(),
                )
                history.add_record(deletion)

    def _list_storage_faults(self, machines: list[Machine]) -> list[FaultFactory]:
        storage, generator = self._storage, self._storage_generator
        impair = partial(storage.impair_requests, machines=machines)
        return [
            partial(storage.refuse_requests, *machines),
            partial(storage.drop_packets, *machines),
            partial(storage.hold_writes, *machines),
            partial(storage.fill_store, generator.choice([0, 2 * KIB, 100 * KIB])),
            partial(impair, "storage_errors", refusal_probability=0.3, lost_reply_probability=0.3),
            partial(impair, "slow_storage", latency_seconds=generator.choice([0.05, 0.5])),
            *2
            * [
                partial(
                    impair,
                    "storage_delayed_writes",
                    delayed_write_probability=generator.choice([0.1, 0.5]),
                    max_write_delay_seconds=generator.choice([1.0, 8.0, 30.0]),
                )
            ],
        ]

    @contextmanager
    def _corrupt_recent_pack(self, origin: Server) -> Iterator[None]:
        """An origin's disk has no packs, so it loses the store instead."""
        with self._storage.refuse_requests(origin.machine):
            yield


def request_revoked_versions(world: World) -> None:
    """The checker reports any token of these requests."""
    revocations = world.history.get_records(Revocation)
    for version in sorted({item.version for item in revocations if item.is_confirmed})[-3:]:
        world.start_request(world.cluster.gateways[0], 0.0, weight_version=version)


STORAGE_SCENARIOS = {
    name: Scenario(
        lambda world, count=round_count: StorageCampaign(world).run(count),
        draw_storage_shape,
        ACTIVATION_TIMEOUT_SECONDS,
    )
    for name, round_count in {"storage_campaign": 5, "short_storage_campaign": 2}.items()
}


def add_schedule(name: str, **shape_fields: Any) -> Callable[[Callable], Callable]:
    """The default cluster has three origins, one host and no gateway."""
    defaults = {"has_archive_url": True, "host_count": 1, "gateway_count": 0}
    shape = ClusterShape(**defaults | shape_fields)

    def add_function(run: Callable[[World, StorageInjector], None]) -> Callable:
        STORAGE_SCENARIOS[name] = Scenario(
            lambda world: run(world, StorageInjector(world)),
            lambda seed: shape,
            ACTIVATION_TIMEOUT_SECONDS,
        )
        return run

    return add_function


def start_held_publish(world: World, impairment: Impairment) -> None:
    """Return once the origins have chosen an entry, whose record `impairment` holds."""
    world.training.attempt_publish(True, 2.0)
    if not impairment.held_writes:
        kernel.fail("coverage", "no origin has written a record")


@add_schedule("storage_late_record")
def land_record_after_takeover(world: World, storage: StorageInjector) -> None:
    """The record of a killed cluster's entry arrives after its successor has published."""
    origins = [origin.machine for origin in world.cluster.origins]
    with storage.hold_writes(*origins, path_part="/log/") as impairment:
        start_held_publish(world, impairment)
        storage.replace_origins(is_clean=False, on_stopped=impairment.machines.clear)
        world.advance_fleet(2)
    kernel.sleep(0.5)


@add_schedule("storage_running_predecessor", gateway_count=1)
def publish_on_superseded_cluster(world: World, storage: StorageInjector) -> None:
    """The old cluster regains the store after the takeover, and keeps its learner."""
    world.advance_fleet()
    world.revoke_version(1, ACTIVATION_TIMEOUT_SECONDS)
    learner = storage.move_cluster()
    with world.injector.record_fault("learner_of_old_cluster"):
        learner.publish_content(*world.training.draw_update(), timeout_seconds=5.0)
    world.advance_fleet()
    request_revoked_versions(world)


@add_schedule("storage_fence_and_old_disks")
def roll_back_disks_after_fence(world: World, storage: StorageInjector) -> None:
    """A second learner has its epoch, and no entry, when every origin gets an older disk."""
    injector, origins = world.injector, world.cluster.origins
    for origin in origins:
        injector.save_disk(origin)
    second = world.cluster.start_learner()
    with injector.record_fault("pause_learner"):
        injector.set_breakpoint(second.process, LogClient, "append")
        world.run_function(second.publish_content, *world.training.draw_update())
        world.wait_until(lambda: second.process.is_paused, "liveness", "the learner appends")
        with injector.kill(*origins, disk="old"):
            second.close()
        world.publish_versions()


@add_schedule("storage_limit", max_pin_seconds=2.0, archive_limit_bytes=3 * PACK_BYTES)
def publish_on_full_store(world: World, storage: StorageInjector) -> None:
    """The origins remove old chains, also while the store refuses every write."""
    for is_dense in 3 * [True, False, False]:
        world.publish_versions(is_dense=is_dense)
    with storage.fill_store():
        world.training.attempt_publish(True, 2.0)
        kernel.sleep(SCAN_WAIT_SECONDS)
        require_events(world, "dropped_pack")


def roll_back_past_late_removal(world: World, storage: StorageInjector, is_killed: bool) -> None:
    """The deletion of a version's segments takes effect after a rollback has asked for it."""
    (origin,) = world.cluster.origins
    world.publish_versions(3)
    with storage.hold_writes(origin.machine, path_part="/segments/") as impairment:
        world.publish_versions()
        world.wait_until(lambda: impairment.held_writes, "coverage", "an origin removes a version")
        impairment.machines.clear()
        world.attempt_rollback(1)  # It is refused, and its hold changes the origin's plan.
        if is_killed:
            with world.injector.kill(origin):
                pass
        kernel.sleep(DEFAULT_REQUEST_TIMEOUT_SECONDS + SCAN_WAIT_SECONDS)
        world.attempt_rollback(1)
    kernel.sleep(1.0)


add_removal_schedule = partial(
    add_schedule, origin_count=1, max_pin_seconds=2.0, archive_limit_bytes=3 * PACK_BYTES
)
for _name, _is_killed in {"storage_late_removal": False, "storage_orphaned_removal": True}.items():
    add_removal_schedule(_name)(partial(roll_back_past_late_removal, is_killed=_is_killed))


@add_removal_schedule("storage_late_marker_deletion")
def delete_marker_during_later_removal(world: World, storage: StorageInjector) -> None:
    """The withdrawal of a marker takes effect while a later removal's deletion is in transit."""
    machine = world.cluster.origins[0].machine
    world.publish_versions(3)
    with storage.hold_writes(machine, path_part="/segments/") as segments:
        with storage.hold_writes(machine, path_part="/removals/") as markers:
            markers.machines.clear()

            def hold_next_write(writer: object, path: str, previous: bytes | None) -> None:
                if markers.path_part in path and not markers.held_writes:
                    markers.machines.append(machine)

            world.cluster.store.observers.append(hold_next_write)
            world.attempt_rollback(4)  # Its hold makes the origin withdraw its first marker.
            world.wait_until(lambda: markers.held_writes, "coverage", "an origin ends a removal")
            markers.machines.clear()
            kernel.sleep(DEFAULT_REQUEST_TIMEOUT_SECONDS)
            world.wait_until(lambda: segments.held_writes, "coverage", "an origin removes a pack")
            segments.machines.clear()
        kernel.sleep(1.0)
        world.attempt_rollback(1)
    kernel.sleep(1.0)


@contextmanager
def hold_unmarked_removal(world: World, storage: StorageInjector) -> Iterator[None]:
    """Publish a version, and hold the deletion that follows on a store that refuses its marker."""
    store = world.cluster.store
    with storage.hold_writes(world.cluster.origins[0].machine, path_part="/segments/") as segments:
        world.publish_versions()
        with storage.fill_store(-store.used_bytes):
            world.wait_until(lambda: segments.held_writes, "coverage", "an origin removes a pack")
        segments.machines.clear()
        if any("/removals/" in path for path in store.objects):
            kernel.fail("coverage", "the store has accepted a marker")
        yield
    kernel.sleep(1.0)


@add_removal_schedule("storage_late_idle_object")
def write_idle_object_during_unmarked_removal(world: World, storage: StorageInjector) -> None:
    """Failed writes of `.idle` objects take effect after the origin has deleted its own."""
    store, (origin,) = world.cluster.store, world.cluster.origins

    def list_removers() -> list[str]:
        return [path for path in store.objects if "/removers/" in path]

    world.publish_versions(3)
    with storage.hold_writes(origin.machine, path_part=".idle") as impairment:
        impairment.resets_held_writes = True
        with world.injector.kill(origin):
            store.remove_objects(None, list_removers())
        world.wait_until(lambda: impairment.held_writes, "coverage", "an origin writes `.idle`")
        impairment.machines.clear()
        world.wait_until(lambda: len(list_removers()) == 2, "liveness", "an origin is idle")
        with hold_unmarked_removal(world, storage):
            while impairment.held_writes:
                impairment.held_writes.pop()()
            world.attempt_rollback(1)


@add_removal_schedule("storage_replayed_idle_object")
def replay_idle_object_during_unmarked_removal(world: World, storage: StorageInjector) -> None:
    """A proxy repeats an acknowledged write of `.idle` after the origin has deleted it."""
    store = world.cluster.store
    world.publish_versions(3)
    (idle_path,) = (path for path in store.objects if path.endswith(".idle"))
    with hold_unmarked_removal(world, storage):
        store.write_object(None, idle_path, b"", "create")
        world.attempt_rollback(1)


@add_removal_schedule("storage_unmarked_removal")
def kill_origin_during_unmarked_removal(world: World, storage: StorageInjector) -> None:
    """The store has refused the marker, and applies the deletion after the origin's restart."""
    world.publish_versions(3)
    with hold_unmarked_removal(world, storage):
        world.run_function(world.attempt_rollback, 1)  # Its hold changes the origin's plan.
        kernel.sleep(1.0)
        with world.injector.kill(*world.cluster.origins):
            pass
        kernel.sleep(DEFAULT_REQUEST_TIMEOUT_SECONDS + SCAN_WAIT_SECONDS)
        world.attempt_rollback(1)
