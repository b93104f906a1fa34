import pytest

from tests.support.external_engine import run_external_executor
from tests.support.host import open_host
from tests.support.mock_server import MockServer, create_weights


@pytest.fixture(autouse=True)
def set_server_key(monkeypatch):
    monkeypatch.setenv("WEIGHTCAST_SERVER_API_KEY", "admin-key")


@pytest.fixture
def initial_weights():
    return create_weights(0)


@pytest.fixture
def server_type():
    return "vllm"


@pytest.fixture
async def server(server_type, initial_weights):
    server = MockServer(server_type, initial_weights)
    await server.start()
    yield server
    await server.close()


@pytest.fixture
async def host(tmp_path):
    async with open_host(tmp_path, max_resident_versions=8) as host:
        yield host


@pytest.fixture
def open_executor(tmp_path, server):
    return lambda **options: run_external_executor(
        tmp_path, server_type=server.server_type, url=server.url, **options
    )
