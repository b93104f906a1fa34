"""How much memory this process can still allocate.

At the limit of a control group or of the machine, the kernel kills a process instead of failing its
allocation, even on a tmpfs with free space. So a version's memory is checked before its allocation.
"""

import errno
import math
import os
from pathlib import Path

from weightcast.config import MIB
from weightcast.system.control_group import read_memory_headrooms, read_memory_limits
from weightcast.system.memory_files import is_in_memory

STAT_BLOCK_SIZE = 512
MEMINFO_PATH = "/proc/meminfo"
_MIN_BUFFER_BYTES = 128 * MIB
_MAX_BUFFER_BYTES = 1536 * MIB


class MemoryLimitError(OSError):
    """Callers treat it like a full file system."""


def read_available_memory_bytes() -> int:
    return min([_read_size(MEMINFO_PATH, "MemAvailable"), *read_memory_headrooms()])


def read_private_memory_bytes() -> int:
    return _read_size("/proc/self/status", "RssAnon")


def check_memory_limit(required_bytes: int) -> None:
    headroom_bytes = min(read_memory_headrooms(required_bytes), default=required_bytes)
    if headroom_bytes < required_bytes:
        raise MemoryLimitError(
            errno.ENOSPC,
            f"the memory limit of the container or job leaves {headroom_bytes=}, and the weights "
            f"and their transfer need {required_bytes} more",
        )
    if (available_bytes := _read_machine_headroom()) < required_bytes:
        raise MemoryLimitError(
            errno.ENOSPC,
            f"the machine's memory and swap have {available_bytes=}, and the weights and "
            f"their transfer need {required_bytes} more",
        )


def read_headrooms_by_limit() -> dict[Path, float]:
    """Each key is a file that all processes under that limit can read."""
    return {Path(MEMINFO_PATH): _read_machine_headroom(), **dict(read_memory_limits())}


def check_file_memory(descriptor: int, size: int) -> None:
    """Raise MemoryLimitError unless the file can grow to `size`, beside a transfer's buffers."""
    missing_bytes = size - os.fstat(descriptor).st_blocks * STAT_BLOCK_SIZE
    if missing_bytes > 0 and is_in_memory(descriptor):
        buffer_bytes = min(size, _MIN_BUFFER_BYTES + size // 8, _MAX_BUFFER_BYTES)
        check_memory_limit(missing_bytes + buffer_bytes)


def _read_machine_headroom() -> float:
    available_bytes = _read_size(MEMINFO_PATH, "MemAvailable")
    return available_bytes + _read_size(MEMINFO_PATH, "SwapFree") if available_bytes else math.inf


def _read_size(path: str, key: str) -> int:
    """Return 0 if the kernel omits `key`, as a sandbox's may."""
    lines = Path(path).read_text(errors="replace").splitlines()
    return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith(f"{key}:"))
