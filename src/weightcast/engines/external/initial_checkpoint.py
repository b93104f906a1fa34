"""Compares a version with the checkpoint that a server started on, in what a reload cannot change.

Saving a model rewrites these files, and adds or moves defaults, so their bytes are not comparable.
"""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from weightcast.engines.external.client import ServerError
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import decode_configuration, format_names

_IRRELEVANT_SETTING = re.compile(
    r"(^|\.)_|dtype|version|drop|use_cache|initializer|pad_token|auto_map|router_(aux|logits)"
)
_ROPE_CONTAINERS = ("rope_parameters", "rope_scaling")  # Older releases have rope_theta beside it.
# Any other setting that one side omits is taken to have the model's default on both.
_REQUIRED_SETTINGS = ("chat template", "config.json", "vocabulary")


def _read_object(path: Path) -> dict[str, Any]:
    try:
        return decode_configuration(path.read_bytes(), str(path)) if path.exists() else {}
    except OSError as error:
        raise InvalidWeightsError(f"cannot read {str(path)!r}: {error}") from error


def _flatten_settings(settings: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    yield f"{prefix}rope_type", "default"
    for name, value in settings.items():
        if name in _ROPE_CONTAINERS and isinstance(value, dict):
            for key, item in value.items():
                yield prefix + ("rope_type" if key == "type" else key), item
        elif isinstance(value, dict):
            yield from _flatten_settings(value, f"{prefix}{name}.")
        elif value is not None and not _IRRELEVANT_SETTING.search(prefix + name):
            yield prefix + name, value


def _read_settings(directory: Path) -> dict[str, Any]:
    settings: dict[str, Any] = {}
    if (path := directory / "config.json").exists():
        settings = {"config.json": True, **dict(_flatten_settings(_read_object(path)))}
    eos = _read_object(directory / "generation_config.json").get("eos_token_id")
    if (eos := settings.get("eos_token_id") if eos is None else eos) is not None:
        settings["eos_token_id"] = sorted(eos) if isinstance(eos, list) else [eos]
    if (path := directory / "chat_template.jinja").exists():
        settings["chat template"] = path.read_text(errors="replace")
    elif template := _read_object(directory / "tokenizer_config.json").get("chat_template"):
        settings["chat template"] = template
    if tokenizer := _read_object(directory / "tokenizer.json"):
        added_tokens = {t.get("id"): t.get("content") for t in tokenizer.get("added_tokens", ())}
        settings["vocabulary"] = (tokenizer.get("model", {}).get("vocab"), added_tokens)
    return settings


def check_initial_checkpoint(checkpoint: str, version_directory: Path) -> None:
    """Require the version's configuration, chat template and vocabulary. This blocks."""
    if not (expected := _read_settings(version_directory)):
        return  # The version has only weights.
    if not (Path(checkpoint).is_absolute() and Path(checkpoint).is_dir()):
        raise ServerError(
            f"cannot compare the version's configuration with the server's {checkpoint=}: "
            "start the server on the absolute path of a directory that the worker can read"
        )
    actual = _read_settings(Path(checkpoint))
    if names := [
        name
        for name, value in expected.items()
        if actual.get(name, None if name in _REQUIRED_SETTINGS else value) != value
    ]:
        raise InvalidWeightsError(
            f"the version differs from the server's {checkpoint=} in "
            f"{format_names(names)}, which a reload cannot apply: "
            "restart the server on a copy of this version"
        )
