import json
import os
import random
import signal
import socket
import ssl
from pathlib import Path

import numpy
import pytest
import trustme

import weightcast
from tests.support.cluster import wait_until
from tests.support.http_api import compute_tokens, publish_version
from tests.support.operations import (
    assert_refused,
    is_healthy,
    prepare_client_commands,
    run_commands,
    send_request,
)
from weightcast.config import parse_address

CA_VARIABLE = "WEIGHTCAST_TLS_CA_FILE"
CERTIFICATE_VARIABLE = "WEIGHTCAST_TLS_CERTIFICATE_FILE"
KEY_VARIABLE = "WEIGHTCAST_TLS_KEY_FILE"


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """A cluster with TLS. NAME.pem in `tmp_path` is a certificate and NAME.key its key."""
    ip_address = "127." + ".".join(str(random.SystemRandom().randrange(2, 250)) for _ in range(3))
    authority, other_authority = trustme.CA(), trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    other_authority.cert_pem.write_to_path(tmp_path / "other-ca.pem")
    for name, certificate in {
        "valid": authority.issue_cert(ip_address),
        "other-name": authority.issue_cert("other.example"),
        "other-issuer": other_authority.issue_cert(ip_address),
    }.items():
        certificate.cert_chain_pems[0].write_to_path(tmp_path / f"{name}.pem")
        certificate.private_key_pem.write_to_path(tmp_path / f"{name}.key")
    paths = (str(tmp_path / name) for name in ("ca.pem", "valid.pem", "valid.key"))
    return start_cluster(tls=weightcast.TlsConfig(*paths), ip_address=ip_address)


def restart_with_certificate(process, path):
    process.environment |= {CERTIFICATE_VARIABLE: f"{path}.pem", KEY_VARIABLE: f"{path}.key"}
    process.restart()


def test_every_command_works_with_the_right_authority_only(cluster, tmp_path):
    commands = prepare_client_commands(cluster, tmp_path)
    environment = cluster.environment | {CERTIFICATE_VARIABLE: "", KEY_VARIABLE: ""}
    for ca_file, expected_cause in (
        (f"{tmp_path}/other-ca.pem", "certificate verify failed"),
        (f"{tmp_path}/missing.pem", "cannot load TLS ca_file"),
        ("", f"requires TLS; set {CA_VARIABLE}"),
    ):
        assert_refused(run_commands(commands, environment | {CA_VARIABLE: ca_file}), expected_cause)
    for result in run_commands(commands[1:], environment):
        assert result.returncode == 0, result
    fetched_content = (tmp_path / "fetched/model.safetensors").read_bytes()
    assert fetched_content == (tmp_path / "model.safetensors").read_bytes()


async def test_every_listener_serves_tls_only(cluster, tmp_path):
    publish_version(1)
    untrusting_context = ssl.create_default_context(cafile=tmp_path / "other-ca.pem")
    for process in cluster.processes:
        host, port = parse_address(process.address)
        with socket.create_connection((host, port), 30) as connection:
            connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
            assert b"weightcast" not in connection.recv(65536)
        with (
            socket.create_connection((host, port), 30) as connection,
            pytest.raises(ssl.SSLCertVerificationError),
        ):
            untrusting_context.wrap_socket(connection, server_hostname=host)
        wait_until(lambda process=process: is_healthy(cluster, process))
        assert "weightcast_" in send_request(cluster, process, "/metrics")[1]
    async with weightcast.Client() as client:
        completion = await client.generate("a", max_tokens=3)
        assert completion.token_ids == compute_tokens(1, "a", 3, completion.seed)
    assert not any("Traceback" in process.read_log() for process in cluster.processes)


def test_new_gateway_process_uses_the_files_that_the_gateway_started_with(cluster, tmp_path):
    gateway = cluster.gateways[0]
    gateway.command += ["--process-count=2"]
    gateway.restart()
    children_path = Path(f"/proc/{gateway.pid}/task/{gateway.pid}/children")
    wait_until(lambda: "gateway process started" in gateway.read_log())
    (tmp_path / "other-name.key").replace(tmp_path / "valid.key")  # A renewal is in progress.
    os.kill(int(children_path.read_text()), signal.SIGKILL)
    wait_until(lambda: gateway.read_log().count("gateway process started") >= 2)

    def has_replacement():
        assert gateway.read_log().count("gateway process exited") == 1
        return "weightcast_gateway_processes 2" in send_request(cluster, gateway, "/metrics")[1]

    wait_until(has_replacement)


def test_a_server_without_a_usable_certificate_does_not_start(cluster, tmp_path):
    servers = [cluster.origins[0], cluster.agents[0], cluster.workers[0], cluster.gateways[0]]
    for process in servers:
        process.kill()
    commands = [process.command[3:] for process in servers]
    for variables, expected_cause in (
        ({CERTIFICATE_VARIABLE: "", KEY_VARIABLE: ""}, f"{CERTIFICATE_VARIABLE} is not set"),
        ({CERTIFICATE_VARIABLE: f"{tmp_path}/missing.pem"}, "No such file"),
        ({KEY_VARIABLE: f"{tmp_path}/other-name.key"}, "key values mismatch"),
    ):
        assert_refused(run_commands(commands, cluster.environment | variables), expected_cause)


@pytest.mark.parametrize("name", ["other-name", "other-issuer"])
def test_peers_avoid_a_server_with_a_wrong_certificate(cluster, tmp_path, name):
    restart_with_certificate(cluster.origins[0], tmp_path / name)
    restart_with_certificate(cluster.workers[0], tmp_path / name)
    publish_version(1)
    wait_until(lambda: "certificate verify failed" in cluster.agents[0].read_log())
    status = json.loads(cluster.run_command("status", "--json").stdout)
    assert "certificate verify failed" in status["origins"][0]["error"]
    gateway = cluster.gateways[0]
    cluster.wait_until_serving([cluster.workers[1], gateway])

    def has_rejected_worker():
        body = {"prompt": "a", "max_tokens": 3, "seed": 0}
        response = json.loads(send_request(cluster, gateway, "/v1/completions", body)[1])
        assert response["choices"][0]["token_ids"] == compute_tokens(1, "a", 3)
        lines = gateway.read_log().splitlines()
        return any(cluster.workers[0].address in line and "verify failed" in line for line in lines)

    wait_until(has_rejected_worker)


def test_publisher_reads_its_ca_file_only_at_the_start(cluster, tmp_path):
    (ca_file := tmp_path / "learner-ca.pem").write_bytes((tmp_path / "ca.pem").read_bytes())
    with weightcast.Publisher(tls=weightcast.TlsConfig(str(ca_file))) as publisher:
        ca_file.unlink()
        for origin in cluster.origins:
            origin.restart()
        assert publisher.publish({"weight": numpy.ones(9)}, timeout_seconds=60).version == 1
