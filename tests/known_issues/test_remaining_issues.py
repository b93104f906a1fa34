"""Open bugs of sessions and pacing. Each test asserts the correct behavior."""

import shutil

import pytest

from tests.agent import test_cpu_load
from tests.agent.test_cpu_load import measure_rates  # noqa: F401
from tests.fleet.test_session_faults import (
    SETTINGS,
    LocalOrigins,
    run_origins,
)
from weightcast.broadcast.state.pacing import MIN_SPARE_SHARE
from weightcast.log.client import LogClient
from weightcast.sessions.client import SessionClient


def expect_failure(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("only the origins store the deletion of a session")
async def test_deleted_session_stays_deleted_after_a_restore_of_every_origin(tmp_path, monkeypatch):
    async def read_settings(self, timeout_seconds):
        return SETTINGS

    monkeypatch.setattr(LogClient, "read_settings", read_settings)
    directories = [tmp_path / name for name in "abc"]
    async with run_origins(*directories) as origins:
        session_id = (await SessionClient(LocalOrigins(origins), 60).create_session(7)).session_id
    backups = [shutil.copytree(item, item.with_suffix(".backup")) for item in directories]
    async with run_origins(*directories) as origins:
        if not await SessionClient(LocalOrigins(origins), 60).delete_session(session_id):
            raise RuntimeError(f"the restart has lost {session_id=}")
    async with run_origins(*backups) as origins:
        assert await SessionClient(LocalOrigins(origins), 60).get_session(session_id) is None


@expect_failure("an agent reads the quotas of its own control group and its ancestors only")
async def test_agent_is_paced_while_its_workers_exhaust_their_own_quota(
    measure_rates,  # noqa: F811
    monkeypatch,
):
    create_files = test_cpu_load.GROUP_FILES["version 2"]
    monkeypatch.setitem(  # The workers' group is `job`. The machine's other cores are idle.
        test_cpu_load.GROUP_FILES,
        "separate",
        lambda used_seconds: create_files(used_seconds) | {"cgroup": "0::/agent\n"},
    )
    rates = await measure_rates([{0, 3}] * 2, "separate", has_requests=True)
    assert rates[0] <= 2 * MIN_SPARE_SHARE
