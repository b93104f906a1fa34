"""`Publisher.wait_for_fleet`, and the lookup of versions by metadata."""

import json

import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until
from weightcast.fleet.messages import HostReport
from weightcast.fleet.readiness import ReadinessTracker, compute_readiness
from weightcast.format.partition import Partition
from weightcast.versions.state import HostState, WorkerState


def create_weights(value):
    return {"weight": numpy.full(1024, value, numpy.float32)}


def read_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


def test_wait_for_fleet_returns_once_the_fraction_admits_the_version(start_cluster):
    cluster = start_cluster(agent_count=0, gateway_count=0)
    with weightcast.Publisher() as publisher:
        publisher.publish(create_weights(1))
        with pytest.raises(weightcast.OperationTimeoutError, match="0 of 0 workers"):
            publisher.wait_for_fleet(1, timeout_seconds=2)
        with pytest.raises(weightcast.VersionUnavailableError, match="2 is not published"):
            publisher.wait_for_fleet(2)
        with pytest.raises(weightcast.ConfigurationError, match="fraction=0"):
            publisher.wait_for_fleet(1, fraction=0)

        cluster.add_agent()
        publisher.wait_for_fleet(publisher.publish(create_weights(2)).version)
        newest = read_status(cluster)["versions"][-1]
        assert (newest["version"], newest["serving_worker_count"]) == (2, 1)
        publisher.wait_for_fleet(1)

        cluster.add_agent("--partition", "0/2", "--replica", "incomplete")
        wait_until(lambda: read_status(cluster)["totals"]["worker_count"] == 2)
        publisher.wait_for_fleet(2, fraction=0.5)
        with pytest.raises(weightcast.OperationTimeoutError, match="1 of 2 workers"):
            publisher.wait_for_fleet(2, timeout_seconds=3)


def test_wait_for_fleet_raises_the_load_error_until_a_good_version(start_cluster, tmp_path):
    start_cluster(agent_count=1, gateway_count=0)
    (path := tmp_path / "model.bin").write_bytes(b"no tensors")
    with weightcast.Publisher() as publisher:
        with pytest.raises(weightcast.VersionLoadError, match=r"version=1.*tensor"):
            publisher.wait_for_fleet(publisher.publish(path).version)
        published = publisher.publish(create_weights(1), allow_schema_change=True)
        publisher.wait_for_fleet(published.version)


def test_readiness_counts_only_workers_that_take_new_requests():
    workers = (
        WorkerState("ready", serving_version=5),
        WorkerState("keeper", serving_version=3, kept_version=3),
        WorkerState("draining", serving_version=4, is_draining=True),
        WorkerState("failed", serving_version=4, engine_error="bad 5", error_version=5),
        WorkerState("failed earlier", serving_version=3, engine_error="bad 4", error_version=4),
    )
    hosts = [
        HostState(5, is_admitting=True, workers=workers, partition=Partition(index, 2))
        for index in range(2)
    ]
    readiness = compute_readiness([HostReport("host", "", host) for host in hosts], 5)
    assert (readiness.worker_count, readiness.ready_count, readiness.failed_count) == (3, 1, 1)


def test_departed_worker_that_was_not_ready_counts_until_its_host_could_have_returned():
    def create_report(version):
        workers = (WorkerState("worker", serving_version=version),)
        return HostReport("host", "", HostState(5, is_admitting=True, workers=workers))

    tracker, remaining_hosts = ReadinessTracker(5), {"a": create_report(5)}
    tracker.update_readiness(remaining_hosts | {"b": create_report(5), "c": create_report(4)}, 0.0)
    for now_seconds, expected_count in [(0.1, 2), (2.9, 2), (3.1, 1)]:
        readiness = tracker.update_readiness(remaining_hosts, now_seconds)
        assert (readiness.ready_count, readiness.worker_count) == (1, expected_count)


async def test_versions_are_found_by_metadata_inside_an_event_loop(start_cluster):
    cluster = start_cluster(agent_count=0, gateway_count=0)
    with weightcast.Publisher() as publisher:
        for run, step in [("a", 10), ("a", 20), ("b", 20), ("b", None)]:
            publisher.publish(create_weights(0), {"run": run, "global_steps": step})
        publisher.publish(create_weights(0))

    def find_numbers(**metadata):
        return [published.version for published in weightcast.find_versions(metadata)]

    assert find_numbers() == [1, 2, 3, 4, 5]
    assert find_numbers(global_steps=20) == [2, 3]
    assert find_numbers(global_steps=None) == [4]
    assert find_numbers(global_steps=10, run="b") == []
    arguments = ["versions", "--metadata", "global_steps=20", "--metadata"]
    (record,) = json.loads(cluster.run_command(*arguments, "run=b", "--json").stdout)
    assert record["version"] == 3
    assert cluster.run_command(*arguments, "run=c").stdout == "No version has that metadata.\n"


def test_find_versions_accepts_every_json_text_of_a_number(cluster):
    with weightcast.Publisher() as publisher:
        publisher.publish({"w": numpy.ones(1)}, {"lr": 1e-6, "step": 1, "betas": [0.9, 0.99]})
    for items in ({"lr": "1e-6"}, {"lr": "0.000001"}, {"step": "1.0"}, {"betas": "[0.9,0.99]"}):
        assert len(weightcast.find_versions(items)) == 1
    for items in ({"lr": "1e-5"}, {"lr": "low"}, {"step": "true"}):
        assert weightcast.find_versions(items) == []
