"""Ties a child process's life to its parent's."""

import ctypes
import signal

_PR_SET_PDEATHSIG = 1


def exit_with_parent() -> None:
    """The kernel then kills this process, even if it hangs. The parent may have exited already."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
