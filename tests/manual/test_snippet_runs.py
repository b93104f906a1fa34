"""Runs the snippets of each page of the manual. tests/support/manual.py describes the markers."""

from pathlib import Path

import pytest

from tests.support.manual import (
    PAGE_TIMEOUT_SECONDS,
    PAGES,
    REPOSITORY_DIRECTORY,
    read_snippets,
    run_page,
)
from tests.support.quantization import create_model
from tests.support.tiny_gguf import find_llama_server, write_tiny_gguf

pytestmark = pytest.mark.timeout(PAGE_TIMEOUT_SECONDS)

# These pages need packages that only the environment of that test file has.
TEST_FILES = {
    "docs/adapters.md": "tests/frameworks/test_manual.py",
    "docs/trl.md": "tests/frameworks/test_manual.py",
    "docs/sglang.md": "tests/real_sglang/test_manual.py",
    "docs/vllm.md": "tests/real_vllm/test_manual.py",
}
VARIABLES = {"HF_HUB_OFFLINE": "1", "OMP_NUM_THREADS": "1"}


def prepare_engines(names: dict) -> None:
    with names["weightcast"].Publisher() as publisher:
        publisher.publish(names["weights"])
        names["weightcast"].tag_version(1, "best")
    names |= {"prompt": [1], "generate": lambda tensors, prompt: [len(tensors)], "send": print}
    names |= {"evaluate": len, "load_weights": Path.stat}


def prepare_quantization(names: dict) -> None:
    names["model"] = create_model()
    names["model"].config.save_pretrained("checkpoint")


PREPARE_FUNCTIONS = {
    "docs/engines.md": prepare_engines,
    "docs/quantization.md": prepare_quantization,
}
RUN_PAGES = [page for page in PAGES if any(snippet.is_run for snippet in read_snippets(page))]


@pytest.mark.parametrize("page", sorted({*RUN_PAGES} - {*TEST_FILES, "docs/llama-cpp.md"}))
def test_page_runs(page):
    run_page(page, prepare=PREPARE_FUNCTIONS.get(page, lambda names: None), variables=VARIABLES)


@pytest.mark.skipif(not find_llama_server(), reason="needs llama-server")
def test_llama_cpp_page_runs():
    run_page(
        "docs/llama-cpp.md",
        prepare=lambda names: write_tiny_gguf(Path("gguf-model"), seed=1),
        replacements={"'llama-server": f"'{find_llama_server()} --threads 1"},
    )


@pytest.mark.parametrize(("page", "test_file"), TEST_FILES.items())
def test_another_environment_runs_the_page(page, test_file):
    assert f'run_page("{page}"' in "".join((REPOSITORY_DIRECTORY / test_file).read_text().split())
