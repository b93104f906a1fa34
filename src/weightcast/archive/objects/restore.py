"""Appends a restore's entry to an archived log whose storage has returned to a backup.

The record takes the number that the new cluster has registered, and has no generation. So it fences
the earlier origins, and the claim after it trusts none of the backup's heartbeats. An origin whose
last record the backup lacks never reads that number, so it is fenced by losing its registration.
"""

import asyncio
import contextlib
from functools import partial
from typing import NamedTuple

from weightcast.archive.messages import RestoreArchive, RestorePlan
from weightcast.archive.objects.ballast import create_with_ballast, write_with_ballast
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.objects.claims import (
    read_registered_number,
    register_cluster,
    remove_registrations,
)
from weightcast.archive.objects.holds import exclude_unmarked_removal, list_removals, write_hold
from weightcast.archive.objects.log import ArchivedLog, LogRecord
from weightcast.archive.objects.models import list_archived_models
from weightcast.archive.objects.revocations import list_revoked_versions
from weightcast.catalog.operations import derive_cluster_id
from weightcast.config import DEFAULT_MODEL, get_model_url
from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.log.entry import LogEntry
from weightcast.log.lease_table import exceeds_lag
from weightcast.log.restore_entry import (
    check_model_names,
    check_next_version,
    check_no_named_model,
    create_restore_entry,
    get_restore_request_id,
    select_head_version,
)

_PREFIX = "restores"
_LOST_MODELS_NAME = "lost-models"


class _ModelRequest(NamedTuple):
    model: str
    cluster_id: str
    next_version: int
    head_version: int | None
    should_write: bool


def read_min_next_version(bucket: Bucket) -> int:
    """Return the `next_version` of the last restore, which applies to every model. It blocks."""
    return max(map(int, filter(str.isdecimal, bucket.list_objects(_PREFIX))), default=1)


def read_may_have_lost_models(bucket: Bucket) -> bool:
    """Return whether the last restore lacked `--only-default-model`. It blocks."""
    return _LOST_MODELS_NAME in bucket.list_objects(_PREFIX)


def _record_restore(root: Bucket, request: RestoreArchive) -> None:
    if request.may_have_lost_models:
        create_with_ballast(root, f"{_PREFIX}/{_LOST_MODELS_NAME}")
    elif read_may_have_lost_models(root):
        root.remove_objects(_PREFIX, [_LOST_MODELS_NAME])
    create_with_ballast(root, f"{_PREFIX}/{request.next_version}")


async def restore_archive(request: RestoreArchive) -> RestorePlan:
    """The cluster must be registered. The entry of an interrupted `init` is not written again."""
    root = Bucket(request.archive_url)
    names = await asyncio.to_thread(list_archived_models, root)
    check_model_names(request.head_versions, [DEFAULT_MODEL, *names])
    if not request.may_have_lost_models:
        check_no_named_model(names)
    min_next_version = await asyncio.to_thread(read_min_next_version, root)
    check_next_version(request.next_version, min_next_version - 1)
    if request.should_write:  # First, so that no entry of a restore exists without it.
        await asyncio.to_thread(_record_restore, root, request)
    lease_seconds: list[float] = []
    last_numbers: dict[Bucket, int] = {}
    for name in (*names, DEFAULT_MODEL):
        model_request = _ModelRequest(
            name,
            derive_cluster_id(request.cluster_id, name),
            request.next_version,
            request.head_versions.get(name),
            request.should_write,
        )
        bucket = Bucket(get_model_url(request.archive_url, name))
        try:
            last_numbers[bucket], seconds = await _restore_model(bucket, model_request)
            if seconds is not None:
                lease_seconds.append(seconds)
        except WeightcastError as error:
            raise type(error)(f"model {name}: {error}" if names else str(error)) from error
    if not lease_seconds:
        raise ConfigurationError(
            f"the archive {request.archive_url} has no version to serve: use a later backup, or "
            "omit --next-version, so that the new cluster counts from version 1"
        )
    if request.should_write:  # Last, so that a refused restore fences no cluster.
        for bucket, number in last_numbers.items():
            await asyncio.to_thread(remove_registrations, bucket, number)
    return RestorePlan(max(lease_seconds))


async def _restore_model(bucket: Bucket, request: _ModelRequest) -> tuple[int, float | None]:
    """Return the number of its last record before the restore, and the longest recorded lease.

    The lease is that of its last claim, or None if it has no version.
    """
    with contextlib.closing(ObjectCatalog(bucket)) as catalog:
        call, log = catalog.call_storage, ArchivedLog(bucket)
        if request.should_write:
            await call(bucket.create_directory)
            await call(register_cluster, bucket, request.cluster_id)
        tail = await call(log.find_last_record)
        if tail is None or not tail.head_version:
            return tail.number if tail else 0, None
        last_number = tail.number - 1
        if not _is_requested_record(tail, request):
            last_number = tail.number
            entry = await _create_entry(catalog, tail.head_version, request)
            if request.should_write:
                number = await call(read_registered_number, bucket, request.cluster_id)
                record = LogRecord(number, request.cluster_id, entry.version, entry)
                append = partial(write_with_ballast, bucket, partial(log.append_record, record))
                if number != tail.number + 1 or await call(append) != record:
                    raise ConfigurationError(
                        f"another cluster has written to the archive {bucket.url} during "
                        "`weightcast init`: stop its origins, and repeat the command"
                    )
        return last_number, await call(_read_lease_seconds, log, tail)


def _is_requested_record(tail: LogRecord, request: _ModelRequest) -> bool:
    entry = tail.entry
    return (
        entry is not None
        and tail.generation is None
        and entry.version == request.next_version
        and entry.rollback_version == (request.head_version or entry.parent_version)
        and entry.request_id == get_restore_request_id(tail.cluster_id)
    )


def _read_lease_seconds(log: ArchivedLog, tail: LogRecord) -> float:
    """Return 0 if the generation of `tail` has no intact claim."""
    with contextlib.suppress(ChecksumMismatchError):
        if tail.generation and (claim := log.read_record(tail.generation.number).claim):
            return claim.lease_seconds
    return 0.0


async def _create_entry(
    catalog: ObjectCatalog, last_version: int, request: _ModelRequest
) -> LogEntry:
    call, bucket = catalog.call_storage, catalog.bucket
    revoked_versions = await call(list_revoked_versions, bucket)
    check_next_version(request.next_version, max([last_version, *revoked_versions]))
    archived_entries = await call(ArchivedLog(bucket).read_entries, range(1, last_version + 1))
    entries = {entry.version: entry for entry in archived_entries}
    names, _ = await catalog.list_indexes()
    removed_ids = await call(list_removals, bucket)

    async def describe_damage(version: int) -> str:
        """Like a commit, it checks that the chain's objects exist, and reads no payload."""
        update_id = entries[version].update_id
        await catalog.load_chain(update_id, names)
        await catalog.check_chain(update_id)
        try:
            chain = catalog.require_intact_chain(update_id)
        except VersionUnavailableError as error:
            return str(error)
        is_removed = any(pack.summary.update_id in removed_ids for pack in chain)
        return "it is being removed from the archive" if is_removed else ""

    version = await select_head_version(
        list(entries),
        revoked_versions,
        request.head_version,
        describe_damage,
        "Recover its objects",
        request.model,
    )
    if request.should_write:
        update_id = entries[version].update_id
        removed_ids = await call(write_hold, bucket, update_id, request.next_version)
        if exceeds_lag(version, last_version):
            await call(exclude_unmarked_removal, bucket, version)
        if cause := await describe_damage(version):
            raise VersionUnavailableError(f"cannot serve version {version}: {cause}")
    return create_restore_entry(
        entries[last_version], entries[version], request.next_version, request.cluster_id
    )
