"""A summary of every model, as `weightcast status` prints it."""

import asyncio

from weightcast.catalog.messages import CatalogUpdate, ModelSummary, ReadCatalog
from weightcast.catalog.operations import merge_summaries
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import WeightcastError
from weightcast.fleet.status import FleetStatus, ModelStatus, read_fleet_status
from weightcast.fleet.timing import ORIGIN_REPLY_TIMEOUT_SECONDS
from weightcast.log.entry import get_version
from weightcast.transport.persistent import OriginConnections, PersistentConnection

MAX_CONCURRENT_READ_COUNT = 32


async def read_cluster_status(origins: OriginConnections) -> FleetStatus:
    """Return the default model's status, with `models`. One reachable origin is enough."""
    status = await read_fleet_status(origins)
    addresses = {origin.address for origin in status.origins if origin.state != "unreachable"}
    summaries: dict[str, list[ModelSummary]] = {}
    for models in await asyncio.gather(
        *(_read_models(o) for o in origins if o.address in addresses)
    ):
        for model in models:
            summaries.setdefault(model.name, []).append(model)
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_READ_COUNT)

    async def read_model(model: ModelSummary) -> ModelStatus:
        if model.head and model.head.base:  # It has no roster, and a connection would wake it.
            return ModelStatus(model.name, model.head.version, model.head.base.model)
        fleet = status
        try:
            if model.name != DEFAULT_MODEL:
                config = origins.config.select_model(model.name)
                async with semaphore, OriginConnections(config, origins.role) as model_origins:
                    fleet = await read_fleet_status(model_origins)
        except WeightcastError as error:
            return ModelStatus(model.name, get_version(model.head), error=str(error))
        return ModelStatus(model.name, fleet.head_version, "", fleet.totals, fleet.failures)

    if len(summaries) > 1:
        if not (status.head_version or status.hosts):
            del summaries[DEFAULT_MODEL]
        models = [merge_summaries(items) for _, items in sorted(summaries.items())]
        status.models = await asyncio.gather(*map(read_model, models))
    return status


async def _read_models(origin: PersistentConnection) -> list[ModelSummary]:
    try:
        timeout_seconds = ORIGIN_REPLY_TIMEOUT_SECONDS
        return (
            await origin.call(ReadCatalog(), CatalogUpdate, timeout_seconds=timeout_seconds)
        ).models
    except WeightcastError:  # `FleetStatus.origins` has the cause.
        return []
