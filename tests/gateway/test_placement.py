"""How long a gateway acts on the allocator's answers."""

import asyncio
from unittest import mock

import pytest

from tests.support.cluster import wait_until_async
from weightcast.fleet.messages import VersionPlacement
from weightcast.gateway import placement

REFUSAL, NO_ANSWER = VersionPlacement("no archive"), VersionPlacement()


async def test_refusal_expires_before_the_next_query(monkeypatch):
    monkeypatch.setattr(placement, "QUERY_INTERVAL_SECONDS", 3600.0)
    view = mock.Mock(request_version=mock.AsyncMock(return_value=REFUSAL))
    queries = placement.PlacementQueries(mock.Mock(), view, mock.Mock())
    try:
        assert queries.request_holder(1) == NO_ANSWER
        await asyncio.sleep(0)
        assert queries.request_holder(1) == REFUSAL
        await wait_until_async(lambda: queries.request_holder(1) == NO_ANSWER)
        assert view.request_version.await_count == 1
    finally:
        await queries.close()


async def test_request_is_renewed_while_the_planning_origin_does_not_answer(monkeypatch):
    """The other origins would otherwise forget it, and the next planner cancel its reload."""

    async def request_version(*_):
        await has_answered.wait()
        return REFUSAL

    monkeypatch.setattr(placement, "QUERY_INTERVAL_SECONDS", 0.01)
    has_answered = asyncio.Event()
    view = mock.Mock(request_version=mock.AsyncMock(side_effect=request_version))
    queries = placement.PlacementQueries(mock.Mock(), view, mock.Mock())
    try:
        await wait_until_async(
            lambda: queries.request_holder(1).refusal or view.request_version.await_count >= 2
        )
        has_answered.set()
        await wait_until_async(lambda: queries.request_holder(1) == REFUSAL)
    finally:
        await queries.close()


async def test_running_request_renews_the_demand_for_a_substitute(monkeypatch):
    sleep = mock.AsyncMock(side_effect=[None, TimeoutError])
    monkeypatch.setattr(placement, "asyncio", mock.Mock(sleep=sleep))
    table = mock.Mock(find_unreachable_versions=lambda: {1, 9})
    queries = placement.PlacementQueries(None, mock.Mock(head_version=9), table)
    queries.request_holder = mock.Mock()
    with pytest.raises(TimeoutError):
        await queries.renew_requests([mock.Mock(pin=mock.Mock(version=v)) for v in (1, 2, 9)])
    assert [call.args[0] for call in queries.request_holder.call_args_list] == [1]
