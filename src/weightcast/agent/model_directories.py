"""Prepares an agent's data directory for the models that it holds."""

import contextlib
import logging
import os
import shutil
import stat
from collections.abc import Collection, Iterator
from pathlib import Path

from weightcast.config import DEFAULT_MODEL, MODELS_DIRECTORY_NAME, get_model_directory
from weightcast.errors import ConfigurationError
from weightcast.system.directories import lock_directory
from weightcast.versions.layout import ADMISSION_FILE, SLOTS_DIRECTORY, VERSIONS_DIRECTORY

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def open_model_directories(data_directory: Path, models: Collection[str]) -> Iterator[None]:
    """Create those of `models`, and delete the weights that an earlier agent held of others."""
    with contextlib.ExitStack() as lock:
        lock.callback(os.close, lock_directory(data_directory))
        try:
            _create_directories(data_directory, models)
            held_directories = {get_model_directory(data_directory, model) for model in models}
            for directory in [data_directory, *data_directory.glob(f"{MODELS_DIRECTORY_NAME}/*")]:
                if directory not in held_directories and (directory / ADMISSION_FILE).exists():
                    _delete_weights(directory)
        except OSError as error:
            message = f"cannot use data directory {data_directory}: {error.strerror}"
            raise ConfigurationError(message) from error
        if DEFAULT_MODEL in models:
            lock.close()  # Its `Host` takes the lock.
        yield


def _create_directories(data_directory: Path, models: Collection[str]) -> None:
    """The set-group-ID bit is how an operator, or Kubernetes' fsGroup, shares a directory."""
    mode = 0o2750 if data_directory.stat().st_mode & stat.S_ISGID else 0o700
    for model in set(models) - {DEFAULT_MODEL}:
        directory = get_model_directory(data_directory, model)
        for path in (directory.parent, directory):
            if not path.exists():
                path.mkdir()
                path.chmod(mode)


def _delete_weights(directory: Path) -> None:
    for path in (directory / SLOTS_DIRECTORY, directory / VERSIONS_DIRECTORY):
        if path.exists():
            logger.warning("deleting the weights of a model that is not held: path=%s", path)
            shutil.rmtree(path)
