"""The version that a rank loads at its start. Its worker replaces it before any request."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from weightcast.errors import ConfigurationError
from weightcast.tensors.base_model import find_model_directory
from weightcast.versions.local import LocalVersions


@contextlib.contextmanager
def pin_start_directory(agent_directory: str) -> Iterator[Path]:
    """Yield this host's current version. The hosts of a replica need not have the same."""
    with LocalVersions(agent_directory) as versions:
        versions.wait_for_version()
        with versions.pin_current_version() as pin:
            yield pin.directory


def open_start_directory(
    agent_directory: str | None, checkpoint: str, revision: str | None
) -> contextlib.AbstractContextManager[Path]:
    """Without `agent_directory`, the rank loads `checkpoint`, a directory or a cached model."""
    if agent_directory:
        return pin_start_directory(agent_directory)
    if directory := find_model_directory(checkpoint, revision):
        return contextlib.nullcontext(directory)
    raise ConfigurationError(f"{checkpoint=} is no directory or cached model")


def find_draft_subdirectory(draft_checkpoint: str, target_checkpoint: str) -> str | None:
    """Return where each version has the draft's tensors: "" for the target's own files.

    None: the draft has a checkpoint of its own, which no update changes.
    """
    draft_path, target_path = Path(draft_checkpoint).absolute(), Path(target_checkpoint).absolute()
    if not draft_path.is_relative_to(target_path):
        return None
    return "/".join(draft_path.relative_to(target_path).parts)
