"""A real S3 server on loopback, and a proxy in front of it that injects faults."""

import contextlib
import http.client
import http.server
import os
import shutil
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from tests.support.cluster import wait_until
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.system.reaper import Reaper

MINIO = shutil.which(os.environ.get("MINIO_SERVER", "minio"))
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-access-key", "AWS_SECRET_ACCESS_KEY": "test-secret-key"}
BUCKET = "archive"


def is_ready(address: str) -> bool:
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(address)) as c:
        c.request("GET", "/minio/health/cluster")
        return c.getresponse().status == 200
    return False


@contextlib.contextmanager
def start_server() -> Iterator[str]:
    """Yield the address of a MinIO server that has the bucket BUCKET."""
    network = LoopbackNetwork("127.0.0.1")  # MinIO listens there too, whatever its --address.
    address = network.allocate_address(network.local_host)
    with contextlib.closing(Reaper()) as reaper:
        directory: Path = reaper.create_directory(None)
        (directory / "data" / BUCKET).mkdir(parents=True)
        process = subprocess.Popen(
            [MINIO, "server", "--quiet", "--address", address, directory / "data"],
            env={
                "HOME": str(directory),
                "GOMAXPROCS": "4",
                "MINIO_ROOT_USER": CREDENTIALS["AWS_ACCESS_KEY_ID"],
                "MINIO_ROOT_PASSWORD": CREDENTIALS["AWS_SECRET_ACCESS_KEY"],
                "MINIO_BROWSER": "off",
                "MINIO_UPDATE": "off",  # Otherwise it asks its maker's site for a newer release.
            },
            stdin=subprocess.DEVNULL,
            process_group=reaper.process_group,
        )
        try:
            wait_until(lambda: process.poll() is not None or is_ready(address))
            assert process.poll() is None, f"minio exited with status {process.returncode}"
            yield address
        finally:
            process.kill()
            process.wait()


@dataclass
class Request:
    method: str
    path: str
    size: int


@dataclass
class Response:
    status: int
    body: bytes = b""
    headers: tuple[tuple[str, str], ...] = ()


# It may call its second argument to reach the server. None closes the connection without a reply.
Fault = Callable[[Request, Callable[[], Response]], Response | None]

SLOW_DOWN = Response(503, b"<Error><Code>SlowDown</Code></Error>")


def forward_request(request: Request, forward: Callable[[], Response]) -> Response:
    return forward()


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self) -> None:
        request = Request(self.command, self.path, int(self.headers.get("Content-Length", 0)))
        content = self.rfile.read(request.size // 2)  # A fault can end an upload halfway.

        def forward() -> Response:
            nonlocal content
            content += self.rfile.read(request.size - len(content))
            with contextlib.closing(http.client.HTTPConnection(self.server.target)) as connection:
                connection.request(self.command, self.path, content or None, dict(self.headers))
                reply = connection.getresponse()
                return Response(reply.status, reply.read(), tuple(reply.getheaders()))

        if (response := self.server.fault(request, forward)) is None:
            self.close_connection = True
            return self.connection.shutdown(socket.SHUT_RDWR)
        self.rfile.read(request.size - len(content))
        self.server.exchanges.append((request, len(response.body)))
        self.send_response_only(response.status)
        for name, value in response.headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(response.body)))
        self.end_headers()
        self.wfile.write(response.body)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

    def handle(self) -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):  # A client was killed.
            super().handle()


class FaultProxy(http.server.ThreadingHTTPServer):
    """A context manager. It keeps the Host header, so signatures stay valid."""

    request_queue_size = 256

    def __init__(self, target: str, host: str = "127.0.0.1") -> None:
        super().__init__((host, 0), _Handler)
        self.target = target
        self.fault: Fault = forward_request
        self.exchanges: list[tuple[Request, int]] = []  # With the size of each response.
        self.environment = CREDENTIALS | {"AWS_ENDPOINT": f"http://{host}:{self.server_port}"}
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *exception_info: object) -> None:
        self.shutdown()
        self.server_close()

    def count_segment_bytes(self, method: str) -> int:
        return sum(
            request.size + response_size
            for request, response_size in list(self.exchanges)
            if request.method == method and "/segments/" in request.path.partition("?")[0]
        )
