"""Open bugs in the choice of a host for a reload. Each test asserts the correct behavior."""

import pytest

from tests.fleet import test_planner
from tests.fleet.test_engine_planner import HEAD_VERSION
from tests.fleet.test_unreachable_holders import create_outages

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_training_displaces_an_evaluation_on_another_kind_of_engine():
    fleet = test_planner.Fleet({2: 0, HEAD_VERSION: 0}, {1: 0, HEAD_VERSION: 0})
    fleet.hosts[0].engine_fingerprint, fleet.hosts[1].engine_fingerprint = b"a", b"b"
    options = {"evaluation_versions": {1}, "session_counts": {1: 1}}
    fleet.converge([2], **options)
    fleet.converge([1, 2], outages=create_outages({"h0:1"}, 2), **options)
    assert fleet.get_retained()[1] == (2,)
