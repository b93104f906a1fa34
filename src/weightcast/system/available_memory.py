"""How much memory this process can still allocate."""

from pathlib import Path

from weightcast.system.control_group import read_memory_headrooms


def read_available_memory_bytes() -> int:
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    return min([int(fields["MemAvailable"].split()[0]) * 1024, *read_memory_headrooms()])
