"""When a worker whose engine holds one version replaces it. No I/O.

The worker follows its assignment, but has its own deadline, so P4 does not depend on the planner.
"""

import math

from weightcast.engines.registry import DEFAULT_RELOAD_DEADLINE_SECONDS
from weightcast.errors import ConfigurationError
from weightcast.system.randomness import private_random
from weightcast.system.runtime import get_boot_seconds
from weightcast.versions.link import EngineNotice
from weightcast.versions.state import EngineAction, EngineAssignment

DEADLINE_MARGIN_SECONDS = 2.0  # For the commit notice, and a load that is slower than the last.
HANDOFF_SHARE_OF_LOAD = 0.25  # Spreading the hand-offs spreads the keepers' prefills.
RELEASE_SHARE_OF_LOAD = 4.0  # Likewise for a keeper, whose requests have the longest prefills.
# Each worker's latest start is at a random share of its window from this to 1, so a fleet without
# a planner does not pause at once.
MIN_WINDOW_SHARE = 0.6
# The window, in reloads, if the deadline cannot be met any more or no planner knows the worker.
FALLBACK_RELOAD_COUNT = 12
MAX_LOAD_ATTEMPT_COUNT = 3  # Of one assigned version.
FAILURE_REPORT_SECONDS = 60.0
_MIN_RELOAD_SECONDS = 0.05  # The round trip of a permit.
_MAX_HEAD_COUNT = 64
_MAX_REPORTED_RELOAD_COUNT = 64


class ReloadSchedule:
    """`deadline_seconds` is the time from a publication until the worker must serve it."""

    def __init__(self, deadline_seconds: float = DEFAULT_RELOAD_DEADLINE_SECONDS) -> None:
        if not 0 < deadline_seconds < math.inf:
            raise ConfigurationError(
                f"reload_deadline_seconds={deadline_seconds} is not a positive, finite number"
            )
        self.load_seconds = 0.0  # Of the last version.
        self._deadline_seconds = deadline_seconds
        self._assignment: EngineAssignment | None = None
        self._is_assignment_expired = False
        self._load_attempt_count = 0
        self._last_use_boot_seconds = 0.0
        self._failure = (0, 0.0)  # An assigned version that was not loaded, and when.
        self._head_boot_seconds: dict[int, float] = {}  # By version that the engine has not had.
        # Set from the first call of `is_reload_due` until `end_wait`.
        self._start_boot_seconds = self._end_boot_seconds = math.inf

    @property
    def handoff_seconds(self) -> float:
        is_released = self._has_action(EngineAction.RELEASE)
        return (RELEASE_SHARE_OF_LOAD if is_released else HANDOFF_SHARE_OF_LOAD) * self.load_seconds

    @property
    def has_keeper(self) -> bool:
        """Whether another worker is expected to take the requests that are handed off."""
        return self._assignment is not None and not self._has_action(EngineAction.DRAIN)

    @property
    def reload_seconds(self) -> float:
        return max((1 + HANDOFF_SHARE_OF_LOAD) * self.load_seconds, _MIN_RELOAD_SECONDS)

    @property
    def kept_version(self) -> int:
        """The version that the planner has assigned to the engine, or 0."""
        assignment = self._assignment
        if assignment is None or self._is_assignment_expired:
            return 0
        return 0 if assignment.action is EngineAction.FETCH else assignment.kept_version

    @property
    def released_version(self) -> int:
        """The version that the engine keeps only until its requests have moved, or 0."""
        assignment = self._assignment
        return assignment.version if assignment and self._has_action(EngineAction.RELEASE) else 0

    @property
    def needs_fallback(self) -> bool:
        """Whether the engine may have to load its version again, if the next one fails."""
        return self._has_action(EngineAction.RECEIVE) or not (
            self.kept_version or self.released_version
        )

    @property
    def version_to_load(self) -> int:
        """The old version to load now, or 0."""
        return self.kept_version if self._has_action(EngineAction.LOAD) else 0

    @property
    def failed_version(self) -> int:
        version, boot_seconds = self._failure
        return version if get_boot_seconds() - boot_seconds < FAILURE_REPORT_SECONDS else 0

    @property
    def remaining_reload_count(self) -> int:
        """How many reloads in a row, this worker's being the last, fit before its deadline."""
        if self._start_boot_seconds == math.inf:
            return 0
        if self.kept_version:
            return _MAX_REPORTED_RELOAD_COUNT
        remaining_seconds = max(self._start_boot_seconds - get_boot_seconds(), 0.0)
        return min(1 + int(remaining_seconds / self.reload_seconds), _MAX_REPORTED_RELOAD_COUNT)

    @property
    def drain_deadline_boot_seconds(self) -> float:
        return self._end_boot_seconds - self.load_seconds

    def apply_notice(
        self, notice: EngineNotice, engine_version: int, demand_count: int, max_pin_seconds: float
    ) -> None:
        now = get_boot_seconds()
        if len(self._head_boot_seconds) < _MAX_HEAD_COUNT:
            self._head_boot_seconds.setdefault(notice.head_version, now)
        if notice.assignment != self._assignment:
            self._assignment, self._last_use_boot_seconds = notice.assignment, now
            self._is_assignment_expired, self._load_attempt_count = False, 0
        if demand_count:
            self._last_use_boot_seconds = now
        is_missing = self.version_to_load not in (0, engine_version)
        if is_missing and self._load_attempt_count >= MAX_LOAD_ATTEMPT_COUNT:
            self._failure, self._is_assignment_expired = (self.kept_version, now), True
        if now - self._last_use_boot_seconds > max_pin_seconds:  # No session lasts that long.
            self._is_assignment_expired = True

    def record_load_attempt(self) -> None:
        self._load_attempt_count += 1

    def record_loaded_version(self, version: int, load_seconds: float) -> None:
        self.load_seconds = load_seconds
        self._head_boot_seconds = {v: s for v, s in self._head_boot_seconds.items() if v > version}

    def is_reload_due(self, loaded_version: int) -> bool:
        """Called repeatedly while the host has a newer version that the engine could load."""
        now = get_boot_seconds()
        if self._start_boot_seconds == math.inf or loaded_version == self.kept_version:
            self._set_deadline(now)
        if loaded_version == self.kept_version:
            return False
        assignment = self._assignment or EngineAssignment()
        has_permit = assignment.is_permit and assignment.version == loaded_version
        if has_permit and assignment.action is EngineAction.RELEASE:
            self.end_wait()
        return has_permit or now >= self._start_boot_seconds

    def end_wait(self) -> None:
        self._start_boot_seconds = self._end_boot_seconds = math.inf

    def _has_action(self, action: EngineAction) -> bool:
        return self._assignment is not None and self._assignment.action is action

    def _set_deadline(self, now: float) -> None:
        deadlines = [s + self._deadline_seconds for s in self._head_boot_seconds.values() or [now]]
        # For a deadline that cannot be met, pausing at once would only lose P7 too.
        deadline = min((d for d in deadlines if now + self.load_seconds < d), default=math.inf)
        self._end_boot_seconds = deadline - DEADLINE_MARGIN_SECONDS
        window_seconds = self._end_boot_seconds - self.reload_seconds - now
        if deadline == math.inf or self._assignment is None:
            window_seconds = min(window_seconds, FALLBACK_RELOAD_COUNT * self.reload_seconds)
        self._start_boot_seconds = (
            now + private_random.uniform(MIN_WINDOW_SHARE, 1.0) * window_seconds
        )
