"""The duration of a lease, and the release of a previous agent's lease."""

import math
import shutil

import pytest

from tests.support.log_scenarios import create_log
from weightcast.agent.holder_file import HOLDER_FILE, exchange_holder_id
from weightcast.errors import LimitExceededError
from weightcast.log.entry import ClusterSettings
from weightcast.log.lease_duration import LeaseDurationPolicy
from weightcast.log.lease_holder import LeaseHolder
from weightcast.log.messages import AcceptorState, AcquireLease
from weightcast.log.replica import Replica
from weightcast.log.rounds import Quorum
from weightcast.versions.layout import ADMISSION_FILE

SETTINGS = ClusterSettings("cluster", 60.0, 900.0)


def compute_duration(
    intervals, pause_seconds=0.0, lag=0, host_count=1, renewal_seconds=0.0, settings=SETTINGS
):
    """The host starts on an empty log, and sees one version after each of `intervals`."""
    now_seconds = 0.0
    policy = LeaseDurationPolicy(settings, 0, lambda: now_seconds)
    for version, interval_seconds in enumerate(intervals, start=1):
        now_seconds += interval_seconds
        policy.observe_head(version)
    now_seconds += pause_seconds
    policy.renewal_seconds = renewal_seconds
    return policy.compute_duration_seconds(len(intervals) - lag, host_count)


@pytest.mark.parametrize(
    ("arguments", "expected_seconds"),
    [
        pytest.param({"intervals": [3] * 9}, 9, id="three intervals"),
        pytest.param({"intervals": [300] * 9}, 60, id="upper bound"),
        pytest.param({"intervals": [0.01] * 50}, 8, id="lower bound"),
        pytest.param({"intervals": [600]}, 8, id="first version"),
        pytest.param({"intervals": [600, 120, 3]}, 9, id="slow first step"),
        pytest.param({"intervals": [10] * 9 + [0.01] * 3}, 30, id="short burst"),
        pytest.param({"intervals": [300] * 9 + [3] * 4}, 9, id="faster learner"),
        pytest.param({"intervals": [3] * 9, "pause_seconds": 25}, 25, id="pause"),
        pytest.param({"intervals": [3] * 9 + [500]}, 9, id="after a pause"),
        pytest.param({"intervals": [10] * 9, "lag": 1}, 20, id="lagging host"),
        pytest.param({"intervals": [10] * 9, "lag": 3}, 10, id="host at the lag limit"),
        pytest.param({"intervals": [3] * 9, "host_count": 10_000}, 40, id="large fleet"),
        pytest.param({"intervals": [3] * 9, "renewal_seconds": 2}, 32, id="overload"),
        pytest.param({"intervals": [3], "settings": ClusterSettings("c", 2, 9)}, 2, id="low bound"),
    ],
)
def test_duration_follows_the_cadence_within_bounds(arguments, expected_seconds):
    assert compute_duration(**arguments) == pytest.approx(expected_seconds)


def create_active_replica() -> Replica:
    replica = Replica(3, "id", AcceptorState(SETTINGS), create_log(1), lambda: 0.0, bool)
    replica.merge_states(SETTINGS, [], has_every_lease=True)
    replica.is_active = True
    return replica


@pytest.mark.parametrize("duration_seconds", [0.0, 60.1, math.nan])
def test_origin_refuses_a_duration_that_a_restart_would_not_outlast(duration_seconds):
    with pytest.raises(LimitExceededError, match="duration_seconds"):
        create_active_replica().handle_request(AcquireLease("cluster", "a", 1, 1, duration_seconds))


def test_holder_learns_the_host_count_from_the_votes():
    replica = create_active_replica()
    replica.handle_request(AcquireLease("cluster", "other", 1, 1, 8.0))
    holder = LeaseHolder(Quorum(SETTINGS), "host", 1, lambda: 0.0, lambda *_: None)
    holder.set_serving_version(1)
    renewal = holder.renew_lease(8.0)
    with pytest.raises(StopIteration):
        renewal.send({0: replica.handle_request(next(renewal).request)})
    assert holder.host_count == 2


def test_only_the_holder_of_the_same_admission_file_is_released(tmp_path):
    directory = tmp_path / "agent"
    directory.mkdir()
    (directory / ADMISSION_FILE).touch()
    assert exchange_holder_id(directory, "host:1", "first") == ""
    assert exchange_holder_id(directory, "host:1", "second") == "first"
    copy = shutil.copytree(directory, tmp_path / "copy")
    assert exchange_holder_id(copy, "host:1", "third") == ""
    assert exchange_holder_id(directory, "clone:1", "fourth") == ""
    (directory / HOLDER_FILE).write_bytes(b"\xff\n\xff")
    assert exchange_holder_id(directory, "clone:1", "fifth") == ""
