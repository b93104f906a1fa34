"""Follows the head and the revocations of a model's log, without a lease."""

import asyncio
import logging
import math
from collections.abc import Callable

from msgspec.structs import replace

from weightcast.errors import VersionRevokedError, WeightcastError
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry, get_version
from weightcast.log.messages import LogNotice, WatchLog
from weightcast.system.runtime import get_boot_seconds
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.connection import Connection
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

READ_TIMEOUT_SECONDS = 5.0
REFRESH_SECONDS = 20.0  # Each read resumes the periodic work of the model on the origins.
MAX_HEAD_AGE_SECONDS = 30.0  # P4.
MAX_ENTRY_COUNT = 256


class HeadWatcher:
    """The origins push each commit. A read from a majority bounds the effect of a lost notice.

    Within one cluster, `head` never decreases. Its entries have no metadata.
    """

    def __init__(
        self, origins: OriginConnections, on_head: Callable[[LogEntry], object] = lambda _: None
    ) -> None:
        self.head: LogEntry | None = None
        self._origins = origins
        self._on_head = on_head
        self._cluster_id = ""
        self._entries: dict[int, LogEntry] = {}
        self._revoked_versions: set[int] = set()
        self._read_seconds = -math.inf  # The start of the last read that succeeded.
        self._read_task: asyncio.Task[WeightcastError | None] | None = None
        origins.router.add(LogNotice, self._handle_notice)
        for origin in origins:
            origin.add_connect_callback(lambda connection: connection.send(WatchLog()))

    async def read_head(self, max_age_seconds: float = MAX_HEAD_AGE_SECONDS) -> LogEntry | None:
        """Return an entry that no commit had superseded `max_age_seconds` ago, or raise."""
        now_seconds = get_boot_seconds()
        if now_seconds - self._read_seconds > REFRESH_SECONDS:
            self._start_read()
        while self._read_seconds < now_seconds - max_age_seconds:
            if error := await asyncio.shield(self._start_read()):
                raise type(error)(str(error))
        return self.head

    async def read_entry(self, version: int) -> LogEntry:
        """Raise VersionUnavailableError if `version` is not published, or VersionRevokedError."""
        if not self._cluster_id:
            await self.read_head()
        if (entry := self._entries.get(version)) is None:
            log = LogClient(self._origins)
            entry = await log.read_entry(version, timeout_seconds=READ_TIMEOUT_SECONDS)
            self._add_entry(entry)
        self.check_not_revoked(version)
        return entry

    def check_not_revoked(self, version: int) -> None:
        if version in self._revoked_versions:
            model = self._origins.config.model
            raise VersionRevokedError(f"version {version} of {model=} has been revoked")

    async def close(self) -> None:
        await cancel_tasks(filter(None, [self._read_task]))

    def _start_read(self) -> asyncio.Task[WeightcastError | None]:
        if self._read_task is None or self._read_task.done():
            self._read_task = asyncio.create_task(self._read_log())
        return self._read_task

    async def _read_log(self) -> WeightcastError | None:
        log, start_seconds = LogClient(self._origins), get_boot_seconds()
        try:
            cluster_id = (await log.read_settings(timeout_seconds=READ_TIMEOUT_SECONDS)).cluster_id
            if cluster_id != self._cluster_id:  # The first read, or a restore.
                self._cluster_id, self._read_seconds = cluster_id, -math.inf
                self.head, self._entries, self._revoked_versions = None, {}, set()
            self._revoked_versions |= await log.read_revoked_versions(
                timeout_seconds=READ_TIMEOUT_SECONDS
            )
            if head := await log.read_head(timeout_seconds=READ_TIMEOUT_SECONDS):
                self._add_entry(head)
        except WeightcastError as error:
            logger.info("cannot read the log: model=%s error=%r", self._origins.config.model, error)
            return error
        self._read_seconds = start_seconds
        return None

    def _handle_notice(self, connection: Connection, notice: LogNotice) -> None:
        if notice.cluster_id != self._cluster_id:  # Only a majority decides which one is current.
            self._start_read()
            return
        self._revoked_versions.update(notice.revoked_versions)
        if notice.head is not None:
            self._add_entry(notice.head)

    def _add_entry(self, entry: LogEntry) -> None:
        entry = self._entries[entry.version] = replace(entry, metadata={})
        if len(self._entries) > MAX_ENTRY_COUNT:
            del self._entries[next(iter(self._entries))]
        if entry.version > get_version(self.head):
            self.head = entry
            self._on_head(entry)
