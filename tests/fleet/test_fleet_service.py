"""Real origin processes, with simulated hosts that run the real reporter and slot cache."""

import asyncio
import operator
from unittest.mock import AsyncMock, MagicMock

import pytest

from tests.support.cluster import wait_until_async
from tests.support.fleet import SimulatedHost
from weightcast.agent.fleet_reporter import FleetReporter
from weightcast.agent.slot_cache import SlotCache
from weightcast.broadcast.state.topology import ORIGINS
from weightcast.config import ClusterConfig
from weightcast.errors import ConnectionFailedError, OperationTimeoutError
from weightcast.fleet.messages import (
    Heartbeat,
    HostReport,
    LogState,
    ReadRoster,
    ReadRoutes,
    RosterUpdate,
    VersionPlacement,
)
from weightcast.fleet.readiness import ReadinessTracker, wait_for_fleet
from weightcast.fleet.view import FleetView
from weightcast.origin.planner.messages import OriginState
from weightcast.origin.planner.service import PlannerService
from weightcast.sessions.batcher import Batch
from weightcast.sessions.client import SessionClient
from weightcast.sessions.messages import SessionBatchReply
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role, Router
from weightcast.versions.state import HostState, WorkerState


class SimulatedAgent:
    def __init__(self, config, index):
        self.host = SimulatedHost(f"127.0.0.1:{index + 1}")
        self.host.add_version(9)
        self.parents = ()
        self.origins = OriginConnections(config, Role.FLEET)
        slots = SlotCache(self.host, self.host.reload_version)
        self.reporter = reporter = FleetReporter(
            self.origins, self.host.address, "", self.host, self.set_parents, slots.set_plan
        )
        self.tasks = [asyncio.create_task(reporter.run()), asyncio.create_task(slots.run())]

    def set_parents(self, parents):
        self.parents = parents

    def stop_heartbeats(self):
        for planner in self.reporter._planners:
            planner.connection._write = lambda *_: None

    def close(self):
        for task in self.tasks:
            task.cancel()
        self.origins.close()


class SimulatedFleet:
    def __init__(self, cluster):
        self.cluster = cluster
        self.agents = [SimulatedAgent(cluster.config, index) for index in range(4)]
        self.origins = OriginConnections(cluster.config, Role.FLEET)
        self.sessions = SessionClient(self.origins)
        self.view = FleetView(self.origins)
        self.departed_addresses = []
        self.view.add_host_callback(self.record_departure)
        self.view_task = asyncio.create_task(self.view.run())

    def record_departure(self, address, report):
        if report is None:
            self.departed_addresses.append(address)

    def count_holders(self, version):
        return sum(version in agent.host.pin_counts for agent in self.agents)

    def is_planned(self, version):
        return any(version in report.plan.slot_versions for report in self.view.hosts.values())

    async def wait_for_settled_roster(self, origin_index, host_count=4):
        async def read_settled_roster():
            origin = self.origins[origin_index]
            await origin.wait_connected(60)
            update = await origin.call(ReadRoster(), RosterUpdate, timeout_seconds=60)
            return update.summary.is_settled and len(update.reports) == host_count and update

        return await wait_until_async(read_settled_roster)

    async def wait_for_stable_selection(self):
        """Wait until the hosts and the view follow the first origin, and nothing is being relayed.

        After the first round of replies, no host requests a relay. After the second, the origins
        have sent the earlier relays, and after the third, they have received them.
        """
        clients, previous = [self.view, *(agent.reporter for agent in self.agents)], []

        def read_new_summaries():
            summaries = [summary for client in clients for summary in client._summaries]
            is_new = not any(map(operator.is_, summaries, previous))
            are_complete = (item and item.is_settled and item.host_count == 4 for item in summaries)
            return is_new and all(are_complete) and summaries

        for _ in range(3):
            previous = await wait_until_async(read_new_summaries)

    async def restart_origin(self, origin_index):
        self.cluster.origins[origin_index].kill()
        await wait_until_async(lambda: self.origins[origin_index].connection is None)
        for path in self.cluster.origins[origin_index].data_directory.glob("sessions.*"):
            path.unlink()
        self.cluster.origins[origin_index].start()
        return await self.wait_for_settled_roster(origin_index)


@pytest.fixture
async def fleet(start_cluster):
    fleet = SimulatedFleet(start_cluster(agent_count=0, gateway_count=0))
    await wait_until_async(lambda: len(fleet.view.hosts) == 4)
    yield fleet
    for agent in fleet.agents:
        agent.close()
    fleet.view_task.cancel()
    fleet.origins.close()


async def test_disconnected_and_silent_hosts_leave_the_topology(fleet):
    observer, remaining, disconnected, silent = fleet.agents
    other_addresses = {agent.host.address for agent in fleet.agents[1:]}
    await wait_until_async(lambda: set(observer.parents) == {ORIGINS, *other_addresses})
    await fleet.wait_for_stable_selection()
    disconnected.close()
    silent.stop_heartbeats()
    expected_addresses = [disconnected.host.address, silent.host.address]
    await wait_until_async(lambda: set(observer.parents) == {ORIGINS, remaining.host.address})
    await wait_until_async(lambda: fleet.departed_addresses == expected_addresses)


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_another_origin_plans_when_the_planner_is_lost(fleet, fault):
    await fleet.wait_for_settled_roster(0)
    getattr(fleet.cluster.origins[0], fault)()
    session = await fleet.sessions.create_session(3)
    await wait_until_async(lambda: fleet.count_holders(3) and fleet.is_planned(3))
    await wait_until_async(
        lambda: any(len(r.state.versions) > 1 for r in fleet.view.hosts.values())
    )
    assert await fleet.sessions.delete_session(session.session_id)
    await wait_until_async(lambda: not fleet.is_planned(3))
    fleet.cluster.origins[0].resume()
    assert fleet.departed_addresses == []


async def test_sessions_and_the_plan_survive_a_restart_of_each_origin(fleet):
    open_session = await fleet.sessions.create_session(3, "digest")
    deleted_session = await fleet.sessions.create_session(9)
    await fleet.sessions.delete_session(deleted_session.session_id)
    await wait_until_async(lambda: fleet.count_holders(3) and fleet.is_planned(3))
    for origin_index in range(3):  # Without its session file, it has only its peers' copies.
        assert (await fleet.restart_origin(origin_index)).session_counts == {3: 1}
    record = await fleet.sessions.get_session(open_session.session_id)
    assert (record.version, record.digest) == (3, "digest")
    assert record.age_seconds > 3
    assert await fleet.sessions.get_session(deleted_session.session_id) is None
    assert not any(agent.host.evicted_pin_counts for agent in fleet.agents)
    assert fleet.departed_addresses == []


async def test_sessions_survive_a_restart_of_all_origins_at_once(fleet):
    open_session, deleted_session = [await fleet.sessions.create_session(9) for _ in range(2)]
    await fleet.sessions.delete_session(deleted_session.session_id)
    for origin in fleet.cluster.origins[1:]:
        origin.kill()
    fleet.cluster.origins[0].restart()
    for origin in fleet.cluster.origins[1:]:
        origin.start()
    await wait_until_async(lambda: not any(origin.connection for origin in fleet.origins))
    await wait_until_async(lambda: all(origin.connection for origin in fleet.origins))
    assert (await fleet.sessions.get_session(open_session.session_id)).version == 9
    assert await fleet.sessions.get_session(deleted_session.session_id) is None


async def test_deletion_reaches_an_origin_that_missed_it(fleet):
    session = await fleet.sessions.create_session(3)
    await wait_until_async(lambda: fleet.count_holders(3) and fleet.is_planned(3))
    (batch := Batch()).add_write(session, is_deleted=True)
    tombstone = batch.create_message(fleet.view.settings.cluster_id)
    await fleet.origins[2].call(tombstone, SessionBatchReply, timeout_seconds=60)
    await wait_until_async(lambda: not fleet.is_planned(3))


async def test_session_is_never_reported_expired_without_a_majority(fleet):
    session = await fleet.sessions.create_session(9)
    for origin in fleet.cluster.origins[:2]:
        origin.kill()
    with pytest.raises(ConnectionFailedError, match="sessions need 2 origins"):
        await SessionClient(fleet.origins, timeout_seconds=0.3).get_session(session.session_id)


async def test_demand_that_has_ended_does_not_cause_a_refusal(fleet):
    await fleet.wait_for_settled_roster(0)
    for version in range(1, 5):  # These take every slot, and are never requested again.
        assert not (await fleet.view.request_version(version)).refusal

    async def request_until_held():
        assert not (await fleet.view.request_version(5)).refusal
        return fleet.count_holders(5)

    await wait_until_async(request_until_held)


async def test_waiting_version_is_scheduled_and_gets_a_turn(fleet):
    for version in range(1, 5):
        await fleet.sessions.create_session(version)
    await wait_until_async(lambda: all(map(fleet.count_holders, range(1, 5))))
    for agent in fleet.agents:
        agent.host.set_pin_count(min(agent.host.pin_counts), 1)
        await agent.host.reload_lock.acquire()  # A reload could end between two polls.

    placements = []

    async def request_until_scheduled():
        placements.append(await fleet.view.request_version(5))
        return placements[-1].is_scheduled

    await wait_until_async(request_until_scheduled)
    for agent in fleet.agents:
        agent.host.reload_lock.release()

    async def request_until_held():
        placements.append(await fleet.view.request_version(5))
        return fleet.count_holders(5)

    await wait_until_async(request_until_held)
    assert VersionPlacement(is_scheduled=True) in placements
    assert not any(placement.refusal for placement in placements)


async def test_host_that_cannot_reach_the_first_origin_is_in_its_roster(fleet):
    await fleet.wait_for_settled_roster(0)
    agent = fleet.agents[0]
    agent.reporter._planners[0].close()
    agent.host.add_version(10)

    def get_reported_version():
        report = fleet.view.hosts.get(agent.host.address)
        return report and report.state.current_version

    await wait_until_async(lambda: get_reported_version() == 10)
    agent.close()
    await wait_until_async(lambda: get_reported_version() is None)


def create_log_client():
    return AsyncMock(**{"read_entry.return_value.base": None})


def create_planner():
    return PlannerService(ClusterConfig(("origin:1",)), "origin:1", Router())


async def test_relayed_report_replaces_that_of_a_link_that_has_gone_silent():
    service = create_planner()
    for address in ("cut-off:1", "hung:1", "stopped:1"):
        report = HostReport(address, "", HostState(9))
        service._handle_heartbeat(connection := MagicMock(), Heartbeat(report))
        service._record_relayed_report(report)  # As when a host has had no answer yet.
    service._unlink_connection(connection)
    assert "stopped:1" not in service.roster.reports
    service._clock_seconds = 2.5
    service._record_relayed_report(report := HostReport("cut-off:1", "", HostState(10)))
    service._clock_seconds = 3.25
    service._remove_silent_hosts()
    assert service.roster.reports == {"cut-off:1": report}


async def test_host_of_another_cluster_leaves_once_the_planner_knows_its_own():
    service = create_planner()
    for name in ("own", "other"):
        report = HostReport(f"{name}:1", "", HostState(), cluster_id=name)
        service._handle_heartbeat(MagicMock(), Heartbeat(report))
    service._origin._set_state(OriginState(LogState(settings=MagicMock(cluster_id="own"))))
    assert list(service.roster.reports) == ["own:1"]


async def test_new_reader_counts_a_host_whose_link_has_just_closed():
    service = create_planner()
    state = HostState(2, is_admitting=True, workers=(WorkerState("reset:2", serving_version=1),))
    service._handle_heartbeat(link := MagicMock(), Heartbeat(HostReport("reset:1", "", state)))
    service._unlink_connection(link)
    for service._clock_seconds, expected_count in ((2.75, 1), (3.25, 0)):
        service._remove_silent_hosts()
        view = FleetView([])
        view._apply_update(await service._read_routes(link, ReadRoutes()))
        readiness = ReadinessTracker(2).update_readiness(view.hosts, 0.0, view.take_departures())
        assert (view.hosts, readiness.worker_count) == ({}, expected_count)
        assert view.take_departures() == []


async def test_wait_for_fleet_counts_the_departures_in_its_snapshot(monkeypatch):
    def create_report(version):
        workers = (WorkerState(f"h{version}:2", serving_version=version),)
        return HostReport(f"h{version}:1", "", HostState(2, is_admitting=True, workers=workers))

    view = MagicMock(hosts={"h2:1": create_report(2)}, run=asyncio.Event().wait, is_stale=False)
    view.take_departures.return_value = [create_report(1)]
    monkeypatch.setattr("weightcast.fleet.readiness.FleetView", lambda _: view)
    monkeypatch.setattr("weightcast.fleet.readiness.OriginConnections", MagicMock())
    monkeypatch.setattr("weightcast.fleet.readiness.LogClient", lambda _: create_log_client())
    with pytest.raises(OperationTimeoutError, match="1 of 2 workers"):
        await wait_for_fleet(None, 2, 1.0, 0.01)


async def test_gateway_that_cannot_reach_the_planner_gets_a_version_reloaded(fleet):
    await fleet.wait_for_settled_roster(0)
    await wait_until_async(
        lambda: all(
            summary and summary.is_settled
            for agent in fleet.agents
            for summary in agent.reporter._summaries
        )
    )
    fleet.view._planners[0].close()
    await wait_until_async(lambda: fleet.view._selected_index == 1)

    async def request_until_held():
        assert not (await fleet.view.request_version(3)).refusal
        return fleet.count_holders(3)

    await wait_until_async(request_until_held)


async def test_wait_for_fleet_does_not_return_while_hosts_may_be_reconnecting(monkeypatch):
    service = create_planner()
    service._origin.state = OriginState(is_active=True)
    state = HostState(2, is_admitting=True, workers=(WorkerState("first:2", serving_version=2),))
    service._handle_heartbeat(link := MagicMock(), Heartbeat(HostReport("first:1", "", state)))
    view = FleetView([])
    view.run = asyncio.Event().wait
    monkeypatch.setattr("weightcast.fleet.readiness.FleetView", lambda _: view)
    monkeypatch.setattr("weightcast.fleet.readiness.OriginConnections", MagicMock())
    monkeypatch.setattr("weightcast.fleet.readiness.LogClient", lambda _: create_log_client())
    view._apply_update(await service._read_routes(link, ReadRoutes()))
    with pytest.raises(OperationTimeoutError, match="reconnecting"):
        await wait_for_fleet(None, 2, 1.0, 0.01)
    service._has_roster_settled = True
    view._apply_update(await service._read_routes(link, ReadRoutes()))
    await wait_for_fleet(None, 2, 1.0, 60)
