"""Checks that one `weightcast untag` cannot remove a tag twice, and so delete a later tag.

The command is cut off from the origins once its removal is visible. Another client sets the tag
again and makes `--change-count` other changes, and the link returns.

    scripts/run-isolated python benchmarks/limits/untag_applies_twice.py OUTPUT_DIRECTORY

The exit status is 1 if the second tag is lost.
"""

import argparse
import contextlib
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from model_load import create_tensors, start_cluster

import weightcast
from weightcast.config import parse_address


class Link:
    """Proxies the origins. It delays every reply from the removal until `has_returned` is set."""

    def __init__(self) -> None:
        self.is_cut, self.has_returned = threading.Event(), threading.Event()

    def add_proxy(self, target: str) -> str:
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept, args=(listener, target), daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def _accept(self, listener: socket.socket, target: str) -> None:
        while True:
            client, origin = listener.accept()[0], socket.create_connection(parse_address(target))
            for arguments in (client, origin, False), (origin, client, True):
                threading.Thread(target=self._forward, args=arguments, daemon=True).start()

    def _forward(self, source: socket.socket, target: socket.socket, is_reply: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_reply and not self.is_cut.is_set() and "best" not in weightcast.list_tags():
                    self.is_cut.set()
                if self.is_cut.is_set():
                    self.has_returned.wait(60)
                target.sendall(data)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--change-count", type=int, default=32)
    options, link = parser.parse_args(), Link()
    fields = {"has_tls": False, "has_storage": False, "agent_count": 0, "gateway_count": 0}
    with start_cluster(options.output_directory, **fields) as cluster, ThreadPoolExecutor() as pool:
        with weightcast.Publisher() as publisher:
            for seed in range(2):
                publisher.publish(create_tensors(False, seed))
        weightcast.tag_version(1, "best")
        environment = {"WEIGHTCAST_ORIGINS": ",".join(map(link.add_proxy, cluster.config.origins))}
        untag = pool.submit(cluster.run_command, "untag", "best", environment=environment)
        assert link.is_cut.wait(60), "the removal did not become visible"
        print("tags during the untag:", weightcast.list_tags())
        weightcast.tag_version(2, "best")
        for index in range(options.change_count):
            weightcast.tag_version(1, f"other{index}")
        print("best after tag_version(2, 'best'):", weightcast.list_tags().get("best"))
        link.has_returned.set()
        print("untag has exited with", untag.result().returncode, untag.result().stderr)
        print("best at the end:", version := weightcast.list_tags().get("best"))
    return 0 if version == 2 else 1


if __name__ == "__main__":
    sys.exit(main())
