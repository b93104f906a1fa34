from weightcast.broadcast.pacing import (
    BURST_SECONDS,
    LOSS_RATE,
    MAX_DEBT_SECONDS,
    MAX_PACED_SECONDS,
    Pacer,
)

CHUNK_COUNT = 1000


def get_allowance(pacer, *, age_seconds=0.0, received_count=10, outstanding_count=0):
    return pacer.get_request_allowance(
        age_seconds=age_seconds,
        chunk_count=CHUNK_COUNT,
        missing_count=CHUNK_COUNT - received_count,
        outstanding_count=outstanding_count,
    )


def create_pacer(loss_seconds):
    """Return a pacer that has seen 10 chunks cost `loss_seconds` in all."""
    pacer = Pacer()
    for _ in range(10):
        pacer.record_chunk()
    pacer.record_sample(0.025, loss_seconds)
    return pacer


def test_transfer_that_costs_the_workers_nothing_is_not_limited():
    assert get_allowance(create_pacer(0.0)) >= CHUNK_COUNT


def test_outstanding_and_unsampled_chunks_use_the_allowance():
    pacer = create_pacer(BURST_SECONDS / 2)
    allowance = get_allowance(pacer)
    assert 0 < allowance < CHUNK_COUNT
    pacer.record_chunk()
    assert get_allowance(pacer, outstanding_count=3) == allowance - 4


def test_debt_stops_requests_for_a_bounded_time():
    pacer = create_pacer(MAX_DEBT_SECONDS + 2 * BURST_SECONDS)
    assert get_allowance(pacer) <= 0
    pacer.record_sample((MAX_DEBT_SECONDS + BURST_SECONDS) / LOSS_RATE, 0.0)
    assert get_allowance(pacer) > 0


def test_idle_time_earns_no_more_than_the_burst():
    pacer = create_pacer(BURST_SECONDS)
    pacer.record_sample(2 * BURST_SECONDS / LOSS_RATE, 0.0)
    allowance = get_allowance(pacer)
    pacer.record_sample(3600.0, 0.0)
    assert get_allowance(pacer) == allowance


def test_deadline_overrides_any_debt():
    pacer = create_pacer(100.0)
    assert get_allowance(pacer, age_seconds=MAX_PACED_SECONDS / 2) == CHUNK_COUNT // 2 - 10
    assert get_allowance(pacer, age_seconds=MAX_PACED_SECONDS) == CHUNK_COUNT - 10
