"""An origin's planner: its process in a large fleet, and its idle models."""

import asyncio
import contextlib
import os
import re
import signal
import socket
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest
import trustme

import weightcast
from tests.support.cluster import wait_until, wait_until_async
from tests.support.http_api import open_http_api
from tests.support.operations import create_release_command, send_request
from weightcast.config import ClusterConfig
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.errors import ConfigurationError, ConnectionFailedError, OperationTimeoutError
from weightcast.fleet.messages import LogState, ReadRosterSummary, RosterSummary, RosterUpdate
from weightcast.fleet.status import OriginHealth, read_fleet_status
from weightcast.origin.fleet import service as fleet_service
from weightcast.origin.planner import messages, service, supervisor
from weightcast.origin.planner.server import PlannerServer
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router


def list_planner_ids(origin):
    return list(
        map(int, re.findall(r"planner process started: process_id=(\d+)", origin.read_log()))
    )


def has_exited(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    except OSError:
        return True


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
async def test_planner_process_serves_tls_is_restarted_and_ends_with_its_origin(
    start_cluster, tmp_path, stop_signal
):
    authority, paths = trustme.CA(), [tmp_path / name for name in ("ca", "certificate", "key")]
    certificate = authority.issue_cert(ip_address := f"127.77.{os.getpid() % 250}.{stop_signal}")
    items = authority.cert_pem, certificate.cert_chain_pems[0], certificate.private_key_pem
    for item, path in zip(items, paths, strict=True):
        item.write_to_path(path)
    tls = weightcast.TlsConfig(*map(str, paths))
    cluster = start_cluster(origin_count=1, agent_count=2, tls=tls, ip_address=ip_address)
    origin = cluster.origins[0]
    assert list_planner_ids(origin) == []
    origin.command[: len(WEIGHTCAST_COMMAND)] = create_release_command(
        "origin.planner.supervisor", "MAX_SHARED_CONNECTION_COUNT", 2
    )
    await asyncio.to_thread(origin.restart)
    async with (
        open_http_api(cluster) as api,
        OriginConnections(cluster.config, Role.FLEET) as peers,
    ):
        (first_id,) = await wait_until_async(lambda: list_planner_ids(origin))
        await api.publish(1)
        paths[2].write_text("a renewal in progress")
        os.kill(first_id, signal.SIGKILL)
        await wait_until_async(lambda: len(list_planner_ids(origin)) == 2)

        async def is_roster_complete():
            status = await read_fleet_status(peers)
            return status.origins[0].state == "ready" and status.totals.worker_count == 2

        await wait_until_async(is_roster_complete)
        await api.publish(2)
        await api.wait_for_metric("weightcast_gateway_head_version", 2)
        status, response = await api.complete(prompt="a", max_tokens=1)
        assert (status, response["weight_version"]) == (200, 2)
        await api.wait_for_metric("weightcast_origin_fleet_workers", 2, origin)
    os.kill(list_planner_ids(origin)[1], signal.SIGSTOP)  # It no longer reads its channel.
    origin.send_signal(stop_signal)
    assert origin.wait_for_exit() == (0 if stop_signal == signal.SIGTERM else -signal.SIGKILL)
    await wait_until_async(lambda: has_exited(list_planner_ids(origin)[1]))
    assert "Traceback" not in origin.read_log()


async def test_planner_moves_to_its_process_if_all_hosts_dial_at_once(monkeypatch):
    monkeypatch.setattr(supervisor, "MAX_SHARED_CONNECTION_COUNT", 2)
    config = ClusterConfig(("origin:1",), fleet_token="fleet-token-0123456789")
    planner = supervisor.PlannerSupervisor(config, "origin:1")
    planner._run_child = AsyncMock()
    socket_pairs = [socket.socketpair() for _ in range(3)]
    for accepted_socket, _ in socket_pairs:
        accepted_socket.setblocking(False)
        planner.add_socket(accepted_socket, "host")
    task = asyncio.create_task(planner.run())
    await wait_until_async(lambda: planner._run_child.called)
    task.cancel()
    for _, peer_socket in socket_pairs:
        peer_socket.close()


async def test_planner_stays_in_the_origin_if_a_child_could_not_read_a_tls_file(
    tmp_path, monkeypatch
):
    os.mkfifo(key_path := tmp_path / "key")  # The origin has read it, and nothing writes it again.
    server = MagicMock(connection_count=10_000, run=asyncio.Event().wait)
    monkeypatch.setattr(supervisor, "PlannerServer", lambda *_: server)
    config = ClusterConfig(("origin:1",), tls=weightcast.TlsConfig(key_file=str(key_path)))
    planner = supervisor.PlannerSupervisor(config, "origin:1")
    planner._run_child = AsyncMock()
    planner.add_socket(MagicMock(), "host")
    task = asyncio.create_task(planner.run())
    await wait_until_async(lambda: server.add_socket.called or planner._run_child.called)
    task.cancel()
    assert not planner._run_child.called


async def test_status_comes_from_another_origin_while_a_planner_hangs():
    health = MagicMock(OriginHealth, summary=RosterSummary(0, True), lease_wait=None)
    health.storage_error = health.rebuild_error = health.recovery_cause = ""
    replies = (
        OperationTimeoutError("the planner hangs"),
        RosterUpdate([], [], health.summary, 7, None, {}),
    )
    origins = MagicMock()
    peers = [MagicMock(call=AsyncMock(side_effect=[health, reply])) for reply in replies]
    origins.__iter__.side_effect, origins.__getitem__.side_effect = (
        peers.__iter__,
        peers.__getitem__,
    )
    status = await read_fleet_status(origins)
    assert [item.state for item in status.origins] == ["unreachable", "ready"]
    assert status.head_version == 7


async def test_planner_process_that_sends_no_pings_is_given_up(monkeypatch):
    monkeypatch.setattr(supervisor, "PING_INTERVAL_SECONDS", 0.001)
    channel, child_channel = socket.socketpair()
    with channel, child_channel, pytest.raises(ChildProcessError, match="missed"):
        channel.setblocking(False)
        await supervisor.PlannerSupervisor(MagicMock(), "")._watch_pings(channel, lambda: None)


async def test_pins_outlast_a_planner_until_the_next_has_a_complete_roster(tmp_path, monkeypatch):
    monkeypatch.setattr(fleet_service, "SessionService", MagicMock())
    config, log = ClusterConfig(("origin:1",)), MagicMock(head=None)
    fleet = fleet_service.FleetService(config, "origin:1", Router(), [], log, tmp_path)

    def push_pins(planner, is_settled, *versions):
        summary, pins = RosterSummary(1, is_settled), frozenset(versions)
        fleet._record_planner_state(planner, messages.PlannerState(summary, {}, pins, pins))
        assert fleet.pinned_versions == fleet.evaluation_versions
        return fleet.pinned_versions

    await fleet._read_state(first := MagicMock(), messages.ReadOriginState(messages.PROCESS_TOKEN))
    assert push_pins(first, True, 1, 2) == {1, 2}
    with pytest.raises(ConfigurationError):
        await fleet._read_state(foreign := MagicMock(), messages.ReadOriginState("another origin"))
    assert push_pins(foreign, True) == {1, 2}
    await fleet._read_state(second := MagicMock(), messages.ReadOriginState(messages.PROCESS_TOKEN))
    assert push_pins(second, False, 3) == push_pins(first, True) == {1, 2, 3}
    assert push_pins(second, True, 2, 3) == {2, 3}


async def test_planner_of_a_named_model_runs_only_while_it_is_used(monkeypatch):
    monkeypatch.setattr(service, "IDLE_DELAY_SECONDS", service.SWEEP_INTERVAL_SECONDS)
    config = ClusterConfig(("origin:1",), model="reward")
    planner, run_counts = service.PlannerService(config, "origin:1", Router()), [0, 0]

    async def run_link(*_):
        run_counts[0] += 1
        try:
            await asyncio.Event().wait()
        finally:
            run_counts[1] += 1

    planner._origin.run = run_link
    planner._origin._set_state(messages.OriginState(LogState(1)))
    task = asyncio.create_task(planner.run(""))
    for count in (1, 2):
        planner._read_summary(MagicMock(), ReadRosterSummary())
        await wait_until_async(lambda count=count: run_counts == [count, count])
    task.cancel()


async def test_stopping_planner_refuses_a_new_model_without_a_traceback(monkeypatch):
    has_started, is_stopping, may_stop = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def run_service(self, process_token):
        try:
            has_started.set()
            await asyncio.Event().wait()
        finally:
            is_stopping.set()
            await may_stop.wait()

    monkeypatch.setattr(service.PlannerService, "run", run_service)
    config = ClusterConfig(("127.0.0.1:1",), "fleet-token-for-tests", "publish-token-for-tests")
    planner = PlannerServer(config, config.origins[0], "token")
    task = asyncio.create_task(planner.run())
    await has_started.wait()
    task.cancel()
    await is_stopping.wait()
    try:
        with pytest.raises(ConnectionFailedError, match="is stopping"):
            planner._server.find_router("new")
    finally:
        may_stop.set()
        await asyncio.wait([task])


def test_origin_is_unhealthy_while_its_planner_hangs(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    (origin,) = cluster.origins
    origin.command[: len(WEIGHTCAST_COMMAND)] = create_release_command(
        "origin.planner.supervisor", "MAX_SHARED_CONNECTION_COUNT", 0
    )
    origin.restart()
    wait_until(lambda: list_planner_ids(origin) and cluster.is_healthy(origin))
    os.kill(process_id := list_planner_ids(origin)[-1], signal.SIGSTOP)

    def is_hang_reported():
        status, text = send_request(cluster, origin, "/health")
        return status == 503 and "planner process has missed" in text

    wait_until(is_hang_reported)
    with contextlib.suppress(ProcessLookupError):  # The origin may have replaced it.
        os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: cluster.is_healthy(origin))
