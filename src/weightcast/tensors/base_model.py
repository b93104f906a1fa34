"""Binds an adapter to its base model, so that the version's digest names all of its weights."""

import json
import logging
import os
from functools import lru_cache
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import (
    ADAPTER_STEM,
    BASE_MODEL_NAME,
    CONFIGURATION_NAME,
    decode_configuration,
)
from weightcast.format.model_settings import (
    APPLIED_WINDOW_SETTING,
    flatten_settings,
    list_different_settings,
)
from weightcast.format.safetensors import SAFETENSORS_SUFFIX
from weightcast.system.parallel import run_in_parallel
from weightcast.tensors.model_directory import select_model_names
from weightcast.tensors.source import (
    FileSegment,
    MemorySegment,
    SegmentSlice,
    SourceFile,
    read_header,
)
from weightcast.tensors.spool import iterate_blocks
from weightcast.tensors.validation import read_configuration

logger = logging.getLogger(__name__)

DIGEST_FIELD = "tensor_digest"
SETTINGS_FIELD = "settings"  # Of config.json. The files of earlier releases lack it.
# These do not change the logits, and a `token` may be an access token.
_OMITTED_SETTING_SUFFIXES = ("architectures", "_token_id", "token")


def resolve_base_model_file(
    adapter_configuration: SourceFile, existing_file: SourceFile | None
) -> SourceFile | None:
    """Return the file with the base model's digest, or None if neither is on this host.

    `existing_file` may remain from a fetched adapter, which another has overwritten.
    """
    settings = read_configuration(adapter_configuration)
    name = str(settings.get("base_model_name_or_path") or "")
    digest = compute_base_digest(name, revision := settings.get("revision"))
    if existing_file is not None:
        binding = read_configuration(existing_file)
        if digest is not None and (
            digest != binding.get(DIGEST_FIELD) or list_changed_settings(binding, name, revision)
        ):
            raise InvalidWeightsError(
                f"{BASE_MODEL_NAME} is for another model than base_model_name_or_path={name!r}: "
                "remove that file, or correct the path"
            )
        return existing_file
    if digest is None:
        logger.warning(
            "the adapter is not bound to a base model, so workers with --server-adapters refuse "
            "it: base_model_name_or_path=%r is no directory or cached model with safetensors files",
            name,
        )
        return None
    binding = {DIGEST_FIELD: digest, SETTINGS_FIELD: _read_base_settings(name, revision)}
    return SourceFile(BASE_MODEL_NAME, [MemorySegment.from_buffer(_encode_binding(binding))])


def _encode_binding(binding: dict[str, Any]) -> bytes:
    return json.dumps(binding, sort_keys=True).encode()


def encode_earlier_bindings(content: bytes) -> list[bytes]:
    """Return what earlier releases wrote as base_model.json where this one writes `content`."""
    try:
        binding = decode_configuration(content, BASE_MODEL_NAME)
    except InvalidWeightsError:
        return []
    if not isinstance(settings := binding.get(SETTINGS_FIELD), dict):
        return []
    settings = {k: v for k, v in settings.items() if not k.endswith(APPLIED_WINDOW_SETTING)}
    return [
        msgspec.json.encode({DIGEST_FIELD: binding.get(DIGEST_FIELD)}),
        _encode_binding(binding | {SETTINGS_FIELD: settings}),
    ]


def list_changed_settings(
    binding: dict[str, Any], name_or_path: str, revision: str | None = None
) -> list[str]:
    """Compare a local model with `binding`, the content of an adapter's base_model.json."""
    if not isinstance(expected := binding.get(SETTINGS_FIELD), dict):
        return []
    return list_different_settings(expected, _read_base_settings(name_or_path, revision))


def _read_base_settings(name_or_path: str, revision: str | None) -> dict[str, Any]:
    directory = find_model_directory(name_or_path, revision)
    if directory is None or not (path := directory / CONFIGURATION_NAME).exists():
        return {}
    try:
        settings = flatten_settings(decode_configuration(path.read_bytes(), str(path)))
    except OSError as error:
        raise InvalidWeightsError(f"cannot read the base model {directory}: {error}") from error
    return {name: value for name, value in settings if not name.endswith(_OMITTED_SETTING_SUFFIXES)}


def compute_base_digest(name_or_path: str, revision: str | None = None) -> str | None:
    """Hash the tensors of a local model, whatever its sharding. Unchanged files are read once."""
    if (directory := find_model_directory(name_or_path, revision)) is None:
        return None
    try:
        paths = [
            directory / name
            for name in select_model_names(directory, {*os.listdir(directory)}, skips_weights=False)
            if name.endswith(SAFETENSORS_SUFFIX) and not name.startswith(ADAPTER_STEM)
        ]
        change_times = frozenset((path, path.stat().st_ctime_ns) for path in paths)
        return _hash_files(change_times) if paths else None
    except OSError as error:
        raise InvalidWeightsError(f"cannot read the base model {directory}: {error}") from error


def find_model_directory(name_or_path: str, revision: str | None = None) -> Path | None:
    """Resolve a path, or a model ID in the Hugging Face cache. It downloads nothing."""
    if os.path.isdir(name_or_path):
        return Path(name_or_path).absolute()
    try:
        from huggingface_hub import try_to_load_from_cache

        path = try_to_load_from_cache(name_or_path, CONFIGURATION_NAME, revision=revision)
    except (ImportError, OSError, TypeError, ValueError):
        return None
    return Path(path).parent if isinstance(path, str) else None


@lru_cache(maxsize=4)
def _hash_files(change_times: frozenset[tuple[Path, int]]) -> str:
    rows = [row for path, _ in change_times for row in _hash_tensors(path)]
    return blake3(b"".join(sorted(rows))).hexdigest()


def _hash_tensors(path: Path) -> list[bytes]:
    digests: list[bytes] = []

    def hash_tensor(index: int) -> None:
        name, dtype, shape, offset, length = header.tensors[index]
        hasher = blake3(msgspec.json.encode([name, dtype, shape]))
        for block in iterate_blocks(SegmentSlice(content, offset, length)):
            hasher.update(block)
        digests.append(hasher.digest())

    with path.open("rb") as file:
        content = FileSegment(str(path), file.fileno(), 0, os.fstat(file.fileno()).st_size)
        _, header = read_header(content)
        run_in_parallel(hash_tensor, range(len(header.tensors)))
    return digests
