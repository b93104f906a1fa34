"""What the origins and the hosts remember of each update. `explain` and `versions` read it.

A point in time is on the monotonic clock of the process that replies.
"""

import time
from enum import StrEnum

from msgspec import Struct, field

MAX_RECORD_COUNT = 256  # Versions per model and process. The oldest record is dropped first.


class Cause(StrEnum):
    """What a host waits for between a commit and its engines' load."""

    NOTICE = "notice"  # It has not learned of the commit.
    PAUSE = "pause"  # The agent's event loop does not run.
    OTHER_VERSION = "other_version"  # It is downloading another upload.
    SLOT = "slot"
    RETRY = "retry"  # An attempt to update has failed.
    ORIGINS = "origins"
    LEARNER = "learner"  # A rank that seeds this host.
    RELAY = "relay"
    LINK = "link"  # Several sources that all have the chunks. Only the reader can determine it.
    PACING = "pacing"
    VERIFICATION = "verification"  # Writing, rebuilding and hashing chunks.
    LOAD_PERMIT = "load_permit"
    REQUESTS = "requests"  # Those on the version that an engine must unload first.
    REPLICA = "replica"  # Its load, which first waits until every host has the version.
    ENGINE = "engine"


class Wait(Struct, frozen=True):
    cause: Cause
    peer: str  # The relay's or the worker's address, an own engine's name, or empty.
    seconds: float


class ClockReading(Struct, frozen=True):
    monotonic_seconds: float = field(default_factory=time.monotonic)
    unix_seconds: float = field(default_factory=time.time)


class HostRecord(Struct):
    """One version on one host. If the host skips it, the times are those of `activated_version`."""

    version: int
    notice_seconds: float
    is_first_notice: bool  # Since the agent's start, so the commit may be much older.
    download_start_seconds: float | None = None
    transfer_seconds: float | None = None  # When the last payload arrived.
    verification_seconds: float | None = None
    activation_seconds: float | None = None
    engine_load_seconds: float | None = None  # When the last engine had loaded it.
    engine_count: int = 0  # Of workers and own engines, at `engine_load_seconds`.
    activated_version: int = 0
    received_bytes: int = 0
    verified_share: float = 0.0


class ReadTimeline(Struct, frozen=True):
    """An agent replies with HostTimeline, and an origin with OriginTimeline."""

    version: int


class HostTimeline(Struct, frozen=True):
    zone: str
    start_seconds: float  # When the agent began to record.
    dropped_version: int  # The newest whose record it has dropped; or 0.
    record: HostRecord | None  # Of the requested version, or else of the next that it has.
    waits: list[Wait]  # They add up to the time from the notice to the engine load, or to now.
    pauses: list[tuple[float, float]]  # The start and the end of the last few before the notice.
    error: str  # Why an unfinished update fails at present.
    clock: ClockReading = field(default_factory=ClockReading)


class LearnerStages(Struct, frozen=True):
    """Publisher to origin, after the commit."""

    version: int
    stage_seconds: dict[str, float]  # Durations, in order.


class ReadActivationTimes(Struct, frozen=True):
    """To an origin. It raises NotReadyError if the hosts report their changes to another one."""


class ActivationTimes(Struct, frozen=True):
    seconds_by_version: dict[int, float]  # From the commit until the last host's activation.


class OriginTimeline(Struct, frozen=True):
    commit_seconds: float | None
    stage_seconds: dict[str, float]
    clock: ClockReading = field(default_factory=ClockReading)
