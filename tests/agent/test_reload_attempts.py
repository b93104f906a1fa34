"""The progress that a host reports of repeated reloads."""

import asyncio

import pytest

from weightcast.agent.reload_attempts import ReloadAttempts


def test_reload_that_is_repeatedly_cancelled_reports_only_new_bytes():
    attempts, reported_bytes = ReloadAttempts(), []

    def cancel_attempt(end_offset):
        with attempts.track_attempt(1) as record_bytes:
            record_bytes(end_offset)
            raise asyncio.CancelledError

    for end_offset in (5, 5, 5, 5, 8):
        with pytest.raises(asyncio.CancelledError):
            cancel_attempt(end_offset)
        reported_bytes.append(attempts.reported_bytes)
    assert reported_bytes == [5, 5, 5, 0, 3]
