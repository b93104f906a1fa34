"""What one call to publish asks for, and what it returns."""

import time
import uuid
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Any, Self

from weightcast.config import check_model_name
from weightcast.errors import ConfigurationError, InvalidMetadataError, OperationTimeoutError
from weightcast.format.model_files import BASE_MODEL_NAME
from weightcast.format.version_key import VersionReference
from weightcast.log.entry import LogEntry, normalize_metadata, validate_request_id
from weightcast.log.registry import check_version_name
from weightcast.tensors.cast import NO_CAST, TensorCast
from weightcast.tensors.file_selection import FilePatterns

# Without `timeout_seconds`, a publish may wait out leases and then upload at a slow rate, but an
# unreachable cluster is reported early.
DEFAULT_TIMEOUT_SECONDS = 300.0
DEFAULT_MIN_BYTES_PER_SECOND = 10e6
DEFAULT_READ_TIMEOUT_SECONDS = 20.0


@dataclass(frozen=True)
class PublishedVersion:
    version: int
    digest: str
    request_id: str
    metadata: dict[str, Any]
    publisher_epoch: int = 0  # It rises whenever a new publisher takes over.
    published_at: str | None = None  # RFC 3339, on the publisher's clock. Old entries have none.
    rollback_version: int | None = None  # The version whose content a rollback has restored.
    tags: tuple[str, ...] = field(default=(), compare=False)  # Only `find_versions` reads them.
    base_model: str | None = None  # Both are set for an adapter's version.
    base_version: int | None = None
    size_bytes: int | None = None  # Of the files. An earlier release's entry lacks both.
    delta_bytes: int | None = None  # What the learner uploaded, after encoding.

    @classmethod
    def from_entry(cls, entry: LogEntry, tags: tuple[str, ...] = ()) -> Self:
        return cls(
            entry.version,
            entry.digest,
            entry.request_id,
            entry.metadata,
            entry.publisher_epoch,
            entry.published_at,
            entry.rollback_version or None,
            tags,
            entry.base.model if entry.base else None,
            entry.base.version if entry.base else None,
            entry.size_bytes,
            entry.delta_bytes,
        )


def _check_base(base: object) -> None:
    if not (isinstance(base, tuple | list) and len(base) == 2):
        raise ConfigurationError(f"{base=!r:.200} is not a pair of a model's name and a version")
    check_model_name(base[0])
    check_version_name(base[1])


class PublishRequest:
    """The arguments of a Publisher's call `call_index`. Its timeout starts when it is created."""

    def __init__(
        self,
        call_index: int,
        metadata: Mapping[str, Any] | None,
        allow_schema_change: bool,
        timeout_seconds: float | None,
        request_id: str | None,
        file_patterns: FilePatterns | None = None,
        cast: TensorCast = NO_CAST,
        base: tuple[str, int | str] | None = None,
    ) -> None:
        if timeout_seconds is not None and not (
            isinstance(timeout_seconds, int | float) and timeout_seconds > 0
        ):
            raise ConfigurationError(f"{timeout_seconds=} is not a positive number")
        if base is not None:
            _check_base(base)
            patterns = file_patterns or FilePatterns()  # The log entry names the base instead.
            file_patterns = replace(patterns, exclude=(*patterns.exclude, BASE_MODEL_NAME))
        self.base = base
        self.resolved_base: VersionReference | None = None  # Only the leader sets it.
        self.call_index = call_index
        self.metadata = metadata
        self.file_patterns = file_patterns
        self.cast = cast
        self.allow_schema_change = allow_schema_change
        self.may_be_retry = request_id is not None
        self.request_id = uuid.uuid4().hex if request_id is None else request_id
        self.is_cancelled = False  # The call was interrupted. It counts as timed out.
        self.has_failed_on_all_ranks = False  # They have learned that in the same exchange.
        self._start_time = time.monotonic()
        self.delta_bytes = 0  # Of all ranks, once they have encoded their chunks.
        self.phase_seconds: dict[str, float] = {}
        self._has_default_timeout = timeout_seconds is None
        self.timeout_seconds = min(timeout_seconds or DEFAULT_TIMEOUT_SECONDS, 1e9)

    @property
    def elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    @property
    def remaining_seconds(self) -> float:
        return 0.0 if self.is_cancelled else max(0.0, self.timeout_seconds - self.elapsed_seconds)

    @property
    def read_timeout_seconds(self) -> float:
        """The timeout of a step that neither moves weights nor waits for a lease."""
        if self._has_default_timeout:
            return min(self.remaining_seconds, DEFAULT_READ_TIMEOUT_SECONDS)
        return self.remaining_seconds

    def end_phase(self, name: str) -> None:
        """Attribute the time since the previous phase ended to `name`."""
        phases = self.phase_seconds
        seconds = self.elapsed_seconds - sum(phases.values())
        phases[name] = phases.get(name, 0.0) + seconds

    def describe_phases(self) -> str:
        return " ".join(f"{name}_seconds={s:.3f}" for name, s in self.phase_seconds.items())

    def validate_arguments(self) -> None:
        """Raise unless the log can store them. Afterward `metadata` is a private copy."""
        try:
            self.metadata = normalize_metadata(self.metadata)
        except RuntimeError as error:  # From `tolist` of a DTensor, or of a tensor without data.
            raise InvalidMetadataError(f"a tensor in metadata cannot be read: {error}") from error
        validate_request_id(self.request_id)

    def scale_default_timeout(self, total_size: int) -> None:
        if self._has_default_timeout:
            self.timeout_seconds += total_size / DEFAULT_MIN_BYTES_PER_SECOND

    def create_timeout_error(self, cause: str) -> OperationTimeoutError:
        return OperationTimeoutError(
            f"nothing was published within timeout_seconds={self.timeout_seconds:g}: {cause}"
        )
