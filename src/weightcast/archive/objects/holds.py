"""Keeps a rollback and the removal of its packs apart, also on origins that never learn its entry.

    holds/UPDATE_ID-VERSION     a rollback may commit the upload as VERSION; never removed
    removals/UPDATE_ID-TOKEN    an origin is about to remove the upload
    removers/TOKEN              the origin may remove any old upload without that object,
    removers/TOKEN.idle         unless this one exists

Each side writes its own empty object and then lists the other's, so at least one sees the other.
A full storage refuses every write, so there an origin deletes its `.idle` object instead.
All functions block.
"""

import re
from collections.abc import Collection

from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import InsufficientSpaceError

_HOLD_PREFIX = "holds"
_REMOVAL_PREFIX = "removals"
_REMOVER_PREFIX = "removers"
_IDLE_SUFFIX = ".idle"
_TOKEN = re.compile(r"[0-9a-f]+\.[0-9]+")  # The cluster's ID and the origin's index.


def write_hold(bucket: Bucket, update_id: str, version: int) -> set[str]:
    """Return the uploads that are being removed. Check afterward that the chain still exists."""
    bucket.create_object(f"{_HOLD_PREFIX}/{update_id}-{version}", b"")
    return list_removals(bucket)


def list_removals(bucket: Bucket, token: str = "") -> set[str]:
    """Return the uploads that are being removed, by any origin or by that of `token`."""
    names = (name.partition("-") for name in bucket.list_objects(_REMOVAL_PREFIX))
    return {update_id for update_id, _, owner in names if token in ("", owner)}


def list_active_removers(bucket: Bucket) -> list[str]:
    """Return the objects of the origins that may be removing uploads from a full storage."""
    names = bucket.list_objects(_REMOVER_PREFIX)
    return [
        f"{_REMOVER_PREFIX}/{name}"
        for name in names
        if _TOKEN.fullmatch(name) and name + _IDLE_SUFFIX not in names
    ]


def write_idle_remover(bucket: Bucket, token: str) -> None:
    bucket.create_object(f"{_REMOVER_PREFIX}/{token}{_IDLE_SUFFIX}", b"")
    bucket.create_object(f"{_REMOVER_PREFIX}/{token}", b"")


def begin_removals(bucket: Bucket, update_ids: Collection[str], token: str) -> dict[str, int]:
    """Return each held upload's highest version. `write_idle_remover` must follow the end."""
    try:
        for update_id in update_ids:
            bucket.create_object(f"{_REMOVAL_PREFIX}/{update_id}-{token}", b"")
    except InsufficientSpaceError:
        if bucket.read_object(f"{_REMOVER_PREFIX}/{token}") is None:
            raise
        bucket.remove_objects(_REMOVER_PREFIX, [token + _IDLE_SUFFIX])
    names = (name.partition("-") for name in bucket.list_objects(_HOLD_PREFIX))
    return dict(sorted((update_id, int(text)) for update_id, _, text in names if text.isdecimal()))


def end_removals(bucket: Bucket, update_ids: Collection[str], token: str) -> None:
    bucket.remove_objects(_REMOVAL_PREFIX, [f"{update_id}-{token}" for update_id in update_ids])
