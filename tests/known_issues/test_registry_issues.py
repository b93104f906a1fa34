"""Open bugs of concurrent changes of tags and settings. docs/known-issues.md lists them."""

import pytest

from tests.log.test_registry import QUORUM, create_replica, increment
from tests.support.adapters import AdapterRun
from weightcast.config import ClusterConfig
from weightcast.errors import ConfigurationError, LimitExceededError, OperationTimeoutError
from weightcast.format.version_key import VersionReference
from weightcast.log import registry
from weightcast.log.messages import AcceptRegistry
from weightcast.log.registry_consensus import RegistryProposer, read_registry
from weightcast.log.rounds import Backoff
from weightcast.publisher.tag_commit import tag_base


def run_operation(replicas, operation, filter_replies=lambda _, replies: replies, on_backoff=None):
    replies = None
    while True:
        try:
            action = operation.send(replies)
        except StopIteration as stop:
            return stop.value
        if isinstance(action, Backoff):
            replies = on_backoff and on_backoff()
        else:
            replies = {i: replicas[i].handle_request(action.request) for i in action.targets}
            replies = filter_replies(action.request, replies)


def create_increment(proposer_id: str):
    return RegistryProposer(QUORUM, proposer_id, increment).update_registry()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only 32 proposers are remembered")
def test_change_applies_once_although_many_others_precede_its_retry():
    replicas, other_ids = [create_replica(index) for index in range(3)], []

    def drop_first_accept_replies(request, replies):
        if other_ids or not isinstance(request, AcceptRegistry):
            return replies
        other_ids.extend(f"other{index}" for index in range(100))
        for proposer_id in other_ids:
            run_operation(replicas, create_increment(proposer_id))
        return {}

    run_operation(replicas, create_increment("first"), drop_first_accept_replies)

    assert run_operation(replicas, read_registry(QUORUM)).keep_every == 101


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its ballot predates its backoff")
def test_change_commits_although_others_commit_during_each_backoff():
    replicas, other_ids = [create_replica(index) for index in range(3)], []

    def commit_other_changes():
        assert len(other_ids) < 200, "the change has lost 100 ballots"
        for _ in range(2):
            other_ids.append(f"other{999 - len(other_ids)}")  # An ID breaks a tie of rounds.
            run_operation(replicas, create_increment(other_ids[-1]))

    commit_other_changes()
    run_operation(replicas, create_increment("first"), on_backoff=commit_other_changes)


@pytest.mark.xfail(strict=True, raises=ConfigurationError, reason="0 counts as a user's argument")
async def test_adapter_publish_without_time_for_its_base_tag_raises_a_timeout(start_cluster):
    config: ClusterConfig = start_cluster(origin_count=1, agent_count=0, gateway_count=0).config
    with pytest.raises(OperationTimeoutError):
        await tag_base(config.select_model("math"), VersionReference("default", 1, ""), 0.0)


@pytest.mark.xfail(strict=True, raises=LimitExceededError, reason="it shares the limit on tags")
def test_adapters_change_their_base_at_the_limit_on_tags(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(registry, "MAX_TAG_COUNT", 2)  # As is the limit on models.
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    run = AdapterRun(tmp_path)
    for _ in range(2):
        base = "default", run.publish_base().version
        for model in ("math", "code"):
            run.publish_adapter(model, base)
