"""Objects that reserve space for the small writes that a full storage must still accept.

All functions block.
"""

import contextlib
from collections.abc import Callable
from typing import TypeVar

from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import InsufficientSpaceError

ResultT = TypeVar("ResultT")

BALLAST_PREFIX = "ballast"
BALLAST_OBJECT_BYTES = 64 * 1024
_NAMES = frozenset(map(str, range(8)))


def refill_ballast(bucket: Bucket) -> None:
    for name in sorted(_NAMES.difference(bucket.list_objects(BALLAST_PREFIX))):
        bucket.write_object(f"{BALLAST_PREFIX}/{name}", [bytes(BALLAST_OBJECT_BYTES)])


def write_with_ballast(bucket: Bucket, write: Callable[[], ResultT]) -> ResultT:
    """On a full storage, remove one ballast object and then all, and repeat `write` each time."""
    with contextlib.suppress(InsufficientSpaceError):
        return write()
    names = sorted(_NAMES.intersection(bucket.list_objects(BALLAST_PREFIX)))
    for removed_names in filter(None, (names[:1], names[1:])):
        bucket.remove_objects(BALLAST_PREFIX, removed_names)
        with contextlib.suppress(InsufficientSpaceError):
            return write()
    return write()  # Another origin may have removed the last one.


def create_with_ballast(bucket: Bucket, name: str, content: bytes = b"") -> None:
    write_with_ballast(bucket, lambda: bucket.create_object(name, content))
