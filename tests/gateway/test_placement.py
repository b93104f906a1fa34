"""How long a gateway acts on the planner's answers."""

import asyncio
from unittest import mock

from tests.support.cluster import wait_until_async
from weightcast.gateway import placement


async def test_refusal_expires_before_the_next_query(monkeypatch):
    monkeypatch.setattr(placement, "QUERY_INTERVAL_SECONDS", 3600.0)
    view = mock.Mock(request_version=mock.AsyncMock(return_value="no slot"))
    queries, pin = placement.PlacementQueries(mock.Mock(), view, mock.Mock()), mock.Mock()
    try:
        assert queries.request_holder(pin, False) == ""
        await asyncio.sleep(0)
        assert queries.request_holder(pin, False) == "no slot"
        await wait_until_async(lambda: queries.request_holder(pin, False) == "")
        assert view.request_version.await_count == 1
    finally:
        await queries.close()


async def test_request_is_renewed_while_the_planning_origin_does_not_answer(monkeypatch):
    """The other origins would otherwise forget it, and the next planner cancel its reload."""

    async def request_version(*_):
        await has_answered.wait()
        return "no slot"

    monkeypatch.setattr(placement, "QUERY_INTERVAL_SECONDS", 0.01)
    has_answered = asyncio.Event()
    view = mock.Mock(request_version=mock.AsyncMock(side_effect=request_version))
    queries, pin = placement.PlacementQueries(mock.Mock(), view, mock.Mock()), mock.Mock()
    try:
        await wait_until_async(
            lambda: queries.request_holder(pin, False) or view.request_version.await_count >= 2
        )
        has_answered.set()
        await wait_until_async(lambda: queries.request_holder(pin, False) == "no slot")
    finally:
        await queries.close()
