"""The versions on which a worker's engine has failed, and when to retry each. No I/O."""

from typing import NamedTuple

from weightcast.system.runtime import get_boot_seconds

MIN_RETRY_DELAY_SECONDS = 0.5
MAX_RETRY_DELAY_SECONDS = 30.0
MAX_UNREACHABLE_DELAY_SECONDS = 4.0  # Such an attempt costs nothing, and a server may be starting.
MAX_FAILURE_COUNT = 64


class LoadFailure(NamedTuple):
    version: int = 0
    message: str = ""
    load_seconds: float = 0.0
    retry_delay_seconds: float = 0.0
    retry_boot_seconds: float = 0.0
    is_unreachable: bool = False  # No attempt has reached the engine, so the version is no cause.


class LoadFailures:
    def __init__(self) -> None:
        self.by_version: dict[int, LoadFailure] = {}  # The latest last.
        self.unresolved = (
            LoadFailure()
        )  # Of the newest failed version, until that or a newer serves.

    def list_failing_versions(self, margin_seconds: float) -> list[int]:
        """Return those that have failed twice, until `margin_seconds` after a retry could end."""
        return [
            version
            for version, failure in self.by_version.items()
            if failure.retry_delay_seconds > MIN_RETRY_DELAY_SECONDS
            and failure.retry_boot_seconds + failure.load_seconds + margin_seconds
            > get_boot_seconds()
        ]

    def record_failure(
        self, version: int, message: str, load_seconds: float = 0.0, *, is_unreachable: bool = False
    ) -> None:
        delay_seconds = MIN_RETRY_DELAY_SECONDS
        if (previous := self.by_version.pop(version, None)) is not None:
            is_unreachable &= previous.is_unreachable
            limit = MAX_UNREACHABLE_DELAY_SECONDS if is_unreachable else MAX_RETRY_DELAY_SECONDS
            delay_seconds = min(2 * previous.retry_delay_seconds, limit)
        retry_boot_seconds = get_boot_seconds() + delay_seconds
        self.by_version[version] = failure = LoadFailure(
            version, message, load_seconds, delay_seconds, retry_boot_seconds, is_unreachable
        )
        if len(self.by_version) > MAX_FAILURE_COUNT:
            del self.by_version[next(iter(self.by_version))]
        if version >= self.unresolved.version:
            self.unresolved = failure

    def forget_all_failures(self) -> None:
        self.by_version.clear()
        self.unresolved = LoadFailure()

    def resolve_failures(self, loaded_version: int, current_version: int) -> None:
        # After a restore of the log, `current_version` can be below a version that failed.
        if loaded_version >= self.unresolved.version or loaded_version == current_version:
            self.unresolved = LoadFailure()
