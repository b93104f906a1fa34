"""Finds the keys inside a passed field that a server accepts without applying them."""

from collections.abc import Collection, Iterator, Mapping
from typing import Any

# The applied keys of each object, by its path without indexes. A path with the suffix `:TYPE` has
# further keys for that value of `type`. Other objects, such as a JSON schema, are not checked.
AppliedKeys = Mapping[str, Collection[str]]

RESPONSE_FORMAT_KEYS: dict[str, Collection[str]] = {
    "response_format": ("type",),
    "response_format:json_schema": ("json_schema", "strict"),  # A schema is always enforced.
    "response_format:structural_tag": ("format", "structures", "triggers"),
    "response_format.json_schema": ("description", "name", "schema", "strict"),
    "response_format.structures": ("begin", "end", "schema"),
}
# vLLM and SGLang drop the other keys of a tool. `cache_control` is a hint for a cache.
TOOL_KEYS: dict[str, Collection[str]] = {
    "tools": ("cache_control", "defer_loading", "function", "type"),
    "tools.function": ("defer_loading", "description", "name", "parameters", "strict"),
}


def find_unapplied_keys(path: str, value: Any, applied_keys: AppliedKeys) -> Iterator[str]:
    """Yield their paths. The server itself refuses a value of the wrong type."""
    if path not in applied_keys:
        return
    for item in value if isinstance(value, list) else [value]:
        if not isinstance(item, dict):
            continue
        keys = {*applied_keys[path], *applied_keys.get(f"{path}:{item.get('type')}", ())}
        for key, nested_value in item.items():
            if key in keys:
                yield from find_unapplied_keys(f"{path}.{key}", nested_value, applied_keys)
            elif nested_value is not None and nested_value is not False:
                yield f"{path}.{key}"
