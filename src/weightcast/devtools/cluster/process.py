"""A handle on one server process of a local cluster."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

from weightcast.devtools.cluster.network import NetworkHost

EXIT_TIMEOUT_SECONDS = 30.0


@dataclass(eq=False)
class ServerProcess:
    """`command` and `environment` may be changed between a stop and the next start."""

    name: str
    address: str
    host: NetworkHost
    command: list[str]
    environment: dict[str, str] = field(repr=False)
    log_path: Path
    process_group: int
    data_directory: Path | None = None
    cores: Collection[int] = ()  # Empty means the launcher's own affinity.
    _process: subprocess.Popen[bytes] | None = field(default=None, repr=False)

    @property
    def pid(self) -> int:
        assert self._process is not None, f"{self.name} was never started"
        return self._process.pid

    @property
    def exit_status(self) -> int | None:
        return None if self._process is None else self._process.poll()

    @property
    def is_running(self) -> bool:
        return self._process is not None and self.exit_status is None

    def start(self) -> None:
        assert not self.is_running, f"{self.name} is already running"
        with self.log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                self.host.wrap_command(self.command),
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                process_group=self.process_group,
            )
        if self.cores:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(self._process.pid, self.cores)

    def send_signal(self, signal_number: int) -> None:
        if self._process is not None:
            self._process.send_signal(signal_number)

    def wait_for_exit(self, timeout_seconds: float = EXIT_TIMEOUT_SECONDS) -> int | None:
        """Return the exit status, or None if the process is still running at the timeout."""
        if self._process is not None:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(timeout_seconds)
        return self.exit_status

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def terminate(self, timeout_seconds: float = EXIT_TIMEOUT_SECONDS) -> int | None:
        """Send SIGTERM and return what `wait_for_exit` returns."""
        self.send_signal(signal.SIGTERM)
        return self.wait_for_exit(timeout_seconds)

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def restart(self, *, erase_data: bool = False) -> None:
        """Kill the process if it runs, and start it at the same address."""
        self.kill()
        if erase_data and self.data_directory is not None and self.data_directory.exists():
            shutil.rmtree(self.data_directory)
        self.start()

    def read_log(self, line_count: int | None = None) -> str:
        """Return the output of every run so far, or its last `line_count` lines."""
        lines = self.log_path.read_text(errors="replace").splitlines()
        return "\n".join(lines if line_count is None else lines[-line_count:])
