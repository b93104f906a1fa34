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
