"""`status` reports the hosts whose advertised address does not lead to them."""

import json
import socket

from tests.support.cluster import wait_until
from tests.support.operations import read_metrics


def list_errors(cluster):
    status = json.loads(cluster.run_command("status", "--json").stdout)
    return [failure["error"] for failure in status["failures"]]


def read_link_error_count(cluster):
    return read_metrics(cluster, cluster.origins[0])["weightcast_origin_fleet_link_error_hosts"]


def test_address_of_two_agents_is_reported_until_one_leaves(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, workers_per_agent=0, gateway_count=0)
    second_agent = cluster.add_agent("--advertise", cluster.agents[0].address)
    assert "several agents" in wait_until(lambda: list_errors(cluster))[0]
    wait_until(lambda: read_link_error_count(cluster) == 1)
    second_agent.kill()
    wait_until(lambda: not list_errors(cluster) and read_link_error_count(cluster) == 0)


def test_unreachable_relay_is_reported_until_it_leaves(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, workers_per_agent=0, gateway_count=0)
    with socket.socket() as unreachable_socket:
        unreachable_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unreachable_socket.getsockname()[1]}"
        second_agent = cluster.add_agent("--advertise", address)
        assert f"cannot connect to {address}" in wait_until(lambda: list_errors(cluster))[0]
        second_agent.kill()
        wait_until(lambda: not list_errors(cluster))
