"""`init` starts the models of a restored cluster together."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from weightcast.catalog import initialization
from weightcast.catalog.messages import CatalogUpdate, ModelSummary
from weightcast.errors import NotReadyError


async def test_models_start_concurrently_and_an_error_stops_no_other(monkeypatch):
    started_counts, running_counts = [], []

    async def run_operation(*_):
        started_counts.append(count := len(started_counts) + 1)
        running_counts.append(count - len(ended_counts))
        await asyncio.sleep(0)
        ended_counts.append(count)
        if count == 2:
            raise NotReadyError("it is recovering")

    ended_counts = []
    catalog = CatalogUpdate("cluster", [ModelSummary(f"m{index}", "id") for index in range(200)])
    connections = MagicMock()
    connections.__aexit__.return_value = False
    monkeypatch.setattr(initialization, "read_catalog", AsyncMock(return_value=catalog))
    monkeypatch.setattr(initialization, "OriginConnections", Mock(return_value=connections))
    monkeypatch.setattr(initialization, "run_operation", run_operation)

    with pytest.raises(NotReadyError, match="model m1: it is recovering"):
        await initialization.initialize_models(Mock(), 60.0, Mock())

    assert len(ended_counts) == 200
    assert max(running_counts) == 64
