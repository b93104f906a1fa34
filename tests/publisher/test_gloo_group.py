import os
import subprocess
import sys
from pathlib import Path


def test_close_does_not_deadlock_with_a_thread_that_frees_tensors():
    program = Path(__file__).with_name("gloo_close_program.py")
    subprocess.run([sys.executable, program], check=True, timeout=280)


ABSENT_RANK_PROGRAM = """
import os, sys, weightcast
from torch import distributed

rank = int(sys.argv[1])
distributed.init_process_group("gloo", init_method=sys.argv[2], rank=rank, world_size=2)
publisher = weightcast.DistributedPublisher("127.0.0.1:1", publish_token=32 * "a")
if rank == 0:
    sys.stdin.read()
try:
    publisher.publish({}, timeout_seconds=0.1)
except weightcast.RankFailedError:
    publisher.close()
    os._exit(0)
os._exit(1)
"""


def test_publish_and_close_end_while_another_rank_hangs(tmp_path):
    ranks = [
        subprocess.Popen(
            [sys.executable, "-c", ABSENT_RANK_PROGRAM, str(rank), f"file://{tmp_path}/store"],
            stdin=subprocess.PIPE,
            env=os.environ | {"GLOO_SOCKET_IFNAME": "lo"},
        )
        for rank in range(2)
    ]
    try:
        assert ranks[1].wait(120) == 0
    finally:
        for process in ranks:
            process.kill()
            process.communicate()
