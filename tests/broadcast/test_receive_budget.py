"""The bound on the payloads that many streams hold together."""

import math
import time
from concurrent.futures import ThreadPoolExecutor

from weightcast.broadcast import receive_budget
from weightcast.broadcast.receive_budget import ReceiveBudget


def test_streams_that_wait_for_a_slow_disk_stay_within_the_limit(monkeypatch):
    def receive_payload(index: int) -> int:
        with budget.reserve_bytes(16):
            holders.add(index)
            time.sleep(0.005)
            holder_count = len(holders)
            holders.remove(index)
        return holder_count

    monkeypatch.setattr(receive_budget, "STALL_SECONDS", 120.0)
    budget, holders = ReceiveBudget(64), set()
    with ThreadPoolExecutor(48) as pool:
        assert max(pool.map(receive_payload, range(144))) <= 4


def test_only_a_source_that_stalls_in_a_payload_loses_its_reservation(monkeypatch):
    def reserve_all() -> None:
        with budget.reserve_bytes(16):
            pass

    monkeypatch.setattr(receive_budget, "STALL_SECONDS", 0.01)
    budget = ReceiveBudget(16)
    with ThreadPoolExecutor(1) as pool, budget.reserve_bytes(16) as reservation:
        reservation.progress_seconds = math.inf
        future = pool.submit(reserve_all)
        time.sleep(0.1)
        assert not future.done()

        reservation.progress_seconds = time.monotonic()
        future.result(60)
