"""Runs the batch script with real servers on one node, and local substitutes for Slurm's tools."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.claims import read_owner_state
from tests.support.cluster import find_marked_processes, wait_until
from tests.support.operations import run_commands
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import PredecessorState

SCRIPT_PATH = Path(__file__).parents[2] / "deploy/slurm/weightcast.sbatch"
COMMANDS = {
    "scontrol": "case $2 in hostnames) echo $3 ;; job) cat job ;; *) echo $@ >> requests ;; esac",
    # Like Slurm, these refuse new steps and signals once the job is ending.
    "srun": "[ ! -e ending ] || exit 1; while [[ $1 == --* ]]; do "
    '[[ $1 != --job-name=* ]] || echo "${1#*=} $SLURM_JOB_ID.$$" >> step_names; shift; done; '
    'echo $$ >> steps; exec setsid "$@"',
    "scancel": "[ ! -e ending ] || exit 1; shift; "
    '[[ $1 != *.* ]] || { kill -- "${@/*./-}"; exit; }; '
    'kill -TERM -- $(sed "s/^/-/" steps); rm steps step_names',
    "squeue": "[[ $1 == --steps ]] || exec cat running_job_ids; while read -r name id; do "
    "[ ! -e /proc/${id#*.} ] || echo $name $id; done < step_names",
    # The run directory is like a Lustre mount without the `flock` option.
    "flock": f'[[ $2 != "$RUN_DIRECTORY"/* ]] && exec {shutil.which("flock")} "$@"',
}
ISOLATE = 'ip link set lo up; mount --bind shm /dev/shm; mount --bind local /var/tmp; exec "$@"'
# It publishes at its start, and once more on SIGUSR1.
LEARNER = """
trap 'weightcast publish weights.bin && exit 42' USR1
date > weights.bin && weightcast publish weights.bin && touch "started-$SLURM_RESTART_COUNT"
while sleep 0.1; do :; done
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="fixed ports need a network namespace")


def list_commands(directory):
    return find_marked_processes(f"RUN_DIRECTORY={directory / 'run'}")


def signal_steps(directory, signal_number):
    for line in (directory / "steps").read_text().split():
        os.killpg(int(line), signal_number)


def find_server_command(directory, port):
    commands = list_commands(directory).values()
    return next((" ".join(command) for command in commands if f"0.0.0.0:{port}" in command), None)


@pytest.fixture
def start_job(tmp_path):
    for name in ("bin", "shm", "local"):
        (tmp_path / name).mkdir()
    for name, script in COMMANDS.items():
        (tmp_path / "bin" / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
        (tmp_path / "bin" / name).chmod(0o755)

    def start(node, *learner_command, is_expected_to_start=True, **variables):
        environment = (
            os.environ
            | variables
            | {
                "PATH": f"{tmp_path / 'bin'}:{Path(sys.executable).parent}:{os.environ['PATH']}",
                "SLURM_JOB_ID": "7",
                "SLURM_JOB_NODELIST": node,
                "SLURMD_NODENAME": node,
                "RUN_DIRECTORY": str(tmp_path / "run"),
            }
        )
        command = ["unshare", "--net", "--mount", "sh", "-ec", ISOLATE, "-", "bash", SCRIPT_PATH]
        job = subprocess.Popen(
            [*command, *learner_command], cwd=tmp_path, env=environment, process_group=0
        )
        ports = {7000, 7001, 7200, *range(7100, 7100 + int(variables.get("WORKER_COUNT", 1)))}
        if is_expected_to_start:
            wait_until(lambda: all(find_server_command(tmp_path, port) for port in ports))
        return job

    yield start
    while process_ids := list_commands(tmp_path):
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)


def test_job_without_flock_on_its_run_directory_leaves_no_slots_at_its_time_limit(
    start_job, tmp_path
):
    (tmp_path / "shm/weightcast-job-6/slots").mkdir(parents=True)  # Job 6 ended with SIGKILL.
    job = start_job("127.0.0.1", "sleep", "200")
    wait_until(lambda: any(tmp_path.glob("shm/*-7/process.lock")))
    (tmp_path / "ending").touch()
    os.killpg(job.pid, signal.SIGTERM)
    signal_steps(tmp_path, signal.SIGTERM)
    job.wait(60)

    wait_until(lambda: not list_commands(tmp_path))
    assert not any((tmp_path / "shm").iterdir())
    assert (tmp_path / "local/weightcast-7/origin-127.0.0.1-7.0").is_dir()
    assert (tmp_path / "run/cluster.env").stat().st_mode & 0o777 == 0o600
    assert "WEIGHTCAST_TLS_KEY_FILE" in (tmp_path / "run/cluster.env").read_text()


def test_second_job_leaves_the_run_directory_of_a_running_one_unchanged(start_job, tmp_path):
    (run_directory := tmp_path / "run").mkdir()
    (run_directory / "state-6.0").write_text("running\n")
    (run_directory / "cluster.env").write_text("job 6")
    (tmp_path / "running_job_ids").write_text("6\n7\n")
    job = start_job("127.0.0.1", "true", is_expected_to_start=False)
    assert job.wait(60) == 1
    assert (run_directory / "cluster.env").read_text() == "job 6"
    assert not (run_directory / "tls").exists()

    (tmp_path / "running_job_ids").write_text("66\n7\n")  # Job 6 ended with SIGKILL.
    job = start_job("127.0.0.1", "sleep", "200")
    job.kill()
    job.wait(60)


def test_a_preempted_learner_publishes_and_its_requeue_continues_the_archive(start_job, tmp_path):
    (tmp_path / "job").write_text("JobState=RUNNING\nPreemptTime=2027-01-01T00:00:00")
    for restart_count, node in enumerate(["127.0.0.1", "127.0.0.2"]):
        job = start_job(
            node,
            *("bash", "-c", LEARNER),
            SLURM_RESTART_COUNT=str(restart_count),
            WORKER_COUNT="2",
            WORKER_ARGUMENTS="--step-read-bytes '1{index}'",
            WORKER_ARGUMENTS_1="--max-concurrent-requests 77",
        )
        assert "--step-read-bytes 10 --listen" in find_server_command(tmp_path, 7100)
        assert "11 --max-concurrent-requests 77 --listen" in find_server_command(tmp_path, 7101)
        wait_until((tmp_path / f"started-{restart_count}").exists)
        signal_steps(tmp_path, signal.SIGUSR1)
        signal_steps(tmp_path, signal.SIGTERM)  # The grace time begins.
        job.send_signal(signal.SIGUSR1)
        assert job.wait(120) == 42
    assert (tmp_path / "requests").read_text() == "requeue 7\n" * 2
    arguments = ["versions", "--json", f"--archive-url=file://{tmp_path}/run/archive"]
    entries = json.loads(run_commands([arguments], os.environ)[0].stdout)
    assert [entry["version"] for entry in entries] == [1, 2, 3, 4]


def test_finished_job_leaves_no_host_in_its_archive(start_job, tmp_path):
    program = (
        "import numpy, weightcast\n"
        "with weightcast.Publisher() as publisher:\n"
        "    publisher.wait_for_fleet(publisher.publish({'weight': numpy.arange(9)}).version)"
    )
    job = start_job("127.0.0.1", sys.executable, "-c", program, is_expected_to_start=False)
    assert job.wait(120) == 0
    bucket = Bucket((tmp_path / "run/archive").as_uri())
    assert read_owner_state(bucket) is PredecessorState.STOPPED_IDLE
