"""Messages that only the origins exchange."""

from msgspec import Struct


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
    pinned_versions: list[int]  # By the requests and sessions that this origin knows of.
    revoked_versions: tuple[int, ...] = ()
