"""Relates the archive's packs to the log's entries, and keeps the archive within its limit."""

import logging
from collections.abc import Callable, Collection, Sequence

import msgspec

from weightcast.archive.retention import PinHorizon, select_packs_to_drop
from weightcast.archive.store import ArchiveStore
from weightcast.config import MAX_VERSION_LAG
from weightcast.log.entry import LogEntry, get_version
from weightcast.origin.log_service import LogService
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import run_in_thread

logger = logging.getLogger(__name__)

MARKS_FILE_NAME = "retention.json"


class RetentionMarks(msgspec.Struct, frozen=True):
    """Saved without fsync: lost or outdated marks only make the archive keep more."""

    cluster_id: str
    first_kept_version: int
    first_protected_version: int
    format_version: int = 1


class ArchiveRetention:
    def __init__(
        self, log: LogService, store: ArchiveStore, get_upload_ids: Callable[[], Collection[str]]
    ) -> None:
        self.horizon = PinHorizon()
        self.first_kept_version = 1
        self._log = log
        self._store = store
        self._get_upload_ids = get_upload_ids
        self._versions: dict[str, int] = {}  # By update ID. It caches those of stored packs.
        self._indexed_version = 0
        # Entries above the head that a proposer has offered. The log's own list of accepted
        # entries may lag behind `can_accept`, and lacks those that were refused.
        self._proposed: dict[str, LogEntry] = {}
        self._marks_path = store.directory / MARKS_FILE_NAME
        self._saved_marks: RetentionMarks | None = None
        store.free_space = self.free_space

    def get_version(self, update_id: str) -> int | None:
        """Return the committed version whose entry names `update_id`."""
        self._index_entries()
        if update_id in self._versions or not self._indexed_version:
            return self._versions.get(update_id)
        version = self._log.find_version(update_id)
        if version is not None and update_id in self._store.packs:
            self._versions[update_id] = version
        return version

    def get_pending_entries(self) -> list[LogEntry]:
        """Return the entries above the head that may yet be chosen."""
        self._index_entries()
        return [*self._log.get_undecided_entries(), *self._proposed.values()]

    def is_named(self, update_id: str) -> bool:
        return self.get_version(update_id) is not None or any(
            entry.update_id == update_id for entry in self.get_pending_entries()
        )

    def add_proposal(self, entry: LogEntry) -> None:
        """Keep the bytes of `entry` at least until its version number is decided."""
        if entry.version > self._indexed_version:
            self._proposed[entry.update_id] = entry

    async def free_space(self, required_bytes: int) -> None:
        """Drop unnamed packs, then the oldest versions, until `required_bytes` fit or none may."""
        if self._store.available_bytes >= required_bytes:
            return
        await self._store.measure_capacity()
        candidates = sorted(self._store.packs, key=lambda item: self.get_version(item) or 0)
        await self._drop_packs(candidates, required_bytes - self._store.available_bytes)

    async def remove_unnamed_pack(self, update_id: str) -> None:
        if update_id in self._store.packs and not self.is_named(update_id):
            await self._drop_packs([update_id], self._store.used_bytes)

    async def run_periodic_work(self) -> None:
        """Expire unnamed packs, leave space for one more full version, and save the marks."""
        settings = self._log.settings
        if settings is None or not self._log.is_active:
            return
        if self._saved_marks is None:
            await self._load_marks(settings.cluster_id)
        self._index_entries()
        expiry_seconds = get_boot_seconds() - settings.max_pin_seconds
        expired = [
            update_id
            for update_id, pack in self._store.packs.items()
            if pack.stored_boot_seconds < expiry_seconds and self.get_version(update_id) is None
        ]
        if expired:
            await self._drop_packs(expired, self._store.used_bytes)
        await self._store.measure_capacity()
        await self.free_space(self.get_head_size())
        await self._save_marks(settings.cluster_id)

    def get_head_size(self) -> int:
        pack = self._store.packs.get(self._log.head.update_id) if self._log.head else None
        return pack.summary.manifest.total_size if pack else 0

    def _index_entries(self) -> None:
        head, settings = self._log.head, self._log.settings
        if head is None or settings is None:
            return
        if head.version > self._indexed_version:
            for version in range(self._indexed_version + 1, head.version + 1):
                if (update_id := self._log.get_update_id(version)) in self._store.packs:
                    self._versions[update_id] = version
            self._indexed_version = head.version
            self._proposed = {
                update_id: entry
                for update_id, entry in self._proposed.items()
                if entry.version > head.version
            }
            self.horizon.observe_head(head.version, get_boot_seconds())
        self.horizon.advance(get_boot_seconds(), settings.max_pin_seconds)

    async def _drop_packs(self, candidates: Sequence[str], excess_bytes: int) -> None:
        if not self._log.is_active:
            return  # Until recovery ends, any pack may belong to an entry that is unknown here.
        packs = self._store.packs
        protected = {
            *(entry.update_id for entry in self.get_pending_entries()),
            *self._store.get_writing_update_ids(),
            *self._get_upload_ids(),
            *(
                update_id
                for update_id in packs
                if (self.get_version(update_id) or 0) >= self.horizon.first_protected_version
            ),
        }
        dropped = select_packs_to_drop(
            bases={update_id: pack.summary.base_update_id for update_id, pack in packs.items()},
            sizes={update_id: pack.size for update_id, pack in packs.items()},
            candidates=candidates,
            protected_update_ids=protected,
            excess_bytes=excess_bytes,
        )
        for update_id in dropped:
            version = self._versions.pop(update_id, 0)
            logger.info("dropping pack: version=%s update_id=%s", version or None, update_id)
            self.first_kept_version = max(self.first_kept_version, version + 1)
        await self._store.remove_packs(dropped)

    async def _load_marks(self, cluster_id: str) -> None:
        try:
            content = await run_in_thread(self._store.executor, self._marks_path.read_bytes)
            marks = msgspec.json.decode(content, type=RetentionMarks)
        except (OSError, ValueError, msgspec.DecodeError):
            marks = RetentionMarks(cluster_id, 1, 1)
        self._saved_marks = marks
        # Higher marks are damaged or newer than a restored log, and would let the head be dropped.
        max_mark = get_version(self._log.head) - MAX_VERSION_LAG
        is_plausible = max(marks.first_kept_version, marks.first_protected_version) <= max_mark
        if marks.cluster_id == cluster_id and is_plausible:
            self.first_kept_version = max(self.first_kept_version, marks.first_kept_version)
            self.horizon.raise_to(marks.first_protected_version)

    async def _save_marks(self, cluster_id: str) -> None:
        marks = RetentionMarks(
            cluster_id, self.first_kept_version, self.horizon.first_protected_version
        )
        if marks == self._saved_marks:
            return

        def write_marks() -> None:
            self._marks_path.touch(mode=0o600)
            self._marks_path.write_bytes(msgspec.json.encode(marks))

        try:
            await run_in_thread(self._store.executor, write_marks)
        except OSError as error:
            logger.warning("cannot save marks: path=%s error=%r", self._marks_path, error.strerror)
        self._saved_marks = marks
