"""Reads and changes the settings of a running cluster."""

from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from weightcast.config import DEFAULT_MODEL, ClusterConfig, TlsConfig, load_config
from weightcast.log.client import DEFAULT_TIMEOUT_SECONDS, LogClient
from weightcast.log.entry import ClusterSettings
from weightcast.log.registry import Registry, check_keep_every, check_max_pin_seconds
from weightcast.publisher.base_tags import tag_kept_bases
from weightcast.system.loop_thread import run_blocking
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

SETTING_NAMES = (
    "max_pin_seconds",
    "enforced_pin_seconds",
    "keep_every",
    "lease_seconds",
    "min_lease_seconds",
    "origin_count",
    "archive_url",
    "cluster_id",
)


def read_settings(
    *,
    model: str = DEFAULT_MODEL,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    origins: str | Sequence[str] | None = None,
    fleet_token: str | None = None,
    tls: TlsConfig | None = None,
) -> dict[str, Any]:
    """Return the current value of each of SETTING_NAMES, read from a majority of the origins."""
    config = load_config(origins, fleet_token=fleet_token, tls=tls, model=model)

    async def read_live_settings() -> ClusterSettings:
        async with OriginConnections(config, Role.FLEET) as connections:
            log = LogClient(connections)
            registry = await log.read_registry(timeout_seconds=timeout_seconds)
            return registry.apply_settings(await log.read_settings())

    return _format_settings(run_blocking(read_live_settings()))


def update_settings(
    *,
    max_pin_seconds: float | None = None,
    keep_every: int | None = None,
    model: str = DEFAULT_MODEL,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    origins: str | Sequence[str] | None = None,
    publish_token: str | None = None,
    tls: TlsConfig | None = None,
) -> dict[str, Any]:
    """Change the given settings durably and together, and return all, like `read_settings`.

    A lower `max_pin_seconds` is enforced once the pins that began under the higher one have ended.
    """
    if max_pin_seconds is not None:
        check_max_pin_seconds(max_pin_seconds)
    if keep_every is not None:
        check_keep_every(keep_every)
    config = load_config(origins, publish_token=publish_token, tls=tls, model=model)
    update = commit_settings(config, max_pin_seconds, keep_every, timeout_seconds)
    return _format_settings(run_blocking(update))


async def commit_settings(
    config: ClusterConfig,
    max_pin_seconds: float | None,
    keep_every: int | None,
    timeout_seconds: float,
) -> ClusterSettings:
    def change_settings(registry: Registry) -> Registry:
        if max_pin_seconds is not None:
            registry = registry.set_max_pin_seconds(float(max_pin_seconds), settings)
        return registry if keep_every is None else replace(registry, keep_every=keep_every)

    async with OriginConnections(config, Role.PUBLISH) as origins:
        log = LogClient(origins)
        settings = await log.read_settings(timeout_seconds=timeout_seconds)
        if keep_every:
            await tag_kept_bases(origins, keep_every, timeout_seconds, is_set=False)
        registry = await log.update_registry(change_settings, timeout_seconds)
        if keep_every:
            await tag_kept_bases(origins, keep_every, timeout_seconds, is_set=True)
    return registry.apply_settings(settings)


def _format_settings(settings: ClusterSettings) -> dict[str, Any]:
    return {name: getattr(settings, name) for name in SETTING_NAMES}
