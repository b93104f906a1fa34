"""The invariants of a cluster whose archive has a URL, checked at each change of the store.

A version is published once its entry is in the store. An entry that the origins have chosen, and
not archived, may differ from that of a cluster which takes over the URL.
"""

import contextlib
from collections.abc import Callable
from typing import Any

from tests.faults.history import Publish, Revocation
from tests.simulation.cluster import Cluster
from tests.simulation.invariants import Invariants
from tests.simulation.kernel import Process, kernel
from tests.simulation.object_store import ARCHIVE_URL, access_directly, get_path_prefix
from weightcast.archive.objects.bucket import ROOT_PREFIX, Bucket
from weightcast.archive.objects.log import LOG_PREFIX, ArchivedLog
from weightcast.archive.objects.packs import (
    INDEX_PREFIX,
    PackName,
    list_pack_objects,
    parse_pack_names,
)
from weightcast.archive.objects.revocations import list_revoked_versions
from weightcast.archive.pack import PackIndex
from weightcast.config import get_model_url
from weightcast.errors import ChecksumMismatchError
from weightcast.format.manifest import ChunkLayout
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry
from weightcast.log.replica import Replica


class StorageInvariants(Invariants):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self.owner_generation = 0  # Of the last cluster whose `init` has succeeded.
        self._store = cluster.store
        self._bucket = Bucket(get_model_url(ARCHIVE_URL, self._model))
        self._root_prefix = get_path_prefix(self._bucket.url) + ROOT_PREFIX
        self._chosen_entries: dict[tuple[int, int], LogEntry] = {}  # By generation and version.
        self._confirmed_epochs: list[tuple[float, int]] = []  # With the time of the confirmation.
        self._append_start_times: dict[str, float] = {}  # Of the first call, by update ID.
        self._store.observers.append(self._check_change)
        self._wrap_own_method(LogClient, "acquire_epoch", self._record_epoch)
        self._wrap_own_method(LogClient, "append", self._record_append)

    def check_bytes(self, entry: LogEntry) -> None:
        with access_directly():
            names = parse_pack_names(self._bucket.list_objects(INDEX_PREFIX))
            if not self._is_rebuildable(entry.update_id, names):
                kernel.fail("P2", f"the store lacks bytes of {entry}")

    def check_confirmed_state(self) -> None:
        """What a client has been told must be in the store, where any later cluster finds it."""
        history = self._cluster.history
        for publish in history.get_records(Publish):
            if (publish.version or 0) > len(self.entries):
                kernel.fail("P2", f"the store lacks the entry of {publish}")
        with access_directly():
            revoked_versions = list_revoked_versions(self._bucket)
        for revocation in history.get_records(Revocation):
            if revocation.is_confirmed and revocation.version not in revoked_versions:
                kernel.fail("revocation", f"the store lacks {revocation}")

    def _is_rebuildable(self, update_id: str | None, names: list[PackName]) -> bool:
        if update_id is None:
            return True
        for name in reversed([name for name in names if name.update_id == update_id]):
            with contextlib.suppress(ChecksumMismatchError):
                base_update_id, is_complete = self._read_pack(name)
                if is_complete and self._is_rebuildable(base_update_id, names):
                    return True
        return False

    def _read_pack(self, name: PackName) -> tuple[str | None, bool]:
        """Return its base, and whether the store has every segment."""
        content = self._bucket.read_object(name.index_name) or b""
        index = PackIndex(str(name), len(content), lambda size, at: content[at : at + size])
        summary = index.read_summary()
        records = map(index.read_record, range(ChunkLayout(summary.manifest).chunk_count))
        missing_indexes = list_pack_objects(self._bucket, name).find_missing_chunks(records)
        return summary.base_update_id, not missing_indexes

    def _check_change(self, writer: Process | None, path: str, previous: bytes | None) -> None:
        if not path.startswith(self._root_prefix):
            return
        prefix, _, name = path.removeprefix(self._root_prefix).partition("/")
        content = self._store.objects.get(path)
        self.counts["storage_write"] += 1
        if prefix == LOG_PREFIX and previous is None:
            if (entry := ArchivedLog(self._bucket).read_record(int(name)).entry) is not None:
                self._check_archived_entry(writer, entry)
        elif prefix == LOG_PREFIX and content != previous:
            kernel.fail("P2", f"{writer.name} changes or removes {path}")
        elif previous and not content:
            self.counts["dropped_pack"] += prefix == INDEX_PREFIX
            if parse_pack_names(name.split("/")):
                for entry in {e.update_id: e for e in self.list_protected_entries()}.values():
                    self.check_bytes(entry)

    def _check_archived_entry(self, writer: Process, entry: LogEntry) -> None:
        if (generation := self._cluster.generations[writer]) < self.owner_generation:
            kernel.fail("one owner", f"{writer.name} of {generation=} archives {entry}")
        self.owner_generation = generation
        if entry.version != len(self.entries) + 1:
            kernel.fail("P2", f"{writer.name} archives {entry} after {len(self.entries)} entries")
        start_seconds = self._append_start_times.get(entry.update_id, 0.0)
        for seconds, epoch in () if entry.rollback_version else self._confirmed_epochs:
            if seconds < start_seconds and entry.publisher_epoch < epoch:
                kernel.fail("fence", f"{entry} was proposed after {epoch=} was confirmed")
        self.add_entry(entry)

    def _check_entry(self, learn_entry: Callable, replica: Replica, entry: LogEntry) -> None:
        key = self._cluster.generations[kernel.process], entry.version
        if entry != self._chosen_entries.setdefault(key, entry):
            kernel.fail("P2", f"{entry} replaces {self._chosen_entries[key]}")
        learn_entry(replica, entry)

    async def _record_epoch(self, acquire_epoch: Callable, *arguments: Any, **options: Any) -> int:
        epoch = await acquire_epoch(*arguments, **options)
        self._confirmed_epochs.append((kernel.now_seconds, epoch))
        return epoch

    def _record_append(self, append: Callable, *arguments: Any, **options: Any) -> Any:
        self._append_start_times.setdefault(options["update_id"], kernel.now_seconds)
        return append(*arguments, **options)
