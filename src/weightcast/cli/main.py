"""The `weightcast` command: dispatch, and the conversion of errors to messages."""

import importlib
import io
import os
import sys
from collections.abc import Iterable
from typing import Annotated

import typer

import weightcast
from weightcast.cli.output import discard_unwritten_output, print_diagnostic
from weightcast.errors import WeightcastError
from weightcast.system.diagnostics import escape_lines, escape_unprintable

ERROR_EXIT_STATUS = 1

# Command NAME is `run_NAME` in `weightcast.cli.NAME`: a function, or a `typer.Typer` group.
COMMAND_PANELS = {
    "demo": "Local clusters",
    "cluster": "Local clusters",
    "bench": "Local clusters",
    "origin": "Servers",
    "agent": "Servers",
    "worker": "Servers",
    "gateway": "Servers",
    "vllm": "Servers",
    "sglang": "Servers",
    "certificates": "Clients",
    "init": "Clients",
    "sync": "Clients",
    "restore": "Clients",
    "publish": "Clients",
    "rollback": "Clients",
    "revoke": "Clients",
    "models": "Clients",
    "tag": "Clients",
    "untag": "Clients",
    "tags": "Clients",
    "versions": "Clients",
    "fetch": "Clients",
    "status": "Clients",
    "explain": "Clients",
    "config": "Clients",
    "audit": "Clients",
}


def print_version(is_requested: bool) -> None:
    if is_requested:
        from weightcast.transport import handshake, websocket
        from weightcast.versions.layout import LAYOUT_FORMAT_VERSION

        print(
            f"weightcast {weightcast.__version__} (protocol {handshake.PROTOCOL_VERSION}, "
            f"link protocol {websocket.PROTOCOL_VERSION}, agent layout {LAYOUT_FORMAT_VERSION})"
        )
        raise typer.Exit


def accept_global_options(
    version: Annotated[
        bool,
        typer.Option(
            "--version",
            callback=print_version,
            is_eager=True,
            help="Print the release and its protocol versions.",
        ),
    ] = False,
) -> None:
    """Versioned weight distribution from an RL learner to a fleet of rollout workers."""


def create_app(command_names: Iterable[str] = COMMAND_PANELS) -> typer.Typer:
    app = typer.Typer(
        callback=accept_global_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,  # They print local variables, which include secrets.
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    for name in command_names:
        command = getattr(importlib.import_module(f"weightcast.cli.{name}"), f"run_{name}")
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name, rich_help_panel=COMMAND_PANELS[name])
        else:
            app.command(name, rich_help_panel=COMMAND_PANELS[name])(command)
    return app


def describe_error(error: BaseException) -> str:
    if isinstance(error, BaseExceptionGroup):
        return "; ".join(dict.fromkeys(describe_error(member) for member in error.exceptions))
    if isinstance(error, OSError) and error.strerror and error.filename is not None:
        return escape_unprintable(f"{error.filename}: {error.strerror}")
    return escape_lines(str(error) or type(error).__name__)


def add_stdout_buffer() -> None:
    """With PYTHONUNBUFFERED, `print` drops the rest of a write that a signal interrupts."""
    stdout = sys.stdout
    if isinstance(getattr(stdout, "buffer", None), io.FileIO):
        buffer = io.BufferedWriter(io.FileIO(stdout.fileno(), "w", closefd=False))
        sys.stdout = io.TextIOWrapper(buffer, stdout.encoding, stdout.errors, line_buffering=True)


def main() -> None:
    add_stdout_buffer()
    command_name = sys.argv[1] if len(sys.argv) > 1 else None
    if command_name != "worker":
        # Importing numpy starts one OpenBLAS thread per core. Only an engine may need them.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # Only the invoked command is imported: thousands of server processes can share a machine.
    app = create_app([command_name] if command_name in COMMAND_PANELS else COMMAND_PANELS)
    try:
        try:
            app(prog_name="weightcast")
        finally:
            if sys.stdout is not None:
                sys.stdout.flush()
    except* (WeightcastError, OSError) as errors:
        if sys.stdout is not None:
            discard_unwritten_output(sys.stdout)
        print_diagnostic(f"weightcast {command_name}: error: {describe_error(errors)}")
        sys.exit(ERROR_EXIT_STATUS)
