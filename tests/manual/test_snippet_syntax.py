"""Checks every snippet of the manual against the command parser and the package's signatures."""

import ast
import contextlib
import importlib
import inspect
import itertools
import json
import re
import shlex
import subprocess
import tomllib

import pytest
import typer

import weightcast
from tests.support.manual import PAGES, REPOSITORY_DIRECTORY, Snippet, read_snippets
from weightcast.cli.main import create_app

MARKERS = {"sh": {"", "background", "not-run"}, "python": {"", "not-run"}}
MARKERS |= {language: {""} for language in ("json", "text", "mermaid")}
SEPARATORS = "\n;&|<>()"


def remove_callbacks(command):
    command.callback = None
    for subcommand in getattr(command, "commands", {}).values():
        remove_callbacks(subcommand)
    return command


def split_commands(text: str) -> list[list[str]]:
    """Return each command's words, with `1` for every variable and command substitution."""
    text = re.sub(r"(^|\s)#.*", "", text).replace("\\\n", " ")
    text = re.sub(r"\$(\w+|\{[^}]*\}|\([^)]*\))", "1", re.sub(r" \d>", " >", text))
    lexer = shlex.shlex(text, posix=True, punctuation_chars=SEPARATORS)
    lexer.whitespace, lexer.whitespace_split, lexer.commenters = " ", True, ""
    groups = itertools.groupby(lexer, lambda word: not word.strip(SEPARATORS))
    commands = [words for is_separator, words in ((a, [*b]) for a, b in groups) if not is_separator]
    return [[*itertools.dropwhile(re.compile(r"\w+=|do$|exec$").match, c)] for c in commands]


def check_shell(text: str) -> None:
    subprocess.run(["bash", "-n", "-c", text], check=True, timeout=60)
    project = tomllib.loads((REPOSITORY_DIRECTORY / "pyproject.toml").read_text())["project"]
    for extras in re.findall(r"(?:\.|weightcast)\[([\w,]+)\]", text):
        assert set(extras.split(",")) <= project["optional-dependencies"].keys()
    for words in split_commands(text):
        if words[:1] == ["weightcast"]:
            command = remove_callbacks(typer.main.get_command(create_app()))
            # The parser requires the file of `audit` to exist.
            arguments = [__file__ if ".jsonl" in word else word for word in words[1:]]
            command.main(arguments, "weightcast", standalone_mode=False)
        for word in words:
            if re.fullmatch(r"(scripts|examples|benchmarks|deploy|tests)/[\w./-]+", word):
                assert (REPOSITORY_DIRECTORY / word).exists()


def resolve_node(node: ast.AST, names: dict):
    """Return the module, class or function of weightcast that `node` names, or else None.

    An instance is represented by its class. Unknown attributes and invalid arguments raise.
    """
    match node:
        case ast.Name():
            return names.get(node.id)
        case ast.Await():
            return resolve_node(node.value, names)
        case ast.Attribute() if (owner := resolve_node(node.value, names)) is not None:
            if inspect.isclass(owner) and not hasattr(owner, node.attr):
                classes = [item for item in owner.__mro__ if "weightcast" in item.__module__]
                source = "".join(map(inspect.getsource, classes))
                assert re.search(rf"(self\.|^    ){node.attr}\b", source, re.M), ast.unparse(node)
                return None
            if inspect.ismodule(owner) and not hasattr(owner, node.attr):
                return importlib.import_module(f"{owner.__name__}.{node.attr}")
            value = getattr(owner, node.attr)
            if inspect.isclass(owner) and inspect.isfunction(value):
                return value.__get__(owner)
            return value if callable(value) or inspect.ismodule(value) else None
        case ast.Call() if (function := resolve_node(node.func, names)) is not None:
            signature = inspect.signature(function)
            keywords = {keyword.arg: None for keyword in node.keywords}
            if None not in keywords:
                signature.bind(*node.args, **keywords)
            result = function if inspect.isclass(function) else signature.return_annotation
            return result if inspect.isclass(result) and "weightcast" in result.__module__ else None
    return None


def check_python(node: ast.AST, names: dict) -> None:
    for child in ast.iter_child_nodes(node):
        check_python(child, names)
    match node:
        case ast.ImportFrom() if node.module.startswith("weightcast"):
            # Only the environment of scripts/test-frameworks can import these.
            is_optional = node.module.startswith("weightcast.frameworks")
            with contextlib.suppress(*[ImportError] * is_optional):
                module = importlib.import_module(node.module)
                names |= {a.asname or a.name: getattr(module, a.name) for a in node.names}
        case (
            ast.Assign(targets=[ast.Name(id=name)], value=value)
            | ast.withitem(optional_vars=ast.Name(id=name), context_expr=value)
        ):
            names[name] = resolve_node(value, names)
        case _:
            resolve_node(node, names)


def check_snippet(snippet: Snippet, names: dict) -> None:
    assert snippet.marker in MARKERS.get(snippet.language, ()), f"expected one of {MARKERS}"
    if snippet.language == "sh":
        check_shell(snippet.text)
    elif snippet.language == "python":
        check_python(ast.parse(snippet.text), names)
    elif snippet.language == "json":
        json.loads(snippet.text)
    else:
        assert not re.search(r"^(\$ )?weightcast \w+ --|weightcast\.\w+\(", snippet.text, re.M)


@pytest.fixture(autouse=True)
def allow_plaintext(monkeypatch):
    monkeypatch.setenv("WEIGHTCAST_ALLOW_PLAINTEXT", "1")


@pytest.mark.parametrize("page", PAGES)
def test_snippets_match_the_parser_and_the_signatures(page):
    names = {"weightcast": weightcast}
    for snippet in read_snippets(page):
        print(snippet.location)
        check_snippet(snippet, names)


@pytest.mark.parametrize(
    ("language", "text", "expected_error"),
    [
        ("", "anything", "expected one of"),
        ("sh", "ls  # A comment.\nA=1 weightcast status \\\n --jason &", "No such option"),
        ("sh", "weightcast cluster up --agent-count many", "integer"),
        ("sh", "weightcast fetch 1 | cat", "(?i)output_directory"),
        ("sh", "pip install '.[vlm]'", "vlm"),
        ("python", "weightcast.Publisher(modle='a')", "modle"),
        ("python", "with weightcast.Publisher() as p:\n p.publish({}).number", "number"),
        ("python", "v = weightcast.LocalVersions('a')\nv.pin_version()", "version"),
    ],
)
def test_a_wrong_snippet_is_refused(language, text, expected_error):
    with pytest.raises(Exception, match=expected_error):
        check_snippet(Snippet("page:1", language, "", text), {"weightcast": weightcast})
