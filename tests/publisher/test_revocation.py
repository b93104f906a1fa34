"""`weightcast revoke` on real processes."""

import asyncio
import contextlib
import json

import pytest

import weightcast
from tests.fleet.test_retention_cluster import ENDLESS_TOKEN_COUNT
from tests.gateway.test_version_selection import WORKER_ARGUMENTS, assert_error, assert_version
from tests.support.cluster import wait_until
from tests.support.http_api import open_http_api, publish_version
from weightcast.audit.auditor import audit_file
from weightcast.log.host_table import HostTable
from weightcast.versions.revocation_check import RevocationCheck


async def test_revocation_ends_all_work_and_outlasts_the_cluster(start_cluster, tmp_path):
    archive_url, path = (tmp_path / "storage").as_uri(), tmp_path / "outputs.jsonl"
    fields = {"agent_count": 1, "archive_url": archive_url, "worker_arguments": WORKER_ARGUMENTS}
    cluster = start_cluster(**fields)
    servers = *cluster.gateways, *cluster.workers
    async with open_http_api(cluster) as api:
        await api.publish(1)
        request = {"prompt": "a", "seed": 0, "max_tokens": 2}
        _, response = await api.complete(**request)
        path.write_text(json.dumps({"request": request, "response": response}))
        _, session = await api.call("POST", "/v1/sessions")
        body = {"prompt": "a", "max_tokens": ENDLESS_TOKEN_COUNT}
        streams = [await api.open_stream(server, **body) for server in servers]
        with pytest.raises(weightcast.ConfigurationError, match="rollback"):
            weightcast.revoke_version(1)
        with pytest.raises(weightcast.VersionUnavailableError, match="not published"):
            weightcast.revoke_version(2)
        await api.publish(2)
        assert cluster.run_command("revoke", "1").stdout == "revoked version 1\n"
        weightcast.revoke_version(1)
        for server, stream in zip(servers, streams, strict=True):
            assert (await stream.read())[-1]["error"]["code"] == "version_revoked"
            assert_error(await api.complete(server, prompt="a", weight_version=1), 410, "revoked")
            await assert_version(api, 2, server)
        result = await api.complete(session_id=session["session_id"], prompt="a")
        assert_error(result, 410, "revoked")
        with pytest.raises(weightcast.VersionUnavailableError, match="revoked"):
            weightcast.roll_back_to(1)
    for process in cluster.processes:
        process.kill()
    report = await audit_file(path, archive_url=archive_url)
    assert (report.revoked_count, report.exit_status) == (1, 1)
    async with open_http_api(start_cluster(origin_count=1, **fields)) as api:
        assert (await audit_file(path)).revoked_count == 1
        assert_error(await api.complete(prompt="a", weight_version=1), 410, "revoked")


async def test_silent_host_is_named_also_after_the_origins_restart(start_cluster):
    cluster = start_cluster(agent_count=1, origin_count=1)
    (agent,), (origin,) = cluster.agents, cluster.origins
    async with open_http_api(cluster) as api:
        await api.publish(1)
    agent.kill()
    await asyncio.to_thread(publish_version, 2)
    origin.terminate()
    origin.start()
    weightcast.find_versions()
    with pytest.raises(weightcast.OperationTimeoutError, match=f"is revoked.*{agent.address}"):
        weightcast.revoke_version(1, timeout_seconds=3)
    agent.start()
    weightcast.revoke_version(1)


def test_revocation_is_confirmed_after_a_host_has_stopped_cleanly(start_cluster):
    cluster = start_cluster(agent_count=1, origin_count=1, gateway_count=0)
    (agent,), (worker,) = cluster.agents, cluster.workers
    publish_version(1)
    cluster.wait_until_serving()
    publish_version(2)
    # It stands for a paused worker that is not connected to the agent.
    with contextlib.closing(RevocationCheck(agent.data_directory)) as check:
        assert check.find_error(1) is None
        agent.terminate()
        with pytest.raises(weightcast.OperationTimeoutError):
            weightcast.revoke_version(1, timeout_seconds=1)
        worker.terminate()
        agent.start()
        wait_until(lambda: cluster.is_healthy(agent))
        agent.terminate()
        weightcast.revoke_version(1, timeout_seconds=30)
        cluster.origins[0].terminate()
        agent.start()
        wait_until(lambda: agent.read_log().count("agent started") == 3)
        assert "no lease" in str(check.find_error(2))
        cluster.origins[0].start()
        wait_until(lambda: check.find_error(2) is None)


def test_late_removal_keeps_a_host_that_has_a_newer_lease():
    table, copy = HostTable(lambda: 0.0), HostTable(lambda: 0.0)
    table.record_host("new.host@address", 60, sequence=9)
    table.record_host("old.host@address", 60, sequence=1)
    copy.merge_records(table.get_records())
    copy.remove_host("old.host@address", 2)
    assert "address" in copy.describe_wait(1)
