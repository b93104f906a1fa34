"""Reads the manual's fenced snippets, and runs those of one page as a reader would.

A fence's first line is `LANGUAGE [MARKER]`. Every `sh` and `python` snippet runs, unless its marker
is `not-run`. The marker `background` is for a command that runs until Ctrl-C.
"""

import ast
import asyncio
import contextlib
import functools
import inspect
import os
import re
import subprocess
import sys
import textwrap
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import weightcast
from tests.support.cluster import wait_until
from tests.support.tiny_model import write_tiny_model
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster
from weightcast.devtools.cluster.network import reserve_ports
from weightcast.system.reaper import Reaper

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
PAGES = ["README.md", "CHANGELOG.md"]
PAGES += sorted(f"docs/{path.name}" for path in REPOSITORY_DIRECTORY.glob("docs/*.md"))
FENCE_PATTERN = re.compile(r"^ *```([^\n]*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)
AGENT_DIRECTORY = "/dev/shm/weightcast"
HUB_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
COMMAND_TIMEOUT_SECONDS = 800
PAGE_TIMEOUT_SECONDS = 900


class Snippet(NamedTuple):
    location: str  # PAGE:LINE
    language: str
    marker: str
    text: str

    @property
    def is_run(self) -> bool:
        return self.language in ("sh", "python") and self.marker != "not-run"


def read_snippets(page: str) -> list[Snippet]:
    text, snippets = (REPOSITORY_DIRECTORY / page).read_text(), []
    for match in FENCE_PATTERN.finditer(text):
        language, _, marker = match[1].partition(" ")
        line_number = text.count("\n", 0, match.start()) + 1
        location = f"{page}:{line_number}"
        snippets.append(Snippet(location, language, marker, textwrap.dedent(match[2])))
    return snippets


def run_shell(snippet: Snippet, process_group: int) -> None:
    """Run the snippet in bash, and copy the variables that it sets into `os.environ`."""
    command = ["bash", "-aeuo", "pipefail", "-c", f"{snippet.text}\nenv -0 > .variables"]
    shell = subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=process_group)
    if snippet.marker != "background":
        assert shell.wait(COMMAND_TIMEOUT_SECONDS) == 0, f"{snippet.location} failed"
        entries = Path(".variables").read_text().split("\0")[:-1]
        variables = dict(entry.split("=", 1) for entry in entries)
        os.environ.update({name: variables[name] for name in variables.keys() - {"SHELLOPTS"}})
    elif match := re.search(r"--environment-file (\S+)", snippet.text):
        path = Path(match[1])
        wait_until(lambda: path.exists() or shell.poll() is not None, COMMAND_TIMEOUT_SECONDS)
        assert path.exists(), f"{snippet.location} failed"


def run_python(snippet: Snippet, names: dict, runner: asyncio.Runner) -> None:
    code = compile(snippet.text, snippet.location, "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT)
    if inspect.iscoroutine(result := eval(code, names)):
        runner.run(result)


def run_page(
    page: str,
    *,
    prepare: Callable[[dict], object] = lambda names: None,
    replacements: Mapping[str, str] = {},
    variables: Mapping[str, str] = {},
) -> dict:
    """Run the page's snippets in order in a temporary directory, and return their Python names.

    A page that starts no origin gets an empty cluster with the stand-in engine. `checkpoint` holds
    a tiny model, which also replaces `HUB_MODEL` unless `replacements` has that key. The names
    `weightcast`, `model` and `weights` exist, and `prepare(names)` may add names and files.
    """
    import transformers

    snippets = [snippet for snippet in read_snippets(page) if snippet.is_run]
    with contextlib.ExitStack() as stack:
        reaper = stack.enter_context(contextlib.closing(Reaper()))
        directory = reaper.create_directory()
        stack.enter_context(contextlib.chdir(directory))
        search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        stack.enter_context(mock.patch.dict(os.environ, variables, PATH=search_path))
        agent_directory = directory / "agent"
        if not any(re.search("weightcast (cluster up|origin)", item.text) for item in snippets):
            cluster = stack.enter_context(LocalCluster(ClusterSpec(origin_count=1, agent_count=1)))
            os.environ.update(cluster.variables, WEIGHTCAST_GATEWAY_URL=cluster.gateway_url)
            agent_directory = cluster.agents[0].data_directory
        ports = stack.enter_context(contextlib.closing(reserve_ports("127.0.0.1")))
        map_address = functools.cache(lambda address: f"127.0.0.1:{next(ports)}")
        hub_directory = write_tiny_model(directory / "hub", seed=1)
        write_tiny_model(directory / "checkpoint", seed=1)
        paths = {AGENT_DIRECTORY: str(agent_directory), HUB_MODEL: str(hub_directory)}
        model = transformers.AutoModelForCausalLM.from_pretrained(hub_directory, dtype="bfloat16")
        weights = {name: item.float().numpy() for name, item in model.state_dict().items()}
        names = {"__name__": "__main__", "weightcast": weightcast}
        prepare(names := names | {"model": model, "weights": weights})
        runner = stack.enter_context(asyncio.Runner())
        for snippet in snippets:
            text = re.sub(r"127\.0\.0\.1:\d+", lambda match: map_address(match[0]), snippet.text)
            for old, new in {**paths, **replacements}.items():
                text = text.replace(old, new)
            print(f"--- {snippet.location}", flush=True)
            if snippet.language == "sh":
                run_shell(snippet._replace(text=text), reaper.process_group)
            else:
                run_python(snippet._replace(text=text), names, runner)
    return names
