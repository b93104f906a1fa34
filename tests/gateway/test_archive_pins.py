"""A gateway's sessions cover every evaluation request from its start to the end of its pin."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from weightcast.api.trajectory import TrajectoryPin
from weightcast.errors import ConnectionFailedError, RequestRefusedError
from weightcast.gateway.archive_pins import ArchivePins
from weightcast.sessions import archive_sessions

MAX_PIN_SECONDS = 1000.0


@pytest.fixture
def get_seconds(monkeypatch):
    get_seconds = Mock(return_value=0.0)
    monkeypatch.setattr(archive_sessions, "get_boot_seconds", get_seconds)
    return get_seconds


@pytest.fixture
def sessions():
    async def create_pin(version: int, kind):
        session_id = f"pin-{sessions.create_session.call_count}"
        return Mock(session_id=session_id, age_seconds=0.0, lifetime_seconds=1.0)

    sessions = AsyncMock(**{"create_session.side_effect": create_pin})
    return sessions


@pytest.fixture
def pins(sessions, get_seconds):
    return ArchivePins(sessions, Mock(settings=Mock(max_pin_seconds=MAX_PIN_SECONDS)))


async def run_request(pins: ArchivePins, start_seconds: float, is_evaluation: bool = True) -> None:
    pin = TrajectoryPin(1, "", start_seconds)
    async with pins.pin_version(Mock(is_evaluation=is_evaluation, get_pin=lambda: pin)):
        pass


def list_deleted_ids(sessions) -> list[str]:
    calls = sessions.write_record.call_args_list
    return [call.args[0].session_id for call in calls if call.kwargs["is_deleted"]]


async def test_requests_share_a_session_only_if_it_outlasts_their_pins(pins, sessions, get_seconds):
    await run_request(pins, 0.0, is_evaluation=False)
    assert sessions.create_session.call_count == 0
    await asyncio.gather(*(run_request(pins, 0.0) for _ in range(10)))
    get_seconds.return_value = 5.0
    await run_request(pins, 0.5)  # A resumption keeps its start.
    assert sessions.create_session.call_count == 1

    await run_request(pins, 5.0)

    assert sessions.create_session.call_count == 2
    await pins.close()
    assert list_deleted_ids(sessions) == ["pin-1", "pin-2"]


async def test_failed_write_refuses_the_request_and_keeps_the_session(pins, sessions, get_seconds):
    pin = TrajectoryPin(1, "", 0.0)
    async with pins.pin_version(Mock(get_pin=lambda: pin)):
        sessions.create_session.side_effect = ConnectionFailedError("no majority")
        get_seconds.return_value = 5.0
        with pytest.raises(RequestRefusedError, match="version=1 in the archive: no majority"):
            await run_request(pins, 5.0)
        await pins.close()
        assert list_deleted_ids(sessions) == []
