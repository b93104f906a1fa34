"""Asks the kernel to run the worker's event loop promptly while a transfer competes for cores."""

import ctypes
import os
import platform
import struct

TIME_SLICE_NANOSECONDS = 300_000
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
_SCHED_FLAG_RESET_ON_FORK = 1
_SCHED_ATTR = struct.Struct("IIQiIQQQ")


def request_short_time_slice() -> None:
    """A thread with a shorter slice preempts others when it wakes, but gets no larger CPU share.

    It applies to the calling thread, needs no privilege, and is ignored before Linux 6.12.
    """
    number = _SCHED_SETATTR_NUMBERS.get(platform.machine())
    if number is not None and os.sched_getscheduler(0) == os.SCHED_OTHER:
        niceness = os.getpriority(os.PRIO_PROCESS, 0)
        fields = os.SCHED_OTHER, _SCHED_FLAG_RESET_ON_FORK, niceness, 0, TIME_SLICE_NANOSECONDS
        attributes = _SCHED_ATTR.pack(_SCHED_ATTR.size, *fields, 0, 0)
        ctypes.CDLL(None).syscall(number, 0, attributes, 0)
