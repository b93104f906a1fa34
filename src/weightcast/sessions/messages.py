"""Messages about sessions. See journal/sessions.md.

One gateway process puts its sessions with the same version and a similar deadline into a block.
The origins store a block's header once, and two bits for each of its sessions.
"""

import sys
from enum import IntEnum
from typing import Annotated

import msgspec

from weightcast.fleet.messages import ChangeCursor

BLOCK_SESSION_COUNT = 1024
MAX_BATCH_ITEM_COUNT = 2048

_Text = Annotated[str, msgspec.Meta(max_length=128)]
_Seconds = Annotated[float, msgspec.Meta(ge=-sys.float_info.max, le=sys.float_info.max)]
_Index = Annotated[int, msgspec.Meta(ge=0, lt=BLOCK_SESSION_COUNT)]
_Bitmap = Annotated[bytes, msgspec.Meta(max_length=BLOCK_SESSION_COUNT // 8)]  # Little-endian.
_BATCH_LENGTH = msgspec.Meta(max_length=MAX_BATCH_ITEM_COUNT)


class SessionKind(IntEnum):
    TRAINING = 0
    EVALUATION = 1  # Created with `weight_version`.
    ARCHIVE_PIN = 2  # A gateway's or agent's. It keeps its version in the archive, and on no host.


class BlockHeader(msgspec.Struct, frozen=True, array_like=True, gc=False):
    block_id: _Text
    key: Annotated[bytes, msgspec.Meta(max_length=64)]  # Signs its IDs. Empty in file format 1.
    kind: SessionKind
    version: Annotated[int, msgspec.Meta(ge=0)]
    digest: _Text
    start_seconds: _Seconds  # On the boot clock of the process that holds or sends the header.
    lifetime_seconds: _Seconds  # After `start_seconds`. None of its sessions lasts longer.

    def shift_clock(self, offset_seconds: float) -> "BlockHeader":
        return msgspec.structs.replace(self, start_seconds=self.start_seconds + offset_seconds)


class SessionBlock(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Copies merge by the union of their bits. A session is open if only `created` has its bit."""

    header: BlockHeader
    created: _Bitmap
    deleted: _Bitmap


class ClockOffset(msgspec.Struct, frozen=True, array_like=True):
    """Another boot's clock minus this one, as if that clock had never stopped."""

    min_seconds: float  # Omits any time that no boot clock has measured.
    wall_seconds: float | None  # With that time by a wall clock. None if that has gone backward.

    def shift_clock(self, offset_seconds: float) -> "ClockOffset":
        wall_seconds = None if self.wall_seconds is None else self.wall_seconds + offset_seconds
        return ClockOffset(self.min_seconds + offset_seconds, wall_seconds)


class ReadSessionClock(msgspec.Struct, frozen=True):
    """Precedes the first write on a connection. It also dates resume tokens."""

    include_offsets: bool = False  # For an origin that has rebooted.


class SessionClock(msgspec.Struct, frozen=True):
    boot_seconds: float
    boot_id: str = ""
    offsets: dict[str, ClockOffset] = {}  # By boot ID.
    has_caught_up: bool = False


class SessionBatch(msgspec.Struct, frozen=True, array_like=True):
    """The origin answers at once, and saves the writes afterward."""

    cluster_id: str
    reads: Annotated[list[tuple[str, _Index]], _BATCH_LENGTH]  # Of a block ID and an index.
    writes: Annotated[list[SessionBlock], _BATCH_LENGTH]
    # The receiver's clock minus the sender's, so that a delayed message extends no session.
    clock_offset_seconds: _Seconds = 0.0


class SessionBatchReply(msgspec.Struct, frozen=True, array_like=True):
    # For each read, the header and whether the session is deleted, or None if it is unknown.
    # The list itself is None until the origin has copied its peers' sessions.
    sessions: list[tuple[BlockHeader, bool] | None] | None
    refused_block_ids: list[str]  # Of the writes that would exceed the limit on blocks.
    sequence: int  # Counts this process's changes, those of this batch included.
    saved_sequence: int  # Counts those that are durable.
    problem: str  # Why the origin answers no read or saves no write, or empty.
    boot_seconds: float
    max_pin_seconds: float  # For new sessions.
    pin_change_count: int  # Orders the values of `max_pin_seconds`.
    interval_seconds: float  # The least time between two batches of one sender.


class ReadSessionChanges(msgspec.Struct, frozen=True):
    """One origin follows another's changes, so a write that it missed reaches it."""

    cluster_id: str
    cursor: ChangeCursor


class WaitForSessionChanges(msgspec.Struct, frozen=True):
    """Is answered once there is a change after `cursor`, or after a minute."""

    cursor: ChangeCursor


class SessionChanges(msgspec.Struct, frozen=True):
    blocks: list[SessionBlock]
    cursor: ChangeCursor
    has_more: bool
    has_caught_up: bool
    boot_seconds: float
    boot_id: str = ""
