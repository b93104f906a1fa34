"""Brings a host to the newest version: stage, download, verify against the log, activate."""

import asyncio
import logging
import time
from functools import partial
from typing import NamedTuple

from weightcast.agent.fill_progress import FillProgress
from weightcast.agent.history import History
from weightcast.agent.host import Host
from weightcast.agent.relay import Relay
from weightcast.agent.reload_throttle import ReloadThrottle
from weightcast.agent.slot_cache import SlotCache
from weightcast.agent.staging import StagedUploads
from weightcast.archive.reader import ArchiveReader
from weightcast.broadcast.node import Download
from weightcast.broadcast.pacer import ProgressReporter
from weightcast.broadcast.state.chain_source import ReceiverLag
from weightcast.broadcast.state.pacing import (
    MAX_UPDATE_SECONDS,
    compute_deadline,
    compute_report_delay,
)
from weightcast.errors import (
    ChecksumMismatchError,
    InsufficientSpaceError,
    NotReadyError,
    VersionUnavailableError,
    WeightcastError,
)
from weightcast.format.chunk_table import ChunkTable
from weightcast.format.manifest import Manifest
from weightcast.format.version_data import VersionData
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry, get_version
from weightcast.system.randomness import private_random
from weightcast.system.runtime import wait_for_event
from weightcast.timeline.host_recorder import HostRecorder
from weightcast.timeline.messages import Cause
from weightcast.transport.metrics import DurationHistogram
from weightcast.transport.persistent import OriginConnections

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.2
RETRY_SECONDS = 1.0
ORIGIN_TIMEOUT_SECONDS = 10.0
# The notice of the next upload can overtake the commit notice of the one being staged.
SUPERSEDED_GRACE_SECONDS = 0.3
# A staged version that neither progresses nor commits is dropped after this plus its duration.
STAGED_IDLE_SECONDS = 30.0
OUTDATED_IDLE_SECONDS = 1.0  # Then a stalled download yields to a newer version.
FALLBACK_IDLE_SECONDS = 2.0  # Then a download with chunks that no relay has asks the origins.
OUTDATED_FALLBACK_SECONDS = 0.3  # Or then, before it would yield: relays evict an outdated version.
# After this many downloads in a row have yielded, the next does not: the origins keep its version
# however fast others are published.
MAX_ABANDONED_DOWNLOAD_COUNT = 2
REMEMBERED_ENTRY_COUNT = 64


class _NextDownload(NamedTuple):
    data: VersionData
    download: Download


class Updater:
    """Works on one version at a time, and skips to the newest, or to its replica's target."""

    def __init__(self, origins: OriginConnections, relay: Relay, host: Host) -> None:
        self.slot_cache = SlotCache(host, self._fill_slot)
        self.fill_progress = FillProgress()
        self.history = History(origins, relay, host, self._is_updating)
        self.activation_durations = DurationHistogram()
        self.recorder = HostRecorder(host.get_state)
        self._relay = relay
        self._node = relay.node
        self._host = host
        self._log = LogClient(origins)
        self._archive = ArchiveReader(origins, pacer=self._node.pacer)
        self._changed = asyncio.Event()
        self._staged = StagedUploads(origins, self._changed.set)
        self._head: LogEntry | None = None
        self._recent_entries: dict[str, LogEntry] = {}
        self._commit_times: dict[int, float] = {}  # By version: when this agent learned of it.
        self._abandoned_download_count = 0
        self._is_outpaced = False  # A newer version was committed during the last download.
        self._downloaded_version = 0  # The last that was started.
        self._next: _NextDownload | None = None  # Started while the previous one is in progress.
        self._update_error = ""
        self._reload_throttle = ReloadThrottle(self._is_updating)
        host.add_change_callback(self._changed.set)
        host.add_change_callback(self.recorder.observe_engines)

    def set_head(self, entry: LogEntry) -> None:
        self.recorder.record_notice(entry)
        if entry != self._head:
            self._reload_throttle.record_commit()
        self._recent_entries.pop(entry.update_id, None)  # A rollback makes it the newest again.
        self._head = self._recent_entries[entry.update_id] = entry
        if len(self._commit_times) < REMEMBERED_ENTRY_COUNT and self._is_behind():
            self._commit_times.setdefault(entry.version, time.monotonic())
        if len(self._recent_entries) > REMEMBERED_ENTRY_COUNT:
            del self._recent_entries[next(iter(self._recent_entries))]
        self._staged.set_head_version(entry.version)
        self._changed.set()

    async def run(self, stored_versions: list[tuple[LogEntry, VersionData]]) -> None:
        try:
            await self._update_forever(stored_versions)
        finally:
            if self._next is not None:
                await self._host.discard_download(self._next.data)

    async def _update_forever(self, stored_versions: list[tuple[LogEntry, VersionData]]) -> None:
        async with asyncio.TaskGroup() as self._background_tasks:
            while True:
                try:
                    await self._adopt_versions(stored_versions)
                    await self._run_next_step()
                    self._update_error = ""
                    self._host.set_update_error("")
                except (WeightcastError, OSError) as error:
                    if str(error) != self._update_error:
                        logger.error("cannot update, retrying: error=%r", str(error))
                    self.recorder.set_wait(Cause.RETRY)
                    self._update_error = str(error)
                    self._host.set_update_error(self._update_error)
                    await asyncio.sleep(RETRY_SECONDS * private_random.uniform(0.5, 1.0))

    async def _adopt_versions(self, stored_versions: list[tuple[LogEntry, VersionData]]) -> None:
        """Keep what a previous agent left, if the log confirms it."""
        while stored_versions:
            entry, data = stored_versions[0]
            try:
                logged = await self._log.read_entry(
                    entry.version, timeout_seconds=ORIGIN_TIMEOUT_SECONDS
                )
            except VersionUnavailableError:
                logged = None
            if logged == entry and self._host.adopt_version(entry):
                await self._serve_stored_version(entry, data)
            else:
                logger.warning("dropping a stored version: version=%d", entry.version)
                await self._host.drop_version(entry.version)
            del stored_versions[0]

    async def _serve_stored_version(self, entry: LogEntry, data: VersionData) -> None:
        """Receivers need the rows that the entry binds, which only the origins have stored."""
        try:
            data.table = await self._archive.read_table(data.manifest, entry.digests)
        except WeightcastError as error:
            logger.warning("not relaying: version=%d error=%r", entry.version, str(error))
        else:
            if self._host.get_data(entry.version) is data:
                self._relay.serve_version(data)

    async def _run_next_step(self) -> None:
        self._changed.clear()
        self.recorder.set_wait(Cause.SLOT)
        head, staged = self._head, self._staged.expected
        if (started := self._next) is not None:
            self._next = None
            await self._download_version(*started)
        elif self._is_waiting_for_slot():
            await wait_for_event(self._changed, POLL_SECONDS)
        elif head is not None and head.version > self._host.current_version:
            if self._host.get_data(head.version) is None:
                entry = self._find_target_entry() or head
                self._downloaded_version = entry.version
                slot_data = await self._acquire_committed_slot(entry)
                if entry.rollback_version:
                    await self._restore_version(entry, slot_data)
                else:
                    await self._download_version(slot_data)
            elif self._is_evicting(head.version):  # It has just been revoked.
                await self._host.evict(head.version, 0.0)
            else:
                self._activate(head)
        elif staged is not None and not self._can_stage(staged):
            self._staged.dismiss(staged.update_id)
        elif staged is not None and (data := await self._acquire_staging_slot(staged)) is not None:
            await self._download_version(data)
        else:
            await wait_for_event(self._changed, RETRY_SECONDS)

    def _find_target_entry(self) -> LogEntry | None:
        """A host that keeps up reaches the head sooner without it. Each is attempted once."""
        version = self._host.target_version
        is_newer = version > self._host.highest_activated_version
        is_missing = is_newer and self._host.get_data(version) is None
        if not (self._is_outpaced and is_missing and version != self._downloaded_version):
            return None
        return next((e for e in self._recent_entries.values() if e.version == version), None)

    def _is_evicting(self, version: int) -> bool:
        residents = self._host.get_state().versions
        return any(item.version == version and item.is_evicting for item in residents)

    def _can_stage(self, manifest: Manifest) -> bool:
        """A lagging origin may announce a version that this agent adopted and never saw as head."""
        update_id = manifest.update_id
        is_committed = update_id in self._recent_entries or self._node.has_version(update_id)
        return not is_committed and self._host.partition.count in (1, manifest.partition_count)

    async def _start_next_download(self) -> None:
        """A host without a version downloads a dense upload beside the head.

        The head's download continues, because the upload may be slow or never commit.
        """
        staged = self._staged.expected
        if self._next or self._host.current_version or staged is None or staged.is_sparse:
            return
        if self._can_stage(staged) and (data := await self._acquire_staging_slot(staged)):
            self._next = _NextDownload(data, self._start_download(data))

    def _is_overtaken(self, download: Download) -> bool:
        return (
            self._next is not None
            and self._next.data.update_id in self._recent_entries
            and self._next.download.verified_share > download.verified_share
        )

    def _start_download(self, data: VersionData) -> Download:
        newest_version = max(self._host.get_versions(), default=0)
        is_new_host = not newest_version and self._staged.get_manifest(data.update_id) is None
        lag = ReceiverLag(get_version(self._head) - newest_version, is_new_host)
        download = self._relay.start_download(data, self._select_base(data.manifest), lag)
        download.on_end = partial(self._handle_download_end, data, download)
        return download

    def _handle_download_end(self, data: VersionData, download: Download) -> None:
        self._changed.set()
        if download.verified_share == 1 and download.has_original_payloads:
            self._staged.confirm_upload(data)

    async def _acquire_staging_slot(self, manifest: Manifest) -> VersionData | None:
        """Staging takes only a free slot, so an upload that never commits aborts nothing."""
        try:
            return await self._host.acquire_slot(manifest) if self._host.has_free_slot else None
        except InsufficientSpaceError:
            self._staged.dismiss(manifest.update_id)
            return None

    async def _acquire_committed_slot(self, entry: LogEntry) -> VersionData:
        entry.check_partition(self._host.partition)
        manifest = self._staged.get_manifest(entry.update_id)
        self.recorder.set_wait(Cause.ORIGINS)
        manifest = manifest or await self._archive.read_manifest(entry.update_id)
        self.recorder.set_wait(Cause.SLOT)
        self._host.check_total_space(manifest)
        while True:
            await self.slot_cache.free_slot()
            if (data := await self._host.acquire_slot(manifest)) is not None:
                return data
            await asyncio.sleep(POLL_SECONDS)  # A reload took the slot first.

    async def _restore_version(self, entry: LogEntry, data: VersionData) -> None:
        """Activate a rollback. It is downloaded only if the host cannot rebuild it."""
        host = self._host
        self.recorder.set_wait(Cause.VERIFICATION)

        def report_copying() -> float:
            """Called several times a second during a local copy. Returns its deadline."""
            host.record_update_progress()
            return self._compute_deadline()

        try:
            if self.history.find_route(entry.update_id) or host.may_have_content(data):
                data.table = await self._archive.read_table(data.manifest, entry.digests)
                if await self.history.rebuild_upload(data, report_copying):
                    if host.get_data(entry.version) is None:  # A reload may have finished first.
                        host.commit(data, entry)
                        self._relay.serve_version(data)
                        self._activate(entry)
                    return
                data.table = ChunkTable(data.manifest)
            if self._node.has_version(entry.update_id):  # Another copy was just added or evicted.
                await asyncio.sleep(POLL_SECONDS)
            else:
                await self._download_version(data)
        finally:
            await host.discard_download(data)

    async def _download_version(self, data: VersionData, download: Download | None = None) -> None:
        """Fill `data` and activate it if it turns out to be a committed version."""
        rejected_chunk_count = self._node.rejected_chunk_count
        try:
            download = download or self._start_download(data)
            if not self._host.current_version:  # No inference competes yet.
                self._prepare_slots(data.manifest)
            for attempt in ("unchecked table", "trusted table"):
                with self._node.pacer.track_update(data.size) as report_progress:
                    entry = await self._wait_for_content_and_commit(download, report_progress)
                if entry is None:
                    return
                if data.table.compute_digests(data.partition) == entry.get_digests(data.partition):
                    self._host.commit(data, entry)
                    self._activate(entry)
                    return
                logger.error("relays sent other content: version=%d %s", entry.version, attempt)
                download.require_table(await self._archive.read_table(data.manifest, entry.digests))
            raise ChecksumMismatchError(f"update_id={data.update_id} does not match its log entry")
        finally:
            self._node.set_origin_fallback(False)
            if self._node.rejected_chunk_count != rejected_chunk_count:
                self._host.recheck_versions()  # The base may be at fault.
            await self._host.discard_download(data)  # Does nothing once `data` is committed.

    def _select_base(self, manifest: Manifest) -> VersionData | None:
        """Return the upload's own base, or else the newest version, for a chain of deltas."""
        residents = [self._host.get_data(version) for version in self._host.get_versions()]
        matches = [data for data in residents if data and data.update_id == manifest.base_update_id]
        return next(reversed(matches or residents), None)

    async def _wait_for_content_and_commit(
        self, download: Download, report_progress: ProgressReporter
    ) -> LogEntry | None:
        """Return the upload's entry once it is complete and committed, or None to abandon it."""
        update_id = download.update_id
        expected_seconds = time.monotonic()
        commit_seconds, reported_seconds = 0.0, download.progress_seconds
        entry: LogEntry | None = None  # A download may outlast REMEMBERED_ENTRY_COUNT commits.
        while True:
            self._changed.clear()
            now_seconds = time.monotonic()
            entry = entry or self._recent_entries.get(update_id)
            self.recorder.observe_download(download)
            download.raise_if_failed()
            if entry is not None and download.ended.is_set():
                return entry
            active_seconds = download.progress_seconds - download.start_seconds
            if entry is None:
                if self._staged.is_expected(update_id) and not self._is_behind():
                    expected_seconds = now_seconds
                if now_seconds - expected_seconds > SUPERSEDED_GRACE_SECONDS:
                    return None
                if now_seconds - download.progress_seconds > STAGED_IDLE_SECONDS + active_seconds:
                    self._staged.dismiss(update_id)
                    return None
            elif self._is_overtaken(download):
                return None
            else:
                await self._start_next_download()
                commit_seconds = commit_seconds or now_seconds
                idle_seconds = now_seconds - max(download.progress_seconds, commit_seconds)
                may_yield = self._abandoned_download_count < MAX_ABANDONED_DOWNLOAD_COUNT
                self._is_outpaced |= entry is not self._head
                if entry.version == self._host.target_version:
                    may_yield &= entry is self._head or idle_seconds <= OUTDATED_IDLE_SECONDS
                elif may_yield and self._find_target_entry() is not None:
                    self._abandoned_download_count += 1
                    return None
                # An origin would finish its chunk, on the same slow link as the next download.
                may_yield &= now_seconds - download.origin_arrival_seconds > OUTDATED_IDLE_SECONDS
                outdated_seconds = OUTDATED_IDLE_SECONDS if may_yield else ORIGIN_TIMEOUT_SECONDS
                if download.verified_share:  # Yielding discards that much work.
                    outdated_seconds += min(active_seconds, FALLBACK_IDLE_SECONDS)
                if entry is not self._head and idle_seconds > outdated_seconds:
                    self._abandoned_download_count += 1
                    return None
                unsupplied_seconds = now_seconds - max(download.supplied_seconds, commit_seconds)
                fallback_seconds = (
                    FALLBACK_IDLE_SECONDS if entry is self._head else OUTDATED_FALLBACK_SECONDS
                )
                if unsupplied_seconds > fallback_seconds or not may_yield:
                    self._node.set_origin_fallback(True)
            if download.progress_seconds != reported_seconds:
                reported_seconds = download.progress_seconds
                self._host.record_update_progress()
            report_progress(download.verified_share, deadline_seconds := self._compute_deadline())
            delay_seconds = compute_report_delay(deadline_seconds - now_seconds, POLL_SECONDS)
            await wait_for_event(self._changed, delay_seconds)

    def _compute_deadline(self) -> float:
        return compute_deadline(time.monotonic(), self._host.current_version, self._commit_times)

    def _is_behind(self) -> bool:
        return self._head is not None and self._head.version > self._host.current_version

    def _is_updating(self) -> bool:
        return self._is_behind() and not (self._update_error or self._is_waiting_for_slot())

    def _is_waiting_for_slot(self) -> bool:
        needs_slot = self._is_behind() and self._host.get_data(get_version(self._head)) is None
        return needs_slot and self.slot_cache.should_download_wait()

    def _activate(self, entry: LogEntry) -> None:
        self._host.activate(entry.version)
        self.recorder.record_activation(entry.version)
        if (commit_seconds := self._commit_times.get(entry.version)) is not None:
            self.activation_durations.add_duration(time.monotonic() - commit_seconds)
        self._is_outpaced = entry is not self._head
        commit_times = self._commit_times if self._is_behind() else {}
        self._commit_times = {v: s for v, s in commit_times.items() if v >= entry.version}
        self._abandoned_download_count = 0
        logger.info("activated version=%d", entry.version)
        if (data := self._host.get_data(entry.version)) is not None:
            self.history.add_activation(entry, data)
            self._prepare_slots(data.manifest)

    def _prepare_slots(self, manifest: Manifest) -> None:
        self._background_tasks.create_task(self._host.prepare_free_slots(manifest))

    async def _fill_slot(self, version: int) -> None:
        """Make an old version resident, from the history if possible. That needs no origin."""
        host, stored = self._host, await self.history.wait_for_version(version)
        if stored is not None:
            entry, manifest = stored.entry, stored.manifest
        else:
            entry = await self._log.read_entry(version, timeout_seconds=ORIGIN_TIMEOUT_SECONDS)
            entry.check_partition(host.partition)
            manifest = await self._archive.read_manifest(entry.update_id)
        is_needed = host.get_data(version) is None and version < host.current_version
        if not is_needed or (data := await host.acquire_slot(manifest)) is None:
            return
        try:
            is_rebuilt = False
            if stored is not None:
                with self.fill_progress.track_rebuild():
                    is_rebuilt = await self.history.rebuild_version(stored, data)
            if not is_rebuilt:
                with self.fill_progress.track_read(version):
                    await self._read_from_archive(entry, data)
            if host.get_data(version) is not None:
                return
            if self._node.has_version(entry.update_id) and not host.find_upload(entry.update_id):
                raise NotReadyError(f"{version=} is still being staged")
            host.commit(data, entry)
            self._relay.serve_version(data)
        finally:
            await host.discard_download(data)

    async def _read_from_archive(self, entry: LogEntry, data: VersionData) -> None:
        logger.info("reloading from the archive: version=%d", entry.version)
        deadline_seconds = time.monotonic() + MAX_UPDATE_SECONDS
        (throttle := self._reload_throttle).start_reload(data.manifest.chunk_size)
        with self._node.pacer.track_update(data.size) as report_progress:

            def handle_progress(done_bytes: int, total_bytes: int) -> None:
                self.fill_progress.record_offset(done_bytes)
                done_share = done_bytes / max(total_bytes, 1)
                report_progress(done_share, deadline_seconds + throttle.paused_seconds)

            await self._archive.read_version(
                entry, data, handle_progress, select_batch=throttle.select_batch
            )
