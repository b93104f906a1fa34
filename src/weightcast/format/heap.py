"""Returns freed memory to the kernel."""

import ctypes


def trim_heap() -> None:
    """Does nothing with a C library other than glibc."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)
