"""What an origin needs of its archive, which is on its disk or on storage."""

import logging
from collections.abc import Awaitable, Callable
from typing import Protocol

from weightcast.archive.catalog import PackCatalog
from weightcast.archive.messages import ArchiveState
from weightcast.format.manifest import Manifest
from weightcast.log.entry import LogEntry
from weightcast.system.idle import wait_for_poll

logger = logging.getLogger(__name__)

MAINTENANCE_INTERVAL_SECONDS = 0.5


class OriginArchive(Protocol):
    """Use it on the event loop."""

    @property
    def catalog(self) -> PackCatalog: ...

    @property
    def is_busy(self) -> bool:
        """Whether its periodic work has something to finish."""

    async def run(self) -> None: ...

    def describe_recovery(self) -> str:
        """Return why the archive is not ready, or an empty string."""

    def get_state(self) -> ArchiveState: ...

    def can_accept(self, entry: LogEntry) -> bool:
        """Return whether the entry's upload is stored. A refusal starts what a retry needs."""

    async def hold_upload(self, update_id: str, version: int) -> None:
        """Keep the upload for a rollback that would commit it as `version`, or raise."""

    def get_manifest(self, update_id: str) -> Manifest:
        """Raises VersionUnavailableError for an absent upload, or NotReadyError if it is due."""

    def list_local_ranges(self) -> list[tuple[int, int]]:
        """Return the first and the last of consecutive versions that peers can copy from here."""


async def run_maintenance(step: Callable[[], Awaitable[None]]) -> None:
    """Every origin runs the same steps on the same packs, so no error may end the process."""
    try:
        await step()
    except Exception as error:
        logger.error("archive maintenance failed: error=%r", repr(error))


async def repeat_maintenance(step: Callable[[], Awaitable[None]]) -> None:
    while True:
        await wait_for_poll(MAINTENANCE_INTERVAL_SECONDS)
        await run_maintenance(step)
