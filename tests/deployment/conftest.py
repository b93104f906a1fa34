import contextlib
import threading

import pytest


@pytest.fixture
def limit_threads(monkeypatch):
    """Return a context manager within which no thread can start, as at `pids.max`."""

    def fail_to_start(thread):
        raise RuntimeError("can't start new thread")

    @contextlib.contextmanager
    def apply_limit():
        with monkeypatch.context() as patch:
            patch.setattr(threading.Thread, "start", fail_to_start)
            yield

    return apply_limit
