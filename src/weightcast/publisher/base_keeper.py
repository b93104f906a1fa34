"""Decides what the next deltas refer to, and keeps that base from one publish to the next."""

import msgspec

from weightcast.archive.interface import VersionReader
from weightcast.archive.messages import FullCopyNeed
from weightcast.format.manifest import Manifest
from weightcast.log.entry import LogEntry
from weightcast.publisher.base import Base
from weightcast.publisher.base_download import BaseDownload
from weightcast.publisher.base_proof import BaseProof
from weightcast.publisher.object_storage import ObjectStorage
from weightcast.publisher.planning import add_base, has_useful_dense_delta, plan_delta_upload
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.system.loop_thread import LoopThread


class BaseKeeper:
    """After a commit, the full copy in `storage` may read the base in the background."""

    def __init__(
        self, archive: VersionReader, loop: LoopThread, storage: ObjectStorage | None
    ) -> None:
        self.base: Base | None = None
        self._archive = archive
        self._loop = loop
        self._storage = storage
        self._proof = BaseProof(archive)
        self._replaced_bases: list[Base] = []  # The full copy may still read one.

    def plan_overwrite(self, snapshot: Snapshot, is_link_slow: bool) -> Manifest | None:
        """Assume that the base is the head. Return None unless `snapshot` may overwrite it now."""
        base = self.base
        if (
            snapshot.data.files
            or snapshot.is_captured
            or not base
            or base.pool is not snapshot.pool
        ):
            return None
        if not snapshot.has_layout_of(base) or not self._wait_for_full_copy(0):
            return None
        base.revert_uncommitted_deltas()
        manifest = add_base(snapshot, base.data.manifest, base.headers)
        manifest = plan_delta_upload(snapshot, manifest, base.read_range)
        may_need_base = is_link_slow and not manifest.is_sparse
        if may_need_base and has_useful_dense_delta(snapshot, manifest, base.read_range):
            snapshot.pool.max_free_versions = 1  # Such deltas are too slow for the caller to await.
            return None
        return manifest

    def may_use_head(self, head: LogEntry | None, request: PublishRequest) -> bool:
        """Return False if this rank holds the head, and cannot prove that it rebuilds."""
        if self._replaced_bases:  # No further version may lengthen the chain of deltas.
            self._finish_full_copy(request)
        if head is None or (base := self.base) is None or base.digest != head.digest:
            return True  # It would have to download the head.
        return self._loop.run(self._proof.finish_proof(base, head, request.remaining_seconds / 2))

    def has_content_of(self, entry: LogEntry | None) -> bool:
        return entry is not None and self.base is not None and self.base.digest == entry.digest

    def plan_upload(
        self, snapshot: Snapshot, request: PublishRequest, head: LogEntry | None, rank_count: int
    ) -> Manifest:
        """Make the base the head, which is what origins and agents hold, or drop it."""
        if not snapshot.data.files:  # It will overwrite the base.
            self._finish_full_copy(request)
        is_usable = self.base and (rank_count == 1 or snapshot.has_layout_of(self.base))
        if self.base and not (is_usable and self.has_content_of(head)):
            self.replace_base(None, request)
        if head is not None and self.base is None:
            # The other half of the time suffices to upload the same number of bytes.
            download = BaseDownload(self._archive, self._loop, head, request.remaining_seconds / 2)
            self.base = download.fetch_base(snapshot)
            self._proof.proved_update_id = head.update_id if self.base else ""
        if head is None or (base := self.base) is None:
            return snapshot.data.manifest
        base.revert_uncommitted_deltas()
        # Another upload of the same content may have become the head.
        base_manifest = msgspec.structs.replace(base.data.manifest, update_id=head.update_id)
        manifest = add_base(snapshot, base_manifest, base.headers)
        if manifest.base_extents is not None and not base.is_intact():
            self.replace_base(None, request)
            return snapshot.data.manifest
        return plan_delta_upload(snapshot, manifest, base.read_range)

    def adopt_committed_upload(
        self, snapshot: Snapshot, request: PublishRequest, entry: LogEntry, need: FullCopyNeed
    ) -> None:
        """`entry` names another upload if an earlier attempt of the request has committed."""
        self._proof.proved_update_id = snapshot.data.update_id
        self.replace_base(base := snapshot.convert_to_base(entry.digest), request)
        if self._storage and need is FullCopyNeed.AFTER_COMMIT and not self._replaced_bases:
            self._storage.start_full_copy(base)

    def transfer_files_to(self, snapshot: Snapshot) -> None:
        """Drop the base if `snapshot` has overwritten it."""
        if self.base and self.base.data.files is snapshot.data.files:
            self.base = None
            snapshot.keep_borrowed_files()

    def replace_base(self, base: Base | None, request: PublishRequest) -> None:
        previous, self.base = self.base, base
        if previous is not None and not (base and base.data.files is previous.data.files):
            self._replaced_bases.append(previous)
        self._wait_for_full_copy(request.remaining_seconds)

    def close(self) -> None:
        self._wait_for_full_copy(None)
        base, self.base = self.base, None
        if base is not None:
            base.release()

    def _finish_full_copy(self, request: PublishRequest) -> None:
        if not self._wait_for_full_copy(request.remaining_seconds):
            raise request.create_timeout_error(
                "an earlier version's full copy is still being written to the archive"
            )

    def _wait_for_full_copy(self, timeout_seconds: float | None) -> bool:
        """Return whether none is in progress. If so, the replaced bases are released."""
        if self._storage and not self._storage.wait_for_full_copy(timeout_seconds):
            return False
        while self._replaced_bases:
            self._replaced_bases.pop().release()
        return True
