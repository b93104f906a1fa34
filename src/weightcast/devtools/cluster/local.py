"""A whole cluster as real processes on this machine."""

import contextlib
import http.client
import os
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future, wait
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Self

from weightcast.config import (
    ALLOW_PLAINTEXT_VARIABLE,
    DEFAULT_MODEL,
    ClusterConfig,
    TlsConfig,
    parse_address,
    read_plaintext_setting,
)
from weightcast.devtools.cluster.network import LoopbackNetwork, NamespaceNetwork, NetworkHost
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.errors import ConfigurationError, OperationTimeoutError
from weightcast.log.lease_file import get_marker_pattern
from weightcast.system.reaper import Reaper
from weightcast.system.threads import start_daemon_thread
from weightcast.transport.plaintext import check_server_host

WEIGHTCAST_COMMAND = (sys.executable, "-m", "weightcast")
SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
POLL_INTERVAL_SECONDS = 0.05
INTERRUPTED_INIT_TIMEOUT_SECONDS = 20.0
STORAGE_VARIABLE_PREFIXES = ("AWS_", "AZURE_", "GOOGLE_")
# A process receives only the secrets of its role, as it would in production. These are prefixes.
WITHHELD_SECRETS = {
    "origin": ("WEIGHTCAST_API_KEY",),
    "agent": ("WEIGHTCAST_API_KEY", "WEIGHTCAST_PUBLISH_TOKEN", *STORAGE_VARIABLE_PREFIXES),
    "worker": ("WEIGHTCAST_PUBLISH_TOKEN",),
    "gateway": ("WEIGHTCAST_PUBLISH_TOKEN", *STORAGE_VARIABLE_PREFIXES),
}


@dataclass(frozen=True, kw_only=True)
class ClusterSpec:
    origin_count: int = 3
    agent_count: int = 2
    workers_per_agent: int = 1
    partition_count: int = 1  # This many consecutive agents form a replica.
    gateway_count: int = 1
    models: Sequence[str] = ()  # Every agent and worker holds these. Default: the default model.
    # Appended to the command line of each process of the role.
    init_arguments: Sequence[str] = ()
    origin_arguments: Sequence[str] = ()
    agent_arguments: Sequence[str] = ()
    worker_arguments: Sequence[str] = ()
    gateway_arguments: Sequence[str] = ()
    archive_url: str | None = None  # Default: the origins' disks. Its objects are kept.
    should_initialize: bool = True  # Whether `start` runs `weightcast init`.
    environment: Mapping[str, str] = field(default_factory=dict)  # Added to every process's.
    tls: TlsConfig | None = None
    ip_address: str | None = None  # Default: a random loopback address.
    link_mbit: float | None = None  # If set, each host is a namespace with this link rate.
    zone_count: int = 1  # Agent i is in zone i % zone_count. Everything else is in zone 0.
    zone_link_mbit: float | None = None
    host_cores: Sequence[int] = ()  # Divided among the agents, each shared with its workers.
    disk_directory: Path | None = None  # Parent of the origins' data. Default: $TMPDIR.
    memory_directory: Path | None = None  # Parent of the agents' data. Default: /dev/shm.
    log_directory: Path | None = None  # If set, the logs are written there and kept.
    start_timeout_seconds: float = 120.0
    # It runs if the start fails or is interrupted, before the remaining processes are killed.
    on_failed_start: Callable[["LocalCluster"], object] | None = None


class LocalCluster:
    """A context manager. Every process, directory and namespace ends with it or its process.

    On entry the log is initialized and every process listens. No version is published.
    """

    def __init__(self, spec: ClusterSpec) -> None:
        if spec.zone_link_mbit is not None and (spec.link_mbit is None or spec.zone_count < 2):
            raise ConfigurationError("zone_link_mbit requires link_mbit and zone_count >= 2")
        if unavailable_cores := set(spec.host_cores) - os.sched_getaffinity(0):
            raise ConfigurationError(f"host_cores {sorted(unavailable_cores)} are not available")
        self.spec = spec
        self.origins: list[ServerProcess] = []
        self.agents: list[ServerProcess] = []
        self.workers: list[ServerProcess] = []
        self.gateways: list[ServerProcess] = []

    def __enter__(self) -> Self:
        self.reaper = Reaper()
        try:
            self._start()
        except BaseException:
            with contextlib.closing(self):
                if self.spec.on_failed_start is not None:
                    self.spec.on_failed_start(self)
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def processes(self) -> list[ServerProcess]:
        return [*self.origins, *self.agents, *self.workers, *self.gateways]

    @property
    def gateway_url(self) -> str:
        return f"{'https' if self.spec.tls else 'http'}://{self.gateways[0].address}"

    @property
    def environment(self) -> dict[str, str]:
        """The complete environment of a client process that holds every secret."""
        inherited = {k: v for k, v in os.environ.items() if not k.startswith("WEIGHTCAST_")}
        return {
            "WEIGHTCAST_LOG_FORMAT": "text",
            **inherited,
            **self.variables,
            **self.spec.environment,
        }

    def get_agent_workers(self, agent: ServerProcess) -> list[ServerProcess]:
        return [worker for worker in self.workers if worker.name.startswith(f"{agent.name}-")]

    def add_agent(
        self, *arguments: str, worker_count: int | None = None, models: Sequence[str] | None = None
    ) -> ServerProcess:
        """Start one more agent and its workers, without waiting for them."""
        spec, index = self.spec, len(self.agents)
        name, zone_index = f"agent{index}", index % spec.zone_count
        host = self.network.add_host(zone_index)
        directory = self.memory_directory / name
        zone_arguments = ["--zone", f"zone{zone_index}"] if spec.zone_count > 1 else []
        cores = self._select_host_cores(index)
        model_arguments = [f"--model={model}" for model in models or spec.models]
        agent_arguments = [*zone_arguments, *model_arguments, *spec.agent_arguments, *arguments]
        if (count := spec.partition_count) > 1:
            partition, replica = f"{index % count}/{count}", f"replica{index // count}"
            agent_arguments[:0] = ["--partition", partition, "--replica", replica]
        agent = self._start_server("agent", name, host, agent_arguments, directory, cores=cores)
        self.agents.append(agent)
        worker_arguments = ["--agent-directory", str(directory), *spec.worker_arguments]
        worker_arguments += model_arguments
        for worker_index in range(spec.workers_per_agent if worker_count is None else worker_count):
            worker_name = f"{name}-worker{worker_index}"
            self.workers.append(
                self._start_server("worker", worker_name, host, worker_arguments, cores=cores)
            )
        return agent

    def run_command(
        self,
        *arguments: str | Path,
        timeout_seconds: float = 120.0,
        environment: Mapping[str, str] | None = None,
    ) -> subprocess.CompletedProcess[str]:
        """Run `weightcast ARGUMENTS` against this cluster, and capture its output."""
        try:
            return subprocess.run(
                [*WEIGHTCAST_COMMAND, *arguments],
                env=self.environment | dict(environment or {}),
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=timeout_seconds,
                process_group=self.reaper.process_group,
                check=False,
            )
        except subprocess.TimeoutExpired as error:
            raise OperationTimeoutError(
                f"`weightcast {arguments[0]}` exceeded {timeout_seconds=}: {error.stderr!r}"
            ) from None

    def wait_until_listening(self, processes: Iterable[ServerProcess]) -> None:
        self._wait_for_each(processes, is_listening, "listen")

    def wait_until_serving(
        self, processes: Iterable[ServerProcess] | None = None, model: str = ""
    ) -> None:
        """Wait for workers and gateways (default: all) to admit requests. Publish first.

        With `model`, they must admit requests for it, and the default omits other models' workers.
        """
        if processes is None:
            workers = [item for item in self.workers if not model or model in list_models(item)]
            processes = [*workers, *self.gateways]
        self._wait_for_each(processes, partial(self.is_healthy, model=model), "admit requests")

    def close(self) -> None:
        for process in self.processes:
            process.send_signal(signal.SIGKILL)
        for process in self.processes:
            process.wait_for_exit()
        self.reaper.close()

    def _start(self) -> None:
        spec = self.spec
        self.disk_directory = self.reaper.create_directory(spec.disk_directory)
        self.memory_directory = self.reaper.create_directory(get_memory_parent(spec))
        self.log_directory = spec.log_directory or self.disk_directory / "logs"
        self.log_directory.mkdir(parents=True, exist_ok=True)
        self.network = (
            LoopbackNetwork(spec.ip_address)
            if spec.link_mbit is None
            else NamespaceNetwork(self.reaper, spec.link_mbit, spec.zone_count, spec.zone_link_mbit)
        )
        origin_hosts = [self.network.add_host() for _ in range(spec.origin_count)]
        self.config = ClusterConfig(
            origins=tuple(self.network.allocate_address(host) for host in origin_hosts),
            fleet_token=secrets.token_hex(16),
            publish_token=secrets.token_hex(16),
            api_key=secrets.token_hex(16),
            tls=spec.tls,
            # The namespaces' links do not leave this machine.
            allows_plaintext=spec.link_mbit is not None or read_plaintext_setting(),
        )
        ip_address = self.network.local_host.ip_address
        check_server_host(self.config, ip_address, f"listen on {ip_address}")
        self.variables = format_variables(self.config)
        for host, address in zip(origin_hosts, self.config.origins, strict=True):
            name = f"origin{len(self.origins)}"
            directory = self.disk_directory / name
            self.reaper.register_resource("glob", get_marker_pattern(directory))
            self.origins.append(
                self._start_server("origin", name, host, spec.origin_arguments, directory, address)
            )
        for _ in range(spec.agent_count):
            self.add_agent()
        for index in range(spec.gateway_count):
            host = self.network.local_host
            self.gateways.append(
                self._start_server("gateway", f"gateway{index}", host, spec.gateway_arguments)
            )
        self.wait_until_listening(self.origins)
        if spec.should_initialize:
            self._initialize_log()
        self.wait_until_listening(self.processes)

    def _initialize_log(self) -> None:
        """An interruption waits for `init`, because only an active origin can record its stop."""
        spec = self.spec
        url_arguments = [f"--archive-url={spec.archive_url}"] if spec.archive_url else []
        future: Future[subprocess.CompletedProcess[str]] = Future()

        def run_init() -> None:
            arguments = ["init", *url_arguments, *spec.init_arguments]
            try:
                future.set_result(
                    self.run_command(*arguments, timeout_seconds=spec.start_timeout_seconds)
                )
            except Exception as error:
                future.set_exception(error)

        try:
            start_daemon_thread(run_init, "weightcast-init")
            result = future.result()
        finally:
            wait([future], INTERRUPTED_INIT_TIMEOUT_SECONDS)
        if result.returncode:
            raise ConfigurationError(f"`weightcast init` failed: {result.stderr.strip()}")

    def _select_host_cores(self, agent_index: int) -> list[int]:
        cores = self.spec.host_cores
        count = max(1, len(cores) // max(1, self.spec.agent_count)) if cores else 0
        return [cores[(agent_index * count + offset) % len(cores)] for offset in range(count)]

    def _start_server(
        self,
        role: str,
        name: str,
        host: NetworkHost,
        arguments: Sequence[str],
        data_directory: Path | None = None,
        address: str | None = None,
        cores: Sequence[int] = (),
    ) -> ServerProcess:
        address = address or self.network.allocate_address(host)
        command = [*WEIGHTCAST_COMMAND, role, "--listen", address]
        if data_directory is not None:
            command += ["--data-directory", str(data_directory)]
        process = ServerProcess(
            name=name,
            address=address,
            host=host,
            command=[*command, *arguments],
            environment={
                k: v
                for k, v in self.environment.items()
                if not k.startswith(WITHHELD_SECRETS[role])
            },
            log_path=self.log_directory / f"{name}.log",
            process_group=self.reaper.process_group,
            data_directory=data_directory,
            cores=cores or os.sched_getaffinity(0) - set(self.spec.host_cores),
        )
        process.start()
        return process

    def _wait_for_each(
        self,
        processes: Iterable[ServerProcess],
        predicate: Callable[[ServerProcess], bool],
        action: str,
    ) -> None:
        timeout_seconds = self.spec.start_timeout_seconds
        deadline = time.monotonic() + timeout_seconds
        for process in processes:
            while not predicate(process):
                if not process.is_running:
                    raise ConfigurationError(describe_exit(process))
                if time.monotonic() > deadline:
                    raise OperationTimeoutError(
                        f"{process.name} did not {action} within {timeout_seconds=}:\n"
                        + process.read_log(10)
                    )
                time.sleep(POLL_INTERVAL_SECONDS)

    def is_healthy(self, process: ServerProcess, model: str = "") -> bool:
        connection = (
            http.client.HTTPConnection(process.address, timeout=5)
            if self.spec.tls is None
            else http.client.HTTPSConnection(
                process.address, timeout=5, context=self.spec.tls.client_context
            )
        )
        with contextlib.closing(connection), contextlib.suppress(OSError):
            connection.request("GET", f"/health/{model}" if model else "/health")
            return connection.getresponse().status == 200
        return False


def get_memory_parent(spec: ClusterSpec) -> Path:
    has_shared_memory = os.access(SHARED_MEMORY_DIRECTORY, os.W_OK)
    default = SHARED_MEMORY_DIRECTORY if has_shared_memory else Path(tempfile.gettempdir())
    return spec.memory_directory or default


def list_models(process: ServerProcess) -> list[str]:
    options = (argument.partition("=") for argument in process.command)
    return [value for name, _, value in options if name == "--model"] or [DEFAULT_MODEL]


def is_listening(process: ServerProcess) -> bool:
    try:
        socket.create_connection(parse_address(process.address), timeout=5).close()
    except OSError:
        return False
    return True


def describe_exit(process: ServerProcess) -> str:
    return f"{process.name} exited with status {process.exit_status}:\n{process.read_log(15)}"


def format_variables(config: ClusterConfig) -> dict[str, str]:
    """Return the environment variables from which `load_config` rebuilds `config`."""
    tls = config.tls or TlsConfig()
    variables = {
        "WEIGHTCAST_ORIGINS": ",".join(config.origins),
        "WEIGHTCAST_FLEET_TOKEN": config.fleet_token,
        "WEIGHTCAST_PUBLISH_TOKEN": config.publish_token,
        "WEIGHTCAST_API_KEY": config.api_key,
        "WEIGHTCAST_TLS_CA_FILE": tls.ca_file,
        "WEIGHTCAST_TLS_CERTIFICATE_FILE": tls.certificate_file,
        "WEIGHTCAST_TLS_KEY_FILE": tls.key_file,
        ALLOW_PLAINTEXT_VARIABLE: "1" if config.allows_plaintext else None,
    }
    return {name: value for name, value in variables.items() if value is not None}
