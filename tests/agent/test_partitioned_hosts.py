"""Agents that hold one partition, in real clusters with each kind of archive."""

import json
import re

import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until
from weightcast.format.partition import Partition

TENSOR_SIZE = 2 << 20


class PartitionedCluster:
    """Agents 0 and 2 hold partition 0/2, agents 1 and 3 hold 1/2, and agent 4 holds both."""

    def __init__(self, cluster, extra_files):
        self.cluster, self._extra_files = cluster, extra_files
        self.partitions = {}
        for index in range(4):
            self.add_agent(f"{index % 2}/2", f"replica{index // 2}")
        self.add_agent("0/1", "")
        cluster.wait_until_listening(cluster.agents)
        self._generator = numpy.random.default_rng(0)
        self.weights = {
            f"layer{index}": self._generator.integers(1 << 16, size=TENSOR_SIZE // 2, dtype="u2")
            for index in range(4)
        }
        self.publisher = self.create_publisher()
        self.tensor_partitions = {name: index % 2 for index, name in enumerate(self.weights)}

    def create_publisher(self):
        return weightcast.Publisher(partition_count=2, partition_of=self.get_partition)

    def get_partition(self, name):
        return self.tensor_partitions[name]

    def add_agent(self, partition, replica):
        agent = self.cluster.add_agent("--partition", partition, "--replica", replica)
        self.partitions[agent] = Partition.parse(partition)
        return agent

    def publish_update(self):
        for tensor in self.weights.values():
            tensor[self._generator.integers(len(tensor), size=len(tensor) // 100)] += 1
        return self.publisher.publish(self.weights, extra_files=self._extra_files)

    def assert_served(self, published, *agents):
        for agent in agents or self.partitions:
            partition = self.partitions[agent]
            with weightcast.LocalVersions(agent.data_directory) as versions:
                versions.wait_for_version(published.version, timeout_seconds=60)
                with versions.pin_current_version() as pin:
                    assert (pin.partition, pin.digest) == (partition, published.digest)
                    assert (pin.directory / "tokenizer.json").read_text() == "{}"
                    assert {n: bytes(t.data) for n, t in pin.load_tensors().items()} == {
                        name: tensor.tobytes()
                        for name, tensor in self.weights.items()
                        if partition.is_whole or self.get_partition(name) == partition.index
                    }


def list_downloaded_sizes(agent):
    return list(map(int, re.findall(r"downloaded .* received_bytes=(\d+)", agent.read_log())))


@pytest.fixture(params=["origin_disks", "directory"])
def fleet(request, start_cluster, tmp_path):
    (tmp_path / "extra").mkdir()
    (tmp_path / "extra" / "tokenizer.json").write_text("{}")
    archive_arguments = ("--archive-url", f"file://{tmp_path}/archive")
    cluster = start_cluster(
        origin_count=1,
        agent_count=0,
        workers_per_agent=0,
        gateway_count=0,
        init_arguments=archive_arguments if request.param == "directory" else (),
    )
    with (fleet := PartitionedCluster(cluster, tmp_path / "extra")).publisher:
        yield fleet


def test_host_holds_only_its_partition_through_updates_restarts_and_late_joins(fleet):
    agents = fleet.cluster.agents
    mismatched_agent = fleet.cluster.add_agent("--partition", "1/3", "--replica", "other")
    fleet.assert_served(fleet.publish_update())
    fleet.assert_served(published := fleet.publish_update())
    assert all(list_downloaded_sizes(agent)[-1] < TENSOR_SIZE / 4 for agent in fleet.partitions)

    agents[0].restart()
    agents[1].restart(erase_data=True)
    agents[2].kill()
    agents[2].command[agents[2].command.index("0/2")] = "1/2"
    fleet.partitions[agents[2]] = Partition(1, 2)
    agents[2].start()
    fleet.add_agent("0/2", "late")
    wait_until(
        lambda: all(item.read_log().count("activated version=2") == 2 for item in agents[:3])
    )
    fleet.assert_served(published)
    assert len(list_downloaded_sizes(agents[0])) == 2  # It verified its slots instead.

    fleet.tensor_partitions["layer0"] = 1
    with fleet.create_publisher() as fleet.publisher:
        fleet.assert_served(fleet.publish_update())
    assert not any("rejected" in agent.read_log() for agent in agents)

    def read_failures():
        return json.loads(fleet.cluster.run_command("status", "--json").stdout)["failures"]

    expected = "published with partition_count=2, but this agent runs with --partition 1/3"
    wait_until(lambda: expected in str(read_failures()))
    assert not list(mismatched_agent.data_directory.glob("*/*/files"))


def test_partition_that_no_host_holds_comes_from_the_archive_after_the_learner_has_gone(fleet):
    for agent in fleet.cluster.agents:
        agent.kill()
    fleet.publish_update()
    published = fleet.publish_update()
    fleet.publisher.close()
    fleet.assert_served(published, agent := fleet.add_agent("1/2", "late"))
    assert list_downloaded_sizes(agent)[-1] < len(fleet.weights) * TENSOR_SIZE


def test_publisher_that_omits_the_partition_count_of_the_head_is_refused(start_cluster):
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    weights = {name: numpy.ones(4) for name in "abc"}
    for partition_count in (None, 2):  # Hosts of whole versions accept any count.
        with weightcast.Publisher(partition_count=partition_count) as publisher:
            publisher.publish(weights)
    with weightcast.Publisher() as publisher:
        with pytest.raises(weightcast.SchemaChangeError, match="has partition_count=2"):
            publisher.publish(weights)
        assert publisher.publish(weights, allow_schema_change=True).version == 3
