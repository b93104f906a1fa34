"""`fetch` changes only the files of the version, and leaves nothing else behind."""

import asyncio
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from tests.support.cluster import wait_until
from weightcast.archive import fetch
from weightcast.archive.fetch import fetch_version
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND, ClusterSpec, LocalCluster
from weightcast.errors import ConfigurationError

# Stops the command in mid-download, when its staging directory holds the version's files.
PAUSED_FETCH_PROGRAM = """
import asyncio, pathlib, sys, time
from weightcast.archive.fetch import fetch_version
from weightcast.config import load_config
pause = lambda *_: time.sleep(120)
asyncio.run(fetch_version(load_config(), 1, pathlib.Path(sys.argv[1]), on_progress=pause))
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[LocalCluster]:
    source = tmp_path_factory.mktemp("source")
    safetensors.numpy.save_file({"weight": np.ones(8)}, source / "model.safetensors")
    (source / "nested").mkdir()
    (source / "nested" / "config.json").write_text("{}")
    with LocalCluster(ClusterSpec(origin_count=1, agent_count=0, gateway_count=0)) as cluster:
        cluster.run_command("publish", source, "--include", "nested").check_returncode()
        yield cluster


async def test_overwrite_keeps_other_files_and_a_restricted_mode(cluster, tmp_path):
    (tmp_path / "model.safetensors").touch(0o600)
    (tmp_path / "notes.txt").write_text("kept")

    await fetch_version(cluster.config, 1, tmp_path, overwrite=True)

    assert safetensors.numpy.load_file(tmp_path / "model.safetensors").keys() == {"weight"}
    assert (tmp_path / "model.safetensors").stat().st_mode & 0o777 == 0o600
    assert (tmp_path / "notes.txt").read_text() == "kept"


@pytest.mark.parametrize("acl_type", ["access", "default"])
async def test_overwrite_keeps_the_acl_of_the_replaced_file(cluster, tmp_path, acl_type):
    """The ACL lets user 1234 read, and not the group. Its mask shows as the group's mode."""
    entries = [(1, 6, -1), (2, 4, 1234), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    (path := tmp_path / "model.safetensors").touch(0o640)
    os.setxattr(path if acl_type == "access" else tmp_path, f"system.posix_acl_{acl_type}", acl)

    await fetch_version(cluster.config, 1, tmp_path, overwrite=True)

    acls = [os.getxattr(path, name) for name in os.listxattr(path) if "posix_acl" in name]
    assert acls == ([acl] if acl_type == "access" else [])


@pytest.mark.parametrize(
    ("name", "create_entry"),
    [
        ("nested", lambda path: path.symlink_to(path.parents[1])),
        ("nested", lambda path: path.touch()),
        ("model.safetensors", lambda path: path.mkdir()),
        ("model-00001-of-00002.safetensors", lambda path: path.touch()),
        ("model.safetensors.index.json", lambda path: path.touch()),
    ],
)
async def test_overwrite_refuses_a_conflict_before_any_change(
    cluster, tmp_path, name, create_entry
):
    (output_directory := tmp_path / "output").mkdir()
    create_entry(output_directory / name)

    with pytest.raises(ConfigurationError, match=name):
        await fetch_version(cluster.config, 1, output_directory, overwrite=True)

    assert list(tmp_path.iterdir()) == [output_directory]
    assert list(output_directory.iterdir()) == [output_directory / name]


@pytest.mark.parametrize("rename_count", [0, 1])
async def test_interrupted_overwrite_leaves_files_of_one_version(
    cluster, tmp_path, monkeypatch, rename_count
):
    (tmp_path / "nested").mkdir()
    paths = [tmp_path / "model.safetensors", tmp_path / "nested" / "config.json"]
    for path in paths:
        path.write_bytes(b"old")
    synced_inodes, renamed_inodes, replace_path = [], [], Path.replace

    def replace_until_failure(source, destination):
        if len(renamed_inodes) == rename_count:
            raise OSError("interrupted")
        renamed_inodes.append(source.stat().st_ino)
        return replace_path(source, destination)

    monkeypatch.setattr(Path, "replace", replace_until_failure)
    monkeypatch.setattr(os, "fsync", lambda fd: synced_inodes.append(os.fstat(fd).st_ino))
    with pytest.raises(OSError, match="interrupted"):
        await fetch_version(cluster.config, 1, tmp_path, overwrite=True)

    assert [path.read_bytes() for path in paths if path.exists()] == [(b"old", b"{}")[rename_count]]
    assert {*renamed_inodes, tmp_path.stat().st_ino} <= set(synced_inodes)


@pytest.mark.parametrize("overwrite", [False, True])
async def test_concurrent_fetches_install_one_at_a_time(cluster, tmp_path, monkeypatch, overwrite):
    events = []

    def install_slowly(*arguments, install_files=fetch._install_files):
        events.append("start")
        time.sleep(1)
        install_files(*arguments)
        events.append("end")

    monkeypatch.setattr(fetch, "_install_files", install_slowly)
    calls = [fetch_version(cluster.config, 1, tmp_path, overwrite=overwrite) for _ in range(2)]
    results = await asyncio.gather(*calls, return_exceptions=True)

    assert events == ["start", "end"] * (2 if overwrite else 1)
    assert sum("is not empty" in str(result) for result in results) == (0 if overwrite else 1)


async def test_file_that_appears_during_the_download_is_kept(cluster, tmp_path):
    path = tmp_path / "model.safetensors"

    with pytest.raises(ConfigurationError, match="is not empty"):
        await fetch_version(cluster.config, 1, tmp_path, on_progress=lambda *_: path.touch())

    assert path.read_bytes() == b""


def test_sigkill_leaves_no_partial_copy(cluster, tmp_path):
    command = [WEIGHTCAST_COMMAND[0], "-c", PAUSED_FETCH_PROGRAM, tmp_path]
    with subprocess.Popen(command, env=cluster.environment) as process:
        try:
            wait_until(lambda: any(tmp_path.glob(".*/model.safetensors")))
        finally:
            process.send_signal(signal.SIGKILL)

    wait_until(lambda: not any(tmp_path.iterdir()))
