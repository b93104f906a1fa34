"""When a leader replaces a member that keeps activating versions, but too late."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from weightcast.replica import leader


@pytest.mark.parametrize(
    ("version_lag", "interval_seconds", "is_replaced"),
    [(4, 1, True), (3, 1, False), (4, 20, False)],
)
def test_member_is_replaced_if_a_standby_sees_it_stay_too_far_behind(
    monkeypatch, version_lag, interval_seconds, is_replaced
):
    link, clock = leader.MemberLink(MagicMock(), MagicMock()), MagicMock()
    monkeypatch.setattr(leader, "get_boot_seconds", clock)
    for version in range(1, 62, interval_seconds):
        clock.return_value = 100 + version
        link.state = SimpleNamespace(progress_boot_seconds=version, resident_versions=[version])
        lag_seconds = link.compute_lag_seconds(version + version_lag)
        assert lag_seconds < version
    assert (lag_seconds >= leader.STANDBY_TAKEOVER_SECONDS) == is_replaced
