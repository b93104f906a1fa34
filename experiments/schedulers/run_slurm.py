"""Runs the batch script as an ordinary user through requeues, signals, preemption and `scancel`."""

import json
import shlex
import time
from pathlib import Path

from experiments.schedulers import machines
from tests.support.claims import read_owner_state
from tests.support.cluster import wait_until
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.log import PredecessorState

CONFIGURATION = """
ClusterName=test
SlurmctldHost=node0
SlurmUser=slurm
StateSaveLocation=/var/lib/slurm/slurmctld
SlurmdSpoolDir=/var/lib/slurm/slurmd
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
# A requeued job waits for its credential to expire.
AuthInfo=cred_expire=10
SchedulerParameters=sched_interval=2
ReturnToService=2
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
NodeName=node[0-4] CPUs=1 RealMemory=1000
PartitionName=low Nodes=ALL Default=YES GraceTime=20
PartitionName=high Nodes=ALL PriorityTier=2
"""


def run_as_user(script):
    return login.run_script(
        f"setpriv --reuid=user --regid=user --init-groups bash -ec {shlex.quote(script)}"
    )


class Job:
    def __init__(self, name, options="", launcher="", last_version=10000):
        print(f"--- {name}", flush=True)
        self.name = name
        script_path = machines.CHECKOUT / "deploy/slurm/weightcast.sbatch"
        self.id = run_as_user(
            f"mkdir '{name}'; cd '{name}'; WORKER_COUNT=2 "
            "WORKER_ARGUMENTS='--step-interval-seconds 0.01{index}' "
            "WORKER_ARGUMENTS_1='--max-concurrent-requests \"77\"' sbatch --parsable --nodes=3 "
            f"{options} {script_path} {launcher} {machines.LEARNER_COMMAND} {last_version}"
        )
        self.wait_for_outputs()

    def wait_for_outputs(self):
        def count_outputs():
            path = Path("shared", self.name, "outputs.jsonl")
            return path.read_text().count("\n") if path.exists() else 0

        initial_count = count_outputs()
        try:
            wait_until(lambda: count_outputs() > initial_count + 30, 120)
        finally:
            print(self.get_field("NodeList"), run_as_user(f"tail -n 2 '{self.name}'/*.out"))

    def get_field(self, name):
        return run_as_user(f"squeue --noheader --states=all --jobs={self.id} --Format={name}")

    def wait_for_state(self, state):
        start_time, states = time.monotonic(), []
        try:
            wait_until(lambda: states.append(self.get_field("State")) or state in states, 120)
        finally:
            print(*dict.fromkeys(states), f"within {time.monotonic() - start_time:.0f} s")
        for node in nodes:
            remains = node.run_script("ls /dev/shm; pgrep --list-full --uid user || true")
            assert not remains, (node.name, remains)

    def audit_archive(self):
        """Check every output and every confirmed version without a cluster. Returns the log."""
        option = f"--archive-url 'file:///shared/{self.name}/weightcast-{self.id}/archive'"
        print(run_as_user(f"weightcast audit --process-count 2 {option} '{self.name}'/outputs.*"))
        entries = json.loads(run_as_user(f"weightcast versions --json {option}"))
        for line in Path("shared", self.name, "publishes.jsonl").read_text().splitlines():
            published = json.loads(line)
            assert entries[published["version"] - 1]["digest"] == published["digest"]
        return entries


machines.enter_namespaces()
names = [f"node{index}" for index in range(5)]
# No plugin uses control groups, but that of cgroup v2 would refuse to load without controllers.
files = {"/etc/slurm/slurm.conf": CONFIGURATION, "/etc/slurm/cgroup.conf": "CgroupPlugin=cgroup/v1"}
login, *_ = nodes = machines.start_machines(names, files)
login.run_script("systemctl restart slurmctld")  # It started before the network.
for node in nodes:
    node.run_script("useradd user; systemctl restart slurmd")
wait_until(lambda: login.run_script("sinfo -h -p low --states=idle --responding -o %D") == "5")

job = Job("requeue on other nodes", "--signal=B:USR1@600")
first_nodes = job.get_field("NodeList")
login.run_script("scontrol update NodeName=node[1-2] State=DRAIN Reason=test")
login.run_script(f"scontrol requeue {job.id}")
job.wait_for_state("PENDING")
job.wait_for_outputs()
assert job.get_field("NodeList") != first_nodes
assert login.run_script("pgrep -fc 'python.*0.011 --max-concurrent-requests 77 .*:7101$'") == "1"
list_servers = "pgrep --euid user --full 'bin/weightcast '"
server_ids = login.run_script(list_servers)
run_as_user(f"scancel --signal=USR1 {job.id}")  # To every step.
job.wait_for_outputs()
assert login.run_script(list_servers) == server_ids
run_as_user(f"scontrol update JobId={job.id} TimeLimit=10")  # Slurm sends the warning signal.
job.wait_for_state("COMPLETED")
entries = job.audit_archive()
assert len({entry["publisher_epoch"] for entry in entries}) == 2
assert entries[-1]["metadata"]["signal"] == "SIGUSR1"
login.run_script("scontrol update NodeName=node[1-2] State=RESUME")

job = Job("exit of the learner", last_version=5)
job.wait_for_state("COMPLETED")
archive_path = Path("shared", job.name, f"weightcast-{job.id}/archive").resolve()
assert read_owner_state(Bucket(archive_path.as_uri())) is PredecessorState.STOPPED_IDLE

job = Job("preemption", launcher="srun --overlap --nodes=1 --ntasks=1")
run_as_user("sbatch --partition=high --nodes=5 --exclusive --wrap true")
job.wait_for_state("PENDING")
job.wait_for_outputs()
run_as_user(f"scancel {job.id}")
job.wait_for_state("CANCELLED")
entries = job.audit_archive()
first_entries = [
    item for item in entries if item["publisher_epoch"] == entries[0]["publisher_epoch"]
]
assert first_entries[-1]["metadata"]["signal"] == "SIGTERM"
assert len(first_entries) < len(entries)
