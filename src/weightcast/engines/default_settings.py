"""Compares two model configurations in the settings that only one of them has.

Releases of transformers save different defaults, so it takes transformers to tell a default from a
change. It is imported only if there is such a setting. Every function blocks.
"""

import json
import tempfile
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from weightcast.format.model_files import CONFIGURATION_NAME
from weightcast.format.model_settings import (
    APPLIED_WINDOW_SETTING,
    ROPE_CONTAINERS,
    flatten_settings,
    list_different_settings,
)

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
    settings = _flatten_configuration(configuration)
    # The files of earlier releases lack these.
    windows = {n: v for n, v in settings.items() if n.endswith(APPLIED_WINDOW_SETTING)}
    if (expected := windows | expected).keys() == settings.keys():
        return set()
    resolved = _resolve_defaults(configuration)
    expected_resolved = _resolve_defaults(_nest_settings(expected, configuration))
    if resolved is None or expected_resolved is None:
        return _mark_unknown_defaults(expected.keys() ^ settings.keys())
    # The worker's transformers may ignore a setting that is in the form of another release.
    names = {
        *list_different_settings(expected, resolved),
        *list_different_settings(settings, expected_resolved),
    }
    one_sided_names = expected.keys() ^ settings.keys()
    return _list_unequal_names(expected_resolved, resolved) | (names & one_sided_names)


def _nest_settings(settings: dict[str, Any], example: Configuration) -> Configuration:
    """Invert `flatten_settings`. `example` tells which settings belong to the rotary embedding."""
    result: Configuration = {}
    groups: dict[str, dict[str, Any]] = {}
    for name, value in settings.items():
        key, separator, nested_name = name.partition(".")
        if separator and f"{key}.rope_type" in settings:  # Every flattened object has one.
            groups.setdefault(key, {})[nested_name] = value
        else:
            result[name] = value
    if APPLIED_WINDOW_SETTING in result:
        result["sliding_window"] = result.pop(APPLIED_WINDOW_SETTING)
    result = _nest_rope_settings(result, example)
    for key, group in groups.items():
        nested_example = example.get(key)
        result[key] = _nest_settings(group, nested_example if type(nested_example) is dict else {})
    return result


def _nest_rope_settings(settings: dict[str, Any], example: Configuration) -> Configuration:
    """A setting that `example` lacks stays outside, where transformers keeps it as a difference."""
    if by_layer_type := {name: item for name, item in settings.items() if isinstance(item, dict)}:
        names = {"rope_type", *by_layer_type, *by_layer_type.get("full_attention", ())}
        container = {"rope_parameters": by_layer_type}
    else:  # Every release reads the older form, which has two settings outside.
        names = {"rope_type"}
        for value in map(example.get, ROPE_CONTAINERS):
            if isinstance(value, dict):
                names.update(value, value.get("full_attention") or ())
        names -= {"partial_rotary_factor", "rope_theta"}
        scaling = {name: item for name, item in settings.items() if name in names}
        container = {} if scaling in ({}, {"rope_type": "default"}) else {"rope_scaling": scaling}
    return container | {n: v for n, v in settings.items() if n not in names or n in example}
