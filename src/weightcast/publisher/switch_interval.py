"""Keeps a learner that runs Python code from stalling the upload's threads.

After each system call, a thread waits one switch interval, 5 ms by default, before it may take
the GIL from a running thread. An upload makes several calls per chunk. See journal/publisher.md.
"""

import contextlib
import sys
import threading
from collections.abc import Iterator

SWITCH_INTERVAL_SECONDS = 0.0002

_lock = threading.Lock()
_saved_intervals: list[float] = []  # One per publish in progress; the first is the original.


@contextlib.contextmanager
def shorten_switch_interval() -> Iterator[None]:
    with _lock:
        _saved_intervals.append(sys.getswitchinterval())
        sys.setswitchinterval(min(_saved_intervals[0], SWITCH_INTERVAL_SECONDS))
    try:
        yield
    finally:
        with _lock:
            # The interpreter truncates the value to whole microseconds.
            sys.setswitchinterval(_saved_intervals.pop() + 1e-7)
