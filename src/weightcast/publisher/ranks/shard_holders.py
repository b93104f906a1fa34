"""Chooses the one rank that keeps a copy of each shard while the ranks read their generators.

An RL framework's generator often yields every whole tensor on every rank. A generator may also run
collectives of its own, so the thread that reads it must never wait for another rank's. A background
thread on each rank therefore exchanges the shards seen so far, in rounds. The exception is a
redistribution, whose collective would wait for the same ranks, but without the publish's timeout.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Self

from torch import distributed

from weightcast.config import MIB
from weightcast.errors import InvalidWeightsError, RankFailedError
from weightcast.publisher.ranks.rank_group import RankGroup
from weightcast.publisher.request import PublishRequest
from weightcast.system.interrupts import InterruptibleCondition
from weightcast.system.threads import ThreadPool

ShardKey = tuple[str, int]  # The tensor's name and the shard's index.

MAX_UNDECIDED_BYTES = 256 * MIB
ROUND_SECONDS = 0.02
REDISTRIBUTION_ROUND_SECONDS = 0.001  # Once generators wait for the rounds.


class _Redistribution(NamedTuple):
    name: str
    members_hash: int  # Of its global ranks, which would make the reports quadratic in size.


class _Report(NamedTuple):
    shards: list[tuple[ShardKey, int]]  # With their lengths.
    is_last: bool
    global_rank: int
    redistribution: _Redistribution | None  # For which the generator's thread is waiting.


class HolderTable:
    """Every rank applies the same reports. A holder changes only to a rank that has a copy."""

    def __init__(self, rank_count: int, previous_ranks: Mapping[ShardKey, int]) -> None:
        self.ranks = dict(previous_ranks)
        self._sizes = [0] * rank_count

    def add_shards(self, rank: int, shards: Sequence[tuple[ShardKey, int]]) -> None:
        for key, length in shards:
            if (holder_rank := self.ranks.get(key)) is not None:
                if self._sizes[holder_rank] - length <= self._sizes[rank]:
                    continue
                self._sizes[holder_rank] -= length
            self.ranks[key] = rank
            self._sizes[rank] += length


class HolderElection:
    """A context manager that every rank enters. Shards in `previous_ranks` keep their holder."""

    def __init__(
        self, group: RankGroup, request: PublishRequest, previous_ranks: Mapping[ShardKey, int]
    ) -> None:
        self.table = HolderTable(group.size, previous_ranks)
        self._group = group
        self._request = request
        self._previous_ranks = previous_ranks
        self._unreported_shards: list[tuple[ShardKey, int]] = []
        self._held_keys: set[ShardKey] = set()
        self._lost_keys: list[ShardKey] = []
        self._undecided_bytes = 0
        self._is_finished = False
        self._global_rank = distributed.get_rank()
        self._round_seconds = ROUND_SECONDS
        self._redistribution: _Redistribution | None = None
        self._member_ranks: frozenset[int] = frozenset()  # Of `_redistribution`.
        self._redistribution_error = ""
        self._generator_error: Exception | None = None
        self._condition = InterruptibleCondition()
        self._executor = ThreadPool(1, "weightcast-holders")

    def __enter__(self) -> Self:
        self._rounds = self._executor.submit(self._run_rounds)
        self._rounds.add_done_callback(lambda _: self._finish_reporting())
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        """Wait for the other ranks' generators, or fail their next round after an Exception."""
        self._generator_error = error if isinstance(error, Exception) else None
        self._finish_reporting()
        self._executor.shutdown(wait=False)
        if error is None:
            self._rounds.result()
        elif isinstance(error, Exception):
            self._rounds.exception()  # No round waits for a generator.
            self._generator_error = None

    def needs_copy(self, key: ShardKey, length: int) -> bool:
        """Return whether this rank must copy the shard that its generator has just yielded."""
        if key in self._previous_ranks:
            return self._previous_ranks[key] == self._group.rank
        with self._condition:
            self._condition.wait_for(
                lambda: self._undecided_bytes < MAX_UNDECIDED_BYTES or self._is_finished,
                self._request.remaining_seconds,
            )
            self._unreported_shards.append((key, length))
            self._undecided_bytes += length
            if self._undecided_bytes >= MAX_UNDECIDED_BYTES:
                self._condition.notify_all()
        return True

    def wait_for_members(self, name: str, member_ranks: Sequence[int]) -> None:
        """Return once these global ranks are about to redistribute `name`, or raise on all of them.

        The rounds have the timeout. With a local one, only some members might enter the collective.
        """
        with self._condition:
            self._member_ranks = frozenset(member_ranks)
            self._redistribution = _Redistribution(name, hash(tuple(member_ranks)))
            self._condition.wait_for(lambda: self._redistribution is None or self._is_finished)
            if self._redistribution is None:
                if self._redistribution_error:
                    raise InvalidWeightsError(self._redistribution_error)
                return
        self._rounds.result()  # A round has failed.

    def take_lost_keys(self) -> list[ShardKey]:
        """Return the copied shards that another rank now holds. Raises if a round has failed."""
        if self._rounds.done():
            self._rounds.result()
        with self._condition:
            keys, self._lost_keys = self._lost_keys, []
        return keys

    def _finish_reporting(self) -> None:
        with self._condition:
            self._is_finished = True
            self._condition.notify_all()

    def _take_report(self) -> _Report:
        with self._condition:
            self._condition.wait_for(
                lambda: self._is_finished or self._undecided_bytes >= MAX_UNDECIDED_BYTES,
                self._round_seconds,
            )
            if self._generator_error is not None:
                raise self._generator_error
            if self._request.is_cancelled:
                raise RankFailedError("the call was interrupted")
            if not (self._is_finished or self._request.remaining_seconds):
                raise self._request.create_timeout_error("the generator of weights has not ended")
            shards, self._unreported_shards = self._unreported_shards, []
            redistribution = None if self._is_finished else self._redistribution
            return _Report(shards, self._is_finished, self._global_rank, redistribution)

    def _decide_redistribution(self, own: _Redistribution, reports: Sequence[_Report]) -> None:
        """Every member that is waiting reaches the same result in the same round."""
        error = ""
        for report in reports:
            if report.global_rank not in self._member_ranks:
                continue
            if report.is_last:
                error = (
                    f"redistributing the DTensor {own.name!r} is collective, but rank "
                    f"{report.global_rank} does not publish it with the same mesh and placements"
                )
                break
            if (other := report.redistribution) is None or other.members_hash != own.members_hash:
                return
            if other.name != own.name:
                error = (
                    f"the ranks' generators yield the DTensors {own.name!r} and {other.name!r} in "
                    "different orders, but redistributing them is collective"
                )
        self._redistribution, self._redistribution_error = None, error

    def _run_rounds(self) -> None:
        own_rank = self._group.rank
        while True:
            reports = self._group.run_on_all(self._take_report, _Report, self._request)
            for rank, report in enumerate(reports):
                self.table.add_shards(rank, report.shards)
            self._held_keys.update(key for key, _ in reports[own_rank].shards)
            reported_keys = {key for report in reports for key, _ in report.shards}
            lost_keys = {
                key for key in reported_keys & self._held_keys if self.table.ranks[key] != own_rank
            }
            self._held_keys -= lost_keys
            if any(report.redistribution for report in reports):
                self._round_seconds = REDISTRIBUTION_ROUND_SECONDS
            with self._condition:
                if redistribution := reports[own_rank].redistribution:
                    self._decide_redistribution(redistribution, reports)
                self._lost_keys += lost_keys
                self._undecided_bytes -= sum(length for _, length in reports[own_rank].shards)
                self._condition.notify_all()
            if all(report.is_last for report in reports):
                return
