"""Messages that upload a version's bytes to the origins and read them back."""

from collections.abc import Sequence
from enum import IntEnum
from itertools import accumulate, takewhile
from typing import Self

from msgspec import Struct, msgpack

from weightcast.config import MIB
from weightcast.format.chunk_table import ChunkTable, UploadDigests
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.log.messages import Ballot

MAX_PAGE_BYTES = 8 * MIB  # Of a reply whose whole content could exceed a frame.
MAX_TABLE_PAGE_BYTES = 24 * MIB  # The rows of 4 TiB. An origin reads the whole table for each page.


class BeginUpload(Struct, frozen=True):
    """Publisher to origin: pull this upload's chunks. Idempotent; supersedes earlier uploads."""

    manifest: Manifest
    publisher_epoch: int
    head_version: int = 0  # As the publisher has read it from a majority.


class CheckUpload(Struct, frozen=True):
    """Publisher to origin: raise at once the error that FinishUpload would raise by now."""

    update_id: str


class FinishUpload(Struct, frozen=True):
    """Publisher to origin: reply once the upload has `digests` and is fsynced. Idempotent.

    Raises VersionUnavailableError if the origin does not know the upload, for example after a
    restart: repeat BeginUpload. Raises InsufficientSpaceError if the archive is full.
    """

    update_id: str
    digests: UploadDigests


class AbortUpload(Struct, frozen=True):
    """Publisher to origin: no entry will name this upload. Without it, the upload expires."""

    update_id: str


class ReportFullStorage(Struct, frozen=True):
    """Publisher to origin: the storage has refused an upload, which no origin can see."""


class HoldUpload(Struct, frozen=True):
    """Rollback to origin: raise unless the committed upload can also become `version`."""

    update_id: str
    version: int


class ConfirmStoredState(Struct, frozen=True):
    """`sync` to one origin: raise NotReadyError unless its disk has this state or a later one."""

    head_version: int
    revoked_versions: list[int]
    registry_ballot: Ballot


class PrepareStorage(Struct, frozen=True):
    """`init` to each origin in order: raise unless a new cluster can use `archive_url`."""

    archive_url: str
    cluster_id: str
    is_previous_cluster_stopped: bool = False  # The operator's declaration.


class StoragePrepared(Struct, frozen=True):
    min_next_version: int  # From the archive's last restore.
    max_pin_seconds: float = 0.0  # From the `init` of the archive's last cluster. 0: unknown.
    may_have_lost_models: bool = False  # From the archive's last restore.
    keep_every: int = 0  # From the `init` of the archive's last cluster.


class RestoreArchive(Struct, frozen=True):
    """`init` to the first origin, after PrepareStorage: serve each head as `next_version`."""

    archive_url: str
    cluster_id: str
    next_version: int
    head_versions: dict[str, int]  # By model. The others serve their newest version.
    should_write: bool  # Otherwise the origin only checks the request.
    may_have_lost_models: bool = True


class RestorePlan(Struct, frozen=True):
    lease_seconds: float  # The longest lease that the archive's last claim records.


class BeginObjectUpload(Struct, frozen=True):
    """Publisher to origin: announce this upload, which the ranks write to the storage."""

    manifest: Manifest
    publisher_epoch: int
    upload_index: int


class FinishObjectUpload(Struct, frozen=True):
    """Publisher to origin: reply with UploadStored once the upload is found in the storage."""

    update_id: str
    publisher_epoch: int
    upload_index: int
    digests: UploadDigests


class FullCopyNeed(IntEnum):
    NONE = 0
    AFTER_COMMIT = 1  # The chain is long.
    BEFORE_COMMIT = 2  # The chain is damaged.


class UploadStored(Struct, frozen=True):
    full_copy_need: FullCopyNeed


class ArchiveEntries(Struct, frozen=True):
    """To an origin: reply once the storage has the cluster's claim, and entries to `version`.

    `init` sends 0, which raises NotReadyError until the origin can serve the archived versions.
    """

    version: int
    entry_digest: str = ""  # Of `version`, which a restore may have given to another entry.


class ArchiveRevocation(Struct, frozen=True):
    """To an origin: reply once the storage records that `version` is revoked."""

    version: int


class RevocationArchived(Struct, frozen=True):
    # Origins that have lost the archive may still run, and serve this version or earlier ones.
    unfenced_version: int


class WatchUploads(Struct, frozen=True):
    """Agent to origin: push the upload in progress, if any, and every later one."""


class UploadStaged(Struct, frozen=True):
    """Origin to agent: this upload may be downloaded ahead of its commit. Every origin sends it."""

    manifest: Manifest
    head_version: int = 0  # The sender's head. Far below the agent's head, the notice is stale.
    needs_confirmation: bool = False  # Only a few agents are asked for UploadConfirmed.


class WatchConfirmations(Struct, frozen=True):
    """Publisher to origin: forward each UploadConfirmed of the staged upload."""


class UploadConfirmed(Struct, frozen=True):
    """Agent to origin to publisher: the payloads give content with every hash of these rows."""

    update_id: str
    digests: UploadDigests  # Of the agent's partition.


class UploadAbandoned(Struct, frozen=True):
    """Origin to agent: this upload is not expected to commit. A log entry overrides this."""

    update_id: str


class ReadManifest(Struct, frozen=True):
    """The reply is a Manifest."""

    update_id: str


class ReadChunkTable(Struct, frozen=True):
    update_id: str
    offset: int = 0  # In bytes.


class ChunkTableRows(Struct, frozen=True):
    rows: bytes  # They may be corrupt.

    @classmethod
    def create_page(cls, table: ChunkTable, offset: int) -> Self:
        return cls(bytes(memoryview(table.rows)[offset : offset + MAX_TABLE_PAGE_BYTES]))


class ReadRange(Struct, frozen=True):
    """The reply is a RangeContent of at most MAX_PAGE_BYTES, which the origin rebuilds."""

    update_id: str
    byte_range: ChunkRange


class RangeContent(Struct, frozen=True):
    content: bytes


class ReadSchema(Struct, frozen=True):
    update_id: str
    offset: int


class SchemaPage(Struct, frozen=True):
    """A range of the MessagePack map from tensor name to dtype and shape."""

    content: bytes
    total_size: int


class PackSummary(Struct, frozen=True):
    """Describes one upload as one origin stores it. Also part of the stored format."""

    manifest: Manifest
    digest: str
    base_update_id: str | None  # None if no stored chunk is a delta; else the manifest's base.
    payload_bytes: int
    table_digest: str = ""  # Since format 2.

    @property
    def digests(self) -> UploadDigests:
        return UploadDigests(self.digest, self.table_digest)

    @property
    def update_id(self) -> str:
        return self.manifest.update_id


class ReadChain(Struct, frozen=True):
    update_id: str


class PackChain(Struct, frozen=True):
    """The last packs that rebuild an upload, oldest first. If that one has a base, ask for it."""

    packs: tuple[PackSummary, ...]

    @classmethod
    def create_last_page(cls, chain: Sequence[PackSummary]) -> Self:
        sizes = accumulate(len(msgpack.encode(pack)) for pack in reversed(chain))
        pack_count = sum(1 for _ in takewhile(lambda size: size <= MAX_PAGE_BYTES, sizes))
        return cls(tuple(chain[-max(pack_count, 1) :]))


class ReadArchiveState(Struct, frozen=True):
    pass


class ArchiveState(Struct, frozen=True):
    used_bytes: int
    limit_bytes: int
    pack_count: int
    first_kept_version: int  # Earlier versions were dropped to stay within `limit_bytes`.
    first_protected_version: int  # No request can pin an earlier version.
    missing_version_count: int  # Kept versions that this origin has yet to refill or repair.
