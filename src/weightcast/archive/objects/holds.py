"""Keeps a rollback and the removal of its packs apart, also on origins that never learn its entry.

    holds/UPDATE_ID-VERSION     a rollback may commit the upload as VERSION; never removed
    removals/UPDATE_ID-TOKEN    a process is about to remove the upload

Each side writes its own empty object and then lists the other's, so at least one sees the other.
All functions block.
"""

from collections.abc import Collection

from weightcast.archive.objects.bucket import Bucket

_HOLD_PREFIX = "holds"
_REMOVAL_PREFIX = "removals"


def write_hold(bucket: Bucket, update_id: str, version: int) -> set[str]:
    """Return the uploads that are being removed. Check afterward that the chain still exists."""
    bucket.create_object(f"{_HOLD_PREFIX}/{update_id}-{version}", b"")
    return {name.partition("-")[0] for name in bucket.list_objects(_REMOVAL_PREFIX)}


def begin_removals(bucket: Bucket, update_ids: Collection[str], token: str) -> dict[str, int]:
    """Return the highest version of each upload that has a hold."""
    for update_id in update_ids:
        bucket.create_object(f"{_REMOVAL_PREFIX}/{update_id}-{token}", b"")
    names = (name.partition("-") for name in bucket.list_objects(_HOLD_PREFIX))
    return dict(sorted((update_id, int(text)) for update_id, _, text in names if text.isdecimal()))


def end_removals(bucket: Bucket, update_ids: Collection[str], token: str) -> None:
    bucket.remove_objects(_REMOVAL_PREFIX, [f"{update_id}-{token}" for update_id in update_ids])
