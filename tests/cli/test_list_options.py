"""Options that take `A,B,...` or `@FILE`."""

import pytest

from weightcast.cli.bench import parse_list
from weightcast.errors import ConfigurationError


@pytest.mark.parametrize(
    "content", [b"a:1\nb:2", b"\xef\xbb\xbfa:1\r\n\r\nb:2\r\n", b"# hosts\n a:1, b:2,  # c:3\n"]
)
def test_file_is_read_as_editors_save_it(tmp_path, content):
    (path := tmp_path / "hosts.txt").write_bytes(content)
    assert parse_list("--gateways", f"@{path}") == ["a:1", "b:2"]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"", "an empty list"),
        (b"# a:1\n,\n", "an empty list"),
        ("a:1".encode("utf-16"), "not UTF-8"),
    ],
)
def test_refusal_names_the_option_and_the_file(tmp_path, content, cause):
    (path := tmp_path / "hosts.txt").write_bytes(content)
    with pytest.raises(ConfigurationError, match=f"--workers @.*hosts.txt is {cause}"):
        parse_list("--workers", f"@{path}")


def test_empty_list_of_exclusions_is_valid():
    assert parse_list("--exclude", "@/dev/null", may_be_empty=True) == []
