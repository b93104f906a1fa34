"""`weightcast init`."""

import math
import secrets
import sys
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from weightcast.cli.options import (
    HeadVersionsOption,
    NewArchiveUrlOption,
    OnlyDefaultModelOption,
    OriginsOption,
    PreviousClusterStoppedOption,
    parse_head_versions,
)
from weightcast.cli.output import print_result
from weightcast.config import DEFAULT_MIN_LEASE_SECONDS, ClusterConfig, load_config
from weightcast.errors import ConfigurationError

if TYPE_CHECKING:
    from weightcast.log.entry import ClusterSettings
    from weightcast.log.registry import Registry

DEFAULT_LEASE_SECONDS = 60.0
DEFAULT_MAX_PIN_SECONDS = 900.0
PROGRESS_INTERVAL_SECONDS = 5.0
_LIVE_NAMES = ("max_pin_seconds", "keep_every")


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
    keep_every: Annotated[
        int | None,
        typer.Option(
            metavar="N",
            help="Keep each version whose number is a multiple of N in the archive.",
            show_default="0, which keeps none",
        ),
    ] = None,
    archive_url: NewArchiveUrlOption = None,
    previous_cluster_stopped: PreviousClusterStoppedOption = False,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for every origin.")
    ] = 300.0,
    accept_data_loss: Annotated[
        bool,
        typer.Option(
            "--accept-data-loss",
            help="With an archive URL, continue after a majority of the origins lost their data "
            "directories. Without one, run `weightcast restore` on a remaining directory.",
        ),
    ] = False,
    next_version: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="Declare that the storage of --archive-url has returned to a backup, and serve "
            "its head under this number. It must be above every version that was ever published.",
        ),
    ] = None,
    head_version: HeadVersionsOption = None,
    only_default_model: OnlyDefaultModelOption = False,
) -> None:
    """Create the manifest log, or complete a restore. It never overwrites an existing log."""
    import uvloop

    from weightcast.archive.objects.bucket import validate_archive_url
    from weightcast.log.entry import ClusterSettings
    from weightcast.log.registry import check_keep_every
    from weightcast.log.restore_entry import MAX_NEXT_VERSION

    given = {
        "lease_seconds": lease_seconds,
        "min_lease_seconds": min_lease_seconds,
        "max_pin_seconds": max_pin_seconds,
    }
    for name, value in given.items():
        if value is not None and not 0 < value < math.inf:
            raise ConfigurationError(f"{name}={value:g} is not a finite number above 0")
    if keep_every is not None:
        check_keep_every(keep_every)
    given["keep_every"] = keep_every
    if archive_url is not None:
        validate_archive_url(archive_url := archive_url.rstrip("/"))
    if (head_versions := parse_head_versions(head_version)) and next_version is None:
        raise ConfigurationError("--head-version needs --next-version")
    if only_default_model and next_version is None:
        raise ConfigurationError("--only-default-model needs --next-version")
    if next_version is not None and archive_url is None:
        raise ConfigurationError(
            "--next-version needs --archive-url; without an archive URL, run `weightcast restore`"
        )
    if (next_version or 0) > MAX_NEXT_VERSION:
        raise ConfigurationError(f"{next_version=} must be at most {MAX_NEXT_VERSION}")
    config = load_config(origins)
    proposed = ClusterSettings(
        cluster_id=secrets.token_hex(16),
        lease_seconds=lease_seconds or DEFAULT_LEASE_SECONDS,
        max_pin_seconds=max_pin_seconds or DEFAULT_MAX_PIN_SECONDS,
        origin_count=len(config.require_origins()),
        min_lease_seconds=min_lease_seconds or DEFAULT_MIN_LEASE_SECONDS,
        archive_url=archive_url or "",
        restored_version=next_version or 0,
        keep_every=keep_every or 0,
        may_have_lost_models=next_version is not None and not only_default_model,
    )
    check_options = partial(_check_options, given, archive_url, next_version, only_default_model)
    settings, is_restored = uvloop.run(
        _initialize(
            config,
            proposed,
            check_options,
            head_versions,
            accept_data_loss,
            timeout_seconds,
            inherits_pin_seconds=max_pin_seconds is None,
            inherits_keep_every=keep_every is None,
            is_previous_cluster_stopped=previous_cluster_stopped,
        )
    )
    is_new = settings.cluster_id == proposed.cluster_id
    if archive_url and (max_pin_seconds or keep_every is not None):
        uvloop.run(
            _override_settings(config, max_pin_seconds, keep_every, timeout_seconds, is_new=is_new)
        )
    pin_seconds = uvloop.run(_read_pin_seconds(config, settings, timeout_seconds))
    outcome = "Initialized" if is_new else "Already initialized"
    print_result(
        f"{'Restored' if is_restored else outcome}: "
        f"cluster_id={settings.cluster_id} origin_count={settings.origin_count} "
        f"lease_seconds={settings.lease_seconds:g} max_pin_seconds={pin_seconds:g} "
        f"min_lease_seconds={settings.min_lease_seconds:g}"
        + (f" archive_url={settings.archive_url}" if settings.archive_url else "")
    )


def _check_options(
    given: dict[str, float | None],
    archive_url: str | None,
    next_version: int | None,
    has_only_default_model: bool,
    settings: "ClusterSettings",
) -> None:
    """Raise ConfigurationError if an option that is not None differs from `settings`."""
    if next_version not in (None, settings.restored_version):
        raise ConfigurationError(
            f"{next_version=} was not applied, because the origins already belong to a cluster: "
            "start them on empty directories, and repeat the command"
        )
    if has_only_default_model and settings.may_have_lost_models:
        raise ConfigurationError(
            "--only-default-model was not applied, because the cluster is already restored: start "
            "the origins on empty directories, and repeat it with a higher --next-version"
        )
    for name, value in given.items():
        if value is not None and value != getattr(settings, name):
            raise ConfigurationError(
                f"the cluster is already initialized with {name}={getattr(settings, name):g}, "
                f"which cannot be changed to {value:g}"
                + f" here: run `weightcast config set {name} {value:g}`"
                * (name in _LIVE_NAMES)
            )
    if archive_url not in (None, settings.archive_url):
        location = settings.archive_url or "the origins' disks"
        raise ConfigurationError(
            f"the cluster already keeps its archive on {location}, "
            f"which cannot be changed to {archive_url}"
        )


async def _read_pin_seconds(
    config: ClusterConfig, settings: "ClusterSettings", timeout_seconds: float
) -> float:
    """Return the default model's `max_pin_seconds`, which `config set` may have changed."""
    from weightcast.log.client import LogClient
    from weightcast.transport.persistent import OriginConnections
    from weightcast.transport.router import Role

    async with OriginConnections(config, Role.PUBLISH) as origins:
        registry = await LogClient(origins).read_registry(timeout_seconds=timeout_seconds)
    return registry.apply_settings(settings).max_pin_seconds


async def _override_settings(
    config: ClusterConfig,
    max_pin_seconds: float | None,
    keep_every: int | None,
    timeout_seconds: float,
    *,
    is_new: bool,
) -> None:
    """The options of a new cluster replace what each model has inherited from the archive.

    Otherwise a different value raises ConfigurationError: `config set` may have chosen it.
    """
    from weightcast.catalog.client import read_catalog
    from weightcast.log.client import LogClient
    from weightcast.publisher.settings import commit_settings
    from weightcast.transport.persistent import OriginConnections
    from weightcast.transport.router import Role

    async with OriginConnections(config, Role.PUBLISH) as origins:
        catalog = await read_catalog(origins, timeout_seconds)
    for model_config in (config.select_model(model.name) for model in catalog.models):
        async with OriginConnections(model_config, Role.PUBLISH) as origins:
            registry = await LogClient(origins).read_registry(timeout_seconds=timeout_seconds)
        if not is_new:
            _check_live_settings(registry, model_config.model, (max_pin_seconds, keep_every))
        elif registry.max_pin_seconds is not None or registry.keep_every is not None:
            await commit_settings(model_config, max_pin_seconds, keep_every, timeout_seconds)


def _check_live_settings(registry: "Registry", model: str, values: Iterable[float | None]) -> None:
    """`values` has the option for each of _LIVE_NAMES."""
    for name, value in zip(_LIVE_NAMES, values, strict=True):
        if value is not None and (current := getattr(registry, name)) not in (None, value):
            raise ConfigurationError(
                f"the cluster is already initialized, and its model {model} has {name}="
                f"{current:g}, from the archive or from `config set`: run `weightcast config set "
                f"{name} {value:g} --model {model}`, or omit the option"
            )


async def _check_restored_head(
    config: ClusterConfig, restored_version: int, head_version: int, timeout_seconds: float
) -> None:
    """Raise ConfigurationError if an earlier `init` has restored another `head_version`."""
    from weightcast.log.client import LogClient
    from weightcast.transport.persistent import OriginConnections
    from weightcast.transport.router import Role

    async with OriginConnections(config, Role.PUBLISH) as origins:
        log = LogClient(origins)
        if await log.read_head(timeout_seconds=timeout_seconds) is None:
            return
        entry = await log.read_entry(restored_version, timeout_seconds=timeout_seconds)
    if entry.rollback_version != head_version:
        raise ConfigurationError(
            f"{head_version=} was not applied, because the cluster is already restored, and "
            f"version {restored_version} of model {config.model} has the weights of version "
            f"{entry.rollback_version}: run `weightcast rollback {head_version} --model "
            f"{config.model}`"
        )


async def _initialize(
    config: ClusterConfig,
    proposed: "ClusterSettings",
    check_options: Callable[["ClusterSettings"], None],
    head_versions: dict[str, int],
    accept_data_loss: bool,
    timeout_seconds: float,
    *,
    inherits_pin_seconds: bool,
    inherits_keep_every: bool,
    is_previous_cluster_stopped: bool,
) -> tuple["ClusterSettings", bool]:
    """Return the settings, and whether a restore was completed."""
    from weightcast.archive.objects.setup import declare_restore, prepare_storage, wait_for_claim
    from weightcast.catalog.initialization import initialize_models
    from weightcast.log.bootstrap import read_stored_settings
    from weightcast.log.driver import run_operation
    from weightcast.log.initialization import run_initialization
    from weightcast.publisher.tag_commit import tag_base_of_head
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
        read = read_stored_settings(len(connections))
        if stored := await run_operation(
            connections, read, description, timeout_seconds, report_wait
        ):
            check_options(stored)
        elif proposed.archive_url:
            proposed = await prepare_storage(
                connections,
                proposed,
                timeout_seconds,
                inherits_pin_seconds=inherits_pin_seconds,
                inherits_keep_every=inherits_keep_every,
                is_previous_cluster_stopped=is_previous_cluster_stopped,
            )
            if proposed.restored_version:
                origin = next(iter(connections))
                await declare_restore(origin, proposed, head_versions, timeout_seconds, report_wait)
        settings, is_restored = await run_initialization(
            connections, proposed, accept_data_loss, timeout_seconds, report_wait
        )
        check_options(settings)  # A concurrent command may have created the cluster.
        if settings.archive_url:
            await wait_for_claim(connections, timeout_seconds)
        await initialize_models(connections, timeout_seconds, report_wait)
        for model, head_version in head_versions.items():
            model_config = config.select_model(model)
            if settings.cluster_id != proposed.cluster_id:
                await _check_restored_head(
                    model_config, settings.restored_version, head_version, timeout_seconds
                )
            # A publish has released the bases of older versions.
            await tag_base_of_head(model_config, timeout_seconds)
        return settings, is_restored or (settings == proposed and proposed.restored_version > 0)
