"""Open bugs in the text that an external server reports. docs/known-issues.md lists them."""

import pytest

from tests.engines.external.test_server_differences import read_vllm_deltas


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="vLLM withholds the token's text")
async def test_text_of_a_token_that_ends_inside_a_character_arrives_with_it():
    """A stop string can end the output at a token only if that token's text has arrived."""
    events = [([1], ""), ([2], " é")]
    deltas = await read_vllm_deltas([b"p", b" \xc3", b"\xa9"], events, stop=[" "])
    assert deltas[0].text == " "
