"""A host's records: when it finished each stage of each recent version, and what it waited for."""

import asyncio
import time
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from typing import NamedTuple

from weightcast.broadcast.download import Download
from weightcast.broadcast.links import SourceLink
from weightcast.broadcast.messages import LinkPurpose
from weightcast.log.entry import LogEntry
from weightcast.timeline.messages import MAX_RECORD_COUNT, Cause, HostRecord, HostTimeline, Wait
from weightcast.versions.state import HostState, WorkerState, WorkerTarget

TICK_SECONDS = 0.25
MIN_PAUSE_SECONDS = 0.75  # Without a tick.
MAX_WAIT_COUNT = 32  # Of one record. Further waits name no peer.
MAX_REPORTED_PAUSE_COUNT = 32

Shares = Mapping[tuple[Cause, str], float]  # By cause and peer. They add up to 1.


class _Update(NamedTuple):
    record: HostRecord
    update_id: str
    wait_seconds: defaultdict[tuple[Cause, str], float]


class _Engine(NamedTuple):
    loaded_version: int
    wait_key: tuple[Cause, str]  # What a newer version waits for.


class HostRecorder:
    """Call it on the event loop. Each wait lasts until the next is set."""

    def __init__(self, get_state: Callable[[], HostState] = HostState) -> None:
        self._get_state = get_state
        self._start_seconds = self._charged_seconds = time.monotonic()
        self._updates: dict[int, _Update] = {}  # By ascending version, like the next two.
        self._downloading: dict[int, _Update] = {}
        self._loading: dict[int, _Update] = {}
        self._dropped_version = self._newest_version = 0
        self._download_shares: Shares = {(Cause.SLOT, ""): 1.0}
        self._download_id = ""  # The upload to which those shares apply; empty for all.
        self._engine_shares: dict[int, Shares] = {}  # For each version in `_loading`.
        self._engines: list[_Engine] | None = None  # From which those shares were computed.
        self._targets: Mapping[str, WorkerTarget] = {}
        self._is_ticking = False
        self._pauses: deque[tuple[float, float]] = deque(maxlen=MAX_RECORD_COUNT)

    async def run(self) -> None:
        """Detect pauses of the process. The other methods also work without it."""
        self._charge_waits()
        self._is_ticking = True
        while True:
            await asyncio.sleep(TICK_SECONDS)
            self._charge_waits()

    def record_notice(self, entry: LogEntry) -> None:
        if entry.version <= self._newest_version:
            return
        record = HostRecord(entry.version, self._charge_waits(), not self._newest_version)
        self._newest_version = entry.version
        update = _Update(record, entry.update_id, defaultdict(float))
        self._updates[entry.version] = self._downloading[entry.version] = update
        if len(self._updates) > MAX_RECORD_COUNT:
            self._dropped_version = next(iter(self._updates))
            for updates in (self._updates, self._downloading, self._loading):
                updates.pop(self._dropped_version, None)

    def set_wait(self, cause: Cause) -> None:
        self._charge_waits()
        self._download_shares, self._download_id = {(cause, ""): 1.0}, ""

    def observe_download(self, download: Download) -> None:
        """Call it several times a second, and once after both the download's end and the notice."""
        self._charge_waits()
        self._download_id = download.update_id
        if not self._downloading:  # Before the commit, no host is late.
            return
        self._download_shares = _compute_download_shares(download)
        share, last_version = download.verified_share, self._find_downloaded_version()
        for record in (u.record for v, u in self._downloading.items() if v <= last_version):
            record.download_start_seconds = download.start_seconds
            record.received_bytes, record.verified_share = download.received_bytes, share
            if share == 1:
                record.verification_seconds = end_seconds = min(
                    download.end_seconds, self._charged_seconds
                )
                record.transfer_seconds = min(download.arrival_seconds, end_seconds)

    def record_activation(self, version: int) -> None:
        now_seconds = self._charge_waits()
        for key in [key for key in self._downloading if key <= version]:
            record = (update := self._downloading.pop(key)).record
            record.activation_seconds, record.activated_version = now_seconds, version
            self._loading[key], self._engine_shares[key] = update, {(Cause.ENGINE, ""): 1.0}
        self._engines = None
        self.observe_engines()

    def set_worker_targets(self, targets: Mapping[str, WorkerTarget]) -> None:
        self._targets = targets
        self.observe_engines()

    def observe_engines(self) -> None:
        """Call it whenever the host's state may have changed."""
        if not self._loading:
            return
        engines = self._list_engines(state := self._get_state())
        if engines == self._engines:  # One stalled engine keeps every record in `_loading`.
            return
        now_seconds, self._engines = self._charge_waits(), engines
        self._engine_shares = {v: _compute_engine_shares(engines, v) for v in self._loading}
        for version, shares in self._engine_shares.items():
            if not shares:
                record = self._loading.pop(version).record
                record.engine_load_seconds = now_seconds
                record.engine_count = len(state.workers) + len(state.own_engines)

    def read_timeline(self, version: int, zone: str) -> HostTimeline:
        self._charge_waits()
        fields = zone, self._start_seconds, self._dropped_version
        update = next((item for key, item in self._updates.items() if key >= version), None)
        if update is None:
            return HostTimeline(*fields, None, [], [], _find_error(self._get_state()))
        waits = [Wait(*key, seconds) for key, seconds in update.wait_seconds.items()]
        is_finished = update.record.engine_load_seconds is not None
        error = "" if is_finished else _find_error(self._get_state())
        pauses = [pause for pause in self._pauses if pause[1] <= update.record.notice_seconds]
        return HostTimeline(
            *fields, update.record, waits, pauses[-MAX_REPORTED_PAUSE_COUNT:], error
        )

    def _find_downloaded_version(self) -> int:
        """Return the newest unfinished version that the present download completes, or 0."""
        updates = self._downloading.items()
        return max((v for v, u in updates if self._download_id in ("", u.update_id)), default=0)

    def _charge_waits(self) -> float:
        """Add the time since the last call to each unfinished update. Return the present time."""
        start_seconds, self._charged_seconds = self._charged_seconds, time.monotonic()
        seconds, last_version = (
            self._charged_seconds - start_seconds,
            self._find_downloaded_version(),
        )
        if is_paused := self._is_ticking and seconds > MIN_PAUSE_SECONDS:
            self._pauses.append((start_seconds, self._charged_seconds))
        for version, update in (self._downloading | self._loading).items():
            if is_paused:
                shares: Shares = {(Cause.PAUSE, ""): 1.0}
            elif version in self._loading:
                shares = self._engine_shares[version]
            elif version > last_version:
                shares = {(Cause.OTHER_VERSION, ""): 1.0}
            else:
                shares = self._download_shares
            totals = update.wait_seconds
            for key, share in shares.items():
                has_capacity = key in totals or len(totals) < MAX_WAIT_COUNT
                totals[key if has_capacity else (key[0], "")] += share * seconds
        return self._charged_seconds

    def _list_engines(self, state: HostState) -> list[_Engine]:
        """Workers that stop, or keep an old version for its requests, are not expected to load."""
        return [
            _Engine(
                max(worker.serving_version, worker.loaded_version),
                (self._find_worker_cause(state, worker), worker.address),
            )
            for worker in state.workers
            if not (worker.is_draining or worker.kept_version)
        ] + [_Engine(e.loaded_version, (Cause.ENGINE, e.name)) for e in state.own_engines]

    def _find_worker_cause(self, state: HostState, worker: WorkerState) -> Cause:
        if worker.engine_error or worker.is_silent:
            return Cause.ENGINE
        load_cause = Cause.ENGINE if state.partition.is_whole else Cause.REPLICA
        if worker.loading_version:
            return load_cause
        if worker.unloading_version:
            return Cause.REQUESTS
        target, version = self._targets.get(worker.address, WorkerTarget()), worker.loaded_version
        is_released = version < target.head_version and version not in target.old_versions
        if worker.is_single_version and version and not is_released and not state.partition.index:
            return Cause.LOAD_PERMIT
        return load_cause


def _compute_engine_shares(engines: list[_Engine], version: int) -> Shares:
    keys = [engine.wait_key for engine in engines if engine.loaded_version < version]
    return {key: keys.count(key) / len(keys) for key in keys}


def _compute_download_shares(download: Download) -> Shares:
    """Sources share the wait in proportion to the chunks that they have yet to send."""
    if download.is_pausing:
        return {(Cause.PACING, ""): 1.0}
    transfer, counts = download.transfer, download.count_awaited_chunks()
    if transfer.received == transfer.required_mask:
        return {(Cause.VERIFICATION, ""): 1.0}
    if not (total_count := sum(counts.values())):
        return {(Cause.RELAY, ""): 1.0}
    shares: defaultdict[tuple[Cause, str], float] = defaultdict(float)
    for link, count in counts.items():
        if count:
            shares[_describe_source(download, link)] += count / total_count
    return shares


def _describe_source(download: Download, link: SourceLink) -> tuple[Cause, str]:
    if link.stream.is_busy:
        return Cause.VERIFICATION, ""
    if link.purpose is LinkPurpose.SEED:
        return Cause.LEARNER, ""
    address = link.connection.peer
    return (Cause.ORIGINS, "") if address in download.origin_addresses else (Cause.RELAY, address)


def _find_error(state: HostState) -> str:
    errors = [state.update_error, *(worker.engine_error for worker in state.workers)]
    return next(filter(None, [*errors, *(engine.error for engine in state.own_engines)]), "")
