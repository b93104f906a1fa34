"""A generator's redistribution ends by the publish's timeout, not that of its process group."""

import os
import subprocess
import sys

RANK_PROGRAM = """
import os, sys, torch, weightcast
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Shard

rank = int(sys.argv[1])
distributed.init_process_group("gloo", init_method=sys.argv[2], rank=rank, world_size=2)
columns = DTensor.from_local(torch.ones(4, 2), init_device_mesh("cpu", (2,)), [Shard(1)])
publisher = weightcast.DistributedPublisher()
try:
    publisher.publish(iter([] if rank else [("columns", columns)]), timeout_seconds=1)
except weightcast.WeightcastError:
    print("failed", flush=True)
if rank:
    sys.stdin.read()
os._exit(0)
"""


def check_rank_0_ends(program, tmp_path):
    environment = os.environ | {
        "GLOO_SOCKET_IFNAME": "lo",
        "WEIGHTCAST_ORIGINS": "127.0.0.1:1",
        "WEIGHTCAST_PUBLISH_TOKEN": 32 * "a",
    }
    ranks = [
        subprocess.Popen(
            [sys.executable, "-c", program, str(rank), f"file://{tmp_path}/store"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=environment,
        )
        for rank in range(2)
    ]
    try:
        if ranks[1].stdout.readline() != b"failed\n":
            raise RuntimeError("rank 1 did not reach its timeout")
        try:
            ranks[0].wait(5)
        except subprocess.TimeoutExpired:
            raise AssertionError("rank 0 is still in its call") from None
    finally:
        for process in ranks:
            process.kill()
            process.communicate()


def test_publish_keeps_its_timeout_if_a_generator_skips_a_redistribution(tmp_path):
    check_rank_0_ends(RANK_PROGRAM, tmp_path)


def test_publish_keeps_its_timeout_if_a_generator_hangs_before_a_redistribution(tmp_path):
    items = (
        'iter(lambda: print("failed", flush=True) or sys.stdin.read(), None) if rank else iter(['
    )
    check_rank_0_ends(RANK_PROGRAM.replace("iter([] if rank else [", items), tmp_path)
