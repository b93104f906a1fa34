import os
import shutil

import numpy
import pytest

from tests.publisher.test_watch import Trainer, copy_with_new_times, write_shards
from weightcast.watcher import checkpoint_weights


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def trainer(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoint_weights, "QUIET_SECONDS", 0.001)
    return Trainer(tmp_path)


@expect_failure("the directory and the log equal those after a new checkpoint")
def test_copy_of_a_checkpoint_that_no_watcher_saw_is_not_published(trainer):
    trainer.save_steps(1, 2)
    copy_with_new_times(trainer.directory / "step_1", trainer.directory / "best")
    shutil.rmtree(trainer.directory / "step_1")
    assert trainer.publish_pending() == ["step_2"]


@expect_failure("only samples of a skipped checkpoint are recorded")
def test_checkpoint_with_the_samples_of_a_skipped_and_deleted_one_is_published(trainer):
    def save_frozen_step(step):
        weights = numpy.zeros(4 << 20, numpy.uint8)
        weights[30_000] = step
        (directory := trainer.save_steps(step)).joinpath("model.safetensors").unlink()
        numpy.save(directory / "weights.npy", weights)

    save_frozen_step(1)
    trainer.save_steps(2)
    trainer.publish_pending()
    shutil.rmtree(trainer.directory / "step_1")
    save_frozen_step(3)
    assert trainer.publish_pending() == ["step_3"]


@expect_failure("in a new directory, a rewritten shard looks like one that follows its marker")
def test_rewrite_before_the_first_read_of_a_new_directory_is_not_published(trainer):
    trainer.publish_pending()
    write_shards(trainer.directory / "policy", 1, 200)
    write_shards(trainer.directory / "policy", 2, 210, [1], writes_marker=False)
    assert trainer.publish_pending() == []


@expect_failure("a file with its header and its full size looks complete")
def test_file_that_is_extended_before_it_is_filled_is_not_published(trainer):
    path = trainer.save_steps(1) / "model.safetensors"
    size = path.stat().st_size
    os.truncate(path, size // 2)
    os.truncate(path, size)
    assert trainer.publish_pending() == []
