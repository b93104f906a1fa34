"""Control messages of a link. Chunks travel on the link's stream, from source to receiver.

A transfer without faults takes one SubscribeChunks and one UnsubscribeChunks on each link.
"""

from enum import IntEnum, StrEnum

import msgspec


class LinkPurpose(StrEnum):
    RELAY = "relay"  # The dialer receives from its parent.
    ORIGIN_FALLBACK = "origin_fallback"  # The dialer is a stalled host whose parents are hosts.
    ARCHIVE_READ = "archive_read"  # The dialer reads one version from the origins.
    UPLOAD = "upload"  # The dialer is a publisher, and sends.
    SEED = "seed"  # The dialer is a rank of a publisher, and sends its files to a host.

    @property
    def is_dialer_source(self) -> bool:
        return self in (LinkPurpose.UPLOAD, LinkPurpose.SEED)


class SourceRank(IntEnum):
    """A late chunk is requested from the lowest rank that offers it."""

    RELAY = 0
    SEEDER = 1
    FALLBACK = 2  # An origin, or a relay that would send raw chunks where deltas suffice.
    PUBLISHER = 3


class OpenLink(msgspec.Struct, frozen=True):
    """Answered with a BulkTicket."""

    purpose: LinkPurpose
    publisher_rank: int = 0  # A seeder has the files with this `FileSpec.rank`.


class ProbeLink(msgspec.Struct, frozen=True):
    """It has no effect, except that a machine that has lost the connection resets it."""


class LinkMessage(msgspec.Struct, frozen=True, array_like=True):
    update_id: str


class SubscribeChunks(LinkMessage, frozen=True):
    """Receiver: change the set of chunks to send me, each as soon as you have it."""

    base_update_id: str | None  # The version against which the receiver can apply deltas.
    assigned: bytes  # Added because you are their parent.
    requested: bytes  # Added because you offered them.
    raw: bytes  # Those of `requested` that must not be deltas.
    cancelled: bytes
    is_query: bool  # Send OfferChunks once it would differ from your previous one.


class UnsubscribeChunks(LinkMessage, frozen=True):
    """Receiver: I need nothing more of this update."""


class RejectChunk(LinkMessage, frozen=True):
    """Receiver: this chunk failed verification.

    Raises VersionUnavailableError if the source has withdrawn the update. `sendfile` sends pages by
    reference, so a chunk in transit changes when its slot is refilled, which is no corruption.
    """

    index: int


class OfferChunks(LinkMessage, frozen=True):
    """Source: I have exactly these."""

    mask: bytes
    rank: SourceRank
    is_assignment_declined: bool  # I lack the deltas, so I send only what you request.
    sent: bytes  # Too late to cancel: these have arrived, or are in the sockets' buffers.


class RefuseChunk(LinkMessage, frozen=True):
    """Source: I cannot read this chunk."""

    index: int
    cause: str
    is_transient: bool = False  # The archive's storage is failing, and may still have the chunk.
