"""One object for each origin process, which says whether it runs. All functions block."""

import contextlib
import re
import secrets
from collections.abc import Sequence
from enum import Enum
from functools import partial

import msgspec
from blake3 import blake3

from weightcast.archive.objects.ballast import write_with_ballast
from weightcast.archive.objects.bucket import Bucket
from weightcast.errors import ChecksumMismatchError
from weightcast.format.digest import DIGEST_SIZE

HEARTBEAT_INTERVAL_SECONDS = 3
_PREFIX = "heartbeats"
_PROBE_NAME = "probe"
_NAME = re.compile(r"([0-9]+)(?:\.(\w+))?")  # Those of archive formats 1 and 2 have only the index.


class ProcessState(Enum):
    RUNNING = "running"
    STOPPED = "stopped"  # It grants no more leases, and some host may still generate.
    STOPPED_IDLE = "stopped_idle"  # Likewise, and its tables of leases and hosts are empty.


class Heartbeat(msgspec.Struct, frozen=True):
    """A damaged one, or one of an earlier format, is RUNNING and has no `generation_id`."""

    origin_index: int
    incarnation: str
    generation_id: str | None = None
    origin_count: int = 0
    state: ProcessState = ProcessState.RUNNING
    # It differs each time, so that no reader compares clocks.
    nonce: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))

    @property
    def name(self) -> str:
        return f"{self.origin_index}.{self.incarnation}".removesuffix(".")


def write_heartbeat(bucket: Bucket, heartbeat: Heartbeat) -> None:
    body = msgspec.msgpack.encode(heartbeat)
    bucket.write_object(f"{_PREFIX}/{heartbeat.name}", [blake3(body).digest(), body])


def read_heartbeats(bucket: Bucket) -> frozenset[Heartbeat]:
    matches = filter(None, map(_NAME.fullmatch, sorted(bucket.list_objects(_PREFIX))))
    return frozenset(_read_heartbeat(bucket, int(match[1]), match[2] or "") for match in matches)


def _read_heartbeat(bucket: Bucket, origin_index: int, incarnation: str) -> Heartbeat:
    unreadable, content = Heartbeat(origin_index, incarnation, nonce=""), None
    with contextlib.suppress(ChecksumMismatchError):
        content = bucket.read_object(f"{_PREFIX}/{unreadable.name}")
    if content is None:
        return unreadable
    if blake3(body := content[DIGEST_SIZE:]).digest() != content[:DIGEST_SIZE]:
        return msgspec.structs.replace(unreadable, nonce=blake3(content).hexdigest())
    return msgspec.msgpack.decode(body, type=Heartbeat)


def remove_heartbeats(bucket: Bucket, heartbeats: Sequence[Heartbeat]) -> None:
    if heartbeats:
        bucket.remove_objects(_PREFIX, [heartbeat.name for heartbeat in heartbeats])


def write_probe(bucket: Bucket) -> None:
    """Raise unless the storage accepts writes, without which no heartbeat can change."""
    write_with_ballast(bucket, partial(bucket.write_object, _PROBE_NAME, [b"probe"]))
