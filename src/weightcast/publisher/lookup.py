"""Finds published versions by their metadata."""

import json
from collections.abc import Mapping, Sequence
from typing import Any

from weightcast.archive.access import open_archive
from weightcast.config import DEFAULT_MODEL, TlsConfig, load_config
from weightcast.log.entry import LogEntry, normalize_metadata
from weightcast.log.registry import Registry
from weightcast.publisher.request import PublishedVersion
from weightcast.system.loop_thread import run_blocking


def find_versions(
    metadata: Mapping[str, Any] | None = None,
    *,
    model: str = DEFAULT_MODEL,
    origins: str | Sequence[str] | None = None,
    fleet_token: str | None = None,
    tls: TlsConfig | None = None,
    archive_url: str | None = None,
    timeout_seconds: float = 15.0,
) -> list[PublishedVersion]:
    """Return the versions whose metadata has every item of `metadata`, in ascending order.

    A string also matches the value of which it is the JSON text: "120" finds the number 120. A run
    that resumes from a checkpoint repeats its steps, so several versions can have the same step.
    """
    expected = normalize_metadata(metadata)
    config = load_config(origins, fleet_token=fleet_token, tls=tls, model=model)

    async def read_log() -> tuple[Registry, list[LogEntry]]:
        async with open_archive(config, archive_url) as (log, _):
            registry = await log.read_registry(timeout_seconds=timeout_seconds)
            return registry, await log.read_entries(timeout_seconds=timeout_seconds)

    registry, entries = run_blocking(read_log())
    tags: dict[int, tuple[str, ...]] = {}
    for name, version in registry.tags:
        tags[version] = (*tags.get(version, ()), name)
    return [
        PublishedVersion.from_entry(entry, tags.get(entry.version, ()))
        for entry in entries
        if _has_items(entry.metadata, expected)
    ]


def _has_items(metadata: Mapping[str, Any], expected: Mapping[str, Any]) -> bool:
    return all(
        key in metadata and (value == metadata[key] or _is_json_text_of(value, metadata[key]))
        for key, value in expected.items()
    )


def _is_json_text_of(text: object, value: object) -> bool:
    """A number has several texts: "1e-6", "1e-06" and "0.000001" are equal."""
    try:
        decoded = json.loads(text) if isinstance(text, str) else text
    except (ValueError, RecursionError):
        return False
    return decoded == value and isinstance(decoded, bool) == isinstance(value, bool)
