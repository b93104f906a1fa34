"""Refuses an adapter unless the server runs the base model that the version names."""

import asyncio
from collections.abc import Container
from pathlib import Path
from typing import Any

from weightcast.engines.checkpoint_settings import read_configuration_file
from weightcast.engines.default_settings import list_changed_base_defaults
from weightcast.engines.expected_weights import ExpectedWeights
from weightcast.engines.external.checks.initial_checkpoint import check_initial_checkpoint
from weightcast.engines.external.client import ServerError
from weightcast.engines.external.server_api import ReloadableServerApi
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import BASE_MODEL_NAME, decode_configuration, format_names
from weightcast.tensors.base_model import (
    DIGEST_FIELD,
    SETTINGS_FIELD,
    compute_base_digest,
    find_model_directory,
    list_changed_settings,
)


async def check_base_model(
    api: ReloadableServerApi, directory: Path, verified_digests: Container[str]
) -> str:
    """Return the digest of the base model of the adapter in `directory`."""
    if not (path := directory / BASE_MODEL_NAME).is_file():
        raise InvalidWeightsError(
            f"the adapter has no {BASE_MODEL_NAME}, so its base model cannot be verified: publish "
            "it from a host on which base_model_name_or_path of adapter_config.json is a "
            "directory or a cached model"
        )
    binding = decode_configuration(path.read_bytes(), path.name)
    expected_digest = str(binding.get(DIGEST_FIELD))
    checkpoint = await api.read_initial_checkpoint()
    await asyncio.to_thread(check_initial_checkpoint, checkpoint, directory)
    if expected_digest not in verified_digests:
        await _check_base_weights(api, checkpoint, expected_digest)
    if names := await asyncio.to_thread(_list_changed_names, binding, checkpoint):
        raise InvalidWeightsError(
            f"the adapter is for another base model: config.json of the server's {checkpoint=} "
            f"differs from the learner's in {format_names(names)}"
        )
    return expected_digest


def _list_changed_names(binding: dict[str, Any], checkpoint: str) -> set[str]:
    names, expected = set(list_changed_settings(binding, checkpoint)), binding.get(SETTINGS_FIELD)
    directory = find_model_directory(checkpoint)
    if names or not (expected and isinstance(expected, dict) and directory):
        return names
    return list_changed_base_defaults(expected, read_configuration_file(directory))


async def find_base_directory(checkpoint: str) -> Path:
    if (directory := await asyncio.to_thread(find_model_directory, checkpoint)) is None:
        raise ServerError(
            f"cannot verify the server's base model {checkpoint=}: start the server on the "
            "absolute path of a directory that the worker can read"
        )
    return directory


async def _check_base_weights(
    api: ReloadableServerApi, checkpoint: str, expected_digest: str
) -> None:
    if (label := await api.read_label()).startswith("weightcast-"):
        raise ServerError(f"the server has reloaded its weights as {label=}: restart it")
    base_directory = await find_base_directory(checkpoint)
    if (digest := await asyncio.to_thread(compute_base_digest, checkpoint)) != expected_digest:
        raise InvalidWeightsError(
            f"the adapter is for another base model: the server's {checkpoint=} has {digest=}, "
            f"{expected_digest=}"
        )
    expected = await asyncio.to_thread(ExpectedWeights, base_directory, ())
    await api.create_weight_control().check_values(expected)
