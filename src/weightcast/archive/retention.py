"""Which packs an archive may drop, and when it stores a full copy. No I/O."""

import asyncio
import math
from collections import deque
from collections.abc import Collection, Iterable, Mapping, Sequence, Set

from weightcast.archive.messages import PackSummary
from weightcast.config import MAX_VERSION_LAG

# A full copy every 32 versions bounds a rebuild at about as many deltas; see journal/archive.md.
FULL_COPY_INTERVAL = 32
MAX_CHAIN_SIZE_RATIO = 3
MAX_KEPT_DELTAS_SHARE = 1 / 4  # Of the version size.
MAX_LAYOUT_CHANGE_COUNT = 3  # A rebuild holds one chunk of each layout in memory.
# A full copy needs spare space, so it may be skipped. Beyond this, an origin stores no more deltas.
MAX_CHAIN_LAYOUT_CHANGE_COUNT = 12
MAX_HEAD_AGE_COUNT = 4096
PIN_REPORT_LIFETIME_SECONDS = 2.0  # Reports are repeated twice a second.


class PinHorizon:
    """Tracks the oldest version that a request could still have pinned.

    No host admits version v once v + MAX_VERSION_LAG + 1 is chosen, and no pin outlives
    `max_pin_seconds`. Learning of an entry late only makes the result more conservative.
    A request that names its version can pin an older one. A session records that pin.
    """

    def __init__(self) -> None:
        self.first_protected_version = 1
        # Set once a starting origin has its saved pins, and the other origins' sessions.
        # Until then it removes no version that it has found at its start.
        self.has_all_pins = asyncio.Event()
        # By a tag or by `keep_every`. The archive may have dropped some of the latter earlier.
        self.kept_versions: Set[int] = frozenset()
        self._heads: deque[tuple[float, int]] = deque()
        self._pin_deadlines: dict[int, float] = {}  # By version.

    @property
    def pinned_versions(self) -> list[int]:
        return sorted(self._pin_deadlines)

    def is_protected(self, version: int) -> bool:
        return (
            version >= self.first_protected_version
            or version in self._pin_deadlines
            or version in self.kept_versions
        )

    def record_pins(
        self,
        versions: Iterable[int],
        now_seconds: float,
        lifetime_seconds: float = PIN_REPORT_LIFETIME_SECONDS,
    ) -> None:
        deadlines = self._pin_deadlines
        for version in filter(lambda item: item > 0, versions):
            deadlines[version] = max(deadlines.get(version, 0.0), now_seconds + lifetime_seconds)

    def observe_head(self, version: int, now_seconds: float) -> None:
        if not self._heads or version > self._heads[-1][1]:
            self._heads.append((now_seconds, version))

    def advance(
        self, now_seconds: float, max_pin_seconds: float, last_version: float = math.inf
    ) -> None:
        """The ages of heads above `last_version` do not count yet."""
        heads = self._heads
        while (
            heads and now_seconds - heads[0][0] >= max_pin_seconds and heads[0][1] <= last_version
        ):
            self.raise_to(self._heads.popleft()[1] - MAX_VERSION_LAG)
        self._pin_deadlines = {v: s for v, s in self._pin_deadlines.items() if s > now_seconds}

    def list_head_ages(self, now_seconds: float) -> list[tuple[float, int]]:
        """Return pairs of a version's minimum age and its number. Any subset of them is safe."""
        heads = list(self._heads)[:: len(self._heads) // MAX_HEAD_AGE_COUNT + 1]
        return [(now_seconds - seconds, version) for seconds, version in heads]

    def merge_head_ages(self, head_ages: Iterable[tuple[float, int]], now_seconds: float) -> None:
        """Adopt the result of a peer's or an earlier process's `list_head_ages`."""
        heads = [*self._heads, *((now_seconds - age, version) for age, version in head_ages)]
        self._heads.clear()
        for seconds, version in sorted(heads):
            self.observe_head(version, seconds)

    def raise_to(self, first_protected_version: int) -> None:
        """Adopt a value that a peer or an earlier process computed; any such value stays true."""
        self.first_protected_version = max(self.first_protected_version, first_protected_version)


def count_layout_changes(chain: Sequence[PackSummary]) -> int:
    return sum(pack.manifest.base_extents is not None for pack in chain[1:])


def is_full_copy_due(version: int, chain: Sequence[PackSummary]) -> bool:
    """Return whether the last pack of `chain` should be rewritten without deltas."""
    chain_bytes = sum(pack.payload_bytes for pack in chain)
    return len(chain) > 1 and (
        version % FULL_COPY_INTERVAL == 1  # The same versions on every origin.
        or len(chain) > FULL_COPY_INTERVAL
        or count_layout_changes(chain) > MAX_LAYOUT_CHANGE_COUNT
        or chain_bytes > MAX_CHAIN_SIZE_RATIO * chain[-1].manifest.total_size
    )


def are_deltas_kept(pack: PackSummary) -> bool:
    """Return whether `pack` stays beside its full copy, for the hosts that are catching up."""
    return pack.payload_bytes <= MAX_KEPT_DELTAS_SHARE * pack.manifest.total_size


def is_compaction_due(
    chain: Sequence[PackSummary], required_update_ids: Collection[str], available_bytes: int
) -> bool:
    """Return whether to rewrite the last pack of `chain` in full, so that the others can go.

    It must make space for a full version, or at least double `available_bytes`.
    The bases in `required_update_ids` stay after the rewrite, so they free nothing.
    """
    size = chain[-1].manifest.total_size
    dropped_packs = [pack for pack in chain[:-1] if pack.update_id not in required_update_ids]
    if not are_deltas_kept(chain[-1]):
        dropped_packs.append(chain[-1])
    freed_bytes = sum(pack.payload_bytes for pack in dropped_packs) - size
    min_freed_bytes = max(0, min(available_bytes, size - available_bytes))
    return available_bytes < size and freed_bytes > min_freed_bytes


def find_required_packs(
    bases: Mapping[str, str | None], kept_update_ids: Collection[str]
) -> set[str]:
    """Return `kept_update_ids` and every direct or indirect base of theirs."""
    required: set[str] = set()
    for kept_update_id in kept_update_ids:
        update_id: str | None = kept_update_id
        while update_id is not None and update_id not in required:
            required.add(update_id)
            update_id = bases.get(update_id)
    return required


def select_packs_to_drop(
    bases: Mapping[str, str | None],
    sizes: Mapping[str, int],
    candidates: Sequence[str],
    protected_update_ids: Collection[str],
    excess_bytes: int,
) -> list[str]:
    """Return packs that free `excess_bytes`, or as much as is allowed, dependents first.

    `candidates` is in order of preference. Dropping a base drops every pack that depends on it,
    so a base stays while any of those is protected or is not a candidate.
    """
    droppable = set(candidates).difference(protected_update_ids)
    required = find_required_packs(bases, {*protected_update_ids, *(bases.keys() - droppable)})
    dependents: dict[str | None, list[str]] = {}
    for update_id, base_update_id in bases.items():
        dependents.setdefault(base_update_id, []).append(update_id)
    dropped: dict[str, None] = {}
    for candidate in candidates:
        if excess_bytes <= 0:
            break
        if candidate in required or candidate in dropped:
            continue
        dependent_ids = [candidate]
        for update_id in dependent_ids:
            dependent_ids.extend(
                item for item in dependents.get(update_id, ()) if item not in dropped
            )
        dropped.update(dict.fromkeys(reversed(dependent_ids)))
        excess_bytes -= sum(sizes[update_id] for update_id in dependent_ids)
    return list(dropped)
