"""The tags that keep the base versions of an adapter in their model's archive."""

import contextlib
import logging
from collections.abc import Iterator

from msgspec.structs import replace

from weightcast.archive.messages import ArchiveState, ReadArchiveState
from weightcast.config import ClusterConfig
from weightcast.errors import (
    LimitExceededError,
    PublishOutcomeUnknownError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.version_key import VersionReference
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.entry import LogEntry
from weightcast.log.registry import Registry, format_base_tag
from weightcast.log.rounds import (
    read_from_majority,
)
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.tag_commit import tag_base
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

logger = logging.getLogger(__name__)


async def hold_base(
    origins: OriginConnections, base_log: LogClient, base: VersionReference, request: PublishRequest
) -> None:
    """Call it before the commit. `origins` are the adapter's. A new tag replaces unneeded ones."""
    model = origins.config.model
    if await _is_tagged(model, base_log, base, request):
        return
    try:
        needed_bases = {base, *await _list_needed_bases(origins, request)}
        needed_versions = {item.version for item in needed_bases}

        def remove_unneeded_tags(registry: Registry) -> Registry:
            tags = (
                (tag, version)
                for tag, version in registry.tags
                if version in needed_versions or tag != format_base_tag(model, version)
            )
            return replace(registry, tags=tuple(tags))

        await base_log.update_registry(remove_unneeded_tags, request.read_timeout_seconds)
        for item in await _list_needed_bases(origins, request) - needed_bases:  # Since the list.
            await tag_base(origins.config, item, request.remaining_seconds)
    except WeightcastError as error:
        logger.warning("cannot release earlier bases: model=%s error=%r", model, str(error))
    await tag_base(origins.config, base, request.remaining_seconds)


async def confirm_base(
    config: ClusterConfig, base_log: LogClient, entry: LogEntry, request: PublishRequest
) -> None:
    """Call it after the commit. Until then, another publisher's `hold_base` can remove the tag."""
    with convert_errors_after_commit(entry):
        if entry.base and not await _is_tagged(config.model, base_log, entry.base, request):
            await tag_base(config, entry.base, request.read_timeout_seconds)


async def tag_kept_bases(
    origins: OriginConnections, keep_every: int, timeout_seconds: float, *, is_set: bool
) -> None:
    """Call it before and after setting `keep_every`. It changes nothing unless on an adapter.

    Unless `is_set`, it removes the tags that it has added before it raises LimitExceededError.
    """
    log, config = LogClient(origins), origins.config
    head = await log.read_head(timeout_seconds=timeout_seconds)
    if head is None or head.base is None:
        return
    revoked_versions = await log.read_revoked_versions(timeout_seconds=timeout_seconds)
    bases = {
        entry.base: None
        for entry in await log.read_entries(timeout_seconds=timeout_seconds)
        if entry.base and entry.version % keep_every == 0 and entry.version not in revoked_versions
    }
    async with OriginConnections(config.select_model(head.base.model), Role.PUBLISH) as others:
        base_log = LogClient(others)
        tags = dict((await base_log.read_registry(timeout_seconds=timeout_seconds)).tags)
        untagged_bases = {
            name: base
            for base in bases
            if tags.get(name := format_base_tag(config.model, base.version)) != base.version
        }

        def remove_added_tags(registry: Registry) -> Registry:
            remaining = (item for item in registry.tags if item[0] not in untagged_bases)
            return replace(registry, tags=tuple(remaining))

        try:
            for base in untagged_bases.values():
                with contextlib.suppress(VersionUnavailableError):  # It is dropped or revoked.
                    await tag_base(config, base, timeout_seconds)
        except LimitExceededError:
            if not is_set:
                await base_log.update_registry(remove_added_tags, timeout_seconds)
            raise


@contextlib.contextmanager
def convert_errors_after_commit(entry: LogEntry) -> Iterator[None]:
    """The block tags the base of `entry`, which is published."""
    try:
        yield
    except VersionUnavailableError as error:  # No retry brings the base back.
        logger.warning("base not tagged: version=%d error=%r", entry.version, str(error))
    except WeightcastError as error:  # Any other class would mean that nothing is published.
        raise PublishOutcomeUnknownError(
            f"version {entry.version} is published, but the tag of its base is unconfirmed "
            f"({error}): retry with request_id={entry.request_id}"
        ) from error


async def _is_tagged(
    model: str, base_log: LogClient, base: VersionReference, request: PublishRequest
) -> bool:
    name = format_base_tag(model, base.version)
    registry = await base_log.read_registry(name, timeout_seconds=request.read_timeout_seconds)
    return (name, base.version) in registry.tags


async def _list_needed_bases(
    origins: OriginConnections, request: PublishRequest
) -> set[VersionReference]:
    """Return those of the adapter's versions that a request may pin, or that are kept."""
    log, timeout_seconds = LogClient(origins), request.read_timeout_seconds
    operation = read_from_majority(ReadArchiveState(), ArchiveState, len(origins))
    states = await run_operation(origins, operation, "read the archive", timeout_seconds)
    # No request can pin an earlier one. An origin that has just started reports too low a one.
    first_protected_version = min(state.first_protected_version for state in states)
    registry = await log.read_registry(timeout_seconds=timeout_seconds)
    keep_every = registry.apply_settings(await log.read_settings()).keep_every
    tagged_versions = {version for _, version in registry.tags}
    revoked_versions = await log.read_revoked_versions(timeout_seconds=timeout_seconds)
    return {
        entry.base
        for entry in await log.read_entries(timeout_seconds=timeout_seconds)
        if entry.base is not None
        and entry.version not in revoked_versions
        and (
            entry.version >= first_protected_version
            or entry.version in tagged_versions
            or (keep_every and entry.version % keep_every == 0)
        )
    }
