"""The part of P7 that a loaded machine can decide: the agent's share of a saturated core."""

import contextlib
import os
import random
import subprocess
import sys
import time

from benchmarks.resource_usage import measure_process
from tests.faults.check_progress import MIN_THROUGHPUT_RATIO
from tests.faults.harness import MIB, StartScenario
from tests.faults.workload import LoadProfile
from weightcast import LocalVersions

# At niceness 19, the kernel would give an unpaced agent most of the core. It ends with its parent.
BUSY_PROGRAM = """import os, sys
os.sched_setaffinity(0, {int(sys.argv[1])})
os.nice(19)
while os.getppid() == int(sys.argv[2]): pass"""


def test_update_takes_less_of_a_saturated_core_than_p7_permits(start_scenario: StartScenario):
    """Other load only makes the update longer, which lowers the share."""
    core = random.choice(sorted(os.sched_getaffinity(0)))
    command = [sys.executable, "-c", BUSY_PROGRAM, str(core), str(os.getpid())]
    with subprocess.Popen(command) as busy_process, contextlib.ExitStack() as stack:
        try:
            harness = start_scenario(
                origin_count=1,
                agent_count=1,
                gateway_count=1,
                model_bytes=96 * MIB,
                host_cores=[core],
                profile=LoadProfile(
                    gateway_client_count=0,
                    worker_client_count=0,
                    session_client_count=0,
                    long_client_count=0,
                ),
            )
            # With an engine whose load is unknown, `busy_process` may be its inference.
            stack.enter_context(LocalVersions(harness.cluster.agents[0].data_directory))
            time.sleep(1.5)  # The first version is not paced, and the rate falls over four samples.
            agent_pid = harness.cluster.agents[0].pid
            start_seconds, initial_usage = time.monotonic(), measure_process(agent_pid)
            harness.recorder.wait_until_served(harness.recorder.publish_versions(1, is_dense=True))
            cpu_seconds = measure_process(agent_pid)["cpu_seconds"] - initial_usage["cpu_seconds"]
            elapsed_seconds = time.monotonic() - start_seconds
        finally:
            busy_process.kill()
    print(f"{cpu_seconds=:.2f} {elapsed_seconds=:.2f}")
    # `elapsed_seconds` includes the publish, so even an unpaced agent can stay below 15%.
    assert cpu_seconds / elapsed_seconds < (1 - MIN_THROUGHPUT_RATIO) / 2
