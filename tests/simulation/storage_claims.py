"""Schedules for the claims on an archive URL: copies, earlier hosts, fences and a full store."""

import shutil
from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from tests.simulation.cluster import Learner
from tests.simulation.injector import _copy_file
from tests.simulation.kernel import kernel
from tests.simulation.object_store import ARCHIVE_URL, access_directly
from tests.simulation.scenarios import Scenario
from tests.simulation.storage import (
    STORAGE_SCENARIOS,
    StorageCampaign,
    add_schedule,
    draw_storage_shape,
    start_held_publish,
)
from tests.simulation.storage_injector import StorageInjector
from tests.simulation.world import World
from weightcast.archive.objects.ballast import BALLAST_PREFIX
from weightcast.archive.objects.bucket import ROOT_PREFIX, Bucket
from weightcast.archive.objects.heartbeats import HEARTBEAT_INTERVAL_SECONDS
from weightcast.archive.objects.log import ArchivedLog, Generation
from weightcast.log.client import LogClient

START_TIMEOUT_SECONDS = 60.0  # Above two watches of the heartbeats and a request's timeout.
LONG_LEASE_SECONDS = 8.0  # It outlasts a takeover and four publishes.


def wait_for_origins(world: World) -> None:
    for origin in world.cluster.origins:
        is_healthy = partial(world.read_health, origin)
        world.wait_until(is_healthy, "liveness", f"{origin.name} is healthy", START_TIMEOUT_SECONDS)


def move_to_copy(world: World, storage: StorageInjector) -> Learner:
    """A copy of the origins' disks takes over, while the original has lost the store.

    The hosts and the training move to the copy. The original runs on. Return its learner.
    """
    cluster, injector = world.cluster, world.injector
    originals, learner = cluster.origins, world.training.learner
    wait_for_origins(world)
    with (
        injector.record_fault("takeover_by_copy", originals),
        storage.drop_packets(*(origin.machine for origin in originals)),
        injector.kill(*cluster.servers[len(originals) :]),
    ):
        for original, copy in zip(originals, cluster.add_next_origins(), strict=True):
            shutil.copytree(original.data_directory, copy.data_directory, copy_function=_copy_file)
            copy.start()
        wait_for_origins(world)
        storage.initialize_successor()
        world.training.learner = cluster.start_learner()
    return learner


def publish_on_original(world: World, learner: Learner) -> None:
    with world.injector.record_fault("learner_of_old_cluster"):
        learner.publish_content(*world.training.draw_update(), timeout_seconds=30.0)
        learner.close()


class CopyCampaign(StorageCampaign):
    """Every second round ends with a takeover by a copy."""

    def _run_round(self) -> None:
        super()._run_round()
        if self._generator.random() < 0.5:
            learner = move_to_copy(self._world, self._storage)
            self._unreliable_origins = []
            publish_on_original(self._world, learner)


STORAGE_SCENARIOS["copy_campaign"] = Scenario(
    lambda world: CopyCampaign(world).run(3), draw_storage_shape, START_TIMEOUT_SECONDS
)


@add_schedule("storage_running_original")
def publish_on_original_of_copy(world: World, storage: StorageInjector) -> None:
    """The original regains the store after its copy has started, and keeps its learner."""
    publish_on_original(world, move_to_copy(world, storage))
    world.advance_fleet()


@add_schedule("storage_original_keeps_hosts")
def request_on_host_of_original(world: World, storage: StorageInjector) -> None:
    """An open bug: the original has lost the store, and renews its hosts' leases beside a copy."""
    cluster, originals = world.cluster, world.cluster.origins
    wait_for_origins(world)
    with (
        world.injector.record_fault("takeover_by_copy", originals),
        storage.drop_packets(*(origin.machine for origin in originals)),
    ):
        for original, copy in zip(originals, cluster.add_next_origins(), strict=True):
            shutil.copytree(original.data_directory, copy.data_directory, copy_function=_copy_file)
            copy.start()
        wait_for_origins(world)
        storage.initialize_successor()
        world.training.learner = cluster.start_learner()
        world.publish_versions(4)
        world.start_request(cluster.workers[0], 0.0)


@add_schedule("storage_copy_at_same_addresses")
def land_record_after_copy_has_started(world: World, storage: StorageInjector) -> None:
    """The original's record arrives after a copy of its earlier disks has its addresses."""
    injector, origins = world.injector, world.cluster.origins
    for origin in origins:
        injector.save_disk(origin)
    with storage.hold_writes(*(item.machine for item in origins), path_part="/log/") as impairment:
        start_held_publish(world, impairment)
        with injector.record_fault("takeover_by_copy", origins):
            with injector.kill(*origins, disk="old"):
                impairment.machines.clear()
                for origin in origins:
                    origin.generation += 1
            wait_for_origins(world)
            storage.initialize_successor()
    kernel.sleep(0.5)
    world.training.replace_learner()


@add_schedule("storage_claim_omits_owner")
def supersede_origin_by_claim_of_peer(world: World, storage: StorageInjector) -> None:
    """A late claim lists the previous process of an active origin, which must then rejoin."""
    injector, origins = world.injector, world.cluster.origins
    log = ArchivedLog(Bucket(ARCHIVE_URL))
    with injector.kill(origins[0]):
        pass
    wait_for_origins(world)
    with injector.record_fault("late_claim", origins):
        with access_directly():
            first = log.read_record(1)
            generation = Generation(3, first.claim.members[0])
            log.append_record(replace(first, number=3, head_version=1, generation=generation))
        kernel.sleep(2 * HEARTBEAT_INTERVAL_SECONDS)
        wait_for_origins(world)


@add_schedule("storage_fence_in_outage")
def roll_back_disks_after_fence_in_outage(world: World, storage: StorageInjector) -> None:
    """A second learner asks for its epoch while the store refuses the origins' writes."""
    injector, origins = world.injector, world.cluster.origins
    for origin in origins:
        injector.save_disk(origin)
    second = world.cluster.start_learner()
    machines = [origin.machine for origin in origins]
    with injector.record_fault("second_learner"):
        with storage.impair_requests(
            "storage_outage", machines, is_write_only=True, refusal_probability=1.0
        ):
            injector.set_breakpoint(second.process, LogClient, "append")
            world.run_function(second.publish_content, *world.training.draw_update())
            kernel.sleep(20.0)  # A learner that has its epoch by then is paused before its entry.
            with injector.kill(*origins, disk="old"):
                second.close()
        wait_for_origins(world)
        world.publish_versions()


def publish_past_isolated_host(world: World, storage: StorageInjector, is_clean: bool) -> None:
    """A host with a lease of the previous cluster is cut off, and gets a request."""
    (worker,) = world.cluster.workers
    store = world.cluster.store

    def remove_heartbeats() -> None:  # Otherwise the lease ends while `init` watches them.
        if not is_clean:
            store.remove_objects(None, store.list_paths(f"{ROOT_PREFIX}heartbeats"))

    with world.injector.partition(worker.machine):
        storage.replace_origins(is_clean=is_clean, on_stopped=remove_heartbeats)
        world.publish_versions(4)
        world.start_request(worker, 0.0)


for name, is_clean in {"storage_host_of_killed": False, "storage_host_of_stopped": True}.items():
    add_schedule(name, lease_seconds=LONG_LEASE_SECONDS)(
        partial(publish_past_isolated_host, is_clean=is_clean)
    )


@add_schedule("storage_revocation_after_takeover", max_pin_seconds=1.0)
def revoke_version_of_superseded_cluster(world: World, storage: StorageInjector) -> None:
    """The old cluster has lost the store, and keeps its host, whose version the new one revokes."""
    cluster, injector = world.cluster, world.injector
    origins, (worker,) = cluster.origins, cluster.workers
    with (
        injector.record_fault("takeover_of_running_cluster", cluster.servers),
        storage.drop_packets(*(origin.machine for origin in origins)),
    ):
        for origin in cluster.add_next_origins():
            origin.start()
        storage.initialize_successor()
        world.training.replace_learner()
        world.publish_versions()
        world.attempt_revocation(1, 12.0)  # The wait for the earlier hosts takes about 8 s.
        world.wait_for_outcome([world.start_request(worker, 0.0)])
        with injector.kill(*cluster.servers[len(origins) :]):
            pass


@contextmanager
def fill_store(world: World, storage: StorageInjector, *, has_ballast: bool):
    store = world.cluster.store
    world.wait_until(
        lambda: len(store.list_paths(ROOT_PREFIX + BALLAST_PREFIX)) == 8,
        "liveness",
        "the ballast is written",
    )
    with storage.fill_store():
        if not has_ballast:  # Other programs take the space that a removal frees.
            store.capacity_bytes = 0
        yield


@add_schedule("storage_restarts_on_full_store")
def restart_origins_on_full_store(world: World, storage: StorageInjector) -> None:
    """After a crash, the ballast makes space for the claim. A clean restart needs none."""
    for is_clean in (False, True):
        with fill_store(world, storage, has_ballast=not is_clean):
            with storage.restart_origins(is_clean=is_clean):
                pass
            wait_for_origins(world)
        kernel.sleep(31.0 * (not is_clean))  # Until the ballast is refilled.
