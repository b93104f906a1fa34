"""Each outage shows its cause in `status`, the gateway's error, `/health` and a metric."""

import asyncio
import json

import numpy as np
import pytest

import weightcast
from tests.support.cluster import wait_until
from tests.support.http_api import get_token_ids, open_http_api, publish_version
from tests.support.operations import is_healthy, read_metrics, send_request
from weightcast.errors import (
    InsufficientSpaceError,
    RequestAbortedError,
    RequestRefusedError,
    WeightcastError,
)
from weightcast.gateway.worker_link import LinkPool
from weightcast.sessions.client import SessionClient
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


def read_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


def wait_for_status(cluster, predicate):
    return wait_until(lambda: predicate(status := read_status(cluster)) and status)


def read_status_text(cluster) -> str:
    return cluster.run_command("status", environment={"COLUMNS": "1000"}).stdout


def request_completion(cluster):
    body = {"prompt": "a", "max_tokens": 1}
    status, text = send_request(cluster, cluster.gateways[0], "/v1/completions", body)
    return status, json.loads(text)


def restart_on_tmpfs(server, size: str) -> None:
    """Only `server` sees the mount, which ends with it."""
    script = f'mount -t tmpfs -o size={size} test "$0" && exec "$@"'
    namespace = ["unshare", "--map-root-user", "--mount"]
    server.command[:0] = [*namespace, "sh", "-c", script, str(server.data_directory)]
    server.restart()


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(
        origin_count=1, agent_count=1, init_arguments=["--min-lease-seconds=60"]
    )
    publish_version(1)
    cluster.wait_until_serving()
    return cluster


def test_version_that_no_engine_can_open(cluster):
    (origin,), (worker,) = cluster.origins, cluster.workers
    with weightcast.Publisher() as publisher:
        for version in range(2, 6):
            publisher.publish({"weight": np.zeros(0, np.uint8)}, allow_schema_change=True)
            cause = f"version={version}: the version has no tensor bytes"
            status = wait_for_status(cluster, lambda s, c=cause: c in str(s["failures"]))
            totals, is_served = status["totals"], version <= 4
            assert totals["max_lag"] == version - 1
            assert totals["admitting_host_count"] == totals["admitting_worker_count"] == is_served
            assert request_completion(cluster)[1].get("weight_version") == (is_served or None)
    http_status, response = request_completion(cluster)
    assert (http_status, response["error"]["code"]) == (503, "version_lag_exceeded")
    assert cause in response["error"]["message"]
    assert f"worker {worker.address}: the engine cannot open {cause}" in read_status_text(cluster)
    assert cause in send_request(cluster, cluster.gateways[0], "/health")[1]
    assert read_metrics(cluster, origin)["weightcast_origin_fleet_failing_workers"] == 1
    assert read_metrics(cluster, worker)["weightcast_worker_serving_version"] == 1


def test_paused_worker_and_host_without_workers(cluster):
    (worker,) = cluster.workers
    worker.pause()
    status = wait_for_status(cluster, lambda status: status["failures"])
    assert status["failures"][0]["reporters"] == [f"worker {worker.address}"]
    assert status["totals"]["refusing_host_counts"] == {"workers_refuse": 1}
    wait_until(
        lambda: "paused or hangs" in send_request(cluster, cluster.gateways[0], "/health")[1]
    )
    worker.resume()
    status = wait_for_status(cluster, lambda status: status["totals"]["admitting_host_count"])
    assert status["failures"] == []
    worker.kill()
    wait_for_status(cluster, lambda status: status["hosts"][0]["refusal_code"] == "no_worker")
    with weightcast.LocalVersions(cluster.agents[0].data_directory):
        wait_for_status(cluster, lambda status: status["hosts"][0]["is_admitting"])


def test_full_tmpfs(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1)
    (origin,), (agent,) = cluster.origins, cluster.agents
    restart_on_tmpfs(agent, "64k")
    publish_version(1)
    status = wait_for_status(cluster, lambda status: status["failures"])
    cause = status["hosts"][0]["update_error"]
    assert "space" in cause and str(agent.data_directory) in cause
    assert f"agent {agent.address}: {cause}" in read_status_text(cluster)
    assert cause in send_request(cluster, agent, "/health")[1]
    wait_until(lambda: cause in request_completion(cluster)[1]["error"]["message"])
    assert read_metrics(cluster, origin)["weightcast_origin_fleet_failing_hosts"] == 1


def test_publish_that_waits_for_the_lease_of_a_silent_host(cluster):
    (origin,), (agent,) = cluster.origins, cluster.agents
    agent.pause()
    for version in (2, 3, 4):
        publish_version(version)
    with weightcast.Publisher() as publisher, pytest.raises(WeightcastError, match=agent.address):
        publisher.publish({"weight": np.zeros(200_000, np.uint8)}, timeout_seconds=3)
    assert agent.address in read_status(cluster)["origins"][0]["lease_wait"]
    assert "version 5 waits at most 60 s" in read_status_text(cluster)
    assert read_metrics(cluster, origin)["weightcast_origin_publish_waiting"] == 1
    agent.resume()
    publish_version(5)
    assert read_status(cluster)["origins"][0]["lease_wait"] == ""


def test_gateway_with_a_frozen_roster_asks_a_worker(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, should_initialize=False)
    assert cluster.run_command("init", "--lease-seconds=2").returncode == 0
    publish_version(1)
    cluster.wait_until_serving()
    (gateway,) = cluster.gateways
    cluster.origins[0].kill()
    wait_until(lambda: "lease_expired" in send_request(cluster, gateway, "/health")[1])
    assert not is_healthy(cluster, gateway)
    assert read_metrics(cluster, gateway)["weightcast_gateway_roster_age_seconds"] > 2


def test_gateway_that_no_worker_accepts(cluster):
    (gateway,) = cluster.gateways
    gateway.command[:0] = ["env", f"WEIGHTCAST_API_KEY={'k' * 16}"]
    gateway.restart()
    wait_until(
        lambda: (
            "WEIGHTCAST_API_KEY" in send_request(cluster, gateway, "/health", api_key="k" * 16)[1]
        )
    )
    assert read_metrics(cluster, gateway)["weightcast_gateway_admitting_workers"] == 0


def test_origin_without_space(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0, should_initialize=False)
    (origin,) = cluster.origins
    restart_on_tmpfs(origin, "8m")
    assert cluster.run_command("init").returncode == 0
    weights = {"weight": np.random.default_rng(0).integers(256, size=16 << 20, dtype=np.uint8)}
    with weightcast.Publisher() as publisher, pytest.raises(InsufficientSpaceError):
        publisher.publish(weights)
    (status,) = read_status(cluster)["origins"]
    assert (status["state"], "bytes" in status["error"]) == ("out_of_space", True)
    assert "storage_error" in send_request(cluster, origin, "/health")[1]
    assert read_metrics(cluster, origin)["weightcast_origin_out_of_space"] == 1


@pytest.mark.parametrize(("version", "cause"), [(1, "now has digest="), (2, "is not published")])
async def test_session_on_weights_that_the_log_has_lost(cluster, version, cause):
    async with OriginConnections(cluster.config, Role.FLEET) as origins:
        session = await SessionClient(origins).create_session(version, "0" * 64)
    async with weightcast.Client() as client, open_http_api(cluster) as api:
        with pytest.raises(RequestAbortedError, match=f"no longer has its digest=0+: .*{cause}"):
            await client.generate("a", session=session.session_id)
        (event, *_) = await (await api.open_stream(prompt="a", max_tokens=1)).read()
        resume = {"resume_token": event["resume_token"], "token_ids": get_token_ids([event])}
        status, response = await api.complete(
            session_id=session.session_id, prompt="a", max_tokens=1, resume=resume
        )
        assert (status, "session is pinned" in response["error"]["message"]) == (400, True)


async def test_client_whose_routing_has_failed_ends_its_requests(cluster, monkeypatch):
    should_fail = asyncio.Event()

    async def fail_on_request(_) -> None:
        await should_fail.wait()
        raise RuntimeError("injected")

    monkeypatch.setattr(LinkPool, "run", fail_on_request)
    async with weightcast.Client() as client:
        with pytest.raises(RequestAbortedError, match="routing has stopped"):
            async for _ in client.stream("a", max_tokens=1_000_000):
                should_fail.set()
        with pytest.raises(RequestRefusedError, match="injected"):
            await client.generate("a")
