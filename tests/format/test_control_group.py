import os

import pytest

from weightcast.config import MIB
from weightcast.system import control_group
from weightcast.system.available_memory import read_available_memory_bytes
from weightcast.system.parallel import get_thread_count

# The limits are on the parent of the process's group. 99 MiB are in use, of which 2 are cache.
VERSION_2_FILES = {
    "cgroup": "0::/job/step\n",
    "mountinfo": "30 1 0:26 / {directory}/all rw shared:4 - cgroup2 cgroup2 rw,nsdelegate\n",
    "all/job/step/memory.max": "max\n",
    "all/job/step/cpu.max": "max 100000\n",
    "all/job/memory.max": f"{100 * MIB}\n",
    "all/job/memory.current": f"{99 * MIB}\n",
    "all/job/memory.stat": f"file {90 * MIB}\nshmem {88 * MIB}\ninactive_file {2 * MIB}\n",
    "all/job/cpu.max": "150000 100000\n",
}
VERSION_1_FILES = {  # A container, which mounts its own group.
    "cgroup": "4:memory:/docker/id/step\n2:cpu,cpuacct:/docker/id/step\n0::/\n",
    "mountinfo": "31 1 0:27 /docker/id {directory}/memory rw - cgroup cgroup rw,memory\n"
    "32 1 0:28 /docker/id {directory}/cpu rw - cgroup cgroup rw,cpu,cpuacct\n",
    "memory/memory.limit_in_bytes": f"{100 * MIB}\n",
    "memory/memory.usage_in_bytes": f"{99 * MIB}\n",
    "memory/memory.stat": f"total_cache {90 * MIB}\ntotal_active_file {2 * MIB}\n",
    "cpu/step/cpu.cfs_quota_us": "-1\n",
    "cpu/step/cpu.cfs_period_us": "100000\n",
    "cpu/cpu.cfs_quota_us": "150000\n",
    "cpu/cpu.cfs_period_us": "100000\n",
}


@pytest.mark.parametrize("files", [VERSION_1_FILES, VERSION_2_FILES])
def test_limits_of_an_ancestor_group_apply(tmp_path, monkeypatch, files):
    for name, content in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content.format(directory=tmp_path))
    monkeypatch.setattr(control_group, "PROCESS_DIRECTORY", tmp_path)
    for name in ("_find_cpu_groups", "_read_initial_core_counts"):
        monkeypatch.setattr(control_group, name, getattr(control_group, name).__wrapped__)
    monkeypatch.setattr(os, "sched_getaffinity", lambda process_id: set(range(32)))

    assert read_available_memory_bytes() == 3 * MIB
    assert get_thread_count() == 2
