"""A `LocalCluster` with separate gateway hosts, small disks, TLS, mock servers or a defect."""

import os
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from functools import cache
from ipaddress import IPv4Address
from pathlib import Path

import trustme

from tests.faults.external_server import write_initial_checkpoint
from tests.faults.history import EngineName
from tests.faults.publishers import REPOSITORY_ROOT
from tests.support import s3
from weightcast.devtools.cluster.local import (
    WEIGHTCAST_COMMAND,
    WITHHELD_SECRETS,
    ClusterSpec,
    LocalCluster,
)
from weightcast.devtools.cluster.network import NetworkHost
from weightcast.devtools.cluster.process import ServerProcess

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


SERVER_MODULE = "tests.faults.external_server"


def list_descendants(process_id: int) -> list[int]:
    children = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        with suppress(OSError):
            children += map(int, path.read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def build_search_path(environment: Mapping[str, str]) -> str:
    """Return a PYTHONPATH under which the modules in `tests` can be imported."""
    return os.pathsep.join(filter(None, (environment.get("PYTHONPATH"), str(REPOSITORY_ROOT))))


def use_test_module(process: ServerProcess, *arguments: str) -> None:
    """Make `process` run `python -m ARGUMENTS` in place of `weightcast` from its next start."""
    process.command[: len(WEIGHTCAST_COMMAND)] = [sys.executable, "-m", *arguments]
    process.environment["PYTHONPATH"] = build_search_path(process.environment)


class FaultCluster(LocalCluster):
    """Gateways get hosts of their own. With `disk_bytes`, so do data directories' file systems.

    If `spec.tls` is set, the cluster writes its `ca_file`, and `certificate_file` with the key.
    For an `s3:` archive URL it runs MinIO behind `storage_proxy`, and adds to `spec.environment`.
    """

    def __init__(
        self,
        spec: ClusterSpec,
        disk_bytes: int | None = None,
        defect: str | None = None,
        engine: EngineName = "standin",
        step_interval_seconds: float = 0.0,
    ) -> None:
        super().__init__(spec)
        self._disk_bytes = disk_bytes
        self._defect = defect
        self._engine = engine
        self._step_interval_seconds = step_interval_seconds
        self._resources = ExitStack()
        self.reload_servers: dict[ServerProcess, ServerProcess] = {}  # By worker.
        self.storage_proxy: s3.FaultProxy | None = None

    def close(self) -> None:
        try:
            self._resources.close()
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

    def find_server_process_ids(self, worker: ServerProcess) -> list[int]:
        if server := self.reload_servers.get(worker):
            return [server.pid]
        process_ids = []
        for process_id in list_descendants(worker.pid) if worker.is_running else ():
            with suppress(OSError):
                arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
                process_ids += [process_id] if arguments[1:3] == ["-m", SERVER_MODULE] else []
        return process_ids

    def _build_server_command(self, *arguments: str) -> list[str]:
        step_option = f"--step-interval-seconds={self._step_interval_seconds}"
        return [sys.executable, "-m", SERVER_MODULE, *arguments, step_option]

    def _start_reload_server(self, name: str, host: NetworkHost) -> ServerProcess:
        # A socket's path has at most 107 bytes, so it cannot be in `disk_directory`.
        socket_path = f"{self._resources.enter_context(tempfile.TemporaryDirectory())}/server.sock"
        directory = self.disk_directory / f"{name}-checkpoint"
        write_initial_checkpoint(directory)
        server = ServerProcess(
            name=f"{name}-server",
            address=socket_path,
            host=host,
            command=self._build_server_command(
                str(directory), f"--uds={socket_path}", "--served-model-name=base"
            ),
            environment=os.environ | {"PYTHONPATH": build_search_path(os.environ)},
            log_path=self.log_directory / f"{name}-server.log",
            process_group=self.reaper.process_group,
        )
        server.start()
        self._resources.callback(server.kill)
        return server

    def _list_engine_arguments(self, reload_server: ServerProcess | None) -> list[str]:
        if self._engine in ("standin", "transformers"):
            return [f"--engine={self._engine}"]
        if reload_server:  # The drain is as much shorter as the publish interval.
            mode_arguments = [f"--server-url=unix:{reload_server.address}"]
            mode_arguments += ["--reload-drain-seconds=1"]
        else:
            command = self._build_server_command(
                "{directory}", "--uds={socket}", "--served-model-name={name}"
            )
            search_path = f"PYTHONPATH={build_search_path(os.environ)}"
            mode_arguments = ["--server-command", shlex.join(["env", search_path, *command])]
        return ["--engine=external", "--server-type=vllm", *mode_arguments]

    def _write_certificates(self) -> None:
        """Issue one certificate for all hosts, whose addresses follow that of `local_host`."""
        first_address = IPv4Address(self.network.local_host.ip_address)
        address_count = self.spec.agent_count + OTHER_HOST_COUNT
        authority = trustme.CA()
        certificate = authority.issue_cert(*(str(first_address + i) for i in range(address_count)))
        authority.cert_pem.write_to_path(self.spec.tls.ca_file)
        certificate.private_key_and_cert_chain_pem.write_to_path(self.spec.tls.certificate_file)

    def _start_storage(self) -> None:
        address = self._resources.enter_context(s3.start_server())
        proxy = s3.FaultProxy(address, self.network.local_host.ip_address)
        self.storage_proxy = self._resources.enter_context(proxy)
        self.spec.environment.update(proxy.environment)

    def _start_server(
        self, role, name, host, arguments, data_directory=None, *more_arguments, **options
    ) -> ServerProcess:
        if self.spec.tls is not None and not self.processes:
            self._write_certificates()
        if (self.spec.archive_url or "").startswith("s3:") and not self.processes:
            self._start_storage()
        if role == "gateway":
            host = self.network.add_host()
        if data_directory is not None and self._disk_bytes is not None:
            self._mount_disk(data_directory)
        has_reload_server = role == "worker" and self._engine == "reload"
        reload_server = self._start_reload_server(name, host) if has_reload_server else None
        if role == "worker":
            arguments = [*arguments, *self._list_engine_arguments(reload_server)]
        process = super()._start_server(
            role, name, host, arguments, data_directory, *more_arguments, **options
        )
        if reload_server:
            self.reload_servers[process] = reload_server
        if self._defect is not None:
            process.kill()
            use_test_module(process, "tests.faults.defects", self._defect)
            process.start()
        return process

    def _mount_disk(self, directory: Path) -> None:
        directory.mkdir()
        size_option = f"size={self._disk_bytes},mode=0700"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "test", directory], check=True)
        self._resources.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
