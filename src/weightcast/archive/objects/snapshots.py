"""Copies of consecutive archived entries, one object for each run. All functions block.

A snapshot only saves requests. The records decide, so a missing, corrupt or outdated one is safe.
"""

import contextlib
import re
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from blake3 import blake3

from weightcast.archive.objects.bucket import Bucket
from weightcast.config import MIB
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import DIGEST_SIZE
from weightcast.log.entry import LogEntry

SNAPSHOT_PREFIX = "snapshots"
SNAPSHOT_ENTRY_COUNT = 1024
MAX_SNAPSHOT_BYTES = 16 * MIB  # A larger one is stored empty, and only shortens the listings.
_NAME = re.compile(r"([0-9]{12})-([0-9]+)-([0-9]+)")


class SnapshotName(NamedTuple):
    number: int  # Of the record of `last_version`.
    first_version: int
    last_version: int

    def __str__(self) -> str:
        return f"{SNAPSHOT_PREFIX}/{self.number:012d}-{self.first_version}-{self.last_version}"


def list_snapshots(bucket: Bucket) -> list[SnapshotName]:
    matches = filter(None, map(_NAME.fullmatch, bucket.list_objects(SNAPSHOT_PREFIX)))
    return [SnapshotName(*map(int, match.groups())) for match in matches]


def write_snapshot(bucket: Bucket, name: SnapshotName, entries: Sequence[LogEntry]) -> None:
    body = msgspec.msgpack.encode(entries)
    bucket.write_object(str(name), [blake3(body).digest(), body])


def read_snapshot(bucket: Bucket, name: SnapshotName) -> list[LogEntry]:
    """Return no entries if the object is missing or corrupt."""
    with contextlib.suppress(ChecksumMismatchError):
        content = bucket.read_object(str(name)) or b""
        if blake3(body := content[DIGEST_SIZE:]).digest() == content[:DIGEST_SIZE]:
            return msgspec.msgpack.decode(body, type=list[LogEntry])
    return []
