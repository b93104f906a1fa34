"""The lock of `fetch` does not conflict with a caller's lock on the output directory."""

import fcntl
import os

import pytest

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
