"""The versions on which a worker's engine has failed, and when to retry each. No I/O."""

from typing import NamedTuple

from weightcast.system.runtime import get_boot_seconds

MIN_RETRY_DELAY_SECONDS = 0.5
MAX_RETRY_DELAY_SECONDS = 30.0
MAX_FAILURE_COUNT = 64
REPORT_MARGIN_SECONDS = 5.0  # After a retry could have ended: for a new plan and an idle eviction.


class LoadFailure(NamedTuple):
    message: str
    load_seconds: float
    retry_delay_seconds: float
    retry_boot_seconds: float
    is_unreachable: bool  # No attempt has reached the engine, so the version is not the cause.


class LoadFailures:
    def __init__(self) -> None:
        self.unresolved_message = ""  # Of the newest failed version, until that or a newer serves.
        self.unresolved_load_seconds = 0.0
        self.unresolved_version = 0
        self._failures: dict[int, LoadFailure] = {}  # By version, the latest last.

    @property
    def is_engine_unreachable(self) -> bool:
        failure = self._failures.get(self.unresolved_version)
        return failure is not None and failure.is_unreachable

    def get_failure(self, version: int) -> LoadFailure | None:
        return self._failures.get(version)

    def is_retry_due(self, version: int) -> bool:
        failure = self._failures.get(version)
        return failure is None or get_boot_seconds() >= failure.retry_boot_seconds

    def list_failing_versions(self) -> list[int]:
        """Return the versions whose retry has recently failed too."""
        min_seconds = get_boot_seconds() - REPORT_MARGIN_SECONDS
        return [
            version
            for version, failure in self._failures.items()
            if failure.retry_delay_seconds > MIN_RETRY_DELAY_SECONDS
            and failure.retry_boot_seconds + failure.load_seconds > min_seconds
        ]

    def record_failure(
        self, version: int, message: str, load_seconds: float = 0.0, *, is_unreachable: bool = False
    ) -> None:
        delay_seconds = MIN_RETRY_DELAY_SECONDS
        if (previous := self._failures.pop(version, None)) is not None:
            delay_seconds = min(2 * previous.retry_delay_seconds, MAX_RETRY_DELAY_SECONDS)
            is_unreachable &= previous.is_unreachable
        retry_boot_seconds = get_boot_seconds() + delay_seconds
        self._failures[version] = LoadFailure(
            message, load_seconds, delay_seconds, retry_boot_seconds, is_unreachable
        )
        if len(self._failures) > MAX_FAILURE_COUNT:
            del self._failures[next(iter(self._failures))]
        if version >= self.unresolved_version:
            self.unresolved_version, self.unresolved_message = version, message
            self.unresolved_load_seconds = load_seconds

    def forget_failure(self, version: int) -> None:
        self._failures.pop(version, None)

    def forget_all_failures(self) -> None:
        self._failures.clear()
        self._clear_unresolved_failure()

    def resolve_failures(self, loaded_version: int, current_version: int) -> None:
        # After a restore of the log, `current_version` can be below a version that failed.
        if loaded_version >= self.unresolved_version or loaded_version == current_version:
            self._clear_unresolved_failure()

    def _clear_unresolved_failure(self) -> None:
        self.unresolved_version, self.unresolved_message, self.unresolved_load_seconds = 0, "", 0.0
