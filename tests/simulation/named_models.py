"""Clusters with two models and adapters, whose equal version numbers have different weights."""

import random
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from tests.faults.history import Completion
from tests.simulation.campaign import Campaign, ControlCampaign, draw_shape
from tests.simulation.cluster import ClusterShape
from tests.simulation.kernel import kernel
from tests.simulation.scenarios import (
    ACTIVATION_TIMEOUT_SECONDS,
    HEARTBEAT_WAIT_SECONDS,
    SCHEDULE_TIMEOUT_SECONDS,
    Scenario,
    create_session,
    start_publish_until,
)
from tests.simulation.storage import StorageCampaign, draw_storage_shape
from tests.simulation.world import World
from weightcast.config import KIB
from weightcast.log.proposer import Proposer
from weightcast.publisher.log_writer import LogWriter

MAX_UPDATE_SECONDS = 0.5  # From the call of `publish` to a token, without any delay.


def draw_model_shape(seed: int) -> ClusterShape:
    generator, shape = random.Random(f"models-{seed}"), draw_shape(seed)
    model_bytes = min(shape.model_bytes, 2200 * KIB)
    return replace(
        shape,
        other_models=generator.choice([(), ("reference",), ("reference",)]),
        adapter_count=2,
        adapter_bytes=min(generator.choice([4, 600]) * KIB, model_bytes),
        host_count=min(shape.host_count, 4),
        model_bytes=model_bytes,
        archive_limit_bytes=shape.archive_limit_bytes and 50 * (model_bytes + 8 * KIB),
    )


def draw_storage_model_shape(seed: int) -> ClusterShape:
    return replace(draw_storage_shape(seed), other_models=("reference",), adapter_count=1)


MODEL_SCENARIOS = {
    name: Scenario(run, draw_model_shape, ACTIVATION_TIMEOUT_SECONDS)
    for name, run in {
        "model_campaign": lambda world: Campaign(world).run(6),
        "model_control_campaign": lambda world: ControlCampaign(world).run(6),
        "short_model_campaign": lambda world: Campaign(world).run(2),
    }.items()
} | {
    "storage_model_campaign": Scenario(
        lambda world: StorageCampaign(world).run(5),
        draw_storage_model_shape,
        ACTIVATION_TIMEOUT_SECONDS,
    )
}


def add_schedule(name: str, host_count: int = 2) -> Callable[[Callable], Callable]:
    shape = ClusterShape(host_count=host_count, other_models=("reference",), adapter_count=2)

    def add_function(run: Callable[[World], None]) -> Callable[[World], None]:
        MODEL_SCENARIOS[name] = Scenario(run, lambda seed: shape, SCHEDULE_TIMEOUT_SECONDS)
        return run

    return add_function


def start_requests(worlds: list[World], seconds: float) -> list[Completion]:
    return [world.start_request(world.cluster.gateways[0], seconds) for world in worlds]


@add_schedule("crossed_models", host_count=1)
def use_every_model_at_once(world: World) -> None:
    """One worker runs version 1 of every model. Each session is also sent to the other models."""
    worlds, (gateway,) = world.models, world.cluster.gateways
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    requests = start_requests(4 * worlds, 1.0)
    requests += [item.start_request(world.cluster.workers[0], 0.25) for item in worlds[:2]]
    for owner in worlds:
        session_id = create_session(owner)
        requests.append(owner.start_request(gateway, 0.25, session_id))
        for other in (item for item in worlds if item is not owner):
            other.start_request(gateway, 0.25, session_id, is_resume_altered=True)
    world.wait_for_outcome(requests)


@add_schedule("adapter_session")
def keep_both_versions_of_a_session(world: World) -> None:
    """The adapter and its base advance, and every host loses its disk."""
    adapter, cluster = world.others["adapter-0"], world.cluster
    session_id = create_session(adapter)
    request = adapter.start_request(cluster.gateways[0], 3.0)
    for _ in range(5):
        world.advance_fleet()
        adapter.publish_versions(2)
    with world.injector.kill(*cluster.agents, *cluster.workers, disk="empty"):
        pass
    world.wait_for_outcome([request, adapter.start_request(cluster.gateways[0], 0.5, session_id)])


@add_schedule("gateway_without_catalog")
def restart_gateway_during_outage(world: World) -> None:
    """It knows no named model, and must not take their requests for those of the default one."""
    cluster, reference = world.cluster, world.others["reference"]
    reference.advance_fleet(3)
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    send_resumption = interrupt_request(reference)
    with world.injector.kill(*cluster.origins):
        with world.injector.kill(*cluster.gateways):
            pass
        kernel.sleep(0.1)
        results = [
            world.run_function(send_resumption),
            world.run_function(
                partial(reference.start_request, *cluster.gateways, 0.0, weight_version=4)
            ),
        ]
        kernel.sleep(2.1)
    for result in results:
        if (request := result.result()).error_code not in (None, "not_ready"):
            kernel.fail("P8", f"a valid request has failed for good: {request}")


def interrupt_request(world: World) -> Callable[[], Completion]:
    """Return a function that resumes a stream after its first token."""
    fields = {"address": world.cluster.gateways[0].address, "prompt": "a", "seed": 0}
    create_request = partial(Completion, **fields, max_tokens=4, is_stream=True, start=0.0)
    token = world.run_coroutine(world.client.send_completion(first := create_request(), None, 1))
    token.result()

    def send_resumption() -> Completion:
        request = create_request(resumed_version=first.version, resumed_token_ids=first.token_ids)
        world.run_coroutine(world.client.send_completion(request, token.result())).result()
        return request

    return send_resumption


@add_schedule("revocation_of_one_model")
def revoke_version_1_of_each_model(world: World) -> None:
    """Only the base's revocation ends the requests of another model: of its remaining adapter."""
    reference, first, second = world.others.values()
    worlds = [first, reference, world, second]
    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    requests = start_requests(worlds, 30.0)
    for revoked in worlds[:3]:
        revoked.advance_fleet()
    for index, revoked in enumerate(worlds[:3]):
        revoked.revoke_version(1, 2.0)
        world.wait_for_outcome(requests[index : index + 1], "version_revoked")
        kernel.sleep(1.5)
    world.wait_for_outcome(requests[3:], "version_revoked")


@add_schedule("learners_of_each_model")
def replace_learner_of_one_model(world: World) -> None:
    """Its epochs fence no other model's learner."""
    for replaced in (worlds := [*world.others.values(), world]):
        with replaced.injector.record_fault("kill_learner"):
            replaced.training.replace_learner()
        for other in (replaced, *worlds):
            other.publish_versions()


@add_schedule("isolated_models")
def update_other_models_meanwhile(world: World) -> None:
    """The default model's learner stalls and bursts, and then its versions are unloadable."""
    (gateway,), reference = world.cluster.gateways, world.others["reference"]

    def update_in_time(*others: World) -> None:
        for other in 2 * others:
            start_seconds = kernel.now_seconds
            version = other.publish_versions().version
            request = other.start_request(gateway, 0.0, min_weight_version=version)
            world.wait_for_outcome([request])
            if (seconds := kernel.now_seconds - start_seconds) > MAX_UPDATE_SECONDS:
                kernel.fail("isolation", f"{other.history.setup.model} needed {seconds=:.2f}")

    kernel.sleep(HEARTBEAT_WAIT_SECONDS)
    for owner, method_name in ((LogWriter, "prepare"), (Proposer, "propose_entry")):
        with world.injector.record_fault("pause_learner"):
            attempt = start_publish_until(world, owner, method_name)
            update_in_time(*world.others.values())
            kernel.resume(world.training.learner.process)
            attempt.result()
    burst = world.run_function(world.publish_versions, 60)
    update_in_time(reference, reference)
    if burst.done():
        kernel.fail("coverage", "the burst has ended before the other model's updates")
    version = burst.result().version
    world.wait_until_admitted(version)
    for worker in world.cluster.workers:
        worker.unloadable_versions.update(range(version + 1, version + 6))
    for _ in range(5):  # At last the default model refuses requests, under P5.
        world.publish_versions()
        update_in_time(reference)
