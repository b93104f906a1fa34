"""The versions on one host: slots, activation, admission and eviction, as workers see them."""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from weightcast.agent.admission_writer import AdmissionWriter
from weightcast.agent.directory_files import DirectoryFiles
from weightcast.agent.eviction import are_weights_copied
from weightcast.agent.shared_resources import SharedResources
from weightcast.agent.slot import Slot
from weightcast.agent.slot_monitor import SlotMonitor
from weightcast.agent.slot_pool import MIN_SLOT_COUNT, SlotPool
from weightcast.agent.version_store import VersionStore
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import ConfigurationError, ErrorCode
from weightcast.format.manifest import Manifest
from weightcast.format.partition import WHOLE_VERSION, Partition
from weightcast.format.version_data import VersionData
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.store.deltas import compute_cache_limit
from weightcast.system.runtime import get_boot_seconds, wait_for_event
from weightcast.system.tasks import cancel_tasks, run_all, start_task
from weightcast.versions.admission import (
    open_admission_file,
    read_admission_record,
)
from weightcast.versions.layout import (
    SOCKET_FILE,
    RecordHeader,
    SlotState,
)
from weightcast.versions.link import (
    EngineLoad,
    EngineNotices,
    LinkServer,
    VersionReply,
    WorkerReport,
)
from weightcast.versions.state import (
    HostState,
    OwnEngineState,
    ResidentVersion,
    WorkerTarget,
    truncate_cause,
)

logger = logging.getLogger(__name__)

# A slow worker admits on a version for this long after the next one's activation.
_ADMISSION_OVERLAP_SECONDS = 30.0
# How long a pin may delay a slot that is needed now. Revocation is safe, so this can be short.
REVOCATION_GRACE_SECONDS = 0.25
_EVICTION_POLL_SECONDS = 0.05
_EXPIRY_POLL_SECONDS = 0.25
_REPAIR_POLL_SECONDS = 0.5
_REPORT_TIMEOUT_SECONDS = 1.0

StoredVersions = list[tuple[LogEntry, VersionData]]


@dataclass
class _Resident:
    slot: Slot
    entry: LogEntry
    data: VersionData
    is_adopted: bool  # False for a recovered version until the agent has checked it in the log.
    is_skipped: bool = False  # Evicted while current; admission on an older version continues.
    is_dropped: bool = False  # Its pins are revoked at once, those of copies included.
    eviction: asyncio.Task[None] | None = None
    eviction_boot_seconds: float = math.inf
    revocation_boot_seconds: float = math.inf


class Host:
    """Awaits `release_data(data)` before it reuses the files of `data`."""

    def __init__(
        self,
        directory: Path,
        max_resident_versions: int,
        release_data: Callable[[VersionData], Awaitable[None]],
        shared: SharedResources | None = None,
        partition: Partition = WHOLE_VERSION,
        replica: str = "",
        history_bytes: int | None = None,
        holds_whole_versions: bool = False,
        model: str = DEFAULT_MODEL,
    ) -> None:
        if max_resident_versions < MIN_SLOT_COUNT:
            raise ConfigurationError(
                f"{max_resident_versions=} is below the minimum of {MIN_SLOT_COUNT}"
            )
        self.max_resident_versions = max_resident_versions
        self.partition = WHOLE_VERSION if holds_whole_versions else partition  # What it stores.
        self._served_partition = partition
        self.version_store = VersionStore(history_bytes)
        self.revocation_count = 0
        self.directory = directory
        self._release_data = release_data
        shared = shared or SharedResources()
        self._pool = SlotPool(
            directory, max_resident_versions, shared, self.partition, model, self._count_cache_bytes
        )
        self._monitor = SlotMonitor(
            self.revoke_corrupt_version, shared.pacer.wait_for_budget, shared.count_models
        )
        self._residents: dict[int, _Resident] = {}
        self._filling_slots: dict[VersionData, Slot] = {}
        self._evictions: set[asyncio.Task[None]] = set()
        self._releases: set[asyncio.Task[None]] = set()  # Each frees a slot within milliseconds.
        self._eviction_wakeup = asyncio.Event()
        self._admission = AdmissionWriter(
            self._get_reports, self._notify_workers, self._announce_change, partition, replica
        )
        self._update_error = ""
        self._files = DirectoryFiles(directory, self._admission)
        self._link: LinkServer | None = None
        self._engine_notices = EngineNotices()
        self._change_callbacks: list[Callable[[], object]] = []

    def reserve_stored_versions(self) -> None:
        """Reserve the memory of the versions that `open` will find, if the limit permits."""
        self._pool.reserve_stored_versions()

    async def open(self) -> StoredVersions:
        """Close admission and return the stored versions whose content matches their entry.

        The caller checks each entry against the log, then calls `adopt_version` or `drop_version`.
        """
        self._files.acquire_lock()
        with contextlib.suppress(ConfigurationError):  # The record has another format.
            self._admission.record = read_admission_record(self.directory)
        previous = self._admission.record
        try:
            self._admission.descriptor = open_admission_file(self.directory)
            self._admission.reset()
            versions = await asyncio.to_thread(self._pool.recover_versions)
            pinned_versions = {entry.version for slot, entry, _ in versions if slot.has_pins()}
            self._open_link()
        except OSError as error:
            raise ConfigurationError(
                f"cannot use data directory {self.directory}: {error.strerror}"
            ) from error
        for slot, entry, data in versions:
            self._add_resident(_Resident(slot, entry, data, is_adopted=False))
        if 0 < previous.lease_version < previous.current_version:
            pinned_versions.add(previous.lease_version)  # An engine may need it without a pin.
        await self._wait_for_reports(pinned_versions, previous.own_engine_count)
        return [(entry, data) for _, entry, data in reversed(versions)]

    async def _wait_for_reports(self, pinned_versions: set[int], own_engine_count: int) -> None:
        """The lease never moves back, so it must know the versions in service from the start."""
        deadline_seconds = get_boot_seconds() + _REPORT_TIMEOUT_SECONDS
        while get_boot_seconds() < deadline_seconds and (
            len(self._list_own_engines()) < own_engine_count
            or pinned_versions.difference(
                *({*r.pin_counts, *r.get_needed_versions(0)} for r in self._get_reports())
            )
        ):
            await self._wait_for_eviction_progress()

    async def reopen(self, cause: str) -> StoredVersions:
        """Return to the state after `open`, without callbacks, for a log that has lost versions.

        Workers see a restart of the agent, so the current version may then decrease.
        """
        self._change_callbacks.clear()
        self._update_error = ""
        self._admission.reset(truncate_cause(cause))
        self._open_link()
        for version, resident in list(self._residents.items()):
            resident.is_adopted = False
            self.cancel_eviction(version)
            if resident.eviction:  # It could be the new head, which must not be evicting.
                await self.drop_version(version)
            else:
                await self._release_data(resident.data)
        return [(item.entry, item.data) for _, item in sorted(self._residents.items())]

    async def run(self) -> None:
        """Monitor the slots and the admission deadline, until cancelled or the data is deleted."""
        await run_all([self._monitor.run(), self._announce_expiry(), self._repair_files()])

    async def _announce_expiry(self) -> None:
        while True:
            await asyncio.sleep(_EXPIRY_POLL_SECONDS)
            self._admission.update()

    async def _repair_files(self) -> None:
        """Cleaners such as systemd-tmpfiles delete single files that look unused."""
        previous_names: list[str] = []
        while True:
            await asyncio.sleep(_REPAIR_POLL_SECONDS)
            missing_names = self._files.list_missing_names()
            if missing_names and missing_names == previous_names:  # The deletion has ended.
                logger.warning("recreating deleted files: names=%r", missing_names)
                self._recreate_files(missing_names)
            previous_names = missing_names
            for resident in list(self._residents.values()):
                if not resident.eviction and (cause := resident.slot.describe_metadata_damage()):
                    self.revoke_corrupt_version(resident.data, cause)
            self._admission.repair_file()

    def _recreate_files(self, missing_names: list[str]) -> None:
        self._files.recreate_files(missing_names)
        if SOCKET_FILE in missing_names and self._link is not None:
            self._link.replace_socket_file()
        self._pool.create_directories()
        self._notify_workers()

    async def close(self) -> None:
        """Leave the committed versions and the admission deadline in place for the workers."""
        await cancel_tasks(self._evictions | self._releases)
        self._monitor.close()
        if self._link is not None:
            self._link.close()
            self._link = None
            await asyncio.to_thread(self._pool.close)
        self._files.close()

    def add_change_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback` whenever `get_state()` may have changed, worker load included."""
        self._change_callbacks.append(callback)

    def add_lease_callback(self, callback: Callable[[int], None]) -> None:
        """Call `callback(version)` once no worker can admit a request below `version`."""
        self._admission.lease_callbacks.append(callback)

    @property
    def current_version(self) -> int:
        """0 if there is none."""
        return self._admission.record.current_version

    @property
    def highest_activated_version(self) -> int:
        """It exceeds `current_version` while that version is downloaded again."""
        return self._admission.highest_activated_version

    @property
    def target_version(self) -> int:
        return max((report.target_version for report in self._get_reports()), default=0)

    @property
    def is_space_limited(self) -> bool:
        """On a full file system, an old version has to go even though the bound permits it."""
        return self._pool.is_out_of_space and len(self._residents) > 1

    @property
    def has_free_slot(self) -> bool:
        can_add_slot = self._pool.can_add_slot and not self.is_space_limited
        return self._pool.has_spare_slot or bool(self._releases) or can_add_slot

    @property
    def has_ready_slot(self) -> bool:
        """Whether a download could start without allocating memory."""
        pool = self._pool
        return (pool.has_spare_slot and not pool.needs_allocation) or bool(self._releases)

    @property
    def reserved_bytes(self) -> int:
        """This model's part of the agent's memory limit."""
        return self._pool.reserved_bytes

    def _count_cache_bytes(self, version_size: int) -> int:
        payload_bytes = min(version_size, compute_cache_limit(version_size))
        return payload_bytes + self.version_store.get_limit(version_size)

    def count_reserved_bytes(self, version_size: int) -> int:
        return self._pool.count_reserved_bytes(version_size)

    def compute_history_seconds(self) -> float:
        """Return how long after the next version's activation a request can have a pin."""
        return (self._admission.record.max_pin_seconds or math.inf) + _ADMISSION_OVERLAP_SECONDS

    def get_local_pin_versions(self) -> set[int]:
        """Return the versions that processes other than workers have pinned."""
        reports = [report for report in self._get_reports() if report.state is None]
        return {version for report in reports for version in report.pin_counts}

    def get_version_requests(self) -> dict[int, int | str]:
        """Return the numbers and tags that processes wait for, by request ID."""
        return {key: item for r in self._get_reports() for key, item in r.version_requests.items()}

    def get_retained_versions(self) -> set[int]:
        return {version for report in self._get_reports() for version in report.retained_versions}

    def set_version_replies(self, replies: Mapping[int, VersionReply]) -> None:
        if replies != self._engine_notices.replies:
            self._engine_notices.replies = replies
            if self._link is not None:
                self._link.notify_requesters()

    def has_workers(self) -> bool:
        """Any process that uses `LocalVersions` counts."""
        return bool(self._get_reports())

    def list_engine_loads(self) -> list[EngineLoad | None]:
        """Return an item for each process that `has_workers` counts. None is an unknown load."""
        return [report.engine_load for report in self._get_reports()]

    def has_requests(self) -> bool:
        return any(
            any(report.pin_counts.values()) or (report.state and report.state.active_count)
            for report in self._get_reports()
        )

    def get_versions(self) -> list[int]:
        return sorted(version for version, item in self._residents.items() if item.is_adopted)

    def get_data(self, version: int) -> VersionData | None:
        resident = self._residents.get(version)
        return resident.data if resident and resident.is_adopted else None

    def get_entry(self, version: int) -> LogEntry:
        return self._residents[version].entry

    def find_upload(self, update_id: str) -> VersionData | None:
        """Return any resident version of that upload. After a rollback there can be several."""
        residents = map(self.get_data, self.get_versions())
        return next((data for data in residents if data and data.update_id == update_id), None)

    def may_have_content(self, data: VersionData) -> bool:
        """Return whether the acquired slot of `data` last held the same upload."""
        return self._filling_slots[data].committed_update_id == data.update_id

    def get_state(self) -> HostState:
        reports = self._get_reports()
        pin_counts: Counter[int] = Counter()
        silent_pin_counts: Counter[int] = Counter()
        for report in reports:
            is_silent = report.state and report.state.refusal_code == ErrorCode.WORKER_LOST
            (silent_pin_counts if is_silent else pin_counts).update(report.pin_counts)
        refusal_code = self._admission.record.get_refusal_code(get_boot_seconds())
        served_versions = {report.lease_version for report in reports}
        served_versions.update(report.waiting_version for report in reports)
        served_versions.update(self._admission.fallback_versions.values())
        return HostState(
            current_version=self.current_version,
            is_admitting=not refusal_code,
            refusal_code=refusal_code,
            max_resident_versions=self.max_resident_versions,
            resident_bytes=self._pool.allocated_bytes + self.version_store.size_bytes,
            versions=tuple(
                ResidentVersion(
                    version,
                    pin_counts[version],
                    bool(self._residents[version].eviction),
                    version in served_versions and version >= self._admission.record.lease_version,
                    silent_pin_counts[version] > 0,
                )
                for version in self.get_versions()
            ),
            workers=tuple(report.state for report in reports if report.state is not None),
            update_error=self._update_error or self._admission.record.refusal_cause,
            client_addresses=tuple(filter(None, (report.listen_address for report in reports))),
            linked_leader_addresses=tuple(filter(None, (r.linked_leader_address for r in reports))),
            target_version=self.target_version,
            local_client_count=sum(report.state is None for report in reports),
            partition=self._served_partition,
            holds_whole_versions=self.partition.is_whole,
            replica=self._admission.record.replica,
            exceeds_memory_limit=self._pool.exceeds_memory_limit and bool(self._update_error),
            own_engines=self._list_own_engines(),
        )

    def set_update_error(self, cause: str) -> None:
        """Report why the host cannot update; an empty `cause` reports a success."""
        if (cause := truncate_cause(cause)) != self._update_error:
            self._update_error = cause
            self._announce_change()

    def observe_version(self, version: int) -> None:
        """Move the lease so that `version`, chosen or requested, waits for no slow engine."""
        self._admission.observe_version(version)

    def adopt_version(self, entry: LogEntry) -> bool:
        """Return False if the version has been revoked since `open`."""
        if (resident := self._residents.get(entry.version)) is None:
            return False
        resident.is_adopted = True
        self._announce_change()
        return True

    def check_total_space(self, manifest: Manifest) -> None:
        """Raise InsufficientSpaceError if no eviction can make space: one version always stays."""
        kept_bytes = min((item.slot.size for item in self._residents.values()), default=0)
        self._pool.check_total_space(manifest, kept_bytes)

    async def acquire_slot(self, manifest: Manifest) -> VersionData | None:
        """Return files for `manifest`, with arbitrary content, or None if no slot is free."""
        if self._releases and not self._pool.has_spare_slot:
            await asyncio.wait(self._releases, return_when=asyncio.FIRST_COMPLETED)
        try:
            if (acquired := await self._pool.acquire_slot(manifest)) is None:
                return None
            slot, data = acquired
            self._filling_slots[data] = slot
            return data
        finally:
            self._announce_change()

    async def prepare_free_slots(self, manifest: Manifest) -> None:
        """Start to allocate free slots for versions like `manifest`, in the background."""
        try:
            is_copied = are_weights_copied(self.get_state())
            await self._pool.prepare_spare_slots(manifest, are_weights_copied=is_copied)
        except (OSError, RuntimeError, MemoryError) as error:  # `acquire_slot` allocates instead.
            logger.warning("cannot prepare a spare slot: error=%r", error)

    async def discard_download(self, data: VersionData) -> None:
        """Free the slot of `data`, unless it has been committed or discarded."""
        if (slot := self._filling_slots.pop(data, None)) is not None:
            await self._release_slot(slot, data)

    def commit(self, data: VersionData, entry: LogEntry) -> None:
        """Make `data`, which the caller has verified against `entry`, pinnable by number."""
        assert entry.version not in self._residents, f"{entry.version=} is already resident"
        slot = self._filling_slots[data]
        slot.commit(entry)
        del self._filling_slots[data]
        self._add_resident(_Resident(slot, entry, data, is_adopted=True))
        self._announce_change()

    def activate(self, version: int) -> None:
        """Direct new requests to `version`. In-flight requests keep their pins."""
        assert self.get_data(version) is not None, f"{version=} is not resident"
        self._admission.activate(version, self._residents[version].slot.copy_id)

    def set_admission(self, deadline_boot_seconds: float, refusal_code: str) -> None:
        """Once this returns, no worker admits a request after the deadline."""
        self._admission.update(
            deadline_boot_seconds=deadline_boot_seconds, refusal_code=refusal_code
        )

    def try_disabling_generation(self) -> bool:
        """Unless a worker is connected, discard every token until the next lease."""
        if not self.has_workers():
            self._admission.update(is_generation_disabled=True)
        return self._admission.record.is_generation_disabled

    def apply_revocations(self, versions: set[int], is_complete: bool) -> None:
        """Unless `is_complete`, the versions that an earlier agent recorded stay revoked."""
        versions = versions.union(() if is_complete else self._admission.record.revoked_versions)
        self._admission.update(revoked_versions=tuple(sorted(versions)))

    def set_head_version(self, version: int) -> None:
        self._engine_notices.head_version = version  # Sent in answer to each worker's next report.
        if not (self._served_partition.is_whole or self._served_partition.index):
            self._admission.update(head_version=version)

    def set_worker_targets(self, targets: Mapping[str, WorkerTarget]) -> None:
        if targets != self._engine_notices.targets:
            self._engine_notices.targets = targets
            self._notify_workers()

    def record_update_progress(self) -> None:
        """A replica's leader replaces no member that progresses. Writes at most once a second."""
        if self._served_partition.index:
            self._admission.update(progress_boot_seconds=int(get_boot_seconds()))

    def record_named_models(self) -> None:
        self._admission.update(has_named_models=True)

    def set_leader_address(self, address: str) -> None:
        self._admission.update(leader_address=address)

    def set_clock_offsets(self, clock_offsets: dict[bytes, float]) -> None:
        self._admission.update(clock_offsets=clock_offsets)

    def set_settings(self, settings: ClusterSettings) -> None:
        self._admission.update(
            cluster_id=settings.cluster_id, max_pin_seconds=settings.max_pin_seconds
        )

    async def evict(self, version: int, window_seconds: float) -> None:
        """Hand off the requests on `version` within the window and return when its slot is free.

        Requests that cannot move keep the slot until they end, unless `window_seconds` is 0.
        A second call can shorten the window. Cancelling the caller does not stop the eviction.
        """
        grace_seconds = math.inf if window_seconds > 0 else REVOCATION_GRACE_SECONDS
        await self._remove_version(version, window_seconds, grace_seconds)

    def cancel_eviction(self, version: int) -> None:
        """Keep `version`, unless its eviction is urgent. The callers of `evict` are cancelled."""
        resident = self._residents[version]
        if resident.eviction is not None and resident.revocation_boot_seconds == math.inf:
            resident.eviction.cancel()
            resident.eviction, resident.eviction_boot_seconds = None, math.inf
            resident.slot.set_header(RecordHeader(SlotState.RESIDENT))
            logger.info("cancelled the eviction: version=%d", version)
            self._notify_workers()
            self._announce_change()

    async def skip_current_version(self) -> None:
        """Free its slot for a newer committed version. Older versions keep admitting."""
        self._residents[self.current_version].is_skipped = True
        await self.evict(self.current_version, 0.0)

    async def drop_version(self, version: int) -> None:
        """Remove a version that must not be served, revoking its pins at once."""
        await self._remove_version(version, window_seconds=0.0, grace_seconds=0.0)

    def recheck_versions(self) -> None:
        """Compare the resident versions with their checksums now, rather than when it is due."""
        self._monitor.is_recheck_due.set()

    def revoke_corrupt_version(self, data: VersionData, cause: str) -> bool:
        """If `data` is committed, revoke its pins, start to remove it, and return True.

        Its files are not reused: the process that changed them may still have them open.
        """
        resident = next((item for item in self._residents.values() if item.data is data), None)
        if resident is None:
            return False
        version = resident.entry.version
        logger.error("revoking a corrupt version: version=%d cause=%r", version, cause)
        resident.slot.is_corrupt = True
        resident.slot.set_header(RecordHeader(SlotState.REMOVED))
        if version == self.current_version:
            cause = truncate_cause(f"{version=} was revoked and is downloaded again: {cause}")
            self._admission.update(current_version=0, refusal_cause=cause)
        self._start_eviction(resident, window_seconds=0.0, grace_seconds=0.0)
        return True

    async def _remove_version(
        self, version: int, window_seconds: float, grace_seconds: float
    ) -> None:
        if (resident := self._residents.get(version)) is not None:
            await asyncio.shield(self._start_eviction(resident, window_seconds, grace_seconds))

    def _start_eviction(
        self, resident: _Resident, window_seconds: float, grace_seconds: float
    ) -> asyncio.Task[None]:
        deadline = get_boot_seconds() + window_seconds
        resident.is_dropped |= not grace_seconds
        resident.eviction_boot_seconds = min(resident.eviction_boot_seconds, deadline)
        resident.revocation_boot_seconds = min(
            resident.revocation_boot_seconds, deadline + grace_seconds
        )
        self._eviction_wakeup.set()
        if resident.eviction is None:
            resident.eviction = start_task(self._evictions, self._run_eviction(resident))
            self._announce_change()
        return resident.eviction

    async def _run_eviction(self, resident: _Resident) -> None:
        version, slot = resident.entry.version, resident.slot
        # A slow engine keeps admitting on this version while it loads the current one.
        while (
            self._admission.record.lease_version <= version < self.current_version
            and any(report.lease_version == version for report in self._get_reports())
            and get_boot_seconds() < resident.eviction_boot_seconds
        ):
            await self._wait_for_eviction_progress()
        await self._recheck_copied_version(resident)
        announced_header = None
        while True:
            if version == self.current_version and not resident.is_skipped:
                self._admission.update(current_version=0)
            if slot.try_lock_exclusively():
                break
            if get_boot_seconds() >= resident.revocation_boot_seconds:
                logger.warning("revoking unreleased pins version=%d", version)
                self.revocation_count += 1
                break
            is_urgent = resident.revocation_boot_seconds < math.inf
            state = SlotState.REVOKING if is_urgent else SlotState.EVICTING
            if (header := RecordHeader(state, resident.eviction_boot_seconds)) != announced_header:
                announced_header = header
                slot.set_header(header)
                self._notify_workers()
            await self._wait_for_eviction_progress()
        slot.remove_version()
        del self._residents[version]
        self._monitor.remove_version(resident.data)
        self._notify_workers()
        logger.info("evicted version=%d", version)
        await self._release_slot(slot, resident.data)

    async def _recheck_copied_version(self, resident: _Resident) -> None:
        """An engine keeps its copy after the eviction, and nothing could then find a change."""
        version = resident.entry.version
        states = (report.state for report in self._get_reports() if report.state)
        is_copied = any(version in report.copied_versions for report in self._get_reports()) or any(
            state.copies_weights and version in (state.loaded_version, state.loading_version)
            for state in states
        )
        if resident.is_dropped or not is_copied:
            return
        start_seconds = get_boot_seconds()
        recheck = start_task(self._evictions, self._monitor.recheck_version(resident.data))
        recheck.add_done_callback(lambda _: self._eviction_wakeup.set())
        while not (recheck.done() or resident.is_dropped):
            await self._wait_for_eviction_progress()
        if not resident.is_dropped:  # The workers have not been asked to release their pins yet.
            resident.revocation_boot_seconds += get_boot_seconds() - start_seconds

    async def _wait_for_eviction_progress(self) -> None:
        self._eviction_wakeup.clear()
        await wait_for_event(self._eviction_wakeup, _EVICTION_POLL_SECONDS)

    async def _release_slot(self, slot: Slot, data: VersionData) -> None:
        async def release() -> None:
            await self._release_data(data)
            self._pool.release_slot(slot)
            self._announce_change()

        await asyncio.shield(start_task(self._releases, release()))

    def _add_resident(self, resident: _Resident) -> None:
        self._residents[resident.entry.version] = resident
        self._monitor.add_version(resident.data, resident.slot.get_committed_files())

    def _open_link(self) -> None:
        if self._link is not None:
            self._link.close()
        agent_id = self._admission.record.agent_id
        self._link = LinkServer(self.directory, agent_id, self._engine_notices, self._handle_report)

    def _get_reports(self) -> list[WorkerReport]:
        return list(self._link.reports.values()) if self._link else []

    def _list_own_engines(self) -> tuple[OwnEngineState, ...]:
        return tuple(report.own_engine for report in self._get_reports() if report.own_engine)

    def _handle_report(self) -> None:
        self._monitor.add_processes(self._link.get_process_ids() if self._link else [])
        self._eviction_wakeup.set()
        self._admission.update(own_engine_count=len(self._list_own_engines()))
        self._announce_change()

    def _notify_workers(self) -> None:
        if self._link is not None:
            self._link.notify_workers()

    def _announce_change(self) -> None:
        for callback in self._change_callbacks:
            callback()
