"""The part of `weightcast init` that follows the default model's."""

from collections.abc import Callable

from weightcast.catalog.client import read_catalog
from weightcast.errors import WeightcastError
from weightcast.log.bootstrap import complete_model
from weightcast.log.driver import run_operation
from weightcast.transport.persistent import OriginConnections


async def initialize_models(
    origins: OriginConnections, timeout_seconds: float, on_wait: Callable[[str], None]
) -> None:
    """Return once every model is active. One that cannot be delays only the error."""
    errors: list[WeightcastError] = []
    for model in (await read_catalog(origins, timeout_seconds)).models:
        if not model.is_active:
            config = origins.config.select_model(model.name)
            try:
                async with OriginConnections(config, origins.role) as connections:
                    operation = complete_model(len(connections))
                    await run_operation(
                        connections, operation, "start it", timeout_seconds, on_wait
                    )
            except WeightcastError as error:
                errors.append(type(error)(f"model {model.name}: {error}"))
    if errors:
        raise errors[0]
