"""Hosts whose history, slots and engines have the versions that a restore loses."""

import json
import re

import pytest

import weightcast
from tests.agent.test_history import read_metric, wait_for_history
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.restore import back_up_origin, restore_cluster
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.config import MIB

REQUEST = {"prompt": "a", "max_tokens": 8, "seed": 0}
NEXT_VERSION = 10


@pytest.mark.parametrize("partition_count", [1, 2])
@pytest.mark.parametrize("worker_arguments", [[], ["--max-loaded-versions=1"]], ids=["many", "one"])
def test_no_lost_version_is_rebuilt_or_served(
    start_cluster, tmp_path, partition_count, worker_arguments
):
    cluster = start_cluster(
        origin_count=1,
        agent_count=2 * partition_count,
        partition_count=partition_count,
        worker_arguments=worker_arguments,
        init_arguments=["--lease-seconds=2"],
    )
    (gateway,), leaders = cluster.gateways, cluster.workers[::partition_count]
    words, outputs = {0: generate_bf16_words(2 * MIB)}, {}

    def complete(server, **fields):
        status, text = send_request(cluster, server, "/v1/completions", REQUEST | fields)
        output = json.loads(text)
        if status != 200:
            return output["error"]["code"]
        return output["weight_version"], output["weight_digest"], output["choices"]

    def wait_for_output(server, version: int):
        return wait_until(lambda: (output := complete(server))[0] == version and output)

    def publish_versions(versions) -> None:
        with weightcast.Publisher(partition_count=partition_count) as publisher:
            for version in versions:
                words[version] = perturb_words(words[version - 1], 0.01, seed=version)
                tensors = {"a": words[version][:MIB], "b": words[version][MIB:]}
                assert publisher.publish(tensors).version == version
                for leader in leaders:
                    outputs[version] = wait_for_output(leader, version)

    def assert_hosts_have_no_lost_version() -> None:
        for agent, offset in zip(cluster.agents, log_offsets, strict=True):
            assert read_metric(agent, "history_oldest_version") not in range(4, NEXT_VERSION)
            assert not list(agent.data_directory.glob("versions/[4-9]"))
            assert not re.search(r"(rebuilt|undo step:) version=[4-9]\b", agent.read_log()[offset:])

    def assert_lost_versions_are_refused() -> None:
        assert_hosts_have_no_lost_version()
        for version in range(4, NEXT_VERSION):
            assert complete(gateway, weight_version=version) == "version_unavailable"
            for leader in leaders:
                assert complete(leader, weight_version=version) == "version_unavailable"

    publish_versions([1, 2, 3])
    backup = back_up_origin(cluster, 0, tmp_path / "backup")
    publish_versions([4, 5, 6])
    for agent in cluster.agents:
        wait_for_history(agent, 1)
    status, text = send_request(cluster, gateway, "/v1/sessions", {"weight_version": 4})
    assert status == 200 and complete(gateway, weight_version=4) == outputs[4], text
    restore_cluster(cluster, backup, NEXT_VERSION)
    log_offsets = [len(agent.read_log()) for agent in cluster.agents]

    words[NEXT_VERSION] = words[3]
    for leader in leaders:
        assert wait_for_output(leader, NEXT_VERSION)[1:] == outputs[3][1:]
    assert_lost_versions_are_refused()
    cluster.agents[-1].restart(erase_data=True)  # It fetches its history again.
    publish_versions([11, 12])
    assert_lost_versions_are_refused()
    for version in (1, 3, 11):
        assert complete(gateway, weight_version=version) == outputs[version]
    assert_hosts_have_no_lost_version()
    assert not any("Traceback" in process.read_log() for process in cluster.processes)
