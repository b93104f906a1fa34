"""Sends a request to the worker that probably has its prefix cached, within a load bound. No I/O.

Each gateway remembers where it sent a session or a prefix. Gateways share nothing, so the first
choice is a consistent hash, on which all of them agree. See journal/affinity.md.
"""

import math
from array import array
from collections import Counter
from collections.abc import Collection, Iterator
from itertools import islice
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
# An adapter gets one more worker on the ring whenever its requests in flight grow by this share of
# a worker's load. If that makes more than the last choice or a quarter of the fleet, it gets all.
ADAPTER_LOAD_SHARE = 0.25
MAX_ADAPTER_CHOICE_COUNT = 16
ADAPTER_MARGIN_REQUEST_COUNT = 8  # One diverted request makes a host receive its next uploads.


class AffinityKeys(NamedTuple):
    group_key: int | None
    session_key: int | None
    prefix_keys: list[int]  # The shortest is first.
    adapter_key: int | None = None
    adapter_request_count: int = 0  # In flight, from this process.


def compute_affinity_keys(
    request: CompletionRequest, session_id: str | None, adapter_request_count: int = 0
) -> AffinityKeys:
    """`adapter_request_count` includes `request`, and is 0 unless that is for an adapter."""
    is_short = 4 * len(request.prompt) < PREFIX_LENGTHS[0]
    prefix_keys = [] if is_short else _hash_prefixes(request)
    adapter_key = _hash_id(request.model) if adapter_request_count else None
    id_keys = _hash_id(request.group_id), _hash_id(session_id)
    return AffinityKeys(*id_keys, prefix_keys, adapter_key, adapter_request_count)


def _hash_prefixes(request: CompletionRequest) -> list[int]:
    prompt = request.prompt[: PREFIX_LENGTHS[-1]]
    content = prompt.encode() if isinstance(prompt, str) else array("I", prompt).tobytes()
    hasher, prefix_keys, start = xxh3_64(request.model.encode()), [], 0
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
        for worker, is_group_worker in self._list_preferred_workers(keys, version, fallback):
            if worker is None or worker in excluded or not worker.can_serve(version):
                continue
            if fallback.is_local and not worker.is_local:
                continue
            if is_group_worker or _is_acceptable(worker, fallback, keys, version):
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
        self, keys: AffinityKeys, version: int | None, fallback: WorkerRecord
    ) -> Iterator[tuple[WorkerRecord | None, bool]]:
        workers = self._table.workers_by_position
        for key in filter(None, (keys.group_key, keys.session_key)):
            if route := self._routes.get_route(key):
                yield workers.get(route.ring_position), key == keys.group_key
        if keys.session_key is not None and keys.adapter_key is None:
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
        if keys.adapter_key is not None:
            share_count = ADAPTER_LOAD_SHARE * fallback.load * fallback.capacity
            width = keys.adapter_request_count / max(share_count, LOAD_MARGIN_REQUEST_COUNT)
            yield from self._list_adapter_workers(keys.adapter_key, version, math.ceil(width))
        elif prefix_keys:
            first_new_key = prefix_keys[min(match_count, len(prefix_keys) - 1)]
            yield from self._list_hashed_workers(first_new_key, version)

    def _list_adapter_workers(
        self, key: int, version: int | None, width: int
    ) -> Iterator[tuple[WorkerRecord | None, bool]]:
        """A hot adapter takes the least loaded of its workers, which leaves capacity for others."""
        if width <= min(MAX_ADAPTER_CHOICE_COUNT, math.ceil(self._table.worker_count / 4)):
            choices = self._list_hashed_workers(key, version, MAX_ADAPTER_CHOICE_COUNT)
            yield from sorted(
                islice(choices, width), key=lambda item: item[0].load if item[0] else 0
            )
            yield from choices

    def _list_hashed_workers(
        self, key: int, version: int | None, choice_count: int = 2
    ) -> Iterator[tuple[WorkerRecord | None, bool]]:
        """With a second choice, gateways also agree while the first one is overloaded."""
        for choice_index in range(choice_count):
            yield self._table.find_hashed_worker(key ^ choice_index, version), False

    def _record_route(self, keys: AffinityKeys, worker: WorkerRecord) -> None:
        # A prefix is more recent than its extensions, so it outlives them.
        for key in filter(None, (keys.group_key, keys.session_key, *reversed(keys.prefix_keys))):
            self._routes.set_route(key, worker.ring_position)


def _is_acceptable(
    worker: WorkerRecord, fallback: WorkerRecord, keys: AffinityKeys, version: int | None
) -> bool:
    if version is None and worker.serving_version < fallback.serving_version:
        return False
    margin_count = ADAPTER_MARGIN_REQUEST_COUNT if keys.adapter_key else LOAD_MARGIN_REQUEST_COUNT
    return worker.load <= MAX_LOAD_FACTOR * fallback.load + margin_count / worker.capacity
