"""`publish_async` returns while the storage accepts nothing."""

import threading

import pytest

from tests.support.weights import perturb_words
from weightcast.publisher import segment_writer


@pytest.mark.parametrize(
    ("changed_fraction", "has_full_copy_in_progress"), [(0.01, False), (1, False), (0.01, True)]
)
def test_call_does_not_wait_for_the_storage(
    start_archive, proxy, monkeypatch, changed_fraction, has_full_copy_in_progress
):
    def stall_request(request, forward):
        timely_returns.append(has_returned.wait(30))
        return forward()

    archive, has_returned, timely_returns = start_archive(), threading.Event(), []
    archive.publish_dense()
    archive.publish_sparse()
    monkeypatch.setattr(segment_writer, "DENSE_SEGMENT_SIZE", 1)
    proxy.fault, session = stall_request, archive.publisher._session
    if has_full_copy_in_progress:
        session._storage.start_full_copy(session._bases.base)
    words = perturb_words(archive.weights[2]["w"], changed_fraction)
    archive.weights[3] = {"w": words.copy()}

    future = archive.publisher.publish_async({"w": words})
    words[:] = 0
    has_returned.set()

    assert future.result().version == 3
    assert set(timely_returns) == {True}
    archive.assert_fetchable()
