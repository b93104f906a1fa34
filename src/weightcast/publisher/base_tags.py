"""The tags that keep the base versions of an adapter in their model's archive."""

import logging

from msgspec.structs import replace

from weightcast.archive.messages import ArchiveState, ReadArchiveState
from weightcast.errors import WeightcastError
from weightcast.format.version_key import VersionReference
from weightcast.log.client import LogClient
from weightcast.log.driver import run_operation
from weightcast.log.registry import Registry, format_base_tag
from weightcast.log.rounds import (
    read_from_majority,
)
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.tag_commit import tag_base
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)


async def hold_base(
    origins: OriginConnections, base_log: LogClient, base: VersionReference, request: PublishRequest
) -> None:
    """Call it before the commit. `origins` are the adapter's. A new tag replaces unneeded ones."""
    model = origins.config.model
    name = format_base_tag(model, base.version)
    registry = await base_log.read_registry(name, timeout_seconds=request.read_timeout_seconds)
    if (name, base.version) in registry.tags:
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
