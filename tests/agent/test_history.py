"""Old versions on real agents. A session on a version makes the allocator ask for it."""

import json
import re
import urllib.error
import urllib.request

import pytest

import weightcast
from tests.support.cluster import wait_until
from tests.support.weights import generate_bf16_words, perturb_words
from weightcast.config import MIB


class Fleet:
    def __init__(self, cluster, publisher, extra_files):
        self.cluster, self.publisher, self._extra_files = cluster, publisher, extra_files
        self.words = {0: generate_bf16_words(3 * MIB)}  # By version.

    def publish_versions(self, count, agents=None, fraction=0.01):
        for _ in range(count):
            version = max(self.words) + 1
            self.words[version] = perturb_words(self.words[version - 1], fraction, seed=version)
            # The last bytes of a file are a literal in its delta, so that cannot be subtracted.
            (self._extra_files / "tokenizer.json").write_text(f'{{"a":{version:3}}}')
            self.publisher.publish({"weights": self.words[version]}, extra_files=self._extra_files)
            self.wait_for_version(version, agents)

    def wait_for_version(self, version, agents=None):
        for agent in self.cluster.agents if agents is None else agents:
            wait_until(lambda agent=agent: read_metric(agent, "current_version") == version)

    def assert_served(self, version):
        """Request `version` through the gateway, and compare the slots that then have it."""
        headers = {
            "Authorization": f"Bearer {self.cluster.config.api_key}",
            "Content-Type": "application/json",
        }
        url = f"{self.cluster.gateway_url}/v1/completions"
        body = json.dumps({"prompt": "a", "max_tokens": 1, "weight_version": version}).encode()
        with urllib.request.urlopen(
            urllib.request.Request(url, body, headers), timeout=60
        ) as reply:
            assert json.load(reply)["weight_version"] == version
        pattern = f"versions/{version}/files/*.safetensors"
        [path, *_] = [
            p for agent in self.cluster.agents for p in agent.data_directory.glob(pattern)
        ]
        assert path.read_bytes().endswith(self.words[version].tobytes())

    def count_reloads(self):
        """Return how many came from a history, and how many from the archive."""
        log = "".join(agent.read_log() for agent in self.cluster.agents)
        return log.count("rebuilt version="), log.count("reloading from the archive")


def read_metric(agent, name):
    try:
        with urllib.request.urlopen(f"http://{agent.address}/metrics", timeout=10) as reply:
            match = re.search(rf"^weightcast_agent_{name} (.+)$", reply.read().decode(), re.M)
    except OSError:
        return None
    return match and float(match[1])


def wait_for_history(agent, oldest_version):
    wait_until(lambda: read_metric(agent, "history_oldest_version") == oldest_version)


@pytest.fixture
def start_fleet(start_cluster, tmp_path):
    def start(**spec_fields):
        cluster = start_cluster(**{"origin_count": 1, "agent_count": 1} | spec_fields)
        publishers.append(weightcast.Publisher())
        return Fleet(cluster, publishers[-1], tmp_path)

    publishers = []
    yield start
    for publisher in publishers:
        publisher.close()


def test_sparse_versions_come_from_the_history_and_others_from_the_archive(start_fleet):
    fleet = start_fleet()
    fleet.publish_versions(8)
    fleet.assert_served(1)
    assert fleet.count_reloads() == (1, 0)
    fleet.publish_versions(1, fraction=1.0)
    fleet.publish_versions(3)
    fleet.assert_served(9)
    assert fleet.count_reloads() == (2, 0)
    fleet.assert_served(5)
    assert fleet.count_reloads() == (2, 1)


def test_revoked_version_in_the_history_only_leads_to_older_ones(start_fleet):
    fleet = start_fleet()
    fleet.publish_versions(8)
    weightcast.revoke_version(2)
    with pytest.raises(urllib.error.HTTPError, match="410"):
        fleet.assert_served(2)
    versions = weightcast.LocalVersions(fleet.cluster.agents[0].data_directory)
    with versions, pytest.raises(weightcast.VersionRevokedError):
        versions.pin_old_version(2)
    fleet.assert_served(1)


def test_skipped_versions_and_those_before_a_restart_are_fetched(start_fleet):
    fleet = start_fleet()
    [agent] = fleet.cluster.agents
    fleet.publish_versions(3)
    agent.restart(erase_data=True)
    wait_for_history(agent, 1)
    agent.pause()
    fleet.publish_versions(3, agents=[])
    agent.resume()
    fleet.publish_versions(2)
    wait_until(lambda: "fetched an undo step: version=4" in agent.read_log())
    fleet.assert_served(4)
    fleet.assert_served(1)
    assert fleet.count_reloads() == (2, 0)


def test_rollback_is_rebuilt_and_keeps_the_versions_that_it_replaces(start_fleet):
    fleet = start_fleet()
    [agent] = fleet.cluster.agents
    for _ in range(6):  # Undo steps are recorded in the background, and a rollback awaits none.
        size_bytes = read_metric(agent, "history_bytes")
        fleet.publish_versions(1)
        wait_until(lambda size_bytes=size_bytes: read_metric(agent, "history_bytes") > size_bytes)
    downloaded_bytes = read_metric(agent, "downloaded_bytes_total")
    fleet.cluster.run_command("rollback", "2")
    fleet.words[7] = fleet.words[2]
    fleet.wait_for_version(7)
    assert read_metric(agent, "downloaded_bytes_total") == downloaded_bytes
    fleet.assert_served(7)
    fleet.assert_served(4)
    assert fleet.count_reloads() == (1, 0)


def test_history_is_bounded_by_its_option(start_fleet):
    fleet = start_fleet(agent_count=0)
    agent = fleet.cluster.add_agent("--history-bytes", "120000")
    fleet.publish_versions(8)
    assert 0 < read_metric(agent, "history_bytes") <= 120_000
    fleet.assert_served(1)
    assert fleet.count_reloads() == (0, 1)


def test_new_hosts_of_a_partition_fetch_only_its_history(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0, workers_per_agent=0, gateway_count=0)
    weights = {"0": generate_bf16_words(2 * MIB), "1": generate_bf16_words(2 * MIB, seed=1)}
    with weightcast.Publisher(partition_count=2, partition_of=int) as publisher:
        for seed in range(5):
            publisher.publish(
                weights := {n: perturb_words(w, 0.01, seed) for n, w in weights.items()}
            )
    agents = [cluster.add_agent("--partition", "1/2", "--replica", f"r{i}") for i in range(2)]
    for agent in agents:
        wait_for_history(agent, 1)
        assert read_metric(agent, "history_bytes") < 4 * 0.01 * weights["1"].nbytes
