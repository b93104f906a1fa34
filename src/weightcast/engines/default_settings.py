"""Compares two model configurations in the settings that only one of them has.

Releases of transformers save different defaults, so it takes transformers to tell a default from a
change. It is imported only if there is such a setting. Every function blocks.
"""

import json
import tempfile
import threading
from collections.abc import Container, Iterable
from pathlib import Path
from typing import Any

from weightcast.format.model_files import CONFIGURATION_NAME
from weightcast.format.model_settings import ROPE_CONTAINERS, flatten_settings

Configuration = dict[str, Any]

# These do not change the logits, or are compared elsewhere.
_IGNORED_SUFFIXES = ("architectures", "_token_id", "token")
_import_lock = threading.Lock()  # The lazy imports of transformers are not thread-safe.


def _flatten_configuration(configuration: Configuration) -> dict[str, Any]:
    return {n: v for n, v in flatten_settings(configuration) if not n.endswith(_IGNORED_SUFFIXES)}


def _resolve_defaults(configuration: Configuration) -> dict[str, Any] | None:
    """Return every flattened setting, or None if transformers is absent or cannot load them."""
    with _import_lock, tempfile.TemporaryDirectory() as directory:
        Path(directory, CONFIGURATION_NAME).write_text(json.dumps(configuration))
        try:
            from transformers import AutoConfig

            config = AutoConfig.from_pretrained(directory, trust_remote_code=False)
            return _flatten_configuration(json.loads(config.to_json_string(use_diff=False)))
        except Exception:  # Each model's class validates in its own way.
            return None


def _mark_unknown_defaults(names: Iterable[str]) -> set[str]:
    return {f"{name} (its default is unknown to the worker's transformers)" for name in names}


def _list_unequal_names(first: dict[str, Any], second: dict[str, Any]) -> set[str]:
    return {name for name in first | second if first.get(name) != second.get(name)}


def list_changed_defaults(first: Configuration, second: Configuration) -> set[str]:
    """Return the settings that differ, or may differ, because one configuration omits some."""
    if not (names := _flatten_configuration(first).keys() ^ _flatten_configuration(second).keys()):
        return set()
    first_settings, second_settings = map(_resolve_defaults, (first, second))
    if first_settings is None or second_settings is None:
        return _mark_unknown_defaults(names)
    return _list_unequal_names(first_settings, second_settings)


def list_changed_base_defaults(expected: dict[str, Any], configuration: Configuration) -> set[str]:
    """As `list_changed_defaults`, for the flattened settings `expected` of an adapter's base."""
    names = _flatten_configuration(configuration).keys()
    common_configuration = _omit_settings(configuration, names - expected.keys())
    changed_names = list_changed_defaults(configuration, common_configuration)
    if not (omitted_names := expected.keys() - names):
        return changed_names
    if (settings := _resolve_defaults(configuration)) is None:
        return changed_names | _mark_unknown_defaults(omitted_names)
    return changed_names | {name for name in omitted_names if settings.get(name) != expected[name]}


def _omit_settings(
    configuration: Configuration, names: Container[str], prefix: str = ""
) -> Configuration:
    """`names` are those of `flatten_settings`."""
    return {
        key: _omit_settings(value, names, prefix if key in ROPE_CONTAINERS else f"{prefix}{key}.")
        if isinstance(value, dict)
        else value
        for key, value in configuration.items()
        if prefix + key not in names
    }
