"""Keeps the retention marks on the storage, for restarted origins and later clusters."""

import contextlib
from collections.abc import Awaitable, Callable

from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.archive.retention import PinHorizon
from weightcast.archive.retention_marks import (
    MARKS_FILE_NAME,
    RetentionMarks,
    decode_marks,
    encode_marks,
)
from weightcast.config import EVALUATION_GRACE_SECONDS
from weightcast.errors import (
    ChecksumMismatchError,
    InsufficientSpaceError,
    WeightcastError,
)
from weightcast.log.entry import get_version
from weightcast.origin.log.service import LogService
from weightcast.system.runtime import get_boot_seconds, read_boot_id


class ArchivedMarks:
    def __init__(
        self,
        log: LogService,
        catalog: ObjectCatalog,
        horizon: PinHorizon,
        cluster_id: str,
        read_pinned_versions: Callable[[], Awaitable[set[int]]],
    ) -> None:
        self._log = log
        self._catalog = catalog
        self._horizon = horizon
        self._cluster_id = cluster_id
        self._read_pinned_versions = read_pinned_versions
        # The head and the pins of the marks that this origin has last read or written.
        self._marked_state: tuple[int, list[int]] = 0, []

    async def import_marks(self) -> None:
        if (marks := await self._read_marks()).matches_log(self._log.chosen_version):
            lifetime_seconds, settings = EVALUATION_GRACE_SECONDS, self._log.settings
            if settings is not None and marks.cluster_id != self._cluster_id:
                # The sessions have ended with their cluster, and its requests may run on.
                lifetime_seconds = max(lifetime_seconds, self._log.peak_pin_seconds)
            marks.restore_horizon(
                self._horizon, read_boot_id(), get_boot_seconds(), lifetime_seconds
            )
            self._marked_state = marks.head_version, marks.pinned_versions

    async def store_marks(self) -> None:
        """Restored origins and a cluster that continues the archive adopt them."""
        horizon = self._horizon
        state = get_version(self._log.head), horizon.pinned_versions
        if not horizon.has_all_pins.is_set() or state == self._marked_state:
            return
        try:
            versions = await self._read_pinned_versions()
        except WeightcastError:  # This origin may lack a session, so it only adds pins.
            versions = set((await self._read_marks()).pinned_versions)
            if not versions.issuperset(horizon.pinned_versions):
                await self._write_marks(versions)
        else:
            await self._write_marks(versions)

    async def _write_marks(self, other_pinned_versions: set[int]) -> None:
        horizon, head_version = self._horizon, get_version(self._log.head)
        versions = sorted(
            (other_pinned_versions - horizon.kept_versions).union(horizon.pinned_versions)
        )
        marks = RetentionMarks(
            self._cluster_id, horizon.first_protected_version, head_version, versions
        )
        content = encode_marks(marks.add_ages(horizon, read_boot_id(), get_boot_seconds()))
        with contextlib.suppress(InsufficientSpaceError):
            await self._catalog.call_storage(
                self._catalog.bucket.write_object, MARKS_FILE_NAME, [content]
            )
            self._marked_state = head_version, versions

    async def _read_marks(self) -> RetentionMarks:
        """Return the defaults if the object is missing or damaged."""
        content = None
        with contextlib.suppress(ChecksumMismatchError):
            content = await self._catalog.call_storage(
                self._catalog.bucket.read_object, MARKS_FILE_NAME
            )
        return decode_marks(content or b"")
