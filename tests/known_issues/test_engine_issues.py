"""Open bugs of the external engine. The README lists them under "Known issues"."""

import pytest

from tests.engines.external.test_llama_cpp import (
    LLAMA_SERVER,
    PROMPT,
    SOCKET_COMMAND,
    force_token_order,
    install_model,
)
from tests.support.external_engine import complete_request, run_external_executor
from tests.support.host import open_host
from tests.support.tiny_gguf import write_tiny_gguf
from weightcast.engines.external import llama_cpp, process_mode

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stream has no byte of it")
async def test_special_token_inside_a_character_finishes_on_an_unrepeatable_server(
    executor, monkeypatch
):
    monkeypatch.setattr(llama_cpp, "_list_recovery_bodies", lambda *_: ())  # As if all diverged.
    token_ids = [3 + 0xE4, 0, 270, 271]
    sink = await complete_request(executor, [1], 4, **force_token_order(token_ids))
    assert (sink.token_ids, sink.outcome) == (token_ids, "length")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server cannot import that state")
async def test_request_with_a_grammar_resumes(executor):
    fields = {"grammar": "root ::= [a-z]+", "version": 1, "token_ids": (270,)}
    assert (await complete_request(executor, PROMPT, 3, **fields)).outcome != "not_resumable"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the server parses a grammar")
async def test_grammar_does_not_crash_the_server(executor, monkeypatch):
    async def record_exit(process):
        await wait_for_exit(process)
        exit_statuses.append(process.returncode)

    exit_statuses, wait_for_exit = [], process_mode._wait_for_exit
    monkeypatch.setattr(process_mode, "_wait_for_exit", record_exit)
    schema = {"type": "integer", "minimum": 5, "maximum": 2}
    await complete_request(executor, [1], 8, json_schema=schema)
    assert not exit_statuses


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="llama.cpp ignores some keywords")
async def test_schema_keyword_is_applied_or_refused(executor):
    schema = {"type": "integer", "minimum": 1, "maximum": 9, "multipleOf": 7}
    fields = {"json_schema": schema, "logit_bias": {str(3 + ord("9")): 100}}
    sink = await complete_request(executor, [1], 1, **fields)
    assert sink.outcome == "invalid_request" or sink.text == "7"
