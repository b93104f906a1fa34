"""Compares a version with the checkpoint that a server started on, in what no reload changes."""

import asyncio
from pathlib import Path

from weightcast.engines.checkpoint_settings import Settings, list_changed_names, read_settings
from weightcast.engines.expected_weights import ExpectedWeights
from weightcast.engines.external.client import ServerError
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import format_names
from weightcast.tensors.base_model import find_model_directory


def read_checkpoint_settings(checkpoint: str) -> Settings:
    is_relative_path = not Path(checkpoint).is_absolute() and Path(checkpoint).exists()
    if is_relative_path or (directory := find_model_directory(checkpoint)) is None:
        raise ServerError(
            f"cannot compare the version's configuration with the server's {checkpoint=}: "
            "start the server on the absolute path of a directory that the worker can read"
        )
    return read_settings(directory)


def _compare_settings(expected: Settings, actual: Settings) -> None:
    if names := list_changed_names(expected, actual):
        raise InvalidWeightsError(
            f"the version differs from the server's checkpoint in {format_names(names)}, which a "
            "reload cannot apply: restart the server on a copy of this version"
        )


def check_initial_checkpoint(checkpoint: str, version_directory: Path) -> None:
    """Require the version's configuration, chat template and vocabulary. This blocks."""
    if expected := read_settings(version_directory):  # Otherwise the version has only weights.
        _compare_settings(expected, read_checkpoint_settings(checkpoint))


class ConfigurationCheck:
    """Remembers the server's settings, because a trainer may replace its initial checkpoint."""

    def __init__(self, api: ReloadableServerApi) -> None:
        self._api = api
        self._settings: Settings | None = None

    async def check_version(self, expected: ExpectedWeights, server_digest: str | None) -> None:
        """`server_digest` is of the last version that the server ran since its start, if any."""
        if server_digest is None:
            self._settings = None
        elif not server_digest.startswith(expected.schema_digest):
            raise InvalidWeightsError(
                "the version changes the set of tensors, which a reload cannot apply: "
                "restart the server on a copy of this version"
            )
        has_other_files = server_digest != expected.configuration_digest
        if self._settings is None:
            if has_other_files:
                checkpoint = await self._api.read_initial_checkpoint()
                await asyncio.to_thread(check_initial_checkpoint, checkpoint, expected.directory)
            self._settings = await asyncio.to_thread(read_settings, expected.directory) or None
        elif has_other_files:
            settings = await asyncio.to_thread(read_settings, expected.directory)
            await asyncio.to_thread(_compare_settings, settings, self._settings)
