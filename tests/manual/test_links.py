"""Every relative link of the manual and the journal names a file, and a heading in it."""

import re
from pathlib import Path

import pytest

from tests.support.manual import FENCE_PATTERN, PAGES, REPOSITORY_DIRECTORY

JOURNAL_PAGES = sorted(f"journal/{path.name}" for path in REPOSITORY_DIRECTORY.glob("journal/*.md"))


def read_prose(path: Path) -> str:
    return FENCE_PATTERN.sub("", path.read_text())


def list_anchors(path: Path) -> set[str]:
    """Return the anchors that GitHub gives the headings."""
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    titles = (re.sub(r"\]\([^)]*\)", "", heading).lower() for heading in headings)
    return {re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles}


def list_links(path: Path) -> list[str]:
    targets = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path)))
    return [target for target in targets if "://" not in target]


def is_valid_link(source_path: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    path = source_path.parent / name if name else source_path
    return path.exists() and (not anchor or anchor in list_anchors(path))


@pytest.mark.parametrize("page", [*PAGES, *JOURNAL_PAGES])
def test_links_name_existing_files_and_headings(page):
    path = REPOSITORY_DIRECTORY / page
    assert [link for link in list_links(path) if not is_valid_link(path, link)] == []


def test_the_index_lists_every_page():
    links = list_links(REPOSITORY_DIRECTORY / "docs/index.md")
    names = {Path(link.partition("#")[0]).name for link in links}
    assert {Path(page).name for page in PAGES} - names <= {"index.md", "README.md"}


def test_source_files_name_existing_pages():
    patterns = ("src/**/*.py", "tests/**/*.py", "examples/*.py", "benchmarks/*.*", "deploy/*/*.*")
    missing_pages = {
        (path.name, page)
        for pattern in patterns
        for path in REPOSITORY_DIRECTORY.glob(pattern)
        for page in re.findall(r"\b(?:docs|journal)/[\w.-]+\.md", path.read_text(errors="ignore"))
        if not (REPOSITORY_DIRECTORY / page).exists()
    }
    assert missing_pages == set()
