"""Control messages of a link. Chunks travel on the link's bulk socket, from source to receiver."""

from enum import IntEnum, StrEnum

import msgspec

from weightcast.broadcast.masks import PackedMask


class LinkPurpose(StrEnum):
    PULL = "pull"  # The dialer receives.
    RESCUE = "rescue"  # The dialer receives, from an origin that is not one of its sources.
    UPLOAD = "upload"  # The dialer is a publisher, and sends.


class SourceRank(IntEnum):
    """Past the first, a source is asked only in a stall, for chunks that no lower rank offers."""

    RELAY = 0
    FALLBACK = 1  # An origin, or a relay that would send raw chunks where deltas suffice.
    PUBLISHER = 2


class OpenLink(msgspec.Struct, frozen=True):
    """Answered with a BulkTicket."""

    purpose: LinkPurpose
    zone: str


class LinkMessage(msgspec.Struct, frozen=True, array_like=True):
    update_id: str


class WantChunks(LinkMessage, frozen=True):
    """Receiver: announce this update's chunks to me, now and as they arrive."""

    base_update_id: str | None  # The version against which the receiver can apply deltas.


class StopChunks(LinkMessage, frozen=True):
    """Receiver: I need nothing more of this update."""


class RequestChunks(LinkMessage, frozen=True):
    """Receiver: send each of these as soon as you have it."""

    mask: PackedMask
    is_raw_required: bool = False


class CancelChunks(LinkMessage, frozen=True):
    """Receiver: do not start to send these."""

    mask: PackedMask


class AcknowledgeChunks(LinkMessage, frozen=True):
    """Receiver: these chunks, which you pushed, need not be pushed to anyone else."""

    mask: PackedMask


class PausePushes(LinkMessage, frozen=True):
    """Receiver: push nothing, and expect no acknowledgement, until `is_paused` is false again."""

    is_paused: bool


class ReportBadChunk(LinkMessage, frozen=True):
    """Receiver: this chunk failed verification."""

    index: int


class OfferChunks(LinkMessage, frozen=True):
    """Source: I have verified these."""

    mask: PackedMask
    rank: SourceRank


class RevokeChunks(LinkMessage, frozen=True):
    """Source: I no longer have these."""

    mask: PackedMask
