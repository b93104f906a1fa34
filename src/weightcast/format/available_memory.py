"""How much memory this process can still allocate."""

import contextlib
from pathlib import Path

# Each pair of files has a control group's limit and usage: version 2, then version 1.
CGROUP_FILES = (
    ("memory.max", "memory.current"),
    ("memory/memory.limit_in_bytes", "memory/memory.usage_in_bytes"),
)


def read_available_memory_bytes() -> int:
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    available_bytes = int(fields["MemAvailable"].split()[0]) * 1024
    for names in CGROUP_FILES:
        with contextlib.suppress(OSError, ValueError):  # The file is missing, or says "max".
            limit, usage = (int(Path("/sys/fs/cgroup", name).read_text()) for name in names)
            available_bytes = min(available_bytes, limit - min(usage, limit // 2))
    return available_bytes
