"""The entry point of an origin's planner process. It exits when the origin closes its channel."""

import asyncio
import contextlib
import gc
import os
import socket
import sys
from functools import partial

import msgspec

from weightcast.config import load_config
from weightcast.origin.planner.server import PlannerServer
from weightcast.origin.planner.supervisor import PING_INTERVAL_SECONDS, ChildArguments
from weightcast.system.descriptors import get_reserved_descriptors
from weightcast.system.parent_process import exit_with_parent
from weightcast.system.runtime import run_service, run_until_stopped
from weightcast.transport.tls_copies import select_tls_copies

MAX_PEER_LENGTH = 256
# Reports live for seconds and have no cycles, so the default mostly rescans the roster.
GC_THRESHOLDS = (50_000, 20, 100)


async def serve_planner(arguments: ChildArguments, stop: asyncio.Event) -> None:
    config = select_tls_copies(load_config(arguments.origins), arguments.tls_descriptors)
    server = PlannerServer(config, arguments.address, arguments.process_token)
    channel = socket.socket(fileno=arguments.channel_descriptor)
    channel.setblocking(False)

    def receive_sockets() -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                try:
                    peer, descriptors, *_ = socket.recv_fds(channel, MAX_PEER_LENGTH, 1)
                except ConnectionError:
                    peer = b""
                if not peer:
                    os._exit(0)  # At once, so that hosts select another origin.
                reserve = get_reserved_descriptors()
                for descriptor in descriptors:  # None arrives at the descriptor limit.
                    if descriptor in reserve[len(reserve) // 2 :]:  # For the planner's own dials.
                        os.close(descriptor)
                        continue
                    accepted_socket = socket.socket(fileno=descriptor)
                    accepted_socket.setblocking(False)
                    server.add_socket(accepted_socket, peer.decode())

    async def serve_channel() -> None:
        asyncio.get_running_loop().add_reader(channel, receive_sockets)
        while True:
            with contextlib.suppress(OSError):  # The origin is paused, or has just exited.
                channel.send(b"\0")
            await asyncio.sleep(PING_INTERVAL_SECONDS)

    await run_until_stopped(stop, server.run(), serve_channel())


if __name__ == "__main__":
    exit_with_parent()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    run_service(partial(serve_planner, msgspec.json.decode(sys.argv[1], type=ChildArguments)))
