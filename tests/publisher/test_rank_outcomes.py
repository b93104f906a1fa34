"""Two ranks, as threads, whose link fails after an exchange has reached only the leader."""

import itertools
import queue
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

import weightcast
from weightcast.publisher.ranks.rank_group import RankGroup


class FailingLinkGroup(RankGroup):
    """Exchange `failure_index` fails on rank 1, and every later one on both ranks."""

    size = 2

    def __init__(self, rank, queues, failure_index):
        self.rank = rank
        self._queues = queues
        self._remaining_count = failure_index

    def run_on_all(self, function, result_type, request):
        result = function()
        self._remaining_count -= 1
        self._queues[1 - self.rank].put(result)
        if self._remaining_count < self.rank - 1:
            raise weightcast.RankFailedError("the link has failed")
        results = [result, self._queues[self.rank].get(timeout=60)]
        return results[::-1] if self.rank else results


def publish_on_two_ranks(failure_index):
    """Return the error of each rank. Both upload the whole model."""
    queues = [queue.Queue(), queue.Queue()]

    def publish_on_rank(rank):
        class RankPublisher(weightcast.Publisher):
            _group = FailingLinkGroup(rank, queues, failure_index)

        with RankPublisher() as publisher:
            publisher.publish({"weight": numpy.full(1000, failure_index)}, timeout_seconds=60)

    with ThreadPoolExecutor(2) as executor:
        return [f.exception() for f in [executor.submit(publish_on_rank, rank) for rank in (0, 1)]]


@pytest.mark.usefixtures("cluster")
def test_no_rank_reports_a_definite_failure_of_a_committed_publish():
    unknown_count = 0
    for failure_index in itertools.count():
        errors = list(filter(None, publish_on_two_ranks(failure_index)))
        if not errors:
            break
        for published in weightcast.find_versions()[unknown_count:]:
            unknown_count += 1
            for error in errors:
                assert isinstance(error, weightcast.PublishOutcomeUnknownError)
                assert f"request_id={published.request_id}" in str(error)
    assert unknown_count
