"""Open bugs of `publish --watch`."""

import time

import pytest

from tests.publisher.test_publish_command import write_checkpoint
from weightcast.tensors.file_selection import FilePatterns
from weightcast.watcher.checkpoint_queue import CheckpointQueue


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each listing sorts by the markers")
def test_future_marker_whose_publish_failed_precedes_a_later_checkpoint(tmp_path):
    queue = CheckpointQueue(tmp_path, "STABLE", FilePatterns(), str)
    write_checkpoint(tmp_path / "step_1", 1, marker_seconds=time.time() - 60)
    (first,) = queue.list_pending()
    queue.mark_published(first, queue.create_request_id(first), {})
    write_checkpoint(tmp_path / "step_2", 2, marker_seconds=time.time() + 600)
    queue.list_pending()  # The publish of step_2 then times out.
    write_checkpoint(tmp_path / "step_3", 3, marker_seconds=time.time())
    assert queue.list_pending()[-1].name == "step_3"
