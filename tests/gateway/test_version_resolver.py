"""The lookup of a `weight_version` outlasts a pause of its own process."""

from unittest import mock

import pytest

from weightcast.errors import OperationTimeoutError, RequestRefusedError
from weightcast.gateway.version_resolver import VersionResolver
from weightcast.log.client import LogClient


async def test_lookup_is_repeated_only_after_a_pause(monkeypatch):
    async def read_entry(*_, **__):
        nonlocal now_seconds
        if pause_durations:
            now_seconds += pause_durations.pop(0)
            raise OperationTimeoutError("no majority")
        return mock.Mock(digest="digest")

    now_seconds, pause_durations = 0.0, [0.0, 5.0]
    monkeypatch.setattr("weightcast.system.pause_retry.get_boot_seconds", lambda: now_seconds)
    monkeypatch.setattr(LogClient, "read_entry", read_entry)
    monkeypatch.setattr(VersionResolver, "_has_holder", lambda *_: True)
    resolver = VersionResolver(mock.MagicMock(), mock.Mock())
    with pytest.raises(RequestRefusedError, match="no majority"):
        await resolver.create_pin(1)
    assert (await resolver.create_pin(1)).digest == "digest"
