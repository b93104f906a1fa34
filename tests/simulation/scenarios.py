"""The random campaign, and short schedules that each force a few interleavings of the design.

The seed still decides every delay and thread switch of a schedule.
"""

import asyncio
import math
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack
from functools import partial
from typing import Any, NamedTuple
from unittest.mock import patch

from tests.faults.history import Completion, Publish, get_time
from tests.simulation.campaign import (
    Campaign,
    ControlCampaign,
    TransferCampaign,
    draw_shape,
    draw_transfer_shape,
)
from tests.simulation.cluster import ClusterShape, Server
from tests.simulation.kernel import kernel
from tests.simulation.processor import DETECTION_SECONDS, WINDOW_SECONDS, strict_machines
from tests.simulation.world import World
from weightcast.agent.history import History
from weightcast.api.trajectory import Trajectory
from weightcast.archive.pack import PackFile
from weightcast.config import KIB, MIB
from weightcast.log.client import LogClient
from weightcast.log.proposer import Proposer
from weightcast.origin.content.disk.upload_receiver import UploadReceiver
from weightcast.sessions.store import SessionStore

ACTIVATION_TIMEOUT_SECONDS = 30.0  # P4.
SCHEDULE_TIMEOUT_SECONDS = 6.0
HEARTBEAT_WAIT_SECONDS = 0.7  # Until the planner and the gateways know the hosts' state.
UPLOAD_EXPIRY_SECONDS = 6.5  # After its publisher has disconnected, if max_pin_seconds is less.


class Scenario(NamedTuple):
    run: Callable[[World], None]
    get_shape: Callable[[int], ClusterShape]
    timeout_seconds: float


SCENARIOS = {
    "campaign": Scenario(
        lambda world: Campaign(world).run(6), draw_shape, ACTIVATION_TIMEOUT_SECONDS
    ),
    "control_campaign": Scenario(
        lambda world: ControlCampaign(world).run(6), draw_shape, ACTIVATION_TIMEOUT_SECONDS
    ),
    "transfer_campaign": Scenario(
        lambda world: TransferCampaign(world).run(10),
        draw_transfer_shape,
        ACTIVATION_TIMEOUT_SECONDS,
    ),
    "short_campaign": Scenario(
        lambda world: Campaign(world).run(2), draw_shape, ACTIVATION_TIMEOUT_SECONDS
    ),
}


def add_schedule(name: str, **shape_fields: Any) -> Callable[[Callable], Callable]:
    """The default cluster has one origin, one host and no gateway."""
    shape = ClusterShape(**{"origin_count": 1, "host_count": 1, "gateway_count": 0} | shape_fields)

    def add_function(run: Callable[[World], None]) -> Callable[[World], None]:
        SCENARIOS[name] = Scenario(run, lambda seed: shape, SCHEDULE_TIMEOUT_SECONDS)
        return run

    return add_function


def start_publish_until(world: World, owner: type, method_name: str) -> Future[Publish]:
    """Return once the learner is paused at the method."""
    process = world.training.learner.process
    world.injector.set_breakpoint(process, owner, method_name)
    attempt = world.run_function(world.training.attempt_publish, True, 9.0)
    world.wait_until(lambda: process.is_paused, "liveness", f"the learner calls {method_name}")
    return attempt


def create_session(world: World) -> str:
    operation = world.client.create_session(world.cluster.gateways[0].address)
    return world.run_coroutine(operation).result().session_id


def require_events(world: World, *names: str) -> None:
    for name in names:
        if not world.invariants.counts[name]:
            kernel.fail("coverage", f"the schedule has caused no event with {name=}")


def pin_two_versions(world: World, servers: list[Server], seconds: float) -> list[Completion]:
    """Start a request per server on each of the next two versions, and activate a third."""
    requests = []
    for _ in range(2):
        requests += [world.start_request(server, seconds) for server in servers]
        kernel.sleep(HEARTBEAT_WAIT_SECONDS)
        world.advance_fleet()
    return requests


@add_schedule("paused_worker", workers_per_host=2)
def revoke_paused_worker(world: World) -> None:
    """The host reuses the slots that a paused worker pins."""
    paused, other = world.cluster.workers
    requests = pin_two_versions(world, [paused], 5.0)
    with world.injector.pause(paused):
        world.advance_fleet(3, [other])
    world.wait_until(
        lambda: any(request.error_code == "version_evicted" for request in requests),
        "P6",
        "a request on a revoked slot is aborted",
    )


@add_schedule("paused_agent", lease_seconds=1.0)
def publish_past_paused_agent(world: World) -> None:
    """Its worker runs on, and must stop admitting before the fourth publish."""
    with world.injector.pause(*world.cluster.agents):
        world.publish_versions(4)
        kernel.sleep(0.5)


@add_schedule("old_host_disk", lease_seconds=5.0)
def restart_host_with_old_disk(world: World) -> None:
    """The disk has a complete older version, and an admission record that has not expired."""
    (agent,), (worker,) = world.cluster.agents, world.cluster.workers
    world.injector.save_disk(agent)
    world.advance_fleet(2)
    with world.injector.kill(agent, worker, disk="old"):
        pass
    with world.injector.pause(agent):
        kernel.sleep(0.5)
    with world.injector.degrade_links("slow_link", agent.machine, bytes_per_second=50e3):
        kernel.sleep(1.5)


@add_schedule("agent_restart")
def restart_agent_under_pins(world: World) -> None:
    """The next agent keeps a pinned version, and rejects one that was damaged meanwhile."""
    (agent,), (worker,) = world.cluster.agents, world.cluster.workers
    request = world.start_request(worker, 1.5)
    world.advance_fleet()
    with world.injector.kill(agent):
        pass
    world.wait_for_outcome([request])
    with world.injector.kill(agent, worker):
        (path,) = agent.data_directory.glob("versions/2/files/*")
        content = path.read_bytes()
        path.chmod(0o600)
        path.write_bytes(content[:KIB] + bytes(len(content) - KIB))
    kernel.sleep(0.5)
    world.wait_for_outcome([world.start_request(worker, 0.5)])


@add_schedule("unloadable_head", workers_per_host=2)
def restart_workers_under_unloadable_head(world: World) -> None:
    """Both return to version 1. One then loads version 2 once, and must not return again."""
    first, _ = workers = world.cluster.workers
    for worker in workers:
        worker.unloadable_versions.update(range(2, 6))
    world.publish_versions()
    kernel.sleep(0.5)
    with world.injector.kill(*workers):
        kernel.sleep(3.0)  # An unused version is retired sooner.
    for worker in workers:
        world.wait_until(partial(world.read_health, worker), "availability", "the worker admits")
    first.unloadable_versions.remove(2)
    world.wait_until_admitted(2, [first])
    with world.injector.kill(first):
        first.unloadable_versions.add(2)
    kernel.sleep(1.0)
    world.publish_versions(3)
    kernel.sleep(0.5)


@add_schedule("clean_restart", origin_count=3, lease_seconds=5.0)
def restart_every_origin_cleanly(world: World) -> None:
    """Only the fourth publish waits, for the lease of a paused agent whose worker runs on."""
    world.advance_fleet(4)
    with world.injector.pause(*world.cluster.agents):
        with ExitStack() as stack:
            for origin in world.cluster.origins:
                stack.enter_context(world.injector.terminate(origin))
        publishes = world.run_function(world.publish_versions, 2)
        world.wait_until(publishes.done, "availability", "publishing resumes", 2.5)
        world.publish_versions(2)
        kernel.sleep(0.5)


@add_schedule("staging", host_count=2)
def stage_upload_that_never_commits(world: World) -> None:
    """First no slot is free, and then one is. At last another entry wins."""
    requests = pin_two_versions(world, world.cluster.workers, 3.0)
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    attempt = start_publish_until(world, LogClient, "append")
    world.wait_for_outcome(requests)
    kernel.sleep(0.5)
    learner = world.cluster.start_learner()
    world.wait_until_admitted(learner.publish_content(*world.training.draw_update()).version)
    world.training.learner.close()
    attempt.result()


@add_schedule("handoff", host_count=2, gateway_count=1)
def hand_off_in_both_directions(world: World) -> None:
    """Both hosts run requests on both old versions, and each has a slot for one of them."""
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    requests = pin_two_versions(world, 2 * world.cluster.gateways, 4.0)
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    world.advance_fleet(4)
    world.wait_for_outcome(requests)
    if world.invariants.counts["reload"]:
        kernel.fail("retention", "a version was reloaded although no host failed")


@add_schedule("lost_holder", gateway_count=1, max_pin_seconds=5.0)
def lose_only_holder(world: World) -> None:
    """A session's version is reloaded five versions later, and the age of its pin continues."""
    (gateway,), cluster = world.cluster.gateways, world.cluster
    session_id = create_session(world)
    request = world.start_request(gateway, 5.5, session_id)
    world.advance_fleet(5)
    kernel.sleep(1.0)
    with world.injector.kill(*cluster.agents, *cluster.workers, disk="empty"):
        pass
    world.wait_for_outcome([world.start_request(gateway, 0.25, session_id)])
    world.wait_for_outcome([request], "pin_timeout")


@add_schedule("damaged_history", gateway_count=1)
def rebuild_from_damaged_history(world: World) -> None:
    """A host with an empty disk fetches its history and uses it, until a step of it is wrong."""
    (gateway,), (agent,) = world.cluster.gateways, world.cluster.agents
    world.training.has_uniform_updates = True
    world.publish_versions(5, is_dense=False)
    with world.injector.kill(agent, *world.cluster.workers, disk="empty"):
        pass
    kernel.sleep(4.0)
    world.wait_for_outcome([world.start_request(gateway, 0.25, weight_version=1)])
    if world.invariants.counts["reload"]:
        kernel.fail("retention", "a sparse version was read from the archive")
    world.injector.damage_history(agent)
    world.wait_for_outcome([world.start_request(gateway, 0.25, weight_version=3)])
    require_events(world, "rebuild", "damaged_history", "reload")


@add_schedule("pending_undo_step", gateway_count=1)
def request_version_before_its_step_is_recorded(world: World) -> None:
    """The fill evicts the previous version, so its only route needs the step that is pending."""
    create_step, wait_for_version = History._create_step, History.wait_for_version

    async def wait_after_eviction(*arguments: Any) -> Any:
        await asyncio.sleep(0.05)  # Otherwise the seed decides whether the eviction comes first.
        return await wait_for_version(*arguments)

    def create_step_slowly(*arguments: Any) -> Any:
        kernel.sleep(2.0)
        return create_step(*arguments)

    world.training.has_uniform_updates = True
    world.publish_versions(4, is_dense=False)
    kernel.sleep(3.0)
    with patch.multiple(
        History, _create_step=create_step_slowly, wait_for_version=wait_after_eviction
    ):
        world.publish_versions(1, is_dense=False)
        kernel.sleep(0.1)
        request = world.start_request(world.cluster.gateways[0], 0.25, weight_version=1)
        world.wait_for_outcome([request])
    if world.invariants.counts["reload"]:
        kernel.fail("retention", "a sparse version was read from the archive")
    require_events(world, "rebuild")


@add_schedule("evaluation", gateway_count=1)
def displace_evaluation(world: World) -> None:
    """An evaluation has the only spare slot when a training request comes to need it."""
    (gateway,) = world.cluster.gateways
    world.advance_fleet(4)
    evaluation = world.start_request(gateway, 9.0, weight_version=1)
    training = world.start_request(gateway, 5.0)
    for _ in range(3):
        kernel.sleep(HEARTBEAT_WAIT_SECONDS)
        world.advance_fleet()
    world.wait_for_outcome([training, evaluation])
    if evaluation.end - evaluation.start < 9.0 + 2.0:
        kernel.fail("retention", "an evaluation ran although training needed the only spare slot")


@add_schedule("turns", gateway_count=1)
def pin_more_versions_than_slots(world: World) -> None:
    """Four old versions share one host. The short request does not wait for the long ones."""
    (gateway,), requests = world.cluster.gateways, []
    for duration_seconds in (16.0, 16.0, 16.0, 4.0):
        requests.append(world.start_request(gateway, duration_seconds))
        kernel.sleep(HEARTBEAT_WAIT_SECONDS)
        world.advance_fleet()
    world.advance_fleet()
    world.wait_until(lambda: any(r.end < math.inf for r in requests), "P8", "a request ends", 30.0)
    if requests[-1].end == math.inf:
        kernel.fail("P8", "a version got no turn until another version's requests had ended")
    world.wait_until(lambda: all(r.end < math.inf for r in requests), "P8", "all end", 40.0)
    world.wait_for_outcome(requests)


@add_schedule("minimum_version", gateway_count=1)
def request_unpublished_minimum(world: World) -> None:
    def publish_later() -> None:
        kernel.sleep(2.0)
        world.publish_versions()

    world.run_function(publish_later)
    request = world.start_request(world.cluster.gateways[0], 0.25, min_weight_version=2)
    world.wait_for_outcome([request])


@add_schedule("rollback", origin_count=3, host_count=2)
def roll_back_during_publish(world: World) -> None:
    """A rollback takes the number of a stored upload, which has overwritten a spare slot."""
    world.start_request(world.cluster.workers[0], 6.0)
    world.advance_fleet()
    world.wait_until_admitted(world.roll_back_to(1))
    kernel.sleep(3.0)  # Version 2 is evicted.
    learner = world.training.learner
    attempt = start_publish_until(world, LogClient, "append")
    kernel.sleep(0.5)
    world.wait_until_admitted(world.roll_back_to(2))
    kernel.resume(learner.process)
    if (publish := attempt.result()).version != 5:
        kernel.fail("liveness", f"a rollback has stopped the learner: {publish}")


@add_schedule(
    "rollback_in_full_archive",
    model_bytes=256 * KIB,
    archive_limit_bytes=1792 * KIB,
    max_pin_seconds=1.0,
)
def fill_archive_after_rollback(world: World) -> None:
    """The oldest pack belongs to a protected version again."""
    world.advance_fleet(4)
    world.wait_until_admitted(world.roll_back_to(1))
    for _ in range(3):
        kernel.sleep(1.6)
        world.advance_fleet()
    kernel.sleep(1.6)
    require_events(world, "dropped_pack")


@add_schedule(
    "revocation_with_silent_host", gateway_count=1, lease_seconds=1.0, max_pin_seconds=5.0
)
def revoke_past_paused_agent(world: World) -> None:
    """The worker learns of nothing, and gets pinned work long after its lease has ended."""
    (gateway,), (worker,) = world.cluster.gateways, world.cluster.workers
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    first = Completion(
        address=gateway.address,
        prompt="a",
        seed=0,
        max_tokens=200,
        is_stream=True,
        start=get_time(),
    )
    resume_token = world.run_coroutine(world.client.send_completion(first, None, 1)).result()
    world.start_request(worker, 4.8)
    with world.injector.pause(*world.cluster.agents):
        world.publish_versions()
        revocation = world.run_function(world.revoke_version, 1, 9.0)
        kernel.sleep(4.5)
        resumption = Completion(
            address=worker.address,
            prompt="a",
            seed=0,
            max_tokens=200,
            is_stream=True,
            start=get_time(),
            resumed_version=1,
            resumed_token_ids=first.token_ids,
        )
        world.run_coroutine(world.client.send_completion(resumption, resume_token)).result()
        revocation.result()
    if not resumption.token_ids:
        kernel.fail("coverage", f"the worker has refused {resumption}")


@add_schedule(
    "revocation_with_unknown_pin_age", gateway_count=1, lease_seconds=1.0, max_pin_seconds=5.0
)
def revoke_without_pin_timeout(world: World) -> None:
    """The token does not age, as after a reboot of the origins, so only the host stops its pin."""
    with patch.object(Trajectory, "update_pin_age"):
        revoke_past_paused_agent(world)


@add_schedule("revocation_and_restarts", origin_count=3, gateway_count=1)
def restart_after_revocation(world: World) -> None:
    """The gateway is cut off meanwhile. Then each origin, and the host, loses its disk."""
    (gateway,), cluster = world.cluster.gateways, world.cluster
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    request = world.start_request(gateway, 5.0)
    world.advance_fleet()
    with world.injector.partition(gateway.machine, "both", [o.machine for o in cluster.origins]):
        world.revoke_version(1, 1.0)
        world.wait_for_outcome([request], "version_revoked")
    world.advance_fleet()
    for servers in (*([origin] for origin in cluster.origins), cluster.agents + cluster.workers):
        with world.injector.kill(*servers, disk="empty"):
            pass
        world.wait_until(partial(world.read_health, servers[-1]), "liveness", "it has recovered")
    world.wait_until(partial(world.read_health, gateway), "liveness", "the gateway is healthy")
    request = world.start_request(gateway, 0.25, weight_version=1)
    if request.error_code != "version_revoked":
        kernel.fail("revocation", f"the revocation is lost: {request}")


@add_schedule("deleted_session", origin_count=3, gateway_count=1)
def restore_origin_that_stored_a_deletion(world: World) -> None:
    """Two origins store the deletion. The disk of one is reverted while the other is down."""
    (gateway,), (first, second, third) = world.cluster.gateways, world.cluster.origins
    session_id = create_session(world)
    kernel.sleep(0.1)
    world.injector.save_disk(second)
    with world.injector.kill(third):
        assert world.run_coroutine(
            world.client.delete_session(gateway.address, session_id)
        ).result()
    with world.injector.kill(first):
        with world.injector.kill(second, disk="reverted"):
            pass
        kernel.sleep(2.5)
        world.start_request(gateway, 0.25, session_id)
    kernel.sleep(1.5)
    world.wait_for_outcome([world.start_request(gateway, 0.25, session_id)], "session_expired")


@add_schedule("overlapping_deletion", origin_count=3, gateway_count=1)
def restore_origin_during_a_deletion(world: World) -> None:
    """One origin acknowledges the deletion, loses it and catches up, before another stores it."""
    (gateway,), (first, second, third) = world.cluster.gateways, world.cluster.origins
    injector, session_id = world.injector, create_session(world)
    isolate_first = partial(
        injector.partition, first.machine, "both", [second.machine, third.machine]
    )
    kernel.sleep(1.1)  # Every origin has copied the session from every other.
    injector.save_disk(second)
    with ExitStack() as stack:
        with injector.partition(gateway.machine, "outbound", [first.machine]):
            with isolate_first():
                injector.set_breakpoint(third.process, SessionStore, "merge_block")
                deletion = world.run_coroutine(
                    world.client.delete_session(gateway.address, session_id)
                )
                kernel.sleep(0.1)
                with injector.kill(third), injector.kill(second, disk="reverted"):
                    pass
            kernel.sleep(0.7)
            stack.enter_context(isolate_first())
        assert deletion.result()
        with injector.kill(first):
            world.start_request(gateway, 0.25, session_id)


@add_schedule("replaced_session_origin", origin_count=5, gateway_count=1)
def replace_origin_while_another_is_down(world: World) -> None:
    """The new origin catches up from three peers, and then completes a majority."""
    (gateway,), (first, second, third, *_) = world.cluster.gateways, world.cluster.origins
    session_id = create_session(world)
    with world.injector.kill(first):
        with world.injector.kill(second, disk="empty"):
            pass
        kernel.sleep(0.5)
        with world.injector.kill(third):
            world.wait_for_outcome([world.start_request(gateway, 0.25, session_id)])


@add_schedule("two_learners")
def publish_from_fenced_learner(world: World) -> None:
    first, second = world.training.learner, world.cluster.start_learner()
    for learner in (second, first, first):
        learner.publish_content(*world.training.draw_update())


@add_schedule("expired_upload", max_pin_seconds=2.0)
def commit_expired_upload(world: World) -> None:
    """The learner sends its entry only after the origin has dropped the bytes."""
    process = world.training.learner.process
    attempt = start_publish_until(world, LogClient, "append")
    with world.injector.reset_connections(process.machine, share=1.0):
        kernel.sleep(UPLOAD_EXPIRY_SECONDS)
    if not world.invariants.counts["dropped_pack"]:
        kernel.fail("retention", "an upload that no entry names has not expired")
    kernel.resume(process)
    attempt.result()


@add_schedule("undecided_entry", origin_count=3, max_pin_seconds=2.0)
def complete_entry_of_one_origin(world: World) -> None:
    """One origin accepts an entry and is cut off until the others have dropped the upload."""
    learner = world.training.learner
    first, *others = [origin.machine for origin in world.cluster.origins]
    attempt = start_publish_until(world, Proposer, "propose_entry")
    with world.injector.partition(first, "both", others):
        with world.injector.partition(learner.process.machine, "both", others):
            kernel.resume(learner.process)
            kernel.sleep(0.1)
            with world.injector.reset_connections(learner.process.machine, share=1.0):
                learner.close()
        kernel.sleep(UPLOAD_EXPIRY_SECONDS)
    attempt.result()
    world.wait_until_admitted(2)


@add_schedule("replaced_origins", origin_count=3)
def replace_each_origin_in_turn(world: World) -> None:
    """The next one loses its disk as soon as the previous one reports that it is healthy."""

    def replace_origin(origin: Server) -> None:
        with world.injector.kill(origin, disk="empty"):
            pass
        world.wait_until(partial(world.read_health, origin), "liveness", "the origin is healthy")

    world.advance_fleet(3)
    for origin in world.cluster.origins:
        replace_origin(origin)
    for origin in world.cluster.origins:  # On a fast link, a refill can end between two polls.
        with world.injector.degrade_links("slow_link", origin.machine, bytes_per_second=200e3):
            replace_origin(origin)


@add_schedule("restored_origins", origin_count=3, host_count=2, gateway_count=1, lease_seconds=1.0)
def restore_every_origin(world: World) -> None:
    """One host follows at once. The other is paused, with a lease, until the log has advanced."""
    cluster, injector = world.cluster, world.injector
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    injector.save_disk(cluster.origins[0])
    world.advance_fleet()
    requests = [world.start_request(worker, 20.0) for worker in cluster.workers]
    world.advance_fleet()
    with injector.pause(cluster.agents[1]):
        version = world.restore_origins(head_version=1)
        world.wait_until_admitted(version, cluster.workers[:1])
        world.advance_fleet(2, cluster.workers[:1])
    world.wait_until_admitted(version + 2)
    for server in (*cluster.workers, *cluster.gateways):
        world.wait_for_outcome([world.start_request(server, 0.25)])
    world.wait_for_outcome(requests, "version_evicted")


@add_schedule("archive_limit", max_pin_seconds=1.0, archive_limit_bytes=5 * 72 * KIB)
def publish_at_archive_limit(world: World) -> None:
    """Chains of deltas start at versions that no request can pin any more."""
    for is_dense in 5 * [True, False, False]:
        world.publish_versions(is_dense=is_dense)
        kernel.sleep(0.1)
    if not world.invariants.counts["dropped_pack"]:
        kernel.fail("retention", "the archive dropped no pack at its limit")


@add_schedule(
    "compaction", max_pin_seconds=0.5, model_bytes=256 * KIB, archive_limit_bytes=560 * KIB
)
def fill_archive_with_one_chain(world: World) -> None:
    """A full copy would leave no space for an upload, so only a compaction shortens the chain."""
    world.training.has_uniform_updates = True
    for _ in range(45):
        world.publish_versions(is_dense=False)
        kernel.sleep(0.2)
    require_events(world, "dropped_pack")


def outpace_host(
    world: World, interval_seconds: float, bytes_per_second: float, timeout_seconds: float
) -> None:
    (agent,) = world.cluster.agents

    def publish_until_activation() -> bool:
        world.publish_versions()
        kernel.sleep(interval_seconds)
        return world.invariants.counts["activation"] > 1

    with world.injector.degrade_links(
        "slow_link", agent.machine, bytes_per_second=bytes_per_second
    ):
        world.wait_until(
            publish_until_activation, "P4", "the host finishes a version", timeout_seconds
        )


@add_schedule("outpaced_host", lease_seconds=1.0, model_bytes=600 * KIB)
def outpace_slow_host(world: World) -> None:
    """A raw chunk takes so long that the download looks stalled when the next version commits."""
    outpace_host(world, interval_seconds=0.5, bytes_per_second=200e3, timeout_seconds=15.0)


@add_schedule("outpaced_host_on_slower_link", lease_seconds=1.0, model_bytes=600 * KIB)
def outpace_slower_host(world: World) -> None:
    """Even a compressed chunk takes that long."""
    outpace_host(world, interval_seconds=0.5, bytes_per_second=150e3, timeout_seconds=15.0)


@add_schedule("outpaced_host_at_short_intervals", lease_seconds=1.0, model_bytes=600 * KIB)
def outpace_progressing_host(world: World) -> None:
    """Many versions commit during one download, which keeps making progress."""
    outpace_host(world, interval_seconds=0.25, bytes_per_second=300e3, timeout_seconds=10.0)


@add_schedule("slow_relay", host_count=3, model_bytes=2200 * KIB)
def receive_around_slow_relay(world: World) -> None:
    """The relay keeps its place in the trees, but would need 13 s for each chunk."""
    slow_agent, (_, *workers) = world.cluster.agents[0], world.cluster.workers
    with world.injector.degrade_links("slow_link", slow_agent.machine, bytes_per_second=20e3):
        world.advance_fleet(1, workers)
    with world.injector.reset_connections(slow_agent.machine, share=1.0):
        pass  # A segment in transit would keep its low rate.


@add_schedule("forging_relay", host_count=2, model_bytes=2200 * KIB)
def receive_from_forging_relay(world: World) -> None:
    """Its chunks match their own rows, so only the log entry shows that they are wrong."""
    with world.injector.forge_chunks(world.cluster.agents[0], "row"):
        world.advance_fleet()
    require_events(world, "rejected_table")


@add_schedule("corrupt_payload")
def receive_corrupt_payload(world: World) -> None:
    """The host's only source reads a pack that has changed since it was stored."""
    (origin,), (agent,) = world.cluster.origins, world.cluster.agents
    with ExitStack() as stack:
        with world.injector.kill(agent):
            world.publish_versions()
            update_id = world.invariants.entries[-1].update_id
            stack.enter_context(world.injector.corrupt_pack(origin, update_id))
        kernel.sleep(0.5)
        require_events(world, "rejected_chunk", "corrupt_pack")
    world.wait_until_admitted(2)
    with world.injector.kill(origin):  # It has no peer from which to refill the marked pack.
        pass


@add_schedule("corrupt_base_pack")
def publish_delta_of_corrupt_pack(world: World) -> None:
    """The origin asks for the whole version instead."""
    (origin,) = world.cluster.origins
    with world.injector.corrupt_pack(origin, world.invariants.entries[-1].update_id):
        world.fetch_version(1)
        require_events(world, "corrupt_pack")
        world.wait_until_admitted(world.publish_versions(is_dense=False).version)
    with world.injector.kill(origin):
        pass


@add_schedule("corrupt_row", origin_count=3)
def finish_upload_from_corrupt_table(world: World) -> None:
    """The learner has gone, so no FinishUpload shows the last origin that a row is wrong."""
    injector, (first, second, last) = world.injector, world.cluster.origins
    injector.set_breakpoint(last.process, UploadReceiver, "_store_upload")
    world.publish_versions()
    world.training.learner.close()
    update_id = world.invariants.entries[-1].update_id
    with PackFile(first.data_directory / "archive" / f"{update_id}.pack") as pack:
        checksum = pack.read_table().get_row(0).checksum
    with injector.kill(second), injector.corrupt_pack(first, update_id, checksum):
        kernel.resume(last.process)
        kernel.sleep(0.5)
    kernel.sleep(2.0)


@add_schedule("flipped_bit")
def damage_resident_version(world: World) -> None:
    """A delta meets the first damaged version. Only the background recheck finds the second."""
    (agent,), (worker,) = world.cluster.agents, world.cluster.workers
    with world.injector.kill(worker):
        world.injector.flip_resident_bit(agent)
        world.publish_versions(is_dense=False)
        kernel.sleep(0.5)
        require_events(world, "rejected_delta")
        is_resident = world.injector.flip_resident_bit(agent)
        world.wait_until(lambda: not is_resident(), "P1", "a damaged version is revoked")


@add_schedule("refused_chunk", origin_count=3)
def recover_from_refusals(world: World) -> None:
    """Two origins cannot read a chunk for a moment, and the third is down."""
    injector, (*origins, third) = world.injector, world.cluster.origins
    with injector.kill(third):
        with ExitStack() as stack:
            for origin in origins:
                stack.enter_context(
                    injector.impair_machine(
                        "no_descriptors", origin.machine, is_out_of_descriptors=True
                    )
                )
            version = world.publish_versions().version
            kernel.sleep(0.5)
        world.wait_until_admitted(version)


@add_schedule("delta_chains", origin_count=3, host_count=2, model_bytes=4400 * KIB)
def catch_up_across_chunk_sizes(world: World) -> None:
    """One host has no base for an upload in progress, and then skips every second version."""
    agent, worker = world.cluster.agents[0], world.cluster.workers[0]
    world.wait_until_admitted(world.publish_versions(is_dense=False).version)
    learner_machine = world.cluster.learner_machine
    with world.injector.degrade_links("slow_link", learner_machine, bytes_per_second=2e6):
        with world.injector.kill(agent, worker, disk="empty"):
            attempt = world.run_function(world.publish_versions, 1, False)
        world.wait_until_admitted(attempt.result().version)
    for _ in range(4):
        with world.injector.kill(agent):
            version = world.publish_versions(2, is_dense=False).version
        world.wait_until_admitted(version)
    if rejected_count := world.invariants.counts["rejected_delta"]:
        kernel.fail("deltas", f"{rejected_count=} although nothing is corrupt")
    kernel.sleep(0.6)  # The origins write full copies periodically.
    payload_kinds = "chain", "other_chunk_size", "other_layout"
    require_events(world, "full_copy", *(f"payload {kind}" for kind in payload_kinds))


@add_schedule("returning_inference", host_core_count=1, model_bytes=12 * MIB)
def pace_only_saturated_host(world: World) -> None:
    """Each update costs the agent 15% of a second or more. The invariant for P7 judges them."""
    machine = world.cluster.agents[0].machine
    machine.cpu_time_multiplier = 12.0
    kernel.sleep(1.0)
    start_seconds = kernel.now_seconds
    world.advance_fleet(2)
    if kernel.now_seconds - start_seconds > 3.0:
        kernel.fail("P4", "an idle host paces as a saturated one does")
    machine.update_idle_seconds(kernel.now_seconds)
    machine.saturation_start_seconds = kernel.now_seconds
    kernel.sleep(DETECTION_SECONDS + WINDOW_SECONDS)
    strict_machines.append(machine)
    world.timeout_seconds = 7.5  # The update takes 6 s at 3% of the core, and its ramp 0.8 s.
    world.advance_fleet()
    require_events(world, "paced_window")


@add_schedule("unrelated_load", host_core_count=1, model_bytes=12 * MIB)
def ignore_unrelated_load(world: World) -> None:
    """At 3% of the core, the update would take 6 s."""
    machine = world.cluster.agents[0].machine
    machine.update_idle_seconds(kernel.now_seconds)
    machine.saturation_start_seconds, machine.is_load_unrelated = kernel.now_seconds, True
    machine.cpu_time_multiplier = 12.0
    kernel.sleep(DETECTION_SECONDS + WINDOW_SECONDS)
    start_seconds = kernel.now_seconds
    world.advance_fleet()
    if kernel.now_seconds - start_seconds > 3.0:
        kernel.fail("P4", "a host paces although its workers are idle")


@add_schedule("paced_deadline", host_core_count=1, saturated_host_count=1, model_bytes=28 * MIB)
def update_at_pacing_deadline(world: World) -> None:
    """At the spare rate, the update would take 74 s."""
    machine, versions = world.cluster.agents[0].machine, world.invariants.admitted_versions
    kernel.sleep(1.0)
    machine.cpu_time_multiplier = 66.0
    version = world.publish_versions().version
    world.wait_until(
        lambda: min(versions.values()) >= version,
        "P4",
        "the worker admits the version",
        ACTIVATION_TIMEOUT_SECONDS,
    )
    machine.cpu_time_multiplier = 0.0
    require_events(world, "pacer_pause")


@add_schedule("even_rate", host_core_count=1, saturated_host_count=1, model_bytes=28 * MIB)
def spread_update_evenly(world: World, cpu_time_multiplier: float = 30.0) -> None:
    """A restarted agent allocates two slots. An update needs 7% of the core, with its pages."""
    agent = world.cluster.agents[0]
    with world.injector.kill(agent):
        agent.machine.cpu_time_multiplier = 30.0
    kernel.sleep(1.0)
    strict_machines.append(agent.machine)
    kernel.sleep(2.0)
    agent.machine.cpu_time_multiplier, world.timeout_seconds = cpu_time_multiplier, 25.0
    world.advance_fleet()
    agent.machine.cpu_time_multiplier = 0.0
    require_events(world, "paced_window")


@add_schedule("costly_update", host_core_count=1, saturated_host_count=1, model_bytes=28 * MIB)
def spread_costly_update_evenly(world: World) -> None:
    """The update needs 12% of the core. It fails P7: see tests/known_issues."""
    spread_update_evenly(world, cpu_time_multiplier=50.0)


@add_schedule(
    "paced_host_behind_publisher", host_core_count=1, saturated_host_count=1, model_bytes=4 * MIB
)
def publish_faster_than_spare_rate(world: World) -> None:
    """At the spare rate, each update would take four publish intervals."""
    machine, versions = world.cluster.agents[0].machine, world.invariants.admitted_versions
    kernel.sleep(1.0)
    machine.cpu_time_multiplier = 25.0
    for _ in range(8):
        if (lag := world.publish_versions().version - min(versions.values())) > 2:
            kernel.fail("P7", f"pacing has brought a host to the limit for refusals: {lag=}")
        kernel.sleep(1.0)
    machine.cpu_time_multiplier = 0.0
    require_events(world, "pacer_pause")


@add_schedule("inference_during_update", host_core_count=1, model_bytes=28 * MIB)
def saturate_host_during_update(world: World) -> None:
    """The agent has used most of the idle core, and must give it back within a few samples."""
    machine = world.cluster.agents[0].machine
    machine.cpu_time_multiplier = 66.0
    kernel.sleep(1.0)
    world.publish_versions()
    machine.update_idle_seconds(kernel.now_seconds)
    machine.saturation_start_seconds = kernel.now_seconds
    kernel.sleep(DETECTION_SECONDS + 2 * WINDOW_SECONDS)
    machine.cpu_time_multiplier = 0.0
    require_events(world, "paced_window")
