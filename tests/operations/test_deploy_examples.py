"""Runs the examples' command lines with only the secrets that the examples provide."""

import re
from pathlib import Path

import pytest
import typer
import yaml

from tests.support.http_api import publish_version
from tests.support.operations import run_commands, send_request
from weightcast.cli.main import create_app
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.gateway.limits import MAX_PROCESS_COUNT
from weightcast.transport.certificates import create_certificates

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


def read_resources(file_name):
    return list(yaml.safe_load_all((DEPLOY_DIRECTORY / "kubernetes" / file_name).read_text()))


def list_containers(resources):
    for resource in resources:
        pod = resource.get("spec", {}).get("template", {}).get("spec", {})
        yield from (*pod.get("initContainers", ()), *pod.get("containers", ()))


def read_kubernetes_examples():
    """Yield the arguments and the variable names of each container."""
    config_map, *resources = read_resources("weightcast.yaml")
    for container in list_containers(resources):
        names = {variable["name"] for variable in container["env"]}
        if "envFrom" in container:
            names.update(config_map["data"])
        yield [part for text in container["args"] for part in text.split("=")], names


def test_the_vllm_containers_have_valid_arguments_and_share_the_socket(monkeypatch):
    # The patch keeps the worker's variables, which turn TLS on.
    (names,) = [names for arguments, names in read_kubernetes_examples() if "worker" in arguments]
    for name, value in read_resources("weightcast.yaml")[0]["data"].items():
        if name in names:
            monkeypatch.setenv(name, value)
    commands = typer.main.get_command(create_app()).commands
    _, server, worker = list_containers(read_resources("vllm.yaml"))
    server_options, worker_options = (
        commands[name].make_context(name, arguments).params
        for name, *arguments in (server["args"], worker["args"])
    )
    socket_path = Path(worker_options["server_url"].removeprefix("unix:"))
    assert str(socket_path) in map(str, server_options.values())
    assert server_options["agent_directory"] == worker_options["agent_directory"]
    (mount,) = worker["volumeMounts"]
    assert mount in server["volumeMounts"]
    assert socket_path.parents[1] == Path(mount["mountPath"])  # A volume's root is not private.


def test_the_gateway_requests_resources_for_all_of_its_processes():
    containers = list_containers(read_resources("weightcast.yaml"))
    (requests,) = [c["resources"]["requests"] for c in containers if c["name"] == "gateway"]
    assert int(requests["cpu"]) >= MAX_PROCESS_COUNT
    # Each process takes about 120 MiB, and half of the memory is for streams.
    assert 1024 * int(requests["memory"].removesuffix("Gi")) >= 2 * 120 * MAX_PROCESS_COUNT


@pytest.mark.parametrize("read_examples", [read_systemd_examples, read_kubernetes_examples])
def test_the_examples_form_a_working_cluster_with_tls(start_cluster, read_examples, tmp_path):
    ip_address = LoopbackNetwork().local_host.ip_address
    tls = create_certificates(tmp_path, [ip_address], "server", 1)
    cluster = start_cluster(
        origin_count=1, agent_count=1, should_initialize=False, tls=tls, ip_address=ip_address
    )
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
