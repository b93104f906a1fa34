"""Open bugs of the external engine. docs/known-issues.md lists them."""

import pytest

from tests.engines.external.test_llama_cpp import (
    LLAMA_SERVER,
    PROMPT,
    SOCKET_COMMAND,
    install_model,
)
from tests.support.external_engine import complete_request, run_external_executor
from tests.support.host import open_host
from tests.support.tiny_gguf import write_tiny_gguf

pytestmark = pytest.mark.skipif(LLAMA_SERVER is None, reason="llama-server is not installed")


@pytest.fixture
async def executor(tmp_path):
    options = {"server_type": "llama.cpp", "command": SOCKET_COMMAND}
    async with (
        open_host(tmp_path / "agent") as host,
        run_external_executor(tmp_path / "agent", **options) as executor,
    ):
        await install_model(host, executor, 1, write_tiny_gguf(tmp_path / "model", 1))
        yield executor


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server cannot import that state")
async def test_request_with_a_grammar_resumes(executor):
    fields = {"grammar": "root ::= [a-z]+", "version": 1, "token_ids": (270,)}
    assert (await complete_request(executor, PROMPT, 3, **fields)).outcome != "not_resumable"
