"""The roster as its followers need it. Each change is encoded once, whatever their number. No I/O.

A route is a host's report without the counts that change with every heartbeat. The two counts that
balance the load travel separately, and cost a follower almost nothing.
"""

import itertools
import secrets
from collections import deque

import msgspec
import zstandard
from msgspec.structs import replace

from weightcast.config import KIB
from weightcast.fleet.messages import (
    ChangeCursor,
    HostPlan,
    HostReport,
    LogState,
    RouteChanges,
    WorkerLoads,
)
from weightcast.versions.state import WorkerCounters

# Batches are kept until they are about twice as large as a snapshot.
MIN_RETAINED_BYTES = 32 * KIB
RETAINED_BYTES_PER_HOST = 60
_NO_COUNTERS = WorkerCounters()

_decoder = msgspec.msgpack.Decoder(RouteChanges)


def _encode_changes(changes: RouteChanges) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(changes), level=1)


def _decode_changes(content: bytes) -> RouteChanges:
    return _decoder.decode(zstandard.decompress(content))


def split_report(report: HostReport) -> tuple[HostReport, WorkerLoads]:
    """Return the route and the loads. A replica's route says whether each worker has requests."""
    state, workers, worker_loads = report.state, [], []
    is_replica = not state.partition.is_whole
    for worker in state.workers:
        worker_loads.append((worker.active_count, sum([i.token_count for i in worker.loads])))
        loads = [
            replace(
                i, request_count=0, token_count=0, evaluation_count=0, has_direct_training=False
            )
            for i in worker.loads
        ]
        active_count = int(is_replica and worker.active_count > 0)
        workers.append(
            replace(worker, active_count=active_count, loads=tuple(loads), counters=_NO_COUNTERS)
        )
    versions = tuple([replace(item, pin_count=0) for item in state.versions])
    state = replace(state, resident_bytes=0, versions=versions, workers=tuple(workers))
    targets = {a: replace(t, loadable_version=0) for a, t in report.plan.worker_targets.items()}
    plan = HostPlan(report.plan.slot_versions, targets)
    return replace(report, state=state, plan=plan, has_fill_progress=False), tuple(worker_loads)


def merge_changes(snapshot: bytes, batches: list[bytes]) -> RouteChanges:
    """Return the net effect of the fields of a RouteUpdate."""
    merged = _decode_changes(snapshot) if snapshot else RouteChanges()
    for batch in map(_decode_changes, batches):
        merged.routes |= batch.routes
        merged.loads |= batch.loads
        merged.log = batch.log or merged.log
    return merged


class RoutingTable:
    def __init__(self) -> None:
        self._routes: dict[str, HostReport | None] = {}  # None for a recently removed host.
        self._loads: dict[str, WorkerLoads] = {}
        self._log = LogState()
        self._table_id = secrets.token_hex(8)
        self._pending = RouteChanges()
        self._batches: deque[bytes] = deque()  # The last one ends at `_sequence`.
        self._batch_bytes = 0
        self._sequence = 0
        self._snapshot, self._snapshot_sequence = b"", -1

    def set_host(self, report: HostReport) -> None:
        address, (route, loads) = report.address, split_report(report)
        if is_changed := route != self._routes.get(address):
            self._routes[address] = self._pending.routes[address] = route
        if is_changed or loads != self._loads[address]:
            self._loads[address] = self._pending.loads[address] = loads

    def remove_host(self, address: str) -> None:
        """Snapshots list the removal until `forget_host`."""
        self._routes[address] = self._pending.routes[address] = None
        self._pending.loads.pop(address, None)
        del self._loads[address]

    def forget_host(self, address: str) -> None:
        del self._routes[address]

    def set_log(self, log: LogState) -> None:
        if log != self._log:
            self._log = self._pending.log = log

    def has_pending_changes(self) -> bool:
        return bool(self._pending.routes or self._pending.loads or self._pending.log)

    def is_current(self, cursor: ChangeCursor) -> bool:
        """Return whether its reader has every sealed batch."""
        return cursor == ChangeCursor(self._table_id, self._sequence)

    def read_changes(self, cursor: ChangeCursor) -> tuple[ChangeCursor, bytes, list[bytes]]:
        """Return the next cursor, a snapshot if `cursor` is unknown or too old, and the batches."""
        snapshot, sequence = b"", cursor.sequence
        first_sequence = self._sequence - len(self._batches)
        if cursor.log_id != self._table_id or not first_sequence <= sequence <= self._sequence:
            if self._snapshot_sequence < first_sequence:
                # It may include pending changes, which the next batch repeats.
                self._snapshot = _encode_changes(RouteChanges(self._routes, self._loads, self._log))
                self._snapshot_sequence = self._sequence
            snapshot, sequence = self._snapshot, self._snapshot_sequence
        batches = list(itertools.islice(reversed(self._batches), self._sequence - sequence))
        return ChangeCursor(self._table_id, self._sequence), snapshot, batches[::-1]

    def seal_batch(self) -> None:
        """Make the pending changes readable."""
        if not self.has_pending_changes():
            return
        self._batches.append(batch := _encode_changes(self._pending))
        self._batch_bytes += len(batch)
        self._sequence += 1
        self._pending = RouteChanges()
        while self._batch_bytes > MIN_RETAINED_BYTES + RETAINED_BYTES_PER_HOST * len(self._loads):
            self._batch_bytes -= len(self._batches.popleft())
