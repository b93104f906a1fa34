"""Runs the examples' command lines with only the secrets that the examples provide."""

import re
from pathlib import Path

import pytest
import yaml

from tests.support.http_api import publish_version
from tests.support.operations import run_commands, send_request

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
SECRETS_BY_FILE = {
    "cluster.env": "WEIGHTCAST_FLEET_TOKEN",
    "publish.env": "WEIGHTCAST_PUBLISH_TOKEN",
    "api.env": "WEIGHTCAST_API_KEY",
}


def read_systemd_examples():
    """Yield the arguments and the variable names of each unit."""
    lines = (DEPLOY_DIRECTORY / "systemd/cluster.env").read_text().splitlines()
    variables = dict(line.split("=", 1) for line in lines if not line.startswith("#"))
    for path in DEPLOY_DIRECTORY.glob("systemd/*.service"):
        unit = path.read_text().replace("\\\n", "")
        command = re.search(r"^ExecStart=\S+ (.*)", unit, re.MULTILINE)[1]
        command = re.sub(r"\$(\w+)", lambda match: variables[match[1]], command)
        files = re.findall(r"EnvironmentFile=/etc/weightcast/(.*)", unit)
        yield command.split(), {*variables, *(SECRETS_BY_FILE[name] for name in files)}


def read_kubernetes_examples():
    """Yield the arguments and the variable names of each container."""
    for resource in yaml.safe_load_all(
        (DEPLOY_DIRECTORY / "kubernetes/weightcast.yaml").read_text()
    ):
        pod = resource.get("spec", {}).get("template", {}).get("spec", {})
        for container in (*pod.get("initContainers", ()), *pod.get("containers", ())):
            names = {variable["name"] for variable in container["env"]}
            if "envFrom" in container:
                names.add("WEIGHTCAST_ORIGINS")
            yield [part for text in container["args"] for part in text.split("=")], names


@pytest.mark.parametrize("read_examples", [read_systemd_examples, read_kubernetes_examples])
def test_the_examples_form_a_working_cluster(start_cluster, read_examples):
    cluster = start_cluster(origin_count=1, agent_count=1, should_initialize=False)
    examples = {"init": (["init"], set(cluster.variables))}
    examples |= {arguments[0]: (arguments, names) for arguments, names in read_examples()}

    def select_environment(names):
        withheld_names = cluster.variables.keys() - names
        return {k: v for k, v in cluster.environment.items() if k not in withheld_names}

    for process in cluster.processes:
        arguments, names = examples[process.command[3]]
        # The last occurrence of an option wins, so the test's addresses and directories do.
        process.command[3:4] = arguments
        process.command += ["--advertise", process.address]
        process.environment = select_environment(names)
        process.restart()
    arguments, names = examples["init"]
    (result,) = run_commands([arguments], select_environment(names))
    assert result.returncode == 0, result.stderr
    publish_version(1)
    cluster.wait_until_serving()
    assert send_request(cluster, cluster.gateways[0], "/v1/completions", {"prompt": "a"})[0] == 200
