"""`weightcast init`."""

import math
import secrets
import sys
import time
from typing import TYPE_CHECKING, Annotated

import typer

from weightcast.cli.options import NewArchiveUrlOption, OriginsOption
from weightcast.config import DEFAULT_MIN_LEASE_SECONDS, ClusterConfig, load_config
from weightcast.errors import ConfigurationError

if TYPE_CHECKING:
    from weightcast.log.entry import ClusterSettings

DEFAULT_LEASE_SECONDS = 60.0
DEFAULT_MAX_PIN_SECONDS = 900.0
PROGRESS_INTERVAL_SECONDS = 5.0


def run_init(
    origins: OriginsOption = None,
    lease_seconds: Annotated[
        float | None,
        typer.Option(
            help="The longest lease, and so the longest that a silent host delays a publish. "
            "A lease lasts about 3 publish intervals.",
            show_default=f"{DEFAULT_LEASE_SECONDS:g}",
        ),
    ] = None,
    min_lease_seconds: Annotated[
        float | None,
        typer.Option(
            help="The shortest lease, unless --lease-seconds is lower. A host stops admitting "
            "requests within a lease of losing the origins.",
            show_default=f"{DEFAULT_MIN_LEASE_SECONDS:g}",
        ),
    ] = None,
    max_pin_seconds: Annotated[
        float | None,
        typer.Option(
            help="How long a request or a session may pin one version.",
            show_default=f"{DEFAULT_MAX_PIN_SECONDS:g}",
        ),
    ] = None,
    archive_url: NewArchiveUrlOption = None,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for every origin.")
    ] = 300.0,
    accept_data_loss: Annotated[
        bool,
        typer.Option(
            "--accept-data-loss",
            help="Continue after a majority of the origins lost their data directories. "
            "Published versions may be lost and their numbers reused.",
        ),
    ] = False,
) -> None:
    """Create the manifest log, once per cluster. It never overwrites an existing log."""
    import uvloop

    from weightcast.archive.objects.bucket import validate_archive_url
    from weightcast.log.entry import ClusterSettings

    given = {
        "lease_seconds": lease_seconds,
        "min_lease_seconds": min_lease_seconds,
        "max_pin_seconds": max_pin_seconds,
    }
    for name, value in given.items():
        if value is not None and not 0 < value < math.inf:
            raise ConfigurationError(f"{name}={value:g} is not a finite number above 0")
    if archive_url is not None:
        validate_archive_url(archive_url := archive_url.rstrip("/"))
    config = load_config(origins)
    proposed = ClusterSettings(
        cluster_id=secrets.token_hex(16),
        lease_seconds=lease_seconds or DEFAULT_LEASE_SECONDS,
        max_pin_seconds=max_pin_seconds or DEFAULT_MAX_PIN_SECONDS,
        origin_count=len(config.require_origins()),
        min_lease_seconds=min_lease_seconds or DEFAULT_MIN_LEASE_SECONDS,
        archive_url=archive_url or "",
    )
    settings = uvloop.run(_initialize(config, proposed, accept_data_loss, timeout_seconds))
    for name, value in given.items():
        if value is not None and value != getattr(settings, name):
            raise ConfigurationError(
                f"the cluster is already initialized with {name}={getattr(settings, name):g}, "
                f"which cannot be changed to {value:g}"
            )
    if archive_url not in (None, settings.archive_url):
        location = settings.archive_url or "the origins' disks"
        raise ConfigurationError(
            f"the cluster already keeps its archive on {location}, "
            f"which cannot be changed to {archive_url}"
        )
    if accept_data_loss:
        print(
            "warning: versions that only the lost origins stored are gone; restart every agent",
            file=sys.stderr,
        )
    print(
        f"{'Initialized' if settings == proposed else 'Already initialized'}: "
        f"cluster_id={settings.cluster_id} origin_count={settings.origin_count} "
        f"lease_seconds={settings.lease_seconds:g} max_pin_seconds={settings.max_pin_seconds:g} "
        f"min_lease_seconds={settings.min_lease_seconds:g}"
        + (f" archive_url={settings.archive_url}" if settings.archive_url else "")
    )


async def _initialize(
    config: ClusterConfig,
    proposed: "ClusterSettings",
    accept_data_loss: bool,
    timeout_seconds: float,
) -> "ClusterSettings":
    from weightcast.archive.objects.setup import prepare_storage, wait_for_claim
    from weightcast.log.bootstrap import initialize_cluster, is_cluster_new
    from weightcast.log.driver import run_operation
    from weightcast.transport.persistent import OriginConnections
    from weightcast.transport.router import Role

    report_time = time.monotonic() + 1.0

    def report_wait(cause: str) -> None:
        nonlocal report_time
        if time.monotonic() >= report_time:
            report_time = time.monotonic() + PROGRESS_INTERVAL_SECONDS
            print(f"waiting: {cause}", file=sys.stderr)

    async with OriginConnections(config, Role.PUBLISH) as connections:
        description = "initialize the cluster"
        if bool(proposed.archive_url) and await run_operation(
            connections, is_cluster_new(len(connections)), description, timeout_seconds, report_wait
        ):
            await prepare_storage(connections, proposed, timeout_seconds)
        operation = initialize_cluster(proposed, accept_data_loss)
        settings = await run_operation(
            connections, operation, description, timeout_seconds, report_wait
        )
        if settings.archive_url:
            await wait_for_claim(connections, timeout_seconds)
        return settings
