import pytest
import transformers

from tests.support.external_engine import run_external_executor
from tests.support.host import open_host
from tests.support.learner import SETTINGS, Learner
from tests.support.sglang_fleet import ADMIN_KEY, open_sglang_fleet


@pytest.fixture(autouse=True)
def set_server_key(monkeypatch):
    monkeypatch.setenv("WEIGHTCAST_SERVER_API_KEY", ADMIN_KEY)


@pytest.fixture
async def host(tmp_path):
    async with open_host(tmp_path / "agent", max_resident_versions=8) as host:
        yield host


@pytest.fixture
def open_executor(tmp_path, host):
    return lambda url, **options: run_external_executor(
        tmp_path / "agent", server_type="sglang", url=url, **options
    )


@pytest.fixture
async def fleet():
    async with open_sglang_fleet() as fleet:
        yield fleet


@pytest.fixture
def learner(tmp_path):
    config = transformers.LlamaConfig(**SETTINGS, tie_word_embeddings=True, attention_bias=True)
    return Learner(tmp_path / "model", config)
