"""The lock of `fetch` excludes other fetches, and no caller that locks the output directory."""

import errno
import fcntl
import os
import subprocess
import sys
from unittest.mock import Mock

import pytest

from tests.support.cluster import wait_until
from weightcast.archive import fetch
from weightcast.errors import OperationTimeoutError


async def test_callers_lock_on_the_directory_does_not_block_fetch(tmp_path, monkeypatch, request):
    monkeypatch.setattr(fetch, "LOCK_TIMEOUT_SECONDS", 0.0)
    descriptor = os.open(tmp_path, os.O_RDONLY)
    request.addfinalizer(lambda: os.close(descriptor))
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    async with fetch._lock_output_directory(tmp_path):
        with pytest.raises(OperationTimeoutError):
            async with fetch._lock_output_directory(tmp_path):
                pass
    assert not list(tmp_path.iterdir())


# Lustre without `flock`, NFS without its lock daemon, and NFS with a read-only descriptor.
@pytest.mark.parametrize("error_number", [errno.ENOSYS, errno.ENOLCK, errno.EBADF])
async def test_fetches_exclude_each_other_without_flock(tmp_path, monkeypatch, error_number):
    monkeypatch.setattr(fetch, "LOCK_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(fetch, "fcntl", Mock(LOCK_EX=2, LOCK_NB=4))
    fetch.fcntl.flock.side_effect = OSError(error_number, os.strerror(error_number))
    for _ in range(2):
        async with fetch._lock_output_directory(tmp_path):
            with pytest.raises(OperationTimeoutError, match="If no fetch is running, remove"):
                async with fetch._lock_output_directory(tmp_path):
                    pass
            fetch._check_output_directory(tmp_path, overwrite=False)
        assert not list(tmp_path.iterdir())


KILLED_HOLDER_SCRIPT = """
import contextlib, errno, os, pathlib, signal, sys
from unittest.mock import Mock
from weightcast.archive import fetch

fetch.fcntl = Mock(LOCK_EX=2, LOCK_NB=4, flock=Mock(side_effect=OSError(errno.ENOSYS, "flock")))
with contextlib.ExitStack() as stack:
    assert fetch._try_locking(directory := pathlib.Path(sys.argv[1]), stack)
    assert (directory / fetch.EXCLUSIVE_FILE_NAME).exists()
    os.kill(os.getpid(), signal.SIGKILL)
"""


def test_killed_fetch_releases_its_lock_without_flock(tmp_path):
    (directory := tmp_path / "step[1]").mkdir()
    result = subprocess.run([sys.executable, "-c", KILLED_HOLDER_SCRIPT, directory], check=False)
    assert result.returncode == -9
    wait_until(lambda: not (directory / fetch.EXCLUSIVE_FILE_NAME).exists())
