"""The memory of a process and its descendants, apart from the shared files that hold versions."""

import os
import threading
from pathlib import Path
from typing import Self

SAMPLE_INTERVAL_SECONDS = 0.01


def read_mib(pid: int, file_name: str, *fields: str) -> float:
    lines = (line.split() for line in Path(f"/proc/{pid}/{file_name}").read_text().splitlines())
    return sum(int(line[1]) for line in lines if line[0].rstrip(":") in fields) / 1024


def list_descendants(pid: int) -> list[int]:
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for path in paths for child in path.read_text().split()]
    return children + [item for child in children for item in list_descendants(child)]


def read_cpu_seconds(pid: int) -> float:
    paths = (Path(f"/proc/{item}/stat") for item in [pid, *list_descendants(pid)])
    fields = (path.read_text().rpartition(")")[2].split() for path in paths)
    return sum(int(item[11]) + int(item[12]) for item in fields) / os.sysconf("SC_CLK_TCK")


class MemoryMonitor:
    """Samples the process's resident memory. Descendants are read once, on exit.

    Their proportional size counts the pages that they share once, but reading it is slow.
    """

    def __init__(self, pid: int) -> None:
        self.peak_mib = self.descendant_mib = self.page_table_mib = 0.0
        self._pid = pid
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._sample_memory)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop.set()
        self._thread.join()
        pids = list_descendants(self._pid)
        self.descendant_mib = sum(read_mib(p, "smaps_rollup", "Pss_Anon", "Pss_File") for p in pids)
        self.page_table_mib = sum(read_mib(pid, "status", "VmPTE") for pid in [self._pid, *pids])

    def get_summary(self) -> dict[str, int]:
        names = ("peak_mib", "descendant_mib", "page_table_mib")
        return {name: round(getattr(self, name)) for name in names}

    def _sample_memory(self) -> None:
        while not self._stop.wait(SAMPLE_INTERVAL_SECONDS):
            self.peak_mib = max(self.peak_mib, read_mib(self._pid, "status", "RssAnon", "RssFile"))
