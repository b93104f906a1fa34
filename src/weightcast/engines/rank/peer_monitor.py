"""Ends a rank when any other is lost. The launcher on each host then ends the server.

An engine watches only the processes of its own host. The others would wait for the lost rank
forever, and its successor cannot join them.
"""

import datetime
import functools
import logging
import os
import threading
import time

import torch
import torch.distributed

from weightcast.engines.rank_protocol import RANK_PIPE_VARIABLE

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_SECONDS = 0.5
PEER_TIMEOUT_SECONDS = 60.0  # For a rank that hangs or is cut off. One that ends is seen at once.


def _exchange_heartbeats(group: torch.distributed.ProcessGroup) -> None:
    heartbeat = torch.zeros(1, dtype=torch.int32, device="cpu")  # A load changes both defaults.
    try:
        while True:
            torch.distributed.all_reduce(heartbeat, group=group)
            time.sleep(HEARTBEAT_INTERVAL_SECONDS)
    except Exception as error:
        logger.critical("exiting, because another rank was lost: error=%r", str(error))
        os._exit(1)


@functools.cache
def start_peer_monitor() -> None:
    """Every rank of the default process group calls it, before the ranks' loads can diverge.

    It does nothing unless a launcher has started the server on several hosts.
    """
    if (pipe_path := os.environ.get(RANK_PIPE_VARIABLE)) is None:
        return
    os.open(pipe_path, os.O_RDWR)  # It stays open until this process ends.
    timeout = datetime.timedelta(seconds=PEER_TIMEOUT_SECONDS)
    group = torch.distributed.new_group(backend="gloo", timeout=timeout)
    threading.Thread(target=_exchange_heartbeats, args=[group], daemon=True).start()
