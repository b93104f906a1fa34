"""The reference pages of the manual agree with the code.

`python -m tests.operations.test_reference_pages` regenerates docs/cli.md from the parser.
"""

import inspect
import re
from collections import Counter
from pathlib import Path

import typer.main

import weightcast
from weightcast.api.responses import ERROR_CODES
from weightcast.cli.main import create_app

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
GENERATED_PART_MARKER = "generates the rest of this page. -->\n"
SHARED_OPTION_NAMES = ("--origins", "--listen", "--advertise", "--model", "--json", "--archive-url")
TABLE_HEADER = "| Option | Meaning |\n|---|---|\n"


def read_page(name):
    return (REPOSITORY_DIRECTORY / "docs" / name).read_text()


def list_commands(group, prefix=""):
    for name, command in group.commands.items():
        if hasattr(command, "commands"):
            yield from list_commands(command, f"{prefix}{name} ")
        else:
            yield prefix + name, command


def format_row(command, parameter):
    """Return the name and the table row of an option or a positional argument."""
    name = parameter.opts[0]
    is_option = name.startswith("--")
    # An older typer with a later click drops `help` from a positional argument.
    annotation = inspect.signature(command.callback).parameters[parameter.name].annotation
    text = annotation.__metadata__[0].help or ""
    if parameter.required and is_option:
        text = f"Required. {text}"
    elif isinstance(parameter.show_default, str):
        text += f" Default: {parameter.show_default}."
    elif type(parameter.default) in (int, float, str) and parameter.default != "":
        text += f" Default: {str(parameter.default).removesuffix('.0')}."
    name = name if is_option else name.upper()
    value = f" {parameter.metavar}" if is_option and parameter.metavar else ""
    text = re.sub(r"`[^`]*`|[*|<]", lambda m: m[0] if len(m[0]) > 1 else f"\\{m[0]}", text.strip())
    return name, f"| `{name}{value}` | {text} |\n"


def generate_command_page():
    commands = dict(list_commands(typer.main.get_command(create_app())))
    rows_by_command = {
        name: dict(
            format_row(command, parameter) for parameter in command.params if not parameter.hidden
        )
        for name, command in commands.items()
    }
    shared_rows = [
        Counter(rows[name] for rows in rows_by_command.values() if name in rows).most_common()[0][0]
        for name in SHARED_OPTION_NAMES
    ]
    parts = [f"## Shared options\n\n{TABLE_HEADER}{''.join(shared_rows)}"]
    for name, rows in sorted(rows_by_command.items()):
        arguments = [
            parameter.opts[0].upper() if parameter.required else f"[{parameter.opts[0].upper()}]"
            for parameter in commands[name].params
            if not parameter.opts[0].startswith("--")
        ]
        summary = " ".join(commands[name].help.split("\n\n")[0].split())
        parts.append(f"## {name}\n\n`{' '.join(['weightcast', name, *arguments])}`: {summary}\n")
        if name == "bench":
            parts.append("[Benchmarking](benchmarking.md) and `--help` describe its options.\n")
            continue
        if own_rows := [row for row in rows.values() if row not in shared_rows]:
            parts.append(TABLE_HEADER + "".join(own_rows))
        if shared_names := [f"`{option}`" for option, row in rows.items() if row in shared_rows]:
            parts.append(f"Shared options: {', '.join(shared_names)}.\n")
    introduction = read_page("cli.md").split(GENERATED_PART_MARKER)[0] + GENERATED_PART_MARKER
    return "\n".join([introduction, *parts])


def test_command_page_matches_the_parser():
    assert read_page("cli.md") == generate_command_page(), f"run `python -m {__name__}`"


def test_python_page_has_every_exported_name():
    names = {*weightcast.__all__, *weightcast._EXPORT_MODULES}
    assert names - set(re.findall(r"`(\w+)", read_page("python-api.md"))) == set()


def test_http_page_has_every_error_code():
    assert set(ERROR_CODES) - set(re.findall(r"`(\w+)`", read_page("http-api.md"))) == set()


def test_each_known_issue_has_one_row_and_one_test():
    paths = (REPOSITORY_DIRECTORY / "tests/known_issues").glob("test_*.py")
    names = [name for path in paths for name in re.findall(r"def (test_\w+)", path.read_text())]
    assert sorted(re.findall(r"`(test_\w+)`", read_page("known-issues.md"))) == sorted(names)


if __name__ == "__main__":
    (REPOSITORY_DIRECTORY / "docs/cli.md").write_text(generate_command_page())
