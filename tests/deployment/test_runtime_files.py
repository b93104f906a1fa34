"""Files that a cleaner deletes, and temporary directories that are read-only or long."""

import asyncio
import contextlib
import os
import shutil
import tempfile

import pytest

from tests.support.cluster import wait_until_async
from tests.support.host import install_version, open_host
from weightcast import ConfigurationError, LocalVersions
from weightcast.system import directories
from weightcast.system.tasks import cancel_tasks
from weightcast.versions.admission import read_admission_record


@contextlib.asynccontextmanager
async def run_host(directory):
    async with open_host(directory) as host:
        await install_version(host, 1)
        task = asyncio.create_task(host.run())
        try:
            yield host
            assert not task.done()
        finally:
            await cancel_tasks([task])


def pin_current_version(directory):
    with LocalVersions(directory) as versions:
        versions.wait_for_version()
        with versions.pin_current_version() as pin:
            return pin.version


@pytest.mark.parametrize("pattern", ["admission", "agent.sock", "process.lock", "slots", "*"])
async def test_host_recreates_its_deleted_files(tmp_path, pattern):
    async with run_host(tmp_path) as host:
        expected_modes = {path: path.stat().st_mode for path in tmp_path.iterdir()}
        for path in list(tmp_path.glob(pattern)):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        await wait_until_async(lambda: all(path.exists() for path in expected_modes))
        assert {path: path.stat().st_mode for path in tmp_path.iterdir()} == expected_modes
        await install_version(host, 2)
        assert await asyncio.to_thread(pin_current_version, tmp_path) == 2
        with pytest.raises(ConfigurationError, match="in use"):
            directories.lock_directory(tmp_path)


@pytest.mark.parametrize("name", ["record", "manifest.json"])
async def test_version_that_cannot_be_pinned_is_revoked(tmp_path, name):
    async with run_host(tmp_path) as host:
        (tmp_path / "versions/1" / name).unlink()
        await wait_until_async(lambda: not host.get_versions())
        assert f"{name!r} was deleted" in host.get_state().update_error


@pytest.mark.parametrize("name", ["record", "manifest.json", "partition"])
@pytest.mark.parametrize("is_truncated", [True, False])
async def test_version_with_damaged_metadata_is_revoked(tmp_path, name, is_truncated):
    async with run_host(tmp_path) as host:
        path = tmp_path / "versions/1" / name
        path.write_bytes(b"" if is_truncated else path.read_bytes()[:-1] + b"?")
        os.utime(path, (1, 1))  # The write may be in the same clock tick as the file's creation.
        await wait_until_async(lambda: not host.get_versions())
        assert f"{name!r} was changed" in host.get_state().update_error


async def test_damaged_admission_file_is_written_again(tmp_path):
    async with run_host(tmp_path):
        os.truncate(tmp_path / "admission", 0)
        await wait_until_async(lambda: read_admission_record(tmp_path).current_version == 1)


def test_long_temporary_directory_is_used_only_where_it_fits(tmp_path, monkeypatch):
    (directory := tmp_path / ("a" * 100)).mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    assert directories.select_temporary_directory() == str(directory)
    assert len(directories.select_temporary_directory(max_length=64)) <= 64


def test_missing_temporary_directory_is_replaced_or_named(tmp_path, monkeypatch):
    def fail_to_find_directory():
        raise FileNotFoundError

    monkeypatch.setattr(tempfile, "gettempdir", fail_to_find_directory)
    monkeypatch.setattr(directories, "FALLBACK_TEMPORARY_DIRECTORIES", [str(tmp_path / "shm")])
    with pytest.raises(ConfigurationError, match="TMPDIR"):
        directories.select_temporary_directory()
    (tmp_path / "shm").mkdir()
    assert directories.select_temporary_directory() == str(tmp_path / "shm")
