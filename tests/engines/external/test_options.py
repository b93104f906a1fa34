"""The engine's options, and process mode on a mock server."""

import sys
import tempfile
from pathlib import Path

import pytest

from tests.support.cluster import find_marked_processes, wait_until_async
from tests.support.external_engine import (
    complete_request,
    run_external_executor,
    wait_for_engine_error,
)
from tests.support.host import install_version, open_host, wait_for_serving_version
from tests.support.mock_server import MockServer, compute_output, create_weights, encode_files
from weightcast.engines.registry import EngineOptions, ServerOptions, create_engine
from weightcast.errors import ConfigurationError

URL = "unix:/missing/server.sock"  # Never dialed.


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"server_type": "other", "url": URL}, "--server-type 'other'"),
        ({}, "either --server-command or --server-url"),
        ({"server_type": "llama.cpp", "url": URL}, "cannot reload"),
        ({"url": "127.0.0.1:1"}, "is not http"),
        ({"url": "http://127.0.0.1:port"}, "is not http"),
        ({"command": "sh {directory} {port}"}, "{name}"),
        ({"command": "sh '{directory} {name} {port}"}, "cannot parse"),
        ({"command": "/missing {directory} {name} {port}"}, "no such program"),
        ({"command": "sh {directory} {name} {port}"}, "use --uds {socket}"),
        ({"url": "http://127.0.0.1:1"}, "--uds PATH"),
        ({"url": "http://127.0.0.1:1", "loads_adapters": True}, "--uds PATH"),
        ({"server_type": "sglang", "url": "http://0.0.0.0:1"}, "without TLS"),  # Never dialed.
        ({"url": "unix:relative.sock"}, "unix:/PATH"),
    ],
)
def test_invalid_options_are_named(fields, cause):
    options = EngineOptions(server=ServerOptions(**{"server_type": "vllm"} | fields))
    with pytest.raises(ConfigurationError, match=cause):
        create_engine("external", options)


async def test_server_processes_are_bounded_and_get_no_secret(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[3]))
    monkeypatch.setenv("WEIGHTCAST_FLEET_TOKEN", str(tmp_path))
    monkeypatch.setenv("TEST_MARKER", str(tmp_path))

    def count_servers(variable: str = "TEST_MARKER") -> int:
        commands = find_marked_processes(f"{variable}={tmp_path}").values()
        return sum("tests.support.mock_server" in command for command in commands)

    arguments = "{directory} --uds {socket} --served-model-name {name}"
    command = f"{sys.executable} -m tests.support.mock_server {arguments}"
    options = {"server_type": "vllm", "command": command, "max_loaded_versions": 2}
    async with open_host(tmp_path) as host, run_external_executor(tmp_path, **options) as executor:
        for version in (1, 2, 3):
            await install_version(host, version, encode_files(create_weights(version)))
            await wait_for_serving_version(executor, version)
            sink = await complete_request(executor, [1], 4)
            assert sink.token_ids == compute_output(create_weights(version), [1], 4)[0]
            assert count_servers() == min(version, 2)
        assert count_servers("WEIGHTCAST_FLEET_TOKEN") == 0
    assert count_servers() == 0


async def test_running_server_is_reached_through_a_unix_socket(tmp_path):
    server = MockServer("vllm", create_weights(0))
    with tempfile.TemporaryDirectory() as directory:  # A socket's path has at most 107 bytes.
        server.socket_path = f"{directory}/vllm.sock"
        await server.start()
        executor_context = run_external_executor(tmp_path, server_type="vllm", url=server.url)
        async with open_host(tmp_path) as host, executor_context as executor:
            await install_version(host, 1, encode_files(create_weights(1)))
            await wait_for_serving_version(executor, 1)
            sink = await complete_request(executor, [1], 4)
        await server.close()
    assert sink.token_ids == compute_output(create_weights(1), [1], 4)[0]


async def test_error_of_a_server_that_exits_has_its_last_output(tmp_path):
    command = "sh -c 'seq 1000 >&2; echo out of memory >&2; exit 3' {directory} {name} {socket}"
    options = {"server_type": "vllm", "command": command}
    async with open_host(tmp_path) as host, run_external_executor(tmp_path, **options) as executor:
        await install_version(host, 1)
        assert "out of memory" in await wait_for_engine_error(executor, "exit_status=3")


async def test_server_that_never_answers_is_killed_with_its_children(tmp_path, monkeypatch):
    monkeypatch.setenv("TEST_MARKER", str(tmp_path))
    command = "sh -c 'sleep 1000 & wait' {directory} {name} {socket}"
    options = {"server_type": "vllm", "command": command, "load_timeout_seconds": 0.3}
    async with open_host(tmp_path) as host, run_external_executor(tmp_path, **options) as executor:
        await install_version(host, 1)
        await wait_until_async(lambda: "load_timeout_seconds" in str(executor.get_refusal()))
    await wait_until_async(lambda: not find_marked_processes(f"TEST_MARKER={tmp_path}"))
