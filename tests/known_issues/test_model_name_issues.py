"""Open bugs of model names. docs/known-issues.md lists them."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from weightcast.catalog.messages import CatalogUpdate, ModelSummary, RegisterModel
from weightcast.origin.models.registry import ModelRegistry


def create_registry(directory) -> ModelRegistry:
    async def add_model(name: str) -> None:
        registry.models[name] = Mock()

    default = MagicMock()
    default.log.settings.cluster_id = "cluster"
    default.log.archive.confirm_ownership = AsyncMock()
    registry = ModelRegistry(Mock(), "origin", directory, Mock(), default)
    registry._add_model = add_model
    registry._recovery_finished.set()
    return registry


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="origins merge their registries")
async def test_simultaneous_first_publishes_create_no_names_that_differ_only_in_case(tmp_path):
    first, second = create_registry(tmp_path), create_registry(tmp_path)
    await first._register_model(Mock(), RegisterModel("cluster", "policy"))
    await second._register_model(Mock(), RegisterModel("cluster", "Policy"))

    summaries = [ModelSummary(name, "id") for name in second.models]
    first._handle_peer_update(Mock(), CatalogUpdate("cluster", summaries))
    await asyncio.gather(*first._tasks)

    assert not {"policy", "Policy"} <= first.models.keys()
