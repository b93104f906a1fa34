"""A publisher whose first publish repeats a request_id is still the newer one."""

import shutil
from unittest import mock

import numpy
import pytest

import weightcast
from tests.publisher.test_publish_command import start_watcher, write_checkpoint  # noqa: F401
from weightcast.log.client import LogClient


def create_weights(value):
    return {"weight": numpy.full(1000, value)}


def test_repeated_request_fences_the_older_publisher(cluster):
    with weightcast.Publisher() as older, weightcast.Publisher() as newer:
        older.publish(create_weights(1), request_id="step-1")
        assert newer.publish(create_weights(1), request_id="step-1").version == 1
        with pytest.raises(weightcast.PublisherFencedError):
            older.publish(create_weights(2))
        assert older.publish(create_weights(1), request_id="step-1").version == 1
        assert newer.publish(create_weights(3)).version == 2


def test_older_entry_that_is_chosen_during_a_retry_fences_no_publisher(cluster, monkeypatch):
    with weightcast.Publisher() as older, weightcast.Publisher() as newer:
        older.publish(create_weights(1), request_id="step-1")
        with monkeypatch.context() as patch:  # The entry is undecided until the retry's commit.
            patch.setattr(LogClient, "read_head", mock.AsyncMock(return_value=None))
            assert newer.publish(create_weights(1), request_id="step-1").version == 1
        assert newer.publish(create_weights(2)).version == 2


def test_conflicting_request_fences_no_publisher(cluster):
    with weightcast.Publisher() as older, weightcast.Publisher() as newer:
        older.publish(create_weights(1), request_id="step-1")
        with pytest.raises(weightcast.RequestConflictError):
            newer.publish(create_weights(2), request_id="step-1")
        assert older.publish(create_weights(3)).version == 2


@pytest.mark.parametrize("is_checkpoint_deleted", [False, True])
def test_restarted_watcher_is_fenced_by_a_newer_publisher(
    start_watcher,  # noqa: F811
    tmp_path,
    is_checkpoint_deleted,
):
    directory = write_checkpoint(tmp_path / "step_1", 1)
    watcher = start_watcher()
    assert watcher.stdout.readline()
    watcher.terminate()
    watcher.wait(60)
    if is_checkpoint_deleted:
        shutil.rmtree(directory)
        (tmp_path / "empty").mkdir()
        (tmp_path / "empty/STABLE").touch()
    watcher = start_watcher()
    assert (watcher.stderr if is_checkpoint_deleted else watcher.stdout).readline()
    with weightcast.Publisher() as publisher:
        assert publisher.publish(create_weights(100)).version == 2
        write_checkpoint(tmp_path / "step_2", 2)
        assert watcher.stdout.readline() == ""
        assert watcher.wait(60) == 1
        assert publisher.publish(create_weights(101)).version == 3
