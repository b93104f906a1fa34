"""A reload of 1,000 chunks, each of which takes 20 ms on the link, with a simulated clock."""

from types import SimpleNamespace

import pytest

from weightcast.agent import reload_throttle
from weightcast.broadcast.state.masks import create_stripe

CHUNK_COUNT, CHUNK_SECONDS = 1000, 0.02


@pytest.mark.parametrize("is_updating", [False, True])
@pytest.mark.parametrize(("interval_seconds", "expected_seconds"), [(0.4, 0.2), (90.0, 2.0)])
async def test_batches_fit_the_publish_interval_and_pause_for_updates(
    monkeypatch, interval_seconds, expected_seconds, is_updating
):
    clock = SimpleNamespace(now_seconds=0.0, commit_seconds=0.0)

    async def sleep(seconds):
        end_seconds = clock.now_seconds + seconds
        while clock.commit_seconds <= end_seconds:
            clock.now_seconds = clock.commit_seconds
            clock.commit_seconds += interval_seconds
            throttle.record_commit()
        clock.now_seconds = end_seconds

    clock.monotonic = lambda: clock.now_seconds
    monkeypatch.setattr(reload_throttle, "time", clock)
    monkeypatch.setattr(reload_throttle, "asyncio", SimpleNamespace(sleep=sleep))
    throttle = reload_throttle.ReloadThrottle(lambda: is_updating)
    throttle.start_reload(1 << 20)
    await sleep(2 * interval_seconds)
    missing_mask, durations = create_stripe(CHUNK_COUNT), []
    while missing_mask:
        batch_mask, window_bytes = await throttle.select_batch(missing_mask)
        assert batch_mask & missing_mask == batch_mask != 0
        missing_mask ^= batch_mask
        durations.append(CHUNK_SECONDS * batch_mask.bit_count())
        await sleep(durations[-1])
    assert max(durations) == pytest.approx(expected_seconds, abs=1.5 * CHUNK_SECONDS)
    assert window_bytes == pytest.approx((interval_seconds < 4) << 20, rel=0.01)
    pause_seconds = is_updating * reload_throttle.MAX_PAUSE_MULTIPLE * sum(durations[:-1])
    assert throttle.paused_seconds == pytest.approx(pause_seconds, rel=0.05)
