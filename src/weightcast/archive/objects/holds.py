"""Keeps a rollback and the removal of its packs apart, also on origins that never learn its entry.

    holds/UPDATE_ID-VERSION         a rollback may commit the upload up to VERSION; never removed
    removals/UPDATE_ID-TOKEN-NONCE  an origin is about to remove the upload
    removers/TOKEN-NONCE-TIME       the origin may remove any old upload without that object,
    removers/TOKEN-NONCE.idle       unless this one exists, and the storage wrote it at TIME
    rollback-bounds/VERSION         an earlier version's deletion may be in transit; never removed

Each side writes its own empty object and then lists the other's, so at least one sees the other.
If a full storage refuses that even without the ballast, an origin deletes its `.idle` object.
A late duplicate of that object's write cannot undo this, because it has another time.
All functions block.
"""

import re
import secrets
import time
from collections.abc import Collection
from typing import NamedTuple

from weightcast.archive.objects.ballast import create_with_ballast
from weightcast.archive.objects.bucket import WRITE_TIME_RESOLUTION_SECONDS, Bucket
from weightcast.errors import (
    InsufficientSpaceError,
    NotReadyError,
    StorageUnavailableError,
    VersionUnavailableError,
)

_HOLD_PREFIX = "holds"
_REMOVAL_PREFIX = "removals"
_REMOVER_PREFIX = "removers"
_BOUND_PREFIX = "rollback-bounds"
_IDLE_SUFFIX = ".idle"
_REMOVER_NONCE_BYTES = 8
# The token is the cluster's ID and the origin's index. Format 2 has no nonce and no time.
_REMOVER_NAME = re.compile(
    r"(?P<stem>(?P<token>[0-9a-f]+\.[0-9]+)(-[0-9a-f]+)?)(-(?P<time>[0-9]+))?"
)


class _Remover(NamedTuple):
    name: str
    idle_name: str
    is_idle: bool


def write_hold(bucket: Bucket, update_id: str, version: int) -> set[str]:
    """Return the uploads that are being removed. Check afterward that the chain still exists."""
    bucket.create_object(f"{_HOLD_PREFIX}/{update_id}-{version}", b"")
    return list_removals(bucket)


def list_removals(bucket: Bucket, token: str = "") -> set[str]:
    """Return the uploads that are being removed, by any origin or by that of `token`."""
    return set(_list_markers(bucket, token).values())


def _list_markers(bucket: Bucket, token: str) -> dict[str, str]:
    """Return the update ID of each marker, by its name. Format 2 has no nonce."""
    fields = {name: name.split("-") for name in bucket.list_objects(_REMOVAL_PREFIX)}
    return {name: items[0] for name, items in fields.items() if not token or token in items[1:2]}


def _list_removers(bucket: Bucket, token: str) -> list[_Remover]:
    removers, write_times = [], bucket.list_write_times(_REMOVER_PREFIX)
    for name in sorted(write_times):
        if (match := _REMOVER_NAME.fullmatch(name)) and token in ("", match["token"]):
            write_time = write_times.get(idle_name := match["stem"] + _IDLE_SUFFIX)
            is_idle = write_time is not None and match["time"] in (None, str(write_time))
            removers.append(_Remover(name, idle_name, is_idle))
    return removers


def list_active_removers(bucket: Bucket, token: str = "") -> list[str]:
    """Return the objects of the origins that may be removing uploads from a full storage."""
    removers = _list_removers(bucket, token)
    return [f"{_REMOVER_PREFIX}/{remover.name}" for remover in removers if not remover.is_idle]


def write_idle_remover(bucket: Bucket, token: str) -> None:
    """Ensure that `token` has an idle remover with a nonce, and then delete its active ones."""
    removers = _list_removers(bucket, token)
    if not any(remover.is_idle and remover.name != token for remover in removers):
        stem = f"{token}-{secrets.token_hex(_REMOVER_NONCE_BYTES)}"
        bucket.create_object(f"{_REMOVER_PREFIX}/{stem}{_IDLE_SUFFIX}", b"")
        if (
            write_time := bucket.list_write_times(_REMOVER_PREFIX).get(stem + _IDLE_SUFFIX)
        ) is None:
            raise StorageUnavailableError(f"the archive {bucket.url} does not list a new object")
        bucket.create_object(f"{_REMOVER_PREFIX}/{stem}-{write_time}", b"")
    if active_names := [remover.name for remover in removers if not remover.is_idle]:
        bucket.remove_objects(_REMOVER_PREFIX, active_names)


def write_rollback_bound(bucket: Bucket, version: int) -> None:
    bucket.create_object(f"{_BOUND_PREFIX}/{version}", b"")


def list_rollback_bounds(bucket: Bucket, version: int) -> list[str]:
    """Return the objects that forbid a rollback to `version`. List the active removers first."""
    names = bucket.list_objects(_BOUND_PREFIX)
    return [f"{_BOUND_PREFIX}/{name}" for name in names if name.isdecimal() and version < int(name)]


def exclude_unmarked_removal(bucket: Bucket, version: int) -> None:
    """Raise if an origin may have sent a deletion for which a full storage has no marker.

    Call it after `write_hold`, for a version before the latest four.
    """
    if names := list_active_removers(bucket):
        raise NotReadyError(
            f"an origin is removing old versions from the full storage {bucket.url}; "
            f"if that origin has stopped for good, delete the object {names[0]}"
        )
    if names := list_rollback_bounds(bucket, version):
        raise VersionUnavailableError(
            f"{version=} may be part of an unconfirmed removal from the storage {bucket.url} "
            "while that was full; if no deletion from that time can still take effect, "
            f"delete the object {names[0]}"
        )


def begin_removals(
    bucket: Bucket, update_ids: Collection[str], token: str, nonce: str
) -> dict[str, int]:
    """Return each held upload's highest version. `write_idle_remover` must follow the end.

    `nonce` must change with each `end_removals`, whose deletion may take effect at any later time.
    """
    try:
        for update_id in update_ids:
            create_with_ballast(bucket, f"{_REMOVAL_PREFIX}/{update_id}-{token}-{nonce}")
    except InsufficientSpaceError:
        # All of them: the deletion of any but the latest remover may be in transit.
        if not (removers := [item for item in _list_removers(bucket, token) if item.name != token]):
            raise
        if any(remover.is_idle for remover in removers):
            time.sleep(WRITE_TIME_RESOLUTION_SECONDS)  # Any later write then has another time.
        bucket.remove_objects(_REMOVER_PREFIX, [remover.idle_name for remover in removers])
    names = (name.partition("-") for name in bucket.list_objects(_HOLD_PREFIX))
    return dict(sorted((update_id, int(text)) for update_id, _, text in names if text.isdecimal()))


def end_removals(bucket: Bucket, update_ids: Collection[str], token: str) -> None:
    markers = _list_markers(bucket, token)
    if names := [name for name, update_id in markers.items() if update_id in update_ids]:
        bucket.remove_objects(_REMOVAL_PREFIX, names)
