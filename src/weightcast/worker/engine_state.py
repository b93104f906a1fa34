"""The input and the output of the worker's state machine. Times are on the boot clock."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from weightcast.versions.state import VersionPhase
from weightcast.worker.load_failures import LoadFailure


@dataclass(frozen=True, slots=True)
class OpenVersion:
    version: int
    phase: VersionPhase = VersionPhase.LOADED
    is_pinned_only: bool = False  # It was opened as an old version, and admits no new requests.
    request_count: int = 0
    demand_count: int = 0  # Those for which it is kept, as in `VersionLoad.request_count`.
    training_count: int = 0  # Those that are no evaluations.
    has_immovable_training: bool = False  # One of those cannot be handed off.
    has_gateway_training: bool = False  # P8 covers such requests.
    open_seconds: float = 0.0
    loaded_seconds: float = 0.0
    last_use_seconds: float = 0.0
    last_kept_seconds: float = -math.inf  # When it last had demand while the target kept it.
    superseded_seconds: float = math.inf  # Since when the engine could load a newer version.
    replay_end_seconds: float = -math.inf  # Until then, it amortizes the replays after its load.
    handoff_head_version: int = 0  # Of the last target that made it hand off; 0 while it is kept.
    # When the last request that can move is handed off, and when the others are aborted.
    handoff_end_seconds: float = math.inf
    abort_seconds: float = math.inf


@dataclass(frozen=True, slots=True)
class EngineState:
    versions: tuple[OpenVersion, ...] = ()
    max_loaded_versions: int | None = None
    drain_seconds: float = 10.0  # How long requests that cannot move may delay a load.
    deadline_seconds: float = 30.0  # From a publication until the worker must serve it.
    load_seconds: float = 0.0  # Expected, of the next load.
    load_limit_seconds: float = math.inf  # A longer load is abandoned for a newer version.
    random_share: float = 1.0  # From 0 to 1. It spreads the workers that move by their deadlines.
    # When the worker learned of each version that is newer than those it has served.
    publish_times: Mapping[int, float] = field(default_factory=dict)
    resident_versions: Collection[int] = ()  # The target's that are not open, and can be pinned.
    is_current_blocked: bool = False  # Another host of the replica lacks the current version.
    needs_preparation: bool = False  # That of the current version has not begun, or not ended.
    failures: Mapping[int, LoadFailure] = field(default_factory=dict)
    fallback_version: int = 0  # The only old version that may return to service (P3).
    last_opened_version: int = 0  # For new requests, with or without success.
    # Of a recent pinned request that was refused at `max_loaded_versions`; or 0.
    requested_version: int = 0
    training_wait_seconds: float = 0.0  # How long a gateway's training request of those has waited.

    @property
    def has_capacity(self) -> bool:
        return self.max_loaded_versions is None or len(self.versions) < self.max_loaded_versions

    @property
    def serving(self) -> OpenVersion | None:
        """The version for new requests."""
        return max(self.list_admitting(VersionPhase.LOADED), key=lambda v: v.version, default=None)

    def list_admitting(self, phase: VersionPhase) -> list[OpenVersion]:
        return [item for item in self.versions if item.phase is phase and not item.is_pinned_only]

    def has_version(self, version: int) -> bool:
        return any(
            item.version == version and item.phase is not VersionPhase.UNLOADING
            for item in self.versions
        )

    def is_retry_due(self, version: int, now_seconds: float) -> bool:
        failure = self.failures.get(version)
        return failure is None or now_seconds >= failure.retry_boot_seconds


@dataclass(frozen=True, slots=True)
class Load:
    version: int
    is_pinned_only: bool = False


@dataclass(frozen=True, slots=True)
class Prepare:
    """The engine loads `version` next, and may prepare that while it serves."""

    version: int


@dataclass(frozen=True, slots=True)
class AbandonLoad:
    version: int


@dataclass(frozen=True, slots=True)
class HandOff:
    """Move the present requests that can move. The version stays loaded, and takes others."""

    version: int
    start_seconds: float
    end_seconds: float


@dataclass(frozen=True, slots=True)
class CancelHandOff:
    version: int


@dataclass(frozen=True, slots=True)
class Unload:
    """Take no more requests, hand off those that can move, and close after the last."""

    version: int
    start_seconds: float
    end_seconds: float
    abort_seconds: float
    is_repeated: bool = False  # It is unloading already, and these times are sooner.


@dataclass(frozen=True, slots=True)
class IgnoreTarget:
    """No request has used the target's old version in time."""


@dataclass(frozen=True, slots=True)
class RecordFallback:
    """The next worker at this address may serve `version` too."""

    version: int


Action = (
    Load | Prepare | AbandonLoad | HandOff | CancelHandOff | Unload | IgnoreTarget | RecordFallback
)
