"""The part of `weightcast init` that follows the default model's."""

import asyncio
from collections.abc import Callable

from weightcast.catalog.client import read_catalog
from weightcast.errors import WeightcastError
from weightcast.log.bootstrap import complete_model
from weightcast.log.driver import run_operation
from weightcast.system.tasks import run_all
from weightcast.transport.persistent import OriginConnections

# Models that wait for `init` keep polling their peers, which makes every round slow.
MAX_CONCURRENT_MODEL_COUNT = 64


async def initialize_models(
    origins: OriginConnections, timeout_seconds: float, on_wait: Callable[[str], None]
) -> None:
    """Return once every model is active. One that cannot be delays only the error."""
    errors: dict[str, WeightcastError] = {}
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_MODEL_COUNT)

    async def initialize_model(name: str) -> None:
        config = origins.config.select_model(name)
        try:
            async with semaphore, OriginConnections(config, origins.role) as connections:
                operation = complete_model(len(connections))
                await run_operation(connections, operation, "start it", timeout_seconds, on_wait)
        except WeightcastError as error:
            errors[name] = type(error)(f"model {name}: {error}")

    models = (await read_catalog(origins, timeout_seconds)).models
    await run_all(initialize_model(model.name) for model in models if not model.is_active)
    if errors:
        raise errors[min(errors)]
