"""Common mistakes give a nonzero exit status and a message that names the cause."""

import os
import socket
import subprocess
from collections.abc import Iterator

import numpy as np
import pytest

import weightcast
from tests.support.cluster import wait_until
from weightcast.cli.main import COMMAND_PANELS
from weightcast.config import MIB
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(ClusterSpec(origin_count=1, agent_count=0, gateway_count=0)) as cluster:
        yield cluster


def assert_failure(result: subprocess.CompletedProcess[str], *expected_texts: str) -> None:
    assert result.returncode > 0, result
    assert "Traceback" not in result.stderr, result.stderr
    for text in expected_texts:
        assert text in result.stderr, result.stderr


def test_help_lists_every_command(cluster):
    result = cluster.run_command("--help")
    assert result.returncode == 0, result.stderr
    assert all(f" {name} " in result.stdout for name in COMMAND_PANELS)


@pytest.mark.parametrize("command", ["publish", "audit"])
def test_missing_file(cluster, command):
    assert_failure(cluster.run_command(command, "/no/such/file"), "/no/such/file")


def test_corrupt_safetensors(cluster, tmp_path):
    path = tmp_path / "model.safetensors"
    path.write_bytes((1000).to_bytes(8, "little") + b"{truncated")
    assert_failure(cluster.run_command("publish", path), "model.safetensors", "header")


def test_wrong_token(cluster):
    environment = {f"WEIGHTCAST_{name}_TOKEN": name * 4 for name in ("FLEET", "PUBLISH")}
    result = cluster.run_command("versions", environment=environment)
    assert_failure(result, "token", cluster.origins[0].address)


def test_missing_token(cluster, tmp_path):
    result = cluster.run_command(
        *("agent", "--listen", cluster.network.allocate_address(cluster.network.local_host)),
        *("--data-directory", tmp_path),
        environment={"WEIGHTCAST_FLEET_TOKEN": ""},
    )
    assert_failure(result, "WEIGHTCAST_FLEET_TOKEN")


def test_unreachable_origin(cluster):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused_socket.getsockname()[1]}"
        result = cluster.run_command("versions", "--origins", address)
    assert_failure(result, address, "refused")


@pytest.mark.parametrize(
    ("role", "option", "value"),
    [
        ("agent", "--max-resident-versions", 1 << 70),
        ("worker", "--max-concurrent-requests", 1 << 70),
        ("worker", "--server-timeout-seconds", "inf"),
    ],
)
def test_value_that_a_server_cannot_represent(cluster, tmp_path, role, option, value):
    directory_option = "--agent-directory" if role == "worker" else "--data-directory"
    arguments = ["--listen", cluster.origins[0].address, directory_option, tmp_path]
    result = cluster.run_command(role, *arguments, option, str(value))
    assert result.returncode == 2 and "Invalid value" in result.stderr


@pytest.mark.parametrize("role", ["origin", "agent", "worker", "gateway"])
def test_port_in_use(cluster, tmp_path, role):
    address = cluster.origins[0].address
    directory_arguments = {"gateway": [], "worker": ["--agent-directory", tmp_path]}
    arguments = directory_arguments.get(role, ["--data-directory", tmp_path])
    assert_failure(cluster.run_command(role, "--listen", address, *arguments), address, "in use")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small tmpfs needs root")
def test_full_shared_memory_is_logged_and_the_agent_survives(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, workers_per_agent=0, gateway_count=0)
    (agent,) = cluster.agents
    agent.kill()
    # The mount exists only in the agent's own mount namespace, and ends with it.
    script = 'mount -t tmpfs -o size=4m tmpfs "$0" && exec "$@"'
    agent.command[:0] = ["unshare", "--mount", "sh", "-c", script, str(agent.data_directory)]
    agent.start()
    cluster.wait_until_listening([agent])
    with weightcast.Publisher() as publisher:
        publisher.publish({"weight": np.ones(8 * MIB, np.uint8)})
        wait_until(lambda: "no space in" in agent.read_log())
        publisher.publish({"weight": np.ones(1000, np.uint8)}, allow_schema_change=True)
    wait_until(lambda: "activated version=2" in agent.read_log())
    assert "Traceback" not in agent.read_log()


def test_terminal_controls_in_metadata_and_paths_are_escaped(cluster):
    text, expected = "é\x9b2J\u202e", r"é\x9b2J\u202e"
    config = cluster.config
    with weightcast.Publisher(config.origins, publish_token=config.publish_token) as publisher:
        publisher.publish({"weight": np.ones(4)}, metadata={"note": text})
    assert expected in cluster.run_command("versions").stdout
    assert_failure(cluster.run_command("audit", f"/no/such/{text}"), expected)
