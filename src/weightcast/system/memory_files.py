"""Files in memory. conda's builds of Python lack `os.memfd_create` and `fcntl.F_GET_SEALS`."""

import ctypes
import fcntl
import os

_MFD_CLOEXEC = 1
_F_GET_SEALS = 1034
_memfd_create = ctypes.CDLL(None, use_errno=True).memfd_create


def create_anonymous_file(name: str) -> int:
    """Return the descriptor of an anonymous file, as `os.memfd_create` does."""
    descriptor: int = _memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number))
    return descriptor


def is_in_memory(descriptor: int) -> bool:
    """Return whether the file is anonymous or on a tmpfs: only those have seals."""
    try:
        fcntl.fcntl(descriptor, _F_GET_SEALS)
    except OSError:
        return False
    return True
