"""Sends a request to the worker that probably has its prefix cached, within a load bound. No I/O.

Each gateway remembers where it sent a session or a prefix. Gateways share nothing, so the first
choice is a consistent hash, on which all of them agree. See journal/affinity.md.
"""

from array import array
from collections import Counter
from collections.abc import Collection, Iterator
from typing import NamedTuple

from xxhash import xxh3_64, xxh3_64_intdigest

from weightcast.api.requests import CompletionRequest
from weightcast.config import KIB
from weightcast.gateway.worker_table import WorkerRecord, WorkerTable

# A token ID counts as 4 bytes, as does a token of typical text. The last length is about 1 MiB.
PREFIX_LENGTHS = tuple(int(KIB * 1.25**exponent) for exponent in range(32))
# A preferred worker is overloaded above this factor times a lightly loaded one, plus the margin.
MAX_LOAD_FACTOR = 1.25
LOAD_MARGIN_REQUEST_COUNT = 4
# A prefix that this many prompts continue differently is a system prompt, which many workers cache.
MAX_BRANCH_COUNT = 16
_LENGTHS_PER_DOUBLING = 3


class AffinityKeys(NamedTuple):
    group_key: int | None
    session_key: int | None
    prefix_keys: list[int]  # The shortest is first.


def compute_affinity_keys(request: CompletionRequest, session_id: str | None) -> AffinityKeys:
    is_short = 4 * len(request.prompt) < PREFIX_LENGTHS[0]
    prefix_keys = [] if is_short else _hash_prefixes(request.prompt[: PREFIX_LENGTHS[-1]])
    return AffinityKeys(_hash_id(request.group_id), _hash_id(session_id), prefix_keys)


def _hash_prefixes(prompt: str | list[int]) -> list[int]:
    content = prompt.encode() if isinstance(prompt, str) else array("I", prompt).tobytes()
    hasher, prefix_keys, start = xxh3_64(), [], 0
    for end in PREFIX_LENGTHS:
        if end > len(content):
            break
        hasher.update(content[start:end])
        prefix_keys.append(hasher.intdigest())
        start = end
    return prefix_keys


def _hash_id(text: str | None) -> int | None:
    return xxh3_64_intdigest(text.encode()) if text else None


class AffinityRouter:
    def __init__(self, table: WorkerTable) -> None:
        self.outcome_counts = Counter(preferred=0, diverted=0)
        self._table = table
        self._routes = table.shared_state.routes

    def choose_worker(
        self, keys: AffinityKeys, version: int | None, excluded: Collection[WorkerRecord] = ()
    ) -> WorkerRecord | None:
        """Like `WorkerTable.choose_worker`, but prefer where earlier requests with `keys` ran."""
        fallback = self._table.choose_worker(version, excluded)
        if fallback is None or not any(keys):
            return fallback
        for worker, is_group_worker in self._list_preferred_workers(keys, version):
            if worker is None or worker in excluded or not worker.can_serve(version):
                continue
            if is_group_worker or _is_acceptable(worker, fallback, is_pinned=version is not None):
                self.outcome_counts["preferred"] += 1
                break
        else:
            worker = fallback
            # A group with a short prompt has no preference until its first sample has a worker.
            has_group_route = keys.group_key and keys.group_key in self._routes
            had_preference = keys.session_key or keys.prefix_keys or has_group_route
            self.outcome_counts["diverted"] += bool(had_preference)
        self._record_route(keys, worker)
        return worker

    def _list_preferred_workers(
        self, keys: AffinityKeys, version: int | None
    ) -> Iterator[tuple[WorkerRecord | None, bool]]:
        workers = self._table.workers_by_position
        for key in filter(None, (keys.group_key, keys.session_key)):
            if route := self._routes.get_route(key):
                yield workers.get(route.ring_position), key == keys.group_key
        if keys.session_key is not None:
            yield from self._list_hashed_workers(keys.session_key, version)
        prefix_keys = keys.prefix_keys
        match_count = len(prefix_keys)
        while match_count and prefix_keys[match_count - 1] not in self._routes:
            match_count -= 1
        if match_count and (route := self._routes.get_route(prefix_keys[match_count - 1])):
            is_branch = match_count < len(prefix_keys)
            self._routes.set_route(prefix_keys[match_count - 1], route.ring_position, is_branch)
            is_minor_part = match_count + _LENGTHS_PER_DOUBLING < len(prefix_keys)
            if route.branch_count + is_branch <= MAX_BRANCH_COUNT or not is_minor_part:
                yield workers.get(route.ring_position), False
        if prefix_keys:
            first_new_key = prefix_keys[min(match_count, len(prefix_keys) - 1)]
            yield from self._list_hashed_workers(first_new_key, version)

    def _list_hashed_workers(
        self, key: int, version: int | None
    ) -> Iterator[tuple[WorkerRecord | None, bool]]:
        """With a second choice, gateways also agree while the first one is overloaded."""
        for choice_index in range(2):
            yield self._table.find_hashed_worker(key ^ choice_index, version), False

    def _record_route(self, keys: AffinityKeys, worker: WorkerRecord) -> None:
        # A prefix is more recent than its extensions, so it outlives them.
        for key in filter(None, (keys.group_key, keys.session_key, *reversed(keys.prefix_keys))):
            self._routes.set_route(key, worker.ring_position)


def _is_acceptable(worker: WorkerRecord, fallback: WorkerRecord, *, is_pinned: bool) -> bool:
    if not is_pinned and worker.serving_version < fallback.serving_version:
        return False
    margin = LOAD_MARGIN_REQUEST_COUNT / worker.capacity
    return worker.load <= MAX_LOAD_FACTOR * fallback.load + margin
