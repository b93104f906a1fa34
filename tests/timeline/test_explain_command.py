"""`explain` and `versions` on real processes. No assertion puts an upper limit on a duration."""

import json
import time

import numpy as np
import pytest

import weightcast
from tests.support.adapters import STEP_READ_BYTES, AdapterRun
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from weightcast.timeline.host_recorder import MIN_PAUSE_SECONDS
from weightcast.transport.certificates import create_certificates


def run_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def wait_for_explanation(cluster, *arguments, **expected_counts):
    """Return the JSON once it has `expected_counts` of hosts, and no host in another state."""

    def read_if_expected():
        explanation = json.loads(run_command(cluster, "explain", *arguments, "--json"))
        print(explanation)
        counts = {state: count for state, count in explanation["host_counts"].items() if count}
        return counts == expected_counts and explanation

    return wait_until(read_if_expected, 180)


def wait_for_text(cluster, text, *arguments):
    wait_until(lambda: text in run_command(cluster, "explain", *arguments), 180)


def get_host(explanation, agent):
    return next(host for host in explanation["hosts"] if host["address"] == agent.address)


def publish_weights(publisher, seed):
    return publisher.publish({"weight": np.random.default_rng(seed).random(300_000)}).version


def test_it_names_a_paused_agent_and_a_paused_engine(start_cluster, request):
    cluster = start_cluster(origin_count=1, gateway_count=0, zone_count=2)
    paused_agent, other_agent = cluster.agents
    (paused_worker,) = cluster.get_agent_workers(other_agent)
    request.addfinalizer((publisher := weightcast.Publisher()).close)
    publish_weights(publisher, 1)
    cluster.wait_until_serving()
    wait_until(lambda: len(json.loads(run_command(cluster, "status", "--json"))["hosts"]) == 2)
    paused_agent.pause()
    paused_worker.pause()
    publish_weights(publisher, 2)
    publish_end_seconds = time.monotonic()

    def read_engine_waits():
        explanation = wait_for_explanation(cluster, "2", unfinished=1, unreachable=1)
        assert "no reply within" in get_host(explanation, paused_agent)["error"]
        assert explanation["fleet"]["stages"]["engine_load"]["last"] is None
        return [(wait["cause"], wait["peer"]) for wait in explanation["peer_waits"]]

    assert wait_until(read_engine_waits, 180) == [("engine", paused_worker.address)]
    paused_seconds = time.monotonic() - publish_end_seconds
    assert paused_seconds > MIN_PAUSE_SECONDS  # The query of the paused agent has timed out.
    paused_agent.resume()
    paused_worker.resume()

    explanation = wait_for_explanation(cluster, "2", ready=2)
    assert {"encode", "commit"} < explanation["learner_stage_seconds"].keys()
    assert {zone: group["host_count"] for zone, group in explanation["zones"].items()} == {
        "zone0": 1,
        "zone1": 1,
    }
    for host in explanation["hosts"]:
        ends = host["stage_seconds"]
        assert ends["transfer"] <= ends["verification"] <= ends["activation"] <= ends["engine_load"]
        assert host["received_bytes"] > 1_000_000
        total_seconds = sum(wait["seconds"] for wait in host["waits"])
        assert total_seconds == pytest.approx(
            ends["engine_load"] - min(0, ends["notice"]), abs=1e-3
        )
    waits = {w["cause"]: w["seconds"] for w in get_host(explanation, paused_agent)["waits"]}
    assert waits["pause"] > paused_seconds / 2
    wait_for_text(cluster, "s for its paused or starved agent", "latest")


def test_it_covers_tags_rollbacks_revocations_and_restarts_with_tls(start_cluster, tmp_path):
    cluster = start_cluster(
        origin_count=1,
        agent_count=1,
        gateway_count=0,
        models=["policy"],
        tls=create_certificates(tmp_path, ["127.0.0.1"], "server", 1),
        ip_address="127.0.0.1",
    )
    model_option, (origin,), (agent,) = "--model=policy", cluster.origins, cluster.agents
    with weightcast.Publisher(model="policy") as publisher:
        for seed in range(3):
            publisher.wait_for_fleet(publish_weights(publisher, seed), timeout_seconds=120)
    run_command(cluster, "tag", "2", "good", model_option)
    run_command(cluster, "rollback", "2", model_option)
    run_command(cluster, "revoke", "3", model_option)

    tagged = wait_for_explanation(cluster, "good", model_option, ready=1)
    assert (tagged["model"], tagged["version"], tagged["is_revoked"]) == ("policy", 2, False)
    rollback = wait_for_explanation(cluster, "latest", model_option, ready=1)
    assert (rollback["rollback_version"], rollback["learner_stage_seconds"]) == (2, {})
    wait_for_text(cluster, "It has been revoked", "3", model_option)
    result = cluster.run_command("explain", "5", model_option)
    assert result.returncode == 1
    assert "version 5 is not published; the latest is 4" in result.stderr

    origin.restart()
    explanation = wait_for_explanation(cluster, "2", model_option, ready=1)
    assert (explanation["commit_source"], explanation["learner_stage_seconds"]) == ("hosts", {})
    agent.restart()
    explanation = wait_for_explanation(cluster, "4", model_option, started_later=1)
    assert explanation["commit_source"] is None
    wait_for_text(cluster, "No process remembers its commit", "4", model_option)


def test_versions_lists_size_delta_bytes_and_activation_time(start_cluster):
    cluster = start_cluster(agent_count=1, gateway_count=0)
    weight, rows = np.random.default_rng(0).random(300_000), []

    def publish_and_read_activation_time():
        """A version has none if the planner had not settled at its commit."""
        weight[0] += 1
        version = publisher.publish({"weight": weight}).version
        publisher.wait_for_fleet(version, timeout_seconds=120)
        rows[:] = json.loads(run_command(cluster, "versions", "--json"))
        return version > 1 and rows[-1]["activation_seconds"] is not None

    with weightcast.Publisher() as publisher:
        wait_until(publish_and_read_activation_time, 180)
        delta_bytes = publisher.metrics.get_totals()["encoded_bytes"]
    assert sum(row["delta_bytes"] for row in rows) == delta_bytes
    assert 0 < 100 * rows[-1]["delta_bytes"] < weight.nbytes < rows[-1]["size_bytes"]
    assert rows[-1]["activation_seconds"] >= 0
    run_command(cluster, "rollback", "1")
    assert " 2.4 MB    0 bytes " in run_command(cluster, "versions").splitlines()[-1]


def test_an_adapter_counts_only_the_hosts_that_use_it(start_cluster, tmp_path):
    cluster = start_cluster(
        origin_count=1,
        agent_count=1,
        agent_arguments=["--adapter-cache-bytes=1000000"],
        worker_arguments=[f"--step-read-bytes={STEP_READ_BYTES}"],
    )
    run = AdapterRun(tmp_path)
    run.publish_base()
    run.publish_adapter("math")
    cluster.wait_until_serving()
    wait_for_text(cluster, "No host uses the adapter.", "1", "--model=math")

    body = {"model": "math", "prompt": "a", "max_tokens": 1}
    (gateway,) = cluster.gateways
    wait_until(lambda: send_request(cluster, gateway, "/v1/completions", body)[0] == 200)
    run.publish_adapter("math")
    explanation = wait_for_explanation(cluster, "2", "--model=math", ready=1)
    assert explanation["base"] == "default:1"
    assert explanation["hosts"][0]["received_bytes"] > 0

    directory = run.save_adapter(rank=1024)
    run.publish_directory(directory, "math", base=("default", 1), allow_schema_change=True)
    wait_for_text(cluster, "--adapter-cache-bytes", "3", "--model=math")
    wait_for_text(cluster, "waited most for a retry after an error", "3", "--model=math")
