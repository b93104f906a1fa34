import json
import os
import shutil
import signal
import subprocess
import time
from datetime import datetime

import numpy
import pytest
import safetensors.numpy

import weightcast
from weightcast.cli.publish import run_publish
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.system import diagnostics
from weightcast.watcher.checkpoint_queue import CheckpointQueue
from weightcast.watcher.watch import CheckpointWatcher


def write_checkpoint(directory, value, name="weight", marker_seconds=None):
    directory.mkdir(parents=True)
    safetensors.numpy.save_file({name: numpy.full(1000, value)}, directory / "model.safetensors")
    (directory / "STABLE").touch()
    if marker_seconds is not None:
        for path in directory.iterdir():
            os.utime(path, (marker_seconds, marker_seconds))
    return directory


def test_publish_prints_json_and_reports_errors_without_a_traceback(cluster, tmp_path):
    first = write_checkpoint(tmp_path / "first", 1)
    result = cluster.run_command("publish", first, "--metadata", "run=a=[b]", "--json")
    published = json.loads(result.stdout)
    assert (published["version"], published["metadata"]) == (1, {"run": "a=[b]"})

    renamed = write_checkpoint(tmp_path / "renamed", 1, name="other")
    (tmp_path / "bad.safetensors").write_bytes(b"\xff" * 100)
    for arguments, expected_message in [
        ([renamed], "--allow-schema-change"),
        ([tmp_path / "absent"], "absent: No such file"),
        ([tmp_path / "bad.safetensors"], "not a valid safetensors file"),
        ([""], "PATH is empty"),
        ([first, "--metadata", "step"], "KEY=VALUE"),
    ]:
        result = cluster.run_command("publish", *arguments)
        assert result.returncode == 1
        assert expected_message in result.stderr
        assert "Traceback" not in result.stderr
    assert "version 2" in cluster.run_command("publish", renamed, "--allow-schema-change").stdout


def test_versions_distinguishes_two_publishes_of_one_step(cluster, tmp_path):
    directory, start_time = write_checkpoint(tmp_path / "run", 1), time.time()
    for _ in range(2):
        assert cluster.run_command("publish", directory, "--metadata=step=5").returncode == 0
    first, second = entries = json.loads(cluster.run_command("versions", "--json").stdout)
    assert 0 < first["publisher_epoch"] < second["publisher_epoch"]
    first_time, second_time = (datetime.fromisoformat(item["published_at"]) for item in entries)
    assert start_time < first_time.timestamp() < second_time.timestamp() < time.time()
    row = cluster.run_command("versions").stdout.splitlines()[2].split()
    assert row[2:4] == [second["published_at"], str(second["publisher_epoch"])]


def test_dry_run_needs_no_cluster_and_lists_the_files_that_are_published(cluster, tmp_path):
    directory = write_checkpoint(tmp_path / "run", 1)
    for name in ("config.yaml", "notes\x1b.log", "prompt.txt", "vocab.txt"):
        (directory / name).write_text("text")
    arguments = ["publish", directory, "--include", "*.txt", "--exclude", "vocab*"]
    environment = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
    command = [*WEIGHTCAST_COMMAND, *arguments, "--dry-run"]
    text = subprocess.check_output(command, env=environment, text=True)
    assert "omitted  notes\\x1b.log (not a model file)" in text
    listing = json.loads(subprocess.check_output([*command, "--json"], env=environment))
    assert {"name": "vocab.txt", "reason": "excluded"} in listing["omitted"]

    assert "'config.yaml'" in cluster.run_command(*arguments).stderr
    cluster.run_command("fetch", "1", tmp_path / "fetched")
    sizes = {path.name: path.stat().st_size for path in (tmp_path / "fetched").iterdir()}
    assert sizes == {file["name"]: file["size"] for file in listing["files"]}
    assert sizes.keys() == {"model.safetensors", "prompt.txt"}


@pytest.fixture
def start_watcher(cluster, tmp_path):
    processes = []

    def start():
        command = [*WEIGHTCAST_COMMAND, "publish", "--watch", tmp_path, "--json"]
        pipe = subprocess.PIPE
        processes.append(subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def test_watch_skips_a_bad_checkpoint_and_survives_a_restart(start_watcher, tmp_path):
    def read_published(watcher):
        published = json.loads(watcher.stdout.readline())
        return published["version"], published["metadata"]["checkpoint"]

    write_checkpoint(tmp_path / "step_1", 1)
    watcher = start_watcher()
    assert read_published(watcher) == (1, "step_1")
    write_checkpoint(tmp_path / "step_2", 2, name="renamed")
    assert "unexpected: renamed" in watcher.stderr.readline()
    write_checkpoint(tmp_path / "step_3", 3)
    assert read_published(watcher) == (2, "step_3")
    watcher.terminate()
    assert watcher.wait(30) == 0

    watcher = start_watcher()
    assert read_published(watcher) == (2, "step_3")
    write_checkpoint(tmp_path / "step_4", 4)
    assert read_published(watcher) == (3, "step_4")
    watcher.terminate()
    assert watcher.wait(30) == 0

    # Only the log tells the next watcher that both remaining checkpoints are old.
    (tmp_path / "step_1").rename(tmp_path / "best")
    shutil.copytree(tmp_path / "step_3", tmp_path / "copy", copy_function=shutil.copy)
    for step in (3, 4):
        shutil.rmtree(tmp_path / f"step_{step}")
    watcher = start_watcher()
    assert "is a copy of checkpoint='step_3'" in watcher.stderr.readline()
    write_checkpoint(tmp_path / "step_5", 5)
    assert read_published(watcher) == (4, "step_5")


def test_watcher_recognizes_a_copy_of_a_deleted_checkpoint_by_its_weights(start_watcher, tmp_path):
    watcher = start_watcher()
    for step in (1, 2):
        directory = write_checkpoint(tmp_path / f"step_{step}", step)
        assert watcher.stdout.readline()
        shutil.rmtree(directory)
    (write_checkpoint(tmp_path / ".best", 1) / "generation_config.json").write_text("{}")
    (tmp_path / ".best").rename(tmp_path / "best")
    assert "is a copy of checkpoint='step_1'" in watcher.stderr.readline()


@pytest.fixture
def run_watcher_once(cluster, monkeypatch):
    """The function runs `publish --watch` in this process, for one listing."""
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    monkeypatch.setattr(diagnostics, "configure_logging", lambda: None)
    monkeypatch.setattr(
        CheckpointWatcher, "publish_forever", lambda watcher: filter(None, [watcher.publish_next()])
    )
    return lambda path, **options: run_publish(str(path), watch=True, **options)


@pytest.mark.parametrize(
    ("marker", "include"), [("generation_config.json", None), ("step.json", ["*.json"])]
)
def test_marker_that_is_a_selected_file_is_published(
    run_watcher_once, fetch_version, tmp_path, marker, include
):
    (write_checkpoint(tmp_path / "run/step_1", 1) / marker).write_text("{}")
    run_watcher_once(tmp_path / "run", marker=marker, include=include)
    assert set(os.listdir(fetch_version(1))) == {marker, "model.safetensors"}


def test_file_that_is_rewritten_after_its_checksum_is_not_published(
    run_watcher_once, tmp_path, monkeypatch, caplog
):
    def rewrite_file(*arguments, create_metadata=CheckpointQueue.create_metadata):
        safetensors.numpy.save_file({"weight": numpy.zeros(1000)}, directory / "model.safetensors")
        return create_metadata(*arguments)

    directory = write_checkpoint(tmp_path / "run/step_1", 1, marker_seconds=100)
    monkeypatch.setattr(CheckpointQueue, "create_metadata", rewrite_file)
    run_watcher_once(directory.parent)
    assert weightcast.find_versions() == []
    assert "model.safetensors was modified" in caplog.text


def test_watcher_reads_the_revocations(cluster, run_watcher_once, tmp_path, caplog):
    for step in (1, 2):
        directory = write_checkpoint(tmp_path / f"run/step_{step}", step, marker_seconds=step)
        run_watcher_once(directory.parent)
    for arguments in (["rollback", "1"], ["revoke", "2"]):
        assert cluster.run_command(*arguments).returncode == 0
    (directory / "STABLE").touch()
    run_watcher_once(directory.parent)
    assert len(weightcast.find_versions()) == 3
    assert "version=2, which is revoked" in caplog.text
