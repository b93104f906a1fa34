"""A host's undo log: the recent versions, and the steps that rebuild them from any slot. No I/O."""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import TypeVar

from weightcast.format.chunk_table import ChunkTable
from weightcast.format.manifest import Manifest
from weightcast.format.version_key import VersionKey
from weightcast.log.entry import LogEntry
from weightcast.store.changes import ArrivedStep, Route, Step, UndoStep

DEFAULT_LIMIT_DIVISOR = 3  # Of the version size. An update of 1% of the values takes 0.7%.
MAX_VERSION_COUNT = 1024

StepT = TypeVar("StepT", bound=Step)


@dataclass
class StoredVersion:
    entry: LogEntry
    manifest: Manifest
    table: ChunkTable
    expiry_seconds: float = math.inf  # Afterward no request can have a pin on it.


class VersionStore:
    """Steps join uploads, not versions, because a rollback publishes an upload again.

    Nothing in it is trusted: whoever rebuilds a version verifies it against its entry.
    """

    def __init__(self, limit_bytes: int | None = None) -> None:
        self.versions: dict[VersionKey, StoredVersion] = {}
        self.steps: dict[tuple[str, str], UndoStep] = {}  # By update ID and base update ID.
        self.size_bytes = 0
        self._limit_bytes = limit_bytes

    def get_limit(self, version_size: int) -> int:
        default_bytes = version_size // DEFAULT_LIMIT_DIVISOR
        return default_bytes if self._limit_bytes is None else self._limit_bytes

    def add_step(self, step: UndoStep) -> None:
        """Call `trim` afterward. It keeps the step only if both uploads are in `versions`."""
        self.steps[step.update_id, step.base_update_id] = step

    def remove_route(self, route: Route) -> None:
        for step, _ in route.steps:
            self.steps.pop((step.update_id, step.base_update_id), None)
        self._remove_unused_steps()

    def trim(self, limit_bytes: int, now_seconds: float) -> None:
        """Remove the oldest versions, until the others are within the limits and unexpired."""
        self._remove_unused_steps()
        for key, oldest in sorted(self.versions.items(), key=lambda item: item[0].version):
            is_full = self.size_bytes > limit_bytes or len(self.versions) > MAX_VERSION_COUNT
            if not is_full and oldest.expiry_seconds > now_seconds:
                break
            del self.versions[key]
            self._remove_unused_steps()

    def find_route(self, source_ids: Iterable[str], update_id: str) -> tuple[str, Route] | None:
        """Return the nearest of the uploads `source_ids`, and the route from it to `update_id`."""
        found = _trace_steps(self._search_rebuilds(source_ids), update_id)
        return found and (found[0], Route(found[1]))

    def find_connecting_steps(
        self, base_update_id: str, update_id: str, arrived_steps: Iterable[ArrivedStep]
    ) -> list[Step] | None:
        """Return steps that together change every byte in which the two uploads differ."""
        steps: list[Step] = [*self.steps.values()]
        for candidates in (steps, [*steps, *arrived_steps]):  # Recorded steps omit no chunk.
            candidates = [step for step in candidates if step.has_equal_files]
            last_steps = _search_steps([base_update_id], candidates, lambda _: True)
            if found := _trace_steps(last_steps, update_id):
                return [step for step, _ in found[1]]
        return None

    def list_rebuildable_versions(self, source_ids: Iterable[str]) -> list[VersionKey]:
        last_steps = self._search_rebuilds(source_ids)
        return sorted(k for k, item in self.versions.items() if item.entry.update_id in last_steps)

    def _search_rebuilds(
        self, source_ids: Iterable[str]
    ) -> dict[str, tuple[UndoStep, bool] | None]:
        return _search_steps(source_ids, self.steps.values(), lambda step: step.is_reversible)

    def _remove_unused_steps(self) -> None:
        tables = {item.entry.update_id: item.table for item in self.versions.values()}
        self.steps = {ids: step for ids, step in self.steps.items() if tables.keys() >= {*ids}}
        self.size_bytes = sum(step.size_bytes for step in self.steps.values())
        self.size_bytes += sum(len(table.rows) for table in tables.values())


def _search_steps(
    source_ids: Iterable[str], steps: Iterable[StepT], can_redo: Callable[[StepT], bool]
) -> dict[str, tuple[StepT, bool] | None]:
    """Return the last step of a shortest route to each reachable upload; None for a source."""
    edges = defaultdict(list)
    for step in steps:
        edges[step.update_id].append((step.base_update_id, step, False))
        if can_redo(step):
            edges[step.base_update_id].append((step.update_id, step, True))
    last_steps: dict[str, tuple[StepT, bool] | None] = dict.fromkeys(source_ids)
    queue = deque(last_steps)
    while queue:
        for update_id, step, is_redone in edges[queue.popleft()]:
            if update_id not in last_steps:
                last_steps[update_id] = step, is_redone
                queue.append(update_id)
    return last_steps


def _trace_steps(
    last_steps: dict[str, tuple[StepT, bool] | None], update_id: str
) -> tuple[str, list[tuple[StepT, bool]]] | None:
    """Return the source from which the search reached `update_id`, and the steps in order."""
    if update_id not in last_steps:
        return None
    steps = []
    while (last_step := last_steps[update_id]) is not None:
        steps.append(last_step)
        step, is_redone = last_step
        update_id = step.base_update_id if is_redone else step.update_id
    return update_id, steps[::-1]
