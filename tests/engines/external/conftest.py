import pytest

from tests.support.external_engine import run_external_executor
from tests.support.host import open_host
from tests.support.mock_server import MockServer, create_weights


@pytest.fixture(autouse=True)
def set_server_keys(monkeypatch):
    monkeypatch.setenv("SGLANG_ADMIN_API_KEY", "admin-key")
    monkeypatch.setenv("WEIGHTCAST_SERVER_API_KEY", "admin-key")


@pytest.fixture
def initial_weights():
    return create_weights(0)


@pytest.fixture(params=["vllm", "sglang"])
def server_type(request):
    return request.param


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
    defaults = {"allows_unverified_reload": server.server_type == "sglang"}
    return lambda **options: run_external_executor(
        tmp_path, server_type=server.server_type, url=server.url, **defaults | options
    )
