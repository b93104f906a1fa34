import json
import os
import shlex
import socket
import ssl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.operations import assert_refused, run_commands
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.transport.certificates import create_certificates


def is_trusted(client_tls, server_tls, host):
    client_tls.client_context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default of Python 3.13.
    client_socket, server_socket = socket.socketpair()
    with ThreadPoolExecutor(1) as pool, client_socket, server_socket:
        pool.submit(lambda: server_tls.server_context.wrap_socket(server_socket, True).close())
        try:
            client_tls.client_context.wrap_socket(client_socket, server_hostname=host).close()
        except ssl.SSLCertVerificationError:
            return False
    return True


def test_each_certificate_of_one_authority_covers_only_its_hosts(tmp_path):
    origin = create_certificates(tmp_path, ["origin-a", "10.0.0.1", "[fd00::1]"], "origin", 1)
    nodes = [f"node{index}" for index in range(6000)]
    fleet = create_certificates(tmp_path, ["*.rollout.lab.svc", *nodes], "fleet", 1)
    origin_hosts, fleet_hosts = (
        ["origin-a", "10.0.0.1", "fd00::1"],
        ["a.rollout.lab.svc", "node5999"],
    )
    hosts = [*origin_hosts, *fleet_hosts, "origin", "fleet"]
    assert [host for host in hosts if is_trusted(fleet, origin, host)] == origin_hosts
    assert [host for host in hosts if is_trusted(origin, fleet, host)] == fleet_hosts
    assert [path.stat().st_mode & 0o777 for path in tmp_path.glob("*.key")] == [0o600] * 3


def test_replaced_certificate_keeps_its_hosts_unless_it_was_deleted(tmp_path):
    hosts = ["a", "10.0.0.1", "b"]
    create_certificates(tmp_path, hosts[:2], "server", 1)
    tls = create_certificates(tmp_path, ["b", "a"], "server", 1)
    assert [host for host in hosts if is_trusted(tls, tls, host)] == hosts
    (tmp_path / "server.pem").unlink()
    tls = create_certificates(tmp_path, ["b"], "server", 1)
    assert [host for host in hosts if is_trusted(tls, tls, host)] == ["b"]


@pytest.mark.parametrize("is_renewal", [False, True])
def test_failed_write_changes_no_file(tmp_path, is_renewal):
    if is_renewal:
        create_certificates(tmp_path, ["a"], "server", 1)
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    program = ["prlimit", "--fsize=400", *WEIGHTCAST_COMMAND]  # Only a key fits.
    environment = os.environ | {"PYTHONDONTWRITEBYTECODE": "1"}
    results = run_commands([["certificates", tmp_path, "a"]], environment, program)
    assert_refused(results, "File too large")
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_invalid_input_changes_no_file(tmp_path):
    create_certificates(tmp_path, ["a"], "server", 1)
    (tmp_path / "ca.key").unlink()
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    for arguments, expected_cause in [
        (["a"], "cannot load the authority"),
        (["a", "--name=ca"], "other than ca"),
        (["a:7000"], "without a port"),
        (["*.rollout"], "*.DOMAIN.TLD"),  # OpenSSL would match no host to it.
        ([f"node{index}" for index in range(10_000)], "10000 host names exceed"),
    ]:
        results = run_commands([["certificates", tmp_path, *arguments]], os.environ)
        assert_refused(results, expected_cause)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


@pytest.mark.skipif(os.geteuid() != 0, reason="the capture needs a network namespace")
@pytest.mark.parametrize("has_tls", [False, True])
def test_with_the_printed_variables_no_link_carries_a_secret_in_clear_text(tmp_path, has_tls):
    (result,) = run_commands([["certificates", tmp_path / "t l s", "127.0.0.1"]], os.environ)
    variables = dict(shlex.split(line)[1].split("=", 1) for line in result.stdout.splitlines())
    output = subprocess.check_output(
        ["unshare", "--net", sys.executable, "-m", "tests.operations.capture_program", tmp_path],
        env=os.environ | (variables if has_tls else {}),
        cwd=Path(__file__).parents[2],
        timeout=200,
    )
    assert json.loads(output) == dict.fromkeys(("prompt", "api_key", "weights"), not has_tls)
