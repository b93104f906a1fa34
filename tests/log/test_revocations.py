"""Revocations against rollbacks, replaced hosts and their own limit."""

import asyncio
import os
import shlex

import pytest
from msgspec.structs import replace

import weightcast
from tests.log.test_log_follower import run_host
from tests.support.cluster import wait_until_async
from tests.support.http_api import open_http_api, publish_version
from tests.support.log_origins import Appender, append_everywhere, run_log_origins
from tests.support.log_scenarios import create_entry
from weightcast.errors import (
    NotReadyError,
    OperationTimeoutError,
    PublishOutcomeUnknownError,
    VersionUnavailableError,
)
from weightcast.log.client import LogClient
from weightcast.log.messages import (
    MAX_REVOKED_VERSION_COUNT,
    Accept,
    Ballot,
    Outcome,
    Prepare,
    Proposal,
    RevokeVersion,
)
from weightcast.publisher.revocation import commit_revocation
from weightcast.versions.admission import (
    AdmissionRecord,
    read_admission_record,
    write_admission_record,
)
from weightcast.versions.layout import ADMISSION_FILE


@pytest.mark.parametrize(
    ("stopped_count", "error_type"),
    [(0, VersionUnavailableError), (1, PublishOutcomeUnknownError)],
)
async def test_rollback_that_waits_for_a_lease_is_refused_after_a_revocation(
    tmp_path, stopped_count, error_type
):
    async with run_log_origins(tmp_path) as origins:
        appender = await Appender(origins).take_over()
        target = await appender.append("target")
        async with run_host(origins) as host:
            await host.serve_version(1)
            host.connections.close()
            await appender.append_until(4)
            for index in range(stopped_count):
                await origins.stop_origin(index)
            rollback = asyncio.create_task(
                LogClient(origins.connect()).append_rollback(
                    appender.head, target, "rollback", timeout_seconds=20
                )
            )
            await wait_until_async(origins.services[2].leases.describe_lease_wait)

            await appender.client.store_revocation(1, 60, awaits_hosts=False)

            with pytest.raises(error_type, match="version 1 has been revoked"):
                await rollback
        assert await appender.client.read_head() == appender.head


async def test_rollback_that_may_be_chosen_before_the_revocation_is_completed(tmp_path):
    async with run_log_origins(tmp_path) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(2)
        entry = replace(create_entry(appender.head, "rollback"), rollback_version=1)
        proposal = Proposal(Ballot(appender.epoch, 1, "proposer"), entry)
        accept = Accept("cluster", proposal, appender.head)
        await wait_until_async(
            lambda: all(s.head == appender.head for s in origins.services.values())
        )
        await origins.stop_origin(2)  # Every majority now includes the origin that accepts it.

        # Without an `await`: a repair could decide the entry, or spread the revocation, in between.
        calls = [(0, accept), *((i, RevokeVersion("cluster", 1, False)) for i in range(2))]
        votes = [origins.services[i]._replica.handle_request(request) for i, request in calls]

        assert [vote.outcome for vote in votes] == [Outcome.GRANTED] * 3
        assert await appender.client.read_head() == entry


@pytest.mark.parametrize("stops_informed_origin", [False, True])
async def test_rollback_is_refused_although_one_origin_has_missed_the_revocation(
    tmp_path, monkeypatch, stops_informed_origin
):
    def refuse_request(request):
        raise NotReadyError("unreachable")

    async with run_log_origins(tmp_path) as origins:
        appender = await append_everywhere(origins, "target", "head")
        entry = replace(create_entry(appender.head, "rollback"), rollback_version=1)
        proposal = Proposal(Ballot(appender.epoch, 1, "proposer"), entry)
        for service in origins.services.values():
            service._replica.handle_request(Prepare("cluster", proposal.ballot, appender.head))
        replica = origins.services[0]._replica
        with monkeypatch.context() as patch:
            patch.setattr(replica, "handle_request", refuse_request)
            patch.setattr(replica, "learn_revocations", lambda versions: None)
            await commit_revocation(origins.config, 1, 60)
            if stops_informed_origin:
                await origins.stop_origin(2)

        vote = replica.handle_request(Accept("cluster", proposal, appender.head))

        assert vote.outcome is Outcome.GRANTED
        await wait_until_async(lambda: replica.acceptor.accepted is None)
        assert await appender.client.read_head() == appender.head
        assert (await appender.append("next")).version == 3


async def test_replacement_host_does_not_confirm_for_its_predecessor(start_cluster, tmp_path):
    cluster = start_cluster(agent_count=1, origin_count=1)
    (agent,) = cluster.agents
    async with open_http_api(cluster) as api:
        await api.publish(1)
    agent.kill()  # Its worker can still generate, as on a host that is cut off.
    await asyncio.to_thread(publish_version, 2)
    directory = agent.data_directory.with_name("replacement")
    agent.command[agent.command.index("--data-directory") + 1] = str(directory)
    agent.start()
    await wait_until_async(lambda: cluster.is_healthy(agent))

    # The address is also the replacement's, so it declares neither.
    with pytest.raises(OperationTimeoutError, match=f"silent hosts.*{agent.address}"):
        weightcast.revoke_version(1, timeout_seconds=3, assume_stopped=agent.address)


async def test_revocation_is_confirmed_after_a_host_is_lost(start_cluster):
    cluster = start_cluster(agent_count=2, gateway_count=0, workers_per_agent=0)
    for version in (1, 2):
        await asyncio.to_thread(publish_version, version)
    for agent in cluster.agents:
        await wait_until_async(lambda agent=agent: cluster.is_healthy(agent))
        agent.kill()
    first, second = (agent.address for agent in cluster.agents)
    options = {"timeout_seconds": 2, "previous_cluster_stopped": True}
    with pytest.raises(OperationTimeoutError, match=f"host_count=1.*{second}") as failure:
        weightcast.revoke_version(1, assume_stopped=[first], **options)
    command = shlex.split(str(failure.value).split("`")[1])
    assert command[:3] == ["weightcast", "revoke", "1"]
    assert cluster.run_command(*command[1:], "--timeout-seconds=3").returncode == 0
    with pytest.raises(OperationTimeoutError, match="host_count=2"):  # It stores no declaration.
        weightcast.revoke_version(1, **options)


@pytest.mark.parametrize(
    "options",
    [{"assume_stopped": [""]}, {"assume_stopped": [1]}, {"previous_cluster_stopped": "no"}],
)
def test_malformed_declaration_is_refused(options):
    with pytest.raises(weightcast.ConfigurationError, match=next(iter(options))):
        weightcast.revoke_version(1, **options)


async def test_more_than_256_versions_can_be_revoked(tmp_path):
    async with run_log_origins(tmp_path, origin_count=1) as origins:
        appender = await Appender(origins).take_over()
        await appender.append_until(258)
        for version in range(1, 258):
            await appender.client.store_revocation(version, 10, awaits_hosts=False)
        assert await appender.client.read_revoked_versions() == set(range(1, 258))


def test_admission_record_holds_the_revocations_of_two_logs(tmp_path):
    versions = tuple(range(1 << 20, (1 << 20) + 2 * MAX_REVOKED_VERSION_COUNT))
    record = AdmissionRecord(refusal_cause="\U0001f600" * 500, revoked_versions=versions)
    descriptor = os.open(tmp_path / ADMISSION_FILE, os.O_WRONLY | os.O_CREAT)
    write_admission_record(descriptor, record)
    os.close(descriptor)

    assert read_admission_record(tmp_path) == record
