"""The allocator settings of servers, each in a process of its own."""

import subprocess
import sys

SERVER_SCRIPT = """
from pathlib import Path
from tests.support.cluster import wait_until
from weightcast.system import heap

def read_private_mib():
    return int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0]) / 1024

heap.TRIM_INTERVAL_SECONDS = 0.05
heap.configure_server_heap()
buffers = [b"x" * (4 << 20) for _ in range(4)]
expected_mib = read_private_mib() - 10
del buffers[:3]  # The last one keeps these below the top of the heap.
wait_until(lambda: read_private_mib() < expected_mib)
"""


def test_server_returns_freed_chunk_buffers_to_the_kernel(pytestconfig):
    command = [sys.executable, "-c", SERVER_SCRIPT]
    subprocess.run(command, cwd=pytestconfig.rootpath, check=True, timeout=120)
