"""Checks token IDs before a server gets them. One beyond the embedding table ends SGLang."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from weightcast.errors import InvalidRequestError, InvalidWeightsError
from weightcast.format.model_files import decode_configuration

# A `logit_bias` has token IDs as its keys.
_TOKEN_ID_FIELDS = ("allowed_token_ids", "logit_bias", "stop_token_ids")
_LANGUAGE_MODEL_SETTINGS = ("thinker_config", "text_config", "llm_config", "language_config")
_SIZE_SETTINGS = ("vocab_size", "padded_vocab_size")


def read_vocabulary_size(directory: Path) -> int:
    if not (size := read_model_size(directory, _SIZE_SETTINGS)):
        raise InvalidWeightsError(
            f"{directory / 'config.json'} needs vocab_size, so that token IDs can be checked"
        )
    return size


def read_model_size(directory: Path, names: Sequence[str]) -> int:
    """Return the first of the language model's settings `names`, or 0."""
    path = directory / "config.json"
    settings = decode_configuration(path.read_bytes(), path.name) if path.is_file() else {}
    return _find_size(settings, names)


def _find_size(settings: Mapping[str, Any], names: Sequence[str]) -> int:
    nested = (settings.get(name) for name in _LANGUAGE_MODEL_SETTINGS)
    sizes: list[Any] = [_find_size(item, names) for item in nested if isinstance(item, dict)]
    sizes += map(settings.get, names)
    return next((size for size in sizes if type(size) is int and size > 0), 0)


def check_token_ids(name: str, token_ids: Iterable[int], vocabulary_size: int) -> None:
    """`name` is the request's field. No ID is negative once the request has been parsed."""
    if (token_id := max(token_ids, default=0)) >= vocabulary_size:
        raise InvalidRequestError(f"{name!r} has {token_id=}, not below {vocabulary_size=}")


def check_token_id_fields(parameters: Mapping[str, Any], vocabulary_size: int) -> None:
    for name in _TOKEN_ID_FIELDS:
        check_token_ids(name, map(int, parameters.get(name, ())), vocabulary_size)
