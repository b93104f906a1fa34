"""Closes groups of one rank at once after an exchange. A deadlock ends it with status 1."""

import faulthandler
import os

from torch import distributed

from weightcast.publisher.ranks.gloo_group import GlooGroup
from weightcast.publisher.request import PublishRequest

os.environ["GLOO_SOCKET_IFNAME"] = "lo"
distributed.init_process_group("gloo", store=distributed.HashStore(), rank=0, world_size=1)
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
for _ in range(150):
    faulthandler.dump_traceback_later(60, exit=True)
    thread_ids = set(os.listdir("/proc/self/task"))
    group = GlooGroup(None, "127.0.0.1:1")
    # The caller then preempts the Gloo thread that wakes it, before that has released the tensors.
    for thread_id in set(os.listdir("/proc/self/task")) - thread_ids:
        os.setpriority(os.PRIO_PROCESS, int(thread_id), 5)
    group.run_on_all(lambda: None, None, PublishRequest(0, None, False, None, None))
    group.close()
