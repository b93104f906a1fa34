"""One adapter that this host uses: receives each upload ahead of its commit, and relays it."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator
from functools import partial

from msgspec.structs import replace

from weightcast.agent.adapter_cache import AdapterCache, AdapterCopy
from weightcast.agent.staging import StagedUploads
from weightcast.agent.updater import POLL_SECONDS, STAGED_IDLE_SECONDS, SUPERSEDED_GRACE_SECONDS
from weightcast.archive.fetch import read_entry_manifest
from weightcast.archive.reader import ArchiveReader
from weightcast.broadcast.node import BroadcastNode, Download, NodeKind
from weightcast.errors import (
    InvalidRequestError,
    NotReadyError,
    WeightcastError,
)
from weightcast.fleet.adapter_hosts import AdapterHost, AdapterParents
from weightcast.format.version_data import VersionData
from weightcast.log.entry import LogEntry
from weightcast.log.head_watcher import HeadWatcher
from weightcast.store.content import ContentStore
from weightcast.store.deltas import PayloadCache
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import cancel_tasks, start_task
from weightcast.timeline.host_recorder import HostRecorder
from weightcast.timeline.messages import Cause, ReadTimeline
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role
from weightcast.transport.server import Server
from weightcast.versions.adapter_link import AdapterRequest
from weightcast.versions.state import HostState

logger = logging.getLogger(__name__)

FALLBACK_IDLE_SECONDS = 0.3  # Then the origins may send the chunks that no relay has.
ARCHIVE_IDLE_SECONDS = 2.0  # Then the version is read from the archive instead.
MAX_DOWNLOAD_COUNT = 4  # With this many in progress, only a request starts another.


class AdapterRelay:
    """`server` is the adapter's view. It takes part in the trees from its first valid request."""

    def __init__(
        self, server: Server, host: AdapterHost, cache: AdapterCache, payloads: PayloadCache
    ) -> None:
        self.use_seconds = time.monotonic()
        self.request_count = 0
        self._host = host
        self._cache = cache
        self._payloads = payloads
        self._origins = OriginConnections(server.config, Role.FLEET)
        self._archive = ArchiveReader(self._origins)
        self._node = BroadcastNode(server.config, NodeKind.AGENT, host.address)
        self._node.attach_server(server)
        self._recorder = recorder = HostRecorder(lambda: HostState(update_error=self._host.error))
        server.router.add(ReadTimeline, lambda _, m: recorder.read_timeline(m.version, host.zone))
        self._log = HeadWatcher(self._origins, self._handle_head)
        self._staged: StagedUploads | None = None
        # These four are by update ID.
        self._downloads: dict[str, asyncio.Task[WeightcastError | None]] = {}
        self._wakeups: dict[str, asyncio.Event] = {}
        self._entries: dict[str, LogEntry] = {}  # Of the downloads that have committed.
        self._copies: dict[str, AdapterCopy] = {}  # Those that the node offers.
        self._tasks: set[asyncio.Task[None]] = set()
        self._origins.router.add(
            AdapterParents, lambda connection, message: self._node.set_parents(message.parents)
        )

    @property
    def is_unused(self) -> bool:
        """Whether every request so far has failed before it joined the trees."""
        return self._staged is None and not self.request_count

    async def load_version(self, request: AdapterRequest) -> None:
        """Return once the cache has the version. The caller holds the directory of its digest."""
        self.use_seconds = time.monotonic()
        self.request_count += 1
        try:
            entry = await self._log.read_entry(request.adapter.version)
            if (entry.digest, entry.base) != (request.adapter.digest, request.base):
                raise InvalidRequestError(
                    f"the log has digest={entry.digest} and base={entry.base}, but the request has "
                    f"digest={request.adapter.digest} and base={request.base}"
                )
            self._join_trees()
            await self._load_entry(entry)
        finally:
            self.request_count -= 1

    async def close(self) -> None:
        self._origins.close()
        await cancel_tasks([*self._tasks, *self._downloads.values()])
        await self._log.close()
        for update_id, copy in list(self._copies.items()):
            await self._withdraw_copy(update_id, copy)
        self._node.close()

    def _join_trees(self) -> None:
        if self._staged is None:
            self._staged = StagedUploads(self._origins, self._handle_staged_upload)
            for origin in self._origins:
                origin.add_connect_callback(lambda connection: connection.send(self._host))
            if self._log.head is not None:
                self._handle_head(self._log.head)

    def _handle_staged_upload(self) -> None:
        manifest = self._staged.expected if self._staged else None
        if manifest is not None and len(self._downloads) < MAX_DOWNLOAD_COUNT:
            is_committed = self._log.head and self._log.head.update_id == manifest.update_id
            if not is_committed and manifest.update_id not in self._copies:
                self._start_download(manifest.update_id)

    def _handle_head(self, entry: LogEntry) -> None:
        self._recorder.record_notice(entry)
        self._recorder.set_wait(Cause.ORIGINS)  # For the manifest, unless a download is running.
        if self._staged is not None:
            self._staged.set_head_version(entry.version)
            if entry.update_id in self._downloads or len(self._downloads) < MAX_DOWNLOAD_COUNT:
                start_task(self._tasks, self._prefetch_head(entry))

    async def _prefetch_head(self, entry: LogEntry) -> None:
        try:
            with self._cache.hold_directory(entry.digest):
                await self._load_entry(entry)
        except WeightcastError as error:
            logger.warning(
                "cannot prefetch an adapter: model=%s version=%d error=%r",
                *(self._origins.config.model, entry.version, str(error)),
            )
            self._recorder.set_wait(Cause.RETRY)
            self._report_state(replace(self._host, error=str(error)))

    async def _load_entry(self, entry: LogEntry) -> None:
        while self._cache.find_copy(entry.digest) is None:
            was_staged = entry.update_id in self._downloads
            download = self._start_download(entry.update_id)
            self._entries[entry.update_id] = entry
            self._wakeups[entry.update_id].set()
            error = await asyncio.shield(download)
            if error is not None and not (was_staged and isinstance(error, NotReadyError)):
                raise type(error)(str(error))
        if entry.version > self._host.version:
            self._recorder.record_activation(entry.version)
            self._report_state(replace(self._host, version=entry.version, error=""))

    def _report_state(self, host: AdapterHost) -> None:
        self._host = host
        for origin in self._origins:
            origin.send(host)

    def _start_download(self, update_id: str) -> asyncio.Task[WeightcastError | None]:
        async def run_download() -> WeightcastError | None:
            try:
                await self._download_upload(update_id)
            except WeightcastError as error:
                return error
            except OSError as error:
                return WeightcastError(f"cannot store the files: {error}")
            finally:
                del self._downloads[update_id], self._wakeups[update_id]
                self._entries.pop(update_id, None)
                if not self._downloads:
                    self._node.set_origin_fallback(False)
            return None

        if update_id not in self._downloads:
            self._wakeups[update_id] = asyncio.Event()
            self._downloads[update_id] = asyncio.create_task(run_download())
        return self._downloads[update_id]

    async def _download_upload(self, update_id: str) -> None:
        """Relays have only recent uploads, and may send anything. The archive is the authority."""
        assert self._staged is not None, "a download needs the trees"
        entry = self._entries.get(update_id)
        if (manifest := self._staged.get_manifest(update_id)) is None:
            if entry is None:
                raise NotReadyError(f"{update_id=} is no longer staged")
            manifest = await read_entry_manifest(self._archive, entry)
        if (damaged_copy := self._copies.get(update_id)) is not None:
            await self._withdraw_copy(update_id, damaged_copy)
        async with self._cache.create_copy(manifest) as copy:
            data = copy.data
            assert data is not None, f"{copy.directory} has no files"
            if entry is None or entry.version >= self._host.version:
                async with self._start_transfer(copy, data) as download:
                    entry = await self._wait_for_content_and_commit(download)
                if download.verified_share == 1:
                    if data.table.compute_digests() == entry.digests:
                        return await self._cache.commit_copy(copy, entry.digest)
                    logger.error("relays sent other content: update_id=%s", update_id)
                await self._withdraw_copy(update_id, copy)
            self._recorder.set_wait(Cause.ORIGINS)
            await self._archive.read_version(entry, data)
            self._add_copy(update_id, copy)
            self._node.serve_version(ContentStore(data))
            await self._cache.commit_copy(copy, entry.digest)

    @contextlib.asynccontextmanager
    async def _start_transfer(
        self, copy: AdapterCopy, data: VersionData
    ) -> AsyncIterator[Download]:
        """The previous upload stays in the cache while deltas against it may arrive."""
        base = self._copies.get(data.manifest.base_update_id or "")
        base = base if base is not None and base.file_states is not None else None
        store = ContentStore(data, base.data if base else None, self._payloads)
        with self._cache.hold_directory(base.directory.name if base else ""):
            self._add_copy(data.update_id, copy)
            download = self._node.start_download(store)
            download.on_end = self._wakeups[data.update_id].set
            try:
                yield download
            finally:
                if download.verified_share < 1:
                    await self._withdraw_copy(data.update_id, copy)
                store.base = None

    async def _wait_for_content_and_commit(self, download: Download) -> LogEntry:
        """Also return if a committed upload has stalled. Raise if it is not expected to commit."""
        assert self._staged is not None, "a download needs the trees"
        update_id, wakeup = download.update_id, self._wakeups[download.update_id]
        expected_seconds, commit_seconds = time.monotonic(), math.inf
        while True:
            wakeup.clear()
            self._recorder.observe_download(download)
            now_seconds = time.monotonic()
            if (entry := self._entries.get(update_id)) is not None:
                commit_seconds = min(commit_seconds, now_seconds)
                idle_seconds = now_seconds - max(download.progress_seconds, commit_seconds)
                if download.ended.is_set() or idle_seconds > ARCHIVE_IDLE_SECONDS:
                    return entry
                if idle_seconds > FALLBACK_IDLE_SECONDS:
                    self._node.set_origin_fallback(True)
            elif now_seconds - download.progress_seconds > STAGED_IDLE_SECONDS:
                raise NotReadyError(f"{update_id=} has not committed")
            elif self._staged.is_expected(update_id):
                expected_seconds = now_seconds
            elif now_seconds - expected_seconds > SUPERSEDED_GRACE_SECONDS:
                raise NotReadyError(f"{update_id=} is no longer staged")
            await wait_for_event(wakeup, POLL_SECONDS)

    def _add_copy(self, update_id: str, copy: AdapterCopy) -> None:
        self._copies[update_id] = copy
        copy.withdraw = partial(self._withdraw_copy, update_id, copy)

    async def _withdraw_copy(self, update_id: str, copy: AdapterCopy) -> None:
        if self._copies.get(update_id) is copy:
            del self._copies[update_id]
            await self._node.withdraw_version(update_id)
        copy.withdraw = None
