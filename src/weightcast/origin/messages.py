"""Messages that only the origins exchange."""

from msgspec import Struct

from weightcast.archive.objects.log import LogRecord
from weightcast.log.messages import Ballot, LeaseRecord


class ReadProgress(Struct, frozen=True):
    includes_head_ages: bool


class OriginProgress(Struct, frozen=True):
    cluster_id: str  # Empty if the origin has no log.
    is_active: bool
    head_version: int
    first_stored_version: int
    stored_ranges: list[tuple[int, int]]  # The first and the last of consecutive versions.
    first_protected_version: int
    head_ages: list[tuple[float, int]]  # See PinHorizon.
    pinned_versions: list[int]  # By the sessions and hosts that this origin knows of.
    revoked_versions: tuple[int, ...] = ()
    registry_ballot: Ballot = Ballot()  # Of the chosen one.
    file_system_id: str = ""  # Of its archive's directory. It is equal only on one machine.


class ReadMembership(Struct, frozen=True):
    """An origin answers in any status."""


class Membership(Struct, frozen=True):
    """An origin's state among the generations of an archive on storage."""

    incarnation: str
    cluster_id: str | None  # None if the origin has no log.
    generation_id: str | None  # The last that it has joined, perhaps before a clean restart.
    active_claim_record: LogRecord | None  # While it is active and owns the archive.
    assumed_records: tuple[LeaseRecord, ...]  # For the hosts that it does not know.
