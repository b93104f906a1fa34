"""`weightcast.list_models`."""

from collections.abc import Sequence
from dataclasses import dataclass

from weightcast.catalog.client import read_catalog
from weightcast.catalog.messages import ModelSummary
from weightcast.config import TlsConfig, load_config
from weightcast.log.entry import get_version
from weightcast.system.loop_thread import run_blocking
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


@dataclass(frozen=True)
class ModelInfo:
    name: str
    version: int  # The newest, or 0.
    digest: str | None
    published_at: str | None
    base_model: str | None  # Set for an adapter.
    base_version: int | None
    revoked_versions: list[int]
    error: str | None  # Why no majority serves the model. The other fields may then be outdated.


def list_models(
    *,
    origins: str | Sequence[str] | None = None,
    fleet_token: str | None = None,
    tls: TlsConfig | None = None,
    timeout_seconds: float = 15.0,
) -> list[ModelInfo]:
    """Return the cluster's models in the order of their names, read from a majority."""
    config = load_config(origins, fleet_token=fleet_token, tls=tls)

    async def read_summaries() -> list[ModelSummary]:
        async with OriginConnections(config, Role.FLEET) as connections:
            return (await read_catalog(connections, timeout_seconds)).models

    return [_describe_model(summary) for summary in run_blocking(read_summaries())]


def _describe_model(summary: ModelSummary) -> ModelInfo:
    head = summary.head
    base = head.base if head else None
    return ModelInfo(
        summary.name,
        get_version(head),
        head.digest if head else None,
        head.published_at if head else None,
        base.model if base else None,
        base.version if base else None,
        [version for version in summary.revoked_versions if version > 0],
        None if summary.is_active else summary.recovery_cause or "too few origins have it",
    )
