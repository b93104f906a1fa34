"""The Ray example. Ray listens on every address, so it runs in namespaces of its own."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

NEW_NAMESPACES = (
    *("unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-ec"),
    *('ip link set lo up; mount -t tmpfs tmpfs /dev/shm; "$@"', "-"),
)


def run_example():
    with LocalCluster(ClusterSpec(origin_count=1, workers_per_agent=0, gateway_count=0)) as cluster:
        command = [sys.executable, Path(__file__).parents[2] / "examples/ray_engines.py"]
        command += [agent.data_directory for agent in cluster.agents]
        variables = {"RAY_TMPDIR": "/dev/shm", "RAY_USAGE_STATS_ENABLED": "0"}
        subprocess.run(command, env=cluster.environment | variables, check=True)


@pytest.mark.timeout(600)
def test_each_step_samples_the_version_that_the_engines_have_reported():
    if subprocess.run([*NEW_NAMESPACES, "true"], capture_output=True).returncode:
        pytest.skip("needs user, network, mount and PID namespaces, and iproute2")
    command = [*NEW_NAMESPACES, sys.executable, __file__]
    result = subprocess.run(command, capture_output=True, text=True, timeout=500)
    assert result.returncode == 0, result.stdout + result.stderr
    assert re.findall(r"sampled_version=(\d+)", result.stdout) == [str(v) for v in range(1, 9)]
    rewards = dict(re.findall(r"evaluation: version=(\w+) reward=(\S+)", result.stdout))
    assert rewards["first"] == "0.50"
    assert float(rewards["9"]) > 0.8


if __name__ == "__main__":
    run_example()
