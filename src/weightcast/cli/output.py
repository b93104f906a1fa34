"""Keeps a full disk or a closed pipe from changing the exit status of a finished operation."""

import os
import sys
from contextlib import suppress
from typing import TextIO


def print_result(text: str) -> None:
    """Print `text` on standard output, or on standard error if that fails. It never raises."""
    try:
        print(text, flush=True)
    except OSError as error:
        discard_unwritten_output(sys.stdout)
        print_diagnostic(f"weightcast: cannot write standard output ({error.strerror}): {text}")


def print_diagnostic(text: str) -> None:
    try:
        print(text, file=sys.stderr, flush=True)
    except OSError:
        discard_unwritten_output(sys.stderr)


def discard_unwritten_output(stream: TextIO) -> None:
    """Python exits with status 120 if its last flush of `stream` fails."""
    with suppress(OSError), open(os.devnull, "wb") as null_file:
        saved_descriptor = os.dup(stream.fileno())
        try:
            os.dup2(null_file.fileno(), stream.fileno())
            stream.flush()
        finally:
            os.dup2(saved_descriptor, stream.fileno())
            os.close(saved_descriptor)
