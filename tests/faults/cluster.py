"""A `LocalCluster` whose hosts can be partitioned, given small disks, or run a defective build."""

import os
import subprocess
import sys
from contextlib import ExitStack
from functools import cache
from pathlib import Path

from tests.faults.publishers import REPOSITORY_ROOT
from weightcast.cluster.local import WEIGHTCAST_COMMAND, ClusterSpec, LocalCluster
from weightcast.cluster.process import ServerProcess

MISSING_PRIVILEGES = "needs root, network namespaces, tmpfs mounts, iproute2 and nftables"


@cache
def has_privileges() -> bool:
    script = (
        "ip link add bridge0 type bridge && tc qdisc show && nft add table ip probe"
        " && mount -t tmpfs probe /mnt"
    )
    command = ["unshare", "--net", "--mount", "sh", "-c", script]
    try:
        return os.geteuid() == 0 and subprocess.run(command, capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


class FaultCluster(LocalCluster):
    """Gateways get hosts of their own. With `disk_bytes`, so do data directories' file systems."""

    def __init__(
        self, spec: ClusterSpec, disk_bytes: int | None = None, defect: str | None = None
    ) -> None:
        super().__init__(spec)
        self._disk_bytes = disk_bytes
        self._defect = defect
        self._mounts = ExitStack()

    def close(self) -> None:
        try:
            self._mounts.close()
        finally:
            super().close()

    def _start_server(
        self, role, name, host, arguments, data_directory=None, *more_arguments, **options
    ) -> ServerProcess:
        if role == "gateway":
            host = self.network.add_host()
        if data_directory is not None and self._disk_bytes is not None:
            self._mount_disk(data_directory)
        process = super()._start_server(
            role, name, host, arguments, data_directory, *more_arguments, **options
        )
        if self._defect is not None:
            process.kill()
            entry_point = [sys.executable, "-m", "tests.faults.defects", self._defect]
            process.command[: len(WEIGHTCAST_COMMAND)] = entry_point
            search_paths = (process.environment.get("PYTHONPATH"), str(REPOSITORY_ROOT))
            process.environment["PYTHONPATH"] = os.pathsep.join(filter(None, search_paths))
            process.start()
        return process

    def _mount_disk(self, directory: Path) -> None:
        directory.mkdir()
        size_option = f"size={self._disk_bytes},mode=0700"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "test", directory], check=True)
        self._mounts.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
