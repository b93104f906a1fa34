"""The values that the manifest log stores, and their limits."""

from collections.abc import Mapping
from datetime import UTC, datetime
from typing import Any

import msgspec
from blake3 import blake3

from weightcast.config import DEFAULT_MIN_LEASE_SECONDS, KIB
from weightcast.errors import (
    ConfigurationError,
    InvalidMetadataError,
    LimitExceededError,
    VersionUnavailableError,
)
from weightcast.format.chunk_table import UploadDigests
from weightcast.format.partition import Partition
from weightcast.format.version_key import VersionReference

MAX_METADATA_BYTES = 64 * KIB
MAX_METADATA_DEPTH = 32
MAX_REQUEST_ID_LENGTH = 256


class LogEntry(msgspec.Struct, frozen=True):
    version: int
    digest: str  # Of the version's file names and bytes.
    update_id: str  # Names the upload that holds the bytes and the manifest.
    parent_entry_digest: str  # Of the entry of `parent_version`; empty for the first one.
    publisher_epoch: int
    request_id: str
    metadata: dict[str, Any]
    # Fields after format 1 have a default, and count in the entry's digest only if they differ.
    table_digest: str = ""  # Of the upload's chunk table.
    # Of the files that each partition's hosts hold. Empty for an unpartitioned version.
    partition_digests: tuple[UploadDigests, ...] = ()
    published_unix_seconds: float = 0.0  # On the publisher's clock, so it orders nothing.
    rollback_version: int = 0  # The earlier version whose upload a rollback names again.
    skipped_count: int = 0  # Of the numbers before `version` that a restore has left unused.
    base: VersionReference | None = None  # Only an adapter's version has one.
    size_bytes: int | None = None  # Of the files. Like the next, it is only for people to read.
    delta_bytes: int | None = None  # Of the encoded chunks that the publisher uploaded.

    @property
    def parent_version(self) -> int:
        return self.version - 1 - self.skipped_count

    @property
    def is_restore(self) -> bool:
        """Whether it is a rollback that skips numbers, which no acceptor grants."""
        return bool(self.skipped_count and self.rollback_version)

    @property
    def published_at(self) -> str | None:
        """RFC 3339, or None for an entry without a time."""
        if not self.published_unix_seconds:
            return None
        published_time = datetime.fromtimestamp(self.published_unix_seconds, UTC)
        return published_time.isoformat(timespec="milliseconds").replace("+00:00", "Z")

    @property
    def digests(self) -> UploadDigests:
        return UploadDigests(self.digest, self.table_digest)

    @property
    def partition_count(self) -> int:
        return len(self.partition_digests) or 1

    def get_digests(self, partition: Partition) -> UploadDigests:
        """Return what a host of `partition` verifies, or raise if it cannot hold this version."""
        self.check_partition(partition)
        return self.digests if partition.is_whole else self.partition_digests[partition.index]

    def check_partition(self, partition: Partition) -> None:
        if partition.count not in (1, self.partition_count):
            raise ConfigurationError(
                f"version={self.version} was published with partition_count="
                f"{self.partition_count}, but this agent runs with --partition {partition}"
            )


_LATER_FIELDS = [field for field in msgspec.structs.fields(LogEntry) if not field.required]


class ClusterSettings(msgspec.Struct, frozen=True):
    """From `weightcast init`. A restore changes the identity and `origin_count`.

    The origins store and compare it unchanged. `Registry.apply_settings` gives the live values.
    """

    cluster_id: str
    lease_seconds: float  # The longest lease. It overrides a greater `min_lease_seconds`.
    max_pin_seconds: float
    origin_count: int = 3  # A process with a shorter origin list would miscount a majority.
    min_lease_seconds: float = DEFAULT_MIN_LEASE_SECONDS
    archive_url: str = ""  # Empty if the archive is on the origins' disks.
    original_cluster_id: str = ""  # From before the first restore. Empty until then.
    restored_version: int = 0  # Of the entry of the restore that has created this cluster.
    keep_every: int = 0  # The archive keeps the versions that are its multiples. 0 keeps none.
    # A higher `max_pin_seconds` from before a change, while pins from that time may remain.
    previous_pin_seconds: float = 0.0
    pin_change_count: int = 0  # Orders the values of `max_pin_seconds`.
    min_next_version: int = 1  # From the last restore. A lower number may name a lost version.
    may_have_lost_models: bool = False  # In a restore. Then no other name stands for `default`.

    def get_next_version(self, head_version: int) -> int:
        return max(head_version + 1, self.min_next_version)

    @property
    def enforced_pin_seconds(self) -> float:
        """The age at which a pin ends. A new one can rely only on `max_pin_seconds`."""
        return max(self.max_pin_seconds, self.previous_pin_seconds)

    @property
    def lineage_id(self) -> str:
        """Equal for clusters that share one sequence of version numbers."""
        if self.archive_url:
            return blake3(self.archive_url.encode()).hexdigest(16)
        return self.original_cluster_id or self.cluster_id


def get_version(entry: LogEntry | None) -> int:
    """Return the version of `entry`; the head of an empty log is None and has version 0."""
    return entry.version if entry else 0


def measure_entry_bytes(entry: LogEntry) -> int:
    return len(msgspec.msgpack.encode(entry))


def require_version(entry: LogEntry, version: int) -> LogEntry:
    """Return `entry`, the log's first from `version` on, unless a restore has skipped `version`."""
    if entry.version != version:
        raise VersionUnavailableError(
            f"version {version} names nothing: a restore has skipped the numbers from "
            f"{entry.parent_version + 1} to {entry.version - 1}"
        )
    return entry


def compute_entry_digest(entry: LogEntry | None) -> str:
    """Return the value that the next entry stores as `parent_entry_digest`."""
    if entry is None:
        return ""
    fields = list(msgspec.structs.astuple(entry)[: -len(_LATER_FIELDS)])
    for field in _LATER_FIELDS:
        if (value := getattr(entry, field.name)) != field.default:
            fields.append((field.name, value))
    return blake3(msgspec.msgpack.encode(fields, order="deterministic")).hexdigest()


def create_rollback_entry(
    parent: LogEntry, target: LogEntry, version: int, request_id: str, unix_seconds: float
) -> LogEntry:
    """Return the entry that follows `parent` as `version`, and names the upload of `target`."""
    return msgspec.structs.replace(
        target,
        version=version,
        parent_entry_digest=compute_entry_digest(parent),
        publisher_epoch=parent.publisher_epoch,
        request_id=request_id,
        published_unix_seconds=unix_seconds,
        rollback_version=target.version,
        delta_bytes=0,
        skipped_count=version - 1 - parent.version,
    )


def validate_request_id(request_id: object) -> None:
    if not (
        isinstance(request_id, str)
        and 0 < len(request_id) <= MAX_REQUEST_ID_LENGTH
        and request_id.isprintable()
    ):
        raise InvalidMetadataError(
            f"request_id={request_id!r:.80} is not a string of 1 to {MAX_REQUEST_ID_LENGTH} "
            "printable characters"
        )


def normalize_metadata(metadata: Mapping[str, Any] | None) -> dict[str, Any]:
    """Return a copy of `metadata` that holds only JSON values.

    Array scalars become numbers; NaN and infinity become None.
    """
    if metadata is None:
        return {}
    if not isinstance(metadata, Mapping):
        raise InvalidMetadataError(f"metadata is a {type(metadata).__name__}, expected a mapping")
    try:
        encoded = msgspec.json.encode(dict(metadata), enc_hook=_convert_to_builtin)
        if len(encoded) > MAX_METADATA_BYTES:
            raise LimitExceededError(
                f"metadata is {len(encoded)} bytes of JSON; the limit is {MAX_METADATA_BYTES}"
            )
        normalized = msgspec.json.decode(encoded, type=dict[str, Any])
        _check_depth(normalized, depth=1)
        msgspec.msgpack.encode(normalized)  # Rejects integers of more than 64 bits.
    except (TypeError, ValueError, OverflowError, RecursionError, msgspec.MsgspecError) as error:
        raise InvalidMetadataError(f"metadata cannot be stored as JSON: {error}") from error
    return normalized


def _convert_to_builtin(value: Any) -> Any:
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"a value has the unsupported type {type(value).__name__}")


def _check_depth(value: object, depth: int) -> None:
    if isinstance(value, dict | list):
        if depth > MAX_METADATA_DEPTH:
            raise LimitExceededError(f"metadata is nested more than {MAX_METADATA_DEPTH} levels")
        for child in value.values() if isinstance(value, dict) else value:
            _check_depth(child, depth + 1)
