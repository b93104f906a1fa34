import io
import os
import shutil
import signal
import subprocess
import types

import pytest
from rich.console import Console

from tests.support.cluster import find_marked_processes, list_cluster_directories, wait_until
from weightcast.config import GIB, MIB
from weightcast.devtools.bench.demo import fit_to_machine
from weightcast.devtools.cluster import resources
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND
from weightcast.errors import InsufficientSpaceError


def set_shared_memory_size(monkeypatch, size_bytes: int) -> None:
    def read_usage(path):
        return types.SimpleNamespace(free=size_bytes if str(path) == "/dev/shm" else 100 * GIB)

    monkeypatch.setattr(shutil, "disk_usage", read_usage)
    monkeypatch.setattr(resources, "read_available_memory_bytes", lambda: 100 * GIB)


@pytest.mark.parametrize(
    ("size_mib", "expected_agent_count", "expected_model_mib"),
    [(8192, 8, 256), (1024, 8, 32), (64, 8, 2), (8, 2, 1)],
)
def test_demo_scales_down_to_shared_memory_and_says_so(
    monkeypatch, size_mib, expected_agent_count, expected_model_mib
):
    set_shared_memory_size(monkeypatch, size_mib * MIB)
    output = io.StringIO()
    spec, model_bytes = fit_to_machine(8, 256 * MIB, Console(file=output, width=200))
    assert (spec.agent_count, model_bytes) == (expected_agent_count, expected_model_mib * MIB)
    assert ("/dev/shm" in output.getvalue()) == (expected_model_mib < 256)


def test_demo_refuses_a_machine_that_nothing_fits(monkeypatch):
    set_shared_memory_size(monkeypatch, MIB)
    with pytest.raises(InsufficientSpaceError, match="/dev/shm, which has 1 MiB"):
        fit_to_machine(8, 256 * MIB, Console())


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_demo_leaves_no_process_or_file(tmp_path, monkeypatch, signal_number):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    command = [*WEIGHTCAST_COMMAND, "demo", "--agent-count=2", "--model-mib=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as demo:
        try:
            assert any(line.startswith(b"Publishing an update") for line in demo.stdout)
            directories = list_cluster_directories(f"TMPDIR={tmp_path}")
            assert len(directories) == 2
        finally:
            demo.send_signal(signal_number)
        output = demo.stdout.read()
    assert demo.returncode != 0
    assert b"Traceback" not in output
    wait_until(lambda: not find_marked_processes(f"TMPDIR={tmp_path}"))
    assert [path for path in [*directories, *tmp_path.iterdir()] if path.exists()] == []


def test_demo_runs_without_the_names_that_condas_python_omits(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import fcntl, os, socket\ndel os.memfd_create, fcntl.F_GET_SEALS, socket.TCP_NOTSENT_LOWAT"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    command = [*WEIGHTCAST_COMMAND, "demo", "--agent-count=2", "--model-mib=4"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=240)
    assert result.returncode == 0, result.stderr
    assert "PASSED" in result.stdout
