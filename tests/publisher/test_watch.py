"""Which checkpoints a watcher publishes. The log is simulated by a list."""

import os
import shutil
import time
from types import SimpleNamespace

import numpy
import pytest
import safetensors.numpy

from tests.publisher.test_publish_command import write_checkpoint
from weightcast.errors import OperationTimeoutError
from weightcast.tensors.file_selection import FilePatterns
from weightcast.watcher import checkpoint_directory, checkpoint_queue, checkpoint_weights, watch
from weightcast.watcher.checkpoint_directory import CheckpointDirectory
from weightcast.watcher.checkpoint_queue import CheckpointQueue
from weightcast.watcher.watch import CheckpointWatcher


class Trainer:
    def __init__(self, directory):
        self.directory = directory
        self.entries = []
        self.revoked_versions = set()
        self.marker_seconds = 100
        self.restart_watcher()

    def restart_watcher(self):
        queue = CheckpointQueue(
            self.directory,
            "STABLE",
            FilePatterns.from_arguments(None, "STABLE"),
            lambda: self.entries[-1].request_id,
            lambda: self.revoked_versions,
        )
        queue.restore_history(self.entries)
        self.watcher = CheckpointWatcher(queue, self.append_entry)

    def append_entry(self, directory, request_id, metadata):
        if all(request_id != other.request_id for other in self.entries):
            entry = SimpleNamespace(request_id=request_id, metadata=metadata)
            entry.version = len(self.entries) + 1
            entry.published_unix_seconds = time.time()
            self.entries.append(entry)
        return next(entry for entry in self.entries if entry.request_id == request_id)

    def save_steps(self, *steps, value=None):
        for step in steps:
            self.marker_seconds += 1
            path = self.directory / f"step_{step}"
            shutil.rmtree(path, ignore_errors=True)
            write_checkpoint(path, value or step, marker_seconds=self.marker_seconds)
        return path

    def publish_pending(self):
        """Return the names of the new entries."""
        entry_count = len(self.entries)
        while self.watcher.publish_next():
            pass
        return [entry.metadata["checkpoint"] for entry in self.entries[entry_count:]]


@pytest.fixture
def trainer(tmp_path, monkeypatch):
    """The watcher has started at step_2, and has then published step_3 and step_4."""
    monkeypatch.setattr(checkpoint_weights, "QUIET_SECONDS", 0.001)
    trainer = Trainer(tmp_path)
    trainer.save_steps(1, 2)
    (tmp_path / "latest").symlink_to("step_2")
    assert trainer.publish_pending() == ["step_2"]
    trainer.save_steps(3, 4)
    assert trainer.publish_pending() == ["step_3", "step_4"]
    return trainer


def test_order_is_that_of_the_markers_then_of_the_numbers(trainer):
    trainer.save_steps(11, 5)
    (trainer.save_steps(6) / "STABLE").unlink()
    assert trainer.publish_pending() == ["step_11", "step_5"]
    for step in (9, 10):
        write_checkpoint(trainer.directory / f"step_{step}", step, marker_seconds=200)
    assert trainer.publish_pending() == ["step_9", "step_10"]


def test_watcher_that_is_behind_skips_to_the_newest(trainer):
    trainer.save_steps(*range(5, 10))
    assert trainer.publish_pending() == ["step_9"]


def copy_with_new_times(source, destination):
    shutil.copytree(source, destination, copy_function=shutil.copy)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("name", ["step_1", "step_3"])  # Only the second was published.
@pytest.mark.parametrize("duplicate", [os.rename, shutil.copytree, copy_with_new_times])
def test_renamed_or_copied_checkpoint_is_not_published(trainer, duplicate, name, restarts):
    duplicate(trainer.directory / name, trainer.directory / "best")
    if restarts:
        shutil.rmtree(trainer.directory / "step_4")
        trainer.restart_watcher()
    assert trainer.publish_pending() == []
    trainer.save_steps(5)
    assert trainer.publish_pending() == ["step_5"]


@pytest.mark.parametrize("restarts", [False, True])
def test_copy_of_the_last_published_checkpoint_supersedes_no_newer_one(trainer, restarts):
    trainer.save_steps(*range(5, 10))
    copy_with_new_times(trainer.directory / "step_4", trainer.directory / "best")
    if restarts:
        trainer.restart_watcher()
    assert trainer.publish_pending() == ["step_9"]


def test_refreshed_copy_does_not_roll_back(trainer):
    write_checkpoint(best := trainer.directory / "best", 4, marker_seconds=104.5)
    assert trainer.publish_pending() == ["best"]
    trainer.save_steps(5)
    assert trainer.publish_pending() == ["step_5"]
    (best / "STABLE").touch()
    assert trainer.publish_pending() == []


def test_repeated_weights_of_the_trainer_are_published(trainer):
    trainer.save_steps(5, value=4)  # A learning rate of zero.
    trainer.save_steps(3)  # A restart from an earlier step.
    assert trainer.publish_pending() == ["step_5", "step_3"]


def test_change_outside_the_fingerprints_samples_is_published(trainer):
    weights = numpy.zeros(4 << 20, numpy.uint8)
    for step in (5, 6, 7):
        weights[30_000] = step
        directory = trainer.save_steps(step)
        safetensors.numpy.save_file({"weight": weights}, directory / "model.safetensors")
    assert trainer.publish_pending() == ["step_5", "step_6", "step_7"]


@pytest.mark.parametrize("restarts", [False, True])
def test_copy_of_a_deleted_checkpoint_that_was_skipped_is_not_published(trainer, restarts):
    copy_with_new_times(trainer.directory / "step_1", trainer.directory / "best")
    shutil.rmtree(trainer.directory / "step_1")
    if restarts:
        trainer.restart_watcher()
    assert trainer.publish_pending() == []


def test_oldest_of_many_skipped_checkpoints_is_known_after_a_restart(trainer):
    trainer.save_steps(*range(5, 105))
    assert trainer.publish_pending() == ["step_104"]
    copy_with_new_times(trainer.directory / "step_5", trainer.directory / "best")
    shutil.rmtree(trainer.directory / "step_5")
    trainer.restart_watcher()
    assert trainer.publish_pending() == []


def test_original_that_is_deleted_while_its_copy_is_read_is_recognized(trainer, monkeypatch):
    def compute_and_delete(files, compute_checksum=checkpoint_weights._compute_checksum):
        shutil.rmtree(trainer.directory / "step_1", ignore_errors=True)
        return compute_checksum(files)

    copy_with_new_times(trainer.directory / "step_1", trainer.directory / "best")
    monkeypatch.setattr(checkpoint_weights, "_compute_checksum", compute_and_delete)
    assert trainer.publish_pending() == []


def test_copy_of_the_last_checkpoint_does_not_undo_a_rollback(trainer):
    trainer.append_entry(None, "rollback", trainer.entries[-2].metadata)
    copy_with_new_times(trainer.directory / "step_4", trainer.directory / "debug")
    assert trainer.publish_pending() == []
    trainer.save_steps(5)
    assert trainer.publish_pending() == ["step_5"]


def test_each_skipped_checkpoint_is_recorded_once(trainer, monkeypatch):
    monkeypatch.setattr(checkpoint_queue, "_MAX_SKIPPED_BYTES", 1500)
    trainer.save_steps(*range(5, 46))
    assert trainer.publish_pending() == ["step_45"]
    trainer.restart_watcher()
    assert trainer.publish_pending() == []
    trainer.save_steps(46, 47)
    assert trainer.publish_pending() == ["step_46", "step_47"]
    records = [item.metadata.get("skipped_checkpoint_fingerprints", {}) for item in trainer.entries]
    assert list(map(len, records)) == [1, 0, 0, 32, 8, 0]
    assert set().union(*records) == {f"step_{step}" for step in (1, *range(5, 45))}


def test_samples_of_a_skipped_checkpoint_do_not_block_a_mostly_frozen_model(trainer):
    def save_frozen_step(step):
        weights = numpy.zeros(4 << 20, numpy.uint8)
        weights[30_000] = step
        path = trainer.save_steps(step) / "model.safetensors"
        safetensors.numpy.save_file({"weight": weights}, path)

    save_frozen_step(5)
    trainer.save_steps(6, 7, 8, 9)
    assert trainer.publish_pending() == ["step_9"]
    for previous_step, step in [(5, 10), (10, 11)]:
        shutil.rmtree(trainer.directory / f"step_{previous_step}")
        save_frozen_step(step)
        names = trainer.publish_pending()
    assert names == ["step_11"]


@pytest.mark.parametrize("restarts", [False, True])
def test_samples_do_not_decide_about_a_deleted_checkpoint_that_was_published(trainer, restarts):
    def publish_step(step, sampled_value, other_value):
        weights = numpy.zeros(4 << 20, numpy.uint8)
        weights[[0, 30_000]] = sampled_value, other_value
        directory = trainer.save_steps(step)
        safetensors.numpy.save_file({"weight": weights}, directory / "model.safetensors")
        if restarts:
            trainer.restart_watcher()
        names = trainer.publish_pending()
        shutil.rmtree(directory)
        return names

    assert publish_step(5, 0, 5) == ["step_5"]
    assert publish_step(6, 1, 6) == ["step_6"]
    assert publish_step(7, 0, 7) == ["step_7"]
    assert publish_step(8, 0, 5) == []  # A copy of step_5.


def test_request_ids_without_a_checksum_are_recognized(trainer):
    for entry in trainer.entries:  # As earlier releases wrote them.
        start, _, marker_time = entry.request_id.rpartition("-")
        entry.request_id = f"{start[:-32]}-{marker_time}"
    copy_with_new_times(trainer.directory / "step_3", trainer.directory / ".best")
    shutil.rmtree(trainer.directory / "step_3")
    trainer.restart_watcher()
    assert trainer.publish_pending() == []
    os.rename(trainer.directory / ".best", trainer.directory / "best")
    assert trainer.publish_pending() == []


def test_marker_from_the_future_neither_blocks_nor_reorders(trainer):
    for step in range(5, 10):
        marker_seconds = time.time() + 1000 * step
        write_checkpoint(trainer.directory / f"step_{step}", step, marker_seconds=marker_seconds)
    assert trainer.publish_pending() == ["step_9"]
    write_checkpoint(trainer.directory / "step_10", 10, marker_seconds=time.time() + 1)
    assert trainer.publish_pending() == ["step_10"]


@pytest.mark.parametrize("removes_published", [False, True])
@pytest.mark.parametrize("waiting_steps", [[], [11], [7]])  # step_7 is written again.
def test_marker_from_the_future_stays_superseded_after_a_restart(
    trainer, removes_published, waiting_steps
):
    def save_step(step, value, offset_seconds):
        shutil.rmtree(path := trainer.directory / f"step_{step}", ignore_errors=True)
        write_checkpoint(path, value, marker_seconds=time.time() + offset_seconds)

    for step in range(5, 10):
        save_step(step, step, 1000 * step)
    assert trainer.publish_pending() == ["step_9"]
    save_step(10, 10, 0)
    assert trainer.publish_pending() == ["step_10"]
    if removes_published:
        shutil.rmtree(trainer.directory / "step_9")
    for step in waiting_steps:
        save_step(step, 11, 0)
    trainer.restart_watcher()
    assert trainer.publish_pending() == [f"step_{step}" for step in waiting_steps]


@pytest.mark.parametrize("outage_seconds", [100, 100_000])  # The second outlasts every marker.
@pytest.mark.parametrize("waiting_steps", [[], [10], [7]])  # step_7 is written again.
def test_restart_after_a_marker_from_the_future_publishes_only_what_followed(
    trainer, monkeypatch, outage_seconds, waiting_steps
):
    now = time.time()
    for step in range(5, 10):
        write_checkpoint(trainer.directory / f"step_{step}", step, marker_seconds=now + 1000 * step)
    late_path = trainer.directory / "step_8" / "model.safetensors"
    content = late_path.read_bytes()
    late_path.write_bytes(content[:100])
    assert trainer.publish_pending() == ["step_9"]
    late_path.write_bytes(content)
    for step in waiting_steps:
        shutil.rmtree(path := trainer.directory / f"step_{step}", ignore_errors=True)
        write_checkpoint(path, 10, marker_seconds=now + 50)
    monkeypatch.setattr(time, "time_ns", lambda: int((now + outage_seconds) * 1e9))
    trainer.restart_watcher()
    assert trainer.publish_pending() == [f"step_{step}" for step in waiting_steps]


@pytest.mark.parametrize("is_superseded", [False, True])
@pytest.mark.parametrize("visible_length", [None, 100])
@pytest.mark.parametrize("configuration_name", ["config.json", "adapter_config.json"])
def test_checkpoint_that_is_completed_after_its_marker(
    trainer, monkeypatch, visible_length, is_superseded, configuration_name
):
    path = trainer.save_steps(5) / "model.safetensors"
    (path.parent / configuration_name).write_text("{}")
    content = path.read_bytes()
    path.unlink()
    if visible_length:
        path.write_bytes(content[:visible_length])
    assert trainer.publish_pending() == []
    if is_superseded:
        trainer.save_steps(6)
        assert trainer.publish_pending() == ["step_6"]
    path.write_bytes(content)
    retry_time = time.monotonic() + 60
    monkeypatch.setattr(watch, "time", SimpleNamespace(monotonic=lambda: retry_time))
    assert trainer.publish_pending() == ([] if is_superseded else ["step_5"])


def test_subdirectory_whose_marker_cannot_be_read_is_ignored(trainer):
    (trainer.directory / "lost+found").mkdir()
    (trainer.directory / "lost+found/STABLE").symlink_to("STABLE")  # It fails for root too.
    trainer.save_steps(5)
    assert trainer.publish_pending() == ["step_5"]


@pytest.mark.parametrize("restarts_watcher", [False, True])
def test_checkpoint_that_is_written_during_the_publish_of_a_future_marker_follows_it(
    trainer, restarts_watcher
):
    def save_and_append(directory, *arguments):
        if directory.name == "step_6":
            write_checkpoint(trainer.directory / "step_7", 7, marker_seconds=time.time())
        return Trainer.append_entry(trainer, directory, *arguments)

    for step in (5, 6):
        marker_seconds = time.time() + 1000 * step
        write_checkpoint(trainer.directory / f"step_{step}", step, marker_seconds=marker_seconds)
    trainer.append_entry = save_and_append
    trainer.restart_watcher()
    assert trainer.watcher.publish_next().metadata["checkpoint"] == "step_6"
    if restarts_watcher:
        trainer.restart_watcher()
    assert trainer.publish_pending() == ["step_7"]
    trainer.restart_watcher()
    assert trainer.publish_pending() == []


@pytest.fixture(params=["mtime", "mtime and ctime"])
def future_times(request, monkeypatch):
    """A program can set only the mtime. A file system whose clock is ahead sets both."""

    def read_markers(directory, read_real_markers=CheckpointDirectory._read_markers):
        return {
            path: SimpleNamespace(st_mtime_ns=status.st_mtime_ns, st_ctime_ns=status.st_mtime_ns)
            for path, status in read_real_markers(directory).items()
        }

    if request.param != "mtime":
        monkeypatch.setattr(CheckpointDirectory, "_read_markers", read_markers)
    return request.param


def fail_publish_of_future_marker(trainer, step):
    def time_out(*_):
        raise OperationTimeoutError("the origins are unreachable")

    write_checkpoint(trainer.directory / f"step_{step}", step, marker_seconds=time.time() + 600)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(OperationTimeoutError):
        patch.setattr(trainer.watcher, "_publish", time_out)
        trainer.watcher.publish_next()


@pytest.mark.parametrize("restart", ["never", "before the later one", "after the later one"])
@pytest.mark.parametrize("later_step", [6, 0])  # The trainer may restart from an earlier step.
def test_future_marker_whose_publish_failed_precedes_a_later_checkpoint(
    trainer, monkeypatch, future_times, restart, later_step
):
    fail_publish_of_future_marker(trainer, 5)
    if restart == "before the later one":
        trainer.restart_watcher()
        trainer.watcher._queue.list_pending()
    write_checkpoint(trainer.directory / f"step_{later_step}", 6, marker_seconds=time.time())
    if restart == "after the later one":
        trainer.restart_watcher()
        if future_times != "mtime":
            # No file records the order, so the operator declares it.
            assert trainer.publish_pending() == []
            os.utime(trainer.directory / f"step_{later_step}/STABLE", ns=(0, time.time_ns()))
    assert trainer.publish_pending()[-1] == f"step_{later_step}"
    for path in trainer.directory.glob("*/STABLE"):
        path.chmod(0o600)  # It updates the ctime.
    assert trainer.publish_pending() == []
    for outage_seconds in (0, 1000):
        now_ns = time.time_ns() + outage_seconds * 10**9
        monkeypatch.setattr(time, "time_ns", lambda now_ns=now_ns: now_ns)
        trainer.restart_watcher()
        assert trainer.publish_pending() == []


def test_file_system_whose_clock_is_always_ahead_orders_by_its_times(trainer, future_times):
    for steps, expected_names in [((5, 6), ["step_6"]), ((8, 9), ["step_9"]), ((7,), ["step_7"])]:
        time.sleep(0.02)  # Longer than a tick of the kernel's clock.
        for step in steps:
            path = trainer.directory / f"step_{step}"
            write_checkpoint(path, step, marker_seconds=time.time() + 600)
        trainer.restart_watcher()
        assert trainer.publish_pending() == expected_names


@pytest.mark.parametrize("later_offset_seconds", [0, 700])
def test_chmod_of_a_future_marker_during_an_outage_makes_it_no_newer(trainer, later_offset_seconds):
    for step, offset_seconds in [(5, 600), (6, later_offset_seconds)]:
        path = trainer.directory / f"step_{step}"
        write_checkpoint(path, step, marker_seconds=time.time() + offset_seconds)
    time.sleep(0.02)  # Longer than a tick of the kernel's clock.
    (trainer.directory / "step_5/STABLE").chmod(0o600)
    trainer.restart_watcher()
    assert trainer.publish_pending() == []
    os.utime(path / "STABLE", ns=(0, time.time_ns()))
    assert trainer.publish_pending() == ["step_6"]


@pytest.mark.parametrize("restarts", [False, True])
def test_small_clock_offset_does_not_stop_the_watcher(trainer, future_times, restarts):
    for step, offset_seconds in [(5, -60), (6, 5)]:
        path = trainer.directory / f"step_{step}"
        write_checkpoint(path, step, marker_seconds=time.time() + offset_seconds)
    if restarts:
        trainer.restart_watcher()
    assert trainer.publish_pending()[-1:] == ["step_6"]


def test_markers_within_the_clock_offset_are_not_ordered(trainer, future_times):
    for step, offset_seconds in [(5, 30), (6, -10)]:
        path = trainer.directory / f"step_{step}"
        write_checkpoint(path, step, marker_seconds=time.time() + offset_seconds)
    assert trainer.publish_pending() == []


def write_shards(directory, value, time_seconds, numbers=(1, 2), *, writes_marker=True):
    directory.mkdir(exist_ok=True)
    paths = [directory / f"model-0000{number}-of-00002.safetensors" for number in numbers]
    for path in paths:
        safetensors.numpy.save_file({path.name: numpy.full(1000, value)}, path)
    if writes_marker:
        paths.append(directory / "STABLE")
    for path in paths:
        path.touch()
        os.utime(path, (time_seconds, time_seconds))


def fail_next_publish(trainer):
    def time_out(*_):
        raise OperationTimeoutError("the origins are unreachable")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(OperationTimeoutError):
        patch.setattr(trainer.watcher, "_publish", time_out)
        trainer.watcher.publish_next()


@pytest.mark.parametrize(
    ("history", "rewrite_seconds"),
    [("published", 200.5), ("failed", 200.5), ("unseen", 210), ("busy", 210)],
)
def test_partial_rewrite_under_an_old_marker_is_not_published(trainer, history, rewrite_seconds):
    directory = trainer.directory / "policy"
    if history == "busy":
        write_shards(directory, 9, 190)
        assert trainer.publish_pending() == ["policy"]
    write_shards(directory, 1, 200)
    if history == "published":
        assert trainer.publish_pending() == ["policy"]
    elif history == "failed":
        fail_next_publish(trainer)
    write_shards(directory, 2, rewrite_seconds, [1], writes_marker=False)
    if history in ("published", "unseen"):
        trainer.restart_watcher()
    assert trainer.publish_pending() == []
    write_shards(directory, 2, 220, [2])
    assert trainer.publish_pending() == ["policy"]


def test_shard_that_follows_the_marker_of_a_new_directory_is_published(trainer):
    write_shards(trainer.directory / "step_5", 5, 200, [1])
    write_shards(trainer.directory / "step_5", 5, 210, [2], writes_marker=False)
    assert trainer.publish_pending() == ["step_5"]


def test_marker_that_is_removed_after_the_listing_confirms_nothing(trainer, monkeypatch):
    def list_and_rewrite(list_pending=trainer.watcher._queue.list_pending):
        pending = list_pending()
        (directory / "STABLE").unlink()
        write_shards(directory, 2, 210, [1], writes_marker=False)
        return pending

    write_shards(directory := trainer.directory / "policy", 1, 200)
    monkeypatch.setattr(trainer.watcher._queue, "list_pending", list_and_rewrite)
    assert trainer.watcher.publish_next() is None


def move_directory(trainer, tmp_path_factory, copy_function=shutil.copy2):
    destination = tmp_path_factory.mktemp("disk") / "run"
    shutil.copytree(trainer.directory, destination, symlinks=True, copy_function=copy_function)
    trainer.directory = destination
    trainer.restart_watcher()


@pytest.mark.parametrize("removed_steps", [[], [4], [2, 3, 4]])  # step_1 was skipped.
def test_moved_directory_keeps_its_history(trainer, tmp_path_factory, removed_steps):
    trainer.append_entry(None, "rollback", trainer.entries[-2].metadata)
    for step in removed_steps:
        shutil.rmtree(trainer.directory / f"step_{step}")
    for step in (5, 6):
        move_directory(trainer, tmp_path_factory)
        assert trainer.publish_pending() == []
        trainer.save_steps(step)
        assert trainer.publish_pending() == [f"step_{step}"]


def test_another_run_with_the_same_names_and_times_has_its_own_history(trainer, tmp_path_factory):
    trainer.directory, trainer.marker_seconds = tmp_path_factory.mktemp("other"), 100
    trainer.save_steps(1, value=8)
    trainer.save_steps(2, value=9)
    trainer.restart_watcher()
    assert trainer.publish_pending() == ["step_2"]


@pytest.mark.parametrize("is_moved", [False, True])
def test_revoked_weights_with_a_new_marker_are_not_published(trainer, tmp_path_factory, is_moved):
    trainer.revoked_versions.add(trainer.entries[-1].version)
    trainer.save_steps(4)
    if is_moved:
        for step in (1, 2, 3):
            shutil.rmtree(trainer.directory / f"step_{step}")
        move_directory(trainer, tmp_path_factory)
    assert trainer.publish_pending() == []
    trainer.save_steps(5)
    assert trainer.publish_pending() == ["step_5"]


def test_checkpoints_that_follow_a_backward_clock_step_are_published(trainer, monkeypatch):
    def set_clock(seconds):
        clock = SimpleNamespace(time_ns=lambda: seconds * 10**9)
        for module in (checkpoint_directory, checkpoint_queue):
            monkeypatch.setattr(module, "time", clock)

    set_clock(110)
    trainer.restart_watcher()
    assert trainer.publish_pending() == []
    set_clock(60)
    os.rename(trainer.directory / "step_1", trainer.directory / "best")
    trainer.marker_seconds = 50
    trainer.save_steps(5, 6)
    assert trainer.publish_pending() == ["step_5", "step_6"]
    write_checkpoint(trainer.directory / "step_0", 0, marker_seconds=10)
    assert trainer.publish_pending() == []
    for seconds in (70, 200):  # Before and after the times of the earlier markers.
        set_clock(seconds)
        trainer.restart_watcher()
        assert trainer.publish_pending() == []
    trainer.marker_seconds = 198
    trainer.save_steps(7)
    assert trainer.publish_pending() == ["step_7"]
