"""The processes that publish a version together. An ordinary publisher is a group of one."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from weightcast.publisher.request import PublishRequest

ResultT = TypeVar("ResultT")


class RankGroup:
    """Every rank makes the same sequence of calls. Rank 0, the leader, writes the log."""

    rank = 0
    size = 1

    def run_on_all(
        self, function: Callable[[], ResultT], result_type: Any, request: PublishRequest
    ) -> list[ResultT]:
        """Call `function` on every rank and return the results by rank.

        If it raises on any rank, every rank raises: a WeightcastError keeps its class, and any
        other exception is a RankFailedError on the other ranks.
        """
        return [function()]

    @contextlib.contextmanager
    def disconnect_on_local_error(self, request: PublishRequest) -> Iterator[None]:
        """Fail the other ranks, for good, after an exception that `run_on_all` has not shared."""
        yield

    def abort_publish(self, error: BaseException, request: PublishRequest) -> None:
        """Fail the other ranks' next `run_on_all`, or disconnect if they do not reach it soon."""

    def run_on_leader(
        self, function: Callable[[], ResultT], result_type: Any, request: PublishRequest
    ) -> ResultT:
        results: list[Any] = self.run_on_all(
            lambda: function() if self.rank == 0 else None, result_type | None, request
        )
        leader_result: ResultT = results[0]
        return leader_result

    def close(self) -> None:
        """Every later call fails on the other ranks."""
