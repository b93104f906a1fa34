"""Processes that report their loads and pin old versions, on real agents."""

import contextlib
import json
import multiprocessing
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until
from tests.support.operations import read_metrics
from weightcast.errors import (
    ConfigurationError,
    OperationTimeoutError,
    RequestRefusedError,
    VersionLoadError,
    VersionRevokedError,
    VersionUnavailableError,
)

ENGINE_PROGRAM = """
import sys, weightcast
versions = weightcast.LocalVersions(sys.argv[1], name="child")
versions.report_loaded_version(versions.wait_for_version())
pin = versions.pin_old_version(1)
print(flush=True)
sys.stdin.read()
"""


def create_weights(version, is_sparse=False):
    values = numpy.random.default_rng(0 if is_sparse else version).integers(1 << 15, size=1 << 19)
    values[0] = version
    return {"weight": values.astype(numpy.int16)}


def assert_pin_holds(pin, version, is_sparse=False):
    assert pin.version == version
    expected_values = create_weights(version, is_sparse)["weight"]
    assert numpy.array_equal(pin.load_tensors()["weight"].to_numpy(), expected_values)
    pin.check()


def read_status(cluster, *arguments):
    return json.loads(cluster.run_command("status", "--json", *arguments).stdout)


def read_origin_metric(cluster, name):
    return read_metrics(cluster, cluster.origins[0]).get(f"weightcast_origin_{name}")


@pytest.fixture
def start_host(start_cluster):
    """Returns a cluster with one agent, its publisher, a publish function, and its versions."""
    with contextlib.ExitStack() as stack:

        def start(model="default", **spec_fields):
            spec = {"origin_count": 1, "agent_count": 1, "workers_per_agent": 0, "gateway_count": 0}
            cluster = start_cluster(**spec | spec_fields, models=[model])
            publisher = stack.enter_context(weightcast.Publisher(model=model))
            directory = cluster.agents[0].data_directory
            versions = weightcast.LocalVersions(directory, model=model, name="own")
            stack.enter_context(versions)

            def publish_versions(*numbers, is_sparse=False):
                for version in numbers:
                    assert publisher.publish(create_weights(version, is_sparse)).version == version
                    versions.wait_for_version(version)

            return cluster, publisher, publish_versions, versions

        yield start


def test_a_reporting_process_counts_in_the_fleet_of_its_model(start_host):
    cluster, publisher, publish_versions, versions = start_host("policy")
    publish_versions(1, 2)
    with pytest.raises(OperationTimeoutError, match="0 of 0 workers"):
        publisher.wait_for_fleet(1, timeout_seconds=3)
    versions.report_loaded_version(1)
    publisher.wait_for_fleet(1)
    with pytest.raises(OperationTimeoutError, match=r"0 of 1 .*engine own on .* has version=1"):
        publisher.wait_for_fleet(2, timeout_seconds=3)
    totals = read_status(cluster, "--model", "policy")["totals"]
    assert (totals["own_engine_count"], totals["worker_count"], totals["max_lag"]) == (1, 0, 1)
    assert "Engines" in cluster.run_command("status").stdout
    assert read_status(cluster, "--model", "default")["totals"]["own_engine_count"] == 0
    wait_until(lambda: read_origin_metric(cluster, "fleet_own_engines") == 1)

    versions.report_load_failure(2, MemoryError("no device memory"))
    versions.report_loaded_version(1)
    with pytest.raises(VersionLoadError, match="version=2: MemoryError: no device memory"):
        publisher.wait_for_fleet(2)
    assert "engine own on" in cluster.run_command("status", "--model", "policy").stdout
    versions.report_loaded_version(2)
    publisher.wait_for_fleet(2)
    assert read_status(cluster, "--model", "policy")["failures"] == []

    for version in (3, -1, True, "2"):
        with pytest.raises(ConfigurationError, match=f"version={version!r}"):
            versions.report_loaded_version(version)
    versions.report_loaded_version(2, valid_seconds=0.01)
    wait_until(lambda: read_origin_metric(cluster, "fleet_failing_own_engines"))
    versions.report_loaded_version(None)
    wait_until(lambda: not read_origin_metric(cluster, "fleet_failing_own_engines"))


def test_reports_and_old_pins_last_until_their_process_exits(start_host):
    cluster, publisher, publish_versions, versions = start_host()
    agent = cluster.agents[0]

    def wait_for_engine_count(count):
        wait_until(lambda: read_status(cluster)["totals"]["own_engine_count"] == count)

    publish_versions(1)
    command = [sys.executable, "-c", ENGINE_PROGRAM, agent.data_directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        try:
            child.stdout.readline()
            wait_for_engine_count(1)
            publish_versions(2)
            versions.report_loaded_version(2)
            agent.kill()
            agent.start()
            wait_for_engine_count(2)
            publisher.wait_for_fleet(2, fraction=0.5)
            child.send_signal(signal.SIGSTOP)  # Like a load that holds the GIL.
            wait_until(lambda: "paused or hangs" in str(read_status(cluster)["failures"]))
            with pytest.raises(OperationTimeoutError, match=r"1 of 2 .*child on .* paused"):
                publisher.wait_for_fleet(2, timeout_seconds=3)
            assert read_status(cluster)["totals"]["max_lag"] == 1
            publish_versions(3, 4, 5)
            assert 1 in versions.list_resident_versions()
            child.send_signal(signal.SIGCONT)
            wait_until(lambda: not read_status(cluster)["failures"])
        finally:
            child.kill()
    publisher.wait_for_fleet(2)


@pytest.mark.parametrize("is_sparse", [False, True])
def test_an_old_version_is_restored_once_and_stays_during_publishes(start_host, is_sparse):
    cluster, _, publish_versions, versions = start_host()
    publish_versions(1, 2, is_sparse=is_sparse)
    weightcast.tag_version(2, "best")
    publish_versions(3, 4, 5, is_sparse=is_sparse)
    assert 2 not in versions.list_resident_versions()
    with versions.pin_old_version("best") as pin:
        publish_versions(6, 7, 8, 9, is_sparse=is_sparse)
        assert_pin_holds(pin, 2, is_sparse)
        with pytest.raises(OperationTimeoutError, match=r"no slot is free.*versions \[2\]"):
            versions.pin_old_version(1, timeout_seconds=3)
        metrics = read_metrics(cluster, cluster.agents[0])
        assert metrics["weightcast_agent_reloads_total"] == 1
        assert metrics["weightcast_agent_rebuilds_total"] == is_sparse
    with ThreadPoolExecutor(1) as executor:
        cluster.agents[0].pause()
        future = executor.submit(versions.pin_old_version, 1, timeout_seconds=120)
        cluster.agents[0].kill()
        cluster.agents[0].start()
        assert_pin_holds(future.result(), 1, is_sparse)


def test_each_version_that_cannot_be_pinned_has_its_error(start_host):
    cluster, _, publish_versions, versions = start_host(init_arguments=["--max-pin-seconds=1"])
    publish_versions(*range(1, 21))
    assert cluster.run_command("revoke", "17").returncode == 0
    (origin := cluster.origins[0]).command.append("--archive-limit-bytes=8000000")
    origin.restart()
    wait_until(lambda: cluster.is_healthy(origin))
    wait_until(lambda: read_origin_metric(cluster, "archive_first_version") > 1)
    versions.wait_for_version()
    for version, error_type, message in [
        (1, VersionUnavailableError, "archive"),
        (17, VersionRevokedError, "17 has been revoked"),
        (99, VersionUnavailableError, "not published; the latest is 20"),
        ("best", VersionUnavailableError, "there is no tag 'best'"),
        ("no tag", ConfigurationError, "is not a tag name"),
        (1 << 64, ConfigurationError, "is not an int from 1"),
    ]:
        with pytest.raises(error_type, match=message):
            versions.pin_old_version(version)
    with pytest.raises(VersionUnavailableError, match="expected other"):
        versions.pin_old_version(20, digest="other")


def test_a_forked_child_pins_an_old_version(start_host):
    _, _, publish_versions, versions = start_host()
    publish_versions(1, 2, 3, 4)
    child = multiprocessing.get_context("fork").Process(
        target=lambda: assert_pin_holds(versions.pin_old_version(1), 1), daemon=True
    )
    child.start()
    child.join(120)
    assert child.exitcode == 0


def test_a_replica_pins_an_old_version_that_each_host_has_pinned(start_cluster):
    cluster = start_cluster(origin_count=1, partition_count=2, workers_per_agent=0, gateway_count=0)
    with weightcast.Publisher(partition_count=2) as publisher, contextlib.ExitStack() as stack:
        leader, member = (
            stack.enter_context(
                weightcast.ReplicaVersions(
                    agent.data_directory, cluster.network.allocate_address(agent.host)
                )
            )
            for agent in cluster.agents
        )
        for version in range(1, 5):
            publisher.publish(create_weights(version) | {"zeros": numpy.zeros(1 << 17)})
            leader.wait_for_version(version)
            leader.pin_current_version().release()
        with pytest.raises(RequestRefusedError, match="this host has partition 1/2"):
            member.pin_old_version(1, timeout_seconds=3)
        for agent in cluster.agents:
            with pytest.raises(OperationTimeoutError) as error:
                leader.pin_old_version(1, timeout_seconds=2)
            local_versions = stack.enter_context(weightcast.LocalVersions(agent.data_directory))
            stack.enter_context(local_versions.pin_old_version(1))
        assert "partitions [1] of the replica do not have version=1" in str(error.value)
        assert_pin_holds(leader.pin_old_version(1), 1)


def test_a_host_with_two_slots_has_none_for_an_old_version(start_host):
    _, _, publish_versions, versions = start_host(agent_arguments=["--max-resident-versions", "2"])
    publish_versions(1, 2, 3)
    with pytest.raises(VersionUnavailableError, match="raise the agent's --max-resident-versions"):
        versions.pin_old_version(1)
