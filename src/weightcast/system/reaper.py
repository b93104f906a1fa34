"""Removes a command's processes and files when it exits for any reason, SIGKILL included.

The reaper leads a process group that the command's children may join. It reads the resources to
remove from standard input, one JSON array `[kind, name]` per line, and acts at end of file.
This module runs as a script and imports the standard library only.
"""

import contextlib
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

EXIT_TIMEOUT_SECONDS = 60
REMOVE_ATTEMPT_COUNT = 20


class Reaper:
    def __init__(self) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-I", "-S", __file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            process_group=0,
        )
        self.process_group = self._process.pid

    def register_resource(
        self, kind: Literal["directory", "file", "glob", "namespace"], name: str
    ) -> None:
        assert self._process.stdin is not None
        self._process.stdin.write(json.dumps([kind, name]).encode() + b"\n")
        self._process.stdin.flush()

    def register_file(self, path: Path) -> None:
        """Register the present file at `path`. One that replaces it stays."""
        self.register_resource("file", f"{_read_file_identity(path)} {path.absolute()}")

    def create_directory(self, parent: Path | None = None, prefix: str = "weightcast-") -> Path:
        """Create a private temporary directory, by default in $TMPDIR, and register it."""
        directory = os.path.abspath(tempfile.mkdtemp(prefix=prefix, dir=parent))
        self.register_resource("directory", directory)
        return Path(directory)

    def close(self) -> None:
        """Kill the process group and remove every registered resource."""
        if self._process.returncode is None:
            self._process.communicate(timeout=EXIT_TIMEOUT_SECONDS)  # Waits for the forked child.


@contextlib.contextmanager
def create_temporary_directory(parent: Path | None, prefix: str) -> Iterator[Path]:
    """Like `tempfile.TemporaryDirectory`, but also removed if a signal ends this process."""
    with contextlib.closing(Reaper()) as reaper:
        yield reaper.create_directory(parent, prefix)


def remove_directory(path: str) -> None:
    # A process that is being killed can still create a file after a directory was listed.
    for _ in range(REMOVE_ATTEMPT_COUNT):
        shutil.rmtree(path, ignore_errors=True)
        if not os.path.exists(path):
            return
        time.sleep(0.1)


def _read_file_identity(path: Path | str) -> str:
    status = os.lstat(path)
    return f"{status.st_ino}:{status.st_mtime_ns}"


def main() -> None:
    # The kernel sends SIGHUP to an orphaned process group that has a stopped member.
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    resources = [json.loads(line) for line in sys.stdin]
    process_group = os.getpid()
    if os.fork():
        os.wait()
        return
    os.setsid()  # Leaves the group, in order to survive the next call.
    os.killpg(process_group, signal.SIGKILL)
    for kind, name in resources:
        if kind == "directory":
            remove_directory(name)
        elif kind == "file":
            identity, _, path = name.partition(" ")
            with contextlib.suppress(OSError):
                if _read_file_identity(path) == identity:
                    os.unlink(path)
        elif kind == "glob":
            for path in glob.glob(name):
                Path(path).unlink(missing_ok=True)
        else:
            subprocess.run(["ip", "netns", "delete", name], stderr=subprocess.DEVNULL, check=False)


if __name__ == "__main__":
    main()
