"""Replicas as real processes, through the HTTP API, the commands and the Python API."""

import json
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from unittest import mock

import numpy as np
import pytest

import weightcast
from tests.support.cluster import wait_until
from tests.support.http_api import compute_tokens, create_weights, publish_version
from weightcast.replica import leader as leader_module
from weightcast.replica.replica_versions import ReplicaPin

TENSOR_BOUNDS = [1, 8, 5000, 90_000, 90_100, 180_000]


def publish_partitions(version, partition_count, partition_of):
    parts = np.split(np.frombuffer(create_weights(version), np.uint8), TENSOR_BOUNDS)
    with weightcast.Publisher(
        partition_count=partition_count, partition_of=lambda name: partition_of(int(name))
    ) as publisher:
        assert publisher.publish({str(i): part for i, part in enumerate(parts)}).version == version


def send_request(cluster, server, path, body=None, session_id=None):
    request = urllib.request.Request(
        f"http://{server.address}{path}",
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {cluster.config.api_key}", "Content-Type": "application/json"},
    )
    if session_id:
        request.add_header("X-Weightcast-Session", session_id)
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        with error:
            return error.code, json.load(error)


def request_completion(cluster, server, token_count=1, session_id=None):
    body = {"prompt": "hello", "seed": 7, "max_tokens": token_count}
    return send_request(cluster, server, "/v1/completions", body, session_id)[1]


def read_replicas(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)["replicas"]


@pytest.mark.parametrize("read_bytes", [3000, 150_000])  # Most windows cross hosts at the second.
def test_outputs_equal_those_of_one_host_and_every_partition_is_read(start_cluster, read_bytes):
    cluster = start_cluster(
        origin_count=1,
        agent_count=3,
        partition_count=3,
        worker_arguments=[f"--step-read-bytes={read_bytes}"],
    )
    for version, partition_of in enumerate([lambda i: i % 3, lambda i: 2 - i // 3], start=1):
        publish_partitions(version, 3, partition_of)
        cluster.wait_until_serving()
        wait_until(
            lambda expected=version: (
                send_request(cluster, cluster.workers[0], "/health")[1]["weight_version"]
                == expected
            )
        )
        response = request_completion(cluster, cluster.gateways[0], 300)
        assert response["weight_version"] == version
        assert response["choices"][0]["token_ids"] == compute_tokens(
            version, "hello", 300, 7, read_bytes
        )
    byte_counts = [
        send_request(cluster, worker, "/v1/statistics")[1]["partition_read_bytes"]
        for worker in cluster.workers
    ]
    assert min(byte_counts) > 0
    assert sum(byte_counts) == 2 * 300 * read_bytes
    error = request_completion(cluster, cluster.workers[2])["error"]
    assert error["code"] == "not_replica_leader"
    assert cluster.workers[0].address in error["message"]
    assert send_request(cluster, cluster.gateways[0], "/health")[1]["admitting_worker_count"] == 1


def test_status_names_missing_and_duplicate_partitions_and_a_duplicate_takes_over(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=2, partition_count=3)
    publish_partitions(1, 3, lambda index: index % 3)
    wait_until(lambda: "partitions [2]" in str(request_completion(cluster, cluster.workers[0])))
    assert "no host has partitions [2]" in " ".join(cluster.run_command("status").stdout.split())

    cluster.add_agent()
    cluster.wait_until_serving()
    for index in (0, 2):
        cluster.add_agent(f"--partition={index}/3", "--replica=replica0")
    cluster.wait_until_listening(cluster.workers)
    wait_until(lambda: read_replicas(cluster)[0]["duplicate_partitions"] == [0, 2])
    (replica,) = read_replicas(cluster)
    assert (replica["leader_address"], replica["is_admitting"]) == (
        cluster.workers[0].address,
        True,
    )

    for index in (0, 2):
        cluster.agents[index].kill()
        cluster.workers[index].kill()
    choices = wait_until(lambda: request_completion(cluster, cluster.gateways[0], 9).get("choices"))
    assert choices[0]["token_ids"] == compute_tokens(1, "hello", 9, 7)


def test_replicas_whose_engines_hold_one_version_keep_and_reload_an_old_one(start_cluster):
    cluster = start_cluster(
        origin_count=1,
        agent_count=6,
        partition_count=2,
        worker_arguments=["--max-loaded-versions=1", "--load-seconds=0.2"],
    )
    gateway, leaders = cluster.gateways[0], cluster.workers[::2]

    def list_loaded_versions():
        return [send_request(cluster, w, "/v1/statistics")[1]["loaded_version"] for w in leaders]

    def check_session_turn():
        response = request_completion(cluster, gateway, 50, session_id)
        assert response["choices"][0]["token_ids"] == compute_tokens(1, "hello", 50, 7), response

    publish_partitions(1, 2, lambda index: index % 2)
    cluster.wait_until_serving()
    session_id = send_request(cluster, gateway, "/v1/sessions", {})[1]["session_id"]
    for version in range(2, 6):  # The keeper's hosts reuse the slot of version 1.
        publish_partitions(version, 2, lambda index: index % 2)
        wait_until(lambda head=version: sorted(list_loaded_versions()) == [1, head, head])
        check_session_turn()
    cluster.workers[2 * list_loaded_versions().index(1) + 1].kill()
    check_session_turn()


def test_engine_that_needs_the_whole_version_refuses_a_partition(start_cluster):
    arguments = ["--engine=external", "--server-type=vllm"]
    arguments += ["--server-command=false {directory} {name} --uds {socket}"]
    cluster = start_cluster(
        origin_count=1, gateway_count=0, partition_count=2, worker_arguments=arguments
    )
    publish_partitions(1, 2, lambda index: index % 2)
    cause = "part of a replica, and this engine needs the whole version"
    wait_until(lambda: cause in str(request_completion(cluster, cluster.workers[0])))


def test_python_api_pins_one_version_on_every_host(start_cluster):
    cluster = start_cluster(
        origin_count=1, agent_count=3, partition_count=3, workers_per_agent=0, gateway_count=0
    )
    publish_partitions(1, 3, lambda index: index % 3)
    with ExitStack() as stack:

        def open_versions(agent):
            address = cluster.network.allocate_address(agent.host)
            return stack.enter_context(weightcast.ReplicaVersions(agent.data_directory, address))

        leader, *members = map(open_versions, cluster.agents)
        leader.wait_for_version()
        with leader.pin_current_version() as pin:
            host_pins = [pin, *(member.get_pin(pin.pin_id) for member in members)]
            assert {(item.version, item.digest) for item in host_pins} == {(1, pin.digest)}
            tensors = sorted(item for part in host_pins for item in part.load_tensors().items())
            assert b"".join(tensor.data for _, tensor in tensors) == create_weights(1)
        wait_until(lambda: not any(item.is_valid() for item in host_pins))
        with pytest.raises(weightcast.RequestRefusedError, match="partition 1/3"):
            members[0].pin_current_version()

        first_pin = leader.pin_current_version()
        leader.report_state(lease_version=1)
        cluster.agents[2].pause()
        publish_partitions(2, 3, lambda index: index % 3)
        leader.wait_for_version(2)
        with pytest.raises(weightcast.RequestRefusedError, match=r"2\] .* not have version=2"):
            leader.pin_current_version(timeout_seconds=0.5)
        with pytest.raises(weightcast.RequestRefusedError, match="not every host"):
            leader.check_admission(2)
        assert leader.check_admission(1) == 2
        first_pin.check()
        cluster.agents[2].resume()

        evictions = []
        leader.add_eviction_callback(evictions.append)
        second_pin = leader.pin_current_version()
        assert second_pin.version == 2
        # No message tells the leader of this revocation, as when that is still in transit.
        with mock.patch.object(members[1].get_pin(second_pin.pin_id), "is_valid", lambda: False):
            assert second_pin.is_valid()
            with pytest.raises(weightcast.PinRevokedError, match="partition 2"):
                second_pin.check()

        members[0].close()
        with pytest.raises(weightcast.PinRevokedError, match="partition 1"):
            first_pin.check()
        wait_until(lambda: {item.version for item in evictions if item.is_urgent} == {1, 2})
        open_versions(cluster.agents[1])
        with leader.pin_current_version() as pin:
            assert pin.version == 2


@pytest.fixture
def replica_cluster(start_cluster):
    """One replica of two hosts, without workers, at version 1."""
    cluster = start_cluster(
        origin_count=1, agent_count=2, partition_count=2, workers_per_agent=0, gateway_count=0
    )
    publish_partitions(1, 2, lambda index: index % 2)
    return cluster


@pytest.fixture
def open_versions(replica_cluster):
    with ExitStack() as stack:

        def open_agent_versions(agent):
            address = replica_cluster.network.allocate_address(agent.host)
            return stack.enter_context(weightcast.ReplicaVersions(agent.data_directory, address))

        yield open_agent_versions


def try_pin_current_version(versions):
    with suppress(weightcast.RequestRefusedError):
        return versions.pin_current_version(timeout_seconds=0.5)


def test_timeout_of_a_pin_covers_all_its_attempts(replica_cluster, open_versions):
    leader = open_versions(replica_cluster.agents[0])
    leader.wait_for_version()
    with (
        mock.patch.object(
            ReplicaPin,
            "wait_until_complete",
            autospec=True,
            side_effect=ReplicaPin.wait_until_complete,
        ) as wait_until_complete,
        pytest.raises(weightcast.RequestRefusedError, match="no link from partitions"),
    ):
        leader.pin_current_version(timeout_seconds=0.3)
    assert sum(call.args[1] for call in wait_until_complete.call_args_list) < 0.4


def test_pin_that_waits_for_a_slow_member_is_admitted_after_a_newer_publish(
    replica_cluster, open_versions
):
    leader, member = map(open_versions, replica_cluster.agents)
    leader.wait_for_version()
    leader.pin_current_version().release()
    replica_cluster.agents[1].pause()
    for version in (2, 3):
        publish_partitions(version, 2, lambda index: index % 2)
        leader.wait_for_version(version)
    with ThreadPoolExecutor(1) as pool:
        try:
            pending_pin = pool.submit(leader.pin_current_version)
            wait_until(lambda: member.member.leader_state.target_version == 3)
            publish_partitions(4, 2, lambda index: index % 2)
            leader.wait_for_version(4)
            assert leader.read_admission_record().lease_version == 3
        finally:
            replica_cluster.agents[1].resume()
        assert pending_pin.result().version in (3, 4)


def test_standby_replaces_a_member_whose_agent_has_died(
    replica_cluster, open_versions, monkeypatch
):
    monkeypatch.setattr(leader_module, "STANDBY_TAKEOVER_SECONDS", 0.5)
    leader, _ = map(open_versions, replica_cluster.agents)
    leader.wait_for_version()
    old_pin = leader.pin_current_version()
    replica_cluster.add_agent("--partition=1/2", "--replica=replica0")
    standby = open_versions(replica_cluster.agents[2])
    wait_until(lambda: "already serves" in standby.member.link_error)
    old_pin.check()

    replica_cluster.agents[1].kill()
    publish_partitions(2, 2, lambda index: index % 2)
    leader.wait_for_version(2)

    pin = wait_until(lambda: try_pin_current_version(leader))
    assert standby.get_pin(pin.pin_id).version == 2
    assert not old_pin.is_valid()


def test_lagging_standby_admits_nothing_if_the_origins_name_it(replica_cluster, open_versions):
    leader, member = map(open_versions, replica_cluster.agents)
    leader.wait_for_version()
    leader.pin_current_version().release()
    replica_cluster.add_agent("--partition=0/2", "--replica=replica0")
    standby = open_versions(replica_cluster.agents[2])
    standby.wait_for_version()
    replica_cluster.agents[2].pause()
    with weightcast.LocalVersions(replica_cluster.agents[1].data_directory) as member_host:
        member_host.wait_for_version()
        old_pin = member_host.pin_version(1)
        publish_partitions(2, 2, lambda index: index % 2)
        leader.wait_for_version(2)
        assert leader.pin_current_version().version == 2

        membership = member._select_membership(None)
        wrong_membership = membership._replace(leader_address=standby._listen_address)
        member._select_membership = lambda _: wrong_membership
        member.announce_changes()
        wait_until(lambda: standby.leader.members)
        try:
            with pytest.raises(weightcast.RequestRefusedError, match="floor_version=2"):
                standby.pin_current_version()
        finally:
            replica_cluster.agents[2].resume()
        old_pin.release()
    assert wait_until(lambda: try_pin_current_version(standby)).version == 2


@pytest.mark.parametrize("is_admitted", [False, True])
def test_new_link_permits_the_previous_version_unless_the_next_was_admitted(
    replica_cluster, open_versions, is_admitted
):
    leader, member = map(open_versions, replica_cluster.agents)
    leader.wait_for_version()
    leader.pin_current_version().release()
    leader.report_state(lease_version=1)
    wait_until(lambda: member.member.leader_state.lease_version and member.member._has_served)
    publish_partitions(2, 2, lambda index: index % 2)
    leader.wait_for_version(2)
    with leader.pin_version(2) as pin:  # An engine pins a version before it fails to load it.
        if is_admitted:  # The leader then does not know of it, like a standby.
            pin.wait_until_recorded(60)
    member.close()
    wait_until(lambda: not leader.leader.members)
    open_versions(replica_cluster.agents[1])
    wait_until(lambda: not leader.describe_wait(1))
    with leader.pin_version(1):
        if is_admitted:
            with pytest.raises(weightcast.RequestRefusedError, match="floor_version=2"):
                leader.check_admission(1)
        else:
            assert leader.check_admission(1) == 2


LEADER_SCRIPT = """
import sys, weightcast
with weightcast.ReplicaVersions(*sys.argv[1:]) as versions:
    versions.wait_for_version()
    print(versions.pin_current_version().version, flush=True)
    input()
"""


def test_standby_replaces_a_hung_leader_and_remains_the_leader(replica_cluster, open_versions):
    cluster = replica_cluster
    member = open_versions(cluster.agents[1])
    cluster.add_agent("--partition=0/2", "--replica=replica0")
    first_agent, second_agent = sorted(cluster.agents[::2], key=lambda agent: agent.address)
    address = cluster.network.allocate_address(first_agent.host)
    command = [sys.executable, "-c", LEADER_SCRIPT, first_agent.data_directory, address]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"1\n"
            standby = open_versions(second_agent)
            process.send_signal(signal.SIGSTOP)
            pin = wait_until(lambda: try_pin_current_version(standby))

            process.send_signal(signal.SIGCONT)
            wait_until(lambda: read_replicas(cluster)[0]["duplicate_partitions"] == [0])
            assert read_replicas(cluster)[0]["leader_address"] != address
            pin.check()
            assert member.get_pin(pin.pin_id).version == 1
        finally:
            process.kill()


def test_revocation_during_a_check_is_reported_as_one(replica_cluster, open_versions):
    leader, _ = map(open_versions, replica_cluster.agents)
    pin = wait_until(lambda: try_pin_current_version(leader))
    check_known_state = pin._check_known_state

    def check_and_revoke():
        check_known_state()
        pin._is_revoked = True  # As the event loop's thread does when a member is lost.

    with (
        mock.patch.object(pin, "_check_known_state", check_and_revoke),
        pytest.raises(weightcast.PinRevokedError),
    ):
        pin.check()


def test_hosts_with_whole_versions_serve_an_unpartitioned_version_as_one_worker(start_cluster):
    cluster = start_cluster(origin_count=1, partition_count=2, agent_arguments=["--whole-versions"])
    publish_version(1)
    cluster.wait_until_serving()
    response = request_completion(cluster, cluster.gateways[0], 20)
    assert response["choices"][0]["token_ids"] == compute_tokens(1, "hello", 20, 7)
    assert request_completion(cluster, cluster.workers[1])["error"]["code"] == "not_replica_leader"
    with weightcast.LocalVersions(cluster.agents[1].data_directory) as versions:
        versions.wait_for_version()
        with versions.pin_current_version() as pin:
            assert pin.load_tensors()["weight"].data == create_weights(1)
