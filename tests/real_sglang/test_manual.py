import pytest

from tests.support.manual import PAGE_TIMEOUT_SECONDS, run_page
from tests.support.sglang_fleet import SGLANG_ARGUMENTS, SGLANG_VARIABLES


@pytest.mark.timeout(PAGE_TIMEOUT_SECONDS)
def test_the_walkthrough_serves_the_updated_weights(monkeypatch):
    monkeypatch.delenv("WEIGHTCAST_SERVER_API_KEY")
    replacements = {"-- --context-length": f"-- {' '.join(SGLANG_ARGUMENTS)} --context-length"}
    names = run_page("docs/sglang.md", replacements=replacements, variables=SGLANG_VARIABLES)
    assert [reply.weight_version for reply in names["replies"]] == [1, 2]
    assert names["replies"][0].choices[0].logprobs != names["replies"][1].choices[0].logprobs
