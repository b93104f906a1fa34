"""Faults of the archive's storage, injected by a proxy in front of MinIO."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from tests.faults.history import Fault, History, get_time
from tests.support.s3 import SLOW_DOWN, FaultProxy, Request, Response, forward_request

Forward = Callable[[], Response]

# The library repeats a refused request for this long, and an origin then waits a few seconds.
RETRY_SECONDS = 5.0
MAX_DELAY_SECONDS = 3.0
INTERMITTENT_SHARE = 0.15
OUTAGE_KINDS = ("refusal", "stall", "lost_reply", "late_write")
INTERMITTENT_KINDS = ("refusal", "reset", "lost_reply", "duplicate")


@contextmanager
def impair_storage(proxy: FaultProxy, history: History, generator: random.Random) -> Iterator[None]:
    """An outage counts as a fault of every origin and learner. Intermittent errors excuse none."""
    is_outage = generator.random() < 0.5
    kind = generator.choice(OUTAGE_KINDS if is_outage else INTERMITTENT_KINDS)
    request_generator, is_repaired = random.Random(generator.random()), threading.Event()

    def handle_request(request: Request, forward: Forward) -> Response | None:
        if not is_outage and request_generator.random() > INTERMITTENT_SHARE:
            return forward()
        if kind == "refusal":
            return SLOW_DOWN
        if kind == "stall" or (kind == "late_write" and request.method != "GET"):
            is_repaired.wait()  # The request then takes effect, even if its caller has died.
            time.sleep(request_generator.uniform(0, MAX_DELAY_SECONDS) * (kind == "late_write"))
        if kind == "duplicate":
            with suppress(OSError):
                forward()
        response = None if kind == "reset" else forward()
        return None if kind == "lost_reply" else response

    start, proxy.fault = get_time(), handle_request
    try:
        yield
    finally:
        proxy.fault = forward_request
        is_repaired.set()
        proxy.exchanges.clear()
        name = f"{'total' if is_outage else 'intermittent'}_{kind} storage"
        end = get_time() + RETRY_SECONDS * is_outage
        targets = history.setup.origins if is_outage else ["storage"]
        history.add_record(Fault(kind=name, targets=targets, start=start, end=end))
        for model_history in history.models.values() if is_outage else ():
            model_history.add_record(Fault(kind=name, targets=[], start=start, end=end))
