"""The limits of this process's control groups, version 1 or 2, such as Slurm's or a container's."""

import contextlib
import math
import os
import time
from collections.abc import Iterator
from functools import cache
from pathlib import Path

PROCESS_DIRECTORY = Path("/proc/self")
# The files of the limit and the usage, and the keys in memory.stat of what the kernel can reclaim.
# Shared memory, which holds versions, is not among those.
_MEMORY_NAMES = (
    ("memory.max", "memory.current", ("active_file", "inactive_file", "slab_reclaimable")),
    (
        "memory.limit_in_bytes",
        "memory.usage_in_bytes",
        ("total_active_file", "total_inactive_file"),
    ),
)
_QUOTA_FILE_NAMES = (("cpu.max",), ("cpu.cfs_quota_us", "cpu.cfs_period_us"))


def read_memory_headrooms(sufficient_bytes: float = math.inf) -> Iterator[int]:
    return (headroom_bytes for _, headroom_bytes in read_memory_limits(sufficient_bytes))


def read_memory_limits(sufficient_bytes: float = math.inf) -> Iterator[tuple[Path, int]]:
    """Yield the file of each group's memory limit, and the bytes that the group can still allocate.

    It skips a group that has `sufficient_bytes` without reclaiming: `memory.stat` is slow to read.
    """
    for directory in _find_directories("memory"):
        for limit_name, usage_name, reclaimable_keys in _MEMORY_NAMES:
            with contextlib.suppress(OSError, ValueError):  # A file is missing, or says "max".
                limit = int((directory / limit_name).read_text())
                usage = int((directory / usage_name).read_text())
                if limit - usage >= sufficient_bytes:
                    continue
                words = (directory / "memory.stat").read_text().split()
                counters = dict(zip(words[::2], words[1::2], strict=True))
                reclaimable = sum(int(counters.get(key, 0)) for key in reclaimable_keys)
                yield directory / limit_name, max(0, limit - usage + reclaimable)


def get_core_count() -> int:
    """Return the number of cores that this process may use, by its affinity and its CPU quota."""
    return min([len(os.sched_getaffinity(0)), *_read_initial_core_counts()])


def read_cpu_quotas() -> Iterator[tuple[float, float]]:
    """Yield, for each group with a CPU quota, its value in cores and the CPU seconds used."""
    for quota_paths, usage_directory in _find_cpu_groups():
        # A file is unreadable, or says "max".
        with contextlib.suppress(OSError, ValueError):
            words = quota_paths[0].read_text().split()
            if (quota := int(words[0])) > 0:
                period = int(quota_paths[-1].read_text().split()[-1])
                yield quota / period, _read_used_seconds(usage_directory)


@cache
def _read_initial_core_counts() -> list[int]:
    """Thread pools keep their size when a quota changes."""
    return [math.ceil(core_count) for core_count, _ in read_cpu_quotas()]


def _read_used_seconds(directory: Path) -> float:
    if (directory / "cpuacct.usage").exists():  # Version 1.
        return int((directory / "cpuacct.usage").read_text()) / 1e9
    with contextlib.suppress(FileNotFoundError, KeyError):
        fields = dict(map(str.split, (directory / "cpu.stat").read_text().splitlines()))
        return int(fields["usage_usec"]) / 1e6
    return time.process_time()  # The group has no accounting, so only this process is known.


@cache
def _find_cpu_groups() -> list[tuple[list[Path], Path]]:
    """Return each group's files of the quota and the period, and the directory with its usage."""
    accounting = list(_find_directories("cpuacct"))  # Version 1 may mount it apart.
    directories = list(_find_directories("cpu"))
    usage_directories = accounting if len(accounting) == len(directories) else directories
    return [
        ([directory / name for name in names], usage_directory)
        for directory, usage_directory in zip(directories, usage_directories, strict=True)
        for names in _QUOTA_FILE_NAMES
        if os.access(directory / names[0], os.R_OK)
    ]


def _find_directories(controller: str) -> Iterator[Path]:
    """Yield the directories of this process's group and of its ancestors, whose limits apply."""
    try:
        memberships = (PROCESS_DIRECTORY / "cgroup").read_text(errors="replace").splitlines()
        mounts = (PROCESS_DIRECTORY / "mountinfo").read_text(errors="replace").splitlines()
    except OSError:
        return
    groups = {  # The key of version 2 is empty.
        name: Path(group)
        for _, names, group in (line.split(":", 2) for line in memberships)
        for name in names.split(",")
    }
    for fields in map(str.split, mounts):
        root, mount_point, file_system, options = fields[3], fields[4], fields[-3], fields[-1]
        is_version_1 = file_system == "cgroup" and controller in options.split(",")
        group = groups.get(controller if is_version_1 else "")
        if group is not None and (is_version_1 or file_system == "cgroup2"):
            path = group.relative_to(root) if group.is_relative_to(root) else Path()
            yield from (mount_point / ancestor for ancestor in (path, *path.parents))
