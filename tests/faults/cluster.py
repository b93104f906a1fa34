"""A `LocalCluster` with separate gateway hosts, small disks, TLS or a defective build."""

import os
import subprocess
import sys
from contextlib import ExitStack
from functools import cache
from ipaddress import IPv4Address
from pathlib import Path

import trustme

from tests.faults.publishers import REPOSITORY_ROOT
from weightcast.cluster.local import WEIGHTCAST_COMMAND, WITHHELD_SECRETS, ClusterSpec, LocalCluster
from weightcast.cluster.process import ServerProcess

MISSING_PRIVILEGES = "needs root, network namespaces, tmpfs mounts, iproute2 and nftables"
OTHER_HOST_COUNT = 32  # An upper bound on the hosts that are not in `spec.agent_count`.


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


def use_test_module(process: ServerProcess, *arguments: str) -> None:
    """Make `process` run `python -m ARGUMENTS` in place of `weightcast` from its next start."""
    process.command[: len(WEIGHTCAST_COMMAND)] = [sys.executable, "-m", *arguments]
    search_paths = (process.environment.get("PYTHONPATH"), str(REPOSITORY_ROOT))
    process.environment["PYTHONPATH"] = os.pathsep.join(filter(None, search_paths))


class FaultCluster(LocalCluster):
    """Gateways get hosts of their own. With `disk_bytes`, so do data directories' file systems.

    If `spec.tls` is set, the cluster writes its `ca_file`, and `certificate_file` with the key.
    """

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

    def add_python_client(self, name: str) -> None:
        """Start a process that serves `weightcast.Client`, and list it with the gateways."""
        host = self.network.add_host()
        address = self.network.allocate_address(host)
        withheld = WITHHELD_SECRETS["gateway"]
        process = ServerProcess(
            name=name,
            address=address,
            host=host,
            command=[*WEIGHTCAST_COMMAND, address],
            environment={k: v for k, v in self.environment.items() if k not in withheld},
            log_path=self.log_directory / f"{name}.log",
            process_group=self.reaper.process_group,
            cores=os.sched_getaffinity(0) - set(self.spec.host_cores),
        )
        use_test_module(process, "tests.faults.client_server")
        process.start()
        self.gateways.append(process)
        self.wait_until_listening([process])

    def get_zone_agents(self, zone_index: int) -> list[ServerProcess]:
        return self.agents[zone_index :: self.spec.zone_count]

    def _write_certificates(self) -> None:
        """Issue one certificate for all hosts, whose addresses follow that of `local_host`."""
        first_address = IPv4Address(self.network.local_host.ip_address)
        address_count = self.spec.agent_count + OTHER_HOST_COUNT
        authority = trustme.CA()
        certificate = authority.issue_cert(*(str(first_address + i) for i in range(address_count)))
        authority.cert_pem.write_to_path(self.spec.tls.ca_file)
        certificate.private_key_and_cert_chain_pem.write_to_path(self.spec.tls.certificate_file)

    def _start_server(
        self, role, name, host, arguments, data_directory=None, *more_arguments, **options
    ) -> ServerProcess:
        if self.spec.tls is not None and not self.processes:
            self._write_certificates()
        if role == "gateway":
            host = self.network.add_host()
        if data_directory is not None and self._disk_bytes is not None:
            self._mount_disk(data_directory)
        process = super()._start_server(
            role, name, host, arguments, data_directory, *more_arguments, **options
        )
        if self._defect is not None:
            process.kill()
            use_test_module(process, "tests.faults.defects", self._defect)
            process.start()
        return process

    def _mount_disk(self, directory: Path) -> None:
        directory.mkdir()
        size_option = f"size={self._disk_bytes},mode=0700"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "test", directory], check=True)
        self._mounts.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
