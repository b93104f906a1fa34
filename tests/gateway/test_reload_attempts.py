"""Which of a host's repeated reloads extend the wait of a gateway's request."""

import asyncio
import contextlib
from unittest.mock import MagicMock

import pytest

from tests.agent.test_updater import create_reloading_updater
from tests.support.host import install_version, open_host
from weightcast.api.requests import CompletionRequest
from weightcast.api.trajectory import Trajectory, TrajectoryPin
from weightcast.errors import RequestAbortedError
from weightcast.fleet.keepers import MAX_FAILED_RELOAD_COUNT
from weightcast.fleet.messages import HostReport, RetentionPlan
from weightcast.gateway import dispatcher, reload_progress
from weightcast.gateway.limits import RoutingLimits


class ReloadObserver:
    """One waiting request reads every report of the host, a whole resume timeout after the last."""

    def __init__(self, host):
        self.now_seconds = 0.0
        self._host = host
        limits = RoutingLimits(resume_timeout_seconds=1.0)
        self._dispatcher = dispatcher.Dispatcher(MagicMock(), MagicMock(), limits)
        self._dispatcher._placement = MagicMock(
            request_holder=lambda *_: "", check_log=lambda _: ""
        )
        self.start_request()

    def start_request(self):
        self._search = dispatcher._Search(self.now_seconds)

    async def close(self):
        await self._dispatcher.links.close()

    async def count_progress_bytes(self, end_offset, error_type, version=1, reported_offsets=None):
        """Run an attempt that raises `error_type`; return the bytes after which no abort came.

        The host reports at `reported_offsets`, by default every one, and between attempts.
        """

        async def read_version(entry, data, handle_progress, select_batch):
            for done_bytes in range(1, end_offset + 1):
                handle_progress(done_bytes, 1000)
                if done_bytes in reported_offsets:
                    results.append(self._is_request_waiting(version, updater.reloaded_bytes))
            raise error_type

        reported_offsets = reported_offsets or range(1, end_offset + 1)
        results, updater = [], create_reloading_updater(self._host, read_version)
        self._is_request_waiting(version, updater.reloaded_bytes)
        with contextlib.suppress(asyncio.CancelledError):
            await updater.retention._run_reload(version)
        assert len(results) == len(reported_offsets)
        self._is_request_waiting(version, updater.reloaded_bytes)
        return sum(results)

    def _is_request_waiting(self, version, reloaded_bytes):
        self.now_seconds += 1.0
        plan = RetentionPlan(reload_versions=(version,))
        report = HostReport("h:1", "", self._host.get_state(), plan, reloaded_bytes=reloaded_bytes)
        self._dispatcher._reloads.update_host(report.address, report)
        trajectory = Trajectory(CompletionRequest(prompt="", max_tokens=1))
        trajectory.pin = TrajectoryPin(version, "", 0.0)
        try:
            self._dispatcher._require_placement(trajectory, self.now_seconds, None, self._search)
        except RequestAbortedError:
            return False
        return True


@pytest.fixture
async def observer(tmp_path, monkeypatch):
    async with open_host(tmp_path) as host:
        await install_version(host, 5)
        observer = ReloadObserver(host)
        monkeypatch.setattr(reload_progress, "get_boot_seconds", lambda: observer.now_seconds)
        yield observer
        await observer.close()


@pytest.mark.parametrize("error_type", [asyncio.CancelledError, OSError])
async def test_reload_progresses_after_three_clients_gave_up(observer, error_type):
    for _ in range(MAX_FAILED_RELOAD_COUNT):
        await observer.count_progress_bytes(100, error_type)
        observer.start_request()
    assert await observer.count_progress_bytes(50, error_type) == 50


async def test_reload_that_is_repeatedly_cancelled_reports_only_new_bytes(observer):
    counts = [
        await observer.count_progress_bytes(end_offset, asyncio.CancelledError)
        for end_offset in (5, 5, 5, 5, 8)
    ]
    assert counts == [5, 5, 5, 0, 3]


async def test_reload_that_keeps_failing_at_the_same_byte_reports_no_more_progress(observer):
    counts = [
        await observer.count_progress_bytes(end_offset, OSError, version)
        for end_offset, version in zip([0, 0, 0, 5, 5, 5, 5, 5, 8, 5], [1] * 9 + [2], strict=True)
    ]
    assert counts == [0, 0, 0, 5, 5, 5, 0, 0, 3, 5]


@pytest.mark.parametrize("error_type", [asyncio.CancelledError, OSError])
async def test_later_heartbeat_in_an_equal_attempt_is_no_progress(observer, error_type):
    counts = [
        await observer.count_progress_bytes(100, error_type, reported_offsets=[offset])
        for offset in range(10, 70, 10)
    ]
    assert counts == [1, 1, 1, 0, 0, 0]


async def test_attempt_that_ended_before_a_request_is_none_of_its_three(observer):
    observer._is_request_waiting(1, 100)  # The end offset of that attempt.
    counts = [await observer.count_progress_bytes(50, OSError) for _ in range(4)]
    assert counts == [50, 50, 50, 0]
