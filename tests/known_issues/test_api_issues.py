"""Open bugs of the HTTP API. Each test asserts the correct behavior."""

import pytest

from tests.gateway.test_origin_clocks import apply_readings


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reboot starts another clock")
async def test_tokens_clock_is_known_to_a_process_that_starts_after_the_reboot(monkeypatch):
    clocks = await apply_readings(monkeypatch, [(b"second", -9.0)])
    assert b"first" in await clocks.wait_for_offsets()
