import json

import pytest
import typer

from tests.support.cluster import wait_until
from tests.support.http_api import publish_version
from tests.support.operations import (
    assert_refused,
    create_release_command,
    is_healthy,
    prepare_client_commands,
    run_commands,
    send_request,
)
from weightcast.cli.main import print_version
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.transport import handshake, websocket
from weightcast.versions.layout import LAYOUT_FORMAT_VERSION

OTHER_VERSION = 99
OTHER_TRANSPORT = create_release_command("transport.handshake", "PROTOCOL_VERSION", OTHER_VERSION)


def restart_as_release(process, release_command):
    process.command[:3] = release_command
    process.restart()


def wait_for_refusal(cluster, server, *expected_texts):
    def is_refused():
        status, text = send_request(cluster, server, "/v1/completions", {"prompt": "a"})
        return status == 503 and all(expected in text for expected in expected_texts)

    wait_until(is_refused)


def test_commands_and_agents_of_another_release_fail_with_both_versions(start_cluster, tmp_path):
    cluster = start_cluster(agent_count=1)
    commands = prepare_client_commands(cluster, tmp_path)
    expected = f"protocol_version={handshake.PROTOCOL_VERSION} and refuses protocol_version=99"
    assert_refused(run_commands(commands, cluster.environment, OTHER_TRANSPORT), expected)
    restart_as_release(cluster.agents[0], OTHER_TRANSPORT)
    assert cluster.agents[0].wait_for_exit() == 1
    assert expected in cluster.agents[0].read_log(1)
    restart_as_release(cluster.gateways[0], OTHER_TRANSPORT)
    wait_for_refusal(cluster, cluster.gateways[0], expected)


def test_an_origin_of_another_release_is_reported_and_left_out(start_cluster):
    cluster = start_cluster(agent_count=1)
    origin = cluster.origins[0]
    restart_as_release(origin, OTHER_TRANSPORT)
    wait_until(lambda: "refuses protocol_version=99" in origin.read_log())
    publish_version(1)
    cluster.wait_until_serving()
    status = json.loads(cluster.run_command("status", "--json").stdout)
    assert "uses protocol_version=99" in status["origins"][0]["error"]
    assert send_request(cluster, origin, "/health")[0] == 503


def test_a_gateway_names_the_link_version_of_a_worker(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1)
    release = create_release_command("transport.websocket", "PROTOCOL_VERSION", str(OTHER_VERSION))
    restart_as_release(cluster.workers[0], release)
    publish_version(1)
    expected = f"protocol_version=99 and refuses protocol_version={websocket.PROTOCOL_VERSION}"
    wait_for_refusal(cluster, cluster.gateways[0], expected)
    assert "Traceback" not in cluster.gateways[0].read_log()


def test_a_worker_refuses_until_its_agent_runs_the_same_release(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, gateway_count=0)
    (agent,), (worker,) = cluster.agents, cluster.workers
    publish_version(1)
    cluster.wait_until_serving()
    release = create_release_command("versions.layout", "LAYOUT_FORMAT_VERSION", OTHER_VERSION)
    restart_as_release(agent, release)
    wait_for_refusal(cluster, worker, "format_version=99", f"uses {LAYOUT_FORMAT_VERSION}")
    assert "incompatible agent" in worker.read_log()
    restart_as_release(agent, WEIGHTCAST_COMMAND)
    wait_until(lambda: is_healthy(cluster, worker))
    assert "Traceback" not in worker.read_log() + agent.read_log()


def test_version_option_tells_builds_of_one_release_apart(monkeypatch, capsys):
    def read_version():
        with pytest.raises(typer.Exit):
            print_version(True)
        return capsys.readouterr().out

    texts = [read_version()]
    for name in (
        "transport.handshake.PROTOCOL_VERSION",
        "transport.websocket.PROTOCOL_VERSION",
        "versions.layout.LAYOUT_FORMAT_VERSION",
    ):
        monkeypatch.setattr(f"weightcast.{name}", 1000)
        texts.append(read_version())
    assert len(set(texts)) == 4
