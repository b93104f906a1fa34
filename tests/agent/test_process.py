"""The agent's supervision of its background steps."""

from unittest.mock import AsyncMock

from weightcast.agent import process


async def test_optional_step_is_restarted_after_a_failed_system_call(monkeypatch):
    monkeypatch.setattr(process, "OPTIONAL_STEP_RETRY_SECONDS", 0)
    run = AsyncMock(side_effect=[ProcessLookupError(), None])
    await process.run_optional_step(run)
    assert run.await_count == 2
