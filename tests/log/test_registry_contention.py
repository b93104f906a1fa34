"""A change of the registry applies at most once, and commits, however many others compete."""

import contextlib

import pytest

from tests.log.test_registry import QUORUM, create_replica, increment
from weightcast.config import ClusterConfig
from weightcast.errors import OperationTimeoutError
from weightcast.format.version_key import VersionReference
from weightcast.log.messages import AcceptRegistry, Ballot, PrepareRegistry
from weightcast.log.registry_consensus import (
    RECENT_PROPOSER_COUNT,
    RegistryProposer,
    read_registry,
)
from weightcast.log.rounds import Backoff
from weightcast.publisher.tag_commit import tag_base


class Origins:
    def __init__(self):
        self.replicas = [create_replica(index) for index in range(3)]
        self.other_count = self.backoff_count = 0

    def deliver_request(self, request):
        return {index: item.handle_request(request) for index, item in enumerate(self.replicas)}

    def run_operation(self, operation, deliver_request=None, on_backoff=lambda: None):
        replies = None
        while True:
            try:
                action = operation.send(replies)
            except StopIteration as stop:
                return stop.value
            if isinstance(action, Backoff):
                self.backoff_count += 1
                assert self.backoff_count < 100, action
                replies = on_backoff()
            else:
                replies = (deliver_request or self.deliver_request)(action.request)

    def run_increment(self, proposer_id="first", **hooks):
        proposer = RegistryProposer(QUORUM, proposer_id, increment)
        self.run_operation(proposer.update_registry(), **hooks)

    def commit_others(self, count):
        for _ in range(count):
            self.other_count += 1
            self.run_increment(f"other{9999 - self.other_count}")  # An ID breaks a tie of rounds.

    def count_own_changes(self):
        return self.run_operation(read_registry(QUORUM)).keep_every - self.other_count


@pytest.mark.parametrize("earlier_count", [0, RECENT_PROPOSER_COUNT])
@pytest.mark.parametrize("later_count", [100, RECENT_PROPOSER_COUNT])
@pytest.mark.parametrize("is_accepted", [False, True])
def test_unconfirmed_change_never_applies_twice(earlier_count, later_count, is_accepted):
    origins = Origins()
    origins.commit_others(earlier_count)

    def deliver_request(request):
        if origins.other_count > earlier_count or not isinstance(request, AcceptRegistry):
            return origins.deliver_request(request)
        if is_accepted:
            origins.deliver_request(request)
        origins.commit_others(later_count)
        return {}

    is_known = later_count < RECENT_PROPOSER_COUNT
    error = pytest.raises(OperationTimeoutError, match="may have taken effect")
    with contextlib.nullcontext() if is_known else error:
        origins.run_increment(deliver_request=deliver_request)

    assert origins.count_own_changes() == int(is_known or is_accepted)


def test_lost_attempt_is_forgotten_once_a_later_value_is_chosen():
    origins, attempt_count = Origins(), 0

    def deliver_request(request):
        nonlocal attempt_count
        attempt_count += isinstance(request, AcceptRegistry)
        if attempt_count > 3 or not isinstance(request, AcceptRegistry):
            return origins.deliver_request(request)
        origins.commit_others(RECENT_PROPOSER_COUNT // 2)
        return {}

    origins.run_increment(deliver_request=deliver_request)

    assert (attempt_count, origins.count_own_changes()) == (4, 1)


def test_change_commits_although_others_commit_during_each_backoff():
    origins = Origins()
    origins.commit_others(2)
    origins.deliver_request(PrepareRegistry(QUORUM.cluster_id, Ballot(0, 50, "running")))

    origins.run_increment(on_backoff=lambda: origins.commit_others(2))

    assert (origins.other_count, origins.count_own_changes()) == (4, 1)


def test_ballot_of_a_stopped_proposer_costs_one_backoff():
    origins = Origins()
    origins.deliver_request(PrepareRegistry(QUORUM.cluster_id, Ballot(0, 50, "stopped")))

    origins.run_increment()

    assert (origins.backoff_count, origins.count_own_changes()) == (1, 1)


async def test_base_tag_without_remaining_time_raises_a_timeout():
    config = ClusterConfig(origins=("127.0.0.1:1",))
    with pytest.raises(OperationTimeoutError):
        await tag_base(config, VersionReference("default", 1, ""), 0.0)
