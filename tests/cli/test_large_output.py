import json
import os
import signal
import subprocess

import numpy as np

import weightcast
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND

VERSION_COUNT = 20  # More metadata than a pipe holds, also with 64 KiB pages.


def test_unbuffered_output_is_complete_after_an_interrupted_write(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    with weightcast.Publisher() as publisher:
        for _ in range(VERSION_COUNT):
            publisher.publish({"w": np.zeros(4, np.float32)}, metadata={"text": "x" * 60_000})

    with subprocess.Popen(
        [*WEIGHTCAST_COMMAND, "versions", "--json"],
        env=cluster.environment | {"PYTHONUNBUFFERED": "1"},
        stdout=subprocess.PIPE,
    ) as process:
        first_bytes = process.stdout.read(1)  # The process is now inside its one large write.
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        process.send_signal(signal.SIGCONT)
        output = first_bytes + process.stdout.read()

    assert len(json.loads(output)) == VERSION_COUNT
