"""The values that the manifest log stores, and their limits."""

from collections.abc import Mapping
from typing import Any

import msgspec
from blake3 import blake3

from weightcast.config import DEFAULT_MIN_LEASE_SECONDS, KIB
from weightcast.errors import ConfigurationError, InvalidMetadataError, LimitExceededError
from weightcast.format.chunk_table import UploadDigests
from weightcast.format.partition import MAX_PARTITION_COUNT, Partition

MAX_METADATA_BYTES = 64 * KIB
MAX_METADATA_DEPTH = 32
MAX_REQUEST_ID_LENGTH = 256
_PARTITION_DIGESTS_BYTES = 133
# In MessagePack. Floats grow most: the 4 bytes of "0.0," in JSON become 9.
MAX_ENTRY_BYTES = (
    MAX_METADATA_BYTES * 9 // 4 + MAX_PARTITION_COUNT * _PARTITION_DIGESTS_BYTES + 2 * KIB
)


class LogEntry(msgspec.Struct, frozen=True):
    version: int
    digest: str  # Of the version's file names and bytes.
    update_id: str  # Names the upload that holds the bytes and the manifest.
    parent_entry_digest: str  # Of the entry of `version - 1`; empty for version 1.
    publisher_epoch: int
    request_id: str
    metadata: dict[str, Any]
    # Fields after format 1 have a default, and count in the entry's digest only if they differ.
    table_digest: str = ""  # Of the upload's chunk table.
    # Of the files that each partition's hosts hold. Empty for an unpartitioned version.
    partition_digests: tuple[UploadDigests, ...] = ()
    published_unix_seconds: float = 0.0  # On the publisher's clock, so it orders nothing.
    rollback_version: int = 0  # The earlier version whose upload a rollback names again.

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
    """Fixed by `weightcast init`."""

    cluster_id: str
    lease_seconds: float  # The longest lease. It overrides a greater `min_lease_seconds`.
    max_pin_seconds: float
    origin_count: int = 3  # A process with a shorter origin list would miscount a majority.
    min_lease_seconds: float = DEFAULT_MIN_LEASE_SECONDS
    archive_url: str = ""  # Empty if the archive is on the origins' disks.


def get_version(entry: LogEntry | None) -> int:
    """Return the version of `entry`; the head of an empty log is None and has version 0."""
    return entry.version if entry else 0


def compute_entry_digest(entry: LogEntry | None) -> str:
    """Return the value that the next entry stores as `parent_entry_digest`."""
    if entry is None:
        return ""
    fields = list(msgspec.structs.astuple(entry)[: -len(_LATER_FIELDS)])
    for field in _LATER_FIELDS:
        if (value := getattr(entry, field.name)) != field.default:
            fields.append((field.name, value))
    return blake3(msgspec.msgpack.encode(fields, order="deterministic")).hexdigest()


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
