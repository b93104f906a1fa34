"""Which reads of an old version renew the timeout of the requests that wait for it."""

import contextlib
from types import SimpleNamespace

import pytest

from weightcast.agent import fill_progress
from weightcast.agent.fill_progress import ATTEMPT_EXPIRY_SECONDS, FillProgress


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(fill_progress, "time", clock)
    return clock


def test_unchanged_offset_is_no_progress(clock):
    with (progress := FillProgress()).track_read(1):
        for clock.seconds in (1.0, 8.0):
            progress.record_offset(100)
    assert progress.get_idle_seconds() == 7.0


def test_rebuild_progresses_until_it_ends(clock):
    with (progress := FillProgress()).track_rebuild():
        clock.seconds = 500.0
        assert progress.get_idle_seconds() == 0.0
    clock.seconds += 2.0
    assert progress.get_idle_seconds() == 2.0


def test_bytes_of_three_recent_unfinished_attempts_are_no_progress(clock):
    progress = FillProgress()

    def fail_read(offset):
        clock.seconds += 1.0
        with contextlib.suppress(OSError), progress.track_read(1):
            progress.record_offset(offset)
            raise OSError
        return progress.get_idle_seconds()

    assert [fail_read(offset) for offset in (100, 100, 100, 100, 100, 101)] == [0, 0, 0, 1, 2, 0]
    clock.seconds += ATTEMPT_EXPIRY_SECONDS
    assert fail_read(100) == 0.0
