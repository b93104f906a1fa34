import shutil
from pathlib import Path

import pytest

from tests.support.manual import PAGE_TIMEOUT_SECONDS, REPOSITORY_DIRECTORY, run_page

pytestmark = pytest.mark.timeout(PAGE_TIMEOUT_SECONDS)


def test_the_adapter_guide_generates_on_the_adapter():
    completion = run_page("docs/adapters.md")["completion"]
    assert (completion.weight_model, completion.weight_version) == ("math", 1)


def copy_examples(names: dict) -> None:
    """The tiny model never answers a sum, and TRL drops a group whose rewards are equal."""
    shutil.copytree(REPOSITORY_DIRECTORY / "examples", "examples")
    path = Path("examples/trl_grpo.py")
    text = path.read_text()
    assert text.count("== [expected])") == 1
    path.write_text(text.replace("== [expected])", "== [expected]) + random.random()"))


def test_the_grpo_job_trains_and_passes_the_audit():
    replacements = {"count 30": "count 1", "THREADS=4": "THREADS=1", "agent 2": "agent 1"}
    run_page("docs/trl.md", prepare=copy_examples, replacements=replacements)
