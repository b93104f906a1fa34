"""Runs the batch script with real servers on one node, and local substitutes for Slurm's tools."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import find_marked_processes, wait_until

SCRIPT_PATH = Path(__file__).parents[2] / "deploy/slurm/weightcast.sbatch"
COMMANDS = {
    "scontrol": "echo 127.0.0.1",
    # Like Slurm, these refuse new steps and signals once the job is ending.
    "srun": '[ ! -e ending ] || exit 1; while [[ $1 == --* ]]; do shift; done; exec "$@"',
    "scancel": "[ ! -e ending ]",
    # The run directory is like a Lustre mount without the `flock` option.
    "flock": f'[[ $2 != "$RUN_DIRECTORY"/* ]] && exec {shutil.which("flock")} "$@"',
}
ISOLATE = 'ip link set lo up; mount --bind shm /dev/shm; mount --bind local /var/tmp; exec "$@"'


@pytest.mark.skipif(os.geteuid() != 0, reason="the script's fixed ports need a network namespace")
def test_job_without_flock_on_its_run_directory_leaves_no_slots_at_its_time_limit(tmp_path):
    for name in ("bin", "shm/weightcast-job-6/slots", "local"):  # Job 6 ended with SIGKILL.
        (tmp_path / name).mkdir(parents=True)
    for name, script in COMMANDS.items():
        (tmp_path / "bin" / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
        (tmp_path / "bin" / name).chmod(0o755)
    environment = os.environ | {
        "PATH": f"{tmp_path / 'bin'}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "SLURM_JOB_ID": "7",
        "SLURM_JOB_NODELIST": "127.0.0.1",
        "SLURMD_NODENAME": "127.0.0.1",
        "RUN_DIRECTORY": str(tmp_path / "run"),
    }
    command = ["unshare", "--net", "--mount", "sh", "-ec", ISOLATE, "-", "bash", SCRIPT_PATH]
    with subprocess.Popen(
        [*command, "sleep", "200"], cwd=tmp_path, env=environment, process_group=0
    ) as job:
        try:
            wait_until(lambda: any(tmp_path.glob("shm/*-7/process.lock")))
        finally:
            (tmp_path / "ending").touch()
            os.killpg(job.pid, signal.SIGTERM)

    wait_until(lambda: not find_marked_processes(f"RUN_DIRECTORY={tmp_path / 'run'}"))
    assert not any((tmp_path / "shm").iterdir())
    assert (tmp_path / "local/weightcast-7/origin-127.0.0.1").is_dir()
    assert (tmp_path / "run/cluster.env").stat().st_mode & 0o777 == 0o600
