"""Checks that need the global state, at the instant of the step that they concern.

The fault harness's checker adds those that clients can make, when a run has ended.
"""

import functools
import logging
import os
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from tests.faults.convergence import PACK_OVERHEAD_BYTES
from tests.faults.reference import hash_directory_weights
from tests.simulation.cluster import Cluster, Server
from tests.simulation.kernel import kernel
from weightcast.agent.host import Host
from weightcast.archive.pack import PackFile
from weightcast.archive.store import ArchiveStore
from weightcast.config import DEFAULT_MODEL, MODELS_DIRECTORY_NAME, get_model_directory
from weightcast.format.version_data import VersionData
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.log.replica import Replica
from weightcast.origin.log.service import LogService
from weightcast.versions.local import LocalVersions

MAX_VERSION_LAG = 3
MIN_CLOCK_RATIO = 0.98


def wrap_function(owner: object, name: str, wrapper: Callable[..., Any]) -> None:
    """`wrapper` gets the original function, then the arguments."""
    original = getattr(owner, name)

    @functools.wraps(original)
    def call_wrapper(*arguments: Any, **options: Any) -> Any:
        return wrapper(original, *arguments, **options)

    setattr(owner, name, call_wrapper)


def _get_model(instance: Any) -> str:
    if isinstance(instance, LogClient):
        return instance._origins.config.model
    parts = (getattr(instance, "directory", None) or instance._directory).parts
    is_named = MODELS_DIRECTORY_NAME in parts
    return parts[parts.index(MODELS_DIRECTORY_NAME) + 1] if is_named else DEFAULT_MODEL


class Invariants(logging.Handler):
    """Those of the model of `cluster`."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        self.entries: list[LogEntry] = []  # Those that any origin has learned.
        self.admitted_versions: Counter[str] = Counter()  # The highest, by worker name.
        self.unreliable_origins: list[Server] = []  # They may not have refilled a lost disk.
        self.pinned_versions: set[int] = set()  # A schedule adds those that its requests name.
        self.revoked_versions: set[int] = set()  # From the start of a call.
        self.adapters: list[Invariants] = []
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._chosen_times: list[float] = []
        self._restore_entry: LogEntry | None = None  # Until an origin has recovered with it.
        self._lost_versions = range(0)
        self._model = cluster.history.setup.model
        wrap_function(LogService, "__init__", self._label_replica)
        self._wrap_own_method(Replica, "merge_states", self._complete_restore)
        self._wrap_own_method(Replica, "learn_entry", self._check_entry)
        self._wrap_own_method(LocalVersions, "check_admission", self._check_admission)
        self._wrap_own_method(ArchiveStore, "remove_packs", self._check_removal)
        if cluster.shape.archive_limit_bytes:
            self._wrap_own_method(ArchiveStore, "_take_space", self._check_archive_limit)
        wrap_function(os, "mkdir", self._check_slot_count)
        self._wrap_own_method(Host, "commit", self._check_content)

    def _wrap_own_method(self, owner: type, name: str, wrapper: Callable[..., Any]) -> None:
        """Like `wrap_function`, for the instances that belong to this model."""

        def call_if_own(method: Callable, instance: Any, *arguments: Any, **options: Any) -> Any:
            if _get_model(instance) == self._model:
                return wrapper(method, instance, *arguments, **options)
            return method(instance, *arguments, **options)

        wrap_function(owner, name, call_if_own)

    def _label_replica(
        self, initialize: Callable, service: LogService, *arguments: Any, **options: Any
    ) -> None:
        initialize(service, *arguments, **options)
        service._replica.directory = service._data_directory

    def _get_directory(self, server: Server) -> Path:
        return get_model_directory(server.data_directory, self._model)

    def createLock(self) -> None:
        self.lock = None

    def handle(self, record: logging.LogRecord) -> bool:
        """No process may log a traceback."""
        if record.exc_info:
            kernel.fail("exception", f"{kernel.process.name} logged {self.format(record)}")
        return True

    def add_entry(self, entry: LogEntry) -> None:
        self.check_bytes(entry)
        self.entries.append(entry)
        self._chosen_times.append(kernel.now_seconds)

    def list_protected_entries(self) -> list[LogEntry]:
        """Return the entries of the versions that a request can still pin."""
        expiry_seconds = kernel.now_seconds - MIN_CLOCK_RATIO * self._cluster.shape.max_pin_seconds
        expired_count = sum(seconds < expiry_seconds for seconds in self._chosen_times)
        versions = self.pinned_versions.union(*(item.list_bases() for item in self.adapters))
        pinned_entries = [self.entries[version - 1] for version in sorted(versions)]
        entries = pinned_entries + self.entries[max(expired_count - MAX_VERSION_LAG - 1, 0) :]
        return [entry for entry in entries if entry.version not in self._lost_versions]

    def list_bases(self) -> list[int]:
        """Return the base versions that requests for this adapter can still pin."""
        entries = self.list_protected_entries()
        return [item.base.version for item in entries if item.version not in self.revoked_versions]

    def expect_restore(self, entry: LogEntry) -> None:
        """`entry` must follow the highest version. The lost ones keep their index in `entries`."""
        self._restore_entry = entry

    def _complete_restore(
        self, merge_states: Callable, replica: Replica, *arguments: Any, **options: Any
    ) -> None:
        if (entry := self._restore_entry) is not None:
            self._restore_entry = None
            self._lost_versions = range(entry.parent_version + 1, entry.version)
            self.entries.append(entry)
            self._chosen_times.append(kernel.now_seconds)
            hashes = self._cluster.weight_hashes
            hashes[entry.request_id] = hashes[self.entries[entry.rollback_version - 1].request_id]
        merge_states(replica, *arguments, **options)

    def check_bytes(self, entry: LogEntry) -> None:
        origins = self._cluster.origins
        stored_count = sum(
            origin in self.unreliable_origins
            or (self._get_directory(origin) / "archive" / f"{entry.update_id}.pack").exists()
            for origin in origins
        )
        if stored_count <= len(origins) // 2:
            kernel.fail("P2", f"{stored_count} origins store the bytes of {entry}")

    def check_digests(self, entry: LogEntry) -> None:
        """Call it once every origin is healthy."""
        for origin in self._cluster.origins:
            if (
                path := self._get_directory(origin) / "archive" / f"{entry.update_id}.pack"
            ).exists():
                with PackFile(path) as pack:
                    if (digests := pack.read_summary().digests) != entry.digests:
                        kernel.fail("P2", f"{origin.name} stores {digests} for {entry}")

    def _check_entry(self, learn_entry: Callable, replica: Replica, entry: LogEntry) -> None:
        if entry.version <= len(self.entries):
            if entry != self.entries[entry.version - 1]:
                kernel.fail("P2", f"{entry} replaces {self.entries[entry.version - 1]}")
        elif entry != self._restore_entry:
            self.add_entry(entry)
        learn_entry(replica, entry)

    def _check_admission(self, check: Callable, versions: LocalVersions, version: int) -> int:
        """The admission takes effect at some instant of the call, so its start gives the bounds."""
        name = kernel.process.name
        head_version, previous_version = len(self.entries), self.admitted_versions[name]
        is_lost = version in self._lost_versions
        current_version = check(versions, version)
        self.counts["admission"] += 1
        if version > len(self.entries) or is_lost:
            kernel.fail("P2", f"{name} admits {version=} at {head_version=}")
        if version < previous_version:
            kernel.fail("P3", f"{name} admits {version=} after {previous_version=}")
        if head_version - version > MAX_VERSION_LAG:
            kernel.fail("P5", f"{name} admits {version=} at {head_version=}")
        self.admitted_versions[name] = max(version, self.admitted_versions[name])
        return current_version

    def _check_content(
        self, commit: Callable, host: Host, data: VersionData, entry: LogEntry
    ) -> None:
        """A token depends on few bytes, so the checker could miss a wrong one."""
        commit(host, data, entry)
        if (expected_hashes := self._cluster.weight_hashes.get(entry.request_id)) is None:
            kernel.fail("P2", f"{kernel.process.name} commits {entry}, which nobody published")
        directory = self._get_directory(self._cluster.get_servers(kernel.process.machine)[0])
        expected_hash = expected_hashes[data.partition.index]
        if hash_directory_weights(directory / "versions" / str(entry.version)) != expected_hash:
            kernel.fail("P1", f"{kernel.process.name} commits other weights than those of {entry}")

    def _check_removal(
        self, remove: Callable, store: ArchiveStore, update_ids: Iterable[str]
    ) -> Any:
        """No pack may go that rebuilds a version which a request can still pin."""
        update_ids = list(update_ids)
        for entry in self.list_protected_entries():
            for pack in store.get_chain(entry.update_id) or ():
                if pack.summary.update_id in update_ids:
                    kernel.fail("P2", f"{kernel.process.name} drops a pack of {entry}")
        self.counts["dropped_pack"] += len(update_ids)
        return remove(store, update_ids)

    def _check_archive_limit(
        self, take_space: Callable, store: ArchiveStore, byte_count: int, **options: bool
    ) -> None:
        """Only a compaction or a repair in progress may exceed the limit."""

        def measure_excess() -> tuple[int, bool]:
            paths = [path for path in store.directory.iterdir() if path.stem in store.packs]
            total_bytes = sum(path.stat().st_size for path in paths) + byte_count
            limit_bytes = self._cluster.shape.archive_limit_bytes
            return total_bytes - limit_bytes, store.unlimited_writer_lock.locked()

        # The call may drop packs, and another thread may seal one before it returns.
        previous_bytes, was_rewriting = measure_excess()
        take_space(store, byte_count, **options)
        excess_bytes, is_rewriting = measure_excess()
        if byte_count > 0 and min(previous_bytes, excess_bytes) > 0:
            self.counts["write_above_archive_limit"] += 1
            max_bytes = self._cluster.shape.model_bytes + PACK_OVERHEAD_BYTES
            if not (was_rewriting or is_rewriting) or min(previous_bytes, excess_bytes) > max_bytes:
                kernel.fail("archive limit", f"{kernel.process.name} stores {excess_bytes=}")

    def _check_slot_count(
        self, create_directory: Callable, *arguments: Any, **options: Any
    ) -> None:
        create_directory(*arguments, **options)
        for agent in self._cluster.agents:
            if kernel.thread is not None and kernel.process.name == agent.name:
                slot_count = sum(
                    len(os.listdir(path))
                    for name in ("slots", "versions")
                    if (path := self._get_directory(agent) / name).exists()
                )
                if slot_count > self._cluster.shape.max_resident_versions:
                    kernel.fail("slot bound", f"{agent.name} has {slot_count=}")
