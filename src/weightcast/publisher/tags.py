"""Tags: names of versions, which keep those in the archive.

The modules that load numpy are imported on demand, because they double a command's time.
"""

from collections.abc import Sequence

from weightcast.config import DEFAULT_MODEL, ClusterConfig, TlsConfig, load_config
from weightcast.log.client import DEFAULT_TIMEOUT_SECONDS, LogClient
from weightcast.log.registry import (
    Registry,
    check_tag_name,
)
from weightcast.system.loop_thread import run_blocking
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


def tag_version(
    version: int | str,
    name: str,
    *,
    move: bool = False,
    model: str = DEFAULT_MODEL,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    origins: str | Sequence[str] | None = None,
    publish_token: str | None = None,
    tls: TlsConfig | None = None,
) -> int:
    """Keep `version` in the archive until `remove_tag(name)`, and return its number. Idempotent.

    It raises VersionUnavailableError for a version that is revoked or no longer archived, and
    ConfigurationError if `name` is another version's, unless `move` is true.
    """
    from weightcast.publisher.tag_commit import commit_tag

    config = load_config(origins, publish_token=publish_token, tls=tls, model=model)
    return run_blocking(commit_tag(config, version, name, timeout_seconds, may_move=move))


def remove_tag(
    name: str,
    *,
    model: str = DEFAULT_MODEL,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    origins: str | Sequence[str] | None = None,
    publish_token: str | None = None,
    tls: TlsConfig | None = None,
) -> None:
    """Raises VersionUnavailableError if there is no such tag."""
    config = load_config(origins, publish_token=publish_token, tls=tls, model=model)
    run_blocking(commit_untag(config, name, timeout_seconds))


def list_tags(
    *,
    model: str = DEFAULT_MODEL,
    archive_url: str | None = None,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    origins: str | Sequence[str] | None = None,
    fleet_token: str | None = None,
    tls: TlsConfig | None = None,
) -> dict[str, int]:
    """Return the version of each tag, in order of name."""
    config = load_config(origins, fleet_token=fleet_token, tls=tls, model=model)

    async def read_registry() -> Registry:
        if archive_url is None:
            async with OriginConnections(config, Role.FLEET) as connections:
                return await LogClient(connections).read_registry(timeout_seconds=timeout_seconds)
        from weightcast.archive.access import open_archive

        async with open_archive(config, archive_url) as (log, _):
            return await log.read_registry(timeout_seconds=timeout_seconds)

    return dict(run_blocking(read_registry()).tags)


async def commit_untag(
    config: ClusterConfig, name: str, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
) -> None:
    check_tag_name(name)
    async with OriginConnections(config, Role.PUBLISH) as origins:
        await LogClient(origins).update_registry(
            lambda registry: registry.remove_tag(name), timeout_seconds
        )
