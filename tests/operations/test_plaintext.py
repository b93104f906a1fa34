"""Without TLS, nothing listens or dials beyond loopback. Other addresses exist in a namespace."""

import os
import shlex
import socket
import subprocess
import sys

import aiohttp
import pytest

from tests.support.operations import assert_refused, run_commands
from weightcast.config import ALLOW_PLAINTEXT_VARIABLE, ClusterConfig, TlsConfig, load_config
from weightcast.errors import AuthenticationError, ConfigurationError
from weightcast.transport import connection, plaintext, resolver
from weightcast.transport.listener import open_listener
from weightcast.transport.router import Role
from weightcast.transport.websocket import dial_link

CONFIG = ClusterConfig((), "f" * 16, api_key="a" * 16, allows_plaintext=False)
REMEDY = f"weightcast certificates.*{ALLOW_PLAINTEXT_VARIABLE}=1"
ADDRESSES_BY_NAME = {"local.test": ["127.0.1.1", "::1"], "mixed.test": ["127.0.0.1", "192.0.2.1"]}
ENVIRONMENT = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
NEW_NAMESPACE = (
    *("unshare", "--map-root-user", "--net", "sh", "-ec"),
    *('ip link set lo up; ip address add 192.0.2.1/32 dev lo; exec "$@"', "-"),
    *(sys.executable, "-m", "weightcast"),
)


@pytest.fixture(autouse=True)
def replace_name_server(monkeypatch):
    def look_up_host(host):
        if host == "unknown.test":
            raise socket.gaierror("no such name")
        return ADDRESSES_BY_NAME.get(host, [host])

    for module in (plaintext, resolver):
        monkeypatch.setattr(module, "look_up_host", look_up_host)


@pytest.mark.parametrize(
    "host", ["127.0.0.1", "127.9.8.7", "::1", "::ffff:127.0.0.1", "local.test"]
)
def test_loopback_needs_no_setting(host):
    assert plaintext.check_server_host(CONFIG, host, "listen") is None


@pytest.mark.parametrize(
    "host",
    ["0.0.0.0", "::", "192.0.2.1", "::ffff:192.0.2.1", "fe80::1%1", "mixed.test", "unknown.test"],
)
def test_other_host_needs_tls_or_the_variable(monkeypatch, host):
    with pytest.raises(ConfigurationError, match=REMEDY):
        plaintext.check_server_host(CONFIG, host, "listen")
    plaintext.check_server_host(ClusterConfig((), tls=TlsConfig("ca.pem")), host, "listen")
    monkeypatch.setenv(ALLOW_PLAINTEXT_VARIABLE, "1")
    plaintext.check_server_host(load_config(()), host, "listen")


@pytest.mark.parametrize("host", ["0.0.0.0", "0", "[::]"])
def test_listener_refuses_a_wildcard_before_it_binds(monkeypatch, host):
    monkeypatch.delattr(socket, "create_server")
    with pytest.raises(ConfigurationError, match=REMEDY):
        open_listener(f"{host}:7000", CONFIG)


@pytest.mark.parametrize("address", ["192.0.2.1:7000", "[2001:db8::1]:7000", "mixed.test:7000"])
async def test_client_refuses_before_it_connects(monkeypatch, address):
    monkeypatch.delattr(connection, "_connect_to_any")
    monkeypatch.delattr(aiohttp.ClientSession, "ws_connect")
    with pytest.raises(AuthenticationError, match=REMEDY):
        await connection.dial(address, CONFIG, Role.FLEET)
    async with aiohttp.ClientSession() as session:
        with pytest.raises(AuthenticationError, match=REMEDY):
            await dial_link(session, CONFIG, address, "/").__aenter__()


def test_ca_file_does_not_allow_an_http_url():
    config = ClusterConfig((), tls=TlsConfig("ca.pem"), allows_plaintext=False)
    plaintext.check_http_host(config, "http://local.test", "local.test")
    with pytest.raises(ConfigurationError, match="https://"):
        plaintext.check_http_host(config, "http://mixed.test", "mixed.test")


def test_misspelled_setting_is_refused(monkeypatch):
    monkeypatch.setenv(ALLOW_PLAINTEXT_VARIABLE, "false")
    with pytest.raises(ConfigurationError, match="neither 0 nor 1"):
        load_config(())


def test_default_server_does_not_answer_in_clear_text_beyond_loopback(tmp_path):
    data = ["--data-directory", str(tmp_path / "data")]
    servers = [["origin", *data], ["agent", *data], ["worker", "--agent-directory=."], ["gateway"]]
    addresses = [["--listen=0.0.0.0:7000"], ["--listen=[::1]:7000", "--advertise=192.0.2.1:7000"]]
    commands = [server + address for server in servers for address in addresses]
    commands += [["cluster", "up", "--ip-address=192.0.2.1"], ["versions"]]
    variables = {"WEIGHTCAST_ORIGINS": "192.0.2.1:7000", "WEIGHTCAST_FLEET_TOKEN": "f" * 16}
    results = run_commands(commands, ENVIRONMENT | variables, NEW_NAMESPACE)
    assert_refused(results, f"{ALLOW_PLAINTEXT_VARIABLE}=1")
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("has_tls", [False, True])
def test_cluster_starts_beyond_loopback_after_one_command(tmp_path, has_tls):
    variables = {ALLOW_PLAINTEXT_VARIABLE: "1"}
    if has_tls:
        (result,) = run_commands([["certificates", tmp_path, "192.0.2.1"]], ENVIRONMENT)
        variables = dict(shlex.split(line)[1].split("=", 1) for line in result.stdout.splitlines())
    arguments = ["cluster", "up", "--ip-address=192.0.2.1", "--agent-count=1", "--json"]
    with subprocess.Popen(
        [*NEW_NAMESPACE, *arguments], env=ENVIRONMENT | variables, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            assert f'"{"https" if has_tls else "http"}://192.0.2.1:' in process.stdout.readline()
        finally:
            process.terminate()
