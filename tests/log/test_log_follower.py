"""The agent's LogFollower and the lag lease, over real sockets."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.cluster import wait_until_async
from tests.support.log_origins import Appender, LogOrigins, run_log_origins
from tests.support.restore import roll_back_in_place
from weightcast.agent.log_follower import LogDivergedError, LogFollower
from weightcast.errors import AuthenticationError, PublishOutcomeUnknownError
from weightcast.log.driver import MIN_ROUND_TIMEOUT_SECONDS
from weightcast.log.lease_file import LEASE_FILE_NAME
from weightcast.log.messages import LogNotice
from weightcast.system.runtime import get_boot_seconds
from weightcast.transport import persistent
from weightcast.transport.router import Role


class RecordingHost:
    def __init__(self, origins: LogOrigins) -> None:
        self.connections = origins.connect(Role.FLEET)
        self.head_versions: list[int] = []
        self.admissions: list[tuple[float, str]] = [(0.0, "not_ready")]
        self.follower = LogFollower(
            self.connections,
            lambda entry: self.head_versions.append(entry.version),
            lambda *admission: self.admissions.append(admission),
        )

    def get_refusal_code(self) -> str | None:
        deadline_seconds, code = self.admissions[-1]
        return None if get_boot_seconds() < deadline_seconds else code

    async def serve_version(self, version: int) -> None:
        """Activate `version`, and wait for a lease that is granted afterward."""
        admission_count = len(self.admissions)
        self.follower.set_serving_version(version)
        await wait_until_async(
            lambda: len(self.admissions) > admission_count and self.get_refusal_code() is None
        )


@contextlib.asynccontextmanager
async def run_host(origins: LogOrigins):
    host = RecordingHost(origins)
    task = asyncio.create_task(host.follower.run())
    try:
        await wait_until_async(lambda: host.follower.settings)
        yield host
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def test_host_admits_nothing_below_the_head_that_it_read_at_start(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(2)
        async with run_host(origins) as host:
            host.follower.set_serving_version(1)
            await appender.append_until(3)
            await wait_until_async(lambda: host.head_versions == [2, 3])
            assert host.admissions == [(0.0, "not_ready")]
            await host.serve_version(2)


async def test_connected_lagging_host_stops_admitting_and_does_not_delay_the_publish(tmp_path):
    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        appender = await Appender(origins).take_over()
        await appender.append_until(1)
        await host.serve_version(1)
        await appender.append_until(4)
        assert host.get_refusal_code() is None
        await appender.append_until(5)
        assert host.get_refusal_code() == "version_lag_exceeded"
        await host.serve_version(5)


async def test_silent_host_delays_the_fourth_publish_until_it_has_stopped_admitting(tmp_path):
    async with run_log_origins(tmp_path, lease_seconds=2) as origins, run_host(origins) as host:
        appender = await Appender(origins).take_over()
        await appender.append_until(1)
        await host.serve_version(1)
        host.connections.close()
        await appender.append_until(5)
        assert host.get_refusal_code() == "lease_expired"


async def test_stopped_host_gives_its_lease_up(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(1)
        async with run_host(origins) as host:
            await host.serve_version(1)
        host.connections.close()
        assert host.get_refusal_code() == "not_ready"
        await appender.append_until(5)


async def test_rolling_restart_keeps_leases_and_does_not_delay_other_publishes(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(5)
        async with run_host(origins) as host:
            await host.serve_version(5)
            host.connections.close()
            for index in range(3):
                await origins.stop_origin(index, erase_data=True)
                service = await origins.start_origin(index)
                await wait_until_async(lambda service=service: service.is_active)
            await appender.append_until(8)
            with pytest.raises(PublishOutcomeUnknownError, match="leases of silent hosts"):
                await appender.append("blocked", timeout_seconds=3)


async def test_clean_cluster_restart_keeps_leases_and_delays_no_other_publish(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(5)
        async with run_host(origins) as host:
            await host.serve_version(5)
            host.connections.close()
            for index in range(3):
                await origins.stop_origin(index)
            for index in range(3):
                await origins.start_origin(index)
            await appender.append_until(8)
            with pytest.raises(PublishOutcomeUnknownError, match="leases of silent hosts"):
                await appender.append("blocked", timeout_seconds=3)


async def test_lease_that_was_released_while_an_origin_was_stopped_does_not_return(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(1)
        async with run_host(origins) as host:
            await host.serve_version(1)
            await wait_until_async(lambda: origins.services[0].leases.lease_count)
            await origins.stop_origin(0)
        await appender.append_until(5)

        service = await origins.start_origin(0)
        await wait_until_async(lambda: service.is_active)
        await origins.stop_origin(1)

        await appender.append("next", timeout_seconds=20)


async def test_cluster_restart_after_a_crash_defers_publishes_but_not_reads_or_leases(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(5)
        for index in range(3):
            await origins.stop_origin(index)
        (origins.directories[0] / LEASE_FILE_NAME).unlink()  # As after SIGKILL.
        for index in range(3):
            await origins.start_origin(index)
        async with run_host(origins) as host:
            assert host.head_versions == [5]
            await host.serve_version(5)
            with pytest.raises(PublishOutcomeUnknownError, match="before the origins restarted"):
                await appender.append("blocked", timeout_seconds=3)


async def test_notice_from_a_connection_that_the_agent_did_not_open_is_refused(tmp_path):
    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        other_connection = await origins.connect(Role.FLEET)[0].wait_connected(30)
        handler = host.connections.router.routes["LogNotice"].handler
        with pytest.raises(AuthenticationError):
            handler(other_connection, LogNotice("cluster", None, 0))


async def restart_origins(origins: LogOrigins, indexes, change_directory) -> None:
    for index in indexes:
        await origins.stop_origin(index)
        change_directory(origins.directories[index])
    for index in indexes:
        await origins.start_origin(index)


def back_up_directory(directory: Path) -> None:
    shutil.copytree(directory, directory.with_suffix(".backup"))


def restore_directory(directory: Path) -> None:
    roll_back_in_place(directory.with_suffix(".backup"), directory)


@pytest.mark.parametrize("new_head_version", [1, 2, 3, 4])
async def test_restored_log_stops_the_follower_and_grants_it_no_lease(
    tmp_path, monkeypatch, new_head_version
):
    """The host has version 2. The new log is behind it, level with it, or one or two ahead."""
    may_dial, dial = asyncio.Event(), persistent.dial

    async def dial_when_permitted(address, config, role, *arguments):
        if role is Role.FLEET:
            await may_dial.wait()
        return await dial(address, config, role, *arguments)

    async with run_log_origins(tmp_path, lease_seconds=1) as origins:
        await (await Appender(origins).take_over()).append_until(1)
        await restart_origins(origins, range(3), back_up_directory)
        await (await Appender(origins).take_over()).append_until(2)
        host = RecordingHost(origins)
        task = asyncio.create_task(host.follower.run())
        await host.serve_version(2)
        monkeypatch.setattr(persistent, "dial", dial_when_permitted)
        await restart_origins(origins, range(3), restore_directory)
        appender = await Appender(origins).take_over()
        for version in range(2, new_head_version + 1):
            await appender.append(f"other{version}")
        await wait_until_async(host.get_refusal_code)
        admission_count = len(host.admissions)
        may_dial.set()
        with pytest.raises(LogDivergedError, match=r"has lost version 2.*weightcast restore"):
            await asyncio.wait_for(task, 60)
        assert host.head_versions == [2]
        assert host.admissions[admission_count:] == [(0.0, "not_ready")]


async def test_stale_notice_or_one_restored_origin_does_not_stop_the_follower(tmp_path):
    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        appender = await Appender(origins).take_over()
        await appender.append_until(1)
        await restart_origins(origins, [0], back_up_directory)
        await appender.append_until(3)
        await host.serve_version(3)
        await restart_origins(origins, [0], restore_directory)
        await wait_until_async(lambda: origins.services[0].is_active)
        handler = host.connections.router.routes["LogNotice"].handler
        connection = await host.connections[0].wait_connected(30)
        for head in (None, replace(appender.head, digest="other")):
            handler(connection, LogNotice("cluster", head, 0))
        handler(connection, LogNotice("other cluster", None, 0))
        await appender.append_until(4)
        await host.serve_version(4)
        assert {code for _, code in host.admissions[1:]} == {"lease_expired"}


async def test_lease_grows_during_a_pause_and_shrinks_when_publishing_resumes(tmp_path):
    def get_remaining_seconds() -> float:
        return host.admissions[-1][0] - get_boot_seconds()

    async with run_log_origins(tmp_path, min_lease_seconds=1) as origins, run_host(origins) as host:
        appender = await Appender(origins).take_over()
        await appender.append_until(1)
        await host.serve_version(1)
        await wait_until_async(lambda: get_remaining_seconds() > 2)

        async def publish_and_check() -> bool:
            await appender.append_until(appender.head.version + 1)
            await host.serve_version(appender.head.version)
            return get_remaining_seconds() <= 1

        await wait_until_async(publish_and_check)


async def test_lease_is_granted_by_origins_that_answer_slowly(tmp_path, monkeypatch):
    call = persistent.PersistentConnection.call

    async def call_slowly(*arguments, **options):
        await asyncio.sleep(1.5 * MIN_ROUND_TIMEOUT_SECONDS)
        return await call(*arguments, **options)

    async with run_log_origins(tmp_path) as origins, run_host(origins) as host:
        await (await Appender(origins).take_over()).append_until(1)
        monkeypatch.setattr(persistent.PersistentConnection, "call", call_slowly)
        await host.serve_version(1)
