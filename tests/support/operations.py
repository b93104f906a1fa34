"""Helpers for the tests of TLS, health, metrics and upgrades."""

import contextlib
import http.client
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import CompletedProcess, run

import numpy as np
from prometheus_client.parser import text_string_to_metric_families
from safetensors.numpy import save_file

from tests.support.http_api import create_weights
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess


def send_request(
    cluster: LocalCluster, server: ServerProcess, path: str, body: object = None, api_key: str = ""
) -> tuple[int, str]:
    """Return the status and text of a GET, or of a POST of `body`. Status 0 is a failed dial."""
    tls = cluster.spec.tls
    connection = (
        http.client.HTTPSConnection(server.address, timeout=60, context=tls.client_context)
        if tls
        else http.client.HTTPConnection(server.address, timeout=60)
    )
    with contextlib.closing(connection):
        try:
            headers = {"Authorization": f"Bearer {api_key or cluster.config.api_key}"}
            if body is None:
                connection.request("GET", path, headers=headers if "/health" in path else {})
            else:
                connection.request("POST", path, json.dumps(body), headers)
            response = connection.getresponse()
        except OSError as error:
            return 0, str(error)
        return response.status, response.read().decode()


def is_healthy(cluster: LocalCluster, server: ServerProcess) -> bool:
    return send_request(cluster, server, "/health")[0] == 200


def read_metrics(cluster, server):
    """Return each metric's sum over its labels, or a histogram's count, by its name."""
    status, text = send_request(cluster, server, "/metrics")
    assert status == 200
    metrics = {}
    for family in text_string_to_metric_families(text):
        assert family.documentation and family.type in ("counter", "gauge", "histogram")
        name = family.name + "_total" * (family.type == "counter")
        assert name not in metrics
        counted_names = (name, f"{name}_count")
        metrics[name] = sum(item.value for item in family.samples if item.name in counted_names)
    return metrics


def create_release_command(module: str, constant: str, value: object) -> list[str]:
    """Return the `weightcast` command of a release in which `module.constant` is `value`."""
    program = (
        f"import weightcast.{module} as module; module.{constant} = {value!r}\n"
        "from weightcast.cli.main import main; main()"
    )
    return [sys.executable, "-c", program]


def prepare_client_commands(cluster: LocalCluster, directory: Path) -> list[list[str]]:
    """Publish version 1, and return the arguments of every command that dials the origins."""
    model_path, records_path = directory / "model.safetensors", directory / "records.jsonl"
    save_file({"weight": np.frombuffer(create_weights(1), np.uint8)}, model_path)
    result = cluster.run_command("publish", model_path)
    assert result.returncode == 0, result.stderr
    cluster.wait_until_serving()
    request = {"prompt": "a", "max_tokens": 4}
    status, text = send_request(cluster, cluster.gateways[0], "/v1/completions", request)
    assert status == 200, text
    records_path.write_text(json.dumps({"request": request, "response": json.loads(text)}))
    return [
        ["init"],
        ["versions"],
        ["status"],
        ["publish", str(model_path)],
        ["fetch", "1", str(directory / "fetched")],
        ["audit", str(records_path)],
    ]


def run_commands(
    commands: list[list[str]], environment: dict[str, str], program=WEIGHTCAST_COMMAND
) -> list[CompletedProcess[str]]:
    def run_command(arguments: list[str]) -> CompletedProcess[str]:
        command = [*program, *arguments]
        return run(command, env=environment, capture_output=True, text=True, timeout=120)

    with ThreadPoolExecutor(3) as pool:
        return list(pool.map(run_command, commands))


def assert_refused(results: list[CompletedProcess[str]], expected_cause: str) -> None:
    for result in results:
        assert result.returncode in (1, 2), result
        assert len(result.stderr.splitlines()) == 1, result
        assert expected_cause in result.stderr, result
