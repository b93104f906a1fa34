"""Tags and live settings are linearizable, and outlast any one origin's disk."""

import asyncio
import random

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.cluster import wait_until_async
from tests.support.log_origins import run_log_origins
from weightcast.errors import ConfigurationError, LimitExceededError
from weightcast.log import messages
from weightcast.log.client import LogClient
from weightcast.log.entry import ClusterSettings
from weightcast.log.messages import AcceptorState
from weightcast.log.recovery import catch_up
from weightcast.log.registry import MAX_TAG_COUNT, Registry, check_tag_name
from weightcast.log.registry_consensus import RegistryProposer, read_registry
from weightcast.log.replica import Replica
from weightcast.log.rounds import Quorum, Round

SETTINGS = ClusterSettings("cluster", 1.0, 900.0)
QUORUM = Quorum(SETTINGS)


def create_replica(index: int) -> Replica:
    replica = Replica(3, f"{index}", AcceptorState(SETTINGS), [], lambda: 0.0, lambda _: True)
    replica.merge_states(SETTINGS, [], has_every_lease=True)
    replica.is_active = True
    return replica


def increment(registry: Registry) -> Registry:
    return replace(registry, keep_every=(registry.keep_every or 0) + 1)


@pytest.mark.parametrize("seed", range(4))
def test_competing_changes_apply_once_and_reads_never_go_back(seed):
    """Messages are lost and delayed, and origins compete to decide the pending changes."""
    for generator in map(random.Random, range(50 * seed, 50 * seed + 50)):
        replicas = [create_replica(index) for index in range(3)]
        delayed: list[tuple[int, msgspec.Struct]] = []
        observed, results = [0], []

        def write(name, observed=observed, results=results):
            registry = yield from RegistryProposer(QUORUM, name, increment).update_registry()
            results.append(registry.keep_every)
            observed.append(registry.keep_every)

        def read(observed=observed):
            for _ in range(5):
                minimum = max(observed)
                observed.append((yield from read_registry(QUORUM)).keep_every or 0)
                assert observed[-1] >= minimum

        def repair(replica):
            while True:
                yield from catch_up(replica, QUORUM)

        clients = [*map(write, "abc"), read()]
        replies = dict.fromkeys([*clients, *map(repair, replicas)])
        while any(client in replies for client in clients):
            operation = generator.choice(list(replies))
            try:
                for _ in range(generator.randint(1, 6)):
                    action, replies[operation] = operation.send(replies[operation]), {}
                    for index in action.targets if isinstance(action, Round) else ():
                        if (outcome := generator.random()) < 0.15:
                            delayed.append((index, action.request))
                            continue
                        reply = replicas[index].handle_request(action.request)
                        if outcome > 0.25:
                            replies[operation][index] = reply
            except StopIteration:
                del replies[operation]
            if delayed and generator.random() < 0.5:
                index, request = delayed.pop(generator.randrange(len(delayed)))
                replicas[index].handle_request(request)
        assert max(results) == 3


async def test_tags_outlast_the_replacement_of_every_origin(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        log = LogClient(origins.connect())
        await origins.stop_origin(0)
        await log.update_registry(lambda item: item.set_tag("best", 7, may_move=False), 60)

        for index in range(3):
            if index:
                await origins.stop_origin(index, erase_data=True)
            service = await origins.start_origin(index)
            while not service.is_active:
                await asyncio.sleep(0)
            assert service.registry.chosen.registry.tags == (("best", 7),)

        assert (await log.read_registry("best")).get_version("best") == 7


async def test_origins_decide_a_change_whose_proposer_has_stopped(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        proposal = messages.RegistryProposal(messages.Ballot(0, 1, "a"), Registry((("best", 7),)))
        request = messages.AcceptRegistry("cluster", proposal)
        # Without an `await`: a repair between the two votes could decide against the proposal.
        votes = [origins.services[index]._replica.handle_request(request) for index in (0, 1)]
        assert [vote.outcome for vote in votes] == [messages.Outcome.GRANTED] * 2

        registry = await LogClient(origins.connect()).read_registry(timeout_seconds=60)

        assert registry == proposal.registry
        services = origins.services.values()
        await wait_until_async(lambda: all(s.registry.chosen.registry.tags for s in services))


def test_revocation_waits_as_long_as_a_host_may_generate():
    """The origin has missed the higher limit, or has lowered it since."""
    replica = create_replica(0)
    replica.handle_request(messages.AcquireLease("cluster", "a.host@a:1", 1, 1, 1.0, 3600.0))
    replica.handle_request(messages.AcquireLease("cluster", "a.host@a:1", 2, 1, 1.0, 10.0))
    registry = Registry().set_max_pin_seconds(7200.0, SETTINGS).set_max_pin_seconds(5.0, SETTINGS)
    proposal = messages.RegistryProposal(messages.Ballot(0, 1), registry.end_previous_pins(2))
    replica.handle_request(messages.CommitRegistry("cluster", proposal))
    replica.assume_unknown_hosts()

    known, unknown = sorted(record.remaining_seconds for record in replica.hosts.get_records())

    assert replica.pin_limit.seconds == 5.0 and 3601 < known < 7201 < unknown


def test_higher_limit_stays_until_its_pins_have_ended():
    lowered = Registry().set_max_pin_seconds(60.0, SETTINGS)
    changed_again = lowered.set_max_pin_seconds(120.0, SETTINGS)

    def get_limits(registry):
        settings = registry.apply_settings(SETTINGS)
        return settings.max_pin_seconds, settings.enforced_pin_seconds

    assert get_limits(lowered) == (60, 900)
    assert get_limits(lowered.end_previous_pins(lowered.pin_change_count)) == (60, 60)
    assert get_limits(changed_again.end_previous_pins(lowered.pin_change_count)) == (120, 900)
    assert get_limits(lowered.set_max_pin_seconds(1000.0, SETTINGS)) == (1000, 1000)


def test_tag_count_is_bounded_and_a_removal_permits_a_new_tag():
    registry = Registry(tuple((f"t{index}", 1) for index in range(MAX_TAG_COUNT)))
    with pytest.raises(LimitExceededError, match="1024 tags"):
        registry.set_tag("new", 1, may_move=True)
    assert registry.set_tag("t0", 2, may_move=True).get_version("t0") == 2
    assert registry.remove_tag("t0").set_tag("new", 3, may_move=False).get_version("new") == 3


@pytest.mark.parametrize("name", ["", "7", "latest", "a b", "a/b", "é", "a\n", "-a", "a" * 129, 7])
def test_odd_tag_name_is_refused(name):
    with pytest.raises(ConfigurationError, match="is not a tag name"):
        check_tag_name(name)
